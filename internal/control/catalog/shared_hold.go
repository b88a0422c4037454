package catalog

import (
	"context"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/control/gchold"
)

// maxExportedHolds is far more than a cluster has at once.
const maxExportedHolds = 100

// sharedHold is one provisional hold for all the subscriptions of an import or a mend. The placement server
// reads every hold whenever one is written, so a hold for each would take time by the square of their number.
type sharedHold struct {
	// The acceptance is never published. It gives the hold its name, and the marker by which it is swept.
	acceptance
	// oldest is the oldest timestamp that was usable once the hold was placed.
	oldest uint64
}

// shareHold places one hold for all their positions that are still usable. It returns nil if they are too few to share one.
func (c *Catalog) shareHold(ctx context.Context, all []*imported) (*sharedHold, error) {
	positions := each(all, func(in *imported) uint64 { return in.positions.Slowest().TS })
	if len(positions) < 2 {
		return nil, nil
	}
	now, err := c.Now(ctx)
	if err != nil {
		return nil, err
	}
	hold := &sharedHold{acceptance: acceptance{head: &catalogv1.Head{AcceptTs: now}}}
	for ts := slices.Min(positions); ; ts = hold.oldest {
		if hold.oldest, err = c.markAndHold(ctx, &hold.acceptance, ts); err != nil {
			c.abandon(ctx, &hold.acceptance)
			return nil, err
		}
		if hold.oldest <= ts {
			return hold, nil
		}
	}
}

// endSharedHold releases hold at once if nothing can have been published under it. Otherwise the keeper does so.
func (c *Catalog) endSharedHold(ctx context.Context, hold *sharedHold, mayBeInUse bool) {
	switch {
	case hold == nil:
	case !mayBeInUse:
		c.abandon(ctx, &hold.acceptance)
	default:
		id := hold.head.AcceptTs
		if err := c.handToKeeper(context.WithoutCancel(ctx), []uint64{id}, clientv3.OpDelete(uploadKey(id))); err != nil {
			c.logger.Warn("cannot release a GC hold yet", "hold", gchold.Name(id), "error", err)
		}
	}
}

// handToKeeper lists holds among the earlier terms, and runs ops. The keeper then
// releases them, once its own hold covers every subscription that was stored before.
func (c *Catalog) handToKeeper(ctx context.Context, holds []uint64, ops ...clientv3.Op) error {
	for {
		found, err := c.getCurrent(ctx, holdKey)
		if err != nil {
			return err
		}
		stored := append(found.Kvs, new(mvccpb.KeyValue))[0]
		record := decodeHold(stored.Value)
		if record.TermTs == 0 { // No keeper has led yet, and the first replaces this term.
			if record.TermTs, err = c.Now(ctx); err != nil {
				return err
			}
		}
		for _, id := range holds {
			if id != record.TermTs && !slices.Contains(record.EarlierTerms, id) {
				record.EarlierTerms = append(record.EarlierTerms, id)
			}
		}
		resp, err := c.commit(ctx, conditions(revisionIs(holdKey, stored.ModRevision)), append(ops, putOp(holdKey, record))...)
		if err != nil || resp.Succeeded {
			return err // The watch brings it to the cache, after all that came before.
		}
	}
}

// termsOf returns the names of the holds that a record stands for.
func termsOf(record *catalogv1.Hold) []uint64 {
	if record.TermTs == 0 {
		return nil
	}
	return append(slices.Clone(record.EarlierTerms), record.TermTs)
}

// decodeHold takes a damaged record for an empty one, which the keeper replaces. The hold that it named expires by itself.
func decodeHold(value []byte) *catalogv1.Hold {
	record := &catalogv1.Hold{}
	if proto.Unmarshal(value, record) != nil {
		return &catalogv1.Hold{}
	}
	return record
}
