package run

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sort"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/lab/check"
	"github.com/fairfeed/fairfeed/lab/clock"
	"github.com/fairfeed/fairfeed/lab/consumer"
	"github.com/fairfeed/fairfeed/lab/judge"
	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/store/control"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// reader is a consumer with its checker and all that is measured of it.
type reader struct {
	// number counts the consumers of all machines.
	number int
	trace  judge.Trace
	// sidecar is nil unless it reads through one.
	sidecar *sidecar

	// These are set once the subscription is accepted.
	startTS   uint64
	checker   *check.Checker
	consumer  *consumer.Consumer
	latencies *latencies

	wentLive bool
	// firstLiveTS is only noted during the set-up.
	firstLiveTS uint64
	// crossedBefore is its bytes that had crossed zones by time 0.
	crossedBefore int64
	// percentScanned is the product's own word, for showing progress.
	percentScanned float64
	// deleted is also set when a change takes its part away, and down while the timeline has it killed.
	deleted, down bool
	// addedTS is when a change added its part, if one did.
	addedTS, endTS uint64
}

// ifReading makes an action that skips a subscription that was refused or deleted.
func (c *reader) ifReading(f func()) action {
	if f == nil {
		return nil
	}
	return always(func() {
		if c.consumer != nil && !c.deleted {
			f()
		}
	})
}

func (c *reader) sample(now uint64) judge.Sample {
	p := c.consumer.Progress()
	return judge.Sample{
		Lag: float32(clock.Seconds(cmp.Or(p.Watermark, c.startTS), now)), Watermark: p.Watermark, Rows: p.Rows, SnapshotRows: p.SnapshotRows,
		LacksOnlyRows: c.trace.Rolling && p.Watermark == 0 && !p.SnapshotOver && clock.Seconds(cmp.Or(p.ResumeTS, c.startTS), now) < judge.LiveLag,
	}
}

func describe(err error) string {
	return fmt.Sprintf("%v: %s", status.Code(err), status.Convert(err).Message())
}

// conclude finishes the check of a consumer that has stopped, and completes its trace from the store's record.
func (r *consumerRole) conclude(ctx context.Context, s *subscription, c *reader, record *check.Record) error {
	t := &c.trace
	t.Requested, t.Answered, t.Ended = r.since(s.requestTS), r.since(s.answerTS), r.since(cmp.Or(c.endTS, s.deleteTS, s.answerTS))
	t.Accepted, t.Deleted, t.ScanFloorS = s.accepted, c.deleted || s.deleteTS != 0, s.scanFloor.Seconds()
	if c.firstLiveTS != 0 {
		t.FirstLive = r.since(c.firstLiveTS)
	}
	if c.addedTS != 0 {
		t.Requested, t.Answered, t.ScanFloorS = r.since(c.addedTS), r.since(c.addedTS), 0
	}
	if !s.accepted {
		t.Error, t.ErrorAt = describe(s.refusal), t.Answered
		return nil
	}
	// The machines that share a subscription each delete it, at nearly the same time.
	const deletionSkewS = 0.1
	if p := c.consumer.Progress(); p.Err != nil && (!t.Deleted || r.since(p.ErrTS) < t.Ended-deletionSkewS) {
		t.Error, t.ErrorAt = describe(p.Err), r.since(p.ErrTS)
		if status.Code(p.Err) == codes.NotFound {
			c.checker.Violate("the subscription was forgotten at %.1f s: %s", t.ErrorAt, t.Error)
		}
	}
	for _, violation := range s.wrongAnswers {
		c.checker.Violate("%s", violation)
	}
	c.checker.Finish(record)
	t.StartTS, t.ReceivedBytes, t.CrossedBytes = c.startTS, c.receivedBytes(), c.consumer.CrossedBytes()-c.crossedBefore
	t.Tally, t.Latencies = c.checker.Tally, c.latencies.summary()
	if err := r.addStoreLag(ctx, t); err != nil || !t.Snapshot {
		return err
	}
	pages, err := r.firstPages(ctx, s, c)
	if err != nil {
		return err
	}
	t.PageWaitS = r.longestPageWait(t, pages)
	return r.addSlotTimeOwed(ctx, t, pages)
}

// addSlotTimeOwed works out what each node still owed to a snapshot when the last fault ended.
// No shard changes its leader after the failover of that fault, so they lie now as they did then.
func (r *consumerRole) addSlotTimeOwed(ctx context.Context, t *judge.Trace, pages []control.Page) error {
	calm := r.timestamp(scenario.Seconds(judge.Calm(r.scenario)))
	unread := without(t.Spans, slices.DeleteFunc(slices.Clone(pages), func(page control.Page) bool { return page.At > calm }))
	if len(unread) == 0 || !slices.ContainsFunc(r.scenario.Pass, func(c scenario.Check) bool { return c.Check == "fresh_after_faults" }) {
		return nil
	}
	var err error
	t.Burdens, err = r.store.Burdens(ctx, unread)
	return err
}

