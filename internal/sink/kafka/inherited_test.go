package kafka

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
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
