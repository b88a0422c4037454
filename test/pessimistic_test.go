package test

import (
	"testing"

	"github.com/tikv/client-go/v2/txnkv"

	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/lab/writer"
)

// The store's feed gives the value from before the transaction's last lock.
func TestPreviousValueOfAKeyThatWasNeverLocked(t *testing.T) {
	store := newLab(t)
	sh := store.shell(t)
	sh.ok(`fairfeed subscription create index --prefix a/index --previous-values --snapshot=no`)
	stream, err := clientOf(t, store.server).Subscribe(t.Context(), "index", client.Options{})
	check(t, err)
	defer stream.Close()
	// expect also waits for the watermark, so that the next change comes by the live feed.
	expect := func(previous, value string) {
		for commitTS := uint64(0); ; {
			event, err := stream.Next(t.Context())
			check(t, err)
			for change := range event.Changes() {
				if commitTS = change.CommitTS; string(change.Value) != value || string(change.PreviousValue) != previous {
					t.Fatalf("got %q after %q, want %q after %q", change.Value, change.PreviousValue, value, previous)
				}
			}
			if commitTS != 0 && event.Watermark >= commitTS {
				return
			}
		}
	}
	sh.ok(`put a/index first`)
	expect("", "first")

	kv, err := txnkv.NewClient([]string{store.pd})
	check(t, err)
	defer kv.Close()
	txn, err := kv.Begin()
	check(t, err)
	check(t, writer.Lock(t.Context(), kv, txn, false, []byte("a/row")))
	sh.ok(`put a/index second`)
	expect("first", "second")
	check(t, txn.Set([]byte("a/index"), []byte("third")))
	check(t, txn.Commit(t.Context()))
	expect("second", "third")
}
