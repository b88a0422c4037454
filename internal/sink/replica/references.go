package replica

import "fmt"

// A user who may not switch foreign keys off must write in an order that they allow. So a window deletes from the referring
// tables first, and writes to them last. Some histories need the source's own order, such as a row that gets another
// parent before the first is deleted. The window is then divided, until that falls between two commits.

// parentsFirst returns those of some tables that foreign keys join, each after the ones that it refers to.
func (w *writer) parentsFirst(tables []*encoder) (ordered []*encoder, _ error) {
	if len(tables) < 2 {
		return nil, nil
	}
	references, err := w.conn.References()
	byName, parents := make(map[Name]*encoder), make(map[*encoder][]*encoder)
	for i := 0; i < len(tables) && len(references) > 0; i++ {
		byName[tables[i].Name] = tables[i]
	}
	for _, r := range references {
		if child, parent := byName[r[0]], byName[r[1]]; child != nil && parent != nil && child != parent {
			parents[child] = append(parents[child], parent)
		}
	}
	seen := make(map[*encoder]bool)
	var visit func(*encoder)
	visit = func(e *encoder) {
		if !seen[e] {
			seen[e] = true
			for _, parent := range parents[e] {
				visit(parent)
			}
			ordered = append(ordered, e)
		}
	}
	for _, e := range tables {
		if len(parents[e]) > 0 {
			visit(e)
		}
	}
	return ordered, err
}

// sendRelated sends the last table's deletes, then all of the others, and then the rest of its rows.
// Each of those is a unit of its own, since a unit's tables are written in any order.
func (s *sender) sendRelated(v *window, related []*encoder) error {
	if len(related) == 0 {
		return nil
	}
	e, others := related[len(related)-1], related[:len(related)-1]
	pile := v.piles.Take(e.ID)
	defer pile.Release()
	err := s.sendTable(e, pile, s.anyPart, v.changed[e.ID], func() error {
		if err := s.dispatch(s.anyPart); err != nil {
			return err
		}
		return s.sendRelated(v, others)
	})
	if err != nil {
		return err
	}
	return s.dispatch(s.anyPart)
}

// outOfOrder is a broken foreign key that a shorter window may avoid. It is no refusal.
type outOfOrder struct{ reason string }

func (e outOfOrder) Error() string {
	return fmt.Sprintf("the sink will commit fewer transactions at once, since %s; to avoid that, GRANT SET ON PARAMETER session_replication_role to its user", e.reason)
}

func (outOfOrder) Is(target error) bool { return target == ErrTooLarge }

func (s sending) divideAt(err error) error {
	if s.divisible && faultOf(err) == InReference {
		return outOfOrder{err.Error()}
	}
	return err
}
