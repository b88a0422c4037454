package leg

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/fairfeed/fairfeed/internal/schedule/headroom"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

func TestAPeekLeavesAnotherPeeksRefillAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, service := startModel(t, 0, 1<<30, 300*time.Millisecond, 0)
		second := &reader{model: m, service: service, ts: now()}
		time.Sleep(time.Minute)
		first := &reader{model: m, service: service, ts: now()}
		time.Sleep(2 * time.Minute)
		service.config.Sends = headroom.NewGate(1e6, 0)
		service.config.Sends.Settle(queue.Cost{Bytes: 20e6})
		until, peeked := now(), make(chan struct{})
		time.AfterFunc(10*time.Second, func() {
			defer close(peeked)
			second.readUntil(t, until)
		})
		first.readUntil(t, until)
		<-peeked
		m.locked(func() {
			if reads := m.fetches["a"]; reads > 2 {
				t.Errorf("the store was read %d times for two peeks", reads)
			}
		})
	})
}
