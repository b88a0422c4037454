package kafka

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

var errWatermarksOfParts = destination.Permanentf("TiCDC's watermarks name no part, so readers would take one part's for that of all; " +
	"change the subscription to one part, or leave out watermarks and enable-tidb-extension")

// Define has the leading part make the topics match the tables, for every part's rows. The others wait for it meanwhile.
func (w *tableWriter) Define(s destination.Schema) error {
	return w.withTimeout(func() error {
		if w.watermarks && w.part.Count > 1 {
			return errWatermarksOfParts
		}
		w.setTime()
		emptied, defined, err := w.takeDefinitions(s)
		if err == nil && (s.Listed != nil || !s.Lead && len(defined) > 0) {
			err = w.readRegister()
		}
		if err != nil {
			return err
		}
		if !s.Lead {
			return w.follow(w.topicsOf(defined))
		}
		if s.Listed != nil {
			emptied = w.findUnlisted()
		}
		if err := w.vacate(append(emptied, w.findDisplaced(defined)...), s.TS); err != nil {
			return err
		}
		return w.enter(defined)
	})
}

// follow finds the topics that the leading part has entered. One that has gone since matters only if a row comes for it.
func (w *tableWriter) follow(topics []*description) error {
	if err := w.lookFor(topics); err != nil {
		return err
	}
	defer w.sizeBatches()
	return w.findTopics(w.client, false, slices.DeleteFunc(topics, func(topic *description) bool { return !topic.exists() })...)
}

func (t *table) errLost() error {
	return fmt.Errorf("topic %s had the rows of table %q.%q, and was deleted; "+
		"to fill it again, seek with a snapshot, or remove its tables and add them again", t.topic, t.Database, t.Name)
}

// takeDefinitions returns the physical ids whose rows go, and those that have come or got another address.
func (w *tableWriter) takeDefinitions(s destination.Schema) (emptied, defined []int64, _ error) {
	changes := s.Changes
	if s.Listed != nil {
		w.tables = map[int64]*table{}
	}
	for _, listed := range s.Listed {
		changes = append(changes, &fairfeedv1.TableChange{After: listed})
	}
	addresses := map[int64]string{}
	for _, change := range changes {
		for _, id := range schema.PhysicalIDs(change.Before) {
			if t := w.tables[id]; t != nil {
				addresses[id] = t.address
			}
			delete(w.tables, id)
		}
		if change.Overwritten {
			continue
		}
		if emptied = append(append(emptied, change.EmptiedPartitions...), schema.Scanned(change)...); change.Emptied {
			emptied = append(emptied, schema.PhysicalIDs(change.Before)...)
		}
	}
	for _, id := range emptied {
		delete(addresses, id)
	}
	for _, change := range changes {
		if change.After == nil {
			continue
		}
		t, err := w.newTable(change.After)
		if err != nil {
			return nil, nil, err
		}
		for _, id := range schema.PhysicalIDs(change.After) {
			if w.tables[id] = t; addresses[id] != t.address {
				defined = append(defined, id)
			}
		}
	}
	return emptied, defined, nil
}

// findUnlisted returns the ids that a subscription of this name has written, and that the stream no longer has.
func (w *tableWriter) findUnlisted() (ids []int64) {
	for id, entry := range w.register.tables {
		switch {
		case w.tables[id] != nil:
		case entry.Subscription == w.part.Name:
			ids = append(ids, id)
		default:
			w.register.strangers[entry.tableName] = append(w.register.strangers[entry.tableName], id)
		}
	}
	return ids
}

// findDisplaced returns those of some ids that have rows under another address, and the ids that others have left under their names.
func (w *tableWriter) findDisplaced(defined []int64) (ids []int64) {
	for _, id := range defined {
		t := w.tables[id]
		name := tableName{t.Database, t.Name}
		for _, stranger := range w.register.strangers[name] {
			if w.tables[stranger] == nil {
				ids = append(ids, stranger)
			}
		}
		if delete(w.register.strangers, name); w.register.tables[id].Address != t.address {
			ids = append(ids, id)
		}
	}
	return ids
}

// vacate deletes the rows of some ids, and then their entries.
func (w *tableWriter) vacate(ids []int64, ts uint64) error {
	ids = slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(ids))), func(id int64) bool { return w.register.tables[id].Topic == "" })
	if err := w.purge(ids, clearing{cleared: keys.Share{Ranges: row.Ranges(ids)}, beforeTS: ts + 1}); err != nil {
		return err
	}
	for _, id := range ids {
		if topic := w.register.tables[id].Topic; w.isIntact(w.topics[topic]) {
			w.register.vacated[topic] = ts
		}
		if err := w.removeTable(id); err != nil {
			return err
		}
	}
	return w.commit()
}

