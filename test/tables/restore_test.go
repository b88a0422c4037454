package tables

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tikv/client-go/v2/txnkv/transaction"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/deliver/imports"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

func TestARestoreIsFollowedThoughEveryPullerRestartsUnderItsStreams(t *testing.T) {
	const logged = target + 2
	im := startTiDB(t)
	filled, created, dropped := im.follow(target, "target"), im.follow(logged, "logged"), im.follow(busy, "busy")
	im.killPullers(0, 1)
	end := must(im.control.RegisterTask(t.Context(), "restore"))
	im.ingest(backupTS, target, 1)
	im.ingest(backupTS, logged, 2)
	key, definition := definitionOf(logged, "logged", "")
	check(t, im.control.Ingest(t.Context(), backupTS, map[string]string{key: definition}))
	key, definition = definitionOf(busy, "busy", `,"state":0`)
	check(t, im.control.Ingest(t.Context(), filled[0].seen()[0].ts-1, map[string]string{key: definition}))
	im.startPullers(0, 1)
	im.awaitReason("target", "/tidb/brie/import/restore/")
	check(t, end())
	for i := range filled {
		filled[i].gets(target, "target", 1)
		created[i].gets(logged, "logged", 2)
		dropped[i].gets(busy, "")
	}
}

// The table has had its rows all along, and a puller that loads the definitions afterwards sees no DDL.
func TestATableThatARestoreRenamesIntoTheRulesComesWithItsRows(t *testing.T) {
	check(t, renameByRestore(t, "busy", func(im *importer, _ uint64) uint64 { return im.now() }))
}

func TestARestoresRenameIsSeenThoughItIsDatedEarlier(t *testing.T) {
	check(t, renameByRestore(t, "busy", func(_ *importer, earlyTS uint64) uint64 { return earlyTS }))
}

func TestARestoresRenameIsSeenThoughItsStartIsCollected(t *testing.T) {
	check(t, renameByRestore(t, "busy", func(im *importer, _ uint64) uint64 {
		ts := im.now()
		for _, name := range []string{"renamed", "idle"} {
			im.awaitStatus(name, "be acknowledged", func(sub *fairfeedv1.Subscription) bool { return sub.CheckpointTs > ts })
		}
		must(im.store.GetPDClient().UpdateGCSafePoint(t.Context(), ts))
		return ts
	}))
}

func TestARestoresRenameIsSeenThoughItUndoesOneOfItsOwnTime(t *testing.T) {
	check(t, renameByRestore(t, "renamed", func(im *importer, _ uint64) uint64 {
		im.define(busy, "busy", "")
		return im.now()
	}))
}

// renameByRestore returns what is wrong with a copy after that. date is called during the restore, and chooses the new definition's timestamp.
func renameByRestore(t *testing.T, firstName string, date func(im *importer, earlyTS uint64) uint64) error {
	im := startTiDB(t)
	im.define(busy, firstName, "")
	earlyTS := im.now()
	im.killPullers(0, 1) // Their first look at the tables then finds busy.
	im.startPullers(0, 1)
	f := im.subscribe(&fairfeedv1.SubscriptionSpec{Name: "renamed", Tables: []string{"shop.renamed"}, Renames: dropRenamed}).passes(im.now())
	im.subscribe(&fairfeedv1.SubscriptionSpec{Name: "idle", Tables: []string{"shop.idle"}}).passes(im.now())
	im.awaitWitnesses()
	end := must(im.control.RegisterTask(t.Context(), "restore"))
	im.awaitReason("idle", "/tidb/brie/import/restore/")
	im.awaitRecord("a proof", func(r imports.Record) bool { return len(r.Occupied) > 0 })
	rewrittenTS := date(im, earlyTS)
	f.passes(im.now()).stop()
	key, definition := definitionOf(busy, "renamed", "")
	check(t, im.control.Ingest(t.Context(), rewrittenTS, map[string]string{key: definition}))
	im.killPullers(0, 1)
	im.startPullers(0, 1)
	check(t, end())
	f.start()
	f.passes(im.awaitRecord("the restore's end", func(r imports.Record) bool { return r.Until != 0 }).Until).stop()
	if got := f.latest().text; got != "renamed\nrenamedmap[id:1]" {
		return fmt.Errorf("the copy holds %q", got)
	}
	return nil
}

