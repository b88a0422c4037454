package tables

import (
	"context"
	"math"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
	"github.com/fairfeed/fairfeed/internal/tidb/view"
)

const (
	// noteStopTimeout is how long a consumer's error waits for etcd.
	noteStopTimeout   = 2 * time.Second
	migrationInterval = 5 * time.Second
)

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
		if err != nil || rules.Answers(ts) {
			return rules, err
		}
		// The last release must have stopped adding to a lineage, and the cache may lack what it has added.
		if err := s.config.Lists.RequireFormat(ctx); err != nil {
			return nil, err
		}
		if current, err := s.config.Lists.Refresh(ctx, sub.Name); err != nil {
			return nil, err
		} else if current.Epoch == sub.Epoch {
			sub = current
		}
		list, err := s.extend(ctx, sub, ts)
		if err == nil && list != nil {
			sub, err = s.config.Lists.KeepList(ctx, sub, list)
		}
		if err != nil {
			return nil, err
		}
	}
}

// extend returns nil if sub's list answers from ts on.
func (s *Service) extend(ctx context.Context, sub *catalog.Subscription, ts uint64) ([]byte, error) {
	rules, err := sub.Rules().View()
	if err != nil || rules.Answers(ts) {
		return nil, err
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
	list, err := rules.Extend(trail)
	if err != nil {
		return nil, status.Errorf(codes.FailedPrecondition, "subscription %q: %v", sub.Name, err)
	}
	return list, nil
}

// trailOfLineage ends where sub's lineage has last followed the DDLs. Streams check the later ones.
func (s *Service) trailOfLineage(ctx context.Context, sub *catalog.Subscription, rules *view.Rules, ts uint64) (view.Trail, error) {
	acked := s.config.Catalog.Progress(sub)
	from, to := min(ts, acked.Slowest().TS), sub.CheckedTS(rules, acked)
	if sub.Stopped(acked) != "" { // It must stop again.
		to = min(to, max(rules.RulesTS(), acked.Slowest().TS))
	}
	if to != 0 && to < from {
		if trail, err := s.Trail(ctx, filter.EveryTable, to, to); status.Code(err) != codes.OutOfRange {
			return trail, err
		}
	}
	return s.Trail(ctx, filter.EveryTable, from, max(from, to))
}

// MigrateLineages gives lists to the subscriptions that the last release stored, read or not, while their history is held.
func (s *Service) MigrateLineages(ctx context.Context) {
	for wait.Sleep(ctx, migrationInterval) {
		for _, sub := range s.config.Catalog.All() {
			if rules := sub.Rules(); (len(rules.Lineage) > 0 || len(rules.List) == 0) && rules.Narrow() && sub.Failure == "" {
				_, _ = s.Rules(ctx, sub, math.MaxUint64) // Its streams meet any error again, and report it.
			}
		}
	}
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
	if reader.Session == 0 { // A peek disturbs nobody.
		return
	}
	ctx, cancel := context.WithTimeout(ctx, noteStopTimeout)
	defer cancel()
	if err := s.config.Lists.NoteStop(ctx, sub, reader.Part, ts, reason); err != nil {
		s.config.Logger.Warn("cannot record why a stream has stopped", "subscription", sub.Name, "reason", reason, "error", err)
	}
}
