package replica

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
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

// doubt is for a table whose rows the sink itself may have made wrong. It has them sent again, unless they are about to come.
func (w *writer) doubt(source *fairfeedv1.Table) {
	for _, id := range schema.PhysicalIDs(source) {
		w.progress.Lacking[id], w.progress.Doubted[id] = true, true
	}
}

// doubtIf does so if a row meets a condition.
func (w *writer) doubtIf(condition string, t *Table, source *fairfeedv1.Table) error {
	found, err := hasRows(w.conn, t.Name, condition)
	if found {
		w.doubt(source)
	}
	return err
}

// rescanDoubted follows a flush. Asking may end the attempt, so it first stores that it has. If that is not so after all, Flaw says what to do.
func (w *writer) rescanDoubted() error {
	p := w.progress
	if len(p.Doubted) == 0 || p.RestoredTS != 0 || w.skipped {
		return nil
	}
	doubted := row.Ranges(slices.Sorted(maps.Keys(p.Doubted)))
	clear(p.Doubted)
	if err := w.lead.commit(p, 0); err != nil {
		return err
	}
	return w.turn.Rescan(w.ctx, doubted)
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
	return fmt.Errorf("the replica has no watermark, because %s was emptied there or has lost rows, never got them all, or may have altered some; run `fairfeed subscription change %s --rescan-table %s`",
		name, w.turn.Name, asRule(name))
}
