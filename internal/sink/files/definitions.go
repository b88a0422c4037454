package files

import (
	"cmp"
	"encoding/json"
	"fmt"
	"iter"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// markerSchema says which tables a marker's rows, and the later ones, belong to.
type markerSchema struct {
	TS uint64 `json:"ts,string"`
	// Whole says that Files have every table, and not only those that have changed.
	Whole bool `json:"whole"`
	// Unseen says that an archive's follows DDLs which nobody has seen, so that any table which it lacks may have departed.
	Unseen bool `json:"unseen,omitempty"`
	// Files have a definition on each line. In the marker, those of many tables would make it too large.
	Files []listed `json:"files"`
}

// definition is a stored format, which docs/file-format.md describes.
type definition struct {
	ID          int64           `json:"id,string"`
	Dropped     bool            `json:"dropped,omitempty"`
	Departed    bool            `json:"departed,omitempty"`
	Database    string          `json:"database,omitempty"`
	Name        string          `json:"name,omitempty"`
	PhysicalIDs []string        `json:"physical_ids,omitempty"`
	Reloaded    []string        `json:"reloaded,omitempty"`
	Columns     []storedColumn  `json:"columns,omitempty"`
	Source      json.RawMessage `json:"source,omitempty"`
}

type storedColumn struct {
	ID   int64  `json:"id"`
	Name string `json:"name"`
	Type string `json:"type"`
	// Default is its value in files that lack it.
	Default *string `json:"default"`
}

func define(table *fairfeedv1.Table) definition {
	d := definition{ID: table.Id, Database: table.Database, Name: table.Name, Source: encoding.APIJSON(table)}
	for _, id := range schema.PhysicalIDs(table) {
		d.PhysicalIDs = append(d.PhysicalIDs, fmt.Sprint(id))
	}
	for _, c := range table.Columns {
		kind, absent := row.Describe(c)
		stored := typeOf(c, kind)
		d.Columns = append(d.Columns, storedColumn{c.Id, storedName(c.Name), stored.name, stored.spell(absent)})
	}
	return d
}

// definitions has each id once, as the last step leaves it, though a table may take another's.
// It makes one at a time, since each is several times its table's size.
func definitions(steps []destination.Schema, reloaded map[int64]bool) iter.Seq[definition] {
	latest, earlier := make(map[int64]*fairfeedv1.Table), make(map[int64]*fairfeedv1.Table)
	for _, step := range steps {
		for _, table := range step.Listed {
			latest[table.Id], earlier[table.Id] = table, table
		}
		var present []*fairfeedv1.Table
		for _, c := range step.Changes {
			if c.After != nil {
				present = append(present, withAddedValues(c.After, latest[c.Before.GetId()]))
				earlier[c.After.Id] = c.Before
			}
			if c.Before != nil {
				latest[c.Before.Id] = nil
			}
		}
		for _, table := range present {
			latest[table.Id] = table
		}
	}
	departed := steps[len(steps)-1].Departed
	for id := range steps[0].Departed {
		if _, defined := latest[id]; !defined && steps[0].Listed != nil { // A seek may have skipped that.
			latest[id] = nil
		}
	}
	return func(yield func(definition) bool) {
		for _, id := range slices.Sorted(maps.Keys(latest)) {
			d := definition{ID: id, Dropped: true, Departed: departed[id]}
			if latest[id] != nil {
				d = define(latest[id])
				for _, former := range schema.PhysicalIDs(earlier[id]) {
					if reloaded[former] {
						d.Reloaded = append(d.Reloaded, fmt.Sprint(former))
					}
				}
			}
			if !yield(d) {
				return
			}
		}
	}
}

// withAddedValues keeps those of a definition that the marker leaves out, since only a column's first one has its value.
func withAddedValues(table, former *fairfeedv1.Table) *fairfeedv1.Table {
	for _, was := range former.GetColumns() {
		if i := slices.IndexFunc(table.Columns, func(c *fairfeedv1.Column) bool { return c.Id == was.Id }); i >= 0 && was.AddedValue != nil {
			table = proto.CloneOf(table)
			table.Columns[i].AddedValue = was.AddedValue
		}
	}
	return table
}

// verbatim writes a change's value as it is.
type verbatim struct{}

func (verbatim) SetTime(time.Time) {}

func (verbatim) AppendJSON(dst []byte, c *change.Change) ([]byte, error) {
	return append(dst, c.Value...), nil
}

// storeDefinitions gives the next marker its schema. Only the first step may be a list.
func (w *writer) storeDefinitions(steps []destination.Schema, reloaded map[int64]bool, ts uint64) (err error) {
	stored := marker{Files: []listed{}}
	lines := cutter{to: w, into: &stored, rows: &lineWriter{encoder: verbatim{}}, name: func() listed {
		return listed{Path: fmt.Sprintf("%s-%d-%05d.tables.jsonl", w.chain.stem(w.next.Sequence), w.part.Session, len(stored.Files))}
	}}
	for d := range definitions(steps, reloaded) {
		line, encodeErr := json.Marshal(d)
		if err = cmp.Or(encodeErr, lines.addRow(&change.Change{Value: line})); err == nil {
			err = lines.rollIfFull()
		}
		if err != nil {
			break
		}
	}
	err = lines.end(err)
	w.next.Schema = &markerSchema{TS: ts, Whole: steps[0].Listed != nil, Files: stored.Files}
	w.next.Schema.Unseen = steps[0].Unseen || w.inherits && w.last.SubscriptionID != w.part.ID && w.part.Number == 0 && w.part.Skips.Any()
	return err
}
