package node

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/lab/store/internal/link"
	"github.com/fairfeed/fairfeed/lab/store/internal/mvcc"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// request is the registrations of a stream whose resolved timestamps are grouped together.
type request struct {
	members int
	// Scratch for one round: the shards that a lock holds back, and the others, in key order.
	held []heldShard
	free []uint64
}

type heldShard struct{ id, ts uint64 }

func (st *stream) groupOf(reg *registration) uint64 {
	if st.multiplexed {
		return reg.request
	}
	return 0
}

func (st *stream) join(reg *registration) {
	id := st.groupOf(reg)
	if st.requests[id] == nil {
		st.requests[id] = &request{}
	}
	reg.group = st.requests[id]
	reg.group.members++
}

func (st *stream) leave(reg *registration) {
	reg.group.members--
	if reg.group.members == 0 {
		delete(st.requests, st.groupOf(reg))
	}
}

// holds is the locks of clients and of transaction events at the frontier.
type holds struct {
	node   *node
	stored map[*shard][]storedLock
	runs   []*workload.Run
}

type storedLock struct {
	key     []byte
	startTS uint64
}

// holdsLocked gathers the holds on the keys [start, end).
func (n *node) holdsLocked(start, end []byte) holds {
	h := holds{node: n}
	for key, lock := range n.data.Locks(start, end) {
		if lock.Writes() && !looksRaw(key) {
			if h.stored == nil {
				h.stored = map[*shard][]storedLock{}
			}
			s := n.shardAtLocked(n.layout.Home(key))
			h.stored[s] = append(h.stored[s], storedLock{key, lock.StartTS})
		}
	}
	for _, run := range n.workload.Runs() {
		if run.Finished(n.frontier) < run.Prewritten(n.frontier) {
			h.runs = append(h.runs, run)
		}
	}
	return h
}

// oldest returns the start of the oldest transaction with a lock on some keys of a shard, or all if keys is nil.
func (h *holds) oldest(s *shard, keys *keyRange) uint64 {
	n, ts := h.node, uint64(workload.Never)
	var key [48]byte
	for _, l := range s.locks {
		if !n.layout.Raw().Contains(l.row) && (keys == nil || keys.contains(n.layout.AppendKey(key[:0], l.row))) {
			ts = min(ts, l.startTS)
		}
	}
	if s.inversion != nil {
		ts = min(ts, s.inversion.version.StartTS)
	}
	if len(h.stored)+len(n.pinned) > 0 {
		ts = min(ts, oldestOf(h.stored[s], keys), oldestOf(n.pinned[s], keys))
	}
	for _, run := range h.runs {
		lo, hi := run.Over(s.Span)
		if lo < hi && keys != nil {
			lo, hi = run.Within(keys.start, keys.end)
		}
		lo, hi = max(lo, run.Finished(n.frontier)), min(hi, run.Prewritten(n.frontier))
		if lo >= hi {
			continue
		}
		rawLo, rawHi := run.Over(n.layout.Raw())
		before, after := mvcc.Stretch{Run: run.Number, Lo: lo, Hi: min(hi, rawLo)}, mvcc.Stretch{Run: run.Number, Lo: max(lo, rawHi), Hi: hi}
		if !n.data.Cleared.Covers(before) || !n.data.Cleared.Covers(after) {
			ts = min(ts, run.StartTS)
		}
	}
	return ts
}

func oldestOf(locks []storedLock, keys *keyRange) uint64 {
	ts := uint64(workload.Never)
	for _, l := range locks {
		if keys == nil || keys.contains(l.key) {
			ts = min(ts, l.startTS)
		}
	}
	return ts
}

// publishLocked sends a round of resolved timestamps for a tick, which need not be the latest.
func (n *node) publishLocked(tick uint64) {
	round := link.Round{At: n.clock.now(), TS: tick}
	holds := n.holdsLocked(nil, nil)
	idle := n.recorder.Registrations+len(n.written)-1+len(holds.stored)+len(holds.runs) == 0
	// elsewhere is whether there are locks that a shard does not list itself.
	elsewhere := len(holds.stored)+len(holds.runs)+len(n.pinned) > 0
	for s := range n.eachShard {
		whole := round.TS
		if elsewhere || len(s.locks) > 0 || s.inversion != nil {
			whole = min(whole, holds.oldest(s, nil))
		}
		if whole < round.TS {
			round.Holds = append(round.Holds, link.Hold{Span: s.Span, TS: whole})
		}
		listed := n.listLocked(s)
		for _, reg := range s.registrations {
			if !listed || reg.phase != live || reg.silent.Load() || reg.stream.closed {
				continue
			}
			ts := whole
			if ts < round.TS && reg.keys != nil {
				ts = min(round.TS, holds.oldest(s, reg.keys))
			}
			switch st := reg.stream; {
			case !st.multiplexed && !st.version.atLeast(4, 0, 8):
				st.extend(appendOldStyleResolved(st.room(0), reg.identity, ts))
			case ts < round.TS:
				reg.group.held = append(reg.group.held, heldShard{s.ID, ts})
			default:
				reg.group.free = append(reg.group.free, s.ID)
			}
		}
		if idle {
			break
		}
	}
	for st := range n.streams {
		for id, r := range st.requests {
			if n.unsentLocked() < n.quota() && st.version.atLeast(4, 0, 8) {
				st.publish(id, r, round.TS)
			}
			r.held, r.free = r.held[:0], r.free[:0]
		}
		n.abortIfStuckLocked(st)
	}
	round.Holds = summarize(round)
	n.recorder.Rounds = append(n.recorder.Rounds, round)
}

// publish sends the shards slowest first, in groups of 8, 32, 128 and so on that each carry their minimum.
func (st *stream) publish(request uint64, r *request, ts uint64) {
	slices.SortStableFunc(r.held, func(a, b heldShard) int { return cmp.Compare(a.ts, b.ts) })
	first := make([]uint64, len(r.held))
	for i, h := range r.held {
		first[i] = h.id
	}
	r.free = slices.Insert(r.free, 0, first...)
	for from, size := 0, 8; from < len(r.free); from, size = from+size, size*4 {
		lowest := ts
		if from < len(r.held) {
			lowest = r.held[from].ts
		}
		st.addResolved(request, lowest, r.free[from:min(from+size, len(r.free))])
	}
}

// summarize shortens a round's holds for the record. It joins those of one
// transaction and keeps the oldest, so it errs towards a fresher store.
func summarize(round link.Round) []link.Hold {
	const kept = 16
	slices.SortStableFunc(round.Holds, func(a, b link.Hold) int { return cmp.Compare(a.TS, b.TS) })
	var holds []link.Hold
	for _, h := range round.Holds {
		if last := len(holds) - 1; last >= 0 && holds[last].TS == h.TS {
			holds[last].Span.Hi = h.Span.Hi
		} else if len(holds) < kept {
			holds = append(holds, h)
		}
	}
	return holds
}

func (n *node) abortIfStuckLocked(st *stream) {
	const patience = 5 * time.Minute
	since := st.blockedSince.Load()
	if since != 0 && n.clock.local() > since+workload.Ticks(patience) && n.unsentLocked() >= n.quota()-n.quota()/1000 {
		st.abort(status.Error(codes.Unknown, "the connection has been idle for too long"))
	}
}
