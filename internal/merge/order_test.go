package merge

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

type deliver = func(*pullerv1.ReadResponse) error

// scriptedLegs is a cluster of four slices, whose legs are read.
type scriptedLegs struct {
	*fakeCluster
	read func(first bool, from uint64, send deliver) error
}

func (c scriptedLegs) Read(_ context.Context, _ string, request *pullerv1.ReadRequest, send deliver) error {
	return c.read(keys.FromProto(request.Leg.Span).Contains(key(0)), request.Leg.ProgressTs, send)
}

// run takes a millisecond over each message of changes, until the watermark reaches until.
func (c scriptedLegs) run(t *testing.T, until uint64) (messages int) {
	c.fakeCluster = newFakeCluster(1)
	c.cut([]int{4, 8, 20}, []string{"a"}, []string{"a"}, []string{"a"}, []string{"a"})
	ctx, cancel := context.WithTimeout(t.Context(), forever)
	defer cancel()
	var watermark uint64
	err := Run(ctx, Config{
		Plan: &pullerv1.Plan{Reader: new(pullerv1.Reader), Ranges: c.ranges.Proto(), Layout: c.layout}, Cluster: c, Memory: budget.New(plenty),
		Changes: func([]byte) error {
			messages++
			time.Sleep(time.Millisecond)
			return nil
		},
		Event: func(event *fairfeedv1.SubscribeResponse) error {
			watermark = max(watermark, event.GetCheckpoint().GetWatermark())
			if watermark >= until {
				return errCaughtUp
			}
			return nil
		},
	})
	if !errors.Is(err, errCaughtUp) {
		t.Fatalf("it ended at %d: %v", watermark, err)
	}
	return messages
}

// The first slice has ten times the changes of each other.
func TestABusyConsumerGetsItsPiecesInTimeOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		legs := scriptedLegs{read: func(first bool, ts uint64, send deliver) (err error) {
			for err == nil {
				ts += map[bool]uint64{true: 1, false: 10}[first]
				err = send(&pullerv1.ReadResponse{Changes: change.Append(nil, &change.Change{Key: []byte("k"), CommitTS: ts}), ResolvedTs: ts})
			}
			return err
		}}
		if messages := legs.run(t, 1000); messages > 1400 {
			t.Errorf("a watermark that needs 1300 messages came after %d", messages)
		}
	})
}

// The first slice's leg starts late. The others wait for it, but not for ever.
func TestOldChangesKeepInStep(t *testing.T) {
	for delay, inStep := range map[time.Duration]bool{stepPatience / 2: true, 2 * stepPatience: false} {
		synctest.Test(t, func(t *testing.T) {
			var early atomic.Int64
			began := time.Now()
			legs := scriptedLegs{read: func(first bool, ts uint64, send deliver) (err error) {
				if first {
					time.Sleep(delay)
				}
				for ; err == nil; ts++ {
					err = send(&pullerv1.ReadResponse{Changes: change.Append(nil, &change.Change{Key: []byte("k"), CommitTS: ts + 1}), ResolvedTs: ts + 1, InStep: true})
					if time.Since(began) < delay {
						early.Add(1)
					}
				}
				return err
			}}
			legs.run(t, 100)
			if inStep != (early.Load() <= 6) {
				t.Errorf("with a leg %v late, %d messages went ahead", delay, early.Load())
			}
		})
	}
}

// The port ends a call that sits on wanted memory for a second, and the consumer's next stream would be in the same plight.
func TestAPieceThatIsAheadGivesUpItsMemoryToOneThatWaitsForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var slowest minimum
		slowest.advance(1)
		waits, began := new(budget.Waits), time.Now()
		const askedAfter = 250 * time.Millisecond
		time.AfterFunc(askedAfter, waits.Begin)
		slowest.await(budget.WithWaits(t.Context(), waits), 2)
		if held := time.Since(began); held < askedAfter || held >= time.Second {
			t.Errorf("its message waited for %v", held)
		}
		// Or every piece would run ahead whenever memory is busy.
		began = time.Now()
		if slowest.await(budget.WithWaits(t.Context(), waits), 2); time.Since(began) == 0 {
			t.Error("its next message went at once")
		}
	})
}

// No time passes here, as for a consumer that keeps crashing within a second.
func TestASnapshotIsCheckpointedByWhatItDelivers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		changes := change.Append(nil, &change.Change{Key: []byte("k"), Value: make([]byte, 1000), CommitTS: 1})
		legs := scriptedLegs{newFakeCluster(1), func(_ bool, ts uint64, send deliver) (err error) {
			for ; err == nil; ts++ {
				err = send(&pullerv1.ReadResponse{Changes: changes, ResolvedTs: ts + 1})
			}
			return err
		}}
		legs.cut(nil, []string{"a"})
		var messages, checkpoints int
		err := Run(t.Context(), Config{
			Plan:    &pullerv1.Plan{Reader: new(pullerv1.Reader), Ranges: legs.ranges.Proto(), Unscanned: legs.ranges.Proto(), Rolling: true, Layout: legs.layout},
			Cluster: legs, Memory: budget.New(plenty),
			Changes: func([]byte) error {
				messages++
				if messages == 1000 {
					return errCaughtUp
				}
				return nil
			},
			Event: func(event *fairfeedv1.SubscribeResponse) error {
				if event.GetCheckpoint() != nil {
					checkpoints++
				}
				return nil
			},
		})
		if !errors.Is(err, errCaughtUp) || checkpoints < 10 || checkpoints > 500 {
			t.Errorf("%d checkpoints came in %d messages, and then %v", checkpoints, messages, err)
		}
	})
}
