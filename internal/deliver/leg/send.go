package leg

import (
	"context"
	"math"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/change"
)

const (
	heartbeatInterval = 500 * time.Millisecond
	// maxMessageBytes keeps a message within every gRPC client's default limit, unless one row is not.
	maxMessageBytes = 1 << 20
	// rateSteps is how many messages a second a rate-limited scan is cut into.
	rateSteps = 10
)

type sender func(*pullerv1.ReadResponse) error

// await receives from ready, and meanwhile sends heartbeats and obeys changes to the subscription.
func await[T any](ctx context.Context, l *leg, ready <-chan T) (value T, open bool, err error) {
	for err == nil {
		select {
		case value, open = <-ready:
			return value, open, nil
		case <-ctx.Done():
			err = status.FromContextError(ctx.Err()).Err()
		case <-l.sub.Outdated():
			err = l.refresh(ctx)
		case <-l.heartbeat.C:
			if l.progress.quietFor(heartbeatInterval) {
				err = l.transmit(&pullerv1.ReadResponse{WaitingFor: l.waitingFor()})
			}
		}
	}
	return value, false, err
}

func (l *leg) refresh(ctx context.Context) error {
	sub, err := l.service.admit(ctx, l.request.Leg.Reader)
	if err == nil {
		l.setSubscription(sub)
	}
	return err
}

func (l *leg) setSubscription(sub *catalog.Subscription) {
	l.sub = sub
	l.progress.update(func() { l.progress.paused = sub.Paused })
	l.scanRate = rate.NewLimiter(rate.Inf, math.MaxInt)
	if sub.ScanRowsPerSecond > 0 {
		share := float64(sub.ScanRowsPerSecond) / float64(len(sub.Parts)) / float64(max(l.request.ScanLanes, 1))
		l.scanRate = rate.NewLimiter(rate.Limit(share), int(min(share/rateSteps+1, math.MaxInt32)))
	}
}

// sendChanges sends message in as many parts as its changes need. Its progress goes with the last.
func (l *leg) sendChanges(ctx context.Context, message *pullerv1.ReadResponse) error {
	for len(message.Changes) > maxMessageBytes {
		var head []byte
		head, message.Changes, _ = change.Cut(message.Changes, math.MaxInt, maxMessageBytes)
		if err := l.send(ctx, &pullerv1.ReadResponse{Changes: head}); err != nil {
			return err
		}
	}
	return l.send(ctx, message)
}

// send waits while the subscription is paused, and fails once its consumer may no longer read.
func (l *leg) send(ctx context.Context, message *pullerv1.ReadResponse) error {
	for {
		select {
		case <-l.sub.Outdated():
			if err := l.refresh(ctx); err != nil {
				return err
			}
		default:
		}
		if !l.sub.Paused {
			return l.transmit(message)
		}
		if _, _, err := await(ctx, l, time.After(heartbeatInterval)); err != nil {
			return err
		}
	}
}

func (l *leg) transmit(message *pullerv1.ReadResponse) error {
	if keep := l.sub.Parts[l.request.Leg.Reader.Part].Keep; keep != nil {
		message.Changes = change.Filter(message.Changes, func(c *change.Change) bool { return keep(c.Key) })
	}
	message.LayoutVersion = l.service.config.Layout().Version
	l.service.sentBytes.Add(float64(len(message.Changes)))
	resolved := message.ResolvedTs
	l.progress.beginSend()
	err := l.out(message)
	l.progress.endSend(resolved)
	return err
}
