package leg

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/deliver/backfill"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/schedule/headroom"
)

var errCaughtUp, errCrashed = errors.New("caught up"), errors.New("crashed")

// reader opens leg after leg from its progress, as the merge code does, and checks each against the model.
type reader struct {
	*model
	service *Service
	// session is 0 for a peek.
	session uint64
	// It stalls at one message in stallEvery; 0 is never.
	stallEvery           int
	rolling, established bool
	// After life changes it crashes, and forgets all above ts; 0 is never. Each takes it a tenth of what the store takes.
	life, lived int
	// mishap happens once, at a change that comes from the log.
	mishap func()
	// advanced, if set, is told of each watermark.
	advanced func(from, to uint64)
	// replayed is the keys that legs have said they would send again.
	replayed keys.Set
	// inStep counts the messages of old changes that came in time order.
	inStep int

	ts        uint64
	ahead     keys.Timeline
	unscanned keys.Set
	// got is each key's changes in this leg that are above the progress.
	got map[string][]uint64
	// latest is each key's last timestamp on any leg, and highTS the highest.
	latest map[string]uint64
	highTS uint64
	// replaced counts the rows that a change stood in for.
	replaced int
}

// readUntil returns how often each error ended a leg.
func (r *reader) readUntil(t *testing.T, until uint64) map[error]int {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Minute) // on the bubble's clock
	defer cancel()
	ends := make(map[error]int)
	r.latest = make(map[string]uint64)
	for ends[errCaughtUp] == 0 {
		if ctx.Err() != nil {
			t.Fatalf("it is still %v short, after %v", tso.Sub(until, r.ts), ends)
		}
		request := &pullerv1.ReadRequest{
			Leg:       &pullerv1.Leg{Reader: &pullerv1.Reader{Session: r.session}, ProgressTs: r.ts, Ahead: r.ahead.Proto(), Established: r.established},
			Unscanned: r.unscanned.Proto(), Rolling: r.rolling, MinPageTs: r.highTS, Remembers: len(r.ahead) > 0,
		}
		r.got = make(map[string][]uint64)
		l := newLeg(r.service, &catalog.Subscription{Parts: []catalog.Part{{Ranges: subscribed}}}, request, func(message *pullerv1.ReadResponse) error {
			if err := r.receive(message); err != nil || r.ts < until || len(r.unscanned) > 0 {
				return err
			}
			return errCaughtUp
		})
		err := l.serve(ctx, r.service.config.Feed.(feedOf))
		ends[err]++
		if !slices.Contains([]error{errCaughtUp, errOvertaken, errReleased, errRefillLost, errCrashed}, err) {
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
	if message.Snapshot {
		return r.receiveRows(message)
	}
	if r.advanced != nil && message.ResolvedTs > r.ts {
		r.advanced(r.ts, message.ResolvedTs)
	}
	if message.InStep {
		r.inStep++
	}
	for _, again := range keys.SetFromProto(message.Replays) {
		maps.DeleteFunc(r.got, func(key string, _ []uint64) bool { return again.Contains(key) })
		r.replayed = r.replayed.Union(keys.Set{again})
	}
	for c := range change.All(message.Changes) {
		if err := r.age(); err != nil {
			return err
		}
		if fromLog := len(c.Value) == 0; fromLog && r.mishap != nil {
			r.mishap()
			r.mishap = nil
		}
		key := string(c.Key)
		r.latest[key], r.highTS = max(r.latest[key], c.CommitTS), max(r.highTS, c.CommitTS)
		switch {
		case !subscribed.Contains(key) || !r.rolling && r.unscanned.Contains(key):
			return fmt.Errorf("%s: unexpected %v", key, c.Op)
		case c.CommitTS <= slices.Max(append(r.got[key], r.progress(key))):
			return fmt.Errorf("%s: %d is repeated or out of order", key, c.CommitTS)
		default:
			r.got[key] = append(r.got[key], c.CommitTS)
		}
	}
	for _, step := range keys.TimelineFromProto(message.Ahead) {
		if err := r.settle(step.Range, step.TS); err != nil {
			return err
		}
	}
	switch {
	case len(message.Pages) > 0:
		var err error
		for _, page := range message.Pages {
			err = errors.Join(err, r.settle(keys.FromProto(page.Range), page.Ts))
		}
		return err
	case message.ResolvedTs == 0:
		return nil
	case message.ResolvedTs < r.ts || !r.rolling && len(r.unscanned) > 0:
		return fmt.Errorf("resolved to %d after %d, with %v unscanned", message.ResolvedTs, r.ts, r.unscanned)
	}
	err := r.settle(keys.Everything, message.ResolvedTs)
	r.ts = message.ResolvedTs
	r.ahead.Forget(r.ts)
	return err
}

func (r *reader) age() error {
	if r.life == 0 {
		return nil
	}
	time.Sleep(2 * time.Millisecond)
	r.lived++
	if r.lived < r.life {
		return nil
	}
	r.lived, r.ahead = 0, nil
	return errCrashed
}

// receiveRows checks that each key of the pages has its row, in order, or else a later change that the page accounts for.
func (r *reader) receiveRows(message *pullerv1.ReadResponse) error {
	for row := range change.All(message.Changes) {
		if key := string(row.Key); !r.unscanned.Contains(key) || row.CommitTS < r.latest[key] || row.CommitTS > r.progress(key) {
			return fmt.Errorf("%s: a row at %d follows a change at %d, with the leg at %d", key, row.CommitTS, r.latest[key], r.ts)
		}
		r.unscanned = r.unscanned.Subtract(keys.Set{keys.Prefix(row.Key)})
	}
	for _, page := range message.Pages {
		span := keys.FromProto(page.Range)
		for _, letter := range subscribedLetters {
			if key := string(letter); r.unscanned.Clip(span).Contains(key) {
				r.replaced++
				if r.latest[key] == 0 || page.Ts < r.latest[key] {
					return fmt.Errorf("%s: a page at %d has no row, and the last change was at %d", key, page.Ts, r.latest[key])
				}
			}
		}
		r.unscanned = r.unscanned.Subtract(keys.Set{span})
	}
	return nil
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
		mishap               func(*model)
	}{
		"gaps in the log":   {logBytes: 1 << 30, gapEvery: 150, mishap: (*model).loseCommit},
		"gaps while behind": {logBytes: 1 << 30, gapEvery: 150, stallEvery: 20, mishap: (*model).loseCommitInAStall},
		"a short log":       {logBytes: 8 << 10, gapEvery: 500, stallEvery: 40, mishap: (*model).outlastLog},
	} {
		for seed := range uint64(4) {
			t.Run(fmt.Sprint(name, " with seed ", seed), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					m, service := startModel(t, seed, c.logBytes, 300*time.Millisecond, c.gapEvery)
					r := &reader{model: m, service: service, stallEvery: c.stallEvery, ts: now(), unscanned: subscribed}
					time.Sleep(time.Duration(seed) * 4 * time.Second)
					r.readUntil(t, tso.Add(now(), 90*time.Second))

					// A reader that stalls may be served by the store throughout, so chance alone need not bring a replay.
					r.stallEvery, r.replayed, r.mishap = 0, nil, func() { c.mishap(m) }
					if ends := r.readUntil(t, tso.Add(now(), 30*time.Second)); len(ends) > 1 || len(r.replayed) == 0 {
						t.Errorf("the legs ended with %v, and replayed %v", ends, r.replayed)
					}
				})
			})
		}
	}
}

