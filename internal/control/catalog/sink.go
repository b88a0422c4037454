package catalog

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/sinkkind"
)

// Sink returns the URI to which the cluster delivers s, or "". Its version rises whenever it is set.
func (s *Subscription) Sink() (uri string, version uint64) {
	return s.head.Spec.Sink, s.head.SinkVersion
}

// SinkIdentity returns that of the destination to which s was last delivered, or nil if that is not known.
func (s *Subscription) SinkIdentity() *fairfeedv1.SinkIdentity { return s.head.SinkIdentity }

// PassedKeys returns the keys whose refused rows its sink was told to leave out.
func (s *Subscription) PassedKeys() []*fairfeedv1.PassedKey { return s.head.PassedKeys }

// SetSink gives a subscription another URI for the same destination, or removes its sink if uri
// is empty. It fences every consumer and keeps the positions. The caller has checked uri.
func (c *Catalog) SetSink(ctx context.Context, checked *Subscription, uri string) (*Subscription, error) {
	var asked permit
	if receiver := receiverOf(uri); receiver != receiverOf(checked.head.Spec.Sink) {
		if err := c.askForPlace(ctx, &asked, checked.Name, receiver, checked.Ranges, false); err != nil {
			return nil, err
		}
	}
	defer c.settle(ctx, checked.Name) //nolint:errcheck // Or else the next heartbeat tells the ledger of its place.
	return c.modify(ctx, checked.Name, func(_ *Subscription, head *catalogv1.Head) error {
		if uri == "" && head.Spec.Sink == "" {
			return nil
		}
		head.SinkPlace = cmp.Or(asked.place, head.SinkPlace)
		return checked.setSink(head, uri)
	})
}

// WantsRowsAt reports whether a move of s's sink to uri needs a snapshot. A replica may have adopted its rows, and the next has none.
func (s *Subscription) WantsRowsAt(uri string) bool { return s.WantsRows() || s.isReplicaAt(uri) }

func (s *Subscription) isReplicaAt(uri string) bool {
	return len(s.Tables) > 0 && sinkkind.Of(uri).Mirrors
}

// setSink makes the sink of a later head start again with uri, unless that is no longer the sink of s.
func (s *Subscription) setSink(head *catalogv1.Head, uri string) error {
	if head.Id != s.ID || head.SinkVersion != s.head.SinkVersion {
		return aborted("the sink of subscription %q was changed meanwhile", s.Name)
	}
	head.Spec.Sink = uri
	head.NoEmptyValues = head.NoEmptyValues && uri != ""
	noteUpdate(head, sinkSetting)
	s.restartSink(head)
	return nil
}

func (s *Subscription) restartSink(head *catalogv1.Head) {
	head.SinkVersion++
	for part, session := range head.Sessions {
		head.Sessions[part] = nextSession(session, s.ID)
	}
}

// BindSink stores the identity of a sink's destination, unless there is one. It changes nothing if check fails.
func (c *Catalog) BindSink(ctx context.Context, name string, found *fairfeedv1.SinkIdentity, check func(*Subscription) error) (*Subscription, error) {
	bound, err := c.modify(ctx, name, func(sub *Subscription, head *catalogv1.Head) error {
		head.SinkIdentity = cmp.Or(head.SinkIdentity, sub.LeftTopic(found.Place, found.Mark), found)
		if IsAt(head.SinkIdentity, found.Place, found.Mark) {
			head.SinkIdentity = withMark(head.SinkIdentity, found.Mark)
		}
		return check(sub)
	})
	if err != nil {
		return nil, err
	}
	return bound, c.checkServed(ctx, bound) // It may be another place than the one that was claimed.
}

// AdmitConsumer refuses one whose acknowledgements would make a sink skip changes.
func (s *Subscription) AdmitConsumer() error {
	if s.head.Spec.Sink == "" {
		return nil
	}
	return refused("subscription %q is delivered to a sink, so others may only peek at it", s.Name)
}

// HasNoEmptyValues reports whether a sink has been given all the rows and changes of s so far, and has found no value of no bytes.
func (s *Subscription) HasNoEmptyValues() bool { return s.head.NoEmptyValues && !s.SkippedRows() }

// NoteEmptyValue must succeed before a sink delivers such a value. It changes nothing if check fails.
func (c *Catalog) NoteEmptyValue(ctx context.Context, name string, check func(*Subscription) error) error {
	_, err := c.modify(ctx, name, func(sub *Subscription, head *catalogv1.Head) error {
		head.NoEmptyValues = false
		return check(sub)
	})
	return err
}

// SinkLacks returns what its replica lacked when that last ran, or "".
func (s *Subscription) SinkLacks() string { return s.head.SinkLacks }

// NoteSinkLacks keeps a subscription incomplete while no process runs its replica. It changes nothing if check fails.
func (c *Catalog) NoteSinkLacks(ctx context.Context, name, lacks string, check func(*Subscription) error) error {
	_, err := c.modify(ctx, name, func(sub *Subscription, head *catalogv1.Head) error {
		head.SinkLacks = lacks
		return check(sub)
	})
	return err
}

// Both keep the head small, since each takeover rewrites it.
const (
	// recentPassedKeys are kept even when the sink is past them.
	recentPassedKeys = 50
	maxPassedKeys    = 1000
)

// PassKey lets a sink leave out the rows of key that its destination has refused so far, and starts it again.
func (c *Catalog) PassKey(ctx context.Context, name string, key []byte) (*Subscription, error) {
	now, err := c.Now(ctx)
	if err != nil {
		return nil, err
	}
	key = change.NamedKey(key)
	return c.modify(ctx, name, func(sub *Subscription, head *catalogv1.Head) error {
		if head.Spec.Sink == "" {
			return refused("subscription %q has no sink", name)
		}
		passed := slices.DeleteFunc(head.PassedKeys, func(earlier *fairfeedv1.PassedKey) bool { return bytes.Equal(earlier.Key, key) })
		passed = append(passed, &fairfeedv1.PassedKey{Key: key, Ts: now})
		for progress := c.Progress(sub); len(passed) > recentPassedKeys && !progress.mayMeet(passed[0], sub.Epoch); {
			passed = passed[1:]
		}
		if len(passed) > maxPassedKeys {
			return exhausted("the sink has yet to get past the %d keys that were passed, which is the limit; give it a dead-letter place", maxPassedKeys)
		}
		head.PassedKeys = passed
		return sub.setSink(head, head.Spec.Sink)
	})
}

// mayMeet reports whether a part that starts again could be sent a row that passed covers.
func (p Progress) mayMeet(passed *fairfeedv1.PassedKey, epoch uint64) bool {
	return slices.ContainsFunc(p, func(part PartProgress) bool {
		return part.TS < passed.Ts || len(part.Owed) > 0 && epoch <= passed.Ts
	})
}
