package leg

import (
	"context"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/capture/changelog"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/schedule/headroom"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// readDuring checks one leg for as long as events takes, and fails if that leg ends sooner.
func (r *reader) readDuring(t *testing.T, events func()) {
	t.Helper()
	r.got, r.latest = make(map[string][]uint64), make(map[string]uint64)
	request := &pullerv1.ReadRequest{
		Leg:       &pullerv1.Leg{Reader: new(pullerv1.Reader), ProgressTs: r.ts, Established: r.established},
		Unscanned: r.unscanned.Proto(), Rolling: r.rolling, MinPageTs: r.highTS,
	}
	ctx, cancel := context.WithCancel(t.Context())
	var serving sync.WaitGroup
	defer time.Sleep(time.Second) // for reads that were left to finish
	defer serving.Wait()
	defer cancel()
	serving.Go(func() {
		l := newLeg(r.service, &catalog.Subscription{Parts: []catalog.Part{{Ranges: subscribed}}}, request, r.receive)
		if err := l.serve(ctx, r.service.config.Feed.(feedOf)); ctx.Err() == nil {
			t.Errorf("the leg ended with %v", err)
		}
	})
	events()
}

func (r *reader) wantFresh(t *testing.T) {
	t.Helper()
	if lag := tso.Sub(now(), r.ts); lag > 5*time.Second {
		t.Errorf("the leg is %v behind", lag)
	}
}

func TestALargeBlockOfSeveralRunsArrivesWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, service := startModel(t, 0, 1<<30, 300*time.Millisecond, 0)
		m.locked(func() { m.value = make([]byte, 2*changelog.BatchBytes) })
		r := &reader{model: m, service: service, established: true, ts: now()}
		began := r.ts
		r.readDuring(t, func() { time.Sleep(3 * time.Second) })
		if read := tso.Sub(r.ts, began); read < 2*time.Second {
			t.Errorf("it read only %v", read)
		}
	})
}

// A consumer can acknowledge only at a watermark, and may be too slow to get through a whole batch in its life.
func TestASmallBacklogComesWithManyWatermarks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, service := startModel(t, 0, 1<<30, 300*time.Millisecond, 0)
		defer m.log.Pin(keys.Set{keys.Everything}, 0).Close()
		r := &reader{model: m, service: service, established: true, ts: now()}
		began, longest := r.ts, time.Duration(0)
		r.advanced = func(from, to uint64) { longest = max(longest, tso.Sub(to, from)) }
		time.Sleep(30 * time.Second)
		r.readDuring(t, func() { time.Sleep(time.Second) })
		if read := tso.Sub(r.ts, began); read < 25*time.Second || longest > read/8 {
			t.Errorf("it read %v, with up to %v between two watermarks", read, longest)
		}
	})
}

// One shard of seven has a gap twice a second, and the store resolves a second behind.
func TestSteadyGapsDoNotStopALeg(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, service := startModel(t, 0, 1<<30, time.Second, 0)
		r := &reader{model: m, service: service, established: true, ts: now()}
		r.readDuring(t, func() {
			time.Sleep(5 * time.Second)
			for range 240 {
				m.gapIn('f')
				time.Sleep(500 * time.Millisecond)
			}
		})
		r.wantFresh(t)
		m.locked(func() {
			if len(m.fetches) != 1 || !slices.Equal(r.replayed, keys.Set{shard('f')}) {
				t.Errorf("it read %v from the store, and replayed %v", m.fetches, r.replayed)
			}
		})
	})
}

