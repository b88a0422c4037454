package client

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// laggingEvents has a change at each timestamp above from, which fills any disk, and a watermark that stays 5 behind.
func laggingEvents(from uint64, edition func(ts uint64) uint64) (events []Event) {
	for ts := from + 1; ts < from+100; ts++ {
		events = append(events, rowsEvent(putAt("k", ts)))
		if ts > from+5 {
			token, _ := position.Encode(&pullerv1.Reader{Edition: edition(ts - 5)}, position.Position{TS: ts - 5})
			events = append(events, Event{Kind: Checkpoint, TS: ts - 5, Watermark: ts - 5, Position: token})
		}
	}
	return events
}

func TestBatchesEndThoughTheWatermarksSteadyLagHoldsMoreThanTheDisk(t *testing.T) {
	var stored []string
	for from := uint64(0); from < 30; {
		batches := newBatches(playEvents(laggingEvents(from, func(uint64) uint64 { return 1 })...), BatchOptions{MemoryBytes: 1, Disk: NewDisk(t.TempDir(), 0), Split: true})
		batch, changes := nextBatch(t, batches)
		for stored = append(stored, changes...); batch.Position == nil; stored = append(stored, changes...) {
			batch, changes = nextBatch(t, batches)
		}
		_, at, err := position.Decode(batch.Position)
		if err != nil || at.TS <= from || at.TS != batch.Watermark || uint64(len(stored)) != at.TS {
			t.Fatalf("%v are stored with the position %d and the watermark %d: %v", stored, at.TS, batch.Watermark, err)
		}
		if _, err := batches.Next(t.Context()); !errors.Is(err, errShed) {
			t.Fatalf("the batches go on without what they have shed: %v", err)
		}
		from = at.TS
	}
	for i, got := range stored {
		if want := fmt.Sprintf("k@%03d", i+1); got != want {
			t.Fatalf("%s is stored in the place of %s", got, want)
		}
	}
}

func TestNoPositionIsLoweredAcrossAChangeOfTheSubscription(t *testing.T) {
	batches := newBatches(playEvents(laggingEvents(0, func(ts uint64) uint64 { return ts / 4 })...), BatchOptions{MemoryBytes: 1, Disk: NewDisk(t.TempDir(), 0), Split: true})
	batch, err := batches.Next(t.Context())
	for err == nil && batch.Position == nil {
		batch, err = batches.Next(t.Context())
	}
	if !errors.Is(err, errShed) {
		t.Errorf("got %+v and %v", batch, err)
	}
}

// storeUntilAPosition returns the first batch that has one, and all that was handed over with it.
func storeUntilAPosition(t *testing.T, events []Event) (batch *Batch, stored []string) {
	batches := newBatches(playEvents(events...), BatchOptions{MemoryBytes: 1, Disk: NewDisk(t.TempDir(), 0), Split: true})
	for batch == nil || batch.Position == nil {
		var changes []string
		batch, changes = nextBatch(t, batches)
		stored = append(stored, changes...)
	}
	return batch, stored
}

func rowKey(number uint64) string { return fmt.Sprintf("row%03d", number) }

// rowAndCheckpoint returns a snapshot's row as of ts, and the checkpoint that counts it and those of lower numbers.
func rowAndCheckpoint(number, ts uint64) []Event {
	token, _ := position.Encode(&pullerv1.Reader{}, position.Position{TS: ts, Unscanned: keys.Set{{Start: rowKey(number + 1), End: "s"}}})
	return []Event{rowsEvent(Change{Key: []byte(rowKey(number)), CommitTS: ts, Op: Snapshot}), {Kind: Checkpoint, TS: ts, Position: token}}
}

// The checkpoints are 2 apart, so that some pass the end, and count a row that lies above it.
func TestBatchesEndUnderASteadyLagDuringASnapshot(t *testing.T) {
	for lag := uint64(5); lag <= 6; lag++ {
		var events []Event
		for ts := uint64(1); ts < 100; ts++ {
			if events = append(events, rowsEvent(putAt("k", ts))); ts > lag && (ts-lag)%2 == 0 {
				events = append(events, rowAndCheckpoint((ts-lag)/2, ts-lag)...)
			}
		}
		batch, stored := storeUntilAPosition(t, events)
		_, at, err := position.Decode(batch.Position)
		if err != nil || at.TS != batch.TS || batch.Watermark != 0 || at.Unscanned.Contains(rowKey(1)) {
			t.Fatalf("the batch up to %d has the position %+v and the watermark %d: %v", batch.TS, at, batch.Watermark, err)
		}
		for ts := uint64(1); ts < 100; ts++ {
			if has := slices.Contains(stored, fmt.Sprintf("k@%03d", ts)); has != (ts <= at.TS) {
				t.Errorf("%v are stored with a position at %d", stored, at.TS)
			}
			if !at.Unscanned.Contains(rowKey(ts)) && !slices.Contains(stored, fmt.Sprintf("%s@%03d", rowKey(ts), 2*ts)) {
				t.Errorf("the position counts %s, which is not among %v", rowKey(ts), stored)
			}
		}
	}
}

