package backfill

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

// retryTime is how long a setback is still blamed once its task is in line again. A try that meets it anew then never changes the status.
const retryTime = 500 * time.Millisecond

// These are what a job waits for while nothing is amiss.
const forStore, forSlots = "the store to read its pages", "scan slots"

// stage is where a read is.
type stage int

const (
	atGate stage = iota
	atNode
	reading
	stages
)

// status is the part of a job that other goroutines look at.
type status struct {
	reads [stages]atomic.Int32

	mu struct {
		sync.Mutex
		// tasks has the first unread key of each task in hand.
		tasks map[*task]string
		// reads has the timestamp of each page that has had a slot, until it is sent.
		reads      map[*read]uint64
		shardsDone int
		counts     uint64
		// frontier is where the last shard that has had a slot ends.
		frontier string
		// joined, for a snapshot that began in the midst of its keys, spans the shards from there on that have had one. They do not move the frontier.
		joined keys.Range
		// trouble is the latest setback, until a page comes. It lapses at troubleEnds, which is zero while a task is backing off.
		trouble     string
		troubleEnds time.Time
	}
}

// Progress is how far a job has come.
type Progress struct {
	// Queued counts the shards before NextKey that are unfinished, and not being read.
	ShardsDone, Queued, Reading int
	// NextKey is where the shards begin whose turn has not come.
	NextKey string
}

// Progress may be called at any time.
func (j *Job) Progress() Progress {
	s := &j.status
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.counts++
	begun := 0
	for t, key := range s.mu.tasks {
		if (key < s.mu.frontier || s.mu.joined.Contains(key)) && !t.shard.borrowed && t.shard.counted != s.mu.counts {
			t.shard.counted, begun = s.mu.counts, begun+1
		}
	}
	beingRead := min(int(s.reads[reading].Load()), begun) // several reads may be of one shard
	progress := Progress{ShardsDone: s.mu.shardsDone, Queued: begun - beingRead, Reading: beingRead, NextKey: s.mu.frontier}
	if progress.NextKey == "" && progress.ShardsDone+progress.Reading > 0 { // a report would say by this that every shard has had its turn
		progress.NextKey = keys.Next("")
	}
	return progress
}

// released returns the unfinished tasks before the frontier.
func (s *status) released() (tasks []*task) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for t, key := range s.mu.tasks {
		if key < s.mu.frontier {
			tasks = append(tasks, t)
		}
	}
	return tasks
}

// Shortage says what work at the gate waits for, or returns "". Memory is not
// blamed while reads hold it in line for slots, since more would only lengthen that line.
func (p *Pool) Shortage(newcomer bool) string {
	shortage, ofMemory := p.Gate.Shortage(newcomer)
	if ofMemory && p.slotWaits.Load() > 0 {
		return ""
	}
	return shortage
}

// WaitingFor says what keeps the next page from coming, and whether the puller itself holds it back.
func (j *Job) WaitingFor() (what string, heldBack bool) {
	s := &j.status
	s.mu.Lock()
	defer s.mu.Unlock()
	shortage := j.pool.Shortage(j.request.Lane.Class == queue.Page)
	switch {
	case s.mu.trouble != "" && (s.mu.troubleEnds.IsZero() || time.Now().Before(s.mu.troubleEnds)):
		return s.mu.trouble, false
	case shortage != "" && s.reads[atGate].Load() > s.reads[atNode].Load():
		return shortage, true
	case s.reads[reading].Load() > 0:
		return forStore, false
	}
	return forSlots, false
}

// OldestTS returns the lowest timestamp as of which a page was read that is still to be sent, or the highest there is.
func (j *Job) OldestTS() uint64 {
	s := &j.status
	s.mu.Lock()
	defer s.mu.Unlock()
	oldest := uint64(math.MaxUint64)
	for _, ts := range s.mu.reads {
		oldest = min(oldest, ts)
	}
	return oldest
}

// count notes that a read is at a stage, until leave is called.
func (s *status) count(at stage) (leave func()) {
	s.reads[at].Add(1)
	return func() { s.reads[at].Add(-1) }
}

func (s *status) beginAt(origin string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.joined.Start = origin
}

// begin notes that r has a slot and a timestamp.
func (s *status) begin(r *read) {
	s.mu.Lock()
	defer s.mu.Unlock()
	frontier := &s.mu.frontier
	if origin := s.mu.joined.Start; origin != "" && r.task.span.End > origin {
		frontier = &s.mu.joined.End
	}
	s.mu.reads[r], *frontier = r.oldest, max(*frontier, r.task.span.End)
}

// hold notes a page that another job has read.
func (s *status) hold(r *read) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.reads[r] = r.oldest
}

func (s *status) forget(reads ...*read) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, r := range reads {
		delete(s.mu.reads, r)
	}
}

// track notes what is left of t. Nothing is once it is finished, or divided.
func (s *status) track(t *task, left keys.Range) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if left.Empty() {
		delete(s.mu.tasks, t)
	} else {
		s.mu.tasks[t] = left.Start
	}
}

func (s *status) finishShard() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.shardsDone++
}

func (s *status) setTrouble(waitingFor string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.trouble, s.mu.troubleEnds = waitingFor, time.Time{}
}

// allInLine notes that no task is backing off.
func (s *status) allInLine() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.mu.troubleEnds.IsZero() {
		s.mu.troubleEnds = time.Now().Add(retryTime)
	}
}
