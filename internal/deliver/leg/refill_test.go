package leg

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/deliver/refill"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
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
						defer m.log.Pin(0).Close()
					}
					time.Sleep(2 * time.Minute)
					if c.gapIn != 0 {
						m.locked(func() { m.since.Raise(shard(c.gapIn), now()) })
					}
					ends := r.readUntil(t, tso.Add(now(), time.Minute))
					if ends[errCrashed] < 20 || c.diskBytes < 1<<20 && ends[errRefillSent] < 6 {
						t.Errorf("the legs ended with %v", ends)
					}
					time.Sleep(time.Minute)
					if m.refillDisk.Used() != 0 || service.config.Backfill.Gate.Used().Memory != 0 {
						t.Errorf("%d bytes of disk and %v are left", m.refillDisk.Used(), service.config.Backfill.Gate.Used())
					}
				})
			})
		}
	}
}

// A refill of so little disk loses ground, so only key order can finish.
func TestOneCrashDoesNotCondemnAConsumerToSlowRefills(t *testing.T) {
	for _, diskBytes := range []int64{0, 16 << 10} {
		synctest.Test(t, func(t *testing.T) {
			m, service := startModel(t, 1, 1<<30, 300*time.Millisecond, 0)
			giveDisk(t, m, service, diskBytes)
			r := &reader{model: m, service: service, ts: now()}
			time.Sleep(2 * time.Minute)
			service.config.Refills.Leave(refill.Reader{Start: subscribed[0].Start}, refill.Note{OwedTo: now()})
			if passes := r.readUntil(t, now())[errRefillSent]; passes > 5 || diskBytes > 0 && passes == 0 {
				t.Errorf("with %d bytes of disk it was sent %d refills", diskBytes, passes)
			}
		})
	}
}

func TestOnlyAWholeLegBehindTheLogWaitsForARefill(t *testing.T) {
	one := keys.Set{shard('f')}
	for _, c := range []struct {
		debt    debt
		missing keys.Set
		want    bool
	}{
		{debt{}, subscribed, true},
		{debt{}, one, false},
		{debt{keyOrder: true}, subscribed, false},
		{debt{forgotten: true, upTo: 11}, one, true},
		{debt{forgotten: true, upTo: 11}, nil, true},
		{debt{forgotten: true, upTo: 10}, nil, false},
	} {
		if l := (&leg{ranges: subscribed, ts: 10, debt: c.debt}); l.wantsRefill(c.missing) != c.want {
			t.Errorf("%+v, with %v missing: want %t", c.debt, c.missing, c.want)
		}
	}
}
