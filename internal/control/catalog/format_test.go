package catalog

import (
	"encoding/json"
	"flag"
	"maps"
	"os"
	"reflect"
	"slices"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

var writeGolden = flag.Bool("write-golden", false, "write the golden file of a new stored format")

const goldenFile = "testdata/format-1.json"

// A catalog that format 1 stored must read as the same one written today.
func TestStoredFormat(t *testing.T) {
	w := newWorld(t)
	census := admission.Census{Shards: 2, ByNode: map[uint64]uint64{1: 1, 2: 1}, Marks: []admission.Mark{{Key: "a"}, {Key: "m", Before: 1}}}
	request := spec("orders", 2, span("a", "c"), span("m", keys.Infinity))
	request.Options.PreviousValues = true
	must(w.Create(w.ctx, request, census))
	sub := must(w.TakeOver(w.ctx, "orders", 1, nil))
	check(t, w.Ack(w.ctx, "orders", token(sub, 1, sub.StartTS, span("x", keys.Infinity))))
	paused, rate := true, uint64(50)
	must(w.Update(w.ctx, "orders", &paused, &rate))
	w.fake.Advance(time.Second)
	wide := must(w.Seek(w.ctx, w.create("wide", 1, scattered(150)...), 0, false, admission.Census{}))
	check(t, w.Fail(w.ctx, wide, "history is gone"))
	check(t, w.SetScanCap(w.ctx, 4))

	written := map[string][]byte{}
	for _, kv := range must(w.etcd.Get(w.ctx, rootPrefix, clientv3.WithPrefix())).Kvs {
		written[string(kv.Key)] = kv.Value
	}
	if *writeGolden {
		check(t, os.WriteFile(goldenFile, append(must(json.MarshalIndent(written, "", "  ")), '\n'), 0o644))
	}
	var golden map[string][]byte
	check(t, json.Unmarshal(must(os.ReadFile(goldenFile)), &golden))
	if got, want := slices.Sorted(maps.Keys(written)), slices.Sorted(maps.Keys(golden)); !slices.Equal(got, want) {
		t.Fatalf("the keys are %q, want %q", got, want)
	}

	etcd := catalogtest.Etcd(t)
	for key, value := range golden {
		must(etcd.Put(w.ctx, key, string(value)))
	}
	old := w.openOn(etcd)
	if got, want := must(old.Export(w.ctx)), must(w.Export(w.ctx)); !proto.Equal(got, want) {
		t.Errorf("the golden catalog exports as %v, want %v", got, want)
	}
	orders := old.lookup("orders")
	if !reflect.DeepEqual(orders.Census, census) || old.ScanCap() != 4 || old.lookup("wide").Failure != "history is gone" ||
		!old.HoldExpiry(old.Progress(orders)).Equal(w.HoldExpiry(w.Progress(sub))) {
		t.Error("the golden catalog lost its census, scan cap, failure or hold expiry")
	}
}
