package kafka

import (
	"bytes"
	"encoding/binary"
	"math"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

func TestATopicThatHasEveryDigitTakesTheSchemasOfTheModeLong(t *testing.T) {
	const exact, long = "?protocol=debezium", "?protocol=debezium&debezium-bigint-unsigned-handling-mode=long"
	f, table := newFixture(t), newDefinition(5, "t")
	table.Columns[0].Type, table.Columns[0].Unsigned = fairfeedv1.Column_BIGINT, true
	insert := edit(5, 1, "", string(binary.LittleEndian.AppendUint64(nil, math.MaxUint64))+"=a")
	read := func(topic string, count int) (records []*kgo.Record) {
		client := f.client(kgo.ConsumeTopics(f.prefix+topic), kgo.FetchIsolationLevel(kgo.ReadCommitted()))
		for len(records) < count {
			records = append(records, client.PollFetches(t.Context()).Records()...)
		}
		return records
	}

	first := f.openTables("t" + exact)
	must(t, first.list(table), first.deliver(insert))
	found, err := f.tableSink("t"+long).Check(t.Context(), noEnv, first.part.Source)
	if must(t, err); found.Identity != first.Identity() {
		t.Fatalf("the check found %v, and the sink has written %v", found.Identity, first.Identity())
	}
	for _, known := range []destination.Identity{first.Identity(), {}} {
		w := f.openTables("t"+long, func(part *destination.Part) { part.Identity = known })
		must(t, w.list(table), w.deliver(insert))
	}
	records := read("t", 3)
	for _, record := range records[1:] {
		if !bytes.Equal(record.Key, records[0].Key) || bytes.Contains(record.Value, []byte("Decimal")) || !bytes.Contains(record.Value, []byte(`"id":18446744073709551615`)) {
			t.Errorf("the key %s was followed by %s, with %s", records[0].Key, record.Key, record.Value)
		}
	}

	fresh := f.openTables("fresh" + long)
	must(t, fresh.list(table), fresh.deliver(insert))
	if value := read("fresh", 1)[0].Value; !bytes.Contains(value, []byte(`"id":-1`)) {
		t.Errorf("a new topic has %s", value)
	}
	sinktest.Fails(t, sinktest.Check(t, f.tableSink("fresh"+exact), noEnv, first.part.Source), "choose an empty topic")
}

func TestASinkThatWasGivenTheModeLongCanBeCreatedAgain(t *testing.T) {
	const exact = "k.{table}?protocol=debezium"
	f, table := newFixture(t), newDefinition(5, "t")
	table.Columns[0].Type, table.Columns[0].Unsigned = fairfeedv1.Column_BIGINT, true
	insert := edit(5, 1, "", string(binary.LittleEndian.AppendUint64(nil, math.MaxUint64))+"=a")
	first := f.openTables(exact)
	must(t, first.list(table), first.deliver(insert))
	again := f.openTables(exact+"&debezium-bigint-unsigned-handling-mode=long", func(part *destination.Part) { part.ID++ })
	must(t, again.list(table), again.deliver(insert))
}
