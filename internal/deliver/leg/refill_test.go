package leg

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/deliver/backfill"
	"github.com/fairfeed/fairfeed/internal/deliver/refill"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/schedule/headroom"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

// giveDisk replaces the refills' disk. The subscribed keys' history grows by about 47 changes, or 10 KB, a second.
func giveDisk(t *testing.T, m *model, service *Service, bytes int64) {
	m.refillDisk = scratch.Open(t.TempDir(), bytes)
	shelf := refill.NewShelf(refill.Config{Backfill: service.config.Backfill, Log: m.log, Disk: m.refillDisk})
	service.config.Refills = shelf
	go shelf.Run(t.Context())
}

// It owes two minutes, and crashes whenever it has read about six seconds.
func TestAConsumerThatKeepsCrashingCatchesUp(t *testing.T) {
	for name, c := range map[string]struct {
		diskBytes int64
		// gapIn, unless 0, is the one shard that the log lacks.
		gapIn rune
	}{
		"ample disk":             {diskBytes: 1 << 30},
		"no disk":                {},
		"a sixth of the debt":    {diskBytes: 200 << 10},
		"one shard is not there": {diskBytes: 1 << 30, gapIn: 'f'},
	} {
		for seed := range uint64(3) {
			t.Run(fmt.Sprint(name, " with seed ", seed), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					m, service := startModel(t, seed, 1<<30, 300*time.Millisecond, 0)
					giveDisk(t, m, service, c.diskBytes)
					r := &reader{model: m, service: service, life: 300, ts: now()}
					if c.gapIn != 0 {
						defer m.log.Pin(keys.Set{keys.Everything}, 0).Close()
					}
					time.Sleep(2 * time.Minute)
					if c.gapIn != 0 {
						m.locked(func() { m.since.Raise(shard(c.gapIn), now()) })
					}
					ends := r.readUntil(t, tso.Add(now(), time.Minute))
					m.locked(func() {
						if ends[errCrashed] < 20 || c.diskBytes < 1<<20 && m.fetches["a"] < 6 {
							t.Errorf("the legs ended with %v, and the debt was read %d times", ends, m.fetches["a"])
						}
					})
					time.Sleep(time.Minute)
					if m.refillDisk.Used() != 0 || service.config.Backfill.Gate.Used().Memory != 0 {
						t.Errorf("%d bytes of disk and %v are left", m.refillDisk.Used(), service.config.Backfill.Gate.Used())
					}
				})
			})
		}
	}
}

func TestADebtThatOutgrowsTheDiskIsReadOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, service := startModel(t, 0, 1<<30, 300*time.Millisecond, 0)
		giveDisk(t, m, service, 1<<20)
		r := &reader{model: m, service: service, ts: now()}
		time.Sleep(2 * time.Minute)
		r.readUntil(t, now())
		m.locked(func() {
			if m.fetches["a"] != 1 || r.inStep == 0 {
				t.Errorf("the shards were read %v times, and %d messages came in time order", m.fetches, r.inStep)
			}
		})
	})
}

// liveOnce reads a new stream until the consumer crashes.
func (r *reader) liveOnce(ctx context.Context, t *testing.T, session uint64) {
	r.got, r.ahead = make(map[string][]uint64), nil
	request := &pullerv1.ReadRequest{Leg: &pullerv1.Leg{Reader: &pullerv1.Reader{Session: session}, ProgressTs: r.ts}}
	l := newLeg(r.service, &catalog.Subscription{Parts: []catalog.Part{{Ranges: subscribed}}}, request, r.receive)
	if err := l.serve(ctx, r.service.config.Feed.(feedOf)); ctx.Err() == nil && !errors.Is(err, errCrashed) && !errors.Is(err, errRefillLost) {
		t.Fatal(err)
	}
}

// A piece that is ahead of its stream gives its leg up. Its next leg remembers, and would get key order.
func TestAStreamThatLeftARefillGoesOnWithIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, service := startModel(t, 0, 1<<30, 300*time.Millisecond, 0)
		r := &reader{model: m, service: service, session: 1, ts: now()}
		time.Sleep(2 * time.Minute)
		end := now()
		r.readUntil(t, tso.Add(r.ts, 30*time.Second))
		r.ahead.Raise(keys.Everything, r.ts)
		r.readUntil(t, end)
		m.locked(func() {
			if m.fetches["a"] != 1 {
				t.Errorf("the debt was read %d times", m.fetches["a"])
			}
		})
		time.Sleep(time.Minute) // for its refill to end
	})
}

