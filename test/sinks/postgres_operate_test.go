package sinks

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/lab/pgserver"
	"github.com/fairfeed/fairfeed/lab/writer"
)

// TestOperatingPostgres follows docs/raw-keys.md, on a quiet cluster whose one puller runs the sinks.
func TestOperatingPostgres(t *testing.T) {
	t.Parallel()
	shared := startRig(t, "testdata/sink-source.yaml", []string{"pullers.flags=[]", "pullers.memory_gib=2", "writes=[]"})
	db := needPostgres(shared, "fsync=off")
	for name, test := range map[string]func(*rig, *database){
		"the table follows changes in place":             tableFollowsChangesInPlace,
		"a changed column stops the sink":                changedColumnStopsTheSink,
		"an emptied table stops the sink":                emptiedTableStopsTheSink,
		"a table that is emptied in a snapshot does too": tableEmptiedInASnapshotStopsTheSink,
		"a restored table catches up, or stops the sink": restoredTableCatchesUpOrStops,
		"a refused row is passed":                        refusedRowLeavesNoOlderValue,
		"the sink moves to another table":                sinkMovesToAnotherTable,
		"a table that lacks rows has no watermark":       tableThatLacksRowsHasNoWatermark,
		"a reload reads each old row a few times":        reloadReadsEachOldRowAFewTimes,
		"no reload takes a live row away":                noReloadTakesALiveRowAway,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := *shared
			r.TB, r.dir = t, t.TempDir()
			test(&r, db)
		})
	}
}

func tableFollowsChangesInPlace(r *rig, db *database) {
	expect := func(want ...string) {
		r.Helper()
		r.awaitDelivery("shop")
		r.expect(db, "shop", want...)
	}
	for _, key := range []string{"shop/a1", "shop/a2", "shop/a3", "shop/a4", "shop/b1", "shed/1"} {
		r.put(key, "1")
	}
	r.create("shop", db.uri("shop", "key-format=text"), "--wait")
	r.expect(db, "shop", "shop/a1=1", "shop/a2=1", "shop/a3=1", "shop/a4=1", "shop/b1=1")
	r.fails("another subscription", "subscription", "create", "other", "--prefix", "other/", "--sink", db.uri("shop", "key-format=text"))
	r.fails("column key is text", "subscription", "update", "shop", "--sink", db.uri("shop", ""))

	r.run("subscription", "change", "shop", "--remove-prefix", "shop/b", "--add-prefix", "shed/", "--force")
	expect("shed/1=1", "shop/a1=1", "shop/a2=1", "shop/a3=1", "shop/a4=1")
	for _, parts := range []string{"3", "2"} {
		r.run("subscription", "change", "shop", "--parts", parts, "--force")
		r.put("shop/a2", parts)
		expect("shed/1=1", "shop/a1=1", "shop/a2="+parts, "shop/a3=1", "shop/a4=1")
	}

	r.run("subscription", "pause", "shop")
	r.awaitStopped("shop")
	must(writer.Delete(r.Context(), r.pd, []byte("shop/a1")))
	r.run("subscription", "seek", "shop", "--to", "now", "--snapshot=rolling", "--force")
	r.run("subscription", "resume", "shop")
	expect("shed/1=1", "shop/a2=2", "shop/a3=1", "shop/a4=1")
}

func changedColumnStopsTheSink(r *rig, db *database) {
	r.create("altered", db.uri("altered", ""), "--wait")
	const rename = "ALTER TABLE altered RENAME %s TO %s"
	db.exec(fmt.Sprintf(rename, "value", "body"))
	r.put("altered/1", "a")
	r.awaitReason("altered", fairfeedv1.Subscription_FAILED, "no column value")
	db.exec(fmt.Sprintf(rename, "body", "value"))
	r.run("subscription", "resume", "altered")
	r.awaitDelivery("altered")
	r.expect(db, "altered", "altered/1=a")
}

func emptiedTableStopsTheSink(r *rig, db *database) {
	r.put("emptied/1", "a")
	r.create("emptied", db.uri("emptied", ""), "--wait")
	for _, sql := range []string{"TRUNCATE emptied", "DROP TABLE emptied"} {
		r.awaitDelivery("emptied")
		db.exec(sql)
		r.awaitReason("emptied", fairfeedv1.Subscription_FAILED, "emptied or replaced")
		if watermarks := must(db.tryRead(r.Context(), "emptied", func(record) {})); watermarks[0] != 0 {
			r.Errorf("after %s the table has the watermark %d", sql, watermarks[0])
		}
		r.run("subscription", "seek", "emptied", "--to", "now", "--snapshot=rolling", "--force")
		r.awaitDelivery("emptied")
		r.expect(db, "emptied", "emptied/1=a")
	}
}

