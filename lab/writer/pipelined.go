package writer

import (
	"context"
	"errors"
	"time"

	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/txnkv"

	"github.com/fairfeed/fairfeed/lab/clock"
)

var errRolledBack = errors.New("rolled back as planned")

// Flush makes a pipelined transaction lock what it has written so far. A later flush of a key replaces the lock.
// If ctx ends first, the transaction must be rolled back, which is the only way to stop the client's retries.
func Flush(ctx context.Context, txn *txnkv.KVTxn) error {
	buffer := txn.GetMemBuffer()
	if _, err := buffer.Flush(true); err != nil {
		return err
	}
	for began := time.Now(); buffer.(interface{ OnFlushing() bool }).OnFlushing(); {
		if !clock.Sleep(ctx, time.Millisecond+time.Since(began)/4) {
			return context.Cause(ctx)
		}
	}
	return buffer.FlushWait()
}

// transactPipelined flushes each draft and then the rows, keeping the transaction open for txn_ms in all.
func (s *Stream) transactPipelined(ctx context.Context, client *txnkv.Client, p plan) {
	txn, err := client.Begin(tikv.WithPipelinedMemDB())
	if err != nil {
		return
	}
	for _, rows := range append(p.drafts, p.rows) {
		err = errors.Join(write(txn, rows), Flush(ctx, txn))
		if err != nil {
			break
		}
		clock.Sleep(ctx, s.spec.TxnOpen.Duration()/time.Duration(s.spec.Flushes))
	}
	if err != nil || p.rollBack || ctx.Err() != nil {
		_ = txn.Rollback() // whatever it leaves, readers resolve
		s.tell(ctx, txn, p, 0, errRolledBack)
		return
	}
	commitTS, err := commit(ctx, txn)
	s.tell(ctx, txn, p, commitTS, err)
}
