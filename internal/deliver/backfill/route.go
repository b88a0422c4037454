package backfill

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sort"
	"strings"
	"sync/atomic"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

const (
	// A job has about tasksPerSlot shards in hand for each slot, within bounds: enough
	// to keep every node busy, few enough that a position has few holes.
	tasksPerSlot       = 8
	minTasks, maxTasks = 64, 4096
	// Only readsPerSlot of a slot's shards hold memory: one to run, and one to follow it. So a hung node ties up little.
	readsPerSlot = 2
	// Runs of history need up to so many times more in hand. A job has those only within one part in taskParts of its memory.
	runsWiden, taskParts, taskBytes = 5, 8, 512
)

var backoff = wait.Backoff{First: 100 * time.Millisecond, Max: time.Second}

// shard is what the tasks have in common that one shard has become, by the store's splits and the job's cuts.
type shard struct {
	tasks    int
	slotTime time.Duration
	// borrowed says that it stands for just one page, which another job has read.
	borrowed bool
	// counted is the last call of Progress that counted it, under the status's mutex.
	counted uint64
}

// task is an unread part of one shard.
type task struct {
	span  keys.Range
	shard *shard
	// cutAfter, unless it is empty, spans the rows of its last page, and says that the rest could use more slots.
	cutAfter keys.Range
	route    tikv.Route
	node     *node
	// withdraw ends the wait of a snapshot's read.
	withdraw context.CancelCauseFunc
	// number is its place in the job's order, from 1. It survives retries and splits, as do its times.
	number     int
	since, due time.Time
	// failures counts its failed reads in a row, and stalls those of them that the node left unanswered.
	failures, stalls int
	retryAt          time.Time
	// begun says that it has had a page. If it has not, it may be hurried.
	begun, hurried bool
	// looks counts the times that hurry has found it waiting since its last page.
	looks int
	// deserted says that its last read went unanswered until the shard's leader had left the node.
	deserted bool
	// follows says that its read is in the run of another's.
	follows bool

	snapshot snapshotState
	history  historyState
}

// node is a job's tasks on one storage node.
type node struct {
	id uint64
	// ready is those that await their next read, in the order of compareTurns, and reads those that have one.
	ready []*task
	reads map[*task]struct{}
	// followers counts the reads that ask for no slot of their own.
	followers int
	// allReads counts those of all the pool's jobs there.
	allReads *atomic.Int64
	// inLine is the context in which its reads wait for the gate and a slot. Recall ends those waits.
	inLine context.Context
	recall context.CancelCauseFunc
}

// attention is the puller's reads at the node, if it got one more, for each of the job's tasks there. Other jobs' reads count,
// or those that wait behind more urgent ones would gather at some nodes by chance, and keep the memory while others had none.
func (n *node) attention() float64 {
	return float64(n.allReads.Load()+1) / float64(len(n.reads)+len(n.ready))
}

// compareTurns puts hurried tasks first, and each kind in the job's order.
func compareTurns(a, b *task) int {
	switch {
	case a.hurried == b.hurried:
		return cmp.Or(cmp.Compare(a.number, b.number), strings.Compare(a.span.Start, b.span.Start))
	case a.hurried:
		return -1
	}
	return 1
}

// router turns a job's ranges into tasks, and keeps them on the nodes that serve their shards. That is the leader.
// But an exact snapshot begins each shard at a follower in the puller's zone, and turns to the leader at any failure.
type router struct {
	pool    *Pool
	request *Request
	status  *status
	demand  *demand
	// share gives the job's memory.
	share func() int64
	// scan is the job's, and may be nil.
	scan *scan
	// life ends with the job.
	life context.Context

	// fresh is the keys that no task covers yet. After them come those that a snapshot had missed when it joined another.
	fresh, missed keys.Set
	nodes         []*node
	retries       []*task
	// paused is tasks that were made ready while their catch-ups waited for them.
	paused []*task
	// following is tasks whose next page another snapshot is reading. outdated says that such pages have come since the last sweep.
	following []*task
	outdated  bool
	// inHand counts the unfinished tasks, and numbered all there have been.
	inHand, numbered int
	// lately is about how many it has finished in the last extendAfter.
	lately float64
}

