package headroom

import (
	"context"
	"errors"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAQueueThatMostBytesMeetCounts(t *testing.T) {
	const mb = 1_000_000
	sample := func(queued, sent uint64, heldByReader time.Duration) backlog {
		return socketState{queuedBytes: queued, out: flowCounts{bytes: sent}, heldByReader: heldByReader}.backlogSince(socketState{queuedBytes: queued}, time.Second)
	}
	prompt, queued := sample(0, 10*mb, 0), sample(2*mb, 10*mb, 0)
	for name, c := range map[string]struct {
		waits []backlog
		want  time.Duration
	}{
		"a full link":                  {[]backlog{queued, queued, prompt}, 200 * time.Millisecond},
		"consumers behind thin links":  {[]backlog{sample(mb, mb, 0), sample(mb, mb, 0), prompt}, 0},
		"a consumer that reads slowly": {[]backlog{sample(4*mb, 50*mb, time.Millisecond), prompt}, 0},
		"a consumer that has stopped":  {[]backlog{sample(4*mb, 0, 0)}, 0},
		"a burst that drained":         {[]backlog{socketState{out: flowCounts{bytes: mb}}.backlogSince(socketState{queuedBytes: mb}, time.Second)}, 0},
	} {
		if got := (&flow{waits: c.waits}).backlog(); got != c.want {
			t.Errorf("%s: the backlog is %v", name, got)
		}
	}
}

func TestOnlyLossThatMuchOfTheTrafficMeetsCounts(t *testing.T) {
	for want, connections := range map[bool][]flowCounts{
		true:  {{bytes: 10, packets: 100, troubled: 2}, {bytes: 10, packets: 100}},
		false: {{bytes: 1, packets: 10, troubled: 5}, {bytes: 1000, packets: 10_000, troubled: 1}},
	} {
		var f flow
		for _, counts := range connections {
			f.count(flowCounts{}, counts)
		}
		if f.lossy() != want {
			t.Errorf("%+v: lossy is %t", connections, f.lossy())
		}
	}
}

func TestSocketsCountWhatWasSentAndForgetTheClosed(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux reports on its sockets")
	}
	plain, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer plain.Close()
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
		_, out := s.sense()
		sent += out.bytes
	}
	_ = server.Close()
	s.sense()
	if len(s.open) != 0 {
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
