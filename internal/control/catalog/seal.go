package catalog

import (
	"context"
	"slices"
	"strings"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// WithholdRows reports whether the legs may read rows of which the consumer must not see even the keys.
// Under a rule for the columns of some tables, new tables wait.
func (r Rules) WithholdRows() bool {
	picksTables := func(rule string) bool { return strings.Contains(rule, ":") }
	return len(r.Where) > 0 || slices.ContainsFunc(r.Columns, picksTables) || len(filter.Withheld(r.Tables)) > 0
}

// PositionKey returns the one that opens s's positions, or nil.
func (s *Subscription) PositionKey() position.Key { return s.head.GetPositionKey() }

// Sealer returns a function that hides the keys of rows in the tokens of sub's streams.
func (c *Catalog) Sealer(ctx context.Context, sub *Subscription) (func(token []byte) ([]byte, error), error) {
	key := sub.PositionKey()
	if len(key) == 0 {
		keyed, err := c.modify(ctx, sub.Name, func(_ *Subscription, head *catalogv1.Head) error {
			giveKey(head)
			return nil
		})
		if err != nil {
			return nil, err
		}
		key = keyed.PositionKey()
	}
	return func(token []byte) ([]byte, error) {
		reader, exact, err := position.Decode(token)
		if err != nil || !showsRows(exact) {
			return token, err
		}
		wider := exact
		wider.Unscanned, wider.OwedSince, wider.Widened = row.WidenAll(exact.Unscanned), nil, true
		if wider.Origin = exact.OriginAt(reader.Edition); wider.Origin != nil { // A table's clear precedes its first page.
			wider.Origin.Uncleared = row.WholeTables(wider.Origin.Uncleared, sub.Parts[reader.Part].Ranges)
		}
		return key.Seal(reader, exact, wider)
	}, nil
}

// ConcealedClear leaves out of a stream's clear the rest of a table whose scan has begun, if that may begin at the key
// of a withheld row. The stream that read its first page had cleared all of it.
func (s *Subscription) ConcealedClear(part uint32, cleared keys.Share) keys.Share {
	bounds, own := cleared.Bounds(), s.Parts[part].Ranges
	if len(bounds) == 0 || !s.Rules().WithholdRows() {
		return cleared
	}
	unbegun := row.WholeTables(bounds, own)
	for _, edit := range s.shape.editions.edits { // A repair or a change of parts asks for less than a table.
		for _, asked := range []keys.Set{edit.rescan, edit.scan, edit.clear} {
			unbegun = unbegun.Union(row.WholeTables(bounds, own.Intersect(asked)).Intersect(asked))
		}
	}
	return cleared.Intersect(unbegun)
}

// giveKey leaves out no subscription to tables, since an export may be older than the rules that need the key.
func giveKey(head *catalogv1.Head) {
	if len(head.PositionKey) == 0 && len(head.Spec.GetTables()) > 0 {
		head.PositionKey = position.NewKey()
	}
}

func showsRows(p position.Position) bool {
	ranges := slices.Clone(p.Unscanned)
	for _, step := range p.OwedSince {
		ranges = append(ranges, step.Range)
	}
	if p.Origin != nil {
		ranges = append(ranges, p.Origin.Uncleared...)
	}
	return slices.ContainsFunc(ranges, func(r keys.Range) bool { return row.Widen(r) != r })
}
