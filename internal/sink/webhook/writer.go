package webhook

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"strings"
	"sync/atomic"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
	"github.com/fairfeed/fairfeed/internal/sink/lanes"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// firstBatchBytes is where the pace begins, so that a slow receiver need not time out before it is known to be slow.
const firstBatchBytes = 16 << 10

// stuckAfter is how long a receiver may take no rows, and yet batches without any, before the size of the batches is blamed.
const stuckAfter = 2 * time.Second

// verdictRetries outwaits a limit on rate that answers 503, as nginx's does. Its pauses must grow as long as a row's, or the row takes every turn.
const verdictRetries = 12

var errCut = errors.New("a smaller batch is due")

// writer has one request in flight for each lane.
type writer struct {
	*webhook
	endpoint *endpoint
	part     destination.Part
	// notice is what every request says besides its rows. It changes only while the lanes are drained.
	notice encoding.Notice
	// decoder is that of tables, and changes only then too.
	decoder *row.Tables
	// inOrder is nil unless it takes the place of the lanes.
	inOrder *sender

	// ctx ends with the first error that is not retried.
	ctx   context.Context
	fail  context.CancelCauseFunc
	lanes *lanes.Lanes
	bulk  bulkLimit
	// quietUntil is the latest Retry-After, which holds for all lanes.
	quietUntil atomic.Pointer[time.Time]
	// tookRowsAt is when the receiver last accepted any.
	tookRowsAt atomic.Pointer[time.Time]

	watermark uint64
}

func (w *webhook) Open(ctx context.Context, env destination.Environment, part destination.Part) (destination.Writer, error) {
	endpoint, err := w.connect(env)
	if err != nil {
		return nil, err
	}
	wr := &writer{webhook: w, endpoint: endpoint, part: part, notice: encoding.NewNotice(part)}
	wr.ctx, wr.fail = context.WithCancelCause(ctx)
	wr.quietUntil.Store(new(time.Time))
	wr.tookRowsAt.Store(new(time.Time))
	part.Pace.Start(firstBatchBytes, w.batchBytes)
	newSender := func() *sender { return &sender{writer: wr, keys: encoding.New(w.encoding, part.Source)} }
	var workers []lanes.Send
	if w.transactions {
		wr.inOrder = newSender()
	}
	for !w.transactions && len(workers) < w.concurrency {
		workers = append(workers, newSender().sendAll)
	}
	wr.lanes = lanes.Start(wr.ctx, wr.fail, w.batchBytes, workers)
	return wr, nil
}

func (w *writer) Identity() destination.Identity { return w.identity() }

func (w *writer) Begin(epoch uint64) { w.notice.Epoch = epoch }

func (w *writer) Write(changes iter.Seq[change.Change]) error {
	if w.inOrder != nil {
		return w.inOrder.sendInOrder(changes)
	}
	return w.lanes.Write(changes, func(c *change.Change) int {
		if c.Op == fairfeedv1.Change_SNAPSHOT {
			return min(w.batchRows, w.bulk.get())
		}
		return w.batchRows
	})
}

func (w *writer) Clear(cleared keys.Share, beforeTS uint64) error {
	for _, notice := range w.notice.Clearing(cleared, beforeTS) {
		if err := w.announce(notice); err != nil {
			return err
		}
	}
	return nil
}

func (w *writer) ClearOwn(cleared keys.Share) error {
	for _, notice := range w.notice.Clearing(cleared, 0) {
		notice.Clear, notice.ClearOwn = nil, notice.Clear
		if err := w.announce(notice); err != nil {
			return err
		}
	}
	return nil
}

func (w *writer) Flush(checkpoint destination.Checkpoint) error {
	if !w.watermarks || checkpoint.Watermark <= w.watermark {
		return w.lanes.Drain()
	}
	notice := w.notice
	notice.Watermark, w.watermark = checkpoint.Watermark, checkpoint.Watermark
	return w.announce(notice)
}

// announce posts a notice after all earlier rows, and before any later one.
func (w *writer) announce(notice encoding.Notice) error {
	if err := w.lanes.Drain(); err != nil {
		return err
	}
	err := errCut
	if b := emptyBatch(notice); !b.divisible() || len(b.body) <= w.batchBytes {
		err = w.send(b)
	}
	refused := errors.As(err, new(refusal))
	if refused && notice.Items() == 1 {
		return destination.Permanentf("the receiver refuses a notice of %d bytes that has the definition of one table: %w; have it take that", len(notice.JSON()), err)
	}
	if refused || errors.Is(err, errCut) {
		for _, half := range notice.Halves() {
			if err = w.announce(half); err != nil {
				break
			}
		}
	}
	return err
}

