package catalog

import (
	"cmp"
	"context"
	"slices"
	"strconv"
	"strings"
	"sync"

	clientv3 "go.etcd.io/etcd/client/v3"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/tidb/view"
)

// tracedSinceKey is beside the ledger, so that it outlasts an import and a restore of the catalog.
const tracedSinceKey = "/claimed-by-fairfeed-traced-since"

// TracedSince returns when this store first had a puller that keeps lineages, which is now if nobody has asked before.
// Rules that were stored with no lineage have held back no table from before then.
func (c *Catalog) TracedSince(ctx context.Context) (uint64, error) {
	now, err := c.Now(ctx)
	if err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	found, err := c.ledger.etcd.Txn(ctx).If(revisionIs(tracedSinceKey, 0)).
		Then(clientv3.OpPut(tracedSinceKey, strconv.FormatUint(now, 10))).Else(clientv3.OpGet(tracedSinceKey)).Commit()
	switch {
	case err != nil:
		return 0, unavailable("PD's etcd does not answer: %v", err)
	case found.Succeeded:
		return now, nil
	}
	since, _ := strconv.ParseUint(string(found.Responses[0].GetResponseRange().Kvs[0].Value), 10, 64) // A damaged one holds back more.
	return min(since, now), nil
}

// TraceStarts returns, in order, the times from which s's rules may have yet to follow the DDLs. After an import or a restore, those are
// the acknowledged ones. But if a request or the former rules took a part there, no stream has traced the way from where the lineage ends.
func (s *Subscription) TraceStarts(rules *view.Rules, acked Progress) (starts []uint64) {
	for _, part := range acked {
		_, unheard := s.shape.editions.splitTables(part.edition)
		if starts = append(starts, part.TS); rules.Traced() && (part.TS <= s.StartTS || len(unheard) > 0) {
			starts = append(starts, min(part.TS, cmp.Or(rules.TracedTS(), part.TS)))
		}
	}
	slices.Sort(starts)
	return slices.Compact(starts)
}

// KeepLineage adds what was traced under sub's rules to their lineage.
func (c *Catalog) KeepLineage(ctx context.Context, sub *Subscription, traced *view.Rules) error {
	lineage, err := traced.Lineage()
	if err != nil {
		return refused("subscription %q: %v", sub.Name, err)
	}
	_, err = c.modify(ctx, sub.Name, func(current *Subscription, head *catalogv1.Head) (err error) {
		if current.ID != sub.ID || !current.Rules().equal(sub.Rules()) {
			return position.Changed()
		}
		if head.Lineage, err = view.MergeLineages(head.Lineage, lineage); err != nil {
			return refused("subscription %q: %v", sub.Name, err)
		}
		return nil
	})
	return err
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

// Inherited is view.Rules.Inherited.
func (s *Subscription) Inherited() (names, held []string) {
	if s.inherited == nil {
		return nil, nil
	}
	return s.inherited()
}

// inheritedBy spares each status the parsing of the rules.
func inheritedBy(head *catalogv1.Head) func() (names, held []string) {
	if len(head.Lineage) == 0 {
		return nil
	}
	return sync.OnceValues(func() (names, held []string) {
		rules, err := rulesIn(head).View()
		if err != nil {
			return nil, nil // Its streams say why.
		}
		return rules.Inherited()
	})
}
