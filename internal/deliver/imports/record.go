package imports

import (
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/tikv/client-go/v2/util/codec"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// Lightning, BR and IMPORT INTO each keep a key here while they run. It names no table.
const (
	taskPrefix      = "/tidb/brie/import/"
	restorePrefix   = taskPrefix + "restore/"
	jobPrefix       = taskPrefix + "import-into/"
	lightningPrefix = taskPrefix + "lightning/"
)

const (
	// leastID is below the id of every table, since its database has one first.
	leastID = 1
	// A tool may go on with a task's tables within resumedWithin, at its next run after that, and for as long again.
	resumedWithin = 24 * time.Hour
	// maxMarks keeps a record within etcd's limit. A restore's end scans the tables beyond it.
	maxMarks, markBytes = 100_000, 4
)

// Record is one life of a task's key or of a region label. It is stored as JSON, and never changes in memory.
type Record struct {
	// Source is that key, and Revision the one that created it.
	Source   string `json:"source"`
	Revision int64  `json:"revision"`
	// From is a timestamp from before it appeared, or from when it was found if Found is set.
	From  uint64 `json:"from,string"`
	Found bool   `json:"found,omitempty"`
	// Ranges is a label's.
	Ranges ranges `json:"ranges,omitempty"`

	// LastID is the last id that TiDB had given out when a restore began. Surveyed says that it has been looked for.
	LastID   int64 `json:"last_id,omitempty"`
	Surveyed bool  `json:"surveyed,omitempty"`
	// Occupied has the ids that are proved to have had rows when a task began. Once it has ended, Filled has those that it may have filled.
	Occupied idSet `json:"occupied,omitempty"`
	Filled   idSet `json:"filled,omitempty"`
	// Marks has the schema.Homes.Mark of each of Occupied from before a restore began.
	Marks []byte `json:"marks,omitempty"`
	// Labelled is the keys of the labels whose own scans follow the task's end.
	Labelled ranges `json:"labelled,omitempty"`

	// Until is when its keys are scanned. It is chosen only after Ended has been stored.
	Ended bool   `json:"ended,omitempty"`
	Until uint64 `json:"until,string,omitempty"`
	// NextRuns has, by tool, the Until of its next run after resumedWithin, if that may have gone on with its tables.
	NextRuns map[string]uint64 `json:"next_runs,omitempty"`
}

// Name is unique.
func (r *Record) Name() string { return fmt.Sprint(r.Revision, r.Source) }

// IsTask reports whether it names no table.
func (r *Record) IsTask() bool { return strings.HasPrefix(r.Source, taskPrefix) }

// MayDefine reports whether it may have ingested definitions too, as a restore to a point in time does.
func (r *Record) MayDefine() bool {
	return r.needsSurvey() && !strings.HasPrefix(r.Source, lightningPrefix)
}

// MayDefineBehindStreams is MayDefine for one that a puller saw begin, and during which streams may have gone on.
func (r *Record) MayDefineBehindStreams() bool {
	return r.MayDefine() && !r.Found && r.Source != gapSource
}

func (r *Record) isRestore() bool { return strings.HasPrefix(r.Source, restorePrefix) }

// LastIDBefore returns LastID, if the store has told of it.
func (r *Record) LastIDBefore() (id int64, isKnown bool) { return r.LastID, r.LastID > leastID }

// needsSurvey is false for IMPORT INTO, whose job names its table.
func (r *Record) needsSurvey() bool { return r.IsTask() && !strings.HasPrefix(r.Source, jobPrefix) }

// Import returns what waits for it, or nil. BR fills the tables that it creates. Lightning may
// fill any empty one, but nearly every subscription has such a table, so only its labels hold any.
func (r *Record) Import() *schema.Import {
	switch {
	case !r.IsTask():
		return &schema.Import{What: "an import that has labelled the table's shards", Keys: r.Ranges.keys()}
	case r.isRestore() && r.LastID > 0:
		return &schema.Import{What: "a restore that may have created the table", FirstID: r.LastID + 1, LastID: schema.MaxGivenID}
	}
	return nil
}

// FilledKeys returns what it may have written unannounced.
func (r *Record) FilledKeys() schema.Filled {
	var filled []keys.Range
	for _, id := range r.Filled.ids() {
		filled = append(filled, schema.IDKeys(id, id))
	}
	return schema.Filled{Keys: keys.NewSet(filled...), Labelled: r.Labelled.keys()}
}

// marks has every id of Occupied, with 0 if it has no mark.
func (r *Record) marks() map[int64]uint32 {
	marks := make(map[int64]uint32)
	for i, id := range r.Occupied.ids() {
		if marks[id] = 0; (i+1)*markBytes <= len(r.Marks) {
			marks[id] = binary.BigEndian.Uint32(r.Marks[i*markBytes:])
		}
	}
	return marks
}

// WithRows returns the ids that may have had rows during a task that has ended.
func (r *Record) WithRows() []int64 { return append(r.Occupied.ids(), r.Filled.ids()...) }

// addOccupied takes ids with their marks, and reports whether any id is new to it.
func (r *Record) addOccupied(proved map[int64]uint32) bool {
	occupied := r.Occupied.ids()
	if !slices.ContainsFunc(slices.Collect(maps.Keys(proved)), func(id int64) bool { return !has(occupied, id) }) {
		return false
	}
	all := maps.Clone(proved)
	maps.Copy(all, r.marks())
	ids := slices.Sorted(maps.Keys(all))
	if r.Occupied, r.Marks = newIDSet(ids), nil; r.MayDefine() {
		for _, id := range ids[:min(len(ids), maxMarks)] {
			r.Marks = binary.BigEndian.AppendUint32(r.Marks, all[id])
		}
	}
	return true
}

// tools returns the prefixes of those whose run it may have been.
func (r *Record) tools() []string {
	switch {
	case r.Source == gapSource:
		return []string{restorePrefix, lightningPrefix}
	case r.IsTask():
		return []string{path.Dir(r.Source) + "/"}
	}
	return nil
}

// resumable returns the ids that it may have left half filled. A label spares none, since the next try need not label them.
// An earlier record answers for those that had rows already. A gap counts as any tool's next run, so it answers for those too.
func (r *Record) resumable() []int64 {
	occupied := r.Occupied.ids()
	return slices.DeleteFunc(r.Filled.ids(), func(id int64) bool { return has(occupied, id) && r.Source != gapSource })
}

// mayResume reports whether r may have gone on with the tables of other.
func (r *Record) mayResume(other *Record) bool {
	return slices.ContainsFunc(other.tools(), func(tool string) bool {
		next := other.NextRuns[tool]
		return slices.Contains(r.tools(), tool) && (next == 0 || r.From <= tso.Add(next, resumedWithin))
	})
}

// awaitsNextRun reports whether it has ended, and a tool may yet come back to its tables.
func (r *Record) awaitsNextRun() bool {
	return r.Until != 0 && len(r.NextRuns) < len(r.tools()) && len(r.resumable()) > 0
}

// expiry is the GC safepoint above which a record that has its end is of no use.
func (r *Record) expiry() uint64 {
	if r.awaitsNextRun() {
		return math.MaxUint64
	}
	last := r.Until
	for _, next := range r.NextRuns {
		last = max(last, tso.Add(next, resumedWithin))
	}
	return last
}

// ranges has each as a start and an end.
type ranges [][2][]byte

func (r ranges) keys() keys.Set {
	var all []keys.Range
	for _, bounds := range r {
		all = append(all, keys.NewRange(bounds[0], bounds[1]))
	}
	return keys.NewSet(all...)
}

func has(ascending []int64, id int64) bool {
	_, found := slices.BinarySearch(ascending, id)
	return found
}

// idSet has the differences between ascending ids, which are short.
type idSet []int64

func newIDSet(ids []int64) idSet {
	set := slices.Clone(ids)
	for i := 1; i < len(ids); i++ {
		set[i] -= ids[i-1]
	}
	return set
}

func (s idSet) ids() []int64 {
	ids := slices.Clone(s)
	for i := 1; i < len(ids); i++ {
		ids[i] += ids[i-1]
	}
	return ids
}

// labelledRanges returns the tables' keys for which a rule of PD's stops scheduling for a while, as an import has it do.
// A rule with no TTL is an operator's.
func labelledRanges(text []byte) (labelled ranges) {
	type label struct{ Key, Value, TTL string }
	var rule struct {
		Labels []label
		Data   []struct {
			Start string `json:"start_key"`
			End   string `json:"end_key"`
		}
	}
	pauses := func(l label) bool { return l.Key == "schedule" && l.Value == "deny" && l.TTL != "" }
	if json.Unmarshal(text, &rule) != nil || !slices.ContainsFunc(rule.Labels, pauses) {
		return nil
	}
	for _, bounds := range rule.Data {
		start, ok := decodeBound(bounds.Start)
		end, okToo := decodeBound(bounds.End)
		if r := keys.NewRange(start, end).Intersect(schema.TableKeys); ok && okToo && !r.Empty() {
			labelled = append(labelled, [2][]byte{[]byte(r.Start), []byte(r.End)})
		}
	}
	return labelled
}

func decodeBound(text string) (key []byte, ok bool) {
	key, err := hex.DecodeString(text)
	if err == nil && len(key) > 0 {
		_, key, err = codec.DecodeBytes(key, nil)
	}
	return key, err == nil
}
