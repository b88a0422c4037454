package assembly

import (
	"math/rand/v2"
	"testing"
)

func TestLockIndexMatchesAMap(t *testing.T) {
	const most = 40 * maxReusedLocks
	random := rand.New(rand.NewPCG(1, 0))
	var index lockIndex
	want := make(map[lockID]*lock)
	for len(want) < most {
		id := lockID{keyHash: random.Uint64N(most / 4), startTS: random.Uint64N(8) << 18}
		if index.find(id) != want[id] {
			t.Fatalf("%v is %p, want %p", id, index.find(id), want[id])
		}
		if want[id] == nil {
			want[id] = &lock{id: id}
			index.add(want[id])
		}
	}
	largest := len(index.buckets)
	for id, l := range want {
		if index.find(id) != l {
			t.Fatalf("%v was lost", id)
		}
		index.remove(l)
		if index.find(id) != nil {
			t.Fatalf("%v is still there", id)
		}
	}
	if index.count != 0 || len(index.buckets) >= largest {
		t.Fatalf("it is left with %d locks in %d buckets, of %d", index.count, len(index.buckets), largest)
	}
}
