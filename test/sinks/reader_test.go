package sinks

import (
	"bufio"
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
)

// table is a reader's copy.
type table map[string]string

// delivery is what reaches a reader in one piece: a request, a Kafka record, or a marker with its files.
type delivery struct {
	notice
	rows []record
}

type version struct{ epoch, ts uint64 }

func (v version) below(other version) bool {
	return cmp.Or(cmp.Compare(v.epoch, other.epoch), cmp.Compare(v.ts, other.ts)) < 0
}

// follow applies the readers' rule of docs/sinks.md, as a program that handles one delivery at a time would.
func follow(deliveries []delivery) table {
	rows, versions, sources := table{}, map[string]version{}, map[string]string{}
	var clears []notice
	for _, d := range deliveries {
		if len(d.Clear)+len(d.ClearOwn) > 0 {
			clears = append(clears, d.notice)
			maps.DeleteFunc(rows, func(key, _ string) bool { return d.voids(key, versions[key], sources[key]) })
		}
		for _, r := range d.rows {
			key, v := string(r.key), version{d.Epoch, r.commitTS}
			if v.below(versions[key]) || slices.ContainsFunc(clears, func(n notice) bool { return n.voids(key, v, d.Subscription) }) {
				continue
			}
			rows[key], versions[key], sources[key] = string(r.value), v, d.Subscription
			if r.op == "delete" {
				delete(rows, key)
			}
		}
	}
	return rows
}

func (n notice) voids(key string, v version, subscription string) bool {
	ranges := n.Clear
	if subscription == n.Subscription {
		ranges = slices.Concat(n.Clear, n.ClearOwn)
	}
	return slices.ContainsFunc(ranges, func(r clearedRange) bool {
		inRange := key >= string(r.Start) && (len(r.End) == 0 || key < string(r.End))
		inPart := !r.Hashed || int(crc32.ChecksumIEEE([]byte(key))%uint32(n.Parts)) == n.Part
		return inRange && inPart && v.below(version{n.Epoch, r.BeforeTS})
	})
}

// expectInAnyOrder follows the deliveries as they came, and then shuffled, with some repeated at any later time.
func expectInAnyOrder(t testing.TB, what string, deliveries []delivery, want table) {
	t.Helper()
	random, order := rand.New(rand.NewPCG(1, 2)), deliveries
	for shuffle := range 200 {
		if got := follow(order); !maps.Equal(got, want) {
			t.Errorf("%s gives %v in shuffle %d, want %v", what, got, shuffle, want)
			return
		}
		order = nil
		for _, d := range deliveries {
			order = append(order, slices.Repeat([]delivery{d}, 1+random.IntN(2))...)
		}
		random.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
	}
}

func (rc *receiver) deliveries(name string) (all []delivery) {
	for _, request := range rc.received(name) {
		var b batch
		check(json.Unmarshal(request.body, &b))
		d := delivery{notice: b.notice}
		for _, c := range b.Payload {
			d.rows = append(d.rows, c.record())
		}
		all = append(all, d)
	}
	return all
}

// deliveries reads a topic in the raw encoding.
func (b *brokers) deliveries(topic string) (all []delivery) {
	for partition := range partitions {
		b.consume(topic, partition, func(m message) {
			number := func(header string) uint64 { return must(strconv.ParseUint(m.headers[header], 10, 64)) }
			d := delivery{notice: notice{Epoch: number("epoch")}}
			if op := m.headers["op"]; op == "clear" || op == "watermark" {
				check(json.Unmarshal(m.value, &d.notice))
			} else {
				d.rows = []record{{op: op, key: m.key, value: m.value, commitTS: number("commit_ts")}}
			}
			all = append(all, d)
		})
	}
	return all
}

// compacted returns each key's last record, as compaction leaves it. It knows nothing of epochs or clears.
func (b *brokers) compacted(topic string) table {
	rows := table{}
	for partition := range partitions {
		b.consume(topic, partition, func(m message) {
			rows[string(m.key)] = string(m.value)
			if m.value == nil || bytes.HasPrefix(m.key, []byte("fairfeed/")) {
				delete(rows, string(m.key))
			}
		})
	}
	return rows
}

// upserted reads envelopes as Flink does, which skips tombstones, and fails on any other op and on a missing before.
func (b *brokers) upserted(topic string) table { return b.upsertInto(table{}, topic) }

func (b *brokers) upsertInto(rows table, topic string) table {
	for partition := range partitions {
		b.consume(topic, partition, func(m message) {
			if m.value == nil {
				return
			}
			switch c := parseChange(m.value); {
			case c.Op == "r" || c.Op == "c" || c.Op == "u" && c.Before != nil:
				rows[c.After.Key] = string(c.After.Value)
			case c.Op == "d":
				delete(rows, c.Before.Key)
			default:
				panic(fmt.Sprintf("Flink would fail on %s", m.value))
			}
		})
	}
	return rows
}

// deliveries reads files in NDJSON.
func (d directory) deliveries(name string) (all []delivery) {
	dir := filepath.Join(d.path, "files", name)
	for _, part := range must(filepath.Glob(filepath.Join(dir, "part-*"))) {
		for _, m := range readMarkers(part) {
			next := delivery{notice: m.notice}
			for _, file := range m.Files {
				for line := range bytes.Lines(must(os.ReadFile(filepath.Join(dir, file.Path)))) {
					next.rows = append(next.rows, parseChange(line).record())
				}
			}
			all = append(all, next)
		}
	}
	return all
}

// query runs the manual's DuckDB query on files in Parquet.
func (d directory) query(name string) table {
	rows := table{}
	place := fmt.Sprintf("SET VARIABLE place = '%s'", filepath.Join(d.path, "files", name))
	duckdb := exec.Command("duckdb", "-bail", "-list", "-noheader", "-c", place, "-c", ".read ../../examples/duckdb/rows.sql", "-c", "FROM rows")
	readOutput(duckdb, func(out *bufio.Reader) {
		for line, err := out.ReadString('\n'); err == nil; line, err = out.ReadString('\n') {
			key, value, _ := strings.Cut(strings.TrimSpace(line), "|")
			rows[key] = value
		}
	})
	return rows
}
