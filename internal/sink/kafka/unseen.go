package kafka

import (
	"github.com/fairfeed/fairfeed/internal/sink/addressed"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// The sink deletes only what it has written. The catalog sees to it that a new topic for copies gets every row, but an earlier
// release let one begin with no scan. Such a table is marked in the register, and the sink stops before its rows must go or come again.

const unseenIsGone = "give the sink new topics with `update --sink URI --snapshot` and build the copies from those, " +
	"or add readers=events to the sink's URI if no reader keeps a copy of the rows"

// settleUnseen takes the tables with which a stream begins, and brings the marks and the catalog up to date with each other.
func (w *tableWriter) settleUnseen() error {
	w.mayLackRows = w.part.Scope().UnseenRemedy != ""
	for id, entry := range w.register.tables {
		noCopies := w.eventsOnly || w.register.topics[entry.Topic].EventsBy != 0
		scanned := entry.SubscriptionID == w.part.ID && !w.mayLackRows && entry.Skipped == nil
		if entry.mayBeUnseen() && (noCopies || scanned) {
			entry.Unseen, entry.Skipped = new(false), nil
			w.putTable(id, entry)
		}
	}
	return w.commit()
}

// noteAllSeen spares a sink the catalog's refusals, if it only had skipped changes.
func (w *tableWriter) noteAllSeen() error {
	if !w.mayLackRows || len(w.lost) > 0 {
		return nil
	}
	for _, entry := range w.register.tables {
		if entry.SubscriptionID == w.part.ID && entry.mayBeUnseen() {
			return nil
		}
	}
	w.mayLackRows = false
	return w.part.NoteAllSeen(w.ctx)
}

func (e tableEntry) mayBeUnseen() bool { return e.Unseen == nil || *e.Unseen }

// checkSeen comes before the rows of some ids are deleted or written anew.
func (w *tableWriter) checkSeen(ids []int64) error {
	for _, id := range ids {
		entry, known := w.register.tables[id]
		switch own := entry.SubscriptionID == w.part.ID; {
		case !known || !entry.mayBeUnseen() || w.eventsOnly:
		case own && entry.Skipped == nil:
			return w.errUnseen(entry.Name)
		case own || entry.Unseen != nil: // The first releases kept no mark, and their subscription is no longer there to ask.
			return errUnseen(entry.Name, unseenIsGone)
		}
	}
	return nil
}

// checkChangesSeen also keeps back any rows that a schema change would send again, since nobody has said who the readers are.
func (w *tableWriter) checkChangesSeen(s destination.Schema) error {
	for _, c := range s.Changes {
		ids := c.EmptiedPartitions
		if c.Emptied {
			ids = schema.PhysicalIDs(c.Before)
		}
		if err := w.checkSeen(ids); err != nil {
			return err
		}
		if c.Snapshot && w.mayLackRows {
			return w.errUnseen(addressed.Name{Database: c.After.Database, Table: c.After.Name})
		}
	}
	return nil
}

func (w *tableWriter) errUnseen(name addressed.Name) error {
	if remedy := w.part.Scope().UnseenRemedy; remedy != "" {
		return errUnseen(name, remedy)
	}
	return destination.ErrChanged // The scan has been asked for meanwhile.
}

func errUnseen(name addressed.Name, remedy string) error {
	return destination.Permanentf("the rows of table %q.%q must be deleted or sent again, and the sink began with no snapshot, "+
		"so readers may have rows that it has never seen; %s", name.Database, name.Table, remedy)
}
