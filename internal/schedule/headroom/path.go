package headroom

import "time"

const (
	// A path is short once established work has been waiting on it for shortAfter.
	shortAfter = 300 * time.Millisecond
	// Its rate is measured over ratePeriod. Newcomers give way for a second more than that, and then for as long as the rate rises.
	ratePeriod, giveWayFor = 2 * time.Second, 3 * time.Second
	// Newcomers are to blame if it then carries less than harmlessShare of what it did without them.
	harmlessShare = 0.85
	// In case that measurement was wrong, it is made again after firstRetrial, and then after four times as long each time.
	firstRetrial = 15 * time.Second
	// A shortage that passes within longestHiccup is a hiccup. A puller remembers one for pathMemory, in which streams try even a thin path once.
	longestHiccup, pathMemory = time.Second, 6 * time.Minute
)

// paths is what one step sees of all the connections in one direction.
type paths struct {
	// backlog says that some changes wait for the network.
	backlog bool
	// helped is the node or host at the end of a path that newcomers should give way to, if there is one.
	helped string
}

// hiccups keeps the brief stalls of a noisy network from starving newcomers. A lost packet or a paused machine
// stalls a connection whatever newcomers do, and among a thousand connections one is always stalled.
type hiccups struct{ last time.Time }

// outlastedBy reports whether newcomers must give way to p. Where hiccups have been seen, p must first prove to be none.
func (h *hiccups) outlastedBy(p *path, now time.Time) bool {
	if p.hiccup.After(h.last) {
		h.last = p.hiccup
	}
	return p.state == pathHelped && (!h.seen(now) || now.Sub(p.shortSince) > longestHiccup)
}

func (h *hiccups) seen(now time.Time) bool { return now.Sub(h.last) <= pathMemory }

type pathState int

const (
	// pathClear carries all that its streams have.
	pathClear pathState = iota
	// pathHelped is short, and newcomers give way to it.
	pathHelped
	// pathThin is short even so. Newcomers go on for as long as it carries about as much with them as without.
	pathThin
)

// path judges by the outcome whether newcomers are in the way of one connection. A full link, switch or
// machine anywhere along it has the same effect, so none of them need be sensed. It is a pure state machine.
type path struct {
	state pathState
	// waited rises while there is a backlog, and falls twice as fast while there is none.
	waited  time.Duration
	retrial time.Duration
	// firstDelay is how late a node's changes were when they were first seen to be.
	firstDelay time.Duration
	// entered is when it came to its state, seen its last sample, and woke its first after a pause.
	entered, seen, woke time.Time
	// shortSince is when it was last clear, and hiccup when a hiccup last ended.
	shortSince, hiccup time.Time
	// rate is what it carried in the last period, in bytes a second, and rateAlone what it carried while newcomers gave way.
	rate, rateAlone float64
	periodBegan     time.Time
	periodBytes     uint64
	// clearAt is when it last had no backlog, and clearBytes what it had carried by then.
	clearAt    time.Time
	clearBytes uint64
}

// observeDelay is observe for a node whose changes are so late. A short path makes them ever later.
// A backlog that appears at once and then shrinks is that of a pause, at either end.
func (p *path) observeDelay(delay time.Duration, bytes uint64, now time.Time) {
	if now.Sub(p.seen) > shortAfter {
		p.woke = now
	}
	if delay <= shortAfter {
		p.firstDelay = 0
	} else if p.firstDelay == 0 || now.Sub(p.woke) <= shortAfter { // The first figures after a pause may be from before it.
		p.firstDelay = delay
	}
	p.observe(delay > shortAfter && (p.state != pathClear || delay > p.firstDelay), bytes, now)
}

// observe takes whether established changes wait for the network, and all the bytes that the connection has carried.
func (p *path) observe(backlog bool, bytes uint64, now time.Time) {
	elapsed := min(now.Sub(p.seen), shortAfter)
	if !backlog {
		elapsed *= -2
	}
	p.waited, p.seen = min(max(p.waited+elapsed, 0), shortAfter), now

	if p.waited == 0 {
		p.clearAt, p.clearBytes = now, bytes
	} else if p.state == pathClear && p.waited == shortAfter { // What it carried before says only what there was to send.
		p.periodBegan, p.periodBytes = now, bytes
		p.rate = float64(bytes-p.clearBytes) / now.Sub(p.clearAt).Seconds()
	}

	period := now.Sub(p.periodBegan)
	measured := period >= ratePeriod
	if measured {
		p.rate = float64(bytes-p.periodBytes) / period.Seconds()
	}
	if measured || p.state == pathHelped && now.Sub(p.entered) <= giveWayFor-ratePeriod {
		p.periodBegan, p.periodBytes = now, bytes
	}
	if p.state == pathClear {
		p.shortSince = now
	} else if p.waited == 0 && now.Sub(p.shortSince) <= longestHiccup {
		p.hiccup = now
	}
	hurt := measured && p.rate < harmlessShare*p.rateAlone
	switch {
	case p.waited == 0:
		p.state, p.retrial, p.rateAlone = pathClear, 0, 0
	case p.state == pathClear && p.waited == shortAfter, p.state == pathThin && (hurt || now.Sub(p.entered) > p.retrial):
		p.state, p.entered, p.periodBegan, p.periodBytes = pathHelped, now, now, bytes
	case p.state == pathHelped && measured && harmlessShare*p.rate > p.rateAlone: // what newcomers had sent may still be draining
		p.rateAlone = p.rate
	case p.state == pathHelped && measured:
		p.state, p.entered, p.rateAlone, p.retrial = pathThin, now, p.rate, max(4*min(p.retrial, time.Hour), firstRetrial)
	}
}
