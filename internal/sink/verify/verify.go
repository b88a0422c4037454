// Package verify compares a sink's copy with the store, as of the copy's watermark.
//
// The two give their rows in different orders. So a first reading only adds up the rows' digests, in buckets by their keys.
// If some buckets differ, a second reading keeps the rows of those. journal/verify.md has the reasons.
package verify

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/base/contain"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/tally"
)

// ErrChanged ends a comparison whose two sides may no longer be of the same keys.
var ErrChanged = errors.New("the subscription has been changed, repositioned or imported meanwhile; verify it again")

var freezing = wait.Backoff{First: 50 * time.Millisecond, Max: time.Second}

// Subject is the subscription whose copy it is.
type Subject struct {
	// Reader lacks only a part.
	Reader      *pullerv1.Reader
	Territories []keys.Share
	// HoldHistory blocks until ctx ends.
	HoldHistory func(ctx context.Context, ts uint64)
	// Now is above every commit so far.
	Now func(context.Context) (uint64, error)
	// Acknowledged is by part.
	Acknowledged func(context.Context) ([]Acknowledgement, error)
}

// Acknowledgement says that up to TS a part has had nothing to deliver but what is due.
type Acknowledgement struct {
	TS  uint64
	Due position.Due
}

// extend returns the last time as of which a copy should be the store. Idle files leave later
// watermarks unstored, and the store keeps history only from the acknowledged one.
func (a Acknowledgement) extend(stored destination.Checkpoint) uint64 {
	if receipt, stamped := position.ReceiptOf(stored.Position); stamped && receipt.Base == a.Due.Base && receipt.TS >= a.Due.TS {
		return max(stored.Watermark, a.TS)
	}
	return stored.Watermark
}

// Config describes one comparison.
type Config struct {
	Subject
	Freeze   func(context.Context) (destination.Copy, error)
	API      *client.Client
	Disk     *client.Disk
	Progress *Progress
	// Patience is how long the copy may have no watermark.
	Patience time.Duration
	// Stopped fails if the sink has, so that no watermark will come.
	Stopped func() error
	// Repair asks for the keys whose rescan mends the copy.
	Repair bool
}

// Progress is safe for concurrent use, once it has begun.
type Progress struct {
	activity  atomic.Pointer[string]
	watermark atomic.Uint64
	rows      [sides]atomic.Uint64
}

// Begin starts an activity, with no rows read.
func (p *Progress) Begin(activity string) {
	p.activity.Store(&activity)
	p.rows[inStore].Store(0)
	p.rows[inCopy].Store(0)
}

// Report says how far it has come.
func (p *Progress) Report() *fairfeedv1.Verification {
	return &fairfeedv1.Verification{Activity: *p.activity.Load(), Watermark: p.watermark.Load(), StoreRows: p.rows[inStore].Load(), CopyRows: p.rows[inCopy].Load()}
}

type comparison struct {
	Config
	copy destination.Copy
	// watermarks has each part's.
	watermarks []uint64
	// keys are those that it compares, but for any that isSkipped.
	keys      keys.Set
	isSkipped func(key []byte) bool
	// These count all the readings.
	rowsRead  [sides]uint64
	bytesRead uint64
}

// Run returns the outcome.
func Run(ctx context.Context, config Config) (outcome *fairfeedv1.Verification, _ error) {
	c := &comparison{Config: config, keys: keys.Set{keys.Everything}, isSkipped: func([]byte) bool { return false }}
	err := c.run(ctx, func(first *fairfeedv1.Verification, totals sums, found *suspects) error {
		outcome = first
		return c.conclude(outcome, totals, found)
	})
	return outcome, err
}

// run gives conclude the report of the first reading, while the copy is still frozen.
func (c *comparison) run(ctx context.Context, conclude func(*fairfeedv1.Verification, sums, *suspects) error) error {
	var holding sync.WaitGroup
	defer holding.Wait()
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	if err := c.freeze(ctx); err != nil {
		return err
	}
	defer c.copy.Close()
	oldest := slices.Min(c.watermarks)
	c.Progress.watermark.Store(oldest)
	holding.Go(func() { c.HoldHistory(ctx, oldest) })
	if running, runsAhead := c.copy.(destination.Running); runsAhead {
		s := settled{running, tally.New[settledRow](ctx, tally.All, settledBytes, c.Disk), new(int)}
		defer s.rows.Close()
		if err := c.settle(ctx, s); err != nil {
			return err
		}
		c.copy = s
		c.Progress.watermark.Store(c.watermarks[0])
	}

	c.Progress.Begin("comparing")
	totals := newSums()
	if err := c.readBoth(ctx, fail, totals.add); err != nil {
		return err
	}
	first, found := c.Progress.Report(), totals.suspects(suspectBytes)
	if found.any() {
		c.Progress.Begin("finding the rows that differ")
		if err := c.readBoth(ctx, fail, found.add); err != nil {
			return err
		}
	}
	if err := found.checkSteady(); err != nil {
		return err
	}
	return conclude(first, totals, found)
}

