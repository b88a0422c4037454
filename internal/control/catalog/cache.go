package catalog

import (
	"maps"
	"slices"
	"sync"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
)

// cache mirrors live/. The watch, linearizable reads and this puller's own
// writes all feed it, in any order; revisions keep it from going backward.
type cache struct {
	mu sync.RWMutex
	// Every update at or below complete has been applied.
	complete int64
	// latestHead is the highest revision of any head.
	latestHead int64
	// lostHead is the highest of any that may have gone with its subscription, seen or not.
	lostHead int64
	// formerCatalog, unless 0, was listed as running at this address when this one was opened. It never changes.
	formerCatalog uint64
	entries       map[string]*entry
	// deleted holds the revisions, above complete, at which names were seen to be absent.
	deleted map[string]int64

	scanCap          int
	settingsRevision int64
	changed          chan struct{}

	hold         *catalogv1.Hold
	holdRevision int64

	// budget is charged for every puller's writes, as the cache learns of them.
	budget *writeBudget

	// keyBytes sums over entries, so that admitting one subscription does not visit them all.
	keyBytes, parts int
	heldBytes       int64
}

type entry struct {
	sub *Subscription
	// progress is replaced, never modified, so it may be shared.
	progress Progress
	share    *share
}

// update is one record's state at a revision. At most one of its cases is set.
type update struct {
	revision int64
	name     string

	settings *catalogv1.Settings
	hold     *catalogv1.Hold
	sub      *Subscription
	absent   bool
	// marksHead says that the latest head has this revision.
	marksHead bool
	progress  *catalogv1.Progress
	part      int
}

func newCache() *cache {
	return &cache{
		entries: map[string]*entry{},
		deleted: map[string]int64{},
		changed: make(chan struct{}),
		hold:    &catalogv1.Hold{},
		budget:  newWriteBudget(),
	}
}

// All returns every cached subscription, in no order.
func (c *cache) All() []*Subscription {
	return each(c.snapshot(), func(e entry) *Subscription { return e.sub })
}

// ScanCap returns the cluster's scan cap, or 0 if it is unset.
func (c *cache) ScanCap() int {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.scanCap
}

// placedHold returns the record of the cluster's GC hold, which must not be modified, and its revision.
func (c *cache) placedHold() (*catalogv1.Hold, int64) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.hold, c.holdRevision
}

// Changed is closed when a subscription is next created, changed in place or deleted, or the scan
// cap changes. Take it before reading what it guards.
func (c *cache) Changed() <-chan struct{} {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.changed
}

// Progress returns the cached positions of sub's parts: their starting ones if
// sub's generation is over. The caller must not modify the result.
func (c *cache) Progress(sub *Subscription) Progress {
	if e := c.entry(sub.Name); e.sub != nil && e.sub.sameAcceptance(sub) {
		return e.progress
	}
	return startOf(sub)
}

// entry returns a copy of name's entry, whose sub is nil if there is none.
func (c *cache) entry(name string) entry {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if e := c.entries[name]; e != nil {
		return *e
	}
	return entry{}
}

// snapshot returns a copy of every entry, in no order.
func (c *cache) snapshot() []entry {
	c.mu.RLock()
	defer c.mu.RUnlock()
	all := make([]entry, 0, len(c.entries))
	for _, e := range c.entries {
		all = append(all, *e)
	}
	return all
}

// Cached returns the cached subscription, or nil.
func (c *cache) Cached(name string) *Subscription { return c.entry(name).sub }

// Revision returns the revision of etcd up to which the cache has missed nothing.
func (c *cache) Revision() int64 {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.complete
}

// apply makes updates visible together.
func (c *cache) apply(updates ...update) { c.advance(0, updates) }

// advance applies updates, which complete the cache up to revision.
func (c *cache) advance(revision int64, updates []update) {
	c.mu.Lock()
	defer c.mu.Unlock()
	headBytes, positionBytes := c.advanceLocked(revision, updates)
	c.budget.heads.charge(headBytes)
	c.budget.positions.charge(positionBytes)
}

