package consumers

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/lab/history/chance"
	"github.com/fairfeed/fairfeed/lab/history/destinations"
	"github.com/fairfeed/fairfeed/lab/history/extras"
	"github.com/fairfeed/fairfeed/lab/history/record"
)

// bankTable names the PostgreSQL sink that always has every key in one part, and so the whole bank.
const bankTable = "bank"

// sink is an operator whose subscription the cluster delivers, so it has no consumers.
type sink struct {
	*subscription
	// The subscription's mu guards destination, and recorded's Epochs and Left.
	destination *destinations.Destination
	recorded    record.Sink
	former      []formerPlace
	// place names its folder or table.
	place string
	// role is the extra whose plays it mostly gets, if any.
	role extras.Name
	// mayLackRows says that its destination has been restored since the last seek with a snapshot, so it may stop.
	mayLackRows bool
	// restores counts those of its destination.
	restores int
}

// addSink must come before the faults, since a create needs an answer from every process that runs sinks.
func (f *Fleet) addSink(ctx, faults context.Context, name string, kind record.Destination, role extras.Name) {
	s := &sink{
		subscription: &subscription{fleet: f, index: int(f.Seed%5) + len(f.sinks), name: name, hasSink: true, random: chance.New(f.Seed, name)},
		recorded:     record.Sink{Subscription: name, Destination: kind},
		role:         role,
	}
	if err := s.create(ctx, faults); err != nil {
		f.mishap(name, fmt.Errorf("create: %w", err))
		return
	}
	f.sinks = append(f.sinks, s)
	f.running.Go(func() {
		if err := s.operate(ctx, faults); err != nil && (ctx.Err() == nil || !s.calm.Load()) {
			f.mishap(name, err)
		}
	})
}

func (s *sink) openDestination(faults context.Context, place string) (*destinations.Destination, error) {
	s.place = place
	switch s.recorded.Destination {
	case record.Webhook:
		webhook := destinations.OpenWebhook(faults, chance.New(s.fleet.Seed, place+"'s troubles"), s.fleet.Note)
		webhook.URI += "&receiver=" + place
		return webhook, nil
	case record.Kafka:
		return destinations.OpenKafka()
	case record.Files:
		return destinations.OpenFiles(s.fleet.SinkDir, place, mostParts), nil
	case record.Postgres:
		return destinations.OpenTable(s.fleet.Database, place), nil
	}
	return destinations.OpenConsume(destinations.Consume{
		Subscription: s.name, Servers: strings.Join(s.fleet.Pullers, ","),
		OldProgram: s.fleet.UpgradeFrom, NewProgram: s.fleet.Program, Upgraded: s.fleet.upgraded, Note: s.fleet.Note,
	}), nil
}

// drawSinkSpec gives two sinks in three keys that can be added and removed.
func (s *sink) drawSinkSpec() (*fairfeedv1.SubscriptionSpec, record.Ranges) {
	if s.name == bankTable || s.recorded.Destination == record.Consume {
		everything := s.fleet.besideTiDB(new(fairfeedv1.KeyRange))
		return &fairfeedv1.SubscriptionSpec{Name: s.name, Ranges: everything}, rangesOf(everything)
	}
	if s.random.IntN(3) > 0 || s.role != "" {
		s.extra = extras.Edits
	}
	spec, keys := s.drawSpec()
	spec.PreviousValues = spec.PreviousValues && s.recorded.Destination != record.Postgres // a table has no column for them
	if s.role == extras.Skips {
		spec.ScanRowsPerSecond = s.fleet.drawRate(s.random)
	}
	return spec, keys
}

