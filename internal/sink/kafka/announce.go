package kafka

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/addressed"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
	"github.com/fairfeed/fairfeed/internal/sink/mysql"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// A reader who runs the DDL messages must end with the source's tables and rows. So a message takes rows away only if they are gone or
// come again, and finds a column by its id. The register has the table that such readers have under each name, since that is not
// always the stream's: an archive keeps dropped tables, and routes, rules and seeks change a table with no schema change.

// told is a table as readers have it.
type told struct {
	// Table is a fairfeed.v1.Table without its partitions, and TS where the stream was.
	Table []byte `json:"table"`
	TS    uint64 `json:"ts,string"`
	// Partitioned is false for a table that has partitions only at the source, since readers keep rows that fit none.
	Partitioned bool `json:"partitioned,omitempty"`
}

func nameOf(table *fairfeedv1.Table) addressed.Name {
	return addressed.Name{Database: table.GetDatabase(), Table: table.GetName()}
}

func encodeTold(table *fairfeedv1.Table) []byte {
	table = unpartitioned(table)
	for _, c := range table.Columns {
		c.AddedValue = nil
	}
	encoded, _ := proto.Marshal(table) // It has been received, so its text is valid.
	return encoded
}

func unpartitioned(table *fairfeedv1.Table) *fairfeedv1.Table {
	table = proto.CloneOf(table)
	table.Partitioning = nil
	return table
}

// toldBefore returns the table that readers had under a name before ts, or nil. A schema change that comes again has the same messages.
func (w *tableWriter) toldBefore(name addressed.Name, ts uint64) *fairfeedv1.Table {
	t, table := w.register.spreads[name].Told, new(fairfeedv1.Table)
	if t == nil || t.TS >= ts || proto.Unmarshal(t.Table, table) != nil {
		return nil
	}
	return table
}

// asReadersTakeThem returns changes as mysql.Statements takes them, or why no message can be right.
func (w *tableWriter) asReadersTakeThem(changes []*fairfeedv1.TableChange) (all []*fairfeedv1.TableChange, _ error) {
	if !w.ddl {
		return nil, nil
	}
	for _, c := range changes {
		kept := w.part.Keeps(c)
		if kept && c.After == nil {
			continue
		}
		// Copies have had a delete of each row that comes again.
		reloaded := !w.eventsOnly && c.Snapshot && !c.Replaced && c.Before.GetId() == c.After.GetId() && c.Emptied
		c = proto.CloneOf(c)
		c.OldRows = kept || c.Removal == fairfeedv1.TableChange_REMOVAL_UNSPECIFIED && (c.OldRows || reloaded)
		for to, from := range c.Converted {
			if at := slices.IndexFunc(c.Before.GetColumns(), func(old *fairfeedv1.Column) bool { return old.Id == from }); at >= 0 {
				c.Before.Columns[at].Id = to
			}
		}
		former := w.register.spreads[nameOf(c.Before)].Told
		switch merged := w.part.Skips.Any() && former != nil && !former.Partitioned && c.Before.Partitioning != nil && former.TS < w.tables.TS; {
		case c.Before == nil && kept:
			c.Before = w.toldBefore(nameOf(c.After), w.tables.TS)
			if c.Before == nil {
				break
			}
			if matchColumns(c.Before, c.After); !hasColumnsOf(c.After, c.Before) {
				all, c.Before = append(all, setAside(c.Before, w.tables.TS)), nil
			} else {
				if t := w.register.spreads[nameOf(c.After)].Told; t.Partitioned { // Its rows need not fit the new partitions.
					c.Before.Partitioning = &fairfeedv1.Partitioning{Method: fairfeedv1.Partitioning_KEY}
				}
				c.After.Partitioning = nil
			}
		case c.After == nil:
		case kept && c.Before.GetId() == c.After.Id && len(schema.Undropped(c)) > 0:
			all, c.Before = append(all, setAside(c.Before, w.tables.TS)), nil
		case merged && w.eventsOnly && !c.OldRows && len(c.EmptiedPartitions) > 0:
			return nil, destination.Permanentf("readers keep the rows of a dropped partition of table %q.%q, so their table has no partitions, and no message "+
				"can empty one; run `fairfeed subscription update %s --skip truncate,drop`", c.After.Database, c.After.Name, w.part.Name)
		case merged:
			c.Before.Partitioning, c.After.Partitioning = nil, nil
		case kept && c.Removal == fairfeedv1.TableChange_DROP:
			c.After.Partitioning = nil
		}
		all = append(all, c)
	}
	if !w.part.Skips.Any() {
		return all, nil
	}
	return append(w.makeRoom(all, w.tables.TS), all...), nil
}

// matchColumns gives the columns of before the ids of their namesakes in after. In one table, those that have an id in common are left alone.
func matchColumns(before, after *fairfeedv1.Table) {
	const unmatched = 1 << 40
	former, ids, stays := slices.Concat(before.Columns, before.VirtualColumns), map[string]int64{}, map[int64]bool{}
	for _, c := range slices.Concat(after.Columns, after.VirtualColumns) {
		if stays[c.Id] = before.Id == after.Id && slices.ContainsFunc(former, func(old *fairfeedv1.Column) bool { return old.Id == c.Id }); !stays[c.Id] {
			ids[strings.ToLower(c.Name)] = c.Id
		}
	}
	for _, c := range former {
		if !stays[c.Id] {
			c.Id = cmp.Or(ids[strings.ToLower(c.Name)], unmatched+c.Id)
		}
	}
}