// lagOfRestarter returns how far behind a consumer is after three minutes, in which it crashes whenever it has read so
// many changes. It began two minutes behind. The disk holds about a second, and a read of the debt takes 1.4 s.
func lagOfRestarter(t *testing.T, life int) time.Duration {
	m, service := startModel(t, 1, 1<<30, 300*time.Millisecond, 0)
	giveDisk(t, m, service, 16<<10)
	r := &reader{model: m, service: service, life: life, ts: now(), latest: make(map[string]uint64)}
	time.Sleep(2 * time.Minute)
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	for ctx.Err() == nil {
		r.liveOnce(ctx, t, 0)
	}
	defer time.Sleep(time.Minute) // for its refill to end
	return tso.Sub(now(), r.ts)
}

// Each life is about six seconds of changes.
func TestAConsumerThatKeepsCrashingCatchesUpWithHardlyAnyDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if behind := lagOfRestarter(t, 300); behind > 5*time.Second {
			t.Errorf("it is %v behind", behind)
		}
	})
}

// It owes two minutes, takes a third of that in a run, and runs every 35 s. With no disk, only a stride can gain anything.
func TestAConsumerWhoseRunsAreFarApartCatchesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, service := startModel(t, 1, 1<<30, 300*time.Millisecond, 0)
		giveDisk(t, m, service, 0)
		r := &reader{model: m, service: service, life: 2000, ts: now(), latest: make(map[string]uint64)}
		time.Sleep(2 * time.Minute)
		owed := now()
		for range 20 {
			if r.liveOnce(t.Context(), t, 1); r.ts >= owed {
				break
			}
			time.Sleep(35 * time.Second)
		}
		if r.ts < owed {
			t.Errorf("it still owes %v of its first debt", tso.Sub(owed, r.ts))
		}
		time.Sleep(time.Minute) // for its refill to end
	})
}

// Each life is about a second of changes.
func TestAConsumerWhoseLivesAreShorterThanAReadOfItsDebtCatchesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var wrong error
		if behind := lagOfRestarter(t, 45); behind > 2*time.Minute {
			wrong = fmt.Errorf("it has lost ground, and is %v behind", behind)
		}
		testtool.KnownIssue(t, "restarting-consumer-outgrows-the-disk", wrong)
	})
}

// A refill of so little disk loses ground, so only key order can finish.
func TestOneCrashDoesNotCondemnAConsumerToSlowRefills(t *testing.T) {
	for _, diskBytes := range []int64{0, 16 << 10} {
		synctest.Test(t, func(t *testing.T) {
			m, service := startModel(t, 1, 1<<30, 300*time.Millisecond, 0)
			giveDisk(t, m, service, diskBytes)
			r := &reader{model: m, service: service, ts: now()}
			time.Sleep(2 * time.Minute)
			service.config.Refills.NoteDebt(refill.Reader{Start: subscribed[0].Start}, refill.Debt{UpTo: now()})
			r.readUntil(t, now())
			m.locked(func() {
				if m.fetches["a"] > 5 || diskBytes > 0 && r.inStep == 0 {
					t.Errorf("with %d bytes of disk its debt was read %d times, and %d messages came in time order", diskBytes, m.fetches["a"], r.inStep)
				}
			})
		})
	}
}

