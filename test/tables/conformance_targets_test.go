package tables

import (
	"cmp"
	"fmt"
	"maps"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	redigo "github.com/gomodule/redigo/redis"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/lab/proc"
)

// targets starts, for each kind of sink, what its chapters share. The result makes one chapter's target.
var targets = map[string]func(*testing.T) func(*trial) sinkTarget{
	"memory":   sharingNothing(func(r *trial) sinkTarget { return newMemory(r, "") }),
	"redis":    sharingNothing(redisRows),
	"cache":    sharingNothing(redisCache),
	"webhook":  sharingNothing(func(r *trial) sinkTarget { return receiver(r, 2, "") }),
	"ordered":  sharingNothing(func(r *trial) sinkTarget { return receiver(r, 1, "&transactions=true") }),
	"files":    sharingNothing(folder),
	"iceberg":  lakeInFolder,
	"catalog":  lakeInBucket,
	"search":   searchIndexes,
	"kafka":    kafkaTopics,
	"mysql":    replicasIn(mySQL),
	"postgres": replicasIn(postgreSQL),
}

func sharingNothing(open func(*trial) sinkTarget) func(*testing.T) func(*trial) sinkTarget {
	return func(*testing.T) func(*trial) sinkTarget { return open }
}

// redisServer is a real one, which keeps nothing on disk unless it is told to.
type redisServer struct {
	t            *testing.T
	address, dir string
	flags        []string
	process      *proc.Process
}

func startRedis(t *testing.T, flags ...string) *redisServer {
	testtool.Find(t, "redis-server")
	s := &redisServer{t: t, address: proc.NewAddress(), dir: t.TempDir(), flags: flags}
	s.start()
	t.Cleanup(s.kill)
	return s
}

func (s *redisServer) start() {
	host, port, _ := net.SplitHostPort(s.address)
	args := append([]string{"--bind", host, "--port", port, "--protected-mode", "no", "--save", "", "--dir", s.dir}, s.flags...)
	s.process = must(proc.StartLogged(exec.Command("redis-server", args...), filepath.Join(s.dir, "log")))
	await(s.t, "Redis is ready", func() bool {
		_, err := s.try("PING")
		return err == nil || strings.Contains(err.Error(), "NOAUTH")
	})
}

func (s *redisServer) kill() {
	s.process.Kill()
	<-s.process.Done()
}

func (s *redisServer) try(command string, args ...any) (any, error) {
	conn, err := redigo.Dial("tcp", s.address)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	return conn.Do(command, args...)
}

func (s *redisServer) do(command string, args ...any) any { return must(s.try(command, args...)) }

func (s *redisServer) keys(pattern string) []string {
	return must(redigo.Strings(s.try("KEYS", pattern)))
}

// values is by key, less a prefix.
func (s *redisServer) values(prefix string) map[string]string {
	const script = `local all = {} for _, key in ipairs(redis.call('KEYS', ARGV[1] .. '*')) do
		table.insert(all, string.sub(key, #ARGV[1] + 1)) table.insert(all, redis.call('GET', key)) end return all`
	return must(redigo.StringMap(s.try("EVAL", script, 0, prefix)))
}

func (s *redisServer) watermark(subscription string) uint64 {
	watermark, _ := redigo.Uint64(s.do("GET", "fairfeed:watermark:"+subscription), nil) // There may be none.
	return watermark
}

func (s *redisServer) target(r *trial, params string) sinkTarget {
	return sinkTarget{
		uri:       "redis://" + r.proxy(r.t, s.address) + "?" + params,
		watermark: func() uint64 { return s.watermark(r.database) },
		backUp: func() func() {
			s.do("SAVE")
			return func() {
				s.kill()
				s.start()
			}
		},
		lose: func() {
			s.do("DEL", redigo.Args{}.AddFlat(s.keys("fairfeed:set:*")).AddFlat(s.keys("fairfeed:del:*"))...)
		},
	}
}

func redisRows(r *trial) sinkTarget {
	s := startRedis(r.t)
	to := s.target(r, "set=row:{table}:{key}&parts=2&max-value-bytes=4KiB")
	to.refuses, to.withholds, to.count = true, true, func() int { return len(s.keys("row:a:*")) }
	to.rows = func() []string { return s.lines("row:") }
	return to
}

