// Package admission counts a subscription's shards and forecasts its snapshot:
// whether the store can start every shard in time, and how long it will take.
// It has no clock and does no I/O.
package admission

import (
	"fmt"
	"math"
	"time"
)

const (
	// StartWithin is how soon after acceptance every shard's scan must start,
	// unless the subscription is announced as paced.
	StartWithin = 10 * time.Minute
	// slack is how much longer than its forecast a scan may take, with no promise broken. Registrations
	// take slots too, as after a cold start, and a slot is idle between two pages.
	slack = 1.25
	// DueWithin is when a snapshot's last shard falls due. It leaves two of those ten minutes for the wait that follows.
	DueWithin = 8 * time.Minute
	// agedAfter is the age from which a snapshot may pass higher priorities in order to end by then.
	agedAfter = 5 * time.Minute
	// rollingFrom is the length from which an exact snapshot is the worse choice: about
	// then a busy store's changes outgrow the log, and are read from the store again.
	rollingFrom = time.Minute
	// usualSlotBytesPerSecond stands in for a measured cost, in advice alone.
	usualSlotBytesPerSecond = 20 << 20
)

// Costs is the measured slot time of one shard's snapshot, in seconds, by node.
type Costs map[uint64]float64

// NodeLoad is what a storage node has to do beside one scan.
type NodeLoad struct {
	// OtherSlots is how many of its slots are kept by tasks other than pages.
	OtherSlots float64
	// Share is the part of all followed shards that it leads. Other snapshots are taken to have as much there.
	Share float64
}

// Scan is what a forecast is made from.
type Scan struct {
	Census Census
	// Leaders, if known, says how the shards that are left are spread over the nodes now.
	Leaders map[uint64]uint64
	Loads   map[uint64]NodeLoad
	// Left is how many of the shards are still to be read.
	Left   float64
	Rivals Rivals
	Costs  Costs
	// Cap is the number of scan slots that pages may hold on each node, and Reserved the number that they may not.
	Cap, Reserved int
	// Spent is how long the scan has already waited for the store.
	Spent time.Duration
}

// Forecast describes the node that will finish a scan last.
// The zero value means that no cost has been measured yet.
type Forecast struct {
	// Left is the time until the store has served every shard.
	Left time.Duration
	// Paced is whether some shard may start later than StartWithin.
	Paced bool
	// Aged is whether it must now pass higher priorities to start every shard in time.
	Aged bool
	// Behind is as in Rivals.
	Behind []string

	node               uint64
	own, ahead, beside float64
	cost               time.Duration
	slots              float64
}

// Forecast allows for aging: higher priorities do not make a scan late that can be on time by passing them in its last minutes.
func (s Scan) Forecast() Forecast {
	inTurn := s.inTurn()
	if s.Rivals.Above == 0 || s.Spent+inTurn.Left <= DueWithin {
		return inTurn
	}
	s.Rivals.Above, s.Rivals.Shared = 0, 0
	passing := s.inTurn().Left
	end := max(max(s.Spent, agedAfter)+passing, DueWithin)
	if passing == 0 || end > StartWithin || end >= s.Spent+inTurn.Left {
		return inTurn
	}
	inTurn.Left, inTurn.Aged = end-s.Spent, end == s.Spent+passing
	inTurn.Paced = inTurn.Paced && end+Seconds((slack-1)*passing.Seconds()) > StartWithin
	if inTurn.Aged && s.Rivals.Ahead == 0 {
		inTurn.Behind = nil
	}
	return inTurn
}

// spread returns how many of the whole scan's shards each node would lead, if they were all spread like those that are left.
func (s Scan) spread() map[uint64]uint64 {
	var counted uint64
	for _, shards := range s.Leaders {
		counted += shards
	}
	if counted == 0 {
		return s.Census.ByNode
	}
	whole := make(map[uint64]uint64, len(s.Leaders))
	for node, shards := range s.Leaders {
		whole[node] = max(shards*s.Census.Shards/counted, 1)
	}
	return whole
}

