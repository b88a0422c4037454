package catalog

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"sync"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
)

// A subscription may go on in another catalog, by an import or a create, and then in the first again. Its copy has a later epoch by then.
// So the witnesses also hear which copies each catalog has served. That concerns no other subscription, and no puller need stop for it.

// The copies are spread over several notes, so that news of one is a small write. A full note forgets its oldest.
const (
	servedNotes   = 256
	copiesPerNote = 128 // A consumer's copy takes two.
)

// served has a time for each copy, at which it was in use. That is no earlier than any epoch that it was given.
type served map[uint64]uint64

// copyOf stands for the copy that a subscription fills, in whichever catalog.
func copyOf(name string, head *catalogv1.Head) uint64 {
	if head.Spec.Sink != "" {
		name += "\x00" + cmp.Or(head.SinkIdentity.GetPlace(), head.Spec.Sink) // A table has no identity here.
	}
	return hashOf(name)
}

func hashOf(name string) uint64 {
	sum := sha256.Sum256([]byte(name))
	return binary.BigEndian.Uint64(sum[:])
}

// servedSince returns a time from which s's copy may have been in use here, or 0.
func (s *Subscription) servedSince() uint64 {
	switch isSink := s.head.Spec.Sink != ""; {
	case s.Lost:
		return 0
	case !isSink && s.HasHadConsumer():
		return max(s.Epoch, s.head.ResumedTs) + 1 // It may have waited for the resume. Whoever tells of it looks at the clock.
	case s.Paused, isSink && s.SinkIdentity() == nil && !KeepsPositions(s.head.Spec.Sink):
		return 0
	case !isSink && s.head.RestoredEpoch != 0 && s.head.ImportTs == s.Epoch:
		return 0 // Two idle clusters would otherwise mend by turns.
	}
	return s.Epoch
}

func (s served) add(id, epoch uint64) (news bool) {
	if news = epoch > s[id]; news {
		s[id] = epoch
	}
	return news
}

// readServed returns what those witnesses have heard of this catalog, or else of all others.
func (c *Catalog) readServed(ctx context.Context, own bool, witnesses ...Witness) (served, error) {
	notes, err := c.readNotes(ctx, witnesses...)
	return c.servedIn(notes, own), err
}

func (c *Catalog) servedIn(notes []*catalogv1.Testimony, own bool) served {
	all := served{}
	for _, seen := range notes {
		if note := seen.Served; note.GetClusterId() == c.store.ClusterID() && own == (note.CatalogId == c.meta.CatalogId) {
			for id, epoch := range note.Epochs {
				all.add(id, epoch)
			}
		}
	}
	return all
}

func (c *Catalog) readServedElsewhere(ctx context.Context) (served, error) {
	return c.readServed(ctx, false, c.witnesses...)
}

// overtaken returns the mends of those that have gone on in another catalog.
func (c *Catalog) overtaken(elsewhere served, entries ...entry) (mends []mend) {
	if len(elsewhere) == 0 {
		return nil
	}
	for _, e := range entries {
		mends = append(mends, c.overtakenAt(e, elsewhere[copyOf(e.sub.Name, e.sub.head)], e.readTS())...)
	}
	return mends
}

// overtakenAt returns e's mend, if it needs one for its copy's use in another catalog at that time.
func (c *Catalog) overtakenAt(e entry, used, readTS uint64) []mend {
	// A change or a seek raises the epoch too, but does not undo what the other cluster has done to the copy.
	sub := e.sub
	if used <= max(sub.ID, sub.head.ImportTs, sub.head.OvertakenTs) {
		return nil
	}
	if sub.head.Spec.Sink == "" && readTS > used {
		return nil // Its consumers have read on here since those elsewhere came, so those are others. One that only waits here may be the same.
	}
	c.logger.Warn("a subscription has gone on in another cluster, so its copy gets its rows again", "subscription", sub.Name)
	return []mend{{e, max(used, sub.Epoch+1), "it has gone on in another cluster"}}
}

