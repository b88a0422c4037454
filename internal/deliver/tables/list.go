package tables

import (
	"context"
	"math"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
	"github.com/fairfeed/fairfeed/internal/tidb/view"
)

// noteStopTimeout is how long a consumer's error waits for etcd.
const noteStopTimeout = 2 * time.Second

// Lists is the part of catalog.Catalog that keeps what rules were resolved to, and where they have stopped streams.
type Lists interface {
	Refresh(ctx context.Context, name string) (*catalog.Subscription, error)
	RequireFormat(ctx context.Context) error
	KeepList(ctx context.Context, sub *catalog.Subscription, list []byte) (*catalog.Subscription, error)
	NoteStop(ctx context.Context, sub *catalog.Subscription, part uint32, ts uint64, reason string) error
}

// Rules returns sub's, with a list that answers from ts on. That is stored first if the list must go further back, as
// for a consumer that was restored from a backup, or if sub still has a lineage.
func (s *Service) Rules(ctx context.Context, sub *catalog.Subscription, ts uint64) (*view.Rules, error) {
	for {
		rules, err := sub.Rules().View()
		if err != nil {
			return nil, err
		}
		if !rules.Narrows() || rules.Answers(ts) && sub.SinkKind().EventsOnly && !sub.Snapshot { // Those readers have no copy to refill.
			return rules, nil
		} else if rules.Answers(ts) {
			return rules.RewoundFrom(sub.RewoundFrom()), nil
		}
		if err := s.config.Lists.RequireFormat(ctx); err != nil {
			return nil, err
		}
		if current, err := s.config.Lists.Refresh(ctx, sub.Name); err != nil {
			return nil, err
		} else if current.Epoch == sub.Epoch {
			sub = current
		}
		if rules, err = s.Extended(ctx, sub, ts); err != nil {
			return nil, err
		}
		list, err := rules.Encode()
		if err != nil {
			err = status.Errorf(codes.FailedPrecondition, "subscription %q: %v", sub.Name, err)
			s.noteStop(ctx, sub, 0, 0, status.Convert(err).Message())
			return nil, err
		}
		if sub, err = s.config.Lists.KeepList(ctx, sub, list); err != nil {
			return nil, err
		}
	}
}

// Extended is Rules for a command, and stores nothing.
func (s *Service) Extended(ctx context.Context, sub *catalog.Subscription, ts uint64) (*view.Rules, error) {
	rules, err := sub.Rules().View()
	if err != nil || rules.Answers(ts) {
		return rules, err
	}
	var trail view.Trail
	if rules.Answers(math.MaxUint64) {
		trail, err = s.Trail(ctx, filter.EveryTable, ts, rules.SettledTS(), rules)
	} else {
		trail, err = s.trailOfLineage(ctx, sub, rules, ts)
	}
	if err != nil {
		return nil, err
	}
	if rules, err = rules.Extend(trail); err != nil {
		return nil, status.Errorf(codes.OutOfRange, "subscription %q: %v", sub.Name, err)
	}
	return rules, nil
}

// trailOfLineage ends where sub's lineage has last followed the DDLs. Streams check the later ones.
func (s *Service) trailOfLineage(ctx context.Context, sub *catalog.Subscription, rules *view.Rules, ts uint64) (view.Trail, error) {
	acked := s.config.Catalog.Progress(sub)
	from, to := min(ts, acked.Slowest().TS), sub.CheckedTS(rules, acked)
	if sub.Stopped(acked) != "" { // It must stop again.
		to = min(to, max(rules.RulesTS(), acked.Slowest().TS))
	} else { // A seek that is not acknowledged has left no sign of how far the streams had come, but for the tracing.
		to = max(to, min(rules.TracedTS(), acked.Slowest().TS))
	}
	if to != 0 && to < from {
		if trail, err := s.Trail(ctx, filter.EveryTable, to, to); status.Code(err) != codes.OutOfRange {
			return trail, err
		}
	}
	return s.Trail(ctx, filter.EveryTable, from, max(from, to))
}

// CheckUpTo checks the DDLs before a stream's position that no stream of these rules is known to have passed.
func (s *Service) CheckUpTo(ctx context.Context, sub *catalog.Subscription, rules *view.Rules, reader *pullerv1.Reader, ts uint64) error {
	if !rules.Narrows() { // A seek has checked what it skips, and a stream the rest.
		return nil
	}
	return s.checkUpTo(ctx, sub, rules, filter.EveryTable, reader, ts)
}

// CheckSkipped implements catalog.Definitions.
func (s *Service) CheckSkipped(ctx context.Context, sub *catalog.Subscription, part uint32, ts uint64) error {
	rules, err := sub.Rules().View()
	if err != nil || rules.Narrows() { // CheckUpTo follows.
		return err
	}
	return s.checkUpTo(ctx, sub, rules, sub.Tables, &pullerv1.Reader{Part: part, Session: sub.Parts[part].Session}, ts)
}

func (s *Service) checkUpTo(ctx context.Context, sub *catalog.Subscription, rules *view.Rules, followed []string, reader *pullerv1.Reader, ts uint64) error {
	acked, part := s.config.Catalog.Progress(sub), int(reader.Part)
	if part >= len(acked) {
		return nil
	}
	from := sub.CheckedTS(rules, acked[part:part+1])
	if from >= ts {
		return nil
	}
	trail, err := s.Trail(ctx, followed, from, ts, rules)
	if status.Code(err) == codes.OutOfRange {
		trail, err = s.Trail(ctx, followed, ts, ts, rules)
	}
	if err != nil {
		return err
	}
	if err := rules.CheckTrail(trail, from); err != nil {
		s.NoteStop(ctx, sub, reader, ts, err.Error())
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	return nil
}

// NoteStop has statuses say why the rules let a stream go no further than ts.
func (s *Service) NoteStop(ctx context.Context, sub *catalog.Subscription, reader *pullerv1.Reader, ts uint64, reason string) {
	if reader.Session != 0 { // A peek disturbs nobody.
		s.noteStop(ctx, sub, reader.Part, ts, reason)
	}
}

func (s *Service) noteStop(ctx context.Context, sub *catalog.Subscription, part uint32, ts uint64, reason string) {
	ctx, cancel := context.WithTimeout(ctx, noteStopTimeout)
	defer cancel()
	if err := s.config.Lists.NoteStop(ctx, sub, part, ts, reason); err != nil {
		s.config.Logger.Warn("cannot record why a stream has stopped", "subscription", sub.Name, "reason", reason, "error", err)
	}
}
