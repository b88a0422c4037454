package peers

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
)

// A puller that has sent nothing on any connection for pingAfter is pinged. It is suspected if no byte comes within
// answerWithin. A slow reader or a full link can hold up any one message, but not every byte.
const pingAfter, answerWithin = 250 * time.Millisecond, 300 * time.Millisecond

// liveness is whether one puller answers. All of a pool's streams share it, so idle ones cost one ping between them.
type liveness struct {
	conn grpc.ClientConnInterface
	// heard is when anything last arrived, which ends a suspicion. With credentials that are not from Credentials, only whole messages show.
	heard     atomic.Pointer[time.Time]
	suspected atomic.Bool

	mu      sync.Mutex
	watches map[*Watch]struct{}
	// looking says that a look is due or under way. Looks end with the last watch.
	looking bool
}

func newLiveness(conn grpc.ClientConnInterface) *liveness {
	l := &liveness{conn: conn, watches: map[*Watch]struct{}{}}
	l.hear(new(time.Time))
	return l
}

func (l *liveness) hear(at *time.Time) {
	l.heard.Store(at)
	l.suspected.Store(false)
}

// add tells w of each suspicion until ctx ends, beginning with the present one.
func (l *liveness) add(ctx context.Context, w *Watch) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.watches[w] = struct{}{}
	context.AfterFunc(ctx, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.watches, w)
	})
	if l.suspected.Load() {
		w.OnSuspicion()
	}
	if !l.looking {
		l.looking = true
		time.AfterFunc(time.Duration(w.rest.Load()), l.look)
	}
}

func (l *liveness) look() {
	heard := l.heard.Load()
	next := pingAfter - time.Since(*heard)
	rest, watched := l.goOn()
	if !watched {
		return
	}
	if next <= 0 {
		if next = max(pingAfter, rest); !ping(context.Background(), l.conn, answerWithin) {
			l.suspect(heard)
		}
	}
	time.AfterFunc(next, l.look)
}

// goOn reports whether anything still watches, and how long the puller asks for between pings.
func (l *liveness) goOn() (rest time.Duration, watched bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for w := range l.watches { // It asks the same of all.
		return time.Duration(w.rest.Load()), true
	}
	l.looking = false
	return 0, false
}

// suspect does nothing if a byte has arrived since heard.
func (l *liveness) suspect(heard *time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.heard.Load() != heard || l.suspected.Swap(true) {
		return
	}
	for w := range l.watches {
		w.OnSuspicion()
	}
}

// ping reports whether the puller answered or refused in time. Any call would do.
func ping(ctx context.Context, conn grpc.ClientConnInterface, limit time.Duration) bool {
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	_, _ = pullerv1.NewPullerClient(conn).GetLayout(ctx, new(pullerv1.GetLayoutRequest))
	return time.Since(began) < limit
}
