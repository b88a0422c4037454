package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

func readLostHistory(context.Context, *peerv1.ReadDeliveredRequest, func(*peerv1.ReadDeliveredResponse) error) error {
	return status.Error(codes.OutOfRange, "history is gone")
}

// silence returns an error if the sink has neither stopped nor told its readers anything.
func (f fixture) silence(stop error) error {
	if destination.IsPermanent(stop) {
		return nil
	}
	if must(f, stop); len(f.records()) > 0 {
		return nil
	}
	return errors.New("readers keep the rows that they had before the topic")
}

func TestInheritedRowsWhoseHistoryIsGoneDoNotStayInSilence(t *testing.T) {
	f := newFixture(t)
	must(t, f.CreateTopic("orders", 1, nil), f.openAt(1, "{table}?").list(newDefinition(5, "orders")))
	w := f.openAt(1, "{table}?")
	w.part.ReadDelivered = readLostHistory
	testtool.KnownIssue(t, "topics-readers-keep-unknown-rows", f.silence(w.list()))
}

// skipping gives a part a store that has some keys.
func skipping(stored ...string) func(*destination.Part) {
	return func(part *destination.Part) {
		part.Scope = func() (destination.Scope, error) { return destination.Scope{Skipped: true}, nil }
		part.ReadDelivered = func(_ context.Context, _ *peerv1.ReadDeliveredRequest, take func(*peerv1.ReadDeliveredResponse) error) error {
			var rows []byte
			for _, key := range stored {
				rows = change.Append(rows, &change.Change{Key: []byte(key)})
			}
			return take(&peerv1.ReadDeliveredResponse{Rows: rows})
		}
	}
}

func TestAClearReachesDebeziumsKeysFromBeforeTheTopic(t *testing.T) {
	f := newFixture(t)
	for range 2 {
		must(t, f.begin(debezium, 8, skipping("k1", "k2", "other")).Clear(prefix("k"), 0))
		if records := f.records(); len(records) != 4 {
			t.Fatalf("2 keys have got %d records, want a delete and a tombstone each", len(records))
		}
	}
}

func TestDebeziumsKeysWhoseDeletesWereSkippedDoNotStayInSilence(t *testing.T) {
	f := newFixture(t)
	must(t, f.begin(debezium, 8, skipping("k1")).Flush(destination.Checkpoint{}))
	testtool.KnownIssue(t, "topics-readers-keep-unknown-rows", f.silence(f.begin(debezium, 9, skipping()).Clear(prefix("k"), 0)))
}

func TestInheritedRowsWhoseHistoryIsGoneStopATakeover(t *testing.T) {
	f := newFixture(t)
	open := func(rest string) *tableWriter {
		w := f.openAt(1, rest)
		w.part.ReadDelivered = func(ctx context.Context, request *peerv1.ReadDeliveredRequest, take func(*peerv1.ReadDeliveredResponse) error) error {
			if request.StreamTs != 0 { // No stream skips anything.
				return nil
			}
			return readLostHistory(ctx, request, take)
		}
		return w
	}
	ofTiCDC := `{"id":0,"database":"shop","table":"a","pkNames":["id"],"isDdl":false,"type":"INSERT","data":[{"id":"1"}]}`
	must(t, f.CreateTopic("a", 1, nil), f.client().ProduceSync(t.Context(), &kgo.Record{Topic: "a", Value: []byte(ofTiCDC)}).FirstErr())
	must(t, open("{table}?").list(newDefinition(5, "a"), newDefinition(6, "b")), open("{table}?").list(newDefinition(5, "a")))
	sinktest.Stops(t, open("{table}?").list(newDefinition(7, "a")), "new topics")
	keyWithheld := open("{table}?")
	keyWithheld.part.ReadDelivered = readOneRow("a", edit(5, 1, "", "1=a"), newDefinition(5, "a").Columns[0].Id)
	sinktest.Stops(t, keyWithheld.list(newDefinition(7, "a")), "withholds the key")
	must(t, open("new.{table}?").list(newDefinition(7, "a")), open("{table}?readers=events").list(newDefinition(7, "a")))
}

// readOneRow answers with a table that has the row which c leaves.
func readOneRow(name string, c change.Change, withheld ...int64) func(context.Context, *peerv1.ReadDeliveredRequest, func(*peerv1.ReadDeliveredResponse) error) error {
	return func(_ context.Context, _ *peerv1.ReadDeliveredRequest, take func(*peerv1.ReadDeliveredResponse) error) error {
		return take(&peerv1.ReadDeliveredResponse{Table: newDefinition(5, name), Withheld: withheld, Rows: change.Append(nil, &c)})
	}
}

func TestAStrandedInheritedRowIsDeletedUnderItsFormerKey(t *testing.T) {
	f := newFixture(t)
	skipped := edit(5, 1, "1=a", "2="+strings.Repeat("h", 30_000))
	w := f.openTables("all?max-message-bytes=20000", func(part *destination.Part) { sinktest.PassRefused(part) })
	w.part.ReadDelivered = readOneRow("t", skipped)
	must(t, w.list(newDefinition(5, "t")), w.deliver(skipped), w.list())
	f.expectMessages("all", "DELETE t 1=")
}

