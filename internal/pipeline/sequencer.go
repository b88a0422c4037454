package pipeline

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/base/contain"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/merge"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/pipeline/sorter"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// askAhead is how far past its newest row a stream asks to be told that its tables are unchanged. So a busy one seldom asks, and an idle one never.
const askAhead = 200 * time.Millisecond

var errTakenBack = errors.New("they must wait for a schema change that they had passed")

// sequencer finds each schema change its place among a merge's changes, for tables and for their raw keys alike.
//
// A position at some timestamp has the tables as of then. A schema change is due when the position is just below it. Until
// then no change of a table from its timestamp on is passed on, and nor is any that may yet turn out to follow one.
// Changes go beyond the position's limit as far as a puller has found the stream's tables unchanged.
// While an import fills some of the stream's keys, rows and positions go on, and only the watermark is withheld.
type sequencer struct {
	out     Output
	schemas *schemaReader
	// held has the changes of tables above passTo. Once they are many, gate stops the pieces that are past limit. One that is behind must be read on, so
	// they may fill the memory still, as history in key order does. If they fill the disk too they are dropped, as are those that follow, and read again.
	held   *sorter.Sorter
	memory *budget.Bytes
	gate   gate
	// overflow says why they were dropped.
	overflow error
	// overflowed says that this has happened for want of room. History in key order would then be read again for each schema change.
	overflowed bool
	// part is where this part of the subscription may have keys.
	part keys.Set
	// filter drops the changes that are not the stream's as of schemaTS. begin takes what the stream starts with.
	filter func(encoded []byte) []byte
	begin  func(*schemaChange) error

	// schemaTS is that of the last schema change to be passed on, or else the stream's start.
	schemaTS uint64
	// pending is the later schema changes, up to resolved.
	pending    []*schemaChange
	resolved   uint64
	waitingFor string
	// unchanged is the latest word on what follows resolved. misled says that one has proved false, so none counts any more.
	unchanged *pullerv1.Unchanged
	misled    bool
	// byTable is nil if every schema change holds back all rows.
	byTable *byTable
	// limit is how far the position may go, and passTo how far changes are passed on. None above passedTS has been.
	limit, passTo, passedTS uint64
	// scanning says that the position owes rows. No rewind takes back those, so none goes beyond limit.
	scanning bool
	// overtakes says that rows may now pass the schema changes of other tables.
	overtakes bool
	// started says that the merge has had a course, and uncovered that something has been passed on since the last checkpoint.
	started, uncovered bool

	// floor is the stream's lowest watermark, which its consumer may have had.
	floor uint64
	// imports ascend. The first is in force at the last checkpoint.
	imports   []awaitedImport
	explained time.Time
}

func newSequencer(config merge.Config, disk *scratch.Disk) *sequencer {
	ts := config.Plan.ResumeTs
	return &sequencer{
		out: Output{config.Changes, config.Event}, schemas: newSchemaReader(config), held: sorter.New(config.Memory, disk), memory: config.Memory,
		part: keys.SetFromProto(config.Plan.Ranges), schemaTS: ts, limit: ts, passTo: ts, floor: config.Plan.WatermarkFloor, imports: make([]awaitedImport, 1),
	}
}

// merge is merge.Run, under a guide that is built on s.
func (s *sequencer) merge(ctx context.Context, config merge.Config, guide merge.Guide) error {
	defer s.schemas.backlog.release()
	var reading sync.WaitGroup
	defer reading.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer s.held.DropAll()
	rows := config
	rows.Guide, rows.Ranges = guide, nil
	rows.Changes = func(encoded []byte) error { return s.passChanges(s.sift(encoded)) }
	rows.Event = func(event *fairfeedv1.SubscribeResponse) error { return s.takeEvent(ctx, event) }
	reading.Go(func() {
		err := contain.Run(func() error { return s.schemas.run(ctx, config) })
		s.schemas.update(func(n *schemaNews) { n.err = err })
	})
	return merge.Run(ctx, rows)
}

func (s *sequencer) News() <-chan struct{}                     { return s.schemas.news }
func (s *sequencer) HoldsUp(ts uint64) (<-chan struct{}, bool) { return s.gate.holdsUp(ts) }

// plot begins a guide's Next. It returns the schema change that is due, if any.
func (s *sequencer) plot(at position.Position, inExactSnapshot bool) (_ merge.Course, due *schemaChange, _ error) {
	ts := at.TS
	s.scanning, s.overtakes = len(at.Unscanned) > 0, s.byTable != nil && tso.Sub(s.resolved, ts) < maxOvertaking
	if err := s.takeNews(); err != nil || !s.started {
		s.started = true
		return merge.Course{Restart: true}, nil, err
	}
	atLimit := ts == s.limit && !inExactSnapshot
	if atLimit && len(s.pending) > 0 && s.pending[0].ts == ts+1 {
		if due = s.pending[0]; s.uncovered { // A batch would take those rows to follow it.
			return merge.Course{Checkpoint: true}, nil, nil
		}
	}
	return merge.Course{Restart: atLimit && ts == s.passTo && s.overflow != nil}, due, nil
}

