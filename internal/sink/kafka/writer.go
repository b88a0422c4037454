package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
)

const (
	transactionTimeout = time.Minute
	abortTimeout       = 2 * time.Second
	// The pace sets the size of a transaction, from the first to the largest.
	firstTransactionBytes = 64 << 10
	mostTransactionBytes  = 1 << 30
)

var errTimeout = errors.New("no answer")

// writer commits a transaction at each Flush, and sooner if it has grown to what the brokers can take in time.
type writer struct {
	*kafka
	// topic is the one by which the destination is known, and description its own. For tables that is their register.
	topic string
	description
	// topics has that one, and any others that the writer produces to. leastLimit is the lowest of their limits so far, or 0.
	topics     map[string]*description
	leastLimit int
	part       destination.Part
	env        destination.Environment
	identity   destination.Identity
	// foundMark is the latest that was read, if the topic has no id.
	foundMark       string
	dial            destination.DialFunc
	connection      []kgo.Opt
	client          *kgo.Client
	producer        *producer
	fetcher         *fetcher
	transactionalID string
	records         *recordMaker
	java            kgo.TopicPartitioner
	// protocol is the URI's, suited to what the topics hold. It is for tables.
	protocol encoding.Protocol
	// batchBytes is the most in a batch of several records.
	batchBytes int
	// notice says whom the notices are from.
	notice encoding.Notice

	// life ends with the part, and so bounds what the writer leaves for the next.
	life context.Context
	// ctx ends when a record fails, or when the brokers keep the writer waiting too long.
	ctx  context.Context
	fail context.CancelCauseFunc
	// deadline runs during withTimeout.
	deadline *time.Timer
	retried  retriedErrors
	// rechecked is when recheck last looked.
	rechecked time.Time

	// transaction is nil unless one is open.
	transaction *transaction
	watermark   uint64
	// announcedEpoch is the last of which this writer has given every partition a notice.
	announcedEpoch uint64
}

type transaction struct {
	began           time.Time
	bytes, maxBytes int
	// unsentBytes were produced since the brokers last had them all.
	unsentBytes int
	// topics has those that its records name, of which lastTopic is the latest. Each is false if a watermark came first, and nothing else.
	topics    map[string]bool
	lastTopic string
}

func (k *kafka) open(ctx context.Context, env destination.Environment, part destination.Part, transactionalID string) (*writer, error) {
	dial, connection, err := k.connection(env)
	if err != nil {
		return nil, err
	}
	w := &writer{kafka: k, topic: k.path, part: part, env: env, dial: dial, life: ctx, transactionalID: transactionalID, notice: encoding.NewNotice(part)}
	if part.Tables {
		w.topic = registerName(k.prefix, k.path)
	}
	w.connection, w.java = slices.Clip(append(connection, kgo.WithLogger(&w.retried))), javaPartitioner(w.topic)
	w.ctx, w.fail = context.WithCancelCause(ctx)
	w.rechecked = time.Now()
	part.Pace.Start(firstTransactionBytes, mostTransactionBytes)
	if err := w.withTimeout(w.start); err != nil {
		w.Close()
		return nil, err
	}
	return w, nil
}

// start gives each of its steps a deadline of its own.
func (w *writer) start() error {
	broker, err := w.findBroker()
	if err == nil {
		w.connection = slices.Clip(append(w.connection, kgo.SeedBrokers(broker)))
		w.deadline.Reset(w.timeout)
		// A topic that has had rows is not made again in silence.
		err = w.describeTopic(w.createTopic && w.part.Identity.Place == "")
	}
	if err == nil && w.part.Identity.Place == "" {
		err = w.checkSettings(&w.description)
	}
	if errors.Is(err, io.EOF) {
		return fmt.Errorf("%w: the broker hung up, as it does when TLS or SASL is missing or wrong", err)
	}
	if err != nil {
		return err
	}
	if w.fetcher, err = w.newFetcher(); err != nil {
		return err
	}
	w.deadline.Reset(w.timeout)
	w.records = newRecordMaker(encoding.New(w.encoding, w.part.Source), w.statedLimit())
	w.records.setTime(time.Now())
	w.records.source, w.records.store = strconv.AppendUint(nil, w.part.ID, 10), strconv.AppendUint(nil, w.env.StoreID, 10)
	w.sizeBatches()
	if err := w.startProducer(); err != nil {
		return err
	}
	w.deadline.Reset(w.timeout)
	if w.part.Tables {
		if err := newTableWriter(w).chooseProtocol(); err != nil {
			return err
		}
	}
	return w.identify()
}

