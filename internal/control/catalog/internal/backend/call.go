// Package backend makes the catalog's calls to etcd and PD, each with a time limit, and names its keys in etcd.
package backend

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/fail"
)

// Timeout bounds one call to etcd or the placement server, whose clients
// would otherwise wait for a connection for ever.
const Timeout = 5 * time.Second

// Call makes one bounded call to server, and gives a failure its gRPC code.
func Call[T any](ctx context.Context, server string, do func(context.Context) (T, error)) (T, error) {
	bounded, cancel := context.WithTimeout(ctx, Timeout)
	defer cancel()
	result, err := do(bounded)
	if err != nil {
		return result, Unreachable(ctx, server, err)
	}
	return result, nil
}

// Unreachable is the gRPC error for a call to server that failed with err.
func Unreachable(ctx context.Context, server string, err error) error {
	code := codes.Unavailable
	if ctx.Err() != nil {
		code = status.FromContextError(ctx.Err()).Code()
	}
	return status.Errorf(code, "%s did not answer: %v", server, err)
}

// MaxConflicts is how many a caller takes in a row.
const MaxConflicts = 100

// Retry calls try again while it returns ErrConflict. The pause is random, and is measured in tries: it doubles up to
// 32 times as long as the last one took. So rivals spread out, and ask less of etcd the slower it is.
func Retry[T any](ctx context.Context, try func() (T, error)) (none T, _ error) {
	for conflicts := range MaxConflicts {
		began := time.Now()
		if result, err := try(); !errors.Is(err, fail.ErrConflict) {
			return result, err
		}
		if !wait.Sleep(ctx, rand.N(1+min(time.Since(began)<<min(conflicts, 5), Timeout))) {
			return none, status.FromContextError(ctx.Err()).Err()
		}
	}
	return none, fail.ErrContended
}

const concurrency = 16

// ForEach calls do on a few items at a time, and starts no more after an error.
// Calls under way are left to finish, so that their outcome is known.
func ForEach[T any](ctx context.Context, items []T, do func(context.Context, T) error) error {
	group, failed := errgroup.WithContext(ctx)
	if group.SetLimit(concurrency); IsStepped(ctx) {
		group.SetLimit(1)
	}
	for _, item := range items {
		group.Go(func() error {
			if failed.Err() != nil {
				return status.FromContextError(failed.Err()).Err()
			}
			return do(ctx, item)
		})
	}
	return group.Wait()
}

type steppedKey struct{}

// Stepped has the catalog do one thing at a time under the result, and wait for no clock.
func Stepped(ctx context.Context) context.Context { return context.WithValue(ctx, steppedKey{}, true) }

// IsStepped reports whether ctx comes from Stepped.
func IsStepped(ctx context.Context) bool { return ctx.Value(steppedKey{}) != nil }
