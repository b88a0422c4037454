package refill

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/capture/changelog"
	"github.com/fairfeed/fairfeed/internal/deliver/backfill"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/schedule/headroom"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
	"github.com/fairfeed/fairfeed/internal/schedule/slots"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

const (
	// Each letter is a key, and a shard. All their changes take about debtBytes.
	letters           = "abcdefgh"
	from, to   uint64 = 1 << 30, 1<<30 + 1<<12
	valueBytes        = 1000
	debtBytes         = 4 << 20
	plenty            = 1 << 30
)

// store has one hot key, and many changes at the very ends of periods.
type store struct {
	backfill.Store
	commits   map[string][]uint64
	reads     atomic.Int64
	safepoint uint64
	readTime  time.Duration
}

func newStore(seed uint64) *store {
	s, random := &store{commits: make(map[string][]uint64)}, rand.New(rand.NewPCG(seed, 0))
	for ts := from + 1; ts <= to; ts++ {
		key := string(letters[max(random.IntN(2*len(letters))-len(letters), 0)])
		s.commits[key] = append(s.commits[key], ts)
	}
	return s
}

func (s *store) SafepointWithin(context.Context, time.Duration) (uint64, error) {
	return s.safepoint, nil
}

func (*store) Lookup(context.Context, keys.Set, int) (routes []tikv.Route, rest keys.Set, _ error) {
	for i, letter := range letters {
		routes = append(routes, tikv.Route{Range: keys.Prefix([]byte{byte(letter)}), Node: uint64(1 + i%2)})
	}
	return routes, nil, nil
}

func (s *store) History(_ context.Context, request tikv.HistoryRequest, visit func(*tikv.Row) bool) error {
	s.reads.Add(1)
	time.Sleep(max(s.readTime, 100*time.Millisecond))
	key := request.Span.Start[:1]
	for _, ts := range slices.Backward(s.commits[key]) {
		wanted := ts > request.From && ts <= request.To && request.Span.Contains(key)
		if wanted && !visit(&tikv.Row{Key: []byte(key), Value: make([]byte, valueBytes), CommitTS: ts}) {
			break
		}
	}
	return nil
}

func (s *store) KeyHistory(_ context.Context, request tikv.HistoryRequest, _ *tikv.KeyCursor, maxBytes int, visit func(*tikv.Row)) (uint64, error) {
	time.Sleep(10 * time.Millisecond)
	for _, ts := range s.commits[request.Span.Start] {
		if ts > request.From && ts <= request.To {
			visit(&tikv.Row{Key: []byte(request.Span.Start), Value: make([]byte, valueBytes), CommitTS: ts})
			if maxBytes -= valueBytes; maxBytes <= 0 {
				return ts, nil
			}
		}
	}
	return request.To, nil
}

type fixture struct {
	*Shelf
	t     *testing.T
	store *store
	dir   string
}

// run gives test a shelf, and then checks that it forgets everything.
func run(t *testing.T, seed uint64, diskBytes int64, test func(*fixture)) {
	synctest.Test(t, func(t *testing.T) {
		quiet := slog.New(slog.DiscardHandler)
		broker := slots.New(slots.Config{Self: "self", Cap: 1, Logger: quiet})
		broker.SetMembers([]string{"self"})
		f := &fixture{t: t, store: newStore(seed), dir: t.TempDir()}
		pool := &backfill.Pool{Store: f.store, Slots: broker, Gate: headroom.NewGate(1e15, 8<<20), Disk: scratch.Open(t.TempDir(), plenty)}
		f.Shelf = NewShelf(Config{Backfill: pool, Log: changelog.New(changelog.Config{Logger: quiet}), Disk: scratch.Open(f.dir, diskBytes)})
		var running sync.WaitGroup
		t.Cleanup(running.Wait)
		running.Go(func() { _ = broker.Run(t.Context()) })
		running.Go(func() { f.Run(t.Context()) })
		test(f)
		time.Sleep(2 * linger)
		if files, _ := os.ReadDir(f.dir); len(files) > 0 || f.config.Disk.Used() != 0 || pool.Gate.Used().Memory != 0 || pool.Jobs() != 0 {
			t.Errorf("%d files, %d jobs and %d bytes of memory are left", len(files), pool.Jobs(), pool.Gate.Used().Memory)
		}
	})
}

// Claim is that of a leg which ends at once, and leaves its refill for the next.
func (f *fixture) Claim(reader Reader, order Order) *Refill {
	claimed := f.Shelf.Claim(reader, order)
	f.Unclaim(reader, claimed, true)
	return claimed
}