func TestARestoredTableIsNotListedBesideTheOneThatItReplaces(t *testing.T) {
	const restored = target + 2
	for name, isBeforePosition := range map[string]bool{"dated before the position": true, "dated after it": false} {
		t.Run(name, func(t *testing.T) {
			im := startTiDB(t)
			f := im.subscribe(&fairfeedv1.SubscriptionSpec{Name: "busy", Tables: []string{"shop.busy"}}).passes(im.now())
			f.stop()
			date := im.now()
			if isBeforePosition {
				date = backupTS
			}
			droppedTS := im.define(busy, "busy", `,"state":0`)
			await(t, "a restore's record would begin after the drop", func() bool { return tso.Sub(im.now(), droppedTS) > 6*time.Second })
			end := must(im.control.RegisterTask(t.Context(), "restore"))
			im.awaitRecord("the last id", func(r imports.Record) bool { return r.Surveyed })
			key, definition := definitionOf(restored, "busy", "")
			check(t, im.control.Ingest(t.Context(), date, map[string]string{key: definition}))
			im.ingest(backupTS, restored, 2)
			check(t, end())
			until := im.awaitRecord("the restore's end", func(r imports.Record) bool { return r.Until != 0 }).Until
			im.killPullers(0, 1)
			im.startPullers(0, 1)
			stream := must(im.api.Subscribe(t.Context(), "busy", client.Options{Peek: true, LastWatermark: 1}))
			defer stream.Close()
			listed := map[int64]bool{}
			for reached := uint64(0); reached <= until; {
				event := must(stream.Next(t.Context()))
				for _, table := range event.Tables {
					listed[table.Id] = true
				}
				for _, c := range event.TableChanges {
					listed[c.Before.GetId()], listed[c.After.GetId()] = false, true
				}
				if reached = max(reached, event.Watermark); listed[busy] && listed[restored] {
					t.Fatalf("at %d it has two tables of one name", reached)
				}
			}
			if !listed[restored] {
				t.Error("at the restore's end it lacks the table")
			}
		})
	}
}

func TestARestartInARestoreTakesNoStreamPastAStop(t *testing.T) {
	const restored = target + 2
	im := startTiDB(t)
	im.giveOut(target + 1)
	im.define(target+1, "cards", `,"cols":[{"id":1,"name":{"O":"pan"},"state":5,"type":{"Tp":8,"Flag":3}}]`)
	specs := []*fairfeedv1.SubscriptionSpec{
		{Name: "withholds", Tables: []string{"shop.*", "!shop.cards"}, NewTables: []string{"shop.*"}},
		{Name: "names", Tables: []string{"shop.idle"}},
	}
	var followers []*follower
	for _, spec := range specs {
		followers = append(followers, im.subscribe(spec).passes(im.now()))
	}
	im.define(target+1, "cards", `,"state":0`)
	end := must(im.control.RegisterTask(t.Context(), "restore"))
	im.awaitRecord("the last id", func(r imports.Record) bool { return r.Surveyed })
	im.create(restored, "cards")
	im.ingest(backupTS, restored, 1)
	logTS := im.now()
	for _, f := range followers {
		im.awaitStatus(f.name, "pass the log's date", func(sub *fairfeedv1.Subscription) bool { return sub.CheckpointTs > logTS })
		f.stop()
	}
	for id, name := range map[int64]string{restored: "notes", idle: "moved"} {
		key, definition := definitionOf(id, name, "")
		check(t, im.control.Ingest(t.Context(), logTS, map[string]string{key: definition}))
	}
	im.killPullers(0, 1)
	im.startPullers(0, 1)
	check(t, end())
	until := im.awaitRecord("the restore's end", func(r imports.Record) bool { return r.Until != 0 }).Until
	for name, stop := range map[string]string{"withholds": "shop.cards", "names": "shop.moved"} {
		stream := must(im.api.Subscribe(t.Context(), name, client.Options{Peek: true, LastWatermark: 1}))
		defer stream.Close()
		var err error
		for event := (client.Event{}); err == nil && event.Watermark <= until; {
			event, err = stream.Next(t.Context())
		}
		if err == nil || !strings.Contains(err.Error(), stop) {
			t.Errorf("%s passes the restore's end with %v", name, err)
		}
	}
	if _, err := im.api.SeekSubscription(t.Context(), &fairfeedv1.SeekSubscriptionRequest{Name: "names", Snapshot: true}); err == nil {
		t.Error("a seek skips the rename")
	}
	sought := must(im.api.SeekSubscription(t.Context(), &fairfeedv1.SeekSubscriptionRequest{Name: "withholds", Snapshot: true}))
	followers[0].start()
	if followers[0].passes(sought.StartTs); strings.Contains(followers[0].latest().text, "notes") {
		t.Errorf("after a seek the copy holds %q", followers[0].latest().text)
	}
}

