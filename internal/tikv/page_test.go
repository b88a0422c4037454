package tikv

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/bufpool"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

func decodeInPieces(request *PageRequest, response []byte, pieceBytes int) (Page, error) {
	d := pageDecoder{request: request}
	d.Begin(len(response))
	for piece := range slices.Chunk(response, pieceBytes) {
		d.Take(piece)
	}
	return d.finish()
}

func TestAPageIsTheSameHoweverItsBytesArrive(t *testing.T) {
	sizes := []int{0, 1, 2, 100, 113, 127, 128, 300, 16383, 16384, 40000}
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 0))
		text := func(i int) []byte { return bytes.Repeat([]byte{byte(i)}, sizes[random.IntN(len(sizes))]) }
		request := &PageRequest{Span: span("", "z"), TS: random.Uint64(), MaxRows: 1 + random.IntN(30)}
		response, want, lastKey := new(kvrpcpb.ScanResponse), Page{End: "z"}, ""
		for i := range request.MaxRows - random.IntN(2) {
			pair := &kvrpcpb.KvPair{Key: text(i), Value: text(i + 1)}
			switch random.IntN(60) {
			case 0:
				pair = &kvrpcpb.KvPair{Error: &kvrpcpb.KeyError{Locked: &Lock{Key: pair.Key}}}
				want.Locks = append(want.Locks, pair.Error.Locked)
			case 1:
				pair.CommitTs = 7 // a field that no page asks for
			}
			if response.Pairs = append(response.Pairs, pair); want.Locks == nil {
				want.Changes = change.Append(want.Changes, &change.Change{Key: pair.Key, Value: pair.Value, CommitTS: request.TS, Op: fairfeedv1.Change_SNAPSHOT})
				want.Rows, lastKey = want.Rows+1, keys.Next(string(pair.Key))
			}
		}
		if want.Rows == request.MaxRows || want.Locks != nil {
			want.End = lastKey
		}
		encoded, _ := response.Marshal()
		for _, pieceBytes := range []int{1, 3, 1 + random.IntN(500), 16 << 10, 1 << 30} {
			got, err := decodeInPieces(request, encoded, pieceBytes)
			if err != nil || !bytes.Equal(got.Changes, want.Changes) || got.Rows != want.Rows || got.End != want.End || len(got.Locks) != len(want.Locks) {
				t.Fatalf("seed %d, in pieces of %d: got %d rows and %d locks, want %d and %d; error %v", seed, pieceBytes, got.Rows, len(got.Locks), want.Rows, len(want.Locks), err)
			}
		}
	}
}

func TestAPageThatEndsWithinARowIsRefused(t *testing.T) {
	encoded, _ := (&kvrpcpb.ScanResponse{Pairs: []*kvrpcpb.KvPair{{Key: []byte("key"), Value: make([]byte, 200)}}}).Marshal()
	for size := 1; size < len(encoded); size++ {
		if page, err := decodeInPieces(&somePage, encoded[:size], 50); err == nil {
			t.Errorf("%d of %d bytes gave %d rows", size, len(encoded), page.Rows)
		}
	}
}

func BenchmarkDecodePage(b *testing.B) {
	for _, valueBytes := range []int{100, 1000} {
		b.Run(fmt.Sprint(valueBytes), func(b *testing.B) {
			request, response := &PageRequest{MaxRows: 200_000 / valueBytes}, new(kvrpcpb.ScanResponse)
			for i := range request.MaxRows {
				response.Pairs = append(response.Pairs, &kvrpcpb.KvPair{Key: fmt.Appendf(nil, "order/%013d", i), Value: make([]byte, valueBytes)})
			}
			encoded, _ := response.Marshal()
			var waiting [][]byte // as they do for a consumer, and so leave the processor's caches
			for b.Loop() {
				page, _ := decodeInPieces(request, encoded, 16<<10)
				if waiting = append(waiting, page.Changes); len(waiting)*len(encoded) > 64<<20 {
					for _, changes := range waiting {
						bufpool.Put(changes)
					}
					waiting = waiting[:0]
				}
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*request.MaxRows), "ns/row")
		})
	}
}
