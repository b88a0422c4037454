package consumers

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/lab/history/chance"
	"github.com/fairfeed/fairfeed/lab/history/extras"
	"github.com/fairfeed/fairfeed/lab/history/record"
	"github.com/fairfeed/fairfeed/lab/history/rig"
)

// The cases of the etcd extra.
const (
	wentBack      = "subscription went back to an earlier state"
	wentOn        = "subscription went on with no refill"
	wasHeld       = "subscription was held"
	createdAfresh = "subscription could not be recovered"
)

// saved is a subscription at a time when its operator was idle.
type saved struct {
	export *fairfeedv1.Export
	taken  record.Export
	bands  bands
	rules  []string
	// epoch indexes a sink's.
	epoch int
}

// BackUp exports each subscription, and calls backUpEtcd before any is changed again.
func (f *Fleet) BackUp(ctx context.Context, backUpEtcd func()) {
	f.operators.Lock()
	defer f.operators.Unlock()
	f.forEach(func(s *subscription, sink *sink) (err error) {
		s.backedUp, err = s.save(ctx, sink)
		return err
	})
	backUpEtcd()
	f.backupEnded = record.Now()
}

// Survive exports each subscription once more, calls loseEtcd, and then recovers each by the manual.
func (f *Fleet) Survive(ctx, faults context.Context, loseEtcd func() (rig.Loss, error)) (err error) {
	f.operators.Lock()
	defer f.operators.Unlock()
	defer func() {
		if err != nil { // Their consumers have been abandoned, so no operator can go on.
			f.forEach(func(*subscription, *sink) error { return err })
		}
	}()
	f.forEach(func(s *subscription, sink *sink) (err error) {
		if s.lastSaved, err = s.save(ctx, sink); sink == nil {
			s.abandonConsumers(ctx)
		}
		return err
	})
	lostTS, err := f.Now(ctx)
	if err != nil {
		return err
	}
	loss, err := loseEtcd()
	if err != nil {
		return err
	}
	if loss == rig.Forgotten {
		if err := f.restartClient(); err != nil {
			return err
		}
	}
	f.forEach(func(s *subscription, sink *sink) error {
		if s.lastSaved == nil {
			return nil // Its export has failed, and with it the run.
		}
		if sink != nil {
			return sink.survive(ctx, loss, lostTS)
		}
		return s.survive(ctx, faults, loss, lostTS)
	})
	f.backupEnded = 0
	return nil
}

var errRestarted = errors.New("its program is restarted")

// restartClient ends the consumers that use the Go client, and gives later ones another.
func (f *Fleet) restartClient() error {
	for _, s := range f.subscriptions {
		for _, c := range s.consumers {
			if c.via != record.GRPC {
				c.stop(errRestarted)
			}
		}
	}
	return f.startClient()
}

// mayMove is false while a restore could take a sink back to a destination whose record has ended.
func (f *Fleet) mayMove() bool { return !f.HoldsLapse && f.backupEnded == 0 }

// forEach visits all that exist at once, with the sink of each that has one.
func (f *Fleet) forEach(visit func(*subscription, *sink) error) {
	var visiting sync.WaitGroup
	defer visiting.Wait()
	start := func(s *subscription, sink *sink) {
		visiting.Go(func() {
			if err := visit(s, sink); err != nil {
				s.unrecovered = fmt.Errorf("around the loss of etcd: %w", err)
			}
		})
	}
	for _, s := range f.subscriptions {
		if len(s.generations) > 0 {
			start(s, nil)
		}
	}
	for _, s := range f.sinks {
		if !s.isGone() {
			start(s.subscription, s)
		}
	}
}

func (s *subscription) save(ctx context.Context, sink *sink) (_ *saved, err error) {
	state := &saved{bands: slices.Clone(s.bands), rules: s.rules, taken: record.Export{Generation: len(s.generations) - 1, Edits: len(s.current().Edits)}}
	if sink != nil {
		state.epoch = len(sink.recorded.Epochs) - 1
	}
	state.taken.Began = record.Now()
	if state.export, err = s.export(ctx); err != nil {
		return nil, err
	}
	state.taken.Ended = record.Now()
	return state, nil
}

