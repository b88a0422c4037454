package changelog

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

const (
	keyCount    = 40
	memoryBytes = 1 << 20
	plenty      = 1 << 30
)

var everything = keys.Set{keys.Everything}

// key makes groups of keys that differ only after the eight bytes that a block sorts by first.
func key(i int) string { return fmt.Sprintf("k%d/........%d", i/10, i%10) }

// fixture is a running log, and the list of all that was appended to it. It needs a synctest bubble.
type fixture struct {
	*Log
	t      *testing.T
	dir    string
	random *rand.Rand
	all    []change.Change
}

func newFixture(t *testing.T, dir string, diskBytes int64) *fixture {
	config := Config{Disk: scratch.Open(dir, diskBytes), MemoryBytes: memoryBytes, Logger: slog.New(slog.DiscardHandler)}
	f := &fixture{Log: New(config), t: t, dir: dir, random: rand.New(rand.NewPCG(1, uint64(diskBytes)))}
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { f.Run(ctx) })
	t.Cleanup(func() {
		cancel()
		running.Wait()
		if len(f.files()) > 0 {
			t.Errorf("%v outlived the log", f.files())
		}
	})
	return f
}

func (f *fixture) files() []string {
	names, _ := filepath.Glob(filepath.Join(f.dir, "*"))
	return names
}

// grow appends blocks of up to a few chunks. Timestamps ascend for each key, but not across keys.
func (f *fixture) grow(blocks int) {
	for range blocks {
		var encoded []byte
		for range 1 + f.random.IntN(100) {
			k := f.random.IntN(keyCount)
			c := change.Change{Key: []byte(key(k)), CommitTS: uint64(len(f.all) + 1 + 7*k), Value: bytes.Repeat([]byte{byte(len(f.all))}, f.random.IntN(2000))}
			f.all, encoded = append(f.all, c), change.Append(encoded, &c)
		}
		f.Append(encoded)
		clear(encoded)
		synctest.Wait()
	}
}

func (l *Log) cursorAt(ranges keys.Set, ts uint64) (*Cursor, error) {
	c := l.NewCursor()
	return c, c.Add(ranges, ts)
}

type reader struct {
	*Cursor
	from uint64
	got  []change.Change
}

func (f *fixture) seek(ranges keys.Set, ts uint64) *reader {
	f.t.Helper()
	cursor, err := f.cursorAt(ranges, ts)
	if err != nil {
		f.t.Fatalf("seeking to %d with the floor at %d: %v", ts, f.Floor(), err)
	}
	return &reader{Cursor: cursor, from: ts}
}

func (f *fixture) seekAnywhere() *reader {
	ranges := make([]keys.Range, 1+f.random.IntN(6))
	for i := range ranges {
		start := f.random.IntN(keyCount)
		ranges[i] = keys.Range{Start: key(start), End: key(start + 1 + f.random.IntN(5))}
	}
	set := keys.NewSet(ranges...)
	return f.seek(set, f.FloorOf(set)+f.random.Uint64N(500))
}

// step reads one batch, and keeps its memory to show that nothing reuses it.
func (f *fixture) step(r *reader) (more bool, err error) {
	batch, err := r.Read()
	if err != nil {
		return false, err
	}
	for c := range change.All(batch.Changes) {
		r.got = append(r.got, c)
		if c.CommitTS < batch.LowTS {
			f.t.Fatalf("a batch from %d holds a change at %d", batch.LowTS, c.CommitTS)
		}
	}
	return batch.More, nil
}

// finish reads to the end. Unless the log says that it was truncated, the answer must be whole.
func (f *fixture) finish(r *reader) (err error) {
	f.t.Helper()
	defer r.Close()
	for more := true; more; {
		more, err = f.step(r)
	}
	if errors.Is(err, ErrTruncated) {
		return err
	}
	got := slices.DeleteFunc(r.got, func(c change.Change) bool { return c.CommitTS <= r.from })
	want := slices.DeleteFunc(slices.Clone(f.all), func(c change.Change) bool {
		return c.CommitTS <= r.from || !r.ranges.Contains(string(c.Key))
	})
	if err != nil || !bytes.Equal(encodeByKey(got), encodeByKey(want)) {
		f.t.Fatalf("%v above %d: read %d changes and %v, want %d in each key's order", r.ranges, r.from, len(got), err, len(want))
	}
	return nil
}

