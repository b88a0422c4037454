package catalog

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/control/catalog/command"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

var wantError, scattered = catalogtest.WantError, catalogtest.Scattered

func must[T any](value T, err error) T { return catalogtest.Must(value, err) }

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// world is one store and its etcd, with a running catalog.
type world struct {
	*Catalog
	t    testing.TB
	ctx  context.Context
	fake *catalogtest.Store
	// pd has the ledger, and etcd the catalog.
	pd, etcd *clientv3.Client
}

func newWorld(t testing.TB) *world { return newWorldOn(t, catalogtest.Etcd(t)) }

func newWorldOn(t testing.TB, etcd *clientv3.Client) *world {
	w := newStore(t).start(etcd, Config{})
	catalogtest.Background(t, w.Run)
	return w
}

// newStillWorld is a world whose catalog does not run, and so outlasts an upgrade.
func newStillWorld(t testing.TB) *world { return newStore(t).start(catalogtest.Etcd(t), Config{}) }

// newWorldToRestore beats only when it is told to. A catalog that went on by itself would be a living original beside its backup.
func newWorldToRestore(t testing.TB) *world {
	w := newStillWorld(t)
	catalogtest.Background(t, func(ctx context.Context) error { return w.Run(Stepped(ctx)) })
	catalogtest.Background(t, func(ctx context.Context) error {
		w.follow(ctx)
		return nil
	})
	return w
}

// newStore is a world with no catalog yet.
func newStore(t testing.TB) *world {
	return &world{t: t, ctx: t.Context(), fake: catalogtest.NewStore(), pd: catalogtest.Etcd(t)}
}

func (w *world) safepoint(ctx context.Context) (uint64, error) { return w.Catalog.pd.Safepoint(ctx) }

// planCreate takes a create as far as its draft.
func (w *world) planCreate(request Spec) *acceptance {
	a := must(w.prepareCreate(w.ctx, command.Creation{Spec: request, Division: admission.Contiguous(nil)}))
	check(w.t, w.plan(w.ctx, a))
	return a
}

func (w *world) openOn(etcd *clientv3.Client) *Catalog { return w.start(etcd, Config{}).Catalog }

// start opens a puller's catalog on w's store. It does not run.
func (w *world) start(etcd *clientv3.Client, config Config) *world {
	config.Etcd, config.Store, config.Ledger, config.Logger = etcd, w.fake, cmp.Or(config.Ledger, w.pd), slog.New(slog.DiscardHandler)
	w.fake.TimeLeases(cmp.Or(config.Ledger, etcd))
	return &world{must(Open(w.ctx, config)), w.t, w.ctx, w.fake, w.pd, etcd}
}

// deaf opens another puller's catalog, whose watch never delivers.
func (w *world) deaf() *Catalog {
	c := w.openOn(w.etcd)
	catalogtest.Background(w.t, func(ctx context.Context) error {
		c.commitWrites(ctx)
		return nil
	})
	return c
}

func (w *world) create(name string, parts uint32, ranges ...keys.Range) *Subscription {
	return must(w.Create(w.ctx, spec(name, parts, ranges...), admission.Census{}))
}

// createContiguous gives each part as many of the ranges, in order, as format 1 did.
func (w *world) createContiguous(request Spec, census admission.Census) {
	var cuts []string
	for part := 1; part < int(request.Options.Parts); part++ {
		cuts = append(cuts, request.Ranges[part*len(request.Ranges)/int(request.Options.Parts)].Start)
	}
	must(w.createDivided(w.ctx, request, admission.Contiguous(cuts), census))
}

// consume creates a one-part subscription and takes it over.
func (w *world) consume(name string) *Subscription {
	w.create(name, 1, span("a", "z"))
	return must(w.TakeOver(w.ctx, name, 0, nil))
}

func (w *world) storedMeta() *catalogv1.Meta {
	meta := new(catalogv1.Meta)
	check(w.t, proto.Unmarshal(must(w.etcd.Get(w.ctx, backend.MetaKey)).Kvs[0].Value, meta))
	return meta
}

