package replica

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
)

// A table lacks rows if the stream will not bring some that the source has. Readers then get no watermark, until the table
// is loaded again or goes.

// idSet is stored as the gaps between its members, since each commit may write thousands.
type idSet map[int64]bool

func (s idSet) MarshalJSON() ([]byte, error) {
	gaps := slices.Sorted(maps.Keys(s))
	for i := len(gaps) - 1; i > 0; i-- {
		gaps[i] -= gaps[i-1]
	}
	return json.Marshal(gaps)
}

func (s idSet) UnmarshalJSON(text []byte) error {
	var gaps []int64
	var id int64
	err := json.Unmarshal(text, &gaps)
	for _, gap := range gaps {
		id += gap
		s[id] = true
	}
	return err
}

func (p progress) noteLack(physicalIDs []int64) {
	for _, id := range physicalIDs {
		p.Lacking[id] = true
	}
}

func (p progress) lacks(t *Table) bool {
	return slices.ContainsFunc(t.PhysicalIDs, func(id int64) bool { return p.Lacking[id] })
}

// Flaw implements destination.Watchful. It names each table in turn, once nothing else keeps the watermark away.
func (w *writer) Flaw() error {
	p := &w.progress
	if len(p.Lacking) == 0 || w.skipped || p.Watermark == 0 || p.Watermark < p.AheadTS {
		return nil
	}
	source := w.sources[slices.Min(slices.Collect(maps.Keys(p.Lacking)))]
	if source == nil {
		return nil
	}
	name := Name{source.Database, source.Name}
	return fmt.Errorf("the replica has no watermark, because %s was emptied there or lost rows, never got all its rows, or has rounded some; run `fairfeed subscription change %s --rescan-table %s`",
		name, w.turn.Name, asRule(name))
}
