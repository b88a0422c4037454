package kafka

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/addressed"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// owe is secure, unless the readers keep no copy.
func (w *tableWriter) owe(ids []int64) error {
	if w.eventsOnly {
		return nil
	}
	return w.secure(ids)
}

// secure makes sure that the rows of some ids will come, and that no part writes any before this one has acknowledged a position.
func (w *tableWriter) secure(ids []int64) error {
	w.deadline.Stop() // A slow etcd is no fault of the brokers.
	defer w.deadline.Reset(w.timeout)
	return w.part.Secure(w.ctx, row.Ranges(ids))
}

// noteOpener comes before the catalog learns the destination. Until then it takes any other URI for a move, and asks for the rows itself.
func (w *tableWriter) noteOpener() error {
	if !w.eventsOnly && w.part.Scope().UnseenRemedy != "" {
		return nil
	}
	w.register, w.notice.Epoch = newRegister(string(w.records.store)), math.MaxUint64 // It holds in any epoch, and no stream has begun.
	defer func() { w.notice.Epoch = 0 }()
	w.addEntry(w.register.openerKey(), opener{registerFormat, w.part.ID})
	return w.commit()
}

// findUnfilled returns those of the listed ids that have come with no rows since a writer last ran, as they may for events.
// A subscription that has left no trace may be an earlier release's, whose readers must be sent no old row unasked.
func (w *tableWriter) findUnfilled(listed []int64) []int64 {
	hasWritten := w.register.opener.SubscriptionID == w.part.ID
	for _, entry := range w.register.tables {
		hasWritten = hasWritten || entry.SubscriptionID == w.part.ID
	}
	for _, entry := range w.register.topics {
		hasWritten = hasWritten || entry.EventsBy == w.part.ID
	}
	if !w.mayLackRows || !hasWritten {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(listed), func(id int64) bool {
		_, entered := w.register.tables[id]
		return entered
	})
}

// rebuildEventTopics is emptyEventTopics for the topics of the listed ids, and for those that this subscription has left.
func (w *tableWriter) rebuildEventTopics(listed []int64) error {
	names := namesOf(w.topicsOf(listed))
	for name, entry := range w.register.topics {
		if entry.EventsBy == w.part.ID {
			names = append(names, name)
		}
	}
	return w.emptyEventTopics(w.topicsNamed(names), listed)
}

// emptyEventTopics empties those of some topics that were written for readers of events, if this sink's readers keep copies.
// An archive's are only filled again. unscanned has the ids whose rows are not sure to follow.
func (w *tableWriter) emptyEventTopics(topics []*description, unscanned []int64) error {
	topics = slices.DeleteFunc(topics, func(topic *description) bool {
		entry := w.register.topics[topic.name]
		return w.eventsOnly || entry.EventsBy == 0 || entry.Shape != w.protocol.Shape()
	})
	if err := w.lookFor(topics); err != nil || len(topics) == 0 {
		return err
	}
	topics = slices.DeleteFunc(topics, func(topic *description) bool { return !w.isIntact(topic) })
	var refilled []int64
	for id, t := range w.tables.ByID {
		if w.register.topics[t.topic].EventsBy == 0 || w.topics[t.topic] == nil || !slices.Contains(topics, w.topics[t.topic]) {
			continue
		}
		_, entered := w.register.tables[id]
		if _, err := w.nextSpread(w.presentSpread(t, entered), t); err != nil {
			return err
		}
		refilled = append(refilled, id)
	}
	if err := w.checkWritable(refilled); err != nil {
		return err
	}
	if err := w.owe(addressed.Within(refilled, row.Ranges(unscanned))); err != nil {
		return err
	}
	all := w.findBookmark(clearing{Cleared: keys.Share{Ranges: keys.Set{keys.Everything}.Subtract(row.Ranges(w.tables.Strangers()))}, BeforeTS: w.tables.TS + 1})
	for _, topic := range topics {
		entry := w.register.topics[topic.name]
		if !w.part.Skips.Any() {
			if err := w.purgeTopic(topic, make([]int64, entry.Partitions), false, &purge{bookmark: all}); err != nil {
				return err
			}
		}
		entry.EventsBy = 0
		w.putTopic(topic.name, entry)
	}
	if err := w.commit(); err != nil {
		return err
	}
	w.forget(all)
	return nil
}

// findLost notes the ids whose topics were deleted with their rows.
func (w *tableWriter) findLost() error {
	all := slices.Sorted(maps.Keys(w.tables.ByID))
	topics := w.topicsOf(all)
	if err := w.lookFor(topics); err != nil {
		return err
	}
	w.lost = slices.DeleteFunc(all, func(id int64) bool {
		entry, known := w.register.tables[id]
		return !known || entry.SubscriptionID != w.part.ID || w.isIntact(w.topics[w.tables.ByID[id].topic])
	})
	return w.checkStores(topics)
}

// replaceLost fills those topics again, and enters every table. A topic that has had rows is not
// made again in silence, so it does nothing until the operator has asked for the rows of one of their tables.
func (w *tableWriter) replaceLost(unasked keys.Set) error {
	if !slices.ContainsFunc(w.lost, func(id int64) bool { return !unasked.Overlaps(row.Range(id)) }) {
		return nil // A clear may follow.
	}
	if err := w.owe(w.lost); err != nil {
		return err
	}
	for _, id := range w.lost {
		w.removeTable(id)
	}
	w.lost, w.unscanned = nil, w.unscanned.Subtract(row.Ranges(w.lost))
	return w.enter(slices.Sorted(maps.Keys(w.tables.ByID)))
}

func (w *tableWriter) checkNoneLost() error {
	if len(w.lost) == 0 {
		return nil
	}
	return w.tables.ByID[w.lost[0]].errLost()
}

func (t *table) errLost() error {
	return fmt.Errorf("topic %s had the rows of table %q.%q, and was deleted; "+
		"to fill it again, name that table in `fairfeed subscription change --rescan-table`, or seek with a snapshot", t.topic, t.Database, t.Name)
}
