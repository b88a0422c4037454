// Package poll reads a shard's changes without keeping a registration. That is for the shards with unfed keys,
// of which a registration is told nothing, and for their neighbours, whose registrations a write to those ends.
//
// journal/r-keys.md has the reasons.
package poll

import (
	"cmp"
	"context"
	"fmt"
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
	Resolve(ctx context.Context, route tikv.Route, floor, ts uint64, heard func()) (uint64, error)
	ResolveSettled(ctx context.Context, route tikv.Route, floor, ts uint64, heard func()) (uint64, error)
	ScanLocks(ctx context.Context, route tikv.Route, ts uint64) (locks []*tikv.Lock, rest keys.Range, _ error)
	Unchanged(ctx context.Context, route tikv.Route, from, to uint64) bool
	History(ctx context.Context, request tikv.HistoryRequest, visit func(*tikv.Row) bool) error
}

// Request asks a shard to resolve up to Goal, and for its changes above From and as far as that got.
type Request struct {
	Route      tikv.Route
	From, Goal uint64
	// Ahead is from the shard's last poll.
	Ahead Ahead
	// Settled says that the shard's node has already resolved Goal for one of its feeds.
	Settled bool
	// Idle says that the shard has probably not been written, so that it is worth trying to do without a catch-up.
	Idle bool
	// The node has ResolveTimeout for each page of locks, and may then be quiet for Patience at a time.
	ResolveTimeout, Patience time.Duration
	Memory                   *budget.Bytes
	Parallel                 *tikv.Parallel
}

// Result is the changes above From and at or below To that no earlier poll has brought, and perhaps some that one has.
// They are in no order. The caller must check the GC safepoint afterwards.
type Result struct {
	// To is how far the shard is resolved. A transaction may hold it below From.
	To uint64
	// If Locks hold To back, Rows also has each key's changes so far up to Ahead.To.
	Rows  []tikv.Row
	Locks Locks
	Ahead Ahead
	// CaughtUp says that the poll took a catch-up, which is what costs the node most.
	CaughtUp bool
	// GapTS, if not 0, says that Rows lacks some at or below it, for want of memory. No later poll brings those.
	GapTS uint64
	// Bytes is what the caller must give back to Memory, even after an error.
	Bytes int64
}

// Read is one poll. The caller holds a scan slot.
func Read(ctx context.Context, store Store, r Request) (result Result, err error) {
	if r.Ahead.span == r.Route.Range {
		result.Ahead = r.Ahead
	}
	if r.Goal <= r.From {
		return result, nil
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer func() {
		if err != nil {
			err = cmp.Or(context.Cause(ctx), err)
		}
		cancel(nil)
	}()
	silence := time.AfterFunc(r.ResolveTimeout, func() { cancel(fmt.Errorf("node %d does not answer a poll", r.Route.Node)) })
	defer silence.Stop()
	scanned := func() { silence.Reset(r.ResolveTimeout) }
	resolve := store.Resolve
	if r.Settled {
		resolve = store.ResolveSettled
	}
	if result.To, err = resolve(ctx, r.Route, 0, r.Goal, scanned); err != nil {
		return result, err
	}
	readTo := result.To
	if tso.Sub(r.Goal, result.To) >= heldAfter {
		// After this scan only its locks can still commit at or below the goal, and each as its key's latest change.
		if locks, err := countLocks(ctx, store, r.Route, r.Goal, scanned); err == nil {
			result.Locks, readTo = locks, r.Goal
		} else if ctx.Err() != nil { // so that the next poll gets longer
			return result, err
		}
	}
	owed := result.Ahead.owed(r.From, result.Locks)
	if readTo > owed.from && (!r.Idle || !store.Unchanged(ctx, r.Route, owed.from, readTo)) {
		result.CaughtUp = true
		heard := func() { silence.Reset(r.Patience) }
		heard()
		history := tikv.HistoryRequest{Route: r.Route, Span: r.Route.Range, From: owed.from, To: readTo, Heard: heard, Parallel: r.Parallel}
		err = store.History(ctx, history, func(row *tikv.Row) bool {
			if owed.includes(row) {
				readTo = result.keep(row, r.Memory, max(result.To, owed.from), readTo)
			}
			return result.GapTS == 0
		})
	}
	if result.Locks == nil || result.GapTS != 0 {
		return result, err
	}
	if readTo < r.Goal && (len(result.Rows) == 0 || readTo < result.Ahead.To) { // The next poll would get no further.
		result.GapTS, readTo = r.Goal, r.Goal
	}
	if readTo >= result.Ahead.To {
		result.Ahead = Ahead{readTo, r.Route.Range, result.Locks}
	}
	return result, err
}

// keep adds row if it is at or below upTo. To make room it gives up the latest changes, which a later poll
// will bring: the earliest commit last, and none at or below floor. It returns how far Rows is then complete.
func (r *Result) keep(row *tikv.Row, memory *budget.Bytes, floor, upTo uint64) uint64 {
	for bytes := assembly.RowBytes(row); row.CommitTS <= upTo; {
		if memory.TryTake(bytes) {
			clone, _ := row.CloneInto(nil)
			r.Rows, r.Bytes = append(r.Rows, clone), r.Bytes+bytes
			break
		}
		if upTo <= floor {
			r.GapTS = floor
			break
		}
		earliest := row.CommitTS
		for i := range r.Rows {
			earliest = min(earliest, r.Rows[i].CommitTS)
		}
		if earliest = max(earliest, floor); upTo > earliest {
			upTo = earliest + (upTo-earliest)/2
		} else {
			upTo--
		}
		r.Rows = slices.DeleteFunc(r.Rows, func(row tikv.Row) bool {
			if row.CommitTS > upTo {
				memory.Add(-assembly.RowBytes(&row))
				r.Bytes -= assembly.RowBytes(&row)
			}
			return row.CommitTS > upTo
		})
	}
	return upTo
}
