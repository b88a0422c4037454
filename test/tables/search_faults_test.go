package tables

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/sink"
	"github.com/fairfeed/fairfeed/internal/sink/addressed"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/keyed"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

const thirtyInA = "CREATE TABLE a (id INT PRIMARY KEY, n INT); INSERT a" + thirtyRows

func (c searchCase) awaitCount(index string, count int) {
	c.t.Helper()
	await(c.t, fmt.Sprintf("%s has %d documents", index, count), func() bool {
		answer, _ := c.search.try("GET "+index+"/_count", "") // It may be missing.
		return strings.HasPrefix(string(answer), fmt.Sprintf(`{"count":%d,`, count))
	})
}

// backUp returns the request that restores the case's indexes.
func (c searchCase) backUp() string {
	repository := "_snapshot/" + c.database
	c.search.do("PUT "+repository, fmt.Sprintf(`{"type": "fs", "settings": {"location": %q}}`, c.database))
	c.search.do("PUT "+repository+"/one?wait_for_completion=true", `{"indices": "`+c.database+`-*", "include_global_state": false}`)
	return "POST " + repository + "/one/_restore?wait_for_completion=true"
}

// through returns the address of a proxy that answers the requests which refuses picks with 413.
func (c searchCase) through(refuses func(*http.Request) bool) string {
	direct := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: c.search.address})
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if refuses(r) {
			w.WriteHeader(http.StatusRequestEntityTooLarge)
		} else {
			direct.ServeHTTP(w, r)
		}
	}))
	c.t.Cleanup(proxy.Close)
	return proxy.Listener.Addr().String()
}

// An owner that finishes its predecessor's move may then undo it, at the same version. The server remembers deletes here.
func (c searchCase) moveRowsThereAndBack() {
	ctx, version := c.t.Context(), destination.Version{Epoch: 1, CommitTS: 9}
	server := must(sink.Parse("opensearch://" + c.search.address + "/moved-{table}")).Destination.(keyed.Server)
	store := must(server.Connect(ctx, destination.Environment{}, sinktest.Source, 1, time.Minute))
	defer store.Close()
	must(store.Load(ctx))
	check(c.t, store.Claim(ctx, nil, []byte("{}")))
	store.(keyed.Beginner).Begin(version)
	layout := must(server.Layout(addressed.Describe(sinktest.Table(1, "a"))))
	must(store.Apply(ctx, []keyed.Op{{Place: "moved-a", Layout: layout, Key: []byte("moved-a/1"), Row: []byte(`{"id":1}`), StoreKey: []byte("k"), Version: version}}))
	c.search.do("PUT moved-b", `{"settings": {"refresh_interval": -1}}`)
	pacer := keyed.Pacer{Pace: new(destination.Pace), Timeout: time.Minute}
	pacer.Start(1<<10, 1<<10)
	check(c.t, store.(keyed.Mover).Move(ctx, "moved-a", "moved-b", version, pacer))
	c.awaitCount("moved-b", 1)
	check(c.t, store.(keyed.Mover).Move(ctx, "moved-b", "moved-a", version, pacer))
	var found []string
	for _, place := range []string{"moved-a", "moved-b"} {
		check(c.t, store.(keyed.Reader).Read(ctx, place, func(op *keyed.Op) { found = append(found, string(op.Key)) }))
	}
	if !slices.Equal(found, []string{"moved-a/1"}) {
		c.t.Errorf("the indexes have %q", found)
	}
}

// The server's pipeline adds a field, counts its runs, and shuffles the others. Its requests have a limit.
func (c searchCase) moveThroughAPipeline() {
	c.search.do("PUT _ingest/pipeline/count", `{"processors": [{"append": {"field": "runs", "value": "one"}}]}`)
	c.search.do("PUT _index_template/piped", `{"index_patterns": ["piped-*"], "template": {"settings": {"default_pipeline": "count"}}}`)
	address := c.through(func(r *http.Request) bool {
		if strings.HasSuffix(r.URL.Path, "/_delete_by_query") || strings.HasSuffix(r.URL.Path, "/_search") {
			return r.URL.Query().Get("preference") != "_primary" // A replica may lack rows.
		}
		return r.ContentLength > 16<<10
	})
	c.run(thirtyInA + "ALTER TABLE a ADD (note TEXT, customer INT, total INT, state INT, created_at INT, updated_at INT, email INT, phone INT, city INT, zip INT, country INT, currency INT);" +
		"UPDATE a SET note = REPEAT('x', 1000)")
	c.ask("create", fmt.Sprintf("--table 'piped.*' --skip delete --sink 'opensearch://%s/piped-{table}?timeout=1m'", address))
	c.awaitCount("piped-a", 30)
	c.run("DELETE FROM a WHERE id > 1; RENAME TABLE a TO b")
	c.catchUp()
	c.awaitCount("piped-b", 30)
	if moved := c.search.do("GET piped-b/_source/7", ""); !strings.Contains(moved, `"runs":["one"]`) {
		c.t.Errorf("a kept row is now %s", moved)
	}
	c.run("TRUNCATE b")
	c.awaitCount("piped-b", 0)
	c.ask("delete", "--force")
}

