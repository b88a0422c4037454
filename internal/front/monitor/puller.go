package monitor

import (
	"fmt"
	"strings"

	"github.com/dustin/go-humanize/english"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// maxNamed bounds the subscriptions or pullers that one sentence names.
const maxNamed = 5

// PullerState returns serving, draining or unreachable.
func PullerState(p *fairfeedv1.PullerStatus) string {
	switch {
	case p.GetError() != "":
		return "unreachable"
	case p.GetDraining():
		return "draining"
	}
	return "serving"
}

// pullerTrouble returns "" for a puller that is well.
func pullerTrouble(p *fairfeedv1.PullerStatus) string {
	if p.GetError() != "" {
		return "no answer (" + p.GetError() + ")"
	}
	var full, clauses []string
	room := p.GetHeadroom()
	for _, resource := range room.GetResources() {
		if resource.GetOverCapacity() {
			full = append(full, resource.GetName())
		}
	}
	if len(full) > 0 {
		clauses = append(clauses, "over capacity, since live changes alone fill the "+strings.Join(full, " and "))
	}
	if held := room.GetHeldBack(); len(clauses) > 0 && len(held) > 0 {
		clauses = append(clauses, "held back are "+Some(held))
	}
	if cause := p.GetSlow(); cause != "" {
		clauses = append(clauses, "slower than the others: "+cause)
	}
	if failure := p.GetDiskError(); failure != "" {
		clauses = append(clauses, "the log cannot use the disk: "+failure)
	}
	if failure := p.GetEtcdError(); failure != "" {
		clauses = append(clauses, "no position can be stored, since "+failure)
	} else if p.GetEtcdDelaySeconds() > 0 {
		clauses = append(clauses, "etcd takes over a second to answer, so consumers are slow to connect")
	}
	return strings.Join(clauses, "; ")
}

// PullerTroubles says what an operator should know of the pullers. Those with the same trouble share a line.
func PullerTroubles(pullers []*fairfeedv1.PullerStatus) (lines []string) {
	var troubles []string
	sufferers := map[string][]string{}
	for _, p := range pullers {
		trouble := pullerTrouble(p)
		if trouble != "" && sufferers[trouble] == nil {
			troubles = append(troubles, trouble)
		}
		sufferers[trouble] = append(sufferers[trouble], p.GetAddress())
	}
	for _, trouble := range troubles {
		addresses := sufferers[trouble]
		lines = append(lines, fmt.Sprintf("%s %s: %s.", english.PluralWord(len(addresses), "Puller", ""), Some(addresses), trouble))
	}
	return lines
}

// Some lists the first few of items, and counts the rest.
func Some(items []string) string {
	if more := len(items) - maxNamed; more > 0 {
		items = append(items[:maxNamed:maxNamed], fmt.Sprintf("%d more", more))
	}
	return english.WordSeries(items, "and")
}

// Sizing says in a few words what the sizing rule has found.
func Sizing(forecast *fairfeedv1.LossForecast) string {
	return map[fairfeedv1.LossForecast_Verdict]string{
		fairfeedv1.LossForecast_UNKNOWN:      "Not checked.",
		fairfeedv1.LossForecast_FITS:         "Large enough.",
		fairfeedv1.LossForecast_DOES_NOT_FIT: "Too small.",
	}[forecast.GetVerdict()]
}
