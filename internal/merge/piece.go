package merge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/contain"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// reopenBackoff spaces the legs of a piece that get nowhere.
var reopenBackoff = wait.Backoff{First: 50 * time.Millisecond, Max: 400 * time.Millisecond}

// piece is a stream's keys within one slice, or within several if it is joined.
type piece struct {
	merger *merger
	ranges keys.Set
	span   keys.Range
	// members is nil unless it is joined. They do not run.
	members []*piece
	// pullers lists the slice's owner, then its heir.
	pullers   atomic.Pointer[[]string]
	selection atomic.Pointer[pullerv1.Selection]
	// stranded says that neither home nor the slice's pullers have answered for a while. Zones count again once it is back at the owner.
	stranded atomic.Bool

	// The merger takes reports from urgent alone while this piece is the slowest, and offers says that one is waiting.
	urgent chan report
	offers atomic.Int32

	// The merger's goroutine owns these.
	cancel context.CancelFunc
	done   chan struct{}
	merged struct {
		ts       uint64
		scanning bool
		// steadyBytes is as of its last message. steadySince is renewed at each try to join.
		steadyBytes int
		steadySince time.Time
		// waitingFor is what its last message said, and resolved whether that brought a resolved timestamp.
		waitingFor string
		resolved   bool
	}

	// The piece's goroutine owns these while it runs.
	progress  progress
	delivered delivered
	puller    string
	// unansweredSince is when the last candidate stopped answering probes, and cutOffSince when the piece's
	// puller began to hear less of the store than another. Each is zero while that is not so.
	unansweredSince, cutOffSince time.Time
	storeRead                    storeRead
	race                         race
	left                         departure
	// insists is passed on to pullers that may be heirs.
	insists bool
	// heldAtPuller says that its puller had little more to send at the last probe.
	heldAtPuller bool
	// readsOnTo is how far it goes though its guide holds it up.
	readsOnTo uint64
	// movedForRoom says that its snapshot has left a puller for one with more room.
	movedForRoom bool
	// lostAfter is 0 unless legs have fallen silent since it last got on briskly.
	lostAfter  time.Duration
	steadiness steadiness
	// joinFailures counts the joins in a row that have not lasted.
	joinFailures int
	// inherited is how a joined leg ended. Its members' first legs go on from there, so they notice a failure no later.
	inherited *symptoms
}

func (p *piece) owner() string { return (*p.pullers.Load())[0] }

