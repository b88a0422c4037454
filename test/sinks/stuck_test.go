package sinks

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/time/rate"

	"github.com/fairfeed/fairfeed/lab/workload"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

func refusedRowIsPassed(t *testing.T, r *rig) {
	hook := startReceiver(r, direct)
	const params, oddKey = "key-format=text&value-format=json", `refused\x22\x0a`
	received := func() (bodies string) {
		for _, request := range hook.received("refused") {
			bodies += string(request.body)
		}
		return bodies
	}
	r.put("refused\"\n", "a snapshot row")
	r.run("subscription", "create", "passing", "--prefix", "refused", "--sink", hook.uri("refused", params))
	r.awaitReason("passing", fairfeedv1.Subscription_FAILED, `key "`+oddKey+`"`)
	r.run("subscription", "pass", "passing", oddKey)
	r.awaitDelivery("passing")

	r.put("refused/1", "not JSON")
	r.put("refused/1", "1001")
	r.awaitReason("passing", fairfeedv1.Subscription_FAILED, "fairfeed subscription pass passing")
	r.run("subscription", "pass", "passing", "refused/1")
	r.awaitDelivery("passing")
	if out := r.run("subscription", "describe", "passing"); strings.Count(out, "Passed:") != 2 || !strings.Contains(received(), `"value":1001`) {
		t.Errorf("the passes are not on record, or the corrected row did not come:\n%s", out)
	}

	// A pass does not cover later changes.
	r.put("refused/1", "wrong again")
	r.put("refused/2", "1002")
	r.awaitReason("passing", fairfeedv1.Subscription_FAILED, `key "refused/1"`)
	r.fails("dead-letter place", "subscription", "update", "passing", "--sink", hook.uri("refused", params+"&dead-letter=file:../letters"))
	r.run("subscription", "update", "passing", "--sink", hook.uri("refused", params+"&dead-letter=file:letters"))
	r.awaitDelivery("passing")
	var stored []string
	for _, path := range must(filepath.Glob(filepath.Join(r.fileDir, "letters", "passing", "*.json"))) {
		var letter struct {
			Key, Value []byte
			Reason     string
		}
		check(json.Unmarshal(must(os.ReadFile(path)), &letter))
		stored = append(stored, string(letter.Key)+"="+string(letter.Value)+": "+letter.Reason)
	}
	if len(stored) != 1 || !strings.HasPrefix(stored[0], "refused/1=wrong again: its value is not JSON") || !strings.Contains(received(), `"value":1002`) {
		t.Errorf("the dead letters are %q, or the next row did not come", stored)
	}
}

func TestARowThatNoStreamCanCarryStopsTheSink(t *testing.T) {
	t.Parallel()
	r := startRig(t, "testdata/sink-source.yaml", []string{"pullers.flags=[]", "pullers.memory_gib=2", "writes=[]"})
	r.put("huge/row", strings.Repeat("x", 70_000_000))
	r.create("huge", "file:huge")
	r.awaitStatus("stop", anyPart(func(s *fairfeedv1.SinkStatus) bool {
		if s.State == fairfeedv1.SinkStatus_DELIVERING {
			t.Fatal("the sink is said to be delivering")
		}
		return s.State == fairfeedv1.SinkStatus_STOPPED
	}), "huge")
	r.awaitReason("huge", fairfeedv1.Subscription_FAILED, `key "huge/row"`)
}

// The transaction is larger than the memory and the disk in which changes wait for their watermark.
func TestAFileSinkGetsPastATransactionLargerThanItsDisk(t *testing.T) {
	t.Parallel()
	r := startRig(t, "testdata/sink-source.yaml", []string{
		"writes=[]", "subscriptions=[]", "store.shards=20", "store.data=[{range: [0, 20], rows_per_shard: 10, value_bytes: [[16384, 1]]}]",
		"timeline=[{at_s: 2, do: transaction, range: [0, 20], rows: 6000, open_s: 1, outcome: commit}]",
	})
	start := r.truth.Zero()
	r.addHost("--sinks=only", "--disk-limit", "32MiB", "--memory-limit", "128MiB")
	r.await("time 0", func() bool { return r.now() > start })
	files := directory{r.fileDir}
	r.run("subscription", "create", "large", "--range", "k..l", "--start", strconv.FormatUint(start, 10), "--sink", files.uri("large", quickFiles))
	r.awaitStatus("say that its disk was full", anyPart(func(s *fairfeedv1.SinkStatus) bool { return strings.Contains(s.LastError, "--disk-limit") }), "large")
	r.awaitDelivery("large")
	rows, keys := 0, map[string]bool{}
	for _, d := range files.deliveries("large") {
		for _, row := range d.rows {
			rows, keys[string(row.key)] = rows+1, true
		}
	}
	if rows != 6000 || len(keys) != rows {
		t.Errorf("the files have %d rows of %d keys, want each of 6000 once", rows, len(keys))
	}
}