// The disk holds about twenty seconds of a debt of two minutes.
func TestADebtComesInTimeOrderIfTheDiskHoldsMoreThanLiesBetweenTwoSchemaChanges(t *testing.T) {
	for between, wantSorted := range map[time.Duration]bool{0: false, 3 * time.Second: true, time.Minute: false} {
		synctest.Test(t, func(t *testing.T) {
			m, service := startModel(t, 1, 1<<30, 300*time.Millisecond, 0)
			giveDisk(t, m, service, 200<<10)
			from := now()
			time.Sleep(2 * time.Minute)
			request := &pullerv1.ReadRequest{Leg: &pullerv1.Leg{Reader: &pullerv1.Reader{Session: 1}, ProgressTs: from}, KeyOrderGainsMs: uint64(between.Milliseconds())}
			end, longestStride := now(), time.Duration(0)
			l := newLeg(service, &catalog.Subscription{Parts: []catalog.Part{{Ranges: subscribed}}}, request, func(message *pullerv1.ReadResponse) error {
				if message.ResolvedTs > from {
					longestStride, from = max(longestStride, tso.Sub(message.ResolvedTs, from)), message.ResolvedTs
				}
				if from >= end {
					return errCaughtUp
				}
				return nil
			})
			if err := l.serve(t.Context(), service.config.Feed.(feedOf)); !errors.Is(err, errCaughtUp) || wantSorted != (longestStride < 10*time.Second) {
				t.Errorf("with %v between schema changes, watermarks came up to %v apart, and then: %v", between, longestStride, err)
			}
			time.Sleep(time.Minute) // for its refill to end
		})
	}
}

// The reader can use a tenth of a second of key order. The disk holds about a second, and a read of the debt takes 1.4 s.
func TestADebtAmongSchemaChangesShrinksThoughTheDiskHoldsLessThanAReadTakes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, service := startModel(t, 1, 1<<30, 300*time.Millisecond, 0)
		giveDisk(t, m, service, 16<<10)
		reached := now()
		time.Sleep(2 * time.Minute)
		ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
		defer cancel()
		for ctx.Err() == nil {
			request := &pullerv1.ReadRequest{Leg: &pullerv1.Leg{Reader: &pullerv1.Reader{Session: 1}, ProgressTs: reached}, KeyOrderGainsMs: 100}
			l := newLeg(service, &catalog.Subscription{Parts: []catalog.Part{{Ranges: subscribed}}}, request, func(message *pullerv1.ReadResponse) error {
				if len(message.Pages) > 0 { // The stream drops what follows its next schema change, and begins again.
					reached = tso.Add(reached, 100*time.Millisecond)
					time.Sleep(time.Second)
					return errCrashed
				}
				reached = max(reached, message.ResolvedTs)
				return nil
			})
			if err := l.serve(ctx, service.config.Feed.(feedOf)); ctx.Err() == nil && !errors.Is(err, errCrashed) && !errors.Is(err, errRefillLost) {
				t.Fatal(err)
			}
		}
		var wrong error
		if behind := tso.Sub(now(), reached); behind > 2*time.Minute {
			wrong = fmt.Errorf("it has lost ground, and is %v behind", behind)
		}
		testtool.KnownIssue(t, "table-debt-is-read-again-for-each-ddl", wrong)
		time.Sleep(time.Minute) // for its refill to end
	})
}

func TestAConsumerThatStopsCrashingIsNotHeldToShortStrides(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, service := startModel(t, 2, 1<<30, 300*time.Millisecond, 0)
		r := &reader{model: m, service: service, ts: now()}
		time.Sleep(5 * time.Minute)
		known := refill.Reader{Start: subscribed[0].Start}
		service.config.Refills.NoteDebt(known, refill.Debt{UpTo: now(), Reach: shortReach})
		r.readUntil(t, now())
		m.locked(func() {
			if reads := m.fetches["a"]; reads < 3 || reads > 7 {
				t.Errorf("its debt was read %d times", reads)
			}
		})
	})
}

// A leg that waits for its turn at the gate is still there, and its refill is still wanted.
func TestARefillOutlastsItsLegsWaitForTheLink(t *testing.T) {
	for _, established := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			m, service := startModel(t, 0, 1<<30, 300*time.Millisecond, 0)
			r := &reader{model: m, service: service, established: established, ts: now()}
			time.Sleep(2 * time.Minute)
			service.config.Sends = headroom.NewGate(1e6, 0)
			service.config.Sends.Settle(queue.Cost{Bytes: 40e6}) // an earlier repair keeps the gate busy for 40 s
			r.readUntil(t, tso.Add(now(), time.Minute))
			m.locked(func() {
				if m.fetches["a"] != 1 {
					t.Errorf("the whole debt was read from the store %d times", m.fetches["a"])
				}
			})
		})
	}
}