func (p *piece) start(ctx context.Context) {
	ctx, p.cancel = context.WithCancel(ctx)
	p.done = make(chan struct{})
	p.offers.Store(0)
	go func() {
		defer close(p.done)
		if err := contain.Run(func() error { return p.run(ctx) }); ctx.Err() == nil {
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
	var urgent chan<- report
	if r.inTimeOrder() {
		urgent = p.urgent
		p.offers.Add(1)
	}
	select {
	case urgent <- r:
		return nil
	case p.merger.reports <- r:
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
		return errors.Is(err, contain.ErrPanic)
	}
}

// FailingPuller says in a heartbeat's words what a stream waits for after an error that is not final.
func FailingPuller(address string, err error) string {
	return fmt.Sprintf("puller %s (%s)", address, status.Convert(err).Message())
}

func (p *piece) run(ctx context.Context) error {
	if p.puller == "" {
		p.puller = p.chooseFirst(ctx)
	}
	for failures := 0; p.awaitGuide(ctx); {
		from, separated := p.progress.TS, p.inherited != nil
		last, err := p.read(ctx)
		switch better, moving := errors.AsType[*betterPuller](err); {
		case moving:
			p.puller = better.address
			continue
		case Final(err) || p.members != nil:
			return err
		case errors.Is(err, errHeldUp):
			failures = 0
			continue
		case p.progress.TS > from || separated:
			failures = 0
		default:
			failures++
			cause := FailingPuller(p.puller, err)
			_ = p.hand(ctx, report{message: &pullerv1.ReadResponse{WaitingFor: cause}, scanning: len(p.progress.unscanned) > 0}) // fails only with ctx
			p.leaveFailingHome(failures)
		}
		p.merger.layouts.refresh()
		reopenBackoff.Sleep(ctx, failures)
		p.puller = p.choose(ctx, func() place { return last })
	}
	return ctx.Err()
}

// read runs one leg, under a monitor that ends it if the piece should move. It returns where that left the piece.
func (p *piece) read(ctx context.Context) (place, error) {
	if err := p.beginReplay(ctx, p.ranges); err != nil {
		return p.place(), err
	}
	legCtx, cancel := context.WithCancelCause(ctx)
	request := p.request()
	health, stopMonitor := p.monitor(legCtx, cancel)
	lastProgress := time.Now()
	p.steadiness, p.inherited, p.race = steadiness{}, nil, race{}
	err := p.merger.Cluster.Read(health.watch.Attach(legCtx), p.puller, request, func(message *pullerv1.ReadResponse) error {
		health.received()
		if !p.awaitGuideBriefly(ctx) {
			cancel(errHeldUp)
			return errHeldUp
		}
		// Changes go on during a rolling snapshot, but only its pages bring the piece nearer to a watermark.
		progressed := len(message.Pages) > 0 || message.ResolvedTs > p.progress.TS && len(p.progress.unscanned) == 0
		if progressed {
			if time.Since(lastProgress) < deadAfter {
				p.lostAfter = 0
			}
			lastProgress = time.Now()
		}
		highTS := p.progress.highTS
		err := p.deliver(ctx, message)
		keepsUp := health.delivered(progressed, p.place())
		if last := p.merger.furthest.Load(); keepsUp && (last == nil || message.ResolvedTs > last.ts) {
			p.merger.furthest.Store(&milestone{p.puller, message.ResolvedTs})
		}
		return cmp.Or(err, p.noteSteadiness(message, highTS))
	})
	cancel(err)
	stopMonitor()
	last, err := health.read(), context.Cause(legCtx)
	if errors.Is(err, errSilent) {
		p.lostAfter = min(2*last.lostAfter, maxDeadAfter)
	}
	if ctx.Err() == nil {
		p.steadiness = steadiness{}
		if p.members != nil {
			p.inherited = health.symptoms()
		}
	}
	return last, err
}

func (p *piece) leg(puller string, at place) *pullerv1.Leg {
	leg := &pullerv1.Leg{
		Reader: p.merger.Plan.Reader, Span: p.span.Proto(), ProgressTs: at.progress.TS, Ahead: at.progress.Ahead.Proto(), Established: at.established,
		Selection: p.selection.Load(), Insists: p.insists, Zone: p.merger.Zone, Near: puller == at.home && puller != p.owner() && !p.stranded.Load(),
	}
	for _, member := range p.members {
		leg.Spans = append(leg.Spans, member.span.Proto())
	}
	return leg
}

func (p *piece) request() *pullerv1.ReadRequest {
	return &pullerv1.ReadRequest{
		Leg: p.leg(p.puller, p.place()), Unscanned: p.ranges.Outline(p.progress.owed()).Proto(),
		Rolling: p.merger.Plan.Rolling && len(p.merger.exact) == 0, MinPageTs: p.progress.highTS, Remembers: p.progress.begun,
		KeyOrderGainsMs: p.merger.keyOrderGainsMS.Load(),
	}
}

// deliver passes on what is new in a message, once it is that message's turn.
func (p *piece) deliver(ctx context.Context, message *pullerv1.ReadResponse) error {
	p.merger.layouts.heardOf(message.LayoutVersion)
	if len(message.Replays) > 0 {
		return p.beginReplay(ctx, keys.SetFromProto(message.Replays).Intersect(p.ranges))
	}
	if message.InStep {
		p.merger.minimum.await(ctx, p.progress.previousTS)
	}
	if !message.Snapshot {
		if err := p.dropRepeats(ctx, message); err != nil {
			return err
		}
	}
	if spare := p.merger.Spare; spare != nil && (message.Snapshot || !message.Established) {
		if err := spare(ctx, p.puller, len(message.Changes)); err != nil {
			return err
		}
	}
	return p.pass(ctx, message)
}

// pass hands a message to the merger, and only then counts it as progress.
func (p *piece) pass(ctx context.Context, message *pullerv1.ReadResponse) error {
	if err := p.hand(ctx, report{message: message, scanning: p.scanningAfter(message), steadyBytes: p.steadyBytes()}); err != nil {
		return err
	}
	p.progress.record(message)
	if !message.Snapshot {
		p.progress.highTS = max(p.progress.highTS, p.delivered.add(message.Changes, p.progress.Progress))
	}
	return nil
}

// scanningAfter knows the end of a leg's snapshot by its last page, which covers the whole span.
func (p *piece) scanningAfter(message *pullerv1.ReadResponse) bool {
	last := message.Snapshot && len(message.Pages) == 1 && keys.FromProto(message.Pages[0].Range) == p.span
	return len(p.progress.unscanned) > 0 && !last
}
