package catalog

import (
	"maps"
	"slices"
	"sync"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/convert"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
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
	entries  map[string]*entry
	// deleted holds the revisions, above complete, at which names were seen to be absent.
	deleted map[string]int64

	scanCap          int
	settingsRevision int64
	changed          chan struct{}

	hold         *catalogv1.Hold
	holdRevision int64

	// budget is charged for every puller's writes, as the cache learns of them.
	budget *writeBudget

	// KeyBytes sums over entries, so that admitting one subscription does not visit them all.
	keyBytes, parts int
	heldBytes       int64
}

type entry struct {
	Standing
	share *share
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
	return convert.Each(c.snapshot(), func(e Standing) *Subscription { return e.Subscription })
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

// Changed is closed when a subscription is next created, changed in place or deleted, or its priority or the scan
// cap changes. Take it before reading what it guards.
func (c *cache) Changed() <-chan struct{} {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.changed
}

// Progress returns the cached positions of sub's parts: their starting ones if
// sub's generation is over. The caller must not modify the result.
func (c *cache) Progress(sub *Subscription) Progress {
	if e := c.Lookup(sub.Name); e.Subscription != nil && e.SameAcceptance(sub) {
		return e.Progress
	}
	return subscription.StartOf(sub)
}

// withProgress pairs sub with what Progress returns.
func (c *cache) withProgress(sub *Subscription) Standing {
	return Standing{Subscription: sub, Progress: c.Progress(sub)}
}

// Lookup returns name's cached state, whose Subscription is nil if there is none.
func (c *cache) Lookup(name string) Standing {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if e := c.entries[name]; e != nil {
		return e.Standing
	}
	return Standing{}
}

// snapshot returns every cached state, in no order.
func (c *cache) snapshot() []Standing {
	c.mu.RLock()
	defer c.mu.RUnlock()
	all := make([]Standing, 0, len(c.entries))
	for _, e := range c.entries {
		all = append(all, e.Standing)
	}
	return all
}

// Cached returns the cached subscription, or nil.
func (c *cache) Cached(name string) *Subscription { return c.Lookup(name).Subscription }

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
				headBytes += writeCost(u.name, u.sub.Head) + writeCost("", nil)
			}
		case stale:
		case u.absent:
			c.deleteLocked(u.name, u.revision)
		case u.progress != nil:
			switch {
			case !c.ackLocked(u):
			case c.entries[u.name].Revision() == u.revision: // It was admitted with that head.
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
		c.lostHead = max(c.lostHead, sub.Revision())
	}
	if stale || e != nil && e.Revision() >= sub.Revision() {
		sub.MarkOutdated()
		return false
	}
	if e == nil || e.ID != sub.ID || e.Edition != sub.Edition || e.Priority != sub.Priority {
		c.notifyLocked()
	}
	next := &entry{Standing: Standing{Subscription: sub, Progress: subscription.StartOf(sub)}}
	if e != nil {
		c.removeLocked(e)
		sub.InheritTakeovers(e.Subscription)
		if e.SameAcceptance(sub) {
			next.Progress = e.Progress
		}
	}
	if e != nil && e.ID == sub.ID {
		next.share = e.share
	} else {
		next.share = newShare()
	}
	c.entries[sub.Name] = next
	c.latestHead = max(c.latestHead, sub.Revision())
	c.keyBytes += sub.Shape.KeyBytes
	c.heldBytes += sub.Shape.HeldBytes()
	c.parts += len(sub.Parts)
	return true
}

func (c *cache) deleteLocked(name string, revision int64) {
	e := c.entries[name]
	if e != nil && e.Revision() > revision {
		return
	}
	c.deleted[name] = revision
	if e != nil {
		c.lostHead = max(c.lostHead, e.Revision())
		c.removeLocked(e)
		c.notifyLocked()
	}
}

func (c *cache) removeLocked(e *entry) {
	delete(c.entries, e.Name)
	c.keyBytes -= e.Shape.KeyBytes
	c.heldBytes -= e.Shape.HeldBytes()
	c.parts -= len(e.Parts)
	e.MarkOutdated()
}

func (c *cache) ackLocked(u update) (news bool) {
	e := c.entries[u.name]
	if e == nil || e.Head.AcceptTs != u.progress.AcceptTs ||
		u.part < 0 || u.part >= len(e.Progress) || e.Progress[u.part].Revision >= u.revision {
		return false
	}
	e.Progress = slices.Clone(e.Progress)
	e.Progress[u.part] = subscription.DecodeProgress(u.progress, e.Parts[u.part], u.revision)
	return true
}

func (c *cache) notifyLocked() {
	close(c.changed)
	c.changed = make(chan struct{})
}

// Standing returns sub as it now stands, which may be after a seek or a change.
func (c *cache) Standing(sub *Subscription) Standing {
	if latest, exists := c.Latest(sub); exists {
		return latest
	}
	return Standing{Subscription: sub, Progress: subscription.StartOf(sub)}
}

// Latest is Standing, but reports false if sub has been deleted.
func (c *cache) Latest(sub *Subscription) (_ Standing, exists bool) {
	e := c.Lookup(sub.Name)
	return e, e.Subscription != nil && e.ID == sub.ID
}

// LatestHead returns the highest Revision of any subscription.
func (c *cache) LatestHead() int64 {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.latestHead
}

// FencesAfter returns the sessions of the subscriptions that were written after revision. It reports false if one of those may have been deleted.
func (c *cache) FencesAfter(revision int64) (fences []*pullerv1.Fence, whole bool) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if whole = c.lostHead <= revision; !whole || c.latestHead <= revision {
		return nil, whole
	}
	for _, e := range c.entries {
		if e.Revision() > revision {
			fences = append(fences, e.Fence())
		}
	}
	return fences, true
}
