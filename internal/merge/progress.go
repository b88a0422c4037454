package merge

import (
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// progress is what a piece has handed to the merger.
type progress struct {
	// It has every change at or below ts, and at or below ahead where that is later.
	ts    uint64
	ahead keys.Timeline
	// It owes the snapshot's rows of unscanned less scanned. That is a timeline only because one grows cheaply.
	unscanned keys.Set
	scanned   keys.Timeline
	// highTS is the latest change. A rolling snapshot's next leg must read no row as of before it.
	highTS uint64
	// established says that a leg has found the piece to be live.
	established bool
	// previousTS is ts before its last step. A piece may be that step ahead of the stream, so that legs overlap.
	previousTS uint64
	// reopenAt is how far the stream must be before the next leg is opened.
	reopenAt uint64
	// probeRest is the least time between comparisons of its pullers. It outlasts a leg, since on a crowded puller the next is slow to speak.
	probeRest time.Duration
}

func (p *progress) record(message *pullerv1.ReadResponse) {
	for _, page := range message.Pages {
		if message.Snapshot {
			p.scanned.Raise(keys.FromProto(page.Range), 1)
		} else {
			p.ahead.Raise(keys.FromProto(page.Range), page.Ts)
		}
	}
	if len(p.scanned) == 1 && len(p.owed()) == 0 {
		p.unscanned, p.scanned = nil, nil
	}
	if message.ResolvedTs > p.ts {
		p.previousTS, p.ts = p.ts, message.ResolvedTs
		p.ahead.Forget(p.ts)
	}
	p.established, p.reopenAt = p.established || message.Established, message.ReopenAtTs
	p.probeRest = time.Duration(message.ProbeRestMs) * time.Millisecond
}

func (p *progress) owed() keys.Set { return p.unscanned.Subtract(p.scanned.Reached(1)) }

// absorb adds the progress of other within r.
func (p *progress) absorb(other *progress, r keys.Range) {
	p.ts, p.highTS, p.established = min(p.ts, other.ts), max(p.highTS, other.highTS), p.established || other.established
	p.probeRest = max(p.probeRest, other.probeRest)
	p.ahead.Raise(r, other.ts)
	for _, step := range other.ahead.Clip(r) {
		p.ahead.Raise(step.Range, step.TS)
	}
	p.unscanned = p.unscanned.Union(other.owed().Clip(r))
}
