package catalog

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
)

// etcdOf9638e84 returns one with the records of some of that release's files. Unless it is aged, their revisions are lower than its notes say.
func etcdOf9638e84(t *testing.T, aged bool, files ...string) *clientv3.Client {
	etcd := catalogtest.Etcd(t)
	if aged {
		age(t, etcd)
	}
	for _, file := range files {
		var records map[string][]byte
		check(t, json.Unmarshal(must(os.ReadFile(filepath.Join("testdata", "9638e84", file))), &records))
		for key, value := range records {
			must(etcd.Put(t.Context(), key, string(value)))
		}
	}
	return etcd
}

func age(t *testing.T, etcd *clientv3.Client) {
	for range 500 {
		must(etcd.Put(t.Context(), "other", ""))
	}
}

func storeOf9638e84(t *testing.T, pd *clientv3.Client) *world {
	w := readReleased(t, "9638e84").store(t)
	w.pd = pd
	return w
}

func TestAnUpgradeClaimsEveryNameAndCeilingAndKeepsTheEpochs(t *testing.T) {
	pd := etcdOf9638e84(t, true, "etcd.json")
	w := storeOf9638e84(t, pd).start(pd, Config{})
	for _, exported := range readReleased(t, "9638e84").export.Subscriptions {
		if sub := must(w.TakeOverSink(w.ctx, exported.Spec.Name, 0, anyOwner)); sub.Epoch != exported.Epoch {
			t.Errorf("%s has a new epoch", sub.Name)
		}
	}
	other := w.withNewEtcd()
	_, err := other.Create(w.ctx, spec("orders", 1, span("a", "z")), admission.Census{})
	wantError(t, err, codes.FailedPrecondition, "--claim")
	other.importFrom(w)
	other.wantGoesOn("orders", 0, false)
	other.wantGoesOn("hook-a", 0, false)
	if due := must(other.SinkState.Dues(w.ctx, other.Cached("delivered")))[0]; due.Ceiling <= due.Sequence {
		t.Errorf("the file sink is due %+v", due)
	}
	if w.create("deleted", 1, span("a", "z")); !must(w.Resume(w.Cached("deleted"), 0, nil, 0)).Reassigned {
		t.Error("the name that was deleted counts as new")
	}
}

func TestAnUpgradeHoldsWhatHasGoneOnElsewhereAndOneOfTwoOverlappingSinks(t *testing.T) {
	pd := etcdOf9638e84(t, true, "etcd.json", "second/pd.json")
	first := storeOf9638e84(t, pd).start(pd, Config{})
	first.wantWithheld("moved", "another cluster")
	second := first.start(etcdOf9638e84(t, true, "second/etcd.json"), Config{})
	moved := must(second.TakeOver(second.ctx, "moved", 0, nil))
	must(second.TakeOverSink(second.ctx, "twin-2", 0, anyOwner))
	_, err := second.TakeOverSink(second.ctx, "twin-1", 0, anyOwner)
	wantError(t, err, codes.FailedPrecondition, `subscription "twin-2" delivers`)
	if second.Cached("twin-1").Epoch > second.Cached("twin-2").Epoch {
		t.Error("the rows of the sink that is held outbid the other's for good")
	}

	first.claim("moved")
	first.wantGoesOn("moved", moved.Epoch, true)
}

func TestABackupOfTheLastReleaseIsNoticed(t *testing.T) {
	t.Run("restored before the upgrade", func(t *testing.T) {
		w := storeOf9638e84(t, etcdOf9638e84(t, true, "second/pd.json")).start(etcdOf9638e84(t, false, "backup.json"), Config{})
		w.wantGoesOn("changed", w.Owner.Meta().RestoredTs, true)
	})
	t.Run("restored after it", func(t *testing.T) {
		w := storeOf9638e84(t, catalogtest.Etcd(t)).start(etcdOf9638e84(t, true, "etcd.json"), Config{})
		w = w.start(etcdOf9638e84(t, true, "backup.json"), Config{})
		w.wantWithheld("changed", "restored from a backup")
		w.wantGoesOn("orders", w.Owner.Meta().RestoredTs, false)
	})
}

// Such a puller keeps the fields that it does not know.
func TestAnEpochThatAnEarlierPullerBeginsInARollingUpgradeIsStamped(t *testing.T) {
	w := newStillWorld(t)
	sub := w.consume("orders")
	export, head := must(w.Export(w.ctx)), proto.CloneOf(sub.Head)
	head.AcceptTs = w.fake.Advance(time.Second)
	must(w.Catalog.etcd.Txn(w.ctx, nil, backend.PutHeadOps("orders", head)...))
	w.wantGoesOn("orders", sub.Epoch, false)
	lost := w.withNewEtcd()
	must(lost.Import(w.ctx, export, noCensus))
	lost.wantGoesOn("orders", head.AcceptTs, true)
}
