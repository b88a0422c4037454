package leg

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/tso"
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

func TestAComparisonsPeekReadsNoHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, service := startModel(t, 0, 8<<10, 300*time.Millisecond, 0)
		request := &pullerv1.ReadRequest{Leg: &pullerv1.Leg{Reader: &pullerv1.Reader{Exact: true}, ProgressTs: now()}}
		time.Sleep(time.Minute)
		until := tso.Add(now(), 5*time.Second)
		l := newLeg(service, &catalog.Subscription{Parts: []catalog.Part{{Ranges: subscribed}}}, request, func(message *pullerv1.ReadResponse) error {
			if message.ResolvedTs >= until {
				return errCaughtUp
			}
			return nil
		})
		err := l.serve(t.Context(), service.config.Feed.(feedOf))
		m.locked(func() {
			if !errors.Is(err, errCaughtUp) || len(m.fetches) > 0 {
				t.Errorf("it ended with %v, after the reads %v", err, m.fetches)
			}
		})
	})
}
