package catalog

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/convert"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/fail"
	"github.com/fairfeed/fairfeed/internal/control/gchold"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// This file joins the catalog to package gchold, which decides what is held and for how long.

// Hold returns until when the store holds the history that sub needs, if it does at the store's time now.
func (c *Catalog) Hold(sub *Subscription, now uint64) (until time.Time, kept bool) {
	placed, _ := c.placedHold()
	expiry := c.pd.Holds.KeptUntil(needOf(c.Standing(sub)), placed)
	return tso.Time(expiry), expiry > now && sub.Failure == ""
}

// CollectorLifetime returns for about how long the store keeps history if its collector ignores holds, or else 0.
func (c *Catalog) CollectorLifetime() time.Duration {
	return gchold.CollectorLifetime(holdLedger{c}.Placed())
}

// LongestHold returns how long the history above a fresh timestamp can be kept.
func (c *Catalog) LongestHold() time.Duration { return c.pd.Holds.Longest(holdLedger{c}.Placed()) }

// needOf returns the history that e needs. A subscription whose data the store has lost needs none.
func needOf(e Standing) gchold.Need {
	need := gchold.Need{AcceptTS: e.Head.AcceptTs, PlacedTS: e.PlacedTS()}
	if !e.Lost {
		for _, p := range e.Progress {
			need.Positions = append(need.Positions, gchold.Position{TS: p.TS, AdvanceTS: p.AdvanceTS})
		}
	}
	return need
}

// holdLedger is the catalog as a gchold.Ledger.
type holdLedger struct{ catalog *Catalog }

func (l holdLedger) Needs() []gchold.Need { return convert.Each(l.catalog.snapshot(), needOf) }

func (l holdLedger) Placed() *catalogv1.Hold {
	placed, _ := l.catalog.placedHold()
	return placed
}

func (l holdLedger) Record(ctx context.Context, previous, next *catalogv1.Hold, now uint64) (bool, error) {
	unchanged := clientv3.Compare(clientv3.Value(backend.HoldKey), "=", string(convert.Bytes(previous)))
	if previous.TermTs == 0 {
		cached, revision := l.catalog.placedHold() // There is no record, or a damaged one.
		if cached.TermTs != 0 {
			return false, nil
		}
		unchanged = backend.RevisionIs(backend.HoldKey, revision)
	}
	ops := []clientv3.Op{backend.PutOp(backend.HoldKey, next)}
	for _, term := range previous.EarlierTerms {
		if !slices.Contains(next.EarlierTerms, term) && len(ops) <= backend.BatchWrites {
			ops = append(ops, backend.RetireHoldOp(term, now))
		}
	}
	err := l.catalog.commitAndApply(ctx, update{hold: next}, backend.Conditions(unchanged), ops...)
	if lifetime := gchold.CollectorLifetime(next); err == nil && lifetime > 0 && gchold.CollectorLifetime(previous) == 0 {
		l.catalog.logger.Warn("the store's garbage collector ignores GC holds, so a consumer that is away for longer than its lifetime will fail", "lifetime", lifetime)
	}
	return err == nil, fail.UnlessConflict(err)
}

func (l holdLedger) Announce(ctx context.Context, hold *catalogv1.Hold, isPlaced bool) error {
	return l.catalog.Owner.Announce(ctx, hold, isPlaced)
}

func (l holdLedger) CatchUp(ctx context.Context) error {
	_, revision := l.catalog.placedHold()
	return l.catalog.AwaitRevision(ctx, revision)
}

// passingHoldTTL is how long such a hold outlasts a process that dies.
const passingHoldTTL = 5 * gchold.RenewInterval

// HoldHistory asks the store to keep its rows as of ts, and returns once ctx has ended.
// It reports no failure: a read of history that has gone fails by itself.
func (c *Catalog) HoldHistory(ctx context.Context, ts uint64) {
	id, err := c.Now(ctx)
	for ; err != nil; id, err = c.Now(ctx) {
		if !wait.Sleep(ctx, time.Second) {
			return
		}
	}
	for again := true; again; again = wait.Sleep(ctx, gchold.RenewInterval) {
		_, _ = c.pd.Holds.Place(ctx, id, ts, passingHoldTTL)
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	c.pd.TryRelease(ctx, id)
}

// A crowd of returns waits for the write budget anyway, so it is gone through less often.
const returnRetry, pausePerReturn = 100 * time.Millisecond, 100 * time.Microsecond

// returns holds the store's time at which each part's consumer came back, until its position says so.
type returns struct {
	mu sync.Mutex
	at map[returnedPart]uint64
}

type returnedPart struct {
	name     string
	acceptTS uint64
	part     int
}

// NoteReturn renews the hold for a consumer that is back at the store's time now, and needs
// time to catch up. It writes in the background, and only if the position has stood still.
func (c *Catalog) NoteReturn(sub *Subscription, part uint32, now uint64) {
	if tso.Sub(now, c.Progress(sub)[part].AdvanceTS) <= c.pd.Holds.RenewEvery() {
		return
	}
	c.returns.mu.Lock()
	defer c.returns.mu.Unlock()
	c.returns.at[returnedPart{sub.Name, sub.Head.AcceptTs, int(part)}] = now
}

// storeReturns offers each return until it is stored. Any takeover or acknowledgement can make one offer fail.
func (c *Catalog) storeReturns(ctx context.Context) {
	for pause := returnRetry; wait.Sleep(ctx, pause); {
		c.returns.mu.Lock()
		pause = returnRetry + time.Duration(len(c.returns.at))*pausePerReturn
		maps.DeleteFunc(c.returns.at, func(returned returnedPart, at uint64) bool { return !c.offerReturn(returned, at) })
		c.returns.mu.Unlock()
	}
}

// offerReturn reports whether the return still had to be stored.
func (c *Catalog) offerReturn(returned returnedPart, at uint64) bool {
	e := c.Lookup(returned.name)
	if e.Subscription == nil || e.Head.AcceptTs != returned.acceptTS || e.Progress[returned.part].AdvanceTS >= at {
		return false
	}
	write := progressWrite(e.Subscription, returned.part, e.Progress[returned.part])
	write.update.progress.AdvanceTs, write.yields = at, true
	c.writes.put(write)
	return true
}
