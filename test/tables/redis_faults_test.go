package tables

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/sink"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// bareWriter is a keyed writer of epoch 1 that a test feeds by itself.
type bareWriter struct{ destination.TableWriter }

func (c redisCase) openBare(params string, part destination.Part) bareWriter {
	w := sinktest.Open(c.t, must(sink.Parse("redis://"+c.redis.address+"?"+params)), destination.Environment{}, part)
	w.Begin(1)
	return bareWriter{w.(destination.TableWriter)}
}

func (w bareWriter) put(changes ...change.Change) error {
	return errors.Join(w.Write(slices.Values(changes)), w.Flush(destination.Checkpoint{}))
}

func (w bareWriter) reach(epoch, ts uint64, owed ...keys.Range) error {
	checkpoint := destination.Checkpoint{Position: must(position.Encode(&pullerv1.Reader{Epoch: epoch}, position.Position{TS: ts, Unscanned: owed})), ResumeTS: ts}
	if len(owed) == 0 {
		checkpoint.Watermark = ts
	}
	return w.Flush(checkpoint)
}

func deleteOf(c change.Change, ts uint64) change.Change {
	return change.Change{Key: c.Key, PreviousValue: c.Value, CommitTS: ts, Op: fairfeedv1.Change_DELETE}
}

// The server goes back to a backup and keeps its connections, as it seems to behind a proxy. That backup has the last position.
func (c redisCase) goBackUnseen() {
	c.redis = startRedis(c.t, "--enable-debug-command", "yes")
	for _, params := range []string{"set=k:{key}", "del=k:{key}"} {
		w := c.openBare(params, sinktest.Part(1))
		check(c.t, errors.Join(w.Define(sinktest.Listing(sinktest.Table(1, "a"))), w.reach(1, 2), w.reach(1, 3)))
		c.redis.do("SAVE")
		check(c.t, w.put(sinktest.Row(1, 1, "lost", 4)))
		c.redis.do("DEBUG", "RELOAD", "NOSAVE")
		if err := w.reach(1, 5); err == nil || c.redis.watermark(sinktest.Source.Name) > 3 {
			c.t.Errorf("with %s the watermark passes a write that is lost: %v", params, err)
		}
	}
}

func (c redisCase) shareANameWithAnotherStore() {
	check(c.t, c.openBare("del=k:{key}", sinktest.Part(1)).reach(1, 2))
	target, other := must(sink.Parse("redis://"+c.redis.address+"?del=k:{key}")), destination.Environment{StoreID: 2}
	sinktest.Stops(c.t, sinktest.Check(c.t, target.Destination, other, sinktest.Source), `delete the key "fairfeed:store:orders"`)
	c.redis.do("DEL", "fairfeed:store:orders")
	check(c.t, sinktest.Check(c.t, target.Destination, other, sinktest.Source))
}

var scanCalls = regexp.MustCompile(`cmdstat_hscan:calls=\d+`)

func (c redisCase) keepDeletesBehindAnOpenTransaction() {
	w := c.openBare("set=k:{key}", sinktest.Part(1))
	check(c.t, w.Define(sinktest.Listing(sinktest.Table(1, "a"))))
	for id := range int64(100) {
		check(c.t, w.put(deleteOf(sinktest.Row(1, id, "", 1), 50)))
	}
	scans := func() string { return scanCalls.FindString(fmt.Sprintf("%s", c.redis.do("INFO", "commandstats"))) }
	check(c.t, w.reach(1, 2))
	before := scans()
	if check(c.t, errors.Join(w.reach(1, 2), w.reach(1, 3), w.reach(1, 50))); scans() != before {
		c.t.Errorf("flushes that can forget no delete have gone from %s to %s", before, scans())
	}
	if check(c.t, w.reach(1, 51)); len(c.redis.keys("fairfeed:deletes:*")) > 0 {
		c.t.Error("the deletes outlast the position")
	}
}

func (c redisCase) sendARowAheadOfItsRename() { check(c.t, c.renameBehindARow(false)) }

func (c redisCase) dieBetweenARowAndItsRename() { check(c.t, c.renameBehindARow(true)) }

