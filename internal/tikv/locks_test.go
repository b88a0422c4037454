package tikv

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/tikv/client-go/v2/config"
)

func scanAndClear(t *testing.T, store *Store, ts uint64) (alive time.Duration, _ error) {
	locks, _, err := store.ScanLocks(t.Context(), wholeRoute, ts)
	if err != nil {
		return 0, err
	}
	return store.ClearLocks(t.Context(), locks, ts)
}

func TestLiveTransactionIsAskedAfterOnce(t *testing.T) {
	fake := &fakeStore{aliveTS: 10}
	for i := range 500 {
		fake.locks = append(fake.locks, &Lock{Key: fmt.Append(nil, i), PrimaryLock: []byte("primary"), LockType: kvrpcpb.Op_Put, LockVersion: 10, LockTtl: 3000})
	}
	store := connect(t, fake)
	alive, err := scanAndClear(t, store, 10)
	bypass, blocked, readErr := store.ResolveForRead(t.Context(), 20, fake.locks, Bypass{})
	fake.mu.Lock()
	defer fake.mu.Unlock()
	if err != nil || readErr != nil || alive == 0 || !blocked || fake.judgements != 2 {
		t.Fatalf("a feed and a read asked %d times; alive for %v, blocked %v, errors %v and %v", fake.judgements, alive, blocked, err, readErr)
	}
	if bypass.TS != 20 {
		t.Errorf("a read at 20 learned what holds at %d", bypass.TS)
	}
}

func TestOlderTransactionsAreLeftToTheirOwnTurn(t *testing.T) {
	fake := &fakeStore{aliveTS: 10}
	for ts := range uint64(10) {
		fake.locks = append(fake.locks, &Lock{Key: fmt.Append(nil, ts), PrimaryLock: []byte("primary"), LockType: kvrpcpb.Op_Put, LockVersion: ts + 1, LockTtl: 3000})
	}
	alive, err := scanAndClear(t, connect(t, fake), 10)
	fake.mu.Lock()
	defer fake.mu.Unlock()
	if err != nil || alive == 0 || fake.judgements != 1 {
		t.Fatalf("it asked %d times; alive for %v, error %v", fake.judgements, alive, err)
	}
}

func TestShardIsResolvedShortOfWhatMayStillCommit(t *testing.T) {
	lock := func(kind kvrpcpb.Op, startTS uint64) []*Lock { return []*Lock{{LockType: kind, LockVersion: startTS}} }
	for name, test := range map[string]struct {
		fake *fakeStore
		want uint64
	}{
		"nothing open":           {&fakeStore{}, 200},
		"a prewrite":             {&fakeStore{locks: lock(kvrpcpb.Op_Del, 150)}, 150},
		"a pessimistic lock":     {&fakeStore{locks: lock(kvrpcpb.Op_PessimisticLock, 150)}, 200},
		"a lock below the floor": {&fakeStore{locks: lock(kvrpcpb.Op_Put, 50)}, 100},
		"a write in flight":      {&fakeStore{writingTS: 170}, 169},
		"a lock behind that":     {&fakeStore{writingTS: 170, locks: lock(kvrpcpb.Op_Put, 150)}, 150},
	} {
		if got, err := connect(t, test.fake).Resolve(t.Context(), wholeRoute, 100, 200, func() {}); got != test.want || err != nil {
			t.Errorf("%s: resolved to %d, with error %v; want %d", name, got, err, test.want)
		}
	}
}

func TestClearLocks(t *testing.T) {
	// The fake serves single requests only.
	t.Cleanup(config.UpdateGlobal(func(c *config.Config) { c.TiKVClient.MaxBatchSize = 0 }))
	const aliveTS, deadTS = 10, 20
	lock := func(kind kvrpcpb.Op, startTS uint64) *kvrpcpb.LockInfo {
		return &kvrpcpb.LockInfo{Key: []byte("secondary"), PrimaryLock: []byte("primary"), LockType: kind, LockVersion: startTS, LockTtl: 3000}
	}
	for name, test := range map[string]struct {
		before *kvrpcpb.LockInfo
		ts     uint64
		alive  bool
	}{
		"asked about a later one": {lock(kvrpcpb.Op_Del, aliveTS), deadTS + 1, true},
		"behind a live write":     {lock(kvrpcpb.Op_Del, aliveTS), deadTS, false},
		// These two do not hold a feed, so they must not speak for the one that does.
		"behind a live pessimistic lock": {lock(kvrpcpb.Op_PessimisticLock, aliveTS), deadTS, false},
		"behind a shared lock":           {lock(kvrpcpb.Op_SharedLock, 0), deadTS, false},
	} {
		t.Run(name, func(t *testing.T) {
			fake := &fakeStore{locks: []*kvrpcpb.LockInfo{test.before, lock(kvrpcpb.Op_Put, deadTS)}, aliveTS: aliveTS}
			alive, err := scanAndClear(t, connect(t, fake), test.ts)
			fake.mu.Lock()
			defer fake.mu.Unlock()
			if err != nil || (alive > 0) != test.alive || !slices.Equal(slices.Compact(fake.rolledBack), []uint64{deadTS}) {
				t.Fatalf("rolled back %v, alive for %v, error %v", fake.rolledBack, alive, err)
			}
		})
	}
}

