package consumers

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/lab/history/chance"
	"github.com/fairfeed/fairfeed/lab/history/extras"
	"github.com/fairfeed/fairfeed/lab/history/record"
)

// sequels are what an operator does between a restore and the resume.
var sequels = []struct {
	name string
	play func(s *sink, ctx, faults context.Context) error
}{
	{"a change", func(s *sink, ctx, _ context.Context) error {
		if before := slices.Clone(s.bands); s.random.IntN(3) == 0 {
			return s.change(ctx, before, s.drawChangeOfKeys())
		}
		return s.change(ctx, s.bands, s.drawChangeOfParts(len(s.lastEpoch().Parts)))
	}},
	{"a seek", func(s *sink, ctx, _ context.Context) error {
		before, err := s.acknowledged(ctx)
		if err != nil {
			return err
		}
		return s.skip(ctx, before)
	}},
	{"an import", (*sink).backUpAndRestore},
}

const stoppedAfterRestore = "stop after a restore"

func restoredThen(kind record.Destination, sequel string) string {
	if kind == record.Files {
		return "folder restored before " + sequel
	}
	return "table restored before " + sequel
}

// addRestorers adds none where holds lapse, since no backup could then catch up.
func (f *Fleet) addRestorers(faults context.Context) {
	for _, kind := range []record.Destination{record.Files, record.Postgres} {
		if !f.Extras.Has(extras.Restores) || kind == record.Files && !f.Extras.Has(extras.Sinks) || kind == record.Postgres && f.Database == nil {
			continue
		}
		for _, sequel := range sequels {
			f.count(restoredThen(kind, sequel.name), false)
		}
		f.count(stoppedAfterRestore, false)
		if !f.HoldsLapse {
			f.addSink(f.open, faults, "restored_"+string(kind), kind, extras.Restores)
		}
	}
}

// restoreDestination backs a folder or a table up, lets the sink go on, and restores it by the manual's steps.
// The sink must then either catch up or stop.
func (s *sink) restoreDestination(ctx, faults context.Context) error {
	if s.random.IntN(4) > 0 {
		s.awaitWatermark(faults, 5*time.Second)
	}
	restore, err := s.destination.BackUp(ctx)
	if err != nil {
		// The database is down, or the sink has yet to make its tables.
		s.fleet.Note("fail to back up", "target", s.name, "error", err)
		return nil
	}
	if s.random.IntN(4) == 0 {
		if err := s.outdate(ctx, faults); err != nil || s.current().Retried {
			return err
		}
	}
	chance.Sleep(faults, chance.Between(s.random, time.Second, 3*time.Second))
	if err := s.halt(ctx); err != nil {
		return err
	}
	if err := s.putBack(ctx, faults, restore); err != nil {
		return fmt.Errorf("restore its destination: %w", err)
	}
	sequel := sequels[(s.restores+s.index)%len(sequels)]
	s.restores++
	epochs := len(s.recorded.Epochs)
	if err := sequel.play(s, ctx, faults); err != nil || s.isGone() {
		return err
	}
	s.fleet.count(restoredThen(s.recorded.Destination, sequel.name), len(s.recorded.Epochs) > epochs)
	if err := s.setPaused(ctx, false); err != nil {
		return err
	}
	s.awaitWatermark(faults, 2*time.Second)
	return nil
}

// halt pauses the subscription, and waits until no process runs a part of it. A frozen one cannot say that it still does.
func (s *sink) halt(ctx context.Context) error {
	if err := s.setPaused(ctx, true); err != nil {
		return err
	}
	for chance.Sleep(ctx, 300*time.Millisecond) {
		answer, err := s.describe(ctx)
		if err != nil {
			return err
		}
		runs := slices.ContainsFunc(answer.Parts, func(p *fairfeedv1.Part) bool { return p.GetSink().GetRunner() != "" })
		if !runs && (answer.State == fairfeedv1.Subscription_PAUSED || answer.State == fairfeedv1.Subscription_FAILED) {
			break
		}
	}
	s.fleet.AwaitThaw()
	chance.Sleep(ctx, time.Second) // for the write that a thawed process had in hand
	return ctx.Err()
}

// putBack restores the destination. A folder's reader begins again at the first markers, with a record of its own.
func (s *sink) putBack(ctx, faults context.Context, restore func(context.Context) error) (err error) {
	s.fleet.Note("restore a destination", "target", s.name)
	s.mayLackRows = true
	if s.recorded.Destination == record.Postgres {
		for {
			began := record.Now()
			if err = restore(ctx); err == nil || !s.fleet.DatabaseFailedSince(began) || !chance.Sleep(ctx, 200*time.Millisecond) {
				return err
			}
		}
	}
	old := formerPlace{s.destination, s.recorded}
	old.recorded.Left, old.recorded.Epochs = true, slices.Clone(s.recorded.Epochs)
	s.closePlace(&old)
	restoreErr := restore(ctx)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.former, s.recorded.Reread = append(s.former, old), true
	if s.destination, err = s.openDestination(faults, s.place); err != nil {
		return err
	}
	return restoreErr
}

// demandForSnapshot returns the reason why a sink has stopped, if a seek with a snapshot is the remedy.
func demandForSnapshot(described *fairfeedv1.Subscription) string {
	const remedy = "with --snapshot"
	if described.State == fairfeedv1.Subscription_FAILED && strings.Contains(described.StateReason, remedy) {
		return described.StateReason
	}
	for _, part := range described.Parts {
		if part.GetSink().GetState() == fairfeedv1.SinkStatus_STOPPED && strings.Contains(part.Sink.LastError, remedy) {
			return part.Sink.LastError
		}
	}
	return ""
}

// refill takes the step that a sink has stopped to ask for, which only a restore excuses.
func (s *sink) refill(ctx context.Context, reason string) error {
	if s.mayLackRows {
		s.fleet.count(stoppedAfterRestore, true)
		return s.seek(ctx)
	}
	// The status may be from before the last seek. Nothing is done meanwhile, so a stop that is real stays.
	for ctx.Err() == nil {
		answer, err := s.describe(ctx)
		if ctx.Err() == nil && (err != nil || demandForSnapshot(answer) == "") {
			return err
		}
		chance.Sleep(ctx, 200*time.Millisecond)
	}
	s.fleet.mishap(s.name, fmt.Errorf("it stopped, although nothing was restored since its last snapshot: %s", reason))
	return nil
}
