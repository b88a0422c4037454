package backfill

import (
	"errors"
	"math/rand/v2"
	"time"

	"github.com/fairfeed/fairfeed/internal/slots"
)

// If the store will not hold history for as long as snapshots take by turns, none of them
// ever finishes. So for a while after one has been outlived, they go one after another.
const (
	oneByOneFor = 10 * time.Minute
	// Such snapshots share a lane, and fall due within rankWindow after rankWindow.
	rankWindow = 4 * time.Minute
)

// noteEnd learns from a snapshot that the store collected while it was being read.
func (j *Job) noteEnd() {
	if _, gone := errors.AsType[*GoneError](j.err); gone && j.request.History == nil && j.Status().ShardsDone > 0 {
		until := time.Now().Add(oneByOneFor)
		j.pool.oneByOneUntil.Store(&until)
	}
}

// rank gives a snapshot its place, if they go one by one. It is the same on every puller
// and at every try: by age, each would get the slots just before it is outlived.
func (j *Job) rank() {
	if until := j.pool.oneByOneUntil.Load(); until != nil && j.began.Before(*until) && j.request.History == nil {
		place := rand.New(rand.NewPCG(j.request.Owner, 0)).Int64N(int64(rankWindow))
		j.request.Owner, j.rankedDue = slots.SharedOwner, j.began.Add(rankWindow+time.Duration(place))
	}
}
