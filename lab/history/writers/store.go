// Package writers loads the store through its official client, and records
// what became of each transaction.
package writers

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pingcap/log"
	"github.com/tikv/client-go/v2/tikv"
	"github.com/tikv/client-go/v2/txnkv"
	"go.uber.org/zap/zapcore"
	"golang.org/x/sync/errgroup"

	"github.com/fairfeed/fairfeed/lab/history/chance"
	"github.com/fairfeed/fairfeed/lab/history/extras"
	"github.com/fairfeed/fairfeed/lab/history/record"
)

const (
	accountCount = 48
	hotCount     = 4
	retryGap     = 100 * time.Millisecond

	readsAtOnce      = 24
	lookupPatienceMS = 20_000
)

// The client logs every retry, and a run is full of them.
func init() { log.SetLevel(zapcore.FatalLevel) }

// Store is the writers' view of the store.
type Store struct {
	// Rows are the keys that the store starts with, and Keys all that have a row or may get one. Both are sorted.
	Rows, Keys []string
	// FirstTS is where the record begins.
	FirstTS uint64

	extras               extras.Set
	client               *txnkv.Client
	initial              map[string]record.Value
	accounts, hot, plain []string
	// Every change of the busy rows up to witnessed is among the decided.
	busy      []string
	witnessed uint64

	mu sync.Mutex
	// inDoubt are the transactions whose writers never learnt the outcome.
	decided, inDoubt []record.Transaction
}

// Open reads the store's rows and picks keys between them, which spreads the keys over its shards.
func Open(ctx context.Context, placement string, with extras.Set) (*Store, error) {
	client, err := txnkv.NewClient([]string{placement})
	if err != nil {
		return nil, err
	}
	s := &Store{client: client, extras: with}
	// The hold comes first, since reading a large store can outlast its history.
	if s.witnessed, err = s.Now(ctx); err == nil {
		err = s.hold(ctx)
	}
	if err == nil {
		s.initial, s.FirstTS, err = s.read(ctx)
		s.witnessed = s.FirstTS
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	rows := slices.Sorted(maps.Keys(s.initial))
	s.plain = []string{"\x00", "a", "z", "\U0010ffff"}
	for i, row := range rows {
		s.plain = append(s.plain, row+[]string{"/", "/\x00", "/\x00\x00\x00\x00\x00\x00\x00\x00", "/\U0010ffff"}[i%4])
	}
	for i := range accountCount {
		s.accounts = append(s.accounts, fmt.Sprintf("%s/account%d", rows[i*len(rows)/accountCount], i))
	}
	for i := range hotCount {
		s.hot = append(s.hot, rows[(2*i+1)*len(rows)/(2*hotCount)]+"/hot")
	}
	if with.Has(extras.RKeys) {
		s.addRKeys()
	}
	s.Rows, s.Keys = rows, slices.Sorted(slices.Values(slices.Concat(rows, s.plain, s.accounts, s.hot)))
	return s, nil
}

// addRKeys adds keys that TiKV's feed takes for raw ones, and their nearest neighbours.
func (s *Store) addRKeys() {
	s.plain = append(s.plain, "q\U0010ffff", "r", "r\x00", "r\U0010ffff", "s")
	for i := range 12 {
		s.plain = append(s.plain, fmt.Sprint("refund/", i), fmt.Sprint("review/", i))
	}
	s.accounts = append(s.accounts, "refund/account", "review/account")
	s.hot = append(s.hot, "refund/hot")
}

// Close ends the client.
func (s *Store) Close() { _ = s.client.Close() }

// Now returns a fresh timestamp, waiting out failures while ctx lasts.
func (s *Store) Now(ctx context.Context) (uint64, error) {
	for {
		ts, err := s.client.GetTimestamp(ctx)
		if err == nil || !chance.Sleep(ctx, retryGap) {
			return ts, err
		}
	}
}

// read returns every row as it is now, but for TiDB's. It resolves the locks in its way.
func (s *Store) read(ctx context.Context) (rows map[string]record.Value, now uint64, err error) {
	if now, err = s.Now(ctx); err != nil {
		return nil, 0, err
	}
	shards, err := s.client.GetRegionCache().LoadRegionsInKeyRange(tikv.NewBackoffer(ctx, lookupPatienceMS), nil, nil)
	if err != nil {
		return nil, 0, fmt.Errorf("list the shards: %w", err)
	}
	// The cuts only share out the work, so they may be stale.
	cuts := []string{""}
	for _, shard := range shards {
		cuts = append(cuts, string(shard.StartKey()))
	}
	slices.Sort(cuts)
	cuts = append(slices.Compact(cuts), "")

	rows = map[string]record.Value{}
	var mu sync.Mutex
	var reads errgroup.Group
	reads.SetLimit(readsAtOnce)
	for i := range len(cuts) - 1 {
		reads.Go(func() error {
			it, err := s.client.GetSnapshot(now).Iter([]byte(cuts[i]), []byte(cuts[i+1]))
			for ; err == nil && it.Valid(); err = it.Next() {
				mu.Lock()
				rows[string(it.Key())] = record.ValueOf(it.Value())
				mu.Unlock()
			}
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return nil, 0, fmt.Errorf("read the store: %w", err)
	}
	maps.DeleteFunc(rows, func(key string, _ record.Value) bool { return record.TiDBKeys.Contain(key) })
	return rows, now, nil
}

// Settle asks the store how each transaction in doubt ended, and fills in the
// writers' half of h. It comes after the consumers have finished, so that it
// clears no abandoned lock for the pullers.
func (s *Store) Settle(ctx context.Context, h *record.History) (err error) {
	if _, _, err := s.read(ctx); err != nil {
		return err
	}
	for i := range s.inDoubt {
		if s.inDoubt[i].CommitTS, err = s.outcome(ctx, s.inDoubt[i]); err != nil {
			return err
		}
	}
	final, now, err := s.read(ctx)
	if err == nil {
		err = s.witness(ctx, now)
	}
	h.Initial, h.Final, h.Accounts, h.Transactions = s.initial, final, s.accounts, slices.Concat(s.decided, s.inDoubt)
	return err
}

func (s *Store) outcome(ctx context.Context, txn record.Transaction) (commitTS uint64, _ error) {
	primary := slices.Min(slices.Collect(maps.Keys(txn.Writes)))
	for {
		status, err := s.client.GetLockResolver().GetTxnStatus(txn.StartTS, 0, []byte(primary))
		if err != nil || status.IsStatusDetermined() {
			return status.CommitTS(), err
		}
		if !chance.Sleep(ctx, retryGap) {
			return 0, fmt.Errorf("transaction %d never ended", txn.StartTS)
		}
	}
}