// pop takes the next schema change as passed on.
func (s *sequencer) pop() *schemaChange {
	next := s.pending[0]
	s.schemas.backlog.remove(next)
	s.pending[0], s.pending, s.schemaTS = nil, s.pending[1:], next.ts
	return next
}

// follow ends a guide's Next. It passes on the changes that need wait no longer.
func (s *sequencer) follow(course merge.Course) (_ merge.Course, err error) {
	if course.Restart {
		s.held.DropAll()
		s.overflow = nil
	}
	limit := s.resolved
	if len(s.pending) > 0 {
		limit = s.pending[0].ts - 1
	}
	passTo := s.passTo
	if s.overflow == nil {
		passTo = max(passTo, limit)
		if !s.misled && !s.scanning && !course.Restart {
			passTo = max(passTo, s.reach())
		}
	}
	if limit = min(limit, passTo); limit > s.limit {
		if s.limit = limit; s.byTable != nil {
			err = s.byTable.review(limit, s.passChanges)
		}
	}
	if passTo > s.passTo && err == nil {
		s.passTo = passTo
		err = s.release()
	}
	s.gate.set(s.overflow != nil || s.held.Spilled() || s.held.InMemory() > max(min(s.memory.Free(), pauseBytes), 0), s.limit, s.overflow == nil && s.held.HasRoom())
	if s.overflowed && len(s.pending) > 0 {
		course.KeyOrderGains = max(tso.Sub(s.resolved, s.schemaTS)/time.Duration(len(s.pending)+1), time.Millisecond)
	}
	if course.Limit, course.WaitingFor = s.limit, s.waitingFor; s.overflow != nil {
		course.WaitingFor += "; later changes will be read again, since they cannot be held: " + s.overflow.Error()
	}
	return course, err
}

// reach returns how far rows may go ahead of the position.
func (s *sequencer) reach() uint64 {
	for _, c := range s.pending {
		if !s.overtakes || c.concernsAll() {
			return c.ts - 1
		}
	}
	if s.unchanged == nil || s.unchanged.AfterTs > s.resolved {
		return s.resolved
	}
	for id, ts := range s.unchanged.Altered {
		s.byTable.alter(id, ts, s.passedTS)
	}
	return s.unchanged.ToTs
}

// sift holds the changes of tables above passTo, and returns the others.
func (s *sequencer) sift(encoded []byte) (ready []byte) {
	waits := func(c *change.Change) bool { return c.CommitTS > s.passTo && schema.IsTableKey(c.Key) }
	var newest uint64
	ready = change.Filter(encoded, func(c *change.Change) bool {
		if newest = max(newest, c.CommitTS); c.CommitTS <= s.passTo {
			s.passedTS = max(s.passedTS, c.CommitTS)
		}
		return !waits(c)
	})
	if newest > s.resolved && tso.Add(newest, askAhead/2) > s.schemas.demand.To() {
		s.schemas.demand.Raise(tso.Add(newest, askAhead))
	}
	if len(ready) == len(encoded) || s.overflow != nil {
		return ready
	}
	if len(ready) > 0 {
		encoded = change.Filter(encoded, waits)
	}
	if s.overflow = s.held.Add(encoded); s.overflow != nil {
		s.overflowed = true
		s.held.DropAll()
	}
	return ready
}

// release passes on the changes up to passTo.
func (s *sequencer) release() error {
	defer s.held.DropThrough(s.passTo)
	s.passedTS = max(s.passedTS, min(s.held.Newest(), s.passTo))
	for encoded, err := range s.held.Through(s.passTo) {
		if err != nil {
			return status.Errorf(codes.Unavailable, "cannot read back the changes that waited for a schema change: %v", err)
		}
		if err := s.passChanges(encoded); err != nil {
			return err
		}
	}
	return nil
}

