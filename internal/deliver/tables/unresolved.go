package tables

import (
	"cmp"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// maxWrites bounds a follower's recent writes. Streams only wait longer for those that it leaves out.
const maxWrites = 4096

// write is a recent one of a definition, or of an import's job, as the feed has shown it.
type write struct {
	ts  uint64
	key string
	// table is 0 unless it is a table's definition.
	table int64
	// name is nil for a delete. tables is what it concerns, as of the end of the history.
	name   *string
	tables []*schema.Definition
}

// recentWrites is what a follower has seen around the end of its history. It never changes.
type recentWrites struct {
	resolved uint64
	// writes ascend.
	writes    []write
	importing importing
}

// between returns the writes above after and up to by.
func between(writes []write, after, by uint64) []write {
	above := func(ts uint64) int { return sort.Search(len(writes), func(i int) bool { return writes[i].ts > ts }) }
	return writes[above(after):above(max(after, by))]
}

func (f *follower) noteWrite(c change.Change) {
	if tso.Sub(f.service.config.Now(), c.CommitTS) > upcomingWithin {
		return
	}
	w := write{ts: c.CommitTS, key: string(c.Key), table: schema.TableAt(string(c.Key))}
	if len(c.Value) > 0 {
		w.name = new(schema.NameIn(c.Value))
	}
	at, repeated := slices.BinarySearchFunc(f.writes, w, func(a, b write) int {
		return cmp.Or(cmp.Compare(a.ts, b.ts), strings.Compare(a.key, b.key))
	})
	if !repeated && len(f.writes) < maxWrites {
		f.writes = slices.Insert(f.writes, at, w)
	}
}

// showWrites is given the end of the history.
func (f *follower) showWrites(resolved uint64) {
	// A step's reads may lie on both sides of resolved.
	f.writes = slices.Delete(f.writes, 0, len(between(f.writes, 0, tso.Add(resolved, -time.Second))))
	renewed := f.recent.Load() == nil || f.recent.Load().resolved != resolved
	for i, w := range f.writes {
		if w.ts > resolved && (renewed || w.tables == nil) {
			f.writes[i].tables = f.schema.Concerned([]byte(w.key), w.name)
		}
	}
	f.recent.Store(&recentWrites{resolved, slices.Clone(f.writes), f.importing})
}