func TestRollingRowsNeverFollowANewerChange(t *testing.T) {
	replaced := 0
	for seed := range uint64(40) {
		synctest.Test(t, func(t *testing.T) {
			m, service := startModel(t, seed, 1<<30, time.Duration(seed%4)*100*time.Millisecond, []int{0, 10, 40}[seed%3])
			r := &reader{model: m, service: service, stallEvery: 20, rolling: true, ts: now(), unscanned: subscribed}
			time.Sleep(time.Duration(seed%5) * time.Second)
			r.readUntil(t, tso.Add(now(), 5*time.Second))
			replaced += r.replaced
			time.Sleep(time.Minute)
			if service.config.Backfill.Gate.Used().Memory != 0 {
				t.Errorf("seed %d: %v is left", seed, service.config.Backfill.Gate.Used())
			}
		})
	}
	if replaced == 0 || replaced == 40*len(subscribedLetters) {
		t.Errorf("changes replaced %d rows", replaced)
	}
}

// The tail and its repair each work out a watermark before they wait for their turn to send.
func TestAWatermarkThatWasOvertakenDoesNotGoBack(t *testing.T) {
	r := newRecorder(t, new(catalog.Subscription), &pullerv1.ReadRequest{Leg: &pullerv1.Leg{ProgressTs: 4}})
	for _, ts := range []uint64{9, 7} {
		if err := r.send(t.Context(), &pullerv1.ReadResponse{ResolvedTs: ts}); err != nil || r.sent[len(r.sent)-1].ResolvedTs != 9 {
			t.Errorf("it sent %v, and got %v", r.sent, err)
		}
	}
}

