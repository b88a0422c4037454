package consumers

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/lab/history/chance"
	"github.com/fairfeed/fairfeed/lab/history/record"
)

// backUpAndRestore exports the subscription, lets it go on, and replaces it with the export once or twice.
// Seeks before and after an import make it likely that a number is handed out again, if it can be.
func (s *subscription) backUpAndRestore(ctx, faults context.Context) error {
	if s.current().Retried {
		return nil // the record could not say which generation an export holds
	}
	taken := record.Export{Generation: len(s.generations) - 1, Period: record.Period{Began: record.Now()}}
	backup, err := s.export(ctx)
	if err != nil {
		return err
	}
	taken.Ended = record.Now()
	exported := record.Original(s.generations, s.current())
	for range 1 + s.random.IntN(2) {
		if err := s.perhapsSeek(ctx); err != nil {
			return err
		}
		chance.Sleep(faults, chance.Between(s.random, 0, 2*time.Second))
		retired := len(s.consumers)
		restored, err := s.restore(ctx, faults, backup, taken)
		if err == nil {
			err = s.perhapsSeek(ctx)
		}
		if err != nil {
			return err
		}
		generations := s.generations
		s.tryOldCredentials(ctx, s.consumers[max(retired-4, 0):retired], func(g *record.Generation) bool {
			return restored && record.Original(generations, g) == exported
		})
		if !restored {
			break
		}
	}
	return nil
}

// export returns a backup of this subscription alone.
func (s *subscription) export(ctx context.Context) (backup *fairfeedv1.Export, _ error) {
	if _, err := s.call(ctx, s.random, func(api fairfeedv1.FairfeedClient) (err error) {
		backup, err = api.ExportSubscriptions(ctx, &fairfeedv1.ExportSubscriptionsRequest{})
		return err
	}); err != nil {
		return nil, fmt.Errorf("export: %w", err)
	}
	backup.Subscriptions = slices.DeleteFunc(backup.Subscriptions, func(e *fairfeedv1.ExportedSubscription) bool { return e.GetSpec().GetName() != s.name })
	if len(backup.Subscriptions) != 1 {
		return nil, errors.New("an export does not hold it exactly once")
	}
	return backup, nil
}

func positionsIn(backup *fairfeedv1.Export) (positions []uint64) {
	for _, part := range backup.Subscriptions[0].Parts {
		positions = append(positions, part.CheckpointTs)
	}
	return positions
}

func oldestPosition(backup *fairfeedv1.Export) uint64 { return slices.Min(positionsIn(backup)) }

func (s *subscription) sendImport(ctx context.Context, backup *fairfeedv1.Export) (answer *fairfeedv1.Subscription, retried bool, err error) {
	retried, err = s.call(ctx, s.random, func(api fairfeedv1.FairfeedClient) (err error) {
		if _, err = api.ImportSubscriptions(ctx, backup); err == nil {
			answer, err = api.DescribeSubscription(ctx, &fairfeedv1.DescribeSubscriptionRequest{Name: s.name})
		}
		return err
	})
	return answer, retried, err
}

// mayOutliveImport reports whether a replaced consumer is a peek of a generation that an import has brought back.
// It has no session to lose and its position is still valid, so the Go client may reconnect it. The subscription's mu must be held.
func (c *consumer) mayOutliveImport() bool {
	return c.habit == peeker && c.generation != c.current() && record.Original(c.generations, c.generation) == record.Original(c.generations, c.current())
}

// inheritance returns a part's latest position in the generation that the current one restores, if any.
func (s *subscription) inheritance(part int) position {
	if export := s.current().Restores; export != nil && export.Edits == len(s.generations[export.Generation].Edits) {
		for _, c := range slices.Backward(s.consumers) {
			if c.generation != s.generations[export.Generation] || c.part != part || c.habit == peeker {
				continue
			}
			if last := c.credentials.Load(); last != nil && (!s.current().KeepsCopies || !c.reopened.Load()) {
				return position{last.place, last.position, last.ts, true}
			}
			break // an earlier consumer's may be below the exported position
		}
	}
	return position{}
}

func (s *subscription) perhapsSeek(ctx context.Context) error {
	if s.random.IntN(3) > 0 {
		return nil
	}
	return s.seek(ctx, s.drawStart(s.random.IntN(4)))
}

// restore deletes the subscription and imports it. If its history is gone, it creates it afresh, as the manual says.
func (s *subscription) restore(ctx, faults context.Context, backup *fairfeedv1.Export, taken record.Export) (restored bool, _ error) {
	s.fleet.Note("delete and import", "target", s.name)
	if err := s.delete(ctx); err != nil {
		return false, err
	}
	answer, _, err := s.sendImport(ctx, backup)
	if status.Code(err) == codes.OutOfRange {
		if err := s.fleet.refused(ctx, s.name, oldestPosition(backup)); err != nil {
			return false, err
		}
		return false, s.create(ctx, faults)
	}
	if err != nil {
		return false, fmt.Errorf("import: %w", err)
	}
	old := s.generations[taken.Generation]
	g := &record.Generation{
		Subscription: s.name, Keys: old.Keys, Snapshot: old.Snapshot, Rolling: old.Rolling, PreviousValues: old.PreviousValues,
		EarliestTS: old.StartTS, LatestTS: old.StartTS, Restores: &taken, KeepsCopies: s.byName,
	}
	if g.SafePoint, err = s.fleet.awaitSafePoint(ctx); err != nil {
		return false, err
	}
	s.rules = old.Tables
	noteAnswer(g, answer)
	s.begin(ctx, g)
	return true, nil
}

func (s *subscription) delete(ctx context.Context) error {
	old := s.supersede()
	old.Deleted = true
	if err := s.sendDelete(ctx); err != nil {
		return err
	}
	old.Replaced = record.Now()
	return nil
}

func (s *subscription) sendDelete(ctx context.Context) error {
	retried, err := s.call(ctx, s.random, func(api fairfeedv1.FairfeedClient) error {
		_, err := api.DeleteSubscription(ctx, &fairfeedv1.DeleteSubscriptionRequest{Name: s.name})
		return err
	})
	if err != nil && (!retried || status.Code(err) != codes.NotFound) {
		return fmt.Errorf("delete: %w", err)
	}
	return nil
}
