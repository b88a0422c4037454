package replicas

import (
	"database/sql"
	"io"
	"log"
	"net"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/stdlib"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/lab/mysqlserver"
	"github.com/fairfeed/fairfeed/lab/pgserver"
	"github.com/fairfeed/fairfeed/lab/proc"
)

// The kinds of server.
const (
	mySQL      = "mysql"
	mariaDB    = "mariadb"
	postgreSQL = "postgres"
)

func TestRules(t *testing.T) {
	for _, kind := range []string{mySQL, mariaDB, postgreSQL} {
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			s := startServer(t, kind)
			t.Run("first use", s.setUpTogether)
			s.run(t, "upgrade", upgradeCases, false)
			var waiting sync.WaitGroup
			waiting.Go(func() { t.Run("frozen comparisons", s.outliveFrozenComparisons) })
			s.run(t, "verify", verifyCases, true)
			s.run(t, "audit", auditCases, true)
			s.run(t, "swaps", swapCases, true)
			s.run(t, "archives", archiveCases, true)
			s.run(t, "rows", rowCases, true)
			s.run(t, "values", valueCases, true)
			s.run(t, "limits", limitCases, true)
			s.run(t, "widening", wideningCases, true)
			s.run(t, "outgrowing", outgrowingCases, true)
			s.run(t, "collations", collationCases, true)
			s.run(t, "own names", ownNameCases, true)
			s.run(t, "adoption", adoptionCases, true)
			s.run(t, "neighbours", neighbourCases, true)
			s.run(t, "watermarks", watermarkCases, true)
			s.run(t, "emptied", emptiedCases, true)
			s.run(t, "rewrites", rewriteCases, true)
			s.run(t, "windows", windowCases, true)
			t.Run("crashes", s.crashEverywhere)
			waiting.Wait()
			s.run(t, "restores", restoreCases, false)
			s.run(t, "defaults", defaultCases, false)
			s.run(t, "sizes", sizeCases, false)
			s.run(t, "packets", packetCases, false)
			s.run(t, "server", serverCases, false)
		})
	}
}

type server struct {
	kind, address string
	db            *sql.DB
	crash         func() error
	replicas      atomic.Uint64
}

// must logs at once. A panic is shown only after the cleanups have killed the server, and by then another may have overtaken it.
func must[T any](value T, err error) T {
	if err != nil {
		log.Panic(err)
	}
	return value
}

// startServer returns one that does not sync its commits unless it is made to.
func startServer(t *testing.T, kind string) *server {
	s := &server{kind: kind}
	if kind == postgreSQL {
		if err := pgserver.CheckInstalled(); err != nil && os.Getenv("CI") == "" {
			t.Skip(err)
		}
		started := must(pgserver.New(t.Context(), "fsync=off", "synchronous_commit=off", "max_connections=300"))
		t.Cleanup(started.Close)
		config := must(pgx.ParseConfig(started.URL(pgserver.Database)))
		config.DefaultQueryExecMode = pgx.QueryExecModeSimpleProtocol
		s.address, s.db, s.crash = started.Address, stdlib.OpenDB(*config), func() error {
			started.Kill()
			return started.Start(t.Context())
		}
	} else {
		var started *mysqlserver.Server
		if s.address = proc.NewAddress(); kind == mySQL {
			testtool.Find(t, "mysqld")
			started = must(mysqlserver.Start(t.Context(), s.address, ""))
		} else {
			testtool.Find(t, "mariadbd")
			started = must(mysqlserver.StartMariaDB(t.Context(), s.address))
		}
		t.Cleanup(started.Close)
		s.db, s.crash = must(sql.Open("mysql", "root@tcp("+s.address+")/?multiStatements=true")), func() error { return started.Crash(t.Context()) }
	}
	t.Cleanup(func() { _ = s.db.Close() })
	return s
}

func (s *server) run(t *testing.T, group string, cases map[string]func(*replica), together bool) {
	t.Run(group, func(t *testing.T) {
		for name, test := range cases {
			t.Run(name, func(t *testing.T) {
				if together {
					t.Parallel()
				}
				test(s.newReplica(t))
			})
		}
	})
}

// commits matches the requests that may commit.
var commits = regexp.MustCompile(`COMMIT\b|(CREATE|ALTER|DROP|RENAME) TABLE|TRUNCATE`)

// fuse is a way to a server that breaks once, when the server has carried out a certain commit and before it can say so.
type fuse struct {
	address string
	// left counts the commits until then.
	left atomic.Int64
	// answers counts the times that the server has spoken.
	answers atomic.Int64

	mu sync.Mutex
	// requests has what clients have said after each answer.
	requests []string
	clients  []net.Conn
}

// requested counts the requests since its last call that have some text.
func (f *fuse) requested(text string) int {
	f.mu.Lock()
	defer f.mu.Unlock()
	count := len(slices.DeleteFunc(f.requests, func(request string) bool { return !strings.Contains(request, text) }))
	f.requests = nil
	return count
}

// cut closes every connection so far.
func (f *fuse) cut() {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, client := range f.clients {
		_ = client.Close()
	}
}

func (s *server) newFuse(t *testing.T) *fuse {
	listener := testtool.Listen(t)
	f := &fuse{address: listener.Addr().String()}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			if server, err := new(net.Dialer).DialContext(t.Context(), "tcp", s.address); err == nil {
				f.join(client, server)
			}
		}
	}()
	return f
}

func (f *fuse) join(client, server net.Conn) {
	var blown, answered atomic.Bool
	f.mu.Lock()
	f.clients = append(f.clients, client)
	f.mu.Unlock()
	relay := func(to, from net.Conn, passes func([]byte) bool) {
		defer to.Close()
		defer from.Close()
		_, _ = io.Copy(writerFunc(func(data []byte) (int, error) {
			if !passes(data) {
				return 0, io.EOF
			}
			return to.Write(data)
		}), from)
	}
	go relay(client, server, func([]byte) bool {
		f.answers.Add(1)
		answered.Store(true)
		return !blown.Load()
	})
	go relay(server, client, func(request []byte) bool {
		if answered.Swap(false) {
			f.mu.Lock()
			f.requests = append(f.requests, string(request))
			f.mu.Unlock()
		}
		if commits.Match(request) && f.left.Add(-1) == 0 {
			blown.Store(true)
		}
		return true
	})
}

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(data []byte) (int, error) { return f(data) }