func TestAPageOlderThanWhatTheOverlayForgotIsNotSent(t *testing.T) {
	for why, c := range map[string]struct {
		memory   int64
		resolved uint64
	}{"memory is short": {}, "the page's job has ended, and the leg has passed the change": {1 << 30, 7}} {
		r := newRecorder(t, new(catalog.Subscription), &pullerv1.ReadRequest{Leg: &pullerv1.Leg{ProgressTs: 4}})
		r.service.config.Backfill.Gate = headroom.NewGate(1e15, c.memory)
		r.beginOverlay()
		for _, message := range []*pullerv1.ReadResponse{{ResolvedTs: c.resolved}, {Changes: change.Append(nil, &change.Change{Key: []byte("f000"), CommitTS: 6})}} {
			if err := r.send(t.Context(), message); err != nil {
				t.Fatal(err)
			}
		}
		if err := r.sendPages(t.Context(), snapshotRequest, []backfill.Page{newPage(1, 1)}); !errors.Is(err, errOvertaken) {
			t.Errorf("when %s, a row at 5 followed a change at 6: %v", why, err)
		}
	}
}

// With nothing to spare, an established stream still gains ground, and a newcomer gets no changes and is told why.
func TestOnlyEstablishedStreamsGoOnWithNothingToSpare(t *testing.T) {
	for _, established := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			m, service := startModel(t, 1, 1<<30, 300*time.Millisecond, 0)
			service.config.Sends = headroom.NewGate(1e-3, 0)
			request := &pullerv1.ReadRequest{Leg: &pullerv1.Leg{Reader: new(pullerv1.Reader), Established: established, ProgressTs: now()}}
			defer m.log.Pin(keys.Set{keys.Everything}, 0).Close()
			time.Sleep(time.Minute)
			l := newLeg(service, &catalog.Subscription{Parts: []catalog.Part{{Ranges: subscribed}}}, request, func(*pullerv1.ReadResponse) error { return nil })
			ctx, cancel := context.WithCancel(t.Context())
			var serving sync.WaitGroup
			serving.Go(func() { _ = l.serve(ctx, service.config.Feed.(feedOf)) })
			time.Sleep(time.Minute)
			report := l.report()
			if fresh := tso.Sub(now(), report.SentTs) < time.Second; fresh != established || !fresh && report.WaitingFor != "spare capacity" {
				t.Errorf("established %t: it is %v behind, waiting for %q", established, tso.Sub(now(), report.SentTs), report.WaitingFor)
			}
			if !established && !report.HeldBack {
				t.Error("the newcomer is not said to be held back")
			}
			cancel()
			serving.Wait()
		})
	}
}

// The feed resolves more slowly than the log lets go of what nobody reads.
func TestLaggardRejoinsTheLogAfterOneRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, service := startModel(t, 3, 1<<30, 10*time.Second, 0)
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
