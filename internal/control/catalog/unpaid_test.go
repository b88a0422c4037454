package catalog

import (
	"errors"
	"fmt"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// These copies are owed something of which the catalog has no record.

// uncleared fails unless some part of orders begins by clearing key.
func (w *world) uncleared(key string) error {
	sub := w.Cached("orders")
	for part := range sub.Parts {
		if must(w.Resume(sub, uint32(part), nil, 0)).Clear.Contains([]byte(key)) {
			return nil
		}
	}
	return fmt.Errorf("no part clears %q", key)
}

func TestTheLossOfEtcdAndOfEveryWitnessIsNoticed(t *testing.T) {
	w := newStillWorld(t) // which tells no witness
	w.create("orders", 1, span("a", "z"))
	lost := w.withNewEtcd()
	lost.create("orders", 1, span("a", "z"))
	check(t, lost.uncleared("b"))

	backup := must(w.etcd.Get(w.ctx, rootPrefix, clientv3.WithPrefix()))
	served := w.change(Change{Name: "orders", Rescan: keys.Set{span("a", "z")}}).Epoch
	etcd := catalogtest.Etcd(t)
	for _, kv := range backup.Kvs {
		if string(kv.Key) != metaKey {
			must(etcd.Put(w.ctx, string(kv.Key), string(kv.Value)))
		}
	}
	var wrong error
	if w.openOn(etcd).Cached("orders").Epoch < served {
		wrong = errors.New("the epoch has fallen")
	}
	testtool.KnownIssue(t, "etcd-lost-with-every-witness", wrong)
}
