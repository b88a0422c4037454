package sinks

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/lab/pgserver"
	"github.com/fairfeed/fairfeed/lab/writer"
)

// restorable is a destination that stores its positions.
type restorable interface {
	uri(name, params string) string
	// backUp returns a function that puts back what the destination now has. Its sink must be stopped for both.
	backUp(t *testing.T, name string) (restore func())
	rows(name string) table
}

func (d directory) backUp(t *testing.T, name string) func() {
	place, backup := filepath.Join(d.path, "files", name), t.TempDir()
	check(os.CopyFS(backup, os.DirFS(place)))
	return func() {
		check(os.RemoveAll(place))
		check(os.CopyFS(place, os.DirFS(backup)))
	}
}

func (d directory) rows(name string) table { return d.query(name) }

func (db *database) backUp(t *testing.T, name string) func() {
	dump := must(db.Dump(t.Context(), pgserver.Database, "--table", name, "--table", name+"_fairfeed", "--table", name+"_ff_*"))
	return func() { check(db.Restore(t.Context(), pgserver.Database, dump)) }
}

func (db *database) rows(name string) table {
	rows := table{}
	must(db.tryRead(db.rig.Context(), name, func(r record) { rows[string(r.key)] = string(r.value) }))
	return rows
}

// restoring is one subscription whose destination gets restored.
type restoring struct {
	*rig
	to      restorable
	name    string
	restore func()
}

func (s *restoring) do(verb string, args ...string) {
	s.run(append([]string{"subscription", verb, s.name}, args...)...)
}

func (s *restoring) pause() {
	s.do("pause")
	s.awaitStopped(s.name)
}

func (s *restoring) reimport() {
	backup := filepath.Join(s.TempDir(), "backup.json")
	s.run("subscription", "export", backup)
	s.do("delete", "--force")
	s.run("subscription", "import", backup)
}

func (s *restoring) expectRows() {
	s.Helper()
	s.awaitDelivery(s.name)
	if got, want := s.to.rows(s.name), (table{s.name + "/kept": "new"}); !maps.Equal(got, want) {
		s.Errorf("the destination has %v, want %v", got, want)
	}
}

// expectStop also expects that no part goes on, and that the remedy works.
func (s *restoring) expectStop() {
	s.Helper()
	s.awaitStatus("stop every part", func(sub *fairfeedv1.Subscription) bool {
		return !anyPart(func(part *fairfeedv1.SinkStatus) bool { return part.State != fairfeedv1.SinkStatus_STOPPED })(sub)
	}, s.name)
	s.awaitReason(s.name, fairfeedv1.Subscription_FAILED, "lacks rows")
	s.do("seek", "--to", "now", "--snapshot=rolling", "--force")
	s.expectRows()
}

