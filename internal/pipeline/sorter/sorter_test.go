package sorter

import (
	"cmp"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

func appendPut(encoded []byte, key string, ts uint64) []byte {
	return change.Append(encoded, &change.Change{Key: []byte(key), Value: []byte("value"), CommitTS: ts, Op: fairfeedv1.Change_PUT})
}

func add(t testing.TB, s *Sorter, encoded []byte) {
	if err := s.Add(encoded); err != nil {
		t.Fatal(err)
	}
}

func collect(t *testing.T, all iter.Seq2[[]byte, error]) (changes []change.Change) {
	for encoded, err := range all {
		if err != nil {
			t.Fatal(err)
		}
		changes = slices.AppendSeq(changes, change.All(encoded))
	}
	return changes
}

// addInKeyOrder changes each key at every timestamp, and adds key after key.
func addInKeyOrder(t *testing.T, s *Sorter, keys, timestamps int) (bytes int) {
	for key := range keys {
		var encoded []byte
		for ts := range uint64(timestamps) {
			encoded = appendPut(encoded, fmt.Sprint(key), ts+1)
		}
		add(t, s, encoded)
		bytes += len(encoded)
	}
	return bytes
}

func TestADebtInKeyOrderIsNotReadAgainForEachBatch(t *testing.T) {
	const keys, checkpoints = 600, 300
	for memory, mostReads := range map[int64]int{1: 3, 100 << 10: 2, 1 << 20: 1} {
		disk, moved := scratch.Open(t.TempDir(), 1<<30), 0
		disk.Intercept(func(bytes int) { moved += bytes })
		s := New(budget.New(memory), disk)
		bytes := addInKeyOrder(t, s, keys, checkpoints)
		for ts := uint64(1); ts <= checkpoints; ts++ {
			if got := collect(t, s.Through(ts)); len(got) != keys || len(s.runs) > 3*mergeWidth+int(memory)*keys/bytes {
				t.Fatalf("the batch up to %d has %d changes, from %d runs", ts, len(got), len(s.runs))
			}
			s.DropThrough(ts)
		}
		if moved > 2*mostReads*bytes*101/100 || disk.Used() > 0 {
			t.Errorf("with %d bytes of memory, %d were written and read for a debt of %d, and %d are left", memory, moved, bytes, disk.Used())
		}
	}
}

func TestADebtInMemoryIsNotScannedAgainForEachBatch(t *testing.T) {
	s := New(budget.New(1<<20), nil)
	bytes := addInKeyOrder(t, s, 1, 100)
	for ts := range uint64(90) {
		s.DropThrough(ts + 1)
	}
	if left := len(s.runs[0].chunks[0].encoded); left > bytes/10 {
		t.Errorf("the last ten batches must read %d bytes of %d", left, bytes)
	}
}

// Another user takes and frees the disk, so that merges of every level fail midway.
func TestADiskThatFillsDuringAMergeLosesAndReordersNothing(t *testing.T) {
	for seed := range uint64(6) {
		random, whole, memory := rand.New(rand.NewPCG(seed, 0)), scratch.Open(t.TempDir(), 8<<20), budget.New(40<<10)
		s, sent := New(memory, whole.Part(1<<30)), make([]uint64, 20)
		for range 400 {
			var encoded []byte
			for range 1 + random.IntN(300) {
				key := random.IntN(1 + random.IntN(len(sent)))
				sent[key]++
				encoded = appendPut(encoded, string(rune(key)), sent[key])
			}
			other, err := whole.Create()
			if err != nil {
				t.Fatal(err)
			}
			if memory.Free() < 10<<10 && random.IntN(4) == 0 {
				_, _ = other.Append(make([]byte, whole.Free()-random.Int64N(200<<10)))
			}
			_ = s.Add(encoded)
			other.Remove()
		}
		got := make([]uint64, len(sent))
		for ts := uint64(0); len(s.runs) > 0; s.DropThrough(ts) {
			ts += 1 + random.Uint64N(500)
			for _, c := range collect(t, s.Through(ts)) {
				if got[c.Key[0]]++; c.CommitTS != got[c.Key[0]] || c.CommitTS > ts {
					t.Fatalf("seed %d: the batch up to %d has %v", seed, ts, c)
				}
			}
		}
		if !slices.Equal(got, sent) || whole.Used() > 0 || memory.Used() != 0 {
			t.Errorf("seed %d: got %v of %v, and it keeps %d bytes of disk and %d of memory", seed, got, sent, whole.Used(), memory.Used())
		}
	}
}

// Many transactions share each commit timestamp, and so do snapshot rows.
func TestChangesComeOutAsASortInMemoryWouldGiveThem(t *testing.T) {
	for seed := range uint64(30) {
		random := rand.New(rand.NewPCG(seed, 1))
		s := New(budget.New([]int64{1, 4 << 10, 1 << 20}[seed%3]), scratch.Open(t.TempDir(), 1<<30))
		var model []change.Change
		for step, passed := 0, uint64(0); step < 200; step++ {
			switch random.IntN(20) {
			case 0:
				set, ts := keys.Set{keys.Prefix(fmt.Append(nil, random.IntN(10)))}, passed+random.Uint64N(10)
				s.Rewind(set, ts)
				model = slices.DeleteFunc(model, func(c change.Change) bool { return c.StartTS != 0 && c.CommitTS > ts && set.Contains(string(c.Key)) })
			case 1:
				passed += random.Uint64N(8)
				slices.SortStableFunc(model, func(a, b change.Change) int {
					return cmp.Or(cmp.Compare(a.CommitTS, b.CommitTS), cmp.Compare(a.Op, b.Op), cmp.Compare(a.StartTS, b.StartTS))
				})
				want := slices.DeleteFunc(slices.Clone(model), func(c change.Change) bool { return c.CommitTS > passed })
				unsorted := collect(t, s.Through(passed))
				for range 2 {
					if got := collect(t, s.SortedThrough(passed)); fmt.Sprint(got) != fmt.Sprint(want) || len(unsorted) != len(want) {
						t.Fatalf("seed %d, up to %d: got %d unsorted, and\n%v, want\n%v", seed, passed, len(unsorted), got, want)
					}
				}
				s.DropThrough(passed)
				model = model[len(want):]
			default:
				var encoded []byte
				for range random.IntN(12) {
					c := change.Change{Key: fmt.Append(nil, random.Uint32()), CommitTS: passed + 1 + random.Uint64N(20), StartTS: random.Uint64N(4), Op: fairfeedv1.Change_PUT}
					if c.StartTS == 0 {
						c.Op = fairfeedv1.Change_SNAPSHOT
					}
					encoded, model = change.Append(encoded, &c), append(model, c)
				}
				add(t, s, encoded)
			}
		}
		s.DropAll()
	}
}

// Whoever sends the changes stands still during a spill, and a gigabyte would take seconds.
func TestALargeDebtGoesToDiskAStepAtATime(t *testing.T) {
	const memory, messageBytes = 3 * indexedRunBytes, 1 << 20
	disk := scratch.Open(t.TempDir(), 1<<30)
	s := New(budget.New(memory), disk)
	defer s.DropAll()
	message := change.Append(nil, &change.Change{Key: []byte("a"), Value: make([]byte, messageBytes), CommitTS: 1, Op: fairfeedv1.Change_PUT})
	for range memory/messageBytes + 1 {
		add(t, s, message)
	}
	if s.InMemory() < memory/4 || s.InMemory() > memory/2 {
		t.Errorf("%d bytes are in memory, and %d on disk", s.InMemory(), disk.Used())
	}
}

func TestASorterDoesNotSpillCrumbsBecauseAnotherHasTheMemory(t *testing.T) {
	memory, disk := budget.New(1<<20), scratch.Open(t.TempDir(), 1<<30)
	memory.Add(2 << 20)
	s := New(memory, disk)
	defer s.DropAll()
	if add(t, s, appendPut(nil, "a", 1)); disk.Used() > 0 {
		t.Error("one change went to the disk")
	}
	if addInKeyOrder(t, s, 10, 1000); s.InMemory() > 1<<20/chunksInMemory {
		t.Errorf("it keeps %d bytes in memory", s.InMemory())
	}
}

// BenchmarkOneBusySecond holds 400,000 changes of 100 bytes, which 40 legs bring every 10 ms, and takes them out.
func BenchmarkOneBusySecond(b *testing.B) {
	const legs, ticks, rows = 40, 100, 100
	random := rand.New(rand.NewPCG(1, 2))
	messages := make([][]byte, legs*ticks)
	for i := range messages {
		for range rows {
			ts := uint64(10+i/legs)*10_000 + random.Uint64N(30_000)
			messages[i] = change.Append(messages[i], &change.Change{Key: make([]byte, 19), Value: make([]byte, 100), StartTS: ts - 9, CommitTS: ts, Op: fairfeedv1.Change_PUT})
		}
	}
	run := func(name string, memory int64, through func(*Sorter, uint64) iter.Seq2[[]byte, error]) {
		b.Run(name, func(b *testing.B) {
			s := New(budget.New(memory), scratch.Open(b.TempDir(), 1<<30))
			for b.Loop() {
				for _, message := range messages {
					add(b, s, message)
				}
				for _, err := range through(s, s.Newest()) {
					if err != nil {
						b.Fatal(err)
					}
				}
				s.DropAll()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/(legs*ticks*rows), "ns/row")
		})
	}
	run("unsorted", 1<<30, (*Sorter).Through)
	run("sorted", 1<<30, (*Sorter).SortedThrough)
	run("sorted on disk", 8<<20, (*Sorter).SortedThrough)
}

func TestASorterThatFillsTheDiskFailsBeforeOneThatHoldsLittle(t *testing.T) {
	memory, disk := budget.New(1<<20), scratch.Open(t.TempDir(), 4<<20)
	large, small := New(memory, disk), New(memory, disk)
	defer large.DropAll()
	defer small.DropAll()
	rowAt := func(ts uint64, bytes int) []byte {
		return change.Append(nil, &change.Change{Key: []byte("k"), Value: make([]byte, bytes), CommitTS: ts})
	}
	for ts := uint64(1); large.Add(rowAt(ts, 1<<10)) == nil; ts++ {
		if err := small.Add(rowAt(ts, 64<<10)); err != nil {
			t.Fatalf("the sorter of one row failed first: %v", err)
		}
		small.DropAll()
	}
}
