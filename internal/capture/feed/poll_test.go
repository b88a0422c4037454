package feed

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/capture/assembly"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

const lockedKey = "rival"

// polledStore is one shard that answers polls at once. The test changes it only while the feed is at rest.
type polledStore struct {
	Store
	rows              []tikv.Row
	lockTS, safepoint uint64
	laterLocks        []*tikv.Lock
	catchUps          int
	// small says that a glance can show it to be unchanged.
	small bool
	// freshScans counts the scans for locks that told the node of a timestamp.
	freshScans int
}

func (s *polledStore) Resolve(ctx context.Context, route tikv.Route, floor, ts uint64, heard func()) (uint64, error) {
	s.freshScans++
	return s.ResolveSettled(ctx, route, floor, ts, heard)
}

func (s *polledStore) ResolveSettled(_ context.Context, _ tikv.Route, floor, ts uint64, _ func()) (uint64, error) {
	return max(floor, min(ts, s.lockTS)), nil
}

// ScanLocks gives the oldest lock a page to itself.
func (s *polledStore) ScanLocks(_ context.Context, route tikv.Route, _ uint64) ([]*tikv.Lock, keys.Range, error) {
	if !route.Range.Contains(lockedKey) {
		return s.laterLocks, keys.Range{}, nil
	}
	return []*tikv.Lock{{Key: []byte(lockedKey), LockVersion: s.lockTS}}, keys.Range{Start: keys.Next(lockedKey), End: route.Range.End}, nil
}

func (s *polledStore) Unchanged(_ context.Context, _ tikv.Route, from, to uint64) bool {
	return s.small && !slices.ContainsFunc(s.rows, func(row tikv.Row) bool { return from < row.CommitTS && row.CommitTS <= to })
}

func (s *polledStore) Safepoint(context.Context) (uint64, error) { return s.safepoint, nil }

func (s *polledStore) History(_ context.Context, r tikv.HistoryRequest, visit func(*tikv.Row) bool) error {
	s.catchUps++
	for _, row := range s.rows {
		if r.Span.Contains(string(row.Key)) && r.From < row.CommitTS && row.CommitTS <= r.To && !visit(&row) {
			break
		}
	}
	return nil
}

var spanning = route(1, 1, 1, "a", "z")

// withPolls follows some of one shard that spans the unfed keys.
func withPolls(t *testing.T, memoryBytes int64, followed keys.Set, store *polledStore, test func(*rig)) {
	withRig(t, memoryBytes, func(r *rig) {
		r.nodeLocked(1) // while the feed is stopped, so that it is not dialled
		store.Store, r.store, r.life = r.store, store, r.t.Context()
		r.directory = []tikv.Route{spanning}
		r.Follow(followed, 100)
		r.routerTurn(tikv.MaxLookup)
		test(r)
	})
}

func TestUnfedKeysAreResolvedShortOfTheirLocksWhileOtherChangesArrive(t *testing.T) {
	store := &polledStore{lockTS: 130, rows: []tikv.Row{committed("refund/1", "3", 140), committed("refund/1", "2", 120), committed("refund/1", "1", 110)}}
	withPolls(t, plentyOfMemory, set("refund/", "refund0"), store, func(r *rig) {
		r.wantRegistrations(1)
		r.wantLogged("PUT refund/1=1@110", "PUT refund/1=2@120", "PUT refund/1=3@140")
		r.reroute()
		r.wantLogged()
		r.wantCoverage(span("r", "s"), 100, 130)
		if slowest := r.Slowest(set("r", "s"), 1)[0]; store.catchUps != 2 || len(r.blocked[130]) != 1 || !strings.Contains(slowest.WaitingFor, "transaction") {
			t.Fatalf("after %d catch-ups the resolver is given %v, and the shard is %v", store.catchUps, r.blocked, slowest)
		}
		store.lockTS = never
		r.reroute()
		r.wantLogged()
		r.wantCoverage(span("r", "s"), 100, r.Now())
	})
}

func TestPollLeavesAGapForWhatItCannotLog(t *testing.T) {
	rows := []tikv.Row{committed("r1", "2", 120), committed("r1", "1", 110)}
	withPolls(t, 4*assembly.RowBytes(&rows[0]), set("r", "s"), &polledStore{lockTS: 130, rows: rows}, func(r *rig) {
		r.wantLogged()
		r.wantCoverage(span("r", "s"), 130, 130)
	})
	withPolls(t, plentyOfMemory, set("r", "s"), &polledStore{lockTS: 130, safepoint: 115, rows: rows}, func(r *rig) {
		r.wantLogged("PUT r1=2@120")
		r.wantCoverage(span("r", "s"), 115, 130)
	})
}

