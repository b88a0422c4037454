package leg

import (
	"cmp"
	"context"
	"errors"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/base/contain"
	"github.com/fairfeed/fairfeed/internal/deliver/backfill"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

// errRecalled says that a fetch has given up its pages, because it waited for its consumer while others needed their memory.
var errRecalled = errors.New("the pages were taken back")

// recalledLane is for the reads of legs that have been recalled, and is no lane of queue.BySize. As the
// oldest in their own, a few slow consumers would have the memory in turn, and keep it from all the younger.
const recalledLane = 64

// fetch sends the pages of one backfill, and shows its job in shown. After errRecalled, nothing
// of it is still on its way, and the caller must fetch again what has not been sent.
func (l *leg) fetch(ctx context.Context, request backfill.Request, shown *atomic.Pointer[backfill.Job], spare awaitSpare) error {
	if err := l.awaitUnpaused(ctx); err != nil {
		return err
	}
	fetching, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	request.Recall = func() {
		if l.awaitsConsumer() {
			cancel(errRecalled)
		}
	}
	if request.Lane.Class == queue.Page {
		request.Priority = l.priority
	}
	if l.recalled.Load() {
		request.Lane.Owner = recalledLane
	}
	job := l.service.config.Backfill.NewJob(request)
	shown.Store(job) // before it reads a page, which an overlay must know of
	job.Start(fetching)
	err := l.sendJob(fetching, job, &request, spare)
	if err == nil || !errors.Is(context.Cause(fetching), errRecalled) {
		return err
	}
	l.recalled.Store(true)
	// Any other error that came at that moment comes again.
	return cmp.Or(l.awaitPagesSent(ctx), errRecalled)
}

// awaitPagesSent returns once no message of a fetch that was cut short is on its way.
func (l *leg) awaitPagesSent(ctx context.Context) error {
	if err := l.takePageTurn(ctx); err != nil {
		return err
	}
	l.pageTurn.end()
	if _, _, err := await(ctx, l, l.out.free); err != nil {
		return err
	}
	l.unlockOut()
	return nil
}

func (l *leg) sendJob(ctx context.Context, job *backfill.Job, request *backfill.Request, spare awaitSpare) error {
	for {
		pages, open, err := await(ctx, l, job.Pages())
		switch {
		case err != nil:
			return err
		case !open:
			return l.jobError(job.Err())
		}
		if err := l.sendPages(ctx, request, pages, spare); err != nil {
			return err
		}
		job.Done()
	}
}

func (l *leg) jobError(err error) error {
	switch gone, isGone := errors.AsType[*backfill.GoneError](err); {
	case isGone:
		return status.Error(codes.OutOfRange, gone.Error())
	case errors.Is(err, backfill.ErrRowTooLarge) && l.sub.Load().Rules().WithholdRows():
		return change.TooLarge(backfill.ErrRowTooLarge.Error() + "; a subscription that withholds no rows would name its key")
	case errors.Is(err, backfill.ErrRowTooLarge):
		return change.TooLarge(err.Error())
	}
	return status.FromContextError(err).Err()
}

// sendPaged is send for a message of pages. It returns as soon as ctx ends, so that its caller can drop
// the other pages. A message that is on its way by then goes on, and is counted if it arrives.
func (l *leg) sendPaged(ctx context.Context, message *pullerv1.ReadResponse) error {
	rows := message.Rows
	l.dropOtherParts(message)
	done, err := l.awaitRoomForPages(ctx, len(message.Changes))
	if err != nil {
		return err
	}
	if err := l.lockOutUnpaused(ctx); err != nil {
		done()
		return err
	}
	outcome := make(chan error, 1)
	go l.transmitPagedAndUnlock(message, rows, done, outcome)
	select {
	case err := <-outcome:
		return err
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	}
}

// awaitRoomForPages gets the memory for a message's frames, or else its turn at a merge in this process. Call done once it has gone.
func (l *leg) awaitRoomForPages(ctx context.Context, bytes int) (done func(), err error) {
	if !l.out.copies {
		return l.pageTurn.end, l.takePageTurn(ctx)
	}
	claim := budget.NewClaim(ctx)
	if err = l.awaitMemory(ctx, claim, bytes); err != nil {
		claim.Release()
	}
	return claim.Release, err
}

func (l *leg) lockOutUnpaused(ctx context.Context) error {
	if err := l.awaitUnpaused(ctx); err != nil {
		return err
	}
	select {
	case <-l.out.free:
		return nil
	case <-ctx.Done():
		return status.FromContextError(ctx.Err()).Err()
	}
}

// transmitPagedAndUnlock keeps no hold on message once it has passed it on, since a connection makes its own copy before it blocks.
func (l *leg) transmitPagedAndUnlock(message *pullerv1.ReadResponse, rows uint32, done func(), outcome chan<- error) {
	defer done()
	defer l.unlockOut()
	pages, snapshot := message.Pages, message.Snapshot
	err := contain.Run(func() error { return l.transmitLocked(message) })
	if err == nil && snapshot {
		l.noteScannedLocked(pages, rows)
	}
	outcome <- err
}

// pageTurn lets one of a stream's legs at a time hand pages to a merge in this process. The port counts only the message that
// the merge is sending, so the other legs must keep theirs where they can be taken back. It is nil for a leg over gRPC.
type pageTurn chan struct{}

func newPageTurn() pageTurn {
	turn := make(pageTurn, 1)
	turn.end()
	return turn
}

func (t pageTurn) end() {
	if t != nil {
		t <- struct{}{}
	}
}

func (l *leg) takePageTurn(ctx context.Context) error {
	if l.pageTurn == nil {
		return nil
	}
	defer l.status.awaitConsumer()()
	_, _, err := await(ctx, l, l.pageTurn)
	return err
}
