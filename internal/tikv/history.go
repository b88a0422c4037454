package tikv

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// maxInterruptions is how many catch-ups of a fragile shard writes may end before its versions are read as they are stored.
const maxInterruptions = 3

// MaxHistoryMessageBytes is the most that a read of history holds of one event, but for its last row.
const MaxHistoryMessageBytes = keptRowBytes

// ErrMessageTooLarge ends a read of history that has met an event over its limit.
var ErrMessageTooLarge = errors.New("a message is larger than the memory set aside for it")

// HistoryRequest asks for the changes committed in Span above From and at or
// below To. The store must already have resolved the span up to To.
type HistoryRequest struct {
	Route    Route
	Span     keys.Range
	From, To uint64
	// Long says that the read is of one key's history, which is of no use until it is whole. It gets a wider window.
	Long bool
	// Anchored first registers one key of the shard, for as long as the read lasts. It is for a read that may stop early, unless the
	// shard is registered anyway: a node ends all of a shard's registrations, for every client, if the first is withdrawn during its catch-up.
	Anchored bool
	// Heard is called for each message, as a sign of life.
	Heard func()
	// Messages, if set, bounds what a read that is not Long receives.
	Messages *MessageLimit
	// Run and Parallel may be nil.
	Run      *HistoryRun
	Parallel *Parallel

	// pageEnded, if set, is given the last key of each full page of stored versions.
	pageEnded func(key []byte)
}

// MessageLimit refuses an event of over MaxBytes before it is read, unless that is MaxHistoryMessageBytes.
// A node cuts a catch-up into events of 32 KiB or one row.
type MessageLimit struct {
	MaxBytes int
	// LargestBytes is raised by each event, also by one that is refused.
	LargestBytes int
}

// HistoryRun is reads of one node that follow each other at once, under one context. They share
// a stream, and the writes that end their registrations. The zero value is ready.
type HistoryRun struct {
	stream *historyStream
	// detach keeps the context's end from ending the stream, and reports whether it was in time.
	detach func() bool
}

// Close must follow the last read.
func (r *HistoryRun) Close() {
	if r.stream != nil {
		if !r.detach() {
			r.stream.end(nil)
		}
		go r.stream.rest() // The caller need not wait for the node.
		r.stream = nil
	}
}

// historyRead is one call of History.
type historyRead struct {
	HistoryRequest
	stream *historyStream
	visit  func(*Row) bool
	// The last of the rows that were visited.
	visited int
	lastKey []byte
	lastTS  uint64
}

// History calls visit with each change, until that returns false. Keys
// ascend, and each key's changes come newest first.
func (s *Store) History(ctx context.Context, request HistoryRequest, visit func(*Row) bool) error {
	run := request.Run
	if run == nil || request.Long {
		run = new(HistoryRun)
		defer run.Close()
	}
	if run.stream == nil {
		stream, err := s.takeHistoryStream(ctx, request.Route.Node, request.Long)
		if err != nil {
			return err
		}
		run.stream, run.detach = stream, context.AfterFunc(ctx, func() { stream.end(context.Cause(ctx)) })
	}
	run.stream.events.limit = request.Messages
	defer func() { run.stream.events.limit = nil }()
	read := &historyRead{HistoryRequest: request, stream: run.stream, visit: visit}
	for range maxInterruptions {
		err := read.resume(ctx)
		if refusal, ok := errors.AsType[*ShardError](err); !ok || refusal.Reason != ShardNotFound || !request.Route.Fragile() {
			return err
		}
	}
	// The feed gives the same reason when the shard really has gone, and this then says so.
	start := max(request.Span.Start, string(read.lastKey))
	if request.Parallel != nil {
		return s.readVersionsInParallel(ctx, read, start)
	}
	return s.readVersions(ctx, request, start, read.take)
}

// resume registers for the rows that have not been visited yet, and visits them.
func (r *historyRead) resume(ctx context.Context) error {
	start := max(r.Span.Start, string(r.lastKey))
	if r.Anchored {
		if err := r.catchUp(ctx, keys.Range{Start: start, End: keys.Next(start)}, r.To); err != nil {
			return err
		}
	}
	return r.catchUp(ctx, keys.Range{Start: start, End: r.Span.End}, r.From)
}

func (r *historyRead) catchUp(ctx context.Context, span keys.Range, from uint64) error {
	route := r.Route
	route.Range = span
	group, err := r.stream.register(route, from)
	if err != nil {
		return fmt.Errorf("registering shard %d: %w", r.Route.Shard, err)
	}
	for {
		if ctx.Err() != nil { // Events that have already come do not put its end off.
			r.stream.end(context.Cause(ctx))
		}
		event, err := r.stream.next()
		switch {
		case errors.Is(err, ErrMessageTooLarge):
			return cmp.Or(r.stream.withdraw(group), err)
		case err != nil:
			return err
		case event.Group != group:
			continue
		}
		r.Heard()
		if event.Err != nil {
			return event.Err
		}
		for i := range event.Rows {
			if row := &event.Rows[i]; row.Kind == Initialized {
				return nil
			} else if !r.take(row) {
				_ = r.stream.withdraw(group) // The rows that were wanted have come. A stream that has failed has no registration.
				return nil
			}
		}
	}
}

// take reports whether to go on. Live rows are above To, which is resolved, so only the scan's pass.
func (r *historyRead) take(row *Row) bool {
	if row.Kind != Committed || row.CommitTS <= r.From || row.CommitTS > r.To {
		return true
	}
	if r.visited > 0 && row.CommitTS >= r.lastTS && bytes.Equal(row.Key, r.lastKey) {
		return true
	}
	r.visited, r.lastKey, r.lastTS = r.visited+1, append(r.lastKey[:0], row.Key...), row.CommitTS
	return r.visit(row)
}
