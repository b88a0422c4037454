package admin

import (
	"cmp"
	"fmt"

	"github.com/fairfeed/fairfeed/internal/front/monitor"
	"github.com/fairfeed/fairfeed/internal/model/capacity"
)

// briefScanSeconds is the length up to which a snapshot owes too few changes to matter, however full the links are.
const briefScanSeconds = 10

// crowdedLinkAdvice says why this exact snapshot may never go live, or returns "". It takes
// the subscription's shards to be written as much as those that the pullers follow already.
func (o *observation) crowdedLinkAdvice() string {
	census := o.sub.Census
	total, fullest := census.Total(), load{}
	for _, m := range o.members {
		puller, shards := m.report.GetPuller(), float64(census.Count(m.owned))
		changeBytes := monitor.ResourceOf(puller.GetHeadroom(), capacity.InboundLink).GetLiveUse() / capacity.InboundPerOutbound
		l := load{resource: monitor.ResourceOf(puller.GetHeadroom(), capacity.OutboundLink), carrier: m.Address}
		l.need = l.resource.GetLiveUse() + changeBytes*min(shards/float64(cmp.Or(puller.GetShards().GetTotal(), 1)), 1)
		// The store gives small shards no size in bytes, so their rows are taken to be as large as changes.
		bytes := max(total.Bytes, total.Rows*changeBytes/max(puller.GetChangesPerSecond(), 1)) * shards / max(total.Shards, 1)
		if shards > 0 && bytes > briefScanSeconds*(l.resource.GetLimit()-l.need) && l.fullness() > fullest.fullness() {
			fullest = l
		}
	}
	if fullest.fullness() <= capacity.MaxFullness {
		return ""
	}
	return fmt.Sprintf("this exact snapshot may never go live. Live changes, its own included, would fill %.0f%% of the outbound link of puller %s, "+
		"and it must also catch up on every change that is made while it is read. Add a puller, or use a rolling snapshot, which has nothing to catch up on",
		100*fullest.fullness(), fullest.carrier)
}
