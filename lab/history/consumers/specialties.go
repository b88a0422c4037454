package consumers

import (
	"context"
	"slices"
	"time"

	"github.com/fairfeed/fairfeed/lab/history/chance"
	"github.com/fairfeed/fairfeed/lab/history/extras"
)

// specialties holds what is mostly done to the subscriptions that an extra adds.
var specialties = map[extras.Name]func(s *subscription, ctx, faults context.Context) error{
	extras.RKeys:     (*subscription).leaveAlone,
	extras.Flapping:  (*subscription).leaveAlone,
	extras.Takeovers: (*subscription).deploy,
	extras.Imports:   (*subscription).backUpAndRestore,
	extras.Positions: (*subscription).tryBadPositions,
	extras.Edits:     (*subscription).edit,
	extras.Batches:   (*subscription).divideBatches,
	extras.Backups:   (*subscription).crashAny,
	extras.Rolling:   (*subscription).crashWhileRolling,
	extras.Skips:     (*subscription).skipInMidScan,
}

func (*subscription) leaveAlone(_, _ context.Context) error { return nil }

// pickConsumer returns the present consumer of some part.
func (s *subscription) pickConsumer() *consumer {
	return chance.Pick(s.random, slices.DeleteFunc(s.active(), func(c *consumer) bool { return c.habit == peeker })...)
}

func (s *subscription) crashAny(_, _ context.Context) error {
	s.crash(s.pickConsumer())
	return nil
}

// deploy starts a second copy beside a consumer, and sometimes a third before the second can have begun.
// Now and then the second reads a new subscription of the same name.
func (s *subscription) deploy(ctx, faults context.Context) error {
	if s.random.IntN(4) == 0 && !s.current().Retried {
		s.fleet.Note("delete and create", "target", s.name)
		if err := s.delete(ctx); err != nil {
			return err
		}
		return s.create(ctx, faults)
	}
	s.takeOver(ctx, s.pickConsumer())
	if s.random.IntN(3) == 0 {
		chance.Sleep(ctx, chance.Between(s.random, 0, 500*time.Millisecond))
		s.takeOver(ctx, s.consumers[len(s.consumers)-1])
	}
	return nil
}

// crashWhileRolling starts a rolling snapshot unless one is under way, and crashes its consumers.
func (s *subscription) crashWhileRolling(ctx, faults context.Context) error {
	if watermark, _ := s.progress(); watermark != 0 {
		if err := s.seek(ctx, s.drawStart(s.random.IntN(4))); err != nil {
			return err
		}
	}
	for range 4 {
		chance.Sleep(faults, chance.Between(s.random, 0, 1500*time.Millisecond))
		s.crash(s.pickConsumer())
	}
	return nil
}
