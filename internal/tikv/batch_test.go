package tikv

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
	"weak"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/metapb"
)

// anyMessage sets every field that the store may send, those that Batch skips too.
func anyMessage(random *rand.Rand) *cdcpb.ChangeDataEvent {
	number := func() uint64 { return random.Uint64() >> random.IntN(65) }
	text := func() []byte {
		b := make([]byte, random.IntN(1<<random.IntN(9)))
		for i := range b {
			b[i] = byte(random.Uint32())
		}
		return b
	}
	message := new(cdcpb.ChangeDataEvent)
	if random.IntN(3) == 0 {
		message.ResolvedTs = &cdcpb.ResolvedTs{Ts: number(), RequestId: number()}
		for range random.IntN(50) {
			message.ResolvedTs.Regions = append(message.ResolvedTs.Regions, number())
		}
		return message
	}
	for range random.IntN(5) {
		event, entries := &cdcpb.Event{RegionId: number(), RequestId: number(), Index: number()}, new(cdcpb.Event_Entries)
		for range random.IntN(6) {
			entries.Entries = append(entries.Entries, &cdcpb.Event_Row{
				Type: RowKind(random.IntN(6)), OpType: cdcpb.Event_Row_OpType(random.IntN(3)),
				StartTs: number(), CommitTs: number(), Generation: number(), ExpireTsUnixSecs: number(), TxnSource: number(),
				Key: text(), Value: text(), OldValue: text(),
			})
		}
		switch random.IntN(6) {
		case 0:
			leader := &metapb.Peer{Id: number(), StoreId: number()}
			event.Event = &cdcpb.Event_Error{Error: &cdcpb.Error{NotLeader: &errorpb.NotLeader{Leader: leader}}}
		case 1:
			event.Event = &cdcpb.Event_ResolvedTs{ResolvedTs: number()}
		default:
			event.Event = &cdcpb.Event_Entries_{Entries: entries}
		}
		message.Events = append(message.Events, event)
	}
	return message
}

func encode(t testing.TB, message *cdcpb.ChangeDataEvent) []byte {
	data, err := message.Marshal()
	if err != nil {
		t.Fatal(err)
	}
	return data
}

// describe writes nil and empty slices alike.
func describe(b *Batch) string {
	text := fmt.Sprint(b.Resolved)
	for _, event := range b.Events {
		text += fmt.Sprint("\n", event.Group, event.Shard, event.Rows, event.Err != nil)
	}
	return text
}

// wantDecoded compares the hand-written decoder with the generated code.
func wantDecoded(t *testing.T, b *Batch, message *cdcpb.ChangeDataEvent) {
	t.Helper()
	resolved := message.ResolvedTs
	want := Batch{Resolved: Resolved{Group: resolved.GetRequestId(), TS: resolved.GetTs(), Shards: resolved.GetRegions()}}
	for _, e := range message.Events {
		event := Event{Group: e.RequestId, Shard: e.RegionId}
		if e.GetError() != nil {
			event.Err = new(ShardError)
		}
		for _, r := range e.GetEntries().GetEntries() {
			event.Rows = append(event.Rows, Row{
				Kind: r.Type, Delete: r.OpType == cdcpb.Event_Row_DELETE, StartTS: r.StartTs, CommitTS: r.CommitTs,
				Key: r.Key, Value: r.Value, OldValue: r.OldValue,
			})
		}
		want.Events = append(want.Events, event)
	}
	if err := b.decode(encode(t, message)); err != nil || describe(b) != describe(&want) {
		t.Fatalf("decoded %s (error %v), want %s", describe(b), err, describe(&want))
	}
}

func TestBatchAgreesWithTheGeneratedCode(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var reused Batch
	for range 2000 {
		wantDecoded(t, &reused, anyMessage(random))
	}
}

func TestBatchReadsUnpackedShardIDs(t *testing.T) {
	var b Batch
	if err := b.decode([]byte{2<<3 | 2, 6, 1 << 3, 7, 1 << 3, 8, 2 << 3, 9}); err != nil || fmt.Sprint(b.Resolved) != "{0 9 [7 8]}" {
		t.Fatalf("decoded %v, error %v", b.Resolved, err)
	}
}

func TestBatchRefusesATruncatedMessage(t *testing.T) {
	data := encode(t, rowsMessage(&cdcpb.Event_Row{Type: Committed, CommitTs: 1 << 60, Key: []byte("key"), Value: []byte("value")}))
	for size := 1; size < len(data); size++ {
		if err := new(Batch).decode(data[:size]); !errors.Is(err, errMalformed) {
			t.Errorf("the first %d of %d bytes gave %v", size, len(data), err)
		}
	}
}

func rowsMessage(rows ...*cdcpb.Event_Row) *cdcpb.ChangeDataEvent {
	entries := &cdcpb.Event_Entries_{Entries: &cdcpb.Event_Entries{Entries: rows}}
	return &cdcpb.ChangeDataEvent{Events: []*cdcpb.Event{{RegionId: 1, RequestId: 1, Event: entries}}}
}

// FuzzBatch checks that no input panics, and that any message the generated code can write is read alike.
func FuzzBatch(f *testing.F) {
	random := rand.New(rand.NewPCG(2, 0))
	for range 20 {
		f.Add(encode(f, anyMessage(random)))
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var b Batch
		_ = b.decode(data)
		if message := new(cdcpb.ChangeDataEvent); message.Unmarshal(data) == nil {
			message.XXX_DiscardUnknown() // it keeps even those whose numbers are invalid
			wantDecoded(t, &b, message)
		}
	})
}

// BenchmarkBatch decodes a full message of one-row events, half prewrites and half commits.
func BenchmarkBatch(b *testing.B) {
	const events, ts = 64, 1 << 58
	message := new(cdcpb.ChangeDataEvent)
	for i := range uint64(events) {
		row := &cdcpb.Event_Row{
			Type: Prewrite + RowKind(i%2), OpType: cdcpb.Event_Row_PUT, StartTs: ts + i, CommitTs: i % 2 * ts,
			Key: make([]byte, 12), Value: make([]byte, 100), OldValue: make([]byte, 100),
		}
		event := rowsMessage(row).Events[0]
		event.RegionId = 100_000 + i
		message.Events = append(message.Events, event)
	}
	data, batch := encode(b, message), new(Batch)
	for b.Loop() {
		if err := batch.decode(data); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*events), "ns/row")
}

// scriptedMessages decodes what next gives.
type scriptedMessages struct {
	messages
	next func() []byte
}

func (m scriptedMessages) receive(batch *Batch) error { return batch.decode(m.next()) }

// Otherwise every node's stream would hold a large message, and no budget would know.
func TestAStreamLetsGoOfItsLastMessageBeforeItWaitsForTheNext(t *testing.T) {
	var first weak.Pointer[byte]
	received := 0
	stream := feedStream{ctx: t.Context(), checkRelease: func() error { return nil }, stream: scriptedMessages{next: func() []byte {
		if received++; received > 1 {
			if runtime.GC(); first.Value() != nil {
				t.Errorf("the first message is held during the wait for message %d", received)
			}
			return nil
		}
		message := new(cdcpb.ChangeDataEvent)
		for range 3 {
			message.Events = append(message.Events, rowsMessage(&cdcpb.Event_Row{Key: []byte("k"), Value: make([]byte, 100)}).Events...)
		}
		data, err := message.Marshal()
		if err != nil {
			t.Fatal(err)
		}
		first = weak.Make(&data[0])
		return data
	}}}
	for range 3 {
		if _, err := stream.Recv(); err != nil {
			t.Fatal(err)
		}
	}
}
