package backfill

import (
	"errors"
	"time"

	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

// If the store will not hold history for as long as snapshots take by turns, none of them
// ever finishes. So for a while after one has been outlived, they go one after another.
const (
	oneByOneFor = 10 * time.Minute
	// An overdue page would pass its betters, so none falls due for the first half of the usual window.
	rankedDelay = 4 * time.Minute
)

// noteEnd learns from a snapshot that the store collected while it was being read.
func (j *Job) noteEnd() {
	if _, gone := errors.AsType[*GoneError](j.err); gone && j.request.History == nil && j.Status().ShardsDone > 0 {
		until := time.Now().Add(oneByOneFor)
		j.pool.oneByOneUntil.Store(&until)
	}
}

// rank orders snapshots by owner, if they go one by one. That is the same on every puller
// and at every try: by age, each would get the slots just before it is outlived.
func (j *Job) rank() {
	r := &j.request
	r.Owner &^= queue.Ranked // an id may have that bit by chance
	if until := j.pool.oneByOneUntil.Load(); until != nil && j.began.Before(*until) && r.History == nil {
		r.Owner, r.Delay, r.Window = r.Owner|queue.Ranked, rankedDelay+r.Delay/2, r.Window/2
	}
}
