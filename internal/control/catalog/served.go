package catalog

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
)

// A subscription may go on in another catalog, by an import or a create, and then in the first again. Its copy has a later epoch by then.
// So the witnesses also hear which copies each catalog has served. That concerns no other subscription, and no puller need stop for it.

// The copies are spread over several notes, so that news of one is a small write. A full note forgets its oldest.
const (
	servedNotes   = 256
	copiesPerNote = 64
)

// served has an epoch for each copy.
type served map[uint64]uint64

// copyOf stands for the copy that a subscription fills, in whichever catalog.
func copyOf(name string, head *catalogv1.Head) uint64 {
	if head.Spec.Sink != "" {
		name += "\x00" + head.SinkIdentity.GetPlace()
	}
	sum := sha256.Sum256([]byte(name))
	return binary.BigEndian.Uint64(sum[:])
}

// servedEpoch returns an epoch that s's copy may have been given, or 0.
func (s *Subscription) servedEpoch() uint64 {
	switch {
	case s.Paused || s.Lost:
		return 0
	case s.head.Spec.Sink != "" && s.SinkIdentity() == nil:
		return 0
	case s.head.Spec.Sink != "":
		return s.Epoch
	case s.head.RestoredEpoch != 0:
		return 0
	}
	// Consumers are known by the name alone, which two clusters may both have in use. If mends or seeks counted, those would refill by turns for ever.
	return max(s.ID, s.head.ImportTs)
}

func (s served) add(id, epoch uint64) (news bool) {
	if news = epoch > s[id]; news {
		s[id] = epoch
	}
	return news
}

// readServed returns what a witness has heard of this catalog, or else of all others.
func (c *Catalog) readServed(ctx context.Context, witness Witness, own bool, into served) {
	for _, seen := range c.readNotes(ctx, witness) {
		if note := seen.Served; note.GetClusterId() == c.store.ClusterID() && own == (note.CatalogId == c.meta.CatalogId) {
			for id, epoch := range note.Epochs {
				into.add(id, epoch)
			}
		}
	}
}

func (c *Catalog) readServedElsewhere(ctx context.Context) served {
	elsewhere := served{}
	for _, witness := range c.witnesses {
		c.readServed(ctx, witness, false, elsewhere)
	}
	return elsewhere
}

func (c *Catalog) mendOvertaken(ctx context.Context, e entry, elsewhere served) error {
	if len(elsewhere) == 0 {
		return nil
	}
	epoch := elsewhere[copyOf(e.sub.Name, e.sub.head)]
	if epoch <= max(e.sub.Epoch, e.sub.head.OvertakenTs) {
		return nil
	}
	if e.sub.head.Spec.Sink == "" && slices.ContainsFunc(e.progress, func(p PartProgress) bool { return p.advanceTS > epoch }) {
		return nil // Its consumers have stayed here, so those elsewhere are others.
	}
	c.logger.Warn("a subscription has gone on in another cluster, so its copy gets its rows again", "subscription", e.sub.Name)
	return c.mendOlder(ctx, e, epoch, "it has gone on in another cluster")
}

// mendBeforeResume is for a subscription that has run elsewhere while it was paused here.
func (c *Catalog) mendBeforeResume(ctx context.Context, name string) error {
	e, err := c.refreshEntry(ctx, name)
	if err != nil || !e.sub.Paused {
		return err
	}
	return c.mendOvertaken(ctx, e, c.readServedElsewhere(ctx))
}

// keepTellingOfCopies runs until ctx ends. The witness's own notes keep the copies of deleted subscriptions.
func (c *Catalog) keepTellingOfCopies(ctx context.Context, witness Witness) {
	var (
		notes  [servedNotes]served
		untold = map[uint64]bool{}
		looked int64
	)
	for i := range notes {
		notes[i] = served{}
	}
	told := served{}
	c.readServed(ctx, witness, true, told)
	for id, epoch := range told {
		notes[id%servedNotes].add(id, epoch)
	}
	for ; ctx.Err() == nil; wait.Sleep(ctx, testifyEvery) {
		if complete := c.Revision(); c.LatestHead() > looked {
			for _, sub := range c.All() {
				if sub.revision <= looked {
					continue
				}
				if id := copyOf(sub.Name, sub.head); notes[id%servedNotes].add(id, sub.servedEpoch()) {
					untold[id%servedNotes] = true
				}
			}
			looked = complete
		}
		for i := range untold {
			notes[i].forgetOldest()
			note := &catalogv1.Served{ClusterId: c.store.ClusterID(), CatalogId: c.meta.CatalogId, Epochs: notes[i]}
			if putNote(ctx, witness, fmt.Sprintf("%d-%02x", c.meta.CatalogId, i), &catalogv1.Testimony{Served: note}) != nil {
				wait.Sleep(ctx, probeInterval)
				break
			}
			delete(untold, i)
		}
	}
}

func (s served) forgetOldest() {
	ids := slices.SortedFunc(maps.Keys(s), func(a, b uint64) int { return cmp.Compare(s[b], s[a]) })
	for _, id := range ids[min(len(ids), copiesPerNote):] {
		delete(s, id)
	}
}
