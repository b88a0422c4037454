package backfill

import (
	"fmt"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

// A replay is a newcomer's read of history. It waits among the snapshots, and has no forecast to tell when it must pass them.
// So it does from replayAgesAt until its time is up, and is announced as paced if it has not ended by replayPacedAt.
const replayAgesAt, replayPacedAt = agedAfter * hurryInterval, (agedAfter + agingSpread) * hurryInterval

func (j *Job) replays() bool { return j.scan == nil && j.request.Lane.Class == queue.Page }

// Aged reports whether the job is a replay that now passes every priority.
func (j *Job) Aged() bool {
	age := j.request.Waited + time.Since(j.began)
	return j.replays() && replayAgesAt <= age && age < queue.MaxWait
}

// Pacing announces a replay that will be late, or returns "". count gives the shards of some keys.
func (j *Job) Pacing(count func(keys.Set) uint64) string {
	age := time.Since(j.began)
	if !j.replays() || j.request.Waited+age < replayPacedAt {
		return ""
	}
	done := uint64(j.Progress().ShardsDone)
	all := max(count(j.request.Ranges), done+1)
	left := age / time.Duration(max(done, 1)) * time.Duration(all-done)
	return fmt.Sprintf("its replay is paced: one slice has read %d of %d shards, and at that rate needs another %s", done, all, left.Round(time.Minute))
}