// abandonConsumers leaves them to read until they are cut off. A peek has no session to lose, and so is stopped.
func (s *subscription) abandonConsumers(ctx context.Context) {
	old := s.supersede()
	old.Deleted, old.LostEtcd = true, true
	for _, c := range s.consumers {
		for c.habit == peeker && !c.exited.Load() && chance.Sleep(ctx, 50*time.Millisecond) {
			if crash := c.crash.Load(); crash != nil {
				(*crash)()
			}
		}
	}
}

// recover imports either export, or none if etcd still has the subscription, and does what its status then asks for.
// It tells found of the state that the subscription has, as often as that may have got a new epoch. It returns the last, or nil.
func (s *subscription) recover(ctx context.Context, loss rig.Loss, lostTS uint64, found func(*saved) error) (state *saved, _ error) {
	var inHand *saved
	switch loss {
	case rig.Spared:
		state = s.lastSaved
	case rig.Restored:
		state, inHand = s.backedUp, chance.Pick(s.random, nil, s.backedUp, s.lastSaved)
	default:
		inHand = chance.Pick(s.random, s.backedUp, s.lastSaved)
	}
	if state != nil {
		if err := found(state); err != nil {
			return nil, err
		}
	}
	if inHand != nil {
		err := s.importClaiming(ctx, inHand.export)
		if status.Code(err) == codes.AlreadyExists { // The backup has an earlier subscription of that name.
			if state, err = nil, s.sendDelete(ctx); err == nil {
				err = s.importClaiming(ctx, inHand.export)
			}
		}
		switch status.Code(err) {
		case codes.OK:
			state = inHand
		case codes.OutOfRange:
			if err := s.fleet.refused(ctx, s.name, oldestPosition(inHand.export)); err != nil {
				return nil, err
			}
		default:
			return nil, fmt.Errorf("import: %w", err)
		}
	}
	if s.fleet.count(createdAfresh, state == nil); state == nil {
		return nil, nil
	}
	s.bands, s.rules = state.bands, state.rules
	if err := s.awaitNewEpoch(ctx, state, inHand != nil, lostTS); err != nil {
		return nil, err
	}
	return state, found(state)
}

// importClaiming claims the name only if a refusal asks for that.
func (s *subscription) importClaiming(ctx context.Context, export *fairfeedv1.Export) error {
	_, _, err := s.sendImport(ctx, export)
	if export.Claim = asksForClaim(err); export.Claim {
		_, _, err = s.sendImport(ctx, export)
	}
	return err
}

func asksForClaim(err error) bool {
	return status.Code(err) == codes.FailedPrecondition && strings.Contains(err.Error(), "--claim")
}

func (s *subscription) claim(ctx context.Context) error {
	s.fleet.count(wasHeld, true)
	_, err := s.call(ctx, s.random, func(api fairfeedv1.FairfeedClient) error {
		_, err := api.ClaimSubscriptions(ctx, &fairfeedv1.ClaimSubscriptionsRequest{Names: []string{s.name}})
		return err
	})
	return err
}

// awaitNewEpoch returns once the subscription has one. It must then be the one that was saved.
func (s *subscription) awaitNewEpoch(ctx context.Context, state *saved, imported bool, lostTS uint64) error {
	for held, began := false, time.Now(); ; {
		export, err := s.export(ctx)
		if err != nil {
			return err
		}
		described, err := s.describe(ctx)
		if err != nil {
			return err
		}
		if described.State == fairfeedv1.Subscription_HELD {
			if err := s.claim(ctx); err != nil {
				return fmt.Errorf("claim: %w", err)
			}
			held = true
			continue
		}
		got, want := export.Subscriptions[0], state.export.Subscriptions[0]
		if got.Epoch < lostTS { // One that shows as failed meanwhile is about to be held.
			if !chance.Sleep(ctx, 500*time.Millisecond) {
				return fmt.Errorf("it had no new epoch after %s, when the recovery ended (%w), and was %s: %s",
					time.Since(began).Round(time.Second), ctx.Err(), described.State, described.StateReason)
			}
			continue
		}
		gotKeys, wantKeys := rangesOf(got.Spec.Ranges), rangesOf(want.Spec.Ranges)
		differs := func(key string) bool { return gotKeys.Contain(key) != wantKeys.Contain(key) }
		if got.Id != want.Id || len(got.Parts) != len(want.Parts) || slices.ContainsFunc(s.fleet.Keys, differs) {
			return errors.New("it has not come back with the id, keys and parts that were saved")
		}
		outdated, refilled := want.Epoch != s.lastSaved.export.Subscriptions[0].Epoch, described.Edition > lostTS
		s.fleet.count(wentBack, outdated)
		s.fleet.count(wentOn, !refilled)
		switch {
		case s.fleet.HoldsLapse:
		case outdated && !imported && !held && s.fleet.StampsKept():
			return errors.New("it was changed since the backup, and was not held")
		case !outdated && held && s.extra != extras.Backups && !s.current().Retried:
			return errors.New("its state was current, and yet it was held")
		case !s.fleet.LedgerKept():
			if want.Snapshot && !refilled {
				return errors.New("nothing shows that its state was current, and yet its rows do not come again")
			}
		case !outdated && refilled && s.extra != extras.Backups && !s.hasSink && !s.current().Retried:
			return errors.New("its state was current, and yet its rows come again")
		}
		return nil
	}
}

