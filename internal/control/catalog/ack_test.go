package catalog

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

func TestAckMergesAndSkipsWhatItKnows(t *testing.T) {
	w := newWorld(t)
	sub := w.consume("orders")
	stale := w.deaf()
	wantPosition(t, w.Acked(sub, 0), sub.StartTS, span("a", "z"))
	check(t, w.Ack(w.ctx, "orders", token(sub, 0, sub.StartTS, span("f", "z"))))
	check(t, stale.Ack(w.ctx, "orders", token(sub, 0, sub.StartTS, span("a", "k"), span("p", "z"))))
	wantPosition(t, must(w.ReadAcked(w.ctx, sub, 0)), sub.StartTS, span("f", "k"), span("p", "z"))

	now := w.fake.Advance(time.Second)
	check(t, w.Ack(w.ctx, "orders", token(sub, 0, now)))
	before := w.writeCount()
	check(t, w.Ack(w.ctx, "orders", token(sub, 0, now)))
	check(t, stale.Ack(w.ctx, "orders", token(sub, 0, now-1)))
	check(t, w.Ack(w.ctx, "orders", token(sub, 0, sub.StartTS, span("a", "z"))))
	if w.writeCount() != before {
		t.Error("an old position was written")
	}
	wantPosition(t, w.deaf().Acked(sub, 0), now)
}

func TestAckRefusesBadTokens(t *testing.T) {
	w := newWorld(t)
	peek := w.create("orders", 1, span("a", "z"))
	sub := must(w.TakeOver(w.ctx, "orders", 0, nil))
	wrongPart := reader(sub, 0)
	wrongPart.Part = 4
	before := w.writeCount()
	for cause, bad := range map[string][]byte{
		"damaged":                         []byte("hello, world"),
		"peek":                            token(peek, 0, sub.StartTS),
		"no part 4":                       must(position.Encode(wrongPart, position.Position{})),
		"in the future":                   token(sub, 0, tso.Add(sub.StartTS, time.Hour)),
		`belongs to subscription "other"`: token(&Subscription{Name: "other", Parts: sub.Parts}, 0, 1),
	} {
		wantError(t, w.Ack(w.ctx, "orders", bad), codes.InvalidArgument, cause)
	}
	if w.writeCount() != before {
		t.Error("a refused position was written")
	}
}

func TestStalePullerCannotAckPastAChange(t *testing.T) {
	w := newWorld(t)
	for name, test := range map[string]struct {
		change func(*Subscription)
		code   codes.Code
		cause  string
	}{
		"takeover": {func(s *Subscription) { must(w.TakeOver(w.ctx, s.Name, 0, nil)) }, codes.Aborted, "taken over"},
		"seek":     {func(s *Subscription) { must(w.Seek(w.ctx, s, 0, false, s.Census)) }, codes.Aborted, "seek"},
		"parts":    {func(s *Subscription) { w.change(Change{Name: s.Name, Parts: 2}) }, codes.Aborted, "given other parts"},
		"delete":   {func(s *Subscription) { check(t, w.Delete(w.ctx, s.Name)) }, codes.NotFound, "no subscription"},
		"recreate": {func(s *Subscription) { check(t, w.Delete(w.ctx, s.Name)); w.consume(s.Name) }, codes.NotFound, "deleted"},
	} {
		sub := w.consume(name)
		writing, skipping := w.deaf(), w.deaf()
		test.change(sub)
		before := w.writeCount()
		wantError(t, writing.Ack(w.ctx, name, token(sub, 0, w.fake.Advance(time.Second))), test.code, test.cause)
		wantError(t, skipping.Ack(w.ctx, name, token(sub, 0, sub.StartTS, sub.Ranges...)), test.code, test.cause)
		if w.writeCount() != before {
			t.Errorf("after a %s, a position was written", name)
		}
	}
}

