package consumers

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/lab/history/chance"
	"github.com/fairfeed/fairfeed/lab/history/extras"
	"github.com/fairfeed/fairfeed/lab/history/record"
)

// habit is what a consumer does with its positions.
type habit string

const (
	// A keeper stores a position and then acknowledges it; a truster only acknowledges.
	keeper  habit = "keeper"
	truster habit = "truster"
	// An amnesiac never acknowledges, and tells a new stream nothing.
	amnesiac habit = "amnesiac"
	// A flapper is a keeper of every position. It leaves at its first watermark, comes back far behind, and then keeps crashing.
	flapper habit = "flapper"
	// A hoarder stores every position and acknowledges none, so it always knows where a stream starts.
	hoarder habit = "hoarder"
	// A restorer is a keeper that often loses its copy in a crash, and goes back to a backup.
	// After another crash it may give no position, and rely on what it has acknowledged since.
	restorer habit = "restorer"
	// A peeker stores positions, beside the real consumer.
	peeker habit = "peeker"
)

// rowTime is what a slow consumer takes for a row while faults last. The basic writers are faster than that.
const rowTime = 3 * time.Millisecond

// position is a checkpoint, or nothing.
type position struct {
	place *record.Place
	token []byte
	ts    uint64
	// inherited says that it is from before an import.
	inherited bool
}

// consumer reads one part of one generation, stream after stream.
type consumer struct {
	*subscription
	generation *record.Generation
	id, part   int
	via        record.Via
	habit      habit
	random     *rand.Rand

	// opening is held from a Subscribe that names no session until it has
	// one, so that the generation which it reads is certain.
	opening sync.Mutex
	retired atomic.Bool
	exited  atomic.Bool
	// stop ends it for good, and crash only the open stream.
	stop      context.CancelCauseFunc
	crash     atomic.Pointer[context.CancelFunc]
	stall     atomic.Int64
	watermark atomic.Uint64
	// credentials are those of its last checkpoint.
	credentials atomic.Pointer[credentials]
	// reopened says that a stream has opened since, which may have cleared rows that the checkpoint covers.
	reopened atomic.Bool

	stored, latest, backup position
	session                uint64
	// restored says that it has gone back to a backup, and confirmed that an acknowledgement has been since.
	restored, confirmed bool
}

// retire lets the consumer read on until it is cut off, but never take over again.
func (c *consumer) retire() {
	c.opening.Lock()
	defer c.opening.Unlock()
	c.retired.Store(true)
}

func (c *consumer) note(kind string) { c.fleet.Note(kind, "target", c.name, "consumer", c.id) }

func (c *consumer) slow() bool { return c.extra == extras.Takeovers && c.habit != peeker }

func (c *consumer) run(ctx context.Context) {
	defer c.exited.Store(true)
	for chance.Sleep(ctx, chance.Between(c.random, 0, 200*time.Millisecond)) {
		if c.staysAway() {
			continue
		}
		code, more := c.read(ctx)
		if !more {
			return
		}
		chance.Sleep(ctx, c.absence())
		if code == codes.Unavailable && c.via == record.GRPC && c.habit != amnesiac {
			continue
		}
		// A copy that was restored cannot go on from the acknowledged position, unless a seek has voided its own.
		if (code == codes.Aborted || code == codes.OutOfRange) && (!c.restored || code == codes.Aborted && c.generation.Retried) {
			c.stored, c.backup = position{}, position{}
		}
		// A peeker's own position may be stale while the subscription is well.
		if code == codes.OutOfRange && !c.retired.Load() && (c.habit != peeker || c.latest.place == nil) {
			c.lost.Store(c.generation)
			chance.Sleep(ctx, time.Second)
		}
		c.latest, c.session = c.stored, 0
		if c.habit == restorer && code == codes.OK {
			c.restore()
		}
	}
}

// restore goes back to the backup. If it has only just done that, and has acknowledged since, it forgets its position instead.
func (c *consumer) restore() {
	switch {
	case c.restored && c.confirmed:
		c.restored, c.stored = false, position{}
	case !c.restored && c.backup.place != nil:
		c.note("restore a copy")
		c.restored, c.confirmed, c.stored = true, false, c.backup
		c.watermark.Store(0)
	}
	c.latest, c.backup = c.stored, position{}
}

// absence is how much longer the consumer stays away.
func (c *consumer) absence() time.Duration {
	if c.habit != flapper || c.watermark.Load() == 0 || c.retired.Load() {
		return 0
	}
	return max(c.fleet.began+c.fleet.Spread-record.Now(), 0)
}