func TestAKeylessRowThatRulesWithholdDoesNotStayInSilence(t *testing.T) {
	f := newFixture(t)
	keyless := newDefinition(5, "orders")
	keyless.Indexes = nil
	must(t, f.openAt(1, "{table}?").list(keyless))
	w := f.openAt(1, "{table}?")
	w.part.ReadDelivered = func(_ context.Context, _ *peerv1.ReadDeliveredRequest, take func(*peerv1.ReadDeliveredResponse) error) error {
		return take(&peerv1.ReadDeliveredResponse{Table: keyless, Narrowed: true, Rows: change.Append(nil, &change.Change{Key: edit(5, 1, "", "1=a").Key})})
	}
	stop := w.list()
	if destination.IsPermanent(stop) {
		stop = nil
	} else if must(t, stop); !slices.ContainsFunc(f.records(), func(r *kgo.Record) bool { return !isRedacted(r) }) {
		stop = errors.New("readers who find rows by their values keep this one")
	}
	testtool.KnownIssue(t, "topics-readers-keep-unknown-rows", stop)
}

func TestInheritedRowsWhoseKeyIsWithheldDoNotStayInSilence(t *testing.T) {
	f := newFixture(t)
	must(t, f.CreateTopic("orders", 1, nil), f.openAt(1, "{table}?").list(newDefinition(5, "orders")))
	w := f.openAt(1, "{table}?")
	w.part.ReadDelivered = readOneRow("orders", edit(5, 1, "", "1=a"), newDefinition(5, "orders").Columns[0].Id)
	sinktest.Stops(t, w.list(), "withholds the key")
}

func TestSkippedChangesThatCannotBeReadStopATakeoverOnlyWhenRowsMustGo(t *testing.T) {
	f := newFixture(t)
	ofTiCDC := `{"id":0,"database":"shop","table":"a","pkNames":["id"],"isDdl":false,"type":"INSERT","data":[{"id":"1"}]}`
	must(t, f.CreateTopic("a", 1, nil), f.client().ProduceSync(t.Context(), &kgo.Record{Topic: "a", Value: []byte(ofTiCDC)}).FirstErr())
	must(t, f.openAt(1, "{table}?").list(newDefinition(5, "a")))
	sought := f.openAt(1, "{table}?")
	sought.part.ReadDelivered = readLostHistory
	must(t, sought.list(newDefinition(5, "a")))
	sinktest.Stops(t, f.openAt(1, "{table}?").list(), "were skipped")
}

func TestAnEarlierReleasesTablesInheritRowsIfSomeWereSkipped(t *testing.T) {
	for skipped, want := range map[bool][]int64{false: nil, true: {5}} {
		t.Run(fmt.Sprint(skipped), func(t *testing.T) {
			f := newFixture(t)
			w := f.openAt(1, "{table}?")
			f.writeFirstRegister("protocol=canal-json", 5, "a", "VARCHAR", w.part.ID)
			w.part.Scope = func() (destination.Scope, error) { return destination.Scope{Skipped: skipped}, nil }
			var read []int64
			w.part.ReadDelivered = func(_ context.Context, request *peerv1.ReadDeliveredRequest, _ func(*peerv1.ReadDeliveredResponse) error) error {
				read = slices.AppendSeq(read, maps.Keys(request.Since))
				return nil
			}
			if must(t, w.list()); !slices.Equal(read, want) {
				t.Errorf("with skipped %t, the ids %d were read from the store, want %d", skipped, read, want)
			}
		})
	}
}

// listing gives a stream's start some messages of unseen rows, and any other read the stored rows of the ids that it asks for.
func listing(table *fairfeedv1.Table, unseen [][]byte, stored ...change.Change) func(*destination.Part) {
	return func(part *destination.Part) {
		part.ReadDelivered = func(_ context.Context, request *peerv1.ReadDeliveredRequest, take func(*peerv1.ReadDeliveredResponse) error) error {
			messages := unseen
			if request.StreamTs == 0 {
				messages = nil
				for _, c := range stored {
					if id, _, _ := row.SplitKey(c.Key); request.Since[id] != 0 {
						messages = append(messages, rowsOf(c))
					}
				}
			}
			err := take(&peerv1.ReadDeliveredResponse{Table: table})
			for _, rows := range messages {
				err = cmp.Or(err, take(&peerv1.ReadDeliveredResponse{Rows: rows}))
			}
			return err
		}
	}
}

func rowsOf(changes ...change.Change) (rows []byte) {
	for _, c := range changes {
		rows = change.Append(rows, &c)
	}
	return rows
}

