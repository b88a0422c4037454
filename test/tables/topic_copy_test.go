package tables

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kfake"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/test/kafkaserver"
)

// brokers is a cluster of Kafka. kcat reads it back, with librdkafka.
type brokers struct {
	addresses string
	// Only one of these is set.
	kafka *kafkaserver.Cluster
	fake  *kfake.Cluster
}

func startBrokers(t *testing.T) *brokers { return startBrokersWith(t, kafkaserver.Config{}) }

func startBrokersWith(t *testing.T, config kafkaserver.Config) *brokers {
	testtool.Find(t, "kcat")
	cluster := kafkaserver.StartFor(t, config)
	return &brokers{addresses: strings.Join(cluster.Addrs, ","), kafka: cluster}
}

// startFakeBrokers is for faults at a chosen request, which a real broker cannot be made to show.
func startFakeBrokers(t *testing.T) *brokers {
	testtool.Find(t, "kcat")
	cluster := kfake.MustCluster()
	t.Cleanup(cluster.Close)
	return &brokers{addresses: cluster.ListenAddrs()[0], fake: cluster}
}

func (b *brokers) uri(rest string) string { return "'kafka://" + b.addresses + "/" + rest + "'" }

func (b *brokers) deleteTopic(t *testing.T, topic string) {
	must(b.kafka.Admin.DeleteTopic(t.Context(), topic))
	await(t, "the broker has forgotten "+topic, func() bool { return !slices.Contains(b.topicsWith(t, topic), topic) })
}

func (b *brokers) kcat(t *testing.T, arguments ...string) *json.Decoder {
	if b.kafka != nil {
		for _, property := range b.kafka.Properties {
			arguments = append(arguments, "-X", property)
		}
	}
	kcat := exec.CommandContext(t.Context(), "kcat", append(arguments, "-qJ", "-m", "120", "-b", b.addresses)...)
	var log strings.Builder
	kcat.Stderr = &log
	output, err := kcat.Output()
	if err != nil {
		t.Fatalf("%s: %v: %s", kcat, err, &log)
	}
	return json.NewDecoder(bytes.NewReader(output))
}

func (b *brokers) topicsWith(t *testing.T, prefix string) (names []string) {
	var listing struct{ Topics []struct{ Topic string } }
	check(t, b.kcat(t, "-L").Decode(&listing))
	for _, topic := range listing.Topics {
		if strings.HasPrefix(topic.Topic, prefix) {
			names = append(names, topic.Topic)
		}
	}
	return names
}

type kafkaRecord struct {
	Topic, Key, Payload string
	Partition           int
}

// records returns all that is committed in the topics with a prefix, a partition at a time, which is the worst order that Kafka allows.
func (b *brokers) records(t *testing.T, prefix string) (all []kafkaRecord) {
	names := b.topicsWith(t, prefix)
	if b.kafka != nil && names != nil {
		check(t, b.kafka.AwaitMarkers(t.Context(), names...))
	}
	for _, topic := range names {
		partitions := map[int][]kafkaRecord{}
		for lines := b.kcat(t, "-Ce", "-t", topic, "-X", "fetch.wait.max.ms=5"); lines.More(); {
			var record kafkaRecord
			check(t, lines.Decode(&record))
			partitions[record.Partition] = append(partitions[record.Partition], record)
		}
		for _, partition := range slices.Sorted(maps.Keys(partitions)) {
			all = append(all, partitions[partition]...)
		}
	}
	return all
}

// awaitSink returns once a subscription's sink has acknowledged all its rows, and its changes up to ts.
func (l *lab) awaitSink(t *testing.T, name string, ts uint64) {
	t.Helper()
	await(t, name+" has delivered", func() bool {
		sub, err := l.api.DescribeSubscription(t.Context(), &fairfeedv1.DescribeSubscriptionRequest{Name: name})
		check(t, err)
		for _, part := range sub.Parts {
			if part.Sink.GetState() == fairfeedv1.SinkStatus_STOPPED {
				t.Fatalf("%s has stopped: %s", name, part.Sink.LastError)
			}
		}
		return sub.State == fairfeedv1.Subscription_RUNNING && sub.CheckpointTs >= ts
	})
}

type canalMessage struct {
	Database, Table, Type string
	PKNames               []string
	MySQLType             map[string]string
	Data                  []map[string]*string
}

