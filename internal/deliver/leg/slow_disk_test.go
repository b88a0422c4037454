package leg

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// The log has so little memory that a call reads about five seconds of it. Its writes are a block each, and stay quick.
func TestALateConsumerLeavesTheLogOnlyIfItsDiskLosesGround(t *testing.T) {
	const largestBlock = 256
	for _, c := range []struct {
		delay  time.Duration
		life   int
		leaves bool
	}{{delay: 200 * time.Millisecond}, {delay: 8 * time.Second, leaves: true}, {delay: 8 * time.Second, life: 300, leaves: true}} {
		t.Run(fmt.Sprintf("%+v", c), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				disk := scratch.Open(t.TempDir(), 1<<30)
				m, service := startModelOn(t, disk, 0, 16<<10, 300*time.Millisecond, 0)
				r := &reader{model: m, service: service, life: c.life, ts: now()}
				defer m.log.Pin(keys.Set{keys.Everything}, 0).Close()
				time.Sleep(2 * time.Minute)
				disk.Intercept(func(bytes int) {
					if bytes > largestBlock {
						time.Sleep(c.delay)
					}
				})
				r.readUntil(t, tso.Add(now(), 5*time.Minute))
				m.locked(func() {
					if (m.fetches["a"] > 0) != c.leaves {
						t.Errorf("the store was read %d times", m.fetches["a"])
					}
				})
				time.Sleep(time.Minute) // for its refill to end
			})
		})
	}
}

// A whole refill takes two writes for each of its 32 periods, and then a read or more.
func TestALateConsumerGivesUpARefillOnASlowDisk(t *testing.T) {
	const mostSlowCalls = 12
	for name, quickCalls := range map[string]int64{"slow writes": 0, "slow reads": 64} {
		for _, life := range []int{0, 2000} {
			t.Run(fmt.Sprint(name, " and a life of ", life), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					m, service := startModel(t, 0, 1<<30, 300*time.Millisecond, 0)
					var calls atomic.Int64
					m.refillDisk.Intercept(func(int) {
						if slow := calls.Add(1) - quickCalls; 0 < slow && slow <= mostSlowCalls {
							time.Sleep(8 * time.Second)
						}
					})
					r := &reader{model: m, service: service, life: life, ts: now()}
					time.Sleep(2 * time.Minute)
					ends := r.readUntil(t, now())
					if slow := calls.Load() - quickCalls; slow > mostSlowCalls {
						t.Errorf("it waited for %d slow calls, and its legs ended with %v", slow, ends)
					}
					time.Sleep(time.Minute) // for its refill to end
				})
			})
		}
	}
}
