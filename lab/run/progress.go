package run

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/lab/check"
	"github.com/fairfeed/fairfeed/lab/judge"
)

// pollStatuses asks what each subscription that has yet to go live is waiting for.
func (r *consumerRole) pollStatuses(ctx context.Context) {
	waiting := map[string][]*reader{}
	r.mu.Lock()
	for _, c := range r.mu.reading {
		if !c.wentLive {
			waiting[c.trace.ID] = append(waiting[c.trace.ID], c)
		}
	}
	r.mu.Unlock()
	var asking errgroup.Group
	asking.SetLimit(callsAtOnce)
	for name, readers := range waiting {
		asking.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, probeTimeout)
			defer cancel()
			// With no answer, only the stream's heartbeats can explain a wait.
			answer, _ := r.api.DescribeSubscription(ctx, &fairfeedv1.DescribeSubscriptionRequest{Name: name})
			r.mu.Lock()
			defer r.mu.Unlock()
			for _, c := range readers {
				r.noteStatusLocked(c, answer)
			}
			return nil
		})
	}
	_ = asking.Wait()
}

// pollLiveStatuses notes which of the other subscriptions are said to be over capacity, with one call for all.
func (r *consumerRole) pollLiveStatuses(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	listing, _ := r.api.ListSubscriptions(ctx, &fairfeedv1.ListSubscriptionsRequest{}) // heartbeats count even with no answer
	stated := map[string]string{}
	for _, s := range listing.GetSubscriptions() {
		stated[s.GetSpec().GetName()] = s.StateReason
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, c := range r.mu.reading {
		reasons := []string{stated[c.trace.ID], c.consumer.Progress().WaitingFor}
		if c.wentLive && slices.ContainsFunc(reasons, func(reason string) bool { return strings.Contains(reason, judge.OverCapacity) }) {
			c.trace.Statuses = append(c.trace.Statuses, judge.Status{At: r.now(), Reasons: reasons})
		}
	}
}

func (r *consumerRole) noteStatusLocked(c *reader, answer *fairfeedv1.Subscription) {
	scan := answer.GetScan()
	reasons := []string{answer.GetStateReason(), scan.GetPacing().GetReason(), c.consumer.Progress().WaitingFor}
	for _, shard := range answer.GetSlowestShards() {
		reasons = append(reasons, shard.WaitingFor)
	}
	status := judge.Status{At: r.now(), Reasons: slices.Compact(reasons)}
	status.Scanning, status.LeftS, status.ConsumerWaitS = scan != nil, scan.GetSecondsLeftEstimate(), scan.GetSecondsWaitingForConsumer()
	for _, held := range check.Spans(r.workload.Layout, scan.GetPacing().GetHeldBack()) {
		for _, own := range c.trace.Spans {
			if both := held.Intersect(own); !both.Empty() {
				status.HeldBack = append(status.HeldBack, both)
			}
		}
	}
	c.trace.Statuses = append(c.trace.Statuses, status)
	if scan.GetShardsTotal() > 0 {
		c.percentScanned = 100 * scan.ShareDone
	}
}

// showProgress prints the lag of the most lagging subscriptions, and how far the scans are.
func (r *consumerRole) showProgress() {
	const lagsShown, scansShown = 4, 2
	type lag struct {
		name    string
		seconds float32
	}
	var lags []lag
	var scans []string
	var rows int64
	r.mu.Lock()
	for _, c := range r.mu.reading {
		s := c.sample(r.clock.Now())
		rows += s.Rows
		switch err := c.consumer.Progress().Err; {
		case err != nil:
			scans = append(scans, fmt.Sprintf("%s ended (%s)", c.trace.Name(), describe(err)))
		case c.wentLive:
			lags = append(lags, lag{c.trace.Name(), s.Lag})
		case c.trace.Snapshot && s.Watermark == 0:
			scans = append(scans, fmt.Sprintf("%s scanning %.0f%%", c.trace.Name(), c.percentScanned))
		default:
			scans = append(scans, fmt.Sprintf("%s catching up, %.1fs behind", c.trace.Name(), s.Lag))
		}
	}
	r.mu.Unlock()
	line := fmt.Sprintf("%6.1fs  %11d rows  lag:", r.now(), rows)
	if len(lags) > lagsShown {
		slices.SortStableFunc(lags, func(a, b lag) int { return cmp.Compare(b.seconds, a.seconds) })
		lags, line = lags[:1], line+fmt.Sprintf(" worst of %d is", len(lags))
	} else {
		slices.SortFunc(lags, func(a, b lag) int { return cmp.Compare(a.name, b.name) })
	}
	for _, l := range lags {
		line += fmt.Sprintf(" %s %.2fs", l.name, l.seconds)
	}
	if more := len(scans) - scansShown; more > 0 {
		scans = append(scans[:scansShown], fmt.Sprintf("%d more", more))
	}
	r.printf("%s", strings.Join(append([]string{line}, scans...), "  | "))
}
