package admin

import (
	"fmt"
	"slices"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/front/monitor"
)

// maxListedLacks bounds a status, since a million tables may be waiting.
const maxListedLacks = 100

// addLacks makes a subscription incomplete if there are any. It looks only at those that the status lists.
//
// Its state stays what it was: programs wait for RUNNING, and alerts on lag go by that state.
func addLacks[T any](out *fairfeedv1.Subscription, all []T, describe func(T) *fairfeedv1.Lack) {
	out.LackCount += uint32(len(all))
	for _, lack := range all[:min(len(all), maxListedLacks-len(out.Lacks))] {
		out.Lacks = append(out.Lacks, describe(lack))
	}
}

// lackSummary is for state_reason, which is all that a listing shows.
func lackSummary(out *fairfeedv1.Subscription) string {
	switch out.LackCount {
	case 0:
		return ""
	case 1:
		return "incomplete: " + monitor.LackText(out.Lacks[0])
	}
	return fmt.Sprintf("incomplete: %s (and %d more)", monitor.LackText(out.Lacks[0]), out.LackCount-1)
}

// sendOutcome fails a comparison of an incomplete subscription, which has seen only the tables and columns that are sent.
func (s *Service) sendOutcome(stream fairfeedv1.Fairfeed_VerifySubscriptionServer, sub *catalog.Subscription, outcome *fairfeedv1.Verification) error {
	ctx := stream.Context()
	if len(sub.Tables) > 0 && outcome.Watermark != 0 { // Another process may have compared, and this one not have heard of the last tables.
		if _, err := s.cfg.Tables.Definitions(ctx, nil, outcome.Watermark); err != nil {
			return err
		}
	}
	// A sink's status trails its copy, so it may still tell of rows that have just been mended.
	const sinkDelay, poll = 5 * time.Second, 250 * time.Millisecond
	isFromSink := func(lack *fairfeedv1.Lack) bool { return lack.Table == "" }
	for began := time.Now(); ; {
		now := s.describeWithoutKeys(ctx, sub, 0)
		if !outcome.Equal || !slices.ContainsFunc(now.Lacks, isFromSink) || time.Since(began) > sinkDelay || !wait.Sleep(ctx, poll) {
			outcome.Lacks, outcome.LackCount, outcome.Equal = now.Lacks, now.LackCount, outcome.Equal && now.LackCount == 0
			return stream.Send(outcome)
		}
	}
}
