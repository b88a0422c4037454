package backfill

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

const (
	// rerouteInterval is how often a job asks whether a silent node has failed over.
	rerouteInterval = 200 * time.Millisecond
	// maxStragglers is the most shards that a job may have in hand and call for another. Each may be a hole in a position.
	maxStragglers = 512
)

// reroute follows the failover of nodes that do not answer. Their tasks get no slot, so no
// error would tell them. They keep their places while a sample's leader stays, as the node may wake.
func (j *Job) reroute(ctx context.Context) {
	silent := j.pool.Slots.Unanswered()
	if len(silent) == 0 || time.Since(j.rerouted) < rerouteInterval {
		return
	}
	j.rerouted = time.Now()
	queued := j.queuedByNode()
	var samples []keys.Range
	for _, node := range silent {
		if tasks := queued[node]; len(tasks) > 0 {
			samples = append(samples, keys.Range{Start: tasks[0].span.Start, End: keys.Next(tasks[0].span.Start)})
		}
	}
	if len(samples) == 0 {
		return
	}
	routes, _, _ := j.pool.Store.Lookup(ctx, keys.NewSet(samples...), tikv.MaxLookup)
	for _, node := range silent {
		tasks := queued[node]
		moved := func(r tikv.Route) bool {
			return r.Range.Contains(tasks[0].span.Start) && r.Node != 0 && r.Node != node
		}
		if len(tasks) == 0 || !slices.ContainsFunc(routes, moved) {
			continue
		}
		for _, t := range tasks {
			if j.withdraw(t) {
				j.retry(t, fmt.Sprintf("new leaders for the shards of node %d", node))
			}
		}
	}
}

// withdraw takes t out of the scheduler, unless it has had its slot.
func (j *Job) withdraw(t *task) bool {
	j.pool.queued.remove(t)
	j.mu.Lock()
	defer j.mu.Unlock()
	if !j.dequeueLocked(t) {
		return false
	}
	t.ticket.Release()
	return true
}

// dequeueLocked reports whether t was still waiting for a slot.
func (j *Job) dequeueLocked(t *task) bool {
	if !t.queued {
		return false
	}
	t.queued = false
	j.mu.status.Queued--
	return true
}

// queuedByNode lists the tasks that wait for a slot, in no order.
func (j *Job) queuedByNode() map[uint64][]*task {
	j.mu.Lock()
	defer j.mu.Unlock()
	queued := make(map[uint64][]*task, len(j.nodes))
	for t := range j.tasks {
		if t.queued {
			queued[t.route.Node] = append(queued[t.route.Node], t)
		}
	}
	return queued
}

// leavesSlotsIdle reports whether a snapshot whose consumer keeps up has nothing to give some
// node, or soon will not. It is then near its end, or waits for nodes that are slow or away.
func (j *Job) leavesSlotsIdle() bool {
	if j.request.History != nil || len(j.nodes) == 0 || len(j.unsent)+len(j.waiting) > 0 || len(j.tasks)+len(j.retries) > maxStragglers {
		return false
	}
	if len(j.fresh) == 0 && j.Status().ShardsDone > 0 {
		return true
	}
	queued := j.queuedByNode()
	for _, node := range j.pool.Slots.Unanswered() {
		delete(queued, node)
	}
	return len(queued) < len(j.nodes)
}
