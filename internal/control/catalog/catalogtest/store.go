package catalogtest

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// Store is a placement server whose clock moves when told to, or by a tick for a caller that keeps asking. Like the
// real one, it ignores a hold below the safepoint without an error.
type Store struct {
	ID uint64

	mu             sync.Mutex
	now, safepoint uint64
	raised         uint64
	// readings counts those since the last Advance.
	readings int
	holds    map[string]hold
	// refusedBelow is a safepoint that the collector has taken, and not published yet.
	refusedBelow uint64
	delayed      chan func()
	// heedless says that the collector has left its own hold at 0.
	heedless  bool
	holdCalls int
	down      bool
	// elapsed is the sum of all that Advance was given, and leases says when each ends by that count.
	elapsed time.Duration
	leases  map[clientv3.LeaseID]time.Duration
}

type hold struct{ ts, expiry uint64 }

// NewStore returns a store with an hour of history.
func NewStore() *Store { return NewStoreAt(tso.FromTime(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC))) }

// NewStoreAt is NewStore with its clock at now.
func NewStoreAt(now uint64) *Store {
	return &Store{ID: 7, now: now, safepoint: tso.Add(now, -time.Hour), holds: map[string]hold{}, leases: map[clientv3.LeaseID]time.Duration{}}
}

// ClusterID returns ID.
func (s *Store) ClusterID() uint64 { return s.ID }

// Now returns a new timestamp.
func (s *Store) Now(context.Context) (uint64, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.now++
	s.readings++
	if s.readings%32 == 0 {
		s.now = tso.Add(s.now, time.Millisecond)
	}
	return s.now, s.errLocked()
}

// Safepoint returns what Collect last set.
func (s *Store) Safepoint(context.Context) (uint64, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return max(s.safepoint, s.raised), s.errLocked()
}

// RaiseSafepoint sets the least that Safepoint returns.
func (s *Store) RaiseSafepoint(ts uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.raised = max(s.raised, ts)
}

// Hold sets or releases a hold.
func (s *Store) Hold(ctx context.Context, id string, ts uint64, ttl time.Duration) (uint64, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.holdCalls++
	if delayed := s.delayed; delayed != nil {
		s.delayed = nil
		delayed <- func() { _, _ = s.Hold(ctx, id, ts, ttl) }
		return 0, context.DeadlineExceeded
	}
	lowest := max(s.safepoint, s.refusedBelow)
	if s.heedless {
		lowest = 0
	}
	switch {
	case s.down:
	case ttl < time.Second:
		delete(s.holds, id)
	case ts >= lowest:
		s.holds[id] = hold{ts, tso.Add(s.now, ttl)}
	}
	return lowest, s.errLocked()
}

// DelayNextHold makes the next call of Hold time out, and take effect only when land is called.
func (s *Store) DelayNextHold() (land func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delayed := make(chan func(), 1)
	s.delayed = delayed
	return func() { (<-delayed)() }
}

// Refuse ignores holds below ts from now on, though the safepoint stays.
func (s *Store) Refuse(ts uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.refusedBelow = ts
}

func (s *Store) errLocked() error {
	if s.down {
		return errors.New("connection refused")
	}
	return nil
}

// SetDown makes every call fail, or work again.
func (s *Store) SetDown(down bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.down = down
}

// Advance moves the clock, expires holds, and returns the new time.
func (s *Store) Advance(d time.Duration) uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.now, s.readings, s.elapsed = tso.Add(s.now, d), 0, s.elapsed+d
	maps.DeleteFunc(s.holds, func(_ string, h hold) bool { return h.expiry <= s.now })
	return s.now
}

// Step moves the clock, though no time passes.
func (s *Store) Step(d time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.now = tso.Add(s.now, d)
}

// Collect moves the safepoint to ts, whatever is held.
func (s *Store) Collect(ts uint64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.safepoint = ts
}

// SetHeedless makes the collector one that sets the safepoint without placing a hold of its own, or one that does.
func (s *Store) SetHeedless(heedless bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.heedless = heedless
}

// Held returns the timestamps of the holds, in order.
func (s *Store) Held() []uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	var held []uint64
	for _, h := range s.holds {
		held = append(held, h.ts)
	}
	slices.Sort(held)
	return held
}

// HoldCalls counts the calls to Hold.
func (s *Store) HoldCalls() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.holdCalls
}

// Scattered returns n ranges whose keys compress badly.
func Scattered(n int) keys.Set {
	random := rand.New(rand.NewPCG(1, 2))
	set := make(keys.Set, n)
	for i := range set {
		set[i] = keys.Range{Start: fmt.Sprintf("k%08d/0%016x", i, random.Uint64()), End: fmt.Sprintf("k%08d/1%016x", i, random.Uint64())}
	}
	return set
}
