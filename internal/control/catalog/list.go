package catalog

import (
	"bytes"
	"context"
	"slices"
	"strings"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/tidb/view"
)

// CheckedTS returns how far the DDLs are known to have passed the check of s's rules, for the slowest of some parts.
// If a request or the former rules have taken a part to its position, no stream has checked the way there.
func (s *Subscription) CheckedTS(rules *view.Rules, acked Progress) uint64 {
	for _, part := range acked {
		if _, unheard := s.shape.editions.splitTables(part.edition); rules.Narrows() && (part.TS <= s.StartTS || len(unheard) > 0) {
			return rules.SettledTS()
		}
	}
	return max(rules.SettledTS(), acked.Slowest().TS)
}

// WithList returns s as it would be with another list. A seek of the result stores that.
func (s *Subscription) WithList(list []byte) *Subscription {
	listed := *s
	listed.newList = list
	return &listed
}

// KeepList stores a list that only goes further back than sub's, or migrates its lineage. It returns the present subscription.
// If another was first, that list stays.
func (c *Catalog) KeepList(ctx context.Context, sub *Subscription, list []byte) (*Subscription, error) {
	if err := c.RequireFormat(ctx); err != nil {
		return nil, err
	}
	return c.modify(unconditional(ctx), sub.Name, func(current *Subscription, head *catalogv1.Head) error {
		if !current.sameAcceptance(sub) {
			return position.Changed()
		}
		if bytes.Equal(head.AllowList, sub.head.AllowList) && bytes.Equal(head.Lineage, sub.head.Lineage) {
			head.AllowList, head.Lineage = list, nil
		}
		return nil
	})
}

// listAfter returns the list for the generation that a seek begins. A move keeps the one that there is, and what its streams have checked.
func (s seek) listAfter(e Standing) ([]byte, error) {
	rules, err := e.Rules().View()
	switch {
	case s.list != nil || len(e.Tables) == 0 || err != nil || !rules.Answers(e.Progress.Slowest().TS):
		return s.list, err
	case s.move != nil && s.ts != e.Progress.Slowest().TS && rules.Narrows() && e.Failure != "":
		return nil, refused("subscription %q has lost its history, so first seek it with a snapshot, which confirms its tables", e.Name)
	}
	return view.Settle(e.head.AllowList, e.CheckedTS(rules, e.Progress))
}

// needsFormat reports whether the last release would misread the rules.
func (r Rules) needsFormat() bool {
	return r.Narrow() || len(r.NewTables) > 0 || r.StopsAtSwaps || slices.ContainsFunc(r.Tables, func(rule string) bool {
		return strings.HasPrefix(strings.TrimSpace(rule), "-")
	})
}

// NoteStop records why sub's rules let a stream of one part go no further than ts.
func (c *Catalog) NoteStop(ctx context.Context, sub *Subscription, part uint32, ts uint64, reason string) error {
	_, err := c.modify(ctx, sub.Name, func(current *Subscription, head *catalogv1.Head) error {
		// Each retry of each part stops again, and must not cost a write.
		if acked := c.Progress(current); current.sameAcceptance(sub) && current.Stopped(acked) == "" {
			ts := max(ts, acked[part].TS) // A stream may open, and stop, before what was acknowledged.
			head.Stop = &catalogv1.Stop{AcceptTs: head.AcceptTs, Part: part, Ts: ts, Reason: strings.ToValidUTF8(reason, "?")}
		}
		return nil
	})
	return err
}

// Stopped says why s's rules have stopped one of its streams, unless that part has since gone further, or s has been changed or sought.
func (s *Subscription) Stopped(acked Progress) string {
	stop := s.head.Stop
	if stop.GetAcceptTs() != s.head.AcceptTs || int(stop.GetPart()) >= len(acked) || acked[stop.GetPart()].TS > stop.GetTs() {
		return ""
	}
	return stop.GetReason()
}
