package keyspace

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

type entry struct {
	Place[*entry]
	keys keys.Range
}

func (e *entry) Span() keys.Range { return e.keys }

func span(start, end string) keys.Range { return keys.Range{Start: start, End: end} }

// auditTable checks that the entries tile the key space, and returns them.
func auditTable(t *testing.T, table *Table[*entry]) []*entry {
	t.Helper()
	var all []*entry
	end := ""
	for _, c := range table.leaves {
		start := end
		for slot, s := range c.entries {
			if s.Span().Start != end || s.Span().Empty() || s.leaf != c || int(s.slot) != slot || s.state == Removed {
				t.Fatalf("entry %v in slot %d does not follow %q", s.Span(), slot, end)
			}
			all, end = append(all, s), s.Span().End
		}
		if c.span != (keys.Range{Start: start, End: end}) || len(c.entries) > MaxLeafEntries {
			t.Fatalf("leaf %v holds %d entries from %q to %q", c.span, len(c.entries), start, end)
		}
	}
	if end != keys.Infinity {
		t.Fatalf("the table ends at %q", end)
	}
	return all
}

func TestTableAgreesWithAList(t *testing.T) {
	const keyCount, steps = 3000, 4000
	for seed := range uint64(3) {
		random := rand.New(rand.NewPCG(seed, 0))
		key := func(n int) string { return fmt.Sprintf("%04d", n) }
		table := New(&entry{keys: keys.Everything})
		list := auditTable(t, &table)
		mostLeaves := 0
		// It has keys in every entry until that is cut down to a single odd key.
		var comb keys.Set
		for n := 0; n < keyCount; n += 2 {
			comb = append(comb, span(key(n), key(n+1)))
		}
		// A watch keeps its minimum's plan from one shape of the table to the next.
		watched, kept := keys.Set{span("0100", "0105"), span("0110", "1500"), span("2000", "2900")}, new(Minimum[*entry])
		clocks := make([]Clock, 150)
		for i := range clocks {
			clocks[i] = table.NewClock()
		}
		for step := range steps {
			at := key(random.IntN(keyCount))
			i := slices.IndexFunc(list, func(s *entry) bool { return s.Span().Contains(at) })
			s := table.At(at)
			switch {
			case s != list[i]:
				t.Fatalf("seed %d: key %s is in %v, not %v", seed, at, list[i].Span(), s.Span())
			case step%10 == 0:
				joined := 1
				if step%1500 == 0 {
					joined = 2 * MaxLeafEntries
				}
				last := min(i+joined, len(list)-1)
				s.keys.End = list[last].Span().End
				table.Absorb(s)
				list = slices.Delete(list, i+1, last+1)
			case s.Span().Start < at:
				right := &entry{keys: span(at, s.keys.End)}
				s.keys.End = at
				table.Split(s, right)
				list = slices.Insert(list, i+1, right)
			}
			s.SetSince(random.Uint64N(1e6))
			s.Publish(random.Uint64N(1e6))
			s.SetState(State(random.IntN(int(Removed))))
			clock, ts := clocks[random.IntN(len(clocks))], random.Uint64N(1e6)
			other := list[random.IntN(len(list))]
			other.PutOn(clock)
			if table.Advance(clock, ts); other.Published() != ts {
				t.Fatalf("seed %d, step %d: %v is at %d, and its clock at %d", seed, step, other.Span(), other.Published(), ts)
			}
			mostLeaves = max(mostLeaves, len(table.leaves))

			var ranges []keys.Range
			for range 1 + random.IntN(5) {
				from := random.IntN(keyCount)
				ranges = append(ranges, span(key(from), key(from+1+random.IntN(1<<random.IntN(12)))))
			}
			if step%4 == 0 {
				compareQueries(t, &table, list, keys.NewSet(ranges...))
			} else if step%8 == 1 {
				compareQueries(t, &table, list, comb)
				compareQueries(t, &table, list, comb.Subtract(keys.NewSet(ranges...)))
			}
			if got, want := kept.Compute(&table, watched), table.LowestResolved(watched); got != want {
				t.Fatalf("seed %d, step %d: the kept minimum is %d, want %d", seed, step, got, want)
			}
		}
		if !slices.Equal(auditTable(t, &table), list) || mostLeaves < 4 {
			t.Fatalf("seed %d: the table differs from the list, or had only %d leaves", seed, mostLeaves)
		}
	}
}

