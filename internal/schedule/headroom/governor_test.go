package headroom

import (
	"net"
	"strings"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

func TestAPathThatHasClearedIsNotSaidToBeNeeded(t *testing.T) {
	const path = "the path of puller a:1 from storage node 4"
	g := New(Config{Self: "a:1", Memory: 64 << 20})
	g.giveWayLocked("4", "", time.Now())
	reasonAfter := func(steps int, giveWay bool) string {
		for range steps {
			g.newcomers.step(giveWay, 1<<20)
		}
		g.limitLocked(g.Reads, &g.inbound, leastReadBytes, minReadQuantum)
		if g.Reads.shortage != "" || g.Reads.Quantum(false) < 1<<20 {
			t.Errorf("an established stream waits for %q, and sends %d bytes at a time", g.Reads.shortage, g.Reads.Quantum(false))
		}
		return g.Reads.newcomersShortage
	}
	if reason := reasonAfter(window, false); reason != "" {
		t.Errorf("before it gave way, a newcomer waits for %q", reason)
	}
	if reason := reasonAfter(window, true); !strings.Contains(reason, "which need "+path) {
		t.Errorf("while it gives way, a newcomer waits for %q", reason)
	}
	if reason := reasonAfter(window, false); !strings.Contains(reason, "recover") || !strings.Contains(reason, "lately needed "+path) {
		t.Errorf("once the path has cleared, a newcomer waits for %q", reason)
	}
	if reason := reasonAfter(int(forgetAfter/step), false); reason != "" {
		t.Errorf("with its rate back, a newcomer waits for %q", reason)
	}
}

func TestBothDirectionsAreBlamedOnlyIfTheyCarryAboutAsMuch(t *testing.T) {
	for sent, both := range map[float64]bool{0.97e6: true, 0.5e6: false} {
		g := New(Config{Sockets: new(Sockets), Feeds: func(func(uint64, time.Duration, uint64)) {}, LinkQueue: func(time.Duration) {}})
		g.echoes[0].Store(&roundTrip{delay: 100 * time.Millisecond})
		g.confirmed.Store(new(time.Now().Add(time.Hour)))
		g.inbound.totals[window-1], g.outbound.totals[window-1] = 1e6, sent
		if g.step(0); g.inbound.queuedSteps != 1 || (g.outbound.queuedSteps == 1) != both {
			t.Errorf("sending %.0f bytes a second, the queues have stood for %d and %d steps", sent, g.inbound.queuedSteps, g.outbound.queuedSteps)
		}
	}
}

func TestLiveWorkBearsALongerQueueOnlyForAnEstablishedStream(t *testing.T) {
	for class, givesWay := range map[queue.Class]bool{queue.Page: true, queue.History: false} {
		g := New(Config{Sockets: new(Sockets), Feeds: func(func(uint64, time.Duration, uint64)) {}, LinkQueue: func(time.Duration) {}})
		for range 2 {
			defer g.Sends.Ask(Request{Lane: queue.Lane{Class: class}, Cost: queue.Cost{Bytes: 1 << 50}}).Withdraw()
		}
		for range standingSteps {
			g.step(2 * processorTarget)
		}
		if p := g.Pressure(); p.Queued != givesWay || p.Owed == givesWay {
			t.Errorf("with %s at the gate, the pressure is %+v", class, p)
		}
	}
}

func TestBytesAreCheapOnlyWhileTheProcessorsAloneAreShort(t *testing.T) {
	g := New(Config{Sockets: new(Sockets), Feeds: func(func(uint64, time.Duration, uint64)) {}, LinkQueue: func(time.Duration) {}})
	guard := Guard{sockets: g.config.Sockets, socket: &socket{remote: &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)}}}
	expect := func(cheap bool, wait time.Duration, when string) {
		for range standingSteps {
			g.step(wait)
		}
		if guard.BytesAreCheap() != cheap {
			t.Errorf("%s, bytes are cheap: %t", when, !cheap)
		}
	}
	expect(false, 0, "with room")
	expect(true, time.Second, "with full processors")
	g.outbound.stepsSinceFull = 0
	expect(false, time.Second, "with a full link too")
	g.outbound.stepsSinceFull, g.config.Sockets.slowAt = scarceFor, time.Now()
	expect(false, time.Second, "with a short path too")
}

func TestALoopbackConnectionIsNoShortPath(t *testing.T) {
	for host, short := range map[string]bool{"127.0.0.1": false, "192.0.2.1": true} {
		s := socket{remote: &net.TCPAddr{IP: net.ParseIP(host)}}
		if s.backlogged(socketState{unsent: true}) != short {
			t.Errorf("bytes that wait for %s wait for the network: %t", host, !short)
		}
	}
}

func TestAQueueAtTheFirstReadsProvesNothingOnANoisyNetwork(t *testing.T) {
	for _, noisy := range []bool{false, true} {
		sockets := new(Sockets)
		if noisy {
			sockets.hiccups.last = time.Now()
		}
		g := New(Config{Sockets: sockets})
		g.readsBegan = time.Now().Add(time.Hour) // however late the test runs
		if began := g.Pressure().ReadsBegan; began == noisy {
			t.Errorf("with hiccups %v, the first reads count: %v", noisy, began)
		}
	}
}
