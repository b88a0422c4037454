package tables

import (
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// upgradeCopy is one subscription, and its reader.
type upgradeCopy struct {
	name string
	// source is nil for raw keys.
	source *session
	// isNew says that no export has it.
	isNew, isSink, isVerifiable bool
	watermark                   func() uint64
	// rows has a rowLine for each row.
	rows func() []string
	// history, if set, returns all that the destination has ever got.
	history func() string
	// sum, if set, reads that of the accounts at one moment with the watermark.
	sum func() (sum, watermark uint64, _ error)
}

// subscribe gives the subscription a name that begins with its source's.
func (u *upgrade) subscribe(source *session, kind string, open opener) {
	name, rules := "raw_"+kind, "--prefix "+rawPrefix
	if source != nil {
		name, rules = source.database+"_"+kind, "--table '"+source.database+".*'"
	}
	if source == u.people {
		rules += " --table '!people.vault' --columns 'people.users: !ssn' --where 'people.users: n >= 0'"
		if u.ddls > 0 {
			rules = "--table people.users --table people.orders --table people.early --table people.late" +
				" --columns 'people.users: !tax_id' --where 'people.users: n >= 0'"
		}
	}
	flags, c := open(name)
	c.name, c.source, c.isNew, c.isSink = name, source, u.ddls > 0, flags != ""
	u.command(fmt.Sprint("subscription create --timeout 2m ", name, " ", rules, " ", flags))
	u.copies = append(u.copies, &c)
}

func sinkAt(uri string) string { return "--sink '" + uri + "' " }

func (u *upgrade) copyWithEarlierKinds() {
	kafka, bucket := startBrokers(u.t), startSeaweed(u.t)
	databases := []*database{startDatabase(u.t, mySQL), startDatabase(u.t, mariaDB), startDatabase(u.t, postgreSQL)}
	for _, source := range []*session{u.shop, u.people} {
		for _, d := range databases {
			u.subscribe(source, d.kind, u.inReplica(source, d))
		}
		u.subscribe(source, "canal", u.inTopics(kafka, "{table}", "--parts 2"))
		u.subscribe(source, "extended", u.inTopics(kafka, "all?enable-tidb-extension=true&tombstones=true", "--previous-values"))
		u.subscribe(source, "debezium", u.inTopics(kafka, "{table}?protocol=debezium", ""))
		u.subscribe(source, "lines", u.inFolder)
		u.subscribe(source, "parquet", u.inParquet)
		u.subscribe(source, "bucket", u.inBucket(bucket))
		u.subscribe(source, "webhook", u.inReceiver(true))
		u.subscribe(source, "ordered", u.inReceiver(false))
		u.subscribe(source, "go", u.inCommand("--server", strings.Join(u.pullers, ",")))
		u.subscribe(source, "gateway", u.inPlainConsumer(u.gateway.address))
		u.subscribe(source, "plain", u.inPlainConsumer(u.pullers...))
	}
	u.subscribe(nil, "postgres", u.inRawTable(databases[2]))
	u.subscribe(nil, "kafka", u.inRawTopic(kafka, "raw"))
	u.subscribe(nil, "debezium", u.inRawTopic(kafka, "debezium"))
	for _, c := range u.consumers {
		c.start()
	}
}

func (u *upgrade) copyWithNewKinds(spark *spark, search *searchServer, redis *redisServer) {
	for _, source := range []*session{u.shop, u.people} {
		u.subscribe(source, "iceberg", func(name string) (string, upgradeCopy) {
			l := spark.inFolder(u.t, filepath.Join(u.sinkDir, name))
			return sinkAt("file:" + name + "?format=iceberg&flush-interval=2s"), upgradeCopy{
				isVerifiable: true, watermark: func() uint64 { return l.watermark(name) }, rows: func() []string { return l.lines(source.database) },
			}
		})
		u.subscribe(source, "search", func(name string) (string, upgradeCopy) {
			return sinkAt("opensearch://" + search.address + "/" + name + "-{table}"), upgradeCopy{
				isVerifiable: true, watermark: func() uint64 { return search.watermark(name + "-{table}") },
				rows: func() []string { return search.lines(name + "-") },
			}
		})
		u.subscribe(source, "redis", func(name string) (string, upgradeCopy) {
			return sinkAt("redis://" + redis.address + "?set=" + name + ":{table}:{key}"), upgradeCopy{
				isVerifiable: true, watermark: func() uint64 { return redis.watermark(name) }, rows: func() []string { return redis.lines(name + ":") },
			}
		})
	}
}

type opener = func(name string) (flags string, _ upgradeCopy)

// inReplica has a URI that every release takes, so it is audited if it was created since the audit. verify would not see what that mends, and compare does.
func (u *upgrade) inReplica(source *session, d *database) opener {
	return func(name string) (string, upgradeCopy) {
		r := u.newReplica(source, d, name)
		c := upgradeCopy{isVerifiable: true, watermark: r.watermark, rows: r.lines}
		if source == u.shop {
			c.sum = func() (sum, watermark uint64, err error) {
				const query = `SELECT (SELECT coalesce(sum(n), 0) FROM shop.accounts), coalesce(max(watermark), 0)
					FROM fairfeed.replicas WHERE subscription = '%s'`
				err = d.db.QueryRow(fmt.Sprintf(query, name)).Scan(&sum, &watermark)
				return sum, watermark, err
			}
		}
		return sinkAt(strings.TrimSuffix(d.uri(d.address, ""), "&&audit=false")), c
	}
}

// acknowledged stands in for the watermark of a destination that shows none.
func (u *upgrade) acknowledged(name string) func() uint64 {
	return func() uint64 {
		if sub := u.status(name); sub.State == fairfeedv1.Subscription_RUNNING {
			return sub.CheckpointTs
		}
		return 0
	}
}

func (u *upgrade) status(name string) *fairfeedv1.Subscription {
	return must(u.api.DescribeSubscription(u.t.Context(), &fairfeedv1.DescribeSubscriptionRequest{Name: name}))
}

func (u *upgrade) inTopics(b *brokers, rest, flags string) opener {
	return func(name string) (string, upgradeCopy) {
		var records []kafkaRecord
		return "--sink " + b.uri(name+"."+rest) + " " + flags, upgradeCopy{
			watermark: u.acknowledged(name),
			rows: func() []string {
				records = b.records(u.t, name+".")
				return canalCopy(u.t, slices.DeleteFunc(slices.Clone(records), func(r kafkaRecord) bool {
					return r.Payload == "" || strings.Contains(r.Payload, "TIDB_WATERMARK")
				}))
			},
			history: func() string { return fmt.Sprint(records) },
		}
	}
}

const everySecond = "flush-interval=1s&idle-interval=1s"

func (f tableFolder) copy(t *testing.T) upgradeCopy {
	return upgradeCopy{
		watermark: f.watermark, rows: func() []string { return f.replay(t).lines("") },
		history: func() string {
			var all []byte
			check(t, filepath.WalkDir(string(f), func(path string, _ fs.DirEntry, _ error) error {
				data, _ := os.ReadFile(path) // It may be a folder, or have got its final name.
				all = append(all, data...)
				return nil
			}))
			return string(all)
		},
	}
}

func (u *upgrade) inFolder(name string) (string, upgradeCopy) {
	c := tableFolder(filepath.Join(u.sinkDir, name)).copy(u.t)
	c.isVerifiable = true
	return sinkAt("file:" + name + "?" + everySecond), c
}

func (u *upgrade) inParquet(name string) (string, upgradeCopy) {
	f := tableFolder(filepath.Join(u.sinkDir, name))
	return sinkAt("file:"+name+"?format=parquet&"+everySecond) + "--parts 2", upgradeCopy{
		isVerifiable: true, watermark: f.watermark,
		rows: func() (lines []string) {
			for _, table := range f.inDuckDB(u.t, "SELECT database, name FROM tables") {
				for _, cells := range f.inDuckDB(u.t, fmt.Sprintf("FROM table_rows('%s', '%s')", table["database"], table["name"])) {
					lines = append(lines, lineOf(table["name"], cells))
				}
			}
			return lines
		},
		history: func() string {
			const query = "SELECT DISTINCT COLUMNS('note|ssn|tax_id|code') FROM read_parquet('%s/**/*.parquet', union_by_name = true)"
			return fmt.Sprint(f.inDuckDB(u.t, fmt.Sprintf(query, f)))
		},
	}
}

// inBucket is read from a folder, to which each call for the watermark brings the objects that are new.
func (u *upgrade) inBucket(s *seaweed) opener {
	return func(name string) (string, upgradeCopy) {
		s3, dir := s.client(), u.t.TempDir()
		// The server makes its volumes at the first write, for longer than a sink's check waits.
		must(s3.PutObject(u.t.Context(), "lake", "first", strings.NewReader("."), 1, minio.PutObjectOptions{}))
		f := tableFolder(filepath.Join(dir, name))
		c := f.copy(u.t)
		download := func(markers bool) {
			for object := range s3.ListObjects(u.t.Context(), "lake", minio.ListObjectsOptions{Prefix: name + "/", Recursive: true}) {
				check(u.t, object.Err)
				if _, err := os.Stat(filepath.Join(dir, object.Key)); err != nil && strings.HasSuffix(object.Key, ".json") == markers {
					// A file that no marker lists may go meanwhile.
					_ = s3.FGetObject(u.t.Context(), "lake", object.Key, filepath.Join(dir, object.Key), minio.GetObjectOptions{})
				}
			}
		}
		c.isVerifiable, c.watermark = true, func() uint64 {
			download(true)
			download(false) // This listing has the files of every marker in the last.
			return f.watermark()
		}
		const uri = "s3://lake/%s?endpoint=http://%s&access-key=secret:%s&secret-access-key=secret:%s&%s"
		return sinkAt(fmt.Sprintf(uri, name, s.s3, s3User, s3Password, everySecond)), c
	}
}

func (u *upgrade) inReceiver(byVersion bool) opener {
	return func(name string) (string, upgradeCopy) {
		h, flags := newTableHook(u.t), "--parts 2"
		uri := h.url + "&receiver=" + name
		if h.byVersion = byVersion; byVersion {
			h.followReadersRule()
		} else {
			h.ignoreLateSequences()
			uri, flags = uri+"&transactions=true", ""
		}
		screen := h.screen
		h.screen = func(request *hookRequest) {
			mustHaveNoSecret(u.t, name, string(must(json.Marshal(request))))
			screen(request)
		}
		return sinkAt(uri) + flags, upgradeCopy{watermark: h.watermark, rows: func() []string {
			h.mu.Lock()
			defer h.mu.Unlock()
			return h.lines("")
		}}
	}
}

func rawLine(key, value string) string { return key + " = " + value }

func (u *upgrade) inRawTable(d *database) opener {
	return func(string) (string, upgradeCopy) {
		s := &session{u.t, must(d.db.Conn(u.t.Context())), ""}
		u.t.Cleanup(func() { _ = s.conn.Close() })
		return sinkAt("postgres://" + d.address + "/postgres?sslmode=disable&table=loose&create-table=true&key-format=text&value-format=text"), upgradeCopy{
			isVerifiable: true,
			watermark: func() (watermark uint64) {
				_ = d.db.QueryRow("SELECT watermark FROM loose_fairfeed").Scan(&watermark) // It may be null.
				return watermark
			},
			rows: func() (lines []string) {
				for _, row := range s.query("SELECT key, value FROM loose") {
					lines = append(lines, rawLine(row[0], row[1]))
				}
				return lines
			},
		}
	}
}

func (u *upgrade) inRawTopic(b *brokers, protocol string) opener {
	return func(name string) (string, upgradeCopy) {
		return "--sink " + b.uri(name+".all?key-format=text&value-format=text&protocol="+protocol), upgradeCopy{
			watermark: u.acknowledged(name),
			rows: func() (all []string) {
				partitions := map[int]map[string]string{}
				for _, record := range b.records(u.t, name+".") {
					isClear := strings.HasPrefix(record.Key, "fairfeed/clear/") // Each is of all the keys.
					if isClear || partitions[record.Partition] == nil {
						partitions[record.Partition] = map[string]string{}
					}
					var envelope struct{ After struct{ Key, Value string } }
					if protocol == "raw" {
						envelope.After.Key, envelope.After.Value = record.Key, record.Payload
					} else if record.Payload != "" {
						check(u.t, json.Unmarshal([]byte(record.Payload), &envelope))
					}
					if delete(partitions[record.Partition], record.Key); !isClear && envelope.After.Value != "" {
						partitions[record.Partition][record.Key] = rawLine(envelope.After.Key, envelope.After.Value)
					}
				}
				for _, lines := range partitions {
					all = slices.AppendSeq(all, maps.Values(lines))
				}
				return all
			},
		}
	}
}

var withheldCell = regexp.MustCompile(` "(ssn|tax_id)":"` + secret + `"`)

// sent returns the lines that a copy of a source must have at ts, while nothing is written.
func (u *upgrade) sent(source *session, ts uint64) (lines []string) {
	if source == nil {
		rows := must(u.store.GetSnapshot(ts).Iter([]byte(rawPrefix), []byte(rawPrefix+"~")))
		defer rows.Close()
		for ; rows.Valid(); check(u.t, rows.Next()) {
			lines = append(lines, rawLine(string(rows.Key()), string(rows.Value())))
		}
		return lines
	}
	for _, line := range source.lines() {
		if line = withheldCell.ReplaceAllString(line, ""); !strings.Contains(line, secret) && !strings.HasPrefix(line, "users_bak") {
			lines = append(lines, line)
		}
	}
	return lines
}

func mustHaveNoSecret(t *testing.T, name, got string) {
	if at := strings.Index(got, secret); at >= 0 {
		t.Errorf("%s has got withheld data: %q", name, got[max(0, at-300):min(len(got), at+100)])
	}
}

// compare judges each copy when it first shows a watermark that covers all that the source has committed.
func (u *upgrade) compare(step string) {
	ts := max(u.shop.landed(), must(u.store.GetTimestamp(u.t.Context())))
	want := map[*session][]string{nil: u.sent(nil, ts), u.shop: u.sent(u.shop, ts), u.people: u.sent(u.people, ts)}
	var judging sync.WaitGroup
	for _, c := range u.copies {
		judging.Go(func() { u.judge(c, fmt.Sprintf("after %s, %s", step, c.name), ts, want[c.source]) })
	}
	judging.Wait()
}

func (u *upgrade) judge(c *upgradeCopy, what string, ts uint64, want []string) {
	for deadline := time.Now().Add(patience); c.watermark() < ts; time.Sleep(200 * time.Millisecond) {
		if sub := u.status(c.name); time.Now().After(deadline) || sub.Parts[0].Sink.GetState() == fairfeedv1.SinkStatus_STOPPED {
			u.t.Errorf("%s has no watermark: %v, %s: %v", what, sub.State, sub.StateReason, sub.Parts[0].Sink)
			return
		}
	}
	if compareLines(u.t, what, c.rows(), want); c.history != nil {
		mustHaveNoSecret(u.t, c.name, c.history())
	}
	if mended := u.status(c.name).Parts[0].Sink.GetMendedRows(); mended > 0 {
		u.t.Errorf("%s has had %d rows mended by the audit", what, mended)
	}
}

func (c *upgradeCopy) checkSums(ctx context.Context, t *testing.T) {
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		// The tables do not exist at first.
		if sum, watermark, err := c.sum(); err == nil && watermark != 0 && sum != accounts*openingBalance {
			t.Errorf("under the watermark %d, the accounts in %s add up to %d", watermark, c.name, sum)
			return
		}
	}
}
