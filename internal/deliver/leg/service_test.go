package leg

import (
	"context"
	"log/slog"
	"math"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/capture/feed"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/deliver/backfill"
	"github.com/fairfeed/fairfeed/internal/deliver/refill"
	"github.com/fairfeed/fairfeed/internal/deliver/start"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/schedule/headroom"
)

var subscribed = keys.Set{{Start: "a", End: "c"}, {Start: "e", End: "i"}, {Start: "r", End: "s"}}

// emptyCatalog knows of no other subscription, and of no acknowledgement.
type emptyCatalog struct{ Catalog }

func (emptyCatalog) Progress(*catalog.Subscription) catalog.Progress       { return nil }
func (emptyCatalog) TicketLeft(sub *catalog.Subscription) admission.Ticket { return sub.Ticket() }

func (emptyCatalog) Rivals(admission.Ticket) admission.Rivals { return admission.Rivals{} }
func (emptyCatalog) All() []*catalog.Subscription             { return nil }
func (emptyCatalog) FirstCohortEnd() time.Time                { return time.Time{} }

type wholeCatalog interface {
	Catalog
	start.Catalog
}

func newService(c wholeCatalog) *Service {
	idle := feed.New(feed.Config{})
	return NewService(Config{
		Catalog: c, Feed: idle, Starts: start.New(idle, c, nil), Backfill: new(backfill.Pool), Sends: headroom.NewGate(1e15, 0),
		Refills: refill.NewShelf(refill.Config{}), CheckListed: func() error { return nil },
		Logger: slog.New(slog.DiscardHandler), Sockets: new(headroom.Sockets), Offers: func(keys.Range) error { return nil },
		Layout: func() *pullerv1.Layout { return &pullerv1.Layout{Version: 9} },
	})
}

// fixture is a service over a real catalog, which holds the subscription "orders".
type fixture struct {
	*Service
	t       *testing.T
	catalog *catalog.Catalog
	sub     *catalog.Subscription

	catalogConfig catalog.Config
}

func newFixture(t *testing.T) *fixture {
	t.Parallel()
	store := catalogtest.NewStore()
	config := catalog.Config{Etcd: catalogtest.Etcd(t), Store: store, Logger: slog.New(slog.DiscardHandler)}
	c := catalogtest.Must(catalog.Open(t.Context(), config))
	catalogtest.Background(t, c.Run)
	f := &fixture{Service: newService(c), t: t, catalog: c, catalogConfig: config}
	f.create()
	return f
}

func (f *fixture) create() {
	spec := catalogtest.Must(subscription.ParseSpec(&fairfeedv1.SubscriptionSpec{Name: "orders", Ranges: subscribed.Proto()}))
	f.sub = catalogtest.Must(f.catalog.Create(f.t.Context(), spec, admission.Census{}))
}

// sleeper returns another puller, which hears of no later change to the catalog.
func (f *fixture) sleeper() *Service {
	return newService(catalogtest.Must(catalog.Open(f.t.Context(), f.catalogConfig)))
}

func (f *fixture) open(request *fairfeedv1.SubscribeRequest) *pullerv1.Plan {
	request.Name = "orders"
	return catalogtest.Must(f.Open(f.t.Context(), request))
}

func (f *fixture) refuses(request *fairfeedv1.SubscribeRequest, code codes.Code, cause string) {
	f.t.Helper()
	request.Name = "orders"
	_, err := f.Open(f.t.Context(), request)
	catalogtest.WantError(f.t, err, code, cause)
}

func token(reader *pullerv1.Reader, ts uint64, unscanned ...keys.Range) []byte {
	return catalogtest.Must(position.Encode(reader, position.Position{TS: ts, Unscanned: unscanned}))
}

