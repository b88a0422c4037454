package layout

import (
	"cmp"
	"math"
	"slices"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// Shares of the mean weight that a puller owns.
const (
	// Rebalance leaves owners alone between these two.
	highShare = 1.08
	lowShare  = 0.85
	// A donor gives this much even if that takes it below the mean, so that
	// one newcomer does not take a sliver from every puller of a large cluster.
	minGiftShare = 1.0 / 8
	// A move that gains less is not worth a hand-over.
	minGainShare = 1.0 / 50
)

// Cut plans from nothing: slices of equal weight, dealt to the pullers in
// turn, with a different standby in each round.
func Cut(weights *Profile, pullers []string) Layout {
	n := len(pullers)
	plan := make(Layout, max(1, min(WantedSlices(n), weights.Runs())))
	run := 0
	for i := range plan {
		if i > 0 {
			share := float64(i) / float64(len(plan))
			run = weights.nearest(share*weights.Total(), run+1, weights.Runs()-(len(plan)-i))
			plan[i].Start = weights.starts[run]
		}
		plan[i].Pullers = []string{pullers[i%n]}
		if n > 1 {
			plan[i].Pullers = append(plan[i].Pullers, pullers[(i+1+i/n%(n-1))%n])
		}
	}
	return plan
}

// Rebalance adapts a plan to new weights, pullers or shares, moving few keys.
func Rebalance(plan Layout, weights *Profile, pullers []string, shares Shares) Layout {
	d := draft{Layout: slices.Clone(plan), weights: weights, pullers: pullers, shares: shares}
	d.dropStrangers()
	d.mergeSlivers()
	d.levelOwners()
	d.splitHeavySlices()
	d.spreadStandbys()
	return d.Layout
}

// draft is a plan being edited. Its slices share their lists of pullers with
// other layouts, so a list is replaced and never written to.
type draft struct {
	Layout
	weights *Profile
	pullers []string
	shares  Shares
}

func (d *draft) weight(i int) float64 { return d.weights.Weight(d.Range(i)) }

func (d *draft) mean() float64 { return d.weights.Total() / float64(len(d.pullers)) }

// indexes returns the slices that match.
func (d *draft) indexes(match func(i int) bool) []int {
	var found []int
	for i := range d.Layout {
		if match(i) {
			found = append(found, i)
		}
	}
	return found
}

func (d *draft) split(i int, key string) {
	d.Layout = slices.Insert(d.Layout, i+1, Slice{Start: key, Pullers: d.Layout[i].Pullers})
}

// dropStrangers takes out former pullers. Their standbys move up.
func (d *draft) dropStrangers() {
	for i, s := range d.Layout {
		kept := among(s.Pullers, d.pullers)
		if len(kept) == 0 {
			kept = []string{d.pullers[i%len(d.pullers)]}
		}
		d.Layout[i].Pullers = kept[:min(len(kept), copies)]
	}
}

// mergeSlivers bounds the number of slices, which every other step raises.
// It merges where the least weight changes owner.
func (d *draft) mergeSlivers() {
	for len(d.Layout) > WantedSlices(len(d.pullers))*3/2 {
		i := least(d.indexes(func(i int) bool { return i > 0 }), func(i int) float64 {
			if d.Layout[i-1].Pullers[0] == d.Layout[i].Pullers[0] {
				return (d.weight(i-1) + d.weight(i)) / 8
			}
			return min(d.weight(i-1), d.weight(i))
		})
		claim := func(i int) float64 { return d.weight(i) * d.shares.Of(d.Layout[i].Pullers[0]) } // A weak puller is given no sliver.
		if claim(i) > claim(i-1) {
			d.Layout[i-1].Pullers = d.Layout[i].Pullers
		}
		d.Layout = slices.Delete(d.Layout, i, i+1)
	}
}

// levelOwners moves weight from the fullest owner to the emptiest until all
// are near their due. It ends because every move narrows the gap between the
// two, and an owner that has nothing such to give is not asked again.
func (d *draft) levelOwners() {
	mean, perShare := d.mean(), d.weights.Total()/d.shares.sum(d.pullers)
	due := func(p string) float64 { return perShare * d.shares.Of(p) }
	takers := slices.DeleteFunc(slices.Clone(d.pullers), func(p string) bool { return d.shares.Of(p) == minShare })
	if len(takers) == 0 {
		takers = d.pullers
	}
	for donors := d.pullers; len(donors) > 0 && mean > 0; {
		owned := d.Owned(d.weights)
		fullness := func(p string) float64 { return owned[p] / due(p) }
		donor := least(donors, func(p string) float64 { return -fullness(p) })
		taker := least(takers, func(p string) float64 { return owned[p] - due(p) }) // The emptiest may have room for no gift.
		if fullness(donor) <= 1 || fullness(taker) >= 1 || fullness(donor) <= highShare && fullness(taker) >= lowShare {
			return
		}
		amount := min(due(taker)-owned[taker], max(owned[donor]-due(donor), minGiftShare*due(donor)))
		amount = max(amount, 2*minGainShare*mean) // or one that is too full could give to none of many that lack little
		if usual := mean / slicesPerPuller; amount > 1.5*usual {
			amount = usual // Several gifts interleave better than a large one.
		}
		// A gift of half the gap would make the two equally full.
		gap := 2 * (fullness(donor) - fullness(taker)) / (1/due(donor) + 1/due(taker))
		if !d.give(donor, taker, amount, gap) {
			donors = Except(donors, []string{donor})
		}
	}
}

// give moves about amount, and less than gap, from donor to taker, if it can.
func (d *draft) give(donor, taker string, amount, gap float64) bool {
	minGain := minGainShare * d.mean()
	// Few shards are registered if the gift is a hot range, and then no stream of other keys has to move.
	parts, hot := map[int]keys.Range{}, map[int]float64{}
	own := d.byCrowding(donor, taker)
	for _, i := range own {
		parts[i] = d.Range(i)
		if span, found := d.weights.hotSpan(parts[i]); found && d.weights.Weight(span) > amount/2 {
			parts[i], hot[i] = span, d.weights.Weight(span)
		}
	}
	// None are if the taker has a second copy. That counts only for a donor in trouble, since it undoes the interleaving.
	copied := func(i int) int {
		if d.shares.Of(donor) < ReliefShare*d.shares.Of(taker) && slices.Contains(d.Layout[i].Pullers, taker) {
			return 1
		}
		return 0
	}
	slices.SortStableFunc(own, func(a, b int) int { return cmp.Or(cmp.Compare(hot[b], hot[a]), copied(b)-copied(a)) })
	for _, i := range own {
		r := parts[i]
		head, tail := r, r
		if whole := d.weights.Weight(r); whole > 1.15*amount {
			if key, ok := d.weights.divide(r, amount); ok {
				head.End = key
				tail.Start, _ = d.weights.divide(r, whole-amount)
			}
		}
		gift := head
		if math.Abs(d.weights.Weight(tail)-amount) < math.Abs(d.weights.Weight(head)-amount) {
			gift = tail
		}
		if w := d.weights.Weight(gift); w < minGain || w > gap-minGain {
			continue
		}
		if gift.End != d.Range(i).End {
			d.split(i, gift.End)
		}
		if gift.Start != d.Layout[i].Start {
			d.split(i, gift.Start)
			i++
		}
		// The standby stays, or changes places with the donor if it is the taker.
		others := Except(d.Layout[i].Pullers, []string{taker})
		d.Layout[i].Pullers = []string{taker, others[len(others)-1]}
		return true
	}
	return false
}

// byCrowding returns donor's slices, first those in whose neighbourhood it owns
// the most and taker the least. Giving these keeps both interleaved.
func (d *draft) byCrowding(donor, taker string) []int {
	total := d.weights.Total()
	middles, lead := make([]float64, len(d.Layout)), make([]float64, len(d.Layout))
	var before float64
	for i, s := range d.Layout {
		w := d.weight(i)
		middles[i] = (before + w/2) / total
		before += w
		switch s.Pullers[0] {
		case donor:
			lead[i] = w
		case taker:
			lead[i] = -w
		}
	}
	own := d.indexes(func(i int) bool { return d.Layout[i].Pullers[0] == donor })
	crowding := map[int]float64{}
	for _, i := range own {
		for j := range d.Layout {
			crowding[i] += lead[j] * max(0, 1-slicesPerPuller*math.Abs(middles[i]-middles[j]))
		}
	}
	slices.SortStableFunc(own, func(a, b int) int { return cmp.Compare(crowding[b], crowding[a]) })
	return own
}

// splitHeavySlices halves slices until there are enough. That moves nothing.
func (d *draft) splitHeavySlices() {
	for len(d.Layout) < WantedSlices(len(d.pullers)) {
		middle := func(i int) (string, bool) { return d.weights.divide(d.Range(i), d.weight(i)/2) }
		divisible := d.indexes(func(i int) bool { _, ok := middle(i); return ok })
		if len(divisible) == 0 {
			return
		}
		i := least(divisible, func(i int) float64 { return -d.weight(i) })
		key, _ := middle(i)
		d.split(i, key)
	}
}

// spreadStandbys gives every slice a standby. A candidate costs what it
// follows already, plus what it would inherit from the same owner, over its share.
// Once all are among the heirs, each change lowers the sum of the squares of these terms, so the search ends.
func (d *draft) spreadStandbys() {
	if len(d.pullers) < copies {
		return
	}
	follows, inherits := d.Owned(d.weights), map[[copies]string]float64{}
	count := func(i int, sign float64) {
		if list := d.Layout[i].Pullers; len(list) == copies {
			follows[list[1]] += sign * d.weight(i)
			inherits[[copies]string(list)] += sign * d.weight(i)
		}
	}
	for i := range d.Layout {
		count(i, +1)
	}
	heirs := d.shares.Heirs(d.pullers)
	// A new standby registers all of a slice's shards. The heaviest go first, so that a few hot ones can make that needless for the others.
	order := d.indexes(func(int) bool { return true })
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(d.weight(b), d.weight(a)) })
	for changed := true; changed; {
		changed = false
		for _, i := range order {
			s := d.Layout[i]
			count(i, -1)
			owner := s.Pullers[0]
			cost := func(p string) float64 {
				return (follows[p] + inherits[[copies]string{owner, p}] + d.weight(i)) / d.shares.Of(p)
			}
			best := least(Except(heirs, s.Pullers[:1]), cost)
			if len(s.Pullers) < copies || !slices.Contains(heirs, s.Pullers[1]) || cost(s.Pullers[1])-cost(best) > (1-lowShare)*d.mean() {
				d.Layout[i].Pullers, changed = []string{owner, best}, true
			}
			count(i, +1)
		}
	}
}
