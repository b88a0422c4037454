package cluster

import "testing"

func TestAPullerJoinsThoughTheLayoutIsDamaged(t *testing.T) {
	for _, damaged := range []string{`junk`, `{"format":1}`, `{"format":1,"plan":[{"start":""}]}`} {
		t.Run(damaged, func(t *testing.T) {
			f := newFixture(t)
			isMended := func() bool {
				_, err := decodeState(must(f.etcd.Get(t.Context(), layoutKey)).Kvs[0].Value)
				return err == nil
			}
			must(f.etcd.Put(t.Context(), layoutKey, damaged))
			f.startSettled(2)
			f.await("the layout is replaced", isMended)
			must(f.etcd.Put(t.Context(), layoutKey, damaged))
			f.await("running pullers replace it too", isMended)
		})
	}
}