func TestOpenResumesFromThePositionOrElseTheAck(t *testing.T) {
	f := newFixture(t)
	start := f.sub.StartTS
	want := func(plan *pullerv1.Plan, ts uint64, unscanned ...keys.Range) {
		t.Helper()
		if plan.ResumeTs != ts || !slices.Equal(keys.SetFromProto(plan.Unscanned).Intersect(keys.SetFromProto(plan.Ranges)), unscanned) {
			t.Errorf("the plan is %v, want %d and %v", plan, ts, unscanned)
		}
	}
	first := f.open(new(fairfeedv1.SubscribeRequest))
	want(first, start, subscribed...)
	if err := f.catalog.Ack(t.Context(), "orders", token(first.Reader, start, subscribed[1])); err != nil {
		t.Fatal(err)
	}
	second := f.open(new(fairfeedv1.SubscribeRequest))
	want(second, start, subscribed[1])
	third := f.open(&fairfeedv1.SubscribeRequest{Position: token(first.Reader, start+1), LastWatermark: 42})
	want(third, start+1)

	if first.WatermarkFloor <= start || second.WatermarkFloor <= first.WatermarkFloor || third.WatermarkFloor != 42 {
		t.Errorf("the floors are %d, %d and %d; want two fresh timestamps and 42", first.WatermarkFloor, second.WatermarkFloor, third.WatermarkFloor)
	}
}

func TestOnlyAValidTakeoverFences(t *testing.T) {
	f := newFixture(t)
	reader := f.open(new(fairfeedv1.SubscribeRequest)).Reader
	other := proto.CloneOf(reader)
	other.Name = "payments"

	f.refuses(&fairfeedv1.SubscribeRequest{Position: []byte("nonsense")}, codes.InvalidArgument, "damaged")
	f.refuses(&fairfeedv1.SubscribeRequest{Position: token(other, 1)}, codes.InvalidArgument, "payments")
	f.refuses(&fairfeedv1.SubscribeRequest{Part: 1}, codes.InvalidArgument, "no part 1")
	f.refuses(&fairfeedv1.SubscribeRequest{Position: token(reader, 2*f.sub.StartTS)}, codes.InvalidArgument, "in the future")
	peeked := token(f.open(&fairfeedv1.SubscribeRequest{Peek: true}).Reader, f.sub.StartTS)
	f.refuses(&fairfeedv1.SubscribeRequest{Position: peeked}, codes.InvalidArgument, "from a peek")
	f.open(&fairfeedv1.SubscribeRequest{Position: peeked, Peek: true})
	f.open(&fairfeedv1.SubscribeRequest{Session: reader.Session})

	f.open(new(fairfeedv1.SubscribeRequest))
	f.refuses(&fairfeedv1.SubscribeRequest{Session: reader.Session}, codes.Aborted, "taken over")
}

func TestPullerThatMissedATakeoverRefusesTheOldSession(t *testing.T) {
	f := newFixture(t)
	old := f.open(new(fairfeedv1.SubscribeRequest)).Reader
	sleeper := f.sleeper()
	sleeper.recheckTimeout = time.Minute
	f.open(new(fairfeedv1.SubscribeRequest))

	_, err := sleeper.Open(t.Context(), &fairfeedv1.SubscribeRequest{Name: "orders", Session: old.Session, Position: token(old, f.sub.StartTS)})
	catalogtest.WantError(t, err, codes.Aborted, "taken over")
}

// beforeWrite is an etcd in which something happens just before each conditional transaction. The catalog's reads have no conditions.
type beforeWrite struct {
	clientv3.KV
	happen func()
}

func (kv beforeWrite) Txn(ctx context.Context) clientv3.Txn {
	return hookedTxn{kv.KV.Txn(ctx), kv.happen}
}

type hookedTxn struct {
	clientv3.Txn
	happen func()
}

func (txn hookedTxn) If(conditions ...clientv3.Cmp) clientv3.Txn {
	if len(conditions) > 0 {
		txn.happen()
	}
	return txn.Txn.If(conditions...)
}

