package pipeline

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/merge"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// mergeTables is merge.Run for a subscription to tables.
func mergeTables(ctx context.Context, config merge.Config) error {
	var reading sync.WaitGroup
	defer reading.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	ts := config.Plan.ResumeTs
	t := &tableStream{
		out: Output{config.Changes, config.Event}, schemas: newSchemaReader(), held: heldRows{memory: config.Memory},
		part: keys.SetFromProto(config.Plan.Ranges), ids: make(map[int64]bool), schemaTS: ts, limit: ts,
	}
	defer t.held.drop()
	rows := config
	rows.Guide, rows.Changes, rows.Ranges = t, t.takeChanges, nil
	rows.Event = func(event *fairfeedv1.SubscribeResponse) error { return t.takeEvent(ctx, event) }
	reading.Go(func() { t.schemas.run(ctx, config) })
	return merge.Run(ctx, rows)
}

// tableStream puts each schema change in its place among a merge's changes, and gives the merge the keys of its tables.
//
// A position at some timestamp has the tables as of then. A schema change is passed on when the position is just
// below it, and until then so is no change from its timestamp on. Nor is any that may yet turn out to follow one.
type tableStream struct {
	out     Output
	schemas *schemaReader
	held    heldRows
	// part is where this part of the subscription may have keys.
	part keys.Set

	// ids has the physical ids as of schemaTS, which is that of the last schema change to be passed on, or else the stream's start.
	ids      map[int64]bool
	schemaTS uint64
	// pending is the later schema changes, up to resolved.
	pending    []*fairfeedv1.SchemaChange
	resolved   uint64
	waitingFor string
	// limit is how far changes are passed on.
	limit uint64

	// selection stands for tables, which is the keys of ids, and of those that the first few of pending bring.
	// It has those of leaving too, which have left ids since it was made.
	selection *pullerv1.Selection
	tables    keys.Set
	leaving   []int64
}

func (t *tableStream) News() <-chan struct{}                { return t.schemas.news }
func (t *tableStream) Await(ctx context.Context, ts uint64) { t.held.await(ctx, ts) }

func (t *tableStream) Next(ts uint64, inExactSnapshot bool) (merge.Course, error) {
	if err := t.takeNews(); err != nil {
		return merge.Course{}, err
	}
	atLimit := ts == t.limit && !inExactSnapshot
	course := merge.Course{Restart: t.selection == nil || atLimit && t.held.overflowed}
	if atLimit && len(t.pending) > 0 && t.pending[0].Ts == ts+1 && t.selection != nil {
		next := t.pending[0]
		if scanned := scannedBy(next); len(scanned) > 0 {
			course.Restart, course.Scan = true, row.Ranges(scanned).Intersect(t.part)
		}
		if course.Restart || next.Ts <= t.selection.ToTs {
			if err := t.passSchemaChange(); err != nil {
				return course, err
			}
		}
	}
	if course.Restart {
		t.held.drop()
		t.tables, t.leaving = row.Ranges(slices.Collect(maps.Keys(t.ids))), nil
	}
	if from := max(ts, t.schemaTS); course.Restart || from >= t.selection.ToTs {
		t.reselect(from, &course)
	}
	err := t.raiseLimit()
	course.Limit, course.Selection, course.WaitingFor = t.limit, t.selection, t.waitingFor
	return course, err
}

func (t *tableStream) takeNews() error {
	news := t.schemas.take()
	t.pending, t.resolved = append(t.pending, news.changes...), news.resolved
	if t.waitingFor = "TiDB's definitions of its tables"; news.waitingFor != "" {
		t.waitingFor += ", which wait for " + news.waitingFor
	}
	return news.err
}

