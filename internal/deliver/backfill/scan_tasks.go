package backfill

import (
	"slices"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// holesPerTask bounds the holes that others' pages may make in a position, by the tasks that the job may have in hand.
const holesPerTask = 2

// joinScans makes a snapshot begin where another has come to, and go round for the keys before that.
func (j *Job) joinScans() {
	origin, r := j.scan.join(), &j.routes
	if missed := r.fresh.Clip(keys.Range{End: origin}); len(missed) > 0 {
		r.fresh, r.missed = r.fresh.After(origin), missed
		j.status.beginAt(origin)
	}
	j.collectShared() // or it would have no space until it has found its shards
}

// collectShared puts the pages that others have read for a snapshot in its outbox.
func (j *Job) collectShared() {
	free := space{lane: j.request.Lane, heldBytes: j.outbox.bytes, maxHoles: holesPerTask * j.routes.window()}
	if !j.outbox.stalled() {
		free.maxBytes = j.pool.share(&j.request)
		if j.pool.outranked(j.request.Lane) { // That cut is for reads that wait in line. The urgent one's pages come as fast as any.
			free.maxBytes *= outrankedParts
		}
	}
	for _, r := range j.scan.collect(free) {
		j.routes.adoptShared(r)
		j.outbox.add(r)
	}
}

// adoptShared takes the task of another's page in hand, and lets the job's own task for that shard go on.
func (r *router) adoptShared(page *read) {
	t := page.task
	t.number, t.shard = max(r.numbered, 1), &shard{borrowed: true}
	r.request.Source.adopt(t)
	r.add(t)
	r.outdated = true

	sameShard := func(own *task) bool { return own.route.Range == t.route.Range }
	if own := r.find(t.route.Node, sameShard); own != nil { // or the shard would seem cheap to read
		own.begun, own.shard.slotTime = true, own.shard.slotTime+page.slotTime
	}
	r.reviewFollowing(sameShard)
}

// find returns a task that waits for a node or is being read there, or nil.
func (r *router) find(node uint64, wanted func(*task) bool) *task {
	n := r.node(node)
	for t := range n.reads {
		if wanted(t) {
			return t
		}
	}
	for _, tasks := range [][]*task{n.ready, r.following} {
		if i := slices.IndexFunc(tasks, wanted); i >= 0 {
			return tasks[i]
		}
	}
	return nil
}

// follow takes back a task whose next keys another scan has read, or is reading. It holds no memory
// meanwhile, so its job goes on to other shards, and scans together keep more slots busy than each could.
func (r *router) follow(t *task) {
	switch {
	case !r.trim(t):
	case r.scan.awaitsAnother(t):
		r.following = append(r.following, t)
		r.status.reads[reading].Add(1)
	default:
		r.enqueue(t)
	}
}

func (r *router) reviewFollowing(wanted func(*task) bool) {
	var due []*task
	r.following = slices.DeleteFunc(r.following, func(t *task) bool {
		if !wanted(t) {
			return false
		}
		due = append(due, t)
		return true
	})
	for _, t := range due {
		r.follow(t)
		r.status.reads[reading].Add(-1)
	}
}

// trim narrows t to its unread keys. If it has none, it drops t and reports false.
func (r *router) trim(t *task) bool {
	switch left := r.left(t.span); {
	case left.Empty():
		r.drop(t)
		return false
	case left != t.span:
		t.span = left
		r.status.track(t, left)
	}
	return true
}

// sweep ends the tasks that others' pages have finished. They might otherwise wait long for a slot that they do not need.
func (r *router) sweep() {
	r.reviewFollowing(func(*task) bool { return true })
	if !r.outdated {
		return
	}
	r.outdated = false
	r.missed = r.scan.unreadOf(r.missed)
	r.setFresh(r.scan.unreadOf(r.fresh))
	for _, n := range r.nodes {
		n.ready = slices.DeleteFunc(n.ready, func(t *task) bool { return !r.trim(t) })
		for t := range n.reads {
			if r.left(t.span).Empty() {
				t.withdraw(errReadByAnother)
			}
		}
	}
}
