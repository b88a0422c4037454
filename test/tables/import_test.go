package tables

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tikv/client-go/v2/oracle"
	clientv3 "go.etcd.io/etcd/client/v3"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/lab/store/control"
)

// backupTS is long before any watermark.
const backupTS = 1 << 50

func (im *importer) awaitReason(name, text string) {
	im.Helper()
	im.awaitStatus(name, "show "+text, func(sub *fairfeedv1.Subscription) bool { return strings.Contains(sub.GetStateReason(), text) })
}

// awaitStatus asks every puller, since a definition or a sign in PD's etcd reaches each by itself.
func (im *importer) awaitStatus(name, what string, done func(*fairfeedv1.Subscription) bool) {
	im.Helper()
	for _, puller := range im.pullers {
		api := must(client.New(client.Config{Addrs: []string{puller}}))
		im.await(name+" to "+what, func() bool {
			sub, err := api.DescribeSubscription(im.Context(), &fairfeedv1.DescribeSubscriptionRequest{Name: name})
			return err == nil && done(sub)
		})
		check(im, api.Close())
	}
}

// Each begins an import, and returns the timestamp that no watermark may reach until it has ended.
var namedImports = map[string]func(*importer) (ts uint64, end func()){
	"job 7 of IMPORT INTO": func(im *importer) (uint64, func()) {
		im.defineJobs()
		ts := im.writeJob("pending")
		im.writeJob("running")
		return ts, func() { im.writeJob("failed") }
	},
	"mode": func(im *importer) (uint64, func()) {
		return im.define(target, "target", `,"mode":2`), func() { im.define(target, "target", "") }
	},
	"labelled": func(im *importer) (uint64, func()) {
		im.awaitWitnesses()
		end, remove := must(im.control.RegisterTask(im.Context(), "lightning")), im.label(tableKeys(target))
		im.awaitReason("target", "labelled")
		return im.now(), func() {
			check(im, end())
			im.awaitStatus("target", "lose the task", func(sub *fairfeedv1.Subscription) bool { return !strings.Contains(sub.StateReason, "/lightning/") })
			check(im, remove())
		}
	},
	"label": func(im *importer) (uint64, func()) { // It goes before the task.
		im.awaitWitnesses()
		end, remove := must(im.control.RegisterTask(im.Context(), "lightning")), im.label(tableKeys(target))
		im.awaitReason("target", "labelled")
		return im.now(), func() { check(im, remove()); check(im, end()) }
	},
}

func TestAnImportHoldsAndRefillsOnlyTheTableThatItNames(t *testing.T) {
	t.Parallel()
	for why, begin := range namedImports {
		t.Run(why, func(t *testing.T) {
			im := startTiDB(t)
			followers, others := im.follow(target, "target"), slices.Concat(im.follow(busy, "busy"), im.follow(idle, "idle"))
			away := im.subscribe(&fairfeedv1.SubscriptionSpec{Name: "away", Tables: []string{"shop.target"}, Start: fairfeedv1.SubscriptionSpec_NOW})
			before := im.now()
			away.passes(before).stop()

			ts, end := begin(im)
			im.ingest(backupTS, target, 1)
			followers = append(followers, im.subscribe(&fairfeedv1.SubscriptionSpec{Name: "new", Prefixes: [][]byte{[]byte(tableKeys(target))}}))
			for _, pullers := range [][]int{nil, {0}, {0, 1}} {
				im.killPullers(pullers...)
				im.startPullers(pullers...)
				for _, f := range others {
					f.isUndisturbed()
				}
				for _, f := range followers {
					f.isHeld(ts, why)
				}
			}
			im.awaitReason("target-keys", why)
			im.ingest(backupTS, target, 2)
			end()
			for _, f := range followers {
				f.gets(target, "target", 1, 2)
			}
			away.start()
			away.gets(target, "target", 1, 2)

			replayed := followers[1]
			replayed.stop()
			replayed.keys = newRawCopy()
			im.expect(t, fmt.Sprint("fairfeed subscription seek target-keys --force --to ", before))
			replayed.start()
			replayed.gets(target, "target", 1, 2)
			for _, f := range others {
				f.isUndisturbed()
			}
			for _, f := range append(followers, away) {
				f.stop()
				if i := slices.IndexFunc(f.seen(), func(s state) bool { return s.ts >= ts && s.text != f.latest().text }); i >= 0 {
					t.Errorf("%s had a watermark with %s", f.name, f.seen()[i].text)
				}
			}
			if followers[0].refills != 1 {
				t.Errorf("the table was scanned %d times", followers[0].refills)
			}
		})
	}
}

