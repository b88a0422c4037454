package catalog

import (
	"bytes"
	"context"
	"encoding/json"
	"maps"
	"math"
	"os"
	"reflect"
	"runtime/debug"
	"slices"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/convert"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

const goldenFile = "testdata/format-1.json"

// goldenClock gives the ledger another clock, since the golden records have this one's first timestamps.
type goldenClock struct {
	*catalogtest.Store
	ledgers *catalogtest.Store
	w       *world
}

func (c goldenClock) Now(ctx context.Context) (uint64, error) {
	if c.w.Catalog == nil || bytes.Contains(debug.Stack(), []byte(").withRegistry")) {
		return c.ledgers.Now(ctx)
	}
	return c.Store.Now(ctx)
}

// A catalog that format 1 stored must read as the same one written today.
func TestStoredFormat(t *testing.T) {
	w := &world{t: t, ctx: t.Context(), fake: catalogtest.NewStore(), pd: catalogtest.Etcd(t)}
	w.etcd = catalogtest.Etcd(t)
	w.Catalog = must(Open(w.ctx, Config{Etcd: w.etcd, Store: goldenClock{w.fake, catalogtest.NewStore(), w}}))
	catalogtest.Background(t, func(ctx context.Context) error { w.commitWrites(ctx); return nil })
	census := admission.Census{Shards: 2, ByNode: map[uint64]uint64{1: 1, 2: 1}, Marks: []admission.Mark{{Key: "a"}, {Key: "m", Before: 1}}}
	request := spec("orders", 2, span("a", "c"), span("m", keys.Infinity))
	request.Options.PreviousValues = true
	w.createContiguous(request, census)
	sub := must(w.TakeOver(w.ctx, "orders", 1, nil))
	check(t, w.Ack(w.ctx, "orders", token(sub, 1, sub.StartTS, span("x", keys.Infinity))))
	paused, rate := true, uint64(50)
	must(w.Update(w.ctx, &fairfeedv1.UpdateSubscriptionRequest{Name: "orders", Paused: &paused, ScanRowsPerSecond: &rate}))
	w.fake.Advance(time.Second)
	wide := w.create("wide", 1, scattered(150)...)
	check(t, w.groupCommit(w.ctx, progressWrite(wide, 0, PartProgress{TS: wide.StartTS}))) // or the seek would carry its snapshot on
	wide = must(w.Seek(w.ctx, wide, 0, false, admission.Census{}))
	check(t, w.Fail(w.ctx, wide, "history is gone"))
	check(t, w.SetScanCap(w.ctx, 4))

	var golden map[string][]byte
	check(t, json.Unmarshal(must(os.ReadFile(goldenFile)), &golden))
	var written []string
	for _, kv := range must(w.etcd.Get(w.ctx, backend.RootPrefix, clientv3.WithPrefix())).Kvs {
		written = append(written, string(kv.Key))
	}
	addedSince := []string{backend.BeatKey, backend.LatestHeadKey, backend.PartKey("wide", 0)}
	if want := slices.Sorted(slices.Values(slices.AppendSeq(addedSince, maps.Keys(golden)))); !slices.Equal(written, want) {
		t.Errorf("the keys are %q, want %q", written, want)
	}

	etcd := catalogtest.Etcd(t)
	for key, value := range golden {
		must(etcd.Put(w.ctx, key, string(value)))
	}
	old := w.openOn(etcd)
	want := must(w.Export(w.ctx))
	want.Subscriptions[0].Parts[1].Session = 1 // format 1 numbered sessions from there
	if !want.Subscriptions[1].SkippedRows {
		t.Error("the export has forgotten the seek forward")
	}
	want.Subscriptions[0].UpdateUnixMs = 0   // nor did it record the time of the pause
	want.Subscriptions[0].TermsUnixMs = 0    // or of anything else
	want.Subscriptions[0].SkippedRows = true // or whether rows were skipped
	want.Subscriptions[1].UnseenRows = 0     // or that a seek had skipped only changes
	want.Subscriptions[1].SnapshotTs = 0     // or when its snapshot had begun
	want.CatalogId = old.Owner.Meta().CatalogId
	got := must(old.Export(w.ctx))
	want.Subscriptions[0].Takeovers = got.Subscriptions[0].Takeovers // which has that session too
	if !proto.Equal(got, want) {
		t.Errorf("the golden catalog exports as %v, want %v", got, want)
	}
	orders := old.Cached("orders")
	expiry := func(c *Catalog) uint64 {
		return c.pd.Holds.KeptUntil(needOf(c.Lookup("orders")), &catalogv1.Hold{ExpireTs: math.MaxUint64})
	}
	if !reflect.DeepEqual(orders.Census, census) || old.ScanCap() != 4 || old.Cached("wide").Failure != "history is gone" ||
		expiry(old) != expiry(w.Catalog) {
		t.Error("the golden catalog lost its census, scan cap, failure or hold expiry")
	}
}

// A puller that was paused through an upgrade may hear of it by its watch, or first by a read.
func TestPullerThatCannotReadTheCatalogStopsAndSaysWhy(t *testing.T) {
	w := newStillWorld(t)
	w.consume("orders")
	paused, watching := w.openOn(w.etcd), w.openOn(w.etcd)
	must(w.etcd.Put(w.ctx, backend.MetaKey, string(convert.Bytes(&catalogv1.Meta{FormatVersion: backend.FormatVersion + 1, ClusterId: w.fake.ID}))))
	before := w.revision()

	wantError(t, watching.Run(w.ctx), codes.FailedPrecondition, "upgrade this puller")
	_, exportErr := paused.Export(w.ctx)
	_, takeOverErr := paused.TakeOver(w.ctx, "orders", 0, nil)
	_, createErr := paused.Create(w.ctx, spec("other", 1, span("a", "z")), admission.Census{})
	for _, err := range []error{exportErr, takeOverErr, createErr, paused.Confirm(w.ctx)} {
		wantError(t, err, codes.Unavailable, "upgrade this puller")
	}
	if paused.Owner.Usable().Err() == nil || w.revision() != before {
		t.Error("the paused puller goes on, or has written to the catalog")
	}
}
