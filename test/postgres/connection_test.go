package postgres

import (
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/sink"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
	"github.com/fairfeed/fairfeed/lab/proxy"
)

func TestAWrongURISaysWhatIsWrongAndQuotesNoSecret(t *testing.T) {
	for uri, want := range map[string]string{
		"postgres://feed:hunter2@db/shop?table=t":     "give a parameter the value secret:NAME",
		"postgres://db/shop?table=t&password=hunter2": "password must be secret:NAME",

		"postgres://db/shop?create-table=true":                     "table must be",
		"postgres://db/shop?table=a.b.c":                           "table must be",
		"postgres://db/shop?table=a%00":                            "table must be",
		"postgres://db/shop?table=" + strings.Repeat("t", 55):      "up to 54 bytes",
		"postgres://db?table=t":                                    "one host and a database",
		"postgres:///shop?table=t":                                 "one host and a database",
		"postgres://db1,db2/shop?table=t":                          "one host and a database",
		"postgres://db:70000/shop?table=t":                         "one host and a database",
		"postgres://db/shop%00x?table=t":                           "NUL",
		"postgres://db/shop?table=t&value-format=base64":           "bytes, text, json",
		"postgresql://db/shop?table=t&ca=secret:a&sslmode=require": "verify-full",
	} {
		_, err := sink.Parse(uri)
		if err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "hunter2") {
			t.Errorf("%s: got %v, want %q", uri, err, want)
		}
	}
}

// relay returns an address on 127.0.0.1 that leads to the server, and a function that makes it fall silent.
func (db *database) relay() (address string, cut func()) {
	network, listener := proxy.NewNetwork(), testtool.Listen(db)
	db.Cleanup(network.Close)
	network.Forward(listener, db.server.Address, proxy.Endpoint{}, func(net.Conn) proxy.Endpoint { return proxy.Endpoint{} })
	return listener.Addr().String(), func() { network.Stall(func(_, _ proxy.Endpoint) bool { return true }) }
}

func TestTLSAPasswordAndTheManualsPrivilegesAreEnough(t *testing.T) {
	t.Parallel()
	db := newDatabaseOn(t, startServer(t, "fsync=off"))
	// The certificate of the standard library's test server names 127.0.0.1, and not the address of this server.
	lender := httptest.NewTLSServer(nil)
	lender.Close()
	key, err := x509.MarshalPKCS8PrivateKey(lender.TLS.Certificates[0].PrivateKey)
	sinktest.Must(t, err, db.server.WriteFile("server.crt", sinktest.Authority(lender)),
		db.server.WriteFile("server.key", string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}))))
	db.env = sinktest.Environment(t, map[string]string{"ca": sinktest.Authority(lender), "right": "hunter2\n", "wrong": "hunter3"})
	db.exec(`CREATE USER feed PASSWORD 'hunter2'; GRANT CREATE ON SCHEMA public TO feed;
		CREATE TABLE orders (key bytea PRIMARY KEY, value bytea, commit_ts bigint); GRANT SELECT, INSERT, UPDATE, TRIGGER ON orders TO feed`)
	named, _ := db.relay()
	through := func(address, params string) destination.Destination {
		return db.parse(fmt.Sprintf("postgres://feed@%s/%s?table=orders&%s", address, db.name, params))
	}
	check := func(address, params string) error {
		return sinktest.Check(t, through(address, params), db.env, sinktest.Source)
	}
	sinktest.Fails(t, check(named, "password=secret:wrong"), "password authentication failed")
	sinktest.Fails(t, check(named, "password=secret:right"), "permission denied")
	db.exec("GRANT DELETE ON orders TO feed")
	sinktest.Must(t, check(named, "password=secret:right"))
	sinktest.Fails(t, check(named, "password=secret:right&sslmode=require"), "refused TLS")

	db.exec("ALTER SYSTEM SET ssl = on")
	db.server.Kill()
	sinktest.Must(t, db.server.Start(t.Context()))
	db.conn = db.connect()
	sinktest.Fails(t, check(named, "password=secret:right&sslmode=verify-full"), "unknown authority")
	sinktest.Fails(t, check(named, "password=secret:right&sslmode=verify-full"), "ca=secret:NAME")
	sinktest.Fails(t, check(db.server.Address, "password=secret:right&ca=secret:ca"), "certificate is valid for")
	for session, params := range []string{"", "&sslmode=require", "&ca=secret:ca"} {
		w := sinktest.Open(t, through(named, "password=secret:right"+params), db.env, sinktest.Part(uint64(session+1)))
		sinktest.Must(t, commit(w, 1, "a=1"))
		db.expect("SELECT bool_and(ssl)::text FROM pg_stat_ssl JOIN pg_stat_activity USING (pid) WHERE usename = 'feed'", "true")
	}
}

func TestACommitSurvivesACrashOfAServerThatWouldNotWaitForItsLog(t *testing.T) {
	t.Parallel()
	db := newDatabaseOn(t, startServer(t, "synchronous_commit=off", "wal_writer_delay=10s"))
	sinktest.Must(t, commit(db.open(asText, sinktest.Part(1)), 1, "a=1"))
	db.server.Kill()
	sinktest.Must(t, db.server.Start(t.Context()))
	db.conn = db.connect()
	db.expectRows("a=1")
}

func TestACommitSurvivesACrashOfAServerThatHasStoppedWaitingForItsLog(t *testing.T) {
	t.Parallel()
	db := newDatabaseOn(t, startServer(t, "wal_writer_delay=10s"))
	w := db.open(asText, sinktest.Part(1))
	db.exec("ALTER SYSTEM SET synchronous_commit = off")
	db.exec("SELECT pg_reload_conf()")
	db.await("SELECT '' WHERE current_setting('synchronous_commit') = 'off'")
	sinktest.Must(t, commit(w, 1, "a=0"), commit(w, 2, "a=1"))
	db.server.Kill()
	sinktest.Must(t, db.server.Start(t.Context()))
	db.conn = db.connect()
	db.expectRows("a=1")
}

func TestASilentServerIsGivenUp(t *testing.T) {
	db := newDatabase(t)
	address, cut := db.relay()
	w := sinktest.Open(t, db.parse(fmt.Sprintf("postgres://%s/%s?%s", address, db.name, asText)), db.env, sinktest.Part(1))
	cut()
	sinktest.Fails(t, commit(w, 1, "a=1"), "stopped answering")
}

func TestAWaitForALockIsReportedAndOutlastsTheServersTimeLimit(t *testing.T) {
	db := newDatabase(t)
	db.exec("ALTER DATABASE " + db.name + " SET statement_timeout = '1s'")
	reports, part := make(chan error, 100), sinktest.Part(1)
	part.Report = func(err error) { reports <- err }
	w := db.open(asText, part)
	db.exec("BEGIN; LOCK TABLE orders")
	committed := make(chan error)
	go func() { committed <- commit(w, 1, "a=1") }()
	select {
	case err := <-committed:
		t.Fatalf("the writer did not wait: %v", err)
	case report := <-reports:
		sinktest.Fails(t, report, fmt.Sprint("a lock that is held by PostgreSQL's process ", db.conn.PgConn().PID()))
	}
	db.exec("COMMIT")
	sinktest.Must(t, <-committed)
	db.expectRows("a=1")
}
