package leg

import (
	"context"
	"math"
	"time"

	"golang.org/x/time/rate"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/bufpool"
	"github.com/fairfeed/fairfeed/internal/deliver/backfill"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// packer gathers pages into messages.
type packer struct {
	*leg
	snapshot bool
	changes  [][]byte
	bytes    int
	done     []*pullerv1.Progress
	// rows counts those of a snapshot.
	rows int
}

// sendPages sends some pages of request in as few messages as it may.
func (l *leg) sendPages(ctx context.Context, request *backfill.Request, pages []backfill.Page) (err error) {
	p := packer{leg: l, snapshot: request.History == nil}
	for _, page := range pages {
		if p.snapshot {
			err = p.addSnapshot(ctx, page)
		} else {
			err = p.addHistory(ctx, page, request.Ranges)
		}
		if err != nil {
			return err
		}
	}
	if err = p.flush(ctx); err == nil && l.outCopies {
		for _, page := range pages {
			bufpool.Put(page.Changes)
		}
	}
	return err
}

// addSnapshot cuts a page to fit. Each part has the progress that it completes,
// so a leg can end after any message and nothing is sent twice.
func (p *packer) addSnapshot(ctx context.Context, page backfill.Page) error {
	for done := page.Range; done.Start < page.End; done.Start = done.End {
		head, rest, rows := change.Cut(page.Changes, p.scanRate.Burst(), maxMessageBytes)
		if page.Changes, done.End = rest, page.End; len(rest) > 0 {
			done.End = string(change.Key(rest))
		}
		if err := p.throttle(ctx, rows); err != nil {
			return err
		}
		if err := p.add(ctx, head, keys.Step{Range: done, TS: page.TS}); err != nil {
			return err
		}
		p.rows += rows
	}
	return nil
}

// addHistory cuts a page to fit, in the midst of a key if need be. The reader
// would have to remember any change that came without its progress.
func (p *packer) addHistory(ctx context.Context, page backfill.Page, ranges keys.Set) error {
	for len(page.Changes) > maxMessageBytes {
		head, rest, _ := change.Cut(page.Changes, math.MaxInt, maxMessageBytes)
		if len(rest) == 0 {
			break
		}
		var last change.Change
		for last = range change.All(head) {
		}
		key := keys.Range{Start: string(last.Key), End: keys.Next(string(last.Key))}
		before := keys.Step{Range: keys.Range{Start: page.Start, End: key.Start}, TS: page.TS}
		if err := p.add(ctx, head, append(p.claim(before, ranges), keys.Step{Range: key, TS: last.CommitTS})...); err != nil {
			return err
		}
		page.Changes, page.Start = rest, key.Start
	}
	return p.add(ctx, page.Changes, p.claim(page.Step, ranges)...)
}

// claim leaves out of done the leg's keys that are not in ranges, and so were not read.
func (p *packer) claim(done keys.Step, ranges keys.Set) (steps []keys.Step) {
	for _, r := range keys.NewSet(done.Range).Subtract(p.ranges.Clip(done.Range).Subtract(ranges)) {
		steps = append(steps, keys.Step{Range: r, TS: done.TS})
	}
	return steps
}

// add takes changes, and the progress that they complete.
func (p *packer) add(ctx context.Context, changes []byte, done ...keys.Step) error {
	for _, step := range done {
		if len(p.done) >= int(p.request.MaxPages) || len(changes) > 0 && p.bytes+len(changes) > maxMessageBytes {
			if err := p.flush(ctx); err != nil {
				return err
			}
		}
		if len(changes) > 0 {
			p.changes, p.bytes, changes = append(p.changes, changes), p.bytes+len(changes), nil
		}
		if p.done = append(p.done, &pullerv1.Progress{Range: step.Proto(), Ts: step.TS}); !p.snapshot {
			p.ahead.Raise(step.Range, step.TS)
		}
	}
	return nil
}

func (p *packer) flush(ctx context.Context) error {
	if len(p.done) == 0 {
		return nil
	}
	message := &pullerv1.ReadResponse{Pages: p.done, Snapshot: p.snapshot, RateLimited: p.snapshot && p.scanRate.Limit() != rate.Inf}
	if len(p.changes) == 1 {
		message.Changes = p.changes[0]
	} else if len(p.changes) > 1 {
		if message.Changes = bufpool.Concat(p.changes); p.outCopies {
			defer bufpool.Put(message.Changes)
		}
	}
	if err := p.send(ctx, message); err != nil {
		return err
	}
	p.service.snapshotRows.Add(float64(p.rows))
	p.progress.update(func() { p.progress.snapshotRows += uint64(p.rows) })
	*p = packer{leg: p.leg, snapshot: p.snapshot}
	return nil
}

// throttle waits until rows more are within the subscription's rate limit.
func (p *packer) throttle(ctx context.Context, rows int) error {
	now := time.Now()
	delay := p.scanRate.ReserveN(now, rows).DelayFrom(now)
	if delay == 0 {
		return nil
	}
	if err := p.flush(ctx); err != nil {
		return err
	}
	defer p.progress.hinder("its scan rate limit")()
	_, _, err := await(ctx, p.leg, time.After(delay-time.Since(now)))
	return err
}