// lines is for keys that have their table's name after a prefix.
func (s *redisServer) lines(prefix string) (lines []string) {
	for key, value := range s.values(prefix) {
		table, _, _ := strings.Cut(key, ":")
		lines = append(lines, lineOfJSON(table, []byte(value)))
	}
	return lines
}

// redisCache reads through a cache of the column n. So a change that is not followed by its delete shows as a stale row.
func redisCache(r *trial) sinkTarget {
	s, cell := startRedis(r.t), regexp.MustCompile(`^(\w+) .*"id":"(\d+)".*?( "n":"\d+"|$)`)
	to := s.target(r, "del=row:{table}:{id}")
	to.rows = func() (lines []string) {
		cached, missed := s.values("row:"), redigo.Args{"filled", ""}
		for _, line := range r.lines() {
			found := cell.FindStringSubmatch(line)
			key, n := found[1]+":"+found[2], found[3]
			if hit, isHit := cached[key]; !isHit {
				missed = missed.Add("row:"+key, n)
			} else if delete(cached, key); hit != n {
				line += " is cached with" + hit
			}
			lines = append(lines, line)
		}
		s.do("MSET", missed...)
		return slices.AppendSeq(lines, maps.Keys(cached))
	}
	return to
}

func (c *jsonCopy) lines(only string) (lines []string) {
	for _, table := range c.tables {
		for _, row := range table.rows {
			cells := map[string]string{}
			for _, column := range table.Columns {
				cell, found := row.cells[column.Id]
				if !found {
					cell = cmp.Or(table.added[column.Id], null)
				}
				cells[column.Name] = cell
			}
			if cmp.Or(only, table.Name) == table.Name {
				lines = append(lines, lineOf(table.Name, cells))
			}
		}
	}
	return append(lines, c.withheld...)
}

// followReadersRule has h drop the rows that the readers' rule voids, in whatever order they come.
func (h *tableHook) followReadersRule() {
	highest := map[string]destination.Version{}
	var clears []hookRequest
	h.screen = func(request *hookRequest) {
		if len(request.Clear) > 0 {
			clears = append(clears, *request)
		}
		request.Payload = slices.DeleteFunc(request.Payload, func(row jsonRow) bool {
			key, version := string(row.Key), destination.Version{Epoch: request.Epoch, CommitTS: row.CommitTS}
			if version.Below(highest[key]) || slices.ContainsFunc(clears, func(c hookRequest) bool { return voids(c.Notice, key, version) }) {
				return true
			}
			highest[key] = version
			return false
		})
	}
}

// ignoreLateSequences is the rule for receivers of whole transactions.
func (h *tableHook) ignoreLateSequences() {
	highest := map[uint64]int{}
	h.screen = func(request *hookRequest) {
		if request.Sequence != 0 && request.Sequence <= highest[request.Session] {
			*request = hookRequest{}
		}
		highest[request.Session] = max(highest[request.Session], request.Sequence)
	}
}

func receiver(r *trial, parts int, params string) sinkTarget {
	h := newTableHook(r.t)
	uri := must(url.Parse(h.url + "&receiver=" + r.database + params))
	uri.Host = r.proxy(r.t, uri.Host)
	lines := func(only string) []string {
		h.mu.Lock()
		defer h.mu.Unlock()
		return h.lines(only)
	}
	to := sinkTarget{uri: uri.String(), parts: parts, refuses: true, watermark: h.watermark, rows: func() []string { return lines("") }}
	if h.refused, h.byVersion = refusedNote, params == ""; h.byVersion {
		h.followReadersRule()
		to.count = func() int { return len(lines("a")) }
	} else {
		h.ignoreLateSequences()
	}
	return to
}

func folder(r *trial) sinkTarget {
	f := tableFolder(filepath.Join(r.dir, r.database))
	return sinkTarget{
		uri:       "file:" + r.database + "?" + quick,
		watermark: f.watermark,
		rows:      func() []string { return f.replay(r.t).lines("") },
		history: func() (counts []int) {
			f.replayEach(r.t, func(m tableMarker, c *jsonCopy) {
				if m.Watermark != 0 {
					counts = append(counts, countA(c.lines("")))
				}
			})
			return counts
		},
		backUp: func() func() {
			saved := r.t.TempDir()
			check(r.t, os.CopyFS(saved, os.DirFS(string(f))))
			return func() {
				check(r.t, os.RemoveAll(string(f)))
				check(r.t, os.CopyFS(string(f), os.DirFS(saved)))
			}
		},
	}
}

