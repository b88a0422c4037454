package tables

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kfake"
	"github.com/twmb/franz-go/pkg/kmsg"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

var largeRows = flag.Int("large-rows", 10_000_000, "in the table that BenchmarkVerify and BenchmarkKafka deliver")

// startLargeTable has one puller, and the table shop.orders with rows of 200 bytes.
func startLargeTable(b *testing.B, changesPerSecond int) *lab {
	return startLab(b, "--set=duration_s=3600", "--set=store.shards=101", "--set=tables=[{name: shop.orders, range: [1, 101]}]",
		fmt.Sprintf("--set=store.data=[{range: [0, 1], rows_per_shard: 0}, {range: [1, 101], rows_per_shard: %d, value_bytes: [[200, 1]]}]", *largeRows/100),
		fmt.Sprintf("--set=writes=[{id: load, range: [1, 101], changes_per_s: %d, zipf_s: 0, delete_share: 0.05}]", changesPerSecond),
		fmt.Sprintf("--set=pullers={count: 1, memory_gib: 2, disk_gib: 10, flags: [--sink-dir, %q]}", b.TempDir()))
}

func (l *lab) metric(name string) float64 {
	reply, err := http.Get("http://" + l.pullers[0] + "/metrics")
	must(0, err)
	defer reply.Body.Close()
	return must(strconv.ParseFloat(string(regexp.MustCompile(`(?m)^` + name + ` (\S+)$`).FindSubmatch(must(io.ReadAll(reply.Body)))[1]), 64))
}

func (l *lab) deliverLargeTable(b *testing.B, uri string, parts uint32) {
	spec := &fairfeedv1.SubscriptionSpec{Name: "shop", Tables: []string{"shop.*"}, Sink: uri, Parts: parts, Start: fairfeedv1.SubscriptionSpec_ROLLING}
	sub := must(l.api.CreateSubscription(b.Context(), &fairfeedv1.CreateSubscriptionRequest{Spec: spec}))
	for ; sub.State != fairfeedv1.Subscription_RUNNING; time.Sleep(200 * time.Millisecond) {
		sub = must(l.api.DescribeSubscription(b.Context(), &fairfeedv1.DescribeSubscriptionRequest{Name: "shop"}))
	}
}

// BenchmarkKafka counts all that the puller spends on a snapshot, from the store to brokers that discard it.
func BenchmarkKafka(b *testing.B) {
	cluster := kfake.MustCluster()
	defer cluster.Close()
	var register [16]byte // The sink writes that first, and reads it back.
	cluster.ControlKey(kmsg.Produce.Int16(), func(request kmsg.Request) (kmsg.Response, error, bool) {
		cluster.KeepControl()
		topic, response := request.(*kmsg.ProduceRequest).Topics[0], request.ResponseKind().(*kmsg.ProduceResponse)
		register, response.Topics = cmp.Or(register, topic.TopicID), []kmsg.ProduceResponseTopic{{Topic: topic.Topic, TopicID: topic.TopicID}}
		for _, partition := range topic.Partitions {
			response.Topics[0].Partitions = append(response.Topics[0].Partitions, kmsg.ProduceResponseTopicPartition{Partition: partition.Partition})
		}
		return response, nil, topic.TopicID != register
	})
	l := startLargeTable(b, 1000)
	before := l.metric("process_cpu_seconds_total")
	b.ResetTimer()
	l.deliverLargeTable(b, "kafka://"+cluster.ListenAddrs()[0]+"/{table}", 1)
	rows := l.metric("fairfeed_sink_changes_total")
	b.ReportMetric(rows/b.Elapsed().Seconds(), "rows/s")
	b.ReportMetric(rows/(l.metric("process_cpu_seconds_total")-before), "rows/CPU-s")
}

// BenchmarkVerify compares a copy while changes go on. In a replica it then plants a row, and has that found.
func BenchmarkVerify(b *testing.B) {
	for _, kind := range []string{mySQL, postgreSQL, "parquet", "ndjson"} {
		b.Run(kind, func(b *testing.B) {
			l, uri := startLargeTable(b, 200), "file:shop?format="+kind
			var target *database
			if kind == mySQL || kind == postgreSQL {
				target = startDatabase(b, kind)
				uri = target.uri(target.address, "")
			}
			l.deliverLargeTable(b, uri, 1)
			timed := func(unit, flags string, wants ...string) {
				began, before := time.Now(), l.metric("process_cpu_seconds_total")
				l.expect(b, "fairfeed subscription verify shop "+flags+" | tr -s ' '", wants...)
				b.ReportMetric(time.Since(began).Seconds(), unit+"-s")
				b.ReportMetric(l.metric("process_cpu_seconds_total")-before, unit+"-CPU-s")
			}
			if timed("equal", "", "equals the store"); target != nil {
				must(target.db.Exec("INSERT INTO shop.orders SELECT -7, customer, quantity, price, state, due, weight, note FROM shop.orders LIMIT 1"))
				timed("planted", "", "extra shop.orders id=-7\nAs of")
			}
			b.ReportMetric(l.metric("process_resident_memory_bytes")/(1<<20), "MiB")
		})
	}
}
