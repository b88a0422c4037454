package writers

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tikv/client-go/v2/kv"
	"github.com/tikv/client-go/v2/txnkv/transaction"

	"github.com/fairfeed/fairfeed/lab/history/chance"
	"github.com/fairfeed/fairfeed/lab/history/record"
)

// lockWaitMS is short, since the store detects no deadlocks.
const lockWaitMS = 200

// lockSome makes txn pessimistic. It locks at least the lowest key, which is thus the primary, any accounts, and a key that others share.
// Then it waits, so that other transactions may change the keys that it has not locked.
func (w *writer) lockSome(ctx context.Context, txn *transaction.KVTxn, attempt *record.Transaction) error {
	txn.SetPessimistic(true)
	lock := func(key string, shared bool) error {
		options := kv.NewLockCtx(txn.StartTS(), lockWaitMS, time.Now()) // The balances were read as of the start.
		options.InShareMode = shared
		return txn.LockKeys(ctx, options, []byte(key))
	}
	for i, key := range slices.Sorted(maps.Keys(attempt.Writes)) {
		if attempt.Ending == partlyLocked && i > 0 && !slices.Contains(w.accounts, key) {
			attempt.Unlocked = append(attempt.Unlocked, key)
		} else if err := lock(key, false); err != nil {
			return err
		}
	}
	if w.random.IntN(2) == 0 {
		if err := lock(w.hot[len(w.hot)-1]+"/parent", true); err != nil {
			return err
		}
	}
	chance.Sleep(ctx, chance.Between(w.random, 0, 200*time.Millisecond))
	return ctx.Err()
}