// Each case begins with a paused sink, whose destination has had a put and a delete since its backup.
var restoreCases = map[string]func(s *restoring, backedUpAt string){
	"a change of parts": func(s *restoring, _ string) {
		s.restore()
		s.do("change", "--parts", "3", "--changes-only", "--force")
		s.do("resume")
		s.expectStop()
	},
	"changes of parts with no restore": func(s *restoring, _ string) {
		for _, parts := range []string{"1", "3", "2"} {
			s.do("change", "--parts", parts, "--changes-only", "--force")
			s.do("resume")
			s.expectRows()
		}
	},
	"a replay that is too short": func(s *restoring, _ string) {
		s.restore()
		s.do("seek", "--to", fmt.Sprint(s.describe(s.name).CheckpointTs), "--force")
		s.do("resume")
		s.expectStop()
	},
	"a replay from before the backup": func(s *restoring, backedUpAt string) {
		s.restore()
		s.do("seek", "--to", backedUpAt, "--force")
		s.do("resume")
		s.expectRows()
	},
	"a consumer and a change of parts": func(s *restoring, _ string) {
		s.do("update", "--sink", "")
		s.do("resume")
		s.put(s.name+"/kept", "new")
		for _, part := range []string{"0", "1"} {
			s.run("consume", s.name, "--part", part, "--ack", "--take-over", "--until", "now")
		}
		s.do("change", "--parts", "1", "--changes-only", "--force")
		s.do("update", "--sink", s.to.uri(s.name, restoreParams(s.to)))
		s.expectStop()
	},
	"a consumer that took a removal": func(s *restoring, _ string) {
		s.restore()
		s.do("update", "--sink", "")
		s.do("resume")
		s.do("change", "--remove-prefix", s.name+"/gone", "--force")
		for _, part := range []string{"0", "1"} {
			s.run("consume", s.name, "--part", part, "--ack", "--take-over", "--until", "now")
		}
		s.do("seek", "--to", "now", "--snapshot=rolling", "--force")
		s.do("update", "--sink", s.to.uri(s.name, restoreParams(s.to)))
		s.expectRows()
	},
	"an import": func(s *restoring, _ string) {
		s.restore()
		s.reimport()
		s.do("resume")
		s.expectRows()
	},
	"a change of parts and an import": func(s *restoring, _ string) {
		s.do("change", "--parts", "1", "--changes-only", "--force")
		s.do("resume")
		s.awaitDelivery(s.name)
		s.pause()
		s.restore()
		s.reimport()
		s.do("resume")
		s.expectStop()
	},
}

func TestARestoredFolderListsNothingUnderNumbersThatAReaderHasPassed(t *testing.T) {
	t.Parallel()
	r := startQuietRig(t)
	files := directory{r.fileDir}
	for name, sequel := range map[string][]string{"resumed": nil, "refilled": {"--to", "now", "--snapshot=rolling", "--force"}} {
		s, chain := &restoring{rig: r, to: files, name: name}, filepath.Join(r.fileDir, "files", name, "part-0")
		s.create(name, files.uri(name, quickFiles))
		s.awaitDelivery(name)
		s.pause()
		restore, backedUp := files.backUp(t, name), len(readMarkers(chain))
		s.do("resume")
		for i := range 3 {
			s.put(name+"/kept", fmt.Sprint(i))
			s.awaitDelivery(name)
		}
		s.pause()
		passed := len(readMarkers(chain))
		if restore(); sequel != nil {
			s.do("seek", sequel...)
		}
		s.put(name+"/kept", "new")
		s.do("resume")
		s.awaitDelivery(name)
		s.pause()
		markers := readMarkers(chain)
		if len(markers) <= passed {
			t.Fatalf("%s: a reader who has passed marker %d gets nothing, since the last is now %d", name, passed, len(markers))
		}
		for _, m := range markers[backedUp:passed] {
			if len(m.Files)+len(m.Clear) > 0 {
				t.Errorf("%s: a reader who has passed marker %d misses what marker %d lists", name, passed, m.Sequence)
			}
		}
		if got, want := follow(files.deliveries(name)[passed:]), (table{name + "/kept": "new"}); !maps.Equal(got, want) {
			t.Errorf("%s: the later markers give %v, want %v", name, got, want)
		}
	}
}

