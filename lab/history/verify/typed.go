package verify

import (
	"maps"
	"reflect"
	"slices"

	"github.com/fairfeed/fairfeed/lab/history/record"
)

// typedStream checks what a stream of TiDB's tables carries after one Opened event. Its sessions and positions are checked like any other's.
type typedStream struct {
	*stream
	sql   *sql
	rules []string
	share record.Share
	// tables are those that the stream has told of, as of schemaTS. They are nil until it has listed them.
	tables   definitions
	schemaTS uint64
	// unsettled are the changes above settled, and arrived those of them that have come.
	unsettled []record.RowWrite
	arrived   map[change]bool
	// announced says that a schema change since the last watermark has told of a snapshot. The part may have none of its keys.
	announced bool
	// uncovered says that a row has come since the last checkpoint.
	uncovered bool
	// proven says that the copies have been compared, and that only changes have come since. The other checks cover those.
	proven bool
}

func (s *stream) openTyped(e *record.Event) {
	edit, q := s.edition.edit, s.g.truth.sql
	s.typed = &typedStream{stream: s, sql: q, rules: edit.Tables, share: edit.Parts[s.Part], schemaTS: e.TS, unsettled: q.changesAbove(e.TS), arrived: map[change]bool{}}
	s.typed.announced = s.Via == record.Batched // Batches do not say whether their position is in a snapshot.
	s.typed.forgetTables(e)
}

func (t *typedStream) receive(e *record.Event) {
	switch e.Kind {
	case record.Heartbeat:
		return
	case record.Tables:
		t.tables = listed(e.Tables)
		t.checkTables(t.settled)
	case record.SchemaChange:
		t.schemaChange(e)
	case record.Rows:
		for _, row := range e.TypedRows {
			t.typedRow(row)
		}
	case record.Checkpoint:
		t.typedCheckpoint(e)
		return
	case record.SnapshotFinished:
		t.scanning = false
		return
	case record.Rewind:
		t.rewind(e)
		maps.DeleteFunc(t.arrived, func(c change, _ bool) bool { return c.ts > e.TS && e.Ranges.Contain(c.key) })
		return
	}
	if t.tables == nil || len(e.Rows) > 0 {
		t.fail(Schemas, "%s came undecoded, or before the list of tables", e.Kind)
	}
	t.proven = t.proven && e.Kind == record.Rows
	if late := t.checkHandedOut(e); late || t.holdsCopies(e) {
		t.g.copies.typed[t.Part].apply(e, len(t.g.Parts))
	}
}

func (t *typedStream) checkTables(ts uint64) {
	schema := t.sql.schema(ts)
	if flaw := t.tables.flaw(pick(schema, t.rules)); flaw != "" {
		t.fail(Schemas, "at %d, after %q at %d, %s", ts, schema.Cause, schema.TS, flaw)
	}
}

func (t *typedStream) schemaChange(e *record.Event) {
	t.g.result.Counts.SchemaChanges++
	schema := t.sql.schema(e.TS)
	endsTask := schema.TS != e.TS && slices.ContainsFunc(t.g.history.Tasks, func(began uint64) bool { return began < e.TS })
	mends := func(c record.TableChange) bool {
		return c.Snapshot && (endsTask || slices.ContainsFunc(c.After.IDs(), t.isLabelled))
	}
	if schema.TS != e.TS && !slices.ContainsFunc(e.TableChanges, mends) || t.settled != e.TS-1 || t.schemaTS >= e.TS || t.uncovered {
		t.fail(Schemas, "a schema change at %d is no step of a DDL, or did not come right after a checkpoint just below it", e.TS)
	}
	for _, c := range e.TableChanges {
		if c.Before != nil && !sameDefinition(c.Before, t.tables[c.Before.ID]) {
			t.fail(Schemas, "a change at %d began from %v, but the stream had %v", e.TS, c.Before, t.tables[c.Before.ID])
		}
		keepsRows := slices.Equal(c.Before.IDs(), c.After.IDs()) && len(schema.Refilled) == 0 && !mends(c)
		if keepsRows && (c.Emptied || c.Snapshot || len(c.EmptiedPartitions) > 0) {
			t.fail(Schemas, "%q at %d emptied or scanned %v, whose rows it leaves alone", schema.Cause, e.TS, c.After)
		}
		t.announced = t.announced || c.Snapshot
	}
	t.tables, t.schemaTS = t.tables.after(e.TableChanges), e.TS
	t.checkTables(e.TS)
}

func (t *typedStream) isLabelled(id int64) bool { return slices.Contains(t.g.history.Labelled, id) }

