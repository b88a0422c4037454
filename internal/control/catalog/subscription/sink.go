package subscription

import (
	"cmp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/fail"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/sinkkind"
)

// Sink returns the URI to which the cluster delivers s, or "". Its version rises whenever it is set.
func (s *Subscription) Sink() (uri string, version uint64) {
	return s.Head.Spec.Sink, s.Head.SinkVersion
}

// SinkToRun returns the URI that s's sink goes by. One from before release 5f0f7990 keeps the defaults that it had.
func (s *Subscription) SinkToRun() string {
	uri, kind := s.Head.Spec.Sink, s.SinkKind()
	switch {
	case s.Head.FormerDefaults && kind.Mirrors:
		return sinkkind.WithDefault(uri, "audit", "false")
	case s.Head.FormerDefaults && kind.Nameless:
		return sinkkind.WithDefault(uri, "late-clears", "false")
	}
	return uri
}

// SinkIdentity returns that of the destination to which s was last delivered, or nil if that is not known.
func (s *Subscription) SinkIdentity() *fairfeedv1.SinkIdentity { return s.Head.SinkIdentity }

// PassedKeys returns the keys whose refused rows its sink was told to leave out.
func (s *Subscription) PassedKeys() []*fairfeedv1.PassedKey { return s.Head.PassedKeys }

// WantsRowsAt reports whether a move of s's sink to uri needs a snapshot. A replica may have adopted its rows, and the next has none.
func (s *Subscription) WantsRowsAt(uri string) bool { return s.WantsRows() || s.IsReplicaAt(uri) }

func (s *Subscription) IsReplicaAt(uri string) bool {
	return len(s.Tables) > 0 && sinkkind.Of(uri).Mirrors
}

// SetSink makes the sink of a later head start again with uri, unless that is no longer the sink of s.
func (s *Subscription) SetSink(head *catalogv1.Head, uri string) error {
	if head.Id != s.ID || head.SinkVersion != s.Head.SinkVersion {
		return fail.Aborted("the sink of subscription %q was changed meanwhile", s.Name)
	}
	head.NoEmptyValues = head.NoEmptyValues && uri != ""
	NoteUpdate(head, SinkSetting)
	SetTerms(head, uri, head.Spec.Copy)
	s.RestartSink(head)
	return nil
}

func (s *Subscription) RestartSink(head *catalogv1.Head) {
	head.SinkVersion++
	for part, session := range head.Sessions {
		head.Sessions[part] = NextSession(session, s.ID)
	}
}

// AdmitConsumer refuses one whose acknowledgements would make a sink skip changes.
func (s *Subscription) AdmitConsumer() error {
	if s.Head.Spec.Sink == "" {
		return nil
	}
	return fail.Refused("subscription %q is delivered to a sink, so others may only peek at it", s.Name)
}

// HasNoEmptyValues reports whether a sink has been given all the rows and changes of s so far, and has found no value of no bytes.
func (s *Subscription) HasNoEmptyValues() bool { return s.Head.NoEmptyValues && !s.SkippedRows() }

// LeftOut covers the refused rows that its copy lacks, unless SinkLacks tells of them.
func (s *Subscription) LeftOut() keys.Set { return keys.SetFromProto(s.Head.LeftOut) }

// SinkLacks returns what its destination had a record of lacking when the sink last ran, or "".
func (s *Subscription) SinkLacks() string { return s.Head.SinkLacks }

// These keep the head small, since each takeover rewrites it.
const (
	// RecentPassedKeys are kept even when the sink is past them.
	RecentPassedKeys = 50
	MaxPassedKeys    = 1000
	// MaxLeftOut is how many ranges LeftOut may have.
	MaxLeftOut = 100
)

// A topic, unlike a folder or a table, may hold several subscriptions' rows, and a sink may come back to one that it has left.

// MaxLeftTopics keeps the head small, since each takeover rewrites it.
const MaxLeftTopics = 32

// IsAt reports whether known, which may be nil, is the identity of the destination that has place and mark.
func IsAt(known *fairfeedv1.SinkIdentity, place, mark string) bool {
	return known != nil && known.Place == place && (known.Mark == "" || mark == "" || known.Mark == mark)
}

// WithMark gives an identity a mark, unless it has one.
func WithMark(known *fairfeedv1.SinkIdentity, mark string) *fairfeedv1.SinkIdentity {
	known = proto.CloneOf(known)
	known.Mark = cmp.Or(known.Mark, mark)
	return known
}

// LeftTopic returns the identity that a topic had when s's sink left it, or nil.
func (s *Subscription) LeftTopic(place, mark string) *fairfeedv1.SinkIdentity {
	for _, left := range s.Head.LeftTopics {
		if IsAt(left, place, mark) {
			return left
		}
	}
	return nil
}

// LeaveTopic remembers how the sink's destination was written, if that is a topic.
func LeaveTopic(head *catalogv1.Head) {
	left := head.SinkIdentity
	if left.GetPartitions() == 0 {
		return
	}
	all := append(slices.DeleteFunc(head.LeftTopics, func(earlier *fairfeedv1.SinkIdentity) bool { return earlier.Place == left.Place }), left)
	head.LeftTopics = all[max(len(all)-MaxLeftTopics, 0):]
}

// PlaceFor returns the topic or the receiver at which a new sink claims its keys, or "". found is what its destination is called.
func PlaceFor(uri, found string) string {
	if uri == "" || sinkkind.Of(uri).KeepsPositions {
		return ""
	}
	return cmp.Or(ReceiverOf(uri), found)
}

// PlaceOf returns the topic or the receiver at which a head's sink has its keys, or "".
func PlaceOf(head *catalogv1.Head) string {
	found := head.SinkIdentity.GetPlace()
	switch place := PlaceFor(head.Spec.Sink, cmp.Or(found, head.SinkPlace)); {
	case place != AnyReceiver || head.SinkPlace != "" && !strings.HasPrefix(head.SinkPlace, receiverAt):
		return place
	case found == "":
		return ""
	}
	return receiverAt + found
}

func (s *Subscription) Place() string { return PlaceOf(s.Head) }

// A webhook's receiver cannot say who it is, and any two URLs may lead to one. So all webhooks count as one place,
// but for those whose URIs give their receivers different names.
const (
	AnyReceiver   = "any receiver"
	namedReceiver = AnyReceiver + " named "
	// receiverAt is for the webhooks that release 9638e84 stored. It told them apart by URL, and they must go on.
	receiverAt = AnyReceiver + " at "
)

// IsReceiver reports whether a place is a webhook's.
func IsReceiver(place string) bool { return strings.HasPrefix(place, AnyReceiver) }

// MayBeOne reports whether sinks at two places may write to the same copy.
func MayBeOne(a, b string) bool {
	return a == b || a == AnyReceiver && IsReceiver(b) || b == AnyReceiver && IsReceiver(a)
}

// ReceiverOf returns the place of a new webhook, or "" for any other URI.
func ReceiverOf(uri string) string {
	if !sinkkind.Of(uri).Nameless {
		return ""
	}
	if name := sinkkind.Param(uri, "receiver"); name != "" {
		return namedReceiver + name
	}
	return AnyReceiver
}

// LeavesReceiver reports whether a webhook at uri may fill another copy than s's does, even at the same host and path.
func (s *Subscription) LeavesReceiver(uri string) bool {
	present := s.Head.Spec.Sink
	if from, to := ReceiverOf(present), ReceiverOf(uri); from != AnyReceiver && to != AnyReceiver {
		return from != to
	}
	return sinkkind.Param(present, "query") != sinkkind.Param(uri, "query")
}
