package sinks

import (
	"fmt"
	"maps"
	"testing"

	"github.com/fairfeed/fairfeed/lab/writer"
)

func TestAClearDeletesTheKeysThatReadersHadBeforeTheirTopic(t *testing.T) {
	r, kafka := startTopics(t)
	const params = "key-format=text&protocol=debezium"
	want := table{}
	for i := range 30 {
		key := fmt.Sprintf("moved/%c%d", 'a'+i%3, i)
		r.put(key, "1")
		want[key] = "1"
	}
	r.create("moved", kafka.uri("before", params), "--parts", "2")
	r.awaitDelivery("moved")
	r.fails("readers=events", "subscription", "update", "moved", "--sink", kafka.uri("after", params), "--changes-only")
	r.run("subscription", "update", "moved", "--sink", kafka.uri("after", params), "--snapshot")
	expect := func(step string) {
		t.Helper()
		r.awaitDelivery("moved")
		if got := kafka.upsertInto(kafka.upserted("before"), "after"); !maps.Equal(got, want) {
			t.Errorf("after %s the copy is %v, want %v", step, got, want)
		}
	}
	expect("the move")

	r.run("subscription", "change", "moved", "--remove-prefix", "moved/a", "--force")
	maps.DeleteFunc(want, func(key, _ string) bool { return key < "moved/b" })
	expect("a removal")

	r.run("subscription", "pause", "moved")
	r.awaitStopped("moved")
	for key := range want {
		if key < "moved/c" {
			must(writer.Delete(t.Context(), r.pd, []byte(key)))
			delete(want, key)
		}
	}
	r.run("subscription", "seek", "moved", "--to", "now", "--snapshot", "--force")
	r.run("subscription", "resume", "moved")
	expect("a seek past deletes")
}
