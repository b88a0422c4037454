package keyed

import (
	"cmp"
	"crypto/rand"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// No scan brings an archive's kept rows again, and any later row of a key overwrites the earlier. So a place's rows
// move with their table when that is renamed. They are set aside, in a place of their own, before a table would
// overwrite them that is renamed to their place, that has another key, or that lacks a column which was not dropped.

// holding says whose rows an archive has in a place. Its JSON is stored.
type holding struct {
	TableID        int64  `json:"table_id,string"`
	SubscriptionID uint64 `json:"subscription_id,string"`
	// Columns has the names under which the rows may have values, and Key those of the key's columns.
	Columns []string `json:"columns"`
	Key     []string `json:"key"`
	// KeyForms has what keyForms gave for them.
	KeyForms []string `json:"key_forms,omitempty"`
	// TS is the latest place in the stream at which those were set.
	TS uint64 `json:"ts,string"`
	// Left is the place from which a list has last moved the rows. No schema change has told of that rename.
	Left string `json:"left,omitempty"`
	// MovingTo is set until the last of the rows is there.
	MovingTo string `json:"moving_to,omitempty"`
}

// arrival is a table that a list or a schema change defines. change is nil for a list.
type arrival struct {
	*table
	change *fairfeedv1.TableChange
	// departed is as in destination.Schema.
	departed map[int64]bool
	// clashes says that the rows that it would go on in must be set aside.
	clashes bool
	// sought says that a list begins another generation, which need not repeat what the last one has brought.
	sought bool
}

func (w *Writer) arrivals(s destination.Schema, vacated []int64) (all []arrival, err error) {
	if !w.part.Skips.Any() {
		return nil, nil
	}
	for _, listed := range s.Listed {
		all = append(all, arrival{table: w.tableOf(listed), departed: s.Departed, sought: w.progress.Generation != w.part.Generation})
	}
	for _, c := range s.Changes {
		if c.After != nil {
			all = append(all, arrival{table: w.tableOf(c.After), change: c, departed: s.Departed})
		}
	}
	lostFrom := map[string][]int64{}
	for _, id := range vacated {
		if entry := w.entries[id]; w.tables.Spares(id) && !w.tables.IsAhead(entry.Entry) {
			lostFrom[entry.Place] = append(lostFrom[entry.Place], id)
		}
	}
	for i, a := range all {
		if all[i].clashes, err = w.clashes(a, lostFrom[w.homeOf(a)]); err != nil {
			return nil, err
		}
	}
	return all, nil
}

// clashes takes the ids that leave rows in the table's home.
func (w *Writer) clashes(a arrival, vacated []int64) (bool, error) {
	moves := a.change == nil || a.change.Emptied && a.change.Snapshot && a.change.Removal == fairfeedv1.TableChange_REMOVAL_UNSPECIFIED
	if a.KeyColumns == nil && moves && slices.ContainsFunc(vacated, func(id int64) bool { return w.tables.ByID[id] != a.table }) {
		return true, nil // The rows of a lost id come again under other keys.
	}
	if mapper, isMapper := w.store.(Mapper); isMapper {
		return mapper.Clashes(w.ctx, cmp.Or(w.homeOf(a), a.place), a.Layout)
	}
	return false, nil
}

// keyForms tells apart the types of a key that spell one value differently.
func keyForms(table *fairfeedv1.Table) (forms []string) {
	for _, c := range keyColumns(table) {
		switch c.Type {
		case fairfeedv1.Column_BINARY, fairfeedv1.Column_BIT:
			forms = append(forms, fmt.Sprint(c.Type, c.GetLength()))
		case fairfeedv1.Column_DECIMAL, fairfeedv1.Column_DATE, fairfeedv1.Column_DATETIME, fairfeedv1.Column_TIMESTAMP, fairfeedv1.Column_TIME:
			forms = append(forms, fmt.Sprint(c.Type, c.GetScale()))
		default:
			forms = append(forms, "")
		}
	}
	return forms
}

func columnNames(columns []*fairfeedv1.Column) (names []string) {
	for _, c := range columns {
		names = append(names, c.Name)
	}
	return names
}

func keyColumns(table *fairfeedv1.Table) (columns []*fairfeedv1.Column) {
	for _, place := range schema.KeyColumns(table) {
		columns = append(columns, table.Columns[place])
	}
	return columns
}

// homeOf returns the place that has a table's own rows, or "".
func (w *Writer) homeOf(a arrival) string {
	return cmp.Or(w.homes[a.Id], w.homes[a.change.GetBefore().GetId()])
}

// fits reports whether a table may overwrite the rows of a holding, which may be nil.
func (w *Writer) fits(a arrival, h *holding) bool {
	after, before := a.Table.Table, a.change.GetBefore()
	switch {
	case h == nil:
		return true
	case a.clashes, h.KeyForms != nil && !slices.Equal(h.KeyForms, keyForms(after)):
		return false
	case a.KeyColumns == nil && h.TableID != a.Id && a.change.GetSnapshot(): // Its rows come again under other keys.
		return false
	case h.TableID != a.Id && (a.departed[h.TableID] || h.SubscriptionID != w.part.ID):
		return false
	case a.change == nil && h.TableID < a.Id: // No schema change has said that this later table goes on in the rows.
		return false
	case before.GetId() == a.Id && h.TableID == a.Id:
		return keepsValues(a.change)
	case !slices.Equal(h.Key, columnNames(keyColumns(after))):
		return false
	case w.tables.TS < h.TS && h.SubscriptionID == w.part.ID && !a.sought && (a.change != nil || !a.meets(w.part.Scope().Changed)):
		return true // The stream is about to bring the later columns again.
	}
	return len(without(h.Columns, columnNames(after.Columns))) == 0
}

// keepsValues reports whether a change leaves a table its key, and every column that it does not drop or convert.
func keepsValues(c *fairfeedv1.TableChange) bool {
	came := slices.DeleteFunc(slices.Clone(c.After.Columns), func(column *fairfeedv1.Column) bool {
		return slices.ContainsFunc(c.Before.Columns, func(former *fairfeedv1.Column) bool { return former.Id == column.Id })
	})
	lost := columnNames(slices.Collect(maps.Values(schema.Undropped(c))))
	sameID := func(a, b *fairfeedv1.Column) bool { return a.Id == b.Id }
	return len(without(lost, columnNames(came))) == 0 && slices.EqualFunc(keyColumns(c.Before), keyColumns(c.After), sameID)
}

func without(names, others []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(others, name) })
}

