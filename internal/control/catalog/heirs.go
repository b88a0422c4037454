package catalog

import (
	"context"
	"errors"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// If one sink clears keys that another delivers to the same place under an earlier epoch, that heir is owed their rows again, and an epoch
// above the clear's, under which its changes would lose for good. This follows from the records alone, whatever brought them about, and
// the upkeep sees to it. Requests, and sinks that are about to start, do the same at once.

// heardEdition is stored because a sink may have acknowledged its clears before anybody looks for heirs.
func (a *acceptance) heardEdition() *uint64 {
	switch {
	case a.head.Spec.Sink == "" || len(a.shape.editions.edits) == 0:
		return nil
	case a.positions == nil:
		return new(uint64)
	}
	return new(a.positions.oldestEdition())
}

// place returns where s's sink delivers, or "" if that is nowhere or not known yet.
func (s *Subscription) place() string {
	if s.head.Spec.Sink == "" {
		return ""
	}
	return s.SinkIdentity().GetPlace()
}

// voids returns the keys of heir that e's sink clears under a later epoch.
func (e entry) voids(heir *Subscription) keys.Set {
	if heir.Epoch >= e.sub.Epoch || heir.Failure != "" {
		return nil
	}
	heard := min(e.progress.oldestEdition(), heir.Epoch)
	if stored := e.sub.head.HeardEdition; stored != nil {
		heard = min(heard, *stored)
	}
	cleared, _ := e.sub.shape.editions.since(heard)
	return cleared.Subtract(e.sub.Ranges).Intersect(heir.Ranges)
}

// losesTo reports whether s needs a later epoch, and returns the keys whose rows it must send again.
func (s *Subscription) losesTo(givers []entry) (lost keys.Set, voided bool) {
	for _, giver := range givers {
		some := giver.voids(s)
		voided = voided || len(some) > 0
		if !s.WantsRows() && len(some) > 0 {
			some = giver.owedToUnscanned(some)
		}
		lost = lost.Union(some)
	}
	return lost, voided
}

// owedToUnscanned returns those of the keys that e voids for which even a sink with no snapshot gets rows.
func (e entry) owedToUnscanned(voided keys.Set) keys.Set {
	switch {
	case e.sub.head.HeirsUnscanned:
		return nil
	case e.sub.head.HeardEdition == nil: // An earlier release scanned for no heir, and what it has cleared is for the operator to mend.
		return voided.Intersect(e.owedClears().clear)
	}
	return voided
}

// leavesHeirsUnscanned returns Head.HeirsUnscanned for after a change that leaves e those ranges. Only rows can restore the changes
// that a clear takes from a shared copy, and only the operator knows whether the copy is shared. So it refuses to guess.
func (c *Catalog) leavesHeirsUnscanned(e entry, change Change, ranges keys.Set) (bool, error) {
	owed, place := e.owedClears().clear, e.sub.place()
	allowed := e.sub.head.HeirsUnscanned && len(owed) > 0
	cleared := e.sub.Ranges.Subtract(ranges)
	if !allowed {
		cleared = cleared.Union(owed.Subtract(ranges))
	}
	if place == "" || len(cleared) == 0 || change.newEpoch {
		return allowed, nil
	}
	for _, other := range c.sinksAt(place) {
		shared := other.sub.Ranges.Intersect(cleared)
		switch {
		case len(shared) == 0 || other.sub.ID == e.sub.ID || other.sub.WantsRows() || other.sub.Failure != "":
		case change.ChangesOnly:
			return true, nil
		default:
			return false, status.Errorf(codes.FailedPrecondition, "that would clear the keys from %.80q where subscription %q delivers their changes with no snapshot; "+
				"if the two fill one copy, first have that one scan those keys again, and otherwise add --changes-only", shared[0].Start, other.sub.Name)
		}
	}
	return allowed, nil
}

// mustClearFirst reports whether e has a clear of other keys to acknowledge, and is owed no more rows than it is to get anyway. Two sinks
// that each owe a clear of the other's keys would otherwise outbid one another for as long as their receiver is down.
func (e entry) mustClearFirst(rescan keys.Set) bool {
	return len(e.owedClears().clear) > 0 && len(rescan.Subtract(e.sub.shape.editions.rescannedAfter(e.progress.oldestEdition()))) == 0
}

// mayBeGiver reports whether s remembers a clear of keys that it does not follow.
func (s *Subscription) mayBeGiver() bool {
	cleared, _ := s.shape.editions.since(0)
	return len(cleared.Subtract(s.Ranges)) > 0
}

func giversAmong(sinks []entry) []entry {
	return slices.DeleteFunc(slices.Clone(sinks), func(e entry) bool { return len(sinks) == 1 || !e.sub.mayBeGiver() })
}

func (c *Catalog) sinksAt(own string) []entry {
	return c.sinksByPlace(func(place string) bool { return place == own })[own]
}

// sinksByPlace returns the sinks at the places that are wanted.
func (c *Catalog) sinksByPlace(wanted func(place string) bool) map[string][]entry {
	sinks := map[string][]entry{}
	for _, e := range c.snapshot() {
		if place := e.sub.place(); place != "" && wanted(place) {
			sinks[place] = append(sinks[place], e)
		}
	}
	return sinks
}

// refillAmong gives each heir among the sinks of one place its rescan. It reports whether it has made any, and whether any must wait.
func (c *Catalog) refillAmong(ctx context.Context, sinks []entry, count CountShards) (changed, waiting bool, failed error) {
	givers := giversAmong(sinks)
	for _, heir := range sinks {
		lost, voided := heir.sub.losesTo(givers)
		if !voided {
			continue
		}
		if heir.mustClearFirst(lost) {
			waiting = true
			continue
		}
		// Whoever else has seen the same makes no second rescan.
		once := context.WithValue(unconditional(ctx), epochKey{}, heir.sub.namedEpoch())
		_, err := c.Change(once, Change{Name: heir.sub.Name, Rescan: lost, newEpoch: true}, count)
		if now := c.Cached(heir.sub.Name); err == nil || now == nil || now.namedEpoch() != heir.sub.namedEpoch() {
			changed = true
			continue
		}
		failed = status.Errorf(status.Code(err), "another sink clears keys that subscription %q delivers to the same place, and their rescan failed; it will be tried again: %s",
			heir.sub.Name, status.Convert(err).Message())
	}
	return changed, waiting, failed
}

// Voided reports whether another sink's clear may void what a sink delivers under an epoch. It must then send no watermark,
// since its rescan may have to wait. It asks only the cache.
func (c *Catalog) Voided(name string, epoch uint64) bool {
	complete, sub := c.Revision(), c.Cached(name)
	if sub == nil || sub.Epoch != epoch {
		return true
	}
	if c.LatestHead() <= c.noneVoidedAt.Load() {
		return false
	}
	none := true
	for _, sinks := range c.sinksByPlace(func(string) bool { return true }) {
		givers := giversAmong(sinks)
		for _, heir := range sinks {
			_, voided := heir.sub.losesTo(givers)
			if heir.sub.Name == name && (voided || heir.sub.Epoch != epoch) {
				return true
			}
			none = none && !voided
		}
	}
	if none {
		c.noneVoidedAt.Store(complete)
	}
	return false
}

// RefillHeirs gives sub's heirs their rescans now.
func (c *Catalog) RefillHeirs(ctx context.Context, sub *Subscription, count CountShards) error {
	if sub.place() == "" || !sub.mayBeGiver() {
		return nil
	}
	if err := c.Confirm(ctx); err != nil {
		return err
	}
	return c.refillAt(ctx, sub.place(), count)
}

func (c *Catalog) refillAt(ctx context.Context, own string, count CountShards) error {
	for { // A rescan raises the heir's epoch, and it may owe a clear itself.
		changed, _, err := c.refillAmong(ctx, c.sinksAt(own), count)
		if !changed || err != nil {
			return err
		}
	}
}

// tryRefillHeirs holds no sink up, since an heir's rescan may be refused for want of room.
func (c *Catalog) tryRefillHeirs(ctx context.Context, name string) {
	if sub := c.Cached(name); sub != nil && sub.place() != "" {
		_ = c.refillAt(ctx, sub.place(), uncounted) // The upkeep reports what keeps failing.
	}
}

func (u *upkeep) refillAllHeirs(ctx context.Context) (failed error) {
	complete, settled := u.Revision(), true
	if u.LatestHead() <= u.heirsSettled {
		return nil
	}
	for _, sinks := range u.sinksByPlace(func(string) bool { return true }) {
		changed, waiting, err := u.refillAmong(ctx, sinks, uncounted)
		settled, failed = settled && !changed && !waiting, errors.Join(failed, err)
	}
	if settled && failed == nil {
		u.heirsSettled = complete
	}
	return failed
}