func TestConcurrentAcksKeepTheHighest(t *testing.T) {
	w := newWorld(t)
	var subs []*Subscription
	for i := range 150 {
		subs = append(subs, w.consume(fmt.Sprint("s", i)))
	}
	pullers, now := []*Catalog{w.Catalog, w.deaf()}, w.fake.Advance(time.Second)
	var group sync.WaitGroup
	for _, sub := range subs {
		for i := range uint64(4) {
			group.Go(func() {
				if err := pullers[i%2].Ack(w.ctx, sub.Name, token(sub, 0, now-i)); err != nil {
					t.Error(err)
				}
			})
		}
	}
	group.Wait()
	fresh := w.deaf()
	for _, sub := range subs {
		wantPosition(t, fresh.Acked(sub, 0), now)
	}
}

func TestQueuedWritesShareOneTransaction(t *testing.T) {
	w := newWorld(t)
	sub := w.create("orders", subscription.MaxParts, span("a", "z"))
	c := w.openOn(w.etcd)
	var queued []*queuedWrite
	for part, progress := range c.Progress(sub) {
		progress.Revision = int64(part % 2) // Every other condition fails.
		c.writes.put(progressWrite(sub, part, progress))
		progress.TS++
		queued = append(queued, c.writes.put(progressWrite(sub, part, progress)))
	}
	before := w.writeCount()
	check(t, c.commitBatch(w.ctx, c.writes.takeBatch()))
	if w.writeCount() != before+1 || w.count(backend.PartsPrefix("orders")) != subscription.MaxParts/2 {
		t.Fatalf("%d writes took %d revisions", w.count(backend.PartsPrefix("orders")), w.writeCount()-before)
	}
	for part, progress := range w.deaf().Progress(sub) {
		if want := part%2 == 0; !closed(queued[part].done) || queued[part].stored != want || (progress.TS > sub.StartTS) != want {
			t.Errorf("part %d: stored is %t, at %d", part, queued[part].stored, progress.TS)
		}
	}
}

func TestManyUnscannedRangesAreStoredExactlyInLittleSpace(t *testing.T) {
	w := newWorld(t)
	ranges := scattered(5000)
	w.create("wide", 1, ranges...)
	sub := must(w.TakeOver(w.ctx, "wide", 0, nil))
	unscanned := slices.Concat(ranges[100:2000], ranges[3000:])
	check(t, w.Ack(w.ctx, "wide", token(sub, 0, sub.StartTS, unscanned...)))
	wantPosition(t, w.deaf().Acked(sub, 0), sub.StartTS, unscanned...)
	if size := len(must(w.etcd.Get(w.ctx, backend.PartKey("wide", 0))).Kvs[0].Value); size > 200 {
		t.Errorf("the position takes %d bytes", size)
	}
}

func TestATakeoverIsNamedWhateverHasFollowedIt(t *testing.T) {
	seek := func(w *world) { must(w.Seek(w.ctx, w.Cached("orders"), 0, false, admission.Census{})) }
	divide := func(w *world) { w.change(Change{Name: "orders", Parts: 2}) }
	replace := func(w *world) {
		export := must(w.Export(w.ctx))
		export.Subscriptions[0].Epoch, export.Subscriptions[0].RestoredEpoch = w.fake.Advance(time.Second), 0
		w.fake.Advance(time.Second)
		must(w.Import(w.ctx, export, noCensus))
	}
	for name, changes := range map[string][]func(*world){
		"a seek": {seek}, "a change of parts": {divide}, "an import": {replace}, "several": {replace, replace, seek, divide},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			displaced := w.consume("orders")
			renewed := must(w.TakeOver(w.ctx, "orders", 0, nil))
			ended := []*Subscription{renewed, must(w.Renew(w.ctx, reader(renewed, 0)))}
			for _, change := range changes {
				change(w)
				ended = append(ended, must(w.TakeOver(w.ctx, "orders", 0, nil)))
			}
			wantError(t, w.Ack(w.ctx, "orders", token(displaced, 0, displaced.StartTS)), codes.Aborted, "taken over")
			if ending := position.EndingOf(reader(displaced, 0), w.Cached("orders").Fence()); ending != pullerv1.Ending_ENDING_TAKEN_OVER {
				t.Errorf("its lease ends with %v", ending)
			}
			for _, sub := range ended[:len(ended)-1] {
				code, words := codes.Aborted, "subscribe again"
				if w.Cached("orders").ImportedAfter(sub.Epoch) { // It is not told to stop either.
					code, words = codes.Unavailable, "a later one has begun"
				}
				wantError(t, w.Ack(w.ctx, "orders", token(sub, 0, sub.StartTS)), code, words)
			}
		})
	}
}

