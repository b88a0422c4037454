package judge

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/shaper"
)

// blamesPath finds the puller's address, and then either a host or a store id.
var blamesPath = regexp.MustCompile(`path of puller (\S+) (?:to ([\w.:-]*\w)|from storage node (\d+))`)

// yieldingS is how far back a full path confirms that a newcomer gives way to
// established subscriptions, since a puller gives it back its rate only gradually.
const yieldingS = 30

// farEnd is what is at the other end of one of a puller's paths.
type farEnd struct {
	host string
	link Link
	// proxied says that a proxy may stand between, which makes two flows of each: one to the hub, and one from it.
	proxied bool
}

// confirmsPaths holds if every path that a claim names was lately full.
func (j *judge) confirmsPaths(claim string, at float64) bool {
	lately := Window{at - recentS, at}
	if strings.Contains(claim, "established subscriptions") {
		lately[0] = at - yieldingS
	}
	for _, match := range blamesPath.FindAllStringSubmatch(claim, -1) {
		i := slices.IndexFunc(j.Pullers, func(p Puller) bool { return p.Address == match[1] })
		if i < 0 {
			return false
		}
		direction, farEnds := outbound, j.hostsSeenAs(match[2], &j.Pullers[i])
		if storeID, err := strconv.Atoi(match[3]); err == nil {
			direction, farEnds = inbound, []farEnd{j.endOfNode(storeID - 1)}
		}
		if !slices.ContainsFunc(farEnds, func(far farEnd) bool { return pathFull(&j.Pullers[i], direction, far, lately) }) {
			return false
		}
	}
	return true
}

// pathFull reports whether the link at either end of a path, or a flow along it, was full for a second of a period.
// A link that was losing packets counts as full. The direction is the puller's.
func pathFull(p *Puller, direction int, far farEnd, period Window) bool {
	if p.Link.lost(period) || far.link.lost(period) {
		return true
	}
	for end := period[1]; end > period[0]; end -= 0.5 {
		if second := (Window{end - 1, end}); p.Link.short(direction, second) || far.link.short(1-direction, second) {
			return true
		}
	}
	along := func(from, to string) func(LinkSample) bool {
		route := shaper.Route{From: from, To: to}
		if direction == inbound {
			route = shaper.Route{From: to, To: from}
		}
		return func(s LinkSample) bool { return period.Contains(s.At) && slices.Contains(s.FullFlows, route) }
	}
	return slices.ContainsFunc(p.Link, along(p.Host, far.host)) || slices.ContainsFunc(far.link, along(p.Host, far.host)) ||
		far.proxied && (slices.ContainsFunc(p.Link, along(p.Host, shaper.HubHost)) || slices.ContainsFunc(far.link, along(shaper.HubHost, far.host)))
}

// endOfNode returns the hub for a node that has no link.
func (j *judge) endOfNode(node int) farEnd {
	end := farEnd{host: shaper.HubHost, proxied: j.scenario.MeasuresZones() || len(j.during(nil, scenario.Partition, scenario.IsolatePuller)) > 0}
	for _, m := range j.Machines {
		if m.Nodes.Contains(node) && m.Host != "" {
			end.host, end.link = m.Host, m.Link
		}
	}
	return end
}

// hostsSeenAs returns the machines whose calls reach a puller from a host.
// If the puller is behind a proxy, those of every consumer and puller come from the hub.
func (j *judge) hostsSeenAs(host string, p *Puller) []farEnd {
	proxied := host == shaper.HubHost && strings.HasPrefix(p.Address, shaper.HubHost+":")
	ends := []farEnd{{host: host}}
	for _, m := range j.Machines {
		if len(m.Subs) > 0 && (proxied || m.Host == host) {
			ends = append(ends, farEnd{m.Host, m.Link, proxied})
		}
	}
	for _, other := range j.Pullers {
		if other.Index != p.Index && (proxied || other.Host == host) {
			ends = append(ends, farEnd{other.Host, other.Link, proxied})
		}
	}
	return ends
}

// lost reports whether lose_packets cost the link any in a period.
func (l Link) lost(period Window) bool {
	for i := 1; i < len(l); i++ {
		if period.Contains(l[i].At) && l[i].Lost > l[i-1].Lost {
			return true
		}
	}
	return false
}
