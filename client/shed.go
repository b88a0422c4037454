package client

import (
	"bytes"
	"errors"

	"github.com/fairfeed/fairfeed/internal/model/position"
)

var errShed = errors.New("changes that were far ahead of their watermark were dropped for lack of disk, and a new stream will bring them again")

// split is a batch that has been handed over in part, with no position.
//
// Each time that the disk fills, its end rises to the newest change. If the watermark's steady lag holds more than the disk,
// no checkpoint would ever reach that. So the end stays once a checkpoint has come too late, and what lies above it is shed.
type split struct {
	// endTS is the newest change that was handed over, and firstEndTS what that was at first. Both are 0 between splits.
	endTS, firstEndTS uint64
	// end is the position at endTS, once that stays.
	end  []byte
	shed bool
}

// overflow is told the newest change of a full disk.
func (s *split) overflow(newest uint64) {
	if s.shed = s.end != nil; s.shed {
		return
	}
	if s.endTS = max(s.endTS, newest); s.firstEndTS == 0 {
		s.firstEndTS = s.endTS
	}
}

// fallShort takes a checkpoint below the end. Only one with a watermark shows that no snapshot is under way.
func (s *split) fallShort(checkpoint Event) {
	if s.end == nil && checkpoint.TS >= s.firstEndTS && checkpoint.Watermark != 0 {
		s.end, _ = position.WithTS(checkpoint.Position, s.endTS)
	}
}

// lower returns the checkpoint at the end, given one at or above it. That is sound only if nothing but time has passed since the end was fixed.
func (s *split) lower(checkpoint Event) (_ Event, ok bool) {
	lowered, err := position.WithTS(checkpoint.Position, s.endTS)
	ok = err == nil && checkpoint.Watermark != 0 && bytes.Equal(lowered, s.end)
	checkpoint.Position, checkpoint.TS, checkpoint.Watermark = lowered, s.endTS, s.endTS
	return checkpoint, ok
}
