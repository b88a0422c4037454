package destination

import "cmp"

// Version orders the rows of one key, by the readers' rule.
type Version struct{ Epoch, CommitTS uint64 }

// Below compares the epochs first.
func (v Version) Below(other Version) bool {
	return cmp.Or(cmp.Compare(v.Epoch, other.Epoch), cmp.Compare(v.CommitTS, other.CommitTS)) < 0
}
