package verify

import (
	"errors"
	"testing"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

func TestASecondReadingCannotTakeADifferenceBack(t *testing.T) {
	read := func(visit func(side, *destination.Entry), digests [sides]uint64) {
		for of := range sides {
			visit(of, &destination.Entry{Key: []byte("k"), Digest: digests[of]})
		}
	}
	first, totals := [sides]uint64{1, 2}, newSums()
	read(totals.add, first)
	for _, second := range [][sides]uint64{first, {1, 1}, {2, 2}} {
		found := totals.suspects(suspectBytes)
		read(found.add, second)
		if err := found.checkSteady(); (err == nil) != (second == first) {
			t.Errorf("%v and then %v gives %v", first, second, err)
		}
	}
}

type checkpointed struct {
	destination.Copy
	position []byte
}

func (c checkpointed) Checkpoints() []destination.Checkpoint {
	return []destination.Checkpoint{{Position: c.position, Watermark: 1}}
}

func TestADamagedPositionIsNotWaitedFor(t *testing.T) {
	for stored, waits := range map[string]bool{"": true, "damaged": false} {
		c := comparison{copy: checkpointed{position: []byte(stored)}}
		c.Reader = &pullerv1.Reader{Epoch: 1}
		if err := c.takeWatermarks(); err == nil || errors.Is(err, destination.ErrNotWhole) != waits {
			t.Errorf("%q gives %v", stored, err)
		}
	}
}
