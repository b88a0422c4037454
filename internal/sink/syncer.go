package sink

import (
	"context"
	"time"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// lastSyncTimeout is how long an attempt that has ended waits for its last flush to become durable.
const lastSyncTimeout = 5 * time.Second

// syncer holds each acknowledgement back until a lazy destination has made its flush durable. The writer goes on meanwhile.
type syncer struct {
	lazy destination.Lazy
	// latest has the last flush, unless that is being waited for already.
	latest chan unsynced
	stop   context.CancelFunc
	done   chan struct{}
}

type unsynced struct {
	position []byte
	await    func(context.Context) error
}

func startSyncer(ctx context.Context, lazy destination.Lazy, ack func(position []byte)) *syncer {
	ctx, stop := context.WithCancel(context.WithoutCancel(ctx))
	s := &syncer{lazy: lazy, latest: make(chan unsynced, 1), stop: stop, done: make(chan struct{})}
	go func() {
		defer close(s.done)
		for flush := range s.latest {
			if flush.await != nil && flush.await(ctx) != nil {
				return
			}
			ack(flush.position)
		}
	}()
	return s
}

func (s *syncer) ack(position []byte) {
	select {
	case <-s.latest:
	default:
	}
	s.latest <- unsynced{position, s.lazy.Unsynced()}
}

func (s *syncer) close() {
	defer s.stop()
	defer time.AfterFunc(lastSyncTimeout, s.stop).Stop()
	close(s.latest)
	<-s.done
}
