package leg

import (
	"context"
	"maps"
	"net"
	"sync"
	"time"

	"google.golang.org/grpc/peer"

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
	host         string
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

func (s *Service) noteVerdict(host string, request *pullerv1.Leg) {
	reader, v := request.GetReader(), &s.verdicts
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.latest == nil {
		v.latest = make(map[judge]verdict)
	}
	v.latest[judge{reader.SubscriptionId, reader.Session, reader.Part, string(request.GetSpan().GetStart())}] = verdict{
		host: host, outrun: request.Outrun, away: request.Away,
		behind:  tso.Sub(s.config.Feed.Now(), request.ProgressTs) - feed.ResolvedSpread,
		expires: time.Now().Add(verdictLife + 2*time.Duration(s.probeRestMS())*time.Millisecond),
	}
}

// hostOf returns the IP address of a call's client. For a stream that this puller merges, that is the consumer.
func hostOf(ctx context.Context) string {
	if caller, ok := peer.FromContext(ctx); ok {
		if tcp, ok := caller.Addr.(*net.TCPAddr); ok {
			return tcp.IP.String()
		}
	}
	return ""
}

// tally counts one host's pieces that read here or would return, and those of them that find other pullers fresher.
type tally struct {
	pieces, against int
	behind          time.Duration
}

// Outrun reports whether the puller's readers find others fresher, and how late the last of those is.
// hasFullLink says of a host that the other pullers wait for it too.
func (s *Service) Outrun(hasFullLink func(host string) bool) (behind time.Duration, most bool) {
	hosts := s.verdicts.byHost()
	if len(hosts) == 0 {
		return 0, false
	}
	for _, l := range s.legs() {
		t := hosts[l.host]
		t.pieces++
		hosts[l.host] = t
	}
	maps.DeleteFunc(hosts, func(host string, _ tally) bool { return hasFullLink(host) })
	return outrun(hosts)
}

func (v *verdicts) byHost() map[string]tally {
	v.mu.Lock()
	defer v.mu.Unlock()
	maps.DeleteFunc(v.latest, func(_ judge, verdict verdict) bool { return time.Now().After(verdict.expires) })
	hosts := map[string]tally{}
	for _, verdict := range v.latest {
		t := hosts[verdict.host]
		if verdict.outrun {
			t.against, t.behind = t.against+1, max(t.behind, verdict.behind)
		}
		if verdict.away {
			t.pieces++
		}
		hosts[verdict.host] = t
	}
	return hosts
}

// outrun takes a third of all pieces, on more than one host if there are several: what one host alone finds may be its own fault.
func outrun(hosts map[string]tally) (behind time.Duration, most bool) {
	var pieces, against, accusers int
	for _, t := range hosts {
		pieces, against, behind = pieces+t.pieces, against+t.against, max(behind, t.behind)
		if t.against > 0 {
			accusers++
		}
	}
	return behind, against > 0 && 3*against >= pieces && accusers >= min(len(hosts), 2)
}
