package catalog

import (
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
)

func TestTheFormatRisesWithASubscriptionThatAnEarlierReleaseWouldMisread(t *testing.T) {
	for _, newer := range []*fairfeedv1.SubscriptionSpec{
		{Name: "cache", Prefixes: [][]byte{[]byte("a")}, KeysOnly: true},
		{Name: "shop", Tables: []string{"shop.*"}},
	} {
		w := newStillWorld(t)
		format := func() uint32 { return must(w.parseMeta(must(w.get(w.ctx, metaKey)).Kvs[0].Value)).FormatVersion }
		if w.consume("orders"); format() != 2 {
			t.Errorf("a plain subscription has brought format %d", format())
		}
		// As it starts, release 9638e84 adds a field that this one does not know.
		must(w.etcd.Put(w.ctx, metaKey, string(must(w.get(w.ctx, metaKey)).Kvs[0].Value)+"\x18\x0c"))
		if must(w.Create(w.ctx, must(ParseSpec(newer)), admission.Census{})); format() != 3 {
			t.Errorf("%s is stored in format %d", newer.Name, format())
		}
		if restarted := w.openOn(w.etcd); format() != 3 || restarted.Cached(newer.Name).KeysOnly != newer.KeysOnly {
			t.Errorf("after a restart, format %d has %v", format(), restarted.Cached(newer.Name).Options())
		}
	}
}
