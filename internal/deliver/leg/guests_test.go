package leg

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/capture/changelog"
	"github.com/fairfeed/fairfeed/internal/capture/feed"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/deliver/start"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

func TestALateHeirSendsBackAllButTheReadersThatInsist(t *testing.T) {
	f := newFixture(t)
	plan, log := f.open(new(fairfeedv1.SubscribeRequest)), changelog.New(changelog.Config{MemoryBytes: 1 << 20})
	followed := feed.New(feed.Config{Log: log, Now: plan.ResumeTs})
	followed.Follow(subscribed, plan.ResumeTs)
	var late atomic.Bool
	f.config.Feed, f.config.Log, f.config.Starts = followed, log, start.New(followed, f.catalog, nil)
	f.config.Backfill.Gate = f.config.Sends
	f.config.Declines = func(_ keys.Range, insists bool) error {
		if late.Load() && !insists {
			return status.Error(codes.Unavailable, "go to the owner")
		}
		return nil
	}
	leg := func(insists bool) *pullerv1.Leg {
		return &pullerv1.Leg{Reader: plan.Reader, Span: keys.Everything.Proto(), ProgressTs: plan.ResumeTs, Established: true, Insists: insists}
	}
	read := func(insists bool) <-chan error {
		ctx, cancel := context.WithCancel(t.Context())
		ended := make(chan error, 1)
		go func() {
			defer cancel()
			ended <- f.Serve(t.Context(), &pullerv1.ReadRequest{Leg: leg(insists)}, func(*pullerv1.ReadResponse) error { cancel(); return nil })
		}()
		<-ctx.Done()
		return ended
	}
	guest, _ := read(false), read(true)
	if f.SendBack(); f.Readers() != 2 {
		t.Fatalf("a fresh heir kept %d legs", f.Readers())
	}
	late.Store(true)
	f.SendBack()
	catalogtest.WantError(t, <-guest, codes.Unavailable, "go to the owner")
	catalogtest.WantError(t, <-read(false), codes.Unavailable, "go to the owner")
	_, err := f.Probe(t.Context(), leg(false))
	catalogtest.WantError(t, err, codes.Unavailable, "go to the owner")
	catalogtest.Must(f.Probe(t.Context(), leg(true)))
	if read(true); f.Readers() != 2 {
		t.Errorf("of the two legs that insist, %d are open", f.Readers())
	}
}

func noFullLink(string) bool { return false }

// openAt enrols a leg whose reader is at host.
func (s *Service) openAt(host string) (leave func()) {
	_, leave = s.enrol("s", &leg{host: host})
	return leave
}

func TestAPullerIsOutrunOnlyIfAThirdOfItsReadersSaySo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newService(emptyCatalog{})
		leaveFirst, leaveSecond := s.openAt("x"), s.openAt("x")
		for session, want := range []bool{true, false, true, true, false} {
			s.noteVerdict("x", &pullerv1.Leg{Reader: &pullerv1.Reader{Session: uint64(session)}, Away: true, Outrun: session == 0 || session == 2})
			if _, most := s.Outrun(noFullLink); most != want {
				t.Errorf("after %d verdicts it is outrun: %t", session+1, most)
			}
		}
		leaveFirst()
		leaveSecond()
		time.Sleep(2 * verdictLife)
		if _, most := s.Outrun(noFullLink); most {
			t.Error("old verdicts count")
		}
	})
}

func TestWhatMayBeAHostsOwnFaultMakesNoPullerSlow(t *testing.T) {
	for name, c := range map[string]struct {
		content, against []string
		fullLink         string
		want             bool
	}{
		"one host of two says so":            {content: []string{"y"}, against: []string{"x", "x", "x"}},
		"two hosts say so":                   {content: []string{"z"}, against: []string{"x", "y"}, want: true},
		"the only host says so":              {against: []string{"x"}, want: true},
		"but the other pullers wait for it":  {against: []string{"x"}, fullLink: "x"},
		"they wait for one of two that says": {content: []string{"z"}, against: []string{"x", "y"}, fullLink: "x"},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := newService(emptyCatalog{})
			for _, host := range slices.Concat(c.content, c.against) {
				s.openAt(host)
			}
			for session, host := range c.against {
				s.noteVerdict(host, &pullerv1.Leg{Reader: &pullerv1.Reader{Session: uint64(session)}, Outrun: true})
			}
			if _, most := s.Outrun(func(host string) bool { return host == c.fullLink }); most != c.want {
				t.Errorf("%s, and it is outrun: %t", name, most)
			}
		})
	}
}
