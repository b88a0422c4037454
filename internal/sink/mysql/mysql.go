// Package mysql is the dialect of replicas in MySQL and MariaDB.
package mysql

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"fmt"
	"net/url"
	"strings"
	"time"

	driver "github.com/go-sql-driver/mysql"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/replica"
)

// A replica must take whatever the source holds, whichever SQL mode wrote it, and never alter a value in silence.
const (
	lenientMode = "NO_AUTO_VALUE_ON_ZERO,ALLOW_INVALID_DATES,NO_ENGINE_SUBSTITUTION"
	strictMode  = "STRICT_ALL_TABLES," + lenientMode
)

// sessionSettings turn foreign keys off, since the source's changes include all that those would do.
var sessionSettings = []string{
	"SET NAMES utf8mb4 COLLATE utf8mb4_bin",
	"SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED",
	"SET sql_mode = '" + strictMode + `', time_zone = '+00:00', autocommit = 0, completion_type = 0, foreign_key_checks = 0, unique_checks = 1,
		explicit_defaults_for_timestamp = 1, sql_safe_updates = 0, sql_big_selects = 1, sql_select_limit = 18446744073709551615, lock_wait_timeout = 50, wait_timeout = 2147483`,
}

// Each server has its own name for a time limit, which would end the same statement at every try.
const (
	mariaDBSettings = "SET max_statement_time = 0, max_error_count = 65535, alter_algorithm = 'DEFAULT'"
	mySQLSettings   = "SET max_execution_time = 0, range_optimizer_max_mem_size = 0"
)

type server struct{ replica.Login }

// Parse reads mysql://USER@HOST:PORT/.
func Parse(uri *url.URL, params *destination.Params) (destination.Destination, error) {
	login, ok := replica.ParseLogin(uri, params, "3306")
	if !ok || strings.TrimPrefix(uri.Path, "/") != "" {
		return nil, errors.New("it must name one host and no database, since each table goes to the database of its own name; write mysql://USER@HOST:PORT/")
	}
	return replica.New(server{login}, params), nil
}

// session is one connection.
type session struct {
	pool *sql.DB
	*sql.Conn
}

func (s server) dial(ctx context.Context, env destination.Environment) (_ session, err error) {
	config := driver.NewConfig()
	config.Net, config.Addr, config.User, config.DialFunc = "tcp", s.Address(), s.User, destination.Dialer().DialContext
	config.ClientFoundRows, config.MultiStatements, config.Logger = true, true, &driver.NopLogger{}
	config.MaxAllowedPacket = 0 // The server says.
	config.AllowFallbackToPlaintext = s.MayGoPlain()
	if config.Passwd, config.TLS, err = s.Load(env); err != nil {
		return session{}, err
	}
	connector, err := driver.NewConnector(config)
	if err != nil {
		return session{}, err
	}
	ctx, cancel := context.WithTimeout(ctx, replica.ConnectTimeout)
	defer cancel()
	pool := sql.OpenDB(connector)
	one, err := pool.Conn(ctx)
	if err != nil {
		_ = pool.Close()
		return session{}, fmt.Errorf("connect to %s: %w", s.Address(), replica.ExplainTLS(err, errors.Is(err, driver.ErrNoTLS)))
	}
	return session{pool, one}, nil
}

func (s session) Close() {
	_ = s.Conn.Close()
	_ = s.pool.Close()
}

// conn is a replica.Conn.
type conn struct {
	session
	dialect
	server server
	env    destination.Environment
	report func(error)
	// ctx ends when the server has stopped answering.
	ctx  context.Context
	fail context.CancelCauseFunc
	id   int64
	// logWatcher is nil until a commit has not been synced.
	logWatcher *session
}

