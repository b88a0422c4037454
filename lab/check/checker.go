// Package check judges every row of a subscription against the store's truth.
// It shares no logic with the product.
//
// Each row is first verified on its own, which any goroutine may do, and then
// entered in a ledger that keeps one word per key. A change that is missing at
// a watermark shows when it comes late, when its successor comes, or in the
// final sweep over every key; so nothing is sampled, and no list of expected
// changes is ever built.
package check

import (
	"fmt"
	"iter"
	"sync"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// Config describes what one consumer should receive.
type Config struct {
	Workload *workload.Workload
	Keys     Keys
	// Tables is set if it follows them by name. Keys then has all that they ever have, and each value is Cells.
	Tables  []*workload.Table
	StartTS uint64
	// Snapshot is whether one was asked for, and Rolling whether its rows may be as of any time since the start.
	Snapshot, Rolling bool
	// KeysOnly is whether every value must be left out.
	KeysOnly bool
	// OrderByTable is whether a row may come before another table's schema change.
	OrderByTable bool
	// FirstReceipt is told of each change when it first arrives.
	FirstReceipt func(commitTS, receivedTS uint64)
	// Editions is set if the subscription will be changed in place. A part that a change adds starts with no keys.
	Editions *Editions

	// later marks an edition after a change. The replicas, and not its ledger, know which rows it owes.
	later bool
}

// Tally is what a checker has found.
type Tally struct {
	// Rows counts everything received, and Duplicates what had come before.
	Rows, Duplicates int64
	// SnapshotRows and SnapshotRepeats count first and later receipts.
	SnapshotRows, SnapshotRepeats int64
	// SnapshotBytes and ChangeBytes add up the keys and values received.
	SnapshotBytes, ChangeBytes int64
	// SnapshotSize is the true number of rows. Finish sets it.
	SnapshotSize int64
	// Rewinds includes reopened streams.
	Rewinds       int64
	SchemaChanges int64
	Violations    int64
	// Examples describes the first few violations.
	Examples []string
}

// Violate records a broken promise.
func (t *Tally) Violate(format string, args ...any) {
	const maxExamples = 5
	t.Violations++
	if len(t.Examples) < maxExamples {
		t.Examples = append(t.Examples, fmt.Sprintf(format, args...))
	}
}

// consumer is what the checkers of one consumer's editions share.
type consumer struct {
	Tally
	// PageTimestamps holds those of the snapshot rows received.
	PageTimestamps map[uint64]bool

	// original holds its keys at creation, and checkers the first checker and all that have opened since.
	original         []Keys
	checkers         []*Checker
	opened           bool
	highestWatermark uint64
}

// Checker follows one consumer through all its streams of one edition. Verify is safe for
// concurrent use; the other methods take events one at a time, in order.
type Checker struct {
	*consumer
	// edition counts the changes in place so far. It is -1 for an edition that nobody asked for.
	edition int
	config  Config
	rows    *backgroundRows
	ledger  *ledger
	schemaPlace
	// diary holds the events that concern other keys, whose truth is known only at the end.
	diary     diary
	watermark uint64
	// finished is whether this stream has announced the end of the snapshot.
	finished bool
	// saved is whether there has been a checkpoint, and savedRows whether one has covered rows. sawRows is of this stream's snapshot.
	saved, savedRows, sawRows bool
	// rowsAtOpen is the count of Rows when this stream opened.
	rowsAtOpen int64
}

// New returns a checker for a consumer that has received nothing.
func New(config Config) *Checker {
	owner := &consumer{PageTimestamps: map[uint64]bool{}, original: []Keys{config.Keys}}
	owner.checkers = []*Checker{owner.newChecker(config, 0)}
	return owner.checkers[0]
}

func (owner *consumer) newChecker(config Config, edition int) *Checker {
	c := &Checker{consumer: owner, edition: edition, config: config, rows: newBackgroundRows(config.Workload, config.Keys), schemaPlace: newSchemaPlace(config)}
	if config.Rolling {
		c.rows.wholeTS = workload.Never
	}
	c.ledger = newLedger(c.rows, &c.config, &c.Tally)
	if !config.Snapshot {
		// Scattered changes would otherwise fault in every page during the first measured seconds.
		clear(c.ledger.marks)
	}
	return c
}

// Batch is the rows of one event, verified but not yet in order.
type Batch struct {
	// Rows counts all of them.
	Rows                       int
	snapshotBytes, changeBytes int
	receivedTS                 uint64
	background                 []delivery
	written                    []writtenRow
	pageTimestamps             []uint64
	logged                     []loggedRow
	faults                     []string
	// shapes is of the rows of tables that have DDL, and truth is space for one row.
	shapes []shape
	truth  Cells
	// These are of the row that is being verified.
	history  workload.History
	physical *workload.Physical
}

func (b *Batch) countBytes(snapshot bool, n int) {
	if snapshot {
		b.snapshotBytes += n
	} else {
		b.changeBytes += n
	}
}

// spareBatches keeps their space in the processor's cache, where new space would not be.
var spareBatches = sync.Pool{New: func() any { return new(Batch) }}

// Verify checks all that can be said of each row alone.
func (c *Checker) Verify(changes iter.Seq[client.Change], receivedTS uint64) *Batch {
	b := spareBatches.Get().(*Batch)
	*b = Batch{receivedTS: receivedTS, background: b.background[:0], truth: b.truth}
	for change := range changes {
		b.Rows++
		b.countBytes(change.Op == client.Snapshot, len(change.Key)+len(change.Value))
		if c.config.Editions != nil {
			b.logged = append(b.logged, loggedRow{string(change.Key), change.CommitTS, change.Op})
		}
		if fault := c.verify(b, &change); fault != "" {
			b.faults = append(b.faults, fmt.Sprintf("key %q at %d: %s", change.Key, change.CommitTS, fault))
		}
	}
	return b
}

func (c *Checker) verify(b *Batch, change *client.Change) (fault string) {
	start, snapshot := c.config.StartTS, change.Op == client.Snapshot
	switch {
	case snapshot && !c.config.Snapshot:
		return "a snapshot row, but no snapshot was asked for"
	case snapshot && c.config.Rolling && (change.CommitTS < start || change.CommitTS > b.receivedTS+clockSkew):
		return fmt.Sprintf("a snapshot row that is not from between the start, %d, and the present", start)
	case snapshot && !c.config.Rolling && change.CommitTS != start:
		return fmt.Sprintf("a snapshot row without the snapshot's timestamp, %d", start)
	case !snapshot && change.Op != client.Put && change.Op != client.Delete:
		return "unknown operation"
	case c.config.KeysOnly && (len(change.Value) > 0 || change.HasPrevious()):
		return "a value, but only keys were asked for"
	case !snapshot && change.CommitTS <= start:
		return fmt.Sprintf("not after the subscription's start, %d", start)
	}
	if last := len(b.pageTimestamps) - 1; snapshot && (last < 0 || b.pageTimestamps[last] != change.CommitTS) {
		b.pageTimestamps = append(b.pageTimestamps, change.CommitTS)
	}
	history, computed := &b.history, true
	if b.physical = c.config.Workload.FindRow(history, change.Key); b.physical == nil {
		*history, computed = c.config.Workload.Find(change.Key)
	}
	if !computed || !history.Background() {
		if !c.config.Keys.Contains(change.Key) {
			return outOfRange
		}
		if version, ingested := c.config.Workload.Ingested(change.Key); ingested {
			return c.verifyIngested(change, version, c.config.Workload.IngestedAt(change.Key))
		}
		b.written = append(b.written, writtenRow{NewWrite(change.Key, change.Value, change.Op == client.Delete, change.CommitTS), snapshot, c.config.KeysOnly})
		return ""
	}
	slot, ok := c.rows.slot(history.Row)
	if !ok || c.rows.hashed.contains(slot) && !c.config.Keys.Contains(change.Key) {
		return outOfRange
	}
	base := history.At(start)
	var version workload.Version
	switch {
	case change.CommitTS == start:
		version = history.Value(base)
	case snapshot:
		version = history.Value(history.At(change.CommitTS))
	default:
		version, ok = history.Change(change.CommitTS)
	}
	if !ok {
		return neverCommitted
	}
	if !snapshot && change.CommitTS >= droppedTS(c.config.Workload, b.physical) {
		return "written to a table that had been truncated"
	}
	b.background = append(b.background, newDelivery(slot, uint32(version.N-base), change.CommitTS, snapshot))
	if version.Delete != (change.Op == client.Delete) || c.config.Tables == nil && !c.config.KeysOnly && !version.HasValue(change.Value) {
		return wrongValue
	}
	if snapshot && change.StartTS != 0 || !snapshot && change.StartTS != history.StartTS(version) {
		return "not its transaction's start timestamp"
	}
	if c.config.Tables != nil {
		return c.verifyCells(b, change.Value, history, version, snapshot)
	}
	return ""
}

// verifyIngested checks a row that need not arrive at all, since the store's live feed omits it.
func (c *Checker) verifyIngested(change *client.Change, version workload.Version, commitTS uint64) (fault string) {
	if change.CommitTS < commitTS || change.Op != client.Snapshot && change.CommitTS != commitTS {
		return neverCommitted
	}
	if change.Op == client.Delete || !c.config.KeysOnly && !version.HasValue(change.Value) {
		return wrongValue
	}
	return ""
}

// clockSkew is how far a consumer's clock may trail the store's.
const clockSkew = workload.Second

const (
	outOfRange     = "outside the subscription's ranges"
	neverCommitted = "no such change was committed"
	wrongValue     = "not the true value"
)

// Receive enters a verified batch, and takes it over.
func (c *Checker) Receive(b *Batch) {
	defer spareBatches.Put(b)
	c.Rows += int64(b.Rows)
	c.sawRows = c.sawRows || b.snapshotBytes > 0
	c.SnapshotBytes += int64(b.snapshotBytes)
	c.ChangeBytes += int64(b.changeBytes)
	for _, fault := range b.faults {
		c.Violate("%s", fault)
	}
	for _, ts := range b.pageTimestamps {
		c.PageTimestamps[ts] = true
	}
	c.placeRows(b)
	c.ledger.receive(b.background, b.receivedTS)
	c.diary.addRows(b.written, b.receivedTS)
	c.log(logged{kind: client.Rows, rows: b.logged})
}

// Open begins a stream. Whatever came after the last checkpoint is forgotten and must come again.
func (c *Checker) Open() {
	if c.opened {
		c.Rewinds++
	}
	if last := c.checkers[len(c.checkers)-1]; last != c {
		c.checkers = append(c.checkers, c)
		if c.edition < 0 || c.edition < last.edition && last.saved {
			c.Violate("a stream opened at an edition that nobody asked for, or that its position had passed")
		}
	}
	c.opened, c.finished, c.sawRows, c.rowsAtOpen = true, false, false, c.Rows
	c.schemaTS, c.listed = c.savedTS, false
	c.log(logged{kind: client.Opened, ts: c.ledger.floor})
	c.enter(false, (*ledger).reopen)
}

// Rewind announces that the changes above ts in the ranges come again.
func (c *Checker) Rewind(ranges []*fairfeedv1.KeyRange, ts uint64) {
	c.Rewinds++
	if ts < c.watermark {
		c.Violate("a rewind to %d, below the watermark %d", ts, c.watermark)
	}
	c.enter(false, func(l *ledger) { l.rewind(ranges, ts) })
}

// FinishSnapshot announces that no snapshot row follows.
func (c *Checker) FinishSnapshot() {
	c.finished = true
	c.enter(false, func(l *ledger) { l.snapshotOver = true })
}

// Checkpoint records a position that the consumer saves. Resuming from it
// skips the changes up to resumeTS, so that is held to a watermark's standard.
func (c *Checker) Checkpoint(resumeTS, watermark uint64) {
	if watermark != 0 && watermark < c.highestWatermark {
		c.Violate("the watermark went back from %d to %d", c.highestWatermark, watermark)
	}
	c.placeCheckpoint(resumeTS, watermark)
	c.watermark, c.highestWatermark, c.saved = max(c.watermark, watermark), max(c.highestWatermark, watermark), true
	c.savedRows = c.savedRows || resumeTS > c.config.StartTS || c.sawRows && !c.config.Rolling
	floor, wholeSnapshot := max(resumeTS, c.watermark), c.finished || c.watermark != 0
	c.log(logged{kind: client.Checkpoint, ts: floor, watermark: watermark})
	c.enter(true, func(l *ledger) { l.checkpoint(floor, wholeSnapshot, watermark != 0) })
}

func (c *Checker) enter(checkpoint bool, event func(*ledger)) {
	event(c.ledger)
	c.diary.addEvent(event, checkpoint)
}

// Finish checks the written keys, and sweeps every key for what never came, in every edition.
// The record must have been read after the last event arrived.
func (c *Checker) Finish(record *Record) {
	for _, edition := range c.checkers {
		edition.finish(record)
	}
}

func (c *Checker) finish(record *Record) {
	c.ledger.sweep()
	keys := record.within(c.config.Keys)
	c.diary.replay(keys, newLedger(keys, &c.config, &c.Tally))
	c.ledger, c.diary = nil, nil
}
