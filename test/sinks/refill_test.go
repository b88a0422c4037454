package sinks

import (
	"maps"
	"os"
	"path/filepath"
	"testing"

	"github.com/tikv/client-go/v2/txnkv"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/fairfeed/fairfeed/lab/writer"
	"github.com/fairfeed/fairfeed/test/kafkaserver"
)

// keeper is a destination from which a reader keeps a copy.
type keeper interface {
	uri(name, params string) string
	deliveries(name string) []delivery
}

// forSharedDestinations tests each kind of destination that two subscriptions can share.
func forSharedDestinations(t *testing.T, test func(t *testing.T, r *rig, to keeper)) {
	t.Parallel()
	start := map[string]func(*rig) keeper{"webhook": func(r *rig) keeper { return startReceiver(r, direct) }}
	if have(t, "kcat", kafkaserver.Program) {
		start["Kafka"] = func(r *rig) keeper { return startKafka(r, direct) }
	}
	for name, startDestination := range start {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := startQuietRig(t)
			test(t, r, startDestination(r))
		})
	}
}

func startQuietRig(t *testing.T) *rig {
	return startRig(t, "testdata/sink-source.yaml", []string{"pullers.flags=[]", "writes=[]", "subscriptions=[]"})
}

func expectCopy(t *testing.T, to keeper, name string, want table) {
	t.Helper()
	expectInAnyOrder(t, "the destination", to.deliveries(name), want)
	if kafka, isKafka := to.(*brokers); isKafka && !maps.Equal(kafka.compacted(name), want) {
		t.Errorf("the compacted topic gives %v, want %v", kafka.compacted(name), want)
	}
}

// forget leaves etcd with no trace of a subscription, as a new one would be.
func (r *rig) forget(name string) {
	r.run("subscription", "delete", name, "--force")
	etcd := must(clientv3.New(clientv3.Config{Endpoints: []string{r.pd}, Logger: zap.NewNop()}))
	defer etcd.Close()
	if must(etcd.Delete(r.Context(), "/fairfeed/catalog/tombstones/"+name)).Deleted != 1 {
		r.Fatal("the delete left no tombstone")
	}
	if must(etcd.Delete(r.Context(), "/claimed-by-fairfeed/names/"+name)).Deleted != 1 {
		r.Fatal("the ledger has no claim")
	}
	must(etcd.Put(r.Context(), "/claimed-by-fairfeed/latest", ""))
}

// outdateAnExport returns an export of the sink "shop", and then changes that and loses it.
func outdateAnExport(r *rig, uri string) (backup string) {
	backup = filepath.Join(r.dir, "backup.json")
	r.put("shop/a/1", "kept")
	r.put("shop/b/1", "removed after the export")
	r.put("later/1", "added after the export")
	r.create("shop", uri, "--parts", "2")
	r.awaitDelivery("shop")
	r.run("subscription", "export", backup)
	r.run("subscription", "change", "shop", "--remove-prefix", "shop/b/", "--add-prefix", "later/", "--force")
	r.awaitDelivery("shop")
	r.forget("shop")
	return backup
}

var exportedRows = table{"shop/a/1": "kept", "shop/b/1": "removed after the export"}

func TestAnOutdatedExportLeavesTheRightCopyAfterALostEtcd(t *testing.T) {
	forSharedDestinations(t, func(t *testing.T, r *rig, to keeper) {
		// The neighbour's rows must stay, even if nothing in the catalog says that they are there.
		r.put("neighbour/1", "another subscription's")
		r.create("neighbour", to.uri("shared", quickFiles))
		r.awaitDelivery("neighbour")
		r.forget("neighbour")

		r.run("subscription", "import", outdateAnExport(r, to.uri("shared", quickFiles)))
		r.awaitDelivery("shop")
		want := table{"neighbour/1": "another subscription's"}
		maps.Copy(want, exportedRows)
		expectCopy(t, to, "shared", want)
	})
}

