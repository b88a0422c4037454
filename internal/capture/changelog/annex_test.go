package changelog

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

func stretchOf(set keys.Set, since, until uint64) Stretch {
	all := func(ts uint64) keys.Timeline { return keys.Timeline{{Range: keys.Everything, TS: ts}}.Only(set) }
	return Stretch{Since: all(since), Until: all(until)}
}

func TestOnlyWhatIsProvedIsOpened(t *testing.T) {
	l := New(Config{MemoryBytes: plenty})
	given := Given{Stretches: []Stretch{stretchOf(firstQuarter, 10, 20), stretchOf(lastQuarter, 5, 30)}}
	given.Stretches[1].PreviousSince[change.AllPrevious] = 15
	both := firstQuarter.Union(lastQuarter)
	needsNoPrevious := func(s Stretch) Stretch {
		s.PreviousSince[change.AllPrevious] = math.MaxUint64
		return s
	}
	for name, c := range map[string]struct {
		wanted Stretch
		proved bool
	}{
		"all of one":               {stretchOf(firstQuarter, 10, 20), true},
		"some of each":             {needsNoPrevious(stretchOf(both, 12, 18)), true},
		"one change too early":     {stretchOf(firstQuarter, 9, 20), false},
		"one too late":             {stretchOf(firstQuarter, 10, 21), false},
		"too late for some keys":   {needsNoPrevious(stretchOf(both, 12, 25)), false},
		"other keys":               {needsNoPrevious(stretchOf(everything, 12, 18)), false},
		"previous values it lacks": {stretchOf(lastQuarter, 12, 18), false},
		"nothing":                  {StretchFromProto(nil), false},
	} {
		if _, _, err := l.Open(given, StretchFromProto(c.wanted.Proto())); (err == nil) != c.proved {
			t.Errorf("%s: %v", name, err)
		}
	}
	for at, want := range map[uint64]int{14: 0, 15: 1, 30: 0} {
		if after := given.Stretches[1].After(keys.Timeline{{Range: keys.Everything, TS: at}}, change.AllPrevious); len(after.Until) != want {
			t.Errorf("a reader of previous values at %d is offered %v", at, after)
		}
	}
}

// A third puller must find that the copy and the log join, however the latter is levelled.
func TestACopyReachesAsFarAsItsLogMaySeemToBegin(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var start keys.Timeline
		for i := range keyCount - 1 {
			start.Add(keys.Range{Start: key(i), End: key(i + 1)}, 1<<50+random.Uint64N(3*fineBits))
		}
		listed := Stretch{Since: Level(start[random.IntN(10):]), Until: stretchOf(everything, 0, 1<<51).Until}
		copied := stretchOf(everything, 1, 1<<51).Before(start)
		if goesOn := listed.After(copied.Until, change.NoPrevious); !slices.Equal(goesOn.Keys(), start.Reached(1)) {
			t.Fatalf("a copy up to %v leads on only to %v of %v", copied.Until, goesOn.Keys(), listed.Since)
		}
	}
}

// annex gives the last quarter so many kilobytes of a past that ends at 1.
func (f *fixture) annex(kilobytes int) {
	a := f.NewAnnex(stretchOf(lastQuarter, 0, 1), 1)
	for range kilobytes / 100 {
		if err := a.Add(change.Append(nil, &change.Change{Key: []byte(key(30)), CommitTS: 1, Value: make([]byte, 100<<10)}), 0, 0); err != nil {
			f.t.Fatal(err)
		}
	}
	a.Finish()
}

// The log comes to twice the disk, and readers await every slice.
func TestAFullDiskDropsWhatIsReservedLast(t *testing.T) {
	for _, reserved := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, t.TempDir(), 16<<20)
			f.SetSlices(quarters)
			f.annex(1000)
			for len(f.all) < 32<<10 {
				if reserved {
					f.Reserve(lastQuarter[0], 0)
				}
				for i, start := range quarters {
					span := keys.Range{Start: start, End: append(slices.Clone(quarters[1:]), keys.Infinity)[i]}
					f.Expect(span, f.FloorOf(keys.Set{span}), false)
				}
				f.grow(10)
				time.Sleep(time.Second)
			}
			if whole := f.FloorOf(lastQuarter) == 0; whole != reserved || len(f.Annexed(everything)) > 0 != reserved {
				t.Errorf("reserved: %t. Its floor is %d, and its annexes are %v", reserved, f.FloorOf(lastQuarter), f.Annexed(everything))
			}
		})
	}
}

func TestOnlyWhatIsReservedEndangersAReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, t.TempDir(), 16<<20)
		for len(f.all) < 14<<10 {
			f.grow(10)
		}
		for _, reserved := range []bool{false, true} {
			if reserved {
				f.Reserve(keys.Everything, 0)
			}
			time.Sleep(trimInterval * 5 / 2)
			if newest := uint64(len(f.all) + 7*keyCount); f.Endangers(0) != reserved || f.Endangers(newest) {
				t.Errorf("reserved: %t. The oldest are endangered: %t, and the newest: %t", reserved, f.Endangers(0), f.Endangers(newest))
			}
		}
	})
}

func TestAnAnnexThatIsNotReservedGoesBeforeWhatIs(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, t.TempDir(), 16<<20)
		f.annex(8000)
		f.Reserve(keys.Everything, 1) // It needs nothing of the annex.
		for len(f.all) < 12<<10 {
			f.grow(10)
		}
		if floor := f.FloorOf(everything); floor > 0 || len(f.Annexed(everything)) > 0 {
			t.Errorf("the floor is %d, and the annexes are %v", floor, f.Annexed(everything))
		}
	})
}

func TestAnAnnexIsFreedOnceEveryPositionHasPassedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, t.TempDir(), 16<<20)
		f.annex(1000)
		for keep, kept := range []bool{true, false} {
			f.Keep(uint64(keep))
			time.Sleep(trimInterval * 5 / 2)
			if bytes := f.Stats().DiskBytes; bytes > 0 != kept || len(f.Annexed(everything)) > 0 != kept {
				t.Errorf("with a position at %d, it has %d bytes on disk", keep, bytes)
			}
		}
	})
}
