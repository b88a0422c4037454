package feed

import (
	"slices"
	"time"

	"github.com/fairfeed/fairfeed/internal/capture/keyspace"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

const (
	// A node that leaves a ping unanswered for mutedAfter counts as lost. That is no evidence
	// against the node, but it is against the way here if another puller still hears it.
	mutedAfter = 300 * time.Millisecond
	// Its reads are ended at disconnectAfter, since they hold slots that other pullers could use.
	disconnectAfter = 700 * time.Millisecond
	// sampledLeaves bounds the search for a leg's shard on a lost node. One that it misses is the least resolved within a round.
	sampledLeaves = 4
)

func (n *node) checkReachLocked() {
	var unanswered time.Duration
	if n.conn != nil {
		unanswered = n.conn.Unanswered()
	}
	needed := n.shards.count() > 0
	n.late.Store(unanswered > 0 || needed && n.pulse.missedRound())
	n.muted.Store(needed && unanswered >= mutedAfter)
	disconnect := unanswered >= disconnectAfter
	if disconnect && !n.pulse.disconnected {
		n.feed.store.Disconnect(n.id)
	}
	n.pulse.disconnected = disconnect
}

// unheardLocked needs the feed's mutex.
func (n *node) unheardLocked() bool {
	return n.state == nodeDoubted || n.state == nodeDown && len(n.parked) > 0
}

// Unheard counts the store's servers that the feed needs and does not hear from, the placement server included.
func (f *Feed) Unheard() (count int) {
	if f.placementSilent.Load() {
		count++
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	return count + len(f.nodesLocked((*node).unheardLocked))
}

// nodesLocked returns the ids of the storage nodes of which a stream matches.
func (f *Feed) nodesLocked(matches func(*node) bool) (ids []uint64) {
	for _, n := range f.nodeList {
		if matches(n) && !slices.Contains(ids, n.id) {
			ids = append(ids, n.id)
		}
	}
	return ids
}

// LostNodes counts the storage nodes that were unheard or muted at the last tick. It takes no lock.
func (f *Feed) LostNodes() int { return int(f.lostNodes.Load()) }

func (f *Feed) countLostNodes() {
	f.mu.Lock()
	count := int32(len(f.nodesLocked((*node).lostLocked)))
	f.mu.Unlock()
	if count > f.lostNodes.Swap(count) && f.onNodeLost != nil {
		f.onNodeLost()
	}
}

func (n *node) lostLocked() bool { return n.unheardLocked() || n.muted.Load() }

// UnheardNodes lists the storage nodes that the feed cannot vouch for, and names one that it has lost and that leads some of set.
// The first takes less silence than the second, so a node that stops is listed everywhere by the time that it is named anywhere.
func (f *Feed) UnheardNodes(set keys.Set) (all []uint64, heldBy uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	all = f.nodesLocked(func(n *node) bool { return n.state != nodeUp || n.late.Load() })
	if !slices.ContainsFunc(f.nodeList, (*node).lostLocked) {
		return all, 0
	}
	leaves := 0
	sample := f.table.Find(set, func(*keyspace.Summary) bool { leaves++; return leaves <= sampledLeaves })
	for _, s := range append(f.table.LeastResolved(set, 1), sample...) {
		if n := f.nodes[s.stream()]; s.State() != unfollowed && n != nil && n.lostLocked() {
			return all, s.route.Node
		}
	}
	return all, 0
}
