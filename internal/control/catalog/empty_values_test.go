package catalog

import (
	"testing"

	"github.com/fairfeed/fairfeed/internal/control/admission"
)

func TestASinkKnowsOfNoEmptyValuesOnlyIfItHasSeenAll(t *testing.T) {
	var none admission.Census
	w := newWorld(t)
	sub := w.consume("orders")
	expect := func(after string, want bool) {
		t.Helper()
		if sub = must(w.Refresh(w.ctx, "orders")); sub.HasNoEmptyValues() != want {
			t.Errorf("after %s, it is %t", after, !want)
		}
	}
	expect("a consumer", false)
	for name, step := range map[string]func(){
		"an empty value": func() {
			check(t, w.SinkState.NoteEmptyValue(w.ctx, "orders", func(*Subscription) error { return nil }))
		},
		"a replay":            func() { must(w.Seek(w.ctx, sub, sub.StartTS, false, none)) },
		"a time with no sink": func() { must(w.SinkState.SetSink(w.ctx, must(w.SinkState.SetSink(w.ctx, sub, "")), topicURI)) },
	} {
		must(w.SinkState.SetSink(w.ctx, must(w.MoveSink(w.ctx, sub, Move{URI: topicURI}, true, true, none)), topicURI))
		expect("a snapshot", true)
		step()
		expect(name, false)
	}
}
