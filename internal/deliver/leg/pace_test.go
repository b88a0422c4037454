package leg

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
)

func TestLegsOfFewChangesShareALimitThatSparesTheOthers(t *testing.T) {
	const limit, ticks, tick = 1000, 200, 10 * time.Millisecond
	// sent returns the messages of so many small legs, and of one large one, that all have changes in every tick.
	sent := func(smallLegs int, crowding float64) (small, large int64) {
		var counts [2]atomic.Int64
		synctest.Test(t, func(t *testing.T) {
			_, service := startModel(t, 1, 1<<30, time.Second, 0)
			service.smallMessages, service.config.Crowding = rate.NewLimiter(limit, 10), func() float64 { return crowding }
			sub, end := &catalog.Subscription{Parts: make([]catalog.Part, 1)}, time.Now().Add(ticks*tick)
			var legs sync.WaitGroup
			for i := range smallLegs + 1 {
				count, changes := &counts[0], make([]byte, 100)
				if i == smallLegs {
					count, changes = &counts[1], make([]byte, bytesPerFreeMessage)
				}
				request := &pullerv1.ReadRequest{Leg: &pullerv1.Leg{Reader: new(pullerv1.Reader)}}
				l := newLeg(service, sub, request, func(*pullerv1.ReadResponse) error { count.Add(1); return nil })
				l.heartbeat = time.NewTicker(time.Hour)
				legs.Go(func() {
					p := newPace(l, nil)
					for ; time.Now().Before(end); time.Sleep(tick) {
						if err := p.send(t.Context(), &pullerv1.ReadResponse{Changes: changes}, tick, true); err != nil {
							t.Error(err)
						}
					}
				})
			}
			legs.Wait()
		})
		return counts[0].Load(), counts[1].Load()
	}
	if small, large := sent(5, 1); small != 5*ticks || large != ticks {
		t.Errorf("within the limit, the small legs sent %d messages and the large one %d", small, large)
	}
	if small, large := sent(300, 1); small > 3*limit || large != ticks {
		t.Errorf("in two seconds the small legs sent %d messages, and the large one %d", small, large)
	}
	if small, large := sent(100, 8); small > limit || large != ticks {
		t.Errorf("on a crowded puller the small legs sent %d messages, and the large one %d", small, large)
	}
}

func TestAPullerWithManyLegsAsksThemToProbeLess(t *testing.T) {
	for _, c := range []struct {
		legs   int64
		wantMS uint32
	}{{100, 100}, {1000, 1000}, {5000, 5000}} {
		s := newService(emptyCatalog{})
		s.probeRestPerLeg = time.Millisecond
		if s.legCount.Store(c.legs); s.probeRestMS() != c.wantMS {
			t.Errorf("%+v: they rest for %d ms", c, s.probeRestMS())
		}
	}
}
