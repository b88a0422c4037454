package admin

import (
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

var remedies = map[fairfeedv1.ScanStatus_Limit]string{
	fairfeedv1.ScanStatus_SCAN_CAP: "the storage nodes' scan slots are in use. If the nodes can bear more, raise `fairfeed cluster set --scan-cap`, " +
		"which helps up to two fifths of a node's cores",
	fairfeedv1.ScanStatus_OTHER_SNAPSHOTS: "other snapshots go first. Give this one a higher --priority than theirs, or pause them",
	fairfeedv1.ScanStatus_CONSUMER:        "its consumer or sink takes rows more slowly than the store gives them. Speed that up, or divide the work with more --parts",
	fairfeedv1.ScanStatus_SCAN_RATE:       "it has reached its own limit. Raise --scan-rate, or set that to 0",
	fairfeedv1.ScanStatus_PULLER_CAPACITY: "live changes leave it too little of a link or of a puller's CPU. Add pullers, or give them more of either",
	fairfeedv1.ScanStatus_PULLER_MEMORY:   "scan slots are free, but the pullers have no memory for more pages. Raise --memory-limit, or add pullers",
	fairfeedv1.ScanStatus_FEW_SHARDS:      "scan slots are free, but it has too few shards left to use them. No setting would shorten the wait",
}

func (o *observation) setLimit(scan *fairfeedv1.ScanStatus, limit fairfeedv1.ScanStatus_Limit) {
	if !o.sub.Paused && o.sub.Failure == "" {
		scan.Limit, scan.Remedy = limit, remedies[limit]
	}
}

// limit returns what bounds most of the legs. But a snapshot ends with its last leg, so one that a fault or a gate holds back decides.
func (a scanActivity) limit(behindOthers bool) (limit fairfeedv1.ScanStatus_Limit) {
	legs := map[fairfeedv1.ScanStatus_Limit]int{}
	for _, leg := range a.legs {
		switch legs[leg.Limit]++; {
		case leg.HeldBack && leg.Limit != fairfeedv1.ScanStatus_PULLER_MEMORY:
			return fairfeedv1.ScanStatus_PULLER_CAPACITY
		case leg.HeldBack || leg.Limit == fairfeedv1.ScanStatus_LIMIT_UNSPECIFIED && leg.WaitingFor != "":
			return leg.Limit
		case legs[leg.Limit] > legs[limit]:
			limit = leg.Limit
		}
	}
	if limit == fairfeedv1.ScanStatus_SCAN_CAP && behindOthers {
		return fairfeedv1.ScanStatus_OTHER_SNAPSHOTS
	}
	return limit
}

func snapshotsOf(names []string) string {
	if len(names) == 1 {
		return "the snapshot of " + names[0]
	}
	return "the snapshots of " + strings.Join(names, ", ")
}