func encodeByKey(changes []change.Change) (encoded []byte) {
	slices.SortStableFunc(changes, func(a, b change.Change) int { return bytes.Compare(a.Key, b.Key) })
	for _, c := range changes {
		encoded = change.Append(encoded, &c)
	}
	return encoded
}

func TestCursorsMatchModel(t *testing.T) {
	for name, c := range map[string]struct {
		dir                  string
		diskBytes            int64
		loses, fails, sliced bool
	}{
		"large disk":    {diskBytes: plenty},
		"small disk":    {diskBytes: 1 << 20, loses: true},
		"sliced":        {diskBytes: plenty, sliced: true},
		"small, sliced": {diskBytes: 1 << 20, loses: true, sliced: true},
		"full disk":     {diskBytes: 300 << 10, loses: true},
		"no disk":       {loses: true},
		"missing disk":  {dir: filepath.Join(os.DevNull, "data"), diskBytes: plenty, loses: true, fails: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, cmp.Or(c.dir, t.TempDir()), c.diskBytes)
				if c.sliced {
					f.SetSlices(quarters)
				}
				outcomes := f.churn()
				if outcomes[nil] == 0 || c.loses != (outcomes[ErrTruncated] > 0) || c.fails != (f.Stats().DiskError != nil) {
					t.Errorf("the cursors ended with %v, and the disk's error is %v", outcomes, f.Stats().DiskError)
				}
			})
		})
	}
}

// churn opens, advances and finishes cursors at random while the log grows and is trimmed.
func (f *fixture) churn() map[error]int {
	outcomes := make(map[error]int)
	readers := make([]*reader, 12)
	for range 120 {
		f.grow(f.random.IntN(4))
		f.Keep(uint64(max(len(f.all)-3000, 0)))
		time.Sleep(trimInterval / 2)
		synctest.Wait()
		if memory, disk := f.Stats().MemoryBytes, f.Stats().DiskBytes; memory > memoryBytes || disk > f.config.Disk.Limit() {
			f.t.Fatalf("the log holds %d bytes in memory and %d on disk", memory, disk)
		}
		switch r := &readers[f.random.IntN(len(readers))]; {
		case *r == nil:
			*r = f.seekAnywhere()
		case f.random.IntN(2) == 0:
			_, _ = f.step(*r) // an error comes again at the next read
		default:
			outcomes[f.finish(*r)]++
			*r = nil
		}
	}
	return outcomes
}

func TestDamagedDiskRaisesTheFloor(t *testing.T) {
	for name, damage := range map[string]func(data []byte) []byte{
		"torn":    func(data []byte) []byte { return data[:len(data)/2] },
		"corrupt": func(data []byte) []byte { data[len(data)/2] ^= 1; return data },
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, t.TempDir(), plenty)
				f.grow(40)
				data, err := os.ReadFile(f.files()[0])
				if err := cmp.Or(err, os.WriteFile(f.files()[0], damage(data), 0o600)); err != nil {
					t.Fatal(err)
				}
				if f.finish(f.seek(everything, 0)) == nil {
					t.Fatal("the damage went unnoticed")
				}
				if _, err := f.cursorAt(everything, 0); !errors.Is(err, ErrTruncated) {
					t.Errorf("seeking below the damage: %v", err)
				}
				for floor := f.Floor(); f.finish(f.seek(everything, floor)) != nil; floor = f.Floor() {
					if f.Floor() == floor {
						t.Fatalf("the floor stays at %d, which cannot be read from", floor)
					}
				}
			})
		})
	}
}

func (f *fixture) droppedBytes(reason string) float64 {
	return testutil.ToFloat64(f.dropped.WithLabelValues(reason))
}