func tableEmptiedInASnapshotStopsTheSink(r *rig, db *database) {
	r.run("subscription", "create", "partial", "--range", "k..l", "--snapshot", "--scan-rate", "50", "--sink", db.uri("partial", ""))
	r.awaitStatus("be part-way through its snapshot", func(sub *fairfeedv1.Subscription) bool { return sub.Scan.GetShardsDone() > 0 }, "partial")
	db.exec("TRUNCATE partial")
	r.awaitReason("partial", fairfeedv1.Subscription_FAILED, "emptied or replaced")
}

func reloadReadsEachOldRowAFewTimes(r *rig, db *database) {
	r.run("subscription", "create", "reloaded", "--range", "k..l", "--snapshot", "--sink", db.uri("reloaded", ""), "--wait")
	ctx := r.Context()
	reader, counter := must(db.Connect(ctx)), must(db.Connect(ctx))
	defer reader.Close(ctx)
	defer counter.Close(ctx)
	// An open snapshot keeps the cleared rows in the index, where each visit to one is counted.
	must(reader.Exec(ctx, "BEGIN ISOLATION LEVEL REPEATABLE READ"))
	var rows, inserted, visited int
	check(reader.QueryRow(ctx, "SELECT count(*) FROM reloaded").Scan(&rows))
	r.run("subscription", "seek", "reloaded", "--to", "now", "--snapshot=rolling", "--force")
	r.await("the server has counted both loads", func() bool {
		check(counter.QueryRow(ctx, `SELECT n_tup_ins + n_tup_upd, seq_tup_read + idx_tup_read
			FROM pg_stat_user_tables t JOIN pg_stat_user_indexes USING (relid) WHERE t.relname = 'reloaded'`).Scan(&inserted, &visited))
		return inserted >= 2*rows
	})
	if rows < 1000 || visited > 20*rows {
		r.Errorf("two loads of %d rows visited %d", rows, visited)
	}
}

func restoredTableCatchesUpOrStops(r *rig, db *database) {
	r.put("restored/1", "a")
	r.create("restored", db.uri("restored", ""), "--wait")
	r.awaitDelivery("restored")
	backup := must(db.Dump(r.Context(), pgserver.Database, "--table", "restored*"))
	restore := func() {
		r.run("subscription", "pause", "restored")
		r.awaitStopped("restored")
		check(db.Restore(r.Context(), pgserver.Database, backup))
		r.run("subscription", "resume", "restored")
	}
	must(writer.Delete(r.Context(), r.pd, []byte("restored/1")))
	r.put("restored/2", "b")
	r.awaitDelivery("restored")
	restore()
	r.awaitDelivery("restored")
	r.expect(db, "restored", "restored/2=b")

	r.run("subscription", "change", "restored", "--parts", "2", "--changes-only", "--force")
	r.awaitDelivery("restored")
	restore()
	r.awaitReason("restored", fairfeedv1.Subscription_FAILED, "emptied or replaced")
}

func refusedRowLeavesNoOlderValue(r *rig, db *database) {
	r.put("picky/1", "1")
	r.create("picky", db.uri("picky", "value-format=text"), "--wait")
	r.put("picky/1", "NUL \x00")
	r.put("picky/2", "2")
	r.awaitReason("picky", fairfeedv1.Subscription_FAILED, `key "picky/1"`)
	r.expect(db, "picky", "picky/1=1")
	r.run("subscription", "pass", "picky", "picky/1")
	r.awaitDelivery("picky")
	r.expect(db, "picky", "picky/2=2")
}

func sinkMovesToAnotherTable(r *rig, db *database) {
	r.put("roving/1", "a")
	r.create("roving", db.uri("here", ""), "--wait")
	r.run("subscription", "update", "roving", "--sink", db.uri("here", "flush-interval=1s"))
	if generation := r.describe("roving").Generation; generation != 1 {
		r.Errorf("a new parameter began generation %d", generation)
	}
	r.run("subscription", "update", "roving", "--sink", db.uri("there", ""))
	must(writer.Delete(r.Context(), r.pd, []byte("roving/1")))
	r.put("roving/2", "b")
	r.awaitDelivery("roving")
	r.expect(db, "there", "roving/2=b")

	r.fails("would leave a hole", "subscription", "update", "roving", "--sink", db.uri("here", ""))
	db.exec("TRUNCATE here")
	r.run("subscription", "update", "roving", "--sink", db.uri("here", ""))
	r.awaitDelivery("roving")
	r.expect(db, "here", "roving/2=b")

	db.exec("DROP TABLE here, here_ff_parts, here_ff_stale CASCADE")
	r.awaitReason("roving", fairfeedv1.Subscription_FAILED, "emptied or replaced")
	r.run("subscription", "update", "roving", "--sink", db.uri("here", ""))
	r.awaitDelivery("roving")
	r.expect(db, "here", "roving/2=b")
}