func TestARestoreHoldsOnlyTheTablesThatItMayHaveCreated(t *testing.T) {
	const restored = target + 1
	im := startTiDB(t)
	followers, others := im.follow(restored, "restored"), slices.Concat(im.follow(busy, "busy"), im.follow(idle, "idle"))
	fromTheLog := im.follow(restored+1, "logged")
	im.awaitWitnesses()
	end := must(im.control.RegisterTask(t.Context(), "restore"))
	im.awaitReason("busy", "/tidb/brie/import/restore/")
	ts := im.create(restored, "restored")
	im.ingest(backupTS, restored, 1, 2)
	key, definition := definitionOf(restored+1, "logged", "")
	check(t, im.control.Ingest(t.Context(), backupTS, map[string]string{key: definition}))
	im.ingest(backupTS, restored+1, 3)
	for _, f := range others {
		f.isUndisturbed()
	}
	for _, f := range followers {
		f.isHeld(ts, "a restore")
	}
	check(t, end())
	for _, f := range followers {
		f.gets(restored, "restored", 1, 2)
	}
	for _, f := range fromTheLog {
		f.gets(restored+1, "logged", 3)
	}
	for _, f := range others {
		f.isUndisturbed()
	}
}

func TestAnImportThatBeginsBeforeAnyLookAtTheTablesLosesNothing(t *testing.T) {
	t.Parallel()
	for _, tool := range []string{"lightning", "restore"} {
		t.Run(tool, func(t *testing.T) {
			im := startImporter(t)
			end := must(im.control.RegisterTask(t.Context(), tool))
			im.withTables().ingest(backupTS, target, 1)
			followers := []*follower{
				im.subscribe(&fairfeedv1.SubscriptionSpec{Name: "target", Tables: []string{"shop.target"}}),
				im.subscribe(&fairfeedv1.SubscriptionSpec{Name: "keys", Prefixes: [][]byte{[]byte(tableKeys(target))}}),
			}
			im.awaitWitnesses() // The ingested row must not pass for one.
			for _, f := range followers {
				now := im.now()
				f.until("get a checkpoint", func() bool { return f.position > now })
			}
			im.ingest(backupTS, target, 2)
			check(t, end())
			for _, f := range followers {
				f.gets(target, "target", 1, 2)
			}
		})
	}
}

func TestALateSignMendsTheCopy(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ label, unwatched, compacted bool }{
		"a key":                             {},
		"a key while no puller runs":        {unwatched: true},
		"a label while no puller runs":      {label: true, unwatched: true},
		"a key that etcd has since dropped": {unwatched: true, compacted: true},
	} {
		t.Run(name, func(t *testing.T) {
			im := startTiDB(t)
			followers, others := im.follow(target, "target"), im.follow(idle, "idle")
			if c.unwatched {
				im.killPullers(0, 1)
			}
			var end func() error
			if c.label {
				end = im.label(tableKeys(target))
			} else {
				end = must(im.control.RegisterTask(t.Context(), "lightning"))
			}
			// A catch-up would bring ordinary rows.
			txn := must(im.store.Begin())
			txn.SetTxnSource(1 << 16)
			for key, value := range keysOfRows(target, 1, 2) {
				check(t, txn.Set([]byte(key), []byte(value)))
			}
			check(t, txn.Commit(t.Context()))
			if !c.unwatched {
				im.awaitReason("target", "/tidb/brie/import/lightning/")
				followers[0].isUndisturbed()
			}
			check(t, end())
			if c.compacted {
				etcd := must(clientv3.New(clientv3.Config{Endpoints: []string{im.pd}}))
				defer etcd.Close()
				must(etcd.Compact(t.Context(), must(etcd.Put(t.Context(), "later", "")).Header.Revision))
			}
			if c.unwatched {
				im.startPullers(0, 1)
			}
			for _, f := range followers {
				f.gets(target, "target", 1, 2)
			}
			for _, f := range others {
				f.isUndisturbed()
			}
		})
	}
}

func TestNoWatermarkPassesAnImportThatNamesNoTable(t *testing.T) {
	im := startTiDB(t)
	f := im.follow(busy, "busy")[0]
	must(im.control.RegisterTask(t.Context(), "lightning"))
	im.awaitReason("busy", "lightning")
	ts := im.now()
	im.ingest(ts, busy, 2)
	now := im.now()
	f.until("get a checkpoint", func() bool { return f.position > now })
	f.stop()
	var wrong error
	if last := f.latest(); last.ts >= ts && !strings.Contains(last.text, "id:2") {
		wrong = errors.New("a watermark passed a row that the copy lacks")
	}
	testtool.KnownIssue(t, "writes-that-no-feed-carries", wrong)
}