func (c *comparison) conclude(outcome *fairfeedv1.Verification, totals sums, found *suspects) error {
	listed, more := found.differences()
	outcome.Activity, outcome.Done, outcome.Equal, outcome.MoreDifferences = "", true, !found.any(), more
	for _, d := range listed {
		outcome.Differences = append(outcome.Differences, d.Difference)
	}
	if s, isSettled := c.copy.(settled); isSettled {
		var err error
		if outcome.Unchecked, err = s.unchecked(); err != nil {
			return err
		}
	}
	doubted := c.copy.Doubted()
	if !c.Repair || outcome.Equal && len(doubted) == 0 {
		return nil
	}
	rescan, err := c.planRepair(totals, listed, more)
	outcome.Rescan = rescan.Union(doubted).Proto()
	return err
}

func (c *comparison) freeze(ctx context.Context) error {
	c.Progress.Begin("waiting for the copy's watermark")
	for began, tries := time.Now(), 1; ; tries++ {
		err := c.tryFreeze(ctx)
		switch stopped := c.Stopped(); {
		case !errors.Is(err, destination.ErrNotWhole):
			return err
		case stopped != nil:
			return stopped
		case !freezing.Sleep(ctx, tries):
			return context.Cause(ctx)
		case time.Since(began) > c.Patience:
			return fmt.Errorf("%w; try again once `describe` says that the subscription is running, and its sink delivering", err)
		}
	}
}

func (c *comparison) tryFreeze(ctx context.Context) error {
	acknowledged, err := c.Acknowledged(ctx) // It comes first, so that the copy has every schema change up to there.
	if err != nil {
		return err
	}
	if c.copy, err = c.Freeze(ctx); err != nil {
		return err
	}
	if err := c.takeWatermarks(); err != nil {
		c.copy.Close()
		return err
	}
	for part, stored := range c.copy.Checkpoints() {
		c.watermarks[part] = acknowledged[part].extend(stored)
	}
	return nil
}

func (c *comparison) takeWatermarks() error {
	c.watermarks = nil
	for _, checkpoint := range c.copy.Checkpoints() {
		reader, _, err := position.Decode(checkpoint.Position)
		switch {
		case len(checkpoint.Position) == 0:
			return destination.ErrNotWhole
		case err != nil:
			return fmt.Errorf("the position that the copy has stored cannot be read: %w", err)
		case reader.GetEpoch() > c.Reader.Epoch:
			return ErrChanged
		case reader.GetEpoch() < c.Reader.Epoch || checkpoint.Watermark == 0:
			return destination.ErrNotWhole
		}
		c.watermarks = append(c.watermarks, checkpoint.Watermark)
	}
	if len(c.watermarks) != len(c.Territories) {
		return destination.ErrNotWhole
	}
	return nil
}

// readBoth visits the rows of the two sides, each side in a goroutine of its own.
func (c *comparison) readBoth(ctx context.Context, fail context.CancelCauseFunc, visit func(side, *destination.Entry)) error {
	read := func(s side, scan func(func(*destination.Entry)) error) {
		const betweenReports = 1024
		var rows uint64
		count := func(e *destination.Entry) {
			if rows++; rows%betweenReports == 0 {
				c.Progress.rows[s].Store(rows)
			}
			visit(s, e)
		}
		err := contain.Run(func() error { return scan(count) })
		c.rowsRead[s] += rows
		if c.Progress.rows[s].Store(rows); err != nil {
			fail(fmt.Errorf("reading the %s: %w", s, err))
		}
	}
	store := newStoreScan(ctx, c)
	var reading sync.WaitGroup
	reading.Go(func() {
		defer store.allListed() // Only now, or the copy would blame itself for the store's failure.
		read(inStore, store.run)
	})
	read(inCopy, func(visit func(*destination.Entry)) error { return c.copy.Scan(store.tableOf, visit) })
	reading.Wait()
	return context.Cause(ctx)
}