// A later position that still owed rows would turn the snapshot into a rolling one, and repeat some.
func TestAnExactSnapshotThatFillsTheDiskEndsWhole(t *testing.T) {
	events := rowAndCheckpoint(1, 1)[:1]
	for number := uint64(2); number < 5; number++ {
		events = append(append(events, rowsEvent(putAt("k", number))), rowAndCheckpoint(number, 1)...)
	}
	whole, _ := position.Encode(&pullerv1.Reader{}, position.Position{TS: 9})
	batch, stored := storeUntilAPosition(t, append(events, Event{Kind: Checkpoint, TS: 9, Watermark: 9, Position: whole}))
	if batch.Watermark != 9 || len(stored) != 7 {
		t.Errorf("%v are stored with the watermark %d", stored, batch.Watermark)
	}
}

// One shard is far ahead of the rescan, at which the stream opens again.
func TestASplitBatchEndsAtARescan(t *testing.T) {
	const rescanTS = 10
	checkpoint := func(ts uint64) Event {
		token, _ := position.Encode(&pullerv1.Reader{}, position.Position{TS: ts, Unscanned: keys.Set{keys.Everything}})
		return Event{Kind: Checkpoint, TS: ts, Position: token}
	}
	for name, before := range map[string][]Event{
		"at once":              {rowsEvent(putAt("slow", 2), putAt("fast", 50))},
		"after an earlier end": {rowsEvent(putAt("slow", 2)), rowsEvent(putAt("fast", 50)), checkpoint(3)},
	} {
		t.Run(name, func(t *testing.T) {
			batch, stored := storeUntilAPosition(t, slices.Concat([]Event{{Kind: Opened, replanTS: rescanTS}}, before, []Event{
				rowsEvent(putAt("slow", 9), putAt("slow", 11)), rowsEvent(putAt("fast", 60)), checkpoint(12), {Kind: Opened, TS: 12},
			}))
			_, at, err := position.Decode(batch.Position)
			if err != nil || at.TS != rescanTS || batch.TS != rescanTS || len(at.Unscanned) == 0 || !slices.Equal(stored, []string{"slow@002", "slow@009"}) {
				t.Errorf("%v are stored with the position %+v: %v", stored, at, err)
			}
		})
	}
}

func TestAClearFollowsTheEarlierChangesOfASplitBatch(t *testing.T) {
	large := putAt("large", 9)
	large.Value = make([]byte, 1000)
	checkpoint := func(ts uint64) Event { return Event{Kind: Checkpoint, TS: ts, Position: []byte("position")} }
	cleared := Event{Kind: Clear, TS: 5, Keys: new(Keys)}
	batches := newBatches(playEvents(rowsEvent(large), rowsEvent(putAt("t", 4)), checkpoint(4), cleared, rowsEvent(putAt("t", 6)), checkpoint(9)),
		BatchOptions{MemoryBytes: 200, Disk: NewDisk(t.TempDir(), 500), Split: true})
	defer batches.Close()
	for _, want := range []string{"0 [large@009] ", "0 [t@004] ", "5 [t@006] position"} {
		if batch, changes := nextBatch(t, batches); fmt.Sprintf("%d %s %s", batch.ClearTS, changes, batch.Position) != want {
			t.Errorf("got a clear at %d, then %s and the position %q, want %s", batch.ClearTS, changes, batch.Position, want)
		}
	}
}

func TestAShedBatchHasNoWatermarkIfAnImportMayHaveBegunBeforeItsEnd(t *testing.T) {
	checkpoint := func(ts, watermark uint64) Event {
		token, _ := position.Encode(new(pullerv1.Reader), position.Position{TS: ts})
		return Event{Kind: Checkpoint, TS: ts, Watermark: watermark, Position: token}
	}
	s := split{endTS: 20, short: new(checkpoint(10, 10))}
	for next, want := range map[uint64]uint64{30: 20, 0: 0} {
		if end, ok := s.atEnd(checkpoint(30, next)); !ok || end.Watermark != want {
			t.Errorf("before a watermark of %d, the end has %d, %t", next, end.Watermark, ok)
		}
	}
}
