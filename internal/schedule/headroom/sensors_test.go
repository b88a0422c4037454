package headroom

import (
	"context"
	"errors"
	"net"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

func TestASlowReaderIsNotTakenForAShortPath(t *testing.T) {
	for name, c := range map[string]struct {
		established, relaying int
		state                 socketState
		want                  bool
	}{
		"a full path":                        {established: 1, state: socketState{unsent: true}, want: true},
		"one that only a newcomer uses":      {state: socketState{unsent: true}},
		"a consumer that reads slowly":       {established: 1, state: socketState{unsent: true, heldByReader: time.Millisecond}},
		"one that keeps up":                  {established: 1, state: socketState{inFlight: true}},
		"a plain client behind a full path":  {established: 1, relaying: 1, state: socketState{inFlight: true}, want: true},
		"a plain client that reads too late": {established: 1, relaying: 1},
	} {
		s := &socket{streams: [standings]int{late: c.established}, remote: &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)}}
		s.relaying.Add(int32(c.relaying))
		if s.waitsForNetwork(c.state) != c.want {
			t.Errorf("%s: it waits for the network: %t", name, !c.want)
		}
	}
}

func TestOnlyAnEstablishedStreamThatLosesGroundIsGuarded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := &Guard{sockets: new(Sockets), socket: new(socket)}
		for i, step := range []struct {
			lag               time.Duration
			established, late bool
		}{
			{lag: 5 * time.Second, established: true},
			{lag: time.Second, established: true},
			{lag: 1200 * time.Millisecond, established: true},
			{lag: 2 * time.Second, established: true, late: true},
			{lag: 2 * time.Second},
			{lag: 2 * time.Second, established: true, late: true},
		} {
			g.Sending(&pullerv1.ReadResponse{ResolvedTs: tso.FromTime(time.Now().Add(-step.lag)), Established: step.established}, 0)
			g.Sending(&pullerv1.ReadResponse{Established: step.established}, 0) // a message with no watermark says nothing
			if isLate := g.socket.streams[late] == 1; isLate != step.late {
				t.Errorf("step %d: it is late: %t", i, isLate)
			}
		}
		if g.Close(); g.socket.streams[late] != 0 {
			t.Error("a closed stream is still guarded")
		}
	})
}

func TestAnAlarmHoldsBackOnlyAPullerThatServesANewcomerOnThatHost(t *testing.T) {
	sockets := &Sockets{open: []*socket{{remote: &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)}}, {remote: &net.TCPAddr{IP: net.IPv4(192, 0, 2, 2)}}}}
	(&Guard{sockets: sockets, socket: sockets.open[0]}).Sending(new(pullerv1.ReadResponse), 0)
	(&Guard{sockets: sockets, socket: sockets.open[1]}).Sending(&pullerv1.ReadResponse{Established: true}, 0)
	for host, want := range map[string]bool{"192.0.2.1": true, "192.0.2.2": false, "192.0.2.3": false} {
		g := New(Config{Sockets: sockets})
		if g.GiveWay("a path", host); g.alarmed.IsZero() == want {
			t.Errorf("for a path to %s, it gives way: %t", host, !want)
		}
	}
}

