package leg

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/capture/changelog"
	"github.com/fairfeed/fairfeed/internal/capture/feed"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/deliver/backfill"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

func startHeartbeat(t *testing.T, l *leg) {
	l.heartbeat = time.NewTicker(heartbeatInterval)
	t.Cleanup(l.heartbeat.Stop)
}

// recorder is a leg that keeps what it sends.
type recorder struct {
	*leg
	sent []*pullerv1.ReadResponse
}

func newRecorder(t *testing.T, sub *catalog.Subscription, request *pullerv1.ReadRequest) *recorder {
	sub.Parts, request.Leg = []catalog.Part{{Ranges: subscribed}}, cmp.Or(request.Leg, new(pullerv1.Leg))
	request.Leg.Reader = new(pullerv1.Reader)
	r := new(recorder)
	r.leg = newLeg(newService(emptyCatalog{}), sub, request, func(message *pullerv1.ReadResponse) error {
		r.sent = append(r.sent, message)
		return nil
	})
	startHeartbeat(t, r.leg)
	return r
}

// sendPages waits at the leg's gate, as a snapshot does.
func (r *recorder) sendPages(ctx context.Context, request *backfill.Request, pages []backfill.Page) error {
	return r.leg.sendPages(ctx, request, pages, func(ctx context.Context, bytes, _ int) error {
		return r.awaitTurn(ctx, turn{}, time.Now(), bytes, nil)
	})
}

func atOnce(int) (since, due time.Time) { return time.Now(), time.Now() }

var snapshotRequest = &backfill.Request{Ranges: subscribed, Source: new(backfill.Snapshot), Clock: atOnce}

func historyRequest(ranges keys.Set) *backfill.Request {
	return &backfill.Request{Ranges: ranges, Source: new(backfill.History), Clock: atOnce}
}

// newPage has rows changes, all in the second subscribed range.
func newPage(rows, valueBytes int) backfill.Page {
	const ts = 5
	page := backfill.Page{Step: keys.Step{Range: keys.Range{Start: "b", End: "g"}, TS: ts}}
	for i := range rows {
		page.Changes = change.Append(page.Changes, &change.Change{Key: fmt.Appendf(nil, "f%03d", i), Value: make([]byte, valueBytes), CommitTS: ts})
	}
	return page
}

// wantWhole checks that the messages add up to page, and that none claims a change that follows it.
func (r *recorder) wantWhole(t *testing.T, page backfill.Page, claims keys.Set) {
	t.Helper()
	var changes []byte
	var claimed keys.Timeline
	for _, message := range r.sent {
		if len(message.Changes) > maxMessageBytes {
			t.Errorf("a message has %d bytes", len(message.Changes))
		}
		if len(message.Pages) > maxMessagePages {
			t.Errorf("a message has %d pages", len(message.Pages))
		}
		before := slices.Clone(claimed)
		for _, page := range message.Pages {
			claimed.Raise(keys.FromProto(page.Range), page.Ts)
		}
		for c := range change.All(message.Changes) {
			if before.At(c.Key) != 0 || message.Snapshot && claimed.At(c.Key) == 0 {
				t.Fatalf("%s came with %v, after %v", c.Key, message.Pages, before)
			}
		}
		changes = append(changes, message.Changes...)
	}
	if !bytes.Equal(changes, page.Changes) || !slices.Equal(claimed.Reached(page.TS), claims) {
		t.Errorf("it sent %d of %d bytes and claimed %v, want %v", len(changes), len(page.Changes), claimed, claims)
	}
}

func TestEachSnapshotMessageCarriesItsOwnProgress(t *testing.T) {
	for _, rows := range []int{0, 1, 40} {
		r, page := newRecorder(t, new(catalog.Subscription), new(pullerv1.ReadRequest)), newPage(rows, 100<<10)
		if err := r.sendPages(t.Context(), snapshotRequest, []backfill.Page{page}); err != nil || r.report().SnapshotRows != uint64(rows) {
			t.Fatalf("it counted %d of %d rows: %v", r.report().SnapshotRows, rows, err)
		}
		r.wantWhole(t, page, keys.Set{page.Range})
	}
}

