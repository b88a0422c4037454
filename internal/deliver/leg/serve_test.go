package leg

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

var errCaughtUp = errors.New("caught up")

// reader opens leg after leg from its progress, as the merge code does, and checks each against the model.
type reader struct {
	*model
	service *Service
	// It stalls at one message in stallEvery; 0 is never.
	stallEvery int

	ts        uint64
	ahead     keys.Timeline
	unscanned keys.Set
	// got is each key's changes in this leg that are above the progress.
	got map[string][]uint64
}

// readUntil returns how often each error ended a leg.
func (r *reader) readUntil(t *testing.T, until uint64) map[error]int {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute) // on the bubble's clock
	defer cancel()
	ends := make(map[error]int)
	for ends[errCaughtUp] == 0 {
		request := &pullerv1.ReadRequest{Leg: &pullerv1.Leg{Reader: new(pullerv1.Reader)}, ResumeTs: r.ts, Unscanned: r.unscanned.Proto(), MaxPages: uint32(r.roll(4))}
		for _, step := range r.ahead {
			request.Ahead = append(request.Ahead, &pullerv1.Progress{Range: step.Proto(), Ts: step.TS})
		}
		r.got = make(map[string][]uint64)
		l := newLeg(r.service, &catalog.Subscription{Parts: []catalog.Part{{Ranges: subscribed}}}, request, func(message *pullerv1.ReadResponse) error {
			if err := r.receive(message); err != nil || r.ts < until {
				return err
			}
			return errCaughtUp
		})
		err := l.serve(ctx, r.service.config.Feed.(feedOf))
		if ends[err]++; !slices.Contains([]error{errCaughtUp, errGap, errFellBehind}, err) {
			t.Fatalf("%v short of the end: %v", tso.Sub(until, r.ts), err)
		}
	}
	return ends
}

func (r *reader) progress(key string) uint64 { return max(r.ts, r.ahead.At([]byte(key))) }

func (r *reader) receive(message *pullerv1.ReadResponse) error {
	if r.stallEvery > 0 && r.roll(r.stallEvery) == 0 {
		time.Sleep(time.Duration(r.roll(8000)) * time.Millisecond)
	}
	for c := range change.All(message.Changes) {
		key := string(c.Key)
		switch {
		case !subscribed.Contains(key) || message.Snapshot != r.unscanned.Contains(key):
			return fmt.Errorf("%s: unexpected %v", key, c.Op)
		case message.Snapshot:
			r.unscanned = r.unscanned.Subtract(keys.Set{keys.Prefix(c.Key)})
		case c.CommitTS <= slices.Max(append(r.got[key], r.progress(key))):
			return fmt.Errorf("%s: %d is repeated or out of order", key, c.CommitTS)
		default:
			r.got[key] = append(r.got[key], c.CommitTS)
		}
	}
	switch {
	case len(message.Pages) > 0 && !message.Snapshot:
		var err error
		for _, page := range message.Pages {
			err = errors.Join(err, r.settle(keys.FromProto(page.Range), page.Ts))
		}
		return err
	case message.ResolvedTs == 0:
		return nil
	case message.ResolvedTs < r.ts || len(r.unscanned) > 0:
		return fmt.Errorf("resolved to %d after %d, with %v unscanned", message.ResolvedTs, r.ts, r.unscanned)
	}
	err := r.settle(keys.Everything, message.ResolvedTs)
	r.ts = message.ResolvedTs
	r.ahead.Forget(r.ts)
	return err
}

// settle checks a claim that span is complete up to ts.
func (r *reader) settle(span keys.Range, ts uint64) error {
	for _, letter := range subscribedLetters {
		if key := string(letter); span.Contains(key) {
			n, _ := slices.BinarySearch(r.got[key], ts+1)
			if want := r.between(key, r.progress(key), ts); !slices.Equal(r.got[key][:n], want) {
				return fmt.Errorf("%s: up to %d it sent %v, want %v", key, ts, r.got[key][:n], want)
			}
			r.got[key] = r.got[key][n:]
		}
	}
	r.ahead.Raise(span, ts)
	return nil
}

func TestLegsAreCompleteAndInOrder(t *testing.T) {
	for name, c := range map[string]struct {
		logBytes             int64
		gapEvery, stallEvery int
		ends                 error
	}{
		"gaps in the log":   {logBytes: 1 << 30, gapEvery: 150, ends: errGap},
		"gaps while behind": {logBytes: 1 << 30, gapEvery: 150, stallEvery: 20, ends: errGap},
		"a short log":       {logBytes: 8 << 10, gapEvery: 500, stallEvery: 40, ends: errFellBehind},
	} {
		for seed := range uint64(4) {
			t.Run(fmt.Sprint(name, " with seed ", seed), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					m, service := startModel(t, seed, c.logBytes, 300*time.Millisecond, c.gapEvery)
					r := &reader{model: m, service: service, stallEvery: c.stallEvery, ts: now(), unscanned: subscribed}
					time.Sleep(time.Duration(seed) * 4 * time.Second)
					if ends := r.readUntil(t, tso.Add(now(), 90*time.Second)); ends[c.ends] == 0 {
						t.Errorf("the legs ended with %v", ends)
					}
				})
			})
		}
	}
}

// The feed resolves more slowly than the log lets go of what nobody reads.
func TestLaggardRejoinsTheLogAfterOneRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, service := startModel(t, 1, 1<<30, 10*time.Second, 0)
		r := &reader{model: m, service: service, ts: now()}
		time.Sleep(time.Minute)
		r.readUntil(t, tso.Add(now(), time.Minute))
		m.locked(func() {
			if m.fetches["a"] != 1 {
				t.Errorf("it read the shards from the store this often: %v", m.fetches)
			}
		})
	})
}

// The model's store refuses a read of history that open transactions could still add to.
func TestHistoryWaitsUntilTheStoreHasPassedANewFeedsStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, service := startModel(t, 1, 1<<30, 2*time.Second, 0)
		r := &reader{model: m, service: service, ts: now()}
		time.Sleep(5 * time.Second)
		m.startTS = now()
		m.locked(func() { m.since.Raise(keys.Everything, m.startTS) })
		r.readUntil(t, tso.Add(now(), time.Second))
	})
}

func TestTheLogIsKeptAWhileForALaggardThatAsks(t *testing.T) {
	for lag, kept := range map[time.Duration]bool{laggardAfter / 2: false, 2 * laggardAfter: true} {
		synctest.Test(t, func(t *testing.T) {
			m, service := startModel(t, 1, 1<<30, time.Second, 0)
			m.log.Keep(math.MaxUint64)
			asked := now()
			service.expect(tso.Add(asked, -lag))
			if time.Sleep(expectFor - time.Second); kept != (m.log.Floor() <= asked) {
				t.Errorf("for a stream %v behind, the log starts %v after its probe", lag, tso.Sub(m.log.Floor(), asked))
			}
			if time.Sleep(2 * time.Second); m.log.Floor() <= asked {
				t.Error("the log is still kept")
			}
		})
	}
}