func compareQueries(t *testing.T, table *Table[*entry], list []*entry, set keys.Set) {
	t.Helper()
	var found []*entry
	var total Summary
	lowest := uint64(Never)
	for _, s := range list {
		if set.Overlaps(s.Span()) {
			found, lowest = append(found, s), min(lowest, s.Published())
			total.Since = max(total.Since, s.since)
			total.States[s.state]++
		}
	}
	if got := table.Find(set, nil); !slices.Equal(got, found) {
		t.Fatalf("found %d entries in %v, want %d", len(got), set, len(found))
	}
	for state := range Removed {
		want := slices.DeleteFunc(slices.Clone(found), func(e *entry) bool { return e.State() != state })
		if got := table.InState(set, state); !slices.Equal(got, want) {
			t.Fatalf("found %d entries of state %d in %v, want %d", len(got), state, set, len(want))
		}
	}
	counts, others := table.CountByClock(set)
	for _, s := range found {
		if clock := s.leaf.on[s.slot]; clock != 0 {
			counts[clock]--
		} else if others[0] == s {
			others = others[1:]
		}
	}
	if len(others) > 0 || slices.Max(counts[1:]) > 0 {
		t.Fatalf("the counts of %v by clock are wrong by %v, and %d others", set, counts[1:], len(others))
	}
	if got := table.LowestResolved(set); got != lowest {
		t.Fatalf("the minimum of %v is %d, want %d", set, got, lowest)
	}
	if got := table.LowestCheckpoint(set); lowest != 0 && got != lowest {
		t.Fatalf("the lowest checkpoint of %v is %d, want %d", set, got, lowest)
	}
	slices.SortStableFunc(found, func(a, b *entry) int { return cmp.Compare(a.Published(), b.Published()) })
	if got, want := table.LeastResolved(set, 3), found[:min(len(found), 3)]; !slices.Equal(got, want) {
		t.Fatalf("the least resolved of %v are %v, want %v", set, got, want)
	}
	if got := table.CountStates(set); got != total.States {
		t.Fatalf("the states of %v are %v, want %v", set, got, total.States)
	}
	since := table.SinceAbove(set, total.Since/2, Never)
	for _, e := range found {
		if got := since.At([]byte(e.Span().Start)); got != e.Since() && (got != 0 || e.Since() > total.Since/2) {
			t.Fatalf("%v has been logged since %d, and not %d", e.Span(), e.Since(), got)
		}
	}
	for _, alike := range []uint64{0, total.Since / 2, total.Since / 4 * 3} {
		shared := table.SinceAbove(set, 0, alike)
		for _, e := range found {
			if got := shared.At([]byte(e.Span().Start)); got < e.Since() || got > e.Since() && e.Since() <= alike {
				t.Fatalf("%v has been logged since %d, and not %d, where all above %d are alike", e.Span(), e.Since(), got, alike)
			}
		}
		if got := shared.Max(); got != total.Since {
			t.Fatalf("all of %v has been logged since %d, and not %d", set, total.Since, got)
		}
	}
	kept := table.Find(set, func(leaf *Summary) bool { return leaf.Since >= total.Since })
	for _, e := range found {
		if e.Since() == total.Since && !slices.Contains(kept, e) {
			t.Fatalf("the summary of the leaf of %v hides its timestamp %d", e.Span(), e.Since())
		}
	}
}

func TestWhatALateReaderLacksIsOneRangeThoughEachShardBeganAtItsOwnTime(t *testing.T) {
	const entries, first = 5000, 100
	table := New(&entry{keys: keys.Everything})
	table.At("").SetSince(first)
	for i := 1; i < entries; i++ {
		left := table.At(keys.Next(fmt.Sprintf("%04d", i)))
		right := &entry{keys: span(fmt.Sprintf("%04d", i), keys.Infinity)}
		left.keys.End = right.keys.Start
		table.Split(left, right)
		right.SetSince(first + uint64(i))
	}
	set := keys.Set{span("0010", "4000")}
	if got, want := table.SinceAbove(set, 1, 1), (keys.Timeline{{Range: set[0], TS: first + 3999}}); !slices.Equal(got, want) {
		t.Errorf("it has %d steps, up to %d", len(got), got.Max())
	}
}

func TestAFrontierHasFewStepsAndClaimsTooMuchForNoKey(t *testing.T) {
	const entries, maxHeld, present = 5000, 16, 1 << 50
	for _, held := range []int{0, 1, maxHeld, 2 * maxHeld, entries / 2} {
		table, random := New(&entry{keys: keys.Everything}), rand.New(rand.NewPCG(uint64(held), 0))
		for i := 1; i < entries; i++ {
			left := table.At(keys.Next(fmt.Sprintf("%04d", i)))
			right := &entry{keys: span(fmt.Sprintf("%04d", i), keys.Infinity)}
			left.keys.End = right.keys.Start
			table.Split(left, right)
		}
		all := auditTable(t, &table)
		for i, at := range random.Perm(entries) {
			if all[at].Publish(present); i < held {
				all[at].Publish(random.Uint64N(1000))
			}
		}
		frontier := table.Frontier(time.Second, maxHeld)
		if len(frontier) > 2*maxHeld+1 {
			t.Errorf("%d held entries make %d steps", held, len(frontier))
		}
		for _, e := range all {
			if ts := frontier.Min(keys.Set{e.keys}); ts > e.Published() || held <= maxHeld && ts != e.Published() {
				t.Fatalf("with %d held, %v is resolved to %d and shown at %d", held, e.keys, e.Published(), ts)
			}
		}
	}
}