func listenOnLinux(t *testing.T) net.Listener {
	t.Helper()
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports on its sockets")
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func TestSocketsCountWhatWasSentAndForgetTheClosed(t *testing.T) {
	plain := listenOnLinux(t)
	var s Sockets
	client, dialErr := net.Dial("tcp", plain.Addr().String())
	server, acceptErr := s.Listen(plain).Accept()
	if err := errors.Join(dialErr, acceptErr); err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	if _, err := server.Write(make([]byte, 1000)); err != nil {
		t.Fatal(err)
	}
	for sent := uint64(0); sent < 1000; time.Sleep(time.Millisecond) {
		_, out, _ := s.sense(time.Now())
		sent += out
	}
	_ = server.Close()
	s.sense(time.Now())
	if len(s.open)+len(s.accepted) != 0 {
		t.Error("a closed connection is still sensed")
	}
}

func TestEchoesSeeOnlyAQueueThatAllShare(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var e echoes
		var queue, slowNode atomic.Int64
		var timing sync.WaitGroup
		t.Cleanup(timing.Wait)
		for i := range e {
			timing.Go(func() {
				timeEchoes(t.Context(), func(context.Context) (func(context.Context) error, error) {
					return func(ctx context.Context) error {
						time.Sleep(time.Duration(20*i)*time.Millisecond + time.Duration(queue.Load()+slowNode.Load()*int64(i%2)))
						return ctx.Err()
					}, nil
				}, &e[i])
			})
		}
		for _, c := range []struct{ queue, slowNode time.Duration }{{0, 0}, {0, 300 * time.Millisecond}, {0, 2 * time.Second}, {0, 0}, {25 * time.Millisecond, 0}} {
			queue.Store(int64(c.queue))
			slowNode.Store(int64(c.slowNode))
			time.Sleep(5 * time.Second)
			if e.least().delay.Round(time.Millisecond) != c.queue {
				t.Errorf("with %+v the delay is %v", c, e.least().delay)
			}
		}
	})
}

func TestAShortPathNeedsTheSumOfItsStreamsHoweverUnevenlyTheyAdvance(t *testing.T) {
	shared := &socket{remote: &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)}, path: path{state: pathThin, rate: 125e3}}
	slow, fast := &Guard{sockets: new(Sockets), socket: shared}, &Guard{sockets: new(Sockets), socket: shared}
	for g, seconds := range map[*Guard]int{slow: 2, fast: 20} {
		for i := range seconds {
			g.Sending(&pullerv1.ReadResponse{ResolvedTs: tso.FromTime(time.Unix(int64(1e9+i), 0))}, 250e3)
		}
	}
	for _, want := range []string{"gets 1.0 Mbit/s and needs 4.0", "gets 1.0 Mbit/s and needs 2.0"} {
		if said := slow.Short("a"); !strings.HasSuffix(said, want) {
			t.Errorf("it says %q, want %q", said, want)
		}
		fast.Close()
	}
}

func TestNoPathIsBlamedWhileEitherDirectionOfTheLinkIsFull(t *testing.T) {
	for _, inbound := range []bool{false, true} {
		g := New(Config{})
		link := map[bool]*resource{true: &g.inbound, false: &g.outbound}[inbound]
		before := g.beyondLocked("a host")
		for range 2 {
			link.step(5*linkTarget, 1e6, 0)
		}
		if after := g.beyondLocked("a host"); before == "" || after != "" {
			t.Errorf("inbound %t: it blames %q before the link is full, and %q after", inbound, before, after)
		}
	}
}

func TestTheRoundTripToADialledAddressIsKnownThoughNoProgramAnswers(t *testing.T) {
	deaf := listenOnLinux(t)
	var s Sockets
	conn, err := s.Dial(t.Context(), deaf.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	if s.sense(time.Now()); s.RoundTrip(deaf.Addr().String()) == 0 {
		t.Error("it is unknown")
	}
}

func TestSlowEchoesCountOnlyIfAHandshakeMeetsTheirQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slow = 40 * time.Millisecond
		g := New(Config{})
		var onLink, handshakes atomic.Int64
		go g.confirmQueues(t.Context(), func(context.Context) time.Duration {
			handshakes.Add(1)
			return time.Duration(onLink.Load())
		})
		for _, c := range []struct {
			echo, onLink time.Duration
			handshakes   int64
		}{{0, 0, 0}, {slow, 0, 26}, {slow, slow, 6}, {slow, 0, 26}} {
			g.echoes[0].Store(&roundTrip{delay: c.echo})
			onLink.Store(int64(c.onLink))
			time.Sleep(5 * time.Second)
			if got, made := g.linkQueue(g.echoes.least()), handshakes.Swap(0); got != c.onLink || made > c.handshakes {
				t.Errorf("with %+v the link's queue is %v, after %d handshakes", c, got, made)
			}
		}
	})
}
