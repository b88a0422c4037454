// Package sqlfront gives the stand-in store a SQL front: a real MySQL, whose commits and DDL land in the store as TiDB's would.
//
// A bridge reads MySQL's binary log. The log lacks definitions, and what DDL and foreign keys do to rows,
// and MySQL itself has moved on by the time that the bridge could ask. So the bridge asks a second
// MySQL, a replica that it holds at its own place in the log.
package sqlfront

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fairfeed/fairfeed/lab/mysqlserver"
	"github.com/fairfeed/fairfeed/lab/sqlfront/binlog"
	"github.com/fairfeed/fairfeed/lab/tidbenc"
)

// Config says where the front runs.
type Config struct {
	// PD is the store's placement server, and Listen the HOST:PORT for MySQL's clients. Port 0 picks a free one.
	PD, Listen string
	// Formats are those that rows are written in, by turns.
	Formats []tidbenc.Format
	// Ready is called with the address for clients, once they can connect.
	Ready func(address string)
}

const firstLog = "binlog.000001"

// These are TiDB's defaults. It takes any table's engine for its own, and so must MySQL.
var serverFlags = []string{
	"--binlog-checksum=NONE", "--log-bin-trust-function-creators", "--character-set-server=utf8mb4", "--collation-server=utf8mb4_bin",
	"--sql-mode=ONLY_FULL_GROUP_BY,STRICT_TRANS_TABLES,NO_ZERO_IN_DATE,NO_ZERO_DATE,ERROR_FOR_DIVISION_BY_ZERO",
}

// sys.landed puts a row in the log, and waits for the bridge to reach it and fill in a timestamp.
const setup = `CREATE TABLE sys.landings (id BIGINT PRIMARY KEY AUTO_INCREMENT, session BIGINT, ts BIGINT UNSIGNED, KEY (session, ts));
DELIMITER $$
CREATE DEFINER = root@localhost PROCEDURE sys.landed() BEGIN
  DECLARE landed BIGINT UNSIGNED;
  INSERT INTO sys.landings (session) VALUES (CONNECTION_ID());
  REPEAT
    COMMIT;
    DO SLEEP(0.005);
    SELECT ts INTO landed FROM sys.landings WHERE id = LAST_INSERT_ID();
  UNTIL landed IS NOT NULL END REPEAT;
  SELECT landed AS ts;
END$$
DELIMITER ;
`

// Run serves until ctx ends, or until MySQL does something that TiDB's format cannot hold.
func Run(parent context.Context, config Config) error {
	ctx, fail := context.WithCancelCause(parent)
	defer fail(nil)
	fail(serve(ctx, fail, config))
	if err := context.Cause(ctx); !errors.Is(err, context.Cause(parent)) {
		return err
	}
	return nil
}

func serve(ctx context.Context, fail context.CancelCauseFunc, config Config) (err error) {
	address, err := freeAddress(config.Listen)
	if err != nil {
		return err
	}
	store, err := openStore(ctx, fail, config.PD)
	if err != nil {
		return err
	}
	source, second, err := startServers(ctx, address.String())
	var background sync.WaitGroup
	defer func() {
		fail(err)
		background.Wait()
		for _, server := range []*mysqlserver.Server{source, second} {
			if server != nil {
				server.Close()
			}
		}
		store.close()
	}()
	if err != nil {
		return err
	}
	replica, err := newReplica(ctx, fail, second, address)
	if err != nil {
		return err
	}
	defer replica.log.Close()
	log, err := binlog.Open(source.DataDir, firstLog)
	if err != nil {
		return err
	}
	defer log.Close()
	background.Go(func() { fail(watch(ctx, source, replica)) })

	b := newBridge(store, replica, source.DB, config.Formats)
	if b.bootstrap(); ctx.Err() == nil {
		config.Ready(address.String())
	}
	return b.follow(ctx, log)
}

// freeAddress fails at once if the address is taken, which MySQL would find only after seconds.
func freeAddress(listen string) (*net.TCPAddr, error) {
	listener, err := net.Listen("tcp", listen)
	if err != nil {
		return nil, err
	}
	return listener.Addr().(*net.TCPAddr), listener.Close()
}

// startServers returns those that did start, even with an error.
func startServers(ctx context.Context, address string) (source, replica *mysqlserver.Server, _ error) {
	starting, ctx := errgroup.WithContext(ctx)
	starting.Go(func() (err error) {
		source, err = mysqlserver.Start(ctx, address, setup,
			append([]string{"--server-id=1", "--disabled-storage-engines=MyISAM,MEMORY,CSV,ARCHIVE,BLACKHOLE,MRG_MYISAM"}, serverFlags...)...)
		return err
	})
	starting.Go(func() (err error) {
		replica, err = mysqlserver.Start(ctx, "", setup,
			append([]string{"--server-id=2", "--disabled-storage-engines=MyISAM,MEMORY,CSV,ARCHIVE,MRG_MYISAM", "--log-replica-updates=OFF",
				"--replica-parallel-workers=0", "--sync-relay-log=0", "--event-scheduler=OFF"}, serverFlags...)...)
		return err
	})
	err := starting.Wait()
	return source, replica, err
}

// watch keeps the replica close behind the bridge, so that DDL after a heavy load does not wait. It returns when a server ends.
func watch(ctx context.Context, source *mysqlserver.Server, r *replica) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-source.Done():
			return source.Err()
		case <-r.server.Done():
			return fmt.Errorf("the replica's %w", r.server.Err())
		case <-time.After(500 * time.Millisecond):
			r.advance(*r.allowed.Load())
		}
	}
}
