package writer

import (
	"context"
	"time"

	"github.com/tikv/client-go/v2/kv"
	"github.com/tikv/client-go/v2/txnkv"
)

// lockWaitMS is short, since the store detects no deadlocks.
const lockWaitMS = 200

// Lock makes txn pessimistic, and has it lock keys as of now. A transaction's first lock cannot be a shared one.
func Lock(ctx context.Context, client *txnkv.Client, txn *txnkv.KVTxn, shared bool, keys ...[]byte) error {
	now, err := client.GetTimestamp(ctx)
	if err != nil {
		return err
	}
	txn.SetPessimistic(true)
	options := kv.NewLockCtx(now, lockWaitMS, time.Now())
	options.InShareMode = shared
	return txn.LockKeys(ctx, options, keys...)
}

// lock takes a transaction's keys, and a shared lock on one that all the stream's transactions have, as for a foreign key.
func (s *Stream) lock(ctx context.Context, client *txnkv.Client, txn *txnkv.KVTxn, p plan) error {
	keys := make([][]byte, len(p.rows))
	for i, r := range p.rows {
		keys[i] = r.key
	}
	if err := Lock(ctx, client, txn, false, keys...); err != nil || p.onePhase { // A shared lock would rule out one phase.
		return err
	}
	return Lock(ctx, client, txn, true, s.layout.ClientKey(s.layout.Span(s.spec.Range).Lo, s.spec.ID+".parent"))
}
