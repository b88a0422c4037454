// Package poll reads a shard's changes without keeping a registration. That is for the shards with unfed keys,
// of which a registration is told nothing, and for their neighbours, whose registrations a write to those ends.
//
// journal/r-keys.md has the reasons.
package poll

import (
	"context"
	"slices"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/capture/assembly"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// heldAfter is the age at which a transaction no longer keeps other keys' changes waiting for the next poll.
const heldAfter = 500 * time.Millisecond

// Store is the part of tikv.Store that a poll uses.
type Store interface {
	Resolve(ctx context.Context, route tikv.Route, floor, ts uint64) (uint64, error)
	ResolveSettled(ctx context.Context, route tikv.Route, floor, ts uint64) (uint64, error)
	ScanLocks(ctx context.Context, route tikv.Route, ts uint64) (locks []*tikv.Lock, rest keys.Range, _ error)
	Unchanged(ctx context.Context, route tikv.Route, from, to uint64) bool
	History(ctx context.Context, request tikv.HistoryRequest, visit func(*tikv.Row) bool) error
}

// Request asks a shard to resolve up to Goal, and for its changes above From and as far as that got.
type Request struct {
	Route      tikv.Route
	From, Goal uint64
	// Settled says that the shard's node has already resolved Goal for one of its feeds.
	Settled bool
	// Idle says that the shard has probably not been written, so that it is worth trying to do without a catch-up.
	Idle bool
	// The node has ResolveTimeout to resolve, and may then be quiet for Patience at a time.
	ResolveTimeout, Patience time.Duration
	Memory                   *budget.Bytes
}

// Result is all changes above From and at or below To, in no order. The caller must check the GC safepoint afterwards.
type Result struct {
	// To is how far the shard is resolved. A transaction may hold it below From.
	To uint64
	// If Locks hold To back, Rows also has each key's changes so far up to the goal.
	Rows  []tikv.Row
	Locks []*tikv.Lock
	// CaughtUp says that the poll took a catch-up, which is what costs the node most.
	CaughtUp bool
	// Overflowed says that Rows lacks some, for want of memory.
	Overflowed bool
	// Bytes is what the caller must give back to Memory, even after an error.
	Bytes int64
}

// Read is one poll. The caller holds a scan slot.
func Read(ctx context.Context, store Store, r Request) (result Result, err error) {
	if r.Goal <= r.From {
		return Result{}, nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(r.ResolveTimeout, cancel)
	defer silence.Stop()
	resolve := store.Resolve
	if r.Settled {
		resolve = store.ResolveSettled
	}
	if result.To, err = resolve(ctx, r.Route, 0, r.Goal); err != nil {
		return result, err
	}
	readTo := result.To
	if tso.Sub(r.Goal, result.To) >= heldAfter {
		// After this scan only its locks can still commit at or below the goal, and each as its key's latest change.
		if locks, _, err := store.ScanLocks(ctx, r.Route, r.Goal); err == nil {
			result.Locks, readTo = locks, r.Goal
		}
	}
	if readTo <= r.From || r.Idle && store.Unchanged(ctx, r.Route, r.From, readTo) {
		return result, nil
	}
	result.CaughtUp = true
	heard := func() { silence.Reset(r.Patience) }
	heard()
	history := tikv.HistoryRequest{Route: r.Route, Span: r.Route.Range, From: r.From, To: readTo, Heard: heard}
	err = store.History(ctx, history, func(row *tikv.Row) bool {
		bytes := assembly.RowBytes(row)
		result.Overflowed = !r.Memory.TryTake(bytes)
		if !result.Overflowed {
			clone, _ := row.CloneInto(nil)
			result.Rows, result.Bytes = append(result.Rows, clone), result.Bytes+bytes
		}
		return !result.Overflowed
	})
	if result.Overflowed { // A gap covers what is resolved. Of the rest, a key may lack its earlier changes.
		result.Rows = slices.DeleteFunc(result.Rows, func(row tikv.Row) bool { return row.CommitTS > result.To })
	}
	return result, err
}