// renameBehindARow has a rename that has no diff come after a later row of its table.
func (c redisCase) renameBehindARow(ownerDies bool) error {
	part, before, after, ahead := sinktest.Part(1), sinktest.Table(1, "a"), sinktest.Table(1, "b"), sinktest.Row(1, 1, "", 9)
	var owed keys.Set
	sinktest.Owe(&part, func() keys.Set { return owed })
	part.Rescan = func(_ context.Context, set keys.Set) error {
		owed = set
		return nil
	}
	rename := destination.Schema{TS: 5, Changes: []*fairfeedv1.TableChange{{Before: before, After: after, Emptied: true, Snapshot: true}}}
	for epoch, tries := uint64(1), 0; ; tries++ {
		w := c.openBare("set=k:{table}:{key}", part)
		w.Begin(epoch)
		err := w.Define(sinktest.Listing(before))
		if err == nil && tries == 0 {
			if check(c.t, w.put(ahead)); ownerDies {
				continue
			}
		}
		if err == nil {
			err = w.Define(rename)
		}
		if err == nil {
			check(c.t, w.put(ahead))
			await(c.t, "there is a watermark", func() bool {
				check(c.t, w.reach(epoch, 9))
				return c.redis.watermark(part.Name) == 9
			})
			break
		} else if !errors.Is(err, destination.ErrChanged) || tries > 1 {
			c.t.Fatal(err)
		} else if owed != nil {
			epoch++
		}
	}
	if got := c.redis.keys("k:*"); !slices.Equal(got, []string{"k:b:1"}) {
		return fmt.Errorf("the keys are %q", got)
	}
	return nil
}

// A process of release 5f0f7990 runs the sink between two others, while the table is rotated.
func (c redisCase) followAnOwnerThatKeptNoHoldings() {
	const state, holding = "fairfeed:set:k:{table}:{key}", "holding/k:log:*"
	part, rotated, next := sinktest.Part(1), sinktest.Table(1, "rotated"), sinktest.Table(2, "log")
	part.Skips.Delete = true
	sinktest.Owe(&part, func() keys.Set { return keys.Set{keys.Everything} })
	w := c.openBare("set=k:{table}:{key}", part)
	check(c.t, w.Define(sinktest.Listing(sinktest.Table(1, "log"))))
	stale := c.redis.do("HGET", state, holding)
	check(c.t, w.Define(destination.Schema{TS: 2, Changes: []*fairfeedv1.TableChange{{Before: sinktest.Table(1, "log"), After: rotated}, {After: next}}}))
	check(c.t, errors.Join(w.put(sinktest.Row(2, 100, "", 3)), w.reach(1, 4)))
	progress := strings.Replace(fmt.Sprintf("%s", c.redis.do("HGET", state, "progress")), `"has_holdings":true,`, "", 1)
	c.redis.do("HSET", state, holding, stale, "progress", progress)
	c.redis.do("HDEL", state, "holding/k:rotated:*")

	w = c.openBare("set=k:{table}:{key}", part)
	w.Begin(2)
	if check(c.t, w.Define(sinktest.Listing(rotated, next))); !slices.Equal(c.redis.keys("k:*"), []string{"k:log:100"}) {
		c.t.Errorf("the keys are %q", c.redis.keys("k:*"))
	}
}

func (c redisCase) replaceAKey() {
	before, after := sinktest.Table(1, "a"), sinktest.Table(2, "a")
	after.Indexes[0].Parts = append(after.Indexes[0].Parts, &fairfeedv1.Index_Part{Column: "note"})
	w := c.openBare("set=k:{table}:{key}", sinktest.Part(1))
	swap := destination.Schema{TS: 5, Changes: []*fairfeedv1.TableChange{{Before: before, After: after, Emptied: true, Snapshot: true}}}
	check(c.t, errors.Join(w.Define(sinktest.Listing(before)), w.put(sinktest.Row(1, 1, "x", 2)), w.Define(swap), w.reach(1, 5, row.Range(2))))
	if got := c.redis.keys("k:*"); !slices.Equal(got, []string{"k:a:1"}) {
		c.t.Errorf("before the reload Redis has %q", got)
	}
	check(c.t, w.put(sinktest.Row(2, 1, "x", 6)))
	await(c.t, "there is a watermark", func() bool {
		check(c.t, w.reach(1, 7))
		return c.redis.watermark(sinktest.Source.Name) == 7
	})
	if got := c.redis.keys("k:*"); !slices.Equal(got, []string{"k:a:1:x"}) {
		c.t.Errorf("after it Redis has %q", got)
	}
}

