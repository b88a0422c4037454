package replica

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// TiDB lets some types hold more than a server's namesakes do. Few tables use that, and a wider type may break a key or a
// reader's index. So a column is widened only once the server has refused something. That attempt ends, and the next alters the table.

// Widening is the ways in which a column is wider than the source's. It is stored.
type Widening int

const (
	// AnyCharacter gives it all of Unicode.
	AnyCharacter Widening = 1 << iota
	// OffPage makes it so long that the server may keep its values apart from the row.
	OffPage
	// Unrounded takes the scale from a float. TiDB can add one to a column without rounding its values.
	Unrounded
)

// Widenings is by the columns' ids.
type Widenings map[int64]Widening

func (all Widenings) add(more Widenings) {
	for id, widening := range more {
		all[id] |= widening
	}
}

// split returns the smallest sets that are of use alone. A row may need all its strings off the page.
func (all Widenings) split() (sets []Widenings) {
	offPage := Widenings{}
	for _, id := range slices.Sorted(maps.Keys(all)) {
		if own := all[id] &^ OffPage; own != 0 {
			sets = append(sets, Widenings{id: own})
		}
		if all[id]&OffPage != 0 {
			offPage[id] = OffPage
		}
	}
	if len(offPage) > 0 {
		sets = append(sets, offPage)
	}
	return sets
}

// growth is what refusals have shown about a table.
type growth struct {
	// The server has taken some widenings, has yet to be asked for others, and has refused the rest, last because of obstacle.
	taken, untried, refused Widenings
	obstacle                error
	refusedAt               time.Time
	// singly says that it has refused several together, which does not tell whose fault that was.
	singly bool
}

func (w *writer) growthOf(id int64) growth {
	if g, known := w.growths[id]; known {
		return g
	}
	return growth{taken: Widenings{}, untried: Widenings{}, refused: Widenings{}}
}

// widened returns those that a table should have. It never loses one, since its rows may need it.
func (w *writer) widened(source *fairfeedv1.Table, old *Table) Widenings {
	all, g := Widenings{}, w.growths[source.Id]
	for _, c := range slices.Concat(source.Columns, source.VirtualColumns) {
		all[c.Id] = g.taken[c.Id] | g.untried[c.Id]
		if old.ID == source.Id || old.Column(c.Id).Name == c.Name { // Another table's ids mean other columns.
			all[c.Id] |= old.Widened[c.Id]
		}
		if old.ID == source.Id && w.wouldRound(old.Column(c.Id), source, c) {
			all[c.Id] |= Unrounded
		}
	}
	all.add(w.conn.Widenings(source, nil, nil))
	all.add(w.conn.Inherited(source, all))
	if maps.DeleteFunc(all, func(_ int64, widening Widening) bool { return widening == 0 }); len(all) == 0 {
		return nil
	}
	return all
}

func (t *Table) recollate(d Dialect, source *fairfeedv1.Table) {
	for i, c := range t.Columns {
		t.Columns[i].Generated = d.Recollate(source, t.Widened, c.Generated)
	}
	for _, index := range t.Indexes {
		for i, part := range index.Parts {
			index.Parts[i].Expression = d.Recollate(source, t.Widened, part.Expression)
		}
	}
}

// wouldRound reports whether a stored float is to get a scale, where it had none.
func (w *writer) wouldRound(old Column, source *fairfeedv1.Table, c *fairfeedv1.Column) bool {
	if old.ID == 0 || old.Virtual() || c.Type != fairfeedv1.Column_FLOAT && c.Type != fairfeedv1.Column_DOUBLE {
		return false
	}
	next, _ := w.conn.Column(source, c, false)
	_, rounded := w.conn.Decimals(old)
	_, rounds := w.conn.Decimals(next)
	return rounds && !rounded
}

// doubtUnscaled comes before a DOUBLE loses its scale, which has hidden what the server's rounding did to its last bits.
// Its digests change too, so that a reload would not find its stale rows.
func (w *writer) doubtUnscaled(old, next *Table, source *fairfeedv1.Table) error {
	for _, c := range source.Columns {
		_, rounded := w.conn.Decimals(old.Column(c.Id))
		if _, rounds := w.conn.Decimals(next.Column(c.Id)); c.Type != fairfeedv1.Column_DOUBLE || !rounded || rounds {
			continue
		}
		_, doubtful := w.conn.Rounding(&fairfeedv1.Column{Name: old.Column(c.Id).Name})
		if w.progress.Stale[old.Serial] {
			doubtful = "TRUE"
		}
		if err := w.doubtIf(doubtful, old, source); err != nil {
			return err
		}
	}
	return nil
}