// BenchmarkImportElsewhere follows one table, by name and by keys, while another is imported for five minutes with every sign.
func BenchmarkImportElsewhere(b *testing.B) {
	im := &importer{TB: b, lab: startLab(b, "--set=store.resolved_interval_ms=1000")}
	im.control = must(control.Dial(im.pd))
	defer im.control.Close()
	check(b, im.control.SplitTables(b.Context(), jobs, busy, target))
	im.withTables().defineJobs()
	others, held := im.follow(busy, "busy"), im.follow(target, "target")[0]
	im.writeJob("running")
	end, remove := must(im.control.RegisterTask(b.Context(), "lightning")), im.label(tableKeys(target))
	im.ingest(im.now(), target, 1)

	var worstLag time.Duration
	var delays []time.Duration
	for began, raw := time.Now(), others[1]; time.Since(began) < 5*time.Minute; {
		time.Sleep(rand.N(time.Second))
		key := rowKey([2]int64{busy, 1})
		ts, committed := im.commit(key, "\x00"), time.Now()
		for arrived := false; !arrived; time.Sleep(time.Millisecond) {
			for _, f := range others {
				f.mu.Lock()
				worstLag, arrived = max(worstLag, time.Since(oracle.GetTimeFromTS(f.latest().ts))), f == raw && f.keys.last[key] == ts
				f.mu.Unlock()
			}
		}
		delays = append(delays, time.Since(committed))
	}
	im.writeJob("finished")
	check(b, errors.Join(remove(), end()))
	ended := time.Now()
	held.gets(target, "target", 1)
	slices.Sort(delays)
	b.ReportMetric(time.Since(ended).Seconds(), "mend-s")
	b.ReportMetric(worstLag.Seconds(), "lag-max-s")
	b.ReportMetric(delays[len(delays)/2].Seconds(), "row-p50-s")
	b.ReportMetric(delays[len(delays)*99/100].Seconds(), "row-p99-s")
}

func TestACopyOfRawKeysHasOnlyTheIndexesAndPartitionsThatSQLSees(t *testing.T) {
	const temporary = 0x7fff << 48
	im := startTiDB(t)
	f := im.subscribe(&fairfeedv1.SubscriptionSpec{Name: "keys", Ranges: []*fairfeedv1.KeyRange{{Start: []byte(tableKeys(target))}}}).passes(im.now())
	named := im.follow(target, "target")[0]
	row, second := keysOfRows(target, 1), map[string]string{indexKey(target, 2, 1): "0"}
	im.commit(rowKey([2]int64{target, 1}), "\x00", indexKey(target, 1, 1), "0")

	im.define(target, "target", `,"index_info":[{"id":1,"state":5},{"id":2,"state":3},{"id":3,"state":3}]`)
	remove := im.label(indexKey(target, 2, 0)[:19])
	check(t, im.control.Ingest(t.Context(), backupTS, second))
	im.commit(indexKey(target, temporary|2, 1), "0", indexKey(target, 3, 1), "0")
	f.getsKeys(row)
	check(t, remove())
	im.define(target, "target", `,"index_info":[{"id":1,"state":5},{"id":2,"state":5}]`)
	f.getsKeys(row, second)

	im.define(target, "target", `,"index_info":[{"id":2,"state":5}],"partition":{"enable":true,"definitions":[{"id":13}],"adding_definitions":[{"id":20}]}`)
	im.commit(rowKey([2]int64{20, 1}), "\x00", rowKey([2]int64{99, 1}), "not TiDB's")
	im.define(target, "target", `,"index_info":[{"id":2,"state":5}]`)
	kept := map[string]string{rowKey([2]int64{target, 1}): "\x00", rowKey([2]int64{99, 1}): "not TiDB's"}
	f.getsKeys(kept, second)
	named.isUndisturbed()
	named.stop()

	im.define(target, "target", `,"index_info":[],"cols":"of a later TiDB"`)
	f.getsKeys(kept)
}

func TestOtherKeysDoNotWaitForTheDefinitions(t *testing.T) {
	t.Parallel()
	for name, start := range map[string]func(*testing.T) *importer{"no TiDB": startImporter, "TiDB": startTiDB} {
		t.Run(name, func(t *testing.T) {
			im := start(t)
			beside := im.subscribe(&fairfeedv1.SubscriptionSpec{Name: "beside", Prefixes: [][]byte{[]byte("u")}}).passes(im.now())
			around := im.subscribe(&fairfeedv1.SubscriptionSpec{Name: "around", Ranges: []*fairfeedv1.KeyRange{{Start: []byte(tableKeys(busy))}}}).passes(im.now())
			im.lock("mDB")

			beside.passes(im.commit("u", "1"))
			around.until("get the change", func() bool { return around.keys.last["u"] != 0 })
			if name == "no TiDB" {
				around.passes(im.now())
			}
		})
	}
}
