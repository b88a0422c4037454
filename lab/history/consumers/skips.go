package consumers

import (
	"context"
	"slices"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/lab/history/chance"
	"github.com/fairfeed/fairfeed/lab/history/extras"
	"github.com/fairfeed/fairfeed/lab/history/record"
)

// The cases of the skips extra. Each counts only if rows were owed just before the call.
const (
	streamSought = "stream sought in mid-scan"
	sinkSought   = "sink sought in mid-scan"
	sinkMoved    = "sink moved in mid-scan"
)

// acknowledged is how far a subscription's consumers have come, by an export.
type acknowledged struct {
	ts      uint64
	midScan bool
}

func (s *subscription) acknowledged(ctx context.Context) (acknowledged, error) {
	backup, err := s.export(ctx)
	if err != nil {
		return acknowledged{}, err
	}
	exported := backup.Subscriptions[0]
	return acknowledged{oldestPosition(backup), slices.ContainsFunc(exported.Parts, func(p *fairfeedv1.ExportedPart) bool {
		return len(p.Unscanned) > 0 || slices.ContainsFunc(exported.Edits, func(e *fairfeedv1.Edit) bool { return e.Edition > p.Edition && len(e.Scan) > 0 })
	})}, nil
}

// drawSkip returns a start with no snapshot, which may lie on either side of the position.
// It always names a time, so that a seek which takes effect twice skips nothing more.
func (s *subscription) drawSkip() start {
	return start{ago: chance.Between(s.random, time.Millisecond, chance.Pick(s.random, 100*time.Millisecond, s.fleet.Retention/2))}
}

func (f *Fleet) addSkippers(faults context.Context) {
	if !f.Extras.Has(extras.Skips) {
		return
	}
	f.count(streamSought, false)
	if f.Extras.Has(extras.Sinks) {
		kind := []record.Destination{record.Webhook, record.Kafka, record.Files}[f.Seed%3]
		f.addSink(f.open, faults, "skipping_"+string(kind), kind, extras.Skips)
	}
	if f.Extras.Has(extras.Postgres) {
		f.addSink(f.open, faults, "skipping_table", record.Postgres, extras.Skips)
	}
	if f.SinkDir != "" {
		f.count(sinkSought, false)
		f.count(sinkMoved, false)
	}
}

// skipInMidScan starts a snapshot, and seeks with none once or twice before it can have ended.
func (s *subscription) skipInMidScan(ctx, faults context.Context) error {
	if err := s.seek(ctx, start{snapshot: true, rolling: s.random.IntN(2) == 0}); err != nil {
		return err
	}
	for range 1 + s.random.IntN(2) {
		chance.Sleep(faults, chance.Between(s.random, 0, 2*time.Second))
		before, err := s.acknowledged(ctx)
		if err != nil {
			return err
		}
		s.fleet.count(streamSought, before.midScan)
		if err := s.seek(ctx, s.drawSkip()); err != nil {
			return err
		}
	}
	return nil
}

// skipInMidScan starts a scan, seeks or moves with no snapshot once or twice, and leaves time for a watermark that shows the outcome.
func (s *sink) skipInMidScan(ctx, faults context.Context) (err error) {
	switch n := s.random.IntN(4); n {
	case 0:
		err = s.rescan(ctx)
	case 1:
		before := slices.Clone(s.bands)
		err = s.change(ctx, before, s.drawChangeOfKeys())
	default:
		err = s.seek(ctx)
	}
	for i := s.random.IntN(2); i < 2 && err == nil && !s.current().Retried; i++ {
		chance.Sleep(faults, chance.Between(s.random, 0, 1500*time.Millisecond))
		err = s.seekOrMove(ctx, faults)
	}
	s.awaitWatermark(faults, 8*time.Second)
	return err
}

func (s *sink) seekOrMove(ctx, faults context.Context) error {
	before, err := s.acknowledged(ctx)
	if err != nil {
		return err
	}
	if s.random.IntN(2) == 0 && s.fleet.mayMove() {
		s.fleet.count(sinkMoved, before.midScan)
		return s.move(ctx, faults, &before)
	}
	s.fleet.count(sinkSought, before.midScan)
	return s.skip(ctx, before)
}

// skip seeks with no snapshot.
func (s *sink) skip(ctx context.Context, before acknowledged) error {
	from := s.drawSkip()
	s.fleet.Note("seek sink with no snapshot", "target", s.name, "ago", from.ago)
	return s.beginGeneration(ctx, record.Sought, s.keys(), before.ts, func(g *record.Generation) error { return s.sendSeek(ctx, g, from) })
}

// awaitWatermark waits until every part has passed the last call, but for no longer than a limit.
func (s *sink) awaitWatermark(faults context.Context, limit time.Duration) {
	waiting, cancel := context.WithTimeout(faults, limit)
	defer cancel()
	for s.watermark() < s.lastEpoch().Latest && chance.Sleep(waiting, 100*time.Millisecond) {
	}
}