func TestAListingOfUnseenRowsGoesOnWhereTheLastEnded(t *testing.T) {
	f, table := newFixture(t), newDefinition(5, "t")
	unseen := [][]byte{rowsOf(edit(5, 1, "", "1=a")), rowsOf(edit(5, 2, "", "2=b"))}
	must(t, f.openTables("all?").list(table), f.openTables("all?", listing(table, unseen[:1])).list(table))
	register := registerName("all")
	before := len(f.messages(register))
	must(t, f.openTables("all?", listing(table, unseen)).list(table))
	if added := len(f.messages(register)) - before; added != 1 {
		t.Errorf("one more row has added %d records to the register", added)
	}
	must(t, f.openTables("all?", listing(table, nil)).list())
	f.expectMessages("all", "DELETE t 1=", "DELETE t 2=")
}

func TestAListedKeyThatAnotherPartitionHasTakenStays(t *testing.T) {
	partitioned := func(ids ...int64) *fairfeedv1.Table {
		table := newDefinition(5, "t")
		table.Handle, table.Partitioning = fairfeedv1.Table_ROW_ID, new(fairfeedv1.Partitioning)
		for _, id := range ids {
			table.Partitioning.Partitions = append(table.Partitioning.Partitions, &fairfeedv1.Partitioning_Partition{Id: id})
		}
		return table
	}
	f, table, moved := newFixture(t), partitioned(6, 7), edit(7, 9, "", "1=new")
	w := f.openTables("all?", listing(table, [][]byte{rowsOf(edit(6, 1, "", "1=a"), edit(6, 2, "", "2=b"))}, moved))
	must(t, w.list(table), w.list(table), w.deliver(moved))
	dropped := &fairfeedv1.TableChange{Before: table, After: partitioned(7), EmptiedPartitions: []int64{6}}
	must(t, w.Define(destination.Schema{TS: 9, Lead: true, Changes: []*fairfeedv1.TableChange{dropped}}))
	f.expectMessages("all", "INSERT t 1=new", "DELETE t 2=")
}

func TestATableWhoseTopicIsForbiddenCanBeRemovedBeforeTheSinkHasRun(t *testing.T) {
	for _, key := range []kmsg.Key{kmsg.Metadata, kmsg.CreateTopics} {
		t.Run(key.Name(), func(t *testing.T) {
			f := newFixture(t)
			w := f.openTables("{table}?", listing(newDefinition(5, "secret"), nil))
			w.part.Scope = func() (destination.Scope, error) { return destination.Scope{Skipped: true, LeftUnscannedTS: 1}, nil }
			f.Fault(kfake.Fault{Keys: []kmsg.Key{key}, Topic: "secret", Err: kerr.TopicAuthorizationFailed, Count: -1})
			must(t, w.list(newDefinition(6, "open")))
		})
	}
}

// moveAfterASeek lists a row of a table at from, moves the sink to other topics at to, and drops the table.
func moveAfterASeek(from, to fixture) {
	table := newDefinition(5, "t")
	sought := from.openTables("old?", listing(table, [][]byte{rowsOf(edit(5, 1, "", "1=a"))}))
	must(from, sought.list(table), sought.list(table))
	moved := to.openTables("new?", listing(table, nil))
	moved.part.Scope = func() (destination.Scope, error) {
		return destination.Scope{Skipped: true, FormerPlace: sought.Identity().Place}, nil
	}
	must(to, moved.list(table), moved.replace(table, nil))
}

func TestAMoveCarriesTheRowsWhoseDeletesWereSkipped(t *testing.T) {
	f := newFixture(t)
	moveAfterASeek(f, f)
	f.expectMessages("new", "DELETE t 1=")
}

func TestAMoveToOtherBrokersCarriesTheRowsWhoseDeletesWereSkipped(t *testing.T) {
	from := newFixture(t)
	to := from
	to.Cluster = kfake.MustCluster(kfake.NumBrokers(1))
	t.Cleanup(to.Close)
	moveAfterASeek(from, to)
	var kept error
	if len(to.messages("new")) == 0 {
		kept = errors.New("readers who have followed the move keep the row")
	}
	testtool.KnownIssue(t, "topics-readers-keep-unknown-rows", kept)
}

func TestRowsThatRulesDropBeforeTheirTopicExistsDoNotStayInSilence(t *testing.T) {
	f := newFixture(t)
	w := f.openTables("{table}?")
	w.part.Scope = func() (destination.Scope, error) { return destination.Scope{Skipped: true, LeftUnscannedTS: 1}, nil }
	w.part.ReadDelivered = func(_ context.Context, _ *peerv1.ReadDeliveredRequest, take func(*peerv1.ReadDeliveredResponse) error) error {
		return take(&peerv1.ReadDeliveredResponse{Table: newDefinition(5, "orders"), Narrowed: true, Rows: rowsOf(edit(5, 1, "", "1=a"))})
	}
	must(t, w.list())
	var kept error
	if len(w.register.vacated) == 0 {
		kept = errors.New("readers keep the rows that they had before the topic")
	}
	testtool.KnownIssue(t, "topics-readers-keep-unknown-rows", kept)
}