func TestLogAtItsLimitLosesOnlyItsOldestFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 16 << 20
		f := newFixture(t, t.TempDir(), limit)
		f.grow(400)
		spill, err := f.config.Disk.Part(limit / 32).Create()
		if err != nil {
			t.Fatal(err)
		}
		defer spill.Remove()
		for err == nil {
			_, err = spill.Append(make([]byte, 4<<10))
		}
		for range 40 {
			f.grow(1)
			if disk := f.Stats().DiskBytes; disk < limit/8*7 {
				t.Fatalf("the log on disk fell to %d KiB", disk>>10)
			}
		}
		if err := f.finish(f.seek(everything, f.Floor())); err != nil || f.Stats().DiskError != nil || f.droppedBytes("disk_limit") == 0 {
			t.Errorf("read with error %v; the disk's error is %v, and %v bytes were dropped", err, f.Stats().DiskError, f.droppedBytes("disk_limit"))
		}
	})
}

func TestBurstLosesNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, t.TempDir(), plenty)
		f.grow(100)
		for _, size := range []int{memoryBytes / 3, 3 * memoryBytes} {
			f.Append(change.Append(nil, &change.Change{Key: []byte("k"), CommitTS: 1 << 30, Value: make([]byte, size)}))
			synctest.Wait()
		}
		if floor := f.Floor(); floor != 0 {
			t.Errorf("the floor rose to %d", floor)
		}
	})
}

func TestReaderKeepsWhatIsOnDiskWhenTheDiskStalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := Config{Disk: scratch.Open(t.TempDir(), plenty), MemoryBytes: memoryBytes, Logger: slog.New(slog.DiscardHandler)}
		f := &fixture{Log: New(config), t: t, random: rand.New(rand.NewPCG(1, 1))}
		r, s := f.seek(everything, 0), spiller{Log: f.Log}
		for range 100 {
			for f.grow(1); s.spillOldest(); {
			}
		}
		onDisk := uint64(f.mu.spilled)
		f.grow(100)
		if err := f.finish(r); !errors.Is(err, ErrTruncated) || r.Passed() != onDisk {
			t.Errorf("read %d of the %d blocks on disk, with error %v", r.Passed(), onDisk, err)
		}
		if memory := f.Stats().MemoryBytes; memory > 3*memoryBytes/2 || !errors.Is(f.Stats().DiskError, errSlowDisk) || f.droppedBytes("disk_slow") == 0 {
			t.Errorf("%d bytes are in memory, %v were dropped, and the disk's error is %v", memory, f.droppedBytes("disk_slow"), f.Stats().DiskError)
		}
		if err := f.finish(f.seek(everything, f.Floor())); err != nil {
			t.Errorf("reading from the floor: %v", err)
		}
	})
}

func TestBrokenDiskIsReportedBeforeItIsNeededAndUntilItIsMended(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		obstacle := filepath.Join(t.TempDir(), "data")
		if err := os.WriteFile(obstacle, nil, 0o600); err != nil {
			t.Fatal(err)
		}
		f := newFixture(t, obstacle, plenty)
		time.Sleep(10 * diskCheckInterval)
		broken := f.Stats().DiskError
		if err := os.Remove(obstacle); err != nil {
			t.Fatal(err)
		}
		time.Sleep(4 * diskCheckInterval)
		if mended := f.Stats().DiskError; broken == nil || mended != nil {
			t.Errorf("the disk's error was %v, and then %v", broken, mended)
		}
	})
}

func TestCursorPinsTheLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, t.TempDir(), plenty)
		r := f.seek(everything, 0)
		f.Keep(math.MaxUint64)
		f.grow(40)
		time.Sleep(2 * trimInterval)
		if err := f.finish(r); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * trimInterval)
		if memory, disk := f.Stats().MemoryBytes, f.Stats().DiskBytes; memory+disk != 0 || len(f.files()) > 0 {
			t.Errorf("nobody wants the log, yet it holds %d bytes, and %d in %v", memory, disk, f.files())
		}
	})
}

