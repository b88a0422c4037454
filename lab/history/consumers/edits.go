package consumers

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/lab/history/chance"
	"github.com/fairfeed/fairfeed/lab/history/record"
)

const (
	bandCount = 8
	mostParts = 5
)

// bands divide all keys. The first is always followed, so that a subscription is never left with none.
type bands []band

type band struct {
	keys []*fairfeedv1.KeyRange
	on   bool
}

func (f *Fleet) drawBands(random *rand.Rand) (b bands) {
	keys := f.Keys
	cuts := slices.Sorted(slices.Values(random.Perm(len(keys))[:bandCount-1]))
	var start []byte
	for i := range bandCount {
		var end []byte
		if i < len(cuts) {
			end = []byte(keys[cuts[i]])
		}
		b, start = append(b, band{f.besideTiDB(&fairfeedv1.KeyRange{Start: start, End: end}), random.IntN(2) == 0}), end
	}
	random.Shuffle(len(b), func(i, j int) { b[i], b[j] = b[j], b[i] })
	b[0].on = true
	return b
}

func (b bands) followed() (ranges []*fairfeedv1.KeyRange) {
	for _, band := range b {
		if band.on {
			ranges = append(ranges, band.keys...)
		}
	}
	return ranges
}

// keys returns what the subscription is to follow now.
func (s *subscription) keys() record.Ranges {
	if s.bands != nil {
		return rangesOf(s.bands.followed())
	}
	return s.current().Keys
}

// edit changes the subscription a few times, often before its consumers have taken in the last change.
func (s *subscription) edit(ctx, faults context.Context) error {
	for range 1 + s.random.IntN(3) {
		n := s.random.IntN(12)
		if s.current().Retried {
			return nil // its seek may yet undo a change
		}
		if err := s.amend(ctx, func() error {
			switch {
			case n < 7:
				return s.changeKeys(ctx, s.drawChangeOfKeys())
			case n < 10:
				return s.changeParts(ctx, s.drawChangeOfParts(len(s.current().Parts)))
			}
			return s.seek(ctx, s.drawStart(s.random.IntN(4)))
		}); err != nil {
			return err
		}
		chance.Sleep(faults, chance.Between(s.random, 0, 1500*time.Millisecond))
		if s.random.IntN(3) == 0 {
			s.crash(s.pickConsumer())
		}
	}
	return nil
}

// amend makes a change or a seek, and deals with the refusals that the manual allows.
func (s *subscription) amend(ctx context.Context, call func() error) error {
	bands, rules := slices.Clone(s.bands), s.rules
	err := call()
	if s.fleet.outlivedHistory(err) {
		s.bands, s.rules = bands, rules
		err = s.recoverFromRefusal(ctx)
	}
	if findsNoTables(err) {
		return nil
	}
	return err
}

// outlivedHistory reports whether a change may have been refused because the subscription's history is gone.
func (f *Fleet) outlivedHistory(err error) bool {
	return f.HoldsLapse && (status.Code(err) == codes.OutOfRange || status.Code(err) == codes.FailedPrecondition)
}

// recoverFromRefusal seeks a subscription that cannot be changed, since the history at its position is gone.
func (s *subscription) recoverFromRefusal(ctx context.Context) error {
	if err := s.fleet.refused(ctx, s.name, s.current().StartTS); err != nil {
		return err
	}
	return s.seek(ctx, start{snapshot: true})
}

// drawChangeOfKeys adds, removes or rescans one or two bands, and returns the request that says so.
func (s *subscription) drawChangeOfKeys() *fairfeedv1.ChangeSubscriptionRequest {
	if s.byName {
		return s.drawChangeOfTables()
	}
	request := &fairfeedv1.ChangeSubscriptionRequest{Name: s.name}
	for _, i := range s.random.Perm(len(s.bands))[:1+s.random.IntN(2)] {
		b := &s.bands[i]
		switch {
		case !b.on:
			b.on, request.Add, request.ChangesOnly = true, withRange(request.Add, b.keys...), s.random.IntN(6) == 0
		case i == 0 || s.random.IntN(3) == 0:
			request.Rescan = withRange(request.Rescan, b.keys...)
		default:
			b.on, request.Remove = false, withRange(request.Remove, b.keys...)
		}
	}
	return request
}

