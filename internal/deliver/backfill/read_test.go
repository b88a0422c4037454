package backfill

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

// hookedStore counts its reads. A page fails with the error of before, and each row of history takes rowTime.
type hookedStore struct {
	*fakeStore
	before  func(ctx context.Context, read int64) error
	rowTime time.Duration
	reads   atomic.Int64
}

func (s *hookedStore) ReadPage(ctx context.Context, r tikv.PageRequest) (tikv.Page, error) {
	if err := s.before(ctx, s.reads.Add(1)); err != nil {
		return tikv.Page{}, err
	}
	return s.fakeStore.ReadPage(ctx, r)
}

func (s *hookedStore) History(ctx context.Context, r tikv.HistoryRequest, visit func(*tikv.Row) bool) error {
	s.reads.Add(1)
	if err := s.fakeStore.History(ctx, r, func(row *tikv.Row) bool { return wait.Sleep(ctx, s.rowTime) && visit(row) }); err != nil {
		return err
	}
	return ctx.Err()
}

// read runs request to its end on one shard, and returns how many reads that took.
func (s *hookedStore) read(t *testing.T, request order) int64 {
	s.fakeStore = newFakeStore(1, 1)
	run(t, s.fakeStore, func(f *fixture) {
		f.Store = s
		f.read(request)
	})
	return s.reads.Load()
}

func TestAHungReadIsGivenUpAndASlowOneGetsThroughInTheEnd(t *testing.T) {
	store := &hookedStore{before: func(ctx context.Context, read int64) error {
		if read == 1 {
			<-ctx.Done()
		}
		wait.Sleep(ctx, 3*time.Minute)
		return ctx.Err()
	}}
	store.read(t, snapshot(keyRange(0, 10)))
}

func TestHistoryThatKeepsComingIsNotStartedAgain(t *testing.T) {
	store := &hookedStore{rowTime: 10 * time.Second}
	if reads := store.read(t, history(keyRange(20, 60))); reads != 1 {
		t.Errorf("ten minutes of rows took %d reads", reads)
	}
}

// quietStore refuses some reads of history, and then brings nothing to each for a time.
type quietStore struct {
	*fakeStore
	refusals int
	quietFor []time.Duration
}

func (s *quietStore) History(ctx context.Context, r tikv.HistoryRequest, visit func(*tikv.Row) bool) error {
	if s.refusals > 0 {
		s.refusals--
		return errInjected
	}
	quiet := s.quietFor[0]
	s.quietFor = s.quietFor[1:]
	if !wait.Sleep(ctx, quiet) {
		return ctx.Err()
	}
	return s.fakeStore.History(ctx, r, visit)
}

func TestALostReadOfHistoryIsSoonBegunAgainAndASlowOneGetsThrough(t *testing.T) {
	const lost, slow = time.Hour, 50 * time.Second
	for name, test := range map[string]struct {
		store  quietStore
		within time.Duration
	}{
		"lost":                {quietStore{quietFor: []time.Duration{lost, 0}}, 20 * time.Second},
		"lost after refusals": {quietStore{refusals: 4, quietFor: []time.Duration{lost, 0}}, 20 * time.Second},
		"slow every time":     {quietStore{quietFor: []time.Duration{slow, slow, lost, 0}}, slow + 20*time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			test.store.fakeStore = newFakeStore(1, 1)
			run(t, test.store.fakeStore, func(f *fixture) {
				f.Store = &test.store
				began := time.Now()
				f.read(history(keyRange(20, 60)))
				if took := time.Since(began); took > test.within {
					t.Errorf("it took %s", took)
				}
			})
		})
	}
}

func TestRefusalsDoNotLengthenTheWaitForAHungPage(t *testing.T) {
	var hung time.Duration
	store := &hookedStore{before: func(ctx context.Context, read int64) error {
		if read <= 4 {
			return errInjected
		}
		if began := time.Now(); read == 5 {
			<-ctx.Done()
			hung = time.Since(began)
		}
		return ctx.Err()
	}}
	if store.read(t, snapshot(keyRange(0, 10))); hung > readPatience {
		t.Errorf("it waited %s", hung)
	}
}

func TestAFailingShardIsAskedAboutOnceASecond(t *testing.T) {
	var heals time.Time
	store := &hookedStore{before: func(_ context.Context, read int64) error {
		if read == 1 {
			heals = time.Now().Add(time.Minute)
		}
		if time.Now().Before(heals) {
			return errInjected
		}
		return nil
	}}
	if reads := store.read(t, snapshot(keyRange(0, 10))); reads > 90 {
		t.Errorf("it was asked %d times in a minute", reads)
	}
}

// A node that has not answered may still be reading.
func TestACancelledReadKeepsItsSlotAWhile(t *testing.T) {
	store := newFakeStore(1, 1)
	store.frozen = 1
	run(t, store, func(f *fixture) {
		_, stop := f.start(snapshot(keys.Everything))
		time.Sleep(time.Second)
		stop()
		time.Sleep(time.Second)
		if _, nodes := f.Slots.Stats(); nodes[0].ScansRunning != 1 {
			t.Errorf("a second after its read was cancelled, the node is %v", nodes[0])
		}
	})
}

// lockedStore begins every page with the lock of a transaction that stays open.
type lockedStore struct {
	*fakeStore
	reads, staleBypasses atomic.Int64
}