// The peek is further behind, so the consumer's refill is of no use to it.
func TestAPeekLeavesTheConsumersRefillAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, service := startModel(t, 0, 1<<30, 300*time.Millisecond, 0)
		peek := &reader{model: m, service: service, ts: now()}
		time.Sleep(time.Minute)
		consumer := &reader{model: m, service: service, session: 1, ts: now()}
		time.Sleep(2 * time.Minute)
		service.config.Sends = headroom.NewGate(1e6, 0)
		service.config.Sends.Settle(queue.Cost{Bytes: 20e6})
		until, peeked := now(), make(chan struct{})
		time.AfterFunc(10*time.Second, func() {
			defer close(peeked)
			peek.readUntil(t, until)
		})
		ends := consumer.readUntil(t, until)
		<-peeked
		m.locked(func() {
			if ends[errRefillLost] > 0 || m.fetches["a"] > 2 {
				t.Errorf("its legs ended with %v, and the store was read %d times", ends, m.fetches["a"])
			}
		})
	})
}

func TestAStreamThatGotNowhereIsServedFromTheLogAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, service := startModel(t, 0, 1<<30, 300*time.Millisecond, 0)
		defer m.log.Pin(keys.Set{keys.Everything}, 0).Close()
		r := &reader{model: m, service: service, life: 1000, ts: now(), latest: make(map[string]uint64)}
		time.Sleep(30 * time.Second)
		request := &pullerv1.ReadRequest{Leg: &pullerv1.Leg{Reader: &pullerv1.Reader{Session: 1}, ProgressTs: r.ts}}
		l := newLeg(service, &catalog.Subscription{Parts: []catalog.Part{{Ranges: subscribed}}}, request, nil)
		l.watch = service.config.Feed.(feedOf)
		first := newTail(t.Context(), l, nil)
		first.mend(t.Context())
		first.close()

		r.liveOnce(t.Context(), t, 1)
		m.locked(func() {
			if len(m.fetches) > 0 {
				t.Errorf("the store was read for %v", m.fetches)
			}
		})
	})
}

// A feed's start leaves such a stretch in the log, and a consumer may well reconnect once meanwhile.
func TestOnlyASecondStreamThatEndsWithoutAWatermarkSendsItsConsumerToTheStore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, service := startModel(t, 0, 1<<30, 300*time.Millisecond, 0)
		request := &pullerv1.ReadRequest{Leg: &pullerv1.Leg{Reader: &pullerv1.Reader{Session: 1}, ProgressTs: now()}}
		l := newLeg(service, &catalog.Subscription{Parts: []catalog.Part{{Ranges: subscribed}}}, request, nil)
		l.watch = service.config.Feed.(feedOf)
		for earlier, toStore := range []bool{false, false, true} {
			stream := newTail(t.Context(), l, nil)
			if stream.debt.cameBack != toStore {
				t.Errorf("after %d streams, it is read from the store: %t", earlier, !toStore)
			}
			if err := stream.cursor.Add(subscribed, now()); err != nil {
				t.Fatal(err)
			}
			stream.noteStride(tso.Add(now(), time.Minute))
			stream.close()
		}
	})
}

// Each restart of its puller, and each repair, makes a new job.
func TestAReplayAgesFromItsAcceptance(t *testing.T) {
	for accepted, wantAged := range map[time.Duration]bool{time.Minute: false, 7 * time.Minute: true, time.Hour: false} {
		synctest.Test(t, func(t *testing.T) {
			_, service := startModel(t, 0, 1<<30, 300*time.Millisecond, 0)
			sub := &catalog.Subscription{Parts: []catalog.Part{{Ranges: subscribed}}, StartTime: time.Now().Add(-accepted)}
			l := newLeg(service, sub, &pullerv1.ReadRequest{Leg: &pullerv1.Leg{Reader: new(pullerv1.Reader), ProgressTs: now()}}, nil)
			request := (&repair{leg: l, ranges: subscribed}).request()
			request.Source = new(backfill.History)
			if aged := service.config.Backfill.NewJob(request).Aged(); aged != wantAged {
				t.Errorf("%v after its acceptance, a new read passes every priority: %t", accepted, aged)
			}
		})
	}
}
