package catalog

import (
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
)

func TestWhatAnEarlierReleaseWouldMisreadIsStoredInAFormatThatItRefuses(t *testing.T) {
	for _, newer := range []*fairfeedv1.SubscriptionSpec{
		{Name: "new-cache", Prefixes: [][]byte{[]byte("a")}, KeysOnly: true},
		{Name: "new-shop", Tables: []string{"shop.*"}},
	} {
		pd := etcdOf9638e84(t, true, "etcd.json")
		// As it starts, release 9638e84 adds a field that this one does not know.
		must(pd.Put(t.Context(), backend.MetaKey, string(must(pd.Get(t.Context(), backend.MetaKey)).Kvs[0].Value)+"\x18\x0c"))
		w := storeOf9638e84(t, pd).start(pd, Config{})
		format := func() uint32 { return w.storedMeta().FormatVersion }
		if must(w.Create(w.ctx, must(subscription.ParseSpec(newer)), admission.Census{})); format() < 3 {
			t.Errorf("%s is stored in format %d", newer.Name, format())
		}
		if restarted := w.start(pd, Config{}); format() < 3 || restarted.Cached(newer.Name).KeysOnly != newer.KeysOnly {
			t.Errorf("after a restart, format %d has %v", format(), restarted.Cached(newer.Name).Options())
		}
	}
}
