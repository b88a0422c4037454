package leg

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/capture/feed"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// declines returns why the puller leaves a leg to its slice's owner, or nil. A leg of schemas costs no second copy.
func (s *Service) declines(request *pullerv1.Leg, progressTS uint64) error {
	if s.config.Declines == nil || request.GetSelection().GetSchemas() {
		return nil
	}
	return s.config.Declines(keys.FromProto(request.GetSpan()), progressTS, request.GetInsists())
}

// SendBack ends the legs that the puller would now decline, so that no reader keeps it from giving up a second copy.
func (s *Service) SendBack() {
	for _, l := range s.legs() {
		if err := s.declines(l.request.Leg, l.progress().TS); err != nil {
			l.sendBack(err)
		}
	}
}

// endVisit gives a leg that was sent back the reason as its error.
func (l *leg) endVisit(ctx context.Context, err *error) {
	if cause := context.Cause(ctx); status.Code(cause) == codes.Unavailable {
		*err = cause
	}
	l.sendBack(nil)
}

// Late has how far each established leg has come that is behind, and whose consumer reads on.
type Late []keys.Step

// Late lists those legs.
func (s *Service) Late() (late Late) {
	now := s.config.Feed.Now()
	for _, l := range s.legs() {
		ts := l.progress().TS
		if tso.Sub(now, ts) > 2*feed.ResolvedSpread && l.established.Load() && !l.sub.Load().Paused && l.status.blockedFor() < maxStride {
			late = append(late, keys.Step{Range: l.ranges.Span(), TS: ts})
		}
	}
	return late
}

// OwedSince returns the lowest progress of the legs in span, or 0. Those that are as far as the store has resolved are owed nothing.
func (late Late) OwedSince(span keys.Range, resolved uint64) (ts uint64) {
	for _, l := range late {
		if !l.Intersect(span).Empty() && tso.Sub(resolved, l.TS) > feed.ResolvedSpread && (ts == 0 || l.TS < ts) {
			ts = l.TS
		}
	}
	return ts
}