func scannedBy(c *fairfeedv1.SchemaChange) (ids []int64) {
	for _, table := range c.Tables {
		ids = append(ids, schema.Scanned(table)...)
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
		to = c.Ts
		for _, table := range c.Tables {
			for _, id := range schema.PhysicalIDs(table.After) {
				if !t.ids[id] {
					added[id] = cmp.Or(added[id], c.Ts-1)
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
}

func (t *tableStream) raiseLimit() error {
	defer func() { t.held.regulate(t.limit) }()
	limit := t.resolved
	if len(t.pending) > 0 {
		limit = t.pending[0].Ts - 1
	}
	if limit <= t.limit || t.held.overflowed {
		return nil
	}
	t.limit = limit
	return t.held.release(limit, t.passChanges)
}

func (t *tableStream) takeChanges(encoded []byte) error {
	return t.passChanges(t.held.sift(encoded, t.limit))
}

// passChanges drops what is no change of a table: a late write to one that is gone, and the delete of a row that its own transaction inserted.
func (t *tableStream) passChanges(encoded []byte) error {
	lastID, followed := int64(0), false
	encoded = change.Filter(encoded, func(c *change.Change) bool {
		if id, _, _ := row.SplitKey(c.Key); id != lastID {
			lastID, followed = id, t.ids[id]
		}
		return followed && (c.Op != fairfeedv1.Change_DELETE || len(c.PreviousValue) > 0)
	})
	if len(encoded) == 0 {
		return nil
	}
	return t.out.Changes(encoded)
}

func (t *tableStream) passSchemaChange() error {
	next := t.applySchemaChange()
	return inEvents(next.Tables, func(some []*fairfeedv1.TableChange, more bool) error {
		event := &fairfeedv1.SchemaChange{Ts: next.Ts, Tables: some, More: more}
		return t.out.Event(&fairfeedv1.SubscribeResponse{Event: &fairfeedv1.SubscribeResponse_SchemaChange{SchemaChange: event}})
	})
}

func (t *tableStream) applySchemaChange() *fairfeedv1.SchemaChange {
	next := t.pending[0]
	t.pending[0], t.pending, t.schemaTS = nil, t.pending[1:], next.Ts
	var before []int64
	for _, table := range next.Tables {
		before = append(before, schema.PhysicalIDs(table.Before)...)
	}
	for _, id := range before {
		delete(t.ids, id)
	}
	for _, table := range next.Tables {
		for _, id := range schema.PhysicalIDs(table.After) {
			t.ids[id] = true
		}
	}
	t.leaving = append(t.leaving, slices.DeleteFunc(before, func(id int64) bool { return t.ids[id] })...)
	return next
}

func (t *tableStream) takeEvent(ctx context.Context, event *fairfeedv1.SubscribeResponse) error {
	switch e := event.Event.(type) {
	case *fairfeedv1.SubscribeResponse_Opened:
		if err := t.out.Event(event); err != nil {
			return err
		}
		return t.listTables(ctx)
	case *fairfeedv1.SubscribeResponse_Checkpoint:
		if e.Checkpoint.ResumeTs < t.schemaTS { // A consumer that resumed there would apply the last schema change twice.
			return nil
		}
	case *fairfeedv1.SubscribeResponse_Rewind:
		t.held.rewind(keys.SetFromProto(e.Rewind.Ranges), e.Rewind.Ts)
	case *fairfeedv1.SubscribeResponse_Clear, *fairfeedv1.SubscribeResponse_ClearOwn:
		event = proto.CloneOf(event)
		t.nameIDs(cmp.Or(event.GetClear(), event.GetClearOwn()))
	}
	return t.out.Event(event)
}

// listTables waits for the tables that the stream begins with, and passes them on.
func (t *tableStream) listTables(ctx context.Context) (err error) {
	heartbeats := time.Tick(merge.HeartbeatAfter)
	for t.resolved < t.schemaTS {
		select {
		case <-t.schemas.news:
			err = t.takeNews()
		case <-heartbeats:
			err = t.out.Event(&fairfeedv1.SubscribeResponse{Event: &fairfeedv1.SubscribeResponse_Heartbeat{Heartbeat: &fairfeedv1.Heartbeat{WaitingFor: t.waitingFor}}})
		case <-ctx.Done():
			err = ctx.Err()
		}
		if err != nil {
			return err
		}
	}
	var tables []*fairfeedv1.Table
	if len(t.pending) > 0 && t.pending[0].Ts == t.schemaTS {
		for _, table := range t.applySchemaChange().Tables {
			tables = append(tables, table.After)
		}
	}
	return inEvents(tables, func(some []*fairfeedv1.Table, more bool) error {
		return t.out.Event(&fairfeedv1.SubscribeResponse{Event: &fairfeedv1.SubscribeResponse_Tables{Tables: &fairfeedv1.Tables{Tables: some, More: more}}})
	})
}

// nameIDs lists the ids of which a clear covers all that the part has.
func (t *tableStream) nameIDs(cleared *fairfeedv1.PartKeys) {
	bounds := keys.ShareFromProto(cleared).Bounds()
	kept := t.part.Subtract(bounds)
	for _, id := range slices.Sorted(maps.Keys(t.ids)) {
		if r := row.Range(id); bounds.Overlaps(r) && !kept.Overlaps(r) {
			cleared.Ids = append(cleared.Ids, id)
		}
	}
}
