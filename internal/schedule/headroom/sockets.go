package headroom

import (
	"cmp"
	"context"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"
)

const (
	// socketsPerStep bounds the cost of sensing, however many consumers there are.
	socketsPerStep = 256
	// A connection is losing packets if over one in lossyFrom is, and a link if those have over one packet in lossyLinkFrom.
	lossyFrom, lossyLinkFrom = 500, 4
)

// Sockets senses the puller's link through the kernel's account of its connections. The zero value is ready.
type Sockets struct {
	mu   sync.Mutex
	open []*socket
	next int
}

type socket struct {
	conn syscall.RawConn
	// loopback says that it crosses no link.
	loopback bool
	last     socketState
	lastAt   time.Time
}

// socketState is the kernel's account of one connection.
type socketState struct {
	in, out flowCounts
	// queuedBytes are written and not yet acknowledged.
	queuedBytes uint64
	// heldByReader is the time for which the other end has had no room.
	heldByReader, shortestRoundTrip time.Duration
}

// flowCounts is the totals of one direction. A troubled packet was sent again, or came out of order.
type flowCounts struct {
	bytes             uint64
	packets, troubled uint32
}

// flow is what passed one way since the last step. Its judgements go by volume, so one
// consumer behind a bad link of its own does not pass for a full link here.
type flow struct {
	bytes, packets, lossyPackets uint64
	// waits has the backlog of each connection that sent something.
	waits []backlog
}

type backlog struct {
	delay time.Duration
	bytes uint64
}

// Dial makes a TCP connection that is sensed.
func (s *Sockets) Dial(ctx context.Context, address string) (net.Conn, error) {
	return s.add(new(net.Dialer).DialContext(ctx, "tcp", address))
}

// Listen returns a listener whose connections are sensed.
func (s *Sockets) Listen(listener net.Listener) net.Listener { return sensedListener{listener, s} }

type sensedListener struct {
	net.Listener
	sockets *Sockets
}

func (l sensedListener) Accept() (net.Conn, error) { return l.sockets.add(l.Listener.Accept()) }

func (s *Sockets) add(conn net.Conn, err error) (net.Conn, error) {
	if tcp, ok := conn.(*net.TCPConn); ok {
		if raw, err := tcp.SyscallConn(); err == nil {
			s.mu.Lock()
			defer s.mu.Unlock()
			s.open = append(s.open, &socket{conn: raw, loopback: tcp.RemoteAddr().(*net.TCPAddr).IP.IsLoopback(), lastAt: time.Now()})
		}
	}
	return conn, err
}

// useLink reports whether any connection leaves the machine. If none does, whatever delays them is no link.
func (s *Sockets) useLink() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.ContainsFunc(s.open, func(socket *socket) bool { return !socket.loopback })
}

func (s *Sockets) sense() (in, out flow) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for range min(len(s.open), socketsPerStep) {
		s.next %= len(s.open)
		socket := s.open[s.next]
		now, err := readSocketState(socket.conn)
		if err != nil { // it is closed
			s.open = slices.Delete(s.open, s.next, s.next+1)
			continue
		}
		in.count(socket.last.in, now.in)
		out.count(socket.last.out, now.out)
		out.waits = append(out.waits, now.backlogSince(socket.last, time.Since(socket.lastAt)))
		socket.last, socket.lastAt = now, time.Now()
		s.next++
	}
	return in, out
}

func (f *flow) count(before, now flowCounts) {
	f.bytes += now.bytes - before.bytes
	packets := uint64(now.packets - before.packets)
	f.packets += packets
	if uint64(now.troubled-before.troubled)*lossyFrom > packets {
		f.lossyPackets += packets
	}
}

func (f *flow) lossy() bool { return f.lossyPackets*lossyLinkFrom > f.packets }

// backlogSince measures the queue that stood at both looks: a burst that drains is no sign of a full link.
func (now socketState) backlogSince(before socketState, elapsed time.Duration) backlog {
	sent := now.out.bytes - before.out.bytes
	if sent == 0 || now.heldByReader > before.heldByReader {
		return backlog{}
	}
	standing := time.Duration(float64(min(now.queuedBytes, before.queuedBytes)) / float64(sent) * float64(elapsed))
	return backlog{delay: max(standing-now.shortestRoundTrip, 0), bytes: sent}
}

// backlog returns that of the median byte.
func (f *flow) backlog() time.Duration {
	slices.SortFunc(f.waits, func(a, b backlog) int { return cmp.Compare(a.delay, b.delay) })
	var all, passed uint64
	for _, wait := range f.waits {
		all += wait.bytes
	}
	for _, wait := range f.waits {
		passed += wait.bytes
		if 2*passed >= all {
			return wait.delay
		}
	}
	return 0
}
