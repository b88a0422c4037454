package backfill

import "github.com/fairfeed/fairfeed/internal/schedule/queue"

// An outranked job has one part in outrankedParts of a share. Its reads would otherwise hold most of the memory while they wait for slots.
const outrankedParts = 4

// The first snapshot of a lane has at most firstShares of memory, since its consumer may turn out slow.
const firstShares = 3

// share is the memory that the job of a request may hold. One more is kept for the next to come.
// Jobs of a lower priority do not count: the slots that a job has no memory for would be theirs.
func (p *Pool) share(r *Request) int64 {
	jobs := p.competing.Load()
	for lower := r.Lane.Priority + 1; lower <= queue.Low; lower++ {
		jobs -= p.newcomers[lower.Index()].Load()
	}
	share := p.Gate.Memory() / (max(jobs, 1) + 1)
	if p.outranked(r.Lane) {
		return share / outrankedParts
	}
	return share
}

// share is the pool's, but larger for the first snapshot of a lane. The slots that it had no memory for would go to those behind it.
func (j *Job) share() int64 {
	share := j.pool.share(&j.request)
	jobs := max(j.pool.competing.Load(), j.queuedBehind+1) + 1
	return min(share*jobs/(jobs-j.queuedBehind), share*firstShares)
}

// amongAll returns what a share would be if the stalled jobs had one too. It bounds
// what a job may keep once it has stalled, and so its pages, since any number may stall.
func (p *Pool) amongAll(share int64) int64 {
	competing := max(p.competing.Load(), 1)
	return share * (competing + 1) / (max(p.jobs.Load(), competing) + 1)
}

func (j *Job) countQueuedBehind() {
	if j.scan == nil {
		return
	}
	j.scan.mu.Lock()
	defer j.scan.mu.Unlock()
	j.queuedBehind = 0
	for _, other := range j.scan.all {
		switch rank := other.job.request.Rank; {
		case other.space.lane != j.request.Lane, !other.job.competing.Load():
		case rank > j.request.Rank:
			j.queuedBehind++
		case rank < j.request.Rank:
			j.queuedBehind = 0
			return
		}
	}
}

// outranked reports whether lane is a newcomer's, and the pool has another with a higher priority.
func (p *Pool) outranked(lane queue.Lane) bool {
	for higher := queue.Aged; higher < lane.Priority; higher++ {
		if p.newcomers[higher.Index()].Load() > 0 {
			return lane.Class == queue.Page
		}
	}
	return false
}

// compete counts the job among those that divide the memory, or takes it out. One whose receiver has stalled
// starts no reads, so a share or a priority that it kept would only slow the others, for as long as a consumer liked.
func (j *Job) compete(does bool) {
	switch did := j.competing.Swap(does); {
	case does && !did:
		j.count(1)
	case did && !does:
		j.count(-1)
	}
}

func (j *Job) count(delta int64) {
	j.pool.competing.Add(delta)
	if lane := j.request.Lane; lane.Class == queue.Page {
		j.pool.newcomers[lane.Priority.Index()].Add(delta)
	}
}

// followPriority applies a change in the job's priority, or the coming of a higher one, to the reads that are in line.
func (j *Job) followPriority() {
	was := j.outranked
	if j.outranked = j.pool.outranked(j.request.Lane); j.outranked && !was {
		j.routes.recall()
	}
	priority := j.ownPriority
	if j.Aged() {
		priority = queue.Aged
	} else if j.request.Priority != nil {
		priority = j.request.Priority()
	}
	if lane := &j.request.Lane; priority != lane.Priority {
		if j.competing.Load() {
			j.pool.newcomers[lane.Priority.Index()].Add(-1)
			j.pool.newcomers[priority.Index()].Add(1)
		}
		lane.Priority = priority
		j.routes.recall()
	}
}

// turn returns where the next read of t stands.
func (j *Job) turn(t *task) queue.Turn {
	turn := queue.Turn{Lane: j.request.Lane, Rank: j.request.Rank}
	if t.hurried {
		turn.Rank = 0
	} else if turn.Rank > 0 && j.scan != nil && j.scan.wantedByOthers(t.span.Start) {
		turn.Rank-- // ahead of what only its own subscription lacks, at any puller
	}
	if t.aged() {
		turn.Priority = queue.Aged
	}
	return turn
}
