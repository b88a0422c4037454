package iceberg

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// These tests have others at work on the sink's tables: a former owner, another engine or an operator.

func (f *fixture) glob(pattern string) []string {
	names, err := filepath.Glob(filepath.Join(f.env.FileDir, "lake", pattern))
	must(f, err)
	return names
}

func (f *fixture) remove(pattern string) {
	for _, name := range f.glob(pattern) {
		must(f, os.RemoveAll(name))
	}
}

func (f *fixture) metadataFile(table string, ahead int) string {
	hint, err := os.ReadFile(filepath.Join(f.env.FileDir, "lake/shop", table, "metadata", hintFile))
	must(f, err)
	number, _ := strconv.Atoi(string(hint))
	return filepath.Join(f.env.FileDir, "lake/shop", table, "metadata", fmt.Sprintf("v%d.metadata.json", number+ahead))
}

func (f *fixture) wholeMetadata(table string) (m object) {
	data, err := os.ReadFile(f.metadataFile(table, 0))
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.UseNumber()
	must(f, err, decoder.Decode(&m))
	return m
}

// edit commits to a table as another engine would.
func (f *fixture) edit(table string, change func(object)) {
	m := f.wholeMetadata(table)
	change(m)
	must(f, os.WriteFile(f.metadataFile(table, 1), toJSON(m), 0o600))
}

func (f *fixture) tag(table string, r object) {
	f.edit(table, func(m object) {
		r["snapshot-id"], r["type"] = m["current-snapshot-id"], "tag"
		m["refs"].(object)["month_end"] = r
	})
}

func snapshotOf(m *metadata, id int64) snapshot {
	return m.Snapshots[slices.IndexFunc(m.Snapshots, func(s snapshot) bool { return s.ID == id })]
}

// idle flushes once a second, with no changes.
func (f *fixture) idle(w *writer, flushes int) {
	for range flushes {
		time.Sleep(time.Second)
		must(f, w.Flush(at(w.state.ResumeTS+1)))
		synctest.Wait()
	}
}

func inBubble(t *testing.T, params string, test func(*testing.T, *fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) { test(t, newFixture(t, "flush-interval=1s&"+params)) })
}

func ddl(before, after *fairfeedv1.Table) destination.Schema {
	return destination.Schema{Changes: []*fairfeedv1.TableChange{{Before: before, After: after}}}
}

// frozenCatalog runs a function before its first load.
type frozenCatalog struct {
	catalog
	meanwhile func()
}

func (c frozenCatalog) load(ctx context.Context, n name) (*metadata, error) {
	c.meanwhile()
	return c.catalog.load(ctx, n)
}

func TestAnOwnerThatWakesUpAfterItsStateTakesNoTableBack(t *testing.T) {
	t.Parallel()
	for _, drops := range []bool{false, true} {
		f := newFixture(t, "")
		f.tables = f.tables[:1]
		former := f.open()
		must(t, former.put(sinktest.Row(1, 1, "old", 1)))
		if drops {
			must(t, former.Flush(at(1)), former.Define(ddl(f.tables[0], nil)))
		}
		var w *writer
		former.catalog = frozenCatalog{former.catalog, func() {
			if w == nil {
				w = f.open()
				must(t, w.put(sinktest.Row(1, 1, "new", 3)), w.Flush(at(3)))
			}
		}}
		if err := former.Flush(at(2)); !errors.Is(err, errDisplaced) {
			t.Fatalf("the former owner's flush gives %v", err)
		}
		if got := f.shown(w, "a"); got != "map[1:new]" {
			t.Error("readers get", got)
		}
	}
}

func TestALateCommitBringsNoDroppedTableBack(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "")
	w := f.open()
	must(t, w.Flush(at(1)))
	base := w.loaded(f, "a")
	must(t, w.Define(ddl(f.tables[0], nil)), w.Flush(at(2)))
	for _, isCreated := range []bool{false, true} {
		if isCreated {
			must(t, w.Define(ddl(nil, sinktest.Table(3, "a"))), w.Flush(at(3)))
		}
		sinktest.Fails(t, w.catalog.commit(t.Context(), name{"shop", "a"}, base, update{}), errDisplaced.Error())
		if m := w.loaded(f, "a"); (m != nil) != isCreated || isCreated && m.UUID == base.UUID {
			t.Fatal("the dropped table is back")
		}
	}
}