func TestADefinitionThatIsIngestedBehindACommandSendsNoWithheldTable(t *testing.T) {
	const restored = target + 1
	im := startTiDB(t)
	im.giveOut(target)
	im.subscribe(&fairfeedv1.SubscriptionSpec{Name: "early", Tables: []string{"shop.idle"}}).passes(im.now())
	end := must(im.control.RegisterTask(t.Context(), "restore"))
	im.awaitRecord("the last id", func(r imports.Record) bool { return r.Surveyed })
	im.create(restored, "cards")
	im.ingest(backupTS, restored, 1)
	logTS := im.now()
	spec := &fairfeedv1.SubscriptionSpec{
		Name: "late", Tables: []string{"shop.*", "!shop.cards", "shop.busy", "shop.idle", "shop.target"}, NewTables: []string{"shop.*"}, Start: fairfeedv1.SubscriptionSpec_NOW,
	}
	f := im.subscribe(spec)
	f.stop()
	key, definition := definitionOf(restored, "notes", "")
	check(t, im.control.Ingest(t.Context(), logTS, map[string]string{key: definition}))
	im.killPullers(0, 1)
	im.startPullers(0, 1)
	check(t, end())
	until := im.awaitRecord("the restore's end", func(r imports.Record) bool { return r.Until != 0 }).Until
	stream := must(im.api.Subscribe(t.Context(), "late", client.Options{Peek: true}))
	defer stream.Close()
	var err error
	for event := (client.Event{}); err == nil && event.Watermark <= until; {
		event, err = stream.Next(t.Context())
		for row, undecoded := range event.Rows() {
			if check(t, undecoded); row.Table.Name == "notes" {
				t.Fatal("the rows of shop.cards were sent as shop.notes")
			}
		}
	}
	if err == nil || !strings.Contains(err.Error(), "seek it to now with a snapshot") {
		t.Errorf("it passes the restore's end with %v", err)
	}
	if _, err := im.api.ChangeSubscription(t.Context(), &fairfeedv1.ChangeSubscriptionRequest{Name: "late", AddTables: []string{"shop.b*"}}); err == nil {
		t.Error("a change takes the table for listed")
	}
	seek := &fairfeedv1.SeekSubscriptionRequest{Name: "late", Snapshot: true, Preview: true}
	listed := must(im.api.SeekSubscription(t.Context(), seek)).ListChange
	if slices.Contains(listed.NewlySent, "shop.notes") {
		t.Fatalf("a seek would do this: %v", listed)
	}
	seek.Preview, seek.Confirmed = false, listed.Digest
	sought := must(im.api.SeekSubscription(t.Context(), seek))
	f.start()
	if text := f.passes(sought.StartTs).latest().text; strings.Contains(text, "notes") || !strings.Contains(text, "busy") {
		t.Errorf("after the seek the copy holds %q", text)
	}
}

func TestAnImportIntoATableThatWaitsHoldsNoWatermark(t *testing.T) {
	im := startTiDB(t)
	im.giveOut(target + 1)
	im.define(target+1, "cards", `,"cols":[{"id":1,"name":{"O":"pan"},"state":5,"type":{"Tp":8,"Flag":3}}]`)
	f := im.subscribe(&fairfeedv1.SubscriptionSpec{Name: "listed", Tables: []string{"shop.*", "!shop.cards"}}).passes(im.now())
	im.subscribe(&fairfeedv1.SubscriptionSpec{Name: "all", Tables: []string{"shop.*"}}).passes(im.now())
	must(im.control.RegisterTask(t.Context(), "restore"))
	im.awaitRecord("the last id", func(r imports.Record) bool { return r.Surveyed })
	im.create(target+2, "old_cards")
	im.awaitReason("all", "old_cards")
	f.passes(im.now())
	if reason := must(im.api.DescribeSubscription(t.Context(), &fairfeedv1.DescribeSubscriptionRequest{Name: "listed"})).StateReason; strings.Contains(reason, "the rows of") {
		t.Errorf("its status says %q", reason)
	}
}

// awaitRecord returns a task's record once that is in some state.
func (im *importer) awaitRecord(what string, is func(imports.Record) bool) (r imports.Record) {
	etcd := must(clientv3.NewFromURL(im.pd))
	defer etcd.Close()
	im.await(what, func() bool {
		return slices.ContainsFunc(must(etcd.Get(im.Context(), "/", clientv3.WithPrefix())).Kvs, func(kv *mvccpb.KeyValue) bool {
			r = imports.Record{}
			return json.Unmarshal(kv.Value, &r) == nil && r.IsTask() && is(r)
		})
	})
	return r
}

