package merge

import (
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// progress is what a piece has handed to the merger.
type progress struct {
	keys.Progress
	// The piece still owes the snapshot's rows in unscanned, less those in scanned. scanned is a set of keys,
	// kept as a timeline with the timestamp 1 because a timeline can be added to cheaply.
	unscanned keys.Set
	scanned   keys.Timeline
	// highTS is the latest change. A rolling snapshot's next leg must read no row as of before it.
	highTS uint64
	// begun says that a leg has brought it changes or pages, and established that one has found it to be live.
	begun, established bool
	// previousTS is TS before it last rose. A piece that keeps in step waits for the stream to reach that, and not TS, so it is never idle between steps.
	previousTS uint64
	// probeRest is the least time between its probes. It outlasts a leg, since on a crowded puller the next is slow to speak.
	probeRest time.Duration
	// lostNodes is how many storage nodes its puller last said that it had lost.
	lostNodes uint32
}

func (p *progress) record(message *pullerv1.ReadResponse) {
	if message.ResolvedTs > p.TS {
		p.previousTS = p.TS
	}
	p.Progress = p.After(message)
	if message.Snapshot {
		for _, page := range message.Pages {
			p.scanned.Raise(keys.FromProto(page.Range), 1)
		}
		if len(p.scanned) == 1 && len(p.owed()) == 0 {
			p.unscanned, p.scanned = nil, nil
		}
	}
	p.begun = p.begun || len(message.Changes)+len(message.Pages) > 0
	// A piece that has rows to read is on probation until its leg says otherwise.
	p.established = message.Established || p.established && !message.Snapshot
	p.probeRest, p.lostNodes = time.Duration(message.ProbeRestMs)*time.Millisecond, message.LostNodes
}

func (p *progress) owed() keys.Set { return p.unscanned.Subtract(p.scanned.Reached(1)) }

// absorb adds the progress of other within r, as progress by range. The caller then sets TS.
func (p *progress) absorb(other *progress, r keys.Range) {
	p.Progress = p.Advance(0, other.Within(r))
	p.highTS, p.probeRest = max(p.highTS, other.highTS), max(p.probeRest, other.probeRest)
	p.begun, p.established = p.begun || other.begun, p.established || other.established
	p.unscanned = p.unscanned.Union(other.owed().Clip(r))
}