// survive starts new consumers, which go on with the old ones' copies.
func (s *subscription) survive(ctx, faults context.Context, loss rig.Loss, lostTS uint64) error {
	state, err := s.recover(ctx, loss, lostTS, func(*saved) error { return nil })
	if s.current().Replaced = record.Now(); err != nil {
		return err
	}
	if state == nil {
		return s.create(s.fleet.open, faults)
	}
	answer, err := s.describe(ctx)
	if err != nil {
		return err
	}
	old, taken := s.generations[state.taken.Generation], state.taken
	var backup *record.Period
	switch { // Its positions may be etcd's own.
	case loss == rig.Spared:
		taken.Ended = record.Now()
	case loss == rig.Restored && s.backedUp != nil:
		backup = &record.Period{Began: s.backedUp.taken.Began, Ended: s.fleet.backupEnded}
		taken.Period = record.Period{Began: backup.Began, Ended: max(taken.Ended, backup.Ended)}
	}
	isCurrent := old == s.current() && taken.Edits == len(old.Edits)
	g := &record.Generation{
		Subscription: s.name, Keys: rangesOf(state.export.Subscriptions[0].Spec.Ranges), Snapshot: old.Snapshot, Rolling: old.Rolling, PreviousValues: old.PreviousValues,
		EarliestTS: old.StartTS, LatestTS: old.StartTS, Restores: &taken, LostTS: lostTS, Backup: backup,
		// Only the old consumer knows whether it had just restored its copy.
		KeepsCopies: (isCurrent || old.Snapshot) && s.extra != extras.Backups,
	}
	noteAnswer(g, answer)
	if !old.Retried && answer.State != fairfeedv1.Subscription_FAILED {
		s.begin(s.fleet.open, g)
		return nil
	}
	// Its history is gone, or the record cannot say which try of a seek was saved.
	g.EarliestTS, g.LatestTS = g.StartTS, g.StartTS
	s.addGeneration(g)
	if answer.State == fairfeedv1.Subscription_FAILED && !s.fleet.HoldsLapse {
		s.fleet.mishap(s.name, fmt.Errorf("it failed, although the store has all its history: %s", answer.StateReason))
	}
	return s.seek(s.fleet.open, start{snapshot: true})
}

// survive records each epoch that the sink gets on its way. It may run as the backup has it before an import replaces that.
func (s *sink) survive(ctx context.Context, loss rig.Loss, lostTS uint64) error {
	since, began := lostTS, s.lastSaved.taken.Ended
	state, err := s.recover(ctx, loss, lostTS, func(state *saved) error {
		export, err := s.export(ctx)
		if err != nil || export.Subscriptions[0].Epoch < since {
			return err
		}
		answer, err := s.describe(ctx)
		if err != nil {
			return err
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		old := s.recorded.Epochs[state.epoch]
		s.recorded.Epochs = append(s.recorded.Epochs, record.Epoch{
			Cause: record.Recovered, Earliest: since, Latest: export.Subscriptions[0].Epoch, Restores: state.epoch, ExportedTS: positionsIn(state.export),
			Generation: answer.Generation, StartTS: old.StartTS, Rolling: old.Rolling,
			Edit: record.Edit{
				Period: record.Period{Began: began, Ended: record.Now()}, Keys: old.Keys, Retried: old.Retried, Edition: answer.Edition, Parts: sharesOf(answer.Parts),
			},
		})
		since = export.Subscriptions[0].Epoch + 1
		return nil
	})
	if err == nil && state == nil {
		s.leave()
	}
	return err
}