// send tries until the receiver takes a batch, or until another batch would be better. It then returns
// errCut if the batch's size may be to blame, or a refusal if what it holds is.
func (w *writer) send(b *batch) error {
	firstTry, blames := time.Now(), 0
	var explained error
	for failures := 0; w.awaitTry(failures); failures++ {
		retryAfter, err := w.try(b)
		switch {
		case err == nil:
			return nil
		case w.ctx.Err() != nil:
			continue
		case destination.IsPermanent(err):
			return err
		case errors.Is(w.part.CheckEpoch(w.notice.Epoch), destination.ErrChanged): // The leading part waits for this one to leave its epoch.
			return destination.ErrChanged
		case (b.rows > 0 || b.hasTables || b.divisible()) && errors.As(err, new(refusal)):
			// A receiver that refuses everything blames no row. Nor does one that has only recovered between the two requests.
			switch emptyErr := w.tryEmptyBatch(verdictRetries); {
			case emptyErr == nil && blames > 0:
				return err
			case emptyErr == nil:
				blames, failures = 1, failures-1
				continue
			case errors.As(emptyErr, new(refusal)):
				blames = 0
			}
		}
		// A receiver with a limit of its own, on time or size, fails a request in any way that it likes. One that is only busy takes other lanes' rows.
		stuck := failures > 0 && min(time.Since(firstTry), time.Since(*w.tookRowsAt.Load())) >= stuckAfter
		maySplit := b.divisible() && retryAfter == 0 && !errors.As(err, new(throttled))
		w.part.Report(withWordsOf(explained, err))
		if b.rows == 1 {
			w.part.Pace.RowFailed(len(b.body))
		}
		switch {
		case w.transactions && failures == 0: // A cut would begin the transaction again, so a stray timeout must not bring one.
		case b.divisible() && errors.Is(err, errTimeout):
			w.part.Pace.TimedOut(len(b.body))
			return errCut
		case maySplit && len(b.body) > w.part.Pace.Ceiling():
			return errCut
		case stuck && (maySplit || b.rows > 0 && explained == nil && errors.As(err, new(unquoted))):
			emptyErr := w.tryEmptyBatch(0)
			if emptyErr == nil && maySplit {
				w.part.Pace.Failed(len(b.body))
				return errCut
			}
			explained = cmp.Or(emptyErr, err)
		}
	}
	return context.Cause(w.ctx)
}

// withWordsOf returns the answer to a batch with no rows, which may be quoted, if err is the same but for that.
func withWordsOf(explained, err error) error {
	if explained != nil && strings.HasPrefix(explained.Error(), err.Error()) {
		return explained
	}
	return err
}

// awaitTry reports whether the writer is still open.
func (w *writer) awaitTry(failures int) bool {
	return wait.Sleep(w.ctx, max(destination.Backoff.Delay(failures), time.Until(*w.quietUntil.Load())))
}

func (w *writer) try(b *batch) (retryAfter time.Duration, err error) {
	began := time.Now()
	if retryAfter, err = w.endpoint.post(w.ctx, b); err == nil && b.rows > 0 {
		w.part.Pace.Succeeded(len(b.body), time.Since(began), w.timeout)
		w.bulk.succeeded(b.rows, time.Since(began))
		w.tookRowsAt.Store(new(time.Now()))
	}
	if err != nil && !errors.As(err, new(refusal)) && !errors.As(err, new(throttled)) {
		b.doubt = err
	}
	if until := time.Now().Add(retryAfter); err != nil && until.After(*w.quietUntil.Load()) {
		w.quietUntil.Store(&until)
	}
	return retryAfter, err
}

// tryEmptyBatch goes on while the receiver only asks for fewer requests, since one that follows another at once might never pass.
// Any other failure but a refusal gets so many retries.
func (w *writer) tryEmptyBatch(retries int) error {
	for failures := 0; w.awaitTry(failures); failures++ {
		_, err := w.try(emptyBatch(w.notice))
		answered := err == nil || destination.IsPermanent(err) || errors.As(err, new(refusal))
		if answered || failures >= retries && !errors.As(err, new(throttled)) {
			return err
		}
		w.part.Report(err)
	}
	return context.Cause(w.ctx)
}

func (w *writer) Close() {
	w.fail(nil)
	w.lanes.Wait()
	w.endpoint.close()
}
