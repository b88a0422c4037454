package catalog

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
)

// BenchmarkSmall shows whether any cost grows faster than the catalog.
func BenchmarkSmall(b *testing.B) {
	for _, size := range []int{5000, 50_000} {
		w := newWorld(b)
		subs := make([]*Subscription, size)
		indexes := make([]int, size)
		for i := range indexes {
			indexes[i] = i
		}
		check(b, backend.ForEach(w.ctx, indexes, func(_ context.Context, i int) error {
			subs[i] = w.consume(fmt.Sprint("s", i))
			return nil
		}))
		run := func(name string, step func()) {
			b.Run(fmt.Sprint(name, "/", size), func(b *testing.B) {
				for b.Loop() {
					step()
				}
			})
		}
		run("open", func() { w.openOn(w.etcd) })
		run("create+delete", func() {
			w.create("extra", 1, span("a", "z"))
			check(b, w.Delete(w.ctx, "extra"))
		})
		k := newUpkeep(w.Catalog)
		run("hold-round", func() { w.lead(k, time.Second) })
		for _, consumers := range []int{1, 256} {
			b.Run(fmt.Sprintf("ack-by-%d/%d", consumers, size), func(b *testing.B) { benchmarkAcks(b, w, subs, consumers) })
		}
	}
}

func benchmarkAcks(b *testing.B, w *world, subs []*Subscription, consumers int) {
	var next atomic.Int64
	var group sync.WaitGroup
	before := w.writeCount()
	for range consumers {
		group.Go(func() {
			for i := int(next.Add(1)); i <= b.N; i = int(next.Add(1)) {
				sub := subs[i%len(subs)]
				if err := w.Ack(w.ctx, sub.Name, token(sub, 0, must(w.fake.Now(w.ctx)))); err != nil {
					b.Error(err)
				}
			}
		})
	}
	group.Wait()
	b.ReportMetric(float64(b.N)/float64(w.writeCount()-before), "acks/txn")
}

func BenchmarkManyRanges(b *testing.B) {
	for _, size := range []int{100_000, subscription.MaxRanges} {
		w := newWorld(b)
		request := spec("wide", 1, scattered(size)...)
		b.Run(fmt.Sprint("create+delete/", size), func(b *testing.B) {
			for b.Loop() {
				must(w.Create(w.ctx, request, admission.Census{}))
				check(b, w.Delete(w.ctx, "wide"))
			}
		})
		must(w.Create(w.ctx, request, admission.Census{}))
		b.Run(fmt.Sprint("open/", size), func(b *testing.B) {
			for b.Loop() {
				w.openOn(w.etcd)
			}
		})
	}
}