func (w *world) storedHold() *catalogv1.Hold {
	return backend.DecodeHold(backend.FirstKV(must(w.etcd.Txn(w.ctx).Then(clientv3.OpGet(backend.HoldKey)).Commit()), 0).Value)
}

func (w *world) revision() int64 { return must(w.etcd.Get(w.ctx, backend.MetaKey)).Header.Revision }

// writeCount is the revision less the heartbeats, which come at any time.
func (w *world) writeCount() int64 {
	resp := must(w.Catalog.etcd.Txn(w.ctx, nil, clientv3.OpGet(backend.BeatKey)))
	return resp.Header.Revision - backend.FirstKV(resp, 0).Version
}

func (w *world) count(prefix string) int64 {
	return must(w.etcd.Get(w.ctx, prefix, clientv3.WithPrefix(), clientv3.WithCountOnly())).Count
}

func (w *world) wantHeld(want ...uint64) {
	w.t.Helper()
	if held := w.fake.Held(); !slices.Equal(held, want) {
		w.t.Fatalf("the store holds %v, want %v", held, want)
	}
}

func span(start, end string) keys.Range { return keys.Range{Start: start, End: end} }

func spec(name string, parts uint32, ranges ...keys.Range) Spec {
	return must(subscription.ParseSpec(&fairfeedv1.SubscriptionSpec{Name: name, Parts: parts, Ranges: keys.Set(ranges).Proto()}))
}

func reader(sub *Subscription, part uint32) *pullerv1.Reader {
	return &pullerv1.Reader{Name: sub.Name, SubscriptionId: sub.ID, Generation: sub.Generation, Part: part, Session: sub.Parts[part].Session, Edition: sub.Edition, Division: sub.Division}
}

func token(sub *Subscription, part uint32, ts uint64, unscanned ...keys.Range) []byte {
	return must(position.Encode(reader(sub, part), position.Position{TS: ts, Unscanned: unscanned}))
}

func wantPosition(t testing.TB, got position.Position, ts uint64, unscanned ...keys.Range) {
	t.Helper()
	if got.TS != ts || !slices.Equal(got.Unscanned, unscanned) {
		t.Fatalf("the position is %v, want %d and %v", got, ts, unscanned)
	}
}

// eventually waits for done until the test's own deadline.
func eventually(done func() bool) {
	for !done() {
		time.Sleep(5 * time.Millisecond)
	}
}

func closed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func noCensus(context.Context, keys.Set) (admission.Census, error) { return admission.Census{}, nil }

// Fail marks sub as failed, as the keeper would, unless its generation is over.
func (c *Catalog) Fail(ctx context.Context, sub *Subscription, reason string) error {
	_, err := c.Modify(ctx, sub.Name, func(current *Subscription, head *catalogv1.Head) error {
		if current.SameAcceptance(sub) && head.Failure == "" {
			head.Failure = reason
		}
		return nil
	})
	return err
}

// Acked returns the cached position of one part.
func (c *Catalog) Acked(sub *Subscription, part uint32) position.Position {
	return c.Progress(sub)[part].Position(sub.Parts[part].Ranges)
}

// ReadAcked is a linearizable Acked. It fails if sub was deleted or sought.
func (c *Catalog) ReadAcked(ctx context.Context, sub *Subscription, part uint32) (position.Position, error) {
	if err := sub.CheckPart(part); err != nil {
		return position.Position{}, err
	}
	e, err := c.read(ctx, sub.Name)
	if err != nil {
		return position.Position{}, err
	}
	if err := e.CheckReader(&pullerv1.Reader{SubscriptionId: sub.ID, Generation: sub.Generation, Division: e.Division}); err != nil {
		return position.Position{}, err
	}
	return e.Progress[part].Position(sub.Parts[part].Ranges), nil
}

func (c *Catalog) Export(ctx context.Context) (*fairfeedv1.Export, error) {
	return c.ExportPage(ctx, nil)
}
