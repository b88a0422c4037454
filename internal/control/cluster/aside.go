package cluster

import "github.com/fairfeed/fairfeed/internal/base/version"

// SetSlow tells the members whether this puller is slow. It acts on that when they do, by its view: had it moved
// to new homes of slots seconds before them, their move would no longer wait for all to agree.
func (m *Member) SetSlow(slow bool) {
	if m.slow.Swap(slow) != slow {
		m.recordChanged.Raise()
	}
}

// Aside returns the members that have said that they are slow, and so do nothing on which the others' work would wait.
// There are none if that would leave nobody, or beside a puller of the last release, which would not know of it.
func (v *View) Aside() (addrs []string) {
	for _, member := range v.Members {
		if member.Protocol < version.Protocol {
			return nil
		}
		if member.Slow {
			addrs = append(addrs, member.Address)
		}
	}
	if len(addrs) == len(v.Members) {
		return nil
	}
	return addrs
}
