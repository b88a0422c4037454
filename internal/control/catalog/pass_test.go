package catalog

import (
	"fmt"
	"testing"

	"google.golang.org/grpc/codes"

	"github.com/fairfeed/fairfeed/internal/control/admission"
)

func TestAPassedKeyIsKeptUntilTheSinkIsPastIt(t *testing.T) {
	w := newWorld(t)
	request := spec("s", 1, span("a", "z"))
	request.Options.Sink = "file:s"
	sub := must(w.Create(w.ctx, request, admission.Census{}))
	for i := range maxPassedKeys {
		sub = must(w.PassKey(w.ctx, "s", fmt.Append(nil, "k", i)))
	}
	if got := len(must(w.PassKey(w.ctx, "s", []byte("k7"))).PassedKeys()); got != maxPassedKeys {
		t.Fatalf("%d keys are kept, want all %d", got, maxPassedKeys)
	}
	_, err := w.PassKey(w.ctx, "s", []byte("one more"))
	wantError(t, err, codes.ResourceExhausted, "dead-letter")

	must(w.Seek(w.ctx, must(w.Refresh(w.ctx, sub.Name)), 0, false, admission.Census{}))
	if got := len(must(w.PassKey(w.ctx, "s", []byte("one more"))).PassedKeys()); got != recentPassedKeys {
		t.Errorf("%d keys are kept once the sink is past them, want %d", got, recentPassedKeys)
	}
}
