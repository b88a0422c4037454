package duplex

import (
	"errors"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/rawconn"
)

const (
	// A socket that holds wakeBytes is worth a wake-up of its own, and is read without waiting for the tick.
	wakeBytes = 64 << 10
	// turnPatience is how long a tick goes on before it reads one more socket at a time.
	turnPatience = time.Millisecond
)

// Ticker has many sockets read together, so that a packet's arrival wakes no thread. See journal/ticks.md.
//
// Each socket keeps its own goroutine, which calls the next when its socket is empty. So a tick runs like one
// loop for each processor, but a reader that is slow, flooded or blocked holds up no other. The zero value is ready.
type Ticker struct {
	mu sync.Mutex
	// waiting lists the sockets that were found empty since the last tick, and due those that a tick has yet to call.
	waiting, due []*Socket
	// reading counts the sockets that the latest tick has called, and that are not empty yet. done is closed after the last.
	reading int
	done    chan struct{}
	ticks   uint64
	// next is when the next tick is expected, an interval after the latest.
	next     time.Time
	interval time.Duration
}

// Socket is a connection that may leave small arrivals unread until the next tick. It begins in a hurry.
type Socket struct {
	net.Conn
	ticker *Ticker

	// The ticker's mutex guards these. listed says that it is in waiting or due, and calledAt is the tick whose call it is serving, or 0.
	listed   bool
	calledAt uint64
	waits    atomic.Bool
	// deadline belongs to the goroutine that reads.
	deadline time.Time
	// reasons changes under hurrying.
	reasons  atomic.Uint32
	hurrying sync.Mutex
}

// The reasons why a socket does not wait for the tick.
const (
	forCaller uint32 = 1 << iota
	// forPacer lasts from the opening of a window until it closes again, which should be as soon as the backlog has come.
	forPacer
)

// Join takes over conn, which must be beneath any TLS. Only a TCP connection on Linux ever waits for a tick.
func (t *Ticker) Join(conn net.Conn) *Socket {
	s := &Socket{Conn: rawconn.Wrap(conn), ticker: t}
	s.reasons.Store(forCaller)
	if raw, ok := s.Conn.(*rawconn.Conn); ok {
		raw.OnEmpty = func() { s.endTurn(true) }
	}
	growReceiveBuffer(s.Conn, 2*windowBytes)
	return s
}

// Tick has every socket read. It returns once their readers have dealt with all that had come, or after half of the interval.
func (t *Ticker) Tick(interval time.Duration) {
	done, began := make(chan struct{}), time.Now()
	t.mu.Lock()
	t.ticks++
	t.due, t.waiting, t.reading, t.done = append(t.due, t.waiting...), nil, 0, done
	t.next, t.interval = began.Add(interval), interval
	for range runtime.GOMAXPROCS(0) {
		t.callNextLocked()
	}
	t.mu.Unlock()
	patience := time.NewTicker(turnPatience)
	defer patience.Stop()
	for late := false; !late; {
		select {
		case <-done:
			return
		case <-patience.C:
		}
		late = time.Since(began) >= interval/2
		t.mu.Lock()
		for t.callNextLocked(); late && len(t.due) > 0; {
			t.callNextLocked()
		}
		t.mu.Unlock()
	}
}

// callNextLocked interrupts the wait of the next socket. A reader that is busy needs no call.
func (t *Ticker) callNextLocked() {
	for len(t.due) > 0 {
		s := t.due[0]
		t.due, s.listed = t.due[1:], false
		if s.waits.Load() && s.Conn.SetReadDeadline(time.Unix(1, 0)) == nil {
			s.calledAt = t.ticks
			t.reading++
			return
		}
	}
	if t.reading == 0 && t.done != nil {
		close(t.done)
		t.done = nil
	}
}

// shortlyBeforeTick returns the last moment up to latest at which a window can open in time for a tick.
func (t *Ticker) shortlyBeforeTick(latest time.Time) time.Time {
	t.mu.Lock()
	defer t.mu.Unlock()
	if first := t.next.Add(-t.interval / 4); t.interval > 0 && first.Before(latest) {
		return first.Add(latest.Sub(first).Truncate(t.interval))
	}
	return latest
}

// endTurn calls the next socket. waits says that this one's reader now waits for bytes, and not for something else.
func (s *Socket) endTurn(waits bool) {
	t := s.ticker
	t.mu.Lock()
	defer t.mu.Unlock()
	if s.waits.Store(waits); waits && !s.listed {
		s.listed, t.waiting = true, append(t.waiting, s)
	}
	if s.calledAt != 0 {
		if s.calledAt == t.ticks {
			t.reading--
		}
		s.calledAt = 0
		t.callNextLocked()
	}
}

// hurry gives or withdraws a reason to read whatever arrives at once. A nil Socket always has one.
func (s *Socket) hurry(reason uint32, holds bool) {
	if s == nil || (s.reasons.Load()&reason != 0) == holds {
		return
	}
	s.hurrying.Lock()
	defer s.hurrying.Unlock()
	if holds {
		s.reasons.Or(reason)
		setLowWater(s.Conn, 1)
	} else if s.reasons.And(^reason); !s.hurried() {
		setLowWater(s.Conn, wakeBytes)
	}
}

func (s *Socket) hurried() bool { return s == nil || s.reasons.Load() != 0 }

func (s *Socket) Read(p []byte) (int, error) {
	for {
		n, err := s.Conn.Read(p)
		if !errors.Is(err, os.ErrDeadlineExceeded) || !s.deadline.IsZero() && !time.Now().Before(s.deadline) {
			s.waits.Store(n == 0)
			return n, err
		}
		if err := s.Conn.SetReadDeadline(s.deadline); err != nil { // It was a tick's call.
			return 0, err
		}
	}
}

// SetReadDeadline is only for the goroutine that reads.
func (s *Socket) SetReadDeadline(deadline time.Time) error {
	s.deadline = deadline
	return s.Conn.SetReadDeadline(deadline)
}

// Close also ends its turn.
func (s *Socket) Close() error {
	defer s.endTurn(false)
	return s.Conn.Close()
}
