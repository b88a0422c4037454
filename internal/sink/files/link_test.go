package files

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

func (f fixture) path(name string) string { return filepath.Join(f.env.FileDir, "orders", name) }

func (f fixture) backUp() (restore func()) {
	backup := f.TempDir()
	must(f, os.CopyFS(backup, os.DirFS(f.path(""))))
	return func() { must(f, os.RemoveAll(f.path("")), os.CopyFS(f.path(""), os.DirFS(backup))) }
}

// deleteThrough deletes the first markers and their files, as a reader may.
func (f fixture) deleteThrough(last uint64) {
	for sequence := uint64(1); sequence <= last; sequence++ {
		paths, _ := filepath.Glob(f.path(chain{}.stem(sequence)) + "*")
		for _, path := range paths {
			must(f, os.Remove(path))
		}
	}
}

func deliver(w destination.Writer, position string) error {
	return errors.Join(w.Write(sinktest.Changes("k="+position)), w.Flush(at(position)))
}

// intercepted is a place at which something happens around the creation of each marker.
type intercepted struct {
	place
	around func(create func() error) error
}

func (p intercepted) Create(ctx context.Context, name string, data []byte) error {
	if !markerName.MatchString(filepath.Base(name)) {
		return p.place.Create(ctx, name, data)
	}
	return p.around(func() error { return p.place.Create(context.WithoutCancel(ctx), name, data) })
}

func TestAWriterAddsNothingToAPlaceThatWasRestoredUnderIt(t *testing.T) {
	for name, interrupt := range map[string]func(f fixture, w *writer, restore func()){
		"between two markers": func(f fixture, w *writer, restore func()) {
			must(f, deliver(w, "2"))
			restore()
		},
		"after a marker's first file": func(f fixture, w *writer, restore func()) {
			must(f, w.Write(sinktest.Changes(fillsAFile)), w.finishing.Wait())
			restore()
		},
		"while a marker is on its way": func(f fixture, w *writer, restore func()) {
			must(f, deliver(w, "2"))
			w.chain.place = intercepted{w.chain.place, func(create func() error) error {
				restore()
				return create()
			}}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, "file-size=1KiB")
			w := f.open(1)
			must(t, deliver(w, "1"))
			interrupt(f, w, f.backUp())
			if deliver(w, "3") == nil {
				t.Error("the writer went on")
			}
			w.Close()
			f.expectFiles("1-1-00000.ndjson", "1.json")
		})
	}
}

func TestALateMarkerDoesNotStayWhereAReaderHasDeletedItsRival(t *testing.T) {
	for _, outcome := range []string{"it is told so", "its reply is lost", "its writer is dead"} {
		for _, kept := range [][]string{{"4-2-00000.ndjson", "4.json"}, {"3-2-00000.ndjson", "3.json", "4-2-00000.ndjson", "4.json"}} {
			f := newFixture(t, "")
			former := f.open(1)
			must(t, deliver(former, "1"))
			var successor *writer
			former.chain.place = intercepted{former.chain.place, func(create func() error) error {
				successor = f.open(2)
				must(t, deliver(successor, "2"), deliver(successor, "3"), deliver(successor, "4"))
				f.deleteThrough(uint64(4 - len(kept)/2))
				if must(t, create()); outcome == "it is told so" {
					return nil
				}
				return errors.New(outcome)
			}}
			if deliver(former, "late") == nil {
				t.Errorf("%s: the former owner went on", outcome)
			}
			if outcome == "its writer is dead" {
				must(t, deliver(successor, "5"))
				kept = append(kept, "5-2-00000.ndjson", "5.json")
			} else {
				former.Close()
			}
			f.expectFiles(kept...)
		}
	}
}

func TestALateMarkerDoesNotOutlastItsWriterAndItsSuccessor(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		f, want := newFixture(t, ""), []string{"3-3-00000.ndjson", "3.json", "4-3-00000.ndjson", "4.json"}
		dead := f.open(1)
		must(t, deliver(dead, "1"))
		var heir *writer
		dead.chain.place = intercepted{dead.chain.place, func(create func() error) error {
			must(t, deliver(f.open(2), "2"))
			heir = f.open(3)
			must(t, deliver(heir, "3"))
			f.deleteThrough(2)
			return errors.Join(create(), errors.New("the writer is dead"))
		}}
		sinktest.Fails(t, deliver(dead, "late"), "dead")
		if restarts {
			heir, want[2] = f.open(4), "4-4-00000.ndjson"
		}
		must(t, deliver(heir, "4"))
		f.expectFiles(want...)
	}
}

func TestAMarkerOnItsWayDoesNotStayInARestoredPlace(t *testing.T) {
	for backedUp := range 3 {
		for _, dies := range []bool{false, true} {
			t.Run(fmt.Sprintf("a backup of %d markers, and the writer dies: %t", backedUp, dies), func(t *testing.T) {
				f := newFixture(t, "")
				must(t, sinktest.Check(t, f.sink, f.env, sinktest.Source))
				backups := []func(){f.backUp()}
				w := f.open(1)
				for _, position := range []string{"1", "2"} {
					must(t, deliver(w, position))
					backups = append(backups, f.backUp())
				}
				w.chain.place = intercepted{w.chain.place, func(create func() error) error {
					backups[backedUp]()
					if must(t, create()); dies {
						return errors.New("the writer is dead")
					}
					return nil
				}}
				if deliver(w, "3") == nil {
					t.Error("the writer went on")
				}
				if _, err := os.Stat(f.path(chain{}.name(3))); err == nil && !dies {
					t.Error("the writer has left its marker for a successor to remove")
				}
				want := []string{"", "1", "2"}[backedUp]
				if held, err := holdings(t.Context(), w.chain.place, sinktest.Source); err != nil || string(held.Positions[0]) != want {
					t.Errorf("other parts take the place to hold %q: %v", held.Positions[0], err)
				}
				if got := string(f.open(2).Last().Position); got != want {
					t.Errorf("the next writer resumes from %q", got)
				}
				f.expectFiles([]string{"1-1-00000.ndjson", "1.json", "2-1-00000.ndjson", "2.json"}[:2*backedUp]...)
			})
		}
	}
}

