package leg

import (
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/packing"
)

// NeededPrevious returns how much of the previous values a subscription's legs need.
func NeededPrevious(sub *catalog.Subscription) change.Previous {
	if !sub.PreviousValues {
		return change.NoPrevious
	}
	if len(sub.Tables) == 0 {
		return change.AllPrevious
	}
	sink, _ := sub.Sink() // A replica must know which unique values an update gives up.
	if sub.AsksPreviousValues() || sink != "" || sub.TestsRows() {
		return change.AllPrevious
	}
	return change.DeletedRows
}

// wire knows how much of a link a leg's changes take. Its zero value is for a leg that packs nothing.
type wire struct {
	// savedPerMille is by how much the last changes shrank.
	savedPerMille atomic.Int64
	// zone is the puller's, if the reader is in another. If that reader is a proxy, it may have a dictionary.
	zone       Zone
	dictionary *dictionary
}

// sender packs the messages for stream.
func (w *wire) sender(stream grpc.ServerStream, sub *catalog.Subscription, bytesAreCheap func() bool, sending *sync.WaitGroup) sender {
	options := packing.Options{OmitReplaced: NeededPrevious(sub) == change.DeletedRows}
	if w.zone != nil {
		options.Compressor = &packing.Compressor{HasTime: w.zone.HasSpareCPU}
	}
	return func(message *pullerv1.ReadResponse) error {
		bytes := len(message.Changes)
		if bytes == 0 {
			return stream.SendMsg(message)
		}
		if copies, sent := w.dictionary.share(message, options.OmitReplaced); copies != nil {
			w.noteSent(bytes, sent)
			changes := message.Changes
			message.Changes, message.Copies = nil, copies
			defer func() { message.Changes, message.Copies = changes, nil }()
			return stream.SendMsg(message)
		}
		options.Verbatim = w.zone == nil && bytesAreCheap()
		frames, err := packing.Frames(message, options)
		if err != nil {
			return err
		}
		sent := packing.Bytes(frames)
		if w.noteSent(bytes, sent); message.Snapshot && w.zone != nil {
			w.zone.CountSnapshot(sent)
		}
		if len(frames) == 1 {
			return stream.SendMsg(frames[0])
		}
		return sendFrames(stream, frames, sending)
	}
}

func (w *wire) noteSent(encoded, sent int) {
	w.savedPerMille.Store(int64(max(encoded-sent, 0)) * 1000 / int64(encoded))
}

// sendFrames returns as soon as the call is ended, so that a reader who has stopped can be made to hold only the frame that is blocked.
// That reader drops the half message, and opens another leg from where it was.
func sendFrames(stream grpc.ServerStream, frames []any, sending *sync.WaitGroup) error {
	ctx, unsent, outcome := stream.Context(), make(chan any, len(frames)), make(chan error, 1)
	for _, frame := range frames {
		unsent <- frame
	}
	clear(frames)
	close(unsent)
	sending.Go(func() {
		for frame := range unsent {
			err := status.FromContextError(ctx.Err()).Err() // Some before this one may have been dropped.
			if err == nil {
				err = stream.SendMsg(frame)
			}
			if err != nil {
				outcome <- err
				return
			}
		}
		outcome <- nil
	})
	select {
	case err := <-outcome:
		return err
	case <-ctx.Done():
		for range unsent {
		}
		return status.FromContextError(ctx.Err()).Err()
	}
}

// bytes estimates what so many bytes of encoded changes will come to.
func (w *wire) bytes(encoded int) int {
	return encoded - int(int64(encoded)*w.savedPerMille.Load()/1000)
}