func (r *router) finished() bool {
	return r.inHand == 0 && len(r.fresh) == 0 && (r.scan == nil || r.scan.collected())
}

// setFresh goes round once fresh is empty.
func (r *router) setFresh(fresh keys.Set) {
	if r.fresh = fresh; len(fresh) == 0 {
		r.fresh, r.missed = r.missed, nil
	}
}

// left returns the smallest range that covers what the job has yet to read of span.
func (r *router) left(span keys.Range) keys.Range {
	if r.scan != nil {
		return r.scan.unreadSpan(span)
	}
	return r.request.Ranges.Clip(span).Span()
}

// next takes a hurried task, or else the first of the node that has the fewest reads for its tasks, or returns nil. It must come back by returned.
// A snapshot ends with its last node, so where memory does not reach to all, the one that has fallen behind must have it.
func (r *router) next() *task {
	var idlest *node
	maxReads := readsPerSlot * r.pool.Slots.Cap()
	for _, n := range r.nodes {
		if len(n.ready) == 0 || len(n.reads)-n.followers >= maxReads {
			continue
		}
		if n.ready[0].hurried {
			idlest = n
			break
		}
		if idlest == nil || n.attention() < idlest.attention() {
			idlest = n
		}
	}
	if idlest == nil {
		return nil
	}
	t := idlest.ready[0]
	idlest.ready = idlest.ready[1:]
	return r.lend(t)
}

// nextPaused is next for a task whose catch-up is waiting for it.
func (r *router) nextPaused() *task {
	for len(r.paused) > 0 {
		t := r.paused[0]
		r.paused = r.paused[1:]
		if i := slices.Index(t.node.ready, t); i >= 0 && t.history.pause.awaits(t) {
			t.node.ready = slices.Delete(t.node.ready, i, i+1)
			return r.lend(t)
		}
	}
	return nil
}

func (r *router) lend(t *task) *task {
	t.node.reads[t] = struct{}{}
	t.node.allReads.Add(1)
	if t.due.IsZero() {
		t.since, t.due = r.request.Clock(t.number)
	}
	return t
}

// lendFollowers takes up to most tasks that are next on first's node, and as likely to be short. It leaves enough for the node's other slots.
func (r *router) lendFollowers(first *task, most int) []*task {
	n := first.node
	most = min(most, len(n.ready), (len(n.ready)+len(n.reads)-1)/(readsPerSlot*r.pool.Slots.Cap()))
	count := 0
	for ; count < most && first.ordinary() && n.ready[count].ordinary(); count++ {
		r.lend(n.ready[count]).follows = true
	}
	taken := n.ready[:count]
	n.ready, n.followers = n.ready[count:], n.followers+count
	return taken
}

// ordinary reports whether nothing sets t apart from a shard that has not been tried.
func (t *task) ordinary() bool {
	return !t.begun && !t.hurried && t.failures == 0 && !t.history.long && t.history.messageBytes <= smallMessageBytes && !t.route.Fragile()
}

func (r *router) returned(t *task) {
	if t.follows {
		t.follows = false
		t.node.followers--
	}
	delete(t.node.reads, t)
	t.node.allReads.Add(-1)
}

// enqueue makes t ready for its next read.
func (r *router) enqueue(t *task) {
	t.node = r.node(t.route.Node)
	i, _ := slices.BinarySearchFunc(t.node.ready, t, compareTurns)
	t.node.ready = slices.Insert(t.node.ready, i, t)
}

