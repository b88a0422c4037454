package merge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

var errScriptEnded = status.Error(codes.NotFound, "the script has ended")

// playLeg merges one leg of messages. It fails if a key goes back unannounced, and returns the rewinds.
func playLeg(t *testing.T, ranges keys.Set, memoryBytes int64, messages ...*pullerv1.ReadResponse) (rewinds []*fairfeedv1.Rewind) {
	t.Helper()
	legs := scriptedLegs{newFakeCluster(1), func(_ bool, _ uint64, send deliver) error {
		for _, message := range messages {
			if err := send(proto.CloneOf(message)); err != nil {
				return err
			}
		}
		return errScriptEnded
	}}
	legs.cut(nil, []string{"a"})
	latest := map[string]uint64{}
	err := Run(t.Context(), Config{
		Plan:    &pullerv1.Plan{Reader: new(pullerv1.Reader), Ranges: ranges.Proto(), Layout: legs.layout, ResumeTs: 1},
		Cluster: legs, Memory: budget.New(memoryBytes),
		Changes: func(encoded []byte) error {
			for c := range change.All(encoded) {
				if before := latest[string(c.Key)]; c.CommitTS <= before {
					return fmt.Errorf("%s: %d follows %d with no rewind", c.Key, c.CommitTS, before)
				}
				latest[string(c.Key)] = c.CommitTS
			}
			return nil
		},
		Event: func(event *fairfeedv1.SubscribeResponse) error {
			if rewind := event.GetRewind(); rewind != nil {
				rewinds = append(rewinds, rewind)
				rewound := keys.SetFromProto(rewind.Ranges)
				for k, ts := range latest {
					if rewound.Contains(k) {
						latest[k] = min(ts, rewind.Ts)
					}
				}
			}
			return nil
		},
	})
	if !errors.Is(err, errScriptEnded) {
		t.Errorf("with %d bytes of memory: %v", memoryBytes, err)
	}
	return rewinds
}

func commitsOf(k string, from, to uint64) *pullerv1.ReadResponse {
	message := new(pullerv1.ReadResponse)
	for ts := from; ts < to; ts += 2 {
		message.Changes = encode(message.Changes, k, []uint64{ts})
	}
	return message
}

// The record is dropped in the midst of a replay only at some sizes of memory, so many are tried.
func TestAReplayStaysHiddenWhenMemoryRunsOutInItsMidst(t *testing.T) {
	replays := func(r keys.Range) *pullerv1.ReadResponse { return &pullerv1.ReadResponse{Replays: keys.Set{r}.Proto()} }
	for name, interruption := range map[string]*pullerv1.ReadResponse{
		"a late commit": commitsOf(key(1), 11, 12),
		"a second gap":  replays(keyRange(5, 6)),
	} {
		t.Run(name, func(t *testing.T) {
			for memoryBytes := int64(8 << 10); memoryBytes < 1<<20; memoryBytes += memoryBytes / 4 {
				playLeg(t, keys.Set{keyRange(0, 9)}, memoryBytes,
					commitsOf(key(1), 10, 20), commitsOf(key(2), 10, 2000), replays(keyRange(0, 3)),
					commitsOf(key(7), 10, 4000), interruption, commitsOf(key(2), 10, 2000))
			}
		})
	}
}

func TestARewindOfManyRangesComesInEventsThatAnyConsumerAccepts(t *testing.T) {
	var ranges keys.Set
	for i := range 50_000 {
		k := fmt.Sprintf("%060d", i)
		ranges = append(ranges, keys.Range{Start: k, End: keys.Next(k)})
	}
	var rewound int
	for _, rewind := range playLeg(t, ranges, 0, commitsOf(ranges[0].Start, 10, 2000), &pullerv1.ReadResponse{Replays: keys.Set{keys.Everything}.Proto()}) {
		rewound += len(rewind.Ranges)
		if size := proto.Size(rewind); size > 2<<20 {
			t.Errorf("a rewind has %d bytes", size)
		}
	}
	if rewound != len(ranges) {
		t.Errorf("%d ranges of %d were rewound", rewound, len(ranges))
	}
}

// Only the heir can say that the subscription has changed or gone, and it says so to probes too.
func TestARefusalReachesAStreamWhoseOwnerIsLost(t *testing.T) {
	for _, lost := range []condition{{down: true}, {hung: true}} {
		for _, refusal := range []error{position.Changed(), status.Error(codes.NotFound, "deleted"), status.Error(codes.Aborted, "sought")} {
			synctest.Test(t, func(t *testing.T) {
				cluster := newFakeCluster(1)
				cluster.set("a", lost)
				cluster.set("b", condition{refusal: refusal})
				ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
				defer cancel()
				if err := newConsumer(cluster, plenty).read(ctx, forever); !errors.Is(err, refusal) {
					t.Errorf("with an owner that is %+v, the stream ended with %v and not %v", lost, err, refusal)
				}
			})
		}
	}
}

func TestAnHeirsRefusalLeavesAWorkingLegAlone(t *testing.T) {
	script(t, plenty, writeFor, func(_ *testing.T, c *fakeCluster) {
		c.set("b", condition{refusal: status.Error(codes.FailedPrecondition, "another protocol")})
		c.hold(keys.Everything)
		time.Sleep(10 * time.Second)
		c.hold(keys.Range{})
	})
}

