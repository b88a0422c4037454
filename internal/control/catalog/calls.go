package catalog

import (
	"context"
	"fmt"
	"slices"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/model/position"
)

type steppedKey struct{}

// Stepped is for a model, whose histories must repeat. Under the result a catalog does one thing at a time, and waits for no
// clock. Run then only stores acknowledgements, and leaves Sync, Heartbeat and Err to its caller.
func Stepped(ctx context.Context) context.Context { return context.WithValue(ctx, steppedKey{}, true) }

func isStepped(ctx context.Context) bool { return ctx.Value(steppedKey{}) != nil }

// call makes one bounded call to server, and gives a failure its gRPC code.
func call[T any](ctx context.Context, server string, do func(context.Context) (T, error)) (T, error) {
	bounded, cancel := context.WithTimeout(ctx, callTimeout)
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

func (c *Catalog) get(ctx context.Context, key string, opts ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	return call(ctx, "etcd", func(ctx context.Context) (*clientv3.GetResponse, error) {
		return c.etcd.Get(ctx, key, opts...)
	})
}

// commit runs ops if every condition holds. After an error, they may or may not have run.
func (c *Catalog) commit(ctx context.Context, when []clientv3.Cmp, ops ...clientv3.Op) (*clientv3.TxnResponse, error) {
	resp, err := call(ctx, "etcd", func(ctx context.Context) (*clientv3.TxnResponse, error) {
		return c.etcd.Txn(ctx).If(when...).Then(ops...).Commit()
	})
	if err == nil {
		c.term.Store(resp.Header.RaftTerm)
	}
	return resp, err
}

// commitAndApply is commit for the write that u describes. It reports whether the conditions held.
func (c *Catalog) commitAndApply(ctx context.Context, u update, when []clientv3.Cmp, ops ...clientv3.Op) (bool, error) {
	resp, err := c.commit(ctx, when, ops...)
	if err != nil || !resp.Succeeded {
		return false, err
	}
	u.revision = resp.Header.Revision
	c.apply(u)
	return true, nil
}

func each[From, To any](items []From, convert func(From) To) []To {
	converted := slices.Grow([]To(nil), len(items))
	for _, item := range items {
		converted = append(converted, convert(item))
	}
	return converted
}

func conditions(all ...clientv3.Cmp) []clientv3.Cmp { return all }

// revisionIs holds if key was last written at revision, or is absent and revision is 0.
func revisionIs(key string, revision int64) clientv3.Cmp {
	return clientv3.Compare(clientv3.ModRevision(key), "=", revision)
}

// Placement names the placement server in errors.
const Placement = "the store's placement server"

// Now returns a fresh timestamp from the placement server.
func (c *Catalog) Now(ctx context.Context) (uint64, error) {
	return call(ctx, Placement, c.store.Now)
}

func (c *Catalog) safepoint(ctx context.Context) (uint64, error) {
	ts, err := call(ctx, Placement, c.store.Safepoint)
	if err == nil {
		c.lastSafepoint.Store(ts)
	}
	return ts, err
}

func invalid(format string, args ...any) error {
	return status.Errorf(codes.InvalidArgument, format, args...)
}

func refused(format string, args ...any) error {
	return status.Errorf(codes.FailedPrecondition, format, args...)
}

func unavailable(format string, args ...any) error {
	return status.Errorf(codes.Unavailable, format, args...)
}

func aborted(format string, args ...any) error {
	return status.Errorf(codes.Aborted, format, args...)
}

func exhausted(format string, args ...any) error {
	return status.Errorf(codes.ResourceExhausted, format, args...)
}

func overLimit(what string, count, limit int) error {
	return exhausted("%d %s is over the limit of %d", count, what, limit)
}

func notFound(name string) error { return position.NotFound(name) }

func unlessDeleted(err error) error {
	if status.Code(err) == codes.NotFound {
		return nil
	}
	return err
}

// about says which subscription err concerns, and keeps its code.
func about(name string, err error) error {
	if err == nil {
		return nil
	}
	s := status.Convert(err)
	return status.Error(s.Code(), fmt.Sprintf("subscription %.140q: %s", name, s.Message()))
}
