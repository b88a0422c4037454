package refill

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/fairfeed/fairfeed/internal/deliver/backfill"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// Order asks for the changes above From, up to To, which the store must have resolved.
type Order struct {
	// Request says which keys to read and in whose turn. The refill gives it a Source.
	backfill.Request
	From, To uint64
	// NotBefore rules out a read of the store that began earlier.
	NotBefore uint64
	Previous  change.Previous
	// SomeKeys says that the reader can use changes that no watermark follows yet. If the disk does not hold all, it
	// then gets all changes of the keys that were read, and otherwise the oldest changes of all keys.
	SomeKeys bool
}

// Refill is one read of the store, and what the disk has kept of it.
type Refill struct {
	order Order
	// stream is its first reader, less the Start that tells one slice from another.
	stream Reader
	shelf  *Shelf
	job    *backfill.Job
	cancel context.CancelFunc
	// ended is set before ready is closed.
	ended time.Time
	ready chan struct{}
	// to is the timestamp up to which it keeps the changes, and bytes the disk that they take. A refill that has failed keeps none.
	to    atomic.Uint64
	bytes atomic.Int64
	// The disk kept its earlier pages for waited, and waiting times the current ones.
	waited  time.Duration
	waiting func() time.Duration
	// someKeys holds while all of its readers' orders say so. It is then full once the disk has no room for its next pages, and reads no more.
	someKeys atomic.Bool
	full     bool
	// read is the keys whose changes it has got, of which the first joined are a keys.Set. These and full are final once ready is closed.
	read   []keys.Range
	joined int

	claims         int      // under Shelf.mu
	servesConsumer bool     // under Shelf.mu
	periods        []Period // under Shelf.diskMu
}

func (s *Shelf) start(reader Reader, order Order) *Refill {
	reader.Start = ""
	ctx, cancel := context.WithCancel(context.Background())
	r := &Refill{order: order, stream: reader, shelf: s, cancel: cancel, ready: make(chan struct{}), periods: newPeriods(order.From, order.To)}
	r.to.Store(order.To)
	r.someKeys.Store(order.SomeKeys)
	order.Source = &backfill.History{From: order.From, Previous: order.Previous, Resolved: func() uint64 { return order.To }, Ceiling: &r.to}
	r.job = s.config.Backfill.NewJob(order.Request)
	pin := s.config.Log.Pin(order.Ranges, order.To) // so that the log can take over, also from a later leg
	s.running.Go(func() {
		defer pin.Close()
		defer s.remove(r)
		context.AfterFunc(ctx, r.discard) // its reads may be slow to end
		r.fill(ctx)
		r.ended = time.Now()
		s.passes.WithLabelValues(r.outcome()).Inc()
		close(r.ready)
		<-ctx.Done()
	})
	return r
}

// fill keeps nothing if its read fails. Its readers then ask the store themselves, and learn why.
func (r *Refill) fill(ctx context.Context) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var charged int64
	defer func() { r.shelf.charge(-charged) }()
	r.job.Start(ctx)
	for pages := range r.job.Pages() {
		if r.full = r.full || r.someKeys.Load() && !r.makeRoom(pages); r.full {
			pages = nil
		}
		r.noteRead(pages)
		r.awaitDevice()
		buffers := r.add(pages, r.shelf.memoryEach())
		// Those that began when there were fewer may hold more than their share, and be waiting for the gate.
		if !r.shelf.charge(buffers - charged) {
			buffers = r.add(nil, 0)
			r.shelf.charge(-charged)
		}
		charged = buffers
		if r.failed() || r.full {
			cancel()
		}
		r.job.Done()
	}
	r.read = keys.NewSet(r.read...).Intersect(r.order.Ranges)
	if len(r.read) == 0 || r.job.Err() != nil && !r.full {
		r.discard()
	}
	r.add(nil, 0)
}

func (r *Refill) noteRead(pages []backfill.Page) {
	for _, page := range pages {
		if page.TS == r.order.To {
			r.read = append(r.read, page.Range)
		}
	}
	if len(r.read) > 2*r.joined+1024 {
		r.read = keys.NewSet(r.read...)
		r.joined = len(r.read)
	}
}

// Keys returns those whose changes it has, or is reading.
func (r *Refill) Keys() keys.Set {
	if r.Finished() && r.full && !r.failed() {
		return r.read
	}
	return r.order.Ranges
}

func (r *Refill) length() uint64 { return r.To() - r.order.From }
func (r *Refill) failed() bool   { return r.length() == 0 }

func (r *Refill) outcome() string {
	switch {
	case r.failed():
		return "none"
	case !r.Overflowed() && len(r.order.Ranges.Subtract(r.read)) == 0:
		return "all"
	}
	return "part"
}

// serves reports whether r covers the start of order. A refill that has failed counts for a while, so that it is not tried again at once.
func (r *Refill) serves(order Order) bool {
	// Nobody waits for a read that is a newcomer's when its own would not be, or is far larger than its own would be.
	if !r.Finished() && cmp.Or(cmp.Compare(r.order.Lane.Class, order.Lane.Class), cmp.Compare(r.order.Lane.Owner, order.Lane.Owner)) > 0 {
		return false
	}
	to := r.To()
	if r.failed() && (!r.Finished() || time.Since(r.ended) < linger) {
		to = r.order.To
	}
	return r.order.From <= order.From && order.From < to && r.order.To >= order.NotBefore &&
		r.order.Previous >= order.Previous && len(order.Ranges.Subtract(r.Keys())) == 0
}

// Job returns its read of the store.
func (r *Refill) Job() *backfill.Job { return r.job }

// Ready is closed once it has read the store, or failed.
func (r *Refill) Ready() <-chan struct{} { return r.ready }

// Finished reports whether Ready is closed.
func (r *Refill) Finished() bool {
	select {
	case <-r.ready:
		return true
	default:
		return false
	}
}

// To returns the timestamp up to which it keeps the changes. That falls when it gives up a period, and never rises.
func (r *Refill) To() uint64 { return r.to.Load() }

// Overflowed reports whether it has had to give up some of its changes.
func (r *Refill) Overflowed() bool { return r.To() < r.order.To }
