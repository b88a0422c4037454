package kafka

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"strconv"
	"strings"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/fairfeed/fairfeed/internal/sink/addressed"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
)

const (
	registerFormat = 2
	registerOp     = "register"

	// The keys are topic/NAME, table/STORE/ID and spread/STORE/NAMES. Format 1 has topic/NAME and table/ID.
	// Those of rowsKind are pages of ends, progress and the opener, or an earlier release's lists of the rows that tableEntry.Skipped stands for, which are not read.
	topicKind, tableKind, spreadKind, rowsKind = "topic", "table", "spread", "rows"
)

// register says which topics may hold rows of which ids, so that a purge reads no others. It lies in a compacted
// topic beside them, and so outlives subscriptions and catalogs as their rows do. Only the leading part writes entries:
// an entry before the first of its rows, and its removal after the last of their deletes.
// Every store whose sink has the same pattern of topics writes there too, and has the same ids for other tables.
type register struct {
	// store is the id of this sink's, in decimal.
	store  string
	topics map[string]topicEntry
	// tables has this store's, by physical id. tablesIn counts them by topic.
	tables   map[int64]tableEntry
	tablesIn map[string]int
	// flawed has the ids whose entries list a row that is stranded or left out.
	flawed  map[int64]bool
	spreads map[addressed.Name]spread
	// others has, by key, the entries of tables that are not known to be this store's.
	others map[string]tableEntry
	// notes has this store's pages of ends and its parts' progress by key, as they are stored.
	notes map[string][]byte
	// opener is the last subscription of this store to have opened the topics with no doubt of who its readers are.
	opener opener

	// vacated has the timestamp at which each topic last lost a table, until a watermark has passed that.
	vacated map[string]uint64
}

type opener struct {
	Format         int    `json:"format"`
	SubscriptionID uint64 `json:"subscription_id,string"`
}

func (r *register) openerKey() string { return rowsKind + "/" + r.store + "/opener" }

type topicEntry struct {
	Format int    `json:"format"`
	ID     string `json:"id"`
	// Store is the only one that may write there. It is empty in format 1.
	Store string `json:"store"`
	Shape string `json:"shape"`
	// Partitions is the number by which keys are hashed. It stays the same when the topic gains more.
	Partitions int `json:"partitions"`
	// PlainKeys says that its keys' schemas have no Decimal, as under format 1.
	PlainKeys bool `json:"plain_keys,omitempty"`
	// EventsBy is the id of the last subscription to write it for readers of events, or 0. It may then hold rows of any id that are gone.
	EventsBy uint64 `json:"events_by,omitempty,string"`
	// Skips lists what it goes without, if it is an archive's.
	Skips string `json:"skips,omitempty"`
	// Key is the schema of its latest keys, if they are in Avro.
	Key encoding.KeySchema `json:"key,omitzero"`
}

type tableEntry struct {
	Format int `json:"format"`
	addressed.Entry
	Topic string `json:"topic"`
	// From has, for each partition, an offset below which it has no row that is not deleted. One that is absent is 0.
	From []int64 `json:"from,omitempty"`
	// Replayed says that a stream has gone back to before the id's rows were deleted. Those lie below From, and their deletes may be lost.
	Replayed bool `json:"replayed,omitempty"`
	// Unseen says that readers may have rows of it from before TS, which the topic lacks. The first releases leave it nil.
	Unseen *bool `json:"inherited,omitempty"`
	// Skipped is set if an earlier release has passed over the deletes of some of those, so that no scan finds them.
	Skipped  *struct{}  `json:"unseen,omitempty"`
	Stranded []stranded `json:"stranded,omitempty"`
}

// lowerFrom takes the ends of the entry's topic. One that is below From has gone back, and the id's next rows will lie there.
func (e *tableEntry) lowerFrom(ends []int64) (lowered bool) {
	for partition, end := range ends[:min(len(ends), len(e.From))] {
		if end < e.From[partition] {
			e.From[partition], lowered = end, true
		}
	}
	return lowered
}

func newRegister(store string) register {
	return register{
		store: store, topics: map[string]topicEntry{}, tables: map[int64]tableEntry{}, tablesIn: map[string]int{}, spreads: map[addressed.Name]spread{},
		flawed: map[int64]bool{}, others: map[string]tableEntry{}, notes: map[string][]byte{}, vacated: map[string]uint64{},
	}
}

func (w *tableWriter) readRegister() (failure error) {
	r, err := w.openReader(&w.description)
	if err != nil {
		return err
	}
	defer r.close()
	if r.starts[0] > 0 {
		return destination.Permanentf("retention has dropped records from its register, topic %s, so the sink no longer knows which rows it has written. "+
			"Give it new topics, or delete that one and `update` the sink with the same URI, which leaves the rows of tables that are gone", w.topic)
	}
	w.register = newRegister(string(w.records.store))
	err = r.read(0, new(int64), func(record *kgo.Record) {
		if !w.register.apply(string(record.Key), record.Value) && failure == nil {
			failure = destination.Permanentf("its register, topic %s, has a record of a later release or another program at offset %d", w.topic, record.Offset)
		}
	})
	for id, entry := range w.register.tables {
		w.register.count(id, entry)
	}
	if err != nil {
		return err
	}
	return failure
}