// The bucket goes down every few seconds, for longer than a request is retried, and the transaction needs several of its spells.
func TestAFileSinkGetsPastATransactionThatOutlastsItsBucketsUptime(t *testing.T) {
	t.Parallel()
	if !have(t, "duckdb", "minio") {
		t.SkipNow()
	}
	const rows, upFor, period = 600, 3 * time.Second, 6 * time.Second
	r := startRig(t, "testdata/sink-source.yaml", []string{
		"pullers.flags=[]", "pullers.memory_gib=2", "writes=[]", "subscriptions=[]", "store.shards=20", "store.data=[{range: [0, 20], rows_per_shard: 10, value_bytes: [[1000, 1]]}]",
		fmt.Sprintf("timeline=[{at_s: 1, do: transaction, range: [0, 20], rows: %d, open_s: 0.1, outcome: commit}]", rows),
	})
	link, began := rate.NewLimiter(3*slowBytesPerSecond, packetBytes), time.Now()
	bucket := startMinIO(r, func(target string) string {
		return relay(r, target, link, func() (context.Context, context.CancelFunc) {
			return context.WithTimeout(r.Context(), upFor-time.Since(began)%period)
		})
	})
	start := r.truth.Zero()
	r.await("the transaction", func() bool { return r.now() > start && time.Since(workload.Time(start)) > 2*time.Second })
	r.await("create to find the bucket up", func() bool {
		_, err := r.try("subscription", "create", "spells", "--range", "k..l", "--start", strconv.FormatUint(start, 10), "--sink", bucket.uri("spells", quickFiles+"&file-size=32KiB"))
		return err == nil
	})
	r.awaitDelivery("spells")
	r.run("subscription", "pause", "spells")
	r.awaitStopped("spells")
	written := 0
	bucket.read("spells", func() func(record) { return func(record) { written++ } })
	if written != rows {
		t.Errorf("the files have %d rows, want %d", written, rows)
	}
}

// The debt is many times the puller's disk, so it may come in key order with one watermark at its end, while writes go on.
func TestAFileSinkPaysADebtLargerThanItsDisk(t *testing.T) {
	t.Parallel()
	r := startRig(t, "testdata/sink-source.yaml", []string{
		"pullers={count: 1, memory_gib: 0.25, disk_gib: 0.004}", "subscriptions=[]", "store.shards=20",
		"store.data=[{range: [0, 20], rows_per_shard: 200, value_bytes: [[8000, 1]]}]",
		"writes=[{id: w, range: [0, 20], changes_per_s: 400, zipf_s: 0, delete_share: 0}]",
	})
	start, files := r.truth.Zero(), directory{r.fileDir}
	r.await("a debt of 50 MB", func() bool { now := r.now(); return now > start && r.truth.Count(nil, nil, start, now) > 6250 })
	r.run("subscription", "create", "debt", "--range", "k..l", "--start", strconv.FormatUint(start, 10), "--sink", files.uri("debt", quickFiles))
	r.awaitDelivery("debt")
	sub := r.describe("debt")
	r.run("subscription", "pause", "debt")
	r.awaitStopped("debt")
	t.Log("the sink last said:", sub.Parts[0].Sink.LastError)
	rows := 0
	for _, d := range files.deliveries("debt") {
		for _, row := range d.rows {
			if row.commitTS <= sub.CheckpointTs {
				rows++
			}
		}
	}
	if want := r.truth.Count(nil, nil, start, sub.CheckpointTs); rows != int(want) {
		t.Errorf("the files have %d changes, and the store committed %d", rows, want)
	}
}
