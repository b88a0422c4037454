package store

import (
	"testing"

	"github.com/tikv/client-go/v2/txnkv/transaction"
)

// The shards of these keys also span some that a node under API v2 refuses to scan.
func TestLocksAreFoundUnderAPIv2(t *testing.T) {
	r := newRig(t, "store.api_version=2")
	client := r.writer()
	for _, key := range []string{"mDB", "t/row"} {
		open := must(client.Begin())
		must(0, open.Set([]byte(key), []byte("v")))
		committer := must(transaction.TxnProbe{KVTxn: open}.NewCommitter(0))
		must(0, committer.PrewriteAllMutations(r.ctx))
		if got, err := r.Resolve(r.ctx, r.route(key), 0, must(r.Now(r.ctx)), func() {}); err != nil || got != open.StartTS() {
			t.Errorf("%s: resolved %d with error %v, though a transaction that began at %d is open", key, got, err, open.StartTS())
		}
		must(0, committer.CleanupMutations(r.ctx))
	}
}
