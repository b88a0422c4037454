package tables

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/sink"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
	"github.com/fairfeed/fairfeed/lab/proc"
)

// searchServer is a real OpenSearch.
type searchServer struct {
	t            testing.TB
	address, dir string
	process      *proc.Process
}

const nobody = 65534

func startSearch(t testing.TB) *searchServer {
	testtool.Find(t, "opensearch")
	// The server does not run as root, and nobody else may enter the test's own directory.
	s := &searchServer{t: t, address: proc.NewAddress(), dir: must(os.MkdirTemp("", "search"))}
	host, port, _ := net.SplitHostPort(s.address)
	_, transport, _ := net.SplitHostPort(proc.NewAddress())
	check(t, os.Chmod(s.dir, 0o777))
	check(t, os.WriteFile(filepath.Join(s.dir, "jvm.options"), []byte("-Xms1g\n-Xmx1g\n-XX:+UseG1GC\n-XX:G1ReservePercent=25\n-XX:InitiatingHeapOccupancyPercent=30\n-javaagent:agent/opensearch-agent.jar\n--add-opens=java.base/java.nio=ALL-UNNAMED\n-Djava.io.tmpdir="+s.dir+"\n"), 0o644))
	check(t, os.WriteFile(filepath.Join(s.dir, "log4j2.properties"), []byte("appender.c.type=Console\nappender.c.name=c\nrootLogger.level=info\nrootLogger.appenderRef.c.ref=c\n"), 0o644))
	check(t, os.WriteFile(filepath.Join(s.dir, "opensearch.yml"), fmt.Appendf(nil, `{discovery.type: single-node, network.host: %s, http.port: %s, transport.port: %s,
  path.data: %[4]s/data, path.logs: %[4]s/logs, path.repo: %[4]s/backups, cluster.routing.allocation.disk.threshold_enabled: false}`, host, port, transport, s.dir), 0o644))
	s.start()
	t.Cleanup(func() {
		s.kill()
		_ = os.RemoveAll(s.dir)
	})
	return s
}

func (s *searchServer) start() {
	cmd := exec.Command("opensearch")
	cmd.Dir, cmd.Env = s.dir, append(os.Environ(), "OPENSEARCH_PATH_CONF="+s.dir, "OPENSEARCH_TMPDIR="+s.dir, "TMPDIR="+s.dir)
	if os.Geteuid() == 0 {
		cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
	}
	s.process = must(proc.StartLogged(cmd, filepath.Join(s.dir, "log")))
	await(s.t, "OpenSearch is ready", func() bool {
		if !s.process.Running() {
			s.t.Fatal(proc.LogTail(filepath.Join(s.dir, "log")))
		}
		_, err := s.try("GET _cluster/health?wait_for_status=yellow", "")
		return err == nil
	})
}

func (s *searchServer) kill() {
	s.process.Kill()
	<-s.process.Done()
}

// try takes a method and a path.
func (s *searchServer) try(request, body string) ([]byte, error) {
	method, path, _ := strings.Cut(request, " ")
	sent := must(http.NewRequest(method, "http://"+s.address+"/"+path, strings.NewReader(body)))
	sent.Header.Set("Content-Type", "application/json")
	response, err := http.DefaultClient.Do(sent)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode/100 != 2 {
		err = fmt.Errorf("%s: %s", request, answer)
	}
	return answer, err
}

func (s *searchServer) do(request, body string) string { return string(must(s.try(request, body))) }

func (s *searchServer) watermark(pattern string) uint64 {
	var state struct {
		Watermark uint64 `json:"watermark,string"`
	}
	if answer, err := s.try("GET fairfeed/_source/"+pattern, ""); err == nil {
		must(0, json.Unmarshal(answer, &state))
	}
	return state.Watermark
}

