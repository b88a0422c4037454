package sink

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

type eventQueue chan client.Event

func (q eventQueue) Next(ctx context.Context) (client.Event, error) {
	select {
	case event := <-q:
		return event, nil
	case <-ctx.Done():
		return client.Event{}, ctx.Err()
	}
}

// diary is a writer that notes its calls, and fails to flush once it is broken.
type diary struct {
	destination.Writer
	calls  chan string
	broken error
}

func (d *diary) Write(iter.Seq[client.Change]) error {
	d.calls <- "write"
	return nil
}

func (d *diary) Flush(checkpoint destination.Checkpoint) error {
	d.calls <- fmt.Sprintf("flush %q", checkpoint.Position)
	return d.broken
}

func TestOnlyWhatIsFlushedIsAcknowledged(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, events, ended := &diary{calls: make(chan string, 10)}, make(eventQueue), make(chan error)
		p := &pump{writer: d, interval: time.Second, flushed: func(checkpoint destination.Checkpoint, _ int) {
			d.calls <- fmt.Sprintf("ack %q", checkpoint.Position)
		}}
		go func() { ended <- p.run(t.Context(), p.events(events)) }()
		expect := func(step string, want ...string) {
			t.Helper()
			synctest.Wait()
			var got []string
			for len(d.calls) > 0 {
				got = append(got, <-d.calls)
			}
			if !slices.Equal(got, want) {
				t.Errorf("%s: got %q, want %q", step, got, want)
			}
		}

		events <- client.Event{Kind: client.Rows}
		expect("a row is written at once", "write")
		time.Sleep(time.Second)
		expect("and flushed though no checkpoint comes", `flush ""`, `ack ""`)

		events <- client.Event{Kind: client.Checkpoint, Position: []byte("1")}
		events <- client.Event{Kind: client.Checkpoint, Position: []byte("2")}
		events <- client.Event{Kind: client.Rows}
		time.Sleep(time.Second)
		expect("one flush serves an interval", "write", `flush "2"`, `ack "2"`)

		events <- client.Event{Kind: client.Heartbeat}
		time.Sleep(time.Hour)
		expect("an idle stream costs nothing")

		d.broken = errors.New("the destination is down")
		events <- client.Event{Kind: client.Checkpoint, Position: []byte("3")}
		expect("a failed flush acknowledges nothing", `flush "3"`)
		if err := <-ended; !errors.Is(err, d.broken) {
			t.Errorf("the pump ended with %v", err)
		}
	})
}

func TestTheEndOfASnapshotIsFlushedAtOnceAndLaterWatermarksAreNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var flushed []uint64
		events := make(eventQueue)
		p := &pump{writer: &diary{calls: make(chan string, 10)}, interval: time.Hour, flushed: func(checkpoint destination.Checkpoint, _ int) {
			flushed = append(flushed, checkpoint.Watermark)
		}}
		go func() { _ = p.run(t.Context(), p.events(events)) }()
		for _, watermark := range []uint64{1, 0, 0, 2, 3, 4} {
			events <- client.Event{Kind: client.Checkpoint, Position: []byte("p"), Watermark: watermark}
		}
		if synctest.Wait(); !slices.Equal(flushed, []uint64{2}) {
			t.Errorf("the watermarks %d were flushed within the interval", flushed)
		}
	})
}

func TestAPartWhoseOwnersEachEndWithinAnIntervalStillMakesProgress(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval, life = time.Minute, 10 * time.Second
		acked := time.Now()
		for range 100 {
			events := make(eventQueue, 1)
			events <- client.Event{Kind: client.Checkpoint, Position: []byte("1")}
			p := newPump(interval, acked, nil)
			p.writer, p.flushed = &diary{calls: make(chan string, 10)}, func(destination.Checkpoint, int) { acked = time.Now() }
			ctx, cancel := context.WithTimeout(t.Context(), life)
			_ = p.run(ctx, p.events(events))
			cancel()
			if behind := time.Since(acked); behind > 3*interval {
				t.Fatalf("nothing has been flushed for %s", behind)
			}
		}
	})
}

func TestOnlyAFullDiskIsBlamedOnItsLimit(t *testing.T) {
	for cause, atLimit := range map[error]bool{scratch.ErrFull: true, scratch.ErrHung: false} {
		said := explainSplit(fmt.Errorf("hold: %w", cause)).Error()
		if strings.Contains(said, "--disk-limit") != atLimit || !atLimit && !strings.Contains(said, cause.Error()) {
			t.Errorf("of %q it says %q", cause, said)
		}
	}
}

type splitBatches struct{ cause error }

func (b splitBatches) Next(context.Context) (*client.Batch, error) {
	return &client.Batch{SplitCause: b.cause}, nil
}

func TestAPartReportsWhyItsBatchWasSplit(t *testing.T) {
	var said error
	p := &pump{writer: &diary{calls: make(chan string, 10)}, report: func(err error) { said = err }, flushed: func(destination.Checkpoint, int) {}}
	if err := p.batches(splitBatches{scratch.ErrHung})(t.Context()); err != nil || !strings.Contains(fmt.Sprint(said), scratch.ErrHung.Error()) {
		t.Errorf("it says %q, and gets %v", said, err)
	}
}

type wholeBatches struct{}

func (wholeBatches) Next(context.Context) (*client.Batch, error) {
	return &client.Batch{Position: []byte("1")}, nil
}

func TestAFullChainIsFlushedWithinTheInterval(t *testing.T) {
	checkpoints, flushes := 0, 0
	p := &pump{writer: &diary{calls: make(chan string, 10)}, flushed: func(destination.Checkpoint, int) { flushes++ }, full: func() bool { return checkpoints == 1 }}
	for ; checkpoints < 3; checkpoints++ {
		if err := p.batches(wholeBatches{})(t.Context()); err != nil || flushes != min(checkpoints, 1) {
			t.Errorf("checkpoint %d ends with %d flushes and %v", checkpoints, flushes, err)
		}
	}
}
