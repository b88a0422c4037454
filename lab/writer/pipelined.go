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
func Flush(txn *txnkv.KVTxn) error {
	if _, err := txn.GetMemBuffer().Flush(true); err != nil {
		return err
	}
	return txn.GetMemBuffer().FlushWait()
}

// transactPipelined flushes each draft and then the rows, keeping the transaction open for txn_ms in all.
func (s *Stream) transactPipelined(ctx context.Context, client *txnkv.Client, p plan) {
	txn, err := client.Begin(tikv.WithPipelinedMemDB())
	if err != nil {
		return
	}
	for _, rows := range append(p.drafts, p.rows) {
		if err = errors.Join(write(txn, rows), Flush(txn)); err != nil {
			break
		}
		clock.Sleep(ctx, s.spec.TxnOpen.Duration()/time.Duration(s.spec.Flushes))
	}
	if err != nil || p.rollBack {
		_ = txn.Rollback() // whatever it leaves, readers resolve
		s.tell(ctx, txn, p, 0, errRolledBack)
		return
	}
	commitTS, err := commit(ctx, txn)
	s.tell(ctx, txn, p, commitTS, err)
}