// The backup has every marker whose acknowledgement arrived, so nothing shows the restore.
func TestAFolderThatIsRestoredAfterACrashListsNothingUnderUnacknowledgedNumbers(t *testing.T) {
	t.Parallel()
	testtool.Find(t, "duckdb")
	const name, ackKey = "shop", "/fairfeed/catalog/live/subscriptions/shop/part/0"
	r := startRig(t, "testdata/sink-source.yaml", []string{"writes=[]", "subscriptions=[]"})
	host, files, chain := r.addHost("--sinks=only"), directory{r.fileDir}, filepath.Join(r.fileDir, "files", name, "part-0")
	etcd := must(clientv3.New(clientv3.Config{Endpoints: []string{r.pd}, Logger: zap.NewNop()}))
	defer etcd.Close()
	s := &restoring{rig: r, to: files, name: name}
	s.create(name, files.uri(name, quickFiles))
	s.awaitDelivery(name)
	s.pause()
	restore, acked := files.backUp(t, name), must(etcd.Get(r.Context(), ackKey)).Kvs[0].Value
	s.do("resume")
	for i := range 3 {
		s.put(name+"/kept", fmt.Sprint(i))
		s.awaitDelivery(name)
	}
	host.process().Kill()
	s.pause()
	must(etcd.Put(r.Context(), ackKey, string(acked)))
	passed := len(readMarkers(chain))
	restore()
	s.put(name+"/kept", "new")
	host.start()
	s.do("resume")
	s.awaitDelivery(name)
	s.pause()
	got := table{}
	markers := readMarkers(chain)
	readPart(filepath.Join(r.fileDir, "files", name), markers[min(passed, len(markers)):], func(r record) { got[string(r.key)] = string(r.value) })
	if got[name+"/kept"] != "new" {
		t.Errorf("a reader who has passed marker %d of %d gets %v", passed, len(markers), got)
	}
}

// The manual prescribes that for an export which is too old.
func TestASubscriptionThatIsCreatedAfreshTakesItsFormerPlace(t *testing.T) {
	t.Parallel()
	r, staging := startQuietRig(t), startQuietRig(t)
	for name, to := range map[string]restorable{"folder": directory{r.fileDir}, "ledger": needPostgres(r, "fsync=off")} {
		s, uri := &restoring{rig: r, to: to, name: name}, to.uri(name, restoreParams(to))
		s.put(name+"/kept", "old")
		s.put("dropped/"+name, "old")
		s.create(name, uri, "--prefix", "dropped/"+name, "--parts", "3", "--wait")
		if name == "ledger" {
			staging.fails("another subscription", "subscription", "create", name, "--prefix", name+"/", "--sink", uri)
		}
		s.do("delete", "--force")
		s.fails("another subscription", "subscription", "create", "stranger", "--prefix", name+"/", "--sink", uri)
		s.put(name+"/kept", "new")
		s.create(name, uri, "--parts", "2", "--wait")
		s.pause()
		s.do("resume")
		s.awaitDelivery(name)
		if got := to.rows(name); len(got) != 1 || got[name+"/kept"] != "new" {
			t.Errorf("%s has %v", name, got)
		}
	}
}

func restoreParams(to restorable) string {
	if _, isFolder := to.(directory); isFolder {
		return quickFiles + "&value-format=text&format=parquet"
	}
	return "key-format=text"
}

func TestNoOperationHidesARestore(t *testing.T) {
	t.Parallel()
	for kind, start := range map[string]func(*rig) restorable{
		"files": func(r *rig) restorable { return directory{r.fileDir} },
		"table": func(r *rig) restorable { return needPostgres(r, "fsync=off") },
	} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			r := startQuietRig(t)
			to := start(r)
			// They take turns, since an import would bring back another's subscription.
			for title, play := range restoreCases {
				t.Run(title, func(t *testing.T) {
					own := *r
					own.TB = t
					s := &restoring{rig: &own, to: to, name: strings.ReplaceAll(title, " ", "_")}
					s.put(s.name+"/kept", "old")
					s.put(s.name+"/gone", "old")
					s.create(s.name, to.uri(s.name, restoreParams(to)), "--parts", "2")
					t.Cleanup(func() { _, _ = r.try("subscription", "delete", s.name, "--force") })
					began := s.describe(s.name).StartTs
					s.awaitDelivery(s.name)
					s.pause()
					s.restore = to.backUp(t, s.name)
					s.do("resume")
					s.put(s.name+"/kept", "new")
					must(writer.Delete(t.Context(), r.pd, []byte(s.name+"/gone")))
					s.awaitDelivery(s.name)
					s.pause()
					play(s, fmt.Sprint(began))
				})
			}
		})
	}
}