func (c searchCase) moveRowsWithNoSource() {
	c.search.do("PUT partial-a", `{"mappings": {"_source": {"excludes": ["n"]}}}`)
	c.start(thirtyInA, "--skip delete")
	c.catchUp()
	c.run("DELETE FROM a WHERE id > 1; RENAME TABLE a TO b")
	c.expect(c.t, "until fairfeed subscription describe partial | grep -q 'clone it'; do sleep 0.2; done")
	c.awaitCount("partial-a", 30)
	c.search.do("DELETE partial-a", "")
	c.ask("resume", "")
	c.mustEqual()
}

func (c searchCase) remapAnArchive() {
	c.start(thirtyInA, "--skip delete")
	c.catchUp()
	c.run("DELETE FROM a WHERE id > 1; ALTER TABLE a MODIFY n VARCHAR(9)")
	c.followTheRemedyForAMapping()
}

func (c searchCase) followTheRemedyForAMapping() {
	c.expect(c.t, "until fairfeed subscription describe "+c.database+" | grep -q 'delete this one'; do sleep 0.2; done")
	testtool.KnownIssue(c.t, "new-column-type-stops-opensearch", errors.New(c.describe().StateReason))
	c.search.do("DELETE "+c.database+"-a", "")
	c.ask("resume", "")
	c.catchUp()
	c.awaitCount(c.database+"-a", 1)
	c.awaitCount(c.database+"-a_archived_*", 30)
}

// No row follows the DDLs, so only the sink's own reload meets the mapping.
func (c searchCase) addAnArchivesColumnAgain() {
	c.start(thirtyInA, "--skip delete")
	c.catchUp()
	c.run("DELETE FROM a WHERE id > 1; ALTER TABLE a DROP n")
	c.catchUp()
	c.run("ALTER TABLE a ADD n VARCHAR(9)")
	c.followTheRemedyForAMapping()
}

func (c searchCase) loseAShard() {
	c.search.do("PUT shard-a", `{"settings": {"number_of_shards": 2, "number_of_replicas": 0}}`)
	c.start(thirtyInA, "")
	c.catchUp()
	(&trial{refillCase: c.refillCase}).pause()
	c.search.do("POST shard-a/_close", "")
	uuid, node := c.search.do("GET _cat/indices/shard-a?h=uuid", ""), c.search.do("GET _cat/nodes?h=name", "")
	check(c.t, os.RemoveAll(filepath.Join(c.search.dir, "data/nodes/0/indices", strings.TrimSpace(uuid), "0/index")))
	c.search.do("POST shard-a/_open?wait_for_active_shards=0", "")
	await(c.t, "the shard is given up", func() bool {
		const command = `{"commands": [{"allocate_empty_primary": {"index": "shard-a", "shard": 0, "node": %q, "accept_data_loss": true}}]}`
		_, err := c.search.try("POST _cluster/reroute", fmt.Sprintf(command, strings.TrimSpace(node)))
		return err == nil
	})
	c.ask("resume", "")
	c.mustEqual()
}

func (c searchCase) restoreADroppedTable() {
	c.start(thirtyInA+"CREATE TABLE b LIKE a; INSERT b SELECT * FROM a", "")
	c.catchUp()
	restore := c.backUp()
	c.run("DROP TABLE b")
	c.catchUp()
	(&trial{refillCase: c.refillCase}).pause()
	c.search.do("DELETE dropped-*", "")
	c.search.do(restore, "")
	c.ask("resume", "")
	c.mustEqual()

	c.search.do("DELETE dropped-b", "")
	await(c.t, "the sink forgets the index", func() bool {
		return !strings.Contains(c.search.do("GET fairfeed/_source/dropped-{table}", ""), "dropped-b")
	})
}

// Only the index of a present table holds the watermark back, and the status then names the remedy.
func (c searchCase) closeIndexes() {
	c.start(thirtyInA+"CREATE TABLE b LIKE a; INSERT b SELECT * FROM a", "--skip drop")
	c.catchUp()
	c.run("DROP TABLE b")
	c.catchUp()
	c.search.do("POST closed-b/_close", "")
	c.catchUp()

	(&trial{refillCase: c.refillCase}).pause()
	c.search.do("POST closed-a/_close", "")
	ts := must(c.store.GetTimestamp(c.t.Context()))
	c.ask("resume", "")
	await(c.t, "the status names the index", func() bool { return strings.Contains(c.describe().String(), "index closed-a is closed") })
	if c.search.watermark("closed-{table}") >= ts {
		c.t.Error("the watermark has passed a closed index")
	}
	c.search.do("POST closed-a/_open", "")
	c.catchUp()
}

