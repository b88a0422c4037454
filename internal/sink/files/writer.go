package files

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"sync"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/contain"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
)

const (
	// concurrentFinishes lets full files become durable while the next is written. The small ones of many tables mostly wait, and so go more at once.
	concurrentFinishes, concurrentSmallFinishes = 2, 16
	smallFileBytes                              = 256 << 10
	tidyTimeout                                 = 2 * time.Second
	// mostFailuresWhileUp is how often a file may fail in a row just after the bucket has taken a small one, before its size is blamed.
	// A proxy with a limit of its own may reset the connection or answer 502, just as in an outage.
	mostFailuresWhileUp = 4
)

// writer is a destination.Chain.
type writer struct {
	*files
	identity destination.Identity
	chain    chain
	part     destination.Part
	// inherits says that an earlier subscription of the same name has had the place.
	inherits bool
	// cutter takes the rows of keys.
	cutter
	// found is the marker that was last at Open, and last the one that is now.
	found, last marker
	// fillers are the void ones that lie above last, in order.
	fillers []marker
	epoch   uint64
	numbers reservation

	// ctx ends when a file cannot be finished.
	ctx       context.Context
	fail      context.CancelCauseFunc
	finishing contain.Group
	// large has an element for each file among those that is not small.
	large chan struct{}

	// next is the marker being built. It has taken in so many checkpoints.
	next        marker
	checkpoints int
	// cleared has the keys of next's clears.
	cleared []keys.Share
	// offered says that next may have been stored, so that its files must stay.
	offered bool
}

func (f *files) Open(ctx context.Context, env destination.Environment, part destination.Part) (destination.Writer, error) {
	place, err := f.connect(env)
	if err != nil {
		return nil, err
	}
	if folder, local := place.(*directory); local {
		folder.report = part.Report
	}
	w := &writer{files: f, chain: chain{place: place, part: part.Number, ofTables: part.Tables}, part: part, large: make(chan struct{}, concurrentFinishes)}
	w.cutter = cutter{to: w, into: &w.next, name: w.nameKeyFile, rows: w.newKeyRows()}
	w.ctx, w.fail = context.WithCancelCause(ctx)
	w.finishing.SetLimit(concurrentSmallFinishes)
	part.Pace.Start(f.fileBytes, f.fileBytes)
	w.identity, err = f.identify(ctx, place, part.Identity.Place == "")
	// The caller refuses any other place, such as an empty folder where a mount is missing.
	if err == nil && cmp.Or(part.Identity.Place, w.identity.Place) == w.identity.Place {
		if err = w.claim(env); err == nil {
			err = w.findEnd()
		}
	}
	if err != nil {
		w.Close()
		return nil, err
	}
	w.last = w.found
	w.beginMarker(w.found.Sequence + 1)
	if part.Tables {
		return newTableWriter(w), nil
	}
	return w, nil
}

func (w *writer) nameKeyFile() listed {
	return listed{Path: fmt.Sprintf("%s-%d-%05d.%s", w.chain.stem(w.next.Sequence), w.part.Session, len(w.next.Files), w.format)}
}

func (w *writer) newKeyRows() rowWriter {
	encoder := encoding.New(w.encoding, w.part.Source)
	if w.format == parquetFormat {
		return newParquetWriter(encoder, codecs[w.compression])
	}
	return &lineWriter{encoder: encoder}
}

func (w *writer) Identity() destination.Identity { return w.identity }

func (w *writer) IdleInterval() time.Duration { return w.idleInterval }

func (w *writer) Last() destination.Checkpoint {
	return destination.Checkpoint{Position: w.found.Position, ResumeTS: w.found.ResumeTS, Watermark: w.found.Watermark}
}

func (w *writer) Sequence() uint64 { return max(w.last.Sequence, w.part.AckedSequence) }

func (w *writer) Held() (destination.Holdings, error) {
	return holdings(w.ctx, w.chain.place, w.part.Source)
}

func (w *writer) beginMarker(sequence uint64) {
	w.next = marker{Version: markerVersion, Sequence: sequence, Notice: encoding.NewNotice(w.part), SubscriptionID: w.part.ID, Files: []listed{}}
	w.offered, w.cleared, w.checkpoints = false, nil, 0
}