// lines asks for no refresh, since the watermark speaks of what searches see.
func (s *searchServer) lines(prefix string) (lines []string) {
	const pageRows = 5000
	for request := fmt.Sprintf("GET %s*/_search?scroll=20s&sort=_doc&size=%d&_source_excludes=_fairfeed*", prefix, pageRows); ; {
		var page struct {
			Scroll string `json:"_scroll_id"`
			Hits   struct {
				Hits []struct {
					Index  string          `json:"_index"`
					Source json.RawMessage `json:"_source"`
				}
			}
		}
		must(0, json.Unmarshal(must(s.try(request, "")), &page))
		for _, hit := range page.Hits.Hits {
			lines = append(lines, lineOfJSON(strings.TrimPrefix(hit.Index, prefix), hit.Source))
		}
		if request = "GET _search/scroll?scroll=20s&scroll_id=" + url.QueryEscape(page.Scroll); len(page.Hits.Hits) < pageRows {
			_, _ = s.try("DELETE _search/scroll?scroll_id="+url.QueryEscape(page.Scroll), "") // It expires anyway.
			return lines
		}
	}
}

func searchIndexes(t *testing.T) func(*trial) sinkTarget {
	shared := startSearch(t)
	// The server forgets each delete at once, so only the sink's fence can stop a late write.
	shared.do("PUT _index_template/all", `{"index_patterns": ["search*"], "template": {"settings": {"gc_deletes": "0s", "number_of_replicas": 0}}}`)
	shared.do("PUT _snapshot/backups", `{"type": "fs", "settings": {"location": "all"}}`)
	return func(r *trial) sinkTarget {
		s, prefix := shared, r.database+"-"
		pattern := prefix + "{table}"
		return sinkTarget{
			uri: "opensearch://" + r.proxy(r.t, s.address) + "/" + pattern + "?parts=2&flush-interval=200ms&max-value-bytes=4KiB&timeout=1m", refuses: true, withholds: true,
			watermark: func() uint64 { return s.watermark(pattern) },
			rows:      func() []string { return s.lines(prefix) },
			count: func() int {
				s.do("POST "+prefix+"a/_refresh", "")
				return len(s.lines(prefix + "a"))
			},
			backUp: func() func() {
				state := s.do("GET fairfeed/_source/"+pattern, "")
				backup := "_snapshot/backups/" + prefix // Chapters share the server.
				s.do("PUT "+backup+"?wait_for_completion=true", `{"indices": "`+prefix+`*", "include_global_state": false}`)
				return func() {
					s.do("DELETE "+prefix+"*", "")
					s.do("POST "+backup+"/_restore?wait_for_completion=true", "")
					s.do("PUT fairfeed/_doc/"+pattern, state)
				}
			},
			lose: func() { s.do("DELETE fairfeed/_doc/"+pattern, "") },
		}
	}
}

// The conformance suite has the rest.
func TestOpenSearch(t *testing.T) {
	t.Parallel()
	testtool.Find(t, "mysqld")
	s, dir := startSearch(t), t.TempDir()
	f := startLab(t, "--set", fmt.Sprintf("pullers.flags=[--sink-dir, %q, --memory-limit, 8GiB]", dir)).addFront(t)
	each := sideBySide{t: t}
	run := func(name string, play func(searchCase)) {
		each.run(name, func(t *testing.T) { play(searchCase{refillCase{topics{front: f}, f.createDatabase(t, name)}, s, dir}) })
	}
	for name, play := range map[string]func(searchCase){
		"types": searchCase.mapEveryType, "refused": searchCase.meetAStrictMapping, "lost": searchCase.loseAnIndex,
		"verified": searchCase.verifyAndRepair, "back": searchCase.seekBack, "replayed": searchCase.repeatAPut,
		"shard": searchCase.loseAShard, "dropped": searchCase.restoreADroppedTable, "beside": searchCase.restoreBesideAnIndex,
		"unvouched": searchCase.loseAnIndexWithNoWatermark, "limited": searchCase.meetALimitOnRequests,
		"dotted": searchCase.mapDottedNames, "closed": searchCase.closeIndexes, "moved": searchCase.moveRowsThereAndBack,
		"piped": searchCase.moveThroughAPipeline, "partial": searchCase.moveRowsWithNoSource, "remapped": searchCase.remapAnArchive,
		"readded": searchCase.addAnArchivesColumnAgain,
	} {
		run(name, play)
	}
	each.Wait()
	run("idle", searchCase.inspectManyIndexes) // The server changes one index at a time, and others' changes would time out behind these.
	each.Wait()
	run("stateless", searchCase.loseTheStatesIndex) // The others have their states there too.
	each.Wait()
}

