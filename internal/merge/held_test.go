package merge

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

const ddlTS, lastTS = 3, 8

// ddlGuide holds up the pieces that are past ddlTS until the stream has come that far.
type ddlGuide struct {
	passed chan struct{}
	limit  uint64
	full   bool
}

func (g *ddlGuide) Next(at position.Position, _ bool) (Course, error) {
	ts := at.TS
	first := g.limit == 0
	if first {
		g.limit = ddlTS
	} else if ts == ddlTS && g.limit == ddlTS {
		g.limit = lastTS
		close(g.passed)
	}
	return Course{Limit: g.limit, Restart: first}, nil
}

func (*ddlGuide) News() <-chan struct{} { return nil }

func (g *ddlGuide) HoldsUp(ts uint64) (<-chan struct{}, bool) {
	select {
	case <-g.passed:
	default:
		if ts > ddlTS {
			return g.passed, !g.full
		}
	}
	return nil, true
}

// turnTakingLegs send a change at each timestamp, and only one of them at a time can have a message on its way.
type turnTakingLegs struct {
	*fakeCluster
	turn chan struct{}
	// lateBy delays the first slice's leg.
	lateBy time.Duration
	opened atomic.Int32
}

func (c *turnTakingLegs) Read(ctx context.Context, _ string, request *pullerv1.ReadRequest, send deliver) error {
	c.opened.Add(1)
	k := keys.FromProto(request.Leg.Span).Start
	if k == key(0) {
		wait.Sleep(ctx, c.lateBy)
	}
	for ts := request.Leg.ProgressTs + 1; ts <= lastTS; ts++ {
		c.turn <- struct{}{}
		err := send(&pullerv1.ReadResponse{Changes: encode(nil, k, []uint64{ts}), ResolvedTs: ts})
		if <-c.turn; err != nil {
			return err
		}
	}
	<-ctx.Done()
	return ctx.Err()
}

func TestAPieceThatWaitsForTheOthersKeepsNothingFromThem(t *testing.T) {
	for name, c := range map[string]struct {
		turns, legs int32
		lacksMemory bool
		within      time.Duration
	}{
		"it has the turn":              {turns: 1, legs: 3, within: 2 * time.Second},
		"it has the memory":            {turns: 1, legs: 3, lacksMemory: true, within: time.Second},
		"a short wait costs it no leg": {turns: 2, legs: 2, within: time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				legs := &turnTakingLegs{fakeCluster: newFakeCluster(1), turn: make(chan struct{}, c.turns), lateBy: 900 * time.Millisecond}
				legs.cut([]int{4}, []string{"a"}, []string{"a"})
				waits := new(budget.Waits)
				if c.lacksMemory {
					waits.Begin()
				}
				ctx, cancel := context.WithTimeout(budget.WithWaits(t.Context(), waits), c.within)
				defer cancel()
				got := make(map[string][]uint64)
				err := Run(ctx, Config{
					Plan:    &pullerv1.Plan{Reader: new(pullerv1.Reader), Ranges: legs.ranges.Proto(), Layout: legs.layout},
					Cluster: legs, Memory: budget.New(plenty), Guide: &ddlGuide{passed: make(chan struct{})},
					Changes: func(encoded []byte) error {
						for c := range change.All(encoded) {
							got[string(c.Key)] = append(got[string(c.Key)], c.CommitTS)
						}
						return nil
					},
					Event: func(event *fairfeedv1.SubscribeResponse) error {
						if event.GetCheckpoint().GetWatermark() == lastTS {
							return errCaughtUp
						}
						return nil
					},
				})
				want := []uint64{1, 2, 3, 4, 5, 6, 7, lastTS}
				if !errors.Is(err, errCaughtUp) || !slices.Equal(got[key(0)], want) || !slices.Equal(got[key(4)], want) || legs.opened.Load() != c.legs {
					t.Errorf("%d legs brought %v, and it ended with: %v", legs.opened.Load(), got, err)
				}
			})
		})
	}
}

// claimedLogs counts each puller's probes by held pieces. The pullers in have are those with the history.
type claimedLogs struct {
	*turnTakingLegs
	have       *string
	endangered *bool
	claims     map[string]int
}

// Read brings nothing of the first slice, for which the second then waits.
func (c claimedLogs) Read(ctx context.Context, puller string, request *pullerv1.ReadRequest, send deliver) error {
	if keys.FromProto(request.Leg.Span).Start == key(0) {
		<-ctx.Done()
		return ctx.Err()
	}
	return c.turnTakingLegs.Read(ctx, puller, request, send)
}

func (c claimedLogs) Probe(_ context.Context, puller string, leg *pullerv1.Leg) (*pullerv1.ProbeResponse, error) {
	answer := &pullerv1.ProbeResponse{Abreast: true, ResolvedTs: lastTS}
	c.locked(func() {
		if answer.LayoutVersion, answer.Covers = c.layout.Version, strings.Contains(*c.have, puller); leg.Held && answer.Covers {
			c.claims[puller]++
		}
		answer.Endangered = *c.endangered
	})
	return answer, nil
}

// The held piece's slice begins at "a" and "d". After 10 s its pullers change, or their logs do.
func TestAHeldPieceClaimsTheOneLogThatItWillReadOrElseReadsOn(t *testing.T) {
	for name, c := range map[string]struct {
		pullers          []string
		have, claims     string
		full, endangered bool
	}{
		"the new owner has the log":            {pullers: []string{"b"}, have: "ab", claims: "b"},
		"only the heir still has it":           {pullers: []string{"a", "d"}, have: "d", claims: "d"},
		"only the former owner has it":         {pullers: []string{"b"}, have: "a"},
		"the owner is about to lose it":        {pullers: []string{"a", "d"}, have: "a", endangered: true},
		"none has it":                          {pullers: []string{"a", "d"}},
		"the stream has no room for that read": {pullers: []string{"b"}, have: "a", full: true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				legs := claimedLogs{&turnTakingLegs{fakeCluster: newFakeCluster(1), turn: make(chan struct{}, 2)}, new("ad"), new(bool), map[string]int{}}
				legs.cut([]int{4}, []string{"c", "d"}, []string{"a", "d"})
				plan := &pullerv1.Plan{Reader: new(pullerv1.Reader), Ranges: legs.ranges.Proto(), Layout: legs.layout}
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				time.AfterFunc(10*time.Second, func() {
					legs.cut([]int{4}, []string{"c", "d"}, c.pullers)
					legs.locked(func() { *legs.have, *legs.endangered = c.have, c.endangered })
				})
				time.AfterFunc(30*time.Second, func() { legs.locked(func() { clear(legs.claims) }) })
				began, readOn := time.Now(), time.Duration(0)
				_ = Run(ctx, Config{
					Plan: plan, Cluster: legs, Memory: budget.New(plenty), Guide: &ddlGuide{passed: make(chan struct{}), full: c.full},
					Changes: func(encoded []byte) error {
						if _, ts, _ := change.Version(encoded); ts == lastTS {
							readOn = time.Since(began)
						}
						return nil
					},
					Event: func(*fairfeedv1.SubscribeResponse) error { return nil },
				})
				if c.claims != "" && (len(legs.claims) != 1 || legs.claims[c.claims] < 9 || readOn > 0) {
					t.Errorf("in its last half minute it should have waited for the log of %s; it claimed %v, and read on after %v", c.claims, legs.claims, readOn)
				}
				if c.full && readOn > 0 || !c.full && c.claims == "" && (readOn < 10*time.Second || readOn > 10*time.Second+3*claimInterval) {
					t.Errorf("it read on after %v", readOn)
				}
			})
		})
	}
}