// The acknowledgement lands between the takeover's read and its write, and does not fail that write.
func TestASuccessorBeginsAtAnAcknowledgementThatRacedItsTakeover(t *testing.T) {
	f := newFixture(t)
	old, acked := f.open(new(fairfeedv1.SubscribeRequest)).Reader, f.sub.StartTS+1
	etcd := catalogtest.Must(clientv3.New(clientv3.Config{Endpoints: f.catalogConfig.Etcd.Endpoints()}))
	defer etcd.Close()
	f.catalogConfig.Etcd = etcd
	sleeper := f.sleeper()
	etcd.KV = beforeWrite{etcd.KV, sync.OnceFunc(func() { // The later writes are the ledger's.
		if err := f.catalog.Ack(t.Context(), "orders", token(old, acked)); err != nil {
			t.Error(err)
		}
	})}
	if plan := catalogtest.Must(sleeper.Open(t.Context(), &fairfeedv1.SubscribeRequest{Name: "orders"})); plan.ResumeTs != acked {
		t.Errorf("it begins at %d, want %d", plan.ResumeTs, acked)
	}
}

func TestPullerThatMissedASeekOpensAPeekAfterIt(t *testing.T) {
	f := newFixture(t)
	sleeper := f.sleeper()
	sleeper.recheckTimeout = 0
	sought := catalogtest.Must(f.catalog.Seek(t.Context(), f.sub, 0, false, admission.Census{}))

	plan := catalogtest.Must(sleeper.Open(t.Context(), &fairfeedv1.SubscribeRequest{Name: "orders", Peek: true}))
	if plan.Reader.Generation != sought.Generation || plan.ResumeTs != sought.StartTS {
		t.Errorf("the plan is %v, want generation %d from %d", plan, sought.Generation, sought.StartTS)
	}
}

func TestPositionsDieWithTheirGeneration(t *testing.T) {
	f := newFixture(t)
	reader := f.open(new(fairfeedv1.SubscribeRequest)).Reader
	old := &fairfeedv1.SubscribeRequest{Position: token(reader, f.sub.StartTS)}
	catalogtest.Must(f.catalog.Seek(t.Context(), f.sub, 0, false, admission.Census{}))
	f.refuses(old, codes.Aborted, "a seek")
	f.refuses(&fairfeedv1.SubscribeRequest{Session: reader.Session}, codes.Aborted, "a seek")
	ofRemovedPart := proto.CloneOf(reader)
	ofRemovedPart.Part = 1
	_, err := f.admit(t.Context(), ofRemovedPart)
	catalogtest.WantError(t, err, codes.Aborted, "a seek")

	if err := f.catalog.Delete(t.Context(), "orders"); err != nil {
		t.Fatal(err)
	}
	f.create()
	f.refuses(old, codes.NotFound, "was deleted")
}

func TestMalformedLegIsRefused(t *testing.T) {
	f := newFixture(t)
	gap := &pullerv1.Leg{Reader: f.open(new(fairfeedv1.SubscribeRequest)).Reader, Span: keys.Range{Start: "c", End: "e"}.Proto()}
	catalogtest.WantError(t, f.Serve(t.Context(), &pullerv1.ReadRequest{Leg: gap}, nil), codes.InvalidArgument, "no keys")
	catalogtest.WantError(t, f.Serve(t.Context(), new(pullerv1.ReadRequest), nil), codes.InvalidArgument, "name")
}

