package judge

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fairfeed/fairfeed/lab/clock"
	"github.com/fairfeed/fairfeed/lab/report"
	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/store/control"
)

// maxFeedOpenings is how many feeds one life of a puller may open to one node within
// control.RetryWindow. No fault excuses more, so a puller that reconnects in a loop always fails.
const maxFeedOpenings = 5

func (j *judge) retryRate(c scenario.Check) report.Check {
	windowS := clock.Seconds(0, control.RetryWindow)
	rejected, reads, feeds := j.Store.WorstRetries, j.Store.MostReads, j.mostFeedOpenings()
	verdict := report.Check{Value: float64(rejected.Count) / windowS, Bound: c.PerShardPerS, Passed: true}
	verdict.Detail = fmt.Sprintf("rejected requests a second for one shard; in %g s, %d reads of one shard and %d feeds from one node", windowS, reads.Count, len(feeds))
	if verdict.Value > verdict.Bound {
		fail(&verdict, "puller %d had %d requests for shard %d rejected around %.1f s", rejected.Puller, rejected.Count, rejected.Shard, j.at(rejected.At))
	}
	if float64(reads.Count)/windowS > verdict.Bound {
		fail(&verdict, "puller %d began %d reads of shard %d around %.1f s", reads.Puller, reads.Count, reads.Shard, j.at(reads.At))
	}
	if len(feeds) > maxFeedOpenings {
		fail(&verdict, "puller %d opened %d feeds from node %d around %.1f s", feeds[0].Puller, len(feeds), feeds[0].Node, j.at(feeds[0].At))
	}
	if repeats := j.needlessRepeats(); len(repeats) > 0 {
		last := repeats[len(repeats)-1]
		fail(&verdict, "%d registrations repeated too soon behind a transaction; the last by puller %d for shard %d %s, at %.1f and %.1f s",
			len(repeats), last.Puller, last.Shard, last.Kind, j.at(last.Earlier), j.at(last.At))
	}
	return verdict
}

// life counts the times that a puller's process had been started by some time.
func (j *judge) life(puller int, ts uint64) int {
	i := slices.IndexFunc(j.Pullers, func(p Puller) bool { return p.Index == puller })
	if i < 0 {
		return 0
	}
	life, _ := slices.BinarySearch(j.Pullers[i].Starts, j.at(ts))
	return life
}

// mostFeedOpenings returns the most feeds that one life of a puller opened to one node within the window.
func (j *judge) mostFeedOpenings() (most []control.FeedOpening) {
	type opener struct{ puller, life, node int }
	recent := map[opener][]control.FeedOpening{}
	byTime := func(a, b control.FeedOpening) int { return cmp.Compare(a.At, b.At) }
	for _, o := range slices.SortedFunc(slices.Values(j.Store.FeedOpenings), byTime) {
		who := opener{o.Puller, j.life(o.Puller, o.At), o.Node}
		openings := append(recent[who], o)
		for openings[0].At+control.RetryWindow <= o.At {
			openings = openings[1:]
		}
		if recent[who] = openings; len(openings) > len(most) {
			most = openings
		}
	}
	return most
}

// needlessRepeats leaves out the repeats that a puller could not avoid. It cannot know what an earlier
// life of its own asked for, and it must ask again on a new stream when a fault has cost it the old one.
func (j *judge) needlessRepeats() []control.Repeat {
	anyFault := append(j.during(nil, scenario.FaultKinds...), j.Store.Outages...).settled()
	type read struct {
		puller    int
		shard, at uint64
	}
	earlierReads := map[read]int{}
	return slices.DeleteFunc(slices.Clone(j.Store.Repeats), func(r control.Repeat) bool {
		between := Window{j.at(r.Earlier), j.at(r.At)}
		switch {
		case j.life(r.Puller, r.Earlier) != j.life(r.Puller, r.At):
			return true
		case r.Kind == control.OnNewFeed:
			return j.pathBroken(r.Puller, r.Node).overlaps(between)
		case r.Kind == control.OnNewRead:
			// A fault of any party can make a consumer's stream begin again, but each only once. A read's repeats come nearest first.
			this := read{r.Puller, r.Shard, r.At}
			earlierReads[this]++
			return earlierReads[this] <= anyFault.count(between)
		}
		return false
	})
}

// pathBroken is when a fault could have ended a stream between a puller and a node that both kept running.
func (j *judge) pathBroken(puller, node int) periods {
	p := slices.Clone(j.Store.Outages)
	for i, e := range j.events {
		ofPuller, ofNode, breaks := slices.Contains(e.Pullers, puller), e.Nodes.Contains(node), false
		switch e.Do {
		case scenario.Partition:
			breaks = ofPuller && ofNode
		case scenario.IsolatePuller:
			breaks = ofPuller && slices.Contains(e.From, "store")
		case scenario.PausePuller, scenario.LimitLink, scenario.LimitFlows, scenario.LosePackets, scenario.LimitCPU:
			breaks = ofPuller
		case scenario.PauseNode, scenario.IsolateNode:
			breaks = ofNode
		case scenario.KillPlacement, scenario.PausePlacement: // every node then goes silent
			breaks = true
		}
		if breaks {
			p = append(p, Window{float64(e.At), j.endOf(i)})
		}
	}
	return p
}
