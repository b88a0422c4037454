package store

import (
	"fmt"
	"testing"

	"github.com/tikv/client-go/v2/txnkv"
	"github.com/tikv/client-go/v2/txnkv/transaction"

	"github.com/fairfeed/fairfeed/lab/writer"
)

func (r *rig) writer() *txnkv.Client {
	client := must(txnkv.NewClient([]string{r.lab.Placement.Address}))
	r.t.Cleanup(func() { _ = client.Close() })
	return client
}

func TestSharedLocksDoNotHideAnOpenTransaction(t *testing.T) {
	r := newRig(t)
	client := r.writer()
	// Each key has two holders, so half as many keys as were asked for fill a page.
	var parents [][]byte
	for i := range 2100 {
		parents = append(parents, fmt.Appendf(nil, "a/parent/%04d", i))
	}
	for _, child := range []string{"a/child/1", "a/child/2"} {
		reader := must(client.Begin())
		must(0, writer.Lock(r.ctx, client, reader, false, []byte(child)))
		must(0, writer.Lock(r.ctx, client, reader, true, parents...))
		defer func() { _ = reader.Rollback() }()
	}
	open := must(client.Begin())
	must(0, open.Set([]byte("a/z"), []byte("v")))
	must(0, must(transaction.TxnProbe{KVTxn: open}.NewCommitter(0)).PrewriteAllMutations(r.ctx))

	now := must(r.Now(r.ctx))
	if got := must(r.Resolve(r.ctx, r.route("a"), 0, now, func() {})); got != open.StartTS() {
		t.Errorf("resolved %d, though a transaction that began at %d is open", got, open.StartTS())
	}
	if got := must(r.ResolveSettled(r.ctx, r.route("a"), 0, now, func() {})); got != open.StartTS() {
		t.Errorf("resolved the settled %d, though a transaction that began at %d is open", got, open.StartTS())
	}
}
