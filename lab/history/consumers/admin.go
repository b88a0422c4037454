package consumers

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/tikv/client-go/v2/oracle"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/lab/history/chance"
	"github.com/fairfeed/fairfeed/lab/history/extras"
	"github.com/fairfeed/fairfeed/lab/history/record"
)

// start is where a generation is to begin.
type start struct {
	snapshot, rolling bool
	// ago is 0 to leave "now" to the puller.
	ago time.Duration
	// ts, unless 0, is the start, if the store has come that far.
	ts uint64
}

// drawStart returns one of the four kinds of start. A past one may be too old.
func (s *subscription) drawStart(kind int) start {
	from := start{snapshot: kind%2 == 0}
	if kind%4 >= 2 {
		from.ago = chance.Between(s.random, time.Millisecond, s.fleet.Retention*5/4)
	}
	if s.extra == extras.Rolling || s.extra != "" && s.fleet.Extras.Has(extras.Rolling) && s.random.IntN(3) == 0 {
		from.snapshot, from.rolling = true, true
	}
	from.snapshot = from.snapshot || s.extra == extras.Edits || s.extra == extras.Behind
	return from
}

// drawSpec picks keys whose ends fall on rows, between them and beyond them, and which may overlap.
func (s *subscription) drawSpec() (*fairfeedv1.SubscriptionSpec, record.Ranges) {
	keys := s.fleet.Keys
	spec := &fairfeedv1.SubscriptionSpec{Name: s.name, PreviousValues: s.random.IntN(2) == 0, Parts: chance.Pick[uint32](s.random, 0, 1, 1, 2, 3)}
	add := func(count, width int) {
		for range count {
			i := s.random.IntN(len(keys) - width)
			spec.Ranges = append(spec.Ranges, &fairfeedv1.KeyRange{Start: []byte(keys[i]), End: []byte(keys[i+1+s.random.IntN(width)])})
		}
	}
	switch kind := s.index % 5; {
	case s.byName:
		s.rules = s.drawRules()
		if spec.Tables = s.rules; s.fleet.isUpgraded() { // The last release refuses the field.
			spec.Renames = fairfeedv1.SubscriptionSpec_RENAMES_DROP
		}
	case s.extra == extras.RKeys:
		// Only the first two have keys that do not begin with r.
		other := keys[len(keys)/2][:4]
		for _, prefix := range [][]string{{other, "refund/"}, {"a", "r", "z"}, {"refund/"}, {"r0", "review/"}, {"r"}}[kind] {
			spec.Prefixes = append(spec.Prefixes, []byte(prefix))
		}
	case s.extra == extras.Flapping:
		spec.Ranges, spec.Parts = []*fairfeedv1.KeyRange{{}}, 1
	case s.extra == extras.Edits:
		s.bands = s.fleet.drawBands(s.random)
		spec.Ranges = s.bands.followed()
	case kind == 1:
		add(2, len(keys)/2)
	case kind == 3:
		add(40, len(keys)/60)
		for range 5 {
			key := chance.Pick(s.random, keys...)
			spec.Prefixes = append(spec.Prefixes, []byte(key[:min(len(key), 5)]))
		}
	default:
		spec.Ranges = []*fairfeedv1.KeyRange{{}}
	}
	if s.random.IntN(2) == 0 || s.extra == extras.Rolling || s.extra == extras.Skips {
		spec.ScanRowsPerSecond = s.fleet.drawRate(s.random)
	}
	spec.Ranges = s.fleet.besideTiDB(spec.Ranges...)
	ranges := rangesOf(spec.Ranges)
	for _, prefix := range spec.Prefixes {
		ranges = append(ranges, record.Range{Start: prefix, End: []byte(string(prefix) + "\xff")}) // keys are UTF-8, so none holds 0xff
	}
	return spec, ranges
}

// drawRate returns a scan rate that is low enough for faults to strike in mid-scan.
func (f *Fleet) drawRate(random *rand.Rand) uint64 {
	return uint64(len(f.Keys) / (1 + random.IntN(6)))
}

// changeRates imposes and lifts a scan rate until faults ends, and leaves none.
func (s *subscription) changeRates(ctx, faults context.Context) {
	random := chance.New(s.fleet.Seed, s.name+" rates")
	for faults.Err() == nil {
		for _, rate := range []uint64{s.fleet.drawRate(random), 0} {
			chance.Sleep(faults, chance.Between(random, 0, 3*time.Second))
			request := &fairfeedv1.UpdateSubscriptionRequest{Name: s.name, ScanRowsPerSecond: &rate}
			if err := s.fleet.act(func() error { return s.update(ctx, random, request) }); err != nil {
				if ctx.Err() == nil {
					s.fleet.mishap(s.name, fmt.Errorf("change the scan rate: %w", err))
				}
				return
			}
		}
	}
}

