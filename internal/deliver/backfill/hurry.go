package backfill

import (
	"context"
	"errors"
	"slices"
	"time"
)

const (
	// hurryInterval is how often a job looks for shards that it has passed over, or that have waited long.
	hurryInterval = 30 * time.Second
	// A task is aged after agedAfter such looks, or up to agingSpread more, so that a job's tasks do not all pass an urgent job at once.
	agedAfter, agingSpread = 8, 8
)

// errRecalled ends the wait of a read whose task is to be put in line again.
var errRecalled = errors.New("its place in line has changed")

// hurry gives the shards that the job has passed over a first page ahead of all other work of their lane.
//
// A job whose turn is far off still takes a slot that is idle. A status then says that every shard before
// that one has been released, and promises it a start within ten minutes. On a busy node it would wait
// for all of its subscription's earlier slices instead, and for older snapshots.
//
// Any task that is released or in line, and has had no page for minutes, is hurried too, and past every priority.
func (r *router) hurry() {
	released := make(map[*task]bool)
	for _, n := range r.nodes {
		for t := range n.reads {
			released[t] = false
		}
	}
	for _, t := range r.status.released() {
		released[t] = true
	}
	hurried := false
	for t, isReleased := range released {
		t.looks++
		t.hurried = t.hurried || isReleased && !t.begun || t.aged()
		hurried = hurried || t.hurried
	}
	if hurried { // The reads that are in line have the old order, and hold the memory that the hurried ones need.
		r.recall()
	}
}

func (t *task) aged() bool { return t.looks >= agedAfter+t.number%agingSpread }

// recall ends the waits of all reads that are in line, so that they take their places anew.
func (r *router) recall() {
	for _, n := range r.nodes {
		slices.SortFunc(n.ready, compareTurns)
		n.recall(errRecalled)
		n.inLine, n.recall = context.WithCancelCause(r.life)
	}
}
