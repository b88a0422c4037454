package workload

import (
	"cmp"
	"iter"
	"math"
	"math/bits"
	"slices"
	"sort"

	"github.com/fairfeed/fairfeed/lab/scenario"
)

// stream is a background write stream: it gives each of its rows a share of its changes.
type stream struct {
	scenario.Write
	number int
	seed   uint64
	open   uint64 // txn_ms
	rows   uint64
	hot    uint64
	// mask has the bits of a rank, and half is just over half their number.
	mask, half uint64
	// hotShare is the share of each hot key, and shares that of each row in a band of ranks.
	hotShare float64
	shares   []float64
}

// zone is a run of rows with one stream, or none, and one data segment.
type zone struct {
	Span
	segment *segment
	stream  *stream
	first   uint64 // the stream's own number for the row Lo
	// altered is nil unless a DDL changes the zone's table. The zone is then within that Physical.
	altered *Physical
	// clock is the number of its stream's, unless it is switched: a DDL starts or stops its writes.
	clock int
}

// divide cuts the rows into zones, giving each to the narrowest stream over it.
func (w *Workload) divide() {
	cuts := []Row{w.rows}
	for _, s := range w.segments {
		cuts = append(cuts, s.firstRow)
	}
	for _, p := range w.alteredIDs {
		cuts = append(cuts, p.Lo, p.Hi)
	}
	for _, write := range w.scenario.Writes {
		if write.Clients == 0 {
			n := len(w.streams)
			w.streams = append(w.streams, &stream{Write: write, number: n, seed: Hash(^w.scenario.Seed, uint64(n)), open: Ticks(write.TxnOpen.Duration())})
			cuts = append(cuts, w.Span(write.Range).Lo, w.Span(write.Range).Hi)
		}
	}
	slices.Sort(cuts)
	cuts = slices.Compact(cuts)
	for i := range len(cuts) - 1 {
		z := zone{Span: Span{cuts[i], cuts[i+1]}, segment: w.segmentOfRow(cuts[i]), altered: w.alteredAt(cuts[i])}
		for _, s := range w.streams {
			if !z.segment.empty && w.Span(s.Range).Contains(z.Lo) && (z.stream == nil || s.Range.Width() < z.stream.Range.Width()) {
				z.stream = s
			}
		}
		if z.stream != nil {
			z.first, z.clock = z.stream.rows, z.stream.number
			if z.altered != nil && !z.altered.Lasts() {
				z.clock, w.switched = len(w.streams)+len(w.switched), append(w.switched, i)
			}
			z.stream.rows += uint64(z.Hi - z.Lo)
		}
		w.zones = append(w.zones, z)
	}
	for _, s := range w.streams {
		s.deal()
	}
}

func (w *Workload) zoneOf(row Row) *zone { return &w.zonesFrom(row)[0] }

func (w *Workload) zonesFrom(row Row) []zone {
	return w.zones[sort.Search(len(w.zones)-1, func(i int) bool { return w.zones[i].Hi > row }):]
}

// writtenZones yields the zones that overlap s and have a stream.
func (w *Workload) writtenZones(s Span) iter.Seq[*zone] {
	return func(yield func(*zone) bool) {
		for zones := w.zonesFrom(s.Lo); len(zones) > 0 && !zones[0].Intersect(s).Empty(); zones = zones[1:] {
			if zones[0].stream != nil && !yield(&zones[0]) {
				return
			}
		}
	}
}

// Written reports whether a background stream or a DDL writes to any row of s.
func (w *Workload) Written(s Span) bool {
	for range w.writtenZones(s) {
		return true
	}
	return len(w.DDL) > 0 && !w.defining.Intersect(s).Empty()
}

// Share adds up what the rows of s get of their streams' changes.
func (w *Workload) Share(s Span) (sum float64) {
	var block [blockRows]float64
	for z := range w.writtenZones(s) {
		for rows := z.Intersect(s); !rows.Empty(); rows.Lo += blockRows {
			for _, share := range z.shares(&block, rows.Lo, rows.Hi) {
				sum += share
			}
		}
	}
	return sum
}

// PeakRate returns the most changes a second that any stream of s makes in [from, to], over all its rows.
func (w *Workload) PeakRate(s Span, from, to uint64) (rate float64) {
	for z := range w.writtenZones(s) {
		legs := w.plan.Load().clocks[z.clock]
		for i, l := range legs {
			if l.from <= to && (i+1 == len(legs) || legs[i+1].from > from) {
				rate = max(rate, l.rate*Second)
			}
		}
	}
	return rate
}

// Ranks that agree in their first bandBits bits form a band and have one
// share, which replaces a power per row by a look-up and is within 1% of Zipf's law.
const bandBits = 7

// band returns the band of a rank from 1 up, and the number of ranks in it.
func band(rank uint64) (index int, width uint64) {
	shift := max(bits.Len64(rank)-bandBits, 0)
	return shift<<(bandBits-1) + int(rank>>shift), 1 << shift
}

