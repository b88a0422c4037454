package keys

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAUnionIsThatOfItsPresentSets(t *testing.T) {
	random, sets := rand.New(rand.NewPCG(1, 63)), map[int]Set{}
	var union Union[int]
	for range 2000 {
		sets = maps.Clone(sets)
		for range random.IntN(3) {
			name, from := random.IntN(6), random.IntN(90)
			r := Set{{fmt.Sprintf("%02d", from), fmt.Sprintf("%02d", from+1+random.IntN(9))}}
			sets[name] = [...]Set{sets[name].Union(r), sets[name].Subtract(r), slices.Clone(sets[name])}[random.IntN(3)]
			if random.IntN(20) == 0 {
				delete(sets, name)
			}
		}
		want := NewSet(slices.Concat(slices.Collect(maps.Values(sets))...)...)
		before := union.all
		if got, left := union.Update(sets); !slices.Equal(got, want) || !slices.Equal(left, before.Subtract(want)) {
			t.Fatalf("the union of %v is %v, and %v have left", sets, got, left)
		}
	}
}
