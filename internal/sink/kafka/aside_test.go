package kafka

import (
	"bytes"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/test/kafkaserver"
)

// compacted returns the last record of each key in some topics, unless that is a delete.
func (f fixture) compacted(topics ...string) (rows []*kgo.Record) {
	for _, topic := range topics {
		must(f, f.awaitMarkers(topic))
		topic = f.prefix + topic
		client, last := f.client(kgo.ConsumeTopics(topic), kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.KeepControlRecords()), map[string]*kgo.Record{}
		ends, err := kadm.NewClient(client).ListEndOffsets(f.Context(), topic)
		must(f, err)
		for next := int64(0); next < ends[topic][0].Offset; {
			for record := range client.PollFetches(f.Context()).RecordsAll() {
				if next = record.Offset + 1; !record.Attrs.IsControl() {
					last[string(record.Key)] = record
				}
			}
		}
		client.Close()
		rows = slices.AppendSeq(rows, maps.Values(last))
	}
	return slices.DeleteFunc(rows, func(record *kgo.Record) bool { return readHeaders(record).op == deleteOp })
}

func asArchive(part *destination.Part) { part.Skips.Delete = true }

func TestRowsThatAreSetAsideAreWrittenAsThoseOfTheirNewName(t *testing.T) {
	f, registry, times := newFixture(t), kafkaserver.StartRegistry(t, ""), regexp.MustCompile(`"(es|ts|ts_ms|commit_ts|commitTs)":\d+`)
	for _, rest := range []string{
		"{table}?", "all?enable-tidb-extension=true", "{table}?protocol=debezium", "all?protocol=debezium&schemas=false",
		"all?protocol=debezium&debezium-disable-schema=true", "{table}?protocol=avro&schema-registry=" + registry.URL,
	} {
		topics := []string{"all"}
		if rest[0] == '{' {
			topics = []string{"log", "log_archived_5"}
		}
		play := func(steps func(*tableWriter)) (rows []string) {
			f = fixtureAt(t, f.address)
			steps(f.openTables(rest, asArchive))
			for _, record := range f.compacted(topics...) {
				rows = append(rows, fmt.Sprintf("%q %q", record.Key, times.ReplaceAll(bytes.Clone(record.Value), nil)))
			}
			return slices.Sorted(slices.Values(rows))
		}
		kept, next := edit(5, 1, "", "1=kept"), edit(6, 1, "", "1=next")
		got := play(func(w *tableWriter) {
			must(t, w.list(newDefinition(5, "log"), newDefinition(4, "other")), w.deliver(edit(5, 1, "1=first", "1=kept")))
			must(t, w.replace(newDefinition(5, "log"), newDefinition(5, "rotated")), w.replace(nil, newDefinition(6, "log")), w.deliver(next))
		})
		kept.Op = fairfeedv1.Change_SNAPSHOT
		want := play(func(w *tableWriter) {
			must(t, w.list(newDefinition(5, "log_archived_5"), newDefinition(6, "log")), w.deliver(kept, next))
		})
		if len(got) != 2 || !slices.Equal(got, want) {
			t.Errorf("%s holds\n%s, want\n%s", rest, got, want)
		}
	}
}

func TestAnOnlineSchemaChangeLeavesAnArchivesRowsUnderTheirName(t *testing.T) {
	f := newFixture(t)
	w := f.openTables("{table}?", asArchive)
	must(t, w.list(newDefinition(5, "t"), newDefinition(6, "_t_gho")), w.deliver(edit(5, 1, "", "1=a")))
	must(t, w.Define(destination.Schema{TS: 9, Lead: true, Changes: []*fairfeedv1.TableChange{
		{Before: newDefinition(5, "t"), After: newDefinition(5, "_t_del"), Emptied: true, Snapshot: true, OnlineChange: true},
		{Before: newDefinition(6, "_t_gho"), After: newDefinition(6, "t"), Emptied: true, Snapshot: true, OnlineChange: true},
	}}))
	f.expectMessages("t", "INSERT t 1=a")
}

func TestAnArchiveSetsAsideTheRowsWithNoKeyThatGetOtherIDs(t *testing.T) {
	f, divided := newFixture(t), func(ids ...int64) *fairfeedv1.Table {
		table := newDefinition(5, "t")
		table.Indexes, table.Partitioning = nil, new(fairfeedv1.Partitioning)
		for _, id := range ids {
			table.Partitioning.Partitions = append(table.Partitioning.Partitions, &fairfeedv1.Partitioning_Partition{Id: id})
		}
		return table
	}
	w := f.openTables("{table}?", asArchive)
	must(t, w.list(divided(6, 7)), w.deliver(edit(6, 1, "", "1=a"), edit(7, 2, "", "2=b")))
	must(t, w.Define(destination.Schema{TS: 9, Lead: true, Changes: []*fairfeedv1.TableChange{
		{Before: divided(6, 7), After: divided(6, 8, 9), EmptiedPartitions: []int64{7}, Snapshot: true},
	}}), w.deliver(edit(8, 2, "", "2=b")))
	if present, aside := f.compacted("t"), f.compacted("t_archived_5"); len(present) != 2 || len(aside) != 1 {
		t.Errorf("%d rows are under the table's name, and %d aside", len(present), len(aside))
	}
}

