package catalog

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// Subscription is one revision of a subscription. It never changes.
type Subscription struct {
	// ID is never given to another subscription. Generation rises with each seek.
	ID, Generation uint64
	// Edition is the timestamp of the last change in place that consumers may need to know of, or 0.
	// Division is that of the last to divide the keys anew.
	Edition, Division uint64
	// Epoch is when it was last created, sought, changed in place or imported. It only rises, so it orders the rows of all its streams.
	Epoch  uint64
	Name   string
	Ranges keys.Set
	Parts  []Part
	// Tables, if set, narrows Ranges to the tables that its rules pick at any one time.
	Tables []string
	// StartTS is where this generation began, and Snapshot whether with the rows as of then.
	StartTS                          uint64
	Snapshot, PreviousValues, Paused bool
	// SnapshotTS is where an earlier generation's snapshot began, or 0. See FromStore.
	SnapshotTS uint64
	// KeysOnly says that its consumers get no values.
	KeysOnly bool
	// Rolling says that the snapshot's pages are read at recent timestamps, beside the changes.
	Rolling           bool
	ScanRowsPerSecond uint64
	Priority          Priority
	// Failure says why the acknowledged position is unusable, if it is.
	Failure string
	// Lost says that the store lost some of its data, so that no position is usable.
	Lost       bool
	CreateTime time.Time
	// StartTime is when this generation was accepted, or last changed in place.
	StartTime time.Time
	// Census is empty unless this generation has a snapshot.
	Census admission.Census

	// Learned is when this puller first knew of this revision, which was stored no later.
	Learned time.Time

	head     *catalogv1.Head
	shape    *shape
	revision int64
	outdated chan struct{}
	// takeovers is empty unless the cache had an earlier revision.
	takeovers []Takeover
	// newList is set by WithList.
	newList []byte
}

// Standing is a subscription with the positions that belong to it: all the state that a command changes.
type Standing struct {
	*Subscription
	// Progress is replaced, never modified, so it may be shared.
	Progress Progress
}

// Part is one consumer's share of a subscription.
type Part struct {
	// Ranges is where the part has keys. Keep, unless nil, says which of them are its own.
	Ranges keys.Set
	Keep   func(key []byte) bool
	// Territory is the keys that are the part's if the subscription follows them.
	Territory keys.Share
	// Session names the consumer that took over last; 0 if none has.
	Session uint64
}

func newSubscription(name string, head *catalogv1.Head, shape *shape, revision int64) *Subscription {
	parts := slices.Clone(shape.parts)
	for i := range parts {
		parts[i].Session = head.Sessions[i]
	}
	return &Subscription{
		ID: head.Id, Generation: head.Generation, Edition: shape.editions.current(), Division: shape.editions.division,
		SnapshotTS: head.SnapshotTs, Epoch: head.AcceptTs, Name: name, Ranges: shape.ranges, Parts: parts,
		StartTS: head.StartTs, Snapshot: head.Snapshot, Rolling: head.Rolling, Tables: head.Spec.Tables, KeysOnly: head.Spec.KeysOnly,
		PreviousValues: head.Spec.PreviousValues || len(head.Spec.Tables) > 0, // A deleted row's key seldom has all of its primary key.
		Paused:         head.Paused, ScanRowsPerSecond: head.ScanRowsPerSecond, Priority: head.Priority, Failure: head.Failure, Lost: head.Lost,
		CreateTime: time.UnixMilli(head.CreateUnixMs), StartTime: tso.Time(head.AcceptTs), Census: shape.census,
		Learned: time.Now(), head: head, shape: shape, revision: revision, outdated: make(chan struct{}),
	}
}

// Outdated is closed when s is replaced (by a pause, rate, seek, change, takeover or
// failure) or deleted. Acknowledgements do not close it.
func (s *Subscription) Outdated() <-chan struct{} { return s.outdated }

// markOutdated is called once, by the cache.
func (s *Subscription) markOutdated() { close(s.outdated) }

// Options returns the subscription's name and settings, without its keys.
func (s *Subscription) Options() *fairfeedv1.SubscriptionSpec {
	spec := proto.CloneOf(s.head.Spec)
	spec.Name, spec.ScanRowsPerSecond, spec.Priority = s.Name, s.ScanRowsPerSecond, s.Priority
	return spec
}

// AsksPreviousValues reports whether consumers get them. Tables have them read in any case.
// With only primary keys they always come, since a cache must hear of the key that an update gives up.
func (s *Subscription) AsksPreviousValues() bool {
	return s.head.GetSpec().GetPreviousValues() || s.Rules().KeysOnly
}

// SpecRanges returns the keys that Options leaves out. A subscription to tables has none.
func (s *Subscription) SpecRanges() []*fairfeedv1.KeyRange {
	if len(s.Tables) > 0 {
		return nil
	}
	return s.Ranges.Proto()
}

// ImportTS returns when s was last imported, or 0.
func (s *Subscription) ImportTS() uint64 { return s.head.ImportTs }

// KeyBytes returns the size of the keys that delimit s.
func (s *Subscription) KeyBytes() int { return s.shape.keyBytes }

// FirstConsumerWait returns how long this generation waited for its first
// consumer, or 0 if none has come.
func (s *Subscription) FirstConsumerWait() time.Duration {
	return max(time.UnixMilli(s.head.GetOpenUnixMs()).Sub(s.StartTime), 0)
}

// isAsAsked reports whether s is other, but for rescans. A sink asks for those by itself, so no request may fail for one.
func (s *Subscription) isAsAsked(other *Subscription) bool {
	return s.sameAcceptance(other) || s.ID == other.ID && s.placedTS() == other.placedTS() && s.Division == other.Division &&
		len(s.Parts) == len(other.Parts) && slices.Equal(s.Ranges, other.Ranges) && s.Rules().equal(other.Rules())
}

// sameAcceptance reports whether s and other share their positions and GC hold.
func (s *Subscription) sameAcceptance(other *Subscription) bool {
	return s.head.AcceptTs == other.head.AcceptTs
}
