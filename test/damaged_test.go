package test

import (
	"testing"

	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
)

func TestTheCommandDeletesADamagedSubscription(t *testing.T) {
	l := newLab(t)
	sh, etcd := l.shell(t), catalogtest.Etcd(t)
	_, server := startServer(sh, `fairfeed serve --listen 127.0.0.1:0 --data-dir data --pd `+l.pd+` --etcd `+etcd.Endpoints()[0])
	subscription := `fairfeed subscription --server ` + server
	sh.ok(subscription + ` create orders --prefix o/`)
	catalogtest.Must(etcd.Put(t.Context(), "/fairfeed/catalog/live/subscriptions/orders/head", "\xff\xff"))
	sh.fails(subscription+` export`, `delete subscription "orders"`)
	sh.ok(subscription + ` delete orders --force`)
	sh.ok(subscription + ` export`)
}