// At the restore's end only the index is scanned, since a label still holds the rows.
func TestARestoresEndKeepsATableOfWhichItConcernsOnlyAPart(t *testing.T) {
	const restored = target + 1
	im := startTiDB(t)
	followers := im.follow(restored, "restored")
	end := must(im.control.RegisterTask(t.Context(), "restore"))
	im.awaitReason("restored", "/tidb/brie/import/restore/")
	im.create(restored, "restored")
	remove := im.label(rowsOf(restored))
	im.ingest(backupTS, restored, 1)
	check(t, end())
	etcd := must(clientv3.NewFromURL(im.pd))
	defer etcd.Close()
	(&loader{im: im, source: &source{t: t, store: im.store}, etcd: etcd, signs: 1}).finish()
	key := rowKey([2]int64{restored, 2})
	ts := im.commit(key, "\x00", indexKey(restored, 1, 2), "0")
	for _, f := range followers {
		f.until("pass the restore's end", func() bool { return f.position > ts })
		f.mu.Lock()
		if f.raw && f.keys.last[key] == 0 || !f.raw && f.refills != 0 {
			t.Errorf("%s has let go of the table", f.name)
		}
		f.mu.Unlock()
	}
	check(t, remove())
	for _, f := range followers {
		f.gets(restored, "restored", 1, 2)
	}
}

func TestAPullerThatHasJustStartedDoesNotDenyAnImport(t *testing.T) {
	im := startTiDB(t)
	began := im.define(target, "target", `,"mode":2`)
	f := im.subscribe(&fairfeedv1.SubscriptionSpec{Name: "target", Tables: []string{"shop.target"}})
	f.isHeld(began, "mode")
	im.awaitStatus("target", "run", func(sub *fairfeedv1.Subscription) bool { return sub.State == fairfeedv1.Subscription_RUNNING })
	f.stop()
	im.killPullers(0, 1)
	im.startPullers(0, 1)
	im.awaitStatus("target", "name the import", func(sub *fairfeedv1.Subscription) bool {
		if !sub.AwaitsImport {
			t.Errorf("it is %s, and awaits no import", sub.State)
		}
		return strings.Contains(sub.StateReason, "mode")
	})
}

func TestACreateWaitsForTheRowsOfARunningImport(t *testing.T) {
	im := startTiDB(t)
	began := im.define(target, "target", `,"mode":2`)
	f := im.subscribe(&fairfeedv1.SubscriptionSpec{Name: "target", Tables: []string{"shop.target"}})
	f.isHeld(began, "mode")
	f.stop()
	im.ingest(backupTS, target, 1)
	im.define(target, "target", "")
	im.awaitStatus("target", "see the import's end", func(sub *fairfeedv1.Subscription) bool { return !strings.Contains(sub.StateReason, "mode") })

	create := exec.CommandContext(t.Context(), filepath.Join(bin, "fairfeed"), "subscription", "create", "target", "--table", "shop.target", "--wait", "--server", im.pullers[0])
	notes := bufio.NewReader(must(create.StderrPipe()))
	check(t, create.Start())
	for note := ""; !strings.Contains(note, "import or a restore"); {
		var err error
		if note, err = notes.ReadString('\n'); err != nil {
			t.Fatal("it has not waited: ", create.Wait())
		}
	}
	f.start()
	check(t, create.Wait())
	f.gets(target, "target", 1)
}

func TestACopyFollowsAFlashbackOverADDL(t *testing.T) {
	im := startTiDB(t)
	key, earlier := definitionOf(busy, "busy", "")
	one, two := rowKey([2]int64{busy, 1}), rowKey([2]int64{busy, 2})
	f := im.follow(busy, "busy")[0]
	ddl := must(im.store.Begin())
	_, later := definitionOf(busy, "busy", fmt.Sprint(`,"comment":"later","update_timestamp":`, ddl.StartTS()))
	check(t, errors.Join(ddl.Set([]byte(key), []byte(later)), ddl.Commit(t.Context())))
	im.commit(one, "", two, "\x00")
	f.gets(busy, "busy", 2)
	im.commit(key, earlier, one, "\x00", two, "")
	f.gets(busy, "busy", 1)
	f.until("be refilled once", func() bool { return f.refills == 1 })
	im.commit(key, later, one, "", two, "\x00") // A second flashback undoes the first.
	f.gets(busy, "busy", 2)
	if f.stop(); f.refills != 2 {
		t.Error("the second flashback passed for a DDL")
	}
}

