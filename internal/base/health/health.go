// Package health says how fresh each puller is, by outcome: how late live changes pass through it.
//
// Work belongs where it is fresher. So a puller is slow only beside one that is fresh and has room, and by a margin.
// A slow store, or a load that is too much for all, makes none slow. See journal/placement.md.
package health

import "time"

const (
	// Margin is the least difference that moves any work. Healthy pullers differ by a tenth of it.
	Margin = 500 * time.Millisecond
	// goneAfter is several missed heartbeats.
	goneAfter = 1500 * time.Millisecond
)

// Health is what is known of one puller. The zero value is that of a fresh one.
type Health struct {
	// Delay is how much later than usual live changes pass through it. No open transaction, slow consumer or single storage node counts.
	Delay time.Duration
	// Outrun says that its readers or its peers find other pullers quicker to reach. Once the readers have left, no delay shows that.
	Outrun bool
	// Cause says in a few words what is slow about it, while it is late.
	Cause string
	// Saturated says that it has no room for its own work, or has lately had none: a full puller is fresh for a moment now and then.
	Saturated bool
	// Congested lists the hosts to which its changes have just had to wait for the network.
	Congested []string
	// Scanning says that it has read a page of a snapshot lately.
	Scanning bool
	// Gone says that it refuses heartbeats, or has long left them unanswered.
	Gone bool
}

// Late reports whether it delays changes, whoever is to blame.
func (h Health) Late() bool { return h.Gone || h.Outrun || h.Delay > Margin }

// WorseThan reports whether work would be clearly fresher at the other. Two that both fall behind are never that far apart for long.
func (h Health) WorseThan(other Health) bool {
	return !other.Gone && (h.Gone || h.Outrun && !other.Late() || h.Delay > 2*other.Delay+Margin)
}

// HasRoom reports whether it is an alternative for more work.
func (h Health) HasRoom() bool { return !h.Late() && !h.Saturated }

// SlowBeside reports whether the other has room, and is clearly better.
func (h Health) SlowBeside(other Health) bool { return other.HasRoom() && h.WorseThan(other) }

// Declines reports whether an heir should leave a slice's streams to its owner. One that is late
// itself would only be later with them, and the slice would be followed twice. One whose link has no room for the slice
// takes it only from an owner that is gone: behind a full link a few connections starve while most seem fresh.
func (h Health) Declines(owner Health, noRoom bool) bool {
	return noRoom && !owner.Gone || h.Late() && !owner.WorseThan(h)
}
