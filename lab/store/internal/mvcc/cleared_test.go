package mvcc

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestClearedAgreesWithABitmap(t *testing.T) {
	const keys = 40
	random := rand.New(rand.NewPCG(1, 2))
	stretch := func() Stretch {
		lo := random.Int64N(keys)
		return Stretch{random.IntN(2), lo, min(lo+1+random.Int64N(5), keys)}
	}
	for range 200 {
		var cleared Cleared
		var bits [2][keys]bool
		for range 12 {
			s := stretch()
			cleared = cleared.With(s)
			copy(bits[s.Run][s.Lo:s.Hi], slices.Repeat([]bool{true}, keys))

			s = stretch()
			done, left := cleared.Split(s)
			var covered int64
			for i, part := range slices.Concat(done, left) {
				covered += part.Hi - part.Lo
				if slices.Contains(bits[s.Run][part.Lo:part.Hi], i >= len(done)) {
					t.Fatalf("%v splits %v into %v and %v", cleared, s, done, left)
				}
			}
			if covered != s.Hi-s.Lo || cleared.Covers(s) != (len(left) == 0) {
				t.Fatalf("%v splits %v into %v and %v", cleared, s, done, left)
			}
		}
	}
}
