package pipeline

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/merge"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/pipeline/sorter"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// mergeTables is merge.Run for a subscription to tables.
func mergeTables(ctx context.Context, config merge.Config, s *sequencer, narrow Narrow, orderByTable bool) error {
	t := &tableStream{sequencer: s, ids: make(map[int64]int64), shows: func(int64) bool { return true }, stopped: func(uint64, string) {}}
	t.filter, t.begin = t.followed, t.listTables
	if s.schemas.byTable = orderByTable; orderByTable {
		s.byTable = &byTable{tables: t.ids, altered: make(map[int64]alteration), waiting: sorter.New(s.memory, nil)}
		defer s.byTable.waiting.DropAll()
	}
	holdings := s.schemas.holdings
	defer holdings.release()
	t.out.Event = holdings.counting(func(event *fairfeedv1.SubscribeResponse) error { return config.Event(t.withIDs(event)) })
	if t.narrow = func(whole []*fairfeedv1.TableChange) ([]*fairfeedv1.TableChange, error) { return whole, nil }; config.Plan.Narrowed {
		n, err := narrow(ctx, config.Plan)
		if err == nil {
			err = holdings.keepRules(n.StoredBytes)
		}
		if err != nil {
			return err
		}
		t.narrowTo(n)
	}
	return t.merge(ctx, config, t)
}

// tableStream passes on the schema changes of a subscription's tables, and gives the merge their keys.
type tableStream struct {
	*sequencer
	// ids has the physical ids as of schemaTS, each with its table's.
	ids map[int64]int64
	// renewed has those whose rows the schema change at schemaTS brings anew. A flashback's changes of them were made under another definition.
	renewed map[int64]bool
	// narrow returns what the consumer may see of a schema change.
	narrow func([]*fairfeedv1.TableChange) ([]*fairfeedv1.TableChange, error)
	// shows is false of the ids whose tables wait.
	shows func(id int64) bool
	// stopped is Narrowing.Stopped, if there is one.
	stopped func(ts uint64, reason string)

	// selection stands for tables, which is the keys of ids, and of those that the first few of pending bring.
	// It has those of leaving too, which have left ids since it was made.
	selection *pullerv1.Selection
	tables    keys.Set
	leaving   []int64
}

func (t *tableStream) Next(at position.Position, inExactSnapshot bool) (merge.Course, error) {
	ts := at.TS
	course, due, err := t.plot(at, inExactSnapshot)
	if due != nil {
		if len(scannedBy(due)) > 0 {
			course.Restart, course.Exact = true, at.Unscanned.Intersect(movedUnscanned(due)).Intersect(t.part)
		}
		if len(course.Exact) == 0 && (course.Restart || due.ts <= t.selection.ToTs) {
			for _, table := range due.tables {
				table.Snapshot, table.OldRows = table.Snapshot && !table.OldRows, table.Snapshot && table.OldRows
			}
			course.Scan = row.Ranges(scannedBy(due)).Intersect(t.part)
			err = t.passSchemaChange()
		}
	}
	if err != nil {
		return course, err
	}
	if course.Restart {
		t.tables, t.leaving = row.Ranges(slices.Collect(maps.Keys(t.ids))), nil
	}
	if from := max(ts, t.schemaTS); course.Restart || from >= t.selection.ToTs {
		t.reselect(from, &course)
	}
	course.Selection = t.selection
	return t.follow(course)
}

func scannedBy(c *schemaChange) (ids []int64) {
	for _, table := range c.tables {
		ids = append(ids, schema.Scanned(table)...)
	}
	return ids
}

// movedUnscanned returns the keys whose rows c moves to other ids, where no scan will find them, since they are old rows.
// The new ids may be another part's, so a stream sends what it owes of these keys before it passes c.
func movedUnscanned(c *schemaChange) keys.Set {
	var before, after []int64
	for _, table := range c.tables {
		if after = append(after, schema.PhysicalIDs(table.After)...); table.Snapshot && table.OldRows {
			before = append(before, schema.PhysicalIDs(table.Before)...)
		}
	}
	return row.Ranges(before).Subtract(row.Ranges(after))
}

func renewedBy(c *schemaChange) map[int64]bool {
	ids := make(map[int64]bool)
	for _, table := range c.tables {
		renewed := schema.Scanned(table)
		if table.Replaced { // even if its scan is spared
			renewed = schema.PhysicalIDs(table.After)
		}
		for _, id := range renewed {
			ids[id] = true
		}
		for _, id := range schema.PhysicalIDs(table.Before) {
			if !table.Replaced {
				delete(ids, id)
			}
		}
	}
	return ids
}