func (t *typedStream) typedRow(row record.TypedRow) {
	t.g.result.Counts.TypedRows++
	t.uncovered = true
	key, table := string(row.Key), t.tables[row.TableID]
	version := t.sql.at(key, row.TS)
	if version.ID != row.ID() || !slices.Contains(table.IDs(), row.ID()) || !t.share.Contains(key) {
		t.fail(Genuine, "%v was never written, or is not of this part's tables", row)
		return
	}
	// A snapshot's row may have been read before the last schema change.
	then := pick(t.sql.schema(max(row.TS, t.schemaTS)), t.rules)[row.TableID]
	if !sameDefinition(table, then) || row.TS < t.schemaTS && row.Op != record.Snapshot {
		t.fail(Schemas, "%v came under %v of %d, but then it was %v", row, table, t.schemaTS, then)
		return
	}
	t.checkOrder(row)
	want := t.wantedRow(row, then, version)
	if !slices.Equal(row.Previous, want.Previous) {
		t.fail(Previous, "got %v, want %v", row, want)
	}
	if row.Previous = want.Previous; !reflect.DeepEqual(row, want) || want.Values == nil {
		t.fail(Genuine, "in %v got %v, want %v", table, row, want)
	}
}

// wantedRow returns what a row must be, given its key's last version by its timestamp.
func (t *typedStream) wantedRow(row record.TypedRow, table *record.Definition, version record.RowWrite) record.TypedRow {
	if row.Values, row.Previous = selectRow(table, version), nil; row.Op == record.Snapshot {
		return row
	}
	before := selectRow(table, t.sql.at(string(row.Key), version.CommitTS-1))
	switch row.StartTS, row.TS = version.StartTS, version.CommitTS; {
	case row.Values == nil:
		row.Op, row.Values = record.Delete, before
	case before == nil:
		row.Op = record.Insert
	case t.g.PreviousValues:
		row.Op, row.Previous = record.Update, before
	default:
		row.Op = record.Update
	}
	return row
}

func (t *typedStream) checkOrder(row record.TypedRow) {
	key := string(row.Key)
	if last := t.last[key].ts; row.TS < last {
		t.fail(Ordered, "%v came after %d", row, last)
	}
	if t.last[key] = (lastRow{ts: row.TS}); row.Op != record.Snapshot {
		if t.arrived[change{key, row.TS}] || row.TS <= t.settled {
			t.fail(Replay, "%v came again with no rewind, or after the stream had passed it at %d", row, t.settled)
		}
		t.arrived[change{key, row.TS}] = true
		return
	}
	t.g.result.Counts.TypedSnapshotRows++
	if t.scanning = t.scanning || t.announced; !t.scanning {
		t.fail(Snapshot, "%v came outside a snapshot", row)
	}
	if newer := t.sql.at(key, t.settled); newer.CommitTS > row.TS && !newer.Unfed {
		t.fail(Ordered, "%v came when the consumer had its change at %d", row, newer.CommitTS)
	}
}

func (t *typedStream) typedCheckpoint(e *record.Event) {
	if end := t.g.history.EndTS; t.settled < end && e.TS >= end {
		t.proven = false
	}
	for t.checkpoint(e); len(t.unsettled) > 0 && t.unsettled[0].CommitTS <= t.settled; t.unsettled = t.unsettled[1:] {
		w := t.unsettled[0]
		c := change{string(w.Key), w.CommitTS}
		if !t.arrived[c] && t.share.Contains(c.key) && pick(t.sql.schema(c.ts), t.rules).owner(w.ID) != nil {
			t.fail(Complete, "%x at %d did not come before the checkpoint at %d", c.key, c.ts, t.settled)
		}
		delete(t.arrived, c)
	}
	if t.uncovered = false; e.TS < t.schemaTS || t.tables == nil {
		t.fail(Schemas, "the checkpoint at %d does not cover the tables as of %d", e.TS, t.schemaTS)
	}
	t.checkTables(e.TS)
	t.place.typed = t.g.copies.typed[t.Part].covered
	if t.holdsCopies(e) {
		t.g.copies.typed[t.Part].settled = e.TS
	}
	if e.Watermark == 0 {
		return
	}
	t.announced = false
	for _, id := range t.sql.schema(e.Watermark).Importing {
		if d := t.tables.owner(id); d != nil && slices.ContainsFunc(t.sql.keys[id], t.share.Contains) {
			t.fail(Unfed, "watermark %d came while an import filled %v", e.Watermark, d)
		}
	}
	if t.holdsCopies(e) && !t.proven {
		t.checkTypedCopies(e.Watermark)
	}
}
