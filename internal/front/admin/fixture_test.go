package admin

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/version"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/control/census/censustest"
	"github.com/fairfeed/fairfeed/internal/control/cluster"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

const (
	storeShards  = 500_000
	storeNodes   = 60
	rowsPerShard = 10
	// Puller a owns the shards before boundary, and b the rest.
	boundary = 300
)

var wantError = catalogtest.WantError

func must[T any](value T, err error) T { return catalogtest.Must(value, err) }

func key(shard int) string { return fmt.Sprintf("k%08d", shard) }

func shards(from, to int) *fairfeedv1.KeyRange {
	return keys.Range{Start: key(from), End: key(to)}.Proto()
}

type placement = censustest.Store

// world is a store, two pullers that say what the test tells them to, and the service.
type world struct {
	*catalogtest.Store
	placement
	*Service
	ctx     context.Context
	etcd    *clientv3.Client
	reports map[string]*peerv1.InspectResponse
	frozen  string
}

func newWorld(t testing.TB) *world {
	w := &world{Store: catalogtest.NewStore(), ctx: t.Context(), reports: map[string]*peerv1.InspectResponse{"a": {}, "b": {}}}
	w.placement = placement{Shards: storeShards, Nodes: storeNodes, RowsPerShard: rowsPerShard, Start: key, Fail: func(ctx context.Context) error {
		_, err := w.Now(ctx)
		return err
	}}
	w.etcd = catalogtest.Etcd(t)
	logger := slog.New(slog.DiscardHandler)
	c := must(catalog.Open(w.ctx, catalog.Config{Etcd: w.etcd, Store: w.Store, Logger: logger}))
	catalogtest.Background(t, c.Run)
	w.Service = New(Config{Catalog: c, Store: w, Member: w, Peers: w, Sinks: patientSinks{}, ScanCap: 6, Logger: logger})
	return w
}

func (w *world) CheckKeys(context.Context, keys.Set) error { return nil }

func (w *world) Nodes(context.Context) ([]tikv.Node, error) {
	return []tikv.Node{{ID: 2, Address: "node2"}, {ID: 1, Address: "node1"}}, nil
}

func (w *world) View() *cluster.View {
	cut := key(boundary) + "/mid-shard"
	return &cluster.View{
		Members: []cluster.Info{{Address: "a", Protocol: version.Protocol}, {Address: "b", Protocol: version.Protocol}},
		Layout: &pullerv1.Layout{Slices: []*fairfeedv1.Slice{
			{Range: keys.Range{End: cut}.Proto(), Pullers: []string{"a", "b"}},
			{Range: keys.Range{Start: cut, End: keys.Infinity}.Proto(), Pullers: []string{"b", "a"}},
		}},
	}
}

func (w *world) Conn(addr string) grpc.ClientConnInterface {
	return fakePeer{report: w.reports[addr], frozen: w.frozen == addr}
}

type fakePeer struct {
	grpc.ClientConnInterface
	report *peerv1.InspectResponse
	frozen bool
}

func (p fakePeer) Invoke(ctx context.Context, _ string, _, reply any, _ ...grpc.CallOption) error {
	if p.frozen {
		<-ctx.Done()
		return errors.New("deadline exceeded")
	}
	proto.Merge(reply.(proto.Message), p.report)
	return nil
}

func (w *world) create(spec *fairfeedv1.SubscriptionSpec) (*fairfeedv1.Subscription, error) {
	return w.CreateSubscription(w.ctx, &fairfeedv1.CreateSubscriptionRequest{Spec: spec})
}

func snapshotOf(name string, count int) *fairfeedv1.SubscriptionSpec {
	return &fairfeedv1.SubscriptionSpec{Name: name, Ranges: []*fairfeedv1.KeyRange{shards(0, count)}}
}

func (w *world) show(name string) *fairfeedv1.Subscription {
	return must(w.DescribeSubscription(w.ctx, &fairfeedv1.DescribeSubscriptionRequest{Name: name}))
}

// measure makes a puller report that a shard's snapshot takes this long.
func (w *world) measure(seconds float64) {
	w.reports["a"].ScanCosts = []*peerv1.ScanCost{{NodeId: 1, SlotSecondsPerShard: seconds, ShardsMeasured: 100}}
	w.Service.reports.at = time.Time{}
}

func (w *world) report(puller string, report *peerv1.SubscriptionReport) {
	w.reports[puller].Subscriptions = []*peerv1.SubscriptionReport{report}
}

// consume takes over part 0 and acknowledges a position.
func (w *world) consume(name string, ts uint64, unscanned ...*fairfeedv1.KeyRange) {
	w.acknowledge(name, position.Position{TS: ts, Unscanned: keys.SetFromProto(unscanned)})
}

func (w *world) acknowledge(name string, at position.Position) {
	sub := must(w.cfg.Catalog.TakeOver(w.ctx, name, 0, nil))
	reader := &pullerv1.Reader{Name: name, SubscriptionId: sub.ID, Generation: sub.Generation, Session: sub.Parts[0].Session}
	token := must(position.Encode(reader, at))
	must(w.Ack(w.ctx, &fairfeedv1.AckRequest{Name: name, Position: token}))
}

func wantState(t *testing.T, sub *fairfeedv1.Subscription, state fairfeedv1.Subscription_State, reason string) {
	t.Helper()
	if sub.State != state || !strings.Contains(sub.StateReason, reason) {
		t.Errorf("the state is %s (%s), want %s (%s)", sub.State, sub.StateReason, state, reason)
	}
}

func (*world) HotShards(context.Context, int) ([]tikv.HotShard, error) { return nil, nil }
