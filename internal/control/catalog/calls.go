package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/control/gchold"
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

// boundedEtcd is a client whose calls have a time limit, and whose errors have gRPC codes.
type boundedEtcd struct {
	Client *clientv3.Client
	// Name is what errors call it.
	Name string
	term atomic.Uint64
}

// Term returns that of etcd's leader in its last answer to a transaction.
func (e *boundedEtcd) Term() uint64 { return e.term.Load() }

func (e *boundedEtcd) Get(ctx context.Context, key string, opts ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	return call(ctx, e.Name, func(ctx context.Context) (*clientv3.GetResponse, error) { return e.Client.Get(ctx, key, opts...) })
}

// Txn runs ops if every condition holds. After an error, they may or may not have run.
func (e *boundedEtcd) Txn(ctx context.Context, when []clientv3.Cmp, ops ...clientv3.Op) (*clientv3.TxnResponse, error) {
	resp, err := call(ctx, e.Name, func(ctx context.Context) (*clientv3.TxnResponse, error) {
		return e.Client.Txn(ctx).If(when...).Then(ops...).Commit()
	})
	if err == nil {
		e.term.Store(resp.Header.RaftTerm)
	}
	return resp, err
}

// Commit is Txn for a write. It returns the new revision, or ErrConflict if a condition has failed.
func (e *boundedEtcd) Commit(ctx context.Context, when []clientv3.Cmp, ops ...clientv3.Op) (int64, error) {
	resp, err := e.Txn(ctx, when, ops...)
	if err != nil || !resp.Succeeded {
		return 0, cmp.Or(err, ErrConflict)
	}
	return resp.Header.Revision, nil
}

func (e *boundedEtcd) Grant(ctx context.Context, ttl time.Duration) (clientv3.LeaseID, error) {
	granted, err := call(ctx, e.Name, func(ctx context.Context) (*clientv3.LeaseGrantResponse, error) {
		return e.Client.Grant(ctx, int64(ttl.Seconds()))
	})
	if err != nil {
		return 0, err
	}
	return granted.ID, nil
}

// ErrConflict says that another write came first, and that nothing was done.
var ErrConflict = unavailable("the subscription was changed meanwhile; try again")

// ErrContended says that other writes came first so often that the caller has given up.
var ErrContended = unavailable("other writes to etcd kept coming first; try again")

// MaxConflicts is how many a caller takes in a row.
const MaxConflicts = 100

// Retry calls try again while it returns ErrConflict. The pause is random, and is measured in tries: it doubles up to
// 32 times as long as the last one took. So rivals spread out, and ask less of etcd the slower it is.
func Retry[T any](ctx context.Context, try func() (T, error)) (none T, _ error) {
	for conflicts := range MaxConflicts {
		began := time.Now()
		if result, err := try(); !errors.Is(err, ErrConflict) {
			return result, err
		}
		if !wait.Sleep(ctx, rand.N(1+min(time.Since(began)<<min(conflicts, 5), callTimeout))) {
			return none, status.FromContextError(ctx.Err()).Err()
		}
	}
	return none, ErrContended
}

// commitAndApply commits the write that u describes.
func (c *Catalog) commitAndApply(ctx context.Context, u update, when []clientv3.Cmp, ops ...clientv3.Op) (err error) {
	if u.revision, err = c.etcd.Commit(ctx, when, ops...); err == nil {
		c.apply(u)
	}
	return err
}

func unlessConflict(err error) error {
	if errors.Is(err, ErrConflict) {
		return nil
	}
	return err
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

// PD is the placement server, with calls that are bounded as those to etcd are.
type PD struct {
	Store  Store
	Holds  *gchold.Holds
	logger *slog.Logger
	// LastSafepoint is from the last call of Safepoint.
	LastSafepoint atomic.Uint64
}

// NewPD keeps the history of a position for holdTTL after it last advanced.
func NewPD(store Store, holdTTL time.Duration, logger *slog.Logger) *PD {
	pd := &PD{Store: store, logger: logger}
	pd.Holds = gchold.New(pd, holdTTL)
	return pd
}

func (p *PD) Now(ctx context.Context) (uint64, error) { return call(ctx, Placement, p.Store.Now) }

func (p *PD) Safepoint(ctx context.Context) (uint64, error) {
	ts, err := call(ctx, Placement, p.Store.Safepoint)
	if err == nil {
		p.LastSafepoint.Store(ts)
	}
	return ts, err
}

func (p *PD) Hold(ctx context.Context, id string, ts uint64, ttl time.Duration) (uint64, error) {
	return call(ctx, Placement, func(ctx context.Context) (uint64, error) { return p.Store.Hold(ctx, id, ts, ttl) })
}

// TryRelease releases a hold that will be swept anyway.
func (p *PD) TryRelease(ctx context.Context, id uint64) {
	if err := p.Holds.Release(ctx, id); err != nil {
		p.logger.Warn("cannot release a GC hold yet", "hold", gchold.Name(id), "error", err)
	}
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
