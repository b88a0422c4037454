package kafka

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/fairfeed/fairfeed/internal/sink/addressed"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// enter finds or creates the topics of some ids, and gives both their entries.
func (w *tableWriter) enter(ids []int64) error {
	topics, err := w.provideTopics(ids)
	if err != nil {
		return err
	}
	if err := w.checkOneTableEach(ids); err != nil {
		return err
	}
	w.sizeBatches()
	starts, err := w.adopt(topics)
	if err != nil {
		return err
	}
	for _, id := range ids {
		t := w.tables.ByID[id]
		entry, known := w.register.tables[id]
		if err := w.enterSpread(t, known); err != nil {
			return err
		}
		// Another part may get all of the table's rows, and only this one can store their keys' schema.
		if w.registry != nil && w.part.Count > 1 && w.register.topics[t.topic].Key.ID == 0 {
			if err := w.compile(t); err != nil {
				return err
			}
		}
		if !known {
			unscanned := w.unscanned.Overlaps(row.Range(id))
			entry = tableEntry{Topic: t.topic, From: starts[t.topic], Unseen: new(w.mayLackRows && unscanned), Replayed: unscanned && !w.part.Skips.Any()}
		}
		if lowered := entry.lowerFrom(starts[t.topic]); w.tables.Enter(id, &entry.Entry) || lowered {
			w.putTable(id, entry)
		}
	}
	return w.commit()
}

// checkOneTableEach is for Avro. A topic's subject has one table's schemas, and two tables' keys could be the same.
func (w *tableWriter) checkOneTableEach(ids []int64) error {
	if w.registry == nil || len(ids) == 0 {
		return nil
	}
	names := map[string]addressed.Name{}
	for _, t := range w.tables.ByID {
		if other, taken := names[t.topic]; taken && other != t.FullName() {
			return destination.Permanentf("with Avro a topic takes one table, and %s would take %q.%q and %q.%q; "+
				"the topic needs {schema} and {table}, and if their names differ only in what a topic cannot have, one needs a dispatcher or a --route", t.topic, other.Database, other.Table, t.Database, t.Name)
		}
		names[t.topic] = t.FullName()
	}
	return nil
}

// checkTopicsKept stops a sink whose dispatchers would leave some rows behind in another topic.
func (w *tableWriter) checkTopicsKept() error {
	for id, t := range w.tables.ByID {
		switch entry, known := w.register.tables[id]; {
		case !known || entry.Name != t.FullName() || entry.Topic == t.topic:
		case w.eventsOnly:
			w.removeTable(id)
		default:
			return destination.Permanentf("table %q.%q has its rows in topic %s, and the URI would send it to %s; put its dispatcher back. "+
				"To move it, remove it from the subscription, update the URI, and add it again", t.Database, t.Name, entry.Topic, t.topic)
		}
	}
	return nil
}

// provideTopics gives the tables of a topic its second name, if Kafka refuses the first.
func (w *tableWriter) provideTopics(ids []int64) ([]*description, error) {
	for {
		topics := w.topicsOf(ids)
		err := w.findTopics(w.client, w.createTopic, topics...)
		refused, renamed := refusedName{}, false
		if !errors.As(err, &refused) {
			return topics, err
		}
		for _, id := range ids {
			if t := w.tables.ByID[id]; t.topic == refused.name && t.topic == w.dispatcherOf(t.Table.Table).topicOf(t.Table.Table) {
				t.topic, renamed = secondName(t.topic), true
			}
		}
		if !renamed {
			return nil, err
		}
	}
}

// adopt enters topics. It returns, for each, the offsets from which an id that is new there may have rows.
func (w *tableWriter) adopt(topics []*description) (map[string][]int64, error) {
	var fresh []*description
	entries := map[string]topicEntry{}
	for _, topic := range topics {
		if entry := w.register.topics[topic.name]; w.isIntact(topic) && entry.Shape == w.protocol.Shape() {
			entries[topic.name] = entry
		} else {
			fresh = append(fresh, topic)
		}
	}
	if err := cmp.Or(w.checkStores(topics), w.checkUnclaimed(topics)); err != nil {
		return nil, err
	}
	if err := w.checkEncodings(fresh); err != nil {
		return nil, err
	}
	starts, err := w.findEnds(topics)
	if err != nil {
		return nil, err
	}
	for _, topic := range fresh {
		entry := topicEntry{ID: topic.topicID.String(), Shape: w.protocol.Shape(), Partitions: topic.allPartitions}
		// TiCDC hashes over only so many of the partitions of the URI's own topic.
		if topic.name == w.path && w.partitionsAsked && w.hashesAsTiCDC() {
			entry.Partitions = min(w.partitions, topic.allPartitions)
		}
		if err := w.lookBack(topic, starts[topic.name], &entry); err != nil {
			return nil, err
		}
		entries[topic.name] = entry
	}
	if err := w.forgetTablesIn(fresh); err != nil {
		return nil, err
	}
	for name, entry := range entries {
		w.enterTopic(name, entry)
	}
	return starts, nil
}

// enterTopic stores for whom a topic is written.
func (w *tableWriter) enterTopic(name string, entry topicEntry) {
	if w.eventsOnly {
		entry.EventsBy = w.part.ID
	}
	entry.Skips = strings.Join(w.part.Skips.Words(), ",")
	w.putTopic(name, entry)
}

