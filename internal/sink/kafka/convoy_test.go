package kafka

import (
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sync/errgroup"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

func TestPartsOfOneProcessShareTheFetchesOfAClear(t *testing.T) {
	f := newFake(t)
	must(t, deliver(f.begin("compression=none", 8), append(numbered("x%d="+strings.Repeat("x", 500_000), 24), "a=1", "b=1")...))
	var fetches atomic.Int64
	var slow atomic.Bool
	awaitFetches := func(count int64) {
		for fetches.Load() < count && t.Context().Err() == nil {
			time.Sleep(time.Millisecond)
		}
	}
	f.fake.ControlKey(kmsg.Fetch.Int16(), func(kmsg.Request) (kmsg.Response, error, bool) {
		if f.fake.KeepControl(); fetches.Add(1) > 1 && slow.Load() {
			f.fake.SleepControl(func() {
				awaitFetches(3) // The second part has begun.
				time.Sleep(time.Second)
			})
		}
		return nil, nil, false
	})
	must(t, f.begin("", 9).Clear(prefix("c"), 0))
	alone := fetches.Swap(0)
	slow.Store(true)

	var clearing errgroup.Group
	for number, w := range []*writer{f.begin("", 10), f.begin("", 10, func(part *destination.Part) { part.Number = 1 })} {
		clearing.Go(func() error {
			awaitFetches(2 * int64(number)) // The second begins late.
			return w.Clear(prefix([]string{"a", "b"}[number]), 0)
		})
	}
	must(t, clearing.Wait())
	if both := fetches.Load(); both >= 2*alone {
		t.Errorf("two parts made %d fetches, and one makes %d", both, alone)
	}
}