func (s *sink) create(ctx, faults context.Context) (err error) {
	if s.destination, err = s.openDestination(faults, s.name); err != nil {
		return err
	}
	spec, keys := s.drawSinkSpec()
	spec.Sink, spec.Start = s.destination.URI, chance.Pick(s.random, fairfeedv1.SubscriptionSpec_SNAPSHOT, fairfeedv1.SubscriptionSpec_ROLLING)
	s.recorded.PreviousValues = spec.PreviousValues
	from := start{snapshot: true, rolling: spec.Start == fairfeedv1.SubscriptionSpec_ROLLING}
	err = s.beginGeneration(ctx, record.Created, keys, 0, func(g *record.Generation) error {
		return s.establish(ctx, g, from, func(api fairfeedv1.FairfeedClient, _ uint64) (*fairfeedv1.Subscription, error) {
			return api.CreateSubscription(ctx, &fairfeedv1.CreateSubscriptionRequest{Spec: spec})
		})
	})
	if err != nil {
		_ = s.destination.Close(&s.recorded)
	}
	return err
}

func (s *sink) lastEpoch() (last record.Epoch) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if n := len(s.recorded.Epochs); n > 0 {
		last = s.recorded.Epochs[n-1]
	}
	return last
}

func (s *sink) isGone() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.recorded.Left
}

// beginEpoch makes a call between two of the store's timestamps. The call amends a copy of the last epoch.
func (s *sink) beginEpoch(ctx context.Context, cause record.Cause, call func(*record.Epoch) error) (err error) {
	e, began := s.lastEpoch(), record.Now()
	e.NoSnapshot, e.AckedTS = false, 0
	if e.Earliest, err = s.fleet.Now(ctx); err != nil {
		return err
	}
	if err = call(&e); err != nil {
		return err
	}
	if e.Latest, err = s.fleet.Now(ctx); err != nil {
		return err
	}
	e.Cause, e.Period = cause, record.Period{Began: began, Ended: record.Now()}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.recorded.Epochs = append(s.recorded.Epochs, e)
	return nil
}

// beginGeneration needs ackedTS only if the call asks for no snapshot.
func (s *sink) beginGeneration(ctx context.Context, cause record.Cause, keys record.Ranges, ackedTS uint64, call func(*record.Generation) error) error {
	return s.beginEpoch(ctx, cause, func(e *record.Epoch) error {
		g := &record.Generation{Keys: keys}
		if err := call(g); err != nil {
			return err
		}
		s.generations = append(s.generations, g)
		e.Edit = record.Edit{Keys: keys, Retried: g.Retried, Edition: g.Edition, Parts: g.Parts}
		e.Generation, e.StartTS, e.Rolling = g.Number, g.StartTS, g.Rolling
		e.NoSnapshot, e.AckedTS, s.mayLackRows = !g.Snapshot, ackedTS, s.mayLackRows && !g.Snapshot
		return nil
	})
}

func (s *sink) operate(ctx, faults context.Context) error {
	for !s.isGone() && chance.Sleep(ctx, time.Second) {
		if err := s.fleet.act(func() error { return s.lookAfter(ctx, faults) }); err != nil {
			return err
		}
	}
	return nil
}

func (s *sink) lookAfter(ctx, faults context.Context) error {
	if s.isGone() || s.unrecovered != nil {
		return s.unrecovered
	}
	if err := s.recoverIfFailed(ctx); err != nil {
		return err
	}
	if faults.Err() != nil || s.recorded.Destination == record.Consume {
		s.calm.Store(true)
		return nil
	}
	return s.interfere(ctx, faults)
}

// recoverIfFailed seeks a sink that has outlived its history, or whose destination was restored. Nothing else may stop one.
func (s *sink) recoverIfFailed(ctx context.Context) error {
	answer, err := s.describe(ctx)
	if err != nil {
		return err
	}
	s.recorded.Acknowledged = s.recorded.Acknowledged || answer.CheckpointTs > answer.StartTs
	if reason := demandForSnapshot(answer); reason != "" && s.role == extras.Restores {
		return s.refill(ctx, reason)
	}
	for i, part := range answer.Parts {
		if part.GetSink().GetState() == fairfeedv1.SinkStatus_STOPPED && !s.fleet.HoldsLapse {
			return fmt.Errorf("part %d stopped: %s", i, part.Sink.LastError)
		}
	}
	if answer.State != fairfeedv1.Subscription_FAILED || answer.Generation < s.lastEpoch().Generation {
		return nil
	}
	// The sink may have moved on from the pullers' logs, so its present position says nothing of the failure.
	var gone uint64
	_, named, _ := strings.Cut(answer.StateReason, "history at ")
	if _, err := fmt.Sscan(named, &gone); err != nil || !s.fleet.HoldsLapse {
		return fmt.Errorf("it failed: %s", answer.StateReason)
	}
	if err := s.fleet.refused(ctx, s.name, gone); err != nil {
		return err
	}
	return s.seek(ctx)
}

