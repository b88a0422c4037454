package writers

import (
	"context"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"strconv"
	"sync"
	"time"

	tikverr "github.com/tikv/client-go/v2/error"
	"github.com/tikv/client-go/v2/txnkv/transaction"

	"github.com/fairfeed/fairfeed/lab/history/chance"
	"github.com/fairfeed/fairfeed/lab/history/extras"
	"github.com/fairfeed/fairfeed/lab/history/record"
)

// The ways in which a writer ends a transaction.
const (
	twoPhase = "two-phase"
	onePhase = "one-phase" // the client falls back to two phases if the keys span shards
	async    = "async"
	rollback = "rollback"
	long     = "long"
	// An abandoned transaction's writer dies after locking; an orphaned one's, after committing the primary key.
	abandoned = "abandoned"
	orphaned  = "orphaned"
	// A pipelined transaction locks its keys with drafts of their values before it ends.
	pipelined         = "pipelined"
	pipelinedRollback = "pipelined rollback"
	// A pessimistic transaction locks all or some of its keys, and then ends in one of the first four ways.
	pessimistic  = "pessimistic"
	partlyLocked = "partly locked"
)

// Write runs count quick writers and a slow one until ctx ends.
// Unless heavyBytes is 0, the first hot key gets values of up to that size.
func (s *Store) Write(ctx context.Context, seed uint64, count, heavyBytes int) {
	var running sync.WaitGroup
	defer running.Wait()
	loop := func(name string, gap time.Duration, endings ...string) {
		w := &writer{s, chance.New(seed, name), heavyBytes}
		for chance.Sleep(ctx, chance.Between(w.random, 0, gap)) {
			w.transact(ctx, chance.Pick(w.random, endings...))
		}
	}
	for i := range count {
		running.Go(func() {
			loop(fmt.Sprint("writer ", i), 30*time.Millisecond, twoPhase, twoPhase, twoPhase, onePhase, onePhase, onePhase, async, async, rollback)
		})
	}
	running.Go(func() { loop("slow writer", 4*time.Second, long, long, abandoned, orphaned) })
	if s.extras.Has(extras.Pipelined) {
		running.Go(func() {
			loop("pipelined writer", 400*time.Millisecond, pipelined, pipelined, pipelined, pipelinedRollback)
		})
	}
	if s.extras.Has(extras.Pessimistic) {
		// Only one leaves keys unlocked, since two could wait for each other with no time limit.
		for _, ending := range []string{pessimistic, partlyLocked} {
			running.Go(func() { loop(ending+" writer", 200*time.Millisecond, ending) })
		}
	}
}

type writer struct {
	*Store
	random     *rand.Rand
	heavyBytes int
}

// transact gives up without a record if it fails before anything is sent.
func (w *writer) transact(ctx context.Context, ending string) {
	if ending == pipelined || ending == pipelinedRollback {
		w.pipeline(ctx, ending)
		return
	}
	txn, err := w.client.Begin()
	if err != nil {
		return
	}
	writes, err := w.compose(ctx, txn)
	if err == nil && ending == partlyLocked {
		writes[chance.Pick(w.random, w.hot[1:]...)] = w.value() // likely to change while it waits
	}
	attempt := record.Transaction{Ending: ending, StartTS: txn.StartTS(), Writes: map[string]record.Value{}}
	for key, value := range writes {
		attempt.Writes[key] = record.ValueOf(value)
		if err == nil {
			err = write(txn, key, value)
		}
	}
	if err == nil && (ending == pessimistic || ending == partlyLocked) {
		err, ending = w.lockSome(ctx, txn, &attempt), chance.Pick(w.random, twoPhase, twoPhase, twoPhase, onePhase, async, rollback)
	}
	if err != nil {
		_ = txn.Rollback()
		return
	}
	attempt.CommitTS, err = w.end(ctx, txn, ending)
	w.note(attempt, err)
}

// write deletes the key if value is nil.
func write(txn *transaction.KVTxn, key string, value []byte) error {
	if value == nil {
		return txn.Delete([]byte(key))
	}
	return txn.Set([]byte(key), value)
}

func (w *writer) note(attempt record.Transaction, err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if attempt.CommitTS != 0 || tikverr.IsErrWriteConflict(err) {
		w.decided = append(w.decided, attempt)
	} else {
		w.inDoubt = append(w.inDoubt, attempt)
	}
}