// read records one stream, and returns false if the consumer may open no more.
func (c *consumer) read(run context.Context) (_ codes.Code, more bool) {
	opened := func() {}
	if c.session == 0 {
		c.opening.Lock()
		opened = sync.OnceFunc(c.opening.Unlock)
		defer opened()
		if c.retired.Load() {
			return codes.OK, false
		}
	}
	ctx, crash := context.WithCancel(run)
	defer crash()
	stream, index, request := c.begin()
	f, err := c.open(ctx, request)
	isOpen := err == nil
	if isOpen {
		defer f.close()
		if c.via == record.Batched { // It has its session, and shows no event until its first batch, which faults can put off for as long as they last.
			opened()
		}
		err = c.consume(ctx, f, stream, index, func() { c.crash.Store(&crash); opened() })
	}
	stream.Ended, stream.Lingered = record.Now(), run.Err() != nil && !errors.Is(context.Cause(run), errRestarted) && c.retired.Load()
	if ctx.Err() == nil {
		stream.Code, stream.Error = status.Code(err), status.Convert(err).Message()
	}
	if record.AsksForCopy(stream.Error) {
		c.copyAsked.Store(true)
	}
	if stream.Code == codes.OutOfRange {
		stream.SafePoint, _ = c.fleet.awaitSafePoint(run)
	}
	if stream.Code == codes.Aborted && isOpen && c.latest.place != nil && !c.latest.inherited && c.acknowledges() {
		c.acknowledge(ctx, f, true) // this must be refused
	}
	return stream.Code, true
}

func (c *consumer) open(ctx context.Context, request *fairfeedv1.SubscribeRequest) (feed, error) {
	switch c.via {
	case record.GRPC:
		return openPlain(ctx, c.fleet.plain, c.random, request)
	case record.Batched:
		opened := record.Event{Kind: record.Opened, Edition: c.generation.Edition, TS: max(c.latest.ts, c.generation.StartTS), Snapshot: c.generation.Snapshot}
		return c.openBatches(ctx, request, opened)
	default:
		return openClient(ctx, c.fleet.client.Load(), request, c.via == record.Gateway, c.slow(), c.byName)
	}
}

// acknowledges is false for the habits that never try to.
func (c *consumer) acknowledges() bool { return c.habit != amnesiac && c.habit != hoarder }

func (c *consumer) begin() (_ *record.Stream, index int, _ *fairfeedv1.SubscribeRequest) {
	stream := &record.Stream{Consumer: c.id, Part: c.part, Via: c.via, Peek: c.habit == peeker, Reconnect: c.session != 0, From: c.latest.place, Inherited: c.latest.inherited, Restored: c.restored}
	if c.habit != amnesiac && (stream.Reconnect || c.habit == flapper || c.random.IntN(3) > 0) {
		stream.LastWatermark = c.watermark.Load()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	stream.Began = record.Now()
	c.generation.Streams = append(c.generation.Streams, stream)
	return stream, len(c.generation.Streams) - 1, &fairfeedv1.SubscribeRequest{
		Name: c.name, Part: uint32(c.part), Position: c.latest.token, LastWatermark: stream.LastWatermark, Session: c.session, Peek: stream.Peek,
		OrderByTable: c.byName && c.id%3 == 2,
	}
}

func (c *consumer) consume(ctx context.Context, f feed, stream *record.Stream, index int, opened func()) error {
	for nextAck, rows := record.Now(), 0; ; {
		asked := record.Now()
		e, err := f.next()
		if err != nil {
			return err
		}
		e.Asked, e.At = cmp.Or(e.Asked, asked), record.Now()
		stream.Events = append(stream.Events, e.Event)
		opened()
		switch e.Kind {
		case record.Opened:
			c.reopened.Store(true)
			if !stream.Peek {
				c.session = e.session
			}
		case record.Rows:
			if c.slow() && !c.calm.Load() {
				chance.Sleep(ctx, rowTime)
			}
		case record.Checkpoint:
			c.latest = position{place: &record.Place{Stream: index, Event: len(stream.Events) - 1}, token: e.position, ts: e.TS}
			c.credentials.Store(&credentials{part: c.part, place: c.latest.place, position: e.position, ts: e.TS, session: c.session})
			c.reopened.Store(false)
			c.watermark.Store(max(c.watermark.Load(), e.Watermark))
			if c.backup.place == nil {
				c.backup = c.latest
			}
			if c.habit == flapper || c.habit == hoarder {
				c.stored = c.latest
			}
			if e.At > nextAck && c.acknowledges() {
				// A peeker's position is tried too, through the API whose refusal does not end the stream.
				if c.habit != truster {
					c.stored = c.latest
				}
				if c.habit != peeker || c.via == record.GRPC {
					c.acknowledge(ctx, f, c.random.IntN(4) == 0 || c.restored)
				}
				if c.restored && c.confirmed && !c.calm.Load() && c.random.IntN(2) == 0 {
					return nil // it crashes while its acknowledgement is still older than the one that it replaced
				}
				nextAck = record.Now() + chance.Between(c.random, 200*time.Millisecond, 2*time.Second)
			}
		}
		rows += len(e.Rows)
		if c.habit == flapper && (rows >= c.fleet.FlapRows || c.absence() > 0) {
			c.note("flap")
			return nil
		}
		if stall := c.stall.Swap(0); stall > 0 {
			chance.Sleep(ctx, time.Duration(stall))
		}
	}
}

func (c *consumer) acknowledge(ctx context.Context, f feed, wait bool) {
	ctx, cancel := context.WithTimeout(ctx, 1500*time.Millisecond)
	defer cancel()
	ack := record.Ack{Place: *c.latest.place, Began: record.Now()}
	ack.Confirmed, ack.Refused = f.ack(ctx, c.latest.token, wait)
	ack.Ended, c.confirmed = record.Now(), c.confirmed || ack.Confirmed
	c.mu.Lock()
	defer c.mu.Unlock()
	c.generation.Acks = append(c.generation.Acks, ack)
}
