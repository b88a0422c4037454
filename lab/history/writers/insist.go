package writers

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/tikv/client-go/v2/tikv"

	"github.com/fairfeed/fairfeed/lab/history/chance"
	"github.com/fairfeed/fairfeed/lab/history/record"
)

// Commit is a transaction whose writer keeps its own record.
type Commit struct {
	// Values has nil for a delete.
	Values map[string][]byte
	// Source is TiDB's txn_source.
	Source uint64
	// Delay is how long it stays locked once it has its commit timestamp.
	Delay time.Duration
}

// Insist commits c exactly once, through any failure, unless ctx ends first.
func (s *Store) Insist(ctx context.Context, random *rand.Rand, c Commit) (startTS, commitTS uint64, err error) {
	w := &writer{Store: s, random: random}
	for commitTS == 0 && err == nil {
		if startTS, err = s.Now(ctx); err == nil {
			commitTS, err = w.attempt(ctx, startTS, c)
		}
	}
	return startTS, commitTS, err
}

// attempt returns 0 only if the transaction can never commit.
func (w *writer) attempt(ctx context.Context, startTS uint64, c Commit) (commitTS uint64, _ error) {
	txn, err := w.client.Begin(tikv.WithStartTS(startTS))
	if err != nil {
		return 0, err
	}
	var keys [][]byte
	attempt := record.Transaction{StartTS: startTS, Writes: map[string]record.Value{}}
	for key, value := range c.Values {
		keys, attempt.Writes[key], err = append(keys, []byte(key)), "", errors.Join(err, write(txn, key, value))
	}
	if err != nil {
		return 0, err
	}
	txn.SetTxnSource(c.Source)
	ending := chance.Pick(w.random, twoPhase, onePhase, async)
	if c.Delay > 0 {
		ending = twoPhase
		txn.SetCommitTSUpperBoundCheck(func(uint64) bool { return chance.Sleep(ctx, c.Delay) })
	}
	for commitTS, err = w.end(ctx, txn, ending); err != nil; {
		if !chance.Sleep(ctx, retryGap) {
			return 0, fmt.Errorf("transaction %d never ended: %w", startTS, err)
		}
		if err = w.clearLocks(ctx, keys); err == nil {
			commitTS, err = w.outcome(ctx, attempt)
		}
	}
	return commitTS, nil
}

// clearLocks reads the keys, which settles an asynchronous commit as well.
func (s *Store) clearLocks(ctx context.Context, keys [][]byte) error {
	now, err := s.Now(ctx)
	if err == nil {
		_, err = s.client.GetSnapshot(now).BatchGet(ctx, keys)
	}
	return err
}
