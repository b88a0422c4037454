package check

import (
	"fmt"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/fairfeed/fairfeed/internal/model/capacity"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// The puller that the advice counts in. Its rates are the lowest for one core in docs/performance.md,
// and a quarter of its default memory holds 400 bytes for each shard.
const (
	pullerCores                              = 4
	changesPerCoreSecond, bytesPerCoreSecond = 50_000, 100 << 20
	shardsPerPuller                          = (2 << 30) / 4 / 400
)

// load is what one subscription to all of the wanted keys would get.
type load struct {
	changesPerSecond, bytesPerSecond float64
	shards                           uint64
}

// estimateLoad lets the sample's last shard stand only for itself, since it was not chosen by chance.
func estimateLoad(r *record) load {
	l, span := load{shards: r.sample.total}, max(tso.Sub(r.to, r.from), time.Millisecond).Seconds()
	for i, changes := range r.shards {
		weight := 1 / span
		if others := len(r.shards) - 1; i < others {
			weight *= max(float64(r.sample.total-1)/float64(others), 1)
		}
		for _, n := range changes {
			l.changesPerSecond, l.bytesPerSecond = l.changesPerSecond+weight, l.bytesPerSecond+weight*float64(n.bytes)
		}
	}
	return l
}

// pullers applies the sizing rule to the resource that l fills most.
func (l load) pullers(linkSpeed float64) (count int, fullest capacity.Kind) {
	var fullness float64
	for _, resource := range []struct {
		kind     capacity.Kind
		fullness float64
	}{
		{capacity.Memory, capacity.MaxFullness * float64(l.shards) / shardsPerPuller}, // That share has its slack already.
		{capacity.InboundLink, capacity.InboundPerOutbound * l.bytesPerSecond / linkSpeed},
		{capacity.CPU, max(l.changesPerSecond/changesPerCoreSecond, l.bytesPerSecond/bytesPerCoreSecond) / pullerCores},
	} {
		if resource.fullness >= fullness {
			fullness, fullest = resource.fullness, resource.kind
		}
	}
	return capacity.Pullers(fullness), fullest
}

func (p *proof) adviseOnPullers(r *record) {
	l := estimateLoad(r)
	count, fullest := l.pullers(p.Store.LinkSpeed)
	limit := "one carries it, and one is a spare"
	if count > 2 {
		limit = fmt.Sprintf("the %s fills first, and one is a spare", fullest)
	}
	p.say(Advised, "pullers", "", "about %s changes and %s a second need %d pullers of %d cores, 2 GiB and %s/s: %s",
		humanize.Comma(int64(l.changesPerSecond+0.5)), humanize.Bytes(uint64(l.bytesPerSecond)),
		count, pullerCores, humanize.SI(8*p.Store.LinkSpeed, "bit"), limit)
}

// adviseOnRounds goes by a watermark's greatest lag being one interval and a constant.
func (c *checker) adviseOnRounds() {
	switch gain := c.roundInterval - quickRounds; {
	case c.roundInterval == 0:
	case gain < quickRounds:
		c.say(Advised, "freshness", "", "a shorter cdc.min-ts-interval would gain little")
	default:
		c.say(Advised, "freshness", "", "`SET CONFIG tikv cdc.min-ts-interval='200ms'` would take %s off the lag, "+
			"and make the nodes check each followed shard's leader %.0f times as often", seconds(gain), float64(c.roundInterval)/float64(quickRounds))
	}
}
