package consumers

import (
	"context"
	"fmt"
	"math"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/lab/history/chance"
	"github.com/fairfeed/fairfeed/lab/history/destinations"
	"github.com/fairfeed/fairfeed/lab/history/record"
)

// sink is an operator whose subscription the cluster delivers, so it has no consumers.
type sink struct {
	*subscription
	kind        record.Destination
	destination *destinations.Destination
}

// addSinks creates a sink of each kind. It must come before the faults, since a create needs an answer from every process that runs sinks.
func (f *Fleet) addSinks(ctx, faults context.Context) {
	for i, kind := range []record.Destination{record.Webhook, record.Kafka, record.Files} {
		s := &sink{subscription: &subscription{fleet: f, index: int(f.Seed%5) + i, name: string(kind), random: chance.New(f.Seed, string(kind))}, kind: kind}
		if err := s.create(ctx, faults); err != nil {
			f.mishap(s.name, fmt.Errorf("create: %w", err))
			continue
		}
		f.sinks = append(f.sinks, s)
		f.running.Go(func() {
			if err := s.operate(ctx, faults); err != nil && (ctx.Err() == nil || !s.calm.Load()) {
				f.mishap(s.name, err)
			}
		})
	}
}

func (s *sink) create(ctx, faults context.Context) (err error) {
	spec, keys := s.drawSpec()
	switch s.kind {
	case record.Webhook:
		s.destination = destinations.OpenWebhook(faults, chance.New(s.fleet.Seed, "webhook's troubles"), s.fleet.Note)
	case record.Kafka:
		s.destination, err = destinations.OpenKafka()
	case record.Files:
		s.destination = destinations.OpenFiles(s.fleet.SinkDir, s.name, int(max(spec.Parts, 1)))
	}
	if err != nil {
		return err
	}
	spec.Sink, spec.Start = s.destination.URI, chance.Pick(s.random, fairfeedv1.SubscriptionSpec_SNAPSHOT, fairfeedv1.SubscriptionSpec_ROLLING)
	g := &record.Generation{Subscription: s.name, Keys: keys, PreviousValues: spec.PreviousValues}
	from := start{snapshot: true, rolling: spec.Start == fairfeedv1.SubscriptionSpec_ROLLING}
	err = s.establish(ctx, g, from, func(api fairfeedv1.FairfeedClient, _ uint64) (*fairfeedv1.Subscription, error) {
		return api.CreateSubscription(ctx, &fairfeedv1.CreateSubscriptionRequest{Spec: spec})
	})
	if err != nil {
		_, _ = s.destination.Close()
		return err
	}
	s.generations = append(s.generations, g)
	return nil
}

func (s *sink) operate(ctx, faults context.Context) error {
	for chance.Sleep(ctx, time.Second) {
		if err := s.recoverIfFailed(ctx); err != nil {
			return err
		}
		if faults.Err() != nil {
			s.calm.Store(true)
		} else if err := s.interfere(ctx, faults); err != nil {
			return err
		}
	}
	return nil
}

// recoverIfFailed seeks a sink that has outlived its history. Nothing else may stop one.
func (s *sink) recoverIfFailed(ctx context.Context) error {
	var answer *fairfeedv1.Subscription
	_, err := s.call(ctx, s.random, func(api fairfeedv1.FairfeedClient) (err error) {
		answer, err = api.DescribeSubscription(ctx, &fairfeedv1.DescribeSubscriptionRequest{Name: s.name})
		return err
	})
	if err != nil {
		return fmt.Errorf("describe: %w", err)
	}
	if answer.State != fairfeedv1.Subscription_FAILED || answer.Generation < s.current().Number {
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
	switch s.random.IntN(20) {
	case 0:
		return s.seek(ctx)
	case 1:
		return s.rescan(ctx)
	case 2:
		s.fleet.Note("pause sink", "target", s.name)
		if err := s.setPaused(ctx, true); err != nil {
			return err
		}
		chance.Sleep(faults, chance.Between(s.random, 0, 4*time.Second))
		return s.setPaused(ctx, false)
	case 3:
		s.trySubscribe(ctx, s.random, "no peek, beside a sink", credentials{})
	}
	return nil
}

func (s *sink) seek(ctx context.Context) error {
	from, old := start{snapshot: true, rolling: s.random.IntN(2) == 0}, s.current()
	s.fleet.Note("seek sink", "target", s.name, "rolling", from.rolling)
	g := &record.Generation{Subscription: s.name, Keys: old.Keys, PreviousValues: old.PreviousValues}
	if err := s.sendSeek(ctx, g, from); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.generations = append(s.generations, g)
	return nil
}

func (s *sink) rescan(ctx context.Context) error {
	g := s.current()
	keys := chance.Pick(s.random, g.Keys...)
	s.fleet.Note("rescan sink", "target", s.name)
	edit, _, err := s.change(ctx, &fairfeedv1.ChangeSubscriptionRequest{Name: s.name, Rescan: withRange(nil, &fairfeedv1.KeyRange{Start: keys.Start, End: keys.End})})
	g.Edits = append(g.Edits, edit)
	if s.fleet.HoldsLapse && (status.Code(err) == codes.OutOfRange || status.Code(err) == codes.FailedPrecondition) {
		return nil // its history is gone, which recoverIfFailed checks and mends
	}
	return err
}

// watermark returns the lowest of its parts'.
func (s *sink) watermark() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	lowest := uint64(math.MaxUint64)
	for part := range s.current().Parts {
		lowest = min(lowest, s.destination.Watermark(part, s.current().Number))
	}
	return lowest
}

func (s *sink) close() *record.Sink {
	deliveries, err := s.destination.Close()
	if err != nil {
		s.fleet.mishap(s.name, fmt.Errorf("a delivery was malformed: %w", err))
	}
	return &record.Sink{Destination: s.kind, Generations: s.generations, Deliveries: deliveries}
}
