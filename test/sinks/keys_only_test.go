package sinks

import (
	"bytes"
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/test/kafkaserver"
)

func TestASinkSaysThatItHasNoValuesOrIsRefused(t *testing.T) {
	t.Parallel()
	r := startRig(t, "testdata/sink-source.yaml", []string{"pullers.flags=[]", "subscriptions=[]"})
	hook := startReceiver(r, r.expose)
	create := func(name, uri string) (string, error) {
		return r.try("subscription", "create", name, "--prefix", "k", "--keys-only", "--sink", uri)
	}
	must(create("hook", hook.uri("hook", "value-format=json"))) // which an empty value would not fit
	for uri, remedy := range map[string]string{
		directory{r.fileDir}.uri("files", quickFiles):        "without --keys-only",
		"postgres://user@" + hook.address + "/db?table=copy": "without --keys-only",
		hook.uri("debezium", "protocol=debezium"):            "use protocol=raw",
	} {
		created, createErr := create("refused", uri)
		moved, moveErr := r.try("subscription", "update", "hook", "--sink", uri)
		if createErr == nil || moveErr == nil || strings.Count(created+moved, remedy) != 2 {
			t.Errorf("%s gave %s, and %s", uri, created, moved)
		}
	}
	r.await("rows, puts and deletes", func() bool {
		hook.mu.Lock()
		defer hook.mu.Unlock()
		var all []byte
		for _, requests := range hook.byPath {
			for _, request := range requests {
				all = append(all, request.body...)
			}
		}
		if i := bytes.Index(all, []byte(`"value"`)); i >= 0 {
			t.Fatalf("the webhook got %.100s", all[i:])
		}
		return bytes.Contains(all, []byte(`"op":"snapshot"`)) && bytes.Contains(all, []byte(`"op":"put"`)) && bytes.Contains(all, []byte(`"op":"delete"`))
	})
	if !have(t, "kcat", kafkaserver.Program) {
		return
	}
	kafka, rows := startKafka(r, r.expose), 0
	must(create("topic", kafka.uri("topic", "value-format=json")))
	r.awaitDelivery("topic")
	kafka.consume("topic", 0, func(m message) {
		if op := m.headers["op"]; op != "put" && op != "snapshot" {
			return
		}
		if rows++; m.value == nil || len(m.value) > 0 || m.headers["value_omitted"] != "true" {
			t.Errorf("the topic has %+v", m)
		}
	})
	if rows == 0 {
		t.Error("the topic has no rows")
	}
}
