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
	sample := func(queued, acked uint64, heldByReader time.Duration) queueing {
		return sendState{queuedBytes: queued, ackedBytes: acked, heldByReader: heldByReader}.since(sendState{queuedBytes: queued}, time.Second)
	}
	prompt, queued := sample(0, 10*mb, 0), sample(2*mb, 10*mb, 0)
	for name, c := range map[string]struct {
		samples []queueing
		want    time.Duration
	}{
		"a full link":                  {[]queueing{queued, queued, prompt}, 200 * time.Millisecond},
		"consumers behind thin links":  {[]queueing{sample(mb, mb, 0), sample(mb, mb, 0), prompt}, 0},
		"a consumer that reads slowly": {[]queueing{sample(4*mb, 50*mb, time.Millisecond), prompt}, 0},
		"a consumer that has stopped":  {[]queueing{sample(4*mb, 0, 0)}, 0},
		"a burst that drained":         {[]queueing{sendState{ackedBytes: mb}.since(sendState{queuedBytes: mb}, time.Second)}, 0},
	} {
		if got := medianByte(c.samples); got != c.want {
			t.Errorf("%s: the delay is %v", name, got)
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
	var s sockets
	client, dialErr := net.Dial("tcp", plain.Addr().String())
	server, acceptErr := sensedListener{plain, &s}.Accept()
	if err := errors.Join(dialErr, acceptErr); err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	if _, err := server.Write(make([]byte, 1000)); err != nil {
		t.Fatal(err)
	}
	for _, sent := s.sense(); sent < 1000; _, sent = s.sense() {
		time.Sleep(time.Millisecond)
	}
	_ = server.Close()
	if s.sense(); len(s.open) != 0 {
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
			if time.Sleep(5 * time.Second); e.delay().Round(time.Millisecond) != c.queue {
				t.Errorf("with %+v the delay is %v", c, e.delay())
			}
		}
	})
}
