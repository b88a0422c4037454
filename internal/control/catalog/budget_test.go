package catalog

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
)

// spend has every puller write as fast as its budget lets it for d, and returns what each wrote. Some write awaited positions.
func spend(t *testing.T, pullers int, room int64, d time.Duration, awaited ...int) (written []int64, total int64) {
	written = make([]int64, pullers)
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), d)
		defer cancel()
		budgets := make([]*writeBudget, pullers)
		for i := range budgets {
			budgets[i] = newWriteBudget()
			budgets[i].setRoom(room)
		}
		var sum atomic.Int64
		write := func(writer int, kind func(*writeBudget) *allowance) {
			atomic.AddInt64(&written[writer], batchBytes)
			left := room - sum.Add(batchBytes)
			for _, b := range budgets {
				kind(b).charge(batchBytes)
				b.setRoom(left)
			}
		}
		var group sync.WaitGroup
		for i, b := range budgets {
			group.Go(func() {
				for b.admitPositions(ctx, slices.Contains(awaited, i)) == nil && ctx.Err() == nil {
					write(i, func(b *writeBudget) *allowance { return &b.positions })
				}
			})
			group.Go(func() {
				for ctx.Err() == nil {
					if b.admitHead(ctx) == nil {
						write(i, func(b *writeBudget) *allowance { return &b.heads })
					} else {
						wait.Sleep(ctx, time.Second)
					}
				}
			})
		}
		group.Wait()
		total = sum.Load()
	})
	return written, total
}

func TestPullersTogetherWriteUnderAGibibyteInTwoHours(t *testing.T) {
	for _, pullers := range []int{1, 8} {
		written, total := spend(t, pullers, math.MaxInt64, 2*time.Hour)
		if total >= 1<<30 || total < 800<<20 {
			t.Errorf("%d pullers wrote %d MiB", pullers, total>>20)
		}
		for i, share := range written {
			if share < total/int64(pullers)/2 {
				t.Errorf("puller %d of %d wrote only %d of %d MiB", i, pullers, share>>20, total>>20)
			}
		}
	}
}

func TestAwaitedPositionsKeepToTheBudgetAndStarveNobody(t *testing.T) {
	written, total := spend(t, 4, math.MaxInt64, 2*time.Hour, 0, 1)
	if total >= 1<<30 || slices.Min(written) < total/20 {
		t.Errorf("the pullers wrote %d", written)
	}
	const room = 18 << 20
	if _, total := spend(t, 2, room, 2*time.Hour, 0); total > room {
		t.Errorf("in two hours they used %d of %d bytes", total, room)
	}
}

func TestWritesSlowDownBeforeTheRoomRunsOut(t *testing.T) {
	const room = 18 << 20
	if _, total := spend(t, 2, room, 10*time.Minute); total > room*9/10 || total < room/4 {
		t.Errorf("in ten minutes they used %d of %d bytes", total, room)
	}
	if _, total := spend(t, 2, room, 2*time.Hour); total > room {
		t.Errorf("in two hours they used %d of %d bytes", total, room)
	}
}

func TestEveryPullerIsChargedForAWrite(t *testing.T) {
	w := newWorld(t)
	sub := w.consume("orders")
	other := w.openOn(w.etcd)
	other.budget.positions.limit(1e-9, 0)
	catalogtest.Background(t, func(ctx context.Context) error {
		other.follow(ctx)
		return nil
	})
	check(t, w.deaf().Ack(w.ctx, "orders", token(sub, 0, w.fake.Advance(time.Second))))
	eventually(func() bool { return other.budget.positions.debt() > float64(recordOverhead) })
}

func TestAckOverBudgetIsNotReportedUntilItIsStored(t *testing.T) {
	w := newWorld(t)
	sub := w.consume("orders")
	c := w.openOn(w.etcd) // It writes nothing yet, as if in debt.
	var now uint64
	for range 3 {
		now = w.fake.Advance(time.Second)
		impatient, cancel := context.WithTimeout(w.ctx, 50*time.Millisecond)
		wantError(t, c.Ack(impatient, "orders", token(sub, 0, now)), codes.DeadlineExceeded, "not durable yet")
		cancel()
	}
	before := w.writeCount()
	catalogtest.Background(t, c.Run)
	eventually(func() bool { return w.Acked(sub, 0).TS == now })
	if w.writeCount() != before+1 {
		t.Errorf("three waiting positions took %d writes", w.writeCount()-before)
	}
}

func TestSmallPositionsGoBeforeLargeOnes(t *testing.T) {
	sub := newWorld(t).create("orders", subscription.MaxParts, span("a", "z"))
	queue := newWriteQueue()
	for part := range subscription.MaxParts - 1 {
		queue.put(progressWrite(sub, part, PartProgress{Owed: scattered(150)}))
	}
	small := queue.put(progressWrite(sub, subscription.MaxParts-1, PartProgress{}))
	if batch := queue.takeBatch(); batch[0] != small || len(batch) > 10 {
		t.Errorf("the first batch has %d writes, and begins with part %d", len(batch), batch[0].write.update.part)
	}
}

func TestNearlyFullEtcdIsLeftToTheStore(t *testing.T) {
	const quota = 8 << 20
	w := newWorldOn(t, catalogtest.EtcdWithQuota(t, quota))
	sub := w.consume("orders")
	for i := 0; must(w.etcd.Status(w.ctx, w.etcd.Endpoints()[0])).DbSizeInUse < quota*3/4; i++ {
		must(w.etcd.Put(w.ctx, fmt.Sprint("/other/", i), strings.Repeat("x", 7<<10)))
	}
	eventually(func() bool { return w.budget.checkRoom(0) != nil })
	w.beat() // which ends any that was under way
	before := w.revision()
	wantError(t, w.Ack(w.ctx, "orders", token(sub, 0, w.fake.Advance(time.Second))), codes.ResourceExhausted, "quota")
	_, err := w.TakeOver(w.ctx, "orders", 0, nil)
	wantError(t, err, codes.ResourceExhausted, "quota")
	_, err = w.SinkState.ReserveMarkers(w.ctx, "orders", 0, 16, anyOwner)
	wantError(t, err, codes.ResourceExhausted, "quota")
	if w.beat(); w.revision() != before {
		t.Error("etcd was written to")
	}
	check(t, w.Delete(w.ctx, "orders"))
	// The metrics of all servers in this process are one, so any quota will do.
	if w.publishedQuota(w.ctx) == 0 {
		t.Error("etcd's metrics gave no quota")
	}
}

func TestASinkOfTablesAcknowledgesAheadOfACrowd(t *testing.T) {
	w := newShopWorld(t, fairfeedv1.SubscriptionSpec_ROLLING, tablesURI)
	crowd, sink := w.consume("orders"), must(w.TakeOverSink(w.ctx, "shop", 0, func(*Subscription) error { return nil }))
	now := w.fake.Advance(time.Second)
	w.budget.positions.limit(100, positionBurstBytes)
	w.budget.positions.charge(2 * positionBurstBytes)
	acked := func(sub *Subscription, patience time.Duration) error {
		ctx, cancel := context.WithTimeout(w.ctx, patience)
		defer cancel()
		return w.Ack(ctx, sub.Name, token(sub, 0, now))
	}
	wantError(t, acked(crowd, 50*time.Millisecond), codes.DeadlineExceeded, "not durable yet")
	check(t, acked(sink, time.Minute))
	if w.Acked(crowd, 0).TS == now {
		t.Error("the sink has waited until the crowd's position was stored")
	}
}
