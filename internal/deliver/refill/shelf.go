// Package refill puts old changes back in the order of time.
//
// The store gives history in key order, so no watermark can pass any of it until all
// is read. A Refill reads it onto the puller's disk at the store's pace, whatever
// happens to the leg that asked, and is then read in time order by all who need it.
// If the disk holds only part, it keeps the keys that it has read, or else the oldest changes. See journal/catch-up.md.
package refill

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/capture/changelog"
	"github.com/fairfeed/fairfeed/internal/deliver/backfill"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

const (
	// linger is how long the refill of a reader that has gone is kept.
	linger = 30 * time.Second
	// The last maxDebtors consumers to leave a debt are remembered for longer, since their runs may be any time apart.
	maxDebtors = 10_000
	// maxRefills bounds the open files. Peeks leave half of them to consumers.
	maxRefills = 256
)

// Config connects a shelf to the rest of a puller.
type Config struct {
	Backfill *backfill.Pool
	Log      *changelog.Log
	Disk     *scratch.Disk
	Metrics  prometheus.Registerer
}

// Reader names a consumer's keys within one slice, across its streams.
type Reader struct {
	Subscription, Generation uint64
	Part                     uint32
	Start                    string
	// Consumer is false for peeks, which must not end its refill or inherit its debt.
	Consumer bool
}

// Shelf holds a puller's refills. Each reader claims at most one, and one that nobody claims ends.
// Peeks cannot be told apart, so each of their legs also claims the one that it is using.
type Shelf struct {
	config  Config
	passes  *prometheus.CounterVec
	running sync.WaitGroup
	// bufferBytes is the memory of all refills' buffers.
	bufferBytes atomic.Int64
	// diskMu is held while any refill writes, since one may take room from another. It comes before mu.
	diskMu    sync.Mutex
	slowUntil time.Time // under diskMu

	mu         sync.Mutex
	refills    []*Refill
	gatherings []*Gathering
	claims     map[Reader]*claim
	closed     bool
}

// claim is what the shelf knows of a reader. It lasts while a leg uses it and for linger after that, or longer if it is a debtor's.
type claim struct {
	refill *Refill
	debt   Debt
	legs   int
	used   time.Time
}

func (c *claim) recent() bool { return c.legs > 0 || time.Since(c.used) <= linger }

// Debt is what a leg that has not caught up leaves for its reader's next.
type Debt struct {
	// UpTo ends a stretch of changes that may have no watermark inside it.
	UpTo uint64
	// Logged says that the logs have some of it, and that only one stream has ended there.
	Logged bool
	// Reach, unless 0, is how far a read in key order may go. The leg began such reads From a timestamp, and At a time.
	Reach time.Duration
	From  uint64
	At    time.Time
	// These judge its reads of the disk.
	LogPace, RefillPace scratch.Pace
}

// NewShelf returns an empty shelf. Run must be called for its refills to end.
func NewShelf(config Config) *Shelf {
	with := promauto.With(config.Metrics)
	with.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "fairfeed_refill_size_bytes", Help: "Old changes from the store that are kept on disk for consumers behind the log.",
	}, func() float64 { return float64(config.Disk.Used()) })
	return &Shelf{config: config, claims: make(map[Reader]*claim), passes: with.NewCounterVec(prometheus.CounterOpts{
		Name: "fairfeed_refills_total", Help: "Reads of old changes onto the disk, by how much of them it kept.",
	}, []string{"kept"})}
}

// Run forgets the readers that have gone, until ctx ends. Then it ends every refill.
func (s *Shelf) Run(ctx context.Context) {
	for open := true; open; {
		open = wait.Sleep(ctx, time.Second)
		s.mu.Lock()
		s.closed = !open
		s.forgetLocked()
		s.mu.Unlock()
	}
	s.running.Wait()
}

func (s *Shelf) forgetLocked() {
	debtors := 0
	for reader, c := range s.claims {
		if !s.closed && c.recent() {
			continue
		}
		s.assignLocked(c, nil)
		if !s.closed && reader.Consumer && c.debt != (Debt{}) {
			debtors++
		} else {
			delete(s.claims, reader)
		}
	}
	if debtors > maxDebtors {
		gone := slices.DeleteFunc(slices.Collect(maps.Keys(s.claims)), func(r Reader) bool { return s.claims[r].recent() })
		slices.SortFunc(gone, func(a, b Reader) int { return s.claims[a].used.Compare(s.claims[b].used) })
		for _, reader := range gone[:debtors-maxDebtors] {
			delete(s.claims, reader)
		}
	}
}