func TestProbeSaysWhetherTheLogCouldServeALeg(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m, service := startModel(t, 1, 1<<30, 300*time.Millisecond, 0)
		service.config.Catalog = oneSubscription{}
		defer m.log.Pin(keys.Set{keys.Everything}, 0).Close()
		began := now()
		time.Sleep(time.Minute)
		m.gapIn('f')
		gap := now()
		time.Sleep(time.Second)
		pastGap := keys.Timeline{{Range: shard('f'), TS: gap}}.Proto()
		for name, c := range map[string]struct {
			leg             *pullerv1.Leg
			abreast, covers bool
		}{
			"the log has it all":           {&pullerv1.Leg{ProgressTs: gap}, true, true},
			"it lacks one shard":           {&pullerv1.Leg{ProgressTs: began}, true, false},
			"which the stream has already": {&pullerv1.Leg{ProgressTs: began, Ahead: pastGap}, true, true},
			"the stream is far ahead":      {&pullerv1.Leg{ProgressTs: tso.Add(now(), time.Minute)}, false, false},
		} {
			c.leg.Reader = new(pullerv1.Reader)
			if got := catalogtest.Must(service.Probe(t.Context(), c.leg)); got.Abreast != c.abreast || got.Covers != c.covers {
				t.Errorf("%s: it answered %v", name, got)
			}
		}
		for progress, nearly := range map[uint64]bool{began: false, tso.Add(gap, -3*time.Second): true} {
			got := catalogtest.Must(service.Probe(t.Context(), &pullerv1.Leg{Reader: new(pullerv1.Reader), ProgressTs: progress}))
			if got.NearlyCovers != nearly {
				t.Errorf("lacking %v of one shard, it answered %v", tso.Sub(gap, progress), got)
			}
		}
	})
}

// oneSubscription admits any reader to the subscribed keys.
type oneSubscription struct{ emptyCatalog }

func (oneSubscription) Identify(context.Context, *pullerv1.Reader) (*catalog.Subscription, error) {
	return &catalog.Subscription{Parts: []catalog.Part{{Ranges: subscribed}}}, nil
}

func TestOpenLegObeysPauseAndTakeover(t *testing.T) {
	f := newFixture(t)
	reader := f.open(new(fairfeedv1.SubscribeRequest)).Reader
	paused := catalogtest.Must(f.catalog.Update(t.Context(), &fairfeedv1.UpdateSubscriptionRequest{Name: "orders", Paused: new(true)}))
	var sent []*pullerv1.ReadResponse
	l := newLeg(f.Service, paused, &pullerv1.ReadRequest{Leg: &pullerv1.Leg{Reader: reader}}, func(message *pullerv1.ReadResponse) (err error) {
		sent = append(sent, message)
		if len(sent) == 1 {
			_, err = f.catalog.Update(t.Context(), &fairfeedv1.UpdateSubscriptionRequest{Name: "orders", Paused: new(false)})
		}
		return err
	})
	startHeartbeat(t, l)
	if err := l.send(t.Context(), &pullerv1.ReadResponse{ResolvedTs: 5}); err != nil {
		t.Fatal(err)
	}
	if sent[0].WaitingFor != "the subscription to be resumed" || sent[len(sent)-1].ResolvedTs != 5 {
		t.Errorf("it sent %v", sent)
	}

	f.open(new(fairfeedv1.SubscribeRequest))
	catalogtest.WantError(t, l.send(t.Context(), &pullerv1.ReadResponse{ResolvedTs: 6}), codes.Aborted, "taken over")
}

func TestAPullerThatNoChangeWouldWaitForTakesNoStreamFurther(t *testing.T) {
	f := newFixture(t)
	request := &pullerv1.ReadRequest{Leg: &pullerv1.Leg{Reader: f.open(&fairfeedv1.SubscribeRequest{Peek: true}).Reader}}
	l := newLeg(f.Service, f.sub, request, func(message *pullerv1.ReadResponse) error {
		t.Errorf("it sent %v", message)
		return nil
	})
	f.config.CheckListed = func() error { return status.Error(codes.Unavailable, "out of touch") }
	catalogtest.WantError(t, l.send(t.Context(), &pullerv1.ReadResponse{ResolvedTs: 5}), codes.Unavailable, "out of touch")
	_, err := f.Probe(t.Context(), request.Leg)
	catalogtest.WantError(t, err, codes.Unavailable, "out of touch")
}

