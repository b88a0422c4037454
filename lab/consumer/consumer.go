// Package consumer reads a subscription as a user's program would, hands every
// event to a checker, and can be paused, throttled and killed.
package consumer

import (
	"context"
	"os/exec"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/lab/check"
	"github.com/fairfeed/fairfeed/lab/clock"
	"github.com/fairfeed/fairfeed/lab/proc"
)

// Config describes one consumer: a subscription, or one part of it.
type Config struct {
	// Pullers are tried in this order.
	Pullers []string
	// Far holds the IP addresses and ports of those in other zones.
	Far []string
	// Zone is its own, or empty.
	Zone    string
	Name    string
	Part    int
	Gateway bool
	// OrderByTable is the request's.
	OrderByTable bool
	// Relay, if set, returns the command that runs ServeRelay: the consumer then has a process of its own.
	Relay func() *exec.Cmd
	// Confinements apply to that process.
	Confinements []proc.Confinement
	Checker      *check.Checker
	Clock        *clock.Clock
}

// Progress is what a consumer has processed.
type Progress struct {
	Watermark, ResumeTS uint64
	// SnapshotOver is whether a stream has announced the snapshot's end.
	SnapshotOver bool
	// Rows and SnapshotRows leave out duplicates.
	Rows, SnapshotRows int64
	// WaitingFor is what the last event said, if it was a heartbeat.
	WaitingFor string
	// Err is the stream's final error, and ErrTS when it came.
	Err   error
	ErrTS uint64
}

// Consumer outlives its streams and processes, as the position that it saves would.
type Consumer struct {
	config   Config
	limiter  *rate.Limiter
	pauses   atomic.Int32
	relayCPU atomic.Int64
	traffic  traffic
	// saved and checker, which is that of the last edition, belong to the running stream, if there is one.
	saved   target
	checker *check.Checker

	lifecycle struct {
		sync.Mutex
		kill    context.CancelFunc
		running sync.WaitGroup
	}
	mu struct {
		sync.Mutex
		progress Progress
	}
}

// New returns a consumer that is not yet reading.
func New(config Config) *Consumer {
	return &Consumer{
		config:  config,
		checker: config.Checker,
		limiter: rate.NewLimiter(rate.Inf, 1),
		saved:   target{Pullers: config.Pullers, Far: config.Far, Zone: config.Zone, Name: config.Name, Part: uint32(config.Part), Gateway: config.Gateway, OrderByTable: config.OrderByTable},
	}
}

// Start reads from the saved position, killing any stream that is still open.
func (c *Consumer) Start(ctx context.Context) {
	c.Kill()
	c.lifecycle.Lock()
	defer c.lifecycle.Unlock()
	ctx, c.lifecycle.kill = context.WithCancel(ctx)
	c.lifecycle.running.Go(func() {
		if err := c.consume(ctx); ctx.Err() == nil {
			c.update(func(p *Progress) { p.Err, p.ErrTS = err, c.config.Clock.Now() })
		}
	})
}

// Kill stops reading with no farewell. The checker is then idle.
func (c *Consumer) Kill() {
	c.lifecycle.Lock()
	defer c.lifecycle.Unlock()
	if c.lifecycle.kill != nil {
		c.lifecycle.kill()
	}
	c.lifecycle.running.Wait()
}

// ForgetDisplacement takes back a final error that a change of parts explains: its session or its part is gone.
func (c *Consumer) ForgetDisplacement() {
	c.update(func(p *Progress) {
		if code := status.Code(p.Err); code == codes.Aborted || code == codes.InvalidArgument {
			p.Err, p.ErrTS = nil, 0
		}
	})
}

// Pause stops reading, with the connection open, until a matching Resume.
func (c *Consumer) Pause() { c.pauses.Add(1) }

// Resume ends one Pause.
func (c *Consumer) Resume() { c.pauses.Add(-1) }

// SetRate caps the rows processed in a second, and returns the cap before. Zero means none.
func (c *Consumer) SetRate(rowsPerS float64) (before float64) {
	if limit := c.limiter.Limit(); limit != rate.Inf {
		before = float64(limit)
	}
	if rowsPerS == 0 {
		c.limiter.SetLimit(rate.Inf)
		return before
	}
	c.limiter.SetBurst(int(rowsPerS/20) + 1)
	c.limiter.SetLimit(rate.Limit(rowsPerS))
	return before
}

// Progress may be called at any time.
func (c *Consumer) Progress() Progress {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.mu.progress
}

