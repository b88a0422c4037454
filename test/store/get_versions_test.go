package store

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/tikv/client-go/v2/txnkv/transaction"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

func TestGetsBringWhatACatchUpDoesUnderAPIv2(t *testing.T) {
	const key, commits = "t/hot", 100
	r := newRig(t, "store.api_version=2")
	client := r.writer()
	request := tikv.HistoryRequest{Route: r.route(key), Span: keys.Range{Start: key, End: keys.Next(key)}, From: must(r.Now(r.ctx)), Long: true, Heard: func() {}}
	for i := range commits {
		txn := must(client.Begin())
		if i%7 < 5 {
			must(0, txn.Set([]byte(key), fmt.Append(nil, i, strings.Repeat(".", i%3*400))))
		} else {
			must(0, txn.Delete([]byte(key)))
		}
		must(0, txn.Commit(r.ctx))
	}
	request.To = must(r.Now(r.ctx))
	open := must(client.Begin())
	must(0, open.Set([]byte(key), []byte("open")))
	must(0, must(transaction.TxnProbe{KVTxn: open}.NewCommitter(0)).PrewriteAllMutations(r.ctx))

	var versions []tikv.Version
	var want, got []string
	must(0, r.History(r.ctx, request, func(row *tikv.Row) bool {
		versions, want = append(versions, row.Version()), append(want, fmt.Sprint(*row))
		return true
	}))
	slices.Reverse(versions)
	slices.Reverse(want)
	for some := range slices.Chunk(versions, 9) {
		must(0, r.GetVersions(r.ctx, request, some, func(row *tikv.Row) { got = append(got, fmt.Sprint(*row)) }))
	}
	if len(want) != commits || !slices.Equal(got, want) {
		t.Errorf("got\n%.200q\nwant\n%.200q", got, want)
	}
}
