package client

import (
	"cmp"
	"context"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

var errShed = errors.New("changes that were far ahead of their watermark were dropped for lack of disk, and a new stream will bring them again")

// split is a batch that has been handed over in part, with no position.
//
// Each time that the disk fills, its end rises to the newest change. If the watermark's steady lag holds more than the disk,
// no checkpoint would ever reach that. So the end stays once a checkpoint has come too late, and what lies above it is shed.
type split struct {
	// endTS is the newest change that was handed over, and firstEndTS what that was at first. Both are 0 between splits.
	endTS, firstEndTS uint64
	// short is the last checkpoint below endTS, once that stays.
	short *Event
	shed  bool
}

// overflow is told the newest change of a full disk. The end stays at replanTS too, unless that is 0, since the stream opens again there.
func (s *split) overflow(newest, replanTS uint64) {
	if s.shed = s.shed || s.short != nil; s.shed {
		return
	}
	if s.shed = replanTS != 0 && newest > replanTS; s.shed {
		newest = replanTS
	}
	if s.endTS = max(s.endTS, newest); s.firstEndTS == 0 {
		s.firstEndTS = s.endTS
	}
}

// handBefore hands over all that a split holds, since a batch's clears and schema change precede its changes. Outside a split it returns nil.
func (b *Batches) handBefore(ctx context.Context, epoch uint64, tables *row.Tables) (*Batch, error) {
	if b.split.endTS == 0 {
		return nil, nil
	}
	b.split.overflow(b.held.Newest(), b.replanTS)
	return b.hand(ctx, Event{TS: b.split.endTS, Epoch: epoch, tables: tables})
}

// fallShort takes a checkpoint below the end. Those of an exact snapshot stand still, and so never pass the first end.
func (s *split) fallShort(checkpoint Event) {
	if checkpoint.TS > s.firstEndTS && (s.short == nil || haveOneReader(s.short.Position, checkpoint.Position)) {
		s.short = &checkpoint
	}
}

// atEnd returns the checkpoint at the end, given one at or above it, which shows that every change up to there has come.
// That one may count snapshot rows that were shed, or whose stand-ins were. So the result counts those of the last below the end.
// There may be none if the end is a replanTS, but no snapshot rows come before that.
func (s *split) atEnd(passed Event) (_ Event, ok bool) {
	end := *cmp.Or(s.short, &passed)
	token, err := position.WithTS(end.Position, s.endTS)
	isWhole := end.Watermark != 0 && passed.Watermark != 0 // An import may have begun between the two.
	if end.Position, end.TS, end.Watermark = token, s.endTS, 0; isWhole {
		end.Watermark = s.endTS
	}
	return end, err == nil && haveOneReader(token, passed.Position)
}

// haveOneReader reports whether two positions are of one state of the subscription.
func haveOneReader(a, b []byte) bool {
	first, _, err := position.Decode(a)
	second, _, _ := position.Decode(b)
	return err == nil && proto.Equal(first, second)
}
