package pipeline

import (
	"maps"
	"math"
	"slices"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/pipeline/sorter"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// maxOvertaking is how far a position may be behind if rows are to pass schema changes. It bounds those that wait.
const maxOvertaking = 3 * time.Second

// byTable has a schema change hold back only the rows of its own tables, for a consumer that asks for that.
type byTable struct {
	// tables has the table of each physical id, as of the last schema change to be passed on.
	tables  map[int64]int64
	altered map[int64]alteration
	// waiting has their rows above the position's limit. Each key's precede those that the sequencer holds.
	waiting *sorter.Sorter
}

// alteration says that a table's rows wait until the latest timestamp at which it is known to change. Those up to passedTS may have gone before that was known.
type alteration struct{ passedTS, latestTS uint64 }

// alter takes the news that a table changes at ts, when rows up to passedTS have gone.
func (b *byTable) alter(id int64, ts, passedTS uint64) {
	if known, waits := b.altered[id]; waits {
		passedTS, ts = known.passedTS, max(ts, known.latestTS)
	}
	b.altered[id] = alteration{passedTS, ts}
}

// tableIDs returns those that c concerns.
func (c *schemaChange) tableIDs() (ids []int64) {
	for _, table := range c.tables {
		ids = append(ids, table.Before.GetId(), table.After.GetId())
	}
	return slices.DeleteFunc(ids, func(id int64) bool { return id == 0 })
}

// concernsAll reports whether c may stop the stream, or have all of its pieces begin again.
func (c *schemaChange) concernsAll() bool {
	return c.whole || c.stop != "" || slices.ContainsFunc(c.tables, func(t *fairfeedv1.TableChange) bool { return t.Snapshot })
}

// note takes a schema change that has come, and reports whether rows have waited for it as they should. b may be nil.
func (b *byTable) note(c *schemaChange, passedTS uint64) (awaited bool) {
	if b == nil {
		return false
	}
	awaited = true
	for _, id := range c.tableIDs() {
		awaited = awaited && b.altered[id].passedTS < c.ts && c.ts <= b.altered[id].latestTS
		b.alter(id, c.ts, passedTS)
	}
	return awaited
}

// sift keeps the rows above limit whose tables are altered or still to come, and returns the others. b may be nil.
func (b *byTable) sift(encoded []byte, limit uint64) (ready []byte) {
	if b == nil || len(b.altered) == 0 {
		return encoded
	}
	waits := func(c *change.Change) bool {
		id, _, _ := row.SplitKey(c.Key)
		return c.CommitTS > limit && (b.tables[id] == 0 || b.altered[b.tables[id]].latestTS > limit)
	}
	if ready = change.Filter(encoded, func(c *change.Change) bool { return !waits(c) }); len(ready) < len(encoded) {
		_ = b.waiting.Add(change.Filter(encoded, waits)) // Without a disk it cannot fail to keep them.
	}
	return ready
}

// review gives pass all the rows that wait, after the limit has risen.
func (b *byTable) review(limit uint64, pass func([]byte) error) (err error) {
	maps.DeleteFunc(b.altered, func(_ int64, a alteration) bool { return a.latestTS <= limit })
	var all [][]byte
	for encoded, err := range b.waiting.Through(math.MaxUint64) {
		if err != nil {
			return err
		}
		all = append(all, encoded)
	}
	b.waiting.DropAll()
	for i := 0; i < len(all) && err == nil; i++ {
		err = pass(all[i])
	}
	return err
}
