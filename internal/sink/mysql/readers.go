package mysql

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/fairfeed/fairfeed/internal/sink/replica"
)

const (
	errLockTimeout    = 1205
	errInterrupted    = 1317
	errMariaDBTimeout = 1969
	errMySQLTimeout   = 3024
)

// guarded fails for a snapshot that is older than the table's last truncation.
const guarded = "NOT EXISTS (SELECT 1 FROM fairfeed.snapshot_guard)"

func (c *conn) RenewGuard(patience time.Duration) (bool, error) {
	return c.execWithin(patience, "TRUNCATE TABLE fairfeed.snapshot_guard")
}

// Redefine sets no short limit on the wait, which would also end a long ALTER at its last lock, when its work is done.
// Another connection looks once, and ends the statement if it is waiting then.
func (c *conn) Redefine(statements, _ []string, patience time.Duration) ([]string, error) {
	for i, statement := range statements {
		ended := make(chan bool, 1)
		timer := time.AfterFunc(patience, func() { ended <- c.endIfWaiting() })
		_, err := c.Exec(statement)
		if !timer.Stop() && <-ended && number(err) == errInterrupted {
			return statements[i:], nil
		}
		if err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// endIfWaiting leaves the statement alone if the server cannot be asked.
func (c *conn) endIfWaiting() bool {
	ctx, cancel := context.WithTimeout(c.ctx, replica.ConnectTimeout)
	defer cancel()
	other, err := c.server.dial(ctx, c.env)
	if err != nil {
		return false
	}
	defer other.Close()
	query := fmt.Sprint("SELECT 1 FROM information_schema.processlist WHERE state LIKE 'Waiting for % lock' AND id = ", c.id)
	if err = other.QueryRowContext(ctx, query).Scan(new(int)); err == nil {
		_, err = other.ExecContext(ctx, fmt.Sprint("KILL QUERY ", c.id))
	}
	return err == nil
}

// execWithin reports false if a statement has waited so long for a table's lock.
func (c *conn) execWithin(patience time.Duration, statement string) (bool, error) {
	if _, err := c.Exec(fmt.Sprintf("SET @usual = @@lock_wait_timeout, lock_wait_timeout = %.0f", patience.Seconds())); err != nil {
		return false, err
	}
	_, err := c.Exec(statement)
	_, restoreErr := c.Exec("SET lock_wait_timeout = @usual")
	if number(err) == errLockTimeout {
		return false, restoreErr
	}
	return err == nil, cmp.Or(err, restoreErr)
}

// Glance allows a busy server a second. MySQL cannot be told to wait less than that for a table's lock.
func (c *conn) Glance(query string) (found, answered bool, _ error) {
	limited := strings.Replace(query, "SELECT", "SELECT /*+ MAX_EXECUTION_TIME(1000) */", 1)
	if c.mariaDB {
		limited = "SET STATEMENT lock_wait_timeout = 0, max_statement_time = 1 FOR " + query
	}
	rows, err := replica.Query(c, limited)
	if n := number(err); n == errMySQLTimeout || n == errMariaDBTimeout || n == errLockTimeout {
		return false, false, nil
	}
	return len(rows) > 0, err == nil, err
}
