package catalog

import (
	"context"
	"testing"

	"google.golang.org/grpc/codes"
)

func TestTheFormatIsRaisedOnlyOnceTheLastOlderPullerHasGone(t *testing.T) {
	pd, older := etcdOf9638e84(t, true, "etcd.json"), []string{"puller-2:7400"}
	w := storeOf9638e84(t, pd).start(pd, Config{OlderPullers: func(context.Context) ([]string, error) { return older, nil }})
	format := func() uint32 { return must(w.parseMeta(must(w.etcd.Get(w.ctx, metaKey)).Kvs[0].Value)).FormatVersion }
	if wantError(t, w.RequireFormat(w.ctx), codes.Unavailable, "puller-2:7400"); format() != releasedFormat {
		t.Errorf("beside an older puller, the format is %d", format())
	}
	older = nil
	if check(t, w.RequireFormat(w.ctx)); format() != formatVersion {
		t.Errorf("after the upgrade, the format is %d", format())
	}
}
