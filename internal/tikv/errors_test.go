package tikv

import (
	"fmt"
	"strings"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/fairfeed/fairfeed/internal/model/change"
)

func TestAStoresErrorKeepsItsKindAndLosesItsKey(t *testing.T) {
	key := []byte("t\x80\x00\x00\x00\x00\x00\x00\x07_r\x01SECRET")
	for kind, refusal := range map[string]*kvrpcpb.KeyError{
		"DefaultNotFound": {Abort: fmt.Sprintf("Error(Mvcc(Error(DefaultNotFound { key: %X })))", key)},
		"TxnLockNotFound": {Retryable: fmt.Sprintf("TxnLockNotFound: %q", key)},
		"already_exist":   {AlreadyExist: &kvrpcpb.AlreadyExist{Key: key}},
	} {
		ctx, locks := t.Context(), []*Lock{{Key: key, PrimaryLock: key, LockVersion: 5}}
		store := connect(t, &fakeStore{
			regions: []*metapb.Region{region(1, "", "")}, refusal: refusal,
			scan: func(*kvrpcpb.ScanRequest) *kvrpcpb.ScanResponse { return &kvrpcpb.ScanResponse{Error: refusal} },
			get: func(*kvrpcpb.BatchGetRequest) *kvrpcpb.BatchGetResponse {
				return &kvrpcpb.BatchGetResponse{Error: refusal}
			},
		})
		_, page := store.ReadPage(ctx, PageRequest{Route: wholeRoute, Span: span("a", "z"), TS: 9, MaxRows: 3, MaxBytes: 1 << 10, Answering: func() {}})
		_, _, scan := store.ScanLocks(ctx, wholeRoute, 9)
		_, _, resolve := store.ResolveForRead(ctx, 9, locks, Bypass{})
		_, cleared := store.ClearLocks(ctx, locks, 5)
		get := store.ReadPrevious(ctx, []*change.Change{{Key: key, CommitTS: 9}})
		versions := new(versionReader).check(nil, nil, []*kvrpcpb.KvPair{{Error: refusal}})
		for _, err := range []error{page, scan, get, versions, resolve, cleared} {
			if err == nil || strings.Contains(err.Error(), "SECRET") || strings.Contains(err.Error(), fmt.Sprintf("%X", "SECRET")) {
				t.Errorf("%s gave the error %v", kind, err)
			}
		}
		for _, err := range []error{page, scan, get, versions} {
			if !strings.Contains(fmt.Sprint(err), kind) {
				t.Errorf("%s gave the error %v", kind, err)
			}
		}
	}
}