type searchCase struct {
	refillCase
	search *searchServer
	dir    string
}

func (c searchCase) sink(params string) string {
	return fmt.Sprintf(" --sink 'opensearch://%s/%s-{table}?timeout=1m&%s'", c.search.address, c.database, params)
}

func (c searchCase) start(statements, flags string) {
	c.run(statements)
	c.ask("create", "--table '"+c.database+".*' "+flags+c.sink(""))
}

func (c searchCase) catchUp() {
	c.t.Helper()
	ts := max(c.landed(), must(c.store.GetTimestamp(c.t.Context())))
	await(c.t, "OpenSearch has a watermark", func() bool { return c.search.watermark(c.database+"-{table}") >= ts })
}

func (c searchCase) mustEqual() {
	c.t.Helper()
	c.catchUp()
	if got, want := slices.Sorted(slices.Values(c.search.lines(c.database+"-"))), slices.Sorted(slices.Values(c.lines())); !slices.Equal(got, want) {
		c.t.Errorf("the indexes have\n%q, want\n%q", got, want)
	}
}

func (c searchCase) mapEveryType() {
	c.start(`SET sql_mode = '';
		CREATE TABLE Mixed (id INT PRIMARY KEY, big BIGINT UNSIGNED, d DOUBLE, price DECIMAL(9,2), day DATE, at DATETIME(3), s TEXT, b BLOB, e ENUM('x'), j JSON);
		INSERT Mixed VALUES (1, 1, 1, 9.5, '2024-01-01', '2024-01-01 10:00:00.5', '2024-01-01', x'ff', 'x', '{"a": 1}'),
			(2, 18446744073709551615, 1.5, 10.25, '0000-00-00', '2024-01-01 10:00:01', 'Red shoes', '', 'x', '[]');
		CREATE TABLE ids (a VARBINARY(600), b VARCHAR(9), PRIMARY KEY (a, b)); CREATE TABLE one (a VARCHAR(9) PRIMARY KEY); INSERT one VALUES (''), ('a/b');
		INSERT ids VALUES ('x:y', 'z'), ('x', 'y:z'), (x'ff', '"\\'), (x'fe', '"\\'), (REPEAT('x', 600), 'a'), (REPEAT('x', 600), 'b');
		CREATE TABLE keyless (_id INT, _id_ INT, _fairfeed_key INT); INSERT keyless VALUES (1, 2, 3), (1, 2, 3)`, "")
	c.catchUp()
	for query, want := range map[string]int{
		"mixed/_count?q=big:>1": 1, "mixed/_count?q=d:>1.2": 1, "mixed/_count?q=price:>9.6": 1, "mixed/_count?q=s:shoes": 1,
		"mixed/_count?q=at:>2024-01-01T10\\:00\\:00.400": 2, "mixed/_count?q=day:2024-01-01": 1, "ids/_count": 6, "one/_count": 2, "keyless/_count?q=_id_:1": 2,
	} {
		if got := c.search.do("GET types-"+query, ""); !strings.HasPrefix(got, fmt.Sprintf(`{"count":%d,`, want)) {
			c.t.Errorf("%s gives %s, want %d", query, got, want)
		}
	}
	c.search.do("GET types-one/_doc/a%2Fb", "")
	c.ask("verify", "")
	c.run("ALTER TABLE keyless MODIFY _id DECIMAL(9,2)")
	c.expect(c.t, "until fairfeed subscription describe types | grep -q 'now needs double'; do sleep 0.2; done")
	c.search.do("DELETE types-keyless", "")
	c.ask("resume", "")
	c.run("UPDATE keyless SET _id = 2.75")
	c.catchUp()
	if got := c.search.do("GET types-keyless/_count?q=_id_:>2.5", ""); !strings.HasPrefix(got, `{"count":2,`) {
		c.t.Error("after the remedy a search gives", got)
	}
}