func TestARunningLegTakesAHotShardsGapFromARefillIfItCan(t *testing.T) {
	for _, diskBytes := range []int64{1 << 30, 0} {
		synctest.Test(t, func(t *testing.T) {
			m, service := startModel(t, 0, 1<<30, 300*time.Millisecond, 0)
			giveDisk(t, m, service, diskBytes)
			service.config.Backfill.Long = func(string, uint64) bool { return true }
			r := &reader{model: m, service: service, established: true, ts: now()}
			service.config.Backfill.Gate = headroom.NewGate(1e6, 1<<30)
			var log strings.Builder
			service.config.Logger = slog.New(slog.NewTextHandler(&log, nil))
			r.readDuring(t, func() {
				time.Sleep(5 * time.Second)
				service.config.Backfill.Gate.Settle(queue.Cost{Bytes: 10e6}) // No read can begin for 10 s, so gaps add up.
				for range 20 {
					m.gapIn('f')
					time.Sleep(500 * time.Millisecond)
				}
				time.Sleep(30 * time.Second)
			})
			r.wantFresh(t)
			if !strings.Contains(log.String(), "in_time_order=true") || strings.Contains(log.String(), "in_time_order=false") != (diskBytes == 0) {
				t.Errorf("with %d bytes of disk, it did this:\n%s", diskBytes, &log)
			}
		})
	}
}

func TestAnEstablishedLegKeepsItsLiveShareAcrossAGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, service := startModel(t, 0, 1<<30, 300*time.Millisecond, 0)
		service.config.Sends = headroom.NewGate(1e-3, 0)
		r := &reader{model: m, service: service, established: true, ts: now()}
		r.readDuring(t, func() {
			for range 3 {
				time.Sleep(5 * time.Second)
				m.loseCommit()
			}
			time.Sleep(time.Minute)
		})
		r.wantFresh(t)
	})
}

func TestALegThatOneShardHoldsBackSaysHowFarTheOthersAre(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, service := startModel(t, 0, 1<<30, 300*time.Millisecond, 0)
		r := &reader{model: m, service: service, established: true, ts: now()}
		r.readDuring(t, func() {
			time.Sleep(5 * time.Second)
			m.hold(shard('f'))
			time.Sleep(time.Minute)
		})
		if held, free := tso.Sub(now(), r.progress("f")), tso.Sub(now(), r.progress("a")); held < time.Minute || free > 5*time.Second {
			t.Errorf("the held shard is %v behind, and another %v", held, free)
		}
	})
}

// A transaction stays open in one shard, and the piece changes legs once. The other shards have nothing to wait for.
func TestARollingSnapshotGoesOnBesideAnOpenTransaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, service := startModel(t, 0, 1<<30, 300*time.Millisecond, 0)
		r := &reader{model: m, service: service, rolling: true, ts: now(), unscanned: subscribed}
		defer m.log.Pin(keys.Set{keys.Everything}, 0).Close()
		m.hold(shard('f'))
		time.Sleep(time.Second)
		r.highTS = now() // its last leg delivered changes up to here
		r.readDuring(t, func() { time.Sleep(time.Minute) })
		if !slices.Equal(r.unscanned, keys.Set{shard('f')}) {
			t.Errorf("after a minute it owes %v", r.unscanned)
		}
		time.AfterFunc(time.Minute, func() { m.hold(keys.Range{}) })
		r.readUntil(t, now())
	})
}

func TestARollingSnapshotInPortionsGoesOnBesideAnOpenTransaction(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, service := startModel(t, 0, 1<<30, 300*time.Millisecond, 0)
		service.config.Backfill.Gate = headroom.NewGate(1e15, overlayParts*bytesPerKey*4)
		r := &reader{model: m, service: service, rolling: true, ts: now(), unscanned: subscribed}
		defer m.log.Pin(keys.Set{keys.Everything}, 0).Close()
		m.hold(shard('b'))
		time.Sleep(time.Second)
		r.highTS = now()
		r.readDuring(t, func() { time.Sleep(3 * time.Minute) })
		if !slices.Equal(r.unscanned, keys.Set{shard('b')}) {
			t.Errorf("after three minutes it owes %v", r.unscanned)
		}
		time.AfterFunc(time.Minute, func() { m.hold(keys.Range{}) })
		r.readUntil(t, now())
	})
}

// mergedStore has merged all the shards, whose keys may still have come to different timestamps.
type mergedStore struct{ storeOf }

func (mergedStore) Lookup(context.Context, keys.Set, int) ([]tikv.Route, keys.Set, error) {
	return []tikv.Route{{Range: keys.Everything, Node: 1}}, nil, nil
}