func TestARollbackToTheInheritedSnapshotIsNoticed(t *testing.T) {
	inBubble(t, "", func(t *testing.T, f *fixture) {
		must(t, f.open().Flush(at(1)))
		w := f.open()
		f.idle(w, 1)
		before := w.loaded(f, "a").shown()
		must(t, w.put(sinktest.Row(1, 1, "", 3)), w.Flush(at(3)))
		f.edit("a", func(m object) {
			m["current-snapshot-id"], m["refs"].(object)[mainBranch].(object)["snapshot-id"] = before, before
		})
		if f.idle(w, flushesPerInspection+1); len(f.rescans) == 0 {
			t.Error("the table is not filled again")
		}
	})
}

func TestAlteredColumnsFailVerifyAndAreSetBack(t *testing.T) {
	inBubble(t, "", func(t *testing.T, f *fixture) {
		w := f.open()
		must(t, w.put(sinktest.Row(1, 1, "", 1)), w.Flush(at(1)))
		own, altered := w.loaded(f, "a").CurrentSchema, w.byID[1].layout.schema()
		altered.ID, altered.Fields[1].ID = 9, 50
		f.edit("a", func(m object) {
			m["schemas"], m["current-schema-id"], m["last-column-id"] = append(m["schemas"].([]any), altered), 9, 50
		})
		if _, err := f.Freeze(t.Context(), f.env, sinktest.Source, nil); !errors.Is(err, destination.ErrNotWhole) {
			t.Error("verify begins with", err)
		}
		if f.idle(w, flushesPerInspection); w.loaded(f, "a").CurrentSchema != own || len(f.rescans) > 0 {
			t.Error("the columns are not set back, or the table is scanned again")
		}
	})
}

func TestAfterTheStatesAreDeletedOldFilesGoAndFieldIDsAreNew(t *testing.T) {
	inBubble(t, "", func(t *testing.T, f *fixture) {
		w := f.open()
		f.idle(w, 10)
		must(t, w.put(sinktest.Row(1, 1, "", 20)), w.Flush(at(20)))
		used := w.loaded(f, "b").LastColumnID
		w.Close()
		f.remove("fairfeed/state-*")
		w = f.open()
		must(t, w.Flush(at(21)), w.Define(ddl(f.tables[0], nil)), w.Flush(at(22)))
		if left := f.glob("shop/a/*/*"); len(left) > 0 {
			t.Error("the dropped table has left", left)
		}
		if id := w.byID[2].layout.Fields[0].ID; id <= used {
			t.Errorf("the field id %d is used again", id)
		}
	})
}

func TestASweepSparesSnapshotsThatHaveAnotherPath(t *testing.T) {
	inBubble(t, "retain=2s", func(t *testing.T, f *fixture) {
		w := f.open()
		must(t, w.put(sinktest.Row(1, 1, "tagged", 1)), w.Flush(at(1)))
		f.tag("a", object{})
		link := filepath.Join(t.TempDir(), "link")
		must(t, os.Symlink(f.env.FileDir, link))
		f.env.FileDir = link
		f.idle(f.open(), 10)
		m := w.loaded(f, "a")
		if got := fmt.Sprint(f.read(w.lake, snapshotOf(m, m.Refs["month_end"].Snapshot))); got != "map[1:tagged]" {
			t.Error("the tag has", got)
		}
	})
}

func TestTheFilesOfATableThatLeavesTheCatalogStayForRetain(t *testing.T) {
	inBubble(t, "retain=10s", func(t *testing.T, f *fixture) {
		w := f.open()
		must(t, w.put(sinktest.Row(1, 1, "old", 1)), w.Flush(at(1)), w.Flush(at(2)))
		old := f.glob("shop/a/data/*")[0]
		w.Close()
		f.remove("shop/a/metadata/v*")
		w = f.open()
		f.idle(w, 9)
		_, early := os.Stat(old)
		f.idle(w, 10)
		if _, late := os.Stat(old); early != nil || !errors.Is(late, fs.ErrNotExist) {
			t.Errorf("the file gives %v within retain, and %v afterwards", early, late)
		}
	})
}

func TestATableThatIsDroppedWhileItLoadsIsNotShownWithoutItsFiles(t *testing.T) {
	inBubble(t, "", func(t *testing.T, f *fixture) {
		w := f.open()
		must(t, w.put(sinktest.Row(1, 1, "", 1)), w.Flush(at(1, row.Range(1))))
		synctest.Wait()
		f.remove("shop/a")
		if f.idle(w, 2); w.loaded(f, "a") != nil || len(f.rescans) == 0 {
			t.Error("the table is shown, or is not filled again")
		}
	})
}

