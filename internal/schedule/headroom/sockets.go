package headroom

import (
	"cmp"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"
)

// socketsPerStep bounds the cost of sensing, however many consumers there are.
const socketsPerStep = 256

// sockets senses how long the bytes that the puller sends wait for the network.
type sockets struct {
	mu   sync.Mutex
	open []*socket
	next int
	// sentBytes is the total that the other ends have acknowledged.
	sentBytes uint64
}

type socket struct {
	conn   syscall.RawConn
	last   sendState
	lastAt time.Time
}

// sendState is the kernel's account of one connection's sending.
type sendState struct {
	ackedBytes, queuedBytes uint64
	// heldByReader is the time for which the other end has had no room.
	heldByReader, shortestRoundTrip time.Duration
}

// queueing is the delay that some traffic meets.
type queueing struct {
	delay          time.Duration
	bytesPerSecond float64
}

type sensedListener struct {
	net.Listener
	sockets *sockets
}

func (l sensedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if tcp, ok := conn.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			l.sockets.mu.Lock()
			defer l.sockets.mu.Unlock()
			l.sockets.open = append(l.sockets.open, &socket{conn: raw, lastAt: time.Now()})
		}
	}
	return conn, err
}

// sense returns the delay of the median byte, and all the bytes sent so far. By that
// measure, one consumer behind a thin link of its own does not pass for a full link here.
func (s *sockets) sense() (delay time.Duration, sentBytes uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var samples []queueing
	for range min(len(s.open), socketsPerStep) {
		s.next %= len(s.open)
		socket := s.open[s.next]
		state, err := readSendState(socket.conn)
		if err != nil { // it is closed
			s.open = slices.Delete(s.open, s.next, s.next+1)
			continue
		}
		samples = append(samples, state.since(socket.last, time.Since(socket.lastAt)))
		s.sentBytes += state.ackedBytes - socket.last.ackedBytes
		socket.last, socket.lastAt = state, time.Now()
		s.next++
	}
	return medianByte(samples), s.sentBytes
}

// since measures the queue that stood at both looks: a burst that drains is no sign of a full link.
func (now sendState) since(before sendState, elapsed time.Duration) queueing {
	rate := float64(now.ackedBytes-before.ackedBytes) / elapsed.Seconds()
	if rate == 0 || now.heldByReader > before.heldByReader {
		return queueing{}
	}
	standing := time.Duration(float64(min(now.queuedBytes, before.queuedBytes)) / rate * float64(time.Second))
	return queueing{delay: max(standing-now.shortestRoundTrip, 0), bytesPerSecond: rate}
}

func medianByte(samples []queueing) time.Duration {
	slices.SortFunc(samples, func(a, b queueing) int { return cmp.Compare(a.delay, b.delay) })
	var half float64
	for _, sample := range samples {
		half += sample.bytesPerSecond / 2
	}
	for _, sample := range samples {
		half -= sample.bytesPerSecond
		if half <= 0 {
			return sample.delay
		}
	}
	return 0
}