func (c searchCase) meetAStrictMapping() {
	c.search.do("PUT refused-a", `{"mappings": {"dynamic": "strict", "properties": {"id": {"type": "long"}, "note": {"type": "long"}}}}`)
	c.start("CREATE TABLE a (id INT PRIMARY KEY, note TEXT); INSERT a VALUES (1, '7'), (2, 'private')", "")
	c.expect(c.t, `until fairfeed subscription describe refused | grep -q stopped; do sleep 0.2; done
		fairfeed subscription describe refused | tee out; ! grep -q private out`, "failed to parse field [note] of type [long]")
	c.ask("update", c.sink("dead-letter=file:letters"))
	await(c.t, "there is a dead letter", func() bool { return len(must(filepath.Glob(filepath.Join(c.dir, "letters/refused/*.json")))) > 0 })
	c.run("UPDATE a SET note = '8' WHERE id = 2")
	c.mustEqual()
}

func (c searchCase) loseAnIndex() {
	c.start("CREATE TABLE a (id INT PRIMARY KEY, n INT); INSERT a"+thirtyRows, "")
	c.catchUp()
	c.search.do("DELETE lost-a", "")
	await(c.t, "the idle table's index is filled again", func() bool {
		count, _ := c.search.try("GET lost-a/_count", "") // It may be missing.
		return strings.HasPrefix(string(count), `{"count":30,`)
	})
	c.search.do("DELETE lost-a", "")
	c.run("DELETE FROM a WHERE id = 1")
	c.mustEqual()

	c.search.do("PUT _snapshot/backups", `{"type": "fs", "settings": {"location": "all"}}`)
	c.search.do("PUT _snapshot/backups/one?wait_for_completion=true", `{"indices": "lost-a"}`)
	c.run("DELETE FROM a WHERE id = 2")
	c.catchUp()
	(&trial{refillCase: c.refillCase}).pause()
	c.search.do("POST lost-a/_close", "")
	c.search.do("POST _snapshot/backups/one/_restore?wait_for_completion=true", "")
	c.ask("resume", "")
	c.mustEqual()

	c.expect(c.t, fmt.Sprintf(`fairfeed subscription create rival --timeout 2m --table lost.a --sink opensearch://%s/lost-a
		until fairfeed subscription describe rival | grep -q 'another pattern'; do sleep 0.2; done`, c.search.address))
	c.search.do("DELETE lost-a/_alias/FAIRFEED.*", "")
	c.run("DELETE FROM a WHERE id = 3")
	c.expect(c.t, "until fairfeed subscription describe lost | grep -q 'has lost its alias'; do sleep 0.2; done")
	if strays := c.search.do("GET _cat/indices/*fairfeed.*", ""); strays != "" {
		c.t.Error("a write to an alias that was gone has made", strays)
	}
}

// The server remembers these deletes, whose timestamps are later than those of the rows that come again.
func (c searchCase) seekBack() {
	c.start("CREATE TABLE a (id INT PRIMARY KEY, n INT); CREATE TABLE b LIKE a", "--renames=drop")
	c.catchUp()
	before := must(c.store.GetTimestamp(c.t.Context()))
	c.run("INSERT a" + thirtyRows + "DELETE FROM a WHERE id < 9; RENAME TABLE a TO c, b TO a, c TO b; TRUNCATE a; INSERT a VALUES (1, 1); UPDATE b SET n = 0")
	c.mustEqual()
	c.ask("seek", fmt.Sprint("--force --to ", before))
	c.mustEqual()
}

