package leg

import (
	"context"
	"math"
	"slices"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/base/contain"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// A leg asks a puller whose log has failed it for nothing more for shunFor.
const shunFor = 30 * time.Second

// borrow sends the repair's keys from the logs that have their next changes, and beside those the other keys from the store.
// Each excerpt may end short of this puller's log, or fail. The leg's next repair then goes on from there.
func (r *repair) borrow(ctx context.Context) error {
	excerpts, rest := r.findExcerpts(ctx)
	if len(excerpts) == 0 {
		r.borrowedTo.Store(0)
		return r.readStore(ctx)
	}
	r.borrowedTo.CompareAndSwap(0, math.MaxUint64)
	defer r.service.config.Log.Pin(r.ranges, r.upTo).Close()
	group, ctx := contain.WithContext(ctx)
	if len(rest) > 0 {
		r.ranges, r.pace = rest, newPace(r.leg, rest)
		group.Go(func() error { return r.readStore(ctx) })
	} else {
		r.debt.state = r.stream // The store's first read for this stream is yet to come.
	}
	failed := make([]bool, len(excerpts))
	for i, h := range excerpts {
		group.Go(func() error {
			logErr, err := r.sendExcerpt(ctx, h)
			if failed[i] = logErr != nil; err != nil || logErr == nil {
				return err
			}
			r.service.config.Logger.Warn("a log has failed a consumer that is behind", "subscription", r.sub.Load().Name, "puller", h.puller, "error", logErr)
			return r.send(ctx, &pullerv1.ReadResponse{Replays: r.leg.ranges.Outline(h.Keys()).Proto()})
		})
	}
	err := group.Wait()
	for i, h := range excerpts {
		if failed[i] {
			r.debt.shunned[h.puller] = time.Now()
		}
	}
	return err
}

// findExcerpts divides the repair's keys among the logs, this puller's first. No log has those of rest.
func (r *repair) findExcerpts(ctx context.Context) (excerpts []holding, rest keys.Set) {
	s, sub, progress := r.service, r.sub.Load(), r.progress()
	// The store brings a moment of a few shards as soon. A consumer that came back has found no watermarks in the logs.
	if r.cameBack || r.wholeDebt() <= maxStride && s.config.Feed.Count(r.ranges).Total <= fewShards {
		return nil, r.ranges
	}
	distrusted := distrusted(r.ranges, sub, progress)
	rest, from := r.ranges.Subtract(distrusted), r.from()
	take := func(holdings []holding) (wantsMore bool) {
		for _, h := range holdings {
			h.Until = h.Until.AtMost(r.upTo)
			if h.Stretch = h.After(progress.Within(rest.Span()).Only(rest), NeededPrevious(sub)); len(h.Until) > 0 {
				excerpts, rest = append(excerpts, h), rest.Subtract(h.Keys())
			}
		}
		return len(rest) > 0
	}
	shuns := func(puller string) bool { return time.Since(r.debt.shunned[puller]) < shunFor }
	if len(rest) > 0 && !r.slowDisk && !shuns(s.config.Self) {
		take(s.ownHoldings(rest, from, r.upTo))
	}
	if len(rest) > 0 {
		s.askPeers(ctx, slices.DeleteFunc(s.peers(), shuns), rest, from, r.upTo, take)
	}
	return excerpts, rest.Union(distrusted)
}

// sendExcerpt returns the failure of the log apart from that of the leg.
func (r *repair) sendExcerpt(ctx context.Context, h holding) (logErr, err error) {
	sub, set := r.sub.Load(), h.Keys()
	pace, until, told := newPace(r.leg, set), h.Until.Outline(r.leg.ranges), h.Start()
	take := func(excerpt *pullerv1.ReadResponse) error {
		message := &pullerv1.ReadResponse{Changes: excerpt.Changes}
		if !sub.PreviousValues {
			message.Changes = change.Filter(message.Changes, func(c *change.Change) bool {
				c.Keep(change.NoPrevious)
				return true
			})
		}
		if excerpt.ResolvedTs > told {
			told = excerpt.ResolvedTs
			ahead := until.AtMost(told)
			if message.ResolvedTs = r.progress().Advance(0, ahead).Min(r.leg.ranges); message.ResolvedTs < told {
				message.Ahead = ahead.Proto()
			}
			if message.ResolvedTs > r.leg.request.Leg.ProgressTs {
				r.borrowedTo.CompareAndSwap(math.MaxUint64, message.ResolvedTs)
			}
		} else if len(message.Changes) == 0 {
			return nil
		}
		err = pace.send(ctx, message, time.Duration(excerpt.CoversNs), false)
		return err
	}
	if h.puller == r.service.config.Self {
		logErr = r.readOwnLog(ctx, h.Stretch, take)
	} else {
		defer r.status.borrowing(h.puller)()
		claim := budget.NewClaim(ctx)
		defer claim.Release()
		logErr = r.service.readPeersLog(ctx, h, peerRead{
			request: &pullerv1.ReadLogRequest{Established: r.established.Load(), Priority: sub.Priority}, turn: r.changesTurn(set), inPace: true,
			reserve: func(bytes int) error { return budget.Await(ctx, claim, bytes) },
			take: func(message *pullerv1.ReadResponse) error {
				defer claim.Release()
				return take(message)
			},
		})
	}
	if err == nil && ctx.Err() != nil {
		err = r.jobError(ctx.Err())
	}
	return logErr, err
}
