// Package sinkstate keeps what a sink stores in the catalog beside its positions: its URI, the identity of its
// destination, what that must hold, and the numbers that its markers may use.
package sinkstate

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/fail"
	"github.com/fairfeed/fairfeed/internal/control/catalog/ownership"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// Catalog is what State needs of the catalog.
type Catalog interface {
	Now(ctx context.Context) (uint64, error)
	Progress(sub *subscription.Subscription) subscription.Progress
	// ReadIf asks etcd, and fails if check does.
	ReadIf(ctx context.Context, name string, check Guard) (subscription.Standing, error)
	// Modify stores what edit makes of a copy of the present head.
	Modify(ctx context.Context, name string, edit func(*subscription.Subscription, *catalogv1.Head) error) (*subscription.Subscription, error)
	// CheckQuota fails if etcd is too full for a write.
	CheckQuota() error
}

// Guard fences a sink's process. It sees the present subscription, and if it fails, so does the call, and nothing changes.
type Guard = func(*subscription.Subscription) error

// State is safe for concurrent use.
type State struct {
	catalog Catalog
	etcd    *backend.Etcd
	owner   *ownership.Owner
}

// New takes the catalog's own etcd.
func New(catalog Catalog, etcd *backend.Etcd, owner *ownership.Owner) *State {
	return &State{catalog: catalog, etcd: etcd, owner: owner}
}

// SetSink gives a subscription another URI for the same destination, or removes its sink if uri
// is empty. It fences every consumer and keeps the positions. The caller has checked uri.
func (s *State) SetSink(ctx context.Context, checked *subscription.Subscription, uri string) (*subscription.Subscription, error) {
	var asked ownership.Permit
	if receiver := subscription.ReceiverOf(uri); receiver != subscription.ReceiverOf(checked.Head.Spec.Sink) {
		if err := s.owner.AskForPlace(ctx, &asked, checked.Name, receiver, checked.Ranges, false); err != nil {
			return nil, err
		}
	}
	defer s.owner.Settle(ctx, checked.Name) //nolint:errcheck // Or else the next heartbeat tells the ledger of its place.
	return s.catalog.Modify(ctx, checked.Name, func(_ *subscription.Subscription, head *catalogv1.Head) error {
		if uri == "" && head.Spec.Sink == "" {
			return nil
		}
		head.SinkPlace = cmp.Or(asked.Place, head.SinkPlace)
		return checked.SetSink(head, uri)
	})
}

// BindSink stores the identity of a sink's destination, unless there is one.
func (s *State) BindSink(ctx context.Context, name string, found *fairfeedv1.SinkIdentity, check Guard) (*subscription.Subscription, error) {
	bound, err := s.catalog.Modify(ctx, name, func(sub *subscription.Subscription, head *catalogv1.Head) error {
		head.SinkIdentity = cmp.Or(head.SinkIdentity, sub.LeftTopic(found.Place, found.Mark), found)
		if subscription.IsAt(head.SinkIdentity, found.Place, found.Mark) {
			head.SinkIdentity = subscription.WithMark(head.SinkIdentity, found.Mark)
		}
		return check(sub)
	})
	if err != nil {
		return nil, err
	}
	return bound, s.owner.CheckServed(ctx, bound) // It may be another place than the one that was claimed.
}

// NoteEmptyValue must succeed before a sink delivers such a value.
func (s *State) NoteEmptyValue(ctx context.Context, name string, check Guard) error {
	return s.note(ctx, name, check, func(head *catalogv1.Head) { head.NoEmptyValues = false })
}

// NoteSinkLacks keeps a subscription incomplete while no process runs its sink.
func (s *State) NoteSinkLacks(ctx context.Context, name, lacks string, check Guard) error {
	return s.note(ctx, name, check, func(head *catalogv1.Head) { head.SinkLacks = lacks })
}

// NoteLeftOut edits the keys of the refused rows that a copy lacks, and returns them. If they are too many, it keeps whole tables, or all keys.
func (s *State) NoteLeftOut(ctx context.Context, name string, add, remove keys.Set, check Guard) (set keys.Set, _ error) {
	err := s.note(ctx, name, check, func(head *catalogv1.Head) {
		if set = keys.SetFromProto(head.LeftOut).Subtract(remove).Union(add); len(set) > subscription.MaxLeftOut {
			if set = row.WidenAll(set); len(set) > subscription.MaxLeftOut {
				set = keys.Set{keys.Everything}
			}
		}
		head.LeftOut = set.Proto()
	})
	return set, err
}

