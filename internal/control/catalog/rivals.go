package catalog

import (
	"context"
	"slices"
	"time"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/control/gchold"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// A sink may be left running while another cluster delivers to its copy too, under a later epoch. If both
// mended that, they would outbid one another for ever. So it is mended once the other has stopped.

const (
	askOfRivalsEvery = 10 * time.Second
	// A cluster that holds history for a sink writes its testimony more often than this.
	rivalSilence = 2 * gchold.RenewInterval
	// deliveredBytes bounds the keys that are told of one sink, since every takeover reads all the notes.
	deliveredBytes = 256
)

// rival is how far another catalog's testimony had come, and since when.
type rival struct {
	revision int64
	since    uint64
}

func (s *Subscription) runsSink() bool {
	return s.head.Spec.Sink != "" && s.Failure == "" && s.servedSince() != 0
}

// sharablePlace returns a hash of s's topic or receiver, or 0. Other places refuse a subscription of another name.
func (s *Subscription) sharablePlace() uint64 {
	if s.place() == "" || KeepsPositions(s.head.Spec.Sink) {
		return 0
	}
	return hashOf(s.place())
}

// delivered returns nil unless s has a sharable place. It leaves keys out where an outline would add some,
// which would make a rival of a neighbour whose keys lie between.
func (s *Subscription) delivered() *catalogv1.Delivered {
	place := s.sharablePlace()
	if place == 0 {
		return nil
	}
	var some keys.Set
	room := deliveredBytes
	for _, r := range s.Ranges {
		if size := len(r.Start) + len(r.End) + spanOverhead; size <= room {
			some, room = append(some, r), room-size
		}
	}
	return &catalogv1.Delivered{Place: place, Keys: some.Proto()}
}

// use is some of the keys that another catalog's sink delivered to a place, and its epoch.
type use struct {
	keys  keys.Set
	epoch uint64
}

// usesByPlace returns those of the copies that have ended.
func (c *Catalog) usesByPlace(notes []*catalogv1.Testimony, ended served) map[uint64][]use {
	uses := map[uint64][]use{}
	for _, seen := range notes {
		if note := seen.Served; note.GetClusterId() == c.store.ClusterID() && note.GetCatalogId() != c.meta.CatalogId {
			for id, delivered := range note.GetDelivered() {
				if place := delivered.GetPlace(); place != 0 && ended[id] != 0 {
					uses[place] = append(uses[place], use{keys.SetFromProto(delivered.Keys), note.Epochs[id]})
				}
			}
		}
	}
	return uses
}

// outbidAt returns the latest epoch of the uses that have keys of s's, which s has neither added nor scanned again since.
func (s *Subscription) outbidAt(uses []use) (epoch uint64) {
	for _, other := range uses {
		if other.epoch > max(epoch, s.ID, s.head.ImportTs) && slices.ContainsFunc(other.keys, s.Ranges.Overlaps) &&
			slices.ContainsFunc(other.keys, s.keptSince(other.epoch).Overlaps) {
			epoch = other.epoch
		}
	}
	return epoch
}

func (u *upkeep) mendAfterRivals(ctx context.Context, now uint64) error {
	witness, isWitness := u.store.(Witness)
	if !isWitness || tso.Sub(now, u.askedOfRivals) < askOfRivalsEvery {
		return nil
	}
	u.askedOfRivals = now
	sinks := slices.DeleteFunc(u.snapshot(), func(e entry) bool { return !e.sub.runsSink() })
	if len(sinks) == 0 {
		return nil
	}
	notes, err := u.readNotes(ctx, witness)
	if err != nil {
		return err
	}
	for _, seen := range notes {
		if id, revision := seen.Meta.GetCatalogId(), max(seen.HeadRevision, seen.HoldRevision); u.rivals[id].revision != revision {
			u.rivals[id] = rival{revision, now}
		}
	}
	ended := u.servedIn(notes, false)
	for _, seen := range notes {
		id := seen.Served.GetCatalogId()
		if other, known := u.rivals[id]; id != u.meta.CatalogId && (!known || tso.Sub(now, other.since) < rivalSilence) {
			for _, running := range seen.Served.GetRunning() {
				delete(ended, running)
			}
		}
	}
	uses := u.usesByPlace(notes, ended)
	for _, e := range sinks { // The other may have had another name.
		ended.add(copyOf(e.sub.Name, e.sub.head), e.sub.outbidAt(uses[e.sub.sharablePlace()]))
	}
	return u.mendAll(ctx, u.overtaken(ended, sinks...))
}
