package judge

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"sort"

	"github.com/fairfeed/fairfeed/lab/proc"
	"github.com/fairfeed/fairfeed/lab/report"
	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/store/control"
)

// finisher is a node or a consumer, and when it finished a phase.
type finisher struct {
	name string
	at   float64
	// tasks is a node's registrations or pages, and slotS the time that those kept its slots.
	tasks, slotS float64
}

// phases says where the time of the cold start and of the slowest newcomer went.
func (j *judge) phases() (phases []report.Phase) {
	add := func(name, units string, from float64, all []finisher) {
		if len(all) > 0 {
			phases = append(phases, j.phase(name, units, from, all))
		}
	}
	var (
		began    float64
		standing []finisher
		newcomer *Trace
	)
	for _, t := range j.accepted(scenario.Selector{"all"}) {
		if t.Standing {
			began, standing = min(began, t.Requested), append(standing, finisher{name: t.Name(), at: t.FirstLive})
		} else if t.Snapshot && (newcomer == nil || t.goLive(t.Requested, 1).value > newcomer.goLive(newcomer.Requested, 1).value) {
			newcomer = t
		}
	}
	add("cold start", "nodes", began, j.eachNode(Window{began - 1, 0}, j.registered))
	add("cold start", "consumers", began, standing)
	if newcomer == nil {
		return phases
	}
	var (
		scanEnd float64
		parts   []finisher
	)
	for _, t := range j.partsOf(newcomer) {
		live, _ := t.liveAt()
		scanned, ended := t.scanEnd()
		if !ended {
			scanned = t.Ended
		}
		scanEnd, parts = max(scanEnd, scanned), append(parts, finisher{name: t.Name(), at: live})
	}
	add("scan", "nodes", newcomer.Requested, j.eachNode(Window{newcomer.Requested - 1, scanEnd}, func(seconds []control.Second) finisher {
		f := j.paged(seconds)
		f.at = min(f.at, scanEnd)
		return f
	}))
	add("catch-up", "consumers", scanEnd, parts)
	return phases
}

// eachNode leaves out the nodes that had no task in the window.
func (j *judge) eachNode(w Window, finished func([]control.Second) finisher) (nodes []finisher) {
	for node, seconds := range j.Store.Nodes {
		if f := finished(j.secondsIn(seconds, w)); f.tasks > 0 {
			f.name = fmt.Sprint("node ", node)
			nodes = append(nodes, f)
		}
	}
	return nodes
}

// secondsIn returns those that begin in the window.
func (j *judge) secondsIn(seconds []control.Second, w Window) []control.Second {
	index := func(at float64) int {
		return sort.Search(len(seconds), func(i int) bool { return j.at(seconds[i].At) >= at })
	}
	return seconds[index(w[0]):index(max(w[0], w[1]))]
}

func (j *judge) registered(seconds []control.Second) (f finisher) {
	const nearlyAll = 0.99
	for _, s := range seconds {
		f.at, f.tasks, f.slotS = j.at(s.At)+1, float64(s.Registrations), f.slotS+s.CatchupTime.Seconds()
		if f.tasks >= nearlyAll*float64(seconds[len(seconds)-1].Registrations) {
			break
		}
	}
	return f
}

func (j *judge) paged(seconds []control.Second) (f finisher) {
	for _, s := range seconds {
		if s.PagesServed > 0 {
			f.at, f.tasks, f.slotS = j.at(s.At)+1, f.tasks+float64(s.PagesServed), f.slotS+s.PageTime.Seconds()
		}
	}
	return f
}

func (j *judge) phase(name, units string, from float64, all []finisher) report.Phase {
	slices.SortStableFunc(all, func(a, b finisher) int { return cmp.Compare(a.at, b.at) })
	took := func(share float64) float64 { return max(all[int(math.Ceil(share*float64(len(all))))-1].at-from, 0) }
	last := all[len(all)-1]
	p := report.Phase{Name: name, FromS: from, Units: units, Count: len(all), HalfS: took(0.5), NinetyS: took(0.9), LastS: took(1), Last: last.name}
	if last.tasks > 0 {
		var tasks, each []float64
		for _, f := range all {
			tasks, each = append(tasks, f.tasks), append(each, f.slotS/f.tasks)
		}
		p.Last += fmt.Sprintf(", with %.2f times the median's tasks, each %.2f times as long, and its slots %.0f%% idle",
			last.tasks/median(tasks), last.slotS/last.tasks/median(each), 100*max(1-last.slotS/(p.LastS*float64(j.scenario.Store.ScanSlotsPerNode)), 0))
	}
	if w := (Window{from, from + p.NinetyS}); p.NinetyS >= 1 {
		p.Spent = append([]string{j.slotUse(w)}, j.coreUse(w)...)
	}
	return p
}

func (j *judge) slotUse(w Window) string {
	var pages, catchups, whole float64
	for _, seconds := range j.Store.Nodes {
		for _, s := range j.secondsIn(seconds, Window{w[0] - 0.5, w[1] - 0.5}) {
			pages, catchups, whole = pages+s.PageTime.Seconds(), catchups+s.CatchupTime.Seconds(), whole+float64(j.scenario.Store.ScanSlotsPerNode)
		}
	}
	pages, catchups = 100*pages/max(whole, 1), 100*catchups/max(whole, 1)
	return fmt.Sprintf("the store's slots: %.0f%% pages, %.0f%% catch-ups, %.0f%% waiting for a request", pages, catchups, max(100-pages-catchups, 0))
}

// coreUse has a line for each kind of machine. One that plays every role is divided by whose cores are whose.
func (j *judge) coreUse(w Window) (lines []string) {
	mean := map[string]proc.CoreTime{}
	for _, c := range j.Cores {
		first, last, ok := c.ends(w)
		if !ok || last.At <= first.At {
			continue
		}
		add := func(kind string, t proc.CoreTime) { mean[kind] = mean[kind].Plus(1/(last.At-first.At), t) }
		own, all := last.Own.Plus(-1, first.Own), last.All.Plus(-1, first.All)
		if c.Role == "" && c.Own > 0 {
			add("lab", own)
			add("puller", all.Plus(-1, own))
		} else {
			add(cmp.Or(c.Role, "shared"), all)
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(mean)) {
		t := mean[kind]
		lines = append(lines, fmt.Sprintf("%s cores: %.1f in programs, %.1f in the kernel, %.1f waiting for a disk, %.1f withheld, %.1f idle",
			kind, t.Busy-t.Kernel-t.Withheld, t.Kernel, t.Disk, t.Withheld, t.Total-t.Busy-t.Disk))
	}
	return lines
}

func median(values []float64) float64 {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[(len(values)-1)/2]
}
