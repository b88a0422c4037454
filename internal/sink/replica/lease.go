package replica

import (
	"context"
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
