package monitor

import (
	"cmp"
	"slices"
	"strings"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// unreadAfter lets a consumer restart unremarked.
const unreadAfter = 30 * time.Second

// StateName returns the state as it is shown to people.
func (s Subscription) StateName() string { return strings.ToLower(s.GetState().String()) }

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
	if state := s.GetState(); state == fairfeedv1.Subscription_PAUSED || state == fairfeedv1.Subscription_FAILED {
		return false
	}
	for _, part := range s.GetParts() {
		if !part.GetConnected() && Lag(s.GetNowTs(), part.GetCheckpointTs()) > unreadAfter.Seconds() {
			return true
		}
	}
	return false
}

// Late reports whether a running subscription lags by more than is promised.
func (s Subscription) Late() bool {
	return s.GetState() == fairfeedv1.Subscription_RUNNING && s.WorstLag() > PromisedLag.Seconds()
}

// Trouble names in a word or two what its state does not show, or returns "".
func (s Subscription) Trouble() string {
	switch {
	case s.Stalled():
		return "stalled"
	case s.GetOverCapacity() != "":
		return "over capacity"
	case s.Late():
		return "late"
	case s.Unread():
		return "unread"
	}
	return ""
}

// WorstLag returns the greater of the watermark and resolved lags, or -1 if neither is known.
func (s Subscription) WorstLag() float64 {
	return max(Lag(s.GetNowTs(), s.GetWatermarkTs()), Lag(s.GetNowTs(), s.GetResolvedTs()))
}

// compareUrgency orders equals by name, so that they keep their places between samples.
func compareUrgency(a, b Subscription) int {
	if order := cmp.Compare(b.urgency(), a.urgency()); order != 0 {
		return order
	}
	if order := cmp.Compare(int(b.WorstLag()), int(a.WorstLag())); a.urgency() == late && order != 0 {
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
	failed
)

func (s Subscription) urgency() int {
	switch {
	case s.GetState() == fairfeedv1.Subscription_FAILED:
		return failed
	case s.Late():
		return late
	case s.Trouble() != "":
		return troubled
	case s.GetState() == fairfeedv1.Subscription_SCANNING:
		return scanning
	}
	return well
}
