package tikv

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/pingcap/kvproto/pkg/pdpb"
	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"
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

// The messages are spelled out in bytes, by the field numbers of PD's own definitions.
func TestAPlacementServerThatHasGetGCStateIsNotAskedTheOldWay(t *testing.T) {
	for answer, want := range map[string]uint64{
		"\x0a\x02\x08\x07\x12\x04\x18\x6e\x20\x64": 110, // txn_safe_point 110, gc_safe_point 100
		"\x0a\x02\x08\x07\x12\x02\x20\x64":         100,
		"\x0a\x06\x08\x07\x12\x02\x08\x01":         0, // an error in the header
	} {
		store := connect(t, &fakeStore{
			safepoint: &pdpb.GetGCSafePointResponse{Header: fakeHeader, SafePoint: 5},
			unknown: func(_ any, stream grpc.ServerStream) error {
				var request, response emptypb.Empty
				method, _ := grpc.MethodFromServerStream(stream)
				err := stream.RecvMsg(&request)
				if got := string(request.ProtoReflect().GetUnknown()); method != "/pdpb.PD/GetGCState" || got != "\x0a\x02\x08\x07\x18\x01" {
					return status.Errorf(codes.Unimplemented, "%s, with %q", method, got)
				}
				response.ProtoReflect().SetUnknown([]byte(answer))
				return errors.Join(err, stream.SendMsg(&response))
			},
		})
		if got, err := store.Safepoint(t.Context()); got != want || (err != nil) != (want == 0) {
			t.Errorf("%q was read as %d, with error %v", answer, got, err)
		}
	}
}

// fakeEtcd is the placement server's etcd.
type fakeEtcd struct {
	etcdserverpb.UnimplementedKVServer
	values map[string]string
}

func (f *fakeEtcd) Range(_ context.Context, r *etcdserverpb.RangeRequest) (*etcdserverpb.RangeResponse, error) {
	response := new(etcdserverpb.RangeResponse)
	if value, found := f.values[string(r.Key)]; found {
		response.Kvs = []*mvccpb.KeyValue{{Key: r.Key, Value: []byte(value)}}
	}
	return response, nil
}

func TestSafepointCountsFromWhenTiDBAnnouncesIt(t *testing.T) {
	for announced, want := range map[string]uint64{"90": 100, "120": 120} {
		store := connect(t, &fakeStore{
			safepoint: &pdpb.GetGCSafePointResponse{Header: fakeHeader, SafePoint: 100},
			etcd:      fakeEtcd{values: map[string]string{"/tidb/store/gcworker/saved_safe_point": announced}},
		})
		if got, err := store.Safepoint(t.Context()); got != want || err != nil {
			t.Errorf("with %s announced, got %d and error %v", announced, got, err)
		}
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

func TestAReadOfTheSafepointWaitsOnlyAsLongAsAllItsCallersCan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reads := 0
		r := safepointReader{read: func() (uint64, error) { reads++; return 0, nil }}
		<-r.join(0).done
		for _, c := range []struct{ first, second, want time.Duration }{{time.Second, time.Hour, time.Second}, {time.Hour, time.Second, time.Second}, {time.Hour, 0, safepointSpacing}} {
			began, before := time.Now(), reads
			first, second := r.join(c.first), r.join(c.second)
			<-first.done
			<-second.done
			if took := time.Since(began); took != c.want || reads != before+1 {
				t.Errorf("%+v took %s, and %d reads", c, took, reads-before)
			}
		}
	})
}

func TestSafepointIsNoLowerThanItWasRaisedTo(t *testing.T) {
	store := connect(t, &fakeStore{safepoint: &pdpb.GetGCSafePointResponse{Header: fakeHeader, SafePoint: 100}})
	for _, step := range []struct{ raised, want uint64 }{{90, 100}, {120, 120}, {0, 120}} {
		store.RaiseSafepoint(step.raised)
		if got, err := store.Safepoint(t.Context()); got != step.want || err != nil {
			t.Errorf("after a raise to %d, got %d and error %v", step.raised, got, err)
		}
	}
}
