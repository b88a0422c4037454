package admin

import (
	"context"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	"go.etcd.io/etcd/api/v3/etcdserverpb"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/front/monitor"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// leaveUnacknowledged makes puller a report that it has sent the first shards of "orders" so far past its position.
func (w *world) leaveUnacknowledged(count int, delay time.Duration) {
	sent := tso.Add(w.show("orders").CheckpointTs, delay)
	w.Advance(delay)
	leg := &peerv1.LegReport{Span: shards(0, count), Phase: peerv1.LegReport_LOG, SentTs: sent}
	w.report("a", &peerv1.SubscriptionReport{Name: "orders", Legs: []*peerv1.LegReport{leg}})
}

func wantConsumerSpared(t *testing.T, sub *fairfeedv1.Subscription, reason string) {
	t.Helper()
	wantState(t, sub, fairfeedv1.Subscription_RUNNING, reason)
	if (monitor.Subscription{Subscription: sub}).ConsumerInTrouble() || sub.Parts[0].ConsumerDelaySeconds > 0 || strings.Contains(sub.StateReason, "consumer") {
		t.Errorf("the consumer is blamed: %v", sub)
	}
}

func TestAConsumerIsNotBlamedWhileASilentPullerKeepsItFromItsTurn(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.consume("orders", must(w.create(snapshotOf("orders", 10))).StartTs)
	w.leaveUnacknowledged(10, time.Minute)
	w.report("b", &peerv1.SubscriptionReport{Name: "orders", Relays: []*peerv1.RelayReport{{WaitingFor: "any lease from puller c", AwaitsTurn: true}}})
	wantConsumerSpared(t, w.show("orders"), "any lease from puller c")
}

func TestAnOutageOfEtcdIsNamedInPlaceOfTheConsumer(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.consume("orders", must(w.create(snapshotOf("orders", 10))).StartTs)
	w.leaveUnacknowledged(10, time.Minute)
	w.reports["b"].Puller = &fairfeedv1.PullerStatus{EtcdError: "etcd does not answer"}
	wantState(t, w.show("orders"), fairfeedv1.Subscription_RUNNING, "waiting for its consumer") // b has none of its keys
	w.reports["a"].Puller, w.reports["b"].Puller = w.reports["b"].Puller, nil
	wantConsumerSpared(t, w.show("orders"), "etcd does not answer, says puller a")

	w.reports["a"] = &peerv1.InspectResponse{}
	_ = w.etcd.Close()
	if got := w.show("orders").EtcdError; !strings.Contains(got, "from the puller's cache") {
		t.Errorf("the first answer without etcd says %q", got)
	}
	for deadline := time.Now().Add(time.Minute); w.cfg.Catalog.EtcdError() == "" && time.Now().Before(deadline); {
		time.Sleep(100 * time.Millisecond)
	}
	wantConsumerSpared(t, w.show("orders"), "etcd does not answer")
}

func TestAnAlarmOfEtcdIsNamedInPlaceOfTheConsumer(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.consume("orders", must(w.create(snapshotOf("orders", 10))).StartTs)
	w.leaveUnacknowledged(10, time.Minute)
	must(etcdserverpb.NewMaintenanceClient(w.etcd.ActiveConnection()).Alarm(t.Context(), &etcdserverpb.AlarmRequest{
		Action: etcdserverpb.AlarmRequest_ACTIVATE, MemberID: 1, Alarm: etcdserverpb.AlarmType_NOSPACE,
	}))
	for deadline := time.Now().Add(time.Minute); w.cfg.Catalog.EtcdError() == "" && time.Now().Before(deadline); {
		time.Sleep(100 * time.Millisecond)
	}
	wantConsumerSpared(t, w.show("orders"), "etcd has raised an alarm")
}

func TestAConsumerIsNotBlamedWhileSomeOfItsKeysAreNotSent(t *testing.T) {
	w := newWorld(t)
	w.consume("orders", must(w.create(snapshotOf("orders", 1000))).StartTs)
	w.leaveUnacknowledged(boundary, time.Minute)
	wantConsumerSpared(t, w.show("orders"), "its stream to reach the pullers")
	w.frozen = "b"
	wantConsumerSpared(t, w.show("orders"), "no answer from puller b")
}

// The alerts on lag go by the watermark. A consumer that hangs does not open its leg again after a puller's restart.
func TestKeysWithNoLegCountInTheWatermarkAsFarAsTheyAreAcknowledged(t *testing.T) {
	w := newWorld(t)
	w.consume("orders", must(w.create(snapshotOf("orders", 1000))).StartTs)
	w.leaveUnacknowledged(boundary, time.Minute)
	if sub := w.show("orders"); sub.WatermarkTs != sub.CheckpointTs {
		t.Errorf("the watermark is %d, and the checkpoint %d", sub.WatermarkTs, sub.CheckpointTs)
	}
}

// patientSinks has every sink deliver, and flush every ten minutes.
type patientSinks struct{ Sinks }

func (patientSinks) Answers(context.Context, string) bool { return true }

func (patientSinks) PartsWithoutRoom(string) int { return 0 }

func (patientSinks) OwnParts(string) int { return 0 }

func (patientSinks) FlushInterval(string) time.Duration { return 10 * time.Minute }

func (patientSinks) Status(*catalog.Subscription) []*fairfeedv1.SinkStatus {
	return []*fairfeedv1.SinkStatus{{State: fairfeedv1.SinkStatus_DELIVERING}}
}

func TestASinkIsNotStalledWithinItsFlushInterval(t *testing.T) {
	w := newWorld(t)
	w.cfg.Sinks = patientSinks{}
	w.consume("orders", must(w.create(snapshotOf("orders", 10))).StartTs)
	must(w.cfg.Catalog.SinkState.SetSink(w.ctx, w.cfg.Catalog.Cached("orders"), "file:///orders"))
	w.leaveUnacknowledged(10, 9*time.Minute)
	wantConsumerSpared(t, w.show("orders"), "next flush, which comes every 10m")
	w.leaveUnacknowledged(10, 13*time.Minute)
	sub := w.show("orders")
	wantState(t, sub, fairfeedv1.Subscription_RUNNING, "its sink, which is 3m0s late")
	if !sub.Parts[0].Stalled {
		t.Errorf("a sink that hangs is not stalled: %v", sub)
	}
}

// interrupted does something once, while the pullers are being asked.
type interrupted struct {
	*world
	meanwhile func()
}

func (i interrupted) Conn(addr string) grpc.ClientConnInterface {
	i.meanwhile()
	return i.world.Conn(addr)
}

func TestAStatusThatOverlapsAChangeOrADeleteKeepsThePosition(t *testing.T) {
	for name, operate := range map[string]func(context.Context, *world) error{
		"change": func(ctx context.Context, w *world) error {
			_, err := w.cfg.Catalog.Change(ctx, catalog.Change{Name: "orders", Remove: keys.SetFromProto([]*fairfeedv1.KeyRange{shards(0, 1)}), Parts: 2, ChangesOnly: true}, w.takeCensus)
			return err
		},
		"delete": func(ctx context.Context, w *world) error { return w.cfg.Catalog.Delete(ctx, "orders") },
	} {
		w := newWorld(t)
		must(w.create(snapshotOf("orders", 10)))
		acked := w.Advance(time.Hour)
		w.consume("orders", acked)
		w.Advance(time.Second)
		w.cfg.Peers = interrupted{w, sync.OnceFunc(func() {
			if err := operate(w.ctx, w); err != nil {
				t.Error(err)
			}
		})}
		if sub := w.show("orders"); sub.CheckpointTs != acked || sub.Scan != nil {
			t.Errorf("during a %s, with %d acknowledged, the status is %v", name, acked, sub)
		}
	}
}

func TestAStreamThatHasGivenUpItsLegsIsStillConnected(t *testing.T) {
	t.Parallel()
	w := newWorld(t)
	w.consume("orders", must(w.create(snapshotOf("orders", 10))).StartTs)
	schemas := &peerv1.LegReport{SentTs: w.show("orders").CheckpointTs, WaitingFor: "transaction 7"}
	w.Advance(time.Minute)
	w.report("a", &peerv1.SubscriptionReport{Name: "orders", SchemaLegs: []*peerv1.LegReport{schemas}})
	sub := w.show("orders")
	if wantConsumerSpared(t, sub, "which wait for transaction 7"); !sub.Parts[0].Connected {
		t.Error("it counts as having no consumer")
	}
}

// unplacedSinks has no process that runs them.
type unplacedSinks struct{ patientSinks }

func (unplacedSinks) WhyWaiting(*catalog.Subscription, int) string { return "no process runs sinks" }

func (unplacedSinks) Status(*catalog.Subscription) []*fairfeedv1.SinkStatus {
	return []*fairfeedv1.SinkStatus{{State: fairfeedv1.SinkStatus_WAITING}}
}

func TestAClusterIsNotSettledWhileNoProcessRunsASink(t *testing.T) {
	w := newWorld(t)
	w.cfg.Sinks = patientSinks{}
	must(w.create(snapshotOf("orders", 10)))
	must(w.cfg.Catalog.SinkState.SetSink(w.ctx, w.cfg.Catalog.Cached("orders"), "file:///orders"))
	if reason := w.unplacedSink(w.ctx); reason != "" {
		t.Fatalf("at first it waits for %s", reason)
	}
	w.cfg.Sinks = unplacedSinks{}
	if reason := w.unplacedSink(w.ctx); !strings.Contains(reason, "the sink of orders") {
		t.Errorf("it waits for %q", reason)
	}
	must(w.UpdateSubscription(w.ctx, &fairfeedv1.UpdateSubscriptionRequest{Name: "orders", Paused: new(true)}))
	if reason := w.unplacedSink(w.ctx); reason != "" {
		t.Errorf("after a pause it waits for %s", reason)
	}
}
