package kafka

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/fairfeed/fairfeed/internal/base/contain"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// A reader takes one encoding, so a topic gets no second. Since no sink mixes them, its first record speaks for the rest.
// Two sinks may both find a topic empty. So each looks again between its first records and their commit, when at least one sees the other's.

// concurrentReaders bounds the requests that this has under way.
const concurrentReaders = 8

// confirmEncodings fails if another encoding precedes the open transaction in one of its topics.
func (w *writer) confirmEncodings() error {
	var reading contain.Group
	reading.SetLimit(concurrentReaders)
	for name := range w.transaction.topics {
		topic := w.topics[name]
		if id, _ := w.ours.Load(name); id != topic.topicID && (!w.part.Tables || name != w.topic) {
			reading.Go(func() error { return w.judgeFirstRecords(topic) })
		}
	}
	return reading.Wait()
}

// chooseProtocol keeps the keys and payloads of a subscription that is given the mode long once it has topics. Only its values' schemas change.
func (w *tableWriter) chooseProtocol() error {
	asked := w.kafka.protocol
	unwrapped, written := asked.Unwrapped(), w.part.Identity.Shape
	if written == "" && unwrapped.Shape() != asked.Shape() {
		if err := w.readRegister(); err != nil {
			return err
		}
		for _, entry := range slices.AppendSeq(slices.Collect(maps.Values(w.register.tables)), maps.Values(w.register.others)) {
			// Its tables are not known yet. One that is created again has a new id.
			willWrite := entry.SubscriptionID == w.part.ID || entry.Topic == w.path ||
				entry.Subscription == w.part.Name && w.register.topics[entry.Topic].Store == w.register.store
			if shape := w.register.topics[entry.Topic].Shape; willWrite && shape == unwrapped.Shape() {
				written = shape
			}
		}
	}
	if w.protocol = asked; written == unwrapped.Shape() {
		w.protocol = unwrapped
	}
	w.records.writtenAs = []byte(w.path + "?" + w.protocol.Shape())
	if w.prefix != defaultPrefix { // Two registers must not have one topic.
		w.records.writtenAs = append(w.records.writtenAs, "&name-prefix="+w.prefix...)
	}
	return nil
}

// check tries the one topic of a URI that names no tables. Any others are tried as their tables come.
func (w *tableWriter) check() error {
	if err := w.registry.Check(w.ctx, w.env); err != nil || !topicName.MatchString(w.path) {
		return err
	}
	topics := w.topicsNamed([]string{w.path})
	if err := w.findTopics(w.client, w.createTopic, topics...); err != nil {
		return err
	}
	if err := w.checkEncodings(topics); err != nil {
		return err
	}
	return w.probe(w.path, 1)
}

// Nor does a topic get a second store. Their tables may have the same names and ids, and so their rows the same keys.

func errOtherStore(topic, store string) error {
	return destination.Permanentf("topic %s has the tables of another store, whose cluster id is %s; "+
		"give this sink other topics, or delete that one if nobody needs it", topic, store)
}

func (w *writer) isOfOtherStore(h headers) bool {
	return h.store != nil && !bytes.Equal(h.store, w.records.store)
}

func (w *tableWriter) checkStores(topics []*description) error {
	for _, topic := range topics {
		if entry := w.register.topics[topic.name]; topic.exists() && entry.ID == topic.topicID.String() && !w.isIntact(topic) {
			return errOtherStore(topic.name, entry.Store)
		}
	}
	return nil
}

// checkUnclaimed is checkStores for topics whose entries have format 1.
func (w *tableWriter) checkUnclaimed(topics []*description) error {
	writers := map[string]string{}
	for _, entry := range w.register.others {
		writers[entry.Topic] = entry.Subscription
	}
	for _, topic := range topics {
		if name, written := writers[topic.name]; written && w.register.topics[topic.name].Store == "" && w.isIntact(topic) {
			return destination.Permanentf("topic %s has tables of subscription %q, which may be another store's; "+
				"give this sink other topics, or delete that one if nobody needs it", topic.name, name)
		}
	}
	return nil
}

func (w *tableWriter) checkEncodings(topics []*description) error {
	ends, err := w.findEnds(topics)
	for _, topic := range topics {
		if topic.name == w.topic {
			return destination.Permanentf("a table's topic would have that name, which is kept for the sink's own use; choose other topics")
		}
		if err = cmp.Or(err, w.checkSettings(topic)); err == nil && slices.ContainsFunc(ends[topic.name], func(end int64) bool { return end > 0 }) {
			err = w.judgeFirstRecords(topic)
		}
	}
	return err
}

func (w *writer) checkEncoding(topic string, record *kgo.Record) error {
	switch h := readHeaders(record); {
	case !w.part.Tables && h.writtenAs != nil:
		return destination.Permanentf("it holds tables' rows, written as %.300q, whose readers would fail on another encoding; choose an empty topic", h.writtenAs)
	case !w.part.Tables:
	case w.isOfOtherStore(h):
		return errOtherStore(topic, fmt.Sprintf("%.20s", h.store))
	case h.writtenAs != nil && !bytes.Equal(h.writtenAs, w.records.writtenAs):
		return destination.Permanentf("topic %s holds rows that were written as %.300q, and this sink writes %q; choose an empty topic", topic, h.writtenAs, w.records.writtenAs)
	case h.writtenAs == nil && (h.source != nil || !w.protocol.Resembles(record.Value)):
		return destination.Permanentf("topic %s holds records of another encoding than %s, and a reader would fail on one of the two; choose an empty topic",
			topic, w.protocol.Shape())
	}
	return nil
}

// judgeFirstRecords checks each partition's first record, until it finds one that is committed. It waits for no open transaction.
func (w *writer) judgeFirstRecords(topic *description) error {
	r, err := w.openGlancer(topic)
	if err != nil {
		return err
	}
	defer r.close()
	for partition, next := range r.starts {
		r.isolation = readCommitted
		record, err := r.first(int32(partition), &next)
		if record != nil {
			if err = w.checkEncoding(topic.name, record); err == nil {
				w.ours.Store(topic.name, topic.topicID)
			}
			return err
		}
		if r.isolation = readUncommitted; err == nil && next >= r.stable {
			record, err = r.first(int32(partition), &next)
		}
		if record != nil && w.checkEncoding(topic.name, record) != nil {
			err = fmt.Errorf("another producer has begun to write topic %s in another encoding, or from another store", topic.name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// first returns a partition's first record from next on that is no tombstone, or nil if none comes soon.
func (r *reader) first(partition int32, next *int64) (found *kgo.Record, _ error) {
	err := r.glance(partition, next, func(record *kgo.Record) bool {
		if found == nil && record.Value != nil {
			found = record
		}
		return found != nil
	})
	return found, err
}
