package iceberg

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/parquet-go/parquet-go"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/files"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

// Spark and PyIceberg read the tables in test/tables. These tests read them with the sink's own code.

var must = sinktest.Must

type fixture struct {
	testing.TB
	*config
	env    destination.Environment
	tables []*fairfeedv1.Table
	// failsIn counts down the writes and removals. The one that takes it to 0 fails, after its effect if failsAfter is set.
	failsIn    atomic.Int64
	failsAfter atomic.Bool
	// owed is what the next stream brings.
	owed    keys.Set
	rescans []keys.Set
}

var errPlanted = errors.New("the call was made to fail")

type flakyPlace struct {
	files.Place
	*fixture
}

func (p flakyPlace) call(effect func() error) error {
	if p.failsIn.Add(-1) != 0 {
		return effect()
	}
	if p.failsAfter.Load() {
		_ = effect()
	}
	return errPlanted
}

func (p flakyPlace) Create(ctx context.Context, name string, data []byte) error {
	return p.call(func() error { return p.Place.Create(ctx, name, data) })
}

func (p flakyPlace) Replace(ctx context.Context, name string, data []byte) error {
	return p.call(func() error { return p.Place.Replace(ctx, name, data) })
}

func (p flakyPlace) Remove(ctx context.Context, name string) error {
	return p.call(func() error { return p.Place.Remove(ctx, name) })
}

func parse(uri *url.URL, params *destination.Params) (destination.Destination, error) {
	params.Text("format")
	return Parse(uri, params)
}

func newFixture(t testing.TB, params string) *fixture {
	f := &fixture{
		TB: t, config: sinktest.Parse(t, parse, "file:lake?"+params).(*config), env: sinktest.Environment(t, nil),
		tables: []*fairfeedv1.Table{sinktest.Table(1, "a"), sinktest.Table(2, "b")}, owed: everything,
	}
	connect := f.connectPlace
	f.connectPlace = func(env destination.Environment) (files.Place, error) {
		place, err := connect(env)
		return flakyPlace{place, f}, err
	}
	return f
}

func (f *fixture) tryOpen() (*writer, error) {
	part := sinktest.Part(1)
	part.Memory = budget.New(1 << 30)
	sinktest.Owe(&part, func() keys.Set { return f.owed })
	part.Rescan = func(_ context.Context, set keys.Set) error {
		f.rescans = append(f.rescans, set)
		return nil
	}
	opened, err := f.Open(f.Context(), f.env, part)
	if err != nil {
		return nil, err
	}
	f.Cleanup(opened.Close)
	opened.Begin(1)
	return opened.(*writer), opened.(*writer).Define(sinktest.Listing(f.tables...))
}

func (f *fixture) open() *writer {
	w, err := f.tryOpen()
	must(f, err)
	return w
}

func at(ts uint64, owed ...keys.Range) destination.Checkpoint {
	token, _ := position.Encode(&pullerv1.Reader{Name: "orders", Epoch: 1}, position.Position{TS: ts, Unscanned: owed})
	if len(owed) > 0 {
		return destination.Checkpoint{Position: token, ResumeTS: ts}
	}
	return destination.Checkpoint{Position: token, ResumeTS: ts, Watermark: ts}
}

func (w *writer) put(changes ...change.Change) error { return w.Write(slices.Values(changes)) }

func (w *writer) loaded(f *fixture, table string) *metadata {
	m, err := w.catalog.load(f.Context(), name{"shop", table})
	must(f, err)
	return m
}

// read returns the notes of a snapshot, by id.
func (f *fixture) read(l *lake, s snapshot) map[int64]string {
	list, err := l.nameIn(s.List)
	must(f, err)
	stored, manifests, err := l.readVersion(f.Context(), version{List: list})
	must(f, err)
	notes, c := map[int64]string{}, contentsOf(filesOf(manifests))
	for group := range slices.Chunk(c.data, fanIn) {
		must(f, l.scan(f.Context(), c, group, 1, stored.columns(f.tables[0]), func(values []parquet.Value) error {
			if _, twice := notes[values[0].Int64()]; twice {
				f.Errorf("row %v is there twice", values[0])
			}
			notes[values[0].Int64()] = string(values[1].ByteArray())
			return nil
		}))
	}
	return notes
}

func (f *fixture) shown(w *writer, table string) string {
	m := w.loaded(f, table)
	return fmt.Sprint(f.read(w.lake, m.Snapshots[slices.IndexFunc(m.Snapshots, func(s snapshot) bool { return s.ID == m.shown() })]))
}