// kafkaTopics has no proxy, since brokers give out their own addresses. A stand-in broker fails calls, before their effect.
func kafkaTopics(t *testing.T) func(*trial) sinkTarget {
	shared := startBrokers(t)
	return func(r *trial) sinkTarget {
		b := shared
		if r.chapter == "crashes" || r.chapter == "rotations" {
			b = startFakeBrokers(r.t)
			b.fake.Control(func(request kmsg.Request) (kmsg.Response, error, bool) {
				b.fake.KeepControl()
				return nil, errTripped, r.meet([]byte(kmsg.NameForKey(request.Key())), nil) != passes
			})
		}
		to := sinkTarget{
			uri: strings.Trim(b.uri(r.database+".{table}?max-message-bytes=4KiB"), "'"), parts: 2, refuses: true,
			watermark: func() uint64 {
				if sub := r.describe(); sub.State.String() == "RUNNING" {
					return sub.CheckpointTs
				}
				return 0
			},
			rows: func() []string { return canalCopy(r.t, b.records(r.t, r.database+".")) },
		}
		if r.chapter == "crowds" {
			b.addWatermarks(r, &to)
		}
		return to
	}
}

// addWatermarks sends all of a target's tables to one partition, among watermarks.
func (b *brokers) addWatermarks(r *trial, to *sinkTarget) {
	topic := r.database + ".all"
	must(b.kafka.Admin.CreateTopic(r.t.Context(), 1, 1, nil, topic))
	read := func(atWatermark func(before []kafkaRecord)) (rows []kafkaRecord) {
		for _, record := range b.records(r.t, topic) {
			if !strings.Contains(record.Payload, `"TIDB_WATERMARK"`) {
				rows = append(rows, record)
			} else {
				atWatermark(rows)
			}
		}
		return rows
	}
	to.uri, to.parts = strings.Trim(b.uri(topic+"?watermarks=true"), "'"), 1
	to.rows = func() []string { return canalCopy(r.t, read(func([]kafkaRecord) {})) }
	to.history = func() (counts []int) {
		read(func(before []kafkaRecord) { counts = append(counts, countA(canalCopy(r.t, before))) })
		return counts
	}
}

func replicasIn(kind string) func(*testing.T) func(*trial) sinkTarget {
	return func(t *testing.T) func(*trial) sinkTarget {
		shared := startDatabase(t, kind)
		return func(r *trial) sinkTarget {
			d := shared
			if r.chapter == "restores" { // The sink's own tables are the whole server's.
				d = startDatabase(r.t, kind)
			}
			replica := r.newReplica(r.session, d, r.database)
			constrain := r.chapter == "refusals"
			return sinkTarget{
				uri: d.uri(r.proxy(r.t, d.address), ""), refuses: true, withholds: true, watermark: replica.watermark,
				rows: func() []string {
					if constrain {
						constrain = false
						replica.run(fmt.Sprintf("ALTER TABLE %s.a ADD CHECK (length(note) < 1000)", r.database))
					}
					return replica.lines()
				},
				backUp: func() func() { return d.backUp(r.t, r.database) },
			}
		}
	}
}

func (d *database) backUp(t *testing.T, name string) (restore func()) {
	host, port, _ := net.SplitHostPort(d.address)
	login := []string{"-h", host, "-P", port, "-u", "root"}
	dump, load := exec.Command("mysqldump", append(login, "--set-gtid-purged=OFF", "--add-drop-database", "--databases", name, "fairfeed")...), exec.Command("mysql", login...)
	if d.kind == postgreSQL {
		uri := "postgres://" + d.address + "/postgres?user=" + (&session{t, must(d.db.Conn(t.Context())), ""}).query("SELECT current_user")[0][0]
		dump, load = exec.Command("pg_dump", "--clean", "--if-exists", uri), exec.Command("psql", "-v", "ON_ERROR_STOP=1", uri)
	}
	testtool.Find(t, dump.Args[0])
	load.Stdin = strings.NewReader(string(must(dump.Output())))
	return func() {
		if output, err := load.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
	}
}
