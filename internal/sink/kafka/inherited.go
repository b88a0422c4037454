package kafka

import (
	"math"
	"slices"

	"github.com/twmb/franz-go/pkg/kgo"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// A table that came with no scan has inherited rows: its readers may have them from TiCDC or from another topic, and no purge finds them.
// The first time that its rows must go, those are read from the store. See journal/bugs/unsnapshotted-topic-keeps-truncated-rows.md.

// redactedHeader marks a delete that lacks values, in a table with no key. Readers who go by values cannot apply it, so a purge does not count it.
const redactedHeader = "redacted"

func isRedacted(record *kgo.Record) bool {
	return slices.ContainsFunc(record.Headers, func(h kgo.RecordHeader) bool { return h.Key == redactedHeader })
}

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
	// partlyStays says that some of its partitions keep their rows.
	partlyStays     bool
	strict, lenient encoding.Table
}

func (t *formerTable) withholds(place int) bool {
	return slices.Contains(t.withheld, t.Columns[place].Id)
}

// deleteStored leaves no transaction open and no deadline running while it waits for the store.
func (w *tableWriter) deleteStored(since map[int64]uint64) error {
	if err := w.commit(); err != nil {
		return err
	}
	w.deadline.Stop()
	defer w.deadline.Reset(w.timeout)
	tables := map[int64]*formerTable{}
	return w.part.ReadDelivered(w.ctx, since, func(message *peerv1.ReadDeliveredResponse) error {
		w.deadline.Reset(w.timeout)
		defer w.deadline.Stop()
		w.setTime()
		if definition := message.Table; definition != nil {
			t := &formerTable{table: describeTable(definition), withheld: message.Withheld}
			for _, id := range schema.PhysicalIDs(definition) {
				if _, goes := since[id]; !goes {
					t.partlyStays = true
				}
				if entry := w.register.tables[id]; entry.Address == t.address {
					t.topic, tables[id] = entry.Topic, t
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

// deleteInherited passes over a row whose key cannot be sent, unless the topic shows that readers had rows before the sink.
func (w *tableWriter) deleteInherited(t *formerTable, id int64, stored change.Change) error {
	takenOver := w.register.topics[t.topic].TakenOver
	if slices.ContainsFunc(t.keyColumns, t.withholds) {
		if !takenOver {
			return nil
		}
		return status.Errorf(codes.FailedPrecondition, "--columns now withholds the key of table %q.%q", t.Database, t.Name)
	}
	if t.decoder == nil {
		if err := w.markUsed(w.register.tables[id]); err != nil {
			return err
		}
		if err := w.compile(t.table); err != nil {
			return err
		}
		t.strict, t.lenient = t.encoder, w.lenientEncoder(t.table)
	}
	c := &change.Change{Key: stored.Key, Op: fairfeedv1.Change_DELETE, CommitTS: w.definedTS}
	values, err := w.inheritedValues(t, c, stored.Value)
	if err != nil {
		return destination.Permanentf("%w", err)
	}
	if reason := t.encoder.CheckKey(values); reason != nil && t.partlyStays { // The delete could take another partition's row.
		if !takenOver {
			return nil
		}
		return w.refuse(c, reason)
	}
	t.redacted = t.keyColumns == nil && (len(t.withheld) > 0 || len(stored.Value) == 0)
	if t.encoder = t.strict; t.redacted || len(t.withheld) > 0 {
		t.encoder = t.lenient
	}
	return w.refuseIfLarge(c, w.deleteAndInsert(t.table, c, values, nil))
}

// inheritedValues returns as much of the row that c deletes as may be sent. A row that is withheld comes with no value.
func (w *tableWriter) inheritedValues(t *formerTable, c *change.Change, stored []byte) ([]row.Value, error) {
	if len(stored) == 0 {
		return make([]row.Value, len(t.Columns)), nil
	}
	w.buffer.Reset()
	values, err := t.decoder.Decode(&w.buffer, c.Key, stored)
	if err != nil {
		return nil, err
	}
	for place := range t.Columns {
		if t.withholds(place) {
			values[place] = row.Value{}
		}
	}
	// It follows all that readers have got, even after a seek to an earlier time.
	return w.asReadersHaveIt(t.table, &change.Change{Key: c.Key, CommitTS: math.MaxUint64}, values, nil)
}
