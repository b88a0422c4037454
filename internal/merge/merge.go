// Package merge turns legs into one consumer's stream. A gateway and the Go
// client both run it.
//
// A subscription is cut into one piece per slice. Each piece reads a leg from
// whichever of its pullers is fresh, and on any change of leg replays from its
// own progress and drops what it has delivered. No two pieces share a key, so
// changes pass straight through, and the watermark is the pieces' minimum.
package merge

import (
	"context"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

const (
	heartbeatAfter = time.Second
	// tickInterval is how often a snapshot's progress is checkpointed.
	tickInterval = 250 * time.Millisecond
)

// Cluster reaches the pullers. Errors are gRPC statuses.
type Cluster interface {
	// Read calls deliver with each message of a leg, until either fails.
	Read(ctx context.Context, puller string, request *pullerv1.ReadRequest, deliver func(*pullerv1.ReadResponse) error) error
	Probe(ctx context.Context, puller string, leg *pullerv1.Leg) (*pullerv1.ProbeResponse, error)
	Layout(ctx context.Context) (*pullerv1.Layout, error)
}

// Config describes one stream.
type Config struct {
	Plan    *pullerv1.Plan
	Cluster Cluster
	// Near is the puller, if any, that the merge runs in. Reading its copy of a slice saves a hop.
	Near string
	// Memory bounds the record of delivered changes. When it runs out, the next change of leg is a rewind.
	Memory *budget.Bytes
	// Changes takes encoded changes, which it may keep but not write to. Event takes
	// everything else. They are called in order, and may block to slow the stream.
	Changes func(encoded []byte) error
	Event   func(*fairfeedv1.SubscribeResponse) error
}

// report is what a piece hands to the merger: a leg's message, a rewind, or its final error.
type report struct {
	piece   *piece
	message *pullerv1.ReadResponse
	rewind  *fairfeedv1.Rewind
	err     error
}

// merger belongs to the goroutine that calls Run.
type merger struct {
	Config
	ranges keys.Set
	// These are unbuffered, so what a piece has handed over is ahead of anything that it does later.
	// History goes first: the watermark waits for it, and it costs more the later it is read.
	reports, history chan report
	layouts          layoutWatcher
	pieces           []*piece
	// scanDeadline is when the last snapshot page falls due.
	scanDeadline time.Time
	rateLimited  bool

	at position.Position
	// scanned is the snapshot pages delivered since the last checkpoint.
	scanned   []keys.Range
	lastEvent time.Time

	// After a split, each piece also remembers its siblings' changes, up to inheritedTS. A
	// rewind makes that wrong up to voidTS: if they merged, it would strip the replay.
	inheritedTS, voidTS uint64
}

// Run streams until ctx ends, a callback fails, or a puller gives a final error.
func Run(ctx context.Context, config Config) error {
	plan := config.Plan
	m := &merger{
		Config: config, ranges: keys.SetFromProto(plan.Ranges), reports: make(chan report), history: make(chan report),
		scanDeadline: time.Now().Add(time.Duration(plan.ScanWindowMs) * time.Millisecond),
		at:           position.Position{TS: plan.ResumeTs, Unscanned: keys.SetFromProto(plan.Unscanned)},
	}
	ctx, cancel := context.WithCancel(ctx)
	defer m.layouts.start(ctx, config.Cluster, plan.Layout)()
	defer func() {
		cancel()
		for _, p := range m.pieces {
			p.stop()
			p.delivered.release()
		}
	}()

	opened := &fairfeedv1.Opened{Session: plan.Reader.Session, Generation: plan.Reader.Generation, ResumeTs: m.at.TS, Snapshot: len(m.at.Unscanned) > 0}
	if err := m.emit(&fairfeedv1.SubscribeResponse{Event: &fairfeedv1.SubscribeResponse_Opened{Opened: opened}}); err != nil {
		return err
	}
	m.recut(ctx, plan.Layout)
	return m.loop(ctx)
}

func (m *merger) loop(ctx context.Context) (err error) {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for err == nil {
		select {
		case <-ctx.Done():
			err = ctx.Err()
		case layout := <-m.layouts.changed:
			m.recut(ctx, layout)
		case r := <-m.history:
			err = m.handle(ctx, r)
		case r := <-m.reports:
			if err = m.handle(ctx, r); err == nil {
				err = m.handleHistory(ctx)
			}
		case <-ticker.C:
			err = m.tick()
		}
	}
	return err
}

// handleHistory takes the history that is waiting, up to one message for each piece.
func (m *merger) handleHistory(ctx context.Context) (err error) {
	for i := 0; i < len(m.pieces) && err == nil; i++ {
		select {
		case r := <-m.history:
			err = m.handle(ctx, r)
		default:
			return nil
		}
	}
	return err
}

func (m *merger) handle(ctx context.Context, r report) error {
	switch {
	case r.err != nil:
		return r.err
	case r.rewind != nil:
		m.voidTS = m.inheritedTS
		return m.emit(&fairfeedv1.SubscribeResponse{Event: &fairfeedv1.SubscribeResponse_Rewind{Rewind: r.rewind}})
	}
	message, merged := r.message, &r.piece.merged
	merged.waitingFor = message.WaitingFor
	if len(message.Changes) > 0 {
		m.lastEvent = time.Now()
		if err := m.Changes(message.Changes); err != nil {
			return err
		}
	}
	if message.Snapshot {
		for _, page := range message.Pages {
			m.scanned = append(m.scanned, keys.FromProto(page.Range))
		}
		if m.rateLimited != message.RateLimited {
			m.rateLimited = message.RateLimited
			m.startPieces(ctx)
		}
	}
	if message.SlotsIdle {
		merged.slotsIdle = true
		m.startPieces(ctx)
	}
	if message.ResolvedTs == 0 {
		return nil
	}
	merged.ts = max(merged.ts, message.ResolvedTs)
	if merged.scanning {
		merged.scanning, m.scanned = false, append(m.scanned, r.piece.span)
		m.startPieces(ctx)
		return m.checkpoint()
	}
	if m.slowest().merged.ts > m.at.TS {
		return m.checkpoint()
	}
	return nil
}

func (m *merger) slowest() *piece {
	slowest := m.pieces[0]
	for _, p := range m.pieces {
		if p.merged.ts < slowest.merged.ts || p.merged.ts == slowest.merged.ts && slowest.merged.waitingFor == "" {
			slowest = p
		}
	}
	return slowest
}

func (m *merger) tick() error {
	switch {
	case len(m.scanned) > 0:
		return m.checkpoint()
	case time.Since(m.lastEvent) < heartbeatAfter:
		return nil
	}
	heartbeat := &fairfeedv1.Heartbeat{WaitingFor: m.slowest().merged.waitingFor}
	if heartbeat.WaitingFor == "" {
		heartbeat.WaitingFor = "a puller to answer"
	}
	return m.emit(&fairfeedv1.SubscribeResponse{Event: &fairfeedv1.SubscribeResponse_Heartbeat{Heartbeat: heartbeat}})
}

// checkpoint reports the position. It is the same for every piece, however far
// ahead some are, so that it promises a consumer no more than its watermark does.
func (m *merger) checkpoint() error {
	if len(m.at.Unscanned) > 0 {
		// An outline keeps the position small, however many ranges the subscription has.
		if m.at.Unscanned = m.ranges.Outline(m.at.Unscanned.Subtract(keys.NewSet(m.scanned...))); len(m.at.Unscanned) == 0 {
			finished := &fairfeedv1.SnapshotFinished{SnapshotTs: m.at.TS}
			if err := m.emit(&fairfeedv1.SubscribeResponse{Event: &fairfeedv1.SubscribeResponse_SnapshotFinished{SnapshotFinished: finished}}); err != nil {
				return err
			}
		}
	}
	m.scanned = nil
	m.at.TS = m.slowest().merged.ts

	token, err := position.Encode(m.Plan.Reader, m.at)
	if err != nil {
		return err
	}
	checkpoint := &fairfeedv1.Checkpoint{Position: token, ResumeTs: m.at.TS}
	if len(m.at.Unscanned) == 0 && m.at.TS >= m.Plan.WatermarkFloor {
		checkpoint.Watermark = m.at.TS
	}
	return m.emit(&fairfeedv1.SubscribeResponse{Event: &fairfeedv1.SubscribeResponse_Checkpoint{Checkpoint: checkpoint}})
}

func (m *merger) emit(event *fairfeedv1.SubscribeResponse) error {
	m.lastEvent = time.Now()
	return m.Event(event)
}
