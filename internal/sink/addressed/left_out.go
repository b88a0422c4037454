package addressed

import (
	"bytes"
	"encoding/json"
	"slices"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// LeftOut has a physical id's refused changes, until their rows are next written. Its methods report whether they have changed it.
type LeftOut struct {
	// Changes is sorted by key.
	Changes []encoding.LeftOut `json:"changes,omitempty"`
	// Others says that there were more than are listed. That lasts until all the id's rows come again.
	Others bool `json:"others,omitempty"`
}

// UnmarshalJSON sorts what an earlier release has stored.
func (l *LeftOut) UnmarshalJSON(text []byte) error {
	type plain LeftOut
	err := json.Unmarshal(text, (*plain)(l))
	slices.SortFunc(l.Changes, func(a, b encoding.LeftOut) int { return bytes.Compare(a.Key, b.Key) })
	return err
}

// Keys covers the rows of an id that the copy lacks.
func (l LeftOut) Keys(id int64) (set keys.Set) {
	if l.Others {
		return keys.Set{row.Range(id)}
	}
	for _, c := range l.Changes {
		set = append(set, keys.Range{Start: string(c.Key), End: keys.Next(string(c.Key))})
	}
	return set
}

// Any reports whether the copy lacks some change.
func (l *LeftOut) Any() bool { return len(l.Changes) > 0 || l.Others }

func (l *LeftOut) find(c *change.Change) (_ int, found bool) {
	return slices.BinarySearchFunc(l.Changes, change.NamedKey(c.Key), func(e encoding.LeftOut, key []byte) int { return bytes.Compare(e.Key, key) })
}

// Add notes a refused change. It lists no more than most.
func (l *LeftOut) Add(c *change.Change, most int) bool {
	switch i, found := l.find(c); {
	case found:
		l.Changes[i].CommitTS = max(l.Changes[i].CommitTS, c.CommitTS)
	case len(l.Changes) < most:
		l.Changes = slices.Insert(l.Changes, i, encoding.LeftOut{Key: bytes.Clone(change.NamedKey(c.Key)), CommitTS: c.CommitTS})
	case l.Others:
		return false
	default:
		l.Others = true
	}
	return true
}

// Forget notes a change that was written. An earlier one, which a stream may repeat, mends nothing.
func (l *LeftOut) Forget(c *change.Change) bool {
	i, found := l.find(c)
	if !found || c.CommitTS < l.Changes[i].CommitTS {
		return false
	}
	l.Changes = slices.Delete(l.Changes, i, i+1)
	return true
}

// Clear notes a clear. A row that is still refused will be left out again.
func (l *LeftOut) Clear(id int64, cleared keys.Share, beforeTS uint64) bool {
	count, others := len(l.Changes), l.Others
	l.Changes = slices.DeleteFunc(l.Changes, func(e encoding.LeftOut) bool {
		return cleared.Contains(e.Key) && (beforeTS == 0 || e.CommitTS < beforeTS)
	})
	l.Others = others && len(keys.Set{row.Range(id)}.Subtract(cleared.Bounds())) > 0
	return len(l.Changes) < count || l.Others != others
}