func (s server) Connect(ctx context.Context, env destination.Environment, _ string, report func(error)) (replica.Conn, error) {
	opened, err := s.dial(ctx, env)
	if err != nil {
		return nil, err
	}
	c := &conn{session: opened, server: s, env: env, report: report}
	c.ctx, c.fail = context.WithCancelCause(ctx)
	if err := c.setUp(); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (c *conn) setUp() error {
	ctx, cancel := context.WithTimeout(c.ctx, replica.ConnectTimeout)
	defer cancel()
	var version string
	err := c.QueryRowContext(ctx, "SELECT connection_id(), version(), @@lower_case_table_names = 1").Scan(&c.id, &version, &c.lowerCase)
	own := mySQLSettings
	if c.mariaDB = strings.Contains(version, "MariaDB"); c.mariaDB {
		own = mariaDBSettings
	}
	for _, statement := range append([]string{own}, sessionSettings...) {
		if err == nil {
			_, err = c.ExecContext(ctx, statement)
		}
	}
	return err
}

func (c *conn) Close() {
	c.fail(nil)
	c.session.Close()
	if c.logWatcher != nil {
		c.logWatcher.Close()
	}
}

func (c *conn) Exec(statement string) (matched int64, err error) {
	err = c.watch(len(statement), func() error {
		result, err := c.ExecContext(c.ctx, statement)
		if err == nil {
			matched, err = result.RowsAffected()
		}
		return err
	})
	return matched, err
}

func (c *conn) Lock(name string, confirm func() error) error {
	const alters = "SELECT 1 FROM information_schema.processlist WHERE id = is_used_lock(%[1]s) AND info LIKE 'ALTER TABLE %%'"
	for seconds := 0; ; seconds = 2 {
		rows, err := replica.Query(c, fmt.Sprintf("SELECT get_lock(%[1]s, %[2]d), is_used_lock(%[1]s), EXISTS ("+alters+")", c.Text(name), seconds))
		if err != nil || rows[0][0] == "1" {
			return err
		}
		if err := confirm(); err != nil {
			return err
		}
		if rows[0][2] == "1" {
			c.report(fmt.Errorf("waiting for MySQL, whose thread %s is still altering a table for the sink", rows[0][1]))
		} else if _, err := c.Exec("KILL " + cmp.Or(rows[0][1], "0")); err != nil && number(err) != errNoSuchThread {
			return err
		}
	}
}

func (d dialect) Holder(name string) string {
	return "SELECT 1 FROM DUAL WHERE is_used_lock(" + d.Text(name) + ")"
}

// CheckCascades has nothing to find, since the session ignores foreign keys.
func (c *conn) CheckCascades([]replica.Name) error { return nil }

// slowestLink is the bytes a second below which a connection counts as stuck.
const slowestLink = 10 << 10

// watch runs a statement of so many bytes.
func (c *conn) watch(bytes int, work func() error) error {
	patience := 2*replica.InquiryInterval + time.Duration(bytes/slowestLink)*time.Second
	var idle time.Duration
	return classify(replica.Watch(c.ctx, c.fail, func(ctx context.Context) error {
		busy, err := c.inquire(ctx)
		if idle += replica.InquiryInterval; busy {
			idle = 0
		}
		if err == nil && idle > patience {
			return fmt.Errorf("the sink and MySQL have waited %s for each other, so their connection is stuck", idle)
		}
		return err
	}, work))
}

// inquire fails if the server is gone. Any other wait is only reported, since starting again would not shorten it.
func (c *conn) inquire(ctx context.Context) (busy bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, replica.ConnectTimeout)
	defer cancel()
	other, err := c.server.dial(ctx, c.env)
	if number(err) != 0 { // It is alive, though it may have no connection to spare.
		c.report(fmt.Errorf("waiting for MySQL, which cannot be asked why: %w", err))
		return true, nil
	}
	if err != nil {
		return false, fmt.Errorf("the server has stopped answering: %w", err)
	}
	defer other.Close()
	var state string
	var seconds int
	err = other.QueryRowContext(ctx, fmt.Sprint("SELECT command <> 'Sleep', coalesce(state, ''), time FROM information_schema.processlist WHERE id = ", c.id)).Scan(&busy, &state, &seconds)
	if errors.Is(err, sql.ErrNoRows) {
		return false, errors.New("the server has lost the sink's connection")
	}
	if busy {
		c.report(fmt.Errorf("waiting for MySQL, whose thread %d has spent %ds on one statement, and is in the state %q", c.id, seconds, state))
	}
	return busy, err
}
