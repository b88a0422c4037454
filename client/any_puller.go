package client

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/peers"
	"github.com/fairfeed/fairfeed/internal/base/protocol"
)

// anyPuller sends calls to one puller until it fails, and then to the next.
type anyPuller struct {
	pool  *peers.Pool
	seeds []string

	mu     sync.Mutex
	layout *pullerv1.Layout
	// all is the seeds, and then the layout's other pullers.
	all     []string
	current int
}

func newAnyPuller(pool *peers.Pool, seeds []string) *anyPuller {
	seeds = slices.Clone(seeds)
	return &anyPuller{pool: pool, seeds: seeds, all: seeds, layout: new(pullerv1.Layout)}
}

func (a *anyPuller) pick() (address string, known int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.all[a.current%len(a.all)], len(a.all)
}

// failed moves on from address, unless another call already has.
func (a *anyPuller) failed(address string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.all[a.current%len(a.all)] == address {
		a.current++
	}
}

func (a *anyPuller) latestLayout() *pullerv1.Layout {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.layout
}

// learn keeps the layout that was heard last, even an earlier one: versions begin again with a new etcd.
// It returns the copy that the client's streams share.
func (a *anyPuller) learn(layout *pullerv1.Layout) *pullerv1.Layout {
	a.mu.Lock()
	defer a.mu.Unlock()
	if proto.Equal(layout, a.layout) {
		return a.layout
	}
	a.layout, a.all = layout, slices.Clone(a.seeds)
	for _, slice := range layout.Slices {
		for _, address := range slice.Pullers {
			if !slices.Contains(a.all, address) {
				a.all = append(a.all, address)
			}
		}
	}
	return layout
}

// try calls each puller at most once, until one is available and not of an earlier release.
func (a *anyPuller) try(call func(grpc.ClientConnInterface) error) error {
	var unavailable error
	for tries := 1; ; tries++ {
		address, known := a.pick()
		err := call(a.pool.Conn(address))
		switch code := status.Code(err); {
		case code == codes.DeadlineExceeded:
			a.failed(address)
			return err
		case code == codes.Unavailable:
			unavailable = err
		case !protocol.IsTooOld(err):
			return err
		}
		a.failed(address)
		if tries >= known {
			return cmp.Or(unavailable, err) // One that is away may be coming back upgraded.
		}
	}
}

func (a *anyPuller) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	return sendAtCurrentEpoch(request, func(request any) error {
		return a.try(func(conn grpc.ClientConnInterface) error { return conn.Invoke(ctx, method, request, reply, options...) })
	})
}

func (a *anyPuller) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, options ...grpc.CallOption) (stream grpc.ClientStream, err error) {
	err = a.try(func(conn grpc.ClientConnInterface) error {
		stream, err = conn.NewStream(ctx, desc, method, options...)
		return err
	})
	return stream, err
}