func TestATakeoverIsNamedThoughNobodyHasSubscribedSince(t *testing.T) {
	for name, follow := range map[string]func(*world){
		"many seeks": func(w *world) {
			for range subscription.MaxEnded + 1 {
				must(w.Seek(w.ctx, w.Cached("orders"), 0, false, admission.Census{}))
			}
		},
		"a delete and an import": func(w *world) {
			export := must(w.Export(w.ctx))
			w.fake.Advance(time.Second)
			check(w.t, w.Delete(w.ctx, "orders"))
			must(w.Import(w.ctx, export, noCensus))
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			displaced := w.consume("orders")
			must(w.TakeOver(w.ctx, "orders", 0, nil))
			follow(w)
			wantError(t, w.Ack(w.ctx, "orders", token(displaced, 0, displaced.StartTS)), codes.Aborted, "taken over")
		})
	}
}

func TestATakeoverIsNamedAfterManySeeksAndOnlyInItsPart(t *testing.T) {
	w := newWorld(t)
	w.create("orders", 2, span("a", "z"))
	displaced, away := must(w.TakeOver(w.ctx, "orders", 0, nil)), must(w.TakeOver(w.ctx, "orders", 1, nil))
	for seeks := range 3 * subscription.MaxEnded {
		last := must(w.TakeOver(w.ctx, "orders", 0, nil))
		sub := must(w.Seek(w.ctx, last, 0, false, admission.Census{}))
		wantError(t, w.Ack(w.ctx, "orders", token(displaced, 0, displaced.StartTS)), codes.Aborted, "taken over")
		wantError(t, w.Ack(w.ctx, "orders", token(away, 1, away.StartTS)), codes.Aborted, "subscribe again")
		wantError(t, w.Ack(w.ctx, "orders", token(last, 0, last.StartTS)), codes.Aborted, "subscribe again")
		if len(sub.Head.Ended) > subscription.MaxEnded+1 {
			t.Fatalf("after %d seeks it has %d records", seeks+1, len(sub.Head.Ended))
		}
	}
}

func TestATakeoverIsNamedAfterAnEarlierExportIsImported(t *testing.T) {
	for name, losesEtcd := range map[string]bool{"after a delete": false, "after a loss of etcd": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			displaced := w.consume("orders")
			export := must(w.Export(w.ctx))
			successor := must(w.TakeOver(w.ctx, "orders", 0, nil))
			w.fake.Advance(time.Second)
			check(t, w.Delete(w.ctx, "orders"))
			if losesEtcd {
				must(w.etcd.Delete(w.ctx, backend.TombstoneKey("orders")))
			}
			must(w.Import(w.ctx, export, noCensus))
			wantError(t, w.Ack(w.ctx, "orders", token(successor, 0, successor.StartTS)), codes.Aborted, "subscribe again")
			wantError(t, w.Ack(w.ctx, "orders", token(displaced, 0, displaced.StartTS)), codes.Aborted, "taken over")
		})
	}
}

func TestAScansCountsLeaveOutEarlierScans(t *testing.T) {
	w := newWorld(t)
	sub := w.consume("orders")
	for _, rows := range []uint64{100, 7} { // A DDL has begun another scan in between.
		at := position.Position{TS: w.fake.Advance(time.Second), Rows: rows, Bytes: 10 * rows}
		check(t, w.Ack(w.ctx, "orders", must(position.Encode(reader(sub, 0), at))))
	}
	start := must(w.Resume(sub, 0, nil, 0))
	if start.At.Rows != 7 || start.At.Bytes != 70 {
		t.Errorf("the second scan is at %+v", start.At)
	}
	if start.At = start.At.Owing(keys.Set{span("b", "c")}, sub.Epoch); start.At.Rows+start.At.Bytes != 0 {
		t.Errorf("the scan of an added table begins at %+v", start.At)
	}
}
