package leg

import (
	"context"
	"math"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/bufpool"
	"github.com/fairfeed/fairfeed/internal/deliver/backfill"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// awaitSpare returns once a message of so many bytes and pages may be sent.
type awaitSpare func(ctx context.Context, bytes, pages int) error

// packer gathers pages into messages.
type packer struct {
	*leg
	request  *backfill.Request
	spare    awaitSpare
	snapshot bool
	changes  [][]byte
	bytes    int
	done     []*pullerv1.Progress
	// rows counts those of a snapshot.
	rows int
}

// sendPages sends some pages of request in as few messages as it may.
func (l *leg) sendPages(ctx context.Context, request *backfill.Request, pages []backfill.Page, spare awaitSpare) (err error) {
	_, snapshot := request.Source.(*backfill.Snapshot)
	p := packer{leg: l, request: request, spare: spare, snapshot: snapshot}
	for _, page := range pages {
		if snapshot {
			err = p.addSnapshot(ctx, page)
		} else {
			err = p.addHistory(ctx, page)
		}
		if err != nil {
			return err
		}
	}
	if err := p.flush(ctx); err != nil || !l.out.copies {
		return err
	}
	for _, page := range pages {
		page.Recycle()
	}
	return nil
}

// mostBytes bounds the next message. It is asked for each, since a slow reader's window shrinks while one page is sent.
func (p *packer) mostBytes() int {
	if p.snapshot && p.window != nil {
		return min(p.messageBytes(), p.window.messageBytes())
	}
	return p.messageBytes()
}

// addSnapshot cuts a page to fit. Each part has the progress that it completes,
// so a leg can end after any message and nothing is sent twice.
func (p *packer) addSnapshot(ctx context.Context, page backfill.Page) error {
	for done := page.Range; done.Start < page.End; done.Start = done.End {
		maxRows, rowsPerSecond := math.MaxInt, p.service.rowsPerSecond(p.sub.Load())
		if rowsPerSecond > 0 {
			maxRows = int(min(rowsPerSecond/rateSteps+1, math.MaxInt32))
		}
		head, rest, rows := change.Cut(page.Changes, maxRows, p.mostBytes())
		page.Changes, done.End = rest, page.End
		if len(rest) > 0 {
			done.End = string(change.Key(rest))
		}
		if err := p.throttle(ctx, head, rowsPerSecond); err != nil {
			return err
		}
		if err := p.add(ctx, head, p.claim(keys.Step{Range: done, TS: page.TS})...); err != nil {
			return err
		}
		p.rows += rows
	}
	return nil
}

// addHistory cuts a page to fit, in the midst of a key if need be. The reader
// would have to remember any change that came without its progress.
func (p *packer) addHistory(ctx context.Context, page backfill.Page) error {
	for len(page.Changes) > p.mostBytes() {
		head, rest, _ := change.Cut(page.Changes, math.MaxInt, p.mostBytes())
		if len(rest) == 0 {
			break
		}
		var last change.Change
		for last = range change.All(head) {
		}
		key := keys.Range{Start: string(last.Key), End: keys.Next(string(last.Key))}
		before := keys.Step{Range: keys.Range{Start: page.Start, End: key.Start}, TS: page.TS}
		if err := p.add(ctx, head, append(p.claim(before), keys.Step{Range: key, TS: last.CommitTS})...); err != nil {
			return err
		}
		page.Changes, page.Start = rest, key.Start
	}
	return p.add(ctx, page.Changes, p.claim(page.Step)...)
}

// claim returns the progress that a page has made. That is done, less the leg's keys that the request did not ask for.
func (p *packer) claim(done keys.Step) (steps []keys.Step) {
	for _, r := range keys.NewSet(done.Range).Subtract(p.ranges.Clip(done.Range).Subtract(p.request.Ranges)) {
		steps = append(steps, keys.Step{Range: r, TS: done.TS})
	}
	return steps
}

// add takes changes, and the progress that they complete.
func (p *packer) add(ctx context.Context, changes []byte, done ...keys.Step) error {
	if len(changes) > 0 && p.bytes+len(changes) > p.mostBytes() || len(p.done) >= maxMessagePages {
		if err := p.flush(ctx); err != nil {
			return err
		}
	}
	if len(changes) > 0 {
		p.changes, p.bytes = append(p.changes, changes), p.bytes+len(changes)
	}
	for _, step := range done {
		p.done = append(p.done, &pullerv1.Progress{Range: step.Proto(), Ts: step.TS})
	}
	return nil
}

func (p *packer) flush(ctx context.Context) error {
	if len(p.done) == 0 {
		return nil
	}
	if err := p.spare(ctx, p.bytes, len(p.done)); err != nil {
		return err
	}
	message := &pullerv1.ReadResponse{Pages: p.done, Snapshot: p.snapshot, Rows: uint32(p.rows)}
	// A reader that keeps a small message must not keep a whole page alive with it.
	joined := len(p.changes) > 1 || !p.out.copies && 0 < p.bytes && p.bytes <= maxMessageBytes
	var changes []byte
	if joined {
		changes = bufpool.Concat(p.changes)
	} else if len(p.changes) == 1 {
		changes = p.changes[0]
	}
	message.Changes = changes
	if err := p.sendPaged(ctx, message); err != nil {
		return err
	}
	if joined && p.out.copies {
		bufpool.Put(changes)
	}
	*p = packer{leg: p.leg, request: p.request, spare: p.spare, snapshot: p.snapshot}
	return nil
}

// throttle waits until some more rows are within the subscription's rate limit, if it has one. Every
// part reads the whole of a shard that is shared by hash, so only the part's own rows count.
func (p *packer) throttle(ctx context.Context, encoded []byte, rowsPerSecond float64) error {
	if rowsPerSecond == 0 {
		return nil
	}
	rows, keep := 0, p.sub.Load().Parts[p.leg.request.Leg.Reader.Part].Keep
	for row := range change.All(encoded) {
		if keep == nil || keep(row.Key) {
			rows++
		}
	}
	if p.bookRows(rows) <= 0 {
		p.booking = booking{}
		return nil
	}
	if err := p.flush(ctx); err != nil {
		return err
	}
	if err := p.awaitBooking(ctx); err != nil {
		return err
	}
	p.booking = booking{}
	return nil
}
