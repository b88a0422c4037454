package sinks

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/test/kafkaserver"
)

const quickFiles = "key-format=text&flush-interval=100ms"

func anotherDestinationGetsTheRows(_ *testing.T, r *rig) {
	hook := startReceiver(r, direct)
	r.put("moved/1", "a")
	r.create("moved", hook.uri("first", "key-format=text"))
	r.create("moved", hook.uri("first", "key-format=text"))
	r.awaitDelivery("moved")
	r.fails("may only peek", "consume", "moved", "--ack", "--take-over")
	r.fails("differs in sink", "subscription", "create", "moved", "--prefix", "moved/", "--sink", "file:moved")
	r.fails("outside", "subscription", "update", "moved", "--sink", "file:../moved")

	r.run("subscription", "update", "moved", "--sink", hook.uri("first", "key-format=text&concurrency=1"))
	if generation := r.describe("moved").Generation; generation != 1 {
		r.Errorf("another parameter for the same destination began generation %d", generation)
	}

	heal := hook.fail()
	r.put("moved/2", "b")
	other := startReceiver(r, direct)
	r.run("subscription", "update", "moved", "--sink", other.uri("second", "key-format=text"), "--changes-only")
	r.awaitDelivery("moved")
	heal()
	r.expect(hook, "first", "moved/1=a")
	r.expect(other, "second", "moved/2=b")

	r.run("subscription", "update", "moved", "--sink", other.uri("third", "key-format=text"))
	r.awaitDelivery("moved")
	expectInAnyOrder(r, "the third webhook", other.deliveries("third"), table{"moved/1": "a", "moved/2": "b"})

	r.run("subscription", "update", "moved", "--sink", "")
	r.put("moved/3", "c")
	if out := r.run("consume", "moved", "--ack", "-n", "1"); !strings.Contains(out, "moved/3") {
		r.Errorf("a consumer then got %q", out)
	}
}

func placeKeepsItsShape(t *testing.T, r *rig) {
	files := directory{r.fileDir}
	update := func(uri string) []string { return []string{"subscription", "update", "shape", "--sink", uri} }
	r.put("shape/1", "a")
	r.create("shape", files.uri("shape-a", quickFiles), "--wait")
	r.fails("could not tell them", update(files.uri("shape-a", quickFiles+"&value-format=text"))...)
	r.fails("could not tell them", update(files.uri("shape-a", quickFiles+"&format=parquet"))...)

	// The place makes up for what a consumer took meanwhile.
	r.run(update("")...)
	r.put("shape/2", "b")
	r.run("consume", "shape", "--ack", "--take-over", "--until", "now")
	r.run(update(files.uri("shape-a", quickFiles+"&value-format=base64"))...)
	r.awaitDelivery("shape")
	expectInAnyOrder(t, "the first place", files.deliveries("shape-a"), table{"shape/1": "a", "shape/2": "b"})

	r.run(update(files.uri("shape-b", quickFiles))...)
	r.put("shape/3", "c")
	r.awaitDelivery("shape")
	expectInAnyOrder(t, "the second place", files.deliveries("shape-b"), table{"shape/1": "a", "shape/2": "b", "shape/3": "c"})
	r.fails("would leave a hole", update(files.uri("shape-a", quickFiles))...)

	if have(t, "kcat", kafkaserver.Program) {
		kafka := startKafka(r, direct)
		r.run(update(kafka.uri("shape", ""))...)
		r.awaitDelivery("shape")
		r.fails("could not tell them", update(kafka.uri("shape", "protocol=debezium"))...)
	}
}

func lostPlaceIsNoticed(t *testing.T, r *rig) {
	files := directory{r.fileDir}
	r.put("lost/1", "a")
	r.create("lost", files.uri("lost", quickFiles), "--wait")
	place := filepath.Join(r.fileDir, "files", "lost")
	check(os.Rename(place, place+".gone"))
	r.put("lost/2", "b")
	r.awaitReason("lost", fairfeedv1.Subscription_RUNNING, "_fairfeed-place is missing. Bring the first back")
	check(os.RemoveAll(place))
	r.run("subscription", "update", "lost", "--sink", files.uri("lost", quickFiles))
	r.awaitDelivery("lost")
	expectInAnyOrder(t, "the new place", files.deliveries("lost"), table{"lost/1": "a", "lost/2": "b"})
}

// A bucket's rule of expiry takes the files that are written only once, and the oldest markers.
func TestAPlaceWhoseOldFilesHaveExpiredIsFilledAgain(t *testing.T) {
	t.Parallel()
	testtool.Find(t, "duckdb")
	r := startQuietRig(t)
	files, want := directory{r.fileDir}, table{"lake/first": "v"}
	uri, place := files.uri("lake", restoreParams(files)), filepath.Join(r.fileDir, "files", "lake")
	r.put("lake/first", "v")
	r.create("lake", uri, "--wait")
	for _, key := range []string{"lake/1", "lake/2"} {
		old := append(must(filepath.Glob(place+"/_*")), must(filepath.Glob(place+"/part-0/*/*"))...)
		r.put(key, "v")
		r.awaitDelivery("lake")
		for _, path := range old {
			check(os.RemoveAll(path))
		}
		r.put(key, "later")
		want[key] = "later"
		r.awaitReason("lake", fairfeedv1.Subscription_RUNNING, "`update` the sink with the same URI")
		r.fails("could not tell them", "subscription", "update", "lake", "--sink", files.uri("lake", quickFiles))
		r.run("subscription", "update", "lake", "--sink", uri)
		r.awaitDelivery("lake")
		if got := files.query("lake"); !maps.Equal(got, want) {
			t.Fatalf("the place has %v, want %v", got, want)
		}
	}
}

