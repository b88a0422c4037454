package scenario

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
)

// Limits that keep a mistyped number from exhausting the machine.
const (
	maxNodes      = 5_000
	maxShards     = 100_000_000
	maxPullers    = 500
	maxExpansion  = 1_000_000 // members of a group, pieces of a member, repetitions of an event
	maxValueBytes = 64 << 20
)

// validator gathers every problem, so that one attempt shows them all.
type validator struct {
	*Scenario
	place    string
	names    map[string]bool // what a subs field may name
	problems []error
}

func (v *validator) require(ok bool, format string, args ...any) bool {
	if !ok {
		v.problems = append(v.problems, fmt.Errorf("%s: %s", v.place, fmt.Sprintf(format, args...)))
	}
	return ok
}

func (v *validator) oneOf(field, value string, choices ...string) {
	v.require(slices.Contains(choices, value), "%s is %q, not one of %s", field, value, strings.Join(choices, ", "))
}

func (v *validator) keyRange(r Range) {
	const rounding = 1e-6
	v.require(r[0] < r[1], "range %v is empty or inverted", r)
	v.require(r[1] <= float64(v.Store.Shards)+rounding, "range %v ends past the store's %d shards", r, v.Store.Shards)
}

func (v *validator) nodeRange(n Nodes) {
	v.require(n[0] < n[1] && n[1] <= v.Store.Nodes, "nodes %v is not a half-open range of the store's %d nodes", n, v.Store.Nodes)
}

func (v *validator) selector(subs Selector) {
	for _, name := range subs {
		v.require(v.names[name], "subs names %q, which no subscription is called", name)
	}
}

func (s *Scenario) validate() error {
	v := &validator{Scenario: s, place: "scenario", names: map[string]bool{"all": true, "standing": true}}
	v.require(s.Duration > 0, "duration_s must be positive")
	v.place = "pullers"
	v.require(s.Pullers.Count >= 1 && s.MaxPullers() <= maxPullers, "count must be from 1 to %d", maxPullers)
	v.require(s.Pullers.Zones <= s.MaxPullers(), "zones is more than there are pullers")
	v.require(s.Pullers.MemoryGiB > 0 && s.Pullers.DiskGiB > 0, "memory_gib and disk_gib must be positive")
	v.limits()
	v.store()
	v.storeZones()
	v.writes()
	v.quirks()
	for _, sub := range s.Subscriptions {
		v.place = where(sub.Line)
		v.require(!v.names[sub.ID], "the id %q is taken", sub.ID)
		v.subscription(sub)
	}
	for _, e := range s.Timeline {
		v.place = where(e.Line)
		if e.Do == CreateSubscription {
			v.subscription(e.Subscription)
		}
	}
	v.machines()
	v.crossings()
	for _, e := range s.Timeline {
		v.event(e)
	}
	for _, c := range s.Pass {
		v.place = where(c.Line)
		v.oneOf("basis", c.Basis, Promise, Derived, Goal, Report)
		v.oneOf("stat", c.Stat, "p99", "max", "sustained")
		v.require(c.Window[0] < c.Window[1], "window_s %v is empty or inverted", c.Window)
		v.selector(c.Subs)
	}
	if len(v.problems) == 0 {
		v.tables()
	}
	return errors.Join(v.problems...)
}

func (v *validator) store() {
	st := v.Store
	v.place = "store"
	v.require(st.Nodes >= 1 && st.Nodes <= maxNodes, "nodes must be from 1 to %d", maxNodes)
	v.require(st.Shards >= 1 && st.Shards <= maxShards, "shards must be from 1 to %d", maxShards)
	v.require(st.ResolvedInterval > 0 && st.ScanSlotsPerNode > 0 && st.ScanMiBPerSlot > 0 && st.SendQuotaMiB > 0,
		"resolved_interval_ms, scan_slots_per_node, scan_mib_s_per_slot and send_quota_mib must be positive")
	v.place = "store.placement"
	end := 0.0
	for _, p := range st.Placement {
		v.keyRange(p.Range)
		v.nodeRange(p.Nodes)
		v.require(p.Range[0] >= end, "range %v overlaps another", p.Range)
		end = p.Range[1]
	}
	v.place = "store.data"
	end = 0
	for _, d := range st.Data {
		v.keyRange(d.Range)
		v.require(d.Range[0] == end, "range %v should start at %v: the ranges must cover each shard once", d.Range, end)
		end = d.Range[1]
		v.require(end == math.Trunc(end), "range %v ends inside a shard", d.Range)
		total := 0.0
		for _, size := range d.ValueBytes {
			v.require(size[0] <= maxValueBytes, "a value has at most %d bytes, not %v", maxValueBytes, size[0])
			total += size[1]
		}
		v.require(math.Abs(total-1) < 1e-3 || d.RowsPerShard+len(d.ValueBytes) == 0, "the probabilities of value_bytes add up to %v, not 1", total)
	}
	v.require(end >= float64(st.Shards), "the ranges end at %v, but the store has %d shards", end, st.Shards)
}

