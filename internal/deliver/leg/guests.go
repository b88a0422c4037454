package leg

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// declines returns why the puller leaves a leg to its slice's owner, or nil. A leg of schemas costs no second copy.
func (s *Service) declines(request *pullerv1.Leg) error {
	if s.config.Declines == nil || request.GetSelection().GetSchemas() {
		return nil
	}
	return s.config.Declines(keys.FromProto(request.GetSpan()), request.GetInsists())
}

// SendBack ends the legs that the puller would now decline, so that no reader keeps it from giving up a second copy.
func (s *Service) SendBack() {
	for _, l := range s.legs() {
		if err := s.declines(l.request.Leg); err != nil {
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
