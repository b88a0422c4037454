package tikv

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
)

func TestSafepointIsNotZeroWhenUnknown(t *testing.T) {
	known := &pdpb.GetGCSafePointResponse{Header: fakeHeader, SafePoint: 100}
	if got, err := connect(t, &fakeStore{safepoint: known}).Safepoint(t.Context()); got != 100 || err != nil {
		t.Errorf("got %d and error %v", got, err)
	}
	refused := &pdpb.GetGCSafePointResponse{Header: &pdpb.ResponseHeader{Error: &pdpb.Error{Type: pdpb.ErrorType_NOT_BOOTSTRAPPED}}}
	if got, err := connect(t, &fakeStore{safepoint: refused}).Safepoint(t.Context()); err == nil {
		t.Errorf("a refusal was read as %d", got)
	}
}

func TestSafepointIsNeverOlderThanTheCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var safepoint, reads atomic.Uint64
		store := new(Store)
		store.safepoints.read = func() (uint64, error) {
			reads.Add(1)
			defer time.Sleep(3 * safepointSpacing) // the answer's way back
			return safepoint.Load(), nil
		}
		const calls = 1000
		done := make(chan struct{})
		for range calls {
			time.Sleep(safepointSpacing / 10)
			before := safepoint.Add(1)
			go func() {
				if got, err := store.Safepoint(t.Context()); err != nil || got < before {
					t.Errorf("got %d and error %v, after the safepoint had reached %d", got, err, before)
				}
				done <- struct{}{}
			}()
		}
		for range calls {
			<-done
		}
		if reads.Load() > calls/5 {
			t.Errorf("%d calls took %d reads", calls, reads.Load())
		}
	})
}
