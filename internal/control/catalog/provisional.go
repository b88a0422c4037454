package catalog

import (
	"context"
	"fmt"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/fail"
	"github.com/fairfeed/fairfeed/internal/control/gchold"
)

// provisionalHold keeps a draft's history until the cluster's GC hold covers it. It lasts as long as the reply will
// promise, since no keeper may run after it. So it is first marked in etcd, and swept unless a head takes the mark away.
type provisionalHold struct {
	id uint64
	// marked is the revision of its mark.
	marked int64
	// oldest is the oldest timestamp that was usable once it was placed.
	oldest uint64
}

func (h *provisionalHold) isUnswept() clientv3.Cmp {
	return backend.RevisionIs(backend.UploadKey(h.id), h.marked)
}

func (c *Catalog) markHold(ctx context.Context, id uint64) (provisionalHold, error) {
	marked, err := c.etcd.Commit(ctx, nil, clientv3.OpPut(backend.UploadKey(id), ""))
	return provisionalHold{id: id, marked: marked}, err
}

func (c *Catalog) placeHold(ctx context.Context, h *provisionalHold, ts uint64) error {
	lowest, err := c.pd.Holds.Place(ctx, h.id, ts, c.pd.Holds.TTL())
	if err != nil {
		return err
	}
	safepoint, err := c.pd.Safepoint(ctx)
	h.oldest = max(lowest, safepoint)
	return err
}

// whyNotHeld explains a hold that came too late. History that the store still has is refused all the same, since it could go at any moment.
func (c *Catalog) whyNotHeld(ctx context.Context, ts, oldest uint64) string {
	if safepoint, err := c.pd.Safepoint(ctx); err == nil && ts < safepoint {
		return fail.HistoryGone(ts, oldest)
	}
	return fmt.Sprintf("history at %s can no longer be held: the store's next garbage collection takes it, and the oldest usable timestamp is %s",
		fail.DescribeTS(ts), fail.DescribeTS(oldest))
}

// abandon releases a hold, and deletes the chunks that its mark stands for. What it cannot undo is swept.
func (c *Catalog) abandon(ctx context.Context, h *provisionalHold) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	c.pd.TryRelease(ctx, h.id)
	if err := c.dropUpload(ctx, h.id, backend.RetireHoldOp(h.id, h.id)); err != nil {
		c.logger.Warn("cannot delete unused ranges yet", "hold", gchold.Name(h.id), "error", err)
	}
}

// dropUpload deletes chunks and runs ops, unless a head has claimed them.
func (c *Catalog) dropUpload(ctx context.Context, acceptTS uint64, ops ...clientv3.Op) error {
	marker := backend.UploadKey(acceptTS)
	_, err := c.etcd.Txn(ctx, backend.Conditions(clientv3.Compare(clientv3.ModRevision(marker), ">", 0)),
		append(ops, clientv3.OpDelete(marker), clientv3.OpDelete(backend.ChunksPrefix(acceptTS), clientv3.WithPrefix()))...)
	return err
}

// shareHold places one hold for all the positions that are still usable, or returns nil if they are too few to share.
// PD reads every hold whenever one is written, so a hold for each would take time by the square of their number.
func (c *Catalog) shareHold(ctx context.Context, positions []uint64) (*provisionalHold, error) {
	if len(positions) < 2 {
		return nil, nil
	}
	now, err := c.Now(ctx)
	if err != nil {
		return nil, err
	}
	hold, err := c.markHold(ctx, now)
	for ts := slices.Min(positions); err == nil; ts = hold.oldest {
		if err = c.placeHold(ctx, &hold, ts); err != nil {
			c.abandon(ctx, &hold)
		} else if hold.oldest <= ts {
			return &hold, nil
		}
	}
	return nil, err
}

// endSharedHold releases hold at once if nothing can have been published under it. Otherwise the keeper does so.
func (c *Catalog) endSharedHold(ctx context.Context, hold *provisionalHold, mayBeInUse bool) {
	switch {
	case hold == nil:
	case !mayBeInUse:
		c.abandon(ctx, hold)
	default:
		if err := c.HandToKeeper(context.WithoutCancel(ctx), []uint64{hold.id}, clientv3.OpDelete(backend.UploadKey(hold.id))); err != nil {
			c.logger.Warn("cannot release a GC hold yet", "hold", gchold.Name(hold.id), "error", err)
		}
	}
}

// HandToKeeper lists holds among the earlier terms, and runs ops. The keeper then
// releases them, once its own hold covers every subscription that was stored before.
func (c *Catalog) HandToKeeper(ctx context.Context, holds []uint64, ops ...clientv3.Op) error {
	_, err := backend.Retry(ctx, func() (int64, error) {
		found, err := c.getCurrent(ctx, backend.HoldKey)
		if err != nil {
			return 0, err
		}
		stored := append(found.Kvs, new(mvccpb.KeyValue))[0]
		record := backend.DecodeHold(stored.Value)
		if record.TermTs == 0 { // No keeper has led yet, and the first replaces this term.
			if record.TermTs, err = c.Now(ctx); err != nil {
				return 0, err
			}
		}
		for _, id := range holds {
			if id != record.TermTs && !slices.Contains(record.EarlierTerms, id) {
				record.EarlierTerms = append(record.EarlierTerms, id)
			}
		}
		// The watch brings it to the cache, after all that came before.
		return c.etcd.Commit(ctx, backend.Conditions(backend.RevisionIs(backend.HoldKey, stored.ModRevision)), append(ops, backend.PutOp(backend.HoldKey, record))...)
	})
	return err
}
