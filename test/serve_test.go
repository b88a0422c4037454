package test

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/lab/proc"
	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/store"
	"github.com/fairfeed/fairfeed/lab/store/control"
	"github.com/fairfeed/fairfeed/lab/store/node"
	"github.com/fairfeed/fairfeed/lab/store/placement"
)

const smallStore = `
seed: 1
duration_s: 600
store:
  nodes: 2
  shards: 64
  data: [{range: [0, 64], rows_per_shard: 4, value_bytes: [[20, 1]]}]
writes: [{id: shop, range: [0, 64], changes_per_s: 100}]
subscriptions: [{id: unused, range: [0, 64]}]
pass: [{check: safety, basis: promise}]
`

var servingLine = regexp.MustCompile(`msg=serving address=(\S+)`)

// Every link is encrypted here, with the credentials that the manual says to make.
func TestSecuredCluster(t *testing.T) {
	t.Parallel()
	testtool.Find(t, "openssl")
	testtool.Find(t, "curl")
	sh := (&lab{bin: demo.bin}).shell(t)
	sh.ok(firstBlock(t, "docs/security.md"))
	plainPD, securePD := startStoreBehindTLS(t, sh.dir)

	var pullers [2]*job
	var addresses [2]string
	for i := range pullers {
		pullers[i] = sh.start(fmt.Sprintf(`fairfeed serve --pd https://%s --listen 127.0.0.1:0 --data-dir data%d --sink-dir . \
			--tls-cert feed1.pem --tls-key feed1.key --tls-ca ca.pem --access-file access.txt \
			--store-ca ca.pem --store-cert feed1.pem --store-key feed1.key`, securePD, i))
		pullers[i].await("msg=serving")
		addresses[i] = servingLine.FindStringSubmatch(pullers[i].stderr.String())[1]
	}
	sh.env = append(sh.env, "FAIRFEED_SERVER="+addresses[0], "FAIRFEED_CA=ca.pem", "FAIRFEED_TOKEN_FILE=consumer.token")
	put := func(key string) { sh.ok("command fairfeed-lab put --pd " + plainPD + " " + key + " value") }

	put("before")
	sh.ok(`for name in orders payroll; do fairfeed subscription create $name --range .. --token-file admin.token; done`)
	sh.fails(`fairfeed consume payroll`, "does not cover")
	sh.fails(`fairfeed subscription delete orders --force`, "may not use")
	sh.fails(`FAIRFEED_TOKEN_FILE= fairfeed consume orders`, "needs a token")
	direct, relayed := sh.start(`fairfeed consume orders --ack`), sh.start(`fairfeed consume orders --gateway`)
	put("after")
	for _, consumer := range []*job{direct, relayed} {
		consumer.await("snapshot\tbefore")
		consumer.await("put\tafter")
	}

	const sink = ` --sink 'file:copy?key-format=text&flush-interval=100ms'`
	sh.fails(`fairfeed subscription update orders`+sink, "may not use")
	sh.prints(`fairfeed subscription create copy --prefix before --wait --token-file admin.token`+sink+`; cat copy/*/*/*.ndjson`, `"key":"before"`)

	checkRecipesTakeAConsumersToken(sh)

	metrics := sh.ok(`curl -sSf --cacert ca.pem -u :$(cat monitor.token) https://` + addresses[1] + `/metrics`)
	if !strings.Contains(metrics, `fairfeed_pullers{state="serving"} 2`) {
		t.Errorf("the pullers do not reach each other:\n%s", metrics)
	}
	checkMetricsAreDocumented(t, metrics)

	replacePeerToken(sh, addresses[:])
	put("rotated")
	relayed.await("put\trotated")
	sh.equals(`fairfeed subscription describe copy --json --token-file admin.token | grep -c revoked || true`, "0")

	pullers[1].Terminate()
	pullers[1].succeeds()
	put("drained")
	direct.await("put\tdrained")
	relayed.await("put\tdrained")

	sh.ok(`grep -v ^consumer access.txt > next; mv next access.txt`)
	direct.fails("revoked")
	relayed.fails("revoked")
}

// replacePeerToken takes the manual's three steps. Each adds a token by which to tell that a puller has it.
func replacePeerToken(sh shell, pullers []string) {
	sh.ok(`grep ^peer access.txt > old; echo peer the-new-peer-token > new`)
	for step, peers := range []string{"old new", "new old", "new"} {
		sh.ok(fmt.Sprintf(`{ cat %s; grep -v ^peer access.txt; echo admin the-token-of-step-%d; } > next; mv next access.txt
			for puller in %s; do
				until FAIRFEED_TOKEN_FILE= fairfeed subscription list --server $puller --token the-token-of-step-%[2]d; do sleep 0.2; done
			done`, peers, step, strings.Join(pullers, " ")))
	}
}

// The shell has the variables that name the cluster, its authority and a token for the subscriptions eu-*.
func checkRecipesTakeAConsumersToken(sh shell) {
	sh.ok(`for name in eu-replica eu-cache eu-tail eu-sink; do fairfeed subscription create $name --prefix before --token-file admin.token; done
		fairfeed subscription update eu-sink --sink file:eu --token-file admin.token`)
	sh.fails(`fairfeed subscription seek eu-replica --to now --force`, "only to now, with a snapshot")
	sh.fails(`fairfeed subscription seek eu-sink --to now --snapshot --force`, "only an administrator")
	sh.ok(`fairfeed subscription seek eu-replica --to now --snapshot --force`)
	sh.equals(`replica -subscription eu-replica -print`, `"before" "value"`)

	address := proc.NewAddress()
	cache := sh.start(`exec cache -subscription eu-cache -listen ` + address)
	cache.until("served the row", func() bool { return sh.ok(`curl -s http://`+address+`/before || true`) == "value" })
	cache.Kill()

	sh.t.Run("Python", func(t *testing.T) {
		sh.t = t
		sh, tail := withPython(sh)
		consumer := sh.start(tail + `eu-tail "$FAIRFEED_SERVER"`)
		consumer.await("SNAPSHOT b'before'")
		sh.awaitAcknowledgement("eu-tail", consumer)
	})
}