// The memory limit can refuse a large message and leave its stream open.
func TestALegSendsNothingAfterAMessageThatFailed(t *testing.T) {
	f := newFixture(t)
	request := &pullerv1.ReadRequest{Leg: &pullerv1.Leg{Reader: f.open(new(fairfeedv1.SubscribeRequest)).Reader}}
	l := newLeg(f.Service, f.sub, request, func(message *pullerv1.ReadResponse) error {
		if len(message.Pages) == 0 {
			t.Errorf("it went on to send %v", message)
			return nil
		}
		return status.Error(codes.Unavailable, "no memory")
	})
	startHeartbeat(t, l)
	page := &pullerv1.ReadResponse{Pages: []*pullerv1.Progress{{Range: keys.Everything.Proto(), Ts: 5}}}
	catalogtest.WantError(t, l.send(t.Context(), page), codes.Unavailable, "no memory")
	// The log's goroutine has yet to hear that the repair's has failed.
	catalogtest.WantError(t, l.send(t.Context(), &pullerv1.ReadResponse{ResolvedTs: 5}), codes.Unavailable, "no memory")
}

func TestAnImportEndsAPeekButKeepsItsPosition(t *testing.T) {
	f := newFixture(t)
	peek := f.open(&fairfeedv1.SubscribeRequest{Peek: true})
	export := catalogtest.Must(f.catalog.ExportPage(t.Context(), nil))
	if err := f.catalog.Delete(t.Context(), "orders"); err != nil {
		t.Fatal(err)
	}
	catalogtest.Must(f.catalog.Import(t.Context(), export, func(context.Context, keys.Set) (admission.Census, error) { return admission.Census{}, nil }))
	_, err := f.admit(t.Context(), peek.Reader)
	catalogtest.WantError(t, err, codes.Aborted, "import")
	catalogtest.Must(f.admit(t.Context(), f.open(&fairfeedv1.SubscribeRequest{Peek: true, Position: peek.Position}).Reader))
}

func TestAnExportFromBeforeASeekHidesNoTakeoverSince(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	export := catalogtest.Must(f.catalog.ExportPage(ctx, nil))
	catalogtest.Must(f.catalog.Seek(ctx, f.catalog.Cached("orders"), 0, false, admission.Census{}))
	displaced := f.open(&fairfeedv1.SubscribeRequest{}).Reader
	f.open(&fairfeedv1.SubscribeRequest{})
	if err := f.catalog.Delete(ctx, "orders"); err != nil {
		t.Fatal(err)
	}
	catalogtest.Must(f.catalog.Import(ctx, export, func(context.Context, keys.Set) (admission.Census, error) { return admission.Census{}, nil }))
	_, err := f.Open(ctx, &fairfeedv1.SubscribeRequest{Name: "orders", Session: displaced.Session})
	catalogtest.WantError(t, err, codes.Aborted, "taken over")
}

func TestLateTakeoverDoesNotFenceItsRetry(t *testing.T) {
	f := newFixture(t)
	request := &fairfeedv1.SubscribeRequest{ReplacesSession: new(uint64)}
	retry := f.open(request).Reader

	if late := f.open(request); late.Reader != nil || late.GetCurrentSession() != retry.Session {
		t.Errorf("the late request got %v", late)
	}
	f.open(&fairfeedv1.SubscribeRequest{Session: retry.Session})
}

