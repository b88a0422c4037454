package changelog

import (
	"context"
	"errors"
	"math"
	"os"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/schedule/headroom"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

// newSpilledFixture has over a turn's worth of blocks on its disk.
func newSpilledFixture(t *testing.T) *fixture {
	f := newFixture(t, t.TempDir(), plenty)
	f.grow(400)
	return f
}

// takeAllTurns leaves every cursor to wait for the disk.
func (f *fixture) takeAllTurns() {
	for (&Cursor{log: f.Log, AwaitDisk: giveUp}).takeTurn() == nil {
	}
}

func giveUp(<-chan struct{}) error { return context.Canceled }

// contend leaves a turn free, and a request waiting behind every cursor that is too large ever to be granted.
func (f *fixture) contend() {
	f.turns = headroom.NewGate(1, 4*maxTurnBytes)
	f.turns.Settle(queue.Cost{Memory: 3 * maxTurnBytes})
	f.turns.Ask(headroom.Request{Lane: queue.Lane{Class: queue.Page}, Rank: math.MaxUint64, Cost: queue.Cost{Memory: 2 * maxTurnBytes}})
}

func (f *fixture) turnsTaken() int64 { return f.turns.Used().Memory / maxTurnBytes }

func oneKey(i int) keys.Set { return keys.Set{{Start: key(i), End: keys.Next(key(i))}} }

func TestWhatAReaderHasIsLeftOutOfTheDiskToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSpilledFixture(t)
		cursor, _ := f.cursorAt(everything, 0)
		cursor.Above = 300
		for range 3 {
			batch, err := cursor.Read()
			had := slices.ContainsFunc(slices.Collect(change.All(batch.Changes)), func(c change.Change) bool { return c.CommitTS <= cursor.Above })
			if err != nil || had || len(batch.Changes) == 0 || batch.LowTS <= cursor.Above {
				t.Fatalf("it read %d bytes from %d, and %v; some were not wanted: %t", len(batch.Changes), batch.LowTS, err, had)
			}
		}
	})
}

func TestDiskIsReadOnlyInATurnAndMemoryWithout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSpilledFixture(t)
		f.takeAllTurns()
		recent, behind := f.seek(everything, uint64(len(f.all))), f.seek(everything, 0)
		recent.AwaitDisk, behind.AwaitDisk = giveUp, giveUp
		if err := f.finish(recent); err != nil {
			t.Errorf("reading memory: %v", err)
		}
		_, err := behind.Read()
		if _, waiting := f.turns.Shortage(false); !errors.Is(err, context.Canceled) || behind.Passed() > 0 || f.Floor() > 0 || waiting {
			t.Errorf("a cursor that gave up waiting got %v and passed %d blocks. The floor is %d, and it still waits: %v", err, behind.Passed(), f.Floor(), waiting)
		}
	})
}

func TestFurthestBehindGoesFirstAndNoTurnIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, t.TempDir(), plenty)
		f.takeAllTurns()
		all := f.turnsTaken()
		var order []uint64
		for _, passed := range []uint64{30, 10, 40, 20} {
			go func() {
				// The second gives up at the very moment at which it is granted.
				c := &Cursor{log: f.Log, AwaitDisk: func(granted <-chan struct{}) error {
					<-granted
					order = append(order, passed)
					return map[uint64]error{20: context.Canceled}[passed]
				}}
				c.SkipTo(passed)
				if c.takeTurn() == nil {
					f.endTurn()
				}
			}()
		}
		synctest.Wait()
		f.endTurn()
		synctest.Wait()
		if !slices.Equal(order, []uint64{10, 20, 30, 40}) || f.turnsTaken() != all-1 {
			t.Errorf("the turns went to %v, and %d of %d are still taken", order, f.turnsTaken(), all)
		}
	})
}

func TestAnEstablishedReaderPassesNewcomersThatAreFurtherBehind(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, t.TempDir(), plenty)
		f.takeAllTurns()
		var order []uint64
		for passed, class := range map[uint64]queue.Class{10: queue.Page, 20: queue.Page, 30: queue.History} {
			go func() {
				c := f.NewCursor()
				c.Class = class
				if c.SkipTo(passed); c.takeTurn() == nil {
					order = append(order, passed)
					f.endTurn()
				}
			}()
		}
		synctest.Wait()
		f.endTurn()
		if synctest.Wait(); !slices.Equal(order, []uint64{30, 10, 20}) {
			t.Errorf("the turns went to %v", order)
		}
	})
}

func TestTurnEndsThoughItFindsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newSpilledFixture(t)
		r := f.seek(keys.Set{{Start: key(20) + "a", End: key(20) + "b"}}, 0)
		if more, err := f.step(r); !more || err != nil || f.turnsTaken() > 0 {
			t.Errorf("one read passed %d blocks with error %v, and kept %d turns", r.Passed(), err, f.turnsTaken())
		}
	})
}

func TestCursorsThatWaitShareWhatIsRead(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	synctest.Test(t, func(t *testing.T) {
		f := newSpilledFixture(t)
		f.contend()
		if err := f.finish(f.seek(oneKey(20), 0)); err != nil {
			t.Fatal(err)
		}
		for _, name := range f.files() {
			if err := os.Truncate(name, 0); err != nil {
				t.Fatal(err)
			}
		}
		if err := f.finish(f.seek(oneKey(20), 0)); err != nil {
			t.Errorf("the second cursor read the disk again: %v", err)
		}
	})
}

func TestSharedChunksMatchModel(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, t.TempDir(), plenty)
		f.contend()
		if outcomes := f.churn(); outcomes[nil] == 0 || len(outcomes) > 1 {
			t.Errorf("the cursors ended with %v", outcomes)
		}
	})
}

// A block is 10 ms of changes, so a call for each would lose ground on any disk that takes longer.
func TestSmallBlocksAreReadManyToACall(t *testing.T) {
	const blocks = 4000
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, t.TempDir(), plenty)
		for i := range blocks {
			c := change.Change{Key: []byte(key(i % keyCount)), CommitTS: uint64(i + 1), Value: make([]byte, 2000)}
			f.all = append(f.all, c)
			f.Append(change.Append(nil, &c))
			synctest.Wait()
		}
		for _, ranges := range []keys.Set{everything, oneKey(20)} {
			calls, read := 0, int64(0)
			f.config.Disk.Intercept(func(bytes int) { calls, read = calls+1, read+int64(bytes) })
			if err := f.finish(f.seek(ranges, 0)); err != nil || calls > blocks/40 || read > f.Stats().DiskBytes*4/3 {
				t.Errorf("%v took %d calls for %d bytes, of the %d on disk: %v", ranges, calls, read, f.Stats().DiskBytes, err)
			}
		}
	})
}

func TestCursorsInLineForAVerySlowDiskDoNotEachTryIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, calls := newSpilledFixture(t), 0
		f.turns = headroom.NewGate(1, maxTurnBytes)
		f.config.Disk.Intercept(func(int) {
			calls++
			time.Sleep(scratch.Slack * 2 / 5)
		})
		var readers sync.WaitGroup
		for range 8 {
			readers.Go(func() {
				r := f.seek(everything, 0)
				var err error
				for more := true; more; {
					more, err = f.step(r)
				}
				if !errors.Is(err, scratch.ErrSlow) {
					t.Errorf("a cursor ended with %v", err)
				}
			})
		}
		if readers.Wait(); calls > 3 || f.turnsTaken() > 0 {
			t.Errorf("they made %d calls, and kept %d turns", calls, f.turnsTaken())
		}
	})
}
