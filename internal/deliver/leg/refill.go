package leg

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/deliver/refill"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// Where the disk holds only part of a debt, key order is far cheaper than one refill after another. So a refill must keep
// worthwhileGain seconds of history for each that it takes, or leastGain if the consumer forgot what it got in key order.
const worthwhileGain, leastGain = 8, 2

// A leg's first watermark from a refill comes after one part in firstSteps of a period.
const firstSteps = 16

// maxStride is the longest usual distance between two watermarks. It is more than any store's resolved interval.
const maxStride = 3 * time.Second

var (
	errRefillLost = status.Error(codes.Unavailable, refill.ErrUnreadable.Error())
	errRefillSent = status.Error(codes.Unavailable, "the puller's disk held only part of the old changes")
)

// debt is what a leg knows of the changes that the log lacks, or has out of the order of time.
type debt struct {
	// upTo is where the last stretch ends that the log could not give with watermarks.
	upTo uint64
	// forgotten says that the consumer has come back for history that it was being sent.
	forgotten bool
	// keyOrder says that no refill is worth trying: the last leg met a gap or outlasted the log, or this one has read in key order.
	keyOrder bool
	// slowSince is when its refills began to gain too little, or zero.
	slowSince time.Time
	// step is the time that the next watermark may add.
	step uint64
}

func (l *leg) reader() refill.Reader {
	return refill.Reader{Subscription: l.sub.Load().ID, Part: l.request.Leg.Reader.Part, Start: l.ranges[0].Start}
}

// recall takes up the note of the consumer's last leg on these keys.
func (l *leg) recall() {
	note := l.service.config.Refills.Recall(l.reader())
	l.debt.keyOrder, l.debt.slowSince = note.LeftLog, note.SlowSince
	if l.ts < note.OwedTo && !l.request.Remembers {
		l.debt.forgotten, l.debt.upTo = true, note.OwedTo
	}
}

// leaveNote tells the consumer's next leg what this one owed when it ended.
func (l *leg) leaveNote(end error) {
	note := refill.Note{OwedTo: l.debt.upTo, LeftLog: errors.Is(end, errGap) || errors.Is(end, errFellBehind)}
	if errors.Is(end, errRefillSent) {
		note.SlowSince = l.debt.slowSince
	}
	if note != (refill.Note{}) || l.debt.keyOrder {
		l.service.config.Refills.Leave(l.reader(), note)
	}
}

// noteStride sees how far off the leg's first watermark from the log is. A feed's catch-up is logged
// shard by shard, so no watermark divides it, and for a consumer that forgets it is as bad as a gap.
func (l *leg) noteStride(watermark uint64) {
	if l.ts == l.request.ResumeTs && tso.Sub(watermark, l.ts) > maxStride {
		l.debt.upTo = max(l.debt.upTo, watermark)
	}
}

// wantsRefill is false for a running stream that has left the log. A gap goes quickest straight
// from the store, and a debt that has outgrown the log would only crowd the same disk.
func (l *leg) wantsRefill(missing keys.Set) bool {
	if l.debt.forgotten {
		return l.ts < l.debt.upTo
	}
	return !l.debt.keyOrder && l.debt.slowSince.IsZero() && slices.Equal(missing, l.ranges)
}

// fetchInTimeOrder sends one refill, unless that proves not to be worth the wait.
func (l *leg) fetchInTimeOrder(ctx context.Context) (served bool, err error) {
	defer l.status.behind()()
	resolved := l.resolved(l.ranges)
	request, err := l.historyRequest(ctx, l.ranges, l.debt.upTo, resolved)
	if err != nil {
		return false, err
	}
	config, neededGain := &l.service.config, float64(worthwhileGain)
	if l.debt.forgotten {
		neededGain = leastGain
	}
	r := config.Refills.Claim(l.reader(), refill.Order{
		Request: request, From: l.ts, To: resolved(), PreviousValues: l.sub.Load().PreviousValues, Shards: config.Feed.Count(l.ranges).Total,
	})
	if r == nil {
		return false, nil
	}
	if !l.debt.forgotten { // otherwise it is left to finish, and kept, for the consumer's next stream
		defer func() {
			if err == nil {
				config.Refills.Release(l.reader())
			}
		}()
	}
	if err := l.awaitRefill(ctx, r, neededGain); err != nil {
		return false, err
	}
	if !r.Finished() {
		return false, nil
	}
	from := l.ts
	for period := r.After(l.ts); period != nil; period = r.After(l.ts) {
		if err := l.sendStep(ctx, period, turn{request.Lane, request.Rank}); err != nil {
			return false, err
		}
	}
	if r.Gain() >= neededGain {
		l.debt.slowSince = time.Time{}
	} else if l.debt.slowSince.IsZero() {
		l.debt.slowSince = time.Now()
	}
	if !l.debt.forgotten || l.ts == from || l.ts >= l.debt.upTo {
		return l.ts > from, nil
	}
	// The next refill replaces this one, which the consumer needs again unless its other legs get as far.
	return true, cmp.Or(l.send(ctx, &pullerv1.ReadResponse{ReopenAtTs: from + (l.ts-from)/2}), errRefillSent)
}

// awaitRefill waits until r is ready, or proves not to be worth it.
func (l *leg) awaitRefill(ctx context.Context, r *refill.Refill, neededGain float64) error {
	l.status.history.Store(r.Job())
	defer l.status.history.Store(nil)
	var patience time.Duration
	if l.debt.forgotten {
		patience = maxStride
	}
	for since := cmp.Or(l.debt.slowSince, time.Now()); !r.Finished(); {
		if time.Since(since) >= patience && (!l.debt.slowSince.IsZero() || r.Gain() < neededGain) {
			break
		}
		l.service.config.Refills.Renew(l.reader())
		if _, _, err := awaitUntil(ctx, l, r.Ready(), time.After(resolvePoll)); err != nil {
			return err
		}
	}
	return nil
}

// sendStep sends a period, or the start of one, and then a watermark.
// A leg's steps start short and double, so that even a brief stream gets some way.
func (l *leg) sendStep(ctx context.Context, period *refill.Period, t turn) error {
	end := period.End
	if l.debt.step == 0 {
		l.debt.step = (end-l.ts)/firstSteps + 1
	}
	if end-l.ts > l.debt.step {
		end, l.debt.step = l.ts+l.debt.step, 2*l.debt.step
	}
	err := period.Read(func(changes []byte) error {
		l.service.config.Refills.Renew(l.reader())
		changes = l.trim(change.Filter(changes, func(c *change.Change) bool { return c.CommitTS <= end && l.ranges.Contains(string(c.Key)) }))
		for len(changes) > 0 {
			message := &pullerv1.ReadResponse{InStep: true}
			message.Changes, changes, _ = change.Cut(changes, math.MaxInt, l.messageBytes())
			if err := l.awaitTurn(ctx, t, tso.Time(l.ts), len(message.Changes), nil); err != nil {
				return err
			}
			if err := l.send(ctx, message); err != nil {
				return err
			}
		}
		return nil
	})
	switch {
	case errors.Is(err, refill.ErrUnreadable):
		return errRefillLost
	case err != nil:
		return err
	case ctx.Err() != nil:
		return status.FromContextError(ctx.Err()).Err()
	}
	l.raiseTS(end)
	return l.send(ctx, &pullerv1.ReadResponse{ResolvedTs: end})
}
