package replica

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/wait"
)

const (
	// LeaseTerm is how long a server waits for a comparison to speak or to listen, before it ends the session and frees its locks.
	LeaseTerm     = 20 * time.Second
	renewInterval = time.Second
)

// ComparisonName returns a new name for a comparison's session. A slow session is looked up by its name.
func ComparisonName() string { return "fairfeed verify " + newSerial() }

func comparisonLock(subscriptionID uint64) string {
	return fmt.Sprint("fairfeed verify ", subscriptionID)
}

var errCompared = errors.New("a schema change waits for `verify` to end")

// awaitComparisons comes before a DDL, while there is no watermark at which another could begin.
// Their tables' locks would hold it up too, but then all readers would queue behind it.
func (w *writer) awaitComparisons() error {
	for {
		if rows, err := Query(w.conn, w.conn.Shared(comparisonLock(w.turn.ID))); err != nil || len(rows) == 0 {
			return err
		}
		if err := w.rest(renewInterval, errCompared); err != nil {
			return err
		}
	}
}

// Scanner is a session that answers queries.
type Scanner interface {
	// Scan gives each value as text, and NULL as nil. It keeps no row.
	Scan(query string, visit func(cells [][]byte)) error
	Close()
}

// leased keeps a session from being idle.
type leased struct {
	session  Scanner
	stop     context.CancelFunc
	renewing sync.WaitGroup

	mu   sync.Mutex
	lost error
}

// Renew keeps a session within LeaseTerm for as long as this process runs. The result takes its place.
func Renew(ctx context.Context, session Scanner) Scanner {
	l := &leased{session: session}
	ctx, l.stop = context.WithCancel(ctx)
	l.renewing.Go(func() {
		for l.lost == nil && wait.Sleep(ctx, renewInterval) {
			l.mu.Lock()
			l.lost = session.Scan("SELECT 1", func([][]byte) {})
			l.mu.Unlock()
		}
	})
	return l
}

func (l *leased) Scan(query string, visit func([][]byte)) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.lost != nil {
		return fmt.Errorf("the comparison's transaction has ended: %w", l.lost)
	}
	return l.session.Scan(query, visit)
}

func (l *leased) Close() {
	l.stop()
	l.renewing.Wait()
	l.session.Close()
}
