package leg

import (
	"context"
	"slices"
	"testing"

	"google.golang.org/grpc/codes"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

func TestAPeekThatNamesASessionIsStillAPeek(t *testing.T) {
	f := newFixture(t)
	session := f.open(new(fairfeedv1.SubscribeRequest)).Reader.Session
	peek := f.open(&fairfeedv1.SubscribeRequest{Peek: true, Session: session})
	catalogtest.WantError(t, f.catalog.Ack(t.Context(), "orders", peek.Position), codes.InvalidArgument, "from a peek")
}

func TestAStreamThatGoesBackToTheAcknowledgementFencesThoseOnTheirWay(t *testing.T) {
	f := newFixture(t)
	first := f.open(new(fairfeedv1.SubscribeRequest)).Reader
	second := f.open(&fairfeedv1.SubscribeRequest{Session: first.Session}).Reader
	catalogtest.WantError(t, f.catalog.Ack(t.Context(), "orders", token(first, f.sub.StartTS)), codes.Aborted, "taken over")

	// Its answer may have been lost, or a try of it may come late.
	if again := f.open(&fairfeedv1.SubscribeRequest{Session: first.Session}).Reader; again.Session != second.Session {
		t.Errorf("a repeat has moved the session from %d to %d", second.Session, again.Session)
	}
	if err := f.catalog.Ack(t.Context(), "orders", token(second, f.sub.StartTS)); err != nil {
		t.Error(err)
	}
	f.open(new(fairfeedv1.SubscribeRequest))
	f.refuses(&fairfeedv1.SubscribeRequest{Session: first.Session}, codes.Aborted, "taken over")
	f.refuses(&fairfeedv1.SubscribeRequest{Session: second.Session}, codes.Aborted, "taken over")
}

func manyShards(context.Context, keys.Set) (admission.Census, error) {
	var runs []admission.Run
	for _, start := range []string{"a", "b", "e", "f", "g", "r"} {
		runs = append(runs, admission.Run{Range: keys.Range{Start: start}, Shards: 500})
	}
	return admission.NewCensus(runs), nil
}

// afterChangeOfParts has one part store a position beyond its acknowledgement, and returns it with that part's next plan.
func (f *fixture) afterChangeOfParts(parts int, changesOnly bool) (storedTS uint64, resumes keys.Progress, unscanned, own keys.Set) {
	ctx := f.t.Context()
	old := f.open(new(fairfeedv1.SubscribeRequest)).Reader
	if err := f.catalog.Ack(ctx, "orders", token(old, f.sub.StartTS)); err != nil {
		f.t.Fatal(err)
	}
	storedTS = catalogtest.Must(f.catalog.Now(ctx))
	catalogtest.Must(f.catalog.Change(ctx, catalog.Change{Name: "orders", Parts: parts, ChangesOnly: changesOnly}, manyShards))
	plan := f.open(&fairfeedv1.SubscribeRequest{Position: token(old, storedTS)})
	own = keys.SetFromProto(plan.Ranges)
	return storedTS, keys.Progress{TS: plan.ResumeTs, Ahead: keys.TimelineFromProto(plan.Ahead)}, keys.SetFromProto(plan.Unscanned).Intersect(own), own
}

func TestKeysThatStayInTheirPartResumeFromItsStoredPosition(t *testing.T) {
	for name, parts := range map[string]int{"some stay": 2, "all stay": 1} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			storedTS, resumes, unscanned, own := f.afterChangeOfParts(parts, false)
			if stayed := own.Subtract(unscanned); len(stayed) == 0 || resumes.Min(stayed) != storedTS {
				t.Errorf("a part that stored %d resumes at %v, and scans %v of %v", storedTS, resumes, unscanned, own)
			}
			// The parts that had the other keys may have come no further than the acknowledgement.
			if behind := resumes.Behind(unscanned, f.sub.StartTS+1); !slices.Equal(behind, unscanned) || len(unscanned) == 0 && parts > 1 {
				t.Errorf("of the keys %v that changed parts, only %v resume at the acknowledgement", unscanned, behind)
			}
		})
	}
}

func TestASecondChangeOfPartsWithinAReplayKeepsWhatWasStored(t *testing.T) {
	f := newFixture(t)
	storedTS, resumes, _, _ := f.afterChangeOfParts(2, false)
	replaying := f.open(new(fairfeedv1.SubscribeRequest)).Reader
	stored := catalogtest.Must(position.WithAhead(token(replaying, resumes.TS), resumes.Ahead))
	catalogtest.Must(f.catalog.Change(t.Context(), catalog.Change{Name: "orders", Parts: 3}, manyShards))

	plan := f.open(&fairfeedv1.SubscribeRequest{Position: stored})
	ahead, unscanned := position.Ahead(stored, plan), keys.SetFromProto(plan.Unscanned)
	if stayed := keys.SetFromProto(plan.Ranges).Subtract(unscanned); len(stayed) == 0 || ahead.Min(stayed) != storedTS {
		t.Errorf("the changes of %v are stored up to %d, and only %v are dropped", stayed, storedTS, ahead)
	}
	if dropped := ahead.Only(unscanned); len(unscanned) == 0 || dropped.Max() > 0 {
		t.Errorf("of the keys %v that are scanned again, %v are dropped", unscanned, dropped)
	}
}

