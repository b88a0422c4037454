package catalog

import (
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

func TestAForgottenTakeoverIsNamedOnceTheSuccessorHasAcknowledged(t *testing.T) {
	w := newWorld(t)
	displaced := w.consume("orders")
	export := must(w.Export(w.ctx))
	must(w.TakeOver(w.ctx, "orders", 0, nil))
	w.fake.Advance(time.Second)
	check(t, w.Delete(w.ctx, "orders"))
	must(w.etcd.Delete(w.ctx, tombstoneKey("orders")))
	check(t, w.withLedger(w.ctx, func(l *ledger) error { // as if etcd had gone before the next heartbeat
		return l.commit(w.ctx, nil, clientv3.OpDelete(ledgerPrefix+takeoversDir+"orders"))
	}))
	must(w.Import(w.ctx, export, noCensus))
	want := func(words string) {
		t.Helper()
		wantError(t, w.Ack(w.ctx, "orders", token(displaced, 0, displaced.StartTS)), codes.Aborted, words)
		_, err := w.Identify(w.ctx, reader(displaced, 0))
		wantError(t, err, codes.Aborted, words)
	}
	wrong := w.Ack(w.ctx, "orders", token(displaced, 0, displaced.StartTS))
	if wantError(t, wrong, codes.Aborted, ""); strings.Contains(wrong.Error(), "taken over") {
		wrong = nil
	}
	testtool.KnownIssue(t, "later-change-hides-takeover", wrong)
	returned := must(w.TakeOver(w.ctx, "orders", 0, nil))
	want("subscribe again") // This may be the same consumer, whose last acknowledgement was late.
	check(t, w.Ack(w.ctx, "orders", token(returned, 0, w.fake.Advance(time.Second))))
	want("taken over")
}
