package catalog

import (
	"fmt"
	"testing"

	"google.golang.org/grpc/codes"

	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
)

func TestAPassedKeyIsKeptUntilTheSinkIsPastIt(t *testing.T) {
	w := newWorld(t)
	request := spec("s", 1, span("a", "z"))
	request.Options.Sink = "file:s"
	sub := must(w.Create(w.ctx, request, admission.Census{}))
	for i := range subscription.MaxPassedKeys {
		sub = must(w.SinkState.PassKey(w.ctx, "s", fmt.Append(nil, "k", i)))
	}
	if got := len(must(w.SinkState.PassKey(w.ctx, "s", []byte("k7"))).PassedKeys()); got != subscription.MaxPassedKeys {
		t.Fatalf("%d keys are kept, want all %d", got, subscription.MaxPassedKeys)
	}
	_, err := w.SinkState.PassKey(w.ctx, "s", []byte("one more"))
	wantError(t, err, codes.ResourceExhausted, "dead-letter")

	must(w.Seek(w.ctx, must(w.Refresh(w.ctx, sub.Name)), 0, false, admission.Census{}))
	if got := len(must(w.SinkState.PassKey(w.ctx, "s", []byte("one more"))).PassedKeys()); got != subscription.RecentPassedKeys {
		t.Errorf("%d keys are kept once the sink is past them, want %d", got, subscription.RecentPassedKeys)
	}
}