func TestNeighbourOfUnfedKeysIsPolledOnlyAfterAWriteEndsItsRegistration(t *testing.T) {
	store, orders := &polledStore{lockTS: never}, route(1, 1, 1, "a", "r")
	withPolls(t, plentyOfMemory, set("order/", "order0"), store, func(r *rig) {
		event := func(event tikv.Event) {
			event.Group, event.Shard = sharedGroup, orders.Name()
			r.receive(1, tikv.Batch{Events: []tikv.Event{event}})
		}
		r.wantRegistrations(1, "1 from 100")
		store.rows = []tikv.Row{committed("order/1", "2", 120), committed("order/1", "1", 110)}
		event(tikv.Event{Rows: []tikv.Row{initialized, store.rows[1]}})
		r.readSafepoint(0)
		r.wantLogged("PUT order/1=1@110")
		if store.catchUps > 0 {
			t.Fatal("it polled although nobody follows an unfed key")
		}

		event(tikv.Event{Err: &tikv.ShardError{Reason: tikv.ShardNotFound}})
		r.routerTurn(tikv.MaxLookup)
		r.wantLogged("PUT order/1=2@120")
		r.wantCoverage(orders.Range, 100, r.Now())
		r.wantRegistrations(1)

		r.pass(flapWindow + time.Second)
		r.routerTurn(tikv.MaxLookup)
		if sent := r.requests(1); len(sent) != 1 || sent[0].Route != orders {
			t.Fatalf("after a calm spell it sent %+v", sent)
		}
	})
}

func TestShardThatSpansTheUnfedKeysCountsOnce(t *testing.T) {
	withPolls(t, plentyOfMemory, keys.Set{spanning.Range}, &polledStore{lockTS: never}, func(r *rig) {
		r.wantRegistrations(1, "1 from 100", "1 from 100")
		for _, of := range []keys.Set{{spanning.Range}, set("r", "s"), set("b", "c").Union(set("t", "u"))} {
			if counts := r.Count(of); counts.Total != 1 {
				t.Errorf("%v has the shards {%v}", of, counts)
			}
		}
	})
}

func TestIdlePollsSpareTheNode(t *testing.T) {
	for name, test := range map[string]struct {
		small       bool
		maxCatchUps int
		maxLag      time.Duration
	}{
		"few versions":  {small: true, maxCatchUps: 0, maxLag: 1300 * time.Millisecond},
		"many versions": {small: false, maxCatchUps: 20, maxLag: maxPollPeriod + 300*time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			store, above := &polledStore{lockTS: never, small: test.small}, route(1, 1, 1, "s", "z")
			withPolls(t, plentyOfMemory, set("r", "z"), store, func(r *rig) {
				r.initializeAll()
				// play has the node resolve its registered shard once a second, and returns the polled one's longest lag.
				play := func(seconds int) (lag time.Duration) {
					for tick := range seconds * ticksPerSecond {
						r.pass(tickInterval)
						r.nodes[1].check(true, false)
						if tick%ticksPerSecond == 0 {
							r.resolve(r.Now(), above)
						}
						r.routerTurn(tikv.MaxLookup)
						_, resolved := r.coverage(set("r", "s"))
						lag = max(lag, tso.Sub(r.Now(), resolved))
					}
					return lag
				}
				play(15)
				store.catchUps, store.freshScans = 0, 0
				if lag := play(60); lag > test.maxLag || store.catchUps > test.maxCatchUps || store.freshScans > 0 {
					t.Fatalf("a minute took %d catch-ups and %d fresh scans, with a lag of %v", store.catchUps, store.freshScans, lag)
				}
				store.rows = []tikv.Row{committed("r1", "1", r.Now()+1)}
				play(4)
				r.wantLogged(fmt.Sprint("PUT r1=1@", store.rows[0].CommitTS))
			})
		})
	}
}

func TestPollThatAimsAheadOfAStoppedClockIsSoonFollowedByAnother(t *testing.T) {
	store, above := &polledStore{lockTS: never, small: true}, route(1, 1, 1, "s", "z")
	withPolls(t, plentyOfMemory, set("r", "z"), store, func(r *rig) {
		r.initializeAll()
		r.reroute()
		// Placement was away for a minute. The node has heard from it again, and the feed has not.
		back := tso.Add(r.Now(), time.Minute)
		r.resolve(back, above)
		r.reroute()
		r.wantCoverage(span("r", "s"), 100, back)

		r.now.Store(tso.Add(back, time.Second))
		r.resolve(r.Now(), above)
		r.pass(maxPollPeriod)
		r.reroute()
		r.wantCoverage(span("r", "s"), 100, r.Now())
	})
}