// advance follows a read of t whose pages are on their way to the receiver.
func (r *router) advance(t *task) {
	t.failures, t.stalls, t.looks, t.since, t.begun, t.hurried = 0, 0, 0, time.Now(), true, false
	r.status.setTrouble("")
	if !r.trim(t) {
		return
	}
	r.cut(t)
	r.status.track(t, t.span)
	r.enqueue(t)
	if t.history.pause.awaits(t) {
		r.paused = append(r.paused, t)
	}
}

// add takes a new task in hand.
func (r *router) add(t *task) {
	r.inHand++
	t.shard.tasks++
	r.status.track(t, t.span)
}

// drop ends a task that is finished, or that others have replaced.
func (r *router) drop(t *task) {
	r.inHand--
	t.shard.tasks--
	r.status.track(t, keys.Range{})
	if t.shard.tasks == 0 {
		r.lately++
		r.status.finishShard()
		r.pool.Costs.record(t.route.Node, t.shard.slotTime)
	}
}

// retry looks t up again after a back-off.
func (r *router) retry(t *task, waitingFor string) {
	t.failures++
	t.retryAt = time.Now().Add(backoff.Delay(t.failures))
	r.retries = append(r.retries, t)
	r.status.setTrouble(waitingFor)
	if t.deserted {
		t.deserted = false
		r.leave(t.node)
	}
}

// turnToLeader looks t up again at the next poll. A follower that lags is no trouble, and the leader needs no back-off.
func (r *router) turnToLeader(t *task) { r.retries = append(r.retries, t) }

func (r *router) poll(ctx context.Context) {
	r.lately *= 1 - float64(pollInterval)/float64(extendAfter)
	r.sweep()
	r.leaveSilentNodes(ctx)
	r.routeRetries(ctx)
	r.lookAhead(ctx)
}

// readsWidely reports whether the job uses more than a few of its nodes. The read that has just returned counts as one.
func (r *router) readsWidely() bool {
	used := 1
	for _, n := range r.nodes {
		used += min(len(n.reads), 1)
	}
	return used*fewNodesParts >= len(r.nodes)
}

// window returns how many tasks the job may have in hand, if they are read one by one.
func (r *router) window() int {
	return min(max(tasksPerSlot*r.pool.Slots.Cap()*len(r.nodes), minTasks), maxTasks)
}

// widening returns how many times more it may have for runs. A job that is slow has no use for those, and each shard in hand
// is read only as far as the store had resolved it then.
func (r *router) widening() int {
	if r.scan != nil {
		return 1
	}
	return min(1+min(int(r.lately), int(r.pool.amongAll(r.share())/taskParts/taskBytes))/r.window(), runsWiden)
}

// lookAhead finds routes for new shards, once a quarter of the window is free.
func (r *router) lookAhead(ctx context.Context) {
	times := r.widening()
	window, perNode, piledUp := times*r.window(), times*tasksPerSlot*r.pool.Slots.Cap(), 0
	for _, n := range r.nodes {
		piledUp += max(len(n.ready)-perNode, 0)
	}
	room := window + min(piledUp, r.request.Source.maxPiledUp()) - r.inHand
	if room < min(window/4, tikv.MaxLookup) || len(r.fresh) == 0 {
		return
	}
	routes, rest, err := r.lookUpFresh(ctx, min(room, tikv.MaxLookup))
	if err != nil {
		r.status.setTrouble("the placement server")
		return
	}
	batch := &task{span: r.fresh.Span()}
	if len(rest) > 0 {
		batch.span.End = rest[0].Start
	}
	r.setFresh(rest)
	r.divide(batch, routes)
}

// lookUpFresh leaves out followers for history, which they do not serve, and for a rolling snapshot, whose timestamps they have not resolved.
func (r *router) lookUpFresh(ctx context.Context, limit int) (routes []tikv.Route, rest keys.Set, err error) {
	if r.scan == nil || r.scan.source.Rolling || r.pool.LookupNear == nil {
		return r.pool.Store.Lookup(ctx, r.fresh, limit)
	}
	return r.pool.LookupNear(ctx, r.fresh, limit, r.demand.slotsFull)
}

