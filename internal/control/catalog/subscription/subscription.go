// Package subscription is the state of one subscription, and what follows from it: where a stream resumes, which
// consumer is current, and what backfill and clears its copy is still to get. It does no I/O, and no value is modified
// once it is shared.
//
// Six numbers order a subscription's history:
//
//	Number      Rises with                             Fences
//	ID          a create                               everything of an earlier subscription of the name
//	Generation  a seek                                 earlier positions
//	Epoch       a create, seek, change or import       earlier rows in a copy: a version is (epoch, commit time)
//	Edition     a change that consumers must hear of   nothing; a position names the last one that it has heard of
//	Division    a change of parts                      the consumers of the former parts
//	Session     a takeover of one part                 that part's former consumer
//
// A stamp is the epoch, or a later timestamp. It fences earlier exports and backups: see package ownership.
package subscription

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/convert"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
	"github.com/fairfeed/fairfeed/internal/tidb/view"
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

	Head     *catalogv1.Head
	Shape    *Shape
	revision int64
	outdated chan struct{}
	// hadConditions reads its list.
	hadConditions func() bool
	// takeovers is empty unless the cache had an earlier revision.
	takeovers []Takeover
	// NewList is set by WithList.
	NewList []byte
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

// New takes head and shape, which nobody may modify afterwards. The revision is 0 for a state that is not stored.
func New(name string, head *catalogv1.Head, shape *Shape, revision int64) *Subscription {
	parts := slices.Clone(shape.Parts)
	for i := range parts {
		parts[i].Session = head.Sessions[i]
	}
	return &Subscription{
		ID: head.Id, Generation: head.Generation, Edition: shape.Editions.Current(), Division: shape.Editions.Division,
		SnapshotTS: head.SnapshotTs, Epoch: head.AcceptTs, Name: name, Ranges: shape.Ranges, Parts: parts,
		StartTS: head.StartTs, Snapshot: head.Snapshot, Rolling: head.Rolling, Tables: head.Spec.Tables, KeysOnly: head.Spec.KeysOnly,
		PreviousValues: head.Spec.PreviousValues || len(head.Spec.Tables) > 0, // A deleted row's key seldom has all of its primary key.
		Paused:         head.Paused, ScanRowsPerSecond: head.ScanRowsPerSecond, Priority: head.Priority, Failure: head.Failure, Lost: head.Lost,
		CreateTime: time.UnixMilli(head.CreateUnixMs), StartTime: tso.Time(head.AcceptTs), Census: shape.Census,
		Learned: time.Now(), Head: head, Shape: shape, revision: revision, outdated: make(chan struct{}),
		hadConditions: sync.OnceValue(func() bool { return view.HasConditions(head.AllowList) }),
	}
}

// Outdated is closed when s is replaced (by a pause, rate, seek, change, takeover or
// failure) or deleted. Acknowledgements do not close it.
func (s *Subscription) Outdated() <-chan struct{} { return s.outdated }

// MarkOutdated is called once, by the cache.
func (s *Subscription) MarkOutdated() { close(s.outdated) }

// Options returns the subscription's name and settings, without its keys.
func (s *Subscription) Options() *fairfeedv1.SubscriptionSpec {
	spec := proto.CloneOf(s.Head.Spec)
	spec.Name, spec.ScanRowsPerSecond, spec.Priority = s.Name, s.ScanRowsPerSecond, s.Priority
	return spec
}

// AsksPreviousValues reports whether consumers get them. Tables have them read in any case.
// With only primary keys they always come, since a cache must hear of the key that an update gives up.
func (s *Subscription) AsksPreviousValues() bool {
	return s.Head.GetSpec().GetPreviousValues() || s.Rules().KeysOnly
}

// SpecRanges returns the keys that Options leaves out. A subscription to tables has none.
func (s *Subscription) SpecRanges() []*fairfeedv1.KeyRange {
	if len(s.Tables) > 0 {
		return nil
	}
	return s.Ranges.Proto()
}

// ImportTS returns when s was last imported, or 0.
func (s *Subscription) ImportTS() uint64 { return s.Head.ImportTs }

// KeyBytes returns the size of the keys that delimit s.
func (s *Subscription) KeyBytes() int { return s.Shape.KeyBytes }

// FirstConsumerWait returns how long this generation waited for its first
// consumer, or 0 if none has come.
func (s *Subscription) FirstConsumerWait() time.Duration {
	return max(time.UnixMilli(s.Head.GetOpenUnixMs()).Sub(s.StartTime), 0)
}

// IsAsAsked reports whether s is other, but for rescans. A sink asks for those by itself, so no request may fail for one.
func (s *Subscription) IsAsAsked(other *Subscription) bool {
	return s.SameAcceptance(other) || s.ID == other.ID && s.PlacedTS() == other.PlacedTS() && s.Division == other.Division &&
		len(s.Parts) == len(other.Parts) && slices.Equal(s.Ranges, other.Ranges) && s.Rules().Equal(other.Rules())
}

// SameAcceptance reports whether s and other share their positions and GC hold.
func (s *Subscription) SameAcceptance(other *Subscription) bool {
	return s.Head.AcceptTs == other.Head.AcceptTs
}

// PlacedTS leaves out changes, or a run of them would hold history for ever.
func (s *Subscription) PlacedTS() uint64 { return cmp.Or(s.Head.PlacedTs, s.Head.AcceptTs) }

// StateEpoch returns when s was last given its keys and parts, as far as an export can be later. An import only passes those on.
func (s *Subscription) StateEpoch() uint64 {
	if s.Head.ImportTs != s.Epoch {
		return s.Epoch
	}
	return cmp.Or(s.Head.RestoredEpoch, s.Head.ExportedEpoch, s.Epoch)
}

// NamedEpoch is what a request must name. Unlike the epoch, it also moves at a change that finds nothing to do.
func (s *Subscription) NamedEpoch() uint64 { return max(s.Epoch, s.Head.EmptyChangeTs) }

// SettingsRevision moves whenever a setting does, and differs from that of any other subscription of s's name.
func (s *Subscription) SettingsRevision() uint64 { return cmp.Or(uint64(s.Head.UpdateUnixMs), s.ID) }

// KeysAtStake returns those whose loss takes rows from s's copy. A table that has lost its definition looks dropped.
func (s *Subscription) KeysAtStake() keys.Set {
	if len(s.Tables) == 0 {
		return s.Ranges
	}
	return s.Ranges.Union(keys.Set{schema.Keys})
}

// NamesOf returns their names.
func NamesOf(subs []*Subscription) []string {
	return convert.Each(subs, func(sub *Subscription) string { return sub.Name })
}

// SortByName sorts subs and returns them.
func SortByName(subs []*Subscription) []*Subscription {
	slices.SortFunc(subs, func(a, b *Subscription) int { return strings.Compare(a.Name, b.Name) })
	return subs
}

// AskedStamp returns the last stamp that a command has made. A sink's own rescan, or a copy that goes back, undoes no command.
func (s *Subscription) AskedStamp() uint64 {
	if s.Head.UnaskedStamp == s.Stamp() {
		return s.Head.AskedStamp
	}
	return s.Stamp()
}

// NoteUnasked says that no command has made the stamp of next, which replaces s.
func (s *Subscription) NoteUnasked(next *catalogv1.Head) {
	next.AskedStamp, next.UnaskedStamp = s.AskedStamp(), next.Stamp
}

// Stamp is the epoch if an earlier release wrote that.
func (s *Subscription) Stamp() uint64 { return max(s.Head.Stamp, s.Epoch) }
