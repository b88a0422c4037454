package feed

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"sort"
	"time"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// Count counts the followed shards that overlap set. A range with no route yet counts as one.
func (f *Feed) Count(set keys.Set) *fairfeedv1.ShardCounts {
	f.mu.Lock()
	states := f.table.countStates(set)
	// A shard that spans an end of the unfed keys is two or three entries.
	var last *shard
	for _, key := range tikv.PieceKeys {
		s := f.table.at(key)
		if s.route.Shard == 0 || !set.Overlaps(s.span()) {
			continue
		}
		if last != nil && last != s && last.route.Shard == s.route.Shard {
			states[last.state]--
		}
		last = s
	}
	f.mu.Unlock()
	counts := &fairfeedv1.ShardCounts{
		Live: uint64(states[live] + states[polled]), Queued: uint64(states[queued]), CatchingUp: uint64(states[catchingUp]),
		Retrying: uint64(states[lookingUp] + states[backingOff] + states[parked]),
	}
	counts.Total = counts.Live + counts.Queued + counts.CatchingUp + counts.Retrying
	return counts
}

// Slowest describes the n least resolved shards that overlap set.
func (f *Feed) Slowest(set keys.Set, n int) []*fairfeedv1.ShardStatus {
	var statuses []*fairfeedv1.ShardStatus
	for s, node := range f.findSlowest(set, n) {
		if status := f.describe(s, node); status != nil {
			statuses = append(statuses, status)
		}
	}
	slices.SortFunc(statuses, func(a, b *fairfeedv1.ShardStatus) int {
		return cmp.Or(cmp.Compare(a.ResolvedTs, b.ResolvedTs), bytes.Compare(a.Range.Start, b.Range.Start))
	})
	return statuses
}

// findSlowest returns shards with the nodes that they are routed to, or nil.
func (f *Feed) findSlowest(set keys.Set, n int) map[*shard]*node {
	if n == 0 {
		return nil
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	var slowest []*shard
	bar := uint64(never)
	for c, ranges := range f.table.overlapping(set) {
		if c.lowestResolved() >= bar {
			continue
		}
		for s := range c.within(ranges) {
			if s.published() < bar {
				at := sort.Search(len(slowest), func(i int) bool { return slowest[i].published() > s.published() })
				if slowest = slices.Insert(slowest[:min(len(slowest), n-1)], at, s); len(slowest) == n {
					bar = slowest[n-1].published()
				}
			}
		}
	}
	found := make(map[*shard]*node, len(slowest))
	for _, s := range slowest {
		found[s] = f.nodes[s.route.Node]
	}
	return found
}

// describe returns nil if s has since moved on.
func (f *Feed) describe(s *shard, n *node) *fairfeedv1.ShardStatus {
	if n != nil {
		n.lock()
		defer n.unlock()
	} else {
		f.mu.Lock()
		defer f.mu.Unlock()
	}
	if s.state == unfollowed || s.state == replaced || f.nodes[s.route.Node] != n {
		return nil
	}
	return &fairfeedv1.ShardStatus{
		ShardId: s.route.Shard, Range: s.span().Proto(), ResolvedTs: s.checkpoint(), WaitingFor: f.waitingForLocked(s),
		NodeId: s.route.Node, NodeAddress: f.store.Address(s.route.Node),
	}
}

func (f *Feed) waitingForLocked(s *shard) string {
	var what string
	switch s.state {
	case live:
		if startTS := s.rows.OldestLock(); startTS != never && tso.Sub(f.Now(), startTS) >= regroupAfter {
			return fmt.Sprintf("transaction %d, open for %s", startTS, tso.Sub(f.Now(), startTS).Round(time.Second))
		}
		if s.unverified != nil && s.unverified.number > f.history.finished.Load().number {
			return "the placement server to confirm that its history was whole"
		}
		return "the node's next resolved timestamp"
	case polled:
		if s.attempt.cause == heldByTransaction {
			return fmt.Sprintf("a transaction, open for at least %s", tso.Sub(f.Now(), s.checkpoint()).Round(time.Second))
		}
		return `its next poll: the store's feed does not carry the writes of a shard with keys that begin with "r"`
	case catchingUp:
		what = "its catch-up scan"
	case queued:
		what = "a scan slot"
		if s.attempt.stopPoll != nil {
			what = "its catch-up scan"
		}
	case parked:
		what = "its node to return or a new leader"
	default:
		what = "a route"
	}
	what += fmt.Sprintf(", for %s", time.Since(s.attempt.began).Round(time.Millisecond))
	if s.attempt.cause != "" {
		what += " (" + s.attempt.cause + ")"
	}
	return what
}

// Nodes describes the storage nodes in use, naming self as the puller that cannot reach those that are down.
func (f *Feed) Nodes(self string) []*fairfeedv1.NodeStatus {
	f.mu.Lock()
	defer f.mu.Unlock()
	var statuses []*fairfeedv1.NodeStatus
	for _, n := range f.nodes {
		status := &fairfeedv1.NodeStatus{Id: n.id, Address: f.store.Address(n.id), Registrations: uint64(n.registrations)}
		if n.doubted || n.down && len(n.parked) > 0 {
			status.UnreachableFrom = []string{self}
		}
		if !n.down || len(n.parked) > 0 {
			statuses = append(statuses, status)
		}
	}
	return statuses
}

// Load samples the shards and traffic in set.
func (f *Feed) Load(set keys.Set) []*peerv1.LoadSample {
	f.mu.Lock()
	defer f.mu.Unlock()
	var samples []*peerv1.LoadSample
	for c, ranges := range f.table.overlapping(set) {
		for _, r := range ranges {
			from, to := c.slots(r)
			followed := to - from
			for _, resolved := range c.resolved[from:to] {
				if resolved == never {
					followed--
				}
			}
			if followed > 0 {
				samples = append(samples, &peerv1.LoadSample{
					Start: []byte(max(r.Start, c.span.Start)), Shards: uint32(followed),
					ChangesPerSecond: c.changesPerSecond * float64(to-from) / float64(len(c.shards)),
				})
			}
		}
	}
	return samples
}

// ChangesPerSecond returns the recent rate over all followed shards.
func (f *Feed) ChangesPerSecond() (total float64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, c := range f.table.leaves {
		total += c.changesPerSecond
	}
	return total
}

func (f *Feed) sampleLoad(period time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, c := range f.table.leaves {
		c.changesPerSecond, c.changes = float64(c.changes)/period.Seconds(), 0
	}
	f.metrics.memory.Set(float64(f.memoryBytes))
}

// Checkpoint is for reports of lag. It returns the timestamp up to which the feed wants
// nothing more of set, which for a shard that is only starting is where it starts. It is 0 if none of set is followed.
func (f *Feed) Checkpoint(set keys.Set) uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	lowest := uint64(never)
	for c, ranges := range f.table.overlapping(set) {
		for from, to := range c.runs(ranges) {
			var start uint64 // neighbours start together
			for slot := from; slot < to; slot++ {
				if c.resolved[slot] == 0 && start == 0 {
					start = c.shards[slot].since
				}
				lowest = min(lowest, cmp.Or(c.resolved[slot], start))
			}
		}
	}
	if lowest == never {
		return 0
	}
	return lowest
}

// Resolved returns the Checkpoint of all followed shards.
func (f *Feed) Resolved() uint64 { return f.Checkpoint(keys.Set{keys.Everything}) }