func (mergedStore) ReadPage(_ context.Context, r tikv.PageRequest) (page tikv.Page, _ error) {
	for _, letter := range letters {
		if r.Span.Contains(string(letter)) {
			page.Add([]byte{byte(letter)}, nil, r.TS)
		}
	}
	page.End = r.Span.End
	return page, nil
}

func TestAPageThatSpansHeldKeysLeavesThemOwed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, service := startModel(t, 0, 1<<30, 300*time.Millisecond, 0)
		pool := service.config.Backfill
		pool.Store = mergedStore{pool.Store.(storeOf)}
		r := &reader{model: m, service: service, rolling: true, ts: now(), unscanned: subscribed}
		defer m.log.Pin(keys.Set{keys.Everything}, 0).Close()
		m.hold(shard('f'))
		time.Sleep(time.Second)
		r.highTS = now()
		r.readDuring(t, func() { time.Sleep(time.Minute) })
		if !slices.Equal(r.unscanned, keys.Set{shard('f')}) {
			t.Errorf("after a minute it owes %v", r.unscanned)
		}
	})
}

// The log lacks the held shard's changes, and some others'. That is so as the leg opens, or from a later gap.
func TestAnOpenTransactionKeepsNoOtherShardFromItsRepair(t *testing.T) {
	for name, gaps := range map[string]int{"at the start": 0, "one gap": 1, "steady gaps": 120} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				m, service := startModel(t, 0, 1<<30, time.Second, 0)
				r := &reader{model: m, service: service, established: true, ts: now()}
				m.hold(shard('f'))
				time.Sleep(time.Minute)
				r.readDuring(t, func() {
					time.Sleep(10 * time.Second)
					for i := range 120 {
						if i < gaps {
							m.gapIn('b')
						}
						time.Sleep(500 * time.Millisecond)
					}
				})
				for _, key := range []string{"a", "b"} {
					if lag := tso.Sub(now(), r.latest[key]); lag > 10*time.Second {
						t.Errorf("the last change of %s is %v old", key, lag)
					}
				}
				m.hold(keys.Range{})
				r.readUntil(t, now())
			})
		})
	}
}

func TestAnOpenTransactionKeepsNoLaterChangeOfItsOwnShardFromALogThatBeganAfterIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, service := startModel(t, 0, 1<<30, time.Second, 0)
		r := &reader{model: m, service: service, established: true, ts: now()}
		m.locked(func() { m.yields = true })
		m.hold(shard('f'))
		time.Sleep(time.Minute)
		m.gapIn('f')
		r.readDuring(t, func() { time.Sleep(time.Minute) })
		if lag := tso.Sub(now(), r.latest["f"]); lag > 10*time.Second {
			t.Errorf("its last change is %v old", lag)
		}
		m.hold(keys.Range{})
		r.readUntil(t, now())
	})
}

func TestARepairLeavesToTheNextTheKeysThatWereNotSettled(t *testing.T) {
	r := &repair{ranges: keys.NewSet(shard('b'), shard('f')), upTo: 100}
	if r.takeSettled(new(keys.Set)); len(r.ranges) != 2 || r.highestResolved != 0 {
		t.Errorf("with none settled, it reads %v up to %d", r.ranges, r.highestResolved)
	}
	if r.takeSettled(&keys.Set{shard('f')}); len(r.ranges) != 1 || r.ranges[0] != shard('f') || r.highestResolved <= r.upTo {
		t.Errorf("with one settled, it reads %v up to %d", r.ranges, r.highestResolved)
	}
}

func TestAPartialRepairDoesNotReadKeysThatAreFurtherOn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, service := startModel(t, 0, 1<<30, time.Second, 0)
		from := now()
		time.Sleep(10 * time.Second)
		m.hold(shard('f'))
		time.Sleep(10 * time.Second)
		r := &repair{leg: &leg{service: service}, ranges: keys.NewSet(shard('b'), shard('f')), upTo: now(), stream: streamRunning}
		r.sent.Store(&keys.Progress{TS: from, Ahead: keys.Timeline{{Range: shard('b'), TS: now() - 1}}})
		if due, err := r.awaitDue(t.Context()); !due || len(r.ranges) != 1 || r.ranges[0] != shard('f') {
			t.Errorf("it reads %v, with error %v", r.ranges, err)
		}
	})
}
