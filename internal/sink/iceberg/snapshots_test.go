package iceberg

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parquet-go/parquet-go"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

func (f *fixture) tagged(w *writer) string {
	m := w.loaded(f, "a")
	return fmt.Sprint(f.read(w.lake, snapshotOf(m, m.Refs[compactedTag].Snapshot)))
}

// A reader of changes follows the parents, and takes the files that each of those snapshots has added.
func TestTheChangesOfTheSnapshotsAddUpToTheTable(t *testing.T) {
	inBubble(t, "compact-interval=2s", func(t *testing.T, f *fixture) {
		w := f.open()
		for id := range int64(12) {
			if id%5 == 3 {
				must(t, w.clear(1), w.put(sinktest.Row(1, -id, "", 1)), w.Flush(at(w.state.ResumeTS+1, row.Range(1))))
			}
			must(t, w.put(sinktest.Row(1, id, "", 1)))
			f.idle(w, 1)
			m, added, ancestors := w.loaded(f, "a"), 0, 0
			for next := m.shown(); next != 0; next, ancestors = snapshotOf(m, next).Parent, ancestors+1 {
				manifests, _, err := readAvro[manifest](t.Context(), w.lake, snapshotOf(m, next).List)
				must(t, err)
				for _, one := range manifests {
					if one.Snapshot == next {
						added += int(one.AddedRows)
					}
				}
			}
			if rows := len(f.read(w.lake, snapshotOf(m, m.shown()))); added != rows || id == 7 && ancestors != 5 {
				t.Fatalf("%d snapshots add %d rows, and the table has %d", ancestors, added, rows)
			}
		}
	})
}

func TestTheTagFollowsATableThatFallsIdle(t *testing.T) {
	inBubble(t, "", func(t *testing.T, f *fixture) {
		w := f.open()
		must(t, w.put(sinktest.Row(1, 2, "", 1)), w.Flush(at(1)), w.put(sinktest.Row(1, 1, "", 2)), w.Flush(at(2)))
		if f.idle(w, 2); f.tagged(w) != "map[1: 2:]" {
			t.Error("the tag has", f.tagged(w))
		}
	})
}

func TestNarrowedRowsLeaveTheTableAndItsTagDuringAReplay(t *testing.T) {
	inBubble(t, "", func(t *testing.T, f *fixture) {
		w, a := f.open(), keys.Set{row.Range(1)}
		must(t, w.put(sinktest.Row(1, 1, "secret", 100)), w.Flush(at(100)))
		w.part.Scope = func() destination.Scope {
			return destination.Scope{Start: destination.Start{Owed: a, Narrowed: row.Ranges([]int64{1, 2})}}
		}
		must(t, w.Define(sinktest.Listing(f.tables[0])), w.clear(1), w.put(sinktest.Row(1, 2, "", 2)), w.endWindows())
		for range 2 {
			must(t, w.put(sinktest.Row(1, 2, "", 3)), w.Flush(at(3, a...)))
			synctest.Wait()
		}
		if got := f.shown(w, "a") + f.tagged(w); got != "map[2:]map[2:]" || w.loaded(f, "b") != nil {
			t.Error("the removed table is still there, or readers get", got)
		}
	})
}

func TestTheTagsSnapshotIsInOrderAndStaysForRetainOnceTheTagMoves(t *testing.T) {
	inBubble(t, "retain=5s&compact-interval=12s", func(t *testing.T, f *fixture) {
		w, namedAt := f.open(), map[int64]time.Time{}
		for i := range 40 {
			switch i { // A compaction lasts for some flushes.
			case 10:
				must(t, w.jobSlots.Acquire(t.Context(), concurrentJobs))
			case 16:
				w.jobSlots.Release(concurrentJobs)
			}
			must(t, w.put(sinktest.Row(1, 1, fmt.Sprint(i), 1)))
			f.idle(w, 1)
			m := w.loaded(f, "a")
			namedAt[m.shown()], namedAt[m.Refs[compactedTag].Snapshot] = time.Now(), time.Now()
			for id, last := range namedAt {
				if age := time.Since(last); age <= w.retain && !m.has(id) || age > 2*w.retain && m.has(id) {
					t.Fatalf("%s after a snapshot last had a name, the table's having it is %t", age, m.has(id))
				}
			}
			slices.SortStableFunc(m.Snapshots, func(a, b snapshot) int { return cmp.Compare(a.Time, b.Time) })
			if !slices.IsSortedFunc(m.Snapshots, func(a, b snapshot) int {
				return strings.Compare(fmt.Sprintf("%03s", a.Summary[checkpointSummary]), fmt.Sprintf("%03s", b.Summary[checkpointSummary]))
			}) {
				t.Fatal("by their times the snapshots are", m.Snapshots)
			}
		}
	})
}

func TestOnlyAColumnWithExactValuesIsScannedAgainForARenameOrADrop(t *testing.T) {
	t.Parallel()
	renamed, dropped, other := sinktest.Table(1, "a"), sinktest.Table(1, "a"), sinktest.Table(1, "a")
	renamed.Columns[1].Name, dropped.Columns = "remark", dropped.Columns[:1]
	other.Columns[0].Name, other.Indexes[0].Parts[0].Column = "number", "number"
	for _, after := range []*fairfeedv1.Table{renamed, dropped, other} {
		for _, note := range []string{"text", "not UTF-8: \xff"} {
			f := newFixture(t, "")
			w := f.open()
			must(t, w.put(sinktest.Row(1, 1, note, 1), sinktest.Row(1, 2, "", 1)), w.Flush(at(1)), w.Define(ddl(f.tables[0], after)), w.Flush(at(2)))
			if want := note != "text" && after != other; (len(f.rescans) > 0) != want {
				t.Errorf("with %q, the change to %v asks for %v", note, after.Columns, f.rescans)
			}
		}
	}
}

func TestVerifyComparesExactValuesInAnyOrder(t *testing.T) {
	digest := func(exact string) any {
		return entryOf(sinktest.Table(1, "a"), []parquet.Value{{}, parquet.ValueOf(exact), parquet.ValueOf("key")}, new([]byte)).Digest
	}
	if first := digest(`{"a":1,"b":2}`); first != digest(`{"b":2,"a":1}`) || first == digest(`{"a":1,"b":3}`) {
		t.Error("the digest goes by the order, or not by the values")
	}
}

func TestFilesFollowThePace(t *testing.T) {
	inBubble(t, "", func(t *testing.T, f *fixture) {
		w, want := f.open(), map[int64]string{}
		w.part.Pace.TooLarge(2 << 10)
		for pass := range 3 {
			for id := range int64(700) {
				want[id] = fmt.Sprint(pass)
				must(t, w.put(sinktest.Row(1, id, want[id], 1)))
			}
			f.idle(w, 1)
			for _, one := range filesOf(w.byID[1].manifests) {
				if one.Bytes > 3<<10 {
					t.Fatalf("a file has %d bytes", one.Bytes)
				}
			}
		}
		f.idle(w, 2)
		if m := w.loaded(f, "a"); w.byID[1].deleteFiles() > 0 || !maps.Equal(f.read(w.lake, snapshotOf(m, m.shown())), want) {
			t.Error("the table is wrong, or is not compacted")
		}
	})
}