// Their rows may be older than the changes that were stored, which therefore come again.
func TestKeysThatStayAndStillOweTheirRowsAreClearedLikeThoseThatMove(t *testing.T) {
	f := newFixture(t)
	ctx, old := t.Context(), f.open(new(fairfeedv1.SubscribeRequest)).Reader
	if err := f.catalog.Ack(ctx, "orders", token(old, catalogtest.Must(f.catalog.Now(ctx)), subscribed...)); err != nil {
		t.Fatal(err)
	}
	catalogtest.Must(f.catalog.Change(ctx, catalog.Change{Name: "orders", Parts: 2}, manyShards))
	plan := f.open(&fairfeedv1.SubscribeRequest{Position: token(old, catalogtest.Must(f.catalog.Now(ctx)), subscribed...)})
	uncleared := keys.SetFromProto(plan.Ranges)
	for _, event := range plan.Preface {
		uncleared = uncleared.Subtract(keys.ShareFromProto(event.GetClear()).Bounds())
	}
	if len(uncleared) > 0 || plan.Ahead != nil {
		t.Errorf("%v are not cleared, and %v are dropped", uncleared, plan.Ahead)
	}
}

// A position that was widened owes rows that its part has acknowledged.
func TestKeysThatOnlyTheStoredPositionOwesKeepWhatWasStoredUpToTheChange(t *testing.T) {
	for name, storedFirst := range map[string]bool{"stored before the change": true, "after it": false} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			ctx, old := t.Context(), f.open(new(fairfeedv1.SubscribeRequest)).Reader
			if err := f.catalog.Ack(ctx, "orders", token(old, catalogtest.Must(f.catalog.Now(ctx)))); err != nil {
				t.Fatal(err)
			}
			storedTS := catalogtest.Must(f.catalog.Now(ctx))
			sub := catalogtest.Must(f.catalog.Change(ctx, catalog.Change{Name: "orders", Parts: 2}, manyShards))
			if !storedFirst {
				storedTS = catalogtest.Must(f.catalog.Now(ctx))
			}
			stored := token(old, storedTS, subscribed...)
			plan := f.open(&fairfeedv1.SubscribeRequest{Position: stored})
			ahead, stayed := position.Ahead(stored, plan), keys.Set{{Start: subscribed[0].Start, End: keys.Next(subscribed[0].Start)}}
			if want := min(storedTS, sub.Edition); ahead.Min(stayed) != want || plan.MinPageTs < want {
				t.Errorf("changes are stored up to %d, %v are dropped, and rows are read from %d on", storedTS, ahead, plan.MinPageTs)
			}
			// The consumer restarts within the replay.
			stored = catalogtest.Must(position.WithAhead(token(plan.Reader, plan.ResumeTs, subscribed...), ahead))
			if again := position.Ahead(stored, f.open(&fairfeedv1.SubscribeRequest{Position: stored})); !slices.Equal(again, ahead) {
				t.Errorf("it then drops %v, and not %v", again, ahead)
			}
		})
	}
}

// The part that had them may have come less far.
func TestKeysThatChangePartsWithNoScanResumeFromTheAcknowledgement(t *testing.T) {
	f := newFixture(t)
	if _, resumes, _, _ := f.afterChangeOfParts(2, true); resumes.TS != f.sub.StartTS || len(resumes.Ahead) > 0 {
		t.Errorf("it resumes at %v, and %d is acknowledged", resumes, f.sub.StartTS)
	}
}

func TestWatermarksAreWithheldAfterAChangeOfPartsHoweverOftenTheStreamOpens(t *testing.T) {
	f := newFixture(t)
	f.afterChangeOfParts(2, true)
	reached := catalogtest.Must(f.catalog.Now(t.Context())) // by an old part, just before it was fenced
	request := &fairfeedv1.SubscribeRequest{LastWatermark: f.sub.StartTS}
	for range 2 {
		plan := f.open(request)
		if plan.WatermarkFloor < reached {
			t.Errorf("watermarks come from %d on, and the copy may have rows of %d", plan.WatermarkFloor, reached)
		}
		request.Position = token(plan.Reader, plan.ResumeTs)
	}
}

func TestASessionWithNoPositionIsNotToldThatATakeoverIsSureAfterASeek(t *testing.T) {
	f := newFixture(t)
	session := f.open(new(fairfeedv1.SubscribeRequest)).Reader.Session
	catalogtest.Must(f.catalog.Seek(t.Context(), f.catalog.Cached("orders"), 0, false, admission.Census{}))
	f.refuses(&fairfeedv1.SubscribeRequest{Session: session}, codes.Aborted, "a seek")
}