// checkSkips keeps a mirror from the topics of an archive, for as long as those exist.
func (w *tableWriter) checkSkips() error {
	var names []string
	for id, entry := range w.register.tables {
		if entry.Subscription == w.part.Name || w.tables.ByID[id] != nil {
			names = append(names, entry.Topic)
		}
	}
	for _, t := range w.tables.ByID {
		names = append(names, t.topic)
	}
	check := func(name string) error {
		return w.part.CheckSkips(strings.FieldsFunc(w.register.topics[name].Skips, func(r rune) bool { return r == ',' }))
	}
	archives := w.topicsNamed(slices.DeleteFunc(names, func(name string) bool { return check(name) == nil }))
	err := w.lookFor(archives)
	if at := slices.IndexFunc(archives, w.isIntact); at >= 0 && err == nil {
		return check(archives[at].name)
	}
	return err
}

// separateTopics gives a new topic its second name if another's differs only in '.' and '_'. A broker lets one
// request create both, and Avro would have one subject for the two, before any broker is asked.
func (w *tableWriter) separateTopics(ids []int64) error {
	fold := func(name string) string { return strings.ReplaceAll(name, ".", "_") }
	isRegistered := func(topic *description) bool { return w.register.topics[topic.name].Partitions > 0 }
	fresh := slices.DeleteFunc(w.topicsOf(ids), isRegistered)
	if len(fresh) == 0 {
		return nil
	}
	alike := map[string][]string{}
	for _, name := range append(slices.Sorted(maps.Keys(w.register.topics)), namesOf(fresh)...) {
		alike[fold(name)] = append(alike[fold(name)], name)
	}
	for _, names := range alike {
		if len(names) == 1 {
			continue
		}
		topics := w.topicsNamed(names)
		if err := w.lookFor(topics); err != nil {
			return err
		}
		first := topics[max(0, slices.IndexFunc(topics, (*description).exists))]
		for _, id := range ids {
			if t := w.tables.ByID[id]; slices.Contains(names, t.topic) && t.topic != first.name && !w.topics[t.topic].exists() && !isRegistered(w.topics[t.topic]) {
				t.topic = secondName(t.topic)
			}
		}
	}
	return nil
}

// forgetTablesIn removes the entries that other subscriptions have left for topics whose rows are gone.
func (w *tableWriter) forgetTablesIn(topics []*description) error {
	for _, id := range w.idsIn(topics) {
		if entry := w.register.tables[id]; entry.SubscriptionID == w.part.ID {
			return fmt.Errorf("looking for %s: %w", entry.Topic, errMadeAgain) // The next writer says what to do.
		}
		w.removeTable(id)
	}
	return nil
}

// idsIn returns those that the register has for some topics.
func (w *tableWriter) idsIn(topics []*description) (ids []int64) {
	names := map[string]bool{}
	for _, topic := range topics {
		if w.register.tablesIn[topic.name] > 0 {
			names[topic.name] = true
		}
	}
	if len(names) == 0 {
		return nil
	}
	for id, entry := range w.register.tables {
		if names[entry.Topic] {
			ids = append(ids, id)
		}
	}
	return ids
}

func (w *tableWriter) findEnds(topics []*description) (map[string][]int64, error) {
	ends := map[string][]int64{}
	for some := range slices.Chunk(topics, topicsPerRequest) {
		listed, err := w.listEnds(w.ctx, some...)
		if err != nil {
			return nil, err
		}
		maps.Copy(ends, listed)
		w.deadline.Reset(w.timeout)
	}
	return ends, nil
}

// isIntact reports whether a topic is the one that the register has under its name, and no other store's.
func (w *tableWriter) isIntact(topic *description) bool {
	entry := w.register.topics[topic.name]
	return topic.exists() && entry.ID == topic.topicID.String() && cmp.Or(entry.Store, w.register.store) == w.register.store
}

func (w *tableWriter) topicsOf(ids []int64) []*description {
	names := make([]string, len(ids))
	for i, id := range ids {
		names[i] = w.tables.ByID[id].topic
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

// lookFor describes topics that need not exist. A broker that is cut off has not heard of the latest,
// so one that the register has counts as gone only on the word of a broker that has just taken a record.
func (w *tableWriter) lookFor(topics []*description) error {
	if err := w.describeAll(w.client, topics); err != nil {
		return err
	}
	doubted := slices.DeleteFunc(slices.Clone(topics), func(topic *description) bool {
		entry, known := w.register.topics[topic.name]
		return !known || topic.exists() && entry.ID == topic.topicID.String()
	})
	if len(doubted) == 0 {
		return nil
	}
	if _, err := w.proveEnds(&w.description, 1); err != nil {
		return err
	}
	return w.describeAll(w.producer.lastBroker, doubted)
}

func (w *tableWriter) describeAll(broker kmsg.Requestor, topics []*description) error {
	for some := range slices.Chunk(topics, topicsPerRequest) {
		if err := describe(w.ctx, broker, some...); err != nil && !errors.Is(err, kerr.UnknownTopicOrPartition) {
			return err
		}
		w.deadline.Reset(w.timeout)
	}
	return nil
}
