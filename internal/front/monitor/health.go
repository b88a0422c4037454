package monitor

import (
	"cmp"
	"slices"
	"strings"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// unreadAfter lets a consumer restart unremarked.
const unreadAfter = 30 * time.Second

// StateName returns the API's state, as metrics have it.
func (s Subscription) StateName() string { return strings.ToLower(s.GetState().String()) }

// Incomplete reports whether its copy lacks something that its rules ask for.
func (s Subscription) Incomplete() bool { return s.GetLackCount() > 0 }

// StateLabel returns the state as it is shown to people, who must never read "running" of an incomplete copy.
func (s Subscription) StateLabel() string {
	switch {
	case !s.Incomplete():
		return s.StateName()
	case s.GetState() == fairfeedv1.Subscription_RUNNING:
		return "incomplete"
	}
	return s.StateName() + ", incomplete"
}

// These begin the reasons that a healthy stream has between two watermarks.
const (
	AwaitsRound = "waiting for the store's next resolved timestamp"
	AwaitsFlush = "waiting for the sink's next flush"
	AwaitsAck   = "waiting for an acknowledgement"
)

// Note returns its reason, without those waits unless it is in trouble.
func (s Subscription) Note() string {
	return strings.Join(slices.DeleteFunc(strings.Split(s.GetStateReason(), "; "), func(clause string) bool {
		return s.Trouble() == "" && (clause == AwaitsRound || strings.HasPrefix(clause, AwaitsFlush) || strings.HasPrefix(clause, AwaitsAck))
	}), "; ")
}

// UnlistedTables counts those whose names the status had no room for.
func (s Subscription) UnlistedTables() int { return int(s.GetTableCount()) - len(s.GetTableNames()) }

// UnlistedLacks counts those for which the status had no room.
func (s Subscription) UnlistedLacks() int { return int(s.GetLackCount()) - len(s.GetLacks()) }

// LackText says what is lacking, and why.
func LackText(lack *fairfeedv1.Lack) string {
	if lack.GetTable() == "" {
		return lack.GetReason()
	}
	return lack.GetDatabase() + "." + lack.GetTable() + ": " + lack.GetReason()
}

// Consumers counts the parts that have one.
func (s Subscription) Consumers() (n int) {
	for _, part := range s.GetParts() {
		if part.GetConnected() {
			n++
		}
	}
	return n
}

// ConsumerDelay returns the longest of its parts', in seconds.
func (s Subscription) ConsumerDelay() (longest float64) {
	for _, part := range s.GetParts() {
		longest = max(longest, part.GetConsumerDelaySeconds())
	}
	return longest
}

// Stalled reports whether a connected consumer has stopped reading or acknowledging.
func (s Subscription) Stalled() bool {
	return slices.ContainsFunc(s.GetParts(), (*fairfeedv1.Part).GetStalled)
}

// Unread reports whether some part has been without a consumer for longer than a restart takes.
func (s Subscription) Unread() bool {
	if state := s.GetState(); state == fairfeedv1.Subscription_PAUSED || state == fairfeedv1.Subscription_FAILED || state == fairfeedv1.Subscription_HELD || len(s.GetSilentPullers()) > 0 {
		return false
	}
	if s.GetEtcdError() != "" { // No consumer can connect.
		return false
	}
	for _, part := range s.GetParts() {
		if !part.GetConnected() && Lag(s.GetNowTs(), part.GetCheckpointTs()) > unreadAfter.Seconds() {
			return true
		}
	}
	return false
}

// SinkFailing reports whether some part of its sink is retrying or has stopped.
func (s Subscription) SinkFailing() bool {
	return slices.ContainsFunc(s.GetParts(), func(part *fairfeedv1.Part) bool {
		state := part.GetSink().GetState()
		return state == fairfeedv1.SinkStatus_RETRYING || state == fairfeedv1.SinkStatus_STOPPED
	})
}

// ConsumerInTrouble reports whether a consumer or a sink, and not the cluster, is what falls behind.
func (s Subscription) ConsumerInTrouble() bool { return s.SinkFailing() || s.Stalled() || s.Unread() }

// Late reports whether the pullers send a running subscription later than is promised.
func (s Subscription) Late() bool {
	sentLag := max(Lag(s.GetNowTs(), s.GetWatermarkTs()), Lag(s.GetNowTs(), s.GetResolvedTs()))
	return s.GetState() == fairfeedv1.Subscription_RUNNING && sentLag > PromisedLag.Seconds()
}

// Trouble names in a word or two what its state does not show, or returns "".
func (s Subscription) Trouble() string {
	switch {
	case s.GetEtcdError() != "":
		return "etcd failing"
	case s.SinkFailing() && s.GetState() != fairfeedv1.Subscription_FAILED && s.GetState() != fairfeedv1.Subscription_HELD:
		return "sink failing"
	case s.Stalled():
		return "stalled"
	case s.GetOverCapacity() != "":
		return "over capacity"
	case len(s.GetSilentPullers()) > 0:
		return "puller silent"
	case s.Late():
		return "late"
	case s.Unread():
		return "unread"
	}
	return ""
}

// Lag returns the age of the acknowledged position in seconds, or -1 if that is unknown. Nothing else shows
// what a consumer has: buffers take minutes of a quiet stream, so what was sent stays fresh while nobody reads it.
func (s Subscription) Lag() float64 { return Lag(s.GetNowTs(), s.GetCheckpointTs()) }

// compareUrgency orders equals by name, so that they keep their places between samples.
func compareUrgency(a, b Subscription) int {
	if order := cmp.Compare(b.urgency(), a.urgency()); order != 0 {
		return order
	}
	if order := cmp.Compare(int(b.Lag()), int(a.Lag())); a.urgency() == late && order != 0 {
		return order
	}
	return cmp.Compare(a.GetSpec().GetName(), b.GetSpec().GetName())
}

// The urgencies, least first.
const (
	well = iota
	scanning
	troubled
	late
	incomplete
	failed
)

// holdExpiresSoon agrees with the alert on that, which sees only the most urgent subscriptions.
func (s Subscription) holdExpiresSoon() bool {
	return s.GetHoldExpireTime() != nil && s.GetHoldExpireTime().AsTime().Sub(tso.Time(s.GetNowTs())) <= 4*time.Hour
}

func (s Subscription) urgency() int {
	switch {
	case s.GetState() == fairfeedv1.Subscription_FAILED || s.GetState() == fairfeedv1.Subscription_HELD:
		return failed
	case s.Incomplete():
		return incomplete
	case s.Late() || s.SinkFailing() || s.Stalled():
		return late
	case s.Trouble() != "" || s.holdExpiresSoon():
		return troubled
	case s.GetState() == fairfeedv1.Subscription_SCANNING:
		return scanning
	}
	return well
}