// setAside renames a table that only readers still have. One table may be set aside at several times.
func setAside(table *fairfeedv1.Table, at uint64) *fairfeedv1.TableChange {
	aside := proto.CloneOf(table)
	aside.Name = fmt.Sprint("_fairfeed_kept_", table.Id, "_", at)
	return &fairfeedv1.TableChange{Before: table, After: aside}
}

// makeRoom renames the tables that only readers still have, if others are to take their names.
func (w *tableWriter) makeRoom(changes []*fairfeedv1.TableChange, ts uint64) (asides []*fairfeedv1.TableChange) {
	freed := map[addressed.Name]bool{}
	for _, c := range changes {
		freed[nameOf(c.Before)] = true
	}
	for _, c := range changes {
		if stays := w.toldBefore(nameOf(c.After), ts); c.Before != nil && stays != nil && !freed[nameOf(stays)] {
			asides = append(asides, setAside(stays, ts))
		}
	}
	return asides
}

// announceList tells readers of the names and columns that differ from what they were told. A table that is new to them has no message.
func (w *tableWriter) announceList(listed []*fairfeedv1.Table) error {
	if !w.ddl || len(w.lost) > 0 {
		return nil
	}
	var differing []*fairfeedv1.Table
	for _, table := range listed {
		if t := w.register.spreads[nameOf(table)].Told; t == nil || !bytes.Equal(t.Table, encodeTold(table)) {
			differing = append(differing, table)
		}
	}
	if len(differing) == 0 {
		return nil
	}
	byID, moving := map[int64]addressed.Name{}, map[addressed.Name]bool{}
	for name := range w.register.spreads {
		if table := w.toldBefore(name, ^uint64(0)); table != nil {
			byID[table.Id] = name
		}
	}
	for _, table := range differing {
		moving[byID[table.Id]] = true
	}
	var changes []*fairfeedv1.TableChange
	for _, table := range differing {
		name, sameTable := byID[table.Id]
		if !sameTable && !moving[nameOf(table)] {
			name = nameOf(table)
		}
		switch before := w.toldBefore(name, w.tables.TS+1); {
		case w.register.spreads[name].Told == nil:
			changes = append(changes, &fairfeedv1.TableChange{Before: table, After: table})
		case before != nil: // Otherwise the stream is about to pass that schema change again.
			matchColumns(before, table)
			// An archive gives up values only for a DROP COLUMN of their own table.
			withheld := w.part.Scope().Changed.Overlaps(row.Range(schema.PhysicalIDs(table)[0]))
			if w.part.Skips.Any() && (withheld || !sameTable) && !hasColumnsOf(table, before) {
				changes = append(changes, setAside(before, w.notice.Epoch), &fairfeedv1.TableChange{After: table})
				continue
			}
			if !w.register.spreads[name].Told.Partitioned {
				table = unpartitioned(table)
			}
			before.Partitioning = table.Partitioning // The rows that readers have need not fit other partitions.
			changes = append(changes, &fairfeedv1.TableChange{Before: before, After: table})
		}
	}
	// A schema change, or a list of another epoch, may have had the same timestamp.
	return w.announce(append(w.makeRoom(changes, w.tables.TS+1), changes...), int(w.notice.Epoch))
}

func hasColumnsOf(table, other *fairfeedv1.Table) bool {
	return !slices.ContainsFunc(other.Columns, func(c *fairfeedv1.Column) bool {
		return !slices.ContainsFunc(table.Columns, func(own *fairfeedv1.Column) bool { return own.Id == c.Id })
	})
}

// announce sends the messages of some changes, numbered from first, and stores what readers then have.
func (w *tableWriter) announce(changes []*fairfeedv1.TableChange, first int) error {
	if !w.ddl {
		return nil
	}
	local := make([]*fairfeedv1.TableChange, len(changes))
	for i, c := range changes {
		local[i] = proto.CloneOf(c)
		encoding.LocalizeDefaults(w.protocol, local[i].Before)
		encoding.LocalizeDefaults(w.protocol, local[i].After)
	}
	if err := w.addDDLs(mysql.Statements(local), first); err != nil {
		return err
	}
	next := map[addressed.Name]*told{}
	for _, c := range changes {
		next[nameOf(c.Before)] = nil
	}
	for _, c := range changes {
		if c.After == nil {
			continue
		}
		next[nameOf(c.After)] = &told{Table: encodeTold(c.After), TS: w.tables.TS, Partitioned: c.After.Partitioning != nil}
	}
	for name, t := range next {
		if s, known := w.register.spreads[name]; known {
			s.Told = t
			w.putSpread(name, s)
		}
	}
	return w.commit()
}

// addDDLs sends a rename to the topic of the former name, as TiCDC does.
func (w *tableWriter) addDDLs(statements []encoding.DDL, first int) error {
	var topic *description
	for _, ddl := range statements {
		ddl.CommitTS, ddl.Number = w.tables.TS, first+ddl.Number
		// A name that only breaks a cycle of renames has no topic.
		if named := w.topics[w.topicOf(cmp.Or(ddl.Before, ddl.After))]; named != nil {
			topic = named
		}
		if topic == nil || !w.isIntact(topic) {
			continue
		}
		key, value, everywhere := w.protocol.DDL(ddl, w.records.now.UnixMilli())
		for partition := int32(0); partition == 0 || everywhere && int(partition) < topic.allPartitions; partition++ {
			err := w.addWhole(w.rows.address(w.records.newRecord(key, value, ddlOp, ddl.CommitTS), nil, topic.name, partition))
			if isTooLarge(err) {
				return destination.Permanentf("topic %s refuses the message of a DDL: %w; raise that limit", topic.name, err)
			} else if err != nil {
				return err
			}
		}
	}
	return nil
}
