package duplex

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// A message of up to smallMessageBytes needs no room.
	smallMessageBytes = 256 << 10
	// roomLastsFor keeps a server that stops in the middle of a message from holding up the others.
	roomLastsFor = 500 * time.Millisecond
)

// Room has streams take turns with their large messages, since one transaction can bring one from every node at once.
type Room struct {
	bytes int64
	free  *semaphore.Weighted
	sweep func(ctx context.Context, bytes int64)
}

// NewRoom returns room for so many bytes of messages at a time, or for one that is larger.
// A turn that takes much of the room begins with sweep, which may wait until the garbage of earlier ones is collected.
func NewRoom(bytes int64, sweep func(ctx context.Context, bytes int64)) *Room {
	return &Room{bytes, semaphore.NewWeighted(bytes), sweep}
}

func (r *Room) take(ctx context.Context, size int) (giveBack func(), _ error) {
	bytes := min(int64(size), r.bytes)
	if err := r.free.Acquire(ctx, bytes); err != nil {
		return nil, context.Cause(ctx)
	}
	turn, giveBack := context.WithTimeout(ctx, roomLastsFor)
	context.AfterFunc(turn, func() { r.free.Release(bytes) })
	r.Sweep(turn, size)
	return giveBack, nil
}

// Sweep keeps large messages from making garbage faster than it is collected. A nil Room does nothing.
func (r *Room) Sweep(ctx context.Context, size int) {
	if r != nil && int64(size) > r.bytes/8 {
		ctx, cancel := context.WithTimeout(ctx, roomLastsFor)
		defer cancel()
		r.sweep(ctx, 2*int64(size)) // Its rows are copied once more.
	}
}

// AwaitRoom takes room for so many bytes until the next call or message, or the stream's end. Recv calls it, and RecvReader does not.
func (s *Stream) AwaitRoom(size int) (err error) {
	s.giveRoomBack()
	if size > smallMessageBytes && s.call.Room != nil {
		s.in.giveRoomBack, err = s.call.Room.take(s.life, min(size, s.call.MaxMessageBytes))
	}
	return err
}

func (s *Stream) giveRoomBack() {
	if s.in.giveRoomBack != nil {
		s.in.giveRoomBack()
		s.in.giveRoomBack = nil
	}
}