// RelayCPU is the CPU time of the consumer's own processes that have ended.
func (c *Consumer) RelayCPU() time.Duration { return time.Duration(c.relayCPU.Load()) }

// ReceivedBytes is all that the consumer has read from its sockets, over all its streams and processes.
func (c *Consumer) ReceivedBytes() int64 { return c.traffic.received.Load() }

// CrossedBytes is all that it has read from other zones, or written to them.
func (c *Consumer) CrossedBytes() int64 { return c.traffic.crossed.Load() }

func (c *Consumer) update(change func(*Progress)) {
	c.mu.Lock()
	defer c.mu.Unlock()
	change(&c.mu.progress)
}

// arrival is an event on its way to the checker.
type arrival struct {
	event
	checker *check.Checker
	// verified gives the same batch to every caller, doing the work for the first.
	verified func() *check.Batch
}

// readAhead bounds the events that are being verified at once.
const readAhead = 8

func (c *Consumer) consume(ctx context.Context) error {
	s, err := c.open(ctx)
	if err != nil {
		return err
	}
	defer s.close()
	return c.read(ctx, s)
}

// read passes events to the checker in order, until the source fails.
func (c *Consumer) read(ctx context.Context, s source) error {
	var workers sync.WaitGroup
	checker := c.checker
	arrivals := make(chan arrival, readAhead)
	defer workers.Wait()
	defer close(arrivals)
	workers.Go(func() {
		for a := range arrivals {
			c.process(ctx, s, a)
		}
	})
	for {
		e, err := s.next()
		for c.pauses.Load() > 0 && err == nil {
			clock.Sleep(ctx, 10*time.Millisecond)
			err = ctx.Err()
		}
		if err == nil && e.Kind == client.Opened {
			checker, err = checker.For(ctx, e.Edition, e.TS)
		}
		if err != nil {
			return err
		}
		a := arrival{event: e, checker: checker}
		if e.Kind == client.Rows {
			receivedTS := c.config.Clock.Now()
			a.verified = sync.OnceValue(func() *check.Batch { return a.checker.Verify(e.changes, receivedTS) })
			if len(arrivals) > 0 { // one core is not keeping up
				workers.Go(func() { a.verified() })
			}
		}
		arrivals <- a
	}
}

func (c *Consumer) open(ctx context.Context) (source, error) {
	if c.config.Relay == nil {
		return open(ctx, c.saved, &c.traffic)
	}
	return openRelay(ctx, c.saved, c.config.Relay(), c.config.Confinements, &c.traffic, func(cpu time.Duration) { c.relayCPU.Add(int64(cpu)) })
}

func (c *Consumer) process(ctx context.Context, s source, a arrival) {
	if ctx.Err() != nil {
		return
	}
	checker := a.checker
	switch a.Kind {
	case client.Opened:
		c.checker = checker
		checker.Open()
	case client.Clear, client.Reassigned:
		checker.Drop(a.Kind, check.Keys{Ranges: a.keys.GetRanges(), Hashed: a.keys.GetHashedRanges(), Part: a.keys.GetPart(), Parts: a.keys.GetParts()})
	case client.Rows:
		c.throttle(ctx, a.verified().Rows)
		checker.Receive(a.verified())
	case client.Checkpoint:
		checker.Checkpoint(a.TS, a.Watermark)
		c.saved.Position, c.saved.Watermark = a.Position, max(c.saved.Watermark, a.Watermark)
		s.ack(a.Position)
	case client.SnapshotFinished:
		checker.FinishSnapshot()
	case client.Rewind:
		checker.Rewind(a.Ranges, a.TS)
	case client.Tables:
		checker.ListTables(a.Tables)
	case client.SchemaChange:
		checker.ChangeSchema(a.TS, a.TableChanges)
	case client.Heartbeat:
	}
	c.update(func(p *Progress) {
		p.Watermark, p.Rows, p.SnapshotRows, p.WaitingFor = c.saved.Watermark, checker.Rows-checker.Duplicates, checker.SnapshotRows, a.WaitingFor
		p.SnapshotOver = p.SnapshotOver || a.Kind == client.SnapshotFinished
		if a.Kind == client.Checkpoint {
			p.ResumeTS = a.TS
		}
	})
}

// throttle waits in short steps, so that a new rate applies at once.
func (c *Consumer) throttle(ctx context.Context, rows int) {
	for rows > 0 && c.limiter.Limit() != rate.Inf && ctx.Err() == nil {
		if step := min(rows, c.limiter.Burst()); c.limiter.WaitN(ctx, step) == nil {
			rows -= step
		}
	}
}
