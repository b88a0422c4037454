package backfill

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

const (
	// extendAfter is how often a job raises the timestamp up to which it reads the shards that it has yet to begin.
	// It is not done for each shard, since every different timestamp is another step in the stream's progress by range.
	extendAfter = 2 * time.Second
	// historyGrace is how long a catch-up that is no longer wanted may go on. It is short, since a catch-up can be of any length.
	historyGrace = 200 * time.Millisecond
	// historyPatience is short of readPatience, since a node can lose a catch-up without a word, and the stream must be fresh within 30 s of that.
	historyPatience = 15 * time.Second
	// A job's first shards wait for company. All readers of a shard meet its gap within gatherFor, and each would find a slot free.
	gatherFor, gatheredShards = 60 * time.Millisecond, 8
	// A node's message of up to smallMessageBytes needs no memory of the gate's. A larger one is held as it came, and in a page.
	smallMessageBytes, messageCopies = 256 << 10, 2
	// So many of a puller's reads take any message. Few nodes never have more under way, and are spared the refusals.
	unboundedReads = 2
	// A read asks for at most one part in messageParts of the gate's memory for its messages, or it might never have room.
	messageParts = 4
)

// errPlanAgain ends a read that its task must ask for in another way, such as with more memory.
var errPlanAgain = errors.New("the read must be planned again")

// History is the Source of the changes above From, or above Ahead where that is later. It serves one job.
type History struct {
	From     uint64
	Ahead    keys.Timeline
	Previous change.Previous
	// Resolved says how far the store has resolved the job's ranges by now, which is as far as a shard is read:
	// the store sends those changes anyway, and the log may have lost them when the job ends.
	Resolved func() uint64
	// End, unless 0, is where it stops if the store has resolved more.
	End uint64
	// Ceiling, if set, may fall while the job runs. Pages need not have the changes above it, whatever they claim.
	Ceiling *atomic.Uint64

	resolved uint64
	extended time.Time
	// messageBytes would hold the messages of its recent reads.
	messageBytes atomic.Int64
	usual        usualShard
}

// historyState is how far a task is to be read, and has been.
type historyState struct {
	// The store's history is final up to resolved, and the task wants it up to newest.
	resolved, newest uint64
	// partial is how far one of its keys is delivered, if that takes several pages.
	partial keys.Step
	cursor  *tikv.KeyCursor
	// versionsHidden says that such a key needs a versionList.
	versionsHidden bool
	// pause is where its last read left a catch-up, or nil.
	pause *pause
	// shared says that other jobs had a share in that read, and are likely to come back for the next.
	shared bool
	// long says that the shard is written so much that its read is announced as long work.
	long bool
	// messageBytes would hold those of its last read.
	messageBytes int
}

// longKey returns the progress of t's first key, if a read has ended in its midst.
func (t *task) longKey() (_ keys.Step, ok bool) {
	return t.history.partial, t.history.partial.Contains(t.span.Start)
}

func (*History) maxPiledUp() int { return 4 * maxTasks }

func (*History) grace() time.Duration { return historyGrace }

func (*History) firstPatience() time.Duration { return historyPatience }

func (h *History) adopt(t *task) {
	if time.Since(h.extended) > extendAfter {
		h.resolved, h.extended = max(h.resolved, h.Resolved()), time.Now()
	}
	t.history.resolved, t.history.newest = h.resolved, min(h.resolved, cmp.Or(h.End, h.resolved))
}

func (h *History) plan(r *read, mostBytes int) {
	r.oldest = max(h.From, h.Ahead.Clip(r.task.span).Min(r.wanted))
	r.maxBytes = min(max(4*int(r.job.meanBytes), minPageBytes), mostBytes, maxPageBytes)
	if !r.task.history.partial.Empty() { // Each key that outgrows a page ends a catch-up, and this shard may have more.
		r.maxBytes = max(r.maxBytes, int(min(r.job.pool.Gate.Memory()/pagesPerShare, maxPageBytes)))
	}
	r.messageBytes = max(r.task.history.messageBytes, int(h.messageBytes.Load()), smallMessageBytes)
	if _, long := r.task.longKey(); long { // Its page has room for its replies.
		r.messageBytes = 0
	}
}

