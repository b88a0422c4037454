package kafka

import (
	"fmt"
	"slices"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/ordered"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/pipeline/sorter"
	"github.com/fairfeed/fairfeed/internal/sink/addressed"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

const postponedBytes = 1 << 20

// tableWriter produces tables' rows, for readers who know only inserts, updates and deletes, and find a row by its
// schema.Address and its key's values. So whatever else takes rows away is written as their deletes.
type tableWriter struct {
	*writer
	register register
	// pages has the keys of this part's pages of ends.
	pages  []string
	tables addressed.Tables[*table, tableEntry]
	// round is the highest of what readers were told.
	round int
	// lost has the ids whose topics have gone with their rows.
	lost []int64
	// unscanned has the keys whose rows do not come, if the tables are those with which a stream began.
	unscanned keys.Set
	// mayLackRows says that the subscription is an earlier release's, and has not been told who its readers are.
	mayLackRows bool

	rows   rowMaker
	blocks *ordered.Blocks[block]
	// postponed holds the inserts of the store's transaction at hand until its end. That may yet delete
	// the same key's values from another row id, and a reader who got the delete second would lose the row.
	postponed         *sorter.Spool
	startTS, commitTS uint64
}

// table is one version of a table.
type table struct {
	*addressed.Table
	topic string
	// hashed has the places of the columns that partitioning names, unless the table lacks one.
	partitioning partitioning
	hashed       []int
	lacked       string

	// These are set at its first row, since most tables of a large subscription are quiet.
	encoder encoding.Table
	router  *router
}

func newTableWriter(of *writer) *tableWriter {
	w := &tableWriter{writer: of, rows: of.newRowMaker(of.records), postponed: sorter.NewSpool(postponedBytes, of.part.Disk)}
	w.blocks = ordered.New((*block).encode, w.emit)
	w.tables.Part, w.tables.Extend = w.part, w.newTable
	return w
}

func (w *tableWriter) newTable(described *addressed.Table) (*table, error) {
	// A name keeps the key with which its records began. The pullers work out what copies are owed by the first.
	if w.eventsOnly && w.dispatcherOf(described.Table).Kind != "" && w.register.spreads[described.FullName()].Address != described.Address {
		described = addressed.Describe(withTiCDCsKey(described.Table))
	}
	t := &table{Table: described, topic: w.topicOf(described.Table), partitioning: w.dispatcherOf(described.Table).partitioning}
	t.hashed, t.lacked = t.partitioning.places(t.Table.Table)
	if t.Wanders && w.part.Count > 1 {
		return nil, destination.Permanentf("the key of table %q.%q is not clustered, so the changes of one of its values would come from several parts, "+
			"out of order; change the subscription to one part, or remove that table from it", t.Database, t.Name)
	}
	return t, nil
}

func (w *tableWriter) topicOf(table *fairfeedv1.Table) string {
	name := w.dispatcherOf(table).topicOf(table)
	if _, taken := w.register.topics[secondName(name)]; taken {
		return secondName(name)
	}
	return name
}

// compile comes before a table's first row.
func (w *tableWriter) compile(t *table) error {
	encoder := w.protocolOf(w.register.topics[t.topic]).Table(t.Table.Table)
	key, err := w.registry.Register(w.ctx, w.env, t.topic, encoder)
	if err != nil {
		return err
	}
	w.deadline.Reset(w.timeout)
	switch entry, entered := w.register.topics[t.topic]; {
	case !entered || entry.Key == key || w.topics[t.topic] == nil || !w.isIntact(w.topics[t.topic]):
	case entry.Key.Digest == key.Digest:
		return destination.Permanentf("the keys in topic %s begin with the schema id %d, and the registry now has that schema as %d, so no reader could "+
			"take them all; put back the former registry, import its ids into this one, or give the sink new topics", t.topic, entry.Key.ID, key.ID)
	case w.part.Number == 0:
		entry.Key = key
		w.putTopic(t.topic, entry)
	}
	if t.encoder = encoder; w.register.spreads[t.FullName()].KeyMark != "" {
		marked := proto.CloneOf(t.Table.Table)
		marked.Name += w.register.spreads[t.FullName()].KeyMark
		t.encoder = markedKeys{encoder, w.protocolOf(w.register.topics[t.topic]).Table(marked)}
	}
	return nil
}

// markedKeys writes a table's rows with the keys of another name.
type markedKeys struct {
	encoding.Table
	keys encoding.Table
}

func (m markedKeys) AppendKey(dst, storeKey []byte, values []row.Value) []byte {
	return m.keys.AppendKey(dst, storeKey, values)
}

// protocolOf keeps a topic's keys as they are, since compaction and readers tell rows apart by their bytes.
func (w *tableWriter) protocolOf(topic topicEntry) encoding.Protocol {
	if topic.PlainKeys {
		return w.protocol.WithPlainKeys()
	}
	return w.protocol
}

func (w *tableWriter) setTime() { w.records.now = time.Now() }

// write sends all of a change, or refuses all of it.
func (w *tableWriter) write(c *change.Change) error {
	t, values, previous, err := w.decode(c)
	if err != nil {
		return err
	}
	if previous, err = w.asReadersHaveIt(t, c, previous, values); err != nil {
		return err
	}
	if reason := t.encoder.Check(values); reason != nil {
		return w.refuseRow(t, c, previous, values, reason)
	}
	if reason := t.encoder.CheckKey(previous); reason != nil {
		// The delete would take another row. The key that mends it must still come.
		if err := w.skip(c, reason); err != nil || c.Op == fairfeedv1.Change_DELETE {
			return err
		}
		previous = nil
	}
	switch {
	case c.Op == fairfeedv1.Change_DELETE:
		err = w.deleteAndInsert(t, c, previous, nil)
	case previous != nil:
		err = w.update(t, c, previous, values)
	case t.Wanders && c.Op != fairfeedv1.Change_SNAPSHOT:
		err = w.postpone(c)
	default:
		err = w.addWhole(w.rows.appendInsert(nil, t, c, values)...)
	}
	if isTooLarge(err) {
		return w.refuseRow(t, c, previous, values, err)
	}
	if err == nil {
		w.noteWritten(t, c, values)
	}
	return err
}

// update writes a delete and an insert if the key or a hashed column has changed, or if the two rows do not fit in one record.
func (w *tableWriter) update(t *table, c *change.Change, previous, values []row.Value) error {
	switch sameKey := w.rows.keepsKey(t, c, previous, values); {
	case sameKey && !w.rows.moves(t, previous, values):
		if err := w.addWhole(w.rows.appendUpdate(nil, t, c, previous, values)...); !isTooLarge(err) {
			return err
		}
	case !sameKey && t.Wanders:
		if err := w.tryOut(w.rows.appendInsert(nil, t, c, values)[0]); err != nil {
			return err
		}
		if err := w.deleteAndInsert(t, c, previous, nil); err != nil {
			return err
		}
		return w.postpone(c)
	}
	return w.deleteAndInsert(t, c, previous, values)
}

// tableOf returns a key's table, ready for its rows.
func (w *tableWriter) tableOf(key []byte) (*table, error) {
	t, err := w.tables.Of(key)
	if err != nil || t.router != nil {
		return t, err
	}
	if !w.isIntact(w.topics[t.topic]) {
		return nil, t.errLost()
	}
	if err = w.compile(t); err == nil {
		t.router = w.newRouter(t)
	}
	return t, err
}

// decode returns nil for a row that c lacks. The values last until the next call.
func (w *tableWriter) decode(c *change.Change) (t *table, values, previous []row.Value, err error) {
	if t, err = w.tableOf(c.Key); err == nil {
		values, previous, err = t.Decode(&w.rows.buffer, c)
	}
	return t, values, previous, err
}

func (w *tableWriter) postpone(c *change.Change) error {
	insert := *c
	insert.PreviousValue = nil
	if err := w.postponed.Add(&insert); err != nil {
		return fmt.Errorf("keeping a large transaction in --data-dir, within --disk-limit: %w", err)
	}
	return nil
}

func (w *tableWriter) insert(c *change.Change) error {
	t, values, _, err := w.decode(c)
	if err != nil {
		return err
	}
	if err := w.addWhole(w.rows.appendInsert(nil, t, c, values)...); isTooLarge(err) {
		return w.skip(c, err)
	} else if err != nil {
		return err
	}
	w.noteWritten(t, c, values) // Its transaction may have stranded a row since it was postponed.
	return nil
}

// deleteAndInsert inserts nothing if values is nil. The delete makes do with the key's and the hashed columns
// if its row is too large: readers may hold an earlier one that was not.
func (w *tableWriter) deleteAndInsert(t *table, c *change.Change, previous, values []row.Value) error {
	try := func(encoder encoding.Table, deleted []row.Value) error {
		records := w.rows.appendDelete(nil, t, encoder, c, deleted)
		if values != nil {
			records = w.rows.appendInsert(records, t, c, values)
		}
		return w.addWhole(records...)
	}
	if err := try(t.encoder, previous); !isTooLarge(err) {
		return err
	}
	bare := row.OnlyKey(t.Table.Table, previous)
	for _, place := range t.router.places {
		bare[place] = previous[place]
	}
	return try(w.protocolOf(w.register.topics[t.topic]).Table(t.withOptionalColumns()), bare)
}

func (t *table) withOptionalColumns() *fairfeedv1.Table {
	lenient := proto.CloneOf(t.Table.Table)
	for i, column := range lenient.Columns {
		column.Nullable = column.Nullable || !slices.Contains(t.KeyColumns, i)
	}
	return lenient
}

func (w *tableWriter) Flush(checkpoint destination.Checkpoint) error {
	err := w.withTimeout(func() error {
		w.setTime()
		if err := w.postponed.Drain(w.insert); err != nil || !w.watermarks || checkpoint.Watermark <= w.watermark {
			return err
		}
		w.watermark = checkpoint.Watermark
		return w.addWatermarks()
	})
	if err == nil {
		err = w.writer.Flush(checkpoint)
	}
	if err != nil {
		return err
	}
	return w.withTimeout(w.pageOut)
}

// addWatermarks includes the topics whose tables are gone, since a reader may hold their last rows back until one comes.
func (w *tableWriter) addWatermarks() error {
	key, value := w.protocol.Watermark(w.watermark, w.records.now.UnixMilli())
	leftOut := w.leftOutByTopic()
	for name, topic := range w.topics {
		if w.register.tablesIn[name] == 0 && w.register.vacated[name] == 0 {
			continue
		}
		if w.watermark > w.register.vacated[name] {
			delete(w.register.vacated, name)
		}
		for partition := range int32(topic.allPartitions) {
			record := w.rows.address(w.records.newRecord(key, value, watermarkOp, w.watermark), nil, name, partition)
			if leftOut[name] != nil {
				record.Headers = append(slices.Clip(record.Headers), kgo.RecordHeader{Key: leftOutHeader, Value: leftOut[name]})
			}
			if err := w.add(record); err != nil {
				return err
			}
		}
	}
	return nil
}

func (w *tableWriter) Close() {
	w.blocks.Abandon()
	w.postponed.Drop()
	w.writer.Close()
}
