package client

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/merge"
)

const (
	// ackInterval bounds a stream's writes to etcd.
	ackInterval = time.Second
	// Slow acknowledgements put off the next, so that a crowd of streams asks for no more than etcd
	// can do. The pause only doubles each time: pullers restart from these positions, so after one
	// hiccup they must not be left stale.
	restMultiple   = 5
	maxAckPatience = 5 * time.Minute
)

// acker sends the latest position, skipping those before it.
type acker struct {
	client *Client
	name   string
	latest atomic.Pointer[[]byte]

	mu      sync.Mutex
	durable *[]byte
	// patience grows while acknowledgements queue for the cluster's write budget.
	patience time.Duration
}

func (a *acker) set(position []byte) { a.latest.Store(&position) }

// run returns nil when ctx ends, or a refusal.
func (a *acker) run(ctx context.Context) error {
	for pause := ackInterval; wait.Sleep(ctx, pause); {
		began := time.Now()
		if err := a.send(ctx); merge.Final(err) {
			return err
		}
		pause = max(ackInterval, min(restMultiple*time.Since(began), 2*pause))
	}
	return nil
}

func (a *acker) flush(ctx context.Context) error {
	for {
		if err := a.send(ctx); err == nil || merge.Final(err) || !wait.Sleep(ctx, retryDelay) {
			return err
		}
	}
}

func (a *acker) send(ctx context.Context) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	position := a.latest.Load()
	if position == a.durable {
		return nil
	}
	began := time.Now()
	ctx, cancel := context.WithTimeout(ctx, max(a.patience, callTimeout))
	defer cancel()
	_, err := a.client.Ack(ctx, &fairfeedv1.AckRequest{Name: a.name, Position: *position})
	a.patience = min(2*time.Since(began), maxAckPatience)
	if err == nil {
		a.durable = position
	}
	return err
}
