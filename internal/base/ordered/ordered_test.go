package ordered

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

type block struct{ in, out int }

func TestBlocksComeBackInOrderUntilOneFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const failing = 500
		failure := errors.New("it does not fit")
		var working atomic.Int64
		var got, want []int
		blocks := New(func(b *block) error {
			defer working.Add(-1)
			if working.Add(1) > mostBlocks+1 {
				t.Error("too many blocks are at work")
			}
			time.Sleep(time.Duration(rand.New(rand.NewPCG(1, uint64(b.in))).IntN(100)))
			if b.out = -b.in; b.in == failing {
				return failure
			}
			return nil
		}, func(b *block) error {
			got = append(got, b.out)
			return nil
		})
		var err error
		for i := 0; err == nil; i++ {
			if blocks.Filling().in = i; i < failing {
				want = append(want, -i)
			}
			if i%37 != 0 {
				err = blocks.Submit()
			} else if err = blocks.Drain(); err == nil && !slices.Equal(got, want) {
				t.Fatalf("a drain has left blocks behind: %v", got)
			}
		}
		if blocks.Abandon(); !errors.Is(err, failure) || !slices.Equal(got, want) || working.Load() != 0 {
			t.Errorf("got %v and %v, with %d blocks at work", err, got, working.Load())
		}
	})
}
