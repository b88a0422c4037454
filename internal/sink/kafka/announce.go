package kafka

import (
	"cmp"
	"crypto/sha256"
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
	// Table is a fairfeed.v1.Table without its partitions, or nil if a message has taken the name away. TS and Epoch are where the stream was.
	Table []byte `json:"table"`
	TS    uint64 `json:"ts,string"`
	Epoch uint64 `json:"epoch,omitempty,string"`
	// AlteredTS is that of the last schema change which readers have had of it, or 0.
	AlteredTS uint64 `json:"altered_ts,omitempty,string"`
	// WidestTS is, for an archive, where the stream was when readers got its columns' types, if it has gone back since.
	WidestTS uint64 `json:"widest_ts,omitempty,string"`
	// Ahead says that the stream has since gone back to before TS. Round counts the times that it had gone back.
	Ahead bool `json:"ahead,omitempty"`
	Round int  `json:"round,omitempty"`
	// Departed says that it has left the stream with its rows, or may have. That outlasts the subscription's notes.
	Departed bool `json:"departed,omitempty"`
	// Partitioned is false for a table that has partitions only at the source, since readers keep rows that fit none.
	Partitioned bool `json:"partitioned,omitempty"`
	// Partitions is a digest of those, unless an earlier release told of them.
	Partitions string `json:"partitions,omitempty"`
}

func digestPartitions(table *fairfeedv1.Table) string {
	if table.Partitioning == nil {
		return ""
	}
	partitioning := proto.CloneOf(table.Partitioning)
	for _, partition := range partitioning.Partitions {
		partition.Id = 0
	}
	encoded, _ := proto.Marshal(partitioning) // It has been received, so its text is valid.
	return fmt.Sprintf("%.8x", sha256.Sum256(encoded))
}