// release has reader's next leg finish with its refill.
func (f *fixture) release(reader Reader, order Order) {
	f.Unclaim(reader, f.Shelf.Claim(reader, order), false)
}

func order(start, end string, from uint64) Order {
	clock := func(int) (since, due time.Time) { return time.Now(), time.Now().Add(time.Minute) }
	request := backfill.Request{Ranges: keys.Set{{Start: start, End: end}}, Lane: queue.Lane{Class: queue.History}, Clock: clock}
	return Order{Request: request, From: from, To: to}
}

// check reads r, which must have every change up to the end of each period, and none beyond.
func (f *fixture) check(r *Refill) error {
	<-r.Ready()
	owed := r.order.Ranges
	if r.order.SomeKeys {
		owed = r.Keys()
	} else if !slices.Equal(owed, r.Keys()) {
		f.t.Fatalf("it has only %v of %v", r.Keys(), owed)
	}
	got := make(map[string][]uint64)
	for period := r.After(r.order.From); period != nil; period = r.After(period.End) {
		err := r.Read(period, func(int) error { return nil }, func(changes []byte, _ float64, _ time.Duration) error {
			for c := range change.All(changes) {
				if !r.order.SomeKeys || owed.Contains(string(c.Key)) {
					got[string(c.Key)] = append(got[string(c.Key)], c.CommitTS)
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
		for key, commits := range f.store.commits {
			want := slices.DeleteFunc(slices.Clone(commits), func(ts uint64) bool { return ts <= r.order.From || ts > period.End || !owed.Contains(key) })
			if !slices.Equal(got[key], want) {
				f.t.Fatalf("up to %d, %s has %d changes, want these %d in order", period.End, key, len(got[key]), len(want))
			}
		}
	}
	return nil
}

func TestPassesGiveEveryChangeInTimeOrder(t *testing.T) {
	for seed, c := range []struct{ diskBytes, leastPasses, mostPasses int64 }{{plenty, 1, 1}, {debtBytes / 2, 2, 3}, {debtBytes / 6, 6, 8}, {debtBytes / 40, 40, 60}} {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			run(t, uint64(seed), c.diskBytes, func(f *fixture) {
				var passes int64
				for ts := from; ts < to; passes++ {
					r := f.Claim(Reader{}, order("a", "i", ts))
					if err := f.check(r); err != nil || r.To() <= ts {
						t.Fatalf("the pass from %d came to %d: %v", ts, r.To(), err)
					}
					ts = r.To()
				}
				if passes < c.leastPasses || passes > c.mostPasses {
					t.Errorf("it took %d passes", passes)
				}
			})
		})
	}
}

// The first key has half of the changes, and the disk holds those.
func TestAFullRefillKeepsTheKeysThatItHasRead(t *testing.T) {
	for seed := range uint64(4) {
		run(t, seed, debtBytes*9/10, func(f *fixture) {
			left, passes := order("a", "i", from), 0
			for left.SomeKeys = true; len(left.Ranges) > 0; passes++ {
				r := f.Claim(Reader{}, left)
				if err := f.check(r); err != nil || r.To() != to {
					t.Fatalf("the pass over %v came to %d: %v", left.Ranges, r.To(), err)
				}
				left.Ranges = left.Ranges.Subtract(r.Keys())
				time.Sleep(2 * linger)
			}
			if passes < 2 || passes > 3 {
				t.Errorf("it took %d passes", passes)
			}
		})
	}
}

func TestReadersShareARefillThatCoversThem(t *testing.T) {
	run(t, 1, plenty, func(f *fixture) {
		first, withPrevious := f.Claim(Reader{}, order("b", "h", from+5)), order("b", "h", from+5)
		withPrevious.Previous = change.DeletedRows
		for i, c := range []struct {
			order  Order
			shares bool
		}{{order("b", "h", from+5), true}, {order("c", "e", from+99), true}, {order("a", "e", from+5), false}, {order("b", "h", from), false}, {withPrevious, false}} {
			if shares := f.Claim(Reader{Subscription: uint64(1 + i)}, c.order) == first; shares != c.shares {
				t.Errorf("order %d: shares is %t", i, shares)
			}
		}
		f.release(Reader{}, order("b", "h", from+5))
		if err := f.check(first); err != nil || first.To() != to {
			t.Errorf("it ended with its first reader: %v", err)
		}
	})
}

func TestAnEstablishedStreamWaitsForNoNewcomersRefill(t *testing.T) {
	run(t, 1, plenty, func(f *fixture) {
		newcomer, established := order("b", "h", from), order("b", "h", from)
		newcomer.Lane.Class, established.Lane.Class = queue.Page, queue.History
		slow := f.Claim(Reader{}, newcomer)
		if f.Claim(Reader{Subscription: 1}, established) == slow {
			t.Error("it joined a refill that waits behind every older snapshot")
		}
	})
}

func TestASmallDebtWaitsForNoLargeOnesRefill(t *testing.T) {
	run(t, 1, plenty, func(f *fixture) {
		large, small := order("a", "i", from), order("b", "c", from)
		large.Lane, small.Lane = queue.BySize(queue.History, 1<<20), queue.BySize(queue.History, 1<<10)
		slow := f.Claim(Reader{}, large)
		if f.Claim(Reader{Subscription: 1}, small) == slow {
			t.Error("it joined a refill that has a thousand times as much to read")
		}
		<-slow.Ready()
		if f.Claim(Reader{Subscription: 2}, small) != slow {
			t.Error("it did not share a refill that is ready")
		}
	})
}

func TestARefillTakesRoomFromALargerOne(t *testing.T) {
	run(t, 1, debtBytes/4, func(f *fixture) {
		large := f.Claim(Reader{}, order("a", "b", from))
		<-large.Ready()
		before, small := large.To(), f.Claim(Reader{Subscription: 1}, order("b", "c", from))
		if err := errors.Join(f.check(small), f.check(large)); err != nil || small.To() != to || large.To() >= before || large.failed() {
			t.Errorf("the small one keeps up to %d, and the large one %d after %d: %v", small.To(), large.To(), before, err)
		}
	})
}

func TestAFailedRefillKeepsNothingAndIsTriedAgainLater(t *testing.T) {
	for name, fail := range map[string]func(*fixture){
		"history is gone": func(f *fixture) { f.store.safepoint = from + 1 },
		"no disk":         func(f *fixture) { f.config.Disk = scratch.Open(filepath.Join(os.DevNull, "data"), plenty) },
		"damaged disk": func(f *fixture) {
			r := f.Claim(Reader{}, order("a", "i", from))
			<-r.Ready()
			files, _ := filepath.Glob(filepath.Join(f.dir, "*"))
			if err := errors.Join(os.Truncate(files[0], 0), f.check(r)); !errors.Is(err, ErrUnreadable) {
				f.t.Errorf("it was read with %v", err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			run(t, 1, plenty, func(f *fixture) {
				fail(f)
				r := f.Claim(Reader{}, order("a", "i", from))
				<-r.Ready()
				if r.After(from) != nil || !r.Overflowed() || f.Claim(Reader{}, order("a", "i", from)) != r {
					f.t.Errorf("it keeps up to %d", r.To())
				}
				time.Sleep(linger)
				if f.Claim(Reader{}, order("a", "i", from)) == r {
					f.t.Error("it is not tried again")
				}
			})
		})
	}
}

// The first slice has nine sixteenths of the changes, and each of the other seven has one. The disk holds a quarter of all.
func TestAStreamsRefillsShareTheDiskByTime(t *testing.T) {
	run(t, 0, debtBytes/4+int64(len(letters))*periodCount*fileBytes/2, func(f *fixture) {
		var refills []*Refill
		for _, letter := range letters {
			refills = append(refills, f.Claim(Reader{Start: string(letter), Consumer: true}, order(string(letter), string(letter+1), from)))
		}
		for _, r := range refills {
			<-r.Ready()
		}
		for i, r := range refills {
			if share := float64(r.length()) / float64(to-from); f.check(r) != nil || share < 0.2 {
				t.Errorf("slice %d has %.2f of the time", i, share)
			}
		}
	})
}

func TestARefillWaitsForADeviceThatIsBehind(t *testing.T) {
	run(t, 0, plenty, func(f *fixture) {
		written := make(chan struct{})
		f.config.Disk.InterceptUpkeep(func() { <-written })
		f.store.readTime = 3 * time.Second
		r := f.Claim(Reader{Consumer: true}, order("a", "i", from))
		for r.bytes.Load() == 0 {
			time.Sleep(10 * time.Millisecond)
		}
		time.Sleep(5100 * time.Millisecond) // Its first file is now overdue.
		before := r.bytes.Load()
		if time.Sleep(4 * time.Second); r.bytes.Load() != before || r.Finished() {
			t.Errorf("it has gone on from %d bytes to %d", before, r.bytes.Load())
		}
		close(written)
		if err := f.check(r); err != nil || r.Overflowed() {
			t.Errorf("once the device caught up, it got %v, and reached %d", err, r.To())
		}
	})
}