// Claim returns a refill that covers the start of order, and starts one if there is none. It returns nil if there are too many.
// The refill is kept until the caller calls Unclaim, however long it waits.
func (s *Shelf) Claim(reader Reader, order Order) *Refill {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := s.useLocked(reader)
	c.legs++
	if c.refill == nil || !c.refill.serves(order) {
		s.assignLocked(c, nil)
		s.assignLocked(c, s.findOrStartLocked(reader, order))
	}
	switch {
	case c.refill == nil:
		return nil
	case reader.Consumer:
		c.refill.servesConsumer = true
	default:
		c.refill.claims++
	}
	if !order.SomeKeys {
		c.refill.someKeys.Store(false)
	}
	return c.refill
}

// Has reports whether a refill has read the start of order, or is reading it.
func (s *Shelf) Has(order Order) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.servingLocked(order)
	return r != nil && !r.Overflowed()
}

func (s *Shelf) servingLocked(order Order) *Refill {
	if i := slices.IndexFunc(s.refills, func(r *Refill) bool { return r.claims > 0 && r.serves(order) }); i >= 0 {
		return s.refills[i]
	}
	return nil
}

func (s *Shelf) findOrStartLocked(reader Reader, order Order) *Refill {
	if r := s.servingLocked(order); r != nil {
		return r
	}
	if s.closed || len(s.refills) >= maxRefills || !reader.Consumer && len(s.refills) >= maxRefills/2 {
		return nil
	}
	r := s.start(reader, order)
	s.refills = append(s.refills, r)
	return r
}

// Unclaim follows each Claim, with what that returned. If the reader's next leg may want the refill too, it is kept for a while.
func (s *Shelf) Unclaim(reader Reader, claimed *Refill, keep bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !reader.Consumer {
		claimed.releaseLocked()
	}
	c := s.useLocked(reader)
	c.legs--
	if !keep && c.legs == 0 {
		s.assignLocked(c, nil)
	}
}

// NoteDebt remembers debt for reader's next leg.
func (s *Shelf) NoteDebt(reader Reader, debt Debt) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.useLocked(reader).debt = debt
}

// Debt returns what NoteDebt was last told of reader.
func (s *Shelf) Debt(reader Reader) (debt Debt) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if c := s.claims[reader]; c != nil {
		debt = c.debt
	}
	return debt
}

func (s *Shelf) useLocked(reader Reader) *claim {
	c := s.claims[reader]
	if c == nil {
		c, reader.Start = new(claim), strings.Clone(reader.Start) // or it could keep all of a deleted subscription's keys
		s.claims[reader] = c
	}
	c.used = time.Now()
	return c
}

// assignLocked moves a claim to r, which may be nil.
func (s *Shelf) assignLocked(c *claim, r *Refill) {
	old := c.refill
	c.refill = r
	if r != nil {
		r.claims++
	}
	old.releaseLocked()
}

func (r *Refill) releaseLocked() {
	if r == nil {
		return
	}
	r.claims--
	if r.claims == 0 {
		r.cancel()
	}
}

// remove takes an ended refill off the shelf. Until then, other refills can take its room on the disk.
func (s *Shelf) remove(r *Refill) {
	r.discard()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.refills = slices.DeleteFunc(s.refills, func(other *Refill) bool { return other == r })
}

// yielder returns the refill that gives up disk when r needs some. It is of the stream that has the most, but a peek's before a consumer's.
// A stream gains only as much time as its shortest refill holds, so its longest yields.
func (s *Shelf) yielder(r *Refill) *Refill {
	s.mu.Lock()
	defer s.mu.Unlock()
	bytes := make(map[Reader]int64)
	for _, other := range s.refills {
		bytes[other.stream] += other.bytes.Load()
	}
	for _, other := range s.refills {
		yields := cmp.Or(cmp.Compare(bytes[other.stream], bytes[r.stream]), cmp.Compare(other.length(), r.length())) > 0
		if other.bytes.Load() > 0 && (other.servesConsumer == r.servesConsumer && yields || r.servesConsumer && !other.servesConsumer) {
			r = other
		}
	}
	return r
}

// outranks reports whether only r serves a consumer.
func (s *Shelf) outranks(r, other *Refill) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return r.servesConsumer && !other.servesConsumer
}

// memoryEach is what one refill may use for its buffers, and again for its index.
func (s *Shelf) memoryEach() int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.memory() / int64(max(len(s.refills), 1))
}

func (s *Shelf) memory() int64 { return s.config.Backfill.Gate.Memory() / 8 }

// charge takes memory for buffers from the read gate, or gives it back. It reports false if all buffers together may not have that much.
func (s *Shelf) charge(bytes int64) bool {
	if s.bufferBytes.Add(bytes) > s.memory() && bytes > 0 {
		s.bufferBytes.Add(-bytes)
		return false
	}
	s.config.Backfill.Gate.Settle(queue.Cost{Memory: bytes})
	return true
}
