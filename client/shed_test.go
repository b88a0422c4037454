package client

import (
	"errors"
	"fmt"
	"testing"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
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

func TestBatchesEndUnderASteadyLagDuringASnapshot(t *testing.T) {
	events := laggingEvents(0, func(uint64) uint64 { return 1 })
	for i := range events {
		events[i].Watermark = 0
	}
	batches := newBatches(playEvents(events...), BatchOptions{MemoryBytes: 1, Disk: NewDisk(t.TempDir(), 0), Split: true})
	batch, err := batches.Next(t.Context())
	for err == nil && batch.Position == nil {
		batch, err = batches.Next(t.Context())
	}
	testtool.KnownIssue(t, "steady-lag-never-commits", err)
}
