package schema

import (
	"fmt"
	"testing"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

func TestAPartitionIsScannedWhenItsLastImportEnds(t *testing.T) {
	type imports = map[string]*Import
	s := New()
	s.Load(databaseRow(1, "shop", public))
	s.Load(tableRow(1, 20, "p", partitions(21, 22, 23)))
	s.Loaded()
	for i, step := range []struct {
		Update
		want string
	}{
		{Update{Imports: imports{"label": {Keys: keys.Set{IDKeys(22, 22)}}, "job": {FirstID: 20, LastID: 20}}}, ""},
		{Update{Writes: []change.Change{put(tableRow(1, 20, "renamed", partitions(21, 22, 23)))}}, "[] []"},
		{Update{Imports: imports{"job": nil}}, "[21 23] [21 23]"},
		{Update{Imports: imports{"label": nil}}, "[22] [22]"},
		{Update{Filled: []Filled{{Keys: keys.Set{IDKeys(21, 22)}, Labelled: keys.Set{IDKeys(22, 22)}}}}, "[21] [21]"},
		{Update{Filled: []Filled{{Keys: keys.Set{IDKeys(21, 22)}}}}, "[21 22] [21 22]"},
	} {
		step.TS = uint64(i + 1)
		effects, err := s.Apply(step.Update).Effect(All)
		var got string
		for _, effect := range effects {
			got += fmt.Sprint(effect.EmptiedPartitions, Scanned(effect))
		}
		if got != step.want || err != nil {
			t.Errorf("step %d empties and scans %q (error: %v), want %q", step.TS, got, err, step.want)
		}
	}
}