func TestAProcessWithAMissingMountTakesNoRows(t *testing.T) {
	t.Parallel()
	r := startRig(t, "testdata/sink-source.yaml", []string{"pullers.flags=[]", "writes=[]"})
	files, want := directory{r.fileDir}, table{}
	r.create("lake", files.uri("lake", quickFiles), "--parts", "4", "--wait")
	stray := t.TempDir()
	unmounted := r.addHost("--sinks=only", "--sink-dir", stray)
	r.await("the new process to decline the sink", func() bool { return strings.Contains(unmounted.log(), "_fairfeed-place is missing") })
	r.fails("missing mount", "subscription", "create", "second", "--prefix", "second/", "--sink", files.uri("second", ""))
	for i := range 20 {
		want[fmt.Sprint("lake/", i)] = "v"
		r.put(fmt.Sprint("lake/", i), "v")
	}
	r.awaitDelivery("lake")
	expectInAnyOrder(t, "the shared place", files.deliveries("lake"), want)
	if written := must(filepath.Glob(stray + "/files/lake")); len(written) > 0 {
		t.Errorf("the process with no mount has written %v", written)
	}
}

func TestAFileSinkThatHasNeverRunKeepsToTheFolderThatWasChecked(t *testing.T) {
	t.Parallel()
	r := startRig(t, "testdata/sink-source.yaml", []string{"pullers.flags=[]", "writes=[]"})
	files, stray := directory{r.fileDir}, t.TempDir()
	r.create("lake", files.uri("first", quickFiles), "--parts", "4", "--wait")
	r.run("subscription", "pause", "lake")
	r.run("subscription", "update", "lake", "--sink", files.uri("lake", quickFiles))
	r.create("pond", files.uri("pond", quickFiles), "--parts", "4")
	r.run("subscription", "pause", "pond")
	unmounted := r.addHost("--sinks=only", "--sink-dir", stray)
	for _, name := range []string{"lake", "pond"} {
		r.run("subscription", "resume", name)
		r.await("the new process to decline "+name, func() bool { return strings.Contains(unmounted.log(), `other processes" subscription=`+name) })
		r.put(name+"/1", "v")
		r.awaitDelivery(name)
		expectInAnyOrder(t, name, files.deliveries(name), table{name + "/1": "v"})
	}
	if written := must(filepath.Glob(stray + "/*")); len(written) > 0 {
		t.Errorf("the process with no mount has written %v", written)
	}
}

func TestAFileSinkGoesOnAfterTheImportOfAnOlderExport(t *testing.T) {
	t.Parallel()
	r := startRig(t, "testdata/sink-source.yaml", []string{"pullers.flags=[]", "writes=[]"})
	files, backup := directory{r.fileDir}, filepath.Join(r.dir, "backup.json")
	r.put("old/1", "a")
	r.create("old", files.uri("old", quickFiles), "--wait")
	r.run("subscription", "export", backup)
	r.run("subscription", "change", "old", "--add-prefix", "new/")
	r.awaitDelivery("old")
	r.run("subscription", "delete", "old", "--force")
	r.run("subscription", "import", backup)
	r.put("old/2", "b")
	r.awaitDelivery("old")
	expectInAnyOrder(t, "the files", files.deliveries("old"), table{"old/1": "a", "old/2": "b"})

	// The export knows which place the sink had.
	r.run("subscription", "delete", "old", "--force")
	check(os.Remove(filepath.Join(r.fileDir, "files", "old", "_fairfeed-place")))
	r.run("subscription", "import", backup)
	r.awaitReason("old", fairfeedv1.Subscription_PENDING, "_fairfeed-place is missing") // The export is outdated, so rows are owed.
}

func TestTheImportOfAnOutdatedExportFillsTheSinkAgain(t *testing.T) {
	t.Parallel()
	r := startRig(t, "testdata/sink-source.yaml", []string{"pullers.flags=[]", "writes=[]"})
	files, backup := directory{r.fileDir}, filepath.Join(r.dir, "backup.json")
	r.put("undone/a/1", "kept")
	r.put("undone/b/1", "removed after the export")
	r.put("later/1", "added after the export")
	r.create("undone", files.uri("undone", quickFiles), "--wait")
	r.awaitDelivery("undone")
	r.run("subscription", "export", backup)
	r.run("subscription", "change", "undone", "--remove-prefix", "undone/b/", "--add-prefix", "later/", "--force")
	r.awaitDelivery("undone")
	r.run("subscription", "delete", "undone", "--force")
	r.run("subscription", "import", backup)
	r.awaitDelivery("undone")
	expectInAnyOrder(t, "the files", files.deliveries("undone"), table{"undone/a/1": "kept", "undone/b/1": "removed after the export"})
}