func TestHistoryPageClaimsOnlyWhatWasRead(t *testing.T) {
	for _, c := range []struct{ job, claims keys.Set }{
		// Keys that the leg does not have cost no message.
		{subscribed, keys.Set{{Start: "b", End: "g"}}},
		{keys.Set{subscribed[0], {Start: "f", End: "i"}}, keys.Set{{Start: "b", End: "e"}, {Start: "f", End: "g"}}},
	} {
		r, page := newRecorder(t, new(catalog.Subscription), new(pullerv1.ReadRequest)), newPage(40, 100<<10)
		if err := r.sendPages(t.Context(), historyRequest(c.job), []backfill.Page{page}); err != nil {
			t.Fatal(err)
		}
		r.wantWhole(t, page, c.claims)
		if !slices.Equal(r.progress().Ahead.Reached(page.TS), c.claims) {
			t.Errorf("the leg is ahead in %v, want %v", r.progress().Ahead, c.claims)
		}
	}
}

func TestEveryChangeOfALargeHistoryComesWithItsProgress(t *testing.T) {
	page := backfill.Page{Step: keys.Step{Range: keys.Range{Start: "b", End: "g"}, TS: 100}}
	for i := range 90 {
		page.Changes = change.Append(page.Changes, &change.Change{Key: fmt.Appendf(nil, "f%d", i/30), Value: make([]byte, 80<<10), CommitTS: uint64(1 + i%30)})
	}
	r := newRecorder(t, new(catalog.Subscription), new(pullerv1.ReadRequest))
	if err := r.sendPages(t.Context(), historyRequest(subscribed), []backfill.Page{page}); err != nil {
		t.Fatal(err)
	}
	var claimed keys.Timeline
	var changes []byte
	for _, message := range r.sent {
		before := slices.Clone(claimed)
		for _, page := range message.Pages {
			claimed.Raise(keys.FromProto(page.Range), page.Ts)
		}
		for c := range change.All(message.Changes) {
			if c.CommitTS <= before.At(c.Key) || c.CommitTS > claimed.At(c.Key) || len(message.Changes) > maxMessageBytes {
				t.Fatalf("%s at %d came in %d bytes with %v, after %v", c.Key, c.CommitTS, len(message.Changes), message.Pages, before)
			}
		}
		changes = append(changes, message.Changes...)
	}
	if !bytes.Equal(changes, page.Changes) || !slices.Equal(claimed, keys.Timeline{page.Step}) {
		t.Errorf("it sent %d of %d bytes, and claimed %v", len(changes), len(page.Changes), claimed)
	}
}

func TestPagesShareAMessage(t *testing.T) {
	whole := newPage(40, 10)
	var pages []backfill.Page
	for rest, start := whole.Changes, whole.Start; len(rest) > 0; {
		page := backfill.Page{Step: keys.Step{Range: keys.Range{Start: start, End: whole.End}, TS: whole.TS}}
		page.Changes, rest, _ = change.Cut(rest, 4, maxMessageBytes)
		if len(rest) > 0 {
			page.End = string(change.Key(rest))
		}
		pages, start = append(pages, page), page.End
	}
	r := newRecorder(t, new(catalog.Subscription), new(pullerv1.ReadRequest))
	if err := r.sendPages(t.Context(), snapshotRequest, pages); err != nil || len(r.sent) != 1 || r.sent[0].Rows != 40 {
		t.Errorf("the pages took %d messages: %v", len(r.sent), err)
	}
	r.wantWhole(t, whole, keys.Set{whole.Range})
}

func TestLegsShareTheScanRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, shared := time.Now(), new(scanPace) // on the bubble's clock
		var legs sync.WaitGroup
		for range 4 {
			r, page := newRecorder(t, &catalog.Subscription{ScanRowsPerSecond: 40}, new(pullerv1.ReadRequest)), newPage(200, 1)
			r.scanPace = shared
			legs.Go(func() {
				if err := r.sendPages(t.Context(), snapshotRequest, []backfill.Page{page}); err != nil {
					t.Error(err)
				}
				r.wantWhole(t, page, keys.Set{page.Range})
			})
		}
		legs.Wait()
		if time.Since(began).Round(time.Second) != 20*time.Second {
			t.Errorf("800 rows at 40 a second took %v", time.Since(began))
		}
	})
}

func TestPartsThatShareAShardGetTheWholeScanRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began, shared := time.Now(), new(scanPace) // on the bubble's clock
		var legs sync.WaitGroup
		for part := range uint32(4) {
			sub := &catalog.Subscription{ScanRowsPerSecond: 40}
			r := newRecorder(t, sub, new(pullerv1.ReadRequest))
			r.scanPace, sub.Parts[0].Keep = shared, keys.Share{HashedRanges: subscribed, Part: part, Parts: 4}.Contains
			legs.Go(func() {
				if err := r.sendPages(t.Context(), snapshotRequest, []backfill.Page{newPage(800, 1)}); err != nil {
					t.Error(err)
				}
			})
		}
		legs.Wait()
		if time.Since(began).Round(time.Second) != 20*time.Second {
			t.Errorf("800 rows at 40 a second took %v", time.Since(began))
		}
	})
}

func TestWhatTheStreamHasOrDidNotAskForIsLeftOut(t *testing.T) {
	encode := func(key string, ts uint64, previous string) []byte {
		return change.Append(nil, &change.Change{Key: []byte(key), CommitTS: ts, Value: []byte("new"), PreviousValue: []byte(previous)})
	}
	log := slices.Concat(encode("a", 10, "old"), encode("a", 11, "old"), encode("f", 20, "old"), encode("f", 21, "old"))
	for previous, wanted := range map[string]bool{"old": true, "": false} {
		request := &pullerv1.ReadRequest{Leg: &pullerv1.Leg{ProgressTs: 10, Ahead: keys.Timeline{{Range: subscribed[1], TS: 20}}.Proto()}}
		r := newRecorder(t, &catalog.Subscription{PreviousValues: wanted}, request)
		if got := (&tail{leg: r.leg}).message(changelog.Batch{Changes: log}).Changes; !bytes.Equal(got, slices.Concat(encode("a", 11, previous), encode("f", 21, previous))) {
			t.Errorf("with previous values %t, it kept %v", wanted, slices.Collect(change.All(got)))
		}
	}
}

func TestMarkCountsOnlyOnceTheCursorHasPassedIt(t *testing.T) {
	m := marks{queue: []feed.Mark{{Blocks: 2, TS: 20}, {Blocks: 3, TS: 35}, {Blocks: 3, TS: 30}, {Blocks: 5, TS: 50}}}
	for blocks, want := range []uint64{0, 0, 20, 35, 0, 50, 0} {
		if got := m.reached(uint64(blocks)); got != want {
			t.Errorf("after %d blocks it reached %d, want %d", blocks, got, want)
		}
	}
}

func TestThinnedMarksAreNeverEarly(t *testing.T) {
	var m marks
	const blocks = 5 * maxMarks
	for n := range uint64(blocks) {
		m.add(feed.Mark{Blocks: n + 1, TS: n + 1})
		if len(m.queue) > maxMarks {
			t.Fatalf("%d marks wait", len(m.queue))
		}
	}
	for n := range uint64(blocks) {
		if ts := m.reached(n); ts > n {
			t.Fatalf("after %d blocks it reached %d", n, ts)
		}
	}
	if ts := m.reached(blocks); ts != blocks {
		t.Errorf("at the end it reached %d, want %d", ts, blocks)
	}
}