// spareSwappedOut takes the removal from a DROP that may end a swap of which the catalog has no note, as after lost history.
func (w *Writer) spareSwappedOut(changes []*fairfeedv1.TableChange) []*fairfeedv1.TableChange {
	changes = slices.Clone(changes)
	for i, c := range changes {
		if h := w.holdings[w.homes[c.Before.GetId()]]; c.After == nil && h != nil && w.places[h.Left] != nil {
			changes[i] = &fairfeedv1.TableChange{Before: c.Before, Emptied: true}
		}
	}
	return changes
}

// findDisplaced returns the ids whose rows rehouse is about to move.
func (w *Writer) findDisplaced(arrivals []arrival) (ids []int64) {
	for _, h := range w.holdings {
		if h.MovingTo != "" {
			ids = append(ids, h.TableID)
		}
	}
	for _, a := range arrivals {
		if cmp.Or(w.homeOf(a), a.place) != a.place || !w.fits(a, w.holdings[a.place]) {
			ids = append(ids, schema.PhysicalIDs(a.Table.Table)...)
		}
	}
	return ids
}

// disown follows DDLs that nobody has seen. Until its table is defined again, each holding counts as another subscription's.
func (w *Writer) disown() {
	for place, h := range w.holdings {
		disowned := *h
		disowned.SubscriptionID = 0
		w.setHolding(place, &disowned)
	}
}

