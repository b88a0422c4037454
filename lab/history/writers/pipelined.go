package writers

import (
	"context"
	"slices"
	"time"

	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/txnkv/transaction"

	"github.com/fairfeed/fairfeed/lab/history/chance"
	"github.com/fairfeed/fairfeed/lab/history/record"
)

// pipeline flushes the same keys several times, so that a put may become a delete or the reverse. Only the last counts.
func (w *writer) pipeline(ctx context.Context, ending string) {
	txn, err := w.client.Begin(tikv.WithPipelinedMemDB())
	if err != nil {
		return
	}
	attempt := record.Transaction{Ending: ending, StartTS: txn.StartTS(), Writes: map[string]record.Value{}}
	var keys []string
	// The store's client cannot roll back a single key, so there are at least two.
	for count := 2 + w.random.IntN(5); len(keys) < count; {
		if key := chance.Pick(w.random, w.plain...); !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	// The first flush has every key, which makes the least of them the primary.
	for flushes := 2 + w.random.IntN(2); flushes > 0 && err == nil; flushes-- {
		err = w.flush(txn, keys, attempt.Writes)
		keys = keys[w.random.IntN(len(keys)):]
		chance.Sleep(ctx, chance.Between(w.random, 0, 300*time.Millisecond))
	}
	if err != nil || ending == pipelinedRollback {
		_ = txn.Rollback()
	} else if err = txn.Commit(ctx); err == nil {
		attempt.CommitTS = transaction.TxnProbe{KVTxn: txn}.GetCommitTS()
	}
	w.note(attempt, err)
}

func (w *writer) flush(txn *transaction.KVTxn, keys []string, writes map[string]record.Value) error {
	for _, key := range keys {
		value := chance.Pick(w.random, nil, w.value(), w.value())
		writes[key] = record.ValueOf(value)
		if err := write(txn, key, value); err != nil {
			return err
		}
	}
	if _, err := txn.GetMemBuffer().Flush(true); err != nil {
		return err
	}
	return txn.GetMemBuffer().FlushWait()
}