// readTS returns the furthest position that is later than the epoch, or 0.
func (e entry) readTS() (ts uint64) {
	for _, p := range e.progress {
		if p.TS > e.sub.Epoch {
			ts = max(ts, p.TS)
		}
	}
	return ts
}

// mendBeforeResume is for a subscription that has run elsewhere while it was paused here.
func (c *Catalog) mendBeforeResume(ctx context.Context, name string) error {
	e, err := c.refreshEntry(ctx, name)
	if err != nil || !e.sub.Paused {
		return err
	}
	elsewhere, err := c.readServedElsewhere(ctx)
	if err != nil {
		return err
	}
	return c.mendAll(ctx, c.overtaken(elsewhere, e))
}

// servedBook is all that a catalog has served, and which of its notes a witness has yet to be given.
type servedBook struct {
	notes [servedNotes]served
	// running lists, in order, the copies of each note to which a sink delivers.
	running [servedNotes][]uint64
	// imported has those of the copies whose subscriptions came by an import.
	imported map[uint64]bool
	// delivered has the keys of those copies of each note that a sink of another name may share.
	delivered [servedNotes]map[uint64]*catalogv1.Delivered
	untold    map[uint64]bool
	reached   reaches
	// watched has, by id, the running sinks among those, and the subscriptions whose reach is behind its epoch.
	watched map[uint64]watchedReach
}

// readBook takes every witness's word, so that one with an empty disk gives no consumer's coming a later time.
func (c *Catalog) readBook(ctx context.Context, witness Witness) (*servedBook, error) {
	all, err := c.readNotes(ctx, c.witnesses...)
	if err != nil {
		return nil, err
	}
	notes, err := c.readNotes(ctx, witness)
	known, told := c.servedIn(all, true), c.servedIn(notes, true)
	book := &servedBook{imported: map[uint64]bool{}, untold: map[uint64]bool{}, reached: reaches{}, watched: map[uint64]watchedReach{}}
	for i := range book.notes {
		book.notes[i], book.delivered[i] = served{}, map[uint64]*catalogv1.Delivered{}
	}
	for _, seen := range all {
		if note := seen.Served; note != nil && note.CatalogId == c.meta.CatalogId {
			book.reached.add(note)
			for id, delivered := range note.Delivered {
				if note.Epochs[id] == known[id] {
					book.delivered[id%servedNotes][id] = delivered
				}
			}
		}
	}
	for _, seen := range notes {
		if running := seen.Served.GetRunning(); len(running) > 0 && seen.Served.CatalogId == c.meta.CatalogId {
			book.running[running[0]%servedNotes] = running
		}
	}
	for id, used := range known {
		if book.notes[id%servedNotes][id] = used; told[id] < used {
			book.untold[id%servedNotes] = true
		}
	}
	return book, err
}

// enterInBook adds the subscriptions that were written after a revision.
func (c *Catalog) enterInBook(ctx context.Context, book *servedBook, after int64) error {
	subs, now := c.All(), sync.OnceValues(func() (uint64, error) { return c.Now(ctx) })
	book.listRunning(subs)
	for _, sub := range subs {
		if sub.revision <= after {
			continue
		}
		book.enterReach(c.entry(sub.Name))
		id, used := copyOf(sub.Name, sub.head), sub.servedSince()
		note := book.notes[id%servedNotes]
		switch {
		case used <= sub.Epoch || used <= note[id]:
		case sub.Paused && after == 0: // It was left so before this puller started, perhaps long before.
			for _, p := range c.Progress(sub) {
				used = max(used, p.advanceTS)
			}
		default:
			var err error
			if used, err = now(); err != nil {
				return err
			}
		}
		if note.add(id, used) {
			book.untold[id%servedNotes], book.delivered[id%servedNotes][id] = true, sub.delivered()
		}
		book.enterConsumers(sub, note[id])
		book.enterMend(sub)
		book.markImported(sub)
	}
	return nil
}

