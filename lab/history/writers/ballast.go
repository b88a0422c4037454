package writers

import (
	"context"
	"fmt"
	"time"

	"github.com/fairfeed/fairfeed/lab/history/chance"
	"github.com/fairfeed/fairfeed/lab/history/record"
)

// ballastMiB is more than a puller with the least memory that is accepted keeps for open transactions.
const ballastMiB = 14

// Overfill now and then locks large values beside a hot key, until ctx ends. A small puller must then shed
// that shard, with the other writers' changes. It rolls them back, so that no consumer has more to read.
func (s *Store) Overfill(ctx context.Context, seed uint64, note func(kind string, args ...any)) {
	w := &writer{Store: s, random: chance.New(seed, "ballast")}
	value := w.text(1 << 20)
	for chance.Sleep(ctx, chance.Between(w.random, time.Second, 6*time.Second)) {
		txn, err := s.client.Begin()
		if err != nil {
			continue
		}
		// The locks must outlast a registration, or a puller that is between two never meets them.
		hot, open := chance.Pick(w.random, s.hot...), chance.Between(w.random, time.Second, 2*time.Second)
		attempt := record.Transaction{Ending: rollback, StartTS: txn.StartTS(), Writes: map[string]record.Value{}}
		for i := 0; i < ballastMiB && err == nil; i++ {
			key := fmt.Sprint(hot, "/ballast", i)
			attempt.Writes[key], err = record.ValueOf(value), write(txn, key, value)
		}
		if err != nil {
			_ = txn.Rollback()
			continue
		}
		note("overfill a shard", "beside", hot)
		txn.SetCommitTSUpperBoundCheck(func(uint64) bool { chance.Sleep(ctx, open); return false })
		// An end in mid-call would leave the locks for others to clear.
		w.note(attempt, txn.Commit(context.WithoutCancel(ctx)))
	}
}
