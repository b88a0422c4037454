package catalog

import (
	"context"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/fairfeed/fairfeed/internal/base/wait"
)

// etcd keeps every write for up to two hours, and a full etcd stops the store's timestamps.
// These rates and bursts add up to 908 MiB in that time, for the whole cluster.
const (
	positionBytesPerSecond = 100 << 10
	positionBurstBytes     = 256 << 10
	// Heads have a budget apart, so that all consumers can restart at once however busy the other is.
	headBytesPerSecond = 20 << 10
	headBurstBytes     = 64 << 20

	// recordOverhead is what a record costs etcd beside its name and value.
	recordOverhead = len(subscriptionsPrefix) + 100

	// The catalog leaves a quarter of etcd's quota to others. It slows down so
	// that what is left below that would always last for roomHorizon.
	usableQuotaPercent = 75
	roomHorizon        = 10 * time.Minute
	// Below minRoomBytes it stops.
	minRoomBytes = 256 << 10
)

func writeCost(name string, value proto.Message) int {
	return recordOverhead + len(name) + proto.Size(value)
}

// writeBudget bounds the cluster's writes to etcd. Every puller's watch shows them all, and it
// charges them to its own copy, so the pullers share the budget with no messages.
type writeBudget struct {
	positions, heads allowance
	// room is how much etcd may still grow.
	room atomic.Int64
}

func newWriteBudget() *writeBudget {
	b := &writeBudget{}
	b.positions.balance, b.heads.balance = positionBurstBytes, headBurstBytes
	b.setRoom(math.MaxInt64)
	return b
}

func (b *writeBudget) setRoom(room int64) {
	b.room.Store(room)
	usable := float64(max(room, minRoomBytes))
	share := min(1, usable/roomHorizon.Seconds()/(positionBytesPerSecond+headBytesPerSecond))
	b.positions.limit(share*positionBytesPerSecond, min(positionBurstBytes, usable/4))
	b.heads.limit(share*headBytesPerSecond, min(headBurstBytes, usable/4))
}

// checkRoom refuses a write of that size if etcd is nearly full.
func (b *writeBudget) checkRoom(size int) error {
	if b.room.Load() < int64(size+minRoomBytes) {
		return status.Errorf(codes.ResourceExhausted,
			"etcd would be over %d%% of its quota, and fairfeed leaves the rest to the store: compact etcd, or raise the quota", usableQuotaPercent)
	}
	return nil
}

// admitPositions waits until a batch of positions may be written.
func (b *writeBudget) admitPositions(ctx context.Context) error {
	// This puller waits out only the debt that it finds now, or busier pullers could starve it.
	for owed := b.positions.debt(); ; {
		if err := b.checkRoom(0); err != nil || owed <= 0 {
			return err
		}
		step := min(b.positions.timeToEarn(owed), quotaInterval)
		if !wait.Sleep(ctx, step) {
			return errStopping
		}
		owed -= b.positions.earnedIn(step) + 1
	}
}

type unbudgetedKey struct{}

// unbudgeted is for a write that must not wait, however full etcd is.
func unbudgeted(ctx context.Context) context.Context {
	return context.WithValue(ctx, unbudgetedKey{}, true)
}

// admitHead waits until a head may be written, unless that would take long.
func (b *writeBudget) admitHead(ctx context.Context) error {
	if ctx.Value(unbudgetedKey{}) != nil {
		return nil
	}
	if err := b.checkRoom(0); err != nil {
		return err
	}
	delay := b.heads.timeToEarn(b.heads.debt())
	if delay > time.Second {
		return status.Errorf(codes.Unavailable, "takeovers and changes have used up the cluster's budget for writes to etcd; try again in %s", delay.Round(time.Second))
	}
	wait.Sleep(ctx, delay)
	return status.FromContextError(ctx.Err()).Err()
}

// AckWait returns about how long the write budget may keep a position from being stored. It is 0 while there is budget to spare.
func (c *cache) AckWait() time.Duration {
	if !c.budget.positions.isLow() {
		return 0
	}
	c.mu.RLock()
	defer c.mu.RUnlock()
	// A part may have just missed its turn, and a position with its name is about as large as its overhead.
	return 2 * c.budget.positions.timeToEarn(float64(2*recordOverhead*c.parts))
}

// allowance is a token bucket of bytes. It is charged after the fact, so it may be in debt.
type allowance struct {
	mu             sync.Mutex
	perSecond      float64
	burst, balance float64
	at             time.Time
}

func (a *allowance) refillLocked() {
	now := time.Now()
	a.balance, a.at = a.balance+now.Sub(a.at).Seconds()*a.perSecond, now
	if a.perSecond > 0 {
		a.balance = min(a.balance, a.burst)
	}
}

func (a *allowance) limit(perSecond, burst float64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.refillLocked()
	a.perSecond, a.burst = perSecond, burst
}

func (a *allowance) charge(bytes int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.refillLocked()
	a.balance -= float64(bytes)
}

func (a *allowance) debt() float64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.refillLocked()
	return max(-a.balance, 0)
}

func (a *allowance) isLow() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.refillLocked()
	return a.balance < a.burst/2
}

func (a *allowance) timeToEarn(bytes float64) time.Duration {
	return time.Duration(bytes / a.earnedIn(time.Second) * float64(time.Second))
}

func (a *allowance) earnedIn(d time.Duration) float64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	return d.Seconds() * a.perSecond
}
