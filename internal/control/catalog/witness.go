package catalog

import (
	"context"
	"fmt"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
)

// An etcd that was lost, or put back as it once was, cannot say so itself. So each puller leaves a testimony of what it
// has seen in places outside etcd. A testimony only ever understates: one that is old, lost or damaged raises no alarm.

// testifyEvery is the least time between two testimonies of a puller.
const testifyEvery = 200 * time.Millisecond

// Witness keeps a few small notes outside the catalog's etcd.
type Witness interface {
	// Notes returns them all.
	Notes(ctx context.Context) ([][]byte, error)
	// PutNote adds or replaces one.
	PutNote(ctx context.Context, name string, note []byte) error
}

// testimonies must be read before the records that they are compared with.
type testimonies []*catalogv1.Testimony

// readTestimonies returns those about this store.
func (c *Catalog) readTestimonies(ctx context.Context) (testimonies, error) {
	notes, err := c.readNotes(ctx, c.witnesses...)
	return slices.DeleteFunc(notes, func(seen *catalogv1.Testimony) bool { return seen.Meta.GetClusterId() != c.store.ClusterID() }), err
}

// readNotes fails while the store's own notes are out of reach, since only they know of other clusters. It does
// without any that may never be readable: a puller must start with a bad disk too.
func (c *Catalog) readNotes(ctx context.Context, witnesses ...Witness) (all []*catalogv1.Testimony, _ error) {
	for _, witness := range witnesses {
		limited, cancel := context.WithTimeout(ctx, callTimeout)
		notes, err := witness.Notes(limited)
		cancel()
		passing := slices.Contains([]codes.Code{codes.Unavailable, codes.DeadlineExceeded, codes.Canceled, codes.Unknown}, status.Code(err))
		if passing && c.isStore(witness) {
			return nil, Unreachable(ctx, Placement, err)
		}
		if err != nil {
			c.logger.Warn("cannot read what was last seen of etcd", "error", err)
		}
		for _, note := range notes {
			if seen := new(catalogv1.Testimony); proto.Unmarshal(note, seen) == nil {
				all = append(all, seen)
			}
		}
	}
	return all, nil
}

func (c *Catalog) isStore(witness Witness) bool { return any(witness) == any(c.store) }

// mayBeOf reports whether seen tells of the catalog that has meta, of which an earlier release's backup has no id.
func mayBeOf(seen *catalogv1.Testimony, meta *catalogv1.Meta) bool {
	return seen.Meta.CatalogId == meta.CatalogId || meta.CatalogId == 0 && seen.Meta.Adopted
}

// areAheadOf reports whether the catalog was once seen in a later state than it has.
func (heard testimonies) areAheadOf(present *catalogv1.Testimony) bool {
	meta := present.Meta
	return slices.ContainsFunc(heard, func(seen *catalogv1.Testimony) bool {
		// An operator may have deleted the record of the hold, which the keeper then writes again.
		later := seen.HeadRevision > present.HeadRevision || seen.HoldRevision > present.HoldRevision && present.HoldRevision != 0
		// Revisions from either side of a restore cannot be compared.
		return mayBeOf(seen, meta) && (seen.Meta.RestoredTs > meta.RestoredTs || seen.Meta.RestoredTs == meta.RestoredTs && later)
	})
}

// tellOfCatalogBesides reports whether another catalog than that one has had subscriptions.
func (heard testimonies) tellOfCatalogBesides(id uint64) bool {
	return slices.ContainsFunc(heard, func(seen *catalogv1.Testimony) bool { return seen.Meta.CatalogId != id })
}

// lastRefillOf returns when a restore, or an import into some catalog other than own, last sent the rows of a catalog's subscriptions again.
func (heard testimonies) lastRefillOf(id, own uint64) (ts uint64) {
	for _, seen := range heard {
		if seen.Meta.CatalogId == id {
			ts = max(ts, seen.Meta.RestoredTs)
		} else if seen.Meta.ImportedFrom == id && seen.Meta.CatalogId != own {
			ts = max(ts, seen.Meta.RefilledTs)
		}
	}
	return ts
}

