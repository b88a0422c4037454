package kafka

import (
	"cmp"
	"errors"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
)

const (
	// defaultBatchBytes is under Kafka's default limit.
	defaultBatchBytes = 1_000_000
	// lengthsBytes is more than the lengths and offsets that a batch adds to each record.
	lengthsBytes = 32
	// learnedLifetime is how often a part may have to fail and start again to learn the same limit.
	learnedLifetime = time.Minute
)

// tooLarge is a record's refusal for its size.
type tooLarge struct{ error }

var errLimitRaised = errors.New("its limit on size has been raised, so the part starts again")

// learnedLimit is what the brokers' refusals have shown of a topic whose settings the user may not read. It outlives its writer.
type learnedLimit struct {
	// batchBytes is the most that is sent at once, though a larger record goes alone. recordBytes
	// is just under the smallest record that was refused alone. Each is 0 until there is a refusal.
	batchBytes, recordBytes int
	// recordBytes is believed for lifetime from refusedAt, since the topic's limit may be raised.
	refusedAt time.Time
	lifetime  time.Duration
	// watermark is the highest that has been flushed.
	watermark uint64
}

// volley is the records that were produced since the brokers last had them all. No batch is larger.
type volley struct {
	records, bytes int
	// lastBytes is what counted towards the limit for the last of them.
	lastBytes int
}

// limits returns the size of the largest record, and of the largest volley or else 0.
func (w *writer) limits() (recordBytes, volleyBytes int) {
	if w.topicLimit > 0 {
		return min(w.topicLimit, w.maxMessageBytes), 0
	}
	volleyBytes = w.learned.batchBytes
	if w.maxMessageBytes == maxMessageBytes {
		volleyBytes = cmp.Or(volleyBytes, defaultBatchBytes)
	}
	return cmp.Or(w.learned.recordBytes, w.maxMessageBytes), volleyBytes
}

// makeRoom waits for the volley under way, if record would make it too large.
func (w *writer) makeRoom(record *kgo.Record, bytes int) error {
	v := &w.transaction.volley
	bytes += lengthsBytes
	if _, most := w.limits(); most > 0 && v.records > 0 && v.bytes+bytes > most {
		if err := cmp.Or(w.client.Flush(w.ctx), w.ctx.Err()); err != nil {
			return err
		}
		*v = volley{}
	}
	v.records, v.bytes, v.lastBytes = v.records+1, v.bytes+bytes, limitedBytes(record)
	return nil
}

// learnFrom takes a volley that had a batch which the brokers found too large.
func (w *writer) learnFrom(refused volley) {
	if refused.records == 1 {
		w.learned.recordBytes, w.learned.refusedAt = refused.lastBytes-1, time.Now()
	} else {
		w.learned.batchBytes = min(refused.bytes, w.maxMessageBytes) / 2
	}
}

// confirmLimit fails if the topic now takes larger records. The client's own limit cannot change, so that needs a new writer.
func (w *writer) confirmLimit() error {
	known := w.topicLimit
	if known == 0 || known >= w.maxMessageBytes {
		return nil
	}
	if err := w.readLimit(kadm.NewClient(w.client)); err != nil || w.topicLimit <= known {
		return err
	}
	return errLimitRaised
}

// ageLimit follows a flush. It waits for a new watermark, or a part might forget the limit each time before it is back at the row that taught it.
func (w *writer) ageLimit(watermark uint64) {
	l := &w.learned
	if watermark <= l.watermark {
		return
	}
	if l.watermark = watermark; l.recordBytes > 0 && time.Since(l.refusedAt) >= l.lifetime {
		l.recordBytes = 0
		w.records.maxBytes, _ = w.limits()
	}
}