// compose returns what a transaction writes, with nil for a delete.
func (w *writer) compose(ctx context.Context, txn *transaction.KVTxn) (map[string][]byte, error) {
	keys, count := w.plain, 1+w.random.IntN(5)
	switch n := w.random.IntN(200); {
	case n < 70:
		return w.transfer(ctx, txn)
	case n < 120:
		keys, count = w.hot, 1
	case n < 121:
		count = 200
	}
	writes := map[string][]byte{}
	for range count {
		if key := chance.Pick(w.random, keys...); key == w.hot[0] && w.heavyBytes > 0 {
			writes[key] = w.text(1 + w.random.IntN(w.heavyBytes))
		} else {
			writes[key] = w.value()
		}
	}
	return writes, nil
}

// value straddles 255 bytes, above which the store keeps a value apart from its lock, and gRPC's 4 MiB.
func (w *writer) value() []byte {
	size := 1 + w.random.IntN(60)
	switch n := w.random.IntN(10_000); {
	case n < 1500:
		return nil
	case n < 3000:
		size = 250 + w.random.IntN(10)
	case n < 3500:
		size = 1 + w.random.IntN(8<<10)
	case n < 3520:
		size = 1 + w.random.IntN(300<<10)
	case n < 3521:
		size = 5 << 20
	}
	return w.text(size)
}

func (w *writer) text(size int) []byte {
	raw := make([]byte, (size+1)/2)
	for i := range raw {
		raw[i] = byte(w.random.Uint32())
	}
	return hex.AppendEncode(nil, raw)[:size]
}

// transfer pays a few accounts from another, which it sometimes empties. An empty account is deleted.
func (w *writer) transfer(ctx context.Context, txn *transaction.KVTxn) (map[string][]byte, error) {
	var keys [][]byte
	for _, i := range w.random.Perm(len(w.accounts))[:2+w.random.IntN(3)] {
		keys = append(keys, []byte(w.accounts[i]))
	}
	amount, empties, began := 1+w.random.IntN(1000), w.random.IntN(8) == 0, time.Now()
	values, err := txn.BatchGet(ctx, keys)
	if err != nil {
		return nil, err
	}
	if time.Since(began) > 2*time.Second {
		return nil, fmt.Errorf("the history at %d may have been collected", txn.StartTS())
	}
	balances := make([]int, len(keys))
	for i, key := range keys {
		balances[i], _ = strconv.Atoi(string(values[string(key)].Value))
	}
	for i := 1; i < len(keys); i++ {
		if empties && i == len(keys)-1 {
			amount = balances[0]
		}
		balances[0], balances[i] = balances[0]-amount, balances[i]+amount
	}
	writes := map[string][]byte{}
	for i, key := range keys {
		writes[string(key)] = nil
		if balances[i] != 0 {
			writes[string(key)] = []byte(strconv.Itoa(balances[i]))
		}
	}
	return writes, nil
}

// end returns the commit timestamp if the writer is told of one.
func (w *writer) end(ctx context.Context, txn *transaction.KVTxn, ending string) (uint64, error) {
	switch ending {
	case long, abandoned, orphaned:
		return w.endByHand(ctx, txn, ending)
	case rollback:
		// The client asks this once every key is locked.
		txn.SetCommitTSUpperBoundCheck(func(uint64) bool { return false })
	}
	txn.SetEnable1PC(ending == onePhase)
	txn.SetEnableAsyncCommit(ending == async)
	if err := txn.Commit(ctx); err != nil {
		return 0, err
	}
	return transaction.TxnProbe{KVTxn: txn}.GetCommitTS(), nil
}

func (w *writer) endByHand(ctx context.Context, txn *transaction.KVTxn, ending string) (uint64, error) {
	committer, err := transaction.TxnProbe{KVTxn: txn}.NewCommitter(0)
	if err != nil {
		return 0, err
	}
	if ending == long {
		// It waits with its commit timestamp already chosen, and may outlive its locks.
		open := chance.Between(w.random, 500*time.Millisecond, 5*time.Second)
		committer.SetLockTTL(4500)
		txn.SetCommitTSUpperBoundCheck(func(uint64) bool { return chance.Sleep(ctx, open) })
		if err := committer.Execute(ctx); err != nil {
			return 0, err
		}
		return committer.GetCommitTS(), nil
	}
	committer.SetLockTTL(1000)
	if err := committer.PrewriteAllMutations(ctx); err != nil || ending == abandoned {
		return 0, err
	}
	commitTS, err := w.Now(ctx)
	if err != nil {
		return 0, err
	}
	committer.SetCommitTS(commitTS)
	return 0, committer.CommitMutations(ctx)
}
