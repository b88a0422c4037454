package tables

import (
	"fmt"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/lab/proc"
)

// The chapter "crowds" gives commands close together, to sinks that hear of them late. Nothing in it takes a row from table a,
// so the copy must have them all, under one name, at the moment at which any watermark first shows.

// farEtcd returns the flags of a process whose catalog is 50 ms away.
func (l *lab) farEtcd(t *testing.T) []string {
	listener := must(net.Listen("tcp", proc.NewAddress()))
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			server, err := net.Dial("tcp", l.pd)
			if err != nil {
				_ = client.Close()
				continue
			}
			go copyLate(server, client)
			go copyLate(client, server)
		}
	}()
	return []string{"--etcd", listener.Addr().String()}
}

func copyLate(to, from net.Conn) {
	defer to.Close()
	for buffer := make([]byte, 1<<20); ; {
		n, err := from.Read(buffer)
		time.Sleep(25 * time.Millisecond)
		if _, writeErr := to.Write(buffer[:n]); err != nil || writeErr != nil {
			return
		}
	}
}

// countA counts the lines of table a, under all of the names that it is given.
func countA(lines []string) int {
	return len(slices.DeleteFunc(lines, func(line string) bool { return !strings.HasPrefix(line, "a") }))
}

// watchWatermarks stands in for the history of a destination that keeps none. The sink's next call waits while the copy is read.
func (r *trial) watchWatermarks() {
	var last uint64
	var counts []int
	watermark, rows := r.watermark, r.rows
	r.observe(func() {
		if shown := watermark(); shown > last {
			last, counts = shown, append(counts, countA(rows()))
		}
	})
	r.watermark = func() (shown uint64) {
		r.locked(func() { shown = watermark() })
		return shown
	}
	r.rows = func() (lines []string) {
		r.locked(func() { lines = rows() })
		return lines
	}
	r.history = func() (all []int) {
		r.locked(func() { all = slices.Clone(counts) })
		return all
	}
}

func (r *trial) playCrowds() {
	isCache := strings.Contains(r.uri, "del=")
	if isCache {
		r.history = func() []int { return []int{rowsOfA} }
	} else if r.history == nil {
		r.watchWatermarks()
		defer r.observe(nil) // The reader needs the test's context, which ends before any cleanup.
	}
	routes, rows := map[string]string{"a": "a", "b": "b"}, r.rows
	route := func(table, name string) {
		routes[table] = name
		r.ask("update", fmt.Sprintf("--route '%[1]s.a=%[1]s.%[2]s' --route '%[1]s.b*=%[1]s.%[3]s'", r.database, routes["a"], routes["b"]))
	}
	r.rows = func() []string {
		lines := rows()
		for i, line := range lines {
			switch name, cells, _ := strings.Cut(line, " "); {
			case isCache: // Its reader goes by the source's names.
			case routes[name[:1]] == name:
				lines[i] = name[:1] + " " + cells
			case name != "p":
				lines[i] = "under a former name, " + line
			}
		}
		return lines
	}
	judge := func(after string) {
		r.t.Helper()
		r.judge(after)
		counts := r.history()
		if i := slices.IndexFunc(counts, func(count int) bool { return count != rowsOfA }); i >= 0 || len(counts) == 0 {
			r.wrong = append(r.wrong, fmt.Sprintf("up to %s, the watermarks were shown over %v of %d rows", after, slices.Compact(counts), rowsOfA))
		}
	}

	beforeB := r.now()
	r.run("ALTER TABLE a ADD m INT DEFAULT 7")
	r.ask("change", "--force --remove-table "+r.database+".b")
	r.ask("change", "--add-table "+r.database+".b")
	r.judge("a reload, a removal and an addition")
	route("b", "b1")
	judge("a route for a table that has just come")

	route("a", "a1")
	r.ask("change", "--force --rescan-table "+r.database+".a")
	r.run("UPDATE a SET n = -n")
	route("a", "a")
	judge("two routes and a rescan")

	r.pause()
	r.ask("seek", fmt.Sprint("--force --to ", beforeB))
	route("b", "b2")
	r.ask("resume", "")
	judge("a seek back and a route")

	r.pause()
	r.run("ALTER TABLE a MODIFY id BIGINT")
	r.ask("seek", "--force --to now --snapshot")
	r.ask("resume", "")
	judge("a seek past a change of the key")
}

func TestAReceiverHearsOfRoutesThoughThePositionStandsStill(t *testing.T) {
	t.Parallel()
	testtool.Find(t, "mysqld")
	f := startLab(t).addFront(t)
	for _, name := range []string{"rerouted", "removed"} {
		t.Run(name, func(t *testing.T) {
			h, c := newTableHook(t), refillCase{topics{front: f}, f.createDatabase(t, name)}
			c.run("CREATE TABLE a (id INT PRIMARY KEY); INSERT a VALUES (1)")
			h.stalled[0].Store(true)
			c.ask("create", fmt.Sprintf("--table '%s.*' --sink '%s'", c.database, h.url))
			await(t, "the receiver has the list", func() bool {
				h.mu.Lock()
				defer h.mu.Unlock()
				return len(h.tables) > 0
			})
			route := fmt.Sprintf("--route '%[1]s.a=%[1]s.b'", c.database)
			if name == "removed" {
				c.ask("update", "--sink ''")
				route += fmt.Sprintf(" --changes-only --sink '%s'", h.url)
			}
			c.ask("update", route)
			h.stalled[0].Store(false)
			h.awaitWatermark(must(c.store.GetTimestamp(t.Context())))
			h.mu.Lock()
			defer h.mu.Unlock()
			if lines, want := h.lines(""), lineOf("b", map[string]string{"id": "1"}); !slices.Equal(lines, []string{want}) {
				t.Errorf("the receiver has %q, want %q", lines, want)
			}
			c.ask("delete", "--force")
		})
	}
}
