package keyspace

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

func TestAHotEntryHasALoadOfItsOwn(t *testing.T) {
	entries := []*entry{{keys: keys.Everything}}
	table := New(entries[0])
	entries[0].Publish(1)
	for i := 1; i < 100; i++ {
		last, right := entries[i-1], &entry{keys: span(fmt.Sprintf("%03d", i), keys.Infinity)}
		last.keys.End, entries = right.keys.Start, append(entries, right)
		table.Split(last, right)
	}
	for range 1000 {
		for _, hot := range entries[40:44] {
			hot.CountChanges(16, 1600)
		}
	}
	table.SampleLoad(2 * time.Second)
	var got string
	for _, load := range table.Loads(keys.Set{keys.Everything}) {
		got += fmt.Sprintf("%q:%d:%.0f:%.0f ", load.Start, load.Followed, math.Round(load.ChangesPerSecond/1e3), math.Round(load.BytesPerSecond/1e5))
	}
	if want := `"":40:0:0 "040":1:8:8 "041":1:8:8 "042":1:8:8 "043":1:8:8 "044":56:0:0 `; got != want {
		t.Errorf("the loads are %s", got)
	}
	if table.SampleLoad(time.Second); len(table.Loads(keys.Set{keys.Everything})) != 1 {
		t.Error("they stay apart once they are quiet")
	}
}
