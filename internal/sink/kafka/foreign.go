package kafka

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// A reader takes one encoding, so a topic gets no second. Since no sink mixes them, its first record speaks for the rest.

// check tries the one topic of a URI that names no tables. Any others are tried as their tables come.
func (w *tableWriter) check() error {
	if !topicName.MatchString(w.path) {
		return nil
	}
	topics := w.topicsNamed([]string{w.path})
	if err := w.findTopics(w.client, w.createTopic, topics...); err != nil {
		return err
	}
	if err := w.checkEncodings(topics); err != nil {
		return err
	}
	return w.probe(w.path, 0)
}

func (w *tableWriter) checkEncodings(topics []*description) error {
	ends, err := w.findEnds(topics)
	for _, topic := range topics {
		if topic.name == w.topic {
			return destination.Permanentf("a table's topic would have that name, which is kept for the sink's own use; choose other topics")
		}
		if err == nil && slices.ContainsFunc(ends[topic.name], func(end int64) bool { return end > 0 }) {
			err = w.judgeFirstRecord(topic, w.checkEncoding)
		}
	}
	return err
}

func (w *tableWriter) checkEncoding(topic string, record *kgo.Record) error {
	switch h := readHeaders(record); {
	case h.writtenAs != nil && !bytes.Equal(h.writtenAs, w.writtenAs):
		return destination.Permanentf("topic %s holds rows that were written as %.300q, and this sink writes %q; choose an empty topic", topic, h.writtenAs, w.writtenAs)
	case h.writtenAs == nil && (h.source != nil || !w.protocol.Resembles(record.Value)):
		return destination.Permanentf("topic %s holds records of another encoding than %s, and a reader would fail on one of the two; choose an empty topic",
			topic, w.protocol.Shape())
	}
	return nil
}

func (w *writer) checkHoldsNoTables() error {
	return w.judgeFirstRecord(&w.description, func(_ string, record *kgo.Record) error {
		if h := readHeaders(record); h.writtenAs != nil {
			return destination.Permanentf("it holds tables' rows, written as %.300q, whose readers would fail on another encoding; choose an empty topic", h.writtenAs)
		}
		return nil
	})
}

// judgeFirstRecord shows judge the first committed record that it finds, and that is no tombstone. It waits for no open transaction.
func (w *writer) judgeFirstRecord(topic *description, judge func(topic string, record *kgo.Record) error) (verdict error) {
	r, err := w.openReader(topic)
	if err != nil {
		return err
	}
	defer r.close()
	for partition, next := range r.starts {
		found := false
		for fetches, before := 0, int64(-1); fetches < spreadFetches && before < next && next < r.ends[partition]; fetches++ {
			before = next
			err := r.readSome(int32(partition), &next, func(record *kgo.Record) {
				if !found && record.Value != nil {
					found, verdict = true, judge(topic.name, record)
				}
			})
			if err = cmp.Or(verdict, err); err != nil || found {
				return err
			}
		}
	}
	return nil
}
