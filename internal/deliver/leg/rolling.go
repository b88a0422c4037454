package leg

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/base/contain"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// The errors with which a rolling snapshot asks for a new leg, which goes on with the rows that are still owed.
var (
	errOvertaken = status.Error(codes.Unavailable, "more changes overtook a page of the snapshot than memory could remember")
	errReleased  = status.Error(codes.Unavailable, "shards that the snapshot had passed over can now be read")
)

// errTooBusy says that more keys of a portion have changed than the overlay has room for.
var errTooBusy = errors.New("the portion is too busy")

// scanRolling sends the rows of unscanned. If more of them change than the overlay has room for, it takes a portion at a time.
func (l *leg) scanRolling(ctx context.Context, o *overlay, unscanned keys.Set) error {
	var yielding sync.WaitGroup
	ctx, cancel := context.WithCancel(ctx)
	yielding.Go(func() { o.yield(ctx) })
	defer o.end()
	defer yielding.Wait()
	defer cancel()
	// The last of portions is the next. The keys that were passed over come after them all.
	var passedOver keys.Set
	for portions := []keys.Set{unscanned}; ; o.watch(portions[len(portions)-1]) {
		next := len(portions) - 1
		left, held, err := l.scanPortion(ctx, o, portions[next], keys.NewSet(slices.Concat(portions[:next]...)...).Union(passedOver))
		if err != nil {
			return err
		}
		first := o.firstHalf(left)
		portions, passedOver = append(portions[:next], left.Subtract(first), first), passedOver.Union(held)
		switch portions = slices.DeleteFunc(portions, func(p keys.Set) bool { return len(p) == 0 }); {
		case len(portions) > 0:
		case len(passedOver) > 0:
			portions, passedOver = []keys.Set{passedOver}, nil
		default:
			return l.endScan(ctx, l.pageTS(o)())
		}
	}
}

// scanPortion returns the keys that are left if the overlay overflows, since any page that has been begun is then of no use.
// If other keys await their turn, it passes over those that are held.
func (l *leg) scanPortion(ctx context.Context, o *overlay, portion, others keys.Set) (left, passedOver keys.Set, _ error) {
	scanning, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	o.onOverflow(func() { cancel(errTooBusy) })
	held, ready, err := l.awaitReady(scanning, o, portion, others)
	if len(ready) > 0 {
		o.scanning.Store(&ready)
	}
	if err == nil && len(others) > 0 {
		held, passedOver = nil, held
	}
	switch {
	case err != nil || len(passedOver) > 0 && len(ready) == 0:
	case len(held) > 0:
		err = l.scanAround(scanning, o, held)
	default:
		err = l.scan(scanning, ready, l.pageTS(o))
	}
	if err == nil || !errors.Is(context.Cause(scanning), errTooBusy) {
		return nil, passedOver, err
	}
	// Any other error that came at that moment comes again.
	if err := l.awaitPagesSent(ctx); err != nil {
		return nil, nil, err
	}
	return held.Union(ready.Intersect(slices.Clone(l.unsent))), passedOver, nil
}

// awaitReady waits until the changes of portion have come as far as any that the overlay does not know of.
// A shard that an open transaction keeps from doing so holds up no other, of portion or of others. After an error, all are held.
func (l *leg) awaitReady(ctx context.Context, o *overlay, portion, others keys.Set) (held, ready keys.Set, _ error) {
	for began := time.Now(); ; {
		progress, wantedTS := l.progress(), o.minPageTS.Load()
		held = progress.Behind(portion, wantedTS)
		ready = portion.Subtract(held)
		if len(held) == 0 || time.Since(began) > maxStride && len(ready)+len(others.Subtract(progress.Behind(others, wantedTS))) > 0 {
			return held, ready, nil
		}
		if _, _, err := await(ctx, l, time.After(resolvePoll)); err != nil {
			return portion, nil, err
		}
	}
}

// scanAround reads the shards that are not held. Once the held ones are free it ends the leg, and the
// next leg reads those first, since they are holes that make the stream's position larger.
func (l *leg) scanAround(ctx context.Context, o *overlay, held keys.Set) error {
	both, ctx := contain.WithContext(ctx)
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