func (s *sink) interfere(ctx, faults context.Context) error {
	switch {
	case s.role == "" || s.current().Retried || s.random.IntN(4) == 0:
	case s.role == extras.Skips:
		return s.skipInMidScan(ctx, faults)
	case s.role == extras.Restores:
		return s.restoreDestination(ctx, faults)
	}
	choices := 20
	if s.name == bankTable {
		choices *= 3 // its table is not whole for a while after each, and only a whole one has a total
	}
	switch n := s.random.IntN(choices); {
	case n == 0:
		return s.seek(ctx)
	case n == 1:
		s.fleet.Note("pause sink", "target", s.name)
		if err := s.setPaused(ctx, true); err != nil {
			return err
		}
		chance.Sleep(faults, chance.Between(s.random, 0, 4*time.Second))
		return s.setPaused(ctx, false)
	case n == 2:
		s.trySubscribe(ctx, s.random, "no peek, beside a sink", credentials{})
	case s.current().Retried:
		// Its seek may yet take effect once more, and undo a change.
	case n == 3:
		return s.rescan(ctx)
	case n == 4 && !s.fleet.HoldsLapse && s.fleet.isUpgraded(): // the changelog allows no import during an upgrade
		return s.backUpAndRestore(ctx, faults)
	case (n == 5 || n == 6) && s.name != bankTable:
		return s.change(ctx, s.bands, s.drawChangeOfParts(len(s.lastEpoch().Parts)))
	case n == 10 && s.fleet.mayMove() && s.fleet.Extras.Has(extras.Moves):
		return s.move(ctx, faults, nil)
	case n >= 7 && n < 10 && s.bands != nil:
		before := slices.Clone(s.bands)
		return s.change(ctx, before, s.drawChangeOfKeys())
	}
	return nil
}

func (s *sink) rescan(ctx context.Context) error {
	keys := chance.Pick(s.random, s.keys()...)
	return s.change(ctx, s.bands, &fairfeedv1.ChangeSubscriptionRequest{Name: s.name, Rescan: withRange(nil, &fairfeedv1.KeyRange{Start: keys.Start, End: keys.End})})
}

func (s *sink) seek(ctx context.Context) error {
	from := start{snapshot: true, rolling: s.random.IntN(2) == 0}
	if s.random.IntN(2) == 0 {
		from.ago = chance.Between(s.random, time.Millisecond, s.fleet.Retention/2) // the new rows are then older than those that they replace
	}
	s.fleet.Note("seek sink", "target", s.name, "rolling", from.rolling, "ago", from.ago)
	return s.beginGeneration(ctx, record.Sought, s.keys(), 0, func(g *record.Generation) error { return s.sendSeek(ctx, g, from) })
}

// change sends a request, and returns to the bands from before it if that is refused.
func (s *sink) change(ctx context.Context, before bands, request *fairfeedv1.ChangeSubscriptionRequest) error {
	s.fleet.Note("change sink", "target", s.name, "request", request)
	began := record.Now()
	err := s.beginEpoch(ctx, record.Changed, func(e *record.Epoch) (err error) {
		e.Edit, _, err = s.subscription.change(ctx, request)
		return err
	})
	// Lost history is checked and mended by recoverIfFailed.
	if s.fleet.outlivedHistory(err) || s.foundDatabaseDown(began, err) {
		s.bands = before
		return nil
	}
	return err
}

