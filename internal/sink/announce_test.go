package sink

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

// announcements is a writer that notes each flush's watermark.
type announcements struct {
	destination.Writer
	watermarks []uint64
}

func (*announcements) Begin(uint64)                    {}
func (*announcements) Clear(client.Keys, uint64) error { return nil }

func (a *announcements) Flush(checkpoint destination.Checkpoint) error {
	a.watermarks = append(a.watermarks, checkpoint.Watermark)
	return nil
}

// answers is a stream whose acknowledgements end as it is told.
type answers chan error

func (answers) Ack([]byte)                    {}
func (a answers) Flush(context.Context) error { return <-a }

func TestAWatermarkFollowsItsAcknowledgementAndRowsDoNotWaitForThat(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writer, stream := new(announcements), make(answers, 1)
		a := &announcer{Writer: writer, ctx: t.Context(), stream: stream}
		flush := func(step string, watermark uint64, want ...uint64) {
			t.Helper()
			synctest.Wait()
			writer.watermarks = nil
			if sinktest.Must(t, a.Flush(destination.Checkpoint{Watermark: watermark})); !slices.Equal(writer.watermarks, want) {
				t.Errorf("%s: the flushes have the watermarks %v, want %v", step, writer.watermarks, want)
			}
		}
		stream <- nil
		flush("a prompt acknowledgement", 1, 0, 1)
		flush("a slow one", 2, 1)
		flush("while it lasts", 3, 1)
		stream <- nil
		flush("once it is durable", 4, 2)
		stream <- errors.New("refused")
		flush("after one has failed", 5, 2)
		flush("a watermark that is withheld", 0, 0)
		a.Begin(2)
		stream <- nil
		flush("the last epoch's", 6, 0)
		stream <- nil
		a.running.Wait()
	})
}

func TestAWriterThatFlushesOnlyOnceAnnouncesAWatermark(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writer, stream := new(announcements), make(answers, 1)
		a := &announcer{Writer: writer, ctx: t.Context(), stream: stream}
		time.AfterFunc(time.Second, func() { stream <- nil })
		sinktest.Must(t, a.Flush(destination.Checkpoint{Watermark: 1}))
		if a.running.Wait(); !slices.Contains(writer.watermarks, 1) {
			t.Errorf("the flush has the watermarks %v", writer.watermarks)
		}
	})
}

func TestNoWatermarkIsCarriedIntoALaterEpoch(t *testing.T) {
	writer, events := new(announcements), make(eventQueue, 1)
	p := &pump{writer: writer, flushed: func(destination.Checkpoint, int) {}}
	for _, event := range []client.Event{
		{Kind: client.Opened, Epoch: 1}, {Kind: client.Checkpoint, Watermark: 5}, {Kind: client.Opened, Epoch: 2}, {Kind: client.Clear, Keys: new(client.Keys)},
	} {
		events <- event
		sinktest.Must(t, p.events(events)(t.Context()))
	}
	if sinktest.Must(t, p.flush()); !slices.Equal(writer.watermarks, []uint64{5, 0}) {
		t.Errorf("the two epochs' flushes have the watermarks %v", writer.watermarks)
	}
}
