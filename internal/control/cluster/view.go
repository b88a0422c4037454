package cluster

import (
	"slices"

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
	// Outdated says that it speaks an earlier protocol than this puller.
	Outdated bool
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
}

// Owned returns the keys of the slices that list addr first.
func (v *View) Owned(addr string) keys.Set {
	return v.keysWhere(func(pullers []string) bool { return pullers[0] == addr })
}

// Standby returns the keys of the slices that list addr after their owner.
func (v *View) Standby(addr string) keys.Set {
	return v.keysWhere(func(pullers []string) bool { return slices.Contains(pullers[1:], addr) })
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