// unwidened returns next without the new widenings that every row of old fits. A narrow column may have garbled its members.
func (w *writer) unwidened(source *fairfeedv1.Table, old, next *Table) *Table {
	kept := Widenings{}
	for id, widening := range next.Widened {
		if kept[id] = widening; len(storedColumn(source, id).GetMembers()) == 0 {
			kept[id] &= old.Widened[id]
		}
	}
	return design(w.conn, source, kept, old.Serial, !old.has(rowIDColumnID))
}

// grow reports whether the next attempt will give a table more than it has. A DDL's needs add up, but rows can do with a part of theirs.
func (w *writer) grow(id int64, has, needs Widenings, forRows bool) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	g, lacked := w.growthOf(id), Widenings{}
	for column, need := range needs {
		if need &^= has[column] | g.refused[column]; need != 0 {
			lacked[column] = need
		}
	}
	if len(lacked) == 0 {
		return false
	}
	if g.singly && forRows {
		clear(g.untried)
		lacked = lacked.split()[0]
	}
	g.untried.add(lacked)
	w.growths[id] = g
	return true
}

func errOutgrown(name Name, refusal error) error {
	return fmt.Errorf("the sink will widen some columns of %s, since %s", name, refusal.Error())
}

// outgrows reports whether a wider table would hold more of some rows, one of which was refused.
// The transaction is then never committed, but goes on so that one attempt finds all such tables.
func (p *part) outgrows(w *work, puts []put, refusal error) bool {
	needs := p.conn.Widenings(p.wanted[w.ID], refusal, func(yield func([]row.Value) bool) {
		var d decoded
		for _, next := range puts {
			if w.decode(&d, next.Key, next.Value) == nil && !yield(d.values) {
				return
			}
		}
	})
	if !p.grow(w.ID, w.Widened, needs, true) {
		return false
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.mu.outgrown = errOutgrown(w.Name, refusal)
	return true
}

func (w *writer) checkOutgrown() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.mu.outgrown
}

// nameObstacle adds to a row's refusal why its table was not widened.
func (p *part) nameObstacle(w *work, reason error) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if obstacle := p.growths[w.ID].obstacle; obstacle != nil {
		return fmt.Errorf("%w, and the server would not widen the table: %s", reason, obstacle.Error())
	}
	return reason
}

// resize makes the refusal of a DDL pass if the next attempt will try a wider table, or else go back to the narrower.
func (w *writer) resize(source *fairfeedv1.Table, refusal error) error {
	if faultOf(refusal) == Passing {
		return refusal
	}
	name, tried := nameOf(w.conn, source), w.widened(source, cmp.Or(w.owned[source.Id], &Table{}))
	if w.grow(source.Id, tried, w.conn.Widenings(source, refusal, nil), false) {
		return errOutgrown(name, refusal)
	}
	g := w.growths[source.Id]
	switch sets := len(g.untried.split()); {
	case sets == 0:
		return refusal
	case sets > 1 && !g.singly:
		g.singly = true
	default:
		g.refused.add(g.untried)
		g.obstacle, g.refusedAt = refusal, time.Now()
	}
	clear(g.untried)
	w.growths[source.Id] = g
	return fmt.Errorf("%s cannot be widened: %s", name, refusal.Error())
}

// noteResized leaves untried the columns that a later DDL adds.
func (w *writer) noteResized(id int64) {
	g := w.growths[id]
	for column, widening := range g.untried {
		if w.owned[id].has(column) {
			g.taken[column] |= widening
			delete(g.untried, column)
		}
	}
}

// refusalTerm is how long the sink takes an obstacle to stay. Each try costs two attempts, and may copy most of the table.
const refusalTerm = time.Minute

// forgetRefusals follows a flush, so that the sink gets on between two tries.
func (r *replica) forgetRefusals() {
	for id, g := range r.growths {
		if g.obstacle != nil && time.Since(g.refusedAt) > refusalTerm {
			clear(g.refused)
			g.obstacle = nil
			r.growths[id] = g
		}
	}
}
