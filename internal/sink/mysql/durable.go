package mysql

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/replica"
)

// A session cannot choose that its commits are synced, and an ordinary user cannot ask for a sync.
// But every server syncs its redo log about once a second, and says how far. A second connection watches for that.

const (
	// A commit that an unsynced binary log lacks is rolled back after a loss of power.
	syncsEachCommit = "SELECT @@innodb_flush_log_at_trx_commit IN (1, 3) AND (NOT @@log_bin OR @@sync_binlog = 1)"

	logStatus = `SHOW GLOBAL STATUS WHERE variable_name IN
		('Innodb_redo_log_current_lsn', 'Innodb_redo_log_flushed_to_disk_lsn', 'Innodb_lsn_current', 'Innodb_lsn_flushed')`

	logPollInterval = 50 * time.Millisecond
	// logStatusAge is ten times the interval at which MySQL brings those figures up to date.
	logStatusAge = time.Second
)

var errLogUnseen = destination.Permanentf("the server does not sync each commit, nor say when it has; set innodb_flush_log_at_trx_commit and sync_binlog to 1, and `resume`")

func (c *conn) Unsynced() (func(context.Context) error, error) {
	rows, err := replica.Query(c, syncsEachCommit)
	if err != nil || rows[0][0] == "1" {
		return nil, err
	}
	if c.logWatcher == nil {
		opened, err := c.server.dial(c.ctx, c.env)
		if err != nil {
			return nil, err
		}
		c.logWatcher = &opened
		// This also shows that the server has not restarted since the commit.
		if rows, err = replica.Query(c, logStatus); err != nil || len(rows) < 2 {
			return nil, cmp.Or(err, errLogUnseen)
		}
	}
	return func(ctx context.Context) error {
		err := c.logWatcher.awaitSync(ctx)
		if err != nil {
			c.fail(fmt.Errorf("wait for the server to sync its log: %w", err))
		}
		return err
	}, nil
}

// awaitSync takes the log's end from a figure that is later than the call.
func (s session) awaitSync(ctx context.Context) error {
	var first, goal uint64
	for began := time.Now(); ; time.Sleep(logPollInterval) {
		end, synced, err := s.readLog(ctx)
		if first = cmp.Or(first, end); goal == 0 && (end > first || time.Since(began) > logStatusAge) {
			goal = end
		}
		if err != nil || goal != 0 && synced >= goal {
			return err
		}
	}
}

func (s session) readLog(ctx context.Context) (end, synced uint64, _ error) {
	ctx, cancel := context.WithTimeout(ctx, replica.ConnectTimeout)
	defer cancel()
	rows, err := s.QueryContext(ctx, logStatus)
	if err != nil {
		return 0, 0, err
	}
	defer rows.Close()
	for err == nil && rows.Next() {
		var name string
		var lsn uint64
		if err = rows.Scan(&name, &lsn); strings.Contains(name, "current") {
			end = lsn
		} else {
			synced = lsn
		}
	}
	return end, synced, cmp.Or(err, rows.Err())
}
