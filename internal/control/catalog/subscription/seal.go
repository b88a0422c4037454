package subscription

import (
	"slices"
	"strings"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/view"
)

// WithholdRows reports whether the legs may read rows of which the consumer must not see even the keys.
// Under a rule for the columns of some tables, new tables wait.
func (r Rules) WithholdRows() bool {
	picksTables := func(rule string) bool { return strings.Contains(rule, ":") }
	return len(r.Where) > 0 || slices.ContainsFunc(r.Columns, picksTables) || len(filter.BarredByName(r.Tables)) > 0 || view.IsMarked(r.List)
}

// PositionKey returns the one that opens s's positions, or nil.
func (s *Subscription) PositionKey() position.Key { return s.Head.GetPositionKey() }

// ConcealedClear leaves out of a stream's clear the rest of a table whose scan has begun, if that may begin at the key
// of a withheld row. The stream that read its first page had cleared all of it.
func (s *Subscription) ConcealedClear(part uint32, cleared keys.Share) keys.Share {
	bounds, own := cleared.Bounds(), s.Parts[part].Ranges
	if len(bounds) == 0 || !s.Rules().WithholdRows() {
		return cleared
	}
	unbegun := row.WholeTables(bounds, own)
	for _, edit := range s.Shape.Editions.Edits { // A repair or a change of parts asks for less than a table.
		for _, asked := range []keys.Set{edit.Rescan, edit.Scan, edit.Clear} {
			unbegun = unbegun.Union(row.WholeTables(bounds, own.Intersect(asked)).Intersect(asked))
		}
	}
	return cleared.Intersect(unbegun)
}

// GiveKey leaves out no subscription to tables, since an export may be older than the rules that need the key.
func GiveKey(head *catalogv1.Head) {
	if len(head.PositionKey) == 0 && len(head.Spec.GetTables()) > 0 {
		head.PositionKey = position.NewKey()
	}
}

// ShowsRows reports whether a position has the key of some row.
func ShowsRows(p position.Position) bool {
	ranges := slices.Clone(p.Unscanned)
	for _, step := range p.OwedSince {
		ranges = append(ranges, step.Range)
	}
	if p.Origin != nil {
		ranges = append(ranges, p.Origin.Uncleared...)
	}
	return slices.ContainsFunc(ranges, func(r keys.Range) bool { return row.Widen(r) != r })
}
