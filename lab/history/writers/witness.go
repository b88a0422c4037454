package writers

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/tikv/client-go/v2/kv"
	"golang.org/x/sync/errgroup"

	"github.com/fairfeed/fairfeed/lab/history/chance"
	"github.com/fairfeed/fairfeed/lab/history/record"
)

// Witness follows the rows that the store rewrites by itself, until ctx ends.
// Only their commits can be made to repeat or swap places on the store's feed.
// No writer is told of them, so it reads each version back.
func (s *Store) Witness(ctx context.Context, busyRows int) {
	s.busy = slices.Sorted(maps.Keys(s.initial))[:busyRows]
	for busyRows > 0 && chance.Sleep(ctx, 500*time.Millisecond) {
		if now, err := s.Now(ctx); err == nil {
			_ = s.witness(ctx, now) // the next round covers one that fails
		}
	}
}

// witness records the busy rows' changes up to a timestamp, or nothing.
func (s *Store) witness(ctx context.Context, upTo uint64) error {
	found := make([][]record.Transaction, len(s.busy))
	var reads errgroup.Group
	for i, key := range s.busy {
		reads.Go(func() error {
			for ts := upTo; ; {
				version, err := s.client.GetSnapshot(ts).Get(ctx, []byte(key), kv.WithReturnCommitTS())
				if err != nil || version.CommitTS <= s.witnessed {
					return err
				}
				ts = version.CommitTS - 1
				writes := map[string]record.Value{key: record.ValueOf(version.Value)}
				found[i] = append(found[i], record.Transaction{Ending: "witnessed", StartTS: ts, CommitTS: version.CommitTS, Writes: writes})
			}
		})
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	s.mu.Lock()
	s.decided, s.witnessed = append(s.decided, slices.Concat(found...)...), upTo
	s.mu.Unlock()
	return s.hold(ctx)
}

// hold keeps the history that has not been witnessed. That is far less than the
// store retains anyway, except in an outage, so it does not cover for the pullers' holds.
func (s *Store) hold(ctx context.Context) error {
	const ttlSeconds = 600
	_, err := s.client.GetPDClient().UpdateServiceGCSafePoint(ctx, "history-check", ttlSeconds, s.witnessed)
	return err
}
