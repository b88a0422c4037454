package merge

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

const (
	// reopenSpacing is the least time between a piece's legs.
	reopenSpacing = 100 * time.Millisecond
	// Pieces take turns by the message. With one page in each, a scan would get
	// almost none of a busy consumer beside a finished piece's replay.
	maxPages = 256
)

// piece is a stream's keys within one slice.
type piece struct {
	merger *merger
	ranges keys.Set
	span   keys.Range
	// pullers lists the slice's owner, then its standbys.
	pullers atomic.Pointer[[]string]

	// The merger's goroutine owns these.
	cancel context.CancelFunc
	done   chan struct{}
	merged struct {
		ts       uint64
		scanning bool
		// slotsIdle says that its scan need not hold up the next.
		slotsIdle  bool
		waitingFor string
	}

	// The piece's goroutine owns these while it runs.
	progress  progress
	delivered delivered
	puller    string
	scanLanes int
	// Its pages fall due between these, which do not change.
	scanBegin, scanDeadline time.Time
	// unansweredSince is zero while some candidate answers probes.
	unansweredSince time.Time
	// coldSince is zero unless only others than the owner answer, and have nothing yet.
	coldSince time.Time
}

// progress is what a piece has handed to the merger.
type progress struct {
	// Every change at or below ts, and at or below ahead where that is later.
	ts    uint64
	ahead keys.Timeline
	// Every snapshot row but those in unscanned and not in scanned, a timeline that serves as a set.
	unscanned keys.Set
	scanned   keys.Timeline
}

func (p *progress) record(message *pullerv1.ReadResponse) {
	for _, page := range message.Pages {
		if message.Snapshot {
			p.scanned.Raise(keys.FromProto(page.Range), 1)
		} else {
			p.ahead.Raise(keys.FromProto(page.Range), page.Ts)
		}
	}
	if message.ResolvedTs != 0 {
		p.ts, p.unscanned, p.scanned = max(p.ts, message.ResolvedTs), nil, nil
		p.ahead.Forget(p.ts)
	}
}

func (p *progress) owed() keys.Set { return p.unscanned.Subtract(p.scanned.Reached(1)) }

// absorb adds the progress of other within r.
func (p *progress) absorb(other *progress, r keys.Range) {
	p.ts = min(p.ts, other.ts)
	p.ahead.Raise(r, other.ts)
	for _, step := range other.ahead.Clip(r) {
		p.ahead.Raise(step.Range, step.TS)
	}
	p.unscanned = p.unscanned.Union(other.owed().Clip(r))
}

func (p *piece) owner() string { return (*p.pullers.Load())[0] }

func (p *piece) start(ctx context.Context) {
	ctx, p.cancel = context.WithCancel(ctx)
	p.done = make(chan struct{})
	go func() {
		defer close(p.done)
		if err := p.run(ctx); ctx.Err() == nil {
			_ = p.hand(ctx, report{err: err})
		}
	}()
}

func (p *piece) stop() {
	if p.cancel != nil {
		p.cancel()
		<-p.done
		p.cancel = nil
	}
}

func (p *piece) hand(ctx context.Context, r report) error {
	r.piece = p
	queue := p.merger.reports
	if len(r.message.GetPages()) > 0 && !r.message.Snapshot {
		queue = p.merger.history
	}
	select {
	case queue <- r:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Final reports whether an error from a puller would only be repeated by trying again.
func Final(err error) bool {
	switch status.Code(err) {
	case codes.NotFound, codes.Aborted, codes.OutOfRange, codes.InvalidArgument, codes.FailedPrecondition,
		codes.PermissionDenied, codes.Unauthenticated, codes.Unimplemented:
		return true
	default:
		return false
	}
}

func (p *piece) run(ctx context.Context) error {
	next := ""
	for {
		began := time.Now()
		if next == "" {
			next = p.choose(ctx, place{ts: p.progress.ts}).puller
		}
		p.puller = next
		err := p.read(ctx)
		switch better, moving := errors.AsType[*betterPuller](err); {
		case moving:
			next = better.address
		case Final(err):
			return err
		default:
			next = ""
			p.merger.layouts.refresh()
			wait.Sleep(ctx, reopenSpacing-time.Since(began))
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
}

// read runs one leg, under a monitor that ends it if another puller would do better.
func (p *piece) read(ctx context.Context) error {
	if !p.delivered.beginReplay(p.progress.ts) {
		rewind := &fairfeedv1.Rewind{Ranges: p.ranges.Proto(), Ts: p.progress.ts}
		if err := p.hand(ctx, report{rewind: rewind}); err != nil {
			return err
		}
		p.delivered.release()
		p.progress.ahead = nil
	}

	legCtx, cancel := context.WithCancelCause(ctx)
	pulse := newPulse(p.place())
	monitored := make(chan struct{})
	go func() {
		defer close(monitored)
		cancel(p.monitor(legCtx, pulse))
	}()
	err := p.merger.Cluster.Read(legCtx, p.puller, p.request(), func(message *pullerv1.ReadResponse) error {
		pulse.received()
		progressed := message.ResolvedTs > p.progress.ts || len(message.Pages) > 0
		err := p.deliver(ctx, message)
		pulse.delivered(progressed, p.place())
		return err
	})
	cancel(err)
	<-monitored
	return context.Cause(legCtx)
}

func (p *piece) leg(progress uint64) *pullerv1.Leg {
	return &pullerv1.Leg{Reader: p.merger.Plan.Reader, Span: p.span.Proto(), ProgressTs: progress}
}

func (p *piece) request() *pullerv1.ReadRequest {
	delay := max(time.Until(p.scanBegin), 0)
	request := &pullerv1.ReadRequest{
		Leg: p.leg(0), ResumeTs: p.progress.ts, Unscanned: p.progress.owed().Proto(),
		MaxPages: maxPages, ScanLanes: uint32(p.scanLanes),
		ScanDelayMs: uint64(delay.Milliseconds()), ScanWindowMs: uint64(max(time.Until(p.scanDeadline)-delay, minScanWindow).Milliseconds()),
	}
	for _, step := range p.progress.ahead {
		request.Ahead = append(request.Ahead, &pullerv1.Progress{Range: step.Proto(), Ts: step.TS})
	}
	return request
}

// deliver passes a message on, and counts it as progress only once the merger has it.
func (p *piece) deliver(ctx context.Context, message *pullerv1.ReadResponse) (err error) {
	p.merger.layouts.heardOf(message.LayoutVersion)
	if !message.Snapshot {
		if message.Changes, err = p.delivered.strip(message.Changes); err != nil {
			return err
		}
	}
	if err := p.hand(ctx, report{message: message}); err != nil {
		return err
	}
	p.progress.record(message)
	if !message.Snapshot {
		p.delivered.add(message.Changes, &p.progress)
	}
	return nil
}