// messageMemory returns what r asks of the gate beside its pages.
func (r *read) messageMemory() int64 {
	return min(messageCopies*int64(max(r.messageBytes-smallMessageBytes, 0)), r.job.pool.Gate.Memory()/messageParts)
}

// learn follows a read of t. Its next rows may be somewhat larger.
func (h *History) learn(t *task, largestBytes int) {
	t.history.messageBytes = min(largestBytes*3/2, tikv.MaxHistoryMessageBytes)
	h.messageBytes.Store(max(int64(t.history.messageBytes), h.messageBytes.Load()*3/4))
}

// owes reports whether r's task has yet to deliver a key's change at ts.
func (h *History) owes(r *read, key []byte, ts uint64) bool {
	state := &r.task.history
	delivered := ts <= max(r.oldest, h.Ahead.At(key)) || ts <= state.partial.TS && string(key) == state.partial.Start
	return !delivered && ts <= h.upTo(r.task) && r.wanted.Contains(string(key))
}

// upTo returns the latest change that t still wants.
func (h *History) upTo(t *task) uint64 {
	if h.Ceiling == nil {
		return t.history.newest
	}
	return min(t.history.newest, h.Ceiling.Load())
}

func (h *History) advance(r *read, page Page) Page {
	t := r.task
	page.Range, page.TS = page.Intersect(t.span), min(page.TS, t.history.newest)
	if page.Empty() {
		return Page{}
	}
	if page.shared != nil {
		page.Changes = change.Filter(page.Changes, func(c *change.Change) bool {
			c.Keep(h.Previous)
			return h.owes(r, c.Key, c.CommitTS)
		})
	}
	switch partial, long := t.longKey(); {
	case page.TS == t.history.newest:
		t.span.Start = page.End
		if long {
			r.job.lists.drop(partial.Start)
		}
	case !long:
		t.history.partial, t.history.cursor = page.Step, new(tikv.KeyCursor)
	case page.TS > partial.TS:
		t.history.partial = page.Step
	}
	return page
}

// perform goes on with a task's paused catch-up, or else starts a run. It passes the reads on as they are served, by that or by other jobs' runs.
func (h *History) perform(ctx context.Context, reads []*read) {
	served, readers := make(chan *read, len(reads)), make([]*historyReader, len(reads))
	for i, r := range reads {
		readers[i] = &historyReader{read: r, source: h, served: served}
	}
	job, t := reads[0].job, reads[0].task
	paused := t.history.pause
	if t.history.pause = nil; paused.awaits(t) {
		paused.resume(readers[0])
	} else {
		job.readers.Go(newHistoryRun(readers).perform) // it may outlast these reads
	}
	for left := len(reads); left > 0; {
		batch := []*read{<-served}
		for len(served) > 0 {
			batch = append(batch, <-served)
		}
		checkSafepoint(ctx, batch)
		left -= len(batch)
		job.finished <- batch
	}
}

// checkSafepoint checks some reads of one job by the oldest.
func checkSafepoint(ctx context.Context, reads []*read) {
	var oldest *read
	for _, r := range reads {
		if r.err == nil && (oldest == nil || r.oldest < oldest.oldest) {
			oldest = r
		}
	}
	if oldest == nil {
		return
	}
	err := oldest.checkSafepoint(ctx)
	for _, r := range reads {
		r.err = cmp.Or(r.err, err)
	}
}

// historyReader is a read of history that waits to be served, by its own run or another's.
type historyReader struct {
	*read
	source *History
	run    *historyRun
	// shard is that of its task, which only whoever serves the read may look at.
	shard uint64
	// served gets the read, and never blocks. Until then, the read's result and error belong to whoever has the slot.
	served chan<- *read
}

// fail serves r without a page.
func (r *historyReader) fail(err error) {
	r.err = err
	r.served <- r.read
}

// span is the keys that r would read. A key that is partly delivered is finished on its own.
func (r *historyReader) span() (_ keys.Range, long bool) {
	if partial, long := r.task.longKey(); long {
		return partial.Range, true
	}
	return r.task.span, false
}
