package tables

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// loadedFollower has no tables at timestamp 1.
func loadedFollower() *follower {
	s := New(Config{})
	s.followers = []*follower{{service: s, history: schema.NewHistory(1, nil), loaded: true, selectors: map[string]*selector{}, selectorsByID: map[rulesID]*selector{}}}
	return s.followers[0]
}

func TestAStreamThatLooksAtTheTablesHoldsUpNoOther(t *testing.T) {
	s := loadedFollower().service
	err := s.when(t.Context(), 1, 1, func(*known) {
		if !s.mu.TryLock() {
			t.Fatal("it has the mutex that every stream needs")
		}
		s.mu.Unlock()
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestASelectionAgreesWithItsHistoryHoweverOldThatIs(t *testing.T) {
	f, random := loadedFollower(), rand.New(rand.NewPCG(1, 0))
	rules := []string{"d0.*", "!d0.t1", "D1.t2", "d[23].t[01]"}
	tables := make(map[int64]*schema.Definition)
	var moments []*known
	for ts := uint64(2); ts < 1000; ts++ {
		id := 1 + random.Int64N(12)
		change := schema.Change{Before: tables[id]}
		if change.Before == nil || random.IntN(3) > 0 {
			change.After = &schema.Definition{Table: &fairfeedv1.Table{Id: id, Database: fmt.Sprint("d", random.IntN(5)), Name: fmt.Sprint("t", random.IntN(3))}}
		}
		tables[id] = change.After
		f.history.Extend([]schema.Commit{{TS: ts, Changes: []schema.Change{change}}}, ts)
		if random.IntN(10) == 0 {
			f.history.Forget(ts - random.Uint64N(min(ts, 10)))
		}
		moments = append(moments, f.knownLocked())

		k := moments[max(len(moments)-1-random.IntN(5), 0)]
		s := k.selection(rules)
		for at := k.history.From; at <= k.history.To; at++ {
			want := k.history.At(at, schema.Scope{Wanted: s.scope.Wanted, Prefixes: schema.Everything.Prefixes})
			if got := s.at(at); !slices.Equal(got, want) || !slices.Equal(s.during(at, at, keys.Everything), keysOf(want)) {
				t.Fatalf("at %d it has %v with the keys %v, want %v", at, got, s.during(at, at, keys.Everything), want)
			}
		}
		if last := s.at(s.history.To); s.tables != len(last) || !slices.Equal(s.latest(), keysOf(last)) {
			t.Fatalf("it counts %d tables in %v, and has %v", s.tables, s.latest(), last)
		}
	}
}
