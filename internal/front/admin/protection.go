package admin

import (
	"fmt"
	"slices"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/cluster"
)

// protections returns for each of in.members what its loss would cost the shards that counted lists, slice by slice.
func (in *inspection) protections(scanCap int, counted func(member) []*peerv1.Resolved) []*fairfeedv1.Protection {
	type secondCopy struct {
		shards    uint64
		lostNodes []uint64
	}
	copies := map[string][]secondCopy{}
	for _, m := range in.members {
		lost := m.lostNodes()
		for _, slice := range counted(m) {
			if start := string(slice.Slice.GetStart()); !m.owned.Contains(start) {
				copies[start] = append(copies[start], secondCopy{slice.Shards.GetLive(), lost})
			}
		}
	}
	all := make([]*fairfeedv1.Protection, len(in.members))
	for i, m := range in.members {
		var shards uint64
		lost := m.lostNodes()
		ownerHears := func(node uint64) bool { return !slices.Contains(lost, node) }
		for _, slice := range counted(m) {
			if start, total := string(slice.Slice.GetStart()), slice.Shards.GetTotal(); m.owned.Contains(start) {
				var copied uint64
				for _, second := range copies[start] {
					// A silent node's shards still count as live, but no stream could move to them.
					if !slices.ContainsFunc(second.lostNodes, ownerHears) {
						copied = max(copied, second.shards)
					}
				}
				shards += total - min(copied, total)
			}
		}
		all[i] = &fairfeedv1.Protection{UnprotectedShards: shards, TakeoverSeconds: float64(shards) * m.report.GetRegistrationSeconds() / float64(scanCap)}
	}
	return all
}

// lostNodes lists the storage nodes that the puller needs and does not hear.
func (m member) lostNodes() (ids []uint64) {
	for _, node := range m.report.GetNodes() {
		if len(node.UnreachableFrom) > 0 {
			ids = append(ids, node.Id)
		}
	}
	return ids
}

// protectionOf counts all of a subscription's unprotected shards, and takes the longest of the takeovers.
func (in *inspection) protectionOf(name string, scanCap int) *fairfeedv1.Protection {
	sum := new(fairfeedv1.Protection)
	for _, p := range in.protections(scanCap, func(m member) []*peerv1.Resolved { return m.subscriptions[name].GetResolved() }) {
		sum.UnprotectedShards, sum.TakeoverSeconds = sum.UnprotectedShards+p.UnprotectedShards, max(sum.TakeoverSeconds, p.TakeoverSeconds)
	}
	return sum
}

// unsettled says what the cluster waits for before another puller may stop, or "".
func (in *inspection) unsettled() string {
	if in.placementErr != nil {
		return "the placement server to answer"
	}
	if absent := in.view.Absent(); len(absent) > 0 {
		return fmt.Sprintf("puller %s to return, or to have been away for five minutes", absent[0])
	}
	for _, m := range in.members {
		switch puller, lost := m.report.GetPuller(), m.lostNodes(); {
		case m.err != nil:
			return fmt.Sprintf("puller %s to answer", m.Address)
		case m.Draining:
			return fmt.Sprintf("puller %s to hand its keys over", m.Address)
		case puller.GetEtcdError() != "":
			return fmt.Sprintf("puller %s to be able to use etcd (%s)", m.Address, puller.EtcdError)
		case len(lost) > 0:
			return fmt.Sprintf("puller %s to reach storage node %d", m.Address, slices.Min(lost))
		case !cluster.Live(puller.GetShards()):
			return fmt.Sprintf("puller %s to register its shards", m.Address)
		}
	}
	if !in.view.AsPlanned() {
		return "keys to be handed over between pullers"
	}
	for _, m := range in.members {
		if m.report.GetStandbyPending() || m.report.GetLayoutVersion() < in.view.Layout.Version {
			return fmt.Sprintf("puller %s to register its second copies", m.Address)
		}
	}
	return ""
}
