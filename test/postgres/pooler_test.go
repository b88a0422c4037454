package postgres

import (
	"bytes"
	"fmt"
	"io"
	"net"
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

// pooler returns the address of a relay that acts as PgBouncer can. It changes the name in each login.
// If it is full, it lets later clients log in, and passes on none of their statements.
func (db *database) pooler(full bool) string {
	listener := testtool.Listen(db)
	relay := func(client net.Conn, queued bool) {
		defer client.Close()
		server, err := net.Dial("tcp", db.server.Address)
		if err != nil {
			return
		}
		defer server.Close()
		go func() { _, _ = io.Copy(client, server) }()
		login := make([]byte, 1024)
		n, _ := client.Read(login)
		_, _ = server.Write(bytes.Replace(login[:n], []byte("fairfeed "), []byte("pooled - "), 1))
		if queued {
			_, _ = io.Copy(io.Discard, client)
		} else {
			_, _ = io.Copy(server, client)
		}
	}
	go func() {
		for queued := false; ; queued = full {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go relay(client, queued)
		}
	}()
	return listener.Addr().String()
}

func TestAWaitBehindAPoolerIsNotTakenForADeadServer(t *testing.T) {
	for want, full := range map[string]bool{"waiting for a lock": false, "no connection to spare": true} {
		t.Run(want, func(t *testing.T) {
			db := newDatabase(t)
			events, part := make(chan error, 100), sinktest.Part(1)
			part.Report = func(err error) { events <- err }
			w := sinktest.Open(t, db.parse(fmt.Sprintf("postgres://%s/%s?sslmode=disable&%s", db.pooler(full), db.name, asText)), db.env, part)
			db.exec("BEGIN; LOCK TABLE orders")
			committed := inBackground(func() error { return commit(w, 1, "a=1") })
			select {
			case err := <-committed:
				t.Fatalf("the writer did not wait: %v", err)
			case report := <-events:
				sinktest.Fails(t, report, want)
			}
			db.exec("COMMIT")
			sinktest.Must(t, awaitError(t, committed))
		})
	}
}
