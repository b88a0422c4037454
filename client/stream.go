package client

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/contain"
	"github.com/fairfeed/fairfeed/internal/base/peers"
	"github.com/fairfeed/fairfeed/internal/base/version"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/merge"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/pipeline"
)

const (
	retryDelay = 200 * time.Millisecond
	// callTimeout is how long one puller gets to begin its answer before the next is asked. That grows up to maxPatience while none does.
	callTimeout, maxPatience = 3 * time.Second, 5 * time.Minute
	// bufferedEvents lets reading overlap with the consumer's work.
	bufferedEvents     = 16
	defaultMemoryBytes = 1 << 30
)

// retries spaces the calls that follow a failure. Its jitter keeps a crowd of streams from returning in step.
var retries = wait.Backoff{First: retryDelay, Max: time.Second}

var errClosed = status.Error(codes.Canceled, "the stream is closed")

// Options says where a stream starts and how it reads.
type Options struct {
	// Part picks a share of a subscription that has several.
	Part uint32
	// AnyPart takes one that has no consumer instead, and Subscribe waits until there is one. After ABORTED, subscribe again.
	AnyPart bool
	// OrderByTable lets the rows of other tables come before a SchemaChange that they follow, so that a DDL delays only its own.
	OrderByTable bool
	// Position is where to resume. By default, the acknowledged position.
	Position []byte
	// LastWatermark is the highest that this consumer has ever received. Without
	// it, watermarks are withheld until the stream reaches the present.
	LastWatermark uint64
	// Load, if set, reads those two from where the consumer stores them. Subscribe calls it again once the consumer
	// that it displaces has stopped, and waits for that, since that one may store another position until then.
	Load func(context.Context) (position []byte, lastWatermark uint64, err error)
	// LoadPart is Load for AnyPart. It is called once the part is known.
	LoadPart func(ctx context.Context, part uint32) (position []byte, lastWatermark uint64, err error)
	// Peek reads without taking over from the current consumer, and cannot acknowledge.
	Peek bool
	// Gateway reads through one of Config.Addrs, for when the other pullers are out of reach.
	Gateway bool
	// UnlessConnected fails with ALREADY_EXISTS if the part has a consumer, instead of taking over.
	UnlessConnected bool
	// Session, if set, resumes as that consumer instead of taking over, and fails if another has.
	Session uint64
	// MemoryBytes bounds the record of rows delivered above the watermark, which hides a change
	// of puller. Past it, such a change is a Rewind. The default is 1 GiB.
	MemoryBytes int64
	// Disk takes the changes that come ahead of a DDL and do not fit in MemoryBytes, as they may after a long absence.
	// Past it, they are read again. The default is 10 GiB in the system's temporary directory.
	Disk *Disk
}

// Stream is one consumer's view of a subscription. One goroutine calls Next; any may call the rest.
type Stream struct {
	part   uint32
	events chan Event
	// err is set before events is closed.
	err     error
	acks    *acker
	life    context.Context
	cancel  context.CancelCauseFunc
	workers sync.WaitGroup
	// request resumes the stream after the last event that was buffered. The reading worker owns it.
	request *fairfeedv1.SubscribeRequest
	// epoch is that of the last Opened that was buffered. The reading worker owns it too.
	epoch  uint64
	tables tableEvents

	// lease is nil for a peek.
	lease  *lease
	leases *leaseHolder
	// relayed says that its consumer is another program, which learns of the end only after the rows in its buffers.
	relayed bool
	// turn is closed once no predecessor can be handling rows.
	turn chan struct{}
	// predecessor is set before turn is closed, and handed by Batches. Each is how far a consumer has taken changes, if it has.
	predecessor *pullerv1.Handed
	handed      atomic.Pointer[pullerv1.Handed]
	// given is the position that the caller gave, and unchecked says that it was read before the takeover.
	given     []byte
	unchecked bool
	// ahead is how far given covers the keys that stayed in the part, if the stream begins before that for the sake of others.
	ahead keys.Timeline
	// formerParts had this part's keys, and may have stored changes that the stream brings again.
	formerParts []*pullerv1.FormerPart
	// Next owns these: the rows that it returned last, and an event that waits for the lease.
	latest  *handout
	pending *Event
}

// Subscribe opens a stream, retrying while the cluster is unavailable and ctx
// lasts. The stream outlives ctx, and reads in the background until it is closed.
func (c *Client) Subscribe(ctx context.Context, name string, options Options) (*Stream, error) {
	if options.Load != nil {
		options.LoadPart = func(ctx context.Context, _ uint32) ([]byte, uint64, error) { return options.Load(ctx) }
	}
	if options.LoadPart != nil {
		return c.subscribeInTurn(ctx, name, options)
	}
	return c.subscribe(ctx, name, options)
}

