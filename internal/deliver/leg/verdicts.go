package leg

import (
	"maps"
	"sync"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/capture/feed"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// A reader's verdict stands for verdictLife, and for two of its rests between probes.
const verdictLife = 1500 * time.Millisecond

// verdicts lists the pieces that have lately compared this puller with others.
// A starved puller, or one on a bad path, may read the store on time, and only its readers can tell.
type verdicts struct {
	mu     sync.Mutex
	latest map[judge]verdict
}

type verdict struct {
	outrun, away bool
	// behind is about 0 for a piece that has left, and is fresh elsewhere.
	behind  time.Duration
	expires time.Time
}

type judge struct {
	subscription, session uint64
	part                  uint32
	start                 string
}

func (s *Service) noteVerdict(request *pullerv1.Leg) {
	reader, v := request.GetReader(), &s.verdicts
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.latest == nil {
		v.latest = make(map[judge]verdict)
	}
	v.latest[judge{reader.SubscriptionId, reader.Session, reader.Part, string(request.GetSpan().GetStart())}] = verdict{
		outrun: request.Outrun, away: request.Away,
		behind:  tso.Sub(s.config.Feed.Now(), request.ProgressTs) - feed.ResolvedSpread,
		expires: time.Now().Add(verdictLife + 2*time.Duration(s.probeRestMS())*time.Millisecond),
	}
}

// Outrun reports whether the pieces that find other pullers fresher are a third of those that read here or would return, and how late the last is.
func (s *Service) Outrun() (behind time.Duration, most bool) {
	v := &s.verdicts
	v.mu.Lock()
	defer v.mu.Unlock()
	maps.DeleteFunc(v.latest, func(_ judge, verdict verdict) bool { return time.Now().After(verdict.expires) })
	against, all := 0, int(s.legCount.Load())
	for _, verdict := range v.latest {
		if verdict.outrun {
			against, behind = against+1, max(behind, verdict.behind)
		}
		if verdict.away {
			all++
		}
	}
	return behind, against > 0 && 3*against >= all
}
