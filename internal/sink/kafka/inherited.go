package kafka

import (
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// A table that came with no scan has inherited rows: its readers may have them from TiCDC or from another topic, and no purge finds them.
// The first time that its rows must go, those are read from the store. See journal/bugs/unsnapshotted-topic-keeps-truncated-rows.md.

// markInherited decides for the entries of an earlier release.
func (w *tableWriter) markInherited() error {
	scope, err := w.part.Scope()
	if err != nil || !scope.Skipped {
		return err
	}
	for id, entry := range w.register.tables {
		if entry.Inherited == nil && entry.SubscriptionID == w.part.ID {
			entry.Inherited = new(true)
			if err := w.putTable(id, entry); err != nil {
				return err
			}
		}
	}
	return w.commit()
}

// disinherit deletes the inherited rows of some ids, each of which is gone or is about to be scanned. No other part may be writing.
func (w *tableWriter) disinherit(ids []int64) error {
	since, names := map[int64]uint64{}, []string{}
	for _, id := range ids {
		if entry := w.register.tables[id]; entry.Inherited != nil && *entry.Inherited && !w.eventsOnly {
			since[id], names = entry.TS, append(names, entry.Topic)
		}
	}
	if len(since) == 0 {
		return nil
	}
	if err := w.follow(w.topicsNamed(names)); err != nil {
		return err
	}
	var takenOver bool
	for id := range since {
		if name := w.register.tables[id].Topic; !w.isIntact(w.topics[name]) {
			delete(since, id)
		} else if w.register.topics[name].TakenOver {
			takenOver = true
		}
	}
	switch err := w.deleteStored(since); {
	case status.Code(err) == codes.OutOfRange && !takenOver: // Its readers may as well have begun with it.
	case status.Code(err) == codes.OutOfRange, status.Code(err) == codes.FailedPrecondition:
		return destination.Permanentf("the sink cannot delete the rows that its readers had before it began, so they would keep them. "+
			"Give it new topics, and build their copies from those. Or add readers=events to the URI if no reader keeps a copy. "+
			"Reading those rows from the store failed: %s", status.Convert(err).Message())
	case err != nil:
		return err
	}
	for id := range since {
		entry := w.register.tables[id]
		entry.Inherited = new(false)
		if err := w.putTable(id, entry); err != nil {
			return err
		}
	}
	return w.commit()
}

// disinheritUntestable takes the tables that lose a column's name, and are only overwritten. A condition that has it cannot pick their rows later.
func (w *tableWriter) disinheritUntestable(changes []*fairfeedv1.TableChange) error {
	scope, err := w.part.Scope()
	if err != nil || !scope.Conditional {
		return err
	}
	var ids []int64
	for _, c := range changes {
		if c.Overwritten && slices.ContainsFunc(c.Before.Columns, func(was *fairfeedv1.Column) bool {
			return !slices.ContainsFunc(c.After.Columns, func(is *fairfeedv1.Column) bool { return is.Name == was.Name })
		}) {
			ids = append(ids, schema.PhysicalIDs(c.Before)...)
		}
	}
	return w.disinherit(ids)
}

// formerTable is a table as its readers have it.
type formerTable struct {
	*table
	// withheld has the ids of the columns that its deletes leave out.
	withheld []int64
}

// deleteStored leaves no transaction open and no deadline running while it waits for the store.
func (w *tableWriter) deleteStored(since map[int64]uint64) error {
	if err := w.commit(); err != nil {
		return err
	}
	w.deadline.Stop()
	defer w.deadline.Reset(w.timeout)
	tables := map[int64]formerTable{}
	return w.part.ReadDelivered(w.ctx, since, func(message *peerv1.ReadDeliveredResponse) error {
		w.deadline.Reset(w.timeout)
		defer w.deadline.Stop()
		w.setTime()
		if definition := message.Table; definition != nil {
			t := &table{Table: definition, address: schema.Address(definition), keyColumns: schema.KeyColumns(definition)}
			for _, id := range schema.PhysicalIDs(definition) {
				if entry := w.register.tables[id]; entry.Address == t.address {
					t.topic, tables[id] = entry.Topic, formerTable{t, message.Withheld}
				}
			}
		}
		for c := range change.All(message.Rows) {
			id, _, _ := row.SplitKey(c.Key)
			if t, known := tables[id]; known {
				if err := w.deleteInherited(t, id, c); err != nil {
					return err
				}
			}
		}
		return w.commit()
	})
}

func (w *tableWriter) deleteInherited(t formerTable, id int64, stored change.Change) error {
	if t.decoder == nil {
		if err := w.markUsed(w.register.tables[id]); err != nil {
			return err
		}
		if err := w.compile(t.table); err != nil {
			return err
		}
		if len(t.withheld) > 0 {
			t.encoder = w.lenientEncoder(t.table)
		}
	}
	w.buffer.Reset()
	values, err := t.decoder.Decode(&w.buffer, stored.Key, stored.Value)
	if err != nil {
		return destination.Permanentf("%w", err)
	}
	for place, column := range t.Columns {
		if slices.Contains(t.withheld, column.Id) {
			values[place] = row.Value{}
		}
	}
	c := &change.Change{Key: stored.Key, Op: fairfeedv1.Change_DELETE, CommitTS: w.definedTS}
	if reason := t.encoder.CheckKey(values); reason != nil {
		return w.refuse(c, reason)
	}
	return w.refuseIfLarge(c, w.deleteAndInsert(t.table, c, values, nil))
}