func (c *Client) subscribe(ctx context.Context, name string, options Options) (*Stream, error) {
	request := &fairfeedv1.SubscribeRequest{
		Name: name, Part: options.Part, Position: options.Position, LastWatermark: options.LastWatermark, Peek: options.Peek,
		OrderByTable: options.OrderByTable, AnyPart: options.AnyPart, UnlessConnected: options.UnlessConnected, Session: options.Session, Protocol: version.Protocol,
	}
	if !options.Gateway {
		defer c.needPullers()()
	}
	plan, err := pipeline.AwaitPlan(ctx, request, c.open, func(*fairfeedv1.SubscribeResponse) error { return nil })
	if err != nil {
		return nil, err
	}
	s := c.newStream(ctx, request, plan)
	s.ahead, s.formerParts = position.Ahead(options.Position, plan), plan.FormerParts
	s.given, s.unchecked = options.Position, options.LoadPart == nil && options.Session == 0
	s.workers.Go(func() {
		defer close(s.events)
		s.err = contain.Run(func() error { return c.read(s.life, plan, options, s) })
		if status.Code(s.err) == codes.Aborted {
			s.cancel(s.err) // What is buffered is the successor's to handle.
		}
		if s.life.Err() != nil {
			s.err = context.Cause(s.life)
		}
	})
	return s, nil
}

// newStream takes the lease for plan's stream, unless that is a peek. The caller reads the stream.
func (c *Client) newStream(ctx context.Context, request *fairfeedv1.SubscribeRequest, plan *pullerv1.Plan) *Stream {
	pipeline.ResumeAtStart(request, plan)
	life, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	s := &Stream{part: plan.Reader.Part, events: make(chan Event, bufferedEvents), request: request, life: life, cancel: cancel}
	s.acks = &acker{queue: c.acks, name: request.Name, life: life, refuse: cancel, sending: make(chan struct{}, 1)}
	if !request.Peek {
		s.leases, s.lease, s.turn = c.leases, c.leases.take(plan.Reader, plan.TurnWaitMs > 0, cancel), make(chan struct{})
		s.workers.Go(func() {
			s.predecessor = c.awaitTurn(life, plan)
			if life.Err() == nil {
				c.leases.startTurn(s.lease)
				close(s.turn)
			}
		})
	}
	return s
}

func (c *Client) open(ctx context.Context, request *fairfeedv1.SubscribeRequest) (*pullerv1.Plan, error) {
	return c.takeOver(ctx, ctx, request)
}

// takeOver replaces whichever session is current, if the request takes over at all.
func (c *Client) takeOver(ctx, trying context.Context, request *fairfeedv1.SubscribeRequest) (*pullerv1.Plan, error) {
	// Naming the session to replace keeps a try that timed out from fencing the next.
	for request.ReplacesSession = new(uint64); ; {
		plan, err := c.askForPlan(ctx, trying, request)
		if err != nil || plan.CurrentSession == nil {
			return plan, err
		}
		request.ReplacesSession = plan.CurrentSession
	}
}

// askForPlan begins another try for as long as trying lasts.
func (c *Client) askForPlan(ctx, trying context.Context, request *fairfeedv1.SubscribeRequest) (*pullerv1.Plan, error) {
	for tries := 1; ; tries++ {
		plan, err := c.tryOpen(ctx, request)
		if err == nil || merge.Final(err) || status.Code(err) == codes.AlreadyExists || !retries.Sleep(trying, tries) {
			return plan, err
		}
	}
}

// tryOpen waits for as long as the plan is arriving, which may have a million ranges.
func (c *Client) tryOpen(ctx context.Context, request *fairfeedv1.SubscribeRequest) (plan *pullerv1.Plan, err error) {
	began := time.Now()
	ctx, watchdog, cancel := peers.NewWatchdog(ctx, c.opening.Limit())
	defer cancel()
	watchdog.AwaitReply(func() { plan, err = c.puller.Open(ctx, request) })
	// A refusal takes less than an admission, so it says nothing of how long that needs.
	if errors.Is(err, peers.ErrSilent) || plan.GetReader() != nil {
		c.opening.Took(time.Since(began))
	}
	return plan, err
}

func (s *Stream) push(ctx context.Context, event Event) error {
	if event.Kind == Opened {
		s.epoch = event.Epoch
	}
	event.Epoch = s.epoch
	event.tables = s.tables.current()
	select {
	case s.events <- event:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Part returns the one that it reads.
func (s *Stream) Part() uint32 { return s.part }

// Ack records a position in the background, at most once a second, retrying as
// needed. If the cluster refuses it, Next and Flush return the reason.
func (s *Stream) Ack(position []byte) { s.acks.set(position) }

// Flush waits until the last position given to Ack is durable.
func (s *Stream) Flush(ctx context.Context) error { return s.acks.flush(ctx) }

// Close ends the stream without flushing, and lets a successor start.
func (s *Stream) Close() {
	s.cancel(errClosed)
	s.release()
	s.workers.Wait()
}
