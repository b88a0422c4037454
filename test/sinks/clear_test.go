package sinks

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/lab/writer"
	"github.com/fairfeed/fairfeed/test/kafkaserver"
)

// readersAreToldWhatToClear keeps a copy from each kind of sink while keys are removed, scanned again, divided anew and sought past.
func readersAreToldWhatToClear(t *testing.T, r *rig) {
	const params = "key-format=text&flush-interval=100ms"
	hook, files := startReceiver(r, direct), directory{r.fileDir}
	uris := map[string]string{"clear-hook": hook.uri("clear", params), "clear-files": files.uri("clear", params)}
	sources := map[string]func(name string) []delivery{"the webhook": hook.deliveries, "the files": files.deliveries}
	// stock has the readers that do not apply the rule themselves.
	stock := map[string]func() table{}
	if have(t, "kcat", kafkaserver.Program) {
		kafka := startKafka(r, direct)
		sources["Kafka"], uris["clear-kafka"] = kafka.deliveries, kafka.uri("clear", params)
		uris["clear-debezium"] = kafka.uri("clear-debezium", params+"&protocol=debezium")
		stock["a compacted topic"] = func() table { return kafka.compacted("clear") }
		stock["a reader of Debezium's envelopes"] = func() table { return kafka.upserted("clear-debezium") }
	}
	if have(t, "duckdb") {
		uris["clear-parquet"] = files.uri("clear-parquet", params+"&value-format=text&format=parquet")
		stock["the DuckDB query"] = func() table { return files.query("clear-parquet") }
	}
	names := slices.Collect(maps.Keys(uris))
	each := func(verb string, flags ...string) {
		for _, name := range names {
			r.run(append([]string{"subscription", verb, name}, flags...)...)
		}
	}
	want := table{}
	expect := func(step string) {
		t.Helper()
		r.awaitDelivery(names...)
		for name, deliveries := range sources {
			expectInAnyOrder(t, "after "+step+", "+name, deliveries("clear"), want)
		}
		for name, read := range stock {
			if got := read(); !maps.Equal(got, want) {
				t.Errorf("after %s, %s gives %v, want %v", step, name, got, want)
			}
		}
	}
	for name, uri := range uris {
		r.run("subscription", "create", name, "--prefix", "clear/", "--sink", uri)
	}
	expect("an empty snapshot")

	for _, key := range []string{"clear/a1", "clear/a2", "clear/a3", "clear/a4", "clear/aé", "clear/b1"} {
		r.put(key, "1")
		want[key] = "1"
	}
	expect("some puts")

	each("change", "--rescan-prefix", "clear/a", "--force")
	expect("a rescan")

	each("change", "--remove-prefix", "clear/b", "--force")
	delete(want, "clear/b1")
	expect("a removal")

	each("change", "--parts", "2", "--force")
	for key := range want {
		r.put(key, "2")
		want[key] = "2"
	}
	expect("a change of parts")

	each("pause")
	for _, name := range names {
		r.awaitStopped(name)
	}
	must(writer.Delete(t.Context(), r.pd, []byte("clear/a1")))
	delete(want, "clear/a1")
	each("seek", "--to", "now", "--snapshot=rolling", "--force")
	each("resume")
	expect("a seek past a delete")

	each("change", "--parts", "1", "--force")
	r.put("clear/a2", "3")
	want["clear/a2"] = "3"
	expect("a return to one part")
}

func lateRequestDoesNoHarm(t *testing.T, r *rig) {
	hook := startReceiver(r, direct)
	const key = "late/4" // It is in part 1 of 2.
	r.createOnceUp("late", "--prefix", "late/", "--sink", hook.uri("late", "key-format=text&timeout=1s"), "--parts", "2")
	r.awaitDelivery("late")

	held := hook.delay(key)
	r.put(key, "old")
	deliverRow := held()
	r.run("subscription", "change", "late", "--parts", "1", "--force")
	r.put(key, "new")
	r.awaitDelivery("late")

	held = hook.delay(`"clear"`)
	r.run("subscription", "change", "late", "--rescan-prefix", "late/", "--force")
	deliverClear := held()
	r.awaitDelivery("late")

	deliverRow()
	deliverClear()
	expectInAnyOrder(t, "the webhook", hook.deliveries("late"), table{key: "new"})
}

// A seek divides the keys anew once the store has grown, and a key's new part may have had fewer owners than its old one.
func TestMarkersAreOrderedAcrossASeekThatDividesAnew(t *testing.T) {
	t.Parallel()
	r := startRig(t, "testdata/sink-source.yaml", []string{
		"pullers.flags=[]", "writes=[]", "subscriptions=[]", "store.shards=3", "store.data=[{range: [0, 3], rows_per_shard: 400, value_bytes: [[10, 1]]}]",
		"timeline=[{at_s: 8, do: split, range: [0, 3], shards: 3, parts: 200, over_s: 1}]",
	})
	r.run("subscription", "create", "grown", "--prefix", "k", "--parts", "4", "--snapshot=no")
	for range 4 {
		r.run("consume", "grown", "--part", "1", "--ack", "--take-over", "--until", "now")
	}
	files := directory{r.fileDir}
	r.run("subscription", "update", "grown", "--sink", files.uri("grown", "key-format=text&flush-interval=100ms"))
	putAll := func(value string) {
		for i := range 8 {
			r.put(fmt.Sprint("k0.001/c", i), value)
		}
		r.awaitDelivery("grown")
	}
	putAll("old")
	r.awaitStatus("have more shards", func(sub *fairfeedv1.Subscription) bool { return sub.Shards.GetTotal() > 170 }, "grown")
	r.run("subscription", "seek", "grown", "--to", "now", "--snapshot", "--force")
	putAll("new")
	deliveries := files.deliveries("grown")
	want := follow(deliveries)
	for i := range 8 {
		want[fmt.Sprint("k0.001/c", i)] = "new"
	}
	expectInAnyOrder(t, "the files", deliveries, want)
}