func (s *lockedStore) ReadPage(_ context.Context, r tikv.PageRequest) (tikv.Page, error) {
	time.Sleep(time.Millisecond)
	s.reads.Add(1)
	if r.Bypass.TS != 0 && r.Bypass.TS != r.TS {
		s.staleBypasses.Add(1)
	}
	return tikv.Page{End: r.Span.Start, Locks: []*tikv.Lock{{LockVersion: 7}}}, nil
}

func (*lockedStore) ResolveForRead(_ context.Context, ts uint64, _ []*tikv.Lock, _ tikv.Bypass) (tikv.Bypass, bool, error) {
	return tikv.Bypass{TS: ts}, true, nil
}

// A transaction that commits after one try's timestamp may commit before the next one's.
func TestARollingPageWaitsForALockAndJudgesItAnew(t *testing.T) {
	store := &lockedStore{fakeStore: newFakeStore(1, 1)}
	run(t, store.fakeStore, func(f *fixture) {
		f.Store = store
		request := snapshot(keys.Everything)
		request.Source = &Snapshot{TS: func() uint64 { return snapshotTS + uint64(store.reads.Load()) }}
		job, stop := f.start(request)
		defer stop()
		drain(job, time.Minute)
		if reads := store.reads.Load(); reads < 10 || reads > 90 || !strings.Contains(waitingFor(job), "transaction 7") {
			t.Errorf("after %d reads in a minute it is waiting for %s", reads, waitingFor(job))
		}
		for range 3 * backoff.Max / time.Millisecond {
			time.Sleep(time.Millisecond)
			if what := waitingFor(job); !strings.Contains(what, "transaction 7") {
				t.Fatalf("during a try it is waiting for %s", what)
			}
		}
		if stale := store.staleBypasses.Load(); stale > 0 {
			t.Errorf("%d pages passed locks that were judged at another timestamp", stale)
		}
	})
}

// distantStore takes ten seconds to send each page that it has read, or refuses it.
type distantStore struct {
	*fakeStore
	refusing atomic.Bool
}

func (s *distantStore) ReadPage(ctx context.Context, r tikv.PageRequest) (tikv.Page, error) {
	r.MaxRows = 1
	page, err := s.fakeStore.ReadPage(ctx, r)
	if r.Answering != nil {
		r.Answering()
	}
	if s.refusing.Load() {
		return tikv.Page{}, &tikv.ShardError{Reason: tikv.Busy}
	}
	wait.Sleep(ctx, 10*time.Second)
	return page, err
}

func TestAPageOnItsWayHoldsNoSlotButARefusalStillClosesOne(t *testing.T) {
	store := &distantStore{fakeStore: newFakeStore(1, 1)}
	run(t, store.fakeStore, func(f *fixture) {
		f.Store = store
		job, stop := f.start(snapshot(keys.Everything))
		defer stop()
		held := func() uint32 {
			_, nodes := f.Slots.Stats()
			return nodes[0].ScansRunning
		}
		pages := drain(job, 15*time.Second)
		if pages != 1 || job.Progress().Reading != 1 || held() != 0 {
			t.Errorf("after %d pages, the progress is %+v, and %d slots are held", pages, job.Progress(), held())
		}
		store.refusing.Store(true)
		drain(job, 5900*time.Millisecond)
		if held() == 0 {
			t.Error("no slot is closed")
		}
	})
}

// crowdedStore takes a second to send each shard's history, in messages of messageBytes.
type crowdedStore struct {
	*fakeStore
	messageBytes int
	// afterVisits puts the large message after the rows, where it meets a read that is being withdrawn.
	afterVisits bool

	refused, receiving, mostReceiving int
}

func (s *crowdedStore) History(ctx context.Context, r tikv.HistoryRequest, visit func(*tikv.Row) bool) error {
	r.Messages.LargestBytes = s.messageBytes
	if s.messageBytes > r.Messages.MaxBytes {
		s.locked(func() { s.refused++ })
		rows := 0
		_ = s.fakeStore.History(ctx, r, func(row *tikv.Row) bool { rows++; return (s.afterVisits || rows < 3) && visit(row) })
		return tikv.ErrMessageTooLarge
	}
	s.locked(func() { s.receiving++; s.mostReceiving = max(s.mostReceiving, s.receiving) })
	defer s.locked(func() { s.receiving-- })
	time.Sleep(time.Second)
	return s.fakeStore.History(ctx, r, visit)
}

func TestAReadOfHistoryTakesMemoryForItsMessagesFirst(t *testing.T) {
	const shards, gateBytes, messageBytes = 100, 32 << 20, 5 << 20
	for _, afterVisits := range []bool{false, true} {
		store := &crowdedStore{fakeStore: newFakeStore(1, shards), messageBytes: messageBytes, afterVisits: afterVisits}
		store.valueBytes = func(int) int { return 30_000 }
		run(t, store.fakeStore, func(f *fixture) {
			f.Store, f.Gate = store, newGate(gateBytes)
			f.read(history(keyRange(0, keyCount)))
		})
		if held := (store.mostReceiving - unboundedReads) * messageCopies * messageBytes; held > gateBytes || store.refused > shards/2 {
			t.Errorf("messages took %d MiB at once, and %d were refused", held>>20, store.refused)
		}
	}
}