// rehouse gives each table its own rows in its place, or those of an earlier table of its name, or none.
func (w *Writer) rehouse(arrivals []arrival) error {
	for _, place := range slices.Sorted(maps.Keys(w.holdings)) {
		if h := w.holdings[place]; h != nil && h.MovingTo != "" {
			if err := w.move(place, *h); err != nil {
				return err
			}
		}
	}
	for _, a := range arrivals {
		if home := w.homeOf(a); a.change == nil && home != "" && home != a.place {
			w.holdings[home].Left = home
		}
	}
	for _, a := range arrivals {
		if err := w.bringHome(a); err != nil {
			return err
		}
	}
	next := map[string]*holding{}
	for _, a := range arrivals {
		if !w.fits(a, w.holdings[a.place]) {
			if err := w.setAside(a.place, holding{}); err != nil {
				return err
			}
			if a.change.GetBefore() != nil && !a.change.Emptied {
				if err := w.lack(a.place); err != nil {
					return err
				}
			}
		}
		next[a.place] = w.holdingAfter(a)
	}
	for place, h := range next {
		w.setHolding(place, h)
	}
	return nil
}

// lack leaves a place spoiled, since no scan brings its live rows back. Flush ends the turn, and the next one fills the place.
func (w *Writer) lack(place string) error {
	w.mended = slices.DeleteFunc(w.mended, func(other string) bool { return other == place })
	w.spoiled[place], w.withdrawn = true, true
	return w.withdraw()
}

// bringHome lets the rows that are in the way keep their holding, since their table may be the next to come, or return in a replay.
func (w *Writer) bringHome(a arrival) error {
	home := w.homeOf(a)
	if home == "" || home == a.place {
		return nil
	}
	if err := w.setAside(a.place, *cmp.Or(w.holdings[a.place], new(holding))); err != nil {
		return err
	}
	h := *w.holdings[home]
	if !w.fits(a, &h) {
		return w.setAside(home, holding{})
	}
	h.MovingTo = a.place
	return w.move(home, h)
}

func (w *Writer) holdingAfter(a arrival) *holding {
	former := cmp.Or(w.holdings[a.place], new(holding))
	columns := slices.Concat(without(former.Columns, columnNames(a.change.GetBefore().GetColumns())), columnNames(a.Columns))
	h := &holding{
		TableID: a.Id, SubscriptionID: w.part.ID, TS: former.TS, Left: former.Left,
		Columns: slices.Compact(slices.Sorted(slices.Values(columns))), Key: columnNames(keyColumns(a.Table.Table)), KeyForms: keyForms(a.Table.Table),
	}
	if !slices.Equal(h.Columns, former.Columns) {
		h.TS = max(h.TS, w.tables.TS)
	}
	return h
}

// setHolding takes nil for none.
func (w *Writer) setHolding(place string, h *holding) {
	former := w.holdings[place]
	if reflect.DeepEqual(former, h) {
		return
	}
	if former != nil && w.homes[former.TableID] == place {
		delete(w.homes, former.TableID)
	}
	if delete(w.holdings, place); h != nil {
		w.holdings[place] = h
	}
	if w.unsavedHoldings[place] = true; h != nil && h.TableID != 0 {
		w.homes[h.TableID] = place
	}
}

func (w *Writer) setAside(place string, h holding) error {
	h.MovingTo = w.store.(Mover).Aside(place, "_archived_"+strings.ToLower(rand.Text()[:10]))
	return w.move(place, h)
}

// move stores its intent first, so that the next owner can finish it. Until the tables' entries are saved, both places count as spoiled.
func (w *Writer) move(from string, h holding) error {
	to := h.MovingTo
	if err := w.finishSweeps(from, to); err != nil {
		return err
	}
	w.mended = append(w.mended, from, to)
	err := w.store.Save(w.ctx, []Entry{spoiling(from), spoiling(to), entryOf(holdingPrefix+from, h, true)})
	if err == nil {
		err = w.store.(Mover).Move(w.ctx, from, to, w.version(w.tables.TS), w.pacer())
	}
	if err != nil {
		return err
	}
	h.MovingTo = ""
	if w.setHolding(from, nil); h.TableID != 0 {
		w.setHolding(to, &h)
	}
	return w.store.Save(w.ctx, []Entry{entryOf(holdingPrefix+to, h, h.TableID != 0), {Name: holdingPrefix + from}})
}