func TestEveryOldTransactionOnUnfedKeysGoesToTheResolverAtOnce(t *testing.T) {
	store := &polledStore{lockTS: 130, laterLocks: []*tikv.Lock{{LockVersion: 131}, {LockVersion: 132}}}
	withPolls(t, plentyOfMemory, set("r", "s"), store, func(r *rig) {
		r.settle()
		if len(r.blocked) != 3 {
			t.Fatalf("after one poll the resolver is given %v", r.blocked)
		}
	})
}

// A successor takes over only once its shards are resolved, and it starts them where that transaction holds the stream.
func TestUnfedKeysThatStartAtAnOpenTransactionAreResolvedUpToIt(t *testing.T) {
	withPolls(t, plentyOfMemory, set("r", "s"), &polledStore{lockTS: 100}, func(r *rig) {
		r.wantLogged()
		r.wantCoverage(span("r", "s"), 100, 100)
	})
}

func TestUnfedKeysGoOnArrivingHoweverMuchIsWrittenBesideALock(t *testing.T) {
	const rowsThatFit = 3
	store, sample := &polledStore{lockTS: 100, laterLocks: []*tikv.Lock{{Key: []byte("rz"), LockVersion: 100}}}, committed("r0", "1", 110)
	withPolls(t, 4*rowsThatFit*assembly.RowBytes(&sample), set("r", "s"), store, func(r *rig) {
		for i := range 2 * rowsThatFit {
			r.settle()
			row := committed(fmt.Sprint("r", i), "1", r.Now()+1)
			store.rows = append(store.rows, row)
			r.reroute()
			r.wantLogged(fmt.Sprintf("PUT %s=1@%d", row.Key, row.CommitTS))
		}
		if caughtUp := r.CaughtUp(set("r", "s")); caughtUp != r.Now() {
			t.Errorf("it has caught up to %d, at %d", caughtUp, r.Now())
		}
		store.laterLocks, store.rows = nil, append(store.rows, committed("rz", "1", 101))
		r.reroute()
		r.wantLogged("PUT rz=1@101")
		store.lockTS, store.rows = never, append(store.rows, committed(lockedKey, "1", 101))
		r.reroute()
		r.wantLogged("PUT " + lockedKey + "=1@101")
		r.wantCoverage(span("r", "s"), 100, r.Now())
	})
}

func TestACommitThatNoPollCanHoldBesideALockLeavesAGap(t *testing.T) {
	const rowsThatFit = 3
	sample := committed("r0", "1", 110)
	for name, wasOpen := range map[string]bool{"between two polls": false, "whose locks were seen": true} {
		t.Run(name, func(t *testing.T) {
			store := &polledStore{lockTS: 100}
			if wasOpen {
				store.laterLocks = []*tikv.Lock{{Key: []byte("rz"), LockVersion: 105}}
			}
			withPolls(t, 4*rowsThatFit*assembly.RowBytes(&sample), set("r", "s"), store, func(r *rig) {
				r.settle()
				commitTS := r.Now() + 1
				if store.laterLocks = nil; wasOpen {
					commitTS = 106
				}
				for i := range 2 * rowsThatFit {
					row := committed(fmt.Sprint("r", i), "1", commitTS)
					row.StartTS = 105
					store.rows = append(store.rows, row)
				}
				r.reroute()
				if missing, upTo := r.Missing(set("r", "s"), change.NoPrevious, keys.Progress{TS: 100}); len(missing) == 0 || upTo < commitTS {
					t.Errorf("the log lacks %v up to %d, after a commit at %d", missing, upTo, commitTS)
				}
				later := committed("r9", "1", r.Now()+1)
				store.rows = append(store.rows, later)
				r.reroute()
				r.wantLogged(fmt.Sprint("PUT r9=1@", later.CommitTS))
			})
		})
	}
}

func TestManyCommitsBesideALockTakeSeveralPollsAndLeaveNoGap(t *testing.T) {
	store, sample := &polledStore{lockTS: 100}, committed("r0", "1", 110)
	withPolls(t, 4*assembly.RowBytes(&sample), set("r", "s"), store, func(r *rig) {
		r.settle()
		first := tso.Add(r.Now(), time.Millisecond)
		store.rows = []tikv.Row{committed("r0", "1", first+2), committed("r1", "1", first), committed("r2", "1", first+1)}
		for _, i := range []int{1, 2, 0} {
			r.reroute()
			r.wantLogged(fmt.Sprintf("PUT r%d=1@%d", i, store.rows[i].CommitTS))
		}
		r.wantCoverage(span("r", "s"), 100, 100)
	})
}
