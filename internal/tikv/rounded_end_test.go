package tikv

import (
	"bytes"
	"slices"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/fairfeed/fairfeed/internal/model/change"
)

func TestTiDBsKeysAreReadUpToARoundedEndUnderAPIv2(t *testing.T) {
	stored := []string{"ta", "tb", "tb\x00", "tb\xff\xff", "tc"}
	for rows, boundary := range map[int][]byte{2: append(encodeKey("tb"), 1), 4: []byte("tc")} {
		odd := region(1, "t", "")
		odd.EndKey = boundary
		pairs := func(wanted func(string) bool) (pairs []*kvrpcpb.KvPair) {
			for _, key := range stored {
				if wanted(key) {
					pairs = append(pairs, &kvrpcpb.KvPair{Key: []byte(key), Value: []byte("v")})
				}
			}
			return pairs
		}
		store := connect(t, &fakeStore{
			scan: func(r *kvrpcpb.ScanRequest) *kvrpcpb.ScanResponse {
				if len(r.EndKey) == 0 || bytes.Compare(encodeKey(string(r.EndKey)), boundary) > 0 {
					return &kvrpcpb.ScanResponse{Error: &kvrpcpb.KeyError{Abort: "InvalidKeyRangeMode or InvalidReqRange"}}
				}
				return &kvrpcpb.ScanResponse{Pairs: pairs(span(string(r.StartKey), string(r.EndKey)).Contains)}
			},
			get: func(r *kvrpcpb.BatchGetRequest) *kvrpcpb.BatchGetResponse {
				return &kvrpcpb.BatchGetResponse{Pairs: pairs(func(key string) bool { return key == string(r.Keys[0]) && r.Version == 9 })}
			},
		})
		var got []string
		route := newRoute(odd, odd.Peers[0])
		for rest := route.Range; !rest.Empty(); {
			page, err := store.ReadPage(t.Context(), PageRequest{Route: route, Span: rest, TS: 9, MaxRows: 10, MaxBytes: 1 << 10})
			if err != nil || page.End <= rest.Start {
				t.Fatalf("a page of %v ends at %q, with error %v", rest, page.End, err)
			}
			for c := range change.All(page.Changes) {
				got = append(got, string(c.Key))
			}
			rest.Start = page.End
		}
		if !slices.Equal(got, stored[:rows]) {
			t.Errorf("before %q it read %q", boundary, got)
		}
	}
}
