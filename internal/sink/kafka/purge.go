package kafka

import (
	"cmp"
	"math"
	"slices"

	"github.com/twmb/franz-go/pkg/kgo"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/pipeline/sorter"
	"github.com/fairfeed/fairfeed/internal/sink/addressed"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// purge deletes rows from one topic. A reader may need the whole row in its delete, and that would not fit in
// a tally. So a partition is read twice: for the offsets of the rows that are left, and then for those rows.
type purge struct {
	*tableWriter
	*bookmark
	*survey
	reader *reader
	// stops has the error for each physical id that must have had no record.
	stops map[int64]error
	// only, unless nil, picks among the rows of the cleared keys. aside is set if they are written again under another name.
	only  func(*kgo.Record) bool
	aside *aside
	// doomed sorts the offsets of the rows that a pass has found. Each is a commit timestamp there.
	doomed *sorter.Spool
}

// purge deletes the rows of some ids that are in the register, as far as b is for them. It describes their topics in any case.
// left has the topics that may have such rows anywhere, as an archive does under other names.
func (w *tableWriter) purge(ids []int64, left []string, b *bookmark, stops map[int64]error) error {
	var names []string
	starts := map[string][]int64{}
	for _, id := range ids {
		entry := w.register.tables[id]
		if names = append(names, entry.Topic); w.eventsOnly || w.tables.Spares(id) {
			continue
		}
		if entry.Replayed {
			left = append(left, entry.Topic)
		}
		from := make([]int64, w.register.topics[entry.Topic].Partitions)
		copy(from, entry.From)
		for partition, other := range starts[entry.Topic] {
			from[partition] = min(from[partition], other)
		}
		starts[entry.Topic] = from
	}
	for _, name := range left {
		if names = append(names, name); starts[name] == nil {
			starts[name] = []int64{}
		}
	}
	topics := w.topicsNamed(names)
	if err := w.lookFor(topics); err != nil {
		return err
	}
	for _, topic := range slices.DeleteFunc(topics, func(topic *description) bool { return starts[topic.name] == nil || !w.isIntact(topic) }) {
		if err := w.purgeTopic(topic, starts[topic.name], slices.Contains(left, topic.name), &purge{bookmark: b, stops: stops, only: w.suitingReaders()}); err != nil {
			return err
		}
	}
	return nil
}

// suitingReaders picks the records whose deletes an archive's readers of DDL messages can run. A kept row may have columns that their
// table has since lost or renamed, and then goes by the message alone. It is nil for other sinks.
func (w *tableWriter) suitingReaders() func(*kgo.Record) bool {
	if !w.ddl || !w.part.Skips.Any() {
		return nil
	}
	tables := map[addressed.Name]*fairfeedv1.Table{}
	return func(record *kgo.Record) bool {
		var name addressed.Name
		name.Database, name.Table = encoding.TableIn(record.Value)
		if _, known := tables[name]; !known {
			tables[name] = w.toldBefore(name, math.MaxUint64)
		}
		return !slices.ContainsFunc(encoding.ColumnsIn(record.Value), func(column string) bool {
			return !slices.ContainsFunc(tables[name].GetColumns(), func(c *fairfeedv1.Column) bool { return c.Name == column })
		})
	}
}

// purgeForgotten deletes the rows that the register has as deleted, once a seek owes every table. That is the remedy
// after Kafka has lost records, and those may have been deletes. No other part writes meanwhile, whose rows could have the same keys.
func (w *tableWriter) purgeForgotten(listed []int64) error {
	if w.eventsOnly || w.part.Skips.Any() || w.part.Generation == 1 || len(row.Ranges(listed).Subtract(w.part.Scope().Owed)) > 0 {
		return nil
	}
	var names []string
	for name, entry := range w.register.topics {
		if entry.Store == w.register.store && entry.Shape == w.protocol.Shape() && entry.Skips == "" && entry.EventsBy == 0 {
			names = append(names, name)
		}
	}
	topics := w.topicsNamed(names)
	if err := w.lookFor(topics); err != nil {
		return err
	}
	b := w.findBookmark(clearing{Cleared: keys.Share{Ranges: keys.Set{keys.Everything}}, BeforeTS: w.tables.TS + 1, Purpose: "forgotten"})
	for _, topic := range slices.DeleteFunc(topics, func(topic *description) bool { return !w.isIntact(topic) }) {
		p := &purge{bookmark: b}
		p.only = func(record *kgo.Record) bool {
			entry, partition := w.register.tables[addressed.IDOf(readHeaders(record).keyBytes)], int(p.Pass.Partition)
			return entry.Topic != topic.name || partition < len(entry.From) && record.Offset < entry.From[partition]
		}
		if err := w.purgeTopic(topic, nil, true, p); err != nil {
			return err
		}
	}
	w.forget(b)
	return nil
}

// purgeTopic reads each partition that may have rows from its offset in starts, which must still be there. With whole it reads all that is.
func (w *tableWriter) purgeTopic(topic *description, starts []int64, whole bool, p *purge) error {
	r, err := w.openReader(topic)
	if err != nil {
		return err
	}
	defer r.close()
	for partition, start := range r.starts {
		if r.starts[partition] = math.MaxInt64; partition < len(starts) {
			r.starts[partition] = starts[partition]
		}
		if r.starts[partition] < start {
			return destination.Permanentf("retention has dropped records from topic %s, so the sink cannot delete the rows that only those had, "+
				"and readers would keep them. Give the sink new topics with cleanup.policy=compact, and build their copies from those. "+
				"Or add readers=events to the URI if no reader keeps a copy", topic.name)
		}
		if whole {
			r.starts[partition] = start
		}
	}
	p.tableWriter, p.survey, p.reader, p.doomed = w, p.surveyOf(topic), r, sorter.NewSpool(w.tallyBytes/2, w.part.Disk)
	defer p.doomed.Drop()
	return p.finish(r, p)
}

func (p *purge) note(record *kgo.Record) {
	h := readHeaders(record)
	if !h.isChange() {
		return
	}
	covered := p.For.Cleared.Contains(h.keyBytes) && !p.isOfOtherStore(h) && (p.only == nil || p.only(record))
	if id, _, _ := row.SplitKey(h.keyBytes); covered {
		p.Met[id] = true
	}
	// A row that is not the purge's replaces one that is only if it has taken over the key's values, from another id or row id.
	p.Pass.note(record, covered && h.op != deleteOp)
}

func (p *purge) judge(histories map[string]history) error {
	for id, stop := range p.stops {
		if p.Met[id] {
			return stop
		}
	}
	for _, h := range histories {
		if !h.last.has(isRow) {
			continue
		}
		if full := p.doomed.Add(&change.Change{CommitTS: uint64(h.offset)}) != nil; full {
			if err := p.settle(); err != nil {
				return err
			}
		}
	}
	return nil
}

// settle leaves no transaction open, since the reading of this part and of others would wait for it.
func (p *purge) settle() error {
	var offsets []int64
	err := p.doomed.Drain(func(c *change.Change) (err error) {
		if offsets = append(offsets, int64(c.CommitTS)); len(offsets) == p.tallyBytes/16 {
			offsets, err = offsets[:0], p.deleteAt(offsets)
		}
		return err
	})
	if err == nil {
		err = p.deleteAt(offsets)
	}
	if err != nil {
		return err
	}
	return p.commit()
}

// deleteAt takes offsets that ascend, and fetches only where there are some.
func (p *purge) deleteAt(offsets []int64) (failure error) {
	partition := p.Pass.Partition
	for next := int64(0); len(offsets) > 0 && failure == nil; {
		next = max(next, offsets[0])
		p.setTime()
		err := p.reader.readUntil(partition, &next, offsets[0]+1, func(record *kgo.Record) {
			if _, doomed := slices.BinarySearch(offsets, record.Offset); doomed && failure == nil {
				failure = p.deleteRowOf(record, partition)
			}
		})
		passed, _ := slices.BinarySearch(offsets, next)
		offsets, failure = offsets[passed:], cmp.Or(failure, err)
	}
	return failure
}

// mayBeWithheld reports whether a row may have values that the subscription no longer sends, and that its delete must not repeat.
// Such rows go at once, except from the topics of an archive or of events, or if their deletes were lost.
func (p *purge) mayBeWithheld(storeKey []byte) bool {
	if p.aside != nil { // Readers need the values of a row that has no key.
		return p.part.Scope().Withholds
	}
	return p.part.Scope().Narrowed.Contains(string(storeKey)) || p.part.Skips.Any() || p.only != nil || p.register.topics[p.reader.topic.name].EventsBy != 0
}

// deleteRowOf gives the delete at least the row's own timestamp, or a reader who compares those would ignore it.
func (p *purge) deleteRowOf(last *kgo.Record, partition int32) error {
	h := readHeaders(last)
	if !p.For.Cleared.Contains(h.keyBytes) {
		return nil // An earlier try had more keys to clear.
	}
	ts := max(p.For.BeforeTS, 1) - 1
	written := last.Value
	if p.mayBeWithheld(h.keyBytes) {
		written = p.protocol.OnlyKey(last.Key, written)
	}
	value, ok := p.protocol.AppendDeleteOf(p.records.room(len(written)), written, max(ts, h.version.CommitTS), p.records.now.UnixMilli())
	if !ok {
		return p.errUnreadable(last, partition)
	}
	p.records.claim(value)
	record := p.rows.address(p.records.newRecord(last.Key, value, deleteOp, ts), h.keyBytes, p.reader.topic.name, partition)
	records, err := p.appendMoved(p.rows.withTombstones([]*kgo.Record{record}, 0), last, partition)
	if err == nil {
		err = p.addWhole(records...)
	}
	if isTooLarge(err) {
		return destination.Permanentf("topic %s refuses the delete of a row that it holds: %w; raise that limit", p.reader.topic.name, err)
	}
	return err
}

func (p *purge) errUnreadable(record *kgo.Record, partition int32) error {
	return destination.Permanentf("the row at offset %d of partition %d of topic %s cannot be read, and so not deleted; give the sink new topics",
		record.Offset, partition, p.reader.topic.name)
}
