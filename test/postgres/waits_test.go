package postgres

import (
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
	"github.com/fairfeed/fairfeed/lab/proxy"
)

// inBackground returns where work's result will be.
func inBackground(work func() error) <-chan error {
	done := make(chan error, 1)
	go func() { done <- work() }()
	return done
}

func awaitError(t *testing.T, from <-chan error) error {
	t.Helper()
	select {
	case err := <-from:
		return err
	case <-time.After(2 * time.Minute):
		t.Fatal("the writer waits in silence")
		return nil
	}
}

func TestAWaitForAStandbyIsReported(t *testing.T) {
	t.Parallel()
	db := newDatabaseOn(t, startServer(t, "fsync=off"))
	reports, part := make(chan error, 100), sinktest.Part(1)
	part.Report = func(err error) { reports <- err }
	w := db.open(asText, part)
	awaitStandbys := func(names string) {
		db.exec("ALTER SYSTEM SET synchronous_standby_names = '" + names + "'")
		db.exec("SELECT pg_reload_conf()")
	}
	awaitStandbys("absent")
	// The setting takes a moment to reach the server's processes.
	var stop atomic.Bool
	committed := inBackground(func() (err error) {
		for watermark := uint64(1); err == nil && !stop.Load(); watermark++ {
			err = commit(w, watermark, "a=1")
		}
		return err
	})
	for !strings.Contains(awaitError(t, reports).Error(), "synchronous standby") {
		t.Log("it has reported another wait")
	}
	stop.Store(true)
	awaitStandbys("")
	sinktest.Must(t, awaitError(t, committed))
}

func TestAConnectionThatIsStuckBesideAHealthyServerIsGivenUp(t *testing.T) {
	db := newDatabase(t)
	network, listener := proxy.NewNetwork(), testtool.Listen(db)
	defer network.Close()
	first := proxy.Endpoint{Kind: proxy.Puller}
	var connections atomic.Int32
	network.Forward(listener, db.server.Address, proxy.Endpoint{}, func(net.Conn) proxy.Endpoint {
		if connections.Add(1) == 1 {
			return first
		}
		return proxy.Endpoint{}
	})
	table := db.parse(fmt.Sprintf("postgres://%s/%s?sslmode=disable&%s", listener.Addr(), db.name, asText))
	w := sinktest.Open(t, table, db.env, sinktest.Part(1))
	network.Stall(func(from, _ proxy.Endpoint) bool { return from == first })
	sinktest.Fails(t, awaitError(t, inBackground(func() error { return commit(w, 1, "a=1") })), "for each other")
	sinktest.Must(t, commit(sinktest.Open(t, table, db.env, sinktest.Part(2)), 1, "a=1"))
}

func TestAStuckConnectionIsGivenUpAsSoonOnceTheSinkHasCaughtUp(t *testing.T) {
	db := newDatabase(t)
	network, listener := proxy.NewNetwork(), testtool.Listen(db)
	defer network.Close()
	writers := proxy.Endpoint{Kind: proxy.Puller}
	var opening atomic.Bool
	network.Forward(listener, db.server.Address, proxy.Endpoint{}, func(net.Conn) proxy.Endpoint {
		if opening.Load() {
			return writers
		}
		return proxy.Endpoint{}
	})
	table := db.parse(fmt.Sprintf("postgres://%s/%s?sslmode=disable&%s", listener.Addr(), db.name, asText))
	for session := range uint64(2) {
		var waits atomic.Int32
		part := sinktest.Part(session + 1)
		part.Report = func(err error) {
			if strings.Contains(err.Error(), "no whole statement") {
				waits.Add(1)
			}
		}
		opening.Store(true)
		w, now := sinktest.Open(t, table, db.env, part), tso.FromTime(time.Now().Add(time.Second))
		opening.Store(false)
		sinktest.Must(t, commit(w, now, "a=1"))
		heal := network.Stall(func(from, _ proxy.Endpoint) bool { return from == writers })
		sinktest.Fails(t, awaitError(t, inBackground(func() error { return commit(w, now+1, "a=2") })), "for each other")
		w.Close()
		heal()
		// The first patience is over by the second inquiry that finds nothing moved.
		if waits.Load() > 1 {
			t.Errorf("connection %d was waited for %d times", session+1, waits.Load())
		}
	}
}