func (f *fixture) countFiles() (count int) {
	must(f, filepath.WalkDir(f.env.FileDir, func(_ string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			count++
		}
		return err
	}))
	return count
}

// step is what a stream brings up to one checkpoint, and the notes of each table afterwards.
type step struct {
	cleared keys.Set
	changes []change.Change
	notes   [2]map[int64]string
}

func randomSteps(random *rand.Rand, count int) []step {
	steps := []step{{notes: [2]map[int64]string{{}, {}}}}
	for ts := uint64(1); len(steps) <= count; ts++ {
		s := step{notes: [2]map[int64]string{maps.Clone(steps[ts-1].notes[0]), maps.Clone(steps[ts-1].notes[1])}}
		if from := random.Int64N(300); random.IntN(25) == 0 {
			s.cleared = keys.Set{{Start: string(sinktest.Row(1, from, "", 1).Key), End: string(sinktest.Row(1, from+150, "", 1).Key)}}
			maps.DeleteFunc(s.notes[0], func(id int64, _ string) bool { return id >= from && id < from+150 })
		}
		for range random.IntN(60) {
			table, id, note := random.IntN(10)/9, random.Int64N(100+3*int64(ts)), fmt.Sprint(random.Uint64())
			c := sinktest.Row(int64(table+1), id, note, ts)
			if s.notes[table][id] = note; random.IntN(4) == 0 {
				c.Op, c.Value = fairfeedv1.Change_DELETE, nil
				delete(s.notes[table], id)
			}
			s.changes = append(s.changes, c)
		}
		steps = append(steps, s)
	}
	return steps
}

func (w *writer) play(s step, ts uint64) error {
	if err := w.ClearTables(keys.Share{Ranges: s.cleared}, nil, ts); err != nil {
		return err
	}
	return errors.Join(w.put(s.changes...), w.Flush(at(ts)))
}

// checkSnapshots demands that each is its table as of its watermark.
func (f *fixture) checkSnapshots(w *writer, steps []step, checked map[int64]bool) {
	for i, table := range []string{"a", "b"} {
		for _, s := range w.loaded(f, table).Snapshots {
			var ts int
			if _, err := fmt.Sscan(s.Summary["fairfeed.watermark"], &ts); checked[s.ID] {
				continue
			} else if checked[s.ID] = true; err != nil || !maps.Equal(f.read(w.lake, s), steps[ts].notes[i]) {
				f.Fatalf("a snapshot of %s is not the table as of %q", table, s.Summary)
			}
		}
	}
}

func TestEverySnapshotIsItsTableThroughCrashesCompactionsAndExpiry(t *testing.T) {
	t.Parallel()
	for seed, params := range []string{"compact-interval=3s&file-size=4KiB", "compact-interval=25s&file-size=1KiB", "compact-interval=1s"} {
		t.Run(params, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(uint64(seed), 0))
				f, steps, checked := newFixture(t, "flush-interval=1s&retain=6s&"+params), randomSteps(random, 90), map[int64]bool{}
				w := f.open()
				for ts := uint64(1); int(ts) < len(steps); ts++ {
					if ts > 30 && ts < 70 && random.IntN(3) == 0 {
						f.failsAfter.Store(random.IntN(2) == 0)
						f.failsIn.Store(1 + random.Int64N(12))
					}
					for err := w.play(steps[ts], ts); err != nil; err = w.play(steps[ts], ts) {
						sinktest.Fails(t, err, errPlanted.Error())
						w.Close()
						w = f.open()
						ts = min(w.Last().ResumeTS+1, uint64(len(steps)-1))
					}
					time.Sleep(time.Second)
					f.failsIn.Store(0)
					f.checkSnapshots(w, steps, checked)
				}
				last := steps[len(steps)-1]
				for range 60 {
					time.Sleep(time.Second)
					steps = append(steps, step{notes: last.notes})
					must(t, w.Flush(at(uint64(len(steps)-1))))
				}
				synctest.Wait()
				f.checkSnapshots(w, steps, map[int64]bool{})
				a := w.loaded(f, "a")
				if len(a.Snapshots) != 1 || a.Refs[compactedTag].Snapshot != a.shown() || f.shown(w, "a") != fmt.Sprint(last.notes[0]) || len(f.rescans) > 0 {
					t.Errorf("the idle table has %d snapshots and the names %v, after %d rescans", len(a.Snapshots), a.Refs, len(f.rescans))
				}
				// Four chains, the snapshots of the watermarks, and the tables' own files.
				if count, most := f.countFiles(), 4*keptLinks+30+len(filesOf(w.byID[1].manifests))+len(filesOf(w.byID[2].manifests)); count > most {
					t.Errorf("%d files are left, want at most %d", count, most)
				}
			})
		})
	}
}

