// Package verify checks a run's record against fairfeed's promises. It does no
// I/O and judges no timing: the record's clock only tells what came before what.
package verify

import (
	"fmt"
	"maps"
	"slices"

	"github.com/fairfeed/fairfeed/lab/history/record"
)

// Promise names something that must hold. docs/internals/history-check.md describes each.
type Promise string

// The promises.
const (
	Complete  Promise = "complete"
	Snapshot  Promise = "snapshot"
	Genuine   Promise = "genuine"
	Previous  Promise = "previous-values"
	Ordered   Promise = "ordered"
	Replay    Promise = "replay"
	Monotonic Promise = "monotonic"
	Bank      Promise = "bank"
	Resume    Promise = "resume"
	Start     Promise = "start"
	Parts     Promise = "parts"
	Fenced    Promise = "fenced"
	Takeover  Promise = "takeover"
	Replica   Promise = "replica"
	Edits     Promise = "edits"
	Batches   Promise = "batches"
	Versions  Promise = "versions"
	Table     Promise = "table"
	Positions Promise = "positions"
	Errors    Promise = "errors"
	Delivered Promise = "delivered"
	Schemas   Promise = "schemas"
	Unfed     Promise = "unfed"
	// Store is the store's promise and not fairfeed's. If it fails, the other verdicts mean little.
	Store Promise = "store"
)

// Violation is one broken promise.
type Violation struct {
	Promise Promise
	// Where names the subscription, stream and event.
	Where, What string
}

func (v Violation) String() string { return fmt.Sprintf("%s: %s: %s", v.Promise, v.Where, v.What) }

// Counts says how much was checked.
type Counts struct {
	Committed, Aborted, Changes                       int
	Generations, Streams, Rows, SnapshotRows, Rewinds int
	Watermarks, BankTotals, Acks, HistoryGone         int
	Imports, Edits, Trials, RollingRows               int
	SinkRows, SinkEpochs, SinkClears, OutOfTurn       int
	TableReads, TableTotals                           int
	RowChanges, TypedRows, TypedSnapshotRows          int
	SchemaChanges, TypedCopies                        int
}

// Result is the verdict on a record.
type Result struct {
	Counts Counts
	// Violations holds the first of each promise on each stream, since the rest tend to follow from it.
	Violations []Violation
}

func (r *Result) add(p Promise, where, format string, args ...any) {
	r.Violations = append(r.Violations, Violation{p, where, fmt.Sprintf(format, args...)})
}

// Check judges a record.
func Check(h *record.History) Result {
	var result Result
	truth := newTruth(h, &result)
	for _, mishap := range h.Mishaps {
		result.add(Errors, "the run", "%s", mishap)
	}
	for _, r := range h.Refusals {
		result.Counts.HistoryGone++
		if r.TS > r.SafePoint {
			result.add(Errors, r.Subscription, "a start at %d was refused, but the store had history from %d", r.TS, r.SafePoint)
		}
	}
	for _, trial := range h.Trials {
		checkTrial(h, trial, &result)
	}
	past := map[string][]*generation{}
	for _, recorded := range h.Generations {
		g := newGeneration(h, recorded, past[recorded.Subscription], truth, &result)
		g.check()
		past[g.Subscription] = append(g.earlier, g)
	}
	for _, name := range slices.Sorted(maps.Keys(past)) {
		past[name][len(past[name])-1].checkDelivered()
	}
	lastPlace := map[string]*sink{}
	for _, sink := range h.Sinks {
		lastPlace[sink.Subscription] = checkSink(h, sink, lastPlace[sink.Subscription], truth, &result)
	}
	return result
}
