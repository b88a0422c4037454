package admin

import (
	"fmt"
	"slices"

	"github.com/dustin/go-humanize/english"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/cluster"
	"github.com/fairfeed/fairfeed/internal/front/monitor"
	"github.com/fairfeed/fairfeed/internal/model/capacity"
)

// load is the live work that one resource of a puller would have, as after the loss of another.
type load struct {
	resource monitor.Resource
	// carrier is the puller that has the resource.
	carrier, lost string
	need          float64
}

// fullness is 0 if the resource's limit is not known.
func (l load) fullness() float64 {
	if l.resource.GetLimit() == 0 {
		return 0
	}
	return l.need / l.resource.GetLimit()
}

func (l load) String() string {
	return fmt.Sprintf("If puller %s were lost, live changes would fill %.0f%% of the %s of puller %s.", l.lost, 100*l.fullness(), l.resource.GetName(), l.carrier)
}

// forecastLoss applies the sizing rule. It goes by the pullers that answered, and says if some did not.
func forecastLoss(pullers []*fairfeedv1.PullerStatus, bequests []cluster.Bequest) *fairfeedv1.LossForecast {
	if i := slices.IndexFunc(bequests, func(b cluster.Bequest) bool { return b.Heir == "" }); i >= 0 {
		return &fairfeedv1.LossForecast{
			Verdict: fairfeedv1.LossForecast_DOES_NOT_FIT,
			Reason:  fmt.Sprintf("If puller %s were lost, no other is there to take over its keys.", bequests[i].Owner),
			Advice:  "Start another puller with the same --pd.",
		}
	}
	// unmeasured is the busiest of the links whose speed is not known.
	var fullest, unmeasured load
	for _, l := range loadsAfterLoss(pullers, bequests) {
		if l.fullness() > fullest.fullness() {
			fullest = l
		}
		if l.resource.GetLimit() == 0 && l.need > unmeasured.need {
			unmeasured = l
		}
	}
	silent := slices.IndexFunc(pullers, func(p *fairfeedv1.PullerStatus) bool { return p.Error != "" })
	rule := fmt.Sprintf(" Up to %.0f%% is safe.", 100*capacity.MaxFullness)
	switch {
	case fullest.fullness() > capacity.MaxFullness:
		// The work that is left after a loss spreads over one puller fewer than there are.
		wanted := capacity.Pullers(float64(len(pullers)-1) * fullest.fullness())
		return &fairfeedv1.LossForecast{
			Verdict: fairfeedv1.LossForecast_DOES_NOT_FIT, Reason: fullest.String() + rule,
			Advice: fmt.Sprintf("Add at least %s, for %d in all.", english.Plural(wanted-len(pullers), "puller", ""), wanted),
		}
	case silent >= 0:
		return &fairfeedv1.LossForecast{
			Reason: fmt.Sprintf("Puller %s does not answer, so its load is not known.", pullers[silent].Address),
			Advice: "Restart it, or fix the network between the pullers.",
		}
	case unmeasured.need > 0:
		return &fairfeedv1.LossForecast{
			Reason: fmt.Sprintf("There is room to lose a puller if every puller's link carries at least %s each way.", unmeasured.resource.Format(unmeasured.need/capacity.MaxFullness)),
			Advice: "Compare that with your machines, or start the pullers with --link-speed to have it checked.",
		}
	case fullest.fullness() > 0:
		return &fairfeedv1.LossForecast{Verdict: fairfeedv1.LossForecast_FITS, Reason: fullest.String() + rule}
	}
	return &fairfeedv1.LossForecast{Verdict: fairfeedv1.LossForecast_FITS, Reason: "There are no live changes to carry."}
}

// forecastSinkLoss returns nil if the other processes have room for the parts that any one puller runs.
func forecastSinkLoss(pullers []*fairfeedv1.PullerStatus, partsWithoutRoom func(lost string) int) *fairfeedv1.LossForecast {
	for _, puller := range pullers {
		if parts := partsWithoutRoom(puller.Address); parts > 0 && len(pullers) > 1 {
			return &fairfeedv1.LossForecast{
				Verdict: fairfeedv1.LossForecast_DOES_NOT_FIT,
				Reason:  fmt.Sprintf("If puller %s were lost, no process would have room for %s of sinks.", puller.Address, english.Plural(parts, "part", "")),
				Advice:  "Raise --memory-limit, or add a process with --sinks=only.",
			}
		}
	}
	return nil
}

// loadsAfterLoss adds to each heir's live work its share of the lost puller's.
func loadsAfterLoss(pullers []*fairfeedv1.PullerStatus, bequests []cluster.Bequest) (loads []load) {
	rooms := map[string]*fairfeedv1.Headroom{}
	for _, puller := range pullers {
		rooms[puller.Address] = puller.Headroom
	}
	for _, b := range bequests {
		for _, kind := range []capacity.Kind{capacity.InboundLink, capacity.OutboundLink, capacity.CPU} {
			resource, share := monitor.ResourceOf(rooms[b.Heir], kind), b.Share
			// Of two pullers, a hot standby receives every change already. Among more, it would go on to stand by for further slices.
			if kind == capacity.InboundLink && len(pullers) == 2 && rooms[b.Heir].GetHotStandby() {
				share = 0
			}
			need := resource.GetLiveUse() + share*monitor.ResourceOf(rooms[b.Owner], kind).GetLiveUse()
			loads = append(loads, load{resource: resource, lost: b.Owner, carrier: b.Heir, need: need})
		}
	}
	return loads
}
