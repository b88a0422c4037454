package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"pgregory.net/rapid"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

func playEvents(events ...Event) func(context.Context) (Event, error) {
	return func(context.Context) (Event, error) {
		if len(events) == 0 {
			return Event{}, io.EOF
		}
		event := events[0]
		events = events[1:]
		return event, nil
	}
}

func rowsEvent(changes ...Change) Event {
	event := Event{Kind: Rows}
	for _, c := range changes {
		event.encoded = change.Append(event.encoded, &c)
	}
	return event
}

func putAt(key string, ts uint64) Change {
	return Change{Key: []byte(key), Value: []byte("value"), CommitTS: ts, Op: Put}
}

// nextBatch returns the next batch's changes as key@timestamp.
func nextBatch(t rapid.TB, batches *Batches) (batch *Batch, changes []string) {
	batch, err := batches.Next(context.Background())
	if err != nil {
		t.Fatal(err)
	}
	for c, err := range batch.Changes() {
		if err != nil {
			t.Fatal(err)
		}
		changes = append(changes, fmt.Sprintf("%s@%03d", c.Key, c.CommitTS))
	}
	return batch, changes
}

// Each of three keys changes at every timestamp. They run ahead of the checkpoints unevenly, and are rewound and reopened.
func TestEachBatchHoldsExactlyWhatItsPositionAdds(t *testing.T) {
	dir := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		var (
			events     []Event
			checkpoint uint64
			names      = []string{"a", "b", "c"}
			sent       = make([]uint64, len(names))
		)
		for range rapid.IntRange(1, 60).Draw(t, "events") {
			key := rapid.IntRange(0, len(names)-1).Draw(t, "key")
			switch rapid.IntRange(0, 9).Draw(t, "kind") {
			case 0:
				events, sent = append(events, Event{Kind: Opened, TS: checkpoint}), []uint64{checkpoint, checkpoint, checkpoint}
			case 1:
				sent[key] = rapid.Uint64Range(checkpoint, sent[key]).Draw(t, "rewind")
				only := &fairfeedv1.KeyRange{Start: []byte(names[key]), End: []byte(names[key] + "\x00")}
				events = append(events, Event{Kind: Rewind, TS: sent[key], Ranges: []*fairfeedv1.KeyRange{only}})
			case 2, 3, 4:
				checkpoint = rapid.Uint64Range(checkpoint, slices.Min(sent)).Draw(t, "checkpoint")
				events = append(events, Event{Kind: Checkpoint, TS: checkpoint, Watermark: checkpoint})
			default:
				var changes []Change
				for _, key := range rapid.SliceOfN(rapid.IntRange(0, len(names)-1), 1, 8).Draw(t, "keys") {
					sent[key]++
					changes = append(changes, putAt(names[key], sent[key]))
				}
				events = append(events, rowsEvent(changes...))
			}
		}
		memory := rapid.SampledFrom([]int64{1, 300, 1 << 20}).Draw(t, "memory")
		batches := newBatches(playEvents(events...), BatchOptions{MemoryBytes: memory, Disk: NewDisk(dir, 1<<30)})
		var covered uint64
		for _, event := range events {
			if event.Kind != Checkpoint {
				continue
			}
			var want []string
			for _, name := range names {
				for ts := covered + 1; ts <= event.TS; ts++ {
					want = append(want, fmt.Sprintf("%s@%03d", name, ts))
				}
			}
			batch, got := nextBatch(t, batches)
			slices.SortStableFunc(got, func(a, b string) int { return int(a[0]) - int(b[0]) })
			covered = event.TS
			if batch.Watermark != event.Watermark || !slices.Equal(got, want) || batches.held.InMemory() > memory {
				t.Fatalf("the batch up to %d holds %v, want %v; %d bytes of memory are taken", batch.TS, got, want, batches.held.InMemory())
			}
		}
		batches.Close()
		if left, _ := os.ReadDir(dir); len(left) > 0 || batches.held.InMemory() != 0 {
			t.Fatalf("Close left %d files, and %d of %d bytes of memory", len(left), batches.held.InMemory(), memory)
		}
	})
}