// lock leaves a transaction open on key.
func (im *importer) lock(key string) (rollBack func() error) {
	open := must(im.store.Begin())
	check(im, open.Set([]byte(key), []byte("locked")))
	committer := im.prewrite(open)
	return func() error { return committer.CleanupMutations(im.Context()) }
}

func (im *importer) prewrite(open *transaction.KVTxn) transaction.CommitterProbe {
	committer := must(transaction.TxnProbe{KVTxn: open}.NewCommitter(1))
	committer.SetLockTTL(uint64(patience.Milliseconds()))
	committer.SetUseAsyncCommit() // No read can push its way past such a lock.
	check(im, committer.PrewriteAllMutations(im.Context()))
	return committer
}

func TestAStoreWithoutTiDBNeedsNoShardOfDefinitions(t *testing.T) {
	im := startImporter(t)
	im.lock("messages/1")
	spec := &fairfeedv1.SubscriptionSpec{Name: "around", Ranges: []*fairfeedv1.KeyRange{{Start: []byte(tableKeys(busy))}}}
	created := must(im.api.CreateSubscription(t.Context(), &fairfeedv1.CreateSubscriptionRequest{Spec: spec})).NowTs
	im.await("the subscription to age", func() bool { return tso.Sub(im.now(), created) > 4*time.Second })
	im.subscribe(spec).passes(im.now())
}

func TestAStreamLetsGoOfTheDefinitionsOnceThereProveToBeNone(t *testing.T) {
	im := startImporter(t)
	im.lock("messages/1")
	rollBack := im.lock("mDB")
	im.killPullers(0, 1) // A running one might look as of a moment before the lock, and need no wait.
	im.startPullers(0, 1)
	f := im.subscribe(&fairfeedv1.SubscriptionSpec{Name: "around", Ranges: []*fairfeedv1.KeyRange{{Start: []byte(tableKeys(busy))}}})
	f.until("wait for them", func() bool { return strings.Contains(f.waitingFor, "definitions") })
	check(t, rollBack())
	f.passes(im.now())
}

func TestAStatusSaysWhenTheDefinitionsAreHeldUp(t *testing.T) {
	im := startTiDB(t)
	im.follow(busy, "busy")
	im.lock("messages/1")
	for _, name := range []string{"busy", "busy-keys"} {
		im.awaitStatus(name, "show the true reason", func(sub *fairfeedv1.Subscription) bool {
			reason := sub.StateReason
			return strings.Contains(reason, "TiDB's definitions of its tables, which wait for transaction") && !strings.Contains(reason, "consumer")
		})
	}
}

func TestRawKeysUnderAnIDOfNoTableAreRefused(t *testing.T) {
	const unused = busy - 1
	im := startTiDB(t)
	im.subscribe(&fairfeedv1.SubscriptionSpec{Name: "named", Tables: []string{"shop.busy"}}).gets(busy, "busy", 1)
	im.awaitStatus("named", "have its table", func(sub *fairfeedv1.Subscription) bool { return sub.GetTableCount() == 1 })
	stray := [][]byte{[]byte(tableKeys(unused))}
	_, err := im.api.CreateSubscription(t.Context(), &fairfeedv1.CreateSubscriptionRequest{Spec: &fairfeedv1.SubscriptionSpec{Name: "stray", Prefixes: stray}})
	if status.Code(err) != codes.InvalidArgument || !strings.Contains(fmt.Sprint(err), "TIDB_TABLE_ID") {
		t.Errorf("a subscription that would get no row gives %v", err)
	}
	hexOf := func(id int64) string { return fmt.Sprintf("hex:%x", tableKeys(id)) }
	im.expect(t, "fairfeed subscription create own --prefix "+hexOf(busy)+" --prefix table/ --range ..hex:7480")
	for _, wide := range []string{"prefix t", "range ..", "prefix " + hexOf(1000), "range " + hexOf(unused) + ".." + hexOf(busy+1)} {
		im.expect(t, "! fairfeed subscription create wide --"+wide, "--sql-keys-only")
		im.expect(t, "! fairfeed subscription change own --add-"+wide, "--sql-keys-only")
	}
	im.expect(t, "fairfeed subscription change own --add-prefix t --sql-keys-only")
	im.expect(t, "! fairfeed subscription create stray --sql-keys-only --prefix "+hexOf(unused), "TIDB_TABLE_ID")
	f := im.subscribe(&fairfeedv1.SubscriptionSpec{Name: "wide", Prefixes: [][]byte{[]byte("t")}})
	if f.passes(im.now()).stop(); f.keys.last[rowKey([2]int64{busy, 1})] == 0 {
		t.Error("the remedy brings no rows")
	}
}
