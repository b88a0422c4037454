package changelog

import (
	"errors"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

var (
	quarters                  = []string{"", key(10), key(20), key(30)}
	firstQuarter, lastQuarter = keys.Set{{End: key(10)}}, keys.Set{{Start: key(30), End: keys.Infinity}}
)

// The blocks come to twice the disk, as when a snapshot's last slice has long waited its turn.
func TestAFullDiskKeepsTheSliceThatAReaderAwaits(t *testing.T) {
	for name, await := range map[string]func(*fixture){
		"pinned":   func(f *fixture) { f.Pin(lastQuarter, 0) },
		"expected": func(f *fixture) { f.Expect(lastQuarter[0], 0, true) },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, t.TempDir(), 16<<20)
				f.SetSlices(quarters)
				for range 50 {
					f.grow(10)
					await(f)
					time.Sleep(expectFor / 2)
				}
				if err := f.finish(f.seek(lastQuarter, 0)); err != nil {
					t.Errorf("the slice that was awaited: %v", err)
				}
				floor := f.FloorOf(firstQuarter)
				if _, err := f.cursorAt(everything, floor-1); !errors.Is(err, ErrTruncated) {
					t.Errorf("a cursor from below another slice's floor got %v", err)
				}
				if err := f.finish(f.seek(firstQuarter, floor)); err != nil || floor > uint64(len(f.all))*4/5 || f.Stats().DiskError != nil {
					t.Errorf("another slice has lost %d of %d, and is read with %v; the disk's error is %v", floor, len(f.all), err, f.Stats().DiskError)
				}
			})
		})
	}
}

func TestAStalledReaderLeavesOtherSlicesAShareOfTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const diskChanges = 16 << 10 // of about a kilobyte each
		f := newFixture(t, t.TempDir(), diskChanges<<10)
		f.SetSlices(quarters)
		f.Pin(lastQuarter, 0)
		late := f.seek(firstQuarter, 0)
		late.Close() // so that the log does not wait for it
		f.grow(500)
		if err := f.finish(late); !errors.Is(err, ErrTruncated) || f.FloorOf(lastQuarter) > 0 {
			t.Errorf("a cursor in an evicted segment got %v, and another slice's floor is %d", err, f.FloorOf(lastQuarter))
		}
		f.grow(1000)
		if kept := uint64(len(f.all)) - f.FloorOf(firstQuarter); kept < diskChanges*awaitedAgeing/unwantedAgeing {
			t.Errorf("the log reaches back %d changes", kept)
		}
	})
}

// The disk holds nearly all of what is awaited. A slice that lacks any of its changes must be read from the store whole.
func TestADiskThatIsALittleTooSmallLosesFewSlicesAndSparesFirst(t *testing.T) {
	for _, lastIsSpare := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, t.TempDir(), 16<<20)
			f.SetSlices(quarters)
			var spans []keys.Range
			for i, start := range quarters {
				spans = append(spans, keys.Range{Start: start, End: append(quarters[1:], keys.Infinity)[i]})
			}
			for len(f.all) < 17<<10 {
				f.grow(10)
				for i, span := range spans {
					f.Expect(span, 0, lastIsSpare && i == 3)
				}
				time.Sleep(time.Second)
			}
			lost := slices.DeleteFunc(slices.Clone(spans), func(span keys.Range) bool { return f.FloorOf(keys.Set{span}) == 0 })
			if len(lost) != 1 || lastIsSpare && lost[0] != spans[3] {
				t.Errorf("with a spare: %t; it has lost the oldest changes of %v", lastIsSpare, lost)
			}
		})
	}
}

// The disk takes two thirds of what comes. The second quarter has half of the bytes, and nobody reads the first.
func TestASlowDiskLosesWhatIsUnreadAndThenTheHeaviestSlice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := Config{Disk: scratch.Open(t.TempDir(), plenty), MemoryBytes: 4 * memoryBytes, Logger: slog.New(slog.DiscardHandler)}
		f := &fixture{Log: New(config), t: t}
		f.SetSlices(quarters)
		heavyQuarter := keys.Set{{Start: key(10), End: key(20)}}
		heavy, light, s := f.seek(heavyQuarter, 0), f.seek(keys.Set{{Start: key(20), End: keys.Infinity}}, 0), spiller{Log: f.Log}
		var budget int64
		for range 500 {
			var encoded []byte
			for _, k := range []int{5, 11, 12, 13, 25, 35} {
				c := change.Change{Key: []byte(key(k)), CommitTS: uint64(len(f.all) + 1), Value: make([]byte, 10<<10)}
				f.all, encoded = append(f.all, c), change.Append(encoded, &c)
			}
			f.Append(encoded)
			budget = min(budget, 0) + int64(len(encoded))*2/3
			for used := config.Disk.Used(); budget > 0 && s.spillOldest(); used = config.Disk.Used() {
				budget -= config.Disk.Used() - used
			}
		}
		if err := f.finish(light); err != nil {
			t.Errorf("the reader of the light slices got %v", err)
		}
		if err := f.finish(heavy); !errors.Is(err, ErrTruncated) {
			t.Errorf("the reader of the heavy slice got %v", err)
		}
		for _, set := range []keys.Set{firstQuarter, heavyQuarter} {
			if floor := f.FloorOf(set); floor == 0 || f.finish(f.seek(set, floor)) != nil {
				t.Errorf("%v cannot be read from its floor of %d", set, floor)
			}
		}
		if !errors.Is(f.Stats().DiskError, errSlowDisk) || f.droppedBytes("disk_slow") == 0 {
			t.Errorf("%v bytes were dropped, and the disk's error is %v", f.droppedBytes("disk_slow"), f.Stats().DiskError)
		}
	})
}

