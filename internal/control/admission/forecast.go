// Package admission counts a subscription's shards and forecasts its snapshot:
// whether the store can start every shard in time, and how long it will take.
// It has no clock and does no I/O.
package admission

import (
	"fmt"
	"time"
)

// StartWithin is how soon after acceptance every shard's scan must start,
// unless the subscription is announced as paced.
const StartWithin = 10 * time.Minute

// Costs is the measured slot time of one shard's snapshot, in seconds, by node.
type Costs map[uint64]float64

// Backlog is the work of unfinished snapshots, by node.
type Backlog map[uint64]Queue

// Queue is the work of unfinished snapshots on one node.
type Queue struct{ Snapshots, Shards int64 }

// Add counts a snapshot with left shards to go, or with sign -1 takes it away.
func (b Backlog) Add(census Census, left uint64, sign int64) {
	if left == 0 {
		return
	}
	for node := range census.ByNode {
		queue := b[node]
		queue.Snapshots += sign
		queue.Shards += sign * int64(census.Share(node, left))
		b[node] = queue
		if queue.Snapshots == 0 {
			delete(b, node)
		}
	}
}

// Scan is what a forecast is made from.
type Scan struct {
	Census Census
	// Left is how many of the shards are still to be read.
	Left   uint64
	Rivals Backlog
	Costs  Costs
	// Cap is the number of scan slots on each node.
	Cap int
	// Spent is how long the scan has already waited for the store.
	Spent time.Duration
}

// Forecast describes the node that will finish a scan last.
// The zero value means that no cost has been measured yet.
type Forecast struct {
	// Left is the time until the store has served every shard.
	Left time.Duration
	// Paced is whether some shard will start later than StartWithin.
	Paced bool

	node, own, rival uint64
	cost             time.Duration
	slots            int
}

// Forecast finds the scan's busiest node.
func (s Scan) Forecast() Forecast {
	var worst Forecast
	var mean float64
	for _, cost := range s.Costs {
		mean += cost / float64(len(s.Costs))
	}
	slots := uint64(max(s.Cap, 1))
	for node := range s.Census.ByNode {
		cost, measured := s.Costs[node]
		if !measured {
			cost = mean
		}
		own := s.Census.Share(node, s.Left)
		// Snapshots take turns, so each rival gets at most one shard ahead of each of ours.
		queue := s.Rivals[node]
		rival := min(uint64(queue.Shards), own*uint64(queue.Snapshots))
		rounds := (own + rival + slots - 1) / slots
		left := Seconds(float64(rounds) * cost)
		if left > worst.Left || left == worst.Left && node < worst.node {
			worst = Forecast{Left: left, node: node, own: own, rival: rival, cost: Seconds(cost), slots: int(slots)}
		}
	}
	// The last round starts one shard's time before the end.
	worst.Paced = worst.Left > 0 && s.Spent+worst.Left-worst.cost > StartWithin
	return worst
}

// Admit returns an error if the scan would outlast the GC hold.
func (f Forecast) Admit(holdTTL time.Duration) error {
	if f.Left <= holdTTL {
		return nil
	}
	return fmt.Errorf("the snapshot would outlast the limit of %s for a GC hold (--hold-ttl): %s; "+
		"subscribe to fewer keys, raise the scan cap, or wait for other snapshots", holdTTL, f)
}

// String gives the forecast's arithmetic in words.
func (f Forecast) String() string {
	rivals := ""
	if f.rival > 0 {
		rivals = fmt.Sprintf(" in turn with %d of other snapshots", f.rival)
	}
	return fmt.Sprintf("node %d has %d shards to scan%s, at %s each and %d at a time, which takes about %s",
		f.node, f.own, rivals, f.cost.Round(time.Millisecond), f.slots, f.Left.Round(time.Second))
}

// Seconds converts an estimate, stopping at a century so that sums cannot overflow.
func Seconds(seconds float64) time.Duration {
	const century = 100 * 365 * 24 * 3600
	return time.Duration(min(seconds, century) * float64(time.Second))
}
