package tables

import (
	"flag"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tikv/client-go/v2/oracle"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
)

var manyTables = flag.Int("tables", 200_000, "how many tables BenchmarkManyTables begins with")

// BenchmarkManyTables follows them all in one subscription, while ten more are created and written each second.
func BenchmarkManyTables(b *testing.B) {
	const creations, interval = 600, 100 * time.Millisecond
	lab := startLab(b, "--set=store.resolved_interval_ms=1000", "--set=pullers.cores=4", "--set=pullers.memory_gib=4")
	source := newSource(b, lab.store, 1)
	create := func(count int, withRows bool) {
		txn := must(lab.store.Begin())
		for range count {
			t := table{id: source.newID(), name: fmt.Sprint("t", source.lastID), columns: []int64{2, 3, 4}}
			check(b, txn.Set([]byte(metaKey(fmt.Sprint("DB:", shop), fmt.Sprint("Table:", t.id))), []byte(t.definition())))
			if withRows {
				check(b, txn.Set([]byte(rowKey([2]int64{t.id, 1})), []byte{0}))
			}
		}
		check(b, txn.Commit(b.Context()))
	}
	for range *manyTables / 1000 {
		create(1000, false)
	}

	began := time.Now()
	must(lab.api.CreateSubscription(b.Context(), &fairfeedv1.CreateSubscriptionRequest{Spec: &fairfeedv1.SubscriptionSpec{Name: "all", Tables: []string{"shop.*"}}}))
	b.ReportMetric(time.Since(began).Seconds(), "create-s")
	stream := must(lab.api.Subscribe(b.Context(), "all", client.Options{}))
	defer stream.Close()
	var watermark, inserts atomic.Uint64
	failed := make(chan error, 1)
	go func() {
		event, err := stream.Next(b.Context())
		for ; err == nil; event, err = stream.Next(b.Context()) {
			for row, err := range event.Rows() {
				if err == nil && row.Op == fairfeedv1.Row_INSERT {
					inserts.Add(1)
				}
			}
			if event.Watermark != 0 {
				watermark.Store(event.Watermark)
				stream.Ack(event.Position)
			}
		}
		failed <- err
	}()
	lag := func() time.Duration { return time.Since(oracle.GetTimeFromTS(watermark.Load())) }
	catchUp := func() {
		for from := time.Now(); lag() > time.Since(from); time.Sleep(interval) {
			if len(failed) > 0 {
				b.Fatal(<-failed)
			}
		}
	}
	catchUp()
	b.ReportMetric(time.Since(began).Seconds(), "live-s")

	var lags []time.Duration
	ticks := time.Tick(interval - time.Millisecond) // so that the samples drift through the store's rounds
	for range creations {
		<-ticks
		create(1, true)
		lags = append(lags, lag())
	}
	if catchUp(); inserts.Load() != creations {
		b.Fatalf("%d of %d new tables' rows came", inserts.Load(), creations)
	}
	slices.Sort(lags)
	b.ReportMetric(lags[len(lags)*99/100].Seconds(), "lag-p99-s")
}