func TestARollingSnapshotsRowWaitsForItsKeysChanges(t *testing.T) {
	row := Change{Key: []byte("row"), Value: []byte("value"), CommitTS: 9, Op: Snapshot}
	batches := newBatches(playEvents(
		rowsEvent(putAt("early", 4), putAt("row", 7), row), Event{Kind: Checkpoint, TS: 5}, Event{Kind: Checkpoint, TS: 9, Watermark: 9},
	), BatchOptions{Disk: NewDisk(t.TempDir(), 1<<30)})
	defer batches.Close()
	first, got := nextBatch(t, batches)
	if want := []string{"early@004"}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
	if _, got := nextBatch(t, batches); !slices.Equal(got, []string{"row@007", "row@009"}) {
		t.Errorf("then got %v", got)
	}
	var errs []error
	for _, err := range first.Changes() {
		errs = append(errs, err)
	}
	if !slices.Equal(errs, []error{errExpired}) {
		t.Errorf("reading an earlier batch gave %v", errs)
	}
}

func TestBatchesFailForGoodWhenTheDiskIsFull(t *testing.T) {
	large := putAt("large", 1)
	large.Value = make([]byte, 1000)
	batches := newBatches(playEvents(rowsEvent(large), Event{Kind: Checkpoint, TS: 1}), BatchOptions{MemoryBytes: 100, Disk: NewDisk(t.TempDir(), 500)})
	defer batches.Close()
	for range 2 {
		if batch, err := batches.Next(t.Context()); !errors.Is(err, scratch.ErrFull) {
			t.Errorf("got %v and %v, after a change was dropped", batch, err)
		}
	}
}

func TestAFullDiskSplitsABatch(t *testing.T) {
	large := putAt("large", 5)
	large.Value = make([]byte, 1000)
	checkpoint := func(ts uint64) Event { return Event{Kind: Checkpoint, TS: ts, Position: []byte("position")} }
	open := func(events ...Event) *Batches {
		return newBatches(playEvents(events...), BatchOptions{MemoryBytes: 200, Disk: NewDisk(t.TempDir(), 500), Split: true})
	}
	batches := open(rowsEvent(putAt("a", 2)), rowsEvent(large), checkpoint(3), rowsEvent(putAt("b", 4), putAt("a", 7)), checkpoint(6), checkpoint(7))
	for _, want := range []string{"[a@002 large@005] ", "[b@004] position", "[a@007] position"} {
		if batch, changes := nextBatch(t, batches); fmt.Sprintf("%s %s", changes, batch.Position) != want {
			t.Errorf("got %s with the position %q, want %s", changes, batch.Position, want)
		}
	}
	for _, replay := range []Event{{Kind: Opened}, {Kind: Rewind, TS: 4}} {
		batches := open(rowsEvent(large), replay, rowsEvent(large), checkpoint(6))
		nextBatch(t, batches)
		if _, err := batches.Next(t.Context()); !errors.Is(err, errSplitReplayed) {
			t.Errorf("a change could come twice after %+v: %v", replay, err)
		}
	}
}