func (s *subscription) create(ctx, faults context.Context) error {
	spec, keys := s.drawSpec()
	g := &record.Generation{Subscription: s.name, Keys: keys, PreviousValues: spec.PreviousValues}
	g.OwnsCopy = (spec.Parts > 1 || s.extra == extras.Edits) && chance.New(s.fleet.Seed, s.name+" copy").IntN(2) == 1
	s.copyUnsaid = !g.OwnsCopy
	if s.owesCopy = g.OwnsCopy; s.owesCopy && s.fleet.isUpgraded() {
		spec.Copy, s.owesCopy = fairfeedv1.SubscriptionSpec_OWN, false
	}
	from := s.drawStart(s.index + int(s.fleet.Seed%4))
	if from.rolling {
		from.ago = 0 // only a seek can start a rolling snapshot in the past
	}
	err := s.establish(ctx, g, from, func(api fairfeedv1.FairfeedClient, ts uint64) (*fairfeedv1.Subscription, error) {
		spec.StartTs = ts
		switch {
		case g.Rolling:
			spec.Start = fairfeedv1.SubscriptionSpec_ROLLING
		case g.Snapshot:
			spec.Start = fairfeedv1.SubscriptionSpec_SNAPSHOT
		case ts == 0:
			spec.Start = fairfeedv1.SubscriptionSpec_NOW
		default:
			spec.Start = fairfeedv1.SubscriptionSpec_TIMESTAMP
		}
		created, err := s.fleet.sendCreate(ctx, api, spec)
		if asksForClaim(err) && s.lastSaved != nil { // Its last subscription went with etcd.
			created, err = api.CreateSubscription(ctx, &fairfeedv1.CreateSubscriptionRequest{Spec: spec, Claim: true})
		}
		return created, err
	})
	if err != nil {
		return fmt.Errorf("create: %w", err)
	}
	g.Retried = false // repeating a create changes nothing
	s.begin(ctx, g)
	if s.fleet.ChangeRates && spec.ScanRowsPerSecond == 0 && s.extra != extras.Imports && s.extra != extras.Takeovers { // those are deleted at times
		s.fleet.running.Go(func() { s.changeRates(ctx, faults) })
	}
	return nil
}

func (s *subscription) seek(ctx context.Context, from start) error {
	s.fleet.Note("seek", "target", s.name, "snapshot", from.snapshot, "rolling", from.rolling, "ago", from.ago)
	old := s.supersede()
	g := &record.Generation{Subscription: s.name, Keys: s.keys(), PreviousValues: old.PreviousValues}
	g.KeepsCopies = from.snapshot && s.fleet.Extras.Has(extras.Edits) || s.extra == extras.Behind
	err := s.sendSeek(ctx, g, from)
	if hasPast := len(s.generations) > 1 || len(old.Edits) > 0; err != nil && record.AsksForCopy(err.Error()) && s.copyUnsaid && len(old.Parts) > 1 && hasPast {
		if err = s.sayCopy(ctx); err == nil {
			err = s.sendSeek(ctx, g, from)
		}
	}
	if err != nil {
		return err
	}
	old.Replaced = record.Now()
	s.begin(ctx, g)
	return nil
}

func (s *subscription) sendSeek(ctx context.Context, g *record.Generation, from start) error {
	err := s.establish(ctx, g, from, func(api fairfeedv1.FairfeedClient, ts uint64) (*fairfeedv1.Subscription, error) {
		return api.SeekSubscription(ctx, &fairfeedv1.SeekSubscriptionRequest{Name: s.name, Ts: ts, Snapshot: g.Snapshot && !g.Rolling, Rolling: g.Rolling})
	})
	if err != nil {
		return fmt.Errorf("seek: %w", err)
	}
	return nil
}

