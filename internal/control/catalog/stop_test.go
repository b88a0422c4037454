package catalog

import "testing"

func TestAStopBeforeWhatWasAcknowledgedIsShown(t *testing.T) {
	w := newWorld(t)
	w.create("orders", 1, span("a", "z"))
	sub := w.consume("orders")
	acked := must(w.Now(w.ctx))
	check(t, w.Ack(w.ctx, "orders", token(sub, 0, acked)))
	reason := func() string {
		current := must(w.Refresh(w.ctx, "orders"))
		return current.Stopped(w.Progress(current))
	}
	check(t, w.NoteStop(w.ctx, sub, 0, acked-1, "a withheld column"))
	if got := reason(); got != "a withheld column" {
		t.Errorf("the reason is %q", got)
	}
	check(t, w.Ack(w.ctx, "orders", token(sub, 0, must(w.Now(w.ctx)))))
	if got := reason(); got != "" {
		t.Errorf("it has gone on, and is stopped for %q", got)
	}
}