// inTurn finds the scan's busiest node.
func (s Scan) inTurn() Forecast {
	var worst Forecast
	var mean float64
	for _, cost := range s.Costs {
		mean += cost / float64(len(s.Costs))
	}
	shareLeft := min(max(s.Left-s.Rivals.Shared, 0)/float64(max(s.Census.Shards, 1)), 1)
	for node, shards := range s.spread() {
		cost, measured := s.Costs[node]
		if !measured {
			cost = mean
		}
		load := s.Loads[node]
		slots := max(float64(s.Cap)-max(load.OtherSlots-float64(s.Reserved), 0), 1)
		f := Forecast{Behind: s.Rivals.Behind, node: node, own: float64(shards) * shareLeft, cost: Seconds(cost), slots: slots}
		// The rivals' work is that of an average node, and this one may have more.
		crowd := max(load.Share*s.Rivals.Nodes, 1)
		ahead, beside := s.Rivals.during(f.own / crowd)
		f.ahead, f.beside = ahead*crowd, beside*crowd
		// One shard is read by one slot, however many are idle.
		rounds := max(math.Ceil(float64(shards)/float64(max(s.Cap, 1)))*shareLeft, (f.own+f.ahead+f.beside)/slots)
		f.Left = Seconds(rounds * cost)
		if f.Left > worst.Left || f.Left == worst.Left && node < worst.node {
			worst = f
		}
	}
	roundsBeforeLast := math.Ceil((worst.own+worst.ahead+worst.beside)/worst.slots) - 1
	worst.Paced = worst.Left > 0 && s.Spent+Seconds(slack*roundsBeforeLast*worst.cost.Seconds()) > StartWithin
	return worst
}

// RollingAdvice says why a rolling snapshot would be better than this exact one, which
// is expected to take so long. It returns "" if there is little between them.
func (s Scan) RollingAdvice(expected time.Duration) string {
	if total := s.Census.Total(); len(s.Costs) == 0 && total.Shards > 0 {
		s.Costs = Costs{0: total.Bytes / total.Shards / usualSlotBytesPerSecond}
		expected = max(expected, s.Forecast().Left)
	}
	if expected < rollingFrom {
		return ""
	}
	return fmt.Sprintf("this exact snapshot should take about %s. Meanwhile the store keeps every old version, and each restart of the consumer "+
		"owes every change since the start. A rolling snapshot has neither cost, and suits any consumer that upserts", expected.Round(time.Second))
}

// Admit returns an error if an exact snapshot might outlast its GC hold.
func (f Forecast) Admit(holdTTL time.Duration) error {
	if Seconds(slack*f.Left.Seconds()) <= holdTTL {
		return nil
	}
	return outlasts(holdTTL, f.String()+", and may take a quarter longer", "subscribe to fewer keys, raise its priority or the scan cap, or wait for other snapshots")
}

// AdmitRate returns an error if an exact snapshot of so many ranges would, at its own rate limit, outlast its GC hold.
func (c Census) AdmitRate(ranges int, rowsPerSecond uint64, holdTTL time.Duration) error {
	total := c.Total()
	// A range may want few rows of the shards at its two ends.
	whole := total.Shards - 2*float64(ranges)
	if rowsPerSecond == 0 || whole <= 0 {
		return nil
	}
	rows := total.Rows * whole / total.Shards
	if takes := Seconds(rows / float64(rowsPerSecond)); takes > holdTTL {
		return outlasts(holdTTL, fmt.Sprintf("about %.0f rows at %d a second take %s", rows, rowsPerSecond, takes.Round(time.Second)), "raise the scan rate")
	}
	return nil
}

func outlasts(holdTTL time.Duration, arithmetic, remedies string) error {
	return fmt.Errorf("an exact snapshot would outlast the limit of %s for a GC hold (--hold-ttl, or the lifetime of a collector that ignores holds): %s; "+
		"ask for a rolling snapshot, which has no such limit, or %s", holdTTL, arithmetic, remedies)
}

// String gives the forecast's arithmetic in words.
func (f Forecast) String() string {
	rivals := ""
	if len(f.Behind) > 0 {
		rivals = fmt.Sprintf(" after %.0f of snapshots that go first", f.ahead)
	}
	if f.beside >= 1 {
		rivals += fmt.Sprintf(" in turn with %.0f of other snapshots", f.beside)
	}
	return fmt.Sprintf("node %d has %.0f shards to scan%s, at %s each and %.3g at a time, which takes about %s",
		f.node, math.Ceil(f.own), rivals, f.cost.Round(time.Millisecond), f.slots, f.Left.Round(time.Second))
}

// Seconds converts an estimate, stopping at a century so that sums cannot overflow.
func Seconds(seconds float64) time.Duration {
	const century = 100 * 365 * 24 * 3600
	return time.Duration(min(seconds, century) * float64(time.Second))
}
