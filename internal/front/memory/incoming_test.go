package memory

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding/gzip"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// UpdateSubscription answers with the name that it was sent.
func (service) UpdateSubscription(_ context.Context, request *fairfeedv1.UpdateSubscriptionRequest) (*fairfeedv1.Subscription, error) {
	return &fairfeedv1.Subscription{Spec: &fairfeedv1.SubscriptionSpec{Name: request.Name}}, nil
}

func TestRequestsOfAnySizeArriveWhole(t *testing.T) {
	guard, dial := start(t, heapBytes)
	client, random := dial(), rand.New(rand.NewPCG(1, 2))
	for _, compressor := range []string{"", gzip.Name} {
		for _, size := range []int{0, 1, windowBytes - 5, windowBytes - 4, windowBytes - 3, 2*windowBytes - 4, 3 << 20} {
			name := make([]byte, size)
			for i := range name {
				name[i] = 'a' + byte(random.IntN(26))
			}
			reply, err := client.UpdateSubscription(t.Context(), &fairfeedv1.UpdateSubscriptionRequest{Name: string(name)}, grpc.UseCompressor(compressor))
			if err != nil || reply.Spec.Name != string(name) {
				t.Errorf("%d bytes in %q came back as %d: %v", size, compressor, len(reply.GetSpec().GetName()), err)
			}
		}
		tooLarge := &fairfeedv1.UpdateSubscriptionRequest{Name: strings.Repeat("a", int(guard.MaxRequestBytes()))}
		_, err := client.UpdateSubscription(t.Context(), tooLarge, grpc.UseCompressor(compressor))
		if status.Code(err) != codes.ResourceExhausted || !strings.Contains(err.Error(), "--memory-limit") {
			t.Errorf("one that is too large in %q got: %v", compressor, err)
		}
	}
	if used := guard.uploads.Used(); used != 0 {
		t.Errorf("%d bytes of the budget are lost", used)
	}
}

func TestOneCallersUploadsLeaveRoomForAnothers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guard, conn, _ := newQueueingStream(t.Context(), 0)
		newUpload := func(from *caller) *upload {
			return &upload{ctx: t.Context(), conn: conn, caller: from, limit: guard.MaxRequestBytes()}
		}
		greedy := new(caller)
		if err := newUpload(greedy).reserve(guard.MaxRequestBytes()); err != nil {
			t.Fatal(err)
		}
		unread := iotest.ErrReader(errors.New("it was read with no room for it"))
		if _, err := newUpload(greedy).read(unread, 1<<20); status.Code(err) != codes.Unavailable {
			t.Errorf("its second upload got: %v", err)
		}
		if _, err := newUpload(new(caller)).read(bytes.NewReader(make([]byte, 1<<20)), 1<<20); err != nil {
			t.Errorf("another's got: %v", err)
		}
	})
}

func TestAnUploadThatStopsIsEnded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		guard, _, _ := newQueueingStream(t.Context(), 0)
		near, _ := net.Pipe()
		u := upload{ctx: t.Context(), conn: guard.enrol(near), caller: new(caller), limit: guard.MaxRequestBytes()}
		if _, err := u.read(near, 1<<20); !errors.Is(err, io.ErrClosedPipe) {
			t.Errorf("got %v", err)
		}
	})
}