// deal works out the shares, which add up to one.
func (s *stream) deal() {
	width := uint64(bits.Len64(s.rows - 1))
	s.mask, s.half = 1<<width-1, width/2+1
	s.hot = min(uint64(s.HotKeys), s.rows)
	others, rest := s.rows-s.hot, 1.0
	if s.hot > 0 {
		if others > 0 {
			rest -= s.HotShare
		} else {
			rest = 0
		}
		s.hotShare = (1 - rest) / float64(s.hot)
	}
	var total float64
	s.shares = []float64{0}
	for rank := uint64(1); rank <= others; {
		_, width := band(rank)
		width = min(width, others+1-rank)
		weight := math.Pow(float64(rank)+float64(width-1)/2, -s.ZipfS)
		s.shares = append(s.shares, weight)
		total += weight * float64(width)
		rank += width
	}
	for i := 1; i < len(s.shares); i++ {
		s.shares[i] *= rest / total
	}
}

// share returns the part of its stream's changes that a row gets.
func (z *zone) share(row Row) float64 {
	s := z.stream
	if s == nil {
		return 0
	}
	if s.uniform() {
		return s.shares[1]
	}
	rank := s.scatter(z.first + uint64(row-z.Lo))
	for rank >= s.rows {
		rank = s.scatter(rank)
	}
	return s.shareOf(rank)
}

// blockRows is how many rows are examined at once.
const blockRows = 64

// shares returns those of the first rows of [lo, hi), as many as fit the block.
// It is share without the branches that no processor can predict.
func (z *zone) shares(block *[blockRows]float64, lo, hi Row) []float64 {
	s, shares := z.stream, block[:min(hi-lo, blockRows)]
	if s == nil || s.uniform() {
		for i, share := 0, z.share(lo); i < len(shares); i++ {
			shares[i] = share
		}
		return shares
	}
	var ranks [blockRows]uint64
	var left [blockRows]uint8
	for i := range shares {
		ranks[i], left[i] = z.first+uint64(lo-z.Lo)+uint64(i), uint8(i)
	}
	for count := int64(len(shares)); count > 0; {
		again := left[:count]
		count = 0
		for _, i := range again {
			ranks[i] = s.scatter(ranks[i])
			left[count] = i
			count += oneIf(ranks[i] >= s.rows)
		}
	}
	for i := range shares {
		shares[i] = s.shareOf(ranks[i])
	}
	return shares
}

func (s *stream) uniform() bool { return s.hot == 0 && s.ZipfS == 0 }

func (s *stream) shareOf(rank uint64) float64 {
	if rank < s.hot {
		return s.hotShare
	}
	index, _ := band(rank - s.hot + 1)
	return s.shares[index]
}

// scatter permutes the power of two that encloses [0, rows). Repeated until the result is in range, it gives a row's rank.
func (s *stream) scatter(n uint64) uint64 {
	mask, half := s.mask, s.half%64
	n = (n*golden + s.seed) & mask
	n = ((n ^ n>>half) * 0xbf58476d1ce4e5b9) & mask
	n = ((n ^ n>>half) * 0x94d049bb133111eb) & mask
	return n ^ n>>half
}

// clock maps time to a stream's work, the number of changes planned so far.
// It is piecewise linear, with a new leg at each change of rate.
type clock []leg

type leg struct {
	from uint64
	work float64 // done before from
	rate float64 // changes per tick
}

func newClock(w scenario.Write, origin, zero, end uint64, events []scenario.Event) clock {
	var changes []leg
	for _, e := range events {
		if e.Do != scenario.SetWriteRate || e.Stream != w.ID {
			continue
		}
		at, before := zero+Ticks(e.At.Duration()), w.ChangesPerS/Second
		for _, c := range changes {
			if c.from <= at {
				before = c.rate
			}
		}
		changes = append(changes, leg{from: at, rate: e.ChangesPerS / Second})
		if e.For > 0 {
			changes = append(changes, leg{from: at + Ticks(e.For.Duration()), rate: before})
		}
		slices.SortStableFunc(changes, func(a, b leg) int { return cmp.Compare(a.from, b.from) })
	}
	changes = slices.DeleteFunc(changes, func(l leg) bool { return l.from >= end })
	if end != Never {
		changes = append(changes, leg{from: end})
	}
	c := clock{{from: origin, rate: w.ChangesPerS / Second}}
	for _, l := range changes {
		l.work = c.work(l.from)
		c = append(c, l)
	}
	return c
}

// during returns a clock that runs as c does from one time until another, and otherwise stands still.
func (c clock) during(from, until uint64) clock {
	part := clock{{from: c[0].from}}
	for i, l := range c {
		begin, end := max(l.from, from), until
		if i+1 < len(c) {
			end = min(end, c[i+1].from)
		}
		if begin >= end {
			continue
		}
		if part = append(part, leg{begin, part.work(begin), l.rate}); end != Never {
			part = append(part, leg{from: end, work: part.work(end)})
		}
	}
	return part
}

func (c clock) work(ts uint64) float64 {
	for i := len(c) - 1; i >= 0; i-- {
		if l := &c[i]; l.from <= ts {
			return l.work + float64(float64(ts-l.from)*l.rate)
		}
	}
	return 0
}

// when returns the time at which the work reaches a positive amount.
func (c clock) when(work float64) uint64 {
	i := len(c) - 1
	for i > 0 && c[i].work >= work {
		i--
	}
	ticks := (work - c[i].work) / c[i].rate
	if ticks > 1<<60 {
		return Never
	}
	return c[i].from + 1 + uint64(int64(ticks))
}
