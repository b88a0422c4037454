package catalog

import (
	"encoding/json"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/cluster"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// released is what a cluster of two pullers of an earlier release wrote: all its records in etcd, its export,
// and the positions that some consumers had acknowledged.
//
// In every release "orders" is running, and "wide" has a chunked shape and was sought. In 1092ed5, "index" has
// three parts and is paused in mid-scan. In the later ones:
//
//   - "rolling" has two parts, one of them in mid-scan, and "sought" is in mid-scan after a seek.
//   - "changed" has had keys added, removed and rescanned since its position.
//   - "divided" went from two parts to three, of which only part 0 has been read since.
//   - "delivered" has a sink. From 9d9df55 on it has passed a key, and "deleted" has left a tombstone.
//
// In 9638e84 the etcd is PD's, and seen.json has the files of a data directory. "hook-a" and "hook-b" share a receiver, to which the
// second has moved. "table" has a PostgreSQL sink, and "moved" is paused. backup.json is the same etcd before "changed" was changed.
// second/ is a later cluster with an etcd of its own, and PD's notes by then. It has imported and run "moved", and its two sinks
// deliver the same keys to one receiver.
type released struct {
	name               string
	records, positions map[string][]byte
	export             *fairfeedv1.Export
}

// forEachRelease runs test on what each release stored.
func forEachRelease(t *testing.T, test func(*testing.T, released)) {
	for _, name := range []string{"1092ed5", "c298870", "9d9df55", "9638e84"} {
		t.Run(name, func(t *testing.T) { test(t, readReleased(t, name)) })
	}
}

func readReleased(t *testing.T, name string) released {
	read := func(file string) []byte { return must(os.ReadFile(filepath.Join("testdata", name, file))) }
	r := released{name: name, export: new(fairfeedv1.Export)}
	check(t, json.Unmarshal(read("etcd.json"), &r.records))
	check(t, json.Unmarshal(read("positions.json"), &r.positions))
	check(t, protojson.Unmarshal(read("export.json"), r.export))
	return r
}

// wantSameExport compares an export of today with the release's own.
func (r released) wantSameExport(t *testing.T, got *fairfeedv1.Export, imported bool) {
	got.FormatVersion, got.Holds, got.CatalogId = r.export.FormatVersion, r.export.Holds, r.export.CatalogId
	for i, sub := range got.Subscriptions {
		sub.Stamp, sub.Takeovers = r.export.Subscriptions[i].Stamp, nil // which format 4 adds
		if sub.FormerDefaults != (sub.Spec.Sink != "") {
			t.Errorf("that %s keeps its sink's defaults is %t", sub.Spec.Name, sub.FormerDefaults)
		}
		sub.FormerDefaults = false // which format 7 adds
	}
	if r.export.FormatVersion < 3 { // which adds these
		got.ScanCap = nil
		for _, sub := range got.Subscriptions {
			sub.Epoch, sub.CreatedScanRowsPerSecond, sub.PassedKeys, sub.SkippedRows = 0, nil, nil, false
		}
	}
	if imported {
		wantSameButForSessions(t, got, r.export)
	} else if !proto.Equal(got, r.export) {
		t.Fatalf("it exports as %.2000s", got)
	}
}

// store returns a world with no catalog, an hour after the release stopped.
func (r released) store(t *testing.T) *world {
	w := &world{t: t, ctx: t.Context(), fake: catalogtest.NewStoreAt(r.export.Subscriptions[0].StartTs), pd: catalogtest.Etcd(t)}
	w.fake.ID = r.export.ClusterId
	w.fake.Advance(time.Hour)
	return w
}

func (r released) open(t *testing.T, etcd *clientv3.Client) *world {
	w := r.store(t).start(etcd, Config{})
	catalogtest.Background(t, w.Run)
	return w
}

func (r released) etcd(t *testing.T) *clientv3.Client {
	etcd := catalogtest.Etcd(t)
	for key, value := range r.records {
		must(etcd.Put(t.Context(), key, string(value)))
	}
	return etcd
}

// wantPositionsResume checks that each stored position resumes where its acknowledgement does, and what it is told to clear.
func (r released) wantPositionsResume(w *world) {
	for _, token := range r.positions {
		reader, at, err := position.Decode(token)
		check(w.t, err)
		sub := w.Cached(reader.Name)
		if !sub.Resumes(token) {
			w.t.Fatalf("the position of %s is void", sub.Name)
		}
		start, acked := must(w.Resume(sub, reader.Part, &at, reader.Edition)), w.Acked(sub, reader.Part)
		start.At.Unscanned = start.At.Unscanned.Intersect(sub.Parts[reader.Part].Ranges)
		wantPosition(w.t, start.At, acked.TS, acked.Unscanned...)
		cleared := map[string]keys.Set{"changed": {span("b/", "b0"), span("c/", "c0")}, "sought": acked.Unscanned, "index": acked.Unscanned}[sub.Name]
		isUncounted := sub.Name == "index" && len(acked.Unscanned) > 0 // With no count of rows, it may be at its start.
		if start.Reassigned != isUncounted || !slices.Equal(start.Clear.Bounds(), cleared) || (start.ReplanTS != 0) != (sub.Name == "changed") {
			w.t.Errorf("%s resumes with %+v", sub.Name, start)
		}
	}
	if sub := w.Cached("divided"); sub != nil {
		if start := must(w.Resume(sub, 2, nil, 0)); !start.Reassigned || !slices.Equal(start.Clear.HashedRanges, sub.Ranges) {
			w.t.Errorf("the new part begins with %+v", start)
		}
	}
	if sub := w.Cached("wide"); !slices.Equal(must(w.Resume(sub, 0, nil, 0)).Clear.Ranges, sub.Ranges) {
		w.t.Error("the seek's clear is lost")
	}
}

func TestReleasedCatalogOpensWhole(t *testing.T) {
	forEachRelease(t, func(t *testing.T, r released) {
		w := r.open(t, r.etcd(t))
		r.wantSameExport(t, must(w.Export(w.ctx)), false)
		if meta := w.storedMeta(); w.ScanCap() != 4 || meta.FormatVersion != backend.FormatVersion {
			t.Errorf("it has a scan cap of %d, and format %d", w.ScanCap(), meta.FormatVersion)
		}
		r.wantPositionsResume(w)
		for _, token := range r.positions {
			reader, _, _ := position.Decode(token)
			check(t, w.Ack(w.ctx, reader.Name, token))
		}
		r.wantSameExport(t, must(w.deaf().Export(w.ctx)), false)
	})
}

func TestWhatAReleasedCatalogOwesOutlastsASeek(t *testing.T) {
	r := readReleased(t, "9d9df55")
	w := r.open(t, r.etcd(t))
	must(w.Seek(w.ctx, w.Cached("changed"), 0, false, admission.Census{}))
	scanned := keys.Set{span("c/", "c0"), span("order/", "order0")}
	w.wantDuties("changed", scanned, scanned.Union(keys.Set{span("b/", "b0")}))

	followed := keys.Set{span("a/", "a0")}
	w.create("deleted", 1, followed...)
	w.wantDuties("deleted", followed, followed)
	if sink := w.Cached("delivered"); len(sink.PassedKeys()) != 1 || sink.SinkIdentity().GetPlace() == "" {
		t.Errorf("the sink has passed %v, and writes to %v", sink.PassedKeys(), sink.SinkIdentity())
	}
}

func TestPartsOfFormat1KeepTheirKeys(t *testing.T) {
	r := readReleased(t, "1092ed5")
	for _, part := range r.open(t, r.etcd(t)).Cached("index").Parts {
		if part.Keep != nil || len(part.Ranges) != 1 {
			t.Errorf("a part now has the keys %v", part.Territory)
		}
	}
}

func TestReleasedHoldsBecomeOne(t *testing.T) {
	r := readReleased(t, "1092ed5")
	w := r.open(t, r.etcd(t))
	var held []uint64
	for _, sub := range w.All() {
		held = append(held, w.Progress(sub).Slowest().TS)
		must(w.Catalog.pd.Holds.Place(w.ctx, sub.Head.AcceptTs, held[len(held)-1], DefaultHoldTTL))
	}
	w.lead(newUpkeep(w.Catalog), time.Second)
	w.wantHeld(slices.Min(held))
	if until, kept := w.Hold(w.Cached("wide"), w.fake.Advance(0)); !kept || !until.Equal(tso.Time(w.Cached("wide").StartTS).Add(DefaultHoldTTL)) {
		t.Errorf("the hold is kept: %t, until %s", kept, until)
	}
}

func TestReleasedExportImportsWhole(t *testing.T) {
	forEachRelease(t, func(t *testing.T, r released) {
		w := r.open(t, catalogtest.Etcd(t))
		for _, sub := range must(w.Import(w.ctx, r.export, noCensus)) {
			if sub.OwesRefill(w.Progress(sub)[0]) != sub.WantsRows() {
				t.Errorf("%s has no stamp, and yet is taken for current", sub.Name)
			}
		}

		// Given the stamps that the upgrade of its catalog makes, nothing else differs.
		w, current := r.open(t, r.etcd(t)), proto.CloneOf(r.export)
		for _, exported := range current.Subscriptions {
			exported.Stamp = w.Cached(exported.Spec.Name).Stamp()
		}
		w = w.withNewEtcd()
		must(w.Import(w.ctx, current, noCensus))
		r.wantSameExport(t, must(w.deaf().Export(w.ctx)), true)
		r.wantPositionsResume(w)
	})
}

func TestReleasedClusterRecordsOpenWhole(t *testing.T) {
	forEachRelease(t, func(t *testing.T, r released) {
		const self = "upgraded:7480"
		view := must(cluster.Join(t.Context(), cluster.Config{Etcd: r.etcd(t), Self: self, Logger: slog.New(slog.DiscardHandler)})).View()
		var covered keys.Set
		for _, member := range view.Members {
			if member.Address != self && member.Protocol != map[string]int{"1092ed5": 0, "c298870": 2, "9d9df55": 3, "9638e84": 3}[r.name] {
				t.Errorf("a member is read as %+v", member)
			}
			covered = covered.Union(view.Owned(member.Address))
		}
		if len(view.Members) != 3 || len(view.Layout.Slices) != 8 || view.Provisional || !slices.Equal(covered, keys.Set{keys.Everything}) {
			t.Errorf("the cluster is read as %+v", view)
		}
	})
}
