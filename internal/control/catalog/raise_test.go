package catalog

import (
	"context"
	"testing"

	"google.golang.org/grpc/codes"

	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
)

func TestTheFormatIsRaisedOnlyOnceTheLastOlderPullerHasGone(t *testing.T) {
	pd, older := etcdOf9638e84(t, true, "etcd.json"), []string{"puller-2:7400"}
	w := storeOf9638e84(t, pd).start(pd, Config{OlderPullers: func(context.Context) ([]string, error) { return older, nil }})
	format := func() uint32 { return w.storedMeta().FormatVersion }
	if wantError(t, w.RequireFormat(w.ctx), codes.Unavailable, "puller-2:7400"); format() != backend.ReleasedFormat {
		t.Errorf("beside an older puller, the format is %d", format())
	}
	older = nil
	if check(t, w.RequireFormat(w.ctx)); format() != backend.FormatVersion {
		t.Errorf("after the upgrade, the format is %d", format())
	}
}
