package catalog

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/time/rate"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/fail"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
)

// etcd keeps every write for up to two hours, and a full etcd stops the store's timestamps.
// These rates and bursts add up to 908 MiB in that time, for the whole cluster.
const (
	positionBytesPerSecond = 100 << 10
	positionBurstBytes     = 256 << 10
	overdraftBursts        = 2
	// Heads have a budget apart, so that all consumers can restart at once however busy the other is.
	headBytesPerSecond = 20 << 10
	headBurstBytes     = 64 << 20

	// recordOverhead is what a record costs etcd beside its name and value.
	recordOverhead = len(backend.SubscriptionsPrefix) + 100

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
	b := &writeBudget{positions: newAllowance(positionBytesPerSecond, positionBurstBytes), heads: newAllowance(headBytesPerSecond, headBurstBytes)}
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
		return fail.Exhausted("etcd would be over %d%% of its quota, and fairfeed leaves the rest to the store: compact etcd, or raise the quota", usableQuotaPercent)
	}
	return nil
}

// admitPositions waits until a batch of positions may be written. An awaited one need not wait
// for the first part of the debt. The others pay that off, so the rate of all together stays the same.
func (b *writeBudget) admitPositions(ctx context.Context, awaited bool) error {
	owed := b.positions.debt()
	if awaited {
		owed -= float64(overdraftBursts * b.positions.Burst())
	}
	// This puller waits out only the debt that it finds now, or busier pullers could starve it.
	for {
		if err := b.checkRoom(0); err != nil || owed <= 0 {
			return err
		}
		step := min(b.positions.timeToEarn(owed), quotaInterval)
		if !wait.Sleep(ctx, step) {
			return errStopping
		}
		owed -= step.Seconds()*float64(b.positions.Limit()) + 1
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
		return fail.Unavailable("takeovers and changes have used up the cluster's budget for writes to etcd; try again in %s", delay.Round(time.Second))
	}
	wait.Sleep(ctx, delay)
	return status.FromContextError(ctx.Err()).Err()
}

// CheckQuota fails if etcd is too full for a write.
func (c *cache) CheckQuota() error { return c.budget.checkRoom(0) }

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
type allowance struct{ *rate.Limiter }

func newAllowance(perSecond rate.Limit, burst int) allowance {
	return allowance{rate.NewLimiter(perSecond, burst)}
}

func (a allowance) limit(perSecond, burst float64) {
	a.SetLimit(rate.Limit(perSecond))
	a.SetBurst(max(int(burst), 1))
}

func (a allowance) charge(bytes int) {
	for bytes > 0 { // The limiter refuses more than a burst at once.
		if some := min(bytes, a.Burst()); a.ReserveN(time.Now(), some).OK() {
			bytes -= some
		}
	}
}

func (a allowance) debt() float64 { return max(-a.Tokens(), 0) }
func (a allowance) isLow() bool   { return a.Tokens() < float64(a.Burst())/2 }

func (a allowance) timeToEarn(bytes float64) time.Duration {
	return time.Duration(bytes / float64(a.Limit()) * float64(time.Second))
}

// What one subscription's consumers may write through one puller.
const (
	shareBytesPerSecond = 256
	shareBurstBytes     = 512 << 10
	// seekBytes is charged for a seek beside what it stores, since it also counts shards and restarts a scan.
	seekBytes = 4 << 10
)

// share keeps one subscription's consumers from using up what all must write with.
type share struct{ takeovers, seeks allowance }

func newShare() *share {
	return &share{newAllowance(shareBytesPerSecond, shareBurstBytes), newAllowance(shareBytesPerSecond, shareBurstBytes)}
}

// admitTakeover keeps the second half of the budget for heads for subscriptions that are within their share.
func (c *Catalog) admitTakeover(sub *Subscription) error {
	share := c.shareOf(sub.Name)
	if share.takeovers.debt() == 0 {
		share.takeovers.charge(writeCost(sub.Name, sub.Head))
	} else if c.budget.heads.isLow() {
		return fail.Unavailable("the consumers of %q have taken over so often that the rest of the budget for writes to etcd is kept for others; try again", sub.Name)
	}
	return nil
}

// AdmitConsumerSeek must come before a seek that a consumer asks for. Each stores all of sub's ranges again.
func (c *Catalog) AdmitConsumerSeek(sub *Subscription) error {
	share := c.shareOf(sub.Name)
	if debt := share.seeks.debt(); debt > 0 {
		return fail.Exhausted("subscription %q has had too many seeks for a consumer's token; try again in %s, or with an administrator's",
			sub.Name, share.seeks.timeToEarn(debt).Truncate(time.Second)+time.Second)
	}
	share.seeks.charge(seekBytes)
	return nil
}

func (c *cache) shareOf(name string) *share {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if e := c.entries[name]; e != nil {
		return e.share
	}
	return newShare()
}

type shapes []*subscription.Shape

// PeakBytes returns about how much of a process's heap the subscriptions take while it loads them.
func (c *Catalog) PeakBytes() int64 {
	var held, loading int64
	for _, sub := range c.All() {
		held, loading = held+sub.Shape.HeldBytes(), max(loading, sub.Shape.LoadingBytes())
	}
	return held + loading
}

// checkRoom refuses shapes for which the catalog or some puller has no room. Every puller loads them, whichever takes the request.
// A shape that replaces a larger one is let in, since that is how room is made. Concurrent creates may overshoot slightly.
func (c *Catalog) checkRoom(added, removed shapes) error {
	var growth, loading int64
	keyBytes := 0
	for _, s := range added {
		growth, loading, keyBytes = growth+s.HeldBytes(), max(loading, s.LoadingBytes()), keyBytes+s.KeyBytes
	}
	for _, s := range removed {
		growth, keyBytes = growth-s.HeldBytes(), keyBytes-s.KeyBytes
	}
	c.mu.RLock()
	count, keyBytes, need := len(c.entries)+len(added)-len(removed), c.keyBytes+keyBytes, c.heldBytes+growth+loading
	c.mu.RUnlock()
	switch {
	case count > subscription.MaxSubscriptions:
		return fail.OverLimit("subscriptions", count, subscription.MaxSubscriptions)
	case keyBytes > subscription.MaxCatalogBytes:
		return fail.OverLimit("bytes of range keys in all subscriptions", keyBytes, subscription.MaxCatalogBytes)
	case c.config.Smallest == nil:
		return nil
	}
	if puller, room := c.config.Smallest(); growth > 0 && need > room {
		return fail.Exhausted("the subscriptions would need about %s in every puller, and the --memory-limit of %s leaves them %s; raise it, or use fewer ranges",
			humanize.IBytes(uint64(need)), puller, humanize.IBytes(uint64(room)))
	}
	return nil
}