// Added keys that lie between followed ones cannot be outlined.
func TestAPlainConsumersPositionStaysSmallAndOwesEveryUnscannedKey(t *testing.T) {
	var ranges, unscanned keys.Set
	for i := range 100_000 {
		k := fmt.Sprintf("%060d", i)
		ranges = append(ranges, keys.Range{Start: k, End: keys.Next(k)})
		if scanned := i/1000 == 90; i%2 == 0 && !scanned {
			unscanned = append(unscanned, ranges[i])
		}
	}
	legs := scriptedLegs{newFakeCluster(1), func(_ bool, _ uint64, send deliver) error {
		return cmp.Or(send(&pullerv1.ReadResponse{ResolvedTs: 5}), errScriptEnded)
	}}
	legs.cut(nil, []string{"a"})
	var token []byte
	_ = Run(t.Context(), Config{
		Plan:    &pullerv1.Plan{Reader: new(pullerv1.Reader), Ranges: ranges.Proto(), Unscanned: unscanned.Proto(), Rolling: true, Layout: legs.layout},
		Cluster: legs, Memory: budget.New(plenty), Plain: true,
		Event: func(event *fairfeedv1.SubscribeResponse) error {
			token = append(token, event.GetCheckpoint().GetPosition()...)
			return nil
		},
	})
	_, at, err := position.Decode(token)
	if err != nil || len(token) > 2<<20 || len(unscanned.Subtract(at.Unscanned)) > 0 || at.Unscanned.Overlaps(ranges[90_500]) {
		t.Errorf("the position has %d bytes and %d ranges, and gives %v", len(token), len(at.Unscanned), err)
	}
}

// Every message of this leg needs longer than a leg may be silent, and nothing shows that it is on its way.
func TestALegThatIsLostAgainAndAgainGetsLonger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCluster(1)
		cluster.pause = 10 * deadAfter
		cluster.cut(nil, []string{"a"})
		c := newConsumer(cluster, plenty)
		c.at.Unscanned, cluster.rolling = nil, true
		for k := range cluster.commits {
			c.rowTS[k] = cluster.startTS
		}
		c.catchUp(t, time.Second)
	})
}

func TestALegLeavesADeadPullerForOneThatIsFarAway(t *testing.T) {
	script(t, plenty, writeFor, func(_ *testing.T, c *fakeCluster) {
		c.locked(func() { c.probeDelay = 2 * probeTimeout })
		c.set("a", condition{down: true})
	})
}

// Its heir has been stopped, and is expected back.
func TestASliceThatListsOnePullerIsReadElsewhereWhenThatIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := newFakeCluster(1)
		cluster.cut([]int{20}, []string{"a"}, []string{"c"})
		cluster.set("a", condition{down: true})
		newConsumer(cluster, plenty).catchUp(t, writeFor)
	})
}

func TestAPositionSaysThatItIsWidenedAndWhetherItsKeysWereCleared(t *testing.T) {
	var ranges, scattered keys.Set
	for i := range 2000 {
		k := fmt.Sprintf("%02000d", i)
		if ranges = append(ranges, keys.Range{Start: k, End: keys.Next(k)}); i%2 == 0 {
			scattered = append(scattered, ranges[i])
		}
	}
	reader := &pullerv1.Reader{Session: 1}
	for name, test := range map[string]struct {
		unscanned                   keys.Set
		replanTS                    uint64
		inherited, widened, cleared bool
	}{
		"small":               {unscanned: scattered[:2]},
		"large":               {unscanned: scattered, widened: true, cleared: true},
		"before its clear":    {unscanned: scattered, replanTS: 9, widened: true},
		"after a widened one": {unscanned: scattered[:2], inherited: true, widened: true, cleared: true},
	} {
		legs := scriptedLegs{newFakeCluster(1), func(_ bool, _ uint64, send deliver) error {
			return cmp.Or(send(&pullerv1.ReadResponse{ResolvedTs: 5}), errScriptEnded)
		}}
		legs.cut(nil, []string{"a"})
		plan := &pullerv1.Plan{Reader: reader, Ranges: ranges.Proto(), Unscanned: test.unscanned.Proto(), Rolling: true, ReplanTs: test.replanTS, Layout: legs.layout}
		plan.Position, _ = position.Encode(reader, position.Position{Widened: test.inherited})
		var token []byte
		_ = Run(t.Context(), Config{Plan: plan, Cluster: legs, Memory: budget.New(plenty), Plain: true, Event: func(event *fairfeedv1.SubscribeResponse) error {
			token = append(token, event.GetCheckpoint().GetPosition()...)
			return nil
		}})
		if _, at, err := position.Decode(token); err != nil || at.Widened != test.widened || at.Cleared != test.cleared || (at.Origin != nil) != (test.replanTS != 0) {
			t.Errorf("%s: widened %t, cleared %t, origin %v, error %v", name, at.Widened, at.Cleared, at.Origin, err)
		}
	}
}