func TestTheNewestMarkerStaysWhateverElseAReaderDeletes(t *testing.T) {
	const newest = intentsPerRemoval - 1
	for _, deletesIntents := range []bool{false, true} {
		f := newFixture(t, "")
		w := f.open(1)
		w.beginMarker(newest - 1)
		must(t, deliver(w, "1"), deliver(w, "2"))
		// This one removes the intent of the newest marker, and gets no further.
		w.part.Confirm = func(context.Context) error { return errors.New("taken over") }
		sinktest.Fails(t, deliver(w, "3"), "taken over")
		w.Close()
		f.deleteThrough(newest - 1)
		must(t, os.Remove(f.path(w.last.Files[0].Path)))
		if intents, _ := filepath.Glob(f.path(firstIntent + "*")); len(intents) != 2 {
			t.Errorf("the intents are %q", intents)
		} else if deletesIntents {
			must(t, os.Remove(intents[0]), os.Remove(intents[1]))
		}
		must(t, deliver(f.open(2), "3"))
		f.expectFiles("31.json", "32-2-00000.ndjson", "32.json")
	}
}

func TestAMarkerStaysThoughALiveBackupHasNeitherItsIntentNorItsPredecessor(t *testing.T) {
	f := newFixture(t, "")
	w := f.open(1)
	must(t, deliver(w, "1"), deliver(w, "2"), deliver(w, "3"))
	w.Close()
	// The intents were copied first. A reader then deleted what it had loaded.
	must(t, os.Remove(f.path(w.chain.intentName(w.last))))
	f.deleteThrough(2)
	if got := string(f.open(2).Last().Position); got != "3" {
		t.Errorf("the next writer resumes from %q", got)
	}
	f.expectFiles("3-1-00000.ndjson", "3.json")
}

func TestAMarkerStaysWhateverOlderOnesAReaderDeletes(t *testing.T) {
	for _, overtaken := range []bool{false, true} {
		f, want := newFixture(t, ""), []string{"2-1-00000.ndjson", "2.json"}
		w := f.open(1)
		must(t, deliver(w, "1"))
		w.chain.place = intercepted{w.chain.place, func(create func() error) error {
			if must(t, create()); overtaken {
				must(t, deliver(f.open(2), "3"))
				want = append(want, "3-2-00000.ndjson", "3.json")
			}
			f.deleteThrough(1)
			return nil
		}}
		must(t, deliver(w, "2"))
		f.expectFiles(want...)
	}
}

func TestAPlaceTakesOneSubscriptionFromItsFirstWriterOn(t *testing.T) {
	f, other := newFixture(t, ""), sinktest.Part(1)
	other.ID, other.Number, other.Count = other.ID+1, 1, 2
	expectRefusal := func() {
		t.Helper()
		_, err := f.sink.Open(t.Context(), f.env, other)
		sinktest.Stops(t, err, `another subscription, which is or was named "orders"`)
		sinktest.Stops(t, sinktest.Check(t, f.sink, f.env, destination.Source{Name: "new"}), "another subscription")
	}
	w := f.open(1)
	expectRefusal()
	// An earlier release left only markers.
	must(t, deliver(w, "1"), os.Remove(f.path(ownerFile)))
	expectRefusal()
	must(t, deliver(f.open(2), "2"))
}

func TestCompressedFilesGrowBackAfterATimeout(t *testing.T) {
	f, part := newFixture(t, "format=parquet&file-size=1MiB"), sinktest.Part(1)
	w := sinktest.Open(t, f.sink, f.env, part)
	part.Pace.TimedOut(16 << 10)
	for range 10 {
		for range part.Pace.Size()/len(fillsAFile) + 1 {
			must(t, w.Write(sinktest.Changes("k="+strings.Repeat("x", len(fillsAFile)))))
		}
		must(t, w.Flush(at("1")))
	}
	if size := part.Pace.Size(); size != 1<<20 {
		t.Errorf("files now end at %d bytes", size)
	}
}

func TestOnlyALaterNamesakeOfTheSameStoreAndShapeInheritsAPlace(t *testing.T) {
	f, heir := newFixture(t, ""), sinktest.Part(2)
	f.env.StoreID, heir.ID = 1, heir.ID+5
	former, staging := f.open(1), f.env
	must(t, deliver(former, "1"))
	staging.StoreID++
	sinktest.Stops(t, sinktest.Check(t, f.sink, staging, heir.Source), "another subscription")
	sinktest.Stops(t, sinktest.Check(t, sinktest.Parse(t, Parse, "file:orders?format=parquet"), f.env, heir.Source), "another subscription")

	w := sinktest.Open(t, f.sink, f.env, heir).(*writer)
	if must(t, deliver(w, "2")); w.Last().Position != nil || w.last.Sequence != 3 {
		t.Errorf("the heir went on from %q, and its rows are in marker %d", w.Last().Position, w.last.Sequence)
	}
	sinktest.Fails(t, deliver(former, "3"), "")
	_, err := f.sink.Open(t.Context(), f.env, sinktest.Part(3))
	sinktest.Stops(t, err, "another subscription")
}