// Each quarter's files are overdue by half of what is allowed, the third's by a little more. Only the last quarter has a reader.
func TestADeviceThatIsBehindIsSparedTheLargestSlicesThatNobodyAwaits(t *testing.T) {
	for overdueEach, wantLost := range map[int64][]bool{
		overdueBytes / 5:   {false, false, false, false},
		overdueBytes / 4:   {false, false, true, false},
		overdueBytes * 2:   {true, true, true, false},
		overdueBytes*2 + 1: {true, true, true, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			config := Config{Disk: scratch.Open(t.TempDir(), plenty), MemoryBytes: 4 * memoryBytes, Logger: slog.New(slog.DiscardHandler)}
			f := &fixture{Log: New(config), t: t}
			f.SetSlices(quarters)
			reader, s := f.seek(lastQuarter, 0), spiller{Log: f.Log}
			for range 200 {
				var encoded []byte
				for _, k := range []int{5, 15, 25, 35} {
					c := change.Change{Key: []byte(key(k)), CommitTS: uint64(len(f.all) + 1), Value: make([]byte, 10<<10)}
					f.all, encoded = append(f.all, c), change.Append(encoded, &c)
				}
				for f.Append(encoded); s.spillOldest(); {
				}
			}
			overdue := make(map[*scratch.File]int64)
			for i, seg := range s.mu.segments[len(s.mu.segments)-4:] {
				overdue[seg.file] = overdueEach + []int64{0, 0, 1, 0}[i]
			}
			s.relieveDisk(func(file *scratch.File) int64 { return overdue[file] })
			s.freeSegments()
			for i, start := range quarters {
				set := keys.Set{{Start: start, End: append(quarters[1:], keys.Infinity)[i]}}
				if floor := f.FloorOf(set); (floor > 0) != wantLost[i] || f.finish(f.seek(set, floor)) != nil {
					t.Errorf("with %d bytes overdue, quarter %d has a floor of %d, or cannot be read from there", overdueEach, i, floor)
				}
			}
			if err := f.finish(reader); errors.Is(err, ErrTruncated) != wantLost[3] || f.Stats().DiskIsSlow() != wantLost[2] {
				t.Errorf("with %d bytes overdue, the reader got %v, and the disk's error is %v", overdueEach, err, f.Stats().DiskError)
			}
		})
	}
}

// The disk is at its limit, so the oldest files go as new ones come. A reader stays a few times the memory behind.
func TestASlowRemovalOfAFileCostsTheLogNoNewChanges(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, t.TempDir(), 64*memoryBytes)
		f.grow(1300)
		removing, removals := make(chan struct{}), 0
		f.config.Disk.InterceptUpkeep(func() { removals++; <-removing })
		r := f.seek(everything, uint64(len(f.all)))
		f.grow(60)
		close(removing)
		synctest.Wait()
		if err := f.finish(r); err != nil || removals == 0 || f.droppedBytes("disk_slow") > 0 {
			t.Errorf("during %d removals, %v bytes were lost, and the reader got %v", removals, f.droppedBytes("disk_slow"), err)
		}
	})
}

// A rolling snapshot's position trails its slowest leg, so it reserves what the others have long read.
func TestADeviceThatIsBehindIsSparedWhatASnapshotHasReservedAndRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{Log: New(Config{Disk: scratch.Open(t.TempDir(), plenty), MemoryBytes: memoryBytes, Logger: slog.New(slog.DiscardHandler)}), t: t}
		f.SetSlices(quarters)
		f.Reserve(keys.Everything, 0)
		slowest, s := f.seek(lastQuarter, 0), spiller{Log: f.Log}
		for range 100 {
			var encoded []byte
			for _, k := range []int{5, 35} {
				c := change.Change{Key: []byte(key(k)), CommitTS: uint64(len(f.all) + 1), Value: make([]byte, 20<<10)}
				f.all, encoded = append(f.all, c), change.Append(encoded, &c)
			}
			for f.Append(encoded); s.spillOldest(); {
			}
		}
		prompt := f.seek(firstQuarter, uint64(len(f.all)))
		defer prompt.Close()
		s.relieveDisk(func(*scratch.File) int64 { return overdueBytes })
		if err := f.finish(slowest); err != nil || f.FloorOf(firstQuarter) == 0 {
			t.Errorf("what was read has a floor of %d, and the slowest leg got %v", f.FloorOf(firstQuarter), err)
		}
	})
}
