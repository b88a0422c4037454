package kafka

import (
	"fmt"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/fairfeed/fairfeed/internal/model/change"
)

// kfake leaves out the aborted transactions of an answer that is full. A clear then took an aborted delete for the key's last word.
func TestAClearDeletesTheKeysWhoseDeletesWereAborted(t *testing.T) {
	f, padding := newFixture(t), strings.Repeat("k", 4000)
	w := f.begin("compression=none", 8)
	must(t, deliver(w, numbered("%d"+padding+"=1", 2000)...))
	for round := range 20 {
		w = f.begin("compression=none", 8)
		must(t, w.withTimeout(func() error {
			for i := round; i < 2000; i += 20 {
				must(t, w.produce(w.records.tombstone(fmt.Append(nil, i, padding), 9)))
			}
			return w.send()
		}))
	}
	must(t, f.begin("", 9).Clear(prefix(""), 0))
	f.expectRows()
}

// compactAll has the cleaner remove all that it may: superseded records, aborted ones, tombstones and markers.
func (f fixture) compactAll(left int) {
	for name, value := range map[string]string{
		"min.compaction.lag.ms": "0", "delete.retention.ms": "0", "min.cleanable.dirty.ratio": "0.01", "segment.ms": "1",
	} {
		must(f, f.alter("orders", name, value))
	}
	client := f.client()
	must(f, f.await(func() bool {
		// Only a later record ends a segment.
		must(f, client.ProduceSync(f.Context(), &kgo.Record{Topic: f.orders, Key: []byte("another producer's"), Value: []byte(`{"isDdl":true}`)}).FirstErr())
		changes := 0
		for _, record := range f.records() {
			if readHeaders(record).isChange() {
				changes++
			}
		}
		return changes == left
	}))
	must(f, f.alter("orders", "min.compaction.lag.ms", "3600000"), f.alter("orders", "delete.retention.ms", "86400000"))
}

func TestAClearFindsTheKeysThatCompactionHasLeft(t *testing.T) {
	f := newFixture(t)
	w := f.begin(debezium, 8)
	must(t, deliver(w, "k1=1", "k2=1", "k3=1", "z=1"), w.Write(changes("k1")), w.send())
	must(t, deliver(f.begin(debezium, 8), "k2=2", "k3"))
	f.compactAll(3)
	must(t, f.begin(debezium, 9).Clear(prefix("k"), 0))
	f.expectRows(`{"key":"z"}`)
}

func TestAPurgeFindsTheRowsThatCompactionHasLeft(t *testing.T) {
	f, tables := newFixture(t), "orders?tombstones=true"
	w := f.openTables(tables)
	must(t, w.list(newDefinition(5, "t"), newDefinition(6, "u")))
	for _, c := range []change.Change{edit(5, 1, "", "1=a"), edit(5, 2, "", "2=a"), edit(6, 1, "", "1=u"), edit(5, 1, "1=a", "1=b"), edit(5, 2, "2=a", "")} {
		must(t, w.deliver(c))
	}
	f.compactAll(2)
	w = f.openTables(tables)
	w.Begin(9)
	must(t, w.list(newDefinition(6, "u")))
	f.expectRows(`{"database":"shop","table":"u","key":{"id":"1"}}`)
}

func TestABatchThatCompactionHasThinnedOrRemovedIsNotLost(t *testing.T) {
	f := newFixture(t)
	w := f.begin(debezium, 8)
	must(t, f.alter("orders", "compression.type", "zstd"), deliver(w, "k1=1", "k2=1", "k3=1"))
	for i, later := range [][]string{{"k1=2", "k3=2"}, {"k2=2"}} {
		must(t, deliver(f.begin(debezium, uint64(9+i), withID(9)), later...))
		f.compactAll(3)
		must(t, w.withTimeout(func() error { return w.verifyEnds(w.ctx, &w.description, 0, -1) }))
		w.ends.doubtLatest()
	}
}
