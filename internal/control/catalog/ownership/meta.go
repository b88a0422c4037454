package ownership

import (
	"cmp"
	"context"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/fail"
)

// sighting is the catalog as of one revision of etcd. Its meta is nil if there is no catalog.
type sighting struct {
	meta *catalogv1.Meta
	hold *catalogv1.Hold
	beat string

	metaRevision, headRevision, holdRevision, beatRevision int64
}

func (o *Owner) sight(ctx context.Context) (sighting, error) {
	resp, err := o.etcd.Txn(ctx, nil, clientv3.OpGet(backend.MetaKey), clientv3.OpGet(backend.LatestHeadKey), clientv3.OpGet(backend.HoldKey), clientv3.OpGet(backend.BeatKey))
	if err != nil {
		return sighting{}, err
	}
	meta, hold, beat := backend.FirstKV(resp, 0), backend.FirstKV(resp, 2), backend.FirstKV(resp, 3)
	found := sighting{nil, backend.DecodeHold(hold.Value), string(beat.Value), meta.ModRevision, backend.FirstKV(resp, 1).ModRevision, hold.ModRevision, beat.ModRevision}
	if meta.ModRevision != 0 {
		if found.meta, err = o.parseMeta(meta.Value); o.meta != nil {
			err = o.CheckMeta(meta.Value)
		}
	}
	return found, err
}

// isBehind needs a mirror that was read before the catalog.
func (found sighting) isBehind(reg *registry) bool {
	beat := reg.catalog(found.meta.GetCatalogId()).GetStamp()
	return beat != 0 && found.beat < backend.Sortable(beat)
}

func (o *Owner) sightUnrestored(ctx context.Context) (sighting, error) {
	found, err := o.sight(ctx)
	switch {
	case err != nil:
	case found.meta == nil:
		err = fail.Unavailable(EmptiedMessage)
	case found.isBehind(o.registry) || o.registry.pulse.heads > found.headRevision:
		err = o.StopForRestore()
	}
	return found, err
}

// EmptiedMessage is for an etcd that answers, and has no catalog.
const EmptiedMessage = "etcd has lost the subscriptions: restore it, or restart the pullers and import an export"

// ErrReopen ends Run in a process that has just started, and learns from its wait for peers that etcd was restored. It should open the catalog again.
var ErrReopen = fail.Refused("a roll call has shown that " + RestoredMessage)

// errRestored asks nobody to restart a process that was only waiting for a peer to tell.
func (o *Owner) errRestored() error {
	if peers := o.wait.Load(); peers.isOpen() && peers.memory != memoryCurrent {
		return ErrReopen
	}
	return fail.Refused(RestoredMessage)
}

// StopForRestore ends Run. The cache is ahead of etcd, so none of its conditional writes could succeed again.
func (o *Owner) StopForRestore() error {
	o.giveUp(o.errRestored())
	return fail.Unavailable(RestoredMessage)
}

// bind makes a catalog for the store, or checks the one that there is. One that was restored becomes another, with an id of its own.
func (o *Owner) bind(ctx context.Context, notes earlierNotes) error {
	if own := o.registry.get(PullersDir + o.config.Self); own.isLive() && !o.registry.hasLapsed(own) {
		o.formerCatalog = own.CatalogId
	}
	found, err := o.sight(ctx)
	if err == nil && found.beat == "" {
		notes, err = o.readEarlierNotes(ctx, notes)
	}
	for err == nil && o.meta == nil {
		if found, err = o.sight(ctx); err == nil {
			o.meta, err = o.renewMeta(ctx, found, found.isBehind(o.registry) || found.beat == "" && notes.areAheadOf(found))
		}
	}
	if err == nil && found.beat == "" {
		err = o.adoptNotes(ctx, notes)
	}
	return err
}

