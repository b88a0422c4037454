package judge

import (
	"fmt"
	"math"
	"regexp"
	"slices"
	"sort"
	"strings"

	"github.com/fairfeed/fairfeed/lab/report"
	"github.com/fairfeed/fairfeed/lab/scenario"
)

const (
	// A link or a CPU is short in a second in which busyShare of it is taken.
	busyShare = 0.85
	// Memory is short from memoryShare of the limit, since a Go heap needs as much again as it holds.
	memoryShare = 0.5
	// recentS is how far back a shortage confirms a status, and how long the load before a newcomer is measured.
	recentS = 10
)

// The indexes of LinkSample.Flows.
const inbound, outbound = 0, 1

// resource is something of a puller's that a status may name.
type resource struct {
	words *regexp.Regexp
	// short reports whether it ran short in a window of a second.
	short func(j *judge, p *Puller, w Window) bool
}

var resources = []resource{
	{regexp.MustCompile(`\binbound link`), func(_ *judge, p *Puller, w Window) bool { return p.Link.short(inbound, w) }},
	{regexp.MustCompile(`\boutbound link`), func(_ *judge, p *Puller, w Window) bool { return p.Link.short(outbound, w) }},
	{regexp.MustCompile(`\bCPU\b`), func(_ *judge, p *Puller, w Window) bool {
		available, demand := p.Cores, p.Demand
		for _, q := range p.Quotas {
			if q.Window.Contains(w[0]) && q.Window.Contains(w[1]) {
				available, demand = min(available, q.Cores), p.CPU
			}
		}
		if p.RivalCPU != nil {
			available = min(available, growth(p.RivalCPU, w))
		}
		return available > 0 && growth(demand, w) >= busyShare*available
	}},
	{regexp.MustCompile(`\bmemory\b`), func(j *judge, p *Puller, w Window) bool {
		i := sort.Search(len(p.RSS), func(i int) bool { return p.RSS[i][0] >= w[0] })
		return i < len(p.RSS) && p.RSS[i][1] >= memoryShare*j.scenario.Pullers.MemoryGiB*(1<<30)
	}},
}

// use returns a link's mean rate in a window, and its limit at the end, in bytes a second. The limit is 0 if there is none.
func (l Link) use(direction int, w Window) (used, limit float64) {
	if len(l) == 0 {
		return 0, 0
	}
	sampleAt := func(at float64) LinkSample {
		return l[sort.Search(len(l)-1, func(i int) bool { return l[i].At >= at })]
	}
	from, to := sampleAt(w[0]), sampleAt(w[1])
	if to.At > from.At {
		used = float64(to.Flows[direction].Bytes-from.Flows[direction].Bytes) / (to.At - from.At)
	}
	return used, to.BytesPerS
}

func (l Link) short(direction int, w Window) bool {
	used, limit := l.use(direction, w)
	return limit > 0 && used >= busyShare*limit
}

// OverCapacity is how the product says that something has run out.
const OverCapacity = "over capacity"

// claimsShortage reports whether a reason blames a puller's resources or paths. It is then judged by that alone.
func claimsShortage(reason string) bool {
	return strings.Contains(reason, OverCapacity) || blamesPath.MatchString(reason) ||
		strings.Contains(reason, "spare capacity") && slices.ContainsFunc(resources, func(r resource) bool { return r.words.MatchString(reason) })
}

// namedIn reports whether a reason has the puller's address, and not merely a longer one.
func (p *Puller) namedIn(reason string) bool {
	return slices.ContainsFunc(addresses.FindAllString(reason, -1), func(address string) bool { return address == p.Address })
}

var addresses = regexp.MustCompile(`[\w.-]+:\d+|\[[\w:]+\]:\d+`)

// confirmsShortage holds if every clause of a reason that claims a shortage is true by itself.
// The other clauses may name pullers for other causes.
func (j *judge) confirmsShortage(reason string, at float64) bool {
	claims := slices.DeleteFunc(strings.Split(reason, "; "), func(clause string) bool {
		return !claimsShortage(clause) && !slices.ContainsFunc(resources, func(r resource) bool { return r.words.MatchString(clause) })
	})
	return len(claims) > 0 && !slices.ContainsFunc(claims, func(claim string) bool { return !j.confirmsClaim(claim, at) })
}

// confirmsClaim holds if each resource that a claim names was lately short
// on a puller that it names, and each such puller was short of one of them.
// Only a wait for spare capacity may leave out the puller. Any paths that it names must have been full too.
func (j *judge) confirmsClaim(claim string, at float64) bool {
	named := slices.DeleteFunc(slices.Clone(resources), func(r resource) bool { return !r.words.MatchString(claim) })
	if blamesPath.MatchString(claim) {
		if confirmed := j.confirmsPaths(claim, at); !confirmed || len(named) == 0 {
			return confirmed
		}
		claim = blamesPath.ReplaceAllString(claim, "")
	}
	confirmed, anyPuller := make([]bool, len(named)), !addresses.MatchString(claim) && !strings.Contains(claim, OverCapacity)
	for i := range j.Pullers {
		p, short := &j.Pullers[i], false
		if !anyPuller && !p.namedIn(claim) {
			continue
		}
		for k, r := range named {
			for end := at; end > at-recentS; end -= 0.5 {
				if r.short(j, p, Window{end - 1, end}) {
					confirmed[k], short = true, true
					break
				}
			}
		}
		if !short && !anyPuller {
			return false
		}
	}
	return len(named) > 0 && !slices.Contains(confirmed, false)
}