// foundDatabaseDown reports whether a call may have been refused because it tried the destination during a crash.
func (s *sink) foundDatabaseDown(began record.Time, err error) bool {
	return s.recorded.Destination == record.Postgres && status.Code(err) == codes.FailedPrecondition && s.fleet.DatabaseFailedSince(began)
}

// outdate seeks the subscription, or changes its keys or parts, and lets its destination take that in.
func (s *sink) outdate(ctx, faults context.Context) (err error) {
	switch n := s.random.IntN(4); {
	case n < 2 && s.bands != nil:
		before := slices.Clone(s.bands)
		err = s.change(ctx, before, s.drawChangeOfKeys())
	case n == 2 && s.name != bankTable:
		err = s.change(ctx, s.bands, s.drawChangeOfParts(len(s.lastEpoch().Parts)))
	default:
		err = s.seek(ctx)
	}
	chance.Sleep(faults, chance.Between(s.random, 0, 2*time.Second))
	return err
}

// backUpAndRestore replaces the subscription with an export of a moment ago, which its destination is ahead of.
// Half of the time, the export is older than a seek or a change.
func (s *sink) backUpAndRestore(ctx, faults context.Context) error {
	backup, err := s.export(ctx)
	if err != nil {
		return err
	}
	exported, index, exportedBands := s.lastEpoch(), len(s.recorded.Epochs)-1, slices.Clone(s.bands)
	if s.random.IntN(2) == 0 {
		chance.Sleep(faults, chance.Between(s.random, 0, time.Second))
	} else if err := s.outdate(ctx, faults); err != nil || s.current().Retried {
		return err // a seek that got no answer might yet undo the import
	}
	s.bands = exportedBands
	s.fleet.Note("delete and import sink", "target", s.name)
	if err := s.delete(ctx); err != nil {
		return err
	}
	err = s.beginEpoch(ctx, record.Imported, func(e *record.Epoch) error {
		answer, retried, err := s.sendImport(ctx, backup)
		if err != nil {
			return fmt.Errorf("import: %w", err)
		}
		e.Edit = record.Edit{Keys: exported.Keys, Retried: retried, Edition: answer.Edition, Parts: sharesOf(answer.Parts)}
		e.Restores, e.Generation, e.StartTS, e.Rolling = index, answer.Generation, exported.StartTS, exported.Rolling
		e.ExportedTS = positionsIn(backup)
		return nil
	})
	if status.Code(err) != codes.OutOfRange {
		return err
	}
	s.leave() // Nothing holds the history of a deleted subscription.
	return s.fleet.refused(ctx, s.name, oldestPosition(backup))
}

// leave gives up a sink that cannot be imported. What its destination got until now is still judged.
func (s *sink) leave() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.recorded.Left = true
	s.calm.Store(true)
}

// watermark returns the lowest of its parts', in the last epoch.
func (s *sink) watermark() uint64 {
	last, lowest := s.lastEpoch(), uint64(math.MaxUint64)
	if s.isGone() {
		return lowest
	}
	if s.recorded.Destination == record.Consume {
		last.Earliest = 0 // it prints no epochs
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(last.Parts) == 0 {
		return 0 // it is on its way to another destination
	}
	for part := range last.Parts {
		lowest = min(lowest, s.destination.Watermark(part, last.Earliest))
	}
	return lowest
}

// close returns the record of each destination that it has had.
func (s *sink) close() (all []*record.Sink) {
	for _, place := range append(s.former, formerPlace{s.destination, s.recorded}) {
		s.closePlace(&place)
		if len(place.recorded.Epochs) > 0 { // or else the move failed, which is a mishap
			all = append(all, &place.recorded)
		}
	}
	return all
}

func (s *sink) closePlace(place *formerPlace) {
	if place.destination == nil {
		return
	}
	if err := place.destination.Close(&place.recorded); err != nil {
		s.fleet.mishap(s.name, fmt.Errorf("a delivery was malformed: %w", err))
	}
	place.destination = nil
}
