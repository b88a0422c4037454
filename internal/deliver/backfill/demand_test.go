package backfill

import (
	"testing"
	"testing/synctest"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/schedule/slots"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

func TestFewReadsGoToTheNodeThatHasFallenBehind(t *testing.T) {
	r := router{
		pool: &Pool{Slots: slots.New(slots.Config{Cap: 6})}, life: t.Context(),
		request: &Request{Clock: func(int) (since, due time.Time) { return since, due }},
	}
	for node, tasks := range []int{4, 4, 4, 20} {
		for i := range tasks {
			r.enqueue(&task{span: keyRange(100*node+i, 100*node+i+1), route: tikv.Route{Node: uint64(node)}})
		}
	}
	for i := range 4 {
		if node := r.next().route.Node; node != 3 {
			t.Fatalf("read %d went to node %d, which has a fifth of the last one's work", i, node)
		}
	}
}

// A page takes a second, and a share of 8 MiB has room for eight whole shards of large rows.
func TestASnapshotUsesAsManySlotsAsItCanAndSaysWhatStopsIt(t *testing.T) {
	for name, test := range map[string]struct {
		shards, slots int
		memory        int64
		wantReads     int
		want          fairfeedv1.ScanStatus_Limit
	}{
		"few slots":     {150, 2, plenty, 6, fairfeedv1.ScanStatus_SCAN_CAP},
		"little memory": {150, 20, 16 << 20, 16, fairfeedv1.ScanStatus_PULLER_MEMORY},
		"one shard":     {1, 20, plenty, 1, fairfeedv1.ScanStatus_FEW_SHARDS},
	} {
		t.Run(name, func(t *testing.T) {
			store := newFakeStore(1, test.shards)
			if test.memory < plenty {
				store.valueBytes = func(int) int { return 200 << 10 }
			}
			for i := range store.routes {
				store.routes[i].Node = uint64(1 + i%nodes)
			}
			run(t, store, func(f *fixture) {
				f.Store, f.Gate = ploddingStore{store, time.Second}, newGate(test.memory)
				f.Slots.SetCap(test.slots)
				job, stop := f.start(order{Request: Request{Ranges: keys.Set{keyRange(0, keyCount)}}, TS: snapshotTS})
				defer stop()
				drain(job, 4500*time.Millisecond)
				synctest.Wait()
				if reads, limit := job.Progress().Reading, job.Limit(); reads < test.wantReads || limit != test.want {
					t.Errorf("it has %d reads, and its limit is %v", reads, limit)
				}
			})
		})
	}
}
