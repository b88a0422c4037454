package client

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

func putIn(key string, startTS, commitTS uint64) Change {
	c := putAt(key, commitTS)
	c.StartTS = startTS
	return c
}

func mixedTransactions(options BatchOptions) *Batches {
	return newBatches(playEvents(
		rowsEvent(Change{Key: []byte("row"), CommitTS: 7, Op: Snapshot}, putIn("a", 2, 7), putIn("b", 1, 7), putIn("late", 3, 9)),
		rowsEvent(putIn("x", 1, 7), putIn("y", 2, 7), putIn("z", 4, 5)),
		Event{Kind: Checkpoint, TS: 8},
	), options)
}

func TestTransactionsThatShareACommitTimestampComeApartAndWhole(t *testing.T) {
	for _, memory := range []int64{1, 1 << 20} {
		batches := mixedTransactions(BatchOptions{MemoryBytes: memory, Disk: NewDisk(t.TempDir(), 1<<20), InCommitOrder: true})
		batch, changes := nextBatch(t, batches)
		if want := []string{"z@005", "b@007", "x@007", "a@007", "y@007", "row@007"}; !slices.Equal(changes, want) {
			t.Errorf("got %v, want %v", changes, want)
		}
		var got string
		for txn, err := range batch.Transactions() {
			got += fmt.Sprintf(" %d-%d:", txn.StartTS, txn.CommitTS)
			for c, changeErr := range txn.Changes() {
				if got += string(c.Key); err != nil || changeErr != nil {
					t.Fatal(err, changeErr)
				}
			}
		}
		if batches.Close(); got != " 4-5:z 1-7:bx 2-7:ay 0-7:row" {
			t.Errorf("got%s", got)
		}
	}
}

func TestATransactionThatWasPassedOverCannotPassForEmpty(t *testing.T) {
	batch, _ := nextBatch(t, mixedTransactions(BatchOptions{}))
	var kept []*Transaction
	for txn, err := range batch.Transactions() {
		if err != nil {
			t.Fatal(err)
		}
		kept = append(kept, txn)
	}
	var last error
	for _, last = range kept[1].Changes() {
	}
	if len(kept) != 4 || !errors.Is(last, errPassed) {
		t.Errorf("got %d transactions, and %v", len(kept), last)
	}
}

func TestTransactionsEndWithAnErrorIfTheDiskHasLostSome(t *testing.T) {
	dir := t.TempDir()
	batches := mixedTransactions(BatchOptions{MemoryBytes: 1, Disk: NewDisk(dir, 1<<20)})
	defer batches.Close()
	batch, err := batches.Next(t.Context())
	files, _ := filepath.Glob(filepath.Join(dir, "*"))
	if err != nil || len(files) != 1 || os.Truncate(files[0], 0) != nil {
		t.Fatal(err, files)
	}
	for _, err = range batch.Transactions() {
	}
	if err == nil {
		t.Error("they ended as if all had come")
	}
}