func TestSparseCursorReadsInSteps(t *testing.T) {
	log := New(Config{MemoryBytes: memoryBytes})
	for ts := range uint64(2 * batchBlocks) {
		log.Append(change.Append(nil, &change.Change{Key: []byte("a"), CommitTS: ts + 1}))
	}
	cursor, _ := log.cursorAt(keys.Set{{Start: "x", End: "y"}}, 0)
	if batch, err := cursor.Read(); err != nil || !batch.More || cursor.Passed() != batchBlocks {
		t.Errorf("read %+v and %v from %d blocks", batch, err, cursor.Passed())
	}
}

func TestStampsAreRetractedOnlyInTheSliceConcerned(t *testing.T) {
	log := New(Config{MemoryBytes: memoryBytes})
	log.Append(change.Append(nil, &change.Change{Key: []byte("a"), CommitTS: 50}))
	own, other := keys.Range{Start: "m", End: keys.Infinity}, keys.Range{End: "m"}
	log.Stamp(keys.Timeline{{Range: other, TS: 40}, {Range: own, TS: 40}})
	for _, c := range []struct {
		slice         keys.Range
		retract, want uint64
	}{{own, 45, 40}, {other, 10, 40}, {own, 30, 30}} {
		log.Retract(keys.Set{c.slice}, c.retract)
		cursor, _ := log.cursorAt(keys.Set{{Start: "x", End: "y"}}, 0)
		if batch, err := cursor.Read(); err != nil || batch.Resolved != c.want || len(batch.Changes) > 0 || cursor.Passed() != 1 {
			t.Errorf("retracted to %d: read %+v, %v", c.retract, batch, err)
		}
	}
}

// FuzzBlock sorts whatever decodes, indexes it again as a read from disk does, and picks a range.
func FuzzBlock(f *testing.F) {
	var seed []byte
	for i, k := range []string{key(2), "", key(1), "k", key(2), "k\x00"} {
		seed = change.Append(seed, &change.Change{Key: []byte(k), CommitTS: uint64(i)})
	}
	f.Add(seed, "k", "l")
	f.Fuzz(func(t *testing.T, data []byte, start, end string) {
		set := keys.NewSet(keys.Range{Start: start, End: end})
		r := rows{data: new(sorter).newBlock([][]byte{data}, noSpare).rows.data}
		r.index()
		var got []change.Change
		r.pick(set, 0, func(run []byte) { got = slices.AppendSeq(got, change.All(run)) })
		want := slices.DeleteFunc(slices.Collect(change.All(data)), func(c change.Change) bool { return !set.Contains(string(c.Key)) })
		if !bytes.Equal(encodeByKey(got), encodeByKey(want)) {
			t.Fatalf("picked %v, want %v", got, want)
		}
		if touches := new(sorter).newBlock([][]byte{data}, noSpare).rows.touches(set.Span()); touches != (len(want) > 0) {
			t.Fatalf("touches is %t, with %d changes in range", touches, len(want))
		}
	})
}

func TestLargeBlockOfManyPartsKeepsEachKeysOrder(t *testing.T) {
	const keyCount, parts = 101, 7
	value := make([]byte, 8*parallelBytes/keyCount/parts)
	encode := func(encoded []byte, k, part int) []byte {
		value[0] = byte(k)
		return change.Append(encoded, &change.Change{Key: fmt.Appendf(nil, "k%03d", k), Value: value, CommitTS: uint64(parts - part)})
	}
	unsorted := make([][]byte, parts)
	var want []byte
	for k := range keyCount {
		for part := range parts {
			unsorted[part], want = encode(unsorted[part], keyCount-1-k, part), encode(want, k, part)
		}
	}
	if got := new(sorter).newBlock(unsorted, noSpare).rows.data; !bytes.Equal(got, want) {
		t.Fatalf("the block's %d bytes differ from the %d wanted", len(got), len(want))
	}
}

func noSpare(int) rows { return rows{} }