// without returns the parts of spans that no page covers. Both are sorted and disjoint.
func without(spans []workload.Span, pages []control.Page) (rest []workload.Span) {
	for _, span := range spans {
		i := sort.Search(len(pages), func(i int) bool { return pages[i].Span.Hi > span.Lo })
		for ; i < len(pages) && pages[i].Span.Lo < span.Hi; i++ {
			rest, span.Lo = append(rest, workload.Span{Lo: span.Lo, Hi: pages[i].Span.Lo}), pages[i].Span.Hi
		}
		rest = append(rest, span)
	}
	return slices.DeleteFunc(rest, workload.Span.Empty)
}

// firstPages returns when the store began on each shard of a consumer's snapshot.
//
// A rolling one's pages are known by the timestamps of the rows that came. A
// page may bring no row, so a shard with no such page counts any other's.
func (r *consumerRole) firstPages(ctx context.Context, s *subscription, c *reader) ([]control.Page, error) {
	if !c.trace.Rolling && s.editions == nil {
		return r.store.FirstPages(ctx, c.startTS)
	}
	byTimestamp, err := r.store.PagesSince(ctx, c.startTS)
	var own, others []control.Page
	for ts, pages := range byTimestamp {
		if c.checker.PageTimestamps[ts] {
			own = append(own, pages...)
		} else {
			others = append(others, pages...)
		}
	}
	own = control.Earliest(own)
	others = slices.DeleteFunc(control.Earliest(slices.Concat(own, others)), func(page control.Page) bool {
		i := sort.Search(len(own), func(i int) bool { return own[i].Span.Hi > page.Span.Lo })
		return i < len(own) && own[i].Span.Contains(page.Span.Lo)
	})
	return control.Earliest(append(own, others...)), err
}

func (r *consumerRole) addStoreLag(ctx context.Context, t *judge.Trace) error {
	times := make([]uint64, len(t.Samples))
	for i, s := range t.Samples {
		times[i] = r.timestamp(scenario.Seconds(s.At))
	}
	ranges := make([]scenario.Range, len(t.Spans))
	for i, span := range t.Spans {
		ranges[i] = scenario.Range{positionOf(r.workload.Layout, span.Lo), positionOf(r.workload.Layout, span.Hi)}
	}
	if len(times) == 0 || len(ranges) == 0 {
		return nil
	}
	offered, err := r.store.Offered(ctx, ranges, times)
	for i, ts := range offered {
		t.Samples[i].StoreLag = float32(clock.Seconds(ts, times[i]))
	}
	return err
}

// positionOf is the inverse of Layout.RowAt.
func positionOf(layout *workload.Layout, row workload.Row) float64 {
	shard := float64(layout.Shard(min(row, layout.Rows()-1)))
	whole := layout.Span(scenario.Range{shard, shard + 1})
	return shard + float64(row-whole.Lo)/float64(whole.Hi-whole.Lo)
}

// longestPageWait measures from acceptance, or release from pacing, to each
// row's first page. Rows that never had one waited until the end.
func (r *consumerRole) longestPageWait(t *judge.Trace, pages []control.Page) (longest float64) {
	paced := slices.DeleteFunc(slices.Clone(t.Statuses), func(s judge.Status) bool { return len(s.HeldBack) == 0 })
	waited := func(row workload.Row, until float64) {
		released := t.Answered
		// What is held back only shrinks, so the statuses that hold a row come first.
		if n := sort.Search(len(paced), func(i int) bool { return !spansContain(paced[i].HeldBack, row) }); n > 0 {
			released = paced[n-1].At
		}
		longest = max(longest, until-released)
	}
	end := t.Ended
	if t.Error != "" {
		end = t.ErrorAt
	}
	for _, term := range snapshotTerms(t, r.since(t.StartTS), end) {
		span, next, end := term.Span, term.Span.Lo, term.Until
		for _, page := range pages[sort.Search(len(pages), func(i int) bool { return pages[i].Span.Hi > span.Lo }):] {
			if page.Span.Lo >= span.Hi {
				break
			}
			if page.Span.Lo > next {
				waited(next, end)
			}
			if page.Span.Hi > next {
				waited(max(next, page.Span.Lo), min(r.since(page.At), end))
				next = page.Span.Hi
			}
		}
		if next < span.Hi {
			waited(next, end)
		}
	}
	return longest
}

// snapshotTerms returns the rows that are in use at a snapshot's start, each with the time until which it is owed a page.
func snapshotTerms(t *judge.Trace, start, end float64) (terms []judge.Term) {
	for _, span := range t.Spans {
		terms = append(terms, judge.Term{Span: span, Until: end})
	}
	for _, term := range t.Terms {
		if term.From > start || term.Until <= start {
			continue
		}
		if !t.Rolling || term.Until > end { // Only a rolling one can do without a table that is truncated meanwhile.
			term.Until = end
		}
		terms = append(terms, term)
	}
	return terms
}

func spansContain(spans []workload.Span, row workload.Row) bool {
	i := sort.Search(len(spans), func(i int) bool { return spans[i].Hi > row })
	return i < len(spans) && spans[i].Contains(row)
}
