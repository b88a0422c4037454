package catalog

import (
	"cmp"
	"context"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// A backup of etcd is an export that may be outdated: copies may have been told of later changes, under later epochs.
//
// A restore from a snapshot keeps the records, and perhaps the cluster's id, but it starts the Raft log again. An entry of that log raises
// the revision by one at most, so the lead of its index over the revision never falls otherwise. Meta records that lead.
// A restore of etcd's volume keeps the log, and older backups have no lead. Only a testimony shows those (witness.go).
//
// Whoever notices a restore notes the time in Meta. That stops the running pullers, whose caches are ahead of etcd, and each
// that starts imports every older subscription over itself.

// secondLook lets an answer come from a member of etcd that was not in the midst of catching up.
const secondLook = 200 * time.Millisecond

func (c *Catalog) etcdStatus(ctx context.Context) (*etcdserverpb.StatusResponse, error) {
	return call(ctx, "etcd", func(ctx context.Context) (*etcdserverpb.StatusResponse, error) {
		return etcdserverpb.NewMaintenanceClient(c.etcd.ActiveConnection()).Status(ctx, &etcdserverpb.StatusRequest{})
	})
}

// leastLead returns a lower bound on the lead, since it reads the revision last.
func (c *Catalog) leastLead(ctx context.Context) (*int64, error) {
	state, err := c.etcdStatus(ctx)
	if err != nil {
		return nil, err
	}
	resp, err := c.get(ctx, metaKey)
	if err != nil {
		return nil, err
	}
	return new(int64(state.RaftIndex) - resp.Header.Revision), nil
}

// leadHasFallen takes a revision that was read with meta. Any member that has reached it gives an upper bound on the lead.
func (c *Catalog) leadHasFallen(ctx context.Context, meta *catalogv1.Meta, revision int64) (bool, error) {
	for looks := 0; looks < 2; {
		state, err := c.etcdStatus(ctx)
		if err != nil || int64(state.RaftIndex)-revision >= meta.GetEtcdLead() {
			return false, err
		}
		if state.Header.Revision >= revision {
			looks++
		}
		wait.Sleep(ctx, secondLook)
	}
	return true, nil
}

// withRestore returns the Meta that was found, or a new one, with the lead if it lacks that, and with the time of a restore if there has been one.
func (c *Catalog) withRestore(ctx context.Context, found sighting, heard testimonies) (next *catalogv1.Meta, err error) {
	next = proto.CloneOf(cmp.Or(found.Meta, &catalogv1.Meta{ClusterId: c.store.ClusterID()}))
	restored := found.Meta != nil && heard.areAheadOf(found.Testimony)
	if !restored && next.EtcdLead != nil {
		if restored, err = c.leadHasFallen(ctx, next, found.revision); err != nil || !restored {
			return next, err
		}
	}
	if restored {
		c.logger.Warn("etcd was restored from a backup, so every copy gets its rows again")
		holds := append(heard.holdsOf(next), holdsOfRestores(next)...)
		slices.Sort(holds)
		next.HoldsBeforeRestore = slices.Compact(holds)
		if next.RestoredTs, err = c.holdAllHistory(ctx); err != nil {
			return nil, err
		}
	}
	next.EtcdLead, err = c.leastLead(ctx)
	return next, err
}

// holdsOfRestores returns the holds that a catalog's restores have placed or left behind.
func holdsOfRestores(meta *catalogv1.Meta) []uint64 {
	if meta.RestoredTs == 0 {
		return nil
	}
	return append(slices.Clone(meta.HoldsBeforeRestore), meta.RestoredTs)
}

// holdAllHistory keeps what a later export needs, of which the backup knows nothing. It returns the time, which names the hold.
func (c *Catalog) holdAllHistory(ctx context.Context) (now uint64, err error) {
	if now, err = c.Now(ctx); err != nil {
		return 0, err
	}
	ts, err := c.safepoint(ctx)
	for err == nil {
		var lowest uint64
		if lowest, err = c.holds.Place(ctx, now, ts, c.holds.TTL()); lowest <= ts {
			break
		}
		ts = lowest
	}
	return now, err
}

// watchForRestore takes a status that a running puller has read anyway.
func (c *Catalog) watchForRestore(ctx context.Context, state *etcdserverpb.StatusResponse) {
	if c.meta.EtcdLead == nil || int64(state.RaftIndex)-state.Header.Revision >= *c.meta.EtcdLead {
		return
	}
	if found, err := c.get(ctx, metaKey); err == nil && len(found.Kvs) > 0 { // getCurrent reports an etcd that was wiped.
		c.stopIfRestored(ctx)
	}
}

// stopIfRestored notes a restore for the pullers that start next, and ends Run with the reason.
func (c *Catalog) stopIfRestored(ctx context.Context, heard ...*catalogv1.Testimony) {
	if claimed, err := c.claim(ctx, heard); err == nil {
		_ = c.recheckMeta(marshal(claimed.Meta))
	}
}

// mendRestored mends each subscription that is from before a restore, or has since gone on in another catalog.
func (c *Catalog) mendRestored(ctx context.Context) error {
	elsewhere, err := c.readServedElsewhere(ctx)
	if err != nil {
		return err
	}
	var mends []mend
	for _, e := range c.snapshot() {
		if e.sub.Epoch < c.meta.RestoredTs {
			mends = append(mends, mend{e, c.meta.RestoredTs, "etcd was restored from a backup"})
		} else if !e.sub.Paused { // A paused one may still be running elsewhere, and the resume asks again.
			mends = append(mends, c.overtaken(elsewhere, e)...)
		}
	}
	return c.mendAll(ctx, mends)
}

// mend gives a subscription a new epoch, and its copy its rows again, unless it has had one since ts.
type mend struct {
	entry
	ts    uint64
	cause string
}

func (c *Catalog) mendAll(ctx context.Context, mends []mend) error {
	var positions []uint64
	for _, m := range mends {
		if !m.sub.Lost {
			positions = append(positions, m.progress.Slowest().TS)
		}
	}
	hold, err := c.shareHold(ctx, positions)
	if err != nil {
		return err
	}
	defer c.endSharedHold(ctx, hold, true)
	ask := c.newInquiry(ctx)
	return forEach(ctx, mends, func(ctx context.Context, m mend) error { return c.mendOlder(ctx, m, hold, ask) })
}

func (c *Catalog) mendOlder(ctx context.Context, m mend, hold *sharedHold, ask inquiry) error {
	e, ts := m.entry, m.ts
	if e.sub.Lost && (ts == c.meta.RestoredTs || ts <= e.sub.head.OvertakenTs) {
		return nil
	}
	var err error
	if !e.sub.Lost {
		if err = c.importOverItself(ctx, e, ts, hold, ask); err == nil || status.Code(err) == codes.Unavailable || status.Code(err) == codes.Aborted || ctx.Err() != nil {
			return err
		}
	}
	// Most often the backup is older than the store's history.
	reason := m.cause + ", and " + status.Convert(err).Message() + "; import a later export, or seek with a snapshot"
	_, err = c.modify(ctx, e.sub.Name, func(sub *Subscription, head *catalogv1.Head) error {
		if sub.Epoch >= ts {
			return nil
		}
		if !head.Lost {
			head.Lost, head.Failure = true, reason
		}
		if ts != c.meta.RestoredTs {
			head.OvertakenTs = ts
		}
		return nil
	})
	if status.Code(err) == codes.NotFound {
		return nil
	}
	return err
}

func (c *Catalog) importOverItself(ctx context.Context, e entry, before uint64, hold *sharedHold, ask inquiry) error {
	in, err := parseExported(e.export())
	if err != nil {
		return err
	}
	in.head.RestoredEpoch, in.mendsBefore, in.sharedHold = e.sub.epochOr(e.sub.head.RestoredEpoch), before, hold
	if present, err := c.findImported(ctx, in); present != nil || in.replaces == nil {
		return err // Another puller was first, or it has been deleted.
	}
	return c.restore(ctx, []*imported{in}, uncounted, ask)
}

// uncounted is for scans that nobody has asked for. They only lack a forecast.
func uncounted(context.Context, keys.Set) (admission.Census, error) { return admission.Census{}, nil }

// isUnmended reports whether sub is still as a backup of etcd, or an etcd that was left, had it. Nobody knows what it followed, or numbered, after that.
func (c *Catalog) isUnmended(sub *Subscription) bool {
	return sub.Epoch < max(c.meta.RestoredTs, sub.head.OvertakenTs)
}

// stateEpoch returns when s was last given its keys and parts, as far as an export can be later. An import only passes those on.
func (s *Subscription) stateEpoch() uint64 {
	return s.epochOr(cmp.Or(s.head.RestoredEpoch, s.head.ExportedEpoch))
}

// epochOr returns s's epoch, or beforeImport if that is known and the epoch is an import's.
func (s *Subscription) epochOr(beforeImport uint64) uint64 {
	if beforeImport != 0 && s.head.ImportTs == s.Epoch {
		return beforeImport
	}
	return s.Epoch
}