// A sink trusts its stored position only while that is of the subscription's division.
func TestPositionsKeepTheirSubscriptionsDivision(t *testing.T) {
	f := newFixture(t)
	noCensus := func(context.Context, keys.Set) (admission.Census, error) { return admission.Census{}, nil }
	request := &fairfeedv1.SubscribeRequest{}
	// follow does what the pipeline does after a change: it opens again at its last checkpoint, and acknowledges the next.
	follow := func(change catalog.Change) (*catalog.Subscription, *pullerv1.Reader) {
		change.Name = "orders"
		sub := catalogtest.Must(f.catalog.Change(t.Context(), change, noCensus))
		plan := f.open(request)
		request.Session = plan.Reader.Session
		request.Position = catalogtest.Must(position.Encode(plan.Reader, position.Position{TS: plan.ResumeTs}))
		if err := f.catalog.Ack(t.Context(), "orders", request.Position); err != nil {
			t.Fatal(err)
		}
		return sub, plan.Reader
	}
	follow(catalog.Change{Parts: 1})
	f.catalogConfig.Store.(*catalogtest.Store).Advance(30 * 24 * time.Hour)
	sub, reader := follow(catalog.Change{Add: keys.Set{{Start: "x", End: "y"}}, ChangesOnly: true})
	if reader.Division != sub.Division {
		t.Errorf("the running stream's positions have division %d, and the subscription has %d", reader.Division, sub.Division)
	}
}

// No witness knows of that epoch, as when others have read here since, or all the witnesses were lost.
func TestAPositionOfALaterEpochGetsALaterOneStillAndItsRows(t *testing.T) {
	f := newFixture(t)
	elsewhere := f.open(new(fairfeedv1.SubscribeRequest)).Reader
	if again := f.open(&fairfeedv1.SubscribeRequest{Position: token(elsewhere, f.sub.StartTS)}); again.Reader.Epoch != f.sub.Epoch {
		t.Fatal("a position of this epoch has ended it")
	}
	elsewhere.Epoch = math.MaxInt64
	f.refuses(&fairfeedv1.SubscribeRequest{Position: token(elsewhere, f.sub.StartTS)}, codes.InvalidArgument, "future")

	elsewhere.Epoch = catalogtest.Must(f.catalog.Now(t.Context()))
	back := &fairfeedv1.SubscribeRequest{Position: token(elsewhere, f.sub.StartTS)}
	plan := f.open(back)
	if plan.Reader.Epoch < elsewhere.Epoch || len(plan.Unscanned) == 0 {
		t.Errorf("after epoch %d the plan is %v", elsewhere.Epoch, plan)
	}
	if f.open(back).Reader.Epoch != plan.Reader.Epoch {
		t.Error("it was mended twice")
	}
}

func TestAPositionThatWentOnWithoutAnExportsAddedKeysGoesBackForThem(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	noCensus := func(context.Context, keys.Set) (admission.Census, error) { return admission.Census{}, nil }
	without := f.open(new(fairfeedv1.SubscribeRequest)).Reader
	catalogtest.Must(f.catalog.Change(ctx, catalog.Change{Name: "orders", Add: keys.Set{{Start: "x", End: "z"}}, ChangesOnly: true}, noCensus))
	with := proto.CloneOf(without)
	with.Edition = f.catalog.Cached("orders").Edition
	exportedTS := catalogtest.Must(f.catalog.Now(ctx))
	if err := f.catalog.Ack(ctx, "orders", token(with, exportedTS)); err != nil {
		t.Fatal(err)
	}
	export, laterTS := catalogtest.Must(f.catalog.ExportPage(ctx, nil)), catalogtest.Must(f.catalog.Now(ctx))
	wantResume := func(issued *pullerv1.Reader, want uint64) {
		t.Helper()
		if plan := f.open(&fairfeedv1.SubscribeRequest{Position: token(issued, laterTS)}); plan.ResumeTs != want {
			t.Errorf("it resumes at %d, want %d", plan.ResumeTs, want)
		}
	}
	wantResume(without, laterTS)

	if err := f.catalog.Delete(ctx, "orders"); err != nil {
		t.Fatal(err)
	}
	catalogtest.Must(f.catalog.Import(ctx, export, noCensus))
	wantResume(without, exportedTS)
	wantResume(with, laterTS)
}