func TestBlockIsReusedOnlyOnceItsBatchesAreRecycled(t *testing.T) {
	l := New(Config{MemoryBytes: 1 << 20})
	cursor, _ := l.cursorAt(keys.Set{keys.Everything}, 0)
	l.Keep(math.MaxUint64)
	next := func(ts uint64) (encoded []byte, batch Batch) {
		encoded = change.Append(nil, &change.Change{Key: []byte("k"), CommitTS: ts})
		l.Append(encoded)
		batch, _ = cursor.Read()
		l.dropUnwanted()
		return encoded, batch
	}
	synctest.Test(t, func(t *testing.T) {
		want, first := next(1)
		next(2)
		if !bytes.Equal(first.Changes, want) {
			t.Fatal("a batch was overwritten before it was recycled")
		}
		first.Recycle()
		if l.Stats().SpareBytes == 0 {
			t.Fatal("a spare block is not counted")
		}
		if _, third := next(3); &third.Changes[0] != &first.Changes[0] {
			t.Fatal("a recycled block's memory was not reused")
		}
		time.Sleep(2 * spareFor)
		l.dropUnwanted()
		if len(l.mu.spares) > 0 || l.mu.SpareBytes != 0 {
			t.Fatalf("an idle log keeps %d spares of %d bytes", len(l.mu.spares), l.mu.SpareBytes)
		}
	})
}

func TestACursorLeavesOutWhatItsReaderHasOfACatchUp(t *testing.T) {
	log, random := New(Config{MemoryBytes: plenty}), rand.New(rand.NewPCG(1, 1))
	var all []change.Change
	var encoded []byte
	for i := range keyCount {
		all = append(all, change.Change{Key: []byte(key(i)), CommitTS: tso.Add(1<<50, time.Duration(random.IntN(10))*time.Second)})
		encoded = change.Append(encoded, &all[i])
	}
	log.Append(encoded)
	set := keys.Set{{Start: key(2), End: key(17)}, {Start: key(20), End: key(39)}}
	for second := range 10 {
		cursor, _ := log.cursorAt(set, 0)
		cursor.Above = tso.Add(1<<50, time.Duration(second)*time.Second)
		batch, err := cursor.Read()
		want := slices.DeleteFunc(slices.Clone(all), func(c change.Change) bool { return c.CommitTS <= cursor.Above || !set.Contains(string(c.Key)) })
		if got := slices.Collect(change.All(batch.Changes)); err != nil || batch.LowTS <= cursor.Above || !bytes.Equal(encodeByKey(got), encodeByKey(want)) {
			t.Errorf("above second %d it read %v from %d, and %v", second, got, batch.LowTS, err)
		}
	}
}

func TestAFullBatchAtTheEndOfTheLogIsNoBacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := New(Config{MemoryBytes: plenty})
		cursor, _ := log.cursorAt(everything, 0)
		for ts := range uint64(2) {
			time.Sleep(maxCovered / 2)
			log.Append(change.Append(nil, &change.Change{Key: []byte("k"), CommitTS: 1 + ts, Value: make([]byte, BatchBytes)}))
		}
		first, _ := cursor.Read()
		if last, _ := cursor.Read(); !first.More || last.More || last.Covers != maxCovered/2 {
			t.Errorf("there is more: %t, %t; the last covers %s", first.More, last.More, last.Covers)
		}
	})
}

func BenchmarkBlockOfTableRows(b *testing.B) {
	const count = 20_000
	random := rand.New(rand.NewPCG(1, 0))
	var encoded []byte
	for range count {
		table := binary.BigEndian.AppendUint64([]byte("t"), 1<<63+random.Uint64N(300))
		key := binary.BigEndian.AppendUint64(append(table, "_r"...), 1<<63+random.Uint64N(1<<24))
		encoded = change.Append(encoded, &change.Change{Key: key, CommitTS: 1, Value: make([]byte, 150)})
	}
	var s sorter
	for last := new(block); b.Loop(); {
		last = s.newBlock([][]byte{encoded}, func(int) rows { return last.rows })
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*count), "ns/change")
}
