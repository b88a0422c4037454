package cluster

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/cluster/layout"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// Info describes a member.
type Info struct {
	Address  string
	Version  string
	Draining bool
	// Slow is as it last said by SetSlow.
	Slow bool
	// Protocol is its version.Protocol.
	Protocol int
	// MemoryLimit is 0 if it gives none.
	MemoryLimit int64
	Zone        string
}

// View is the cluster as one member last saw it. It must not be changed.
type View struct {
	// Layout is never empty. Until the cluster has one, it has version 0 and
	// gives everything to this puller. It may still list pullers that are gone.
	Layout *pullerv1.Layout
	// Provisional is set until the layout has been cut by the store's shards.
	// It is usable meanwhile, but not balanced.
	Provisional bool
	// Members are listed oldest first, and include this puller.
	Members []Info

	// plan is where the slices are going, and seats the pullers that it was made for.
	plan  layout.Layout
	seats []string
}

// Owned returns the keys of the slices that list addr first.
func (v *View) Owned(addr string) keys.Set {
	return v.keysWhere(func(pullers []string) bool { return pullers[0] == addr })
}

// Inherited returns the keys of the slices that list addr after their owner.
func (v *View) Inherited(addr string) keys.Set {
	return v.keysWhere(func(pullers []string) bool { return slices.Contains(pullers[1:], addr) })
}

// Awaited returns the keys that are being handed over to addr: the plan gives them to it, or those before it are draining.
func (v *View) Awaited(addr string) keys.Set {
	var awaited []keys.Range
	for _, s := range v.Layout.GetSlices() {
		span := keys.FromProto(s.Range)
		for _, puller := range slices.Concat(v.plan.PullersAt(span.Start), s.Pullers) {
			draining := slices.ContainsFunc(v.Members, func(m Info) bool { return m.Address == puller && m.Draining })
			if draining || !slices.Contains(s.Pullers, puller) {
				continue
			}
			if puller == addr && puller != s.Pullers[0] {
				awaited = append(awaited, span)
			}
			break
		}
	}
	return keys.NewSet(awaited...)
}

func (v *View) keysWhere(match func(pullers []string) bool) keys.Set {
	var ranges []keys.Range
	for _, s := range v.Layout.GetSlices() {
		if match(s.GetPullers()) {
			ranges = append(ranges, keys.FromProto(s.GetRange()))
		}
	}
	return keys.NewSet(ranges...)
}

// Absent returns the pullers whose places are kept, and that are not members.
func (v *View) Absent() []string {
	return slices.DeleteFunc(v.plan.Pullers(), func(addr string) bool {
		return slices.ContainsFunc(v.Members, func(m Info) bool { return m.Address == addr })
	})
}

// AsPlanned reports whether there is a plan for all the members, and every slice is where that puts it.
func (v *View) AsPlanned() bool {
	return len(layout.Except(v.Serving(), v.seats)) == 0 && proto.Equal(&pullerv1.Layout{Slices: v.Layout.Slices}, layoutProto(v.plan, 0))
}

// Bequest is the share of an owner's slices that one standby would inherit. Heir is empty for those that have none.
type Bequest struct {
	Owner, Heir string
	Share       float64
}

// Inheritance returns what would go to whom at the loss of each puller, taking its slices to be of equal weight.
func (v *View) Inheritance() []Bequest {
	var bequests []Bequest
	owned := map[string]float64{}
	for _, s := range v.Layout.GetSlices() {
		bequest := Bequest{Owner: s.Pullers[0]}
		if len(s.Pullers) > 1 {
			bequest.Heir = s.Pullers[1]
		}
		at := slices.IndexFunc(bequests, func(b Bequest) bool { return b.Owner == bequest.Owner && b.Heir == bequest.Heir })
		if at < 0 {
			at, bequests = len(bequests), append(bequests, bequest)
		}
		bequests[at].Share++
		owned[bequest.Owner]++
	}
	for i := range bequests {
		bequests[i].Share /= owned[bequests[i].Owner]
	}
	return bequests
}

// Serving returns the members that are not draining, oldest first.
func (v *View) Serving() []string {
	var addrs []string
	for _, member := range v.Members {
		if !member.Draining {
			addrs = append(addrs, member.Address)
		}
	}
	return addrs
}

func layoutProto(l layout.Layout, version uint64) *pullerv1.Layout {
	message := &pullerv1.Layout{Version: version}
	for i, s := range l {
		message.Slices = append(message.Slices, &fairfeedv1.Slice{Range: l.Range(i).Proto(), Pullers: s.Pullers})
	}
	return message
}

func zonesProto(zones layout.Zones) (listed []*pullerv1.Zone) {
	for _, name := range slices.Compact(slices.Sorted(maps.Values(zones))) {
		pullers := slices.DeleteFunc(slices.Sorted(maps.Keys(zones)), func(puller string) bool { return zones[puller] != name })
		listed = append(listed, &pullerv1.Zone{Name: name, Pullers: pullers})
	}
	return listed
}
