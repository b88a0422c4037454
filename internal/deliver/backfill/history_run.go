package backfill

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
	"github.com/fairfeed/fairfeed/internal/schedule/slots"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// Most shards' history takes a node a few milliseconds. The way through the gate, the slots and the job would take as long, and
// cost more CPU than the rows. So a run takes that way once for many shards of a node. See journal/history-speed.md.
const (
	// A run is planned to hold its slot for runTime, as a page would, and begins no read after twice that.
	runTime = 60 * time.Millisecond
	// It has at most maxRunReads, which are expected to bring at most maxRunBytes.
	maxRunReads, maxRunBytes = 16, 512 << 10
	// usualMemory is about how many recent shards a usualShard reflects.
	usualMemory = 128
)

// followerMemory returns what a run sets aside for the pages of a read that is expected to take so much of the link.
func followerMemory(linkBytes int64) int64 { return 2*linkBytes + 2<<10 }

// usualShard is what the first read of a shard has lately taken.
type usualShard struct {
	mu        sync.Mutex
	count     int64
	linkBytes int64
	slotTime  time.Duration
	// company counts down from the last read that was shared. Meanwhile runs wait for company too, which keeps the jobs in step.
	company int
}

func (u *usualShard) hadCompany() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.company > 0
}

func (u *usualShard) noteCompany(shared bool) {
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.company = max(u.company-1, 0); shared {
		u.company = maxRunReads
	}
}

// note counts any large shard as one that just fills a run, since it ends the run that meets it.
func (u *usualShard) note(linkBytes int64, slotTime time.Duration) {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.count = min(u.count+1, usualMemory)
	u.linkBytes += (min(linkBytes, maxRunBytes) - u.linkBytes) / u.count
	u.slotTime += (min(slotTime, runTime) - u.slotTime) / time.Duration(u.count)
}

func (h *History) followers(r *read, mostBytes int) (most int, bytesEach int64) {
	h.usual.mu.Lock()
	defer h.usual.mu.Unlock()
	if h.usual.count == 0 || r.messageMemory() > 0 {
		return 0, 0
	}
	bytesEach = max(h.usual.linkBytes, 1)
	room := min(mostBytes, maxRunBytes, r.job.pool.Gate.Quantum(r.turn.Class == queue.Page))
	return min(maxRunReads, room/int(bytesEach), int(runTime/max(h.usual.slotTime, 1))) - 1, bytesEach
}

// historyRun is the use of one slot for history: it reads one shard after another.
type historyRun struct {
	// opener stands for all of its reads at the gate and the slots. Any of them may be over before the run is.
	opener  read
	pool    *Pool
	gathers bool
	// waiting is the readers that it has yet to come to. Other runs may take them along meanwhile, which untaken counts down.
	waiting     []*historyReader
	untaken     atomic.Int32
	stopWaiting func()
	// served is the readers that have their outcome, and are passed on together.
	served []*historyReader
}

func newHistoryRun(readers []*historyReader) *historyRun {
	first := readers[0]
	u := &historyRun{opener: *first.read, pool: first.job.pool, waiting: readers}
	t := first.task
	u.gathers = t.number <= gatheredShards && !t.begun || t.history.shared || len(readers) > 1 && first.source.usual.hadCompany()
	u.opener.task = &task{span: t.span, route: t.route, stalls: t.stalls, since: t.since, due: t.due} // its job goes on writing other fields
	u.opener.inLine, u.stopWaiting = context.WithCancel(first.inLine)
	return u
}

func (u *historyRun) perform() {
	defer u.stopWaiting()
	owner := u.enter()
	if u.gathers {
		wait.Sleep(u.opener.inLine, gatherFor)
	}
	ticket, err := u.opener.acquire(owner)
	if err == nil {
		u.read(ticket)
	}
	u.dismiss(cmp.Or(err, errPlanAgain))
	u.pool.Gate.Settle(u.opener.job.request.memory(-u.opener.paid.Memory))
	u.flush()
}

// enter offers the readers to other runs, and returns whom the run takes its turn for. A shard that is long work needs a turn of its own.
func (u *historyRun) enter() (owner uint64) {
	readers := u.waiting
	owner, u.waiting, u.opener.cost = u.opener.turn.Owner, nil, u.opener.job.request.memory(0)
	for i, r := range readers {
		r.run, r.shard = u, r.task.route.Shard
		r.task.history.long = u.pool.Long != nil && u.pool.Long(r.task.span.Start, r.oldest)
		if i > 0 && (r.task.history.long || owner == slots.LongOwner) {
			r.fail(errPlanAgain)
			continue
		}
		if r.task.history.long {
			owner = slots.LongOwner
		}
		u.waiting = append(u.waiting, r)
		u.opener.cost.Bytes += r.cost.Bytes
		u.opener.cost.Memory += r.cost.Memory
	}
	u.untaken.Store(int32(len(u.waiting)))
	for _, r := range u.waiting {
		u.pool.sharing.add(r)
	}
	return owner
}

// read makes calls until one fails, or the run's time or memory is used up.
func (u *historyRun) read(ticket *slots.Ticket) {
	call := u.nextCall()
	if call == nil {
		ticket.Release()
		return
	}
	err := u.opener.inSlot(ticket, func(ctx context.Context, heard func()) error {
		var stream tikv.HistoryRun
		defer stream.Close()
		for began := time.Now(); ; ticket.Next() {
			first, called := call.readers[0], time.Now()
			fresh := !first.task.begun
			if err := call.read(ctx, &stream, heard); err != nil {
				return err
			}
			call.serve(nil)
			if fresh {
				first.source.usual.note(call.linkBytes, time.Since(called))
			}
			if len(u.waiting) == 0 || !u.spendOn(first.result) || time.Since(began) > 2*runTime || u.opener.inLine.Err() != nil {
				return nil
			}
			next := u.nextCall()
			if next == nil {
				return nil
			}
			call = next
		}
	})
	call.serve(err)
}

// spendOn gives back the memory that a result has now taken for itself, and reports whether there is room for another page.
func (u *historyRun) spendOn(r *result) bool {
	paid := &u.opener.paid
	spent := min(r.memory, paid.Memory)
	paid.Memory -= spent
	u.pool.Gate.Settle(u.opener.job.request.memory(-spent))
	return paid.Memory >= int64(u.opener.maxBytes)
}

// nextCall returns one for the next reader that no other run has taken, with its company, or nil.
func (u *historyRun) nextCall() *historyCall {
	for len(u.waiting) > 0 {
		r := u.waiting[0]
		if u.waiting = u.waiting[1:]; u.pool.sharing.remove(r) {
			return newHistoryCall(append([]*historyReader{r}, u.pool.sharing.takeAlong(r)...))
		}
	}
	return nil
}

// dismiss ends the reads that still wait.
func (u *historyRun) dismiss(err error) {
	for _, r := range u.waiting {
		if u.pool.sharing.remove(r) {
			r.err, u.served = err, append(u.served, r)
		}
	}
	u.waiting = nil
}

// flush charges the gate what the served reads have really taken of the link, and passes them on.
func (u *historyRun) flush() {
	bytes := -u.opener.paid.Bytes
	for _, r := range u.served {
		bytes += r.linkBytes - r.paid.Bytes
	}
	u.opener.paid.Bytes = 0
	u.pool.Gate.Settle(queue.Cost{Bytes: bytes})
	for _, r := range u.served {
		r.served <- r.read
	}
	u.served = nil
}
