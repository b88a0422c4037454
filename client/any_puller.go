package client

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/peers"
	"github.com/fairfeed/fairfeed/internal/base/protocol"
	"github.com/fairfeed/fairfeed/internal/merge"
)

// A caller that hangs up after hangUpAfter has given up on the puller, as one does that has no deadline to send.
const hangUpAfter = time.Second

// A puller that has not been heard for heardFor gets a call only if it answers a ping within pingLimit, or no other does.
// A frozen one would take the call's whole time limit, and those grow with each that runs out.
const heardFor, pingLimit = 3 * time.Second, 500 * time.Millisecond

// anyPuller sends calls to one puller until it fails, and then to the next.
type anyPuller struct {
	pool *peers.Pool
	*roster
}

// roster is the pullers that are known, and the one to ask.
type roster struct {
	seeds []string
	zone  string
	pin   protocol.Pin

	mu     sync.Mutex
	layout *pullerv1.Layout
	// all is the seeds, and then the layout's other pullers.
	all []string
	// near is those in its zone.
	near    []string
	current int
}

func newRoster(seeds []string) *roster {
	seeds = slices.Clone(seeds)
	return &roster{seeds: seeds, all: seeds, layout: new(pullerv1.Layout)}
}

func (r *roster) pick() (address string, known int) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.all[r.current%len(r.all)], len(r.all)
}

// after returns the puller that follows address.
func (r *roster) after(address string) string {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.all[(slices.Index(r.all, address)+1)%len(r.all)]
}

// failed moves on from address, unless another call already has.
func (r *roster) failed(address string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.all[r.current%len(r.all)] == address {
		r.current++
	}
}

func (r *roster) latestLayout() *pullerv1.Layout {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.layout
}

// learn keeps the layout that was heard last, even an earlier one: versions begin again with a new etcd.
// It returns the copy that the client's streams share.
func (r *roster) learn(layout *pullerv1.Layout) *pullerv1.Layout {
	r.mu.Lock()
	defer r.mu.Unlock()
	if proto.Equal(layout, r.layout) {
		return r.layout
	}
	if r.all, r.near = slices.Clone(r.seeds), merge.PullersIn(layout, r.zone); layout.Version != 0 { // or it has only addresses
		r.layout = layout
	}
	for _, slice := range layout.Slices {
		for _, address := range slice.Pullers {
			if !slices.Contains(r.all, address) {
				r.all = append(r.all, address)
			}
		}
	}
	return layout
}

// skipSilent moves on to a puller that shows signs of life, if there is one.
func (a *anyPuller) skipSilent(ctx context.Context) {
	heard := func(address string) bool { return a.pool.HeardWithin(address, heardFor) }
	// A late answer from one that was skipped says that they are far away, and not frozen.
	for skipped := []string(nil); !slices.ContainsFunc(skipped, heard); {
		address, known := a.pick()
		if known == 1 || len(skipped) >= known || heard(address) || a.pool.Ping(ctx, address, pingLimit) {
			return
		}
		a.failed(address)
		skipped = append(skipped, address)
	}
}

// turnToOwnZone moves on to a puller in the client's zone, if one answers.
func (a *anyPuller) turnToOwnZone(ctx context.Context) {
	a.mu.Lock()
	near := slices.Clone(a.near)
	a.mu.Unlock()
	if address, _ := a.pick(); len(near) == 0 || slices.Contains(near, address) {
		return
	}
	if address := near[rand.IntN(len(near))]; a.pool.Ping(ctx, address, pingLimit) {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.current = max(slices.Index(a.all, address), 0)
	}
}

// try is tryEach, and goes on with the cluster's successor if only that is left.
func (a *anyPuller) try(call func(grpc.ClientConnInterface) error) error {
	var failures []error
	err := a.tryEach(func(conn grpc.ClientConnInterface) error {
		failures = append(failures, call(conn))
		return failures[len(failures)-1]
	})
	if status.Code(err) == codes.Unavailable && slices.ContainsFunc(failures, a.pin.FollowSuccessor) {
		return a.tryEach(call)
	}
	return err
}

// tryEach calls each puller at most once, until one is available and not of an earlier release.
func (a *anyPuller) tryEach(call func(grpc.ClientConnInterface) error) error {
	var unavailable error
	for tries := 1; ; tries++ {
		address, known := a.pick()
		began := time.Now()
		err := call(a.pool.Conn(address))
		switch code := status.Code(err); {
		case code == codes.DeadlineExceeded, code == codes.Canceled && time.Since(began) > hangUpAfter:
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
	a.skipSilent(ctx)
	return sendConditionally(request, func(request any) error {
		return a.try(func(conn grpc.ClientConnInterface) error { return conn.Invoke(ctx, method, request, reply, options...) })
	})
}

func (a *anyPuller) NewStream(ctx context.Context, desc *grpc.StreamDesc, method string, options ...grpc.CallOption) (stream grpc.ClientStream, err error) {
	a.skipSilent(ctx)
	err = a.try(func(conn grpc.ClientConnInterface) error {
		stream, err = conn.NewStream(ctx, desc, method, options...)
		return err
	})
	return stream, err
}