// Once a row has been seen to go, it must stay away, wherever an owner fails and however late a shard is.
func (c searchCase) repeatAPut() {
	// The row ids are the store's own, so that a primary key can move between them.
	table := sinktest.Table(1, "a")
	table.Indexes[0].Parts[0].Column = "note"
	put := func(id int64, key string, ts uint64) change.Change { return sinktest.Row(1, id, key, ts) }
	replace := func(c change.Change, key string, ts uint64) change.Change {
		next := change.Change{Key: c.Key, PreviousValue: c.Value, CommitTS: ts, Op: fairfeedv1.Change_DELETE}
		if key != "" {
			next.Value, next.Op = put(0, key, ts).Value, fairfeedv1.Change_PUT
		}
		return next
	}
	gone, moved, early, late := put(1, "gone", 2), put(2, "from", 2), put(3, "gone", 6), put(4, "kept", 3)
	changes := []change.Change{early, replace(early, "", 7), gone, moved, replace(gone, "", 4), replace(moved, "to", 5), late}

	// failing is how many saves of the state succeed once the flush has begun.
	for failing := range 3 {
		index, saves := fmt.Sprint("replayed", failing), new(atomic.Int64)
		c.search.do("PUT "+index, `{"settings": {"gc_deletes": "0s"}}`)
		direct := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: c.search.address})
		seen := map[string]string{}
		look := func() {
			for _, id := range []string{"gone", "from", "to", "kept"} {
				if _, err := c.search.try("GET "+index+"/_source/"+id, ""); (err == nil) != strings.HasSuffix(seen[id], "+") {
					seen[id] += map[bool]string{true: "+", false: "-"}[err == nil]
				}
			}
		}
		proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPut && strings.HasPrefix(r.URL.Path, "/fairfeed/_doc") && saves.Add(-1) < 0 {
				http.Error(w, "the owner has failed", http.StatusBadRequest)
				return
			}
			direct.ServeHTTP(w, r)
		}))
		defer proxy.Close()
		for owner := range 2 {
			saves.Store(math.MaxInt32)
			w := sinktest.Open(c.t, must(sink.Parse("opensearch://"+proxy.Listener.Addr().String()+"/"+index+"?timeout=1m")), destination.Environment{}, sinktest.Part(1))
			if w.(destination.Committer).Last().ResumeTS == 9 {
				break
			}
			w.Begin(1)
			check(c.t, w.(destination.TableWriter).Define(sinktest.Listing(table)))
			for _, one := range changes {
				check(c.t, errors.Join(w.Write(slices.Values([]change.Change{one})), w.Flush(destination.Checkpoint{})))
				if look(); one.Op == fairfeedv1.Change_DELETE {
					c.search.forgetDeletes(index)
				}
			}
			if owner == 0 {
				saves.Store(int64(failing))
			}
			err := w.Flush(destination.Checkpoint{Position: must(position.Encode(&pullerv1.Reader{Epoch: 1}, position.Position{TS: 9})), ResumeTS: 9})
			if look(); (err != nil) != (owner == 0 && failing < 2) {
				c.t.Errorf("owner %d's flush with %d saves gave %v", owner, failing, err)
			}
			c.search.forgetDeletes(index)
		}
		if want := map[string]string{"gone": "+-", "from": "+-", "to": "+", "kept": "+"}; !maps.Equal(seen, want) {
			c.t.Errorf("with a failure after %d saves, the rows came and went as %v, want %v", failing, seen, want)
		}
	}
}

// forgetDeletes waits out a gc_deletes of 0. The server's clock for that moves five times a second.
func (s *searchServer) forgetDeletes(index string) {
	s.do("POST "+index+"/_refresh", "")
	time.Sleep(500 * time.Millisecond)
}

func (c searchCase) verifyAndRepair() {
	c.start(rowsToVerify, "--route 'verified.a=verified.routed'")
	c.catchUp()
	c.verifyWhileWriting(func() {
		c.search.do("POST verified-routed/_update/1", `{"doc": {"n": -1}}`)
		c.search.do("DELETE verified-routed/_doc/2", "")
	})
}

const rowsToVerify = "CREATE TABLE a (id INT PRIMARY KEY, n INT); INSERT a" + thirtyRows + "CREATE TABLE hot LIKE a; INSERT hot VALUES (1, 0)"

// verifyWhileWriting is for a keyed destination, whose harm changes the row 1 of table a, and removes the row 2.
func (c refillCase) verifyWhileWriting(harm func()) {
	defer c.keepWriting(c.t, fmt.Sprintf("UPDATE %s.hot SET id = id + 1, n = n + 1", c.database))()
	verify := fmt.Sprintf("fairfeed subscription verify %s %s", c.database, patiently)
	c.expect(c.t, verify, "equals the store: 31 rows")
	harm()
	c.expect(c.t, verify+" | tr -s ' '", "changed "+c.database+".a id=1", "missing "+c.database+".a id=2", "31 rows in the store, 30 in the copy")
	c.expect(c.t, verify+" --repair", "equals the store: 31 rows")
}