// Encoded, the boundary sorts after the lock's key.
func TestLockJustAfterANewBoundaryIsResolvedInItsOwnShard(t *testing.T) {
	const deadTS, boundary = 20, "order/12"
	left, right := region(2, "", boundary), region(3, boundary, "")
	left.RegionEpoch.Version, right.RegionEpoch.Version = 4, 4
	lock := &kvrpcpb.LockInfo{Key: []byte(boundary + "3"), PrimaryLock: []byte("a"), LockType: kvrpcpb.Op_Put, LockVersion: deadTS, TxnSize: 10_000}
	fake := &fakeStore{locks: []*kvrpcpb.LockInfo{lock}, splitInto: []*metapb.Region{left, right}}

	_, err := scanAndClear(t, connect(t, fake), deadTS)
	fake.mu.Lock()
	defer fake.mu.Unlock()
	if err != nil || !slices.Equal(fake.resolvedIn, []uint64{right.Id}) {
		t.Fatalf("resolved in shards %v, with error %v; want shard %d", fake.resolvedIn, err, right.Id)
	}
}

func TestExpiryIsJudgedByAFreshTimestamp(t *testing.T) {
	const deadTS = 20
	fake := &fakeStore{locks: []*kvrpcpb.LockInfo{{Key: []byte("b"), PrimaryLock: []byte("a"), LockType: kvrpcpb.Op_Put, LockVersion: deadTS, LockTtl: 3000}}}
	store := connect(t, fake)
	if _, err := store.transactional(); err != nil {
		t.Fatal(err)
	}
	before, err := store.Now(t.Context())
	if err == nil {
		_, err = scanAndClear(t, store, deadTS)
	}
	fake.mu.Lock()
	defer fake.mu.Unlock()
	if err != nil || fake.judgedAt <= before {
		t.Fatalf("judged at %d, with error %v; want after %d", fake.judgedAt, err, before)
	}
}

func TestASettledTimestampIsLoweredToLocksButNeverPastAWriteInFlight(t *testing.T) {
	for name, test := range map[string]struct {
		store *fakeStore
		want  uint64
	}{
		"no lock":           {&fakeStore{}, 200},
		"an older lock":     {&fakeStore{locks: []*Lock{{LockVersion: 150}, {LockVersion: 300}}}, 150},
		"a lock below all":  {&fakeStore{locks: []*Lock{{LockVersion: 50}}}, 100},
		"a write in flight": {&fakeStore{writingTS: 300, locks: []*Lock{{LockVersion: 150}}}, 100},
	} {
		if got, err := connect(t, test.store).ResolveSettled(t.Context(), wholeRoute, 100, 200, func() {}); got != test.want || err != nil {
			t.Errorf("%s: resolved to %d with error %v, want %d", name, got, err, test.want)
		}
	}
}

func TestLocksArePushedOnlyIfNoneCanStillCommitBelow(t *testing.T) {
	const unyieldingTS, deadTS = 10, 20
	lock := func(startTS uint64) *Lock {
		return &Lock{Key: []byte("b"), PrimaryLock: []byte("a"), LockType: kvrpcpb.Op_Put, LockVersion: startTS, LockTtl: 3000}
	}
	store := connect(t, &fakeStore{aliveTS: unyieldingTS})
	for want, locks := range map[int][]*Lock{0: {lock(deadTS)}, 1: {lock(deadTS), lock(unyieldingTS)}} {
		if left, err := store.PushLocks(t.Context(), locks, 30); !slices.Equal(left, locks[len(locks)-want:]) || err != nil {
			t.Errorf("%d transactions: %v are left, with error %v", len(locks), left, err)
		}
	}
}