// The reload of b gets no row through, so what b has then is what a change of rules has left it.
func (c redisCase) widenOneTableAndNarrowAnother() {
	wire := new(tripwire)
	c.run("UPDATE a SET n = 777; UPDATE b SET n = 777")
	c.ask("create", fmt.Sprintf("--table %[1]s.a --table %[1]s.b --columns '%[1]s.b: id' --sink 'redis://%[2]s?set=k:{table}:{key}'", c.database, wire.proxy(c.t, c.redis.address)))
	c.holds("k:b:", "1")
	wire.failCallsWith(`{"id":1,"n":777}`)
	c.ask("change", fmt.Sprintf("--force --columns '%[1]s.b: id, n' --columns '%[1]s.a: id'", c.database))
	await(c.t, "the withheld values are gone", func() bool {
		return wire.failures() > 0 && !strings.Contains(fmt.Sprint(c.redis.values("k:a:")), "777")
	})
	if got := c.redis.values("k:b:"); len(got) != 1 {
		c.t.Errorf("the wider table has %q during its reload", got)
	}
}

func (c redisCase) sweepWhereChangesHavePassedBy() {
	create := func() {
		c.ask("create", "--table "+c.database+".a --keys-only --snapshot=no"+c.sink("del=k:{table}:{id}"))
	}
	create()
	for _, step := range []func(){
		func() { c.run("ALTER TABLE a MODIFY n DECIMAL(9,2)") },
		func() { c.ask("change", "--force --where 'id < 9'") },
		func() { c.ask("delete", "--force"); create() },
	} {
		c.holds("k:", "")
		c.redis.do("SET", "k:a:20", "stale")
		step()
	}
	c.holds("k:", "")
	c.redis.do("SET", "k:routed:1", "stale")
	c.ask("update", fmt.Sprintf("--route %[1]s.a=%[1]s.routed", c.database))
	c.holds("k:", "")
}

func (c redisCase) invalidateWhileFull() {
	c.ask("create", "--table "+c.database+".a --snapshot=no"+c.sink("del=k:{key}"))
	c.holds("k:", "")
	c.redis.do("MSET", "k:1", 1, "k:2", 1)
	c.redis.do("CONFIG", "SET", "maxmemory", 1)
	c.run("UPDATE a SET n = 0 WHERE id = 1")
	c.holds("k:", "2")
}

func (c redisCase) spellThePatternOtherwise() {
	c.ask("create", "--table "+c.database+".b"+c.sink("set=k:{id}"))
	c.holds("k:", "1")
	c.run("ALTER TABLE b RENAME COLUMN id TO code; UPDATE b SET code = 2")
	c.expect(c.t, fmt.Sprintf("until fairfeed subscription describe %s | grep -q 'write {key}'; do sleep 0.2; done", c.database))
	c.ask("update", c.sink("set=k:{key}"))
	c.holds("k:", "2")
}

func (c redisCase) mendManyRefusedRows() {
	c.run("CREATE TABLE notes (id INT PRIMARY KEY, note TEXT); INSERT notes SELECT (x.id - 1) * 40 + y.id + z.id, REPEAT('x', 2000) FROM a x, a y, (SELECT 0 id UNION SELECT 5000) z WHERE y.id <= 17")
	params := "set=k:{table}:{key}&max-value-bytes=1KiB&dead-letter=file:letters"
	c.ask("create", "--table "+c.database+".notes"+c.sink(params))
	c.expect(c.t, fmt.Sprintf("until fairfeed subscription describe %s | grep -q 'and 1017 more'; do sleep 0.2; done", c.database))
	c.run("UPDATE notes SET note = ''")
	c.holds("k:b:", "")

	// A successor that follows other tables lacks nothing.
	c.run("UPDATE notes SET note = REPEAT('x', 2000) WHERE id = 1")
	ts := c.landed()
	await(c.t, "the row is left out", func() bool { return c.describe().CheckpointTs >= ts && c.describe().LackCount > 0 })
	c.ask("delete", "--force")
	followed := c.database + ".b"
	c.database += "2"
	c.ask("create", "--table "+followed+c.sink(params))
	c.holds("k:b:", "1")
}