func (v *validator) writes() {
	seen := map[string]bool{}
	for _, w := range v.Writes {
		v.place = where(w.Line)
		v.require(w.ID != "" && !seen[w.ID], "a stream needs an id of its own, not %q", w.ID)
		seen[w.ID] = true
		v.keyRange(w.Range)
		v.require(w.HotShare <= 1 && w.DeleteShare <= 1, "hot_share and delete_share are at most 1")
		v.require(w.HotShare == 0 || w.HotKeys > 0, "hot_share needs hot_keys")
	}
}

func (v *validator) subscription(sub Subscription) {
	v.require(sub.ID != "" && sub.ID != "all" && sub.ID != "standing", "%q cannot be a subscription's id", sub.ID)
	v.require(!sub.KeysOnly || !sub.ByName, "keys_only is checked only for raw keys, so leave out by_name")
	v.require(sub.Cover <= 1, "cover is at most 1")
	v.require(sub.Cover == 1 || sub.Pieces > 0, "cover needs pieces")
	if sub.Via != "" {
		v.oneOf("via", sub.Via, ViaGateway, ViaSidecar)
	}
	if sub.Priority != "" {
		v.priority(sub.Priority)
	}
	v.require(sub.Parts <= maxExpansion, "parts is limited to %d", maxExpansion)
	shift := float64(max(sub.Count-1, 0)) * sub.Stride
	v.keyRange(Range{sub.Range[0] + shift, sub.Range[1] + shift})
	v.names[sub.ID] = true
	if v.require(float64(max(sub.Count, 1))*float64(max(sub.Pieces, 1)) <= 10*maxExpansion && sub.Count <= maxExpansion,
		"a group is limited to %d members and %d ranges", maxExpansion, 10*maxExpansion) {
		for _, m := range sub.Members() {
			v.names[m.ID] = true
		}
	}
}

func (v *validator) priority(level string) { v.oneOf("priority", level, "high", "normal", "low") }

func (v *validator) event(e Event) {
	v.place = where(e.Line)
	takes := strings.Fields(eventFields[e.Do].required)
	v.require(e.Times <= maxExpansion, "times is limited to %d", maxExpansion)
	v.require(e.Times == 1 || e.Every > 0, "times needs every_s")
	v.require(e.Every == 0 || e.Times > 1, "every_s needs times")
	v.selector(e.Subs)
	if slices.Contains(takes, "range") && e.Do != CreateSubscription {
		v.keyRange(e.Range)
	}
	if slices.Contains(takes, "nodes") {
		v.nodeRange(e.Nodes)
	}
	for _, p := range e.Pullers {
		v.require(p < v.MaxPullers(), "there is no puller %d: the run has %d", p, v.MaxPullers())
	}
	for _, from := range e.From {
		v.oneOf("from", from, "pullers", "placement", "store", "consumers")
	}
	v.slowness(e)
	switch e.Do {
	case CreateSubscription:
		v.oneOf("start", e.Start, StartSnapshot, StartRolling, StartPast)
		v.require(e.Start == StartPast || e.Ago == 0, "ago_s needs start: past")
	case ChangeSubscription:
		v.change(e)
	case SetPriority:
		v.priority(e.Priority)
	case SetWriteRate:
		v.require(slices.ContainsFunc(v.Writes, func(w Write) bool { return w.ID == e.Stream }), "there is no stream %q", e.Stream)
	case Transaction:
		v.oneOf("outcome", e.Outcome, "commit", "rollback", "abandon")
		v.require(e.Rows > 0 && e.DeleteShare <= 1, "rows must be positive and delete_share at most 1")
	case Split, Merge:
		v.require(e.Parts >= 2, "parts must be at least 2")
	case Partition:
		v.oneOf("direction", e.Direction, "node_to_puller", "puller_to_node", "both")
	case LimitLink:
		v.linkRate(e.MbitS)
	case RestartPuller:
		v.oneOf("disk", e.Disk, "kept", "saved", "empty")
	case RandomFaults:
		v.require(e.Until > e.At && e.MeanGap >= 0.01, "until_s must follow at_s, and mean_gap_s be at least 0.01")
	}
}
