package keys

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// The model of a set or a timeline is one value for each of these keys.
var universe = []string{"", "\x00", "a", "a\x00", "aa", "b", "c", "d", "e", "f", "g", "h", "\xff", "\xff\xff"}

const rounds = 3000

// randomRange is empty or backward now and then.
func randomRange(random *rand.Rand) Range {
	start := random.IntN(len(universe))
	end := max(start+random.IntN(7)-1, 0)
	if end >= len(universe) {
		return Range{universe[start], Infinity}
	}
	return Range{universe[start], universe[end]}
}

func randomRanges(random *rand.Rand) []Range {
	ranges := make([]Range, random.IntN(6))
	for i := range ranges {
		ranges[i] = randomRange(random)
	}
	return ranges
}

func inAny(ranges []Range, key string) bool {
	return slices.ContainsFunc(ranges, func(r Range) bool { return r.Contains(key) })
}

func wantSet(t *testing.T, operation string, got Set, holds func(key string) bool) {
	t.Helper()
	for i, r := range got {
		if r.Empty() || i > 0 && got[i-1].End >= r.Start {
			t.Fatalf("%s gave %v, whose ranges are empty, touch or descend", operation, got)
		}
	}
	for _, key := range universe {
		if got.Contains(key) != holds(key) {
			t.Fatalf("%s gave %v, which is wrong about %q", operation, got, key)
		}
	}
}

func TestSetMatchesModel(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range rounds {
		first, second, r := randomRanges(random), randomRanges(random), randomRange(random)
		a, b := NewSet(first...), NewSet(second...)
		inA := func(key string) bool { return inAny(first, key) }
		inB := func(key string) bool { return inAny(second, key) }

		wantSet(t, "Union", a.Union(b), func(key string) bool { return inA(key) || inB(key) })
		wantSet(t, "Intersect", a.Intersect(b), func(key string) bool { return inA(key) && inB(key) })
		wantSet(t, "Subtract", a.Subtract(b), func(key string) bool { return inA(key) && !inB(key) })
		wantSet(t, "Clip", a.Clip(r), func(key string) bool { return inA(key) && r.Contains(key) })
		wantSet(t, "After", a.After(r.Start), func(key string) bool { return inA(key) && key >= r.Start })
		wantSet(t, "Proto", SetFromProto(a.Proto()), inA)
		outline := a.Outline(b)
		wantSet(t, "Outline", outline, outline.Contains)
		if !slices.Equal(a.Intersect(outline), a.Intersect(b)) || a.Subtract(b) == nil && len(outline) > 1 {
			t.Fatalf("%v.Outline(%v) = %v", a, b, outline)
		}
		if got, want := a.SpanIn(r), a.Clip(r).Span(); got != want && (!got.Empty() || !want.Empty()) {
			t.Fatalf("%v.SpanIn(%v) = %v", a, r, got)
		}
		if got, want := a.Overlaps(r), len(a.Clip(r)) > 0; got != want {
			t.Fatalf("%v.Overlaps(%v) = %t", a, r, got)
		}
		if !slices.Equal(a.Clip(a.Span()), a) {
			t.Fatalf("%v is not within its span %v", a, a.Span())
		}
		// Last, to show that no operation wrote to its operands.
		wantSet(t, "NewSet", a, inA)
		wantSet(t, "NewSet", b, inB)
	}
}

func TestTimelineMatchesModel(t *testing.T) {
	random := rand.New(rand.NewPCG(2, 2))
	var timeline Timeline
	model := make(map[string]uint64)
	for range rounds {
		r, ts := randomRange(random), 1+random.Uint64N(6)
		forget := random.IntN(5) == 0
		if forget {
			timeline.Forget(ts)
		} else {
			timeline.Raise(r, ts)
		}
		for _, key := range universe {
			switch {
			case forget && model[key] <= ts:
				model[key] = 0
			case !forget && r.Contains(key):
				model[key] = max(model[key], ts)
			}
		}
		checkTimeline(t, timeline, model, random)
	}
}

func checkTimeline(t *testing.T, timeline Timeline, model map[string]uint64, random *rand.Rand) {
	t.Helper()
	for i := 1; i < len(timeline); i++ {
		if a, b := timeline[i-1], timeline[i]; a.End > b.Start || a.End == b.Start && a.TS == b.TS {
			t.Fatalf("%v has steps that overlap or should have joined", timeline)
		}
	}
	set, r, ts := NewSet(randomRanges(random)...), randomRange(random), 1+random.Uint64N(6)
	clipped := timeline.Clip(r)
	lowest, highest := uint64(math.MaxUint64), uint64(0)
	for _, key := range universe {
		want := model[key]
		if got := timeline.At([]byte(key)); got != want {
			t.Fatalf("%v has %d at %q, want %d", timeline, got, key, want)
		}
		highest = max(highest, want)
		if set.Contains(key) {
			lowest = min(lowest, want)
		}
		if !r.Contains(key) {
			want = 0
		}
		if got := clipped.At([]byte(key)); got != want {
			t.Fatalf("clipped to %v, %v has %d at %q, want %d", r, timeline, got, key, want)
		}
	}
	if timeline.Max() != highest || len(set) > 0 && timeline.Min(set) != lowest {
		t.Fatalf("%v should have %d as its highest, and %d as its lowest in %v", timeline, highest, lowest, set)
	}
	wantSet(t, "Reached", timeline.Reached(ts), func(key string) bool { return model[key] >= ts })
}

func TestPrefix(t *testing.T) {
	for prefix, want := range map[string]Range{
		"":          Everything,
		"ab":        {"ab", "ac"},
		"a\xff\xff": {"a\xff\xff", "b"},
		"\xff":      {"\xff", Infinity},
	} {
		given := []byte(prefix)
		if got := Prefix(given); got != want || string(given) != prefix {
			t.Errorf("Prefix(%q) = %v and left %q, want %v", prefix, got, given, want)
		}
	}
}

func TestUnboundedEndIsEmptyOutside(t *testing.T) {
	r := NewRange([]byte("a"), nil)
	if end := r.Proto().End; len(end) != 0 || r.String() != `["a", end)` {
		t.Errorf("the range is %v, with %d bytes of end on the wire", r, len(end))
	}
	if longest := Infinity[:MaxKeyBytes]; !r.Contains(longest) || !r.Contains(Next(longest)) {
		t.Error("the highest key is out of range")
	}
}