func checkMetricsAreDocumented(t *testing.T, metrics string) {
	manual := readPage(t, "docs/metrics.md")
	for _, name := range regexp.MustCompile(`# TYPE fairfeed_(\w+)`).FindAllStringSubmatch(metrics, -1) {
		if !regexp.MustCompile("`" + name[1] + "[`{]").MatchString(manual) {
			t.Errorf("docs/metrics.md leaves out %s", name[1])
		}
	}
}

// startStoreBehindTLS returns two addresses of its placement server. A client of
// the second needs a certificate, and learns only of addresses that need one too.
func startStoreBehindTLS(t *testing.T, credentials string) (plain, secure string) {
	config := mutualTLS(t, credentials)
	return startStoreBehind(t, 0, func(front net.Listener, back string) { go relay(tls.NewListener(front, config), back) })
}

// startStoreBehind returns two addresses of its placement server. A client of the second reaches all of the store through forward.
func startStoreBehind(t *testing.T, clockOffset time.Duration, forward func(front net.Listener, back string)) (plain, fronted string) {
	small, err := scenario.Parse([]byte(smallStore))
	check(t, err)
	launch := func(run func(context.Context, store.Config) error, c store.Config) (plain, fronted string) {
		front, err := net.Listen("tcp", "127.0.0.1:0")
		check(t, err)
		t.Cleanup(func() { _ = front.Close() })
		ready, done := make(chan []string, 1), make(chan struct{})
		c.Scenario, c.Ready = small, func(addresses []string) { ready <- addresses }
		// The front's port is free on the rest of loopback too.
		back := strings.Replace(front.Addr().String(), "127.0.0.1", "127.0.0.2", 1)
		c.Endpoints = []store.Endpoint{{Listen: "127.0.0.1:0"}, {Listen: back, Advertise: front.Addr().String()}}
		forward(front, back)
		go func() {
			defer close(done)
			if err := run(t.Context(), c); err != nil {
				t.Error(err)
			}
		}()
		t.Cleanup(func() { <-done })
		select {
		case addresses := <-ready:
			return addresses[0], addresses[1]
		case <-done:
			t.FailNow()
			return "", ""
		}
	}
	plain, fronted = launch(placement.Run, store.Config{Dir: t.TempDir(), ClockOffset: clockOffset})
	for i := range small.Store.Nodes {
		launch(node.Run, store.Config{Node: i, Placement: plain, Dir: t.TempDir()})
	}
	client, err := control.Dial(plain)
	check(t, err)
	defer client.Close()
	_, err = client.WaitReady(t.Context())
	check(t, err)
	return plain, fronted
}

func mutualTLS(t *testing.T, dir string) *tls.Config {
	certificate, err := tls.LoadX509KeyPair(filepath.Join(dir, "feed1.pem"), filepath.Join(dir, "feed1.key"))
	check(t, err)
	authority, err := os.ReadFile(filepath.Join(dir, "ca.pem"))
	check(t, err)
	clients := x509.NewCertPool()
	clients.AppendCertsFromPEM(authority)
	return &tls.Config{
		Certificates: []tls.Certificate{certificate}, NextProtos: []string{"h2"},
		ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: clients,
	}
}

func relay(front net.Listener, backAddress string) {
	pump := func(to, from net.Conn) {
		_, _ = io.Copy(to, from)
		_ = to.Close()
	}
	for caller, err := front.Accept(); err == nil; caller, err = front.Accept() {
		back, err := net.Dial("tcp", backAddress)
		if err != nil {
			_ = caller.Close()
			continue
		}
		go pump(back, caller)
		go pump(caller, back)
	}
}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestASecondPullerWithOneAddressExits(t *testing.T) {
	store := newLab(t)
	sh := store.shell(t)
	sh.fails(`fairfeed serve --data-dir data --listen 127.0.0.1:0 --advertise-addr `+store.server+` --pd `+store.pd, "another running puller advertises")
	sh.prints(`fairfeed cluster status`, "serving")
}

func TestStoresThatCannotBeServedAreRefused(t *testing.T) {
	sh := newLab(t, "store.api_version=2").shell(t)
	sh.fails(`fairfeed subscription create keyspace --prefix 'x\x00\x00\x01'`, "API v2")
	sh.ok(`fairfeed subscription create tables --prefix t`)
}

func TestServeNamesTheMistake(t *testing.T) {
	sh := newShell(t)
	serve := "FAIRFEED_LISTEN=127.0.0.1:0 fairfeed serve --data-dir data --pd " + unansweredAddress(t)
	for flags, cause := range map[string]string{
		"--listen :0":             "--insecure",
		"--listen " + demo.server: "address already in use",
		"--pd pd1":                "HOST:PORT",
		"--memory-limit 2":        "give a unit",
		"--disk-limit lots":       "not a size",
		"--scan-cap 0":            "--scan-cap",
		"--store-ca ca.pem":       "go together",
		"--access-file absent":    "absent",
		"--log-format xml":        "text or json",
	} {
		sh.fails(serve+" "+flags, cause)
	}
	sh.fails("fairfeed serve", "missing --pd")
}
