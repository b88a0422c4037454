package packing

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
)

func expand(ctx context.Context, r *DictionaryReader, copies []int64) ([]byte, error) {
	message := &pullerv1.ReadResponse{Copies: slices.Clone(copies)}
	err := r.Expand(ctx, message, func(int) error { return nil })
	return message.Changes, err
}

// Legs take overlapping parts of each block, with and without replaced rows, and the rings wrap many times.
func TestALegGetsThroughADictionaryWhatItWouldGetDirectly(t *testing.T) {
	const size = 8 << 20
	w, r, random := NewDictionaryWriter(size), NewDictionaryReader(size), rand.New(rand.NewPCG(1, 0))
	for range 300 {
		block := awkwardChanges(random)
		for range 3 {
			part, omit := change.Filter(block, func(*change.Change) bool { return random.IntN(4) > 0 }), random.IntN(2) == 0
			if !w.Fits(part) {
				continue
			}
			copies, added := w.Write(part, omit)
			arrived, _ := receive(pack(t, &pullerv1.ReadResponse{Changes: added}, false))
			r.Add(arrived.Changes)
			want, _ := receive(pack(t, &pullerv1.ReadResponse{Changes: part}, omit))
			if got, err := expand(t.Context(), r, copies); err != nil || !bytes.Equal(got, want.Changes) {
				t.Fatalf("got %d bytes and %v, want %d", len(got), err, len(want.Changes))
			}
		}
	}
	if r.ring.end < 2*size {
		t.Errorf("only %d bytes were added", r.ring.end)
	}
}

func TestAChangeIsAddedOnceHoweverManyLegsHaveIt(t *testing.T) {
	w, block, random := NewDictionaryWriter(32<<20), tableRows(1000, 100, fairfeedv1.Change_PUT), rand.New(rand.NewPCG(1, 0))
	total := 0
	for range 20 {
		_, added := w.Write(change.Filter(block, func(*change.Change) bool { return random.IntN(2) == 0 }), false)
		total += len(added)
	}
	if total > len(block)*11/10 { // Two changes that share a slot displace each other.
		t.Errorf("%d bytes were added for a block of %d", total, len(block))
	}
	w.Write(tableRows(1000, 50, fairfeedv1.Change_PUT), false)
	if copies, added := w.Write(tableRows(1000, 50, fairfeedv1.Change_PUT), false); len(copies) > 4 || len(added) > 200 {
		t.Errorf("the same message again took %d numbers and %d bytes", len(copies), len(added))
	}
}

func TestAMessageWaitsForItsChangesAndFailsOnceTheyAreGone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size = 64 << 10
		w, r, block := NewDictionaryWriter(size), NewDictionaryReader(size), tableRows(10, 100, fairfeedv1.Change_PUT)
		copies, added := w.Write(block, false)
		go func() {
			synctest.Wait()
			r.Add(added)
		}()
		if got, err := expand(t.Context(), r, copies); err != nil || !bytes.Equal(got, block) {
			t.Errorf("got %d bytes and %v", len(got), err)
		}
		r.Add(make([]byte, size-len(block)+1))
		if _, err := expand(t.Context(), r, copies); !errors.Is(err, ErrOverwritten) {
			t.Errorf("got %v", err)
		}
		for _, damaged := range [][]int64{{1}, {0, -5}, {-9, 5}, {5, 2 * size}, {100, 50, 0, -10}} {
			if _, err := expand(t.Context(), r, damaged); err == nil {
				t.Errorf("%v was expanded", damaged)
			}
		}
	})
}
