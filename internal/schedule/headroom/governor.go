package headroom

import (
	"context"
	"fmt"
	"math"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/capacity"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

const (
	// processorTarget is the mean wait for a processor that live work can bear. It is short, since a change passes several goroutines.
	processorTarget = 5 * time.Millisecond
	// While an established stream is behind, live work bears owedTarget, and bulk work may fill owedShare of the processors.
	// That stream has the same promise as the others, and catches up only by what they leave.
	owedTarget, owedShare = 25 * time.Millisecond, 0.98
	// Bulk work gets at least so many bytes a second of a link, and of each processor.
	linkFloor, processorFloor = 64 << 10, 4 << 20
	// For the processors a read and a send count as at least so many bytes. Each costs them that much, however few rows it has.
	leastReadBytes, leastSendBytes = 32 << 10, 8 << 10
	// A direction that carries asFull of what the other does shares the blame for a queue. TCP's back-offs leave lulls, so it stays over capacity for linkOverSteps.
	asFull, linkOverSteps = 0.9, 4 * window
	// An alarm holds for alarmFor, and is repeated after half of that.
	alarmFor = 4 * step
)

// Config connects a Governor to what it measures.
type Config struct {
	// Self is the puller's address, by which a status names it.
	Self string
	// Memory is for the pages that are being read, or wait for their consumers.
	Memory  int64
	Echo    Echo
	Sockets *Sockets
	// Feeds yields each storage node's id, with how much later than usual its changes arrive, and all their bytes so far.
	Feeds func(yield func(node uint64, delay time.Duration, bytes uint64))
	// Saturated returns how long live changes have waited for a processor, outside the runtime's own queue.
	Saturated func() time.Duration
	// Alarm asks the other pullers to call GiveWay. It must not block.
	Alarm func(path, host string)
	// LinkQueue is told at each step how long packets wait on the puller's own link.
	LinkQueue func(delay time.Duration)
}

// Governor sets the rates of a puller's gates.
type Governor struct {
	// Reads lets pages and history in from the store. Sends lets those, and replays of the log, out to consumers.
	Reads, Sends *Gate

	config   Config
	echoes   echoes
	runQueue runQueue
	// confirmed is when a handshake last met a queue.
	confirmed atomic.Pointer[time.Time]
	// Crowding says how much rarer than usual streams must make their small messages.
	Crowding Crowding

	mu                            sync.Mutex
	inbound, outbound, processors resource
	last                          totals
	nodes                         map[uint64]*path
	hiccups                       hiccups
	feeds                         feeds
	newcomers                     newcomerLimit
	// shortPath is the one that newcomers last gave way to, here or at another puller, which was heard of at alarmed.
	shortPath string
	alarmed   time.Time
	// told is when it last told the other pullers of one.
	told time.Time
	// readsBegan and lastRead bound the latest run of reads.
	readsBegan, lastRead time.Time
	// owedSteps is for how many more steps an established stream counts as waiting at a gate.
	owedSteps int
}

// resource is a controller with the figures that a status shows.
type resource struct {
	*controller
	kind capacity.Kind
	// use is a running mean of all that is used, live work included. limit is its highest since live work alone was last too much, or 0 if no capacity is known.
	use, limit float64
	// latest is a shorter mean than use.
	latest float64
	// exhausted says that live work alone has been too much, and that a queue has stood lately.
	exhausted bool
	// overSteps is for how many more it is over capacity.
	overSteps int
	// usualLive is a long mean of live work.
	usualLive float64
	// backlog rises with each step in which changes wait for the link, and falls with each other.
	backlog int
}

// totals is the counters at one step.
type totals struct {
	at                           time.Time
	readBytes, sentBytes         int64
	newcomersRead, newcomersSent int64
	reads, sends                 int64
	processorTime                time.Duration
}

// New returns a governor whose gates keep to their opening rate until Run.
func New(config Config) *Governor {
	g := &Governor{
		Reads: NewGate(openingRate, queue.LessReserve(config.Memory)), Sends: NewGate(openingRate, 0), config: config, nodes: make(map[uint64]*path), last: totals{at: time.Now(), processorTime: processorTime()},
		inbound:    resource{kind: capacity.InboundLink, controller: newController(linkTarget, linkFloor)},
		outbound:   resource{kind: capacity.OutboundLink, controller: newController(linkTarget, linkFloor)},
		processors: resource{kind: capacity.CPU, controller: newController(processorTarget, float64(processorFloor*runtime.GOMAXPROCS(0)))},
	}
	g.feeds.shortSteps = make(map[uint64]int)
	g.Reads.memoryShortage = "spare capacity in the memory of puller " + config.Self
	return g
}

// Run works until ctx ends.
func (g *Governor) Run(ctx context.Context) {
	var sensors sync.WaitGroup
	defer sensors.Wait()
	for i := range g.echoes {
		sensors.Go(func() { timeEchoes(ctx, g.config.Echo, &g.echoes[i]) })
	}
	sensors.Go(func() { g.confirmQueues(ctx, g.config.Sockets.handshake) })
	for wait.Sleep(ctx, step) {
		g.step(max(g.runQueue.delay(), g.config.Saturated()))
	}
}

// step takes how long goroutines have waited for a processor since the last.
func (g *Governor) step(runnable time.Duration) {
	now := totals{at: time.Now(), readBytes: g.Reads.Used().Bytes, sentBytes: g.Sends.Used().Bytes, processorTime: processorTime()}
	now.reads, now.newcomersRead = g.Reads.granted()
	now.sends, now.newcomersSent = g.Sends.granted()
	in, out, sending := g.config.Sockets.sense(now.at)
	receiving, owed := g.senseNodes(now.at), g.Reads.holdsHistory() || g.Sends.holdsHistory()

	g.mu.Lock()
	defer g.mu.Unlock()
	if g.processors.stepsSinceFull < window { // a node's changes wait for the processors too
		receiving.helped = ""
	}
	g.giveWayLocked(g.beyondLocked(receiving.helped), g.beyondLocked(sending.helped), now.at)
	seconds := now.at.Sub(g.last.at).Seconds()
	g.senseFeedsLocked(seconds)
	read, sent := float64(max(now.readBytes-g.last.readBytes, 0))/seconds, float64(now.sentBytes-g.last.sentBytes)/seconds
	if read > 0 {
		if now.at.Sub(g.lastRead) > justBegun {
			g.readsBegan = now.at
		}
		g.lastRead = now.at
	}
	// An echo cannot tell the directions apart, but the full one carries more. Both may be full.
	trip := g.echoes.least()
	g.config.LinkQueue(trip.delay)
	g.inbound.target, g.outbound.target = trip.target(), trip.target()
	queueOf := func(link, other *resource) time.Duration {
		if link.total() < asFull*other.total() {
			return 0
		}
		return g.linkQueue(trip)
	}
	inQueue, outQueue := queueOf(&g.inbound, &g.outbound), queueOf(&g.outbound, &g.inbound)
	if g.owedSteps = max(g.owedSteps-1, 0); owed {
		g.owedSteps = window
	}
	usable := safeShare
	if g.processors.target = processorTarget; g.owedSteps > 0 {
		g.processors.target, usable = owedTarget, owedShare
	}
	// Live work's share of the processors is unknown in bytes, so all of theirs is taken for bulk work's.
	g.processors.step(runnable, 0, max(read, sent, float64(max(leastReadBytes*(now.reads-g.last.reads), leastSendBytes*(now.sends-g.last.sends)))/seconds))
	g.inbound.step(inQueue, float64(in)/seconds-read, read)
	g.outbound.step(outQueue, float64(out)/seconds-sent, sent)
	g.config.Sockets.weighBytes(g.processors.scarce() && !g.outbound.scarce())
	g.Crowding.step(g.processors.controller, g.outbound.controller)
	g.newcomers.step(now.at.Sub(g.alarmed) < alarmFor, float64(max(now.newcomersRead-g.last.newcomersRead, now.newcomersSent-g.last.newcomersSent))/seconds)
	g.inbound.note(g.inbound.total(), receiving.backlog)
	g.outbound.note(g.outbound.total(), sending.backlog)
	g.processors.note((now.processorTime-g.last.processorTime).Seconds()/seconds, false)
	if g.processors.limit > 0 {
		g.processors.idle = usable - g.processors.latest/g.processors.limit
	}
	g.last = now
	g.limitLocked(g.Reads, &g.inbound, leastReadBytes, minReadQuantum)
	g.limitLocked(g.Sends, &g.outbound, leastSendBytes, minSendQuantum)
}

// senseNodes looks at the paths from the storage nodes.
func (g *Governor) senseNodes(now time.Time) (seen paths) {
	g.config.Feeds(func(node uint64, delay time.Duration, bytes uint64) {
		if g.nodes[node] == nil {
			g.nodes[node] = new(path)
		}
		g.nodes[node].observeDelay(delay, bytes, now)
		seen.backlog = seen.backlog || delay > shortAfter
		if g.hiccups.outlastedBy(g.nodes[node], now) {
			seen.helped = strconv.FormatUint(node, 10)
		}
	})
	return seen
}

// giveWayLocked takes a storage node and a host whose paths are short, or "". Only the host is news to the other pullers:
// each has its own feed from the node, but may send that host nothing but a newcomer's rows.
func (g *Governor) giveWayLocked(node, host string, now time.Time) {
	if node != "" {
		g.feeds.gaveWay = now
		g.shortPath, g.alarmed = fmt.Sprintf("the path of puller %s from storage node %s", g.config.Self, node), now
	}
	if host == "" {
		return
	}
	g.shortPath, g.alarmed = fmt.Sprintf("the path of puller %s to %s", g.config.Self, host), now
	if now.Sub(g.told) >= alarmFor/2 {
		g.told = now
		g.config.Alarm(g.shortPath, host)
	}
}

// GiveWay holds newcomers back for a moment if one of them is on host, to which another puller's path is short.
// In a large cluster some path always is, so the rest must go on.
func (g *Governor) GiveWay(path, host string) {
	if !g.config.Sockets.servesNewcomerOn(host) {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.shortPath, g.alarmed = path, time.Now()
}

// beyondLocked returns a short path, unless the puller's own link has just been full. Either direction explains a backlog,
// since acknowledgements queue there too. Its own gates are mending that, so other pullers' newcomers would give way for nothing.
func (g *Governor) beyondLocked(path string) string {
	if min(g.inbound.stepsSinceFull, g.outbound.stepsSinceFull) < window {
		return ""
	}
	return path
}

// note follows a step, in which so much was used in all.
func (r *resource) note(use float64, backlog bool) {
	if backlog {
		r.backlog = min(r.backlog+1, window)
	} else {
		r.backlog = max(r.backlog-1, 0)
	}
	r.usualLive += (r.live - r.usualLive) / (2 * window)
	r.use += (use - r.use) / window
	r.latest += (use - r.latest) / 3
	r.overSteps = max(r.overSteps-1, 0)
	switch r.exhausted = r.exhausted && r.scarce(); {
	case r.overloaded() && r.kind == capacity.CPU:
		r.limit, r.exhausted, r.overSteps = r.use, true, 1
	case r.overloaded() && r.backlog >= window/2: // Others' traffic can keep a queue on a link that still carries all of the puller's.
		r.limit, r.overSteps = r.use, linkOverSteps
	case r.capacity == 0 && !r.scarce():
		r.limit = 0
	default:
		r.limit = max(r.limit, r.latest)
	}
}

// overCapacity reports whether live work alone does not fit.
func (r *resource) overCapacity() bool { return r.overSteps > 0 }

// limitLocked holds a gate to what its link and the processors both have room for, and its newcomers to what the paths have.
func (g *Governor) limitLocked(gate *Gate, link *resource, leastBytes, minQuantum float64) {
	tightest := link
	if g.processors.scarce() && (g.processors.rate < link.rate || !link.scarce()) {
		tightest = &g.processors
	}
	rate, newcomers := min(link.rate, g.processors.rate), g.newcomers.rate()
	var shortage, ofNewcomers string // a rate that is only growing is soon enough
	switch {
	case tightest.overCapacity():
		shortage = fmt.Sprintf("the %s of puller %s, which is over capacity", tightest.kind, g.config.Self)
	case tightest.scarce():
		shortage = fmt.Sprintf("spare capacity on the %s of puller %s", tightest.kind, g.config.Self)
	}
	switch {
	case tightest.overCapacity() || rate < newcomers:
	case g.newcomers.givingWay:
		ofNewcomers = "established subscriptions, which need " + g.shortPath
	default:
		ofNewcomers = "its rate to recover from giving way to established subscriptions, which lately needed " + g.shortPath
	}
	gate.setRates(queue.Rates{Bytes: rate, PageBytes: newcomers, Tasks: g.processors.rate / leastBytes}, shortage, ofNewcomers)
	room := newcomers
	if tightest.scarce() {
		room = min(room, rate)
	}
	gate.room.Store(&room)

	// A smaller page costs as much of a slot, so a burst has no bound unless the network is short.
	burstRate := math.Inf(1)
	if link.scarce() {
		burstRate = link.rate
	}
	quantum := func(rate float64) int64 {
		return int64(min(max(rate*quantumTime.Seconds(), minQuantum), math.MaxInt32))
	}
	gate.quantum.Store(quantum(burstRate))
	gate.newcomersQuantum.Store(quantum(min(burstRate, newcomers)))
}

// Report describes the puller's headroom.
func (g *Governor) Report() *fairfeedv1.Headroom {
	g.mu.Lock()
	defer g.mu.Unlock()
	inbound, outbound, processors := g.inbound.report(), g.outbound.report(), g.processors.report()
	// Processor time follows bytes.
	processors.LiveUse *= (inbound.LiveUse + outbound.LiveUse) / max(inbound.Use+outbound.Use, 1)
	if !g.processors.exhausted { // a burst of goroutines queues on processors that are mostly idle
		processors.Limit = float64(runtime.GOMAXPROCS(0))
	}
	memory := &fairfeedv1.Headroom_Resource{Name: string(capacity.Memory), Use: float64(g.Reads.Used().Memory), Limit: float64(g.config.Memory)}
	_, memory.Scarce = g.Reads.Shortage(true)
	return &fairfeedv1.Headroom{Resources: []*fairfeedv1.Headroom_Resource{inbound, outbound, processors, memory}}
}

func (r *resource) report() *fairfeedv1.Headroom_Resource {
	report := &fairfeedv1.Headroom_Resource{
		Name: string(r.kind), Use: r.use, LiveUse: r.use, Limit: r.limit, BulkBytesPerSecond: r.bulk,
		DelaySeconds: r.delay.Seconds(), Scarce: r.scarce() && r.used(), OverCapacity: r.overCapacity(),
	}
	if r.kind != capacity.CPU {
		report.LiveUse = min(max(r.usualLive, 0), r.use)
	}
	return report
}
