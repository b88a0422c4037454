// Package postgres keeps a table in PostgreSQL equal to a subscription's rows.
//
// Each flush is one transaction, which changes the rows and stores the part's position in a
// second table beside them. The two therefore always agree, whatever crashes or is restored.
package postgres

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

const (
	defaultPort = "5432"
	defaultUser = "fairfeed"
	// connectTimeout covers the handshake and the login, which take the same time whatever the backlog.
	connectTimeout = 10 * time.Second
	closeTimeout   = time.Second
)

// sslMode has the meaning that it has in PostgreSQL's own clients.
type sslMode string

const (
	sslDisable    sslMode = "disable"
	sslPrefer     sslMode = "prefer"
	sslRequire    sslMode = "require"
	sslVerifyFull sslMode = "verify-full"
)

type postgres struct {
	host           string
	port           uint16
	database, user string
	password       destination.Secret
	sslMode        sslMode
	tls            destination.TLS

	table               table
	createTable, adopts bool
	flushInterval       time.Duration

	// givenUp counts the connections that writers have given up as stuck. Each doubles their patience, since it may only have been slow.
	givenUp     int
	lastGivenUp time.Time
	trouble     constraintTrouble
}

// Parse reads postgres://USER@HOST:PORT/DATABASE?table=NAME.
func Parse(uri *url.URL, params *destination.Params) (destination.Destination, error) {
	p := &postgres{
		host:          uri.Hostname(),
		database:      strings.TrimPrefix(uri.Path, "/"),
		table:         parseTable(params),
		createTable:   params.Bool("create-table", false),
		adopts:        params.Bool("adopt", false),
		user:          cmp.Or(uri.User.Username(), defaultUser),
		password:      params.Secret("password"),
		tls:           params.TLS(),
		flushInterval: params.Duration("flush-interval", 200*time.Millisecond, time.Minute),
	}
	p.sslMode = parseSSLMode(params, p.host, p.tls)
	port, err := strconv.ParseUint(cmp.Or(uri.Port(), defaultPort), 10, 16)
	p.port = uint16(port)
	switch {
	case err != nil || p.host == "" || strings.ContainsAny(p.host, ",/") || p.database == "":
		return nil, errors.New("it must name one host and a database; write postgres://USER@HOST:PORT/DATABASE?table=NAME")
	case strings.ContainsRune(p.user+p.database, 0):
		return nil, errors.New("its user or database holds a NUL")
	}
	return p, nil
}

// NamesOnlyAUser reports whether uri is PostgreSQL's and has no password. Its user's name, unlike an HTTP URL's, is never a secret.
func NamesOnlyAUser(uri *url.URL) bool {
	_, hasPassword := uri.User.Password()
	return strings.HasPrefix(uri.Scheme, "postgres") && !hasPassword
}

// parseSSLMode lets nothing leave the machine for a server that is not verified, unless the URI says so.
func parseSSLMode(params *destination.Params, host string, files destination.TLS) sslMode {
	fallback := sslVerifyFull
	if files == (destination.TLS{}) && (strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()) {
		fallback = sslPrefer
	}
	mode := sslMode(params.Choice("sslmode", string(fallback), string(sslDisable), string(sslPrefer), string(sslRequire), string(sslVerifyFull)))
	switch {
	case files.CA != "" && mode != sslVerifyFull:
		params.Failf("ca goes only with sslmode=verify-full")
	case files.Cert != "" && mode == sslDisable:
		params.Failf("cert and key cannot go with sslmode=disable")
	}
	return mode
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
	parts, err := p.prepare(ctx, conn, source)
	if err == nil {
		err = p.table.rehearse(ctx, conn)
	}
	return destination.Finding{Delivered: slices.ContainsFunc(parts, hasPosition), Epoch: holdings(parts).Epoch()}, p.explain(err)
}

// connect takes its settings from the URI alone. It overrides what pgx finds in the process's environment and home directory.
func (p *postgres) connect(ctx context.Context, env destination.Environment, applicationName string) (*pgx.Conn, error) {
	config, err := pgx.ParseConfig("sslmode=disable target_session_attrs=any user=" + defaultUser)
	if err != nil {
		return nil, err
	}
	config.Host, config.Port, config.Database, config.User = p.host, p.port, p.database, p.user
	config.DialFunc, config.ConnectTimeout = destination.Dialer().DialContext, connectTimeout
	config.RuntimeParams = map[string]string{"application_name": applicationName, "client_encoding": "UTF8"}
	if config.Password, err = env.Read(p.password); err != nil {
		return nil, err
	}
	if config.TLSConfig, err = p.loadTLS(env); err != nil {
		return nil, err
	}
	config.Fallbacks = nil
	if p.sslMode == sslPrefer {
		config.Fallbacks = []*pgconn.FallbackConfig{{Host: p.host, Port: p.port}}
	}
	config.AfterConnect = func(ctx context.Context, conn *pgconn.PgConn) error { return setUpSession(ctx, conn, applicationName) }
	conn, err := pgx.ConnectConfig(ctx, config)
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	if untrusted || err != nil && strings.Contains(err.Error(), "server refused TLS") {
		err = fmt.Errorf("%w; in the URI, ca=secret:NAME names the server's authority, sslmode=require does without the check, and sslmode=disable without TLS", err)
	}
	return conn, err
}

var errNoSession = errors.New("the login was accepted, but no statement is answered, as when a pooler has no connection to spare")

// setUpSession gives the name again, since a pooler may have added to the one of the login.
func setUpSession(ctx context.Context, conn *pgconn.PgConn, applicationName string) error {
	_, err := conn.ExecParams(ctx, "SELECT set_config('application_name', $1, false)", [][]byte{[]byte(applicationName)}, nil, nil, nil).Close()
	if pgconn.Timeout(err) {
		return fmt.Errorf("%w: %w", errNoSession, err)
	}
	if err != nil {
		return err
	}
	return conn.Exec(ctx, sessionSettings).Close()
}

// sessionSettings undoes those of the server's defaults that a sink cannot work with.
// A commit must be durable, because the store may forget a change once it is acknowledged. A session that has not set that would follow a reload.
// A row's security policy would hide it from a delete in silence, so that must be an error.
// A time limit would end the same large transaction at every try. And a plan
// that was kept from when the table was empty would read all of it for each statement.
const sessionSettings = `
	SET ` + writerSetting + ` = on;
	SET default_transaction_isolation = 'read committed';
	SET row_security = off;
	SET plan_cache_mode = force_custom_plan;
	SELECT set_config(name, coalesce(nullif(setting, 'off'), 'on'), false) FROM pg_settings WHERE name = 'synchronous_commit';
	SELECT set_config(name, '0', false) FROM pg_settings
		WHERE name IN ('statement_timeout', 'transaction_timeout', 'idle_in_transaction_session_timeout')`

func (p *postgres) loadTLS(env destination.Environment) (*tls.Config, error) {
	if p.sslMode == sslDisable {
		return nil, nil
	}
	config, err := env.LoadTLS(p.tls)
	if err != nil {
		return nil, err
	}
	config.ServerName, config.InsecureSkipVerify = p.host, p.sslMode != sslVerifyFull
	return config, nil
}

// disconnect rolls back any open transaction.
func disconnect(ctx context.Context, conn *pgx.Conn) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), closeTimeout)
	defer cancel()
	_ = conn.Close(ctx)
}

// explain says which table an error is about.
func (p *postgres) explain(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("table %s.%s at %s: %w", p.table.schema, p.table.name, net.JoinHostPort(p.host, strconv.Itoa(int(p.port))), err)
}
