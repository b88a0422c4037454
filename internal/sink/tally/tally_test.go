package tally

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/scratch"
)

type nothing struct{}

func (nothing) Then(nothing) nothing      { return nothing{} }
func (nothing) Size() int                 { return 0 }
func (nothing) Append(data []byte) []byte { return data }
func (nothing) Read(*Reader) nothing      { return nothing{} }

func TestEachKeyComesOnceInAnyMemory(t *testing.T) {
	const count = 1000
	order := func(maxBytes int, disk *scratch.Disk) (keys []string) {
		for wanted, more := All, true; more; {
			tally := New[nothing](t.Context(), wanted, maxBytes, disk)
			for i := range count {
				tally.Add(fmt.Sprint(i), nothing{})
			}
			if err := tally.Each(func(group map[string]nothing) error { keys = slices.AppendSeq(keys, maps.Keys(group)); return nil }); err != nil {
				t.Fatal(err)
			}
			tally.Close()
			wanted, more = tally.Rest()
		}
		slices.Sort(keys)
		return keys
	}
	want := order(1<<20, nil)
	for _, disk := range []*scratch.Disk{nil, scratch.Open(t.TempDir(), 1<<30)} {
		if got := order(10<<10, disk); len(got) != count || !slices.Equal(got, want) {
			t.Errorf("in little memory, %d keys come, or other ones", len(got))
		}
	}
}
