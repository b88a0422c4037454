package judge

import (
	"fmt"

	"github.com/fairfeed/fairfeed/lab/report"
	"github.com/fairfeed/fairfeed/lab/scenario"
)

// Crossings is the bytes that have crossed zones, both ways: between pullers and the store, and among pullers.
type Crossings struct{ Store, Peers int64 }

// pageBytes returns the snapshot pages that the store sent in a window, and those of them that crossed zones.
func (j *judge) pageBytes(w Window) (all, crossed int64) {
	for _, load := range j.Store.Load {
		if w.Contains(j.at(load.At)) {
			all, crossed = all+load.PageBytes, crossed+load.CrossingPageBytes
		}
	}
	return all, crossed
}

// zoneFigures sets the bytes that crossed zones since time 0 against the keys and values committed.
//
// A connection carries a snapshot and changes alike, so a consumer's bytes are divided as its rows' were.
// Those among pullers are divided as the rows of the consumers that read through one puller.
func (j *judge) zoneFigures(f map[string]float64) {
	if !j.scenario.MeasuresZones() {
		return
	}
	var toConsumers, theirSnapshots float64
	var merged, mergedSnapshots int64
	for _, t := range j.accepted(scenario.Selector{"all"}) {
		rows := t.Tally.SnapshotBytes + t.Tally.ChangeBytes
		toConsumers += float64(t.CrossedBytes)
		theirSnapshots += float64(t.CrossedBytes) * share(t.Tally.SnapshotBytes, rows)
		if t.Gateway {
			merged, mergedSnapshots = merged+rows, mergedSnapshots+t.Tally.SnapshotBytes
		}
	}
	_, pages := j.pageBytes(Window{0, j.Store.End})
	peers := float64(j.Crossings.Peers)
	f["change_bytes"] = float64(j.Store.ChangeBytes)
	for hop, bytes := range map[string]struct{ all, snapshots float64 }{
		"store":     {float64(j.Crossings.Store), float64(pages)},
		"peers":     {peers, peers * share(mergedSnapshots, merged)},
		"consumers": {toConsumers, theirSnapshots},
	} {
		f["zone_crossings_"+hop] = (bytes.all - bytes.snapshots) / max(f["change_bytes"], 1)
		f["zone_crossings"] += f["zone_crossings_"+hop]
		f["zone_crossed_bytes"] += bytes.all
		f["zone_snapshot_bytes"] += bytes.snapshots
	}
}

func (j *judge) zoneCrossings(c scenario.Check) report.Check {
	if j.Store.ChangeBytes == 0 {
		return report.Check{Bound: c.Under, NotRun: "no change was committed"}
	}
	f := map[string]float64{}
	j.zoneFigures(f)
	return report.Check{
		Value: f["zone_crossings"], Bound: c.Under, Passed: f["zone_crossings"] < c.Under,
		Detail: fmt.Sprintf("times the changes' bytes: %.2f with the store, %.2f among pullers and %.2f with consumers",
			f["zone_crossings_store"], f["zone_crossings_peers"], f["zone_crossings_consumers"]),
	}
}

func (j *judge) pageCrossings(c scenario.Check) report.Check {
	all, crossed := j.pageBytes(WindowOf(c.Window))
	if all == 0 {
		return report.Check{Bound: c.MaxShare, NotRun: "no page was read in the window"}
	}
	return report.Check{
		Value: share(crossed, all), Bound: c.MaxShare, Passed: share(crossed, all) <= c.MaxShare,
		Detail: "share of the pages' bytes that crossed zones to a puller",
	}
}
