package scenario

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
)

// The shortest and longest that a drawn fault lasts.
const shortestFault, longestFault Seconds = 0.5, 8

// faultDraw turns one random_faults event into plain events. It depends on
// the scenario alone, so every machine of a run draws the same.
type faultDraw struct {
	*Scenario
	random *rand.Rand
	now    Seconds
	// lasts is how long the fault being drawn lasts.
	lasts Seconds
	// busy holds when each process's last fault ends. Faults overlap freely,
	// but a process is never killed or paused twice at once.
	busy   map[string]Seconds
	events []Event
}

func (s *Scenario) drawFaults(e Event, index int) []Event {
	d := &faultDraw{Scenario: s, random: rand.New(rand.NewPCG(s.Seed, uint64(index))), now: e.At, busy: map[string]Seconds{}}
	kinds := []func(){
		d.pullerCrash, d.pullerCrash, d.pullerFault, d.partition, d.isolation,
		d.nodeFault, d.nodeFault, d.placementFault, d.consumerFault, d.silence, d.topology, d.topology,
	}
	if s.Pullers.LinkMbitS.any() {
		kinds = append(kinds, d.squeeze, d.squeeze)
	}
	if !e.Draws(OutageFaults) {
		kinds = nil
	}
	if e.Draws(SlowFaults) {
		kinds = append(kinds, d.slowKinds(e.Until)...)
	}
	for {
		d.now += e.MeanGap * Seconds(d.random.ExpFloat64())
		if d.now+shortestFault > e.Until {
			return d.events
		}
		d.lasts = min(shortestFault+(longestFault-shortestFault)*Seconds(d.random.Float64()), e.Until-d.now)
		pick(d.random, kinds...)()
	}
}

// FaultKinds are the events that disturb the store, a puller or a consumer.
var FaultKinds = []string{
	ChangeLeaders, Move, Split, Merge, SilenceShards, RepeatCommit, InvertCommits,
	RollingRestart, KillNode, PauseNode, IsolateNode, KillPlacement, PausePlacement,
	Partition, IsolatePuller, LimitLink, StopPuller, KillPuller, PausePuller, KillConsumer, PauseConsumer,
	LimitCPU, AddRivals, LimitFlows, LosePackets, SlowPlacement,
}

// Faults returns the occurrences of those events.
func (s *Scenario) Faults() []Event {
	return slices.DeleteFunc(s.Occurrences(), func(e Event) bool { return !slices.Contains(FaultKinds, e.Do) })
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func (d *faultDraw) add(at Seconds, e Event) {
	e.At, e.Times = at, 1
	d.events = append(d.events, e)
}

// claim reserves a process for the fault being drawn, unless another has it.
func (d *faultDraw) claim(process string) bool {
	const timeToStart = 0.5
	if d.busy[process] > d.now {
		return false
	}
	d.busy[process] = d.now + d.lasts + timeToStart
	return true
}

func (d *faultDraw) claimPuller() []int {
	if p := d.random.IntN(d.Pullers.Count); d.claim(fmt.Sprint("puller ", p)) {
		return []int{p}
	}
	return nil
}

// pullerCrash brings a puller back on its own disk, an empty one, or a copy
// taken at a random earlier time.
func (d *faultDraw) pullerCrash() {
	puller := d.claimPuller()
	if puller == nil {
		return
	}
	disk := pick(d.random, "kept", "saved", "empty")
	if disk == "saved" {
		d.add(d.now*Seconds(d.random.Float64()), Event{Do: SavePullerDisk, Pullers: puller})
	}
	d.add(d.now, Event{Do: KillPuller, Pullers: puller})
	d.add(d.now+d.lasts, Event{Do: RestartPuller, Pullers: puller, Disk: disk})
}

func (d *faultDraw) pullerFault() {
	if puller := d.claimPuller(); puller != nil {
		d.add(d.now, Event{Do: pick(d.random, PausePuller, PausePuller, StopPuller), Pullers: puller, For: d.lasts})
	}
}

func (d *faultDraw) partition() {
	first := d.random.IntN(d.Store.Nodes)
	d.add(d.now, Event{
		Do: Partition, For: d.lasts, Pullers: []int{d.random.IntN(d.Pullers.Count)},
		Nodes:     Nodes{first, first + 1 + d.random.IntN(d.Store.Nodes-first)},
		Direction: pick(d.random, "node_to_puller", "puller_to_node", "both"),
	})
}

// squeeze leaves a link between a hundredth and all of its rate.
func (d *faultDraw) squeeze() {
	p := d.random.IntN(d.Pullers.Count)
	if whole := d.Pullers.LinkMbitS.Of(p); whole > 0 && d.claim(fmt.Sprint("link ", p)) {
		d.add(d.now, Event{Do: LimitLink, For: d.lasts, Pullers: []int{p}, MbitS: max(whole*math.Pow(0.01, d.random.Float64()), minMbitS)})
	}
}

func (d *faultDraw) isolation() {
	from := []string{"pullers", "placement", "store", "consumers"}
	d.random.Shuffle(len(from), func(i, j int) { from[i], from[j] = from[j], from[i] })
	d.add(d.now, Event{Do: IsolatePuller, For: d.lasts, Pullers: []int{d.random.IntN(d.Pullers.Count)}, From: from[:1+d.random.IntN(len(from))]})
}

func (d *faultDraw) nodeFault() {
	if n := d.random.IntN(d.Store.Nodes); d.claim(fmt.Sprint("node ", n)) {
		d.add(d.now, Event{Do: pick(d.random, KillNode, PauseNode, IsolateNode), For: d.lasts, Nodes: Nodes{n, n + 1}})
	}
}

func (d *faultDraw) placementFault() {
	if d.claim("placement") {
		d.add(d.now, Event{Do: pick(d.random, KillPlacement, PausePlacement), For: d.lasts})
	}
}

func (d *faultDraw) consumerFault() {
	groups := slices.Clone(d.Subscriptions)
	for _, e := range d.Timeline {
		if e.Do == CreateSubscription && e.At < d.now {
			groups = append(groups, e.Subscription)
		}
	}
	if len(groups) == 0 {
		return
	}
	if id := pick(d.random, pick(d.random, groups...).Members()...).ID; d.claim("consumer " + id) {
		d.add(d.now, Event{Do: pick(d.random, KillConsumer, PauseConsumer), For: d.lasts, Subs: Selector{id}})
	}
}

func (d *faultDraw) silence() {
	e := d.onShards(SilenceShards)
	e.For = d.lasts
	d.add(d.now, e)
}

func (d *faultDraw) topology() {
	e := d.onShards(pick(d.random, ChangeLeaders, Move, Split, Merge))
	e.Parts = 2 + d.random.IntN(2)
	e.Shards = max(e.Shards, e.Parts)
	e.Over = min(d.lasts, Seconds(d.random.Float64()))
	d.add(d.now, e)
}

// onShards picks up to a twentieth of the store, and no more than a rebalance would touch in a few seconds.
func (d *faultDraw) onShards(do string) Event {
	const most = 2000
	e := Event{Do: do, Shards: 1 + d.random.IntN(min(d.Store.Shards/20, most)+1)}
	e.Range = Range{0, float64(d.Store.Shards)}
	return e
}