// With OrderByTable, a split can reach past schema changes that have yet to come.
func TestASchemaChangeWithinASplitBeginsABatch(t *testing.T) {
	large := putAt("large", 9)
	large.Value = make([]byte, 1000)
	checkpoint := func(ts uint64) Event { return Event{Kind: Checkpoint, TS: ts, Position: []byte("position")} }
	ddl := func(ts uint64, table string) Event {
		return Event{Kind: SchemaChange, TS: ts, TableChanges: []*fairfeedv1.TableChange{{After: &fairfeedv1.Table{Name: table}}}}
	}
	batches := newBatches(playEvents(
		rowsEvent(large), rowsEvent(putAt("a", 2)), checkpoint(2), ddl(3, "first"), rowsEvent(putAt("a", 4)),
		checkpoint(5), ddl(6, "second"), rowsEvent(putAt("b", 7)), checkpoint(9),
	), BatchOptions{MemoryBytes: 200, Disk: NewDisk(t.TempDir(), 500), Split: true})
	for _, want := range []string{" [large@009] ", " [a@002] ", "first [a@004] ", "second [b@007] position"} {
		batch, changes := nextBatch(t, batches)
		var altered string
		for _, c := range batch.TableChanges {
			altered += c.After.Name
		}
		if got := fmt.Sprintf("%s %s %s", altered, changes, batch.Position); got != want {
			t.Fatalf("got %q, want %q", got, want)
		}
	}
}

func TestADiskThatFailsSplitsABatchAsAFullOneDoes(t *testing.T) {
	notADirectory := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(notADirectory, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	batches := newBatches(playEvents(rowsEvent(putAt("a", 1))), BatchOptions{MemoryBytes: 1, Disk: NewDisk(notADirectory, 1<<30), Split: true})
	defer batches.Close()
	if batch, got := nextBatch(t, batches); batch.Position != nil || !slices.Equal(got, []string{"a@001"}) {
		t.Errorf("got %v, with the position %q", got, batch.Position)
	} else if !errors.Is(batch.SplitCause, syscall.ENOTDIR) {
		t.Errorf("its cause is %v", batch.SplitCause)
	}
}

func TestBatchesDropWhatTheGivenPositionCovers(t *testing.T) {
	row := Change{Key: []byte("b"), CommitTS: 4, Op: fairfeedv1.Change_SNAPSHOT}
	stream := &Stream{life: t.Context(), events: make(chan Event, 2), ahead: keys.Timeline{{Range: keys.Range{Start: "a", End: "m"}, TS: 5}}}
	stream.events <- rowsEvent(putAt("a", 5), putAt("a", 6), row, putAt("moved", 5))
	stream.events <- Event{Kind: Checkpoint, TS: 9}
	if _, got := nextBatch(t, stream.Batches(BatchOptions{})); !slices.Equal(got, []string{"a@006", "b@004", "moved@005"}) {
		t.Errorf("the batch holds %v", got)
	}
}

func TestAPositionFromWithinAReplayStillCoversWhatWasStored(t *testing.T) {
	reader := &pullerv1.Reader{Generation: 1, Division: 9}
	batchAt := func(ts uint64, ahead keys.Timeline, changes ...Change) (*Batch, []string) {
		token, _ := position.Encode(reader, position.Position{TS: ts})
		batches := newBatches(playEvents(rowsEvent(changes...), Event{Kind: Checkpoint, TS: ts, Position: token}), BatchOptions{})
		batches.ahead = ahead
		return nextBatch(t, batches)
	}
	stored, _ := batchAt(3, keys.Timeline{{Range: keys.Range{Start: "a", End: "m"}, TS: 5}})

	plan := &pullerv1.Plan{Reader: reader, Unscanned: keys.Set{{Start: "e", End: "f"}}.Proto()}
	next, got := batchAt(6, position.Ahead(stored.Position, plan), putAt("a", 5), putAt("a", 6), putAt("e", 5), putAt("moved", 5))
	if !slices.Equal(got, []string{"a@006", "e@005", "moved@005"}) {
		t.Errorf("after a crash the batch holds %v", got)
	}
	if ahead := position.Ahead(next.Position, plan); len(ahead) > 0 {
		t.Errorf("after the replay the position still notes %v", ahead)
	}
	// The stream may then begin at the acknowledgement, and clear anything.
	if ahead := position.Ahead(stored.Position, &pullerv1.Plan{Reader: &pullerv1.Reader{Generation: 1, Division: 10}}); len(ahead) > 0 {
		t.Errorf("under other parts it drops %v", ahead)
	}
}