func TestACompactionThatADDLOvertakesIsNotShownWithTheNewColumns(t *testing.T) {
	f := newFixture(t, "compact-interval=10ms")
	w := f.open()
	must(t, w.jobSlots.Acquire(t.Context(), concurrentJobs))
	must(t, w.put(sinktest.Row(1, 1, "old", 2), sinktest.Row(1, 2, "other", 2)), w.Flush(at(2)))
	w.byID[1].cancelJob()
	time.Sleep(20 * time.Millisecond)
	must(t, w.put(sinktest.Row(1, 1, "new", 3)), w.Flush(at(3)))
	narrow := sinktest.Table(1, "a")
	narrow.Columns = narrow.Columns[:1]
	must(t, w.Define(destination.Schema{TS: 4, Changes: []*fairfeedv1.TableChange{{Before: f.tables[0], After: narrow}}, Decoder: sinktest.Listing(narrow).Decoder}))
	must(t, w.put(sinktest.Row(1, 2, "", 4)), w.Flush(at(4)))
	w.jobSlots.Release(concurrentJobs)
	for ts := uint64(5); ts < 8; ts++ {
		w.jobs.Wait()
		time.Sleep(20 * time.Millisecond)
		must(t, w.Flush(at(ts)))
	}
	m := w.loaded(f, "a")
	for _, s := range m.Snapshots {
		if (s.Summary["fairfeed.watermark"] < "4") == (s.Schema == m.CurrentSchema) {
			t.Errorf("the snapshot as of %s has schema %d, and the DDL at 4 brought %d", s.Summary["fairfeed.watermark"], s.Schema, m.CurrentSchema)
		}
	}
	if m.Refs[compactedTag].Snapshot != m.shown() {
		t.Error("the table is not compacted in the end")
	}
}

// A swap has the sink ask for a rescan, which is epoch 3. An operator's change has just taken epoch 2.
func TestAnEpochBeforeTheRescansShowsNoEmptiedTable(t *testing.T) {
	f := newFixture(t, "")
	w := f.open()
	must(t, w.put(sinktest.Row(1, 1, "of a", 2), sinktest.Row(2, 1, "of b", 2)), w.Flush(at(2)))
	swapped := []*fairfeedv1.Table{sinktest.Table(1, "b"), sinktest.Table(2, "a")}
	changes := []*fairfeedv1.TableChange{{Before: f.tables[0], After: swapped[0]}, {Before: f.tables[1], After: swapped[1]}}
	must(t, w.Define(destination.Schema{TS: 3, Changes: changes}), w.Flush(at(3)))
	f.owed = nil
	w.Begin(2)
	if err := w.Define(sinktest.Listing(swapped...)); len(f.rescans) != 2 || !errors.Is(err, destination.ErrChanged) {
		t.Fatalf("after %d rescans, an epoch that owes no rows begins with %v", len(f.rescans), err)
	}
	if shown := f.shown(w, "a"); shown != "map[1:of a]" {
		t.Errorf("readers get %s", shown)
	}
}

func TestAFormerOwnerThatWakesUpChangesNothing(t *testing.T) {
	t.Parallel()
	for _, commits := range []uint64{1, 3 * keptLinks} { // After so many, its own numbers are free again.
		synctest.Test(t, func(t *testing.T) {
			f := newFixture(t, "flush-interval=1s&retain=1s&compact-interval=24h")
			former := f.open()
			must(t, former.put(sinktest.Row(1, 1, "first", 1)), former.Flush(at(1)))
			synctest.Wait()
			base, w := former.loaded(f, "a"), f.open()
			for ts := range commits {
				must(t, w.put(sinktest.Row(1, 2, "second", ts+2)), w.Flush(at(ts+2)))
				time.Sleep(time.Second)
			}
			a := former.byID[1]
			_ = former.folderOf(a).sweep(t.Context(), []string{former.uri(a.Head.List)}, nil) // Its list may be gone.
			sinktest.Fails(t, former.catalog.commit(t.Context(), a.name, base, update{}), errDisplaced.Error())
			must(t, former.put(sinktest.Row(1, 1, "late", 2)))
			sinktest.Fails(t, former.Flush(at(2)), errDisplaced.Error())
			if next := f.open(); f.shown(next, "a") != "map[1:first 2:second]" || next.Last().ResumeTS != commits+1 {
				t.Errorf("the table has %s, as of %d", f.shown(next, "a"), next.Last().ResumeTS)
			}
		})
	}
}

