package sink

import (
	"context"
	"log/slog"
	"runtime/debug"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/roster"
)

const (
	maxErrorBytes = 1000
	// farewellTimeout is how long an attempt that has ended may take over its last acknowledgement.
	farewellTimeout = time.Second
)

// runner delivers one part. Every failure has the same answer: take over afresh, and resume from the position.
type runner struct {
	task
	host   *Host
	ctx    context.Context
	stop   context.CancelFunc
	logger *slog.Logger
	// backoff belongs to run.
	backoff destination.Backoff

	mu    sync.Mutex
	state roster.Part
}

func newRunner(ctx context.Context, host *Host, t task) *runner {
	r := &runner{task: t, host: host, logger: host.Logger.With("subscription", t.Name, "part", t.part)}
	r.ctx, r.stop = context.WithCancel(ctx)
	r.state = roster.Part{PartID: t.id(), State: int32(fairfeedv1.SinkStatus_DELIVERING)}
	return r
}

func (r *runner) run() {
	r.logger.Info("running a sink")
	for {
		err := r.attempt(r.ctx)
		switch code := status.Code(err); {
		case r.ctx.Err() != nil:
			return
		case destination.IsPermanent(err):
			r.logger.Error("a sink has stopped", "error", err)
			r.record(fairfeedv1.SinkStatus_STOPPED, err)
			return
		case code == codes.Aborted || code == codes.NotFound:
			// The part has moved or changed, which the host will soon see.
			r.record(fairfeedv1.SinkStatus_WAITING, nil)
		default:
			r.retrying(err)
		}
		if !wait.Sleep(r.ctx, r.backoff.Next()) {
			return
		}
	}
}

// attempt opens the destination before the stream, so that a dead one costs the pullers nothing.
func (r *runner) attempt(ctx context.Context) (err error) {
	// A part that crashed its process would move on and crash every puller in turn.
	defer func() {
		if failure := recover(); failure != nil {
			r.logger.Error("panic in a sink", "panic", failure, "stack", string(debug.Stack()))
			err = destination.Permanentf("a bug in fairfeed, which the log of %s describes", r.host.Self)
		}
	}()
	parsed, err := Parse(r.URI)
	if err != nil {
		return destination.Permanentf("%w", err)
	}
	turn, err := r.host.Catalog.TakeOver(ctx, r.Sink, r.part)
	if err != nil {
		return err
	}
	writer, err := parsed.Open(ctx, r.host.Environment, destination.Part{
		Source: r.Source, Generation: r.Generation, Number: r.part, Count: r.Parts, Session: turn.Session, Report: r.retrying,
		Confirm: func(ctx context.Context) error { return r.host.Catalog.Confirm(ctx, r.Sink, r.part, turn.Session) },
	})
	if err != nil {
		return err
	}
	defer writer.Close()
	api, err := r.host.Connect(ctx)
	if err != nil {
		return err
	}
	defer api.Close()
	return r.subscribe(ctx, api, turn, &pump{writer: writer, interval: parsed.FlushInterval()})
}

func (r *runner) subscribe(ctx context.Context, api *client.Client, turn Turn, p *pump) error {
	options := client.Options{Part: uint32(r.part), Session: turn.Session, MemoryBytes: partBytes / 4}
	ledger, exact := p.writer.(destination.Ledger)
	if exact && r.isCurrent(ledger.Last(), turn) {
		options.Position, options.LastWatermark = ledger.Last().Position, ledger.Last().Watermark
	}
	stream, err := api.Subscribe(ctx, r.Name, options)
	if err != nil {
		return err
	}
	defer closeStream(ctx, stream)
	p.flushed = func(position []byte, changes int) {
		if position != nil {
			stream.Ack(position)
			r.backoff = destination.Backoff{}
		}
		r.host.written.Add(float64(changes))
		r.record(fairfeedv1.SinkStatus_DELIVERING, nil)
	}
	if !exact {
		return p.run(ctx, p.events(stream))
	}
	batches := stream.Batches(client.BatchOptions{MemoryBytes: partBytes / 2, DiskBytes: r.host.DiskBytes, Dir: r.host.TempDir})
	defer batches.Close()
	return p.run(ctx, p.batches(batches))
}

// isCurrent reports whether to resume from a ledger's position. It may be ahead of the acknowledged one, if its writer
// died in between. It is behind if the subscription has been delivered elsewhere since, and void after a seek, an import or a change of parts.
func (r *runner) isCurrent(stored destination.Checkpoint, turn Turn) bool {
	reader, _, err := position.Decode(stored.Position)
	return err == nil && reader.Generation == r.Generation && reader.Division == turn.Division && stored.ResumeTS >= turn.AckedTS
}

func closeStream(ctx context.Context, stream *client.Stream) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), farewellTimeout)
	defer cancel()
	_ = stream.Flush(ctx) // Without it, the next owner only repeats more.
	stream.Close()
}

func (r *runner) retrying(err error) {
	r.logger.Warn("a sink failed, and will try again", "error", err)
	r.record(fairfeedv1.SinkStatus_RETRYING, err)
}

// record keeps the last error if err is nil.
func (r *runner) record(state fairfeedv1.SinkStatus_State, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	before := r.state
	r.state.State = int32(state)
	if err != nil {
		r.state.Error, r.state.ErrorTime = describe(err), time.Now()
	}
	if r.state != before {
		r.host.changed.Raise()
	}
}

func (r *runner) status() roster.Part {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.state
}

// describe returns err as one short line of valid text.
func describe(err error) string {
	text := status.Convert(err).Message()
	return strings.ToValidUTF8(strings.ReplaceAll(text[:min(len(text), maxErrorBytes)], "\n", "; "), "?")
}
