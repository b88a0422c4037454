package leg

import (
	"math"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/capture/feed"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/schedule/headroom"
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

type resolvedWatch struct{ watch }

func (resolvedWatch) Mark() feed.Mark { return feed.Mark{TS: now()} }

// The gate has nothing to spare, so each leg goes as fast as its own share allows.
func TestOnACrowdedPullerThoseBehindAndThoseBelowALatePriorityGiveWay(t *testing.T) {
	const length, tick = 10 * time.Second, 100 * time.Millisecond
	type stream struct {
		priority catalog.Priority
		lag      time.Duration
		live     bool
		// speed is the seconds of changes that it should send in a second.
		speed float64
	}
	const high, normal, low, cut = fairfeedv1.SubscriptionSpec_HIGH, fairfeedv1.SubscriptionSpec_NORMAL, fairfeedv1.SubscriptionSpec_LOW, liveShare / 8
	for name, c := range map[string]struct {
		crowding float64
		streams  []stream
	}{
		"with room":       {1, []stream{{high, 4 * time.Second, true, 1}, {normal, time.Minute, false, liveShare}, {low, 0, true, 1}}},
		"one is behind":   {8, []stream{{normal, time.Minute, false, cut}, {normal, time.Second, false, liveShare}, {normal, 0, true, 1}}},
		"high is fresh":   {8, []stream{{high, 0, true, 1}, {normal, 0, true, 1}, {low, 0, true, 1}}},
		"high is late":    {8, []stream{{high, 4 * time.Second, true, 1}, {normal, 0, true, cut}, {low, 0, true, cut}}},
		"normal is late":  {8, []stream{{high, 0, true, 1}, {normal, 4 * time.Second, true, 1}, {low, 0, true, cut}}},
		"high has a debt": {8, []stream{{high, time.Minute, false, liveShare}}},
	} {
		synctest.Test(t, func(t *testing.T) {
			_, service := startModel(t, 1, 1<<30, time.Second, 0)
			service.config.Sends, service.config.Crowding = headroom.NewGate(1, 0), func() float64 { return c.crowding }
			var legs sync.WaitGroup
			for _, s := range c.streams {
				sub := &catalog.Subscription{Parts: make([]catalog.Part, 1), Priority: s.priority}
				request := &pullerv1.ReadRequest{Leg: &pullerv1.Leg{Reader: new(pullerv1.Reader), Established: true}}
				l := newLeg(service, sub, request, func(*pullerv1.ReadResponse) error { return nil })
				l.watch, l.heartbeat = resolvedWatch{}, time.NewTicker(time.Hour)
				legs.Go(func() {
					p, began, sent := newPace(l, subscribed), time.Now(), time.Duration(0)
					for ; time.Since(began) < length; sent += tick {
						if s.live {
							time.Sleep(time.Until(began.Add(sent + tick)))
						}
						l.sent.Store(&keys.Progress{TS: tso.Add(now(), -s.lag)})
						if err := p.send(t.Context(), &pullerv1.ReadResponse{Changes: make([]byte, bytesPerFreeMessage)}, tick, s.live); err != nil {
							t.Error(err)
						}
					}
					if speed := sent.Seconds() / time.Since(began).Seconds(); math.Abs(speed-s.speed) > 0.1 {
						t.Errorf("%s: %+v went at %.2f", name, s, speed)
					}
				})
			}
			legs.Wait()
		})
	}
}

// Each leg waits a moment for a processor before every message that it has asked for.
func TestOneEstablishedLegGetsItsWeightAmongManyNewcomers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rate, length, wake = 400 << 20, 2 * time.Second, 5 * time.Millisecond
		_, service := startModel(t, 1, 1<<30, time.Second, 0)
		service.config.Sends = headroom.NewGate(rate, 0)
		var block []byte
		for len(block) < 4<<20 {
			block = change.Append(block, &change.Change{Key: []byte("k"), CommitTS: 1, Value: make([]byte, 16<<10)})
		}
		var legs sync.WaitGroup
		var established int
		for i := range 16 {
			sub := &catalog.Subscription{Parts: make([]catalog.Part, 1), Snapshot: true}
			request := &pullerv1.ReadRequest{Leg: &pullerv1.Leg{Reader: new(pullerv1.Reader), Established: i == 0}}
			var l *leg
			var waited time.Duration
			l = newLeg(service, sub, request, func(*pullerv1.ReadResponse) error {
				if l.status.hindered > waited {
					waited = l.status.hindered
					time.Sleep(wake)
				}
				return nil
			})
			l.watch, l.heartbeat = resolvedWatch{}, time.NewTicker(time.Hour)
			legs.Go(func() {
				p := newPace(l, subscribed)
				for began := time.Now(); time.Since(began) < length; {
					if err := p.send(t.Context(), &pullerv1.ReadResponse{Changes: block}, time.Hour, false); err != nil {
						t.Error(err)
					}
					if i == 0 {
						established += len(block)
					}
				}
			})
		}
		legs.Wait()
		if share := float64(established) / rate / length.Seconds(); share < 0.5 {
			t.Errorf("it got %.2f of the rate", share)
		}
	})
}

// The store writes 4 MB a second.
func TestOnlyARollingSnapshotWhoseChangesLoseGroundAtTheGateIsOutpaced(t *testing.T) {
	for _, c := range []struct {
		gateRate          float64
		consumerTakes     time.Duration
		rolling, outpaced bool
	}{{2e6, 0, true, true}, {2e6, 0, false, false}, {5e6, 0, true, false}, {5e6, time.Second, true, false}} {
		synctest.Test(t, func(t *testing.T) {
			_, service := startModel(t, 1, 1<<30, time.Second, 0)
			service.config.Sends = headroom.NewGate(c.gateRate, 0)
			request := &pullerv1.ReadRequest{Leg: &pullerv1.Leg{Reader: new(pullerv1.Reader)}, Rolling: c.rolling, Unscanned: subscribed.Proto()}
			l := newLeg(service, &catalog.Subscription{Parts: make([]catalog.Part, 1), Snapshot: true}, request, func(*pullerv1.ReadResponse) error {
				time.Sleep(c.consumerTakes)
				return nil
			})
			l.watch, l.heartbeat = resolvedWatch{}, time.NewTicker(time.Hour)
			p, block := newPace(l, subscribed), change.Append(nil, &change.Change{Key: []byte("k"), CommitTS: 1, Value: make([]byte, 80e3)})
			for range 250 {
				if err := p.send(t.Context(), &pullerv1.ReadResponse{Changes: block}, 20*time.Millisecond, false); err != nil {
					t.Fatal(err)
				}
			}
			if service.Outpaced() != c.outpaced {
				t.Errorf("%+v: it is outpaced: %t", c, !c.outpaced)
			}
			if time.Sleep(alarmFor); service.Outpaced() {
				t.Errorf("%+v: it is still outpaced after its last change", c)
			}
		})
	}
}
