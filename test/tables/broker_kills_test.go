package tables

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/test/kafkaserver"
)

// revision is a table's rows after one transaction, which had landed by a timestamp.
type revision struct {
	landedTS uint64
	rows     map[string]string
}

func TestTopicsEqualTheSourceAtEachWatermarkThroughKills(t *testing.T) {
	t.Parallel()
	testtool.Find(t, "mysqld")
	k := topics{
		brokers: startBrokersWith(t, kafkaserver.Config{Brokers: 3}),
		front:   startLab(t, "--set", "pullers.flags=[--sinks, none]").addFront(t),
	}
	host, s := k.startSinks(t, t.TempDir()), k.createDatabase(t, "shop")
	s.run("CREATE TABLE a (id INT PRIMARY KEY, n INT)")
	puller, registry := k.serve(t, "none", t.TempDir()), kafkaserver.StartRegistry(t, "")
	protocols := map[string]string{
		"canal-json": "canal-json", "debezium": "debezium", "avro": "avro&schema-registry=" + registry.URL, "by-column": "canal-json&partition=columns&columns=n&readers=partitions",
	}
	for name, protocol := range protocols {
		k.create(s, name, "a?watermarks=true&protocol="+protocol)
	}
	delivered := func() {
		for protocol := range protocols {
			k.awaitSink(t, protocol, must(k.store.GetTimestamp(t.Context())))
		}
	}
	stop := writeRevisions(s)
	defer stop()
	for broker := range k.kafka.Addrs {
		delivered()
		t.Log("killing broker", broker)
		k.kafka.Kill(broker)
		if broker != 1 {
			t.Log("and the sinks' process")
			host.Kill()
			host = k.startSinks(t, t.TempDir())
		}
		if broker != 0 {
			t.Log("and a puller")
			puller.Kill()
			puller = k.serve(t, "none", t.TempDir())
		}
		delivered()
		check(t, k.kafka.Restart(t.Context(), broker))
		check(t, k.kafka.AwaitReplicas(t.Context()))
	}
	revisions := stop()
	delivered()
	for protocol := range protocols {
		compareAtWatermarks(t, protocol, registry, k.partitions(t, protocol+".a"), revisions)
	}
}

// writeRevisions commits transactions of several rows, one at a time, until stop is called.
func writeRevisions(s *session) (stop func() []revision) {
	revisions, random := []revision{{landedTS: s.landed(), rows: map[string]string{}}}, rand.New(rand.NewPCG(*seed, 3))
	var stopped atomic.Bool
	var writing sync.WaitGroup
	writing.Go(func() {
		for ; !stopped.Load(); time.Sleep(20 * time.Millisecond) {
			rows, statements := maps.Clone(revisions[len(revisions)-1].rows), "BEGIN;"
			for range 4 {
				id, n := strconv.Itoa(random.IntN(30)), strconv.Itoa(len(revisions))
				if rows[id] = n; random.IntN(4) > 0 {
					statements += fmt.Sprintf("REPLACE a VALUES (%s, %s);", id, n)
					continue
				}
				delete(rows, id)
				statements += fmt.Sprintf("DELETE FROM a WHERE id = %s;", id)
			}
			s.run(statements + "COMMIT")
			revisions = append(revisions, revision{s.landed(), rows})
		}
	})
	return func() []revision {
		stopped.Store(true)
		writing.Wait()
		return revisions
	}
}

// partitions returns what a topic has committed so far.
func (b *brokers) partitions(t *testing.T, topic string) map[int32][]*kgo.Record {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	ends := must(b.kafka.Admin.ListEndOffsets(ctx, topic))
	check(t, ends.Error())
	reader := must(b.kafka.Client(kgo.ConsumeTopics(topic), kgo.FetchIsolationLevel(kgo.ReadCommitted()), kgo.KeepControlRecords()))
	defer reader.Close()
	all := map[int32][]*kgo.Record{}
	maps.DeleteFunc(ends[topic], func(_ int32, end kadm.ListedOffset) bool { return end.Offset == 0 })
	for left := ends[topic]; len(left) > 0; {
		fetches := reader.PollFetches(ctx)
		check(t, ctx.Err())
		for record := range fetches.RecordsAll() {
			if !record.Attrs.IsControl() {
				all[record.Partition] = append(all[record.Partition], record)
			}
			if record.Offset+1 >= left[record.Partition].Offset {
				delete(left, record.Partition)
			}
		}
	}
	return all
}