func (b *servedBook) markImported(sub *Subscription) {
	if sub.ImportTS() == 0 {
		return
	}
	for _, id := range []uint64{copyOf(sub.Name, sub.head), consumersOf(sub)} {
		if b.notes[id%servedNotes][id] != 0 {
			b.imported[id] = true
		}
	}
}

// mendOf stands, among the copies, for the last mend of a subscription.
func mendOf(name string, id uint64) uint64 { return hashOf(fmt.Sprintf("%s\x00mend\x00%d", name, id)) }

// enterMend tells of a refill that no operator has asked for, and that one who calls an export current may not know of.
func (b *servedBook) enterMend(sub *Subscription) {
	if sub.head.RestoredEpoch == 0 || !sub.WantsRows() || !mayTakeTheWord(sub.head.Spec.Sink) {
		return
	}
	if id := mendOf(sub.Name, sub.ID); b.notes[id%servedNotes].add(id, sub.ImportTS()) {
		b.untold[id%servedNotes] = true
	}
}

func (b *servedBook) listRunning(subs []*Subscription) {
	var running [servedNotes][]uint64
	for _, sub := range subs {
		if sub.runsSink() {
			id := copyOf(sub.Name, sub.head)
			running[id%servedNotes] = append(running[id%servedNotes], id)
		}
	}
	for i, ids := range running {
		if slices.Sort(ids); !slices.Equal(ids, b.running[i]) {
			b.running[i], b.untold[uint64(i)] = ids, true
		}
	}
}

// keepTellingOfCopies runs until ctx ends. The witnesses' own notes keep the copies of deleted subscriptions.
func (c *Catalog) keepTellingOfCopies(ctx context.Context, witness Witness) {
	book, err := c.readBook(ctx, witness)
	for err != nil && wait.Sleep(ctx, probeInterval) {
		book, err = c.readBook(ctx, witness)
	}
	var (
		looked int64
		seen   <-chan struct{} // A delete writes no head, but replaces this.
	)
	for ; ctx.Err() == nil; wait.Sleep(ctx, testifyEvery) {
		complete, changed := c.Revision(), c.Changed()
		if (c.LatestHead() > looked || changed != seen) && c.enterInBook(ctx, book, looked) == nil {
			looked, seen = complete, changed
		}
		book.renewReaches(c.entry)
		for i := range book.untold {
			book.forgetOldest(i)
			note := &catalogv1.Served{ClusterId: c.store.ClusterID(), CatalogId: c.meta.CatalogId, Epochs: book.notes[i], Running: book.running[i]}
			maps.DeleteFunc(book.delivered[i], func(id uint64, keys *catalogv1.Delivered) bool { return keys == nil || note.Epochs[id] == 0 })
			note.Reached, note.Delivered = book.reached.forNote(i), book.delivered[i]
			if putNote(ctx, witness, fmt.Sprintf("%d-%02x", c.meta.CatalogId, i), &catalogv1.Testimony{Served: note}) != nil {
				wait.Sleep(ctx, probeInterval)
				break
			}
			delete(book.untold, i)
		}
		if len(book.untold) == 0 && c.isStore(witness) {
			c.toldThrough.Store(max(looked, 1))
		}
	}
}

// awaitTold lets a resume in another cluster follow a pause here at once.
func (c *Catalog) awaitTold(ctx context.Context, revision int64) {
	ctx, cancel := context.WithTimeout(ctx, c.pausePatience)
	defer cancel()
	for told := c.toldThrough.Load(); told != 0 && told < revision && wait.Sleep(ctx, watchPoll); {
		told = c.toldThrough.Load()
	}
}

// forgetOldest forgets imported copies last, since those are the likeliest to go back.
func (b *servedBook) forgetOldest(i uint64) {
	note := b.notes[i]
	ids := slices.SortedFunc(maps.Keys(note), func(x, y uint64) int {
		switch {
		case b.imported[x] == b.imported[y]:
			return cmp.Compare(note[y], note[x])
		case b.imported[x]:
			return -1
		}
		return 1
	})
	for _, id := range ids[min(len(ids), copiesPerNote):] {
		delete(note, id)
		delete(b.imported, id)
	}
}