// renewMeta returns nil if another puller was first.
func (o *Owner) renewMeta(ctx context.Context, found sighting, isRestored bool) (_ *catalogv1.Meta, err error) {
	next := proto.CloneOf(cmp.Or(found.meta, &catalogv1.Meta{ClusterId: o.pd.Store.ClusterID()}))
	if found.meta != nil && next.FormatVersion <= 3 {
		next.FormerDefaultsUntilTs = o.registry.now
	}
	next.FormatVersion, next.CatalogId = max(next.FormatVersion, backend.ReleasedFormat), cmp.Or(next.CatalogId, o.registry.now)
	if next.FormatVersion < backend.FormatVersion && o.checkUpgraded(ctx) == nil {
		next.FormatVersion = backend.FormatVersion
	}
	var ops []clientv3.Op
	if isRestored {
		o.config.Logger.Warn("etcd was restored from a backup; the subscriptions that have changed since are held")
		next.FormerIds, next.HoldsBeforeRestore = append(next.FormerIds, next.CatalogId), append(backend.TermsOf(found.hold), holdsOfRestores(next)...)
		if next.RestoredTs, err = o.holdAllHistory(ctx); err != nil {
			return nil, err
		}
		next.CatalogId = next.RestoredTs
		ops = append(ops, backend.PutOp(backend.HoldKey, &catalogv1.Hold{Sole: found.hold.Sole})) // The backup's hold may be the original's still.
	} else if proto.Equal(next, found.meta) {
		return next, nil
	}
	resp, err := o.etcd.Txn(ctx, backend.Conditions(backend.RevisionIs(backend.MetaKey, found.metaRevision)), append(ops, backend.PutOp(backend.MetaKey, next))...)
	if err == nil && resp.Succeeded {
		return next, nil
	}
	if err == nil && isRestored {
		o.pd.TryRelease(ctx, next.RestoredTs) // Each try places a hold of its own.
	}
	return nil, err
}

// parseMeta fails unless this puller may use the catalog.
func (o *Owner) parseMeta(value []byte) (*catalogv1.Meta, error) {
	meta := new(catalogv1.Meta)
	switch {
	case proto.Unmarshal(value, meta) != nil:
		return nil, backend.Damaged(backend.MetaKey)
	case meta.FormatVersion > backend.FormatVersion:
		return nil, fail.Refused("the catalog in etcd has format %d and this fairfeed reads format %d: upgrade this puller", meta.FormatVersion, backend.FormatVersion)
	case meta.ClusterId != o.pd.Store.ClusterID():
		return nil, fail.Refused("the catalog in etcd belongs to cluster id %d, but this store has cluster id %d; check --pd and --etcd",
			meta.ClusterId, o.pd.Store.ClusterID())
	}
	return meta, nil
}

// CheckMeta ends Run if the catalog is no longer one that this puller may use. Its callers should try another.
func (o *Owner) CheckMeta(value []byte) error {
	meta, err := o.parseMeta(value)
	if err == nil && (meta.RestoredTs != o.meta.RestoredTs || meta.CatalogId != o.meta.CatalogId) {
		err = o.errRestored()
	}
	if err == nil {
		return nil
	}
	o.giveUp(err)
	return fail.Unavailable("this puller is stopping: %s", status.Convert(err).Message())
}

// RequireFormat must precede a write that the last release would misread. It raises the catalog's format, which
// stops every process of that release. So it fails with UNAVAILABLE while such a puller still serves.
func (o *Owner) RequireFormat(ctx context.Context) error {
	for !o.raised.Load() {
		found, err := o.sightUnrestored(ctx)
		if err != nil {
			return err
		}
		if found.meta.FormatVersion == backend.FormatVersion {
			o.raised.Store(true)
			break
		}
		if err := o.checkUpgraded(ctx); err != nil {
			return err
		}
		if _, err := o.renewMeta(ctx, found, false); err != nil {
			return err
		}
	}
	return nil
}

func (o *Owner) checkUpgraded(ctx context.Context) error {
	if o.config.OlderPullers == nil {
		return nil
	}
	switch older, err := o.config.OlderPullers(ctx); {
	case err != nil:
		return fail.Unavailable("cannot tell whether every puller is upgraded: %v", err)
	case len(older) > 0:
		return fail.Unavailable("this waits for the upgrade of %s", strings.Join(older, ", "))
	}
	return nil
}

// holdsOfRestores returns the holds that a catalog's restores have placed or left behind.
func holdsOfRestores(meta *catalogv1.Meta) []uint64 {
	if meta.RestoredTs == 0 {
		return nil
	}
	return append(slices.Clone(meta.HoldsBeforeRestore), meta.RestoredTs)
}

// holdAllHistory keeps what a later export needs, of which the backup knows nothing. It returns the time, which names the hold.
func (o *Owner) holdAllHistory(ctx context.Context) (now uint64, err error) {
	if now, err = o.pd.Now(ctx); err != nil {
		return 0, err
	}
	ts, err := o.pd.Safepoint(ctx)
	for err == nil {
		var lowest uint64
		if lowest, err = o.pd.Holds.Place(ctx, now, ts, o.pd.Holds.TTL()); lowest <= ts {
			break
		}
		ts = lowest
	}
	return now, err
}

// FirstID returns the id that a catalog had before any restore.
func FirstID(meta *catalogv1.Meta) uint64 {
	return slices.Concat(meta.GetFormerIds(), []uint64{meta.GetCatalogId()})[0]
}