// reselect takes in the keys of all the pending schema changes at once, up to the first that needs a scan.
// Each change of keys ends some legs, so many DDLs must cost no more than one.
func (t *tableStream) reselect(from uint64, course *merge.Course) {
	to, added := from, make(map[int64]uint64)
	for _, c := range t.pending {
		if len(scannedBy(c)) > 0 {
			break
		}
		to = c.ts
		for _, table := range c.tables {
			for _, id := range schema.PhysicalIDs(table.After) {
				if t.ids[id] == 0 {
					added[id] = cmp.Or(added[id], c.ts-1)
				}
			}
		}
	}
	if t.selection.GetFromTs() != from || t.selection.GetToTs() != to {
		t.selection = &pullerv1.Selection{FromTs: from, ToTs: to}
	}
	if to > from {
		t.schemas.news.Raise() // The first of them may be due already.
	}
	if len(added)+len(t.leaving) == 0 && !course.Restart {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(added)) {
		course.Added.Add(row.Range(id), added[id])
	}
	t.tables, t.leaving = t.tables.Subtract(row.Ranges(t.leaving)).Union(course.Added.Reached(1)), nil
	course.Ranges = row.Selected(t.tables, t.part)
	if len(course.Ranges) == 1 && !t.tables.Overlaps(course.Ranges[0]) { // The key that stands in for no tables is new too.
		course.Added.Raise(course.Ranges[0], from)
	}
}

// followed drops what is no change of a table: a late write to one that is gone, and the delete of a row that its own transaction inserted.
// It also drops the changes for which a schema change's scan stands in.
func (t *tableStream) followed(encoded []byte) []byte {
	lastID, followed := int64(0), false
	return change.Filter(encoded, func(c *change.Change) bool {
		if id, _, _ := row.SplitKey(c.Key); id != lastID {
			lastID, followed = id, t.ids[id] != 0
		}
		if c.CommitTS == t.schemaTS && c.Op != fairfeedv1.Change_SNAPSHOT && t.renewed[lastID] {
			return false
		}
		return followed && (c.Op != fairfeedv1.Change_DELETE || len(c.PreviousValue) > 0)
	})
}

func (t *tableStream) passSchemaChange() error {
	next := t.pop()
	if next.stop != "" {
		t.stopped(next.ts-1, next.stop)
		return status.Error(codes.FailedPrecondition, next.stop)
	}
	t.apply(next)
	t.renewed = renewedBy(next)
	tables, err := t.narrow(next.tables)
	for i := 0; i < len(tables) && err == nil; i++ {
		err = setAddedValues(tables[i])
	}
	if err != nil {
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	if len(tables) == 0 {
		return nil
	}
	return inEvents(tables, func(some []*fairfeedv1.TableChange, more bool) error {
		event := &fairfeedv1.SchemaChange{Ts: next.ts, Tables: some, More: more}
		return t.out.Event(&fairfeedv1.SubscribeResponse{Event: &fairfeedv1.SubscribeResponse_SchemaChange{SchemaChange: event}})
	})
}

func (t *tableStream) apply(next *schemaChange) {
	var before []int64
	for _, table := range next.tables {
		before = append(before, schema.PhysicalIDs(table.Before)...)
	}
	for _, id := range before {
		delete(t.ids, id)
	}
	for _, table := range next.tables {
		for _, id := range schema.PhysicalIDs(table.After) {
			t.ids[id] = table.After.Id
		}
	}
	t.leaving = append(t.leaving, slices.DeleteFunc(before, func(id int64) bool { return t.ids[id] != 0 })...)
}

// listTables passes on the tables that the stream begins with.
func (t *tableStream) listTables(first *schemaChange) error {
	t.apply(first)
	t.uncovered = true // So a checkpoint precedes even a schema change that is due at once.
	created, err := t.narrow(first.tables)
	if err != nil {
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	var tables []*fairfeedv1.Table
	for _, table := range created {
		// After a seek, the copy may never have had the schema change that added a column.
		tables = append(tables, withOriginalValues(table.After))
	}
	return inEvents(tables, func(some []*fairfeedv1.Table, more bool) error {
		return t.out.Event(&fairfeedv1.SubscribeResponse{Event: &fairfeedv1.SubscribeResponse_Tables{Tables: &fairfeedv1.Tables{Tables: some, More: more}}})
	})
}

// withIDs has a clear list the ids of which it covers all that the part has.
func (t *tableStream) withIDs(event *fairfeedv1.SubscribeResponse) *fairfeedv1.SubscribeResponse {
	if event.GetClear() == nil && event.GetClearOwn() == nil {
		return event
	}
	event = proto.CloneOf(event)
	cleared := cmp.Or(event.GetClear(), event.GetClearOwn())
	bounds := keys.ShareFromProto(cleared).Bounds()
	kept := t.part.Subtract(bounds)
	for _, id := range slices.Sorted(maps.Keys(t.ids)) {
		if r := row.Range(id); t.shows(id) && bounds.Overlaps(r) && !kept.Overlaps(r) {
			cleared.Ids = append(cleared.Ids, id)
		}
	}
	return event
}
