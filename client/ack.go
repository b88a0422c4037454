package client

import (
	"context"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/merge"
)

const (
	// ackInterval bounds a stream's writes to etcd.
	ackInterval = time.Second
	// acksAtOnce bounds a client's calls. The cluster stores only so many positions a second, and
	// a stream that waits for its turn here costs nothing, and then sends its latest.
	acksAtOnce = 32
)

// ackQueue is shared by a client's streams.
type ackQueue struct {
	api   fairfeedv1.FairfeedClient
	turns chan struct{}
	// patience grows while acknowledgements wait for the cluster's write budget.
	patience wait.Patience
}

func newAckQueue(api fairfeedv1.FairfeedClient) *ackQueue {
	return &ackQueue{api: api, turns: make(chan struct{}, acksAtOnce), patience: wait.Patience{Least: callTimeout, Most: maxPatience}}
}

func (q *ackQueue) call(ctx context.Context, request *fairfeedv1.AckRequest) error {
	began := time.Now()
	limited, cancel := context.WithTimeout(ctx, q.patience.Limit())
	defer cancel()
	_, err := q.api.Ack(limited, request)
	if ctx.Err() == nil {
		q.patience.Took(time.Since(began))
	}
	return err
}

// acker sends one stream's latest position, skipping those before it. It has a goroutine only while one is due.
type acker struct {
	queue *ackQueue
	name  string
	// life is the stream's context. refuse ends it, when the cluster rejects a position for good.
	life   context.Context
	refuse context.CancelCauseFunc

	latest, durable atomic.Pointer[[]byte]
	scheduled       atomic.Bool
	// sending is full during a call, so that an older position cannot follow a newer.
	sending chan struct{}
}

func (a *acker) set(position []byte) {
	a.latest.Store(&position)
	a.schedule()
}

func (a *acker) schedule() {
	if a.life.Err() == nil && a.latest.Load() != a.durable.Load() && a.scheduled.CompareAndSwap(false, true) {
		time.AfterFunc(ackInterval, a.sendInTurn)
	}
}

func (a *acker) sendInTurn() {
	select {
	case a.queue.turns <- struct{}{}:
	case <-a.life.Done():
		return
	}
	err := a.send(a.life)
	<-a.queue.turns
	if merge.Final(err) {
		a.refuse(err)
	}
	a.scheduled.Store(false)
	a.schedule()
}

// flush does not wait for a turn, since its caller is waiting.
func (a *acker) flush(ctx context.Context) error {
	for failures := 1; ; failures++ {
		err := a.send(ctx)
		if err == nil || merge.Final(err) || !retries.Sleep(ctx, failures) {
			return err
		}
	}
}

func (a *acker) send(ctx context.Context) error {
	if a.latest.Load() == a.durable.Load() { // even if ctx has ended
		return nil
	}
	select {
	case a.sending <- struct{}{}:
		defer func() { <-a.sending }()
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	}
	position := a.latest.Load()
	if position == a.durable.Load() {
		return nil
	}
	err := a.queue.call(ctx, &fairfeedv1.AckRequest{Name: a.name, Position: *position})
	if err == nil {
		a.durable.Store(position)
	}
	return err
}