// drawChangeOfParts asks for any other number of parts. Those of tables cannot share a copy, and so need the scan.
func (s *subscription) drawChangeOfParts(parts int) *fairfeedv1.ChangeSubscriptionRequest {
	parts = (parts+s.random.IntN(mostParts-1))%mostParts + 1
	return &fairfeedv1.ChangeSubscriptionRequest{Name: s.name, Parts: uint32(parts), ChangesOnly: s.random.IntN(4) == 0 && !s.byName}
}

func (s *subscription) changeKeys(ctx context.Context, request *fairfeedv1.ChangeSubscriptionRequest) error {
	s.fleet.Note("change keys", "target", s.name, "request", request)
	edit, _, err := s.change(ctx, request)
	g, last := s.current(), s.current().Edition
	for _, earlier := range g.Edits {
		last = earlier.Edition
	}
	if err == nil && (edit.Edition != last || len(request.AddTables) == 0) { // A rule that is the last one already changes nothing.
		g.Edits = append(g.Edits, edit)
	}
	return err
}

func withRange(keys *fairfeedv1.Keys, ranges ...*fairfeedv1.KeyRange) *fairfeedv1.Keys {
	return &fairfeedv1.Keys{Ranges: append(keys.GetRanges(), ranges...)}
}

func (s *subscription) changeParts(ctx context.Context, request *fairfeedv1.ChangeSubscriptionRequest) error {
	old := s.supersede()
	s.fleet.Note("change parts", "target", s.name, "request", request)
	edit, answer, err := s.change(ctx, request)
	if err != nil {
		return err
	}
	old.Replaced = edit.Ended
	g := &record.Generation{
		Subscription: s.name, Keys: edit.Keys, Snapshot: old.Snapshot, Rolling: old.Rolling, PreviousValues: old.PreviousValues,
		EarliestTS: old.StartTS, LatestTS: old.StartTS, Divides: &edit, KeepsCopies: true,
	}
	noteAnswer(g, answer)
	s.begin(ctx, g)
	return nil
}

func (s *subscription) change(ctx context.Context, request *fairfeedv1.ChangeSubscriptionRequest) (edit record.Edit, answer *fairfeedv1.Subscription, err error) {
	request.Snapshot = !request.ChangesOnly && len(request.AddTables) == 0 && s.fleet.isUpgraded()
	edit = record.Edit{Period: record.Period{Began: record.Now()}, Keys: s.keys(), Tables: s.rules, Rescan: rangesOf(request.Rescan.GetRanges()), ChangesOnly: request.ChangesOnly}
	before, err := s.fleet.Now(ctx)
	if err != nil {
		return edit, nil, err
	}
	edit.RescanTables, edit.CalledTS = request.RescanTables, before
	edit.Retried, err = s.call(ctx, s.random, func(api fairfeedv1.FairfeedClient) (err error) {
		answer, err = api.ChangeSubscription(ctx, request)
		return err
	})
	// A repeat may find the history or the tables gone, although an earlier try took effect.
	if edit.Retried && (s.fleet.outlivedHistory(err) || findsNoTables(err)) {
		if now, _ := s.describe(ctx); now.GetEdition() > before {
			answer, err = now, nil
		}
	}
	if err != nil {
		return edit, nil, fmt.Errorf("change: %w", err)
	}
	edit.Ended, edit.Edition, edit.Parts = record.Now(), answer.Edition, sharesOf(answer.Parts)
	if edit.ChangesOnly {
		edit.ReturnedTS, err = s.fleet.Now(ctx)
	}
	return edit, answer, err
}
