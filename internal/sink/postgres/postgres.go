// Package postgres keeps a table in PostgreSQL equal to a subscription's raw keys. Its files named dialect serve package replica.
//
// Each flush is one transaction, which changes the rows and stores the part's position in a
// second table beside them. The two therefore always agree, whatever crashes or is restored.
package postgres

import (
	"context"
	"errors"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/replica"
)

type postgres struct {
	*server
	table               table
	createTable, adopts bool
	flushInterval       time.Duration
	trouble             constraintTrouble
	migration           lockWait
}

// Parse reads postgres://USER@HOST:PORT/DATABASE, which is a replica, or that with ?table=NAME, which takes raw keys.
func Parse(uri *url.URL, params *destination.Params) (destination.Destination, error) {
	login, ok := replica.ParseLogin(uri, params, "5432")
	s := &server{Login: login, database: strings.TrimPrefix(uri.Path, "/")}
	if !ok || s.database == "" {
		return nil, errors.New("it must name one host and a database; write postgres://USER@HOST:PORT/DATABASE, with ?table=NAME for raw keys")
	}
	if !slices.ContainsFunc([]string{"table", "create-table", "key-format", "value-format"}, uri.Query().Has) {
		s.subject = "database " + s.database
		return replica.New(replicaServer{s, dialect{substitutes: params.Bool("substitute", false)}}, params), nil
	}
	p := &postgres{
		server:        s,
		table:         parseTable(params),
		createTable:   params.Bool("create-table", false),
		adopts:        params.Bool("adopt", false),
		flushInterval: params.Duration("flush-interval", 200*time.Millisecond, time.Minute),
	}
	s.subject = "table " + p.table.schema + "." + p.table.name
	return p, nil
}

func (p *postgres) Traits() destination.Traits {
	return destination.Traits{FlushInterval: p.flushInterval, Keys: true}
}

// Check does all that a writer would, with no rows, in a transaction that it never commits.
func (p *postgres) Check(ctx context.Context, env destination.Environment, source destination.Source) (destination.Finding, error) {
	conn, err := p.connect(ctx, env, "fairfeed check")
	if err != nil {
		return destination.Finding{}, p.explain(err)
	}
	defer disconnect(ctx, conn)
	if env.Passive {
		return destination.Finding{}, nil
	}
	parts, _, err := p.prepare(ctx, conn, source, env.StoreID, nil)
	if err == nil {
		err = p.table.rehearse(ctx, conn)
	}
	return destination.Finding{Delivered: slices.ContainsFunc(parts, hasPosition), Epoch: holdings(parts).Epoch()}, p.explain(err)
}
