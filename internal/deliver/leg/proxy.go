package leg

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// A reader may come to a puller only because it is near. That puller serves the leg from its second copy if it can.
// Otherwise it is a proxy: it reads the same leg at the origin, which is the slice's owner, and passes each message on unchanged.

const (
	originInterval = time.Second
	// A proxy ends its own leg once its reader has taken nothing for readerPatience. Flow control hardly sees
	// copies from a dictionary, so the origin would go on sending, and the proxy would keep those messages.
	readerPatience = 5 * time.Second
)

var errNewOrigin = status.Error(codes.Unavailable, "the leg is now better served another way")

// Zone is what the legs of a puller with a zone need.
type Zone interface {
	Name() string
	// Origin returns the puller for which to be a proxy, or "" to serve a near leg from here, or why neither would do.
	Origin(ranges keys.Set, insists bool, hasCopy func() bool) (string, error)
	Read(ctx context.Context, origin string, request *pullerv1.ReadRequest, deliver func(*pullerv1.ReadResponse) error) error
	Probe(ctx context.Context, origin string, leg *pullerv1.Leg) (*pullerv1.ProbeResponse, error)
	// DictionaryLimits bounds how many the puller may write, and the bytes of each one's reader.
	DictionaryLimits() (count, bytes int)
	HasSpareCPU() bool
	// CountCall has the bytes of a call's connection counted as crossing zones, and CountSnapshot says that some are a snapshot's.
	CountCall(ctx context.Context, fromPuller bool)
	CountSnapshot(bytes int)
}

// crossing returns the puller's zone if the reader is in another, and nil otherwise.
func (s *Service) crossing(ctx context.Context, request *pullerv1.ReadRequest) Zone {
	zone, readers := s.config.Zone, request.Leg.Zone
	if zone == nil || readers == "" || readers == zone.Name() {
		return nil
	}
	zone.CountCall(ctx, request.FromPuller || request.Dictionary != 0)
	return zone
}

func (s *Service) origin(request *pullerv1.Leg, ranges keys.Set, hasCopy func() bool) (string, error) {
	if !request.Near || s.config.Zone == nil || len(ranges) == 0 {
		return "", nil
	}
	return s.config.Zone.Origin(ranges, request.Insists, hasCopy)
}

func (s *Service) hasCopy(sub *catalog.Subscription, ranges keys.Set, progress keys.Progress) bool {
	_, covers, nearly := s.readiness(sub, ranges, s.config.Feed.Resolved(ranges), progress)
	return covers || nearly
}

// probeOrigin answers for the two pullers together.
func (s *Service) probeOrigin(ctx context.Context, origin string, request *pullerv1.Leg) (*pullerv1.ProbeResponse, error) {
	answer, err := s.config.Zone.Probe(ctx, origin, request)
	if err != nil {
		return nil, originFailed(origin, err)
	}
	late, slow := s.config.Health()
	answer.Late, answer.Slow = answer.Late || late, answer.Slow || slow
	// A catch-up from the store would begin again, and its changes would cross for this reader alone.
	answer.Abreast = answer.Abreast && (answer.Covers || !request.Away)
	return answer, nil
}

// originFailed is never final, since the origin may have refused only the proxy. The reader can ask it directly.
func originFailed(origin string, err error) error {
	return status.Errorf(codes.Unavailable, "as a proxy for %s: %s", origin, status.Convert(err).Message())
}

// chooseOrigin also ends the leg once its choice would be another, so that a reader pins neither a second copy nor a former owner.
func (l *leg) chooseOrigin(ctx context.Context) (string, error) {
	s, request := l.service, l.request.Leg
	hasCopy := func() bool { return s.hasCopy(l.sub.Load(), l.ranges, l.progress()) }
	origin, err := s.origin(request, l.ranges, hasCopy)
	if err != nil {
		return "", err
	}
	go func() {
		for wait.Sleep(ctx, originInterval) {
			now, err := s.origin(request, l.ranges, func() bool { return origin == "" || hasCopy() })
			if err != nil || now != origin || origin != "" && s.declines(request) != nil {
				l.sendBack(errNewOrigin)
			}
		}
	}()
	return origin, nil
}

func (l *leg) proxy(ctx context.Context, origin string) error {
	l.heartbeat.Stop()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	_, leave := l.service.enrol(l.sub.Load().Name, proxied{l})
	defer leave()
	return originFailed(origin, l.service.config.Zone.Read(ctx, origin, l.request, func(message *pullerv1.ReadResponse) error {
		l.guard.Sending(message, l.wire.bytes(len(message.Changes)))
		l.sent.Store(new(l.progress().After(message)))
		defer time.AfterFunc(readerPatience, cancel).Stop()
		l.status.beginSend()
		defer l.status.endSend(l.progress().TS)
		return l.out.send(message)
	}))
}

// proxied is a leg that the puller passes on. Its origin reports it, until the proxy has ended the leg there.
type proxied struct{ *leg }

func (p proxied) addReport(to *peerv1.SubscriptionReport) {
	if p.status.blockedFor() >= readerPatience {
		p.leg.addReport(to)
	}
}
