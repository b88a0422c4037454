package headroom

import "time"

// MeanOver is the time over which LiveBytes and FeedBytes are averaged.
const MeanOver = 2 * window * step

const (
	// A queue that has stood for standingSteps is no burst.
	standingSteps = 3
	// Changes that are lateAfter later than usual have waited somewhere.
	lateAfter = 100 * time.Millisecond
	// A node's path is full once it has been short for fullPathSteps, in most of which newcomers have given way.
	fullPathSteps = 15
	// Reads count as just begun for justBegun, after a pause of as long.
	justBegun = 3 * time.Second
)

// Pressure is how hard the resources are pressed that a second copy needs. Rates are bytes a second.
type Pressure struct {
	// Queued says that live work queues for the inbound link or the processors, and Late that some node's changes are late.
	Queued, Late bool
	// Owed says that an established stream is behind, and waits for room.
	Owed bool
	// These say that work which passes no gate does not fit.
	LinkFull, PathFull, ProcessorsFull bool
	// These say for what reads wait at their gate.
	BulkWaitsForLink, BulkWaitsForPath, BulkWaitsForProcessors bool
	// ProcessorsLimitSends says that the processors set the rate of the send gate.
	ProcessorsLimitSends bool
	// ReadsBegan says that reads have only just begun on a network without hiccups, so that a queue proves a full link.
	ReadsBegan bool
	// OutboundFull says that live streams alone do not fit the outbound link. OutboundShare is how much of it they take while sends wait for it, and otherwise 0.
	OutboundFull  bool
	OutboundShare float64
	// LinkCapacity is what came in while a queue last stood.
	LinkCapacity float64
	// Bytes is all that comes in, LiveBytes what passes no gate, and FeedBytes the live changes among that.
	Bytes, LiveBytes, FeedBytes float64
}

// feeds is what the governor has seen of the storage nodes' live changes.
type feeds struct {
	late bool
	// shortSteps counts for each node the steps in a row in which its changes have waited.
	shortSteps map[uint64]int
	bytes      uint64
	rate       float64
	// gaveWay is when newcomers last gave way to one.
	gaveWay time.Time
}

// senseFeedsLocked follows a step of so many seconds.
func (g *Governor) senseFeedsLocked(seconds float64) {
	f := &g.feeds
	var total uint64
	f.late = false
	g.config.Feeds(func(node uint64, delay time.Duration, bytes uint64) {
		total, f.late = total+bytes, f.late || delay > lateAfter
		if delay > shortAfter {
			f.shortSteps[node]++
		} else {
			delete(f.shortSteps, node)
		}
	})
	f.rate += (float64(total-min(f.bytes, total))/seconds - f.rate) / float64(MeanOver/step)
	f.bytes = total
}

// Pressure describes the last step.
func (g *Governor) Pressure() Pressure {
	waitsFor, memory := g.Reads.Shortage(true)
	readsWait, remote := waitsFor != "" && !memory, g.config.Sockets.useLink()
	sendsWaitFor, _ := g.Sends.Shortage(true)
	noisy := g.config.Sockets.noisy()
	g.mu.Lock()
	defer g.mu.Unlock()
	link, newcomers := &g.inbound, g.newcomers.rate()
	p := Pressure{
		Queued: max(link.queuedSteps, g.processors.queuedSteps) >= standingSteps, Late: g.feeds.late, ReadsBegan: !noisy && time.Since(g.readsBegan) < justBegun,
		Owed:             g.owedSteps > 0,
		LinkFull:         link.overloadedSteps >= standingSteps && g.feeds.late,
		ProcessorsFull:   g.processors.overloaded(),
		BulkWaitsForLink: readsWait && link.scarce() && link.rate <= min(g.processors.rate, newcomers),
		BulkWaitsForPath: readsWait && remote && newcomers < link.rate && time.Since(g.feeds.gaveWay) < forgetAfter,
		LinkCapacity:     link.capacity, Bytes: link.use, LiveBytes: link.usualLive, FeedBytes: g.feeds.rate,
	}
	p.BulkWaitsForProcessors = readsWait && g.processors.scarce() && g.processors.rate < min(link.rate, newcomers)
	p.ProcessorsLimitSends = g.processors.scarce() && g.processors.rate < newcomers && (g.processors.rate < g.outbound.rate || !g.outbound.scarce())
	if out := &g.outbound; out.scarce() && out.capacity > 0 && sendsWaitFor != "" && out.rate <= g.processors.rate {
		p.OutboundShare = out.usualLive / out.capacity
	}
	p.OutboundFull = g.outbound.overCapacity()
	for _, steps := range g.feeds.shortSteps {
		p.PathFull = p.PathFull || remote && steps >= fullPathSteps && g.processors.stepsSinceFull > window
	}
	return p
}

// LinkOverCapacity reports whether live changes alone have filled the link in the last few seconds.
func (g *Governor) LinkOverCapacity() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.inbound.overCapacity() || g.outbound.overCapacity()
}
