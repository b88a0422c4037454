package replica

import (
	"fmt"
	"slices"
)

// A user who may not switch foreign keys off must write in an order that they allow. So a window writes parents before their
// children, and then deletes children before their parents. Only a table whose new rows may need the unique values of its
// deleted ones has its deletes first, and so have those that refer to it. Some histories then need the source's own order.
// The window is divided for those, until that falls between two commits.

// parentsFirst returns those of some tables that foreign keys join, each after the ones that it refers to.
func (w *writer) parentsFirst(tables []*encoder) (ordered []*encoder, parents map[*encoder][]*encoder, _ error) {
	if len(tables) < 2 {
		return nil, nil, nil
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
	return ordered, parents, err
}

// sendRelated sends each step in units of its own, since a unit's tables are written in any order.
func (s *sender) sendRelated(v *window, related []*encoder, parents map[*encoder][]*encoder) error {
	var early, writes, late []func() error
	deletesLast := make(map[*encoder]bool)
	for _, e := range related {
		pile := v.piles.Take(e.ID)
		defer pile.Release()
		deletes, puts := s.planTable(e, pile, s.anyPart, v.changed[e.ID])
		mayCollide := v.put[e.ID] && (e.constrained || len(e.contested) > 0)
		deletesLast[e] = !mayCollide && !slices.ContainsFunc(parents[e], func(parent *encoder) bool { return !deletesLast[parent] })
		if writes = append(writes, puts); deletesLast[e] {
			late = append(late, deletes)
		} else {
			early = append(early, deletes)
		}
	}
	slices.Reverse(early)
	slices.Reverse(late)
	for _, step := range slices.Concat(early, writes, late) {
		if err := step(); err != nil {
			return err
		}
		if err := s.dispatch(s.anyPart); err != nil {
			return err
		}
	}
	return nil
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
