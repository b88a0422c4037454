package tikv

import (
	"context"
	"slices"
	"testing"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"

	"github.com/fairfeed/fairfeed/internal/model/change"
)

// KvBatchGet has the row "empty" from timestamp 9 on.
func (f *fakeStore) KvBatchGet(_ context.Context, r *kvrpcpb.BatchGetRequest) (*kvrpcpb.BatchGetResponse, error) {
	if f.get != nil {
		return f.get(r), nil
	}
	response := new(kvrpcpb.BatchGetResponse)
	for _, lock := range f.locks {
		if !slices.Contains(r.Context.ResolvedLocks, lock.LockVersion) {
			response.Pairs = []*kvrpcpb.KvPair{{Error: &kvrpcpb.KeyError{Locked: lock}}}
			return response, nil
		}
	}
	for _, key := range r.Keys {
		if string(key) == "empty" && r.Version >= 9 {
			response.Pairs = append(response.Pairs, &kvrpcpb.KvPair{Key: key})
		}
	}
	return response, nil
}

func TestPreviousValuesAreReadJustBelowTheirCommitsAndPastLocks(t *testing.T) {
	store := connect(t, &fakeStore{regions: []*metapb.Region{region(1, "", "")}, locks: []*kvrpcpb.LockInfo{{LockVersion: 3}, {LockVersion: 4}}})
	changes := []*change.Change{{Key: []byte("empty"), CommitTS: 9}, {Key: []byte("empty"), CommitTS: 10}, {Key: []byte("new"), CommitTS: 10}}
	if err := store.ReadPrevious(t.Context(), changes); err != nil {
		t.Fatal(err)
	}
	for i, c := range changes {
		if c.PreviousEmpty != (i == 1) {
			t.Errorf("got %+v", c)
		}
	}
}