// noteImport lets the witnesses hear of the refills that another catalog's subscriptions have begun here.
func (c *Catalog) noteImport(ctx context.Context, from uint64, restored []*imported) error {
	if from == 0 || from == c.meta.CatalogId || len(restored) == 0 {
		return nil
	}
	for {
		found, err := c.sight(ctx)
		if err != nil || found.Meta == nil {
			return err
		}
		meta := found.Meta
		meta.ImportedFrom = from
		for _, in := range restored {
			if in.needsRefill() {
				meta.RefilledTs = max(meta.RefilledTs, in.result.Epoch)
			}
		}
		if resp, err := c.commit(ctx, conditions(revisionIs(metaKey, found.metaRevision)), putOp(metaKey, meta)); err != nil || resp.Succeeded {
			return err
		}
	}
}

// holdsOf returns the holds that a catalog was last seen to have.
func (heard testimonies) holdsOf(meta *catalogv1.Meta) (holds []uint64) {
	for _, seen := range heard {
		if mayBeOf(seen, meta) {
			holds = slices.Concat(holds, seen.Holds, holdsOfRestores(seen.Meta))
		}
	}
	return holds
}

// sighting is the catalog as of one revision of etcd. Its Meta is nil, and metaRevision 0, if there is no catalog.
type sighting struct {
	*catalogv1.Testimony
	revision, metaRevision int64
	heldTS                 uint64
}

func (c *Catalog) sight(ctx context.Context) (sighting, error) {
	resp, err := c.commit(ctx, nil, clientv3.OpGet(metaKey), clientv3.OpGet(latestHeadKey), clientv3.OpGet(holdKey))
	if err != nil {
		return sighting{}, err
	}
	seen := sighting{Testimony: new(catalogv1.Testimony), revision: resp.Header.Revision}
	for _, kv := range resp.Responses[1].GetResponseRange().Kvs {
		seen.HeadRevision = kv.ModRevision
	}
	for _, kv := range resp.Responses[2].GetResponseRange().Kvs {
		hold := decodeHold(kv.Value)
		seen.Holds, seen.HoldRevision, seen.heldTS = termsOf(hold), kv.ModRevision, hold.Ts
	}
	for _, kv := range resp.Responses[0].GetResponseRange().Kvs {
		seen.Meta, err = c.parseMeta(kv.Value)
		seen.metaRevision = kv.ModRevision
	}
	return seen, err
}

// keepWitnessing tells the witnesses what becomes of the catalog, until ctx ends or the catalog goes back.
func (c *Catalog) keepWitnessing(ctx context.Context) {
	var (
		last   = c.opened
		told   = make([]*catalogv1.Testimony, len(c.witnesses))
		looked time.Time
	)
	for ; ctx.Err() == nil; wait.Sleep(ctx, testifyEvery) {
		_, holdRevision := c.placedHold()
		if c.LatestHead() <= last.HeadRevision && holdRevision <= last.HoldRevision && time.Since(looked) < probeInterval {
			continue
		}
		looked = time.Now()
		switch present, err := c.sight(ctx); {
		case err != nil || present.Meta == nil: // getCurrent reports an etcd that was wiped.
		case (testimonies{last}).areAheadOf(present.Testimony):
			c.stopIfRestored(ctx, last)
		case c.recheckMeta(marshal(present.Meta)) == nil:
			last = present.Testimony
		}
		c.testify(ctx, last, told)
	}
}

// testify gives seen to each witness that was told something else. One that fails is tried again at the next look.
func (c *Catalog) testify(ctx context.Context, seen *catalogv1.Testimony, told []*catalogv1.Testimony) {
	if seen.HeadRevision == 0 {
		return // It has filled no copy.
	}
	for i, witness := range c.witnesses {
		if !proto.Equal(told[i], seen) && putNote(ctx, witness, fmt.Sprint(seen.Meta.CatalogId), seen) == nil {
			told[i] = seen
		}
	}
}

func putNote(ctx context.Context, witness Witness, name string, seen *catalogv1.Testimony) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return witness.PutNote(ctx, name, marshal(seen))
}
