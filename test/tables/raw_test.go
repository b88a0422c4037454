package tables

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/lab/store/control"
)

// rawSource adds what matters only to raw keys: keys of no table, late writes to dropped tables, and rewrites that no feed carries.
type rawSource struct {
	*source
	// visible has the keys that SQL saw after each step.
	visible []state
}

func (s *rawSource) step() {
	switch choice := s.random.IntN(30); {
	case choice == 0 && len(s.tables) > 0:
		s.convertColumn(s.tables[s.random.IntN(len(s.tables))])
	case choice < 3 && len(s.dropped) > 0:
		s.write(s.dropped[len(s.dropped)-1])
		s.commit()
	case choice < 9:
		s.writes[fmt.Sprint("tx/", s.random.IntN(3))] = fmt.Sprint(len(s.states))
		s.commit()
	default:
		s.source.step()
	}
	prefixes := []string{"tx/"}
	for _, t := range s.tables {
		for _, id := range t.physical() {
			prefixes = append(prefixes, rowsOf(id))
		}
	}
	ts, rows := s.states[len(s.states)-1].ts, make(map[string]string)
	for stored := must(s.store.GetSnapshot(ts).Iter([]byte("t"), []byte("u"))); stored.Valid(); check(s.t, stored.Next()) {
		if key := string(stored.Key()); slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(key, prefix) }) {
			rows[key] = string(stored.Value())
		}
	}
	s.visible = append(s.visible, state{ts, fmt.Sprintf("%q", rows)})
}

func (s *rawSource) convertColumn(t *table) {
	const columnRewrite = 1 << 8
	t.columns = append(t.columns, s.newID())
	s.commit()
	txn := must(s.store.Begin())
	txn.SetTxnSource(columnRewrite)
	for at := range t.rows {
		check(s.t, txn.Set([]byte(rowKey(at)), fmt.Append(nil, "converted ", s.lastID)))
	}
	check(s.t, txn.Commit(s.t.Context()))
	t.columns[len(t.columns)-1] = s.newID()
	s.commit()
}

func rowsOf(id int64) string { return rowKey([2]int64{id})[:11] }

func TestCopiesOfRawKeysAreRightAtEveryWatermarkThroughRandomDDL(t *testing.T) {
	t.Parallel()
	const stepsBetweenConsumers = 150
	lab := startLab(t)
	shards := must(control.Dial(lab.pd))
	defer shards.Close()
	check(t, shards.SplitTables(t.Context(), 1, 20, 40, 80))
	source := &rawSource{source: newSource(t, lab.store, *seed), visible: []state{{text: "map[]"}}}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	consumers, ctx := errgroup.WithContext(ctx)
	var end atomic.Uint64
	end.Store(math.MaxUint64)

	copies := make(map[string]*rawCopy)
	for _, c := range []struct {
		name           string
		start          fairfeedv1.SubscriptionSpec_Start
		options        client.Options
		late, restarts bool
	}{
		{name: "before-any-table"},
		{name: "through-a-gateway", options: client.Options{Gateway: true}, start: fairfeedv1.SubscriptionSpec_ROLLING},
		{name: "short-of-memory", options: client.Options{MemoryBytes: 1}, start: fairfeedv1.SubscriptionSpec_ROLLING},
		{name: "restarting", restarts: true},
		{name: "from-the-past", late: true},
	} {
		spec := &fairfeedv1.SubscriptionSpec{Name: c.name, Prefixes: [][]byte{[]byte("t")}, Start: c.start}
		if c.late {
			spec.StartTs = source.states[stepsBetweenConsumers].ts
		}
		must(lab.api.CreateSubscription(ctx, &fairfeedv1.CreateSubscriptionRequest{Spec: spec, SqlKeysOnly: true}))
		r, random := newRawCopy(), rand.New(rand.NewPCG(*seed, 1))
		copies[c.name] = r
		opening, opened := context.WithCancel(ctx)
		done := func() bool {
			if r.watermark() > 0 {
				opened()
			}
			return r.watermark() >= end.Load()
		}
		consumers.Go(func() (err error) {
			for err == nil && !done() {
				err = r.consume(ctx, lab.api, c.name, c.options, func() bool { return done() || c.restarts && random.IntN(30) == 0 })
			}
			return err
		})
		if len(source.tables) == 0 { // Its stream opens in a store with no tables.
			<-opening.Done()
		}
		for range stepsBetweenConsumers {
			source.step()
			time.Sleep(20 * time.Millisecond)
		}
	}
	final := source.visible[len(source.visible)-1]
	end.Store(final.ts)
	check(t, consumers.Wait())

	for name, r := range copies {
		t.Logf("%s had %d watermarks and %d clears", name, len(r.seen), len(r.clears))
		for _, got := range append(r.seen, state{final.ts, r.byVersions()}) {
			want := source.visible[sort.Search(len(source.visible), func(i int) bool { return source.visible[i].ts > got.ts })-1]
			if got.text != want.text {
				t.Fatalf("at %d the copy of %s was\n%s\nand the keys were\n%s", got.ts, name, got.text, want.text)
			}
		}
	}
}

func TestConsumeAndHTTPShowTheClearOfADrop(t *testing.T) {
	testtool.Find(t, "curl")
	im := startTiDB(t)
	im.expect(t, `fairfeed subscription create keys --prefix t --sql-keys-only`)
	ts := fmt.Sprint(im.define(busy, "busy", `,"state":2`))
	im.expect(t, `fairfeed consume keys --until now --json`, `"type":"snapshot"`, `"type":"clear","ts":"`+ts)
	im.expect(t, `curl -sN "$FAIRFEED_SERVER/v1/subscriptions/keys/events?peek=true" | sed '/before_ts": *"[1-9]/q' | tr -d ' '`, `"before_ts":"`+ts)
}