// establish creates or seeks, and fills in g. If the history is gone, it starts from now instead.
func (s *subscription) establish(ctx context.Context, g *record.Generation, from start, send func(fairfeedv1.FairfeedClient, uint64) (*fairfeedv1.Subscription, error)) (err error) {
	if g.EarliestTS, err = s.fleet.Now(ctx); err != nil {
		return err
	}
	g.Snapshot, g.Rolling, g.CalledTS = from.snapshot, from.rolling, cmp.Or(g.CalledTS, g.EarliestTS)
	ts := min(from.ts, g.EarliestTS)
	if from.ago != 0 {
		ts = max(g.EarliestTS-oracle.ComposeTS(from.ago.Milliseconds(), 0), s.fleet.FirstTS)
	}
	var answer *fairfeedv1.Subscription
	retried, err := s.call(ctx, s.random, func(api fairfeedv1.FairfeedClient) (err error) {
		answer, err = send(api, ts)
		return err
	})
	g.Retried = g.Retried || retried
	if status.Code(err) == codes.OutOfRange && (ts != 0 || s.fleet.HoldsLapse) {
		if err := s.fleet.refused(ctx, s.name, ts); err != nil {
			return err
		}
		return s.establish(ctx, g, start{snapshot: from.snapshot, rolling: from.rolling}, send)
	}
	if err != nil {
		return err
	}
	noteAnswer(g, answer)
	if ts != 0 {
		g.EarliestTS, g.LatestTS = ts, ts
		return nil
	}
	g.LatestTS, err = s.fleet.Now(ctx)
	return err
}

func noteAnswer(g *record.Generation, answer *fairfeedv1.Subscription) {
	g.Number, g.StartTS, g.Edition, g.Parts = answer.Generation, answer.StartTs, answer.Edition, sharesOf(answer.Parts)
}

func sharesOf(parts []*fairfeedv1.Part) (shares []record.Share) {
	for i, part := range parts {
		shares = append(shares, record.Share{Whole: rangesOf(part.Ranges), Hashed: rangesOf(part.HashedRanges), Part: uint32(i), Parts: uint32(len(parts))})
	}
	return shares
}

// sayCopy says that the copy has no other subscription's rows.
func (s *subscription) sayCopy(ctx context.Context) error {
	s.fleet.count("operator was asked whose rows a copy has", !s.owesCopy)
	s.owesCopy, s.current().OwnsCopy = false, true
	return s.update(ctx, s.random, &fairfeedv1.UpdateSubscriptionRequest{Name: s.name, Copy: fairfeedv1.SubscriptionSpec_OWN})
}

func (s *subscription) setPaused(ctx context.Context, paused bool) error {
	return s.update(ctx, s.random, &fairfeedv1.UpdateSubscriptionRequest{Name: s.name, Paused: &paused})
}

func (s *subscription) update(ctx context.Context, random *rand.Rand, request *fairfeedv1.UpdateSubscriptionRequest) error {
	_, err := s.call(ctx, random, func(api fairfeedv1.FairfeedClient) error {
		_, err := api.UpdateSubscription(ctx, request)
		return err
	})
	return err
}

func (s *subscription) describe(ctx context.Context) (answer *fairfeedv1.Subscription, _ error) {
	if _, err := s.call(ctx, s.random, func(api fairfeedv1.FairfeedClient) (err error) {
		answer, err = api.DescribeSubscription(ctx, &fairfeedv1.DescribeSubscriptionRequest{Name: s.name})
		if strings.Contains(answer.GetEtcdError(), "from the puller's cache") {
			return status.Error(codes.Unavailable, answer.EtcdError)
		}
		return err
	}); err != nil {
		return nil, fmt.Errorf("describe: %w", err)
	}
	return answer, nil
}

// noteLastNumber finds out whether a last seek that had to be retried took effect again.
func (s *subscription) noteLastNumber(ctx context.Context) {
	if len(s.generations) == 0 || !s.current().Retried {
		return
	}
	answer, _ := s.describe(ctx)
	s.current().LastNumber = answer.GetGeneration()
}

// call tries puller after puller while they are unavailable, or while the processes that have room for a sink are away.
// It sets no deadline, so that a paused puller does not act on a request long given up.
func (s *subscription) call(ctx context.Context, random *rand.Rand, send func(fairfeedv1.FairfeedClient) error) (retried bool, _ error) {
	for turn := random.IntN(len(s.fleet.admin)); ; turn++ {
		err := send(s.fleet.admin[turn%len(s.fleet.admin)])
		code, allAway := status.Code(err), strings.HasPrefix(status.Convert(err).Message(), "no process runs sinks")
		unanswered, lacksRoom := code == codes.Unavailable, s.hasSink && (code == codes.ResourceExhausted || allAway)
		if !unanswered && !lacksRoom || !chance.Sleep(ctx, 100*time.Millisecond) {
			return retried, err
		}
		retried = retried || unanswered
	}
}