// topicChange has no value if it is a delete.
type topicChange struct {
	commitTS  uint64
	id, value string
}

// parseChange returns a change with no id for a watermark.
func parseChange(t *testing.T, registry *kafkaserver.Registry, record *kgo.Record) topicChange {
	headers := map[string]string{}
	for _, header := range record.Headers {
		headers[header.Key] = string(header.Value)
	}
	change := topicChange{commitTS: must(strconv.ParseUint(headers["commit_ts"], 10, 64))}
	if headers["op"] == "watermark" {
		return change
	}
	if record.Key[0] == 0 { // Avro
		if change.id = fmt.Sprint(must(registry.Decode(record.Key))["id"]); record.Value != nil {
			change.value = fmt.Sprint(must(registry.Decode(record.Value))["n"])
		}
		return change
	}
	var m struct {
		Type    string
		Data    []struct{ ID, N string }
		Payload struct{ Before, After *struct{ ID, N int } }
	}
	check(t, json.Unmarshal(record.Value, &m))
	switch row := cmp.Or(m.Payload.After, m.Payload.Before); {
	case m.Type == "DELETE":
		change.id = m.Data[0].ID
	case m.Type != "":
		change.id, change.value = m.Data[0].ID, m.Data[0].N
	case m.Payload.After == nil:
		change.id = strconv.Itoa(row.ID)
	default:
		change.id, change.value = strconv.Itoa(row.ID), strconv.Itoa(row.N)
	}
	return change
}

// compareAtWatermarks applies, for each watermark, the records before it that it covers.
func compareAtWatermarks(t *testing.T, what string, registry *kafkaserver.Registry, partitions map[int32][]*kgo.Record, revisions []revision) {
	copies, reached := map[uint64]map[string]string{}, map[uint64]int{}
	total, repeats := 0, 0
	for _, records := range partitions {
		var changes []topicChange
		var watermark uint64
		seen := map[topicChange]bool{}
		for _, record := range records {
			change := parseChange(t, registry, record)
			switch {
			case change.id != "" && change.commitTS <= watermark:
				t.Errorf("%s: %v came after the watermark %d", what, change, watermark)
			case change.id != "":
				if total++; seen[change] {
					repeats++
				}
				changes, seen[change] = append(changes, change), true
			case change.commitTS < watermark:
				t.Errorf("%s: the watermark went back from %d to %d", what, watermark, change.commitTS)
			case change.commitTS > watermark:
				watermark = change.commitTS
				if reached[watermark]++; copies[watermark] == nil {
					copies[watermark] = map[string]string{}
				}
				for id, value := range applyUpTo(changes, watermark) {
					if _, twice := copies[watermark][id]; twice {
						t.Errorf("%s: two partitions have the row %s at %d", what, id, watermark)
					}
					copies[watermark][id] = value
				}
			}
		}
	}
	for watermark, copied := range copies {
		// The watermark covers each revision that had landed, and perhaps the one that was landing.
		landing, _ := slices.BinarySearchFunc(revisions, watermark+1, func(v revision, ts uint64) int { return cmp.Compare(v.landedTS, ts) })
		possible := revisions[max(landing-1, 0):min(landing+1, len(revisions))]
		isCopied := func(v revision) bool { return maps.Equal(v.rows, copied) }
		if reached[watermark] == len(partitions) && !slices.ContainsFunc(possible, isCopied) {
			t.Fatalf("%s has %v at %d, and the source %v", what, copied, watermark, possible)
		}
	}
	last := slices.Max(slices.Collect(maps.Keys(copies)))
	if last < revisions[len(revisions)-1].landedTS || total < len(revisions) {
		t.Errorf("%s ends at %d, with %d changes of %d transactions", what, last, total, len(revisions))
	}
	t.Logf("%s: %d watermarks, %d changes, %d of them repeats", what, len(copies), total, repeats)
}

func applyUpTo(changes []topicChange, ts uint64) map[string]string {
	rows := map[string]string{}
	for _, change := range changes {
		if change.commitTS > ts {
			continue
		}
		if rows[change.id] = change.value; change.value == "" {
			delete(rows, change.id)
		}
	}
	return rows
}
