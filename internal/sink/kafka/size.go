package kafka

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
)

// defaultBatchBytes is under Kafka's default limit.
const defaultBatchBytes = 1_000_000

// tooLarge is a record's refusal for its size.
type tooLarge struct{ error }

func isTooLarge(err error) bool {
	_, large := errors.AsType[tooLarge](err)
	return large
}

func refusesSize(err error) bool {
	return errors.Is(err, kerr.MessageTooLarge) || errors.Is(err, kerr.RecordListTooLarge)
}

// statedLimit is the lowest of the topics' and the URI's. It is maxMessageBytes if neither is known.
func (w *writer) statedLimit() int {
	return min(cmp.Or(w.leastLimit, maxMessageBytes), w.maxMessageBytes)
}

// sizeBatches says how large a batch may be.
func (w *writer) sizeBatches() {
	w.batchBytes = min(w.statedLimit(), w.batches.Size())
	if w.leastLimit == 0 && w.maxMessageBytes == maxMessageBytes {
		w.batchBytes = min(w.batchBytes, defaultBatchBytes)
	}
}

// send returns once the brokers have every record of the open transaction.
func (w *writer) send() error {
	began := time.Now()
	if err := w.producer.flush(w.batchBytes); err != nil {
		return err
	}
	w.batches.Succeeded(w.transaction.unsentBytes, time.Since(began), w.timeout)
	w.transaction.unsentBytes = 0
	return nil
}

func (w *writer) isLarge(record *kgo.Record) bool { return limitedBytes(record) > w.batchBytes }

// addWhole produces the records of one change in one transaction. After tooLarge none of them counts, and the writer can go on.
func (w *writer) addWhole(records ...*kgo.Record) error {
	large := slices.ContainsFunc(records, w.isLarge)
	for i := 0; large && i < len(records); i++ {
		if err := w.checkStatedLimits(records[i]); err != nil {
			return err
		}
	}
	if err := w.announceEpoch(); err != nil {
		return err
	}
	if !large {
		return w.add(records...)
	}
	if err := w.produceAlone(records); err != nil {
		return err
	}
	return w.add()
}

// tryOut returns tooLarge if addWhole would. Only the brokers can tell, so it aborts a large record once they have taken it.
func (w *writer) tryOut(record *kgo.Record) error {
	if !w.isLarge(record) {
		return nil
	}
	if err := w.checkStatedLimits(record); err != nil {
		return err
	}
	if err := w.produceAlone([]*kgo.Record{record}); err != nil {
		return err
	}
	return w.abort()
}

func (w *writer) abort() error {
	w.transaction = nil
	return w.producer.end(w.ctx, false)
}

// produceAlone begins a transaction with records of which some are larger than a batch, so that a refusal is theirs, and loses no other.
func (w *writer) produceAlone(records []*kgo.Record) error {
	if err := w.commit(); err != nil {
		return err
	}
	for _, record := range records {
		err := w.produce(record)
		if err == nil {
			err = w.producer.flush(w.batchBytes)
		}
		if refusesSize(err) {
			return cmp.Or(w.abort(), error(tooLarge{err}))
		} else if err != nil {
			return err
		}
		w.deadline.Reset(w.timeout)
	}
	return nil
}

// checkStatedLimits spares the link a record that is sure to be refused.
func (w *writer) checkStatedLimits(record *kgo.Record) error {
	size := limitedBytes(record)
	if size > w.maxMessageBytes {
		return tooLarge{fmt.Errorf("it takes %d bytes, over the limit of %d, which is the URI's max-message-bytes", size, w.maxMessageBytes)}
	}
	topic := w.topics[cmp.Or(record.Topic, w.topic)]
	if topic.topicLimit == 0 {
		return nil
	}
	if size -= w.savedByCompression(record); size <= topic.topicLimit {
		return nil
	}
	if err := w.readLimits(w.ctx, kadm.NewClient(w.client), topic.name); err != nil || size <= topic.topicLimit { // It may have been raised.
		return err
	}
	return tooLarge{fmt.Errorf("it takes %d bytes, over the limit of %d, which is the topic's max.message.bytes", size, topic.topicLimit)}
}

func (w *writer) savedByCompression(record *kgo.Record) int {
	if w.compressor == nil {
		return 0
	}
	plain := slices.Concat(record.Key, record.Value)
	for _, header := range record.Headers[commonHeaders:] {
		plain = append(plain, header.Value...)
	}
	compressed, _ := w.compressor.Compress(new(bytes.Buffer), plain)
	return max(len(plain)-len(compressed), 0)
}