func (s *sequencer) takeNews() error {
	news := s.schemas.take()
	s.pending, s.imports, s.resolved = append(s.pending, news.changes...), append(s.imports, news.imports...), news.resolved
	if s.waitingFor = "TiDB's definitions of its tables"; news.waitingFor != "" {
		s.waitingFor += ", which wait for " + news.waitingFor
	}
	back := s.passTo
	for _, c := range news.changes {
		if c.ts <= s.limit { // It lists the tables that the stream begins with.
			continue
		}
		if awaited := s.byTable.note(c, s.passedTS); c.ts <= s.passTo && (!awaited || c.concernsAll()) {
			back, s.misled = min(back, c.ts-1), s.misled || !awaited
		}
	}
	if s.byTable != nil && s.byTable.waiting.InMemory() > 0 && s.memory.Free() < 0 {
		back = s.limit
	}
	if s.unchanged = news.unchanged; news.err == nil && back < s.passTo {
		return s.takeBack(back)
	}
	return news.err
}

// takeBack has the changes above ts come again, if any have gone: a schema change that they should have waited for
// has had no diff or concerns all tables, or there is no memory for the rows that do wait.
func (s *sequencer) takeBack(ts uint64) error {
	if s.passTo = ts; s.passedTS <= ts {
		return nil
	}
	s.held.DropAll()
	s.overflow, s.passedTS = errTakenBack, ts
	for _, some := range s.part.Clip(schema.TableKeys).EventSized() {
		if err := s.rewind(&fairfeedv1.Rewind{Ranges: some.Proto(), Ts: ts}); err != nil {
			return err
		}
	}
	return nil
}

func (s *sequencer) rewind(rewind *fairfeedv1.Rewind) error {
	ranges := keys.SetFromProto(rewind.Ranges)
	if s.held.Rewind(ranges, rewind.Ts); s.byTable != nil {
		s.byTable.waiting.Rewind(ranges, rewind.Ts)
	}
	return s.out.Event(&fairfeedv1.SubscribeResponse{Event: &fairfeedv1.SubscribeResponse_Rewind{Rewind: rewind}})
}

func (s *sequencer) passChanges(encoded []byte) error {
	if encoded = s.filter(s.byTable.sift(encoded, s.limit)); len(encoded) == 0 {
		return nil
	}
	s.uncovered = true
	return s.out.Changes(encoded)
}

func (s *sequencer) takeEvent(ctx context.Context, event *fairfeedv1.SubscribeResponse) error {
	switch e := event.Event.(type) {
	case *fairfeedv1.SubscribeResponse_Opened:
		if err := s.out.Event(event); err != nil {
			return err
		}
		return s.awaitFirst(ctx)
	case *fairfeedv1.SubscribeResponse_Checkpoint:
		return s.passCheckpoint(event)
	case *fairfeedv1.SubscribeResponse_Rewind:
		return s.rewind(e.Rewind)
	case *fairfeedv1.SubscribeResponse_Clear, *fairfeedv1.SubscribeResponse_ClearOwn:
		s.uncovered = true
	}
	return s.out.Event(event)
}

func (s *sequencer) passCheckpoint(event *fairfeedv1.SubscribeResponse) error {
	checkpoint := event.GetCheckpoint()
	if checkpoint.ResumeTs < s.schemaTS { // A consumer that resumed there would apply the last schema change twice.
		return nil
	}
	for s.uncovered = false; len(s.imports) > 1 && s.imports[1].ts <= checkpoint.ResumeTs; {
		s.imports = s.imports[1:]
	}
	awaited := s.imports[0].what
	// A consumer that has had this watermark may have gone on to empty some rows, which are still to come again.
	if awaited != "" || checkpoint.Watermark == s.floor && s.mayScanAt(s.floor+1) {
		checkpoint.Watermark = 0
	}
	if err := s.out.Event(event); err != nil || awaited == "" || time.Since(s.explained) < merge.HeartbeatAfter {
		return err
	}
	s.explained = time.Now()
	return s.out.Event(Heartbeat(awaited))
}

// mayScanAt reports whether the next schema change may be at ts, and bring rows anew.
func (s *sequencer) mayScanAt(ts uint64) bool {
	if len(s.pending) == 0 {
		return s.resolved < ts
	}
	next, scansKeys := s.pending[0], func(step *pullerv1.SchemaStep) bool { return step.GetScanned() != nil }
	return next.ts == ts && (len(scannedBy(next)) > 0 || slices.ContainsFunc(next.raw, scansKeys))
}

// awaitFirst waits for what the stream begins with.
func (s *sequencer) awaitFirst(ctx context.Context) (err error) {
	heartbeats := time.Tick(merge.HeartbeatAfter)
	for s.resolved < s.schemaTS {
		select {
		case <-s.schemas.news:
			err = s.takeNews()
		case <-heartbeats:
			err = s.out.Event(Heartbeat(s.waitingFor))
		case <-ctx.Done():
			err = ctx.Err()
		}
		if err != nil {
			return err
		}
	}
	if len(s.pending) > 0 && s.pending[0].ts == s.schemaTS {
		return s.begin(s.pop())
	}
	return s.begin(new(schemaChange))
}
