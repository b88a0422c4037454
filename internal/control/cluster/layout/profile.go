package layout

import (
	"slices"
	"sort"
	"strings"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

const (
	// maxCutBytes keeps a stored layout small whatever the store's keys. A
	// shortened key cuts through a shard, which both sides then follow.
	maxCutBytes = 256

	// Every shard weighs a little, since the next subscription may want it.
	storedShardWeight = 0.25
	// A run is hot if it weighs hotTimes the mean.
	hotTimes = 10
)

// Cost weighs a followed shard, a change a second, and each delivery of one.
type Cost struct{ shard, change, delivery float64 }

// The costs of all work, and of a link each way. A change leaves in about half the bytes that it came in.
var (
	AllWork   = Cost{shard: 1, change: 1, delivery: 0.5}
	Receiving = Cost{shard: 0.05, change: 1}
	Sending   = Cost{shard: 0.01, delivery: 0.5}
)

// Profile says how weight is spread over the key space, as runs of keys that
// a plan does not cut.
type Profile struct {
	starts []string  // ascending
	sums   []float64 // sums[i] is the weight of runs 0 to i
}

// add appends a run, or adds to the last one if start is not after it.
func (p *Profile) add(start string, weight float64) {
	start = start[:min(len(start), maxCutBytes)]
	if last := len(p.starts) - 1; last >= 0 && start <= p.starts[last] {
		p.sums[last] += weight
		return
	}
	p.sums = append(p.sums, p.Total()+weight)
	p.starts = append(p.starts, start)
}

// Runs returns the number of runs, which is the most slices a cut can have.
func (p *Profile) Runs() int { return len(p.starts) }

// Total returns the weight of the whole key space.
func (p *Profile) Total() float64 { return p.before(len(p.starts)) }

// Weight returns the weight of the runs that start in r.
func (p *Profile) Weight(r keys.Range) float64 {
	return p.before(p.index(r.End)) - p.before(p.index(r.Start))
}

// index returns the first run that starts at or after key.
func (p *Profile) index(key string) int { return sort.SearchStrings(p.starts, key) }

func (p *Profile) before(run int) float64 {
	if run == 0 {
		return 0
	}
	return p.sums[run-1]
}

// nearest returns the run from first to last that has the closest to weight before it.
func (p *Profile) nearest(weight float64, first, last int) int {
	run := first + sort.Search(last-first, func(i int) bool { return p.before(first+i) >= weight })
	if run > first && weight-p.before(run-1) < p.before(run)-weight {
		return run - 1
	}
	return run
}

// divide returns the key that cuts r so that its first part weighs the closest
// to weight, or false if r cannot be cut.
func (p *Profile) divide(r keys.Range, weight float64) (string, bool) {
	first, end := p.index(r.Start), p.index(r.End)
	if end-first < 2 {
		return "", false
	}
	return p.starts[p.nearest(p.before(first)+weight, first+1, end-1)], true
}

// hotSpan returns the keys of r from its first hot run to its last, if it has any.
func (p *Profile) hotSpan(r keys.Range) (span keys.Range, found bool) {
	for run, end := p.index(r.Start), p.index(r.End); run < end; run++ {
		if p.sums[run]-p.before(run) < hotTimes*p.Total()/float64(p.Runs()) {
			continue
		}
		if !found {
			span.Start, found = p.starts[run], true
		}
		if span.End = r.End; run+1 < end {
			span.End = p.starts[run+1]
		}
	}
	return span, found
}

// AddShards appends a run of the store's shards, which begins at start. Runs must ascend.
func (p *Profile) AddShards(start string, shards uint64) {
	p.add(strings.Clone(start[:min(len(start), maxCutBytes)]), storedShardWeight*float64(shards))
}

// Sample is the measured work in a run of followed shards.
type Sample struct {
	Start            string
	Shards           int
	ChangesPerSecond float64
	// Readers is how many subscriptions are sent each change.
	Readers int
}

func (s Sample) weight(cost Cost) float64 {
	return cost.shard*float64(s.Shards) + s.ChangesPerSecond*(cost.change+cost.delivery*float64(s.Readers))
}

// WithLoad returns a census's profile plus the work that the owners of l's
// slices measured. Where in a sample the work lies is unknown, so nothing is
// cut between a sample's start and the next sample or slice.
func (p *Profile) WithLoad(samples []Sample, l Layout) *Profile {
	return p.WithCost(samples, l, AllWork)
}

// WithCost is WithLoad for any cost.
func (p *Profile) WithCost(samples []Sample, l Layout, cost Cost) *Profile {
	samples = slices.Clone(samples)
	slices.SortStableFunc(samples, func(a, b Sample) int { return strings.Compare(a.Start, b.Start) })
	sum, run := &Profile{}, 0
	var sampled keys.Range // from the latest sample to the end of its slice
	addCensusBefore := func(key string) {
		for ; run < len(p.starts) && p.starts[run] < key; run++ {
			start := p.starts[run]
			if sampled.Contains(start) {
				start = sampled.Start
			}
			sum.add(start, cost.shard*(p.sums[run]-p.before(run)))
		}
	}
	for _, s := range samples {
		addCensusBefore(s.Start)
		sum.add(s.Start, s.weight(cost))
		sampled = keys.Range{Start: s.Start, End: l.Range(l.find(s.Start)).End}
	}
	addCensusBefore(keys.Infinity)
	return sum
}
