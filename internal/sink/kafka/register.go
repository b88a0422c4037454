package kafka

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"github.com/twmb/franz-go/pkg/kgo"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

const (
	registerPrefix = "fairfeed-tables."
	registerFormat = 1
	registerOp     = "register"
	topicKeyPrefix = "topic/"
	tableKeyPrefix = "table/"
	maxTopicBytes  = 249
)

var illegalInTopic = regexp.MustCompile(`[^A-Za-z0-9._-]`)

// register says which topics may hold rows of which ids, so that a purge reads no others. It lies in a compacted
// topic beside them, and so outlives subscriptions and catalogs as their rows do. Only the leading part writes it:
// an entry before the first of its rows, and its removal after the last of their deletes.
type register struct {
	topics map[string]topicEntry
	// tables is by physical id. tablesIn counts them by topic.
	tables   map[int64]tableEntry
	tablesIn map[string]int

	// strangers has, by name, the ids that other subscriptions have left, and that this one does not follow.
	strangers map[tableName][]int64
	// vacated has the timestamp at which each topic last lost a table, until a watermark has passed that.
	vacated map[string]uint64
}

type topicEntry struct {
	Format int    `json:"format"`
	ID     string `json:"id"`
	Shape  string `json:"shape"`
	// Partitions is the number by which keys are hashed. It stays the same when the topic gains more.
	Partitions int `json:"partitions"`
}

type tableName struct {
	Database string `json:"database"`
	Table    string `json:"table"`
}

type tableEntry struct {
	Format int `json:"format"`
	tableName
	Address        string `json:"address"`
	Subscription   string `json:"subscription"`
	SubscriptionID uint64 `json:"subscription_id,string"`
	Topic          string `json:"topic"`
	// From has, for each partition, an offset below which it has no row that is not deleted. One that is absent is 0.
	From []int64 `json:"from,omitempty"`
}

func fillTopic(path, database, table string) string {
	return strings.ReplaceAll(strings.ReplaceAll(path, "{schema}", database), "{table}", table)
}

// topicOf names a table's topic as TiCDC does. Tables that get the same name share it.
func topicOf(path string, table *fairfeedv1.Table) string {
	name := fillTopic(path, illegalInTopic.ReplaceAllString(table.Database, "_"), illegalInTopic.ReplaceAllString(table.Name, "_"))
	if name == "." || name == ".." {
		return strings.Repeat("_", len(name))
	}
	return name[:min(len(name), maxTopicBytes)]
}

// registerName has none of the path's text, so that no reader's pattern of topics takes it in.
func registerName(path string) string {
	return fmt.Sprintf("%s%.8x", registerPrefix, sha256.Sum256([]byte(path)))
}

func (w *tableWriter) readRegister() (failure error) {
	r, err := w.openReader(&w.description)
	if err != nil {
		return err
	}
	defer r.close()
	w.register = register{
		topics: map[string]topicEntry{}, tables: map[int64]tableEntry{}, tablesIn: map[string]int{},
		strangers: map[tableName][]int64{}, vacated: map[string]uint64{},
	}
	err = r.read(0, new(r.starts[0]), func(record *kgo.Record) {
		if !w.register.apply(string(record.Key), record.Value) && failure == nil {
			failure = destination.Permanentf("its register, topic %s, has a record of a later release or another program at offset %d", w.topic, record.Offset)
		}
	})
	for _, entry := range w.register.tables {
		w.register.tablesIn[entry.Topic]++
	}
	if err != nil {
		return err
	}
	return failure
}

func (r *register) apply(key string, value []byte) (understood bool) {
	if name, isTopic := strings.CutPrefix(key, topicKeyPrefix); isTopic {
		var entry topicEntry
		err := json.Unmarshal(value, &entry)
		r.topics[name] = entry
		return err == nil && entry.Format == registerFormat && entry.Partitions > 0
	}
	id, err := strconv.ParseInt(strings.TrimPrefix(key, tableKeyPrefix), 10, 64)
	if delete(r.tables, id); err != nil || value == nil {
		return err == nil
	}
	var entry tableEntry
	err = json.Unmarshal(value, &entry)
	r.tables[id] = entry
	return err == nil && entry.Format == registerFormat
}

func (w *tableWriter) enterTopic(topic *description) error {
	entry := topicEntry{Format: registerFormat, ID: topic.topicID.String(), Shape: w.protocol.Shape(), Partitions: topic.allPartitions}
	w.register.topics[topic.name] = entry
	return w.addEntry(topicKeyPrefix+topic.name, entry)
}

func (w *tableWriter) enterTable(id int64, t *table, from []int64) error {
	if _, known := w.register.tables[id]; !known {
		w.register.tablesIn[t.topic]++
	}
	entry := tableEntry{registerFormat, tableName{t.Database, t.Name}, t.address, w.part.Name, w.part.ID, t.topic, from}
	w.register.tables[id] = entry
	return w.addEntry(fmt.Sprint(tableKeyPrefix, id), entry)
}

func (w *tableWriter) removeTable(id int64) error {
	w.register.tablesIn[w.register.tables[id].Topic]--
	delete(w.register.tables, id)
	return w.addEntry(fmt.Sprint(tableKeyPrefix, id), nil)
}

func (w *tableWriter) addEntry(key string, entry any) (err error) {
	record := w.records.newRecord([]byte(key), nil, registerOp, 0)
	if record.Partition = 0; entry != nil {
		if record.Value, err = json.Marshal(entry); err != nil {
			return err
		}
	}
	return w.add(record)
}
