package replica

import (
	"fmt"
	"slices"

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
)

// Widenings is by the columns' ids.
type Widenings map[int64]Widening

// growth is what refusals have shown about a table.
type growth struct {
	needed Widenings
	// untried says that the server has yet to take all those. obstacle is why it would not.
	untried  bool
	obstacle error
}

// widened returns those that a table should have. It never loses one, since its rows may need it. old may be nil.
func (w *writer) widened(source *fairfeedv1.Table, old *Table) Widenings {
	all := Widenings{}
	reasons := []Widenings{w.growths[source.Id].needed, w.conn.Widenings(source, nil, nil)}
	if old != nil {
		reasons = append(reasons, old.Widened)
	}
	for _, c := range slices.Concat(source.Columns, source.VirtualColumns) {
		for _, some := range reasons {
			if some[c.Id] != 0 {
				all[c.Id] |= some[c.Id]
			}
		}
	}
	if len(all) == 0 {
		return nil
	}
	return all
}

// grow reports whether the next attempt will give a table more than it has.
func (w *writer) grow(id int64, has, needs Widenings) (grows bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	g := w.growths[id]
	if g.needed == nil {
		g.needed = Widenings{}
	}
	for column, need := range needs {
		if need&^has[column] != 0 && g.obstacle == nil {
			g.needed[column] |= need
			g.untried, grows = true, true
			w.growths[id] = g
		}
	}
	return grows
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
	if !p.grow(w.ID, w.Widened, needs) {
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
	switch name := nameOf(w.conn, source); {
	case faultOf(refusal) == Passing:
	case w.grow(source.Id, w.widened(source, w.owned[source.Id]), w.conn.Widenings(source, refusal, nil)):
		return errOutgrown(name, refusal)
	case w.growths[source.Id].untried:
		w.growths[source.Id] = growth{obstacle: refusal}
		return fmt.Errorf("%s cannot be widened: %s", name, refusal.Error())
	}
	return refusal
}

func (w *writer) noteResized(id int64) {
	if g := w.growths[id]; g.untried {
		w.growths[id] = growth{needed: g.needed}
	}
}
