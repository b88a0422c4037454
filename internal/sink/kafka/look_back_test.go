package kafka

import (
	"context"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
)

func (w *tableWriter) deliverRows(table *fairfeedv1.Table, count int) error {
	var changes []change.Change
	for i := range count {
		changes = append(changes, edit(5, i, "", string(binary.LittleEndian.AppendUint64(nil, uint64(i)))+"=a"))
	}
	if err := w.list(table); err != nil {
		return err
	}
	return w.deliver(changes...)
}

func withIntegerKey(kind fairfeedv1.Column_Type, name string) *fairfeedv1.Table {
	table := newDefinition(5, "t")
	table.Columns[0].Type, table.Columns[0].Unsigned = kind, true
	table.Columns[0].Name, table.Indexes[0].Parts[0].Column = name, name
	return table
}

func TestAfterALostRegisterEachRowReachesItsEarlierRecords(t *testing.T) {
	first, wider, renamed := withIntegerKey(fairfeedv1.Column_SMALLINT, "id"), withIntegerKey(fairfeedv1.Column_BIGINT, "id"), withIntegerKey(fairfeedv1.Column_SMALLINT, "n")
	for name, test := range map[string]struct {
		params      string
		second      *fairfeedv1.Table
		rows, grown int
		// copies is how many records each row then takes.
		copies int
	}{
		"canal-json":         {"", first, 30, 6, 1},
		"Debezium":           {"protocol=debezium", first, 30, 6, 1},
		"no schemas":         {"protocol=debezium&schemas=false", first, 30, 4, 1},
		"a wider key":        {"protocol=debezium", wider, 30, 4, 3},
		"a key with no rows": {"", renamed, 0, 4, 3},
	} {
		t.Run(name, func(t *testing.T) {
			f, uri := newFixture(t), "orders?replaced-key=broadcast&"+test.params
			must(t, f.createTopic("orders", 3, nil), f.openTables(uri).deliverRows(first, 30), f.openTables(uri, owing(5)).deliverRows(test.second, test.rows))
			err := f.grow("orders", test.grown)
			must(t, err, f.deleteTopic(f.register("orders")))
			w := f.openTables(uri)
			w.Begin(99)
			must(t, w.deliverRows(test.second, 30))
			last, count := map[string]uint64{}, 0
			for _, record := range f.records() {
				h := readHeaders(record)
				if last[fmt.Sprint(record.Partition, string(h.keyBytes))] = h.version.Epoch; h.version.Epoch == 99 {
					count++
				}
			}
			if oldest := slices.Min(slices.Collect(maps.Values(last))); oldest != 99 || count != 30*test.copies {
				t.Errorf("30 rows took %d records, and some partition's last of one is of epoch %d", count, oldest)
			}
		})
	}
}

func TestAfterALostRegisterKeysKeepTheirSchemas(t *testing.T) {
	for _, plain := range []bool{false, true} {
		t.Run(fmt.Sprint(plain), func(t *testing.T) {
			const uri = "orders?protocol=debezium"
			f, table := newFixture(t), withIntegerKey(fairfeedv1.Column_BIGINT, "id")
			w := f.openTables(uri)
			must(t, w.list(table))
			entry := w.register.topics[f.orders]
			entry.PlainKeys = plain
			put := func() error {
				w.putTopic(f.orders, entry)
				return nil
			}
			must(t, w.withTimeout(put), w.Flush(nowhere), w.deliverRows(table, 1))
			must(t, f.deleteTopic(f.register("orders")), f.openTables(uri).deliverRows(table, 1))
			if all := f.records(); len(all) != 2 || string(all[0].Key) != string(all[1].Key) {
				t.Errorf("the key %s was followed by %s, in %d records", all[0].Key, all[1].Key, len(all))
			}
		})
	}
}

func TestASuccessorTakesATopicOfTheFirstFormatWhoseTableWasTruncated(t *testing.T) {
	f := newFixture(t)
	heir := f.openAt(1, "{table}?")
	heir.part.Knows = func(_ context.Context, _ string, id uint64) (bool, error) { return id == 50, nil }
	f.writeFirstRegister("protocol=canal-json", 5, "t", "VARCHAR", 50)
	owing(6)(&heir.part)
	must(t, heir.list(newDefinition(6, "t")), heir.deliver(edit(6, 1, "", "1=a")))
	f.expectMessages("t", "INSERT t 1=a")
}