func TestAReloadIsHiddenAndHoldsUpNoOtherTable(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "")
	w, a := f.open(), keys.Range{Start: string(sinktest.Row(1, 0, "", 1).Key), End: string(sinktest.Row(1, 9, "", 1).Key)}
	must(t, w.put(sinktest.Row(1, 1, "old", 1), sinktest.Row(1, 2, "old", 1)), w.Flush(at(1)))
	must(t, w.ClearTables(keys.Share{Ranges: keys.Set{a}}, nil, 2), w.put(sinktest.Row(1, 1, "new", 2), sinktest.Row(2, 1, "live", 2)), w.Flush(at(2, a)))
	if got := f.shown(w, "a") + f.shown(w, "b"); got != "map[1:old 2:old]map[1:live]" {
		t.Error("during the reload readers get", got)
	}
	w = f.open()
	must(t, w.put(sinktest.Row(1, 3, "new", 3)), w.Flush(at(3)))
	if got := f.shown(w, "a"); got != "map[1:new 3:new]" {
		t.Error("after it they get", got)
	}
}

func TestATableThatLosesItsFilesIsFilledAgain(t *testing.T) {
	t.Parallel()
	for _, lost := range []string{"shop/a", "shop/a/metadata/v*", "shop/a/metadata/*.avro"} {
		f := newFixture(t, "")
		w := f.open()
		must(t, w.put(sinktest.Row(1, 1, "", 1)), w.Flush(at(1)), w.Flush(at(2)))
		w.Close()
		names, _ := filepath.Glob(filepath.Join(f.env.FileDir, "lake", lost))
		for _, name := range names {
			must(t, os.RemoveAll(name))
		}
		f.owed = nil
		if _, err := f.tryOpen(); !errors.Is(err, destination.ErrChanged) || len(f.rescans) != 1 || f.rescans[0].Contains(string(sinktest.Row(2, 1, "", 1).Key)) {
			t.Errorf("without %s it gives %v, and asks for %v", lost, err, f.rescans)
		}
	}
}

func TestNoNameLeavesItsFolderOrMeetsAnother(t *testing.T) {
	for text, want := range map[string]string{"../x": "@002e@002e@002fx", "a b@0020": "a@0020b@00400020", "fairfeed": "@0066airfeed", "größe_1": "größe_1"} {
		if got := nameOf(text, text); got != (name{want, want}) {
			t.Errorf("%q becomes %v", text, got)
		}
	}
}

func TestAWrongURIIsRefused(t *testing.T) {
	for query, want := range map[string]string{
		"catalog=ftp://h": "catalog must be", "catalog=http://u:p@h": "catalog must be", "warehouse=w": "need it",
		"catalog=http://h&catalog-token=abc": "secret:NAME", "retain=4320h": "at most 20000 times",
	} {
		params := destination.NewParams(query)
		_, err := Parse(&url.URL{Scheme: "file", Opaque: "lake"}, params)
		sinktest.Fails(t, errors.Join(err, params.Err()), want)
	}
}

// BenchmarkUpdates writes each row of a table again, in no order, and compacts it.
func BenchmarkUpdates(b *testing.B) {
	f := newFixture(b, "compact-interval=24h")
	w, note := f.open(), strings.Repeat("an order's note ", 8)
	for pass, order := range [][]int{rand.Perm(b.N), rand.Perm(b.N)} {
		began := time.Now()
		must(b, w.Write(func(yield func(change.Change) bool) {
			for _, id := range order {
				yield(sinktest.Row(1, int64(id), note, 2))
			}
		}), w.Flush(at(uint64(pass+1))))
		b.ReportMetric(float64(b.N)/time.Since(began).Seconds(), "written/s")
	}
	t, began := w.byID[1], time.Now()
	t.cancelJob()
	_, err := w.folderOf(t).compact(b.Context(), filesOf(t.manifests), t.columns, t.Head.Sequence)
	must(b, err)
	b.ReportMetric(float64(b.N)/time.Since(began).Seconds(), "compacted/s")
}