// The server hangs up on a client whose answer is large.
func (c redisCase) verifyLargeRowsAfterDDLs() {
	c.run("ALTER TABLE a ADD note MEDIUMTEXT; UPDATE a SET note = REPEAT('x', 400000)")
	c.ask("create", "--table "+c.database+".a"+c.sink("set=k:{key}"))
	c.holds("none:", "")
	c.run("ALTER TABLE a ADD stock INT; ALTER TABLE a MODIFY n INT AFTER note")
	c.holds("none:", "")
	c.redis.do("CONFIG", "SET", "client-output-buffer-limit", "normal 4mb 0 0")
	c.ask("verify", "")
}

// A restore of etcd can bring back a URI from before the destination became an archive.
func (c redisCase) stayAnArchive() {
	archive := sinktest.Part(1)
	archive.Skips.Delete = true
	c.openBare("set=k:{key}", archive)
	_, err := must(sink.Parse("redis://"+c.redis.address+"?set=k:{key}")).Open(c.t.Context(), destination.Environment{}, sinktest.Part(2))
	sinktest.Stops(c.t, err, "--skip delete")
}

// The table is still owed when it gets a route, and a row has gone ahead of the position.
func (c redisCase) routeInASnapshot() {
	part, rescans := sinktest.Part(1), 0
	sinktest.Owe(&part, func() keys.Set { return keys.Set{keys.Everything} })
	part.Rescan = func(context.Context, keys.Set) error {
		rescans++
		return nil
	}
	w := c.openBare("set=k:{table}:{key}", part)
	check(c.t, errors.Join(w.Define(sinktest.Listing(sinktest.Table(1, "a"))), w.put(sinktest.Row(1, 1, "", 9))))
	routed := sinktest.Listing(sinktest.Table(1, "routed"))
	for err := destination.ErrChanged; err != nil; err = w.Define(routed) {
		if !errors.Is(err, destination.ErrChanged) || rescans > 1 {
			c.t.Fatal(err)
		}
		w = c.openBare("set=k:{table}:{key}", part)
		w.Begin(uint64(1 + rescans))
	}
	await(c.t, "there is a watermark", func() bool {
		check(c.t, w.reach(uint64(1+rescans), 10))
		return c.redis.watermark(part.Name) == 10
	})
	if got := c.redis.keys("k:*"); len(got) > 0 {
		c.t.Errorf("Redis keeps %q", got)
	}
}

// The rows of a table that was swapped out wait for the reload, until new rules narrow their successor.
func (c redisCase) narrowDuringASwap() {
	part, before, after := sinktest.Part(1), sinktest.Table(1, "a"), sinktest.Table(2, "a")
	var scope destination.Scope
	part.Scope = func() destination.Scope { return scope }
	w := c.openBare("set=k:{table}:{key}", part)
	swap := destination.Schema{TS: 5, Changes: []*fairfeedv1.TableChange{{Before: before, After: after, Emptied: true, Snapshot: true}}}
	check(c.t, errors.Join(w.Define(sinktest.Listing(before)), w.put(sinktest.Row(1, 1, "private", 2)), w.Define(swap), w.reach(1, 5, row.Range(2))))
	scope.Narrowed = keys.Set{row.Range(2)}
	w.Begin(2)
	check(c.t, w.Define(sinktest.Listing(after)))
	await(c.t, "the row has gone", func() bool {
		check(c.t, w.reach(2, 5, row.Range(2)))
		return len(c.redis.keys("k:*")) == 0
	})
}

// A seek skips a rotation, and a DDL before it that has given the table a new id.
func (c redisCase) skipARotation() {
	part := sinktest.Part(1)
	part.Skips.Delete = true
	sinktest.Owe(&part, func() keys.Set { return keys.Set{keys.Everything} })
	w := c.openBare("set=k:{table}:{key}", part)
	check(c.t, errors.Join(w.Define(sinktest.Listing(sinktest.Table(1, "log"))), w.put(sinktest.Row(1, 1, "kept", 2)), w.reach(1, 3)))
	w.Begin(2)
	check(c.t, errors.Join(w.Define(sinktest.Listing(sinktest.Table(2, "rotated"), sinktest.Table(3, "log"))), w.put(sinktest.Row(3, 1, "new", 5)), w.reach(2, 6)))
	if all := fmt.Sprint(c.redis.values("k:")); !strings.Contains(all, "kept") || !strings.Contains(all, "new") {
		c.t.Errorf("Redis has %s", all)
	}
}

