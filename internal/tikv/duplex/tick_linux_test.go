package duplex

import (
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"
)

// endless is an interval whose half no test outlasts, so a Tick returns only when its sockets are read.
const endless = 24 * time.Hour

// joined returns a socket that waits for ticks, and its other end.
func joined(t *testing.T, ticker *Ticker) (*Socket, net.Conn) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	dialled, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	other, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}
	s := ticker.Join(dialled)
	s.hurry(forCaller, false)
	t.Cleanup(func() { _, _ = s.Close(), other.Close() })
	return s, other
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	for began := time.Now(); !holds(); time.Sleep(time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatalf("still waiting for %s", what)
		}
	}
}

// counted reads s until it ends, with a call of work after each read. It returns once the reader waits.
func counted(t *testing.T, s *Socket, work func()) *atomic.Int64 {
	var bytes atomic.Int64
	go func() {
		buffer := make([]byte, frameBytes)
		for n, err := s.Read(buffer); err == nil; n, err = s.Read(buffer) {
			work()
			bytes.Add(int64(n))
		}
		bytes.Store(-1)
	}()
	eventually(t, "the reader", s.waits.Load)
	return &bytes
}

func TestWhatEndsTheWaitOfASmallArrival(t *testing.T) {
	for name, end := range map[string]func(*Socket, net.Conn){
		"a tick":     func(s *Socket, _ net.Conn) { s.ticker.Tick(endless) },
		"a hurry":    func(s *Socket, _ net.Conn) { s.hurry(forPacer, true) },
		"many bytes": func(_ *Socket, other net.Conn) { _, _ = other.Write(make([]byte, wakeBytes)) },
		"the end":    func(_ *Socket, other net.Conn) { _ = other.Close() },
	} {
		s, other := joined(t, new(Ticker))
		bytes := counted(t, s, func() {})
		_, _ = io.WriteString(other, "row")
		if time.Sleep(50 * time.Millisecond); bytes.Load() != 0 {
			t.Fatal("an arrival woke its reader")
		}
		eventually(t, "a read after "+name, func() bool { end(s, other); return bytes.Load() != 0 })
	}
}

func TestATickWaitsForItsReadersWork(t *testing.T) {
	var ticker Ticker
	var begun, ended atomic.Int32
	const sockets = 20
	for range sockets {
		s, other := joined(t, &ticker)
		counted(t, s, func() { begun.Add(1); time.Sleep(3 * turnPatience); ended.Add(1) })
		_, _ = io.WriteString(other, "row")
	}
	eventually(t, "every socket", func() bool {
		if ticker.Tick(endless); begun.Load() != ended.Load() {
			t.Fatal("the tick ended before its readers")
		}
		return ended.Load() == sockets
	})
}

func TestReadersThatAreStuckFloodedOrClosedHoldUpNoOther(t *testing.T) {
	var ticker Ticker
	var stuck atomic.Bool
	s, other := joined(t, &ticker)
	counted(t, s, func() { stuck.Store(true); <-t.Context().Done() })
	_, _ = io.WriteString(other, "row")

	s, flood := joined(t, &ticker)
	counted(t, s, func() { _, _ = flood.Write(make([]byte, frameBytes)) })
	_, _ = io.WriteString(flood, "row")

	s, _ = joined(t, &ticker)
	counted(t, s, func() {})
	_ = s.Close()

	s, other = joined(t, &ticker)
	bytes := counted(t, s, func() {})
	for want := range int64(3) {
		_, _ = other.Write([]byte{0})
		eventually(t, "the last socket", func() bool { ticker.Tick(4 * turnPatience); return stuck.Load() && bytes.Load() == want+1 })
	}
}

func TestOnlyItsOwnDeadlineEndsARead(t *testing.T) {
	var ticker Ticker
	s, _ := joined(t, &ticker)
	go func() {
		for ; t.Context().Err() == nil; time.Sleep(time.Millisecond) {
			ticker.Tick(4 * turnPatience)
		}
	}()
	deadline := time.Now().Add(50 * time.Millisecond)
	_ = s.SetReadDeadline(deadline)
	if _, err := s.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) || time.Now().Before(deadline) {
		t.Fatalf("the read ended %v early, with error %v", time.Until(deadline), err)
	}
}

func TestARestEndsShortlyBeforeATick(t *testing.T) {
	now := time.Now()
	ticker := Ticker{next: now.Add(20 * time.Millisecond), interval: 20 * time.Millisecond}
	for latest, want := range map[int]int64{10: 10, 15: 15, 34: 15, 35: 35, 125: 115} {
		if got := ticker.shortlyBeforeTick(now.Add(time.Duration(latest) * time.Millisecond)).Sub(now); got.Milliseconds() != want {
			t.Errorf("a rest of up to %d ms ends after %v", latest, got)
		}
	}
}

func TestAPacedStreamRestsWithoutHoldingUpATick(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	server := grpc.NewServer(grpc.ForceServerCodec(rawCodec{}), grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error { return trickle(20)(stream) }))
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	var ticker Ticker
	socket := ticker.Join(conn)
	s, err := Open(t.Context(), socket, Call{Authority: "node", Method: "/test/Feed", MaxMessageBytes: testLimit, Pacer: restingPacer(endless), Socket: socket})
	if err != nil {
		t.Fatal(err)
	}
	s.Hurry(false)
	var messages atomic.Int64
	go func() {
		for _, err := s.Recv(); err == nil; _, err = s.Recv() {
			messages.Add(1)
		}
	}()
	for range 3 { // Only a Send ends so long a rest.
		before := messages.Load()
		eventually(t, "messages", func() bool { _ = s.Send(nil); ticker.Tick(endless); return messages.Load() > before })
		eventually(t, "a rest", func() bool {
			before := messages.Load()
			time.Sleep(50 * time.Millisecond)
			ticker.Tick(endless)
			return messages.Load() == before && !socket.waits.Load()
		})
	}
}