func (c searchCase) restoreBesideAnIndex() {
	c.start(thirtyInA+"CREATE TABLE b LIKE a; INSERT b SELECT * FROM a", "")
	c.catchUp()
	c.search.do(c.backUp(), `{"rename_pattern": "beside", "rename_replacement": "backup"}`)
	c.run("TRUNCATE b")
	c.mustEqual()
	c.run("UPDATE a SET n = 0; DELETE FROM a WHERE id = 1")
	c.mustEqual()
	c.search.do("POST backup-*/_refresh", "")
	if lines := c.search.lines("backup-"); len(lines) != 60 {
		c.t.Errorf("the backup has %d documents left", len(lines))
	}
}

func (c searchCase) loseAnIndexWithNoWatermark() {
	c.start("CREATE TABLE a (id INT PRIMARY KEY, n INT)", "--snapshot=no")
	c.run("INSERT a" + thirtyRows)
	c.awaitCount("unvouched-a", 30)
	c.search.do("DELETE unvouched-a", "")
	c.awaitCount("unvouched-a", 30)
}

func (c searchCase) meetALimitOnRequests() {
	address := c.through(func(r *http.Request) bool { return r.ContentLength > 8<<10 })
	c.run(thirtyInA + "ALTER TABLE a ADD note TEXT; UPDATE a SET note = REPEAT('x', IF(id = 7, 9000, 1000))")
	c.ask("create", fmt.Sprintf("--table limited.a --sink 'opensearch://%s/limited-{table}?timeout=1m&dead-letter=file:letters'", address))
	c.awaitCount("limited-a", 29)
	c.run("DELETE FROM a WHERE id = 7")
	c.mustEqual()
	c.ask("delete", "--force")
}

func (c searchCase) inspectManyIndexes() {
	const count = 20
	var requests atomic.Int64
	target := must(sink.Parse("opensearch://" + c.through(func(*http.Request) bool { return requests.Add(1) < 0 }) + "/idle-{table}?timeout=1m"))
	opened := sinktest.Open(c.t, target, destination.Environment{}, sinktest.Part(1))
	opened.Begin(1)
	var tables []*fairfeedv1.Table
	for id := range int64(count) {
		tables = append(tables, sinktest.Table(id+1, fmt.Sprint("t", id)))
	}
	w := bareWriter{opened.(destination.TableWriter)}
	check(c.t, w.Define(sinktest.Listing(tables...)))
	for _, table := range tables {
		check(c.t, w.put(sinktest.Row(table.Id, 1, "", 2)))
	}
	requests.Store(0)
	if check(c.t, sinktest.Check(c.t, target.Destination, destination.Environment{}, sinktest.Source)); requests.Load() >= count {
		c.t.Errorf("a look at %d indexes takes %d requests", count, requests.Load())
	}
}

func (c searchCase) mapDottedNames() {
	c.search.do("PUT dotted-a", `{"mappings": {"properties": {"cut": {"type": "long"}}}}`)
	c.search.do("PUT dotted-a/_doc/foreign", `{}`)
	c.start("CREATE TABLE a (id INT PRIMARY KEY, `price.usd` DOUBLE, cut DOUBLE); INSERT a VALUES (1, 5, 0.5)", "")
	c.catchUp()
	c.run("INSERT a VALUES (2, 0.75, 0.5)")
	c.catchUp()
	if got := c.search.do("GET dotted-a/_count?q="+url.QueryEscape("price.usd:[0.5 TO 1]"), ""); !strings.HasPrefix(got, `{"count":1,`) {
		c.t.Error("a search gives", got)
	}
	c.expect(c.t, "fairfeed subscription verify dotted "+patiently, "equals the store", "Not checked: 1 documents", `Not checked: what searches find in the field "cut"`)
}

// The server makes the index anew for the owner's next write, and would map each of the state's entries as two fields.
func (c searchCase) loseTheStatesIndex() {
	c.start("CREATE TABLE a (id INT PRIMARY KEY, n INT) PARTITION BY HASH (id) PARTITIONS 600; INSERT a"+thirtyRows, "")
	c.catchUp()
	c.search.do("DELETE fairfeed,stateless-a", "")
	_, _ = c.search.try("PUT fairfeed", "") // The server may have been first.
	c.awaitCount("stateless-a", 30)
}