// The table has left the rules between two subscriptions, and the next of its name comes only later.
func (c redisCase) missARotation() {
	open := func(session uint64, listed ...*fairfeedv1.Table) bareWriter {
		part := sinktest.Part(session)
		part.ID, part.Skips.Delete = part.ID+session, true
		part.Delivers = func(context.Context, string, uint64) (bool, error) { return false, nil }
		sinktest.Owe(&part, func() keys.Set { return keys.Set{keys.Everything} })
		w := c.openBare("set=k:{table}:{key}", part)
		w.Begin(session)
		check(c.t, w.Define(sinktest.Listing(listed...)))
		return w
	}
	w := open(1, sinktest.Table(1, "other"), sinktest.Table(2, "log"))
	check(c.t, errors.Join(w.put(sinktest.Row(2, 1, "kept", 2)), w.reach(1, 3)))
	w = open(2, sinktest.Table(1, "other"))
	created := destination.Schema{TS: 4, Changes: []*fairfeedv1.TableChange{{After: sinktest.Table(3, "log")}}}
	check(c.t, errors.Join(w.Define(created), w.put(sinktest.Row(3, 1, "new", 5)), w.reach(2, 6)))
	if all := fmt.Sprint(c.redis.values("k:")); !strings.Contains(all, "kept") || !strings.Contains(all, "new") {
		c.t.Errorf("Redis has %s", all)
	}
}

func (c redisCase) repartitionWithNoKey() {
	const split = "ALTER TABLE log REORGANIZE PARTITION %s INTO (PARTITION p%d VALUES LESS THAN (%[2]d), PARTITION %[1]s VALUES LESS THAN (%[3]d))"
	mustHaveEachOnce := func() {
		c.t.Helper()
		if c.holds("none:", ""); len(c.redis.keys("k:log:*")) != 3 {
			c.t.Errorf("the keys are %q", c.redis.keys("k:*"))
		}
	}
	c.run("CREATE TABLE log (day INT) PARTITION BY RANGE (day) (PARTITION p VALUES LESS THAN (9), PARTITION q VALUES LESS THAN (19)); INSERT log VALUES (1), (5), (15)")
	c.ask("create", "--table "+c.database+".log --skip delete"+c.sink("set=k:{table}:{key}"))
	mustHaveEachOnce()
	c.run(fmt.Sprintf(split, "p", 4, 9))
	mustHaveEachOnce()
	c.ask("pause", "")
	c.run(fmt.Sprintf(split, "q", 14, 19))
	c.ask("seek", "--to now --snapshot --force")
	c.ask("resume", "")
	mustHaveEachOnce()
}

func (c redisCase) respellAnArchivesKey() {
	c.run("CREATE TABLE t (at DECIMAL(5, 1) NOT NULL, UNIQUE KEY (at)); INSERT t VALUES (1), (2)")
	c.ask("create", "--table "+c.database+".t --skip truncate"+c.sink("set=k:{table}:{key}"))
	c.holds("k:t:", "1.0 2.0")
	c.ask("pause", "")
	c.run("ALTER TABLE t MODIFY at DECIMAL(6, 2) NOT NULL; DELETE FROM t WHERE at = 1")
	c.ask("seek", "--to now --snapshot --force")
	c.ask("resume", "")
	c.holds("k:t:", "2.00")
}

// The replay has the former columns, and the row has gone by the time of the scan for the wider ones.
func (c redisCase) replayNarrowerColumns() {
	c.run("CREATE TABLE t (id INT PRIMARY KEY, v VARCHAR(9))")
	c.ask("create", fmt.Sprintf("--table %s.t --columns '%[1]s.t: id' --skip delete", c.database)+c.sink("set=k:{table}:{key}"))
	before := must(c.store.GetTimestamp(c.t.Context()))
	c.run("INSERT t VALUES (1, 'kept')")
	c.holds("k:t:", "1")
	c.ask("change", "--columns '' --force")
	c.holds("none:", "")
	c.run("DELETE FROM t")
	c.holds("none:", "")
	c.ask("seek", fmt.Sprint("--force --to ", before))
	if c.holds("none:", ""); !strings.Contains(fmt.Sprint(c.redis.values("k:")), "kept") {
		c.t.Errorf("Redis has %v", c.redis.values("k:"))
	}
}
