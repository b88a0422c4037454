package admission

import (
	"math"
	"slices"
	"sort"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// Every part reads all of a hashed shard in a snapshot, so hashing is rationed, in extra reads of a shard.
const (
	// Any subscription may cost freeReads, and a large one a fortieth of its shards.
	freeReads     = 24
	shardsPerRead = 40
	// balanceMultiple times as many may be spent if the parts would otherwise differ by over tolerance.
	balanceMultiple = 10
	tolerance       = 0.08
)

// Division gives every key to one part. It lists the spans that each part has whole; the other keys go by their hash.
type Division []keys.Set

// Contiguous returns the division whose parts begin at cuts, but for the first.
func Contiguous(cuts []string) Division { return Parts(keys.Set{keys.Everything}, cuts) }

// Cuts is the inverse of Contiguous. It reports false for any other division.
func (d Division) Cuts() (cuts []string, contiguous bool) {
	for _, spans := range d[1:] {
		cuts = append(cuts, spans.Span().Start)
	}
	return cuts, slices.EqualFunc(d, Contiguous(cuts), slices.Equal) && len(d.Hashed()) == 0
}

// Hashed returns the spans that no part has whole.
func (d Division) Hashed() keys.Set {
	return keys.Set{keys.Everything}.Subtract(keys.NewSet(slices.Concat(d...)...))
}

// Moved returns the keys of set that may be in another part under next.
func (d Division) Moved(next Division, set keys.Set) keys.Set {
	if len(d) == len(next) {
		set = set.Subtract(d.Hashed().Intersect(next.Hashed()))
	}
	for part := range min(len(d), len(next)) {
		set = set.Subtract(d[part].Intersect(next[part]))
	}
	return set
}

// Overlay returns d, but with spans divided as in other, which has as many parts.
func (d Division) Overlay(other Division, spans keys.Set) Division {
	result := make(Division, len(d))
	for part := range d {
		result[part] = d[part].Subtract(spans).Union(other[part].Intersect(spans))
	}
	return result
}

// Outgrown reports whether the hashed keys of d have come to make a snapshot much dearer than a new division would.
func (c Census) Outgrown(d Division) bool {
	return c.Count(d.Hashed().Subtract(c.Uncut))*uint64(len(d)-1) > 2*balanceMultiple*c.freeReads()
}

func (c Census) freeReads() uint64 { return max(freeReads, c.Shards/shardsPerRead) }

// run is the shards from one mark to the next.
type run struct {
	keys.Range
	shards uint64
	weight float64
	hashed bool
}

// Divide spreads set, which c counts, evenly over parts. A small set goes by hash. A large one goes by
// whole shards, so that each is read once, but for the ends of its ranges, where ascending ids arrive, and its hot shards.
func (c Census) Divide(set keys.Set, parts int) Division {
	if parts == 1 {
		return Contiguous(nil)
	}
	rereads := uint64(parts - 1)
	if c.Shards*rereads <= freeReads || len(c.Marks) == 0 {
		return make(Division, parts)
	}
	runs, spent := c.runs(), uint64(0)
	for _, r := range slices.Backward(set) {
		last := &runs[sort.Search(len(runs), func(i int) bool { return runs[i].End >= r.End })]
		if cost := last.shards * rereads; !last.hashed && (spent == 0 || spent+cost <= c.freeReads()) {
			last.hashed, spent = true, spent+cost
		}
	}
	for {
		division, excess := deal(runs, parts)
		if excess == nil || spent+excess.shards*rereads > balanceMultiple*c.freeReads() {
			return division.sharingHot(c.Hot, set, (max(balanceMultiple*c.freeReads(), spent)-spent)/rereads).hashing(c.Uncut)
		}
		excess.hashed, spent = true, spent+excess.shards*rereads
	}
}

// hashing returns d with each of ranges going by hash, unless one part has all of it.
func (d Division) hashing(ranges keys.Set) Division {
	ranges = slices.DeleteFunc(slices.Clone(ranges), func(r keys.Range) bool {
		return slices.ContainsFunc(d, func(spans keys.Set) bool { return slices.Equal(spans.Clip(r), keys.Set{r}) })
	})
	return d.Overlay(make(Division, len(d)), ranges)
}

// runs covers the whole key space.
func (c Census) runs() []run {
	runs := make([]run, len(c.Marks))
	for i, mark := range c.Marks {
		end := Mark{Key: keys.Infinity, Before: c.Shards}
		if i+1 < len(c.Marks) {
			end = c.Marks[i+1]
		}
		amount := c.amount(mark.Before, end.Before)
		runs[i] = run{Range: keys.Range{Start: mark.Key, End: end.Key}, shards: end.Before - mark.Before, weight: amount.Rows + amount.Shards}
	}
	runs[0].Start = ""
	return runs
}

// deal gives the runs that are not hashed to the parts in order. If that
// leaves them uneven, it also returns the heaviest run of the heaviest part.
func deal(runs []run, parts int) (division Division, excess *run) {
	var total, whole float64
	for _, r := range runs {
		total += r.weight
		if !r.hashed {
			whole += r.weight
		}
	}
	spans, weights, heaviest := make([][]keys.Range, parts), make([]float64, parts), make([]*run, parts)
	var dealt float64
	for i, r := range runs {
		if r.hashed {
			continue
		}
		part := min(int((dealt+r.weight/2)/whole*float64(parts)), parts-1)
		dealt += r.weight
		spans[part], weights[part] = append(spans[part], r.Range), weights[part]+r.weight
		if heaviest[part] == nil || r.weight >= heaviest[part].weight {
			heaviest[part] = &runs[i]
		}
	}
	for part, ranges := range spans {
		division = append(division, keys.NewSet(ranges...))
		if math.Abs(weights[part]*float64(parts)-whole) > tolerance*total {
			excess = heaviest[slices.Index(weights, slices.Max(weights))]
		}
	}
	return division, excess
}

// Parts returns the pieces of set between cuts.
func Parts(set keys.Set, cuts []string) []keys.Set {
	if len(cuts) == 0 {
		return []keys.Set{set}
	}
	parts := make([]keys.Set, 0, len(cuts)+1)
	start := ""
	for _, cut := range cuts {
		parts = append(parts, set.Clip(keys.Range{Start: start, End: cut}))
		start = cut
	}
	return append(parts, set.Clip(keys.Range{Start: start, End: keys.Infinity}))
}