func TestAReplayFromBeforeWiderRulesSetsAnArchivesRowsAside(t *testing.T) {
	f, table, all := newFixture(t), newDefinition(5, "t"), keys.Set{keys.Everything}
	open := func(generation uint64, start destination.Start) *tableWriter {
		return f.openTables("{table}?", asArchive, func(part *destination.Part) {
			part.Generation, part.Scope = generation, func() destination.Scope { return destination.Scope{Start: start} }
		})
	}
	w := open(1, destination.Start{Owed: all, Changed: all})
	must(t, w.list(table), w.deliver(edit(5, 1, "", "1=wide")), open(1, destination.Start{}).list(table))
	w = open(2, destination.Start{Owed: all})
	must(t, w.list(table), w.deliver(edit(5, 1, "", "1=")), open(2, destination.Start{}).list(table))
	f.expectMessages("t", "INSERT t 1=wid", "DELETE t 1=wid", "INSERT t 1=")
	f.expectMessages("t_archived_5", "INSERT t_archived_5 1=wid")
}

func TestAfterLostHistoryOrAnotherSubscriptionAnyOtherTableMayHaveTakenAName(t *testing.T) {
	f := newFixture(t)
	w := f.openTables("{table}?", asArchive)
	must(t, w.list(newDefinition(5, "t")), w.deliver(edit(5, 1, "", "1=a")))
	must(t, w.Define(destination.Schema{TS: 9, Lead: true, Listed: []*fairfeedv1.Table{newDefinition(6, "t")}, Unseen: true}))
	f.expectMessages("t_archived_5", "INSERT t_archived_5 1=a")
	must(t, w.deliver(edit(6, 1, "", "1=b")))
	must(t, f.openTables("{table}?", asArchive, owing(7), func(part *destination.Part) { part.ID++ }).list(newDefinition(7, "t")))
	f.expectMessages("t_archived_6", "INSERT t_archived_6 1=b")
}

func TestALiveTopicGetsNoValueAgainThatMayHaveBeenWithheld(t *testing.T) {
	f := newFixture(t)
	w := f.openTables("all?", asArchive, func(part *destination.Part) {
		part.Scope = func() destination.Scope { return destination.Scope{Withholds: true} }
	})
	must(t, w.list(newDefinition(5, "t")), w.deliver(edit(5, 1, "", "1=ssn")))
	must(t, w.replace(newDefinition(5, "t"), newDefinition(5, "old")), w.replace(nil, newDefinition(6, "t")))
	f.expectMessages("all", "INSERT t 1=ssn", "DELETE t 1=")
	f.expectMessages("all.t_archived_5", "INSERT t_archived_5 1=ssn")
}

func TestANameThatHasHadAnotherKeyIsStillSetAside(t *testing.T) {
	f, rekeyed := newFixture(t), func(id int64, name string) *fairfeedv1.Table {
		table := newDefinition(id, name)
		table.Indexes[0].Parts[0].Column = "v"
		return table
	}
	w := f.openTables("{table}?", asArchive)
	must(t, w.list(newDefinition(5, "t")), w.replace(newDefinition(5, "t"), nil), w.replace(nil, rekeyed(6, "t")), w.deliver(edit(6, 1, "", "1=a")))
	must(t, w.replace(rekeyed(6, "t"), rekeyed(6, "old")), w.replace(nil, rekeyed(7, "t")))
	if w.register.topics[f.prefix+"t_archived_6"].Partitions == 0 {
		t.Fatal("nothing was set aside")
	}
	f.expectMessages("t_archived_6", "INSERT t_archived_6 1=a")
}

func TestAnArchiveSetsAsideTheRowsWhoseKeysGetAnotherForm(t *testing.T) {
	for _, test := range []struct {
		protocol string
		id       int64
	}{{"canal-json", 5}, {"debezium", 5}, {"canal-json", 6}, {"debezium", 6}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			f, before, after, query, moves := newFixture(t), newDefinition(5, "t"), newDefinition(test.id, "t"), "protocol="+test.protocol, test.protocol == "debezium"
			before.Columns[0].Type, after.Columns[0].Type = fairfeedv1.Column_INT, fairfeedv1.Column_BIGINT
			w := f.openTables("{table}?"+query, asArchive)
			must(t, w.list(before), w.deliver(edit(5, 1, "", "1=a")))
			must(t, w.Define(destination.Schema{TS: 9, Lead: true, Changes: []*fairfeedv1.TableChange{{Before: before, After: after, Emptied: true, Snapshot: true}}}))
			must(t, w.deliver(edit(test.id, 1, "", "1=a")))
			if _, moved := w.register.topics[f.prefix+"t_archived_5"]; moved != moves || len(f.compacted("t")) != 1 {
				t.Errorf("the topic has %d rows, and one aside: %t", len(f.compacted("t")), moved)
			}
		})
	}
}

func TestATableThatIsRenamedBackFindsNoRowThatItHasDeletedSince(t *testing.T) {
	f, a, b := newFixture(t), newDefinition(5, "a"), newDefinition(5, "b")
	w := f.openTables("{table}?", func(part *destination.Part) { part.Skips.Drop = true })
	must(t, w.list(a), w.deliver(edit(5, 1, "", "1=x")), w.replace(a, b), w.deliver(edit(5, 1, "", "1=x")), w.deliver(edit(5, 1, "1=x", "")), w.replace(b, a))
	if left := f.compacted("a", "b"); len(left) > 0 {
		t.Errorf("the table's names have %d rows", len(left))
	}
}
