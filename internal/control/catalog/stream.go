package catalog

import (
	"bytes"
	"context"
	"slices"
	"strings"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/fail"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// Resume returns how a stream of sub begins at a position of some edition, which must be of sub's division. If from is nil
// it begins at the cached acknowledgement, so call Refresh first. ApplyRules must follow.
func (c *Catalog) Resume(sub *Subscription, part uint32, from *position.Position, edition uint64) (Resumption, error) {
	e := c.Lookup(sub.Name)
	if e.Subscription != nil && e.SameAcceptance(sub) {
		return Standing{Subscription: sub, Progress: e.Progress}.Resume(part, from, edition)
	} else if from == nil || from.Widened {
		return Resumption{}, fail.Unavailable("subscription %q has just changed; try again", sub.Name)
	}
	return c.withProgress(sub).Resume(part, from, edition)
}

// OutlastsDivision is that of sub's cached Standing.
func (c *Catalog) OutlastsDivision(sub *Subscription, issued *pullerv1.Reader, at position.Position) (bool, error) {
	return c.withProgress(sub).OutlastsDivision(issued, at)
}

// ApplyRules completes what Resume has returned, by TiDB's definitions.
func (c *Catalog) ApplyRules(ctx context.Context, sub *Subscription, part uint32, start Resumption) (Resumption, error) {
	return sub.ApplyRules(ctx, c.definitions(), part, start)
}

// Reshaped is sub's, by TiDB's definitions. Only a puller has those.
func (c *Catalog) Reshaped(ctx context.Context, sub *Subscription, start Resumption) (changed, narrowed keys.Set, _ error) {
	return sub.Reshaped(ctx, c.definitions(), start)
}

// Foresee returns s's progress with the rows that its streams will find owed by changes of rules. It is for statuses,
// which must answer while the definitions cannot be read, so it then adds none.
func (c *Catalog) Foresee(ctx context.Context, s Standing) Progress {
	progress, found := slices.Clone(s.Progress), map[[2]uint64]keys.Set{}
	for part, acked := range progress {
		at := [2]uint64{acked.Edition, acked.TS}
		if _, known := found[at]; !known {
			rows, _, err := s.OwedByRules(ctx, c.definitions(), acked.Edition, acked.TS)
			if err != nil {
				return s.Progress
			}
			found[at] = rows
		}
		if rows := found[at]; len(rows) > 0 {
			progress[part].Owed = acked.Owed.Union(rows.Intersect(s.Parts[part].Territory.Bounds()))
		}
	}
	return progress
}

// Sealer returns a function that hides the keys of rows in the tokens of sub's streams.
func (c *Catalog) Sealer(ctx context.Context, sub *Subscription) (func(token []byte) ([]byte, error), error) {
	key := sub.PositionKey()
	if len(key) == 0 {
		keyed, err := c.Modify(ctx, sub.Name, func(_ *Subscription, head *catalogv1.Head) error {
			subscription.GiveKey(head)
			return nil
		})
		if err != nil {
			return nil, err
		}
		key = keyed.PositionKey()
	}
	return func(token []byte) ([]byte, error) {
		reader, exact, err := position.Decode(token)
		if err != nil || !subscription.ShowsRows(exact) {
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

// KeepList stores a list that only goes further back than sub's, or migrates its lineage. It returns the present subscription.
// If another was first, that list stays.
func (c *Catalog) KeepList(ctx context.Context, sub *Subscription, list []byte) (*Subscription, error) {
	if err := c.Owner.RequireFormat(ctx); err != nil {
		return nil, err
	}
	return c.Modify(unconditional(ctx), sub.Name, func(current *Subscription, head *catalogv1.Head) error {
		if !current.SameAcceptance(sub) {
			return position.Changed()
		}
		if bytes.Equal(head.AllowList, sub.Head.AllowList) && bytes.Equal(head.Lineage, sub.Head.Lineage) {
			head.AllowList, head.Lineage = list, nil
		}
		return nil
	})
}

// NoteStop records why sub's rules let a stream of one part go no further than ts.
func (c *Catalog) NoteStop(ctx context.Context, sub *Subscription, part uint32, ts uint64, reason string) error {
	_, err := c.Modify(ctx, sub.Name, func(current *Subscription, head *catalogv1.Head) error {
		// Each retry of each part stops again, and must not cost a write.
		if acked := c.Progress(current); current.SameAcceptance(sub) && current.Stopped(acked) == "" {
			ts := max(ts, acked[part].TS) // A stream may open, and stop, before what was acknowledged.
			head.Stop = &catalogv1.Stop{AcceptTs: head.AcceptTs, Part: part, Ts: ts, Reason: strings.ToValidUTF8(reason, "?")}
		}
		return nil
	})
	return err
}

// Effects returns the keys whose rows sub's last change sends, and those that it only clears, as its tables were then.
func (c *Catalog) Effects(ctx context.Context, sub *Subscription) (scanned, cleared keys.Set, _ error) {
	edit := sub.Shape.Editions.After(sub.Edition - 1)[0]
	if len(edit.FormerRules.Tables) > 0 {
		return sub.OwedByRules(ctx, c.definitions(), sub.Edition-1, sub.Edition)
	}
	return edit.Scan, edit.Clear.Subtract(edit.Scan), nil
}