func (w *writer) startProducer() (err error) {
	p := &producer{transactionalID: w.transactionalID, compressor: w.compressor, retried: &w.retried, ctx: w.ctx}
	w.client, err = kgo.NewClient(append(w.connection, kgo.WithHooks(p),
		kgo.MetadataMinAge(metadataAge), kgo.RequestTimeoutOverhead(transactionTimeout/3), kgo.MaxVersions(producerVersions()))...)
	if err != nil {
		return err
	}
	w.producer, p.client = p, w.client
	return p.start()
}

func (w *writer) Identity() destination.Identity { return w.identity }

// writesNotices is false for tables, whose watermarks are TiCDC's.
func (w *writer) writesNotices() bool { return w.watermarks && !w.part.Tables }

// withTimeout runs work, which must end with w.ctx. It fails the writer if the brokers finish nothing for too long.
func (w *writer) withTimeout(work func() error) error {
	w.deadline = time.AfterFunc(w.timeout, func() { w.fail(fmt.Errorf("%w within %s", errTimeout, w.timeout)) })
	defer w.deadline.Stop()
	if err := work(); err != nil {
		w.fail(err)
	}
	err := w.failure()
	switch {
	case w.transaction == nil:
	case errors.Is(err, errTimeout):
		w.part.Pace.TimedOut(w.transaction.bytes)
	case refusesSize(err):
		w.batches.TooLarge(min(w.transaction.unsentBytes, w.batchBytes))
	}
	return err
}

// failure returns why the writer can only be closed, or nil.
func (w *writer) failure() error {
	err := context.Cause(w.ctx)
	if err == nil {
		return nil
	}
	return fmt.Errorf("topic %s at %s: %w", w.path, strings.Join(w.brokers, ","), w.retried.explain(err, w.timeout))
}

func (w *writer) Begin(epoch uint64) {
	w.notice.Epoch, w.records.epoch = epoch, strconv.AppendUint(nil, epoch, 10)
	if w.encoding.Schemas && !w.part.Tables {
		_ = w.withTimeout(w.checkNames) // The writer keeps its failure for the next call.
	}
}

func (w *writer) Write(changes iter.Seq[change.Change]) error {
	return w.withTimeout(func() error {
		w.records.setTime(time.Now())
		var c change.Change
		for c = range changes {
			if err := w.refuseIfLarge(&c, destination.Offer(&c, w.write, isTooLarge)); err != nil {
				return err
			}
		}
		return nil
	})
}

func (w *writer) write(c *change.Change) error {
	record, tombstone, err := w.records.ofChange(c)
	if err != nil {
		return w.refuse(c, err)
	}
	if tombstone == nil {
		return w.addWhole(record)
	}
	return w.addWhole(record, tombstone)
}

func (w *writer) refuseIfLarge(c *change.Change, err error) error {
	if isTooLarge(err) {
		return w.refuse(c, err)
	}
	return err
}

// refuse leaves no transaction open and no deadline running, since putting rows on record may take any time.
func (w *writer) refuse(c *change.Change, reason error) error {
	if err := w.commit(); err != nil {
		return err
	}
	w.deadline.Stop()
	err := w.part.Refuse(new(*c), reason)
	w.deadline.Reset(w.timeout)
	if err != nil || !w.writesNotices() {
		return err
	}
	// Later watermarks would otherwise say that the copy has this change.
	return w.addToAll(clearOp, w.notice.LeavingOut(c))
}

