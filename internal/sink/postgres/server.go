package postgres

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/replica"
)

const closeTimeout = time.Second

// server is a database, and what its sessions have learned of it.
type server struct {
	replica.Login
	database string
	// subject is what errors say they are about.
	subject string
	doubt   doubt
}

// session is one connection.
type session struct {
	server *server
	env    destination.Environment
	name   string
	report func(error)
	conn   *link
	// sparesStatement keeps pgx from dialling the server to cancel one whose connection is lost.
	sparesStatement atomic.Bool
	// ctx ends when the server has stopped answering.
	ctx  context.Context
	fail context.CancelCauseFunc
}

func (p *server) open(ctx context.Context, env destination.Environment, name string, report func(error)) (_ *session, err error) {
	s := &session{server: p, env: env, name: name, report: report}
	s.conn, err = p.connectBy(ctx, env, name, func(ctx context.Context, network, address string) (net.Conn, error) {
		if s.sparesStatement.Load() {
			return nil, net.ErrClosed
		}
		return destination.Dialer().DialContext(ctx, network, address)
	})
	if err != nil {
		return nil, p.explain(err)
	}
	s.ctx, s.fail = context.WithCancelCause(ctx)
	return s, nil
}

func (s *session) Close() {
	s.fail(nil)
	disconnect(s.ctx, s.conn)
}

func (p *server) connect(ctx context.Context, env destination.Environment, applicationName string) (*link, error) {
	return p.connectBy(ctx, env, applicationName, destination.Dialer().DialContext)
}

// connectBy takes its settings from the URI alone. It overrides what pgx finds in the process's environment and home directory.
func (p *server) connectBy(ctx context.Context, env destination.Environment, applicationName string, dial pgconn.DialFunc) (*link, error) {
	config, err := pgx.ParseConfig("sslmode=disable target_session_attrs=any user=fairfeed")
	if err != nil {
		return nil, err
	}
	config.Host, config.Port, config.Database, config.User = p.Host, p.Port, p.database, p.User
	config.DialFunc, config.ConnectTimeout = dial, replica.ConnectTimeout
	config.RuntimeParams = map[string]string{"application_name": applicationName, "client_encoding": "UTF8"}
	if config.Password, config.TLSConfig, err = p.Load(env); err != nil {
		return nil, err
	}
	config.Fallbacks, config.DefaultQueryExecMode = nil, pgx.QueryExecModeExec
	if p.MayGoPlain() {
		config.Fallbacks = []*pgconn.FallbackConfig{{Host: p.Host, Port: p.Port}}
	}
	config.AfterConnect = func(ctx context.Context, conn *pgconn.PgConn) error { return setUpSession(ctx, conn, applicationName) }
	conn, err := pgx.ConnectConfig(ctx, config)
	return &link{Conn: conn}, replica.ExplainTLS(err, err != nil && strings.Contains(err.Error(), "server refused TLS"))
}

var errNoSession = errors.New("the login was accepted, but no statement is answered, as when a pooler has no connection to spare")

// setUpSession gives the name again, since a pooler may have added to the one of the login.
func setUpSession(ctx context.Context, conn *pgconn.PgConn, applicationName string) error {
	err := conn.Exec(ctx, "SET application_name = "+dialect{}.Text(applicationName)+";"+sessionSettings).Close()
	if pgconn.Timeout(err) {
		return fmt.Errorf("%w: %w", errNoSession, err)
	}
	return err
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
	SET bytea_output = 'hex';
	SET plan_cache_mode = force_custom_plan;
	SELECT set_config(name, coalesce(nullif(setting, 'off'), 'on'), false) FROM pg_settings WHERE name = 'synchronous_commit';
	SELECT set_config(name, '0', false) FROM pg_settings
		WHERE name IN ('statement_timeout', 'transaction_timeout', 'idle_in_transaction_session_timeout')`

// disconnect rolls back any open transaction.
func disconnect(ctx context.Context, conn *link) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), closeTimeout)
	defer cancel()
	_ = conn.Close(ctx)
}

// explain says which table or database an error is about.
func (p *server) explain(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s at %s: %w", p.subject, p.Address(), err)
}