func tableThatLacksRowsHasNoWatermark(r *rig, db *database) {
	expectWhole := func(want bool, after string) {
		r.Helper()
		r.awaitDelivery("gappy")
		if watermarks := must(db.tryRead(r.Context(), "gappy", func(record) {})); (watermarks[0] != 0) != want {
			r.Errorf("after %s the watermark is %d", after, watermarks[0])
		}
	}
	refill := func() {
		r.run("subscription", "seek", "gappy", "--to", "now", "--snapshot=rolling", "--force")
		expectWhole(true, "a snapshot")
	}
	r.put("gappy/1", "a")
	r.create("gappy", db.uri("gappy", "value-format=text&dead-letter=file:gappy"), "--snapshot=no")
	expectWhole(false, "a create with no snapshot")
	r.run("subscription", "change", "gappy", "--add-prefix", "gappy-scanned/", "--snapshot")
	expectWhole(false, "a scan of other keys")
	refill()
	r.run("subscription", "change", "gappy", "--add-prefix", "gappy-unscanned/", "--changes-only")
	expectWhole(false, "keys were added with no scan")
	refill()
	blocker := must(db.Connect(r.Context()))
	must(blocker.Exec(r.Context(), "BEGIN; SELECT FROM gappy_ff_parts FOR SHARE")) // Or it may pass that time before the seek commits, and then skips nothing.
	r.run("subscription", "seek", "gappy", "--to", "now", "--force")
	check(blocker.Close(r.Context()))
	expectWhole(false, "a seek forward")
	refill()
	r.put("gappy/1", "NUL \x00")
	expectWhole(false, "a dead letter")
	r.put("gappy/1", "b")
	expectWhole(true, "the row was mended")
}

func noReloadTakesALiveRowAway(r *rig, db *database) {
	var want []string
	for i := range 8 {
		r.put(fmt.Sprint("live/", i), "new")
		want = append(want, fmt.Sprint("live/", i, "=new"))
	}
	// The trigger would stop the sink.
	db.exec(`CREATE TABLE live (key bytea PRIMARY KEY, value bytea, commit_ts bigint); INSERT INTO live VALUES ('live/1', 'old', 1);
		CREATE FUNCTION keep_live() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RAISE 'a live row is deleted'; END $$;
		CREATE TRIGGER keep AFTER DELETE ON live FOR EACH ROW WHEN (old.key <> 'live/gone') EXECUTE FUNCTION keep_live()`)
	create := []string{"create", "live", "--prefix", "live/", "--sink", db.uri("live", "adopt=true")}
	reload := func(command ...string) {
		r.Helper()
		db.exec("SET session_replication_role = replica; INSERT INTO live VALUES ('live/gone', 'stale', 1e18)")
		r.run(append([]string{"subscription"}, command...)...)
		r.awaitDelivery("live")
		r.await("the table is whole", func() bool { return slices.Min(must(db.tryRead(r.Context(), "live", func(record) {}))) != 0 })
		r.expect(db, "live", want...)
	}
	began, backup := r.now(), filepath.Join(r.dir, "live.json")
	reload(create...)
	export := must(r.api.ExportSubscriptions(r.Context(), new(fairfeedv1.ExportSubscriptionsRequest)))
	export.Subscriptions = slices.DeleteFunc(export.Subscriptions, func(s *fairfeedv1.ExportedSubscription) bool { return s.Spec.Name != "live" })
	check(os.WriteFile(backup, must(protojson.Marshal(export)), 0o600))
	reload("change", "live", "--rescan-prefix", "live/", "--force")
	reload("seek", "live", "--to", fmt.Sprint(began), "--snapshot", "--force")
	reload("change", "live", "--parts", "3", "--force")
	r.run("subscription", "delete", "live", "--force")
	reload("import", backup)
	r.run("subscription", "delete", "live", "--force")
	reload(create...)
}
