package client

import (
	"fmt"
	"math/rand/v2"
	"testing"
)

// keyOrderDebt changes each key at every timestamp, and sends key after key before the first checkpoint.
func keyOrderDebt(keys, checkpoints int) (events []Event, bytes int) {
	for key := range keys {
		var changes []Change
		for ts := range uint64(checkpoints) {
			changes = append(changes, putAt(fmt.Sprint(key), ts+1))
		}
		events = append(events, rowsEvent(changes...))
		bytes += len(events[key].encoded)
	}
	for ts := range uint64(checkpoints) {
		events = append(events, Event{Kind: Checkpoint, TS: ts + 1, Position: []byte("position")})
	}
	return events, bytes
}

func TestADebtInKeyOrderIsNotReadAgainForEachBatch(t *testing.T) {
	const keys, checkpoints = 600, 300
	for memory, mostReads := range map[int64]int{1: 3, 100 << 10: 2, 1 << 20: 1} {
		events, bytes := keyOrderDebt(keys, checkpoints)
		disk, moved := NewDisk(t.TempDir(), 1<<30), 0
		disk.Intercept(func(bytes int) { moved += bytes })
		batches := newBatches(playEvents(events...), BatchOptions{MemoryBytes: memory, Disk: disk})
		for range checkpoints {
			if batch, got := nextBatch(t, batches); len(got) != keys || len(batches.held.runs) > 3*mergeWidth+int(memory)/len(events[0].encoded) {
				t.Fatalf("the batch up to %d has %d changes, from %d runs", batch.TS, len(got), len(batches.held.runs))
			}
		}
		if batches.Close(); moved > 2*mostReads*bytes*101/100 || disk.Used() > 0 {
			t.Errorf("with %d bytes of memory, %d were written and read for a debt of %d, and %d are left", memory, moved, bytes, disk.Used())
		}
	}
}

func TestADebtInMemoryIsNotScannedAgainForEachBatch(t *testing.T) {
	events, bytes := keyOrderDebt(1, 100)
	batches := newBatches(playEvents(events...), BatchOptions{})
	for range 91 {
		nextBatch(t, batches)
	}
	if left := len(batches.held.runs[0].chunks[0].encoded); left > bytes/10 {
		t.Errorf("the last ten batches must read %d bytes of %d", left, bytes)
	}
}

// Another user takes and frees the disk, so that merges of every level fail midway.
func TestADiskThatFillsDuringAMergeLosesAndReordersNothing(t *testing.T) {
	for seed := range uint64(6) {
		random, whole := rand.New(rand.NewPCG(seed, 0)), NewDisk(t.TempDir(), 8<<20)
		h, sent := newHeld(40<<10, whole.Part(1<<30)), make([]uint64, 20)
		for range 400 {
			var changes []Change
			for range 1 + random.IntN(300) {
				key := random.IntN(1 + random.IntN(len(sent)))
				sent[key]++
				changes = append(changes, putAt(string(rune(key)), sent[key]))
			}
			other, err := whole.Create()
			if err != nil {
				t.Fatal(err)
			}
			if h.memoryLeft < 10<<10 && random.IntN(4) == 0 {
				_, _ = other.Append(make([]byte, whole.Free()-random.Int64N(200<<10)))
			}
			_ = h.add(rowsEvent(changes...))
			other.Remove()
		}
		got := make([]uint64, len(sent))
		for ts := uint64(0); len(h.runs) > 0; h.dropThrough(ts) {
			ts += 1 + random.Uint64N(500)
			for _, r := range h.runs {
				for c, err := range r.through(ts) {
					if err != nil || c.CommitTS != got[c.Key[0]]+1 || c.CommitTS > ts {
						t.Fatalf("seed %d: the batch up to %d has %v: %v", seed, ts, c, err)
					}
					got[c.Key[0]]++
				}
			}
		}
		if fmt.Sprint(got) != fmt.Sprint(sent) || whole.Used() > 0 || h.memoryLeft != 40<<10 {
			t.Errorf("seed %d: got %v of %v, and it keeps %d bytes of disk and %d of memory", seed, got, sent, whole.Used(), 40<<10-h.memoryLeft)
		}
	}
}
