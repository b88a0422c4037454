package run

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/lab/check"
	"github.com/fairfeed/fairfeed/lab/judge"
	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// changesOf returns the timeline's changes that name a subscription.
func (m *machine) changesOf(member scenario.Member, standing bool) (changes []scenario.Event) {
	for i := range m.events {
		if e := &m.events[i]; e.Do == scenario.ChangeSubscription && e.Subs.Matches(member, standing) {
			changes = append(changes, *e)
		}
	}
	return changes
}

// spansKept returns the rows of some keys that no change removes, and no DDL brings or takes.
func (m *machine) spansKept(keys check.Keys, changes []scenario.Event) (kept []workload.Span) {
	ranges := []scenario.Range{{0, float64(m.scenario.Store.Shards)}}
	for _, e := range changes {
		ranges = scenario.Without(ranges, e.Remove...)
	}
	for _, span := range check.Spans(m.workload.Layout, keys.Cover()) {
		for _, r := range ranges {
			rest := span.Intersect(m.workload.Span(r))
			for p := range m.switchedIn(rest) {
				kept, rest.Lo = append(kept, workload.Span{Lo: rest.Lo, Hi: min(p.Lo, rest.Hi)}), p.Hi
			}
			kept = append(kept, rest)
		}
	}
	return slices.DeleteFunc(kept, workload.Span.Empty)
}

// termsOf returns the rows of some keys that a DDL brings or takes.
func (m *machine) termsOf(keys check.Keys) (terms []judge.Term) {
	for _, span := range check.Spans(m.workload.Layout, keys.Cover()) {
		for p := range m.switchedIn(span) {
			term := judge.Term{Span: span.Intersect(p.Span), From: -math.MaxFloat32, Until: math.MaxFloat32}
			if p.CreatedBy != nil {
				term.From = p.CreatedBy.Seconds()
			}
			if p.DroppedBy != nil {
				term.Until = p.DroppedBy.Seconds()
			}
			terms = append(terms, term)
		}
	}
	return terms
}

// planChange adds the readers of any new parts, and returns the step that makes the change.
func (r *consumerRole) planChange(e scenario.Event, s *subscription) action {
	if len(s.readers) == 0 {
		return always(func() {})
	}
	before := s.planReaders
	parts := cmp.Or(e.Parts, len(before))
	s.planReaders = slices.Clone(before[:min(parts, len(before))])
	for part := len(before); part < parts; part++ {
		c := &reader{trace: judge.Trace{Member: s.Member, Serial: before[0].trace.Serial, Part: part}, number: before[0].number + part}
		c.trace.Parts = parts
		r.planSidecar(c)
		s.readers, s.planReaders = append(s.readers, c), append(s.planReaders, c)
	}
	after := s.planReaders
	return func(ctx context.Context) error {
		if !s.accepted || s.deleteTS != 0 {
			return nil
		}
		err := s.editions.Change(func(last check.Edition) (check.Edition, error) { return r.askChange(ctx, e, s, last, parts) })
		if err == nil && e.Parts > 0 {
			r.divide(s, before, after)
		}
		if ctx.Err() == nil && errors.Is(err, errWrongAnswer) {
			s.wrongAnswers = append(s.wrongAnswers, fmt.Sprintf("the change at %g s: %v", e.At, err))
			return nil
		}
		return err
	}
}

var errWrongAnswer = errors.New("the answer is not what was asked for")

func (r *consumerRole) askChange(ctx context.Context, e scenario.Event, s *subscription, last check.Edition, parts int) (check.Edition, error) {
	keys := func(ranges []scenario.Range) *fairfeedv1.Keys {
		return &fairfeedv1.Keys{Ranges: r.keyRanges(scenario.Change{Add: ranges}.Apply(nil))}
	}
	request := &fairfeedv1.ChangeSubscriptionRequest{Name: s.ID, Add: keys(e.Add), Remove: keys(e.Remove), Rescan: keys(e.Rescan), Parts: uint32(e.Parts), Snapshot: true}
	var answer *fairfeedv1.Subscription
	asked := false
	err := call(ctx, func(ctx context.Context) (err error) {
		if asked { // the last attempt may have taken effect
			answer, err = r.api.DescribeSubscription(ctx, &fairfeedv1.DescribeSubscriptionRequest{Name: s.ID})
			if err != nil || answer.Edition > last.TS {
				return err
			}
		}
		asked = true
		answer, err = r.api.ChangeSubscription(ctx, request)
		return err
	})
	if err != nil {
		return last, err
	}
	s.Ranges = e.Apply(s.Ranges)
	next := check.Edition{TS: answer.Edition, Parts: check.PartsOf(answer), Rescan: request.Rescan.Ranges, Divided: e.Parts > 0}
	if next.TS <= last.TS || len(next.Parts) != parts || !check.Divides(next.Parts, r.keyRanges(s.Ranges)) {
		return last, errWrongAnswer
	}
	return next, nil
}

// divide does what a deployment does after a change of parts: it stops every consumer, and starts those of the new parts.
func (r *consumerRole) divide(s *subscription, before, after []*reader) {
	now := r.clock.Now()
	for _, c := range before {
		if c.consumer == nil {
			continue
		}
		c.consumer.Kill()
		c.consumer.ForgetDisplacement()
		if !slices.Contains(after, c) {
			c.deleted, c.endTS = true, now
			r.stopSampling(c)
		}
	}
	for _, c := range after {
		if c.consumer == nil {
			c.addedTS = now
			config := s.checking
			config.Keys = check.Keys{Part: uint32(c.trace.Part)}
			r.open(c, config, nil)
		} else if !c.down {
			c.consumer.Start(r.lifetime)
		}
	}
}