// hasOtherPartitions reports whether readers must be told of a listed table's. An archive's readers may go without any.
func (w *tableWriter) hasOtherPartitions(t *told, table *fairfeedv1.Table) bool {
	return (t.Partitions != "" || !t.Partitioned && !w.part.Skips.Any()) && t.Partitions != digestPartitions(table)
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

func (t *told) isBefore(ts uint64) bool { return t.Ahead || t.TS < ts }

// toldBefore returns the table that readers had under a name before ts, or nil. A schema change that comes again has the same messages.
func (w *tableWriter) toldBefore(name addressed.Name, ts uint64) *fairfeedv1.Table {
	t, table := w.register.spreads[name].Told, new(fairfeedv1.Table)
	if t == nil || t.Table == nil || !t.isBefore(ts) || proto.Unmarshal(t.Table, table) != nil {
		return nil
	}
	return table
}

// asReadersTakeThem returns changes as mysql.Statements takes them, or why no message can be right.
func (w *tableWriter) asReadersTakeThem(changes []*fairfeedv1.TableChange, departed map[int64]bool) (all []*fairfeedv1.TableChange, _ error) {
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
		comesAgain := c.Snapshot && (c.Emptied || c.Before == nil)
		// With no key, readers could not tell the rows that come again from those that they keep.
		doubles := comesAgain && schema.KeyColumns(c.After) == nil
		c = proto.CloneOf(c)
		c.OldRows = kept || c.Removal == fairfeedv1.TableChange_REMOVAL_UNSPECIFIED && (c.OldRows || reloaded)
		for to, from := range c.Converted {
			if at := slices.IndexFunc(c.Before.GetColumns(), func(old *fairfeedv1.Column) bool { return old.Id == from }); at >= 0 {
				c.Before.Columns[at].Id = to
			}
		}
		former := w.register.spreads[nameOf(c.Before)].Told
		switch merged := w.part.Skips.Any() && former != nil && !former.Partitioned && c.Before.Partitioning != nil && former.isBefore(w.tables.TS); {
		case c.Before == nil && kept:
			c.Before = w.toldBefore(nameOf(c.After), w.tables.TS)
			if c.Before == nil {
				break
			}
			isUnfit := doubles || c.Before.Id != c.After.Id && (departed[c.Before.Id] || w.register.spreads[nameOf(c.After)].Told.Departed) || !takesRowsOf(c.After, c.Before)
			if matchColumns(c.Before, c.After); isUnfit || !hasColumnsOf(c.After, c.Before) {
				all, c.Before = append(all, w.setAside(c.Before, w.tables.TS)), nil
			} else {
				if t := w.register.spreads[nameOf(c.After)].Told; t.Partitioned { // Its rows need not fit the new partitions.
					c.Before.Partitioning = &fairfeedv1.Partitioning{Method: fairfeedv1.Partitioning_KEY}
				}
				c.After.Partitioning = nil
			}
		case c.After == nil:
		case kept && (doubles || comesAgain && !takesRowsOf(c.After, c.Before) || c.Before.GetId() == c.After.Id && len(schema.Undropped(c)) > 0):
			all, c.Before = append(all, w.setAside(c.Before, w.tables.TS)), nil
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
func (w *tableWriter) setAside(table *fairfeedv1.Table, at uint64) *fairfeedv1.TableChange {
	aside := proto.CloneOf(table)
	if aside.Name = fmt.Sprint("_fairfeed_kept_", table.Id, "_", at); w.round > 0 {
		aside.Name += fmt.Sprint("_", w.round)
	}
	return &fairfeedv1.TableChange{Before: table, After: aside}
}

// makeRoom takes away the tables that only readers still have, if others are to take their names. An archive's are only renamed.
func (w *tableWriter) makeRoom(changes []*fairfeedv1.TableChange, ts uint64) (asides []*fairfeedv1.TableChange) {
	freed := map[addressed.Name]bool{}
	for _, c := range changes {
		freed[nameOf(c.Before)] = true
	}
	for _, c := range changes {
		switch stays := w.toldBefore(nameOf(c.After), ts); {
		case stays == nil || freed[nameOf(stays)]:
		case w.part.Skips.Any():
			asides = append(asides, w.setAside(stays, ts))
		default:
			asides = append(asides, &fairfeedv1.TableChange{Before: stays})
		}
	}
	return asides
}

// announceList tells readers of the tables that differ from what they were told. They make those of the first list themselves.
func (w *tableWriter) announceList(s destination.Schema) error {
	differing, remade := w.findDiffering(s.Listed)
	if len(differing) == 0 || len(w.lost) > 0 {
		return nil
	}
	var changes []*fairfeedv1.TableChange
	names, isFirst := w.toldNames(differing), true
	for _, held := range w.register.spreads {
		isFirst = isFirst && held.Told == nil
	}
	for _, table := range differing {
		name := names[table.Id]
		switch t, before := w.register.spreads[name].Told, w.toldBefore(name, w.tables.TS+1); {
		case remade[table.Id]:
			if changes = append(changes, &fairfeedv1.TableChange{After: table}); before != nil && w.part.Skips.Any() {
				changes = append(changes, w.setAside(before, w.notice.Epoch))
			} else if before != nil {
				changes = append(changes, &fairfeedv1.TableChange{Before: before})
			}
		case t == nil || t.Table == nil && t.isBefore(w.tables.TS+1):
			if changes = append(changes, &fairfeedv1.TableChange{After: table}); isFirst {
				changes[len(changes)-1].Before = table
			}
		case before != nil: // Otherwise the stream is about to pass that schema change again.
			sameTable := before.Id == table.Id
			matchColumns(before, table)
			// An archive gives up values only for a DROP COLUMN of their own table.
			withheld := w.part.Scope().Changed.Overlaps(row.Range(schema.PhysicalIDs(table)[0]))
			comesAgain, isAnothers := w.sendsKeylessAgain(t, table), !sameTable && (s.Departed[before.Id] || s.Unseen || t.Departed)
			if w.part.Skips.Any() && (comesAgain || isAnothers || (withheld || !sameTable) && !hasColumnsOf(table, before)) {
				changes = append(changes, w.setAside(before, w.notice.Epoch), &fairfeedv1.TableChange{After: table})
				continue
			}
			repartitioned := w.hasOtherPartitions(t, table)
			if w.part.Skips.Any() && (repartitioned || !t.Partitioned) { // The rows that an archive keeps need not fit other partitions.
				table = unpartitioned(table)
			}
			if before.Partitioning = table.Partitioning; repartitioned {
				before.Partitioning = &fairfeedv1.Partitioning{Method: fairfeedv1.Partitioning_KEY}
			}
			changes = append(changes, &fairfeedv1.TableChange{Before: before, After: table, Emptied: comesAgain})
		}
	}
	return w.announce(append(w.makeRoom(changes, w.tables.TS+1), changes...), true)
}

// sendsKeylessAgain reports whether all the rows of a listed table are to come with no deletes, and have no key by which to replace the readers'.
func (w *tableWriter) sendsKeylessAgain(t *told, table *fairfeedv1.Table) bool {
	return (w.eventsOnly || w.part.Skips.Any()) && t.Epoch != w.notice.Epoch && schema.KeyColumns(table) == nil &&
		len(row.Ranges(schema.PhysicalIDs(table)).Subtract(w.part.Scope().Owed)) == 0
}

func hasColumnsOf(table, other *fairfeedv1.Table) bool {
	return !slices.ContainsFunc(other.Columns, func(c *fairfeedv1.Column) bool {
		return !slices.ContainsFunc(table.Columns, func(own *fairfeedv1.Column) bool { return own.Id == c.Id })
	})
}

// announce sends the messages of a schema change or a list, and stores what readers then have.
func (w *tableWriter) announce(changes []*fairfeedv1.TableChange, ofList bool) error {
	if !w.ddl {
		return nil
	}
	first := 0
	if ofList { // A schema change, or a list of another epoch, may have had the same timestamp.
		first = int(w.notice.Epoch)
	}
	changes, local := slices.Clone(changes), make([]*fairfeedv1.TableChange, len(changes))
	taken := map[addressed.Name]bool{}
	for i, c := range changes {
		for c.After != nil && taken[nameOf(c.After)] { // After a replay, readers may have one table under two names, and both may be set aside.
			c.After.Name += "_"
		}
		taken[nameOf(c.After)] = true
		changes[i] = w.keepingLaterColumns(w.keepingWidest(w.keepingNulls(c), ofList), ofList)
		local[i] = proto.CloneOf(changes[i])
		encoding.LocalizeDefaults(w.protocol, local[i].Before)
		encoding.LocalizeDefaults(w.protocol, local[i].After)
	}
	statements := mysql.Statements(local)
	for i, ddl := range statements {
		if ofList && ddl.Kind == encoding.Create { // Readers may have made a table that they knew was to come.
			statements[i].SQL = strings.Replace(ddl.SQL, "CREATE TABLE", "CREATE TABLE IF NOT EXISTS", 1)
		}
	}
	if err := w.addDDLs(statements, first); err != nil {
		return err
	}
	tell := func(c *fairfeedv1.TableChange) *told {
		t := &told{TS: w.tables.TS, Epoch: w.notice.Epoch, AlteredTS: w.tables.TS, WidestTS: w.widestTS(c.Before), Round: w.round}
		if former := w.register.spreads[nameOf(c.Before)].Told; ofList {
			t.AlteredTS = min(cmp.Or(former, new(told)).AlteredTS, t.TS)
		}
		return t
	}
	next, left := map[addressed.Name]*told{}, map[addressed.Name]bool{}
	for _, c := range changes {
		next[nameOf(c.Before)], left[nameOf(c.Before)] = tell(c), c.After != nil && nameOf(c.After) != nameOf(c.Before)
	}
	for _, c := range changes {
		if t := tell(c); c.After != nil {
			t.Table, t.Partitioned, t.Partitions, next[nameOf(c.After)] = encodeTold(c.After), c.After.Partitioning != nil, digestPartitions(c.After), t
		}
	}
	for name, t := range next {
		if s, known := w.register.spreads[name]; known {
			if s.Told = t; left[name] && w.part.Skips.Any() && !w.eventsOnly {
				s.KeyMark = fmt.Sprint("#", w.tables.TS, "_", first+w.round)
			}
			w.putSpread(name, s)
		}
	}
	return w.commit()
}

// addDDLs sends a rename to the topic of the former name, as TiCDC does.
func (w *tableWriter) addDDLs(statements []encoding.DDL, first int) error {
	var topic *description
	for _, ddl := range statements {
		ddl.CommitTS, ddl.Number, ddl.Round = w.tables.TS, first+ddl.Number, w.round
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