func (j *judge) overCapacity(c scenario.Check) report.Check {
	said := 0
	verdict := worst(j.accepted(c.Subs), 0, atMost, "false claims", func(t *Trace) (f finding) {
		for _, status := range t.Statuses {
			for _, reason := range status.Reasons {
				if !strings.Contains(reason, OverCapacity) || !WindowOf(c.Window).Contains(status.At) {
					continue
				}
				said++
				if j.confirmsShortage(reason, status.At) {
					continue
				}
				f.value++
				if f.failure == "" {
					f.failure = fmt.Sprintf("at %.1f s it said %q, which the lab's record does not confirm", status.At, reason)
				}
			}
		}
		return f
	})
	verdict.Detail = fmt.Sprintf("false claims, of %d", said)
	if c.Said != nil && *c.Said != (said > 0) {
		fail(&verdict, "it was said %d times, and the scenario has said: %v", said, *c.Said)
	}
	return verdict
}

// The bytes that a row takes beside its key and value, in a page from the store and on a stream.
var rowFraming = [2]float64{inbound: 7, outbound: 17}

// spareFloor is the least time in which a subscription could go live: its
// snapshot over what the links had to spare just before, or else the scan floor.
// Its own changes take their share of the outbound links. It is infinite if nothing is left.
func (j *judge) spareFloor(parts []*Trace) float64 {
	first := parts[0]
	floor := first.ScanFloorS
	for direction, framing := range rowFraming {
		var spare, bytes float64
		for _, p := range j.Pullers {
			used, limit := p.Link.use(direction, Window{first.Requested - recentS, first.Requested})
			if limit == 0 {
				limit = math.Inf(1)
			}
			spare += max(limit-used, 0)
		}
		for _, t := range parts {
			rows := t.Tally.SnapshotRows + t.Tally.SnapshotRepeats
			bytes += float64(t.Tally.SnapshotSize) * (share(t.Tally.SnapshotBytes, rows) + framing)
			if direction == outbound {
				changes, seconds := t.Tally.Rows-t.Tally.Duplicates-t.Tally.SnapshotRows, min(t.Ended, j.Store.LastCommit)-t.Answered
				spare -= float64(changes) * (share(t.Tally.ChangeBytes, t.Tally.Rows-rows) + framing) / max(seconds, 1)
			}
		}
		if bytes > 0 && len(j.Pullers) > 0 {
			floor = max(floor, bytes/max(spare, 0))
		}
	}
	return floor
}

func (j *judge) partsOf(t *Trace) []*Trace {
	return slices.DeleteFunc(j.requests(scenario.Selector{t.ID}), func(other *Trace) bool { return other.Serial != t.Serial })
}

func (j *judge) spareRatio(c scenario.Check) report.Check {
	return worst(j.requests(c.Subs), c.Under, under, "time to go live over what the spare capacity allows", func(t *Trace) finding {
		if t.ScanFloorS == 0 {
			return finding{absent: true}
		}
		floor := j.spareFloor(j.partsOf(t))
		f := t.goLive(t.Requested, floor)
		f.absent = math.IsInf(floor, 1) && f.failure == ""
		return f
	})
}

func (j *judge) linkFigures(f map[string]float64) {
	for _, p := range j.Pullers {
		if len(p.Link) > 0 {
			f["link_lost_packets"] += float64(p.Link[len(p.Link)-1].Lost)
		}
		for direction, name := range []string{inbound: "link_in", outbound: "link_out"} {
			for i, s := range p.Link {
				f[name+"_queue_peak_s"] = max(f[name+"_queue_peak_s"], s.queueS(direction))
				if i == len(p.Link)-1 {
					f[name+"_bytes"] += float64(s.Flows[direction].Bytes)
					f[name+"_drops"] += float64(s.Flows[direction].Drops)
				}
			}
		}
	}
}

func (s LinkSample) queueS(direction int) float64 {
	if s.BytesPerS == 0 {
		return 0
	}
	return float64(s.Flows[direction].QueuedBytes) / s.BytesPerS
}

func (j *judge) capacityCharts() []report.Chart {
	cpu := report.Chart{Title: "Demand for CPU (cores)"}
	rates, queues := report.Chart{Title: "Link traffic (Mbit/s)"}, report.Chart{Title: "Link queues (ms)"}
	plotLink := func(owner string, l Link) {
		for direction, name := range []string{inbound: " in", outbound: " out"} {
			rate, queue := report.Series{Name: owner + name}, report.Series{Name: owner + name}
			for _, s := range l {
				used, _ := l.use(direction, Window{s.At - 1, s.At})
				rate.Points, queue.Points = j.addPoint(rate.Points, s.At, used*8/1e6), j.addPoint(queue.Points, s.At, s.queueS(direction)*1000)
			}
			rates.Series, queues.Series = append(rates.Series, rate), append(queues.Series, queue)
		}
	}
	for _, p := range j.Pullers {
		demand := report.Series{Name: fmt.Sprint("puller ", p.Index)}
		for _, point := range p.Demand {
			demand.Points = j.addPoint(demand.Points, point[0], growth(p.Demand, Window{point[0] - 1, point[0]}))
		}
		cpu.Series = append(cpu.Series, demand)
		plotLink(demand.Name, p.Link)
	}
	for _, m := range j.Machines {
		if len(m.Link) > 0 {
			plotLink(m.String(), m.Link)
		}
	}
	if !j.scenario.HasLinks() {
		return []report.Chart{cpu}
	}
	return []report.Chart{cpu, rates, queues}
}
