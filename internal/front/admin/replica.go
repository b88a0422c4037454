package admin

import (
	"context"
	"fmt"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/control/catalog/command"
	"github.com/fairfeed/fairfeed/internal/model/sinkkind"
)

// A replica reads one stream, and shares the rows among its parts itself, since only it knows which must stay together.
// So a number of parts that is asked for goes into its URI.

func (s *Service) handPartsToReplica(ctx context.Context, spec *fairfeedv1.SubscriptionSpec) {
	sinks := s.cfg.Sinks
	if spec.GetSink() == "" || sinks.OwnParts(spec.Sink) == 0 {
		return
	}
	if spec.Parts > 1 {
		spec.Sink, spec.Parts = sinks.WithOwnParts(spec.Sink, int(spec.Parts)), 1
	}
	// A program that repeats its create survives a change of parts. The create itself meets any error again.
	if sub, err := s.cfg.Catalog.Refresh(ctx, spec.Name); err == nil {
		if uri, version := sub.Sink(); version > 0 && sinks.WithOwnParts(uri, 1) == sinks.WithOwnParts(spec.Sink, 1) {
			spec.Sink = uri
		}
	}
}

// changeReplicasParts returns nil unless that is what req asks for.
func (s *Service) changeReplicasParts(ctx context.Context, req *fairfeedv1.ChangeSubscriptionRequest) (*fairfeedv1.Subscription, error) {
	change, err := command.ParseChange(req)
	if onlyParts := err == nil && change.Parts > 0 && len(change.Add)+len(change.Remove)+len(change.Rescan)+len(req.RescanTables) == 0; !onlyParts {
		return nil, nil
	}
	sub, err := s.cfg.Catalog.Refresh(ctx, req.Name)
	if err != nil {
		return nil, s.refuse(err)
	}
	uri, _ := sub.Sink()
	if uri == "" || len(sub.Parts) > 1 || s.cfg.Sinks.OwnParts(uri) == 0 {
		return nil, nil
	}
	uri = s.cfg.Sinks.WithOwnParts(uri, int(req.Parts))
	if err = s.cfg.Sinks.Validate(uri); err == nil {
		sub, err = s.cfg.Catalog.SinkState.SetSink(ctx, sub, uri)
	}
	if err != nil {
		return nil, s.refuse(err)
	}
	return s.describe(ctx, sub, defaultSlowest), nil
}

// awaitReached comes before a seek to ts with no snapshot. A replica shows rows before they are durable and acknowledged, and
// a seek to what it shows must not count as skipping them. Its word is not enough, since a crash could still take them back.
func (s *Service) awaitReached(ctx context.Context, sub *catalog.Subscription, ts uint64) {
	const patience, poll = 10 * time.Second, 100 * time.Millisecond
	skips := func() bool { return s.cfg.Catalog.Progress(sub).Slowest().TS < ts }
	if uri, _ := sub.Sink(); uri == "" || s.cfg.Sinks.OwnParts(uri) == 0 || !skips() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if found, err := s.cfg.Sinks.Check(ctx, sub.Options(), sub.ID); err != nil || found.ResumeTs < ts {
		return // A seek must work while the replica is down.
	}
	for skips() {
		if !wait.Sleep(ctx, poll) {
			return
		}
	}
}

func (s *Service) warnOfSplits(out *fairfeedv1.Subscription) {
	if parts := s.cfg.Sinks.OwnParts(out.Spec.Sink); parts > 1 && sinkkind.Of(out.Spec.Sink).Mirrors {
		if out.StateReason != "" {
			out.StateReason += "; "
		}
		out.StateReason += fmt.Sprintf("the replica has %d parts, so transactions may be split", parts)
	}
}
