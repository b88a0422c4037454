package seen

import (
	"maps"
	"math/rand/v2"
	"testing"
)

type model map[entry]bool

func (m model) check(e entry) Verdict {
	if m[e] {
		return Repeat
	}
	for other := range m {
		if other.hash == e.hash && other.ts > e.ts {
			return Inverted
		}
	}
	return Fresh
}

func TestSetMatchesModel(t *testing.T) {
	// The rarer Forget is, the further the set grows past maxUnindexed.
	for _, forgetEvery := range []int{10, 100, 1000} {
		random := rand.New(rand.NewPCG(1, uint64(forgetEvery)))
		var set Set
		want, verdicts := make(model), make(map[Verdict]int)
		for step := range uint64(10_000) {
			e := entry{hash: random.Uint64N(16), ts: 1 + step/4 + random.Uint64N(20)}
			verdict := set.Check(e.hash, e.ts)
			verdicts[verdict]++
			if verdict != want.check(e) {
				t.Fatalf("step %d: %v among %d changes is %v, want %v", step, e, set.Len(), verdict, want.check(e))
			}
			switch {
			case random.IntN(forgetEvery) == 0:
				set.Forget(e.ts)
				maps.DeleteFunc(want, func(old entry, _ bool) bool { return old.ts <= e.ts })
			case verdict == Repeat:
			case step%2 == 0:
				set.Add(e.hash, e.ts)
				want[e] = true
			default:
				var other Set
				other.Add(e.hash, e.ts)
				set.AddAll(&other)
				want[e] = true
			}
			if set.Len() != len(want) {
				t.Fatalf("step %d: %d changes are remembered, want %d", step, set.Len(), len(want))
			}
		}
		if len(verdicts) != 3 {
			t.Errorf("not every verdict came up: %v", verdicts)
		}
	}
}

func TestForgetFreesMemory(t *testing.T) {
	var set Set
	for ts := range uint64(10_000) {
		set.Add(ts, ts+1)
	}
	set.Check(1, 1)
	set.Forget(9_999)
	if set.Len() != 1 || cap(set.entries) > 16 || set.index != nil || set.MaxTS() != 10_000 {
		t.Errorf("%d changes up to %d are left in room for %d", set.Len(), set.MaxTS(), cap(set.entries))
	}
}