func (w *writer) Begin(epoch uint64) { w.epoch = epoch }

func (w *writer) Write(changes iter.Seq[change.Change]) error {
	if err := w.fillLostNumbers(); err != nil {
		return err
	}
	w.rows.setTime(time.Now())
	for c := range changes {
		if err := w.write(&c); err != nil {
			return err
		}
	}
	return context.Cause(w.ctx)
}

// Clear goes in the next marker, where it precedes every file.
func (w *writer) Clear(cleared keys.Share, beforeTS uint64) error {
	if err := w.fillLostNumbers(); err != nil {
		return err
	}
	w.next.Clear = append(w.next.Clear, encoding.Ranges(cleared, beforeTS)...)
	w.cleared = append(w.cleared, cleared)
	return w.shedClears()
}

// isIdle reports whether a marker for checkpoint would say nothing but a watermark, and that too soon after the last.
func (w *writer) isIdle(checkpoint destination.Checkpoint) bool {
	receipt, _ := position.ReceiptOf(checkpoint.Position)
	stored, _ := position.ReceiptOf(w.last.Position)
	return w.next.isEmpty() && receipt == stored && w.last.Epoch == w.epoch && w.last.Watermark != 0 &&
		checkpoint.Watermark >= w.last.Watermark && tso.Sub(checkpoint.Watermark, w.last.Watermark) < w.idleInterval
}

func (w *writer) Flush(checkpoint destination.Checkpoint) error {
	if err := w.fillLostNumbers(); err != nil {
		return err
	}
	if w.isIdle(checkpoint) {
		w.checkpoints = 0
		return nil
	}
	if err := w.roll(); err != nil {
		return err
	}
	if err := w.finishing.Wait(); err != nil {
		return err
	}
	w.next.Epoch = w.epoch
	if err := w.describeCoverage(); err != nil {
		return err
	}
	return w.addNext(checkpoint)
}

// addNext adds the next marker, whose files are durable.
func (w *writer) addNext(checkpoint destination.Checkpoint) error {
	sequence := w.next.Sequence
	if err := w.reserveNext(); err != nil {
		return err
	}
	// The check comes second, so that an intent which was left after a restore gets no marker.
	outdated, err := w.chain.intend(w.ctx, w.next)
	if err != nil {
		return err
	}
	if err := w.checkEnd(); err != nil {
		return err
	}
	// The chain would be sound without this, but a former owner could keep winning it.
	confirm := func() error { return w.part.Confirm(w.ctx) }
	if err := together(confirm, func() error { return w.chain.remove(w.ctx, outdated) }); err != nil {
		return err
	}
	w.next.Position, w.next.ResumeTS, w.next.Watermark = checkpoint.Position, checkpoint.ResumeTS, checkpoint.Watermark
	w.next.Time, w.offered = time.Now().UTC(), true
	w.next.Takeovers, w.numbers.used = w.takeovers(w.next.Time), sequence
	switch err := w.offerNext(); {
	case errors.Is(err, fs.ErrExist):
		return errors.Join(fmt.Errorf("another writer has added marker %d", sequence), w.chain.sweep(w.ctx, sequence))
	case err != nil:
		return err
	}
	if err := together(func() error { return w.withdrawStray(w.ctx) }, func() error { return w.chain.removeLateMarkers(w.ctx, w.next) }); err != nil {
		return err
	}
	w.last = w.next
	w.beginMarker(sequence + 1)
	return nil
}

// Close removes the files that no marker can list. Any that it cannot are left to a later writer's sweep.
func (w *writer) Close() {
	w.fail(nil)
	if w.current != nil {
		w.current.Abandon()
	}
	_ = w.finishing.Wait()
	ctx, cancel := context.WithTimeout(context.WithoutCancel(w.ctx), tidyTimeout)
	defer cancel()
	var releasing sync.WaitGroup
	defer releasing.Wait()
	releasing.Go(func() { w.releaseNumbers(ctx) })
	if w.offered {
		_ = w.withdrawStray(ctx)
	}
	for _, file := range w.next.allFiles() {
		if w.offered || w.chain.place.Remove(ctx, file.Path) != nil {
			break
		}
	}
	w.chain.place.Close()
}
