// Package replica keeps tables in an SQL database equal to TiDB's. MySQL and PostgreSQL each give it a Server.
//
// Each flush is one transaction, which holds whole transactions of the source and the position after them.
// docs/replicas.md says what readers can rely on, and journal/replicas.md why it is built this way.
package replica

import (
	"context"
	"time"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// MaxParts bounds a replica's connections, and the rows that it holds for them.
const MaxParts = 32

const timeAlone = 20 * time.Second

type replica struct {
	server        Server
	adopts        bool
	parts         int
	flushInterval time.Duration
	pace          auditPace

	// Two parts can wait for each other's locks, as an index or a trigger that somebody has added can make them, and no server sees that deadlock.
	// So they soon give up, and after any failure one part writes alone: until it has committed rows, and for timeAlone.
	failed   bool
	failedAt time.Time
	// growths is by the tables' ids.
	growths map[int64]growth
	// unfit has the ids of an archive's tables whose rows the server has refused under their next definition.
	unfit map[int64]bool
}

// New reads the parameters that all replicas have.
func New(server Server, params *destination.Params) destination.Destination {
	return &replica{
		server:        server,
		growths:       map[int64]growth{},
		unfit:         map[int64]bool{},
		adopts:        params.Bool("adopt", false),
		parts:         params.Int("parts", 1, MaxParts),
		flushInterval: params.Duration("flush-interval", 200*time.Millisecond, time.Minute),
		pace: auditPace{
			on:             params.Bool("audit", true),
			bytesPerSecond: params.Size("audit-rate", 2<<20, 1<<30),
			interval:       params.Duration("audit-interval", time.Minute, 366*24*time.Hour),
		},
	}
}

func (r *replica) Traits() destination.Traits {
	return destination.Traits{FlushInterval: r.flushInterval, Tables: true, Transactions: true, OwnParts: r.parts, Archives: true}
}

// Check creates the sink's own tables, which shows that it may.
func (r *replica) Check(ctx context.Context, env destination.Environment, source destination.Source) (destination.Finding, error) {
	conn, err := r.server.Connect(ctx, env, "fairfeed check", func(error) {})
	if err != nil {
		return destination.Finding{}, err
	}
	defer conn.Close()
	if env.Passive {
		return destination.Finding{}, nil
	}
	if env.Dry {
		if present, err := listTables(conn); err != nil || !present[Name{ownDatabase, "parts"}] {
			return destination.Finding{}, err
		}
	} else if _, err := setUp(conn); err != nil {
		return destination.Finding{}, err
	}
	stored, err := readProgress(conn, source.ID)
	return destination.Finding{Delivered: stored.Position != nil, Epoch: stored.holdings().Epoch(), ResumeTS: stored.ResumeTS}, err
}