// enter finds or creates the topics of some ids, and gives both their entries.
func (w *tableWriter) enter(ids []int64) error {
	topics := w.topicsOf(ids)
	if err := w.lookFor(topics); err != nil {
		return err
	}
	for _, id := range ids {
		if t := w.tables[id]; w.register.tables[id].SubscriptionID == w.part.ID && !w.isIntact(w.topics[t.topic]) {
			w.lost = t.errLost()
			return nil // A clear may follow.
		}
	}
	if err := w.findTopics(w.client, w.createTopic, topics...); err != nil {
		return err
	}
	w.sizeBatches()
	ends, err := w.adopt(topics)
	for i := 0; err == nil && i < len(ids); i++ {
		t := w.tables[ids[i]]
		if entry, known := w.register.tables[ids[i]]; !known {
			err = w.enterTable(ids[i], t, ends[t.topic])
		} else if entry.SubscriptionID != w.part.ID {
			err = w.enterTable(ids[i], t, entry.From)
		}
	}
	if err != nil {
		return err
	}
	return w.commit()
}

// adopt enters the topics that are new to the register, and may so have any id's rows anywhere. It returns the ends of the others.
func (w *tableWriter) adopt(topics []*description) (ends map[string][]int64, _ error) {
	var known, fresh []*description
	for _, topic := range topics {
		if w.isIntact(topic) && w.register.topics[topic.name].Shape == w.protocol.Shape() {
			known = append(known, topic)
		} else {
			fresh = append(fresh, topic)
		}
	}
	if err := w.checkEncodings(fresh); err != nil {
		return nil, err
	}
	if err := w.forgetTablesIn(fresh); err != nil {
		return nil, err
	}
	for _, topic := range fresh {
		if err := w.enterTopic(topic); err != nil {
			return nil, err
		}
	}
	return w.findEnds(known)
}

// forgetTablesIn removes the entries of topics whose rows are known to be gone.
func (w *tableWriter) forgetTablesIn(topics []*description) error {
	gone := map[string]bool{}
	for _, topic := range topics {
		if w.register.tablesIn[topic.name] > 0 {
			gone[topic.name] = true
		}
	}
	if len(gone) == 0 {
		return nil
	}
	for id, entry := range w.register.tables {
		if !gone[entry.Topic] {
			continue
		}
		if entry.SubscriptionID == w.part.ID && w.lost == nil {
			return fmt.Errorf("looking for %s: %w", entry.Topic, errMadeAgain) // The next writer says what to do.
		}
		if err := w.removeTable(id); err != nil {
			return err
		}
	}
	return nil
}

func (w *tableWriter) findEnds(topics []*description) (map[string][]int64, error) {
	ends := map[string][]int64{}
	for some := range slices.Chunk(topics, topicsPerRequest) {
		listed, err := kadm.NewClient(w.client).ListEndOffsets(w.ctx, namesOf(some)...)
		if err = cmp.Or(err, listed.Error()); err != nil {
			return nil, err
		}
		for name, partitions := range listed {
			for partition := range int32(len(partitions)) {
				ends[name] = append(ends[name], partitions[partition].Offset)
			}
		}
		w.deadline.Reset(w.timeout)
	}
	return ends, nil
}

// ClearTables deletes this part's rows. Those that the leading part has found to be of no table are gone already.
func (w *tableWriter) ClearTables(cleared keys.Share, _ []int64, beforeTS uint64) error {
	return w.withTimeout(func() error {
		w.setTime()
		bounds, all := cleared.Bounds(), slices.Sorted(maps.Keys(w.tables))
		if w.lost != nil {
			if err := w.replaceLostTopics(bounds, all); err != nil {
				return err
			}
		}
		ids := slices.DeleteFunc(all, func(id int64) bool { return w.register.tables[id].Topic == "" || !bounds.Overlaps(row.Range(id)) })
		return w.purge(ids, clearing{cleared: cleared, beforeTS: beforeTS})
	})
}

// replaceLostTopics does so once all of the part's keys have been cleared, since every row then comes again.
func (w *tableWriter) replaceLostTopics(cleared keys.Set, ids []int64) error {
	scope, err := w.part.Scope()
	if w.cleared = w.cleared.Union(cleared); err != nil || len(scope.Territory.Bounds().Intersect(scope.Followed).Subtract(w.cleared)) > 0 {
		return err
	}
	if err := w.forgetTablesIn(slices.DeleteFunc(w.topicsOf(ids), w.isIntact)); err != nil {
		return err
	}
	w.lost = nil
	return w.enter(ids)
}

// isIntact reports whether a topic is the one that the register has under its name.
func (w *tableWriter) isIntact(topic *description) bool {
	return topic.exists() && w.register.topics[topic.name].ID == topic.topicID.String()
}

func (w *tableWriter) topicsOf(ids []int64) []*description {
	names := make([]string, len(ids))
	for i, id := range ids {
		names[i] = w.tables[id].topic
	}
	return w.topicsNamed(names)
}

func (w *tableWriter) topicsNamed(names []string) (topics []*description) {
	slices.Sort(names)
	for _, name := range slices.Compact(names) {
		if w.topics[name] == nil {
			w.topics[name] = &description{name: name}
		}
		topics = append(topics, w.topics[name])
	}
	return topics
}

// lookFor describes topics that need not exist.
func (w *tableWriter) lookFor(topics []*description) error {
	for some := range slices.Chunk(topics, topicsPerRequest) {
		if err := describe(w.ctx, w.client, some...); err != nil && !errors.Is(err, kerr.UnknownTopicOrPartition) {
			return err
		}
		w.deadline.Reset(w.timeout)
	}
	return nil
}