func TestARouteMendsAClashOfNames(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "")
	theirs := filepath.Join(f.env.FileDir, "lake/shop/a/metadata")
	must(t, os.MkdirAll(theirs, 0o700), os.WriteFile(filepath.Join(theirs, "v1.metadata.json"), []byte("{}"), 0o600))
	sinktest.Stops(t, f.open().Flush(at(1)), "--route")
	f.tables[0] = sinktest.Table(1, "routed")
	w := f.open()
	must(t, w.put(sinktest.Row(1, 1, "ours", 2)), w.Flush(at(2)))
	if got := f.shown(w, "routed"); got != "map[1:ours]" || w.loaded(f, "a") == nil {
		t.Error("their table is gone, or readers get", got)
	}
}

func TestACommitKeepsWhatOthersHaveSetAndLeavesNoGapInTheLog(t *testing.T) {
	inBubble(t, "retain=3s", func(t *testing.T, f *fixture) {
		w := f.open()
		must(t, w.Flush(at(1)))
		tagged := w.loaded(f, "a").shown()
		f.tag("a", object{"max-ref-age-ms": 20_000, "unknown": true})
		for id := range int64(3) {
			must(t, w.put(sinktest.Row(1, id, "", 2)))
			f.idle(w, 1)
		}
		f.edit("a", func(m object) { m["statistics"] = []object{{"snapshot-id": tagged}} })
		f.idle(w, 10)
		whole, m := f.wholeMetadata("a"), w.loaded(f, "a")
		if statistics, _ := whole["statistics"].([]any); len(statistics) != 1 || whole["refs"].(object)["month_end"].(object)["unknown"] != true {
			t.Error("the metadata has lost fields:", whole)
		}
		if len(m.Snapshots) != 2 || len(m.Log) != 1 {
			t.Errorf("with %d snapshots the log is %v", len(m.Snapshots), m.Log)
		}
		if f.idle(w, 15); w.loaded(f, "a").has(tagged) || len(f.wholeMetadata("a")["statistics"].([]any)) > 0 {
			t.Error("the tag has outlived its age")
		}
	})
}

func TestATableOfALaterFormatStopsTheSinkUntilItIsDropped(t *testing.T) {
	t.Parallel()
	f := newFixture(t, "")
	must(t, f.open().Flush(at(1)))
	f.edit("a", func(m object) { m["format-version"] = 3 })
	sinktest.Stops(t, f.open().Flush(at(2)), "drop the table")
	f.remove("shop/a")
	must(t, f.open().Flush(at(3)))
}

func (w *writer) clear(id int64) error {
	return w.ClearTables(keys.Share{Ranges: keys.Set{row.Range(id)}}, nil, 0)
}

func TestATableThatGoesWhileTheStatesAreDeletedGoesUnlessItIsAPredecessors(t *testing.T) {
	for name, stays := range map[string]bool{sinktest.Source.Name: false, "successor": true} {
		t.Run(name, func(t *testing.T) {
			inBubble(t, "", func(t *testing.T, f *fixture) {
				w := f.open()
				must(t, w.put(sinktest.Row(2, 1, "", 10)), w.Flush(at(10)))
				w.Close()
				f.remove("fairfeed/state-*")
				shop := f.glob("shop")[0]
				must(t, os.CopyFS(shop+"_backup", os.DirFS(shop)))
				saved := f.glob("shop_backup/*/*/*")
				part := w.part
				part.Name, part.Identity = name, w.identity
				w = sinktest.Open(t, f, f.env, part).(*writer)
				w.Begin(1)
				must(t, w.Define(sinktest.Listing(f.tables[0])), w.Flush(at(20)))
				if shown, files := w.loaded(f, "b") != nil, f.glob("shop/b/data/*"); shown != stays || len(files) > 0 != stays || w.loaded(f, "a") == nil {
					t.Errorf("the table is shown: %t, and has the files %q", shown, files)
				}
				if left := f.glob("shop_backup/*/*/*"); !slices.Equal(left, saved) {
					t.Errorf("the operator's copy had %q, and has %q", saved, left)
				}
			})
		})
	}
}