func TestAnExportThatIsWronglySaidToBeCurrentLeavesTheRightCopyWhereNobodyCouldTell(t *testing.T) {
	forSharedDestinations(t, func(t *testing.T, r *rig, to keeper) {
		r.run("subscription", "import", "--current", outdateAnExport(r, to.uri("shop", quickFiles)))
		r.awaitDelivery("shop")
		expectCopy(t, to, "shop", exportedRows)
	})
}

func TestAnExportThatIsWronglySaidToBeCurrentRefillsAFolder(t *testing.T) {
	t.Parallel()
	r := startQuietRig(t)
	files := directory{r.fileDir}
	r.run("subscription", "import", "--current", outdateAnExport(r, files.uri("shop", quickFiles)))
	r.awaitDelivery("shop")
	expectCopy(t, files, "shop", exportedRows)
}

func TestARefillThatIsStillOwedOutlastsASecondImport(t *testing.T) {
	t.Parallel()
	r := startQuietRig(t)
	files, second := directory{r.fileDir}, filepath.Join(r.dir, "second.json")
	first := outdateAnExport(r, files.uri("shop", quickFiles))
	// Without its folder the sink gets nowhere.
	place := filepath.Join(r.fileDir, "files", "shop", "_fairfeed-place")
	check(os.Rename(place, place+".away"))
	r.run("subscription", "import", first)
	r.run("subscription", "export", second)
	r.run("subscription", "delete", "shop", "--force")
	check(os.Rename(place+".away", place))
	r.run("subscription", "import", second)
	r.awaitDelivery("shop")
	expectCopy(t, files, "shop", exportedRows)
}

func TestAReturnToAnEarlierDestinationDropsTheKeysRemovedMeanwhile(t *testing.T) {
	forSharedDestinations(t, func(t *testing.T, r *rig, to keeper) {
		move := func(name string) {
			r.run("subscription", "update", "shop", "--sink", to.uri(name, quickFiles))
			r.awaitDelivery("shop")
		}
		for _, key := range []string{"shop/a/1", "shop/a/2", "shop/b/1", "shop/c/1"} {
			r.put(key, "v")
		}
		r.create("shop", to.uri("first", quickFiles), "--parts", "2")
		r.awaitDelivery("shop")
		move("second")
		must(writer.Delete(t.Context(), r.pd, []byte("shop/a/2")))
		r.run("subscription", "change", "shop", "--remove-prefix", "shop/b/", "--remove-prefix", "shop/c/", "--force")
		r.run("subscription", "create", "heir", "--prefix", "shop/c/", "--sink", to.uri("first", quickFiles))
		r.awaitDelivery("shop", "heir")
		move("first")
		expectCopy(t, to, "first", table{"shop/a/1": "v", "shop/c/1": "v"})
	})
}

// Another subscription has had the rows put in the puller's log, and the one that gains them is behind.
func TestKeysAddedAfterARangeDeleteBringNoDeletedRow(t *testing.T) {
	t.Parallel()
	r := startQuietRig(t)
	hook := startReceiver(r, direct)
	r.create("behind", hook.uri("behind", quickFiles))
	r.create("dropped", hook.uri("dropped", quickFiles))
	r.awaitDelivery("behind", "dropped")
	r.run("subscription", "pause", "behind")
	r.awaitStopped("behind")
	r.put("dropped/1", "gone")
	r.put("dropped/2", "kept")
	r.awaitDelivery("dropped")

	store := must(txnkv.NewClient([]string{r.pd}))
	defer store.Close()
	must(store.DeleteRange(t.Context(), []byte("dropped/1"), []byte("dropped/2"), 1))
	r.run("subscription", "change", "behind", "--add-prefix", "dropped/")
	r.run("subscription", "resume", "behind")
	r.awaitDelivery("behind")
	expectCopy(t, hook, "behind", table{"dropped/2": "kept"})
}