// fromDebezium is for tables of integers and text. Its readers go by the record's key.
func fromDebezium(t *testing.T, record kafkaRecord) canalMessage {
	var value struct {
		Payload struct {
			Op     string
			After  map[string]json.RawMessage
			Source struct{ DB, Table string }
		}
	}
	check(t, json.Unmarshal([]byte(record.Payload), &value))
	cells := map[string]*string{}
	for name, raw := range value.Payload.After {
		if cell := jsonCell(raw); cell != null {
			cells[name] = &cell
		}
	}
	op := map[string]string{"c": "INSERT", "u": "UPDATE", "d": "DELETE"}[value.Payload.Op]
	return canalMessage{Database: value.Payload.Source.DB, Table: value.Payload.Source.Table, Type: op, Data: []map[string]*string{cells}}
}

// canalCopy applies records as a reader of canal-json does that knows nothing of fairfeed, and returns a line for each row.
// It demands that compaction, which goes by the records' keys, would leave the same rows.
func canalCopy(t *testing.T, records []kafkaRecord) []string {
	rows, compacted := map[string]string{}, map[string]string{}
	for _, record := range records {
		var m canalMessage
		check(t, json.Unmarshal([]byte(record.Payload), &m))
		if m.Type == "" {
			m = fromDebezium(t, record)
		}
		key, cells := record.Key, map[string]string{}
		for name, value := range m.Data[0] {
			if value != nil {
				sqlType, _, _ := strings.Cut(strings.ToUpper(m.MySQLType[name]), " ")
				cells[name] = canonical(sqlType, *value)
			}
		}
		if m.PKNames != nil {
			key = line(m.Database, m.Table)
			for _, name := range m.PKNames {
				key += line(name, cells[name])
			}
		}
		switch m.Type {
		case "INSERT", "UPDATE":
			rows[key] = rowLine(m.Table, cells)
			compacted[record.Topic+record.Key] = rows[key]
		case "DELETE":
			delete(rows, key)
			delete(compacted, record.Topic+record.Key)
		default:
			t.Errorf("a reader would fail on %s", record.Payload)
		}
	}
	lines := slices.Sorted(maps.Values(rows))
	compareLines(t, "the compacted topic", slices.Collect(maps.Values(compacted)), lines)
	return lines
}

func rowLine(table string, cells map[string]string) string { return fmt.Sprintf("%s %q", table, cells) }

// canalRows is like canalCopy, from MySQL's own tables.
func (s *session) canalRows() (lines []string) {
	for _, table := range s.query("SHOW FULL TABLES WHERE table_type = 'BASE TABLE'") {
		columns := s.query(`SELECT column_name, UPPER(data_type) FROM information_schema.columns
			WHERE table_schema = DATABASE() AND table_name = ? AND extra NOT LIKE '%VIRTUAL%'`, table[0])
		var selected []string
		for _, c := range columns {
			form := map[string]string{"FLOAT": "CAST(%s AS DOUBLE)"}[c[1]]
			if slices.Contains([]string{"BIT", "YEAR", "INT", "DECIMAL", "ENUM", "SET"}, c[1]) {
				form = map[bool]string{true: "%s + 0", false: "CAST(%s AS UNSIGNED)"}[c[1] != "SET"]
			}
			selected = append(selected, fmt.Sprintf(cmp.Or(form, "%s"), quote(c[0])))
		}
		for _, row := range s.query("SELECT " + strings.Join(selected, ", ") + " FROM " + quote(table[0])) {
			cells := map[string]string{}
			for i, c := range columns {
				switch {
				case row[i] == null:
				case strings.Contains(c[1], "BLOB") || strings.Contains(c[1], "BINARY"):
					cells[c[0]] = asLatin1(row[i])
				default:
					cells[c[0]] = canonical(c[1], row[i])
				}
			}
			lines = append(lines, rowLine(table[0], cells))
		}
	}
	return lines
}

func asLatin1(data string) string {
	characters := make([]rune, len(data))
	for i := range characters {
		characters[i] = rune(data[i])
	}
	return string(characters)
}

func compareLines(t *testing.T, what string, got, want []string) {
	t.Helper()
	surplus := map[string]int{}
	for _, line := range got {
		surplus[line]++
	}
	for _, line := range want {
		surplus[line]--
	}
	maps.DeleteFunc(surplus, func(_ string, n int) bool { return n == 0 })
	for _, line := range slices.Sorted(maps.Keys(surplus))[:min(len(surplus), 10)] {
		t.Errorf("%s has %+d of: %.2000s", what, surplus[line], line)
	}
}