// add produces records in one transaction, and commits that if it is then full.
func (w *writer) add(records ...*kgo.Record) error {
	for _, record := range records {
		if err := w.produce(record); err != nil {
			return err
		}
	}
	if w.transaction.bytes < w.transaction.maxBytes {
		return nil
	}
	return w.commit()
}

// produce hashes a key as Java's producer does, unless the record names its partition. Partitions that were added
// later get no keys: a key that moved would leave its old rows where neither order nor compaction reaches them.
func (w *writer) produce(record *kgo.Record) error {
	if w.transaction == nil {
		if err := w.producer.fenceOwnEnds(); err != nil {
			return err
		}
		w.transaction = &transaction{began: time.Now(), maxBytes: w.part.Pace.Size(), topics: map[string]bool{}}
	}
	open, size := w.transaction, batchedBytes(record)
	if record.Topic = cmp.Or(record.Topic, w.topic); record.Topic != open.lastTopic {
		open.topics[record.Topic], open.lastTopic = open.topics[record.Topic] || readHeaders(record).op != watermarkOp, record.Topic
	}
	if record.Partition == byKey {
		record.Partition = int32(w.java.Partition(record, w.identity.Partitions))
	}
	open.bytes, open.unsentBytes = open.bytes+size, open.unsentBytes+size
	return w.producer.produce(record, size, w.batchBytes)
}

// announceEpoch comes before an epoch's first row or delete, or a reader would take the last epoch's watermark to hold
// while its copy is emptied or turned back. The notice clears a range that has no keys, which every reader can take.
func (w *writer) announceEpoch() error {
	if !w.writesNotices() || w.announcedEpoch == w.notice.Epoch {
		return nil
	}
	notice := w.notice
	notice.Clear = []encoding.Range{noKeys}
	return w.addToAll(clearOp, notice)
}

// addWatermark produces a notice to every partition, behind the rows that it covers.
func (w *writer) addWatermark() error {
	notice := w.notice
	notice.Watermark = w.watermark
	return w.addToAll(watermarkOp, notice)
}

func (w *writer) addToAll(op string, notice encoding.Notice) error {
	w.records.setTime(time.Now())
	w.announcedEpoch = notice.Epoch
	for partition := range int32(w.allPartitions) {
		record, err := w.records.ofNotice(op, notice, partition)
		if err == nil {
			err = w.add(record)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *writer) Flush(checkpoint destination.Checkpoint) error {
	return w.withTimeout(func() error {
		if err := w.recheck(); err != nil {
			return err
		}
		if w.writesNotices() && checkpoint.Watermark > w.watermark {
			w.watermark = checkpoint.Watermark
			if err := w.addWatermark(); err != nil {
				return err
			}
		}
		if err := w.commit(); err != nil {
			return err
		}
		w.batches.Settled()
		w.sizeBatches()
		return nil
	})
}

// commit confirms the owner between the last record and the commit. Whatever commits therefore
// lies before every record of a later owner, even of one with another transactional id.
func (w *writer) commit() error {
	open := w.transaction
	if open == nil {
		return context.Cause(w.ctx)
	}
	if err := w.send(); err != nil {
		return err
	}
	if err := w.confirmTopic(); err != nil {
		return err
	}
	if err := w.confirmEncodings(); err != nil {
		return err
	}
	if err := w.part.Confirm(w.ctx); err != nil {
		return err
	}
	// Likewise it lies before whatever the leading part reads for a purge in a later epoch.
	if err := w.part.CheckEpoch(w.notice.Epoch); err != nil {
		return err
	}
	w.transaction = nil
	if err := w.producer.end(w.producer.grace, true); err != nil {
		return err
	}
	for name := range open.topics {
		w.ours.Store(name, w.topics[name].topicID)
	}
	w.part.Pace.Succeeded(open.bytes, time.Since(open.began), w.timeout)
	w.deadline.Reset(w.timeout)
	return nil
}

func (w *writer) Close() {
	if w.fail(nil); w.fetcher != nil && w.fetcher.client != nil {
		w.fetcher.client.Close()
	}
	if w.producer != nil {
		w.producer.close()
	}
}