// replace is advance for updates that list every record at revision.
func (c *cache) replace(revision int64, updates []update) {
	present := make(map[string]bool, len(updates))
	var latestHead int64
	for _, u := range updates {
		if present[u.name] = true; u.marksHead {
			latestHead = u.revision
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if latestHead > c.complete {
		c.lostHead = max(c.lostHead, latestHead)
	}
	for name := range c.entries {
		if !present[name] {
			updates = append(updates, update{revision: revision, name: name, absent: true})
		}
	}
	c.advanceLocked(revision, updates)
}

// advanceLocked returns what the updates that were news to it cost etcd.
func (c *cache) advanceLocked(revision int64, updates []update) (headBytes, positionBytes int) {
	for _, u := range updates {
		stale := u.revision <= max(c.complete, c.deleted[u.name])
		switch {
		case u.sub != nil:
			if c.putLocked(u.sub, stale) {
				headBytes += writeCost(u.name, u.sub.head) + writeCost("", nil)
			}
		case stale:
		case u.absent:
			c.deleteLocked(u.name, u.revision)
		case u.progress != nil:
			switch {
			case !c.ackLocked(u):
			case c.entries[u.name].sub.revision == u.revision: // It was admitted with that head.
				headBytes += writeCost(u.name, u.progress)
			default:
				positionBytes += writeCost(u.name, u.progress)
			}
		case u.hold != nil && u.revision > c.holdRevision:
			c.hold, c.holdRevision = u.hold, u.revision
		case u.settings != nil && u.revision > c.settingsRevision:
			c.scanCap, c.settingsRevision = int(u.settings.ScanCap), u.revision
			c.notifyLocked()
		}
	}
	if revision > c.complete {
		c.complete = revision
		maps.DeleteFunc(c.deleted, func(_ string, at int64) bool { return at <= revision })
	}
	return headBytes, positionBytes
}

// putLocked caches sub, or marks it outdated if the cache knows as much already.
func (c *cache) putLocked(sub *Subscription, stale bool) (news bool) {
	e := c.entries[sub.Name]
	if stale && e == nil {
		c.lostHead = max(c.lostHead, sub.revision)
	}
	if stale || e != nil && e.sub.revision >= sub.revision {
		close(sub.outdated)
		return false
	}
	if e == nil || e.sub.ID != sub.ID || e.sub.Edition != sub.Edition {
		c.notifyLocked()
	}
	next := &entry{sub: sub, progress: startOf(sub)}
	if e != nil {
		c.removeLocked(e)
		sub.inheritTakeovers(e.sub)
		if e.sub.sameAcceptance(sub) {
			next.progress = e.progress
		}
	}
	if e != nil && e.sub.ID == sub.ID {
		next.share = e.share
	} else {
		next.share = newShare()
	}
	c.entries[sub.Name] = next
	c.latestHead = max(c.latestHead, sub.revision)
	c.keyBytes += sub.shape.keyBytes
	c.heldBytes += sub.shape.heldBytes()
	c.parts += len(sub.Parts)
	return true
}

func (c *cache) deleteLocked(name string, revision int64) {
	e := c.entries[name]
	if e != nil && e.sub.revision > revision {
		return
	}
	c.deleted[name] = revision
	if e != nil {
		c.lostHead = max(c.lostHead, e.sub.revision)
		c.removeLocked(e)
		c.notifyLocked()
	}
}

func (c *cache) removeLocked(e *entry) {
	delete(c.entries, e.sub.Name)
	c.keyBytes -= e.sub.shape.keyBytes
	c.heldBytes -= e.sub.shape.heldBytes()
	c.parts -= len(e.sub.Parts)
	close(e.sub.outdated)
}

func (c *cache) ackLocked(u update) (news bool) {
	e := c.entries[u.name]
	if e == nil || e.sub.head.AcceptTs != u.progress.AcceptTs ||
		u.part < 0 || u.part >= len(e.progress) || e.progress[u.part].revision >= u.revision {
		return false
	}
	e.progress = slices.Clone(e.progress)
	e.progress[u.part] = decodeProgress(u.progress, e.sub.Parts[u.part], u.revision)
	return true
}

func (c *cache) notifyLocked() {
	close(c.changed)
	c.changed = make(chan struct{})
}

// Standing is a subscription with the positions that belong to it.
type Standing struct {
	Subscription *Subscription
	Progress     Progress
}

// Standing returns sub as it now stands, which may be after a seek or a change.
func (c *cache) Standing(sub *Subscription) Standing {
	if latest, exists := c.Latest(sub); exists {
		return latest
	}
	return Standing{sub, startOf(sub)}
}

// Latest is Standing, but reports false if sub has been deleted.
func (c *cache) Latest(sub *Subscription) (_ Standing, exists bool) {
	e := c.entry(sub.Name)
	return Standing{e.sub, e.progress}, e.sub != nil && e.sub.ID == sub.ID
}