// EditArchiveNotes returns them as they are stored afterwards.
func (s *State) EditArchiveNotes(ctx context.Context, name string, edit func(*fairfeedv1.ArchiveNotes), check Guard) (notes *fairfeedv1.ArchiveNotes, _ error) {
	err := s.note(ctx, name, check, func(head *catalogv1.Head) {
		notes = cmp.Or(head.ArchiveNotes, new(fairfeedv1.ArchiveNotes))
		edit(notes)
		if subscription.TrimArchiveNotes(notes); proto.Size(notes) > 0 {
			head.ArchiveNotes = notes
		}
	})
	return proto.CloneOf(notes), err
}

// NoteAllSeen takes a sink's word that its topics have had every row.
func (s *State) NoteAllSeen(ctx context.Context, name string, check Guard) error {
	return s.note(ctx, name, check, func(head *catalogv1.Head) { head.UnseenRows = subscription.UnseenNone })
}

// TakenUnscanned asks etcd for the keys that a part may be taking up with no scan, until it has acknowledged that.
// No clear comes for them, so whatever rows its destination has of them stay.
func (s *State) TakenUnscanned(ctx context.Context, name string, part int, check Guard) (keys.Set, error) {
	e, err := s.catalog.ReadIf(ctx, name, check)
	if err != nil || !e.SkippedRows() {
		return nil, err
	}
	// A seek, an import and a change of parts may each have forgotten which keys were added.
	taken, acked := e.Parts[part].Ranges, e.Progress[part]
	if acked.Acknowledged() {
		var added keys.Set
		for _, edit := range e.Shape.Editions.After(acked.Edition) {
			added = added.Union(edit.UnscannedAdds)
		}
		taken = taken.Intersect(added)
	}
	return taken.Subtract(e.Shape.Editions.Advance(acked.Position(taken), acked.Edition).Unscanned), nil
}

// Strays returns the keys that a part must delete from its sink's destination before it delivers anything, but only where the
// rows came from sub. After a move or an import the destination may have rows of keys that sub no longer follows, and nobody knows which.
func (s *State) Strays(sub *subscription.Subscription, part int) keys.Share {
	if !sub.Head.HasStrays || s.catalog.Progress(sub)[part].Acknowledged() {
		return keys.Share{}
	}
	// Keys that were handed over to another sink are that one's to keep, whoever wrote them last.
	return sub.Parts[part].Territory.Intersect(keys.Set{keys.Everything}.Subtract(sub.Ranges).Subtract(s.owner.FollowedByOthers(sub)))
}

// PassKey lets a sink leave out the rows of key that its destination has refused so far, and starts it again.
func (s *State) PassKey(ctx context.Context, name string, key []byte) (*subscription.Subscription, error) {
	now, err := s.catalog.Now(ctx)
	if err != nil {
		return nil, err
	}
	key = change.NamedKey(key)
	return s.catalog.Modify(ctx, name, func(sub *subscription.Subscription, head *catalogv1.Head) error {
		if head.Spec.Sink == "" {
			return fail.Refused("subscription %q has no sink", name)
		}
		passed := slices.DeleteFunc(head.PassedKeys, func(earlier *fairfeedv1.PassedKey) bool { return bytes.Equal(earlier.Key, key) })
		passed = append(passed, &fairfeedv1.PassedKey{Key: key, Ts: now})
		for progress := s.catalog.Progress(sub); len(passed) > subscription.RecentPassedKeys && !mayMeet(progress, passed[0], sub.Epoch); {
			passed = passed[1:]
		}
		if len(passed) > subscription.MaxPassedKeys {
			return fail.Exhausted("the sink has yet to get past the %d keys that were passed, which is the limit; give it a dead-letter place", subscription.MaxPassedKeys)
		}
		head.PassedKeys = passed
		return sub.SetSink(head, head.Spec.Sink)
	})
}

// mayMeet reports whether a part that starts again could be sent a row that passed covers.
func mayMeet(p subscription.Progress, passed *fairfeedv1.PassedKey, epoch uint64) bool {
	return slices.ContainsFunc(p, func(part subscription.PartProgress) bool {
		return part.TS < passed.Ts || len(part.Owed) > 0 && epoch <= passed.Ts
	})
}

func (s *State) note(ctx context.Context, name string, check Guard, set func(*catalogv1.Head)) error {
	_, err := s.catalog.Modify(ctx, name, func(sub *subscription.Subscription, head *catalogv1.Head) error {
		set(head)
		return check(sub)
	})
	return err
}

// FollowedByOthers returns the keys that other sinks deliver to sub's destination.
func (s *State) FollowedByOthers(sub *subscription.Subscription) keys.Set {
	return s.owner.FollowedByOthers(sub)
}
