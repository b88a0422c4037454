// Package writer writes to the store with the official tikv/client-go
// transaction API, and remembers what it was told.
package writer

import (
	"context"
	"encoding/json"
	"fmt"
	"os"

	"github.com/pingcap/log"
	"github.com/tikv/client-go/v2/txnkv"
	"github.com/tikv/client-go/v2/txnkv/transaction"
	"go.uber.org/zap"
)

// Quiet turns off the log of the store's clients, which would otherwise fill
// the terminal at each fault. Call it once, before any client exists.
func Quiet() {
	log.ReplaceGlobals(zap.NewNop(), &log.ZapProperties{Level: zap.NewAtomicLevel()})
	// client-go makes an etcd client of its own, whose log has no other switch.
	_ = os.Setenv("ETCD_CLIENT_DEBUG", "fatal")
}

// Dial returns a client of the store. It gives up when ctx ends, though the client itself would retry for minutes.
func Dial(ctx context.Context, pd string) (*txnkv.Client, error) {
	type outcome struct {
		client *txnkv.Client
		err    error
	}
	done := make(chan outcome, 1)
	go func() {
		client, err := txnkv.NewClient([]string{pd})
		done <- outcome{client, err}
	}()
	select {
	case o := <-done:
		return o.client, o.err
	case <-ctx.Done():
		return nil, fmt.Errorf("no store answers at %s: %w", pd, context.Cause(ctx))
	}
}

// Put writes one row and returns its commit timestamp.
func Put(ctx context.Context, pd string, key, value []byte) (uint64, error) {
	return commitOne(ctx, pd, func(txn *txnkv.KVTxn) error { return txn.Set(key, value) })
}

// Delete removes one row and returns the commit timestamp.
func Delete(ctx context.Context, pd string, key []byte) (uint64, error) {
	return commitOne(ctx, pd, func(txn *txnkv.KVTxn) error { return txn.Delete(key) })
}

func commitOne(ctx context.Context, pd string, change func(*txnkv.KVTxn) error) (uint64, error) {
	client, err := Dial(ctx, pd)
	if err != nil {
		return 0, err
	}
	defer func() { _ = client.Close() }()
	txn, err := client.Begin()
	if err != nil {
		return 0, err
	}
	if err := change(txn); err != nil {
		return 0, err
	}
	return commit(ctx, txn)
}

// commit returns the commit timestamp, which the client reveals only to a callback.
func commit(ctx context.Context, txn *txnkv.KVTxn) (uint64, error) {
	var description string
	txn.SetCommitCallback(func(info string, _ error) { description = info })
	if err := txn.Commit(ctx); err != nil {
		return 0, err
	}
	var info transaction.TxnInfo
	err := json.Unmarshal([]byte(description), &info)
	return info.CommitTS, err
}
