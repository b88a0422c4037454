package sinks

import (
	"context"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kgo"
	"golang.org/x/time/rate"

	"github.com/fairfeed/fairfeed/lab/proc"
	"github.com/fairfeed/fairfeed/test/kafkaserver"
)

const (
	slowBytesPerSecond = 40_000
	packetBytes        = 1500
	strictBytes        = 32 << 10
)

// awkwardness makes a destination hard to deliver to, though it still takes rows faster than the store writes them.
// It returns the address that sinks are given for the server at target.
type awkwardness func(r *rig, target string, speaksHTTP bool) string

// Every kind of sink must catch up at a destination that stays slow, strict or flapping, and pass the usual audit.
func TestConformanceAtAwkwardDestinations(t *testing.T) {
	t.Parallel()
	shared := startRig(t, "testdata/sink-source.yaml", []string{"pullers.flags=[]", "pullers.memory_gib=2", "writes.0.changes_per_s=20"})
	var running sync.WaitGroup
	defer running.Wait()
	for _, kind := range []string{"webhook", "kafka", "s3", "postgres"} {
		for _, name := range []string{"slow", "strict", "flapping"} {
			// These mostly wait, so they all run at once, however few cores there are.
			running.Go(func() {
				t.Run(name+"-"+kind, func(t *testing.T) {
					r := *shared
					r.TB, r.dir = t, t.TempDir()
					var auditing atomic.Bool
					s := startAwkward(t, &r, kind, map[string]awkwardness{"slow": slow(), "strict": strict, "flapping": flapping(&auditing)}[name])
					if s.name = name + "-" + kind; name == "strict" {
						tighten(&r, &s)
					}
					r.createOnceUp(s.name, "--range", "k..l", "--sink", s.to.uri(s.name, s.params))
					audit := beginAudit(&r, s)
					r.awaitDelivery(s.name)
					time.Sleep(5 * time.Second) // A flapping one goes down at least once more.
					r.awaitDelivery(s.name)
					auditing.Store(true)
					audit(t)
				})
			})
		}
	}
}

// createOnceUp is for a destination that may fail the check of a create: it flaps, or its timeout is shorter than a stall of the machine.
func (r *rig) createOnceUp(name string, flags ...string) {
	r.await("create to find the destination up", func() bool {
		out, err := r.try(append([]string{"subscription", "create", name}, flags...)...)
		if err != nil {
			r.Log(out)
		}
		return err == nil
	})
}

// startAwkward gives the sinks short deadlines where it can, so that the snapshot is many times what fits in one.
func startAwkward(t *testing.T, r *rig, kind string, awkward awkwardness) subject {
	overHTTP := func(target string) string { return awkward(r, target, true) }
	overTCP := func(target string) string { return awkward(r, target, false) }
	switch {
	case kind == "webhook":
		return subject{to: startReceiver(r, overHTTP), params: "key-format=text&watermarks=true&timeout=3s"}
	case kind == "kafka" && have(t, "kcat", kafkaserver.Program):
		return subject{to: startKafka(r, overTCP), params: "key-format=text&watermarks=true&write-timeout=3s&compression=none"}
	case kind == "s3" && have(t, "duckdb", "minio"):
		return subject{to: startMinIO(r, overHTTP), params: "key-format=text&flush-interval=2s", once: true}
	case kind == "postgres":
		if db := startPostgres(r, overTCP, "fsync=off"); db != nil {
			return subject{to: db, params: "key-format=text"}
		}
	}
	t.SkipNow()
	return subject{}
}

// relay forwards connections to target. Each lasts no longer than the context that admit returns, and sends through link.
func relay(r *rig, target string, link *rate.Limiter, admit func() (context.Context, context.CancelFunc)) string {
	listener := must(net.Listen("tcp", proc.NewAddress()))
	context.AfterFunc(r.Context(), func() { _ = listener.Close() })
	serve := func(client net.Conn) {
		defer client.Close()
		ctx, hangUp := admit()
		defer hangUp()
		server, err := new(net.Dialer).DialContext(ctx, "tcp", target)
		if err != nil {
			return
		}
		context.AfterFunc(ctx, func() { _, _ = server.Close(), client.Close() })
		go func() {
			defer hangUp()
			_, _ = io.Copy(client, server)
		}()
		packet := make([]byte, packetBytes)
		for err == nil {
			var size int
			if size, err = client.Read(packet); err == nil && link.WaitN(ctx, size) == nil {
				_, err = server.Write(packet[:size])
			}
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go serve(client)
		}
	}()
	return listener.Addr().String()
}

// slow shares one narrow link among all connections. The snapshot needs 10 to 20 s of it.
func slow() awkwardness {
	link := rate.NewLimiter(slowBytesPerSecond, packetBytes)
	return func(r *rig, target string, _ bool) string {
		return relay(r, target, link, func() (context.Context, context.CancelFunc) { return context.WithCancel(r.Context()) })
	}
}

// flapping drops every connection, and takes no new one, for one second in each four.
// It spares those that are made for the audit, since Kafka can be read back only at the addresses that sinks use.
func flapping(auditing *atomic.Bool) awkwardness {
	const upFor, period = 3 * time.Second, 4 * time.Second
	began := time.Now()
	return func(r *rig, target string, _ bool) string {
		return relay(r, target, rate.NewLimiter(rate.Inf, 0), func() (context.Context, context.CancelFunc) {
			if auditing.Load() {
				return context.WithCancel(r.Context())
			}
			return context.WithTimeout(r.Context(), upFor-time.Since(began)%period)
		})
	}
}

// strict puts a proxy in front of an HTTP server, which limits a request's size as nginx does.
func strict(r *rig, target string, speaksHTTP bool) string {
	if !speaksHTTP {
		return target
	}
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: target})
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if request.ContentLength > strictBytes {
			_, _ = io.Copy(io.Discard, request.Body)
			w.WriteHeader(http.StatusRequestEntityTooLarge)
			return
		}
		proxy.ServeHTTP(w, request)
	}))
	r.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

// tighten sets the limits of the strict destinations that do not speak HTTP. None of them refuses a single row.
func tighten(r *rig, s *subject) {
	switch to := s.to.(type) {
	case *brokers:
		client := must(kgo.NewClient(kgo.SeedBrokers(strings.Split(to.address, ",")...)))
		defer client.Close()
		must(kadm.NewClient(client).CreateTopic(r.Context(), partitions, -1, map[string]*string{"max.message.bytes": new(strconv.Itoa(strictBytes))}, s.name))
	case *database:
		to.exec(`CREATE USER strict PASSWORD 'strict' CONNECTION LIMIT 1;
			GRANT CREATE ON SCHEMA public TO strict;
			ALTER USER strict SET statement_timeout = '100ms';
			ALTER USER strict SET idle_in_transaction_session_timeout = '100ms';
			ALTER USER strict SET default_transaction_isolation = serializable`)
		to.address, s.params = "strict@"+to.address, s.params+"&password="+r.secret("strict", "strict")
	}
}
