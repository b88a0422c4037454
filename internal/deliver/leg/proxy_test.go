package leg

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// fakeZone is a proxy for an origin that sends a watermark every 100 ms, until it has a failure.
type fakeZone struct {
	Zone
	origin  atomic.Pointer[string]
	failure error
	answer  *pullerv1.ProbeResponse
	// reading is the context of its latest leg.
	reading atomic.Pointer[context.Context]
}

func (z *fakeZone) Origin(keys.Set, bool, func() bool) (string, error) {
	return *z.origin.Load(), nil
}

func (z *fakeZone) Probe(context.Context, string, *pullerv1.Leg) (*pullerv1.ProbeResponse, error) {
	return z.answer, z.failure
}

func (z *fakeZone) Read(ctx context.Context, _ string, _ *pullerv1.ReadRequest, deliver func(*pullerv1.ReadResponse) error) error {
	z.reading.Store(&ctx)
	for z.failure == nil && wait.Sleep(ctx, 100*time.Millisecond) {
		if err := deliver(&pullerv1.ReadResponse{ResolvedTs: now(), Established: true}); err != nil {
			return err
		}
	}
	if z.failure != nil {
		return z.failure
	}
	return ctx.Err()
}

func newProxy() (*Service, *fakeZone, *pullerv1.Leg) {
	s, zone := newService(oneSubscription{}), new(fakeZone)
	zone.origin.Store(new("owner"))
	s.config.Zone, s.config.Health = zone, func() (late, slow bool) { return true, false }
	return s, zone, &pullerv1.Leg{Reader: new(pullerv1.Reader), Span: keys.Everything.Proto(), ProgressTs: now(), Established: true, Near: true}
}

func TestAProxyPassesALegOnUntilItsOriginWouldBeAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, zone, leg := newProxy()
		time.AfterFunc(time.Minute, func() { zone.origin.Store(new("successor")) })
		began, messages := time.Now(), 0
		err := s.Serve(t.Context(), &pullerv1.ReadRequest{Leg: leg}, func(*pullerv1.ReadResponse) error { messages++; return nil })
		catalogtest.WantError(t, err, codes.Unavailable, "another way")
		if took := time.Since(began); took > time.Minute+originInterval || messages < 599 {
			t.Errorf("it passed on %d messages in %s", messages, took)
		}
	})
}

func TestAProxyStopsReadingForAStalledReader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, zone, leg := newProxy()
		err := s.Serve(t.Context(), &pullerv1.ReadRequest{Leg: leg}, func(*pullerv1.ReadResponse) error {
			if time.Sleep(2 * readerPatience); (*zone.reading.Load()).Err() == nil {
				return status.Error(codes.Internal, "it still reads")
			}
			return nil
		})
		catalogtest.WantError(t, err, codes.Unavailable, "canceled")
	})
}

func TestAProxyReportsAStalledReaderOnceItsOriginNoLongerDoes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, _, leg := newProxy()
		leg.Reader.Session = 1
		sub, _ := oneSubscription{}.Identify(t.Context(), leg.Reader)
		_ = s.Serve(t.Context(), &pullerv1.ReadRequest{Leg: leg}, func(*pullerv1.ReadResponse) error { // It ends as cancelled.
			if legs := s.Report(sub.Name).Legs; len(legs) > 0 {
				t.Errorf("beside its origin it reports %v", legs)
			}
			time.Sleep(time.Minute)
			if legs := s.Report(sub.Name).Legs; len(legs) != 1 || legs[0].SecondsBlocked != 60 || legs[0].WaitingFor != "its consumer" {
				t.Errorf("after a minute it reports %v", legs)
			}
			return nil
		})
	})
}

func TestWhatAnOriginRefusesAProxyEndsNoStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, zone, leg := newProxy()
		zone.failure = status.Error(codes.Unauthenticated, "the peer token is unknown")
		catalogtest.WantError(t, s.Serve(t.Context(), &pullerv1.ReadRequest{Leg: leg}, nil), codes.Unavailable, "peer token")
		_, err := s.Probe(t.Context(), leg)
		catalogtest.WantError(t, err, codes.Unavailable, "peer token")
	})
}

func TestAProxyIsAsLateAsEitherPullerAndInvitesNoCatchUp(t *testing.T) {
	s, zone, leg := newProxy()
	for _, covers := range []bool{true, false} {
		zone.answer, leg.Away = &pullerv1.ProbeResponse{Abreast: true, Covers: covers}, true
		if answer := catalogtest.Must(s.Probe(t.Context(), leg)); !answer.Late || answer.Abreast != covers {
			t.Errorf("for an origin whose log covers the leg (%t), it answered %v", covers, answer)
		}
	}
}