func (r *router) routeRetries(ctx context.Context) {
	now := time.Now()
	var due []*task
	var ranges []keys.Range
	r.retries = slices.DeleteFunc(r.retries, func(t *task) bool {
		if t.retryAt.After(now) || len(due) == tikv.MaxLookup {
			return false
		}
		due, ranges = append(due, t), append(ranges, r.request.Ranges.Clip(t.span)...)
		return true
	})
	if len(due) == 0 {
		return
	}
	routes, _, _ := r.pool.Store.Lookup(ctx, keys.NewSet(ranges...), tikv.MaxLookup)
	for _, t := range due {
		r.divide(t, routes)
		r.drop(t)
	}
}

// divide makes a task for each shard in parent's span, and retries the holes.
func (r *router) divide(parent *task, routes []tikv.Route) {
	child := func(span keys.Range) *task {
		t := new(*parent)
		t.span = r.left(span.Intersect(parent.span))
		if t.span.Empty() {
			return nil
		}
		if t.number == 0 {
			r.numbered++
			t.number, t.shard = r.numbered, new(shard)
			r.request.Source.adopt(t)
		}
		r.add(t)
		return t
	}
	hole := func(span keys.Range) {
		if t := child(span); t != nil {
			r.retry(t, "a route to "+t.span.String())
		}
	}

	covered := parent.span.Start
	for _, route := range routes[sort.Search(len(routes), func(i int) bool { return routes[i].Range.End > covered }):] {
		if route.Range.Start >= parent.span.End {
			break
		}
		if route.Node == 0 {
			continue
		}
		hole(keys.Range{Start: covered, End: route.Range.Start})
		covered = route.Range.End
		if t := child(route.Range); t != nil {
			t.route = route
			r.enqueue(t)
		}
	}
	hole(keys.Range{Start: covered, End: parent.span.End})
	if len(r.retries) == 0 {
		r.status.allInLine()
	}
}

func (r *router) node(id uint64) *node {
	i := sort.Search(len(r.nodes), func(i int) bool { return r.nodes[i].id >= id })
	if i == len(r.nodes) || r.nodes[i].id != id {
		allReads, _ := r.pool.readsByNode.LoadOrStore(id, new(atomic.Int64))
		n := &node{id: id, reads: make(map[*task]struct{}), allReads: allReads.(*atomic.Int64)}
		n.inLine, n.recall = context.WithCancelCause(r.life)
		r.nodes = slices.Insert(r.nodes, i, n)
	}
	return r.nodes[i]
}

// leaveSilentNodes follows the failover of nodes that do not answer. Their tasks get no slot, so no
// error would tell them. They keep their places while a sample's leader stays, as the node may wake.
func (r *router) leaveSilentNodes(ctx context.Context) {
	samples := make(map[uint64]string)
	var ranges []keys.Range
	for _, id := range r.pool.Slots.Unanswered() {
		for t := range r.node(id).reads {
			samples[id], ranges = t.span.Start, append(ranges, keys.Range{Start: t.span.Start, End: keys.Next(t.span.Start)})
			break
		}
	}
	if len(samples) == 0 {
		return
	}
	routes, _, _ := r.pool.Store.Lookup(ctx, keys.NewSet(ranges...), tikv.MaxLookup)
	for _, n := range slices.Clone(r.nodes) {
		if key, sampled := samples[n.id]; sampled && hasLeft(routes, key, n.id) {
			r.leave(n)
		}
	}
}

// leave looks up all tasks again that wait for n.
func (r *router) leave(n *node) {
	r.nodes = slices.DeleteFunc(r.nodes, func(other *node) bool { return other == n })
	waitingFor := fmt.Sprintf("new leaders for the shards of node %d", n.id)
	n.recall(setback(waitingFor))
	for _, t := range n.ready {
		r.retry(t, waitingFor)
	}
	n.ready = nil
}
