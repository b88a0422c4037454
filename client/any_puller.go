package client

import (
	"context"
	"slices"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/peers"
)

// anyPuller sends calls to one puller until it fails, and then to the next.
type anyPuller struct {
	pool  *peers.Pool
	seeds []string

	mu sync.Mutex
	// learned is the pullers of the latest layout that are not seeds.
	learned []string
	version uint64
	current int
}

func (a *anyPuller) pick() (address string, known int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	all := slices.Concat(a.seeds, a.learned)
	return all[a.current%len(all)], len(all)
}

// failed moves on from address, unless another call already has.
func (a *anyPuller) failed(address string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if all := slices.Concat(a.seeds, a.learned); all[a.current%len(all)] == address {
		a.current++
	}
}

// learn reports whether layout is the newest so far.
func (a *anyPuller) learn(layout *pullerv1.Layout) bool {
	var learned []string
	for _, slice := range layout.GetSlices() {
		learned = append(learned, slice.Pullers...)
	}
	slices.Sort(learned)
	a.mu.Lock()
	defer a.mu.Unlock()
	if layout.Version <= a.version {
		return false
	}
	a.version = layout.Version
	a.learned = slices.DeleteFunc(slices.Compact(learned), func(address string) bool { return slices.Contains(a.seeds, address) })
	return true
}

// try calls each puller at most once, until one is available.
func (a *anyPuller) try(call func(grpc.ClientConnInterface) error) error {
	for tries := 1; ; tries++ {
		address, known := a.pick()
		err := call(a.pool.Conn(address))
		code := status.Code(err)
		if code == codes.Unavailable || code == codes.DeadlineExceeded {
			a.failed(address)
		}
		if code != codes.Unavailable || tries >= known {
			return err
		}
	}
}

func (a *anyPuller) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	return a.try(func(conn grpc.ClientConnInterface) error { return conn.Invoke(ctx, method, request, reply, options...) })
}

func (a *anyPuller) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, options ...grpc.CallOption) (stream grpc.ClientStream, err error) {
	err = a.try(func(conn grpc.ClientConnInterface) error {
		stream, err = conn.NewStream(ctx, desc, method, options...)
		return err
	})
	return stream, err
}