func (r *register) apply(key string, value []byte) (understood bool) {
	if strings.HasPrefix(key, r.pagesPrefix()) || strings.HasPrefix(key, progressPrefix(r.store)) { // Most have been replaced, so none is parsed yet.
		r.notes[key] = bytes.Clone(value)
		return true
	}
	var head struct{ Format int }
	if value != nil && (json.Unmarshal(value, &head) != nil || head.Format < 1 || head.Format > registerFormat) {
		return false
	}
	kind, rest, _ := strings.Cut(key, "/")
	subject, own := strings.CutPrefix(rest, r.store+"/")
	switch {
	case key == r.openerKey():
		return json.Unmarshal(value, &r.opener) == nil
	case kind == topicKind:
		entry := topicEntry{PlainKeys: head.Format == 1}
		err := json.Unmarshal(value, &entry)
		r.topics[rest] = entry
		return err == nil && entry.Partitions > 0
	case kind == tableKind && own:
		id, err := strconv.ParseInt(subject, 10, 64)
		return err == nil && applyTo(r.tables, id, value)
	case kind == tableKind:
		return applyTo(r.others, key, value)
	case kind == spreadKind && own:
		var name addressed.Name
		return json.Unmarshal([]byte(subject), &name) == nil && applyTo(r.spreads, name, value)
	}
	return kind == spreadKind || kind == rowsKind
}

func applyTo[K comparable, V any](entries map[K]V, key K, value []byte) (understood bool) {
	if value == nil {
		delete(entries, key)
		return true
	}
	var entry V
	err := json.Unmarshal(value, &entry)
	entries[key] = entry
	return err == nil
}

// findUnmigrated returns this store's entries of format 1, which name no store. Those of this subscription are. So are those of one
// that the catalog knows, or that has had one of its tables under the same id and name in a topic of this store.
func (w *tableWriter) findUnmigrated() (_ map[int64]tableEntry, err error) {
	old, own, ownTopics := map[int64]tableEntry{}, map[uint64]bool{w.part.ID: true}, map[string]bool{}
	for key, entry := range w.register.others {
		if id, err := strconv.ParseInt(strings.TrimPrefix(key, tableKind+"/"), 10, 64); err == nil && w.register.tables[id].Topic == "" {
			old[id], ownTopics[entry.Topic] = entry, ownTopics[entry.Topic] || entry.SubscriptionID == w.part.ID
		}
	}
	for id, entry := range old {
		sameTable := w.tables.ByID[id] != nil && w.tables.ByID[id].FullName() == entry.Name
		switch _, asked := own[entry.SubscriptionID]; {
		case sameTable && (ownTopics[entry.Topic] || w.register.topics[entry.Topic].Store == w.register.store):
			own[entry.SubscriptionID] = true
		case !asked:
			if own[entry.SubscriptionID], err = w.part.Knows(w.ctx, entry.Subscription, entry.SubscriptionID); err != nil {
				return nil, err
			}
		}
	}
	maps.DeleteFunc(old, func(_ int64, entry tableEntry) bool { return !own[entry.SubscriptionID] })
	return old, nil
}

// migrate gives those the present format. It leaves the others to their own stores.
func (w *tableWriter) migrate() error {
	unmigrated, err := w.findUnmigrated()
	if err != nil {
		return err
	}
	for id, entry := range unmigrated {
		if topic := w.register.topics[entry.Topic]; topic.Format == 1 {
			w.putTopic(entry.Topic, topic)
		}
		key := fmt.Sprint(tableKind, "/", id)
		delete(w.register.others, key)
		w.putTable(id, entry)
		w.addEntry(key, nil)
	}
	return w.commit()
}

func (w *tableWriter) putTopic(name string, entry topicEntry) {
	if entry.Format, entry.Store = registerFormat, w.register.store; entry != w.register.topics[name] {
		w.register.topics[name] = entry
		w.addEntry(topicKind+"/"+name, entry)
	}
}

func (w *tableWriter) putTable(id int64, entry tableEntry) {
	if former, known := w.register.tables[id]; known {
		w.register.tablesIn[former.Topic]--
	}
	if topic := w.topics[entry.Topic]; topic != nil {
		topic.inUse = true
	}
	w.register.count(id, entry)
	entry.Format = registerFormat
	w.register.tables[id] = entry
	w.addEntry(w.register.keyOf(tableKind, id), entry)
}

func (r *register) count(id int64, entry tableEntry) {
	r.tablesIn[entry.Topic]++
	if delete(r.flawed, id); entry.LeftOut.Any() || len(entry.Stranded) > 0 {
		r.flawed[id] = true
	}
}

func (w *tableWriter) removeTable(id int64) {
	name := w.register.tables[id].Topic
	if w.register.tablesIn[name]--; w.register.tablesIn[name] == 0 && w.topics[name] != nil {
		w.topics[name].inUse = false
	}
	delete(w.register.tables, id)
	w.addEntry(w.register.keyOf(tableKind, id), nil)
}

func (w *tableWriter) putSpread(name addressed.Name, entry spread) {
	entry.Format = registerFormat
	w.register.spreads[name] = entry
	w.addEntry(w.register.keyOf(spreadKind, name), entry)
}

func (r *register) keyOf(kind string, subject any) string {
	text, _ := json.Marshal(subject) // It is a number or two names.
	return kind + "/" + r.store + "/" + string(text)
}

// addEntry fails the writer if it cannot, which the commit that follows reports.
func (w *tableWriter) addEntry(key string, entry any) {
	record := w.records.newRecord([]byte(key), nil, registerOp, 0)
	if record.Partition = 0; entry != nil {
		record.Value, _ = json.Marshal(entry) // It has only text, bytes and numbers.
	}
	if w.ctx.Err() == nil {
		if err := w.add(record); err != nil {
			w.fail(err)
		}
	}
}
