package kafka

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/tally"
)

func TestATallyGivesWholeHistoriesWhateverRoomItHas(t *testing.T) {
	type noted struct {
		key string
		history
	}
	random, want := rand.New(rand.NewPCG(1, 2)), map[string]history{}
	var records []noted
	for range 6000 {
		n := nature(random.IntN(16))
		r := noted{fmt.Sprint("k", random.IntN(2000)), history{n, n, destination.Version{Epoch: random.Uint64N(3), CommitTS: random.Uint64N(9)}, fmt.Sprint(random.IntN(3)), int64(n)}}
		records, want[r.key] = append(records, r), want[r.key].Then(r.history)
	}
	for _, room := range []struct {
		memory int
		disk   int64
	}{{1 << 20, 0}, {8 << 10, 0}, {8 << 10, 20 << 10}, {8 << 10, 1 << 20}, {500, 1 << 20}} {
		disk, got, passes := scratch.Open(t.TempDir(), room.disk), map[string]history{}, 0
		for wanted, more := tally.All, true; more; passes++ {
			histories := tally.New[history](t.Context(), wanted, room.memory, disk)
			for _, r := range records {
				histories.Add(r.key, r.history)
			}
			must(t, histories.Each(func(group map[string]history) error {
				if len(group)*tally.EntryBytes > room.memory {
					t.Fatalf("%+v: %d histories are in memory", room, len(group))
				}
				maps.Copy(got, group)
				return nil
			}))
			histories.Close()
			wanted, more = histories.Rest()
		}
		if !maps.Equal(got, want) || disk.Used() != 0 || room.disk == 1<<20 && passes != 1 {
			t.Errorf("%+v: %d histories of %d in %d passes, and %d bytes left on disk", room, len(got), len(want), passes, disk.Used())
		}
	}
}

func TestASpillEndsWithItsPart(t *testing.T) {
	disk := scratch.Open(t.TempDir(), 1<<20)
	ctx, end := context.WithCancel(t.Context())
	s := tally.New[history](ctx, tally.All, 1, disk)
	if s.Add("k", history{}); disk.Used() == 0 {
		t.Fatal("nothing is on disk")
	}
	for end(); !s.IsLost(); {
		time.Sleep(time.Millisecond)
	}
	if disk.Used() != 0 {
		t.Errorf("%d bytes are left on disk", disk.Used())
	}
}
