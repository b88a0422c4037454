package leg

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// The errors with which a rolling snapshot asks for a new leg, which goes on with the rows that are still owed.
var (
	errOvertaken = status.Error(codes.Unavailable, "more changes overtook a page of the snapshot than memory could remember")
	errReleased  = status.Error(codes.Unavailable, "shards that the snapshot had passed over can now be read")
)

// scanRolling sends the rows of unscanned, once their changes have come as far as any that an earlier leg delivered.
// A shard that an open transaction keeps from doing so holds up no other.
func (l *leg) scanRolling(ctx context.Context, o *overlay, unscanned keys.Set) error {
	var yielding sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	yielding.Go(func() { o.yield(ctx) })
	defer o.end()
	defer yielding.Wait()
	defer cancel()
	var held, ready keys.Set
	for began := time.Now(); ; {
		held = l.progress().Behind(unscanned, o.minPageTS.Load())
		ready = unscanned.Subtract(held)
		if len(held) == 0 || len(ready) > 0 && time.Since(began) > maxStride {
			break
		}
		if _, _, err := await(ctx, l, time.After(resolvePoll)); err != nil {
			return err
		}
	}
	if len(held) > 0 {
		o.scanning.Store(&ready)
		return l.scanAround(ctx, o, held)
	}
	if len(ready) > 0 {
		o.scanning.Store(&ready)
	}
	if err := l.scan(ctx, ready, l.pageTS(o)); err != nil {
		return err
	}
	return l.endScan(ctx, l.pageTS(o)())
}

// scanAround reads the shards that are not held. Once the held ones are free it ends the leg, and the
// next leg reads those first, since they are holes that make the stream's position larger.
func (l *leg) scanAround(ctx context.Context, o *overlay, held keys.Set) error {
	both, ctx := errgroup.WithContext(ctx)
	both.Go(func() error { return l.scan(ctx, *o.scanning.Load(), l.pageTS(o)) })
	both.Go(func() error {
		for l.progress().Min(held) < l.request.MinPageTs {
			if _, _, err := await(ctx, l, time.After(resolvePoll)); err != nil {
				return err
			}
		}
		return errReleased
	})
	return both.Wait()
}

// pageTS returns a function that gives the timestamp for the next page, which never falls.
func (l *leg) pageTS(o *overlay) func() uint64 {
	return func() uint64 { return l.progress().Min(*o.scanning.Load()) }
}
