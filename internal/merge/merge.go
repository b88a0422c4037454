// Package merge turns legs into one consumer's stream. A gateway and the Go
// client both run it.
//
// A subscription is cut into one piece per slice. Each piece reads a leg from the slice's owner, or from
// its heir while the owner is away. On any change of leg it resumes from its own progress, which it keeps by key
// range, and drops what it has delivered. No two pieces share a key, so changes pass straight through,
// and the watermark is the pieces' minimum. Steady pieces of one puller join into one for as long as they stay so.
//
// A message goes from piece.deliver, on its piece's goroutine, to merger.handle, on the caller's.
package merge

import (
	"context"
	"math"
	"sync/atomic"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/base/health"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// HeartbeatAfter is how long a stream may go without an event, or keep its progress to itself.
const HeartbeatAfter = time.Second

// Cluster reaches the pullers. Errors are gRPC statuses.
type Cluster interface {
	// Read calls deliver with each message of a leg, until either fails.
	Read(ctx context.Context, puller string, request *pullerv1.ReadRequest, deliver func(*pullerv1.ReadResponse) error) error
	Probe(ctx context.Context, puller string, leg *pullerv1.Leg) (*pullerv1.ProbeResponse, error)
	// Layout returns one that is later than version, if it can find any.
	Layout(ctx context.Context, version uint64) (*pullerv1.Layout, error)
}

// Config describes one stream.
type Config struct {
	Plan *pullerv1.Plan
	// Ranges, if set, may return a copy of a plan's ranges that many streams share.
	Ranges  func(*pullerv1.Plan) keys.Set
	Cluster Cluster
	// Zone, if set, is the reader's. It then prefers the pullers there.
	Zone string
	// Avoids, if set, reports whether this process knows a puller to be slow or full, which a new stream would take seconds to find out.
	Avoids func(puller string) bool
	// Memory bounds the record of delivered changes. When it runs out, the next change of leg is a rewind.
	Memory *budget.Bytes
	// Plain says that the consumer's library may refuse a large message. A position that would be one owes some scanned keys again.
	Plain bool
	// Spare, if set, returns once there is room to pass on so many bytes of a newcomer's from that puller.
	Spare func(ctx context.Context, puller string, bytes int) error
	// Selection is passed on to every leg. A Guide, if set, changes it as the stream goes.
	Selection *pullerv1.Selection
	Guide     Guide
	// Changes takes encoded changes, which it may keep but not write to. Event takes
	// everything else. They are called in order, and may block to slow the stream.
	Changes func(encoded []byte) error
	Event   func(*fairfeedv1.SubscribeResponse) error
}

// report is what a piece hands to the merger: a leg's message, a rewind, or its final error.
type report struct {
	piece   *piece
	message *pullerv1.ReadResponse
	// scanning says that the piece still owes snapshot rows after message.
	scanning    bool
	steadyBytes int
	rewind      *fairfeedv1.Rewind
	// err is final, unless the piece is joined.
	err error
}

// inTimeOrder reports whether r can bring the watermark nearer at once. Pages from the store cannot, until the last.
func (r *report) inTimeOrder() bool { return r.message != nil && len(r.message.Pages) == 0 }

// merger belongs to the goroutine that calls Run.
type merger struct {
	Config
	ranges keys.Set
	// reports is unbuffered, so the merger handles a piece's message before any that its successor sends.
	reports chan report
	layouts *layoutWatcher
	pieces  []*piece
	minimum minimum
	// record has the pullers that pieces have left, and furthest the latest resolved timestamp of any piece that keeps up.
	record   health.Record
	furthest atomic.Pointer[milestone]
	// keyOrderGainsMS is the last course's.
	keyOrderGainsMS atomic.Uint64

	at position.Position
	// limit is how far at may go, and limitedBy says why.
	limit     uint64
	limitedBy string
	// inSnapshot says that SnapshotFinished is still to come, and established that some leg has been found to be live.
	inSnapshot, established bool
	// exact is Course.Exact, as of the last restart.
	exact keys.Set
	// scanned is the snapshot's pages that at does not count yet, by timestamp, and snapshotTS the latest timestamp of any page.
	scanned    []scannedPages
	snapshotTS uint64
	// heartbeat fires HeartbeatAfter from the last event, changes aside. lastChanges is when those last went.
	heartbeat   *time.Timer
	lastChanges time.Time
	// unpaidBytes is how much more must be delivered before a snapshot's next checkpoint is worth its size.
	unpaidBytes int
}

// Run streams until ctx ends, a callback fails, or a puller gives a final error. It fails with position.Changed once a new plan is due.
func Run(ctx context.Context, config Config) error {
	plan := config.Plan
	m := &merger{
		Config: config, reports: make(chan report), heartbeat: time.NewTimer(HeartbeatAfter), limit: math.MaxUint64, established: plan.Established,
		at: position.Position{TS: plan.ResumeTs, Unscanned: keys.SetFromProto(plan.Unscanned), Rows: plan.SnapshotRows, Bytes: plan.SnapshotBytes},
	}
	_, from, _ := position.Decode(plan.Position) // A plan with none owes nothing that was widened.
	m.at.Widened, m.at.OwedSince = from.Widened, from.OwedSince
	if config.Ranges != nil {
		m.ranges = config.Ranges(plan)
	}
	if m.ranges == nil {
		m.ranges = keys.SetFromProto(plan.Ranges)
	}
	m.at.Unscanned = m.ranges.Outline(m.at.Unscanned)
	m.inSnapshot = len(m.at.Unscanned) > 0
	ctx, cancel := context.WithCancel(ctx)
	m.layouts = newLayoutWatcher(ctx, config.Cluster, plan.Layout)
	defer func() {
		cancel()
		m.retire(m.pieces)
		m.layouts.fetching.Wait()
	}()

	if err := m.announce(); err != nil {
		return err
	}
	m.minimum.advance(m.at.TS)
	if m.Guide == nil {
		m.begin(ctx)
	}
	return m.loop(ctx)
}

// begin reads from the position on, with new pieces.
func (m *merger) begin(ctx context.Context) {
	plan := m.Plan
	whole := progress{
		Progress: keys.Progress{TS: m.at.TS}, unscanned: m.ranges.Intersect(m.at.Unscanned), highTS: plan.MinPageTs, established: m.established,
		probeRest: time.Duration(plan.ProbeRestMs) * time.Millisecond,
	}
	if len(m.exact) > 0 {
		whole.unscanned = whole.unscanned.Intersect(m.exact)
	}
	m.pieces = []*piece{m.newPiece(m.ranges, whole)}
	m.recut(ctx, m.layouts.current.Load(), nil)
}

// Opened returns the first event of a plan's stream.
func Opened(plan *pullerv1.Plan, inSnapshot bool) *fairfeedv1.SubscribeResponse {
	reader := plan.Reader
	return &fairfeedv1.SubscribeResponse{Event: &fairfeedv1.SubscribeResponse_Opened{Opened: &fairfeedv1.Opened{
		Session: reader.Session, Generation: reader.Generation, Edition: reader.Edition, Epoch: reader.Epoch,
		ResumeTs: plan.ResumeTs, Snapshot: inSnapshot, PreviousValues: plan.PreviousValues, Part: reader.Part, Keys: plan.Keys,
		KeysOnly: plan.KeysOnly,
	}}}
}

// announce sends Opened, and what the consumer must delete before it goes on.
func (m *merger) announce() error {
	err := m.emit(Opened(m.Plan, m.inSnapshot))
	for i := 0; i < len(m.Plan.Preface) && err == nil; i++ {
		err = m.emit(m.Plan.Preface[i])
	}
	return err
}

func (m *merger) loop(ctx context.Context) (err error) {
	var news <-chan struct{}
	if m.Guide != nil {
		news = m.Guide.News()
	}
	for err == nil {
		if err = m.steer(ctx); err != nil {
			break
		}
		// A busy consumer gets the slowest piece's changes first. Other pieces' would move no watermark, and be sent again after a crash.
		reports, slowest := m.reports, m.slowest()
		if slowest.offers.Load() > 0 {
			reports = slowest.urgent
		}
		m.minimum.advance(slowest.merged.ts)
		select {
		case <-ctx.Done():
			err = ctx.Err()
		case layout := <-m.layouts.changed:
			m.recut(ctx, layout, nil)
		case <-news:
		case r := <-reports:
			err = m.handle(ctx, r)
		case <-m.heartbeat.C:
			err = m.beat()
		}
	}
	return err
}

func (m *merger) handle(ctx context.Context, r report) error {
	if r.inTimeOrder() {
		r.piece.offers.Add(-1)
	}
	switch {
	case r.err != nil && r.piece.members != nil && !Final(r.err):
		m.separate(r.piece)
		m.startPieces(ctx)
		return nil
	case r.err != nil:
		return r.err
	case r.rewind != nil:
		return m.emit(&fairfeedv1.SubscribeResponse{Event: &fairfeedv1.SubscribeResponse_Rewind{Rewind: r.rewind}})
	}
	message, merged := r.message, &r.piece.merged
	merged.waitingFor, merged.resolved = message.WaitingFor, message.ResolvedTs != 0
	m.established = m.established || message.Established && !m.inSnapshot
	if len(message.Changes) > 0 {
		m.lastChanges, m.unpaidBytes = time.Now(), m.unpaidBytes-len(message.Changes)
		if err := m.Changes(message.Changes); err != nil {
			return err
		}
	}
	merged.ts, merged.scanning, merged.steadyBytes = max(merged.ts, message.ResolvedTs), r.scanning, r.steadyBytes
	if message.Snapshot {
		m.noteScanned(r.piece, message)
	}
	m.joinSteady(ctx, r.piece)
	if (message.ResolvedTs != 0 || message.Snapshot) && m.affordsCheckpoint() && m.moved() {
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

// beat sends a checkpoint if there is any progress to report, and otherwise a heartbeat if the stream has been silent.
func (m *merger) beat() error {
	if m.moved() {
		return m.checkpoint()
	}
	if silent := time.Since(m.lastChanges); silent < HeartbeatAfter {
		m.heartbeat.Reset(HeartbeatAfter - silent)
		return nil
	}
	slowest := &m.slowest().merged
	heartbeat := &fairfeedv1.Heartbeat{WaitingFor: slowest.waitingFor}
	switch {
	case m.limit < slowest.ts:
		heartbeat.WaitingFor = m.limitedBy
	case heartbeat.WaitingFor != "":
	case slowest.resolved: // its leg says more only if the next one is late
		heartbeat.WaitingFor, slowest.resolved = "the store's next resolved timestamp", false
	default:
		heartbeat.WaitingFor = "a puller to answer"
	}
	return m.emit(&fairfeedv1.SubscribeResponse{Event: &fairfeedv1.SubscribeResponse_Heartbeat{Heartbeat: heartbeat}})
}

func (m *merger) emit(event *fairfeedv1.SubscribeResponse) error {
	m.heartbeat.Reset(HeartbeatAfter)
	return m.Event(event)
}
