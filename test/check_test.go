package test

import (
	"bytes"
	"io"
	"net"
	"os"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/lab/store/storetest"
)

// The planted faults are in test/store.
func TestCheckPassesOnTheDemo(t *testing.T) {
	sh := newShell(t)
	testtool.Find(t, "jq")
	report := sh.ok(`fairfeed check --table 'larkspur.orders' --range k0000..k0060 --for 2s --json --pd ` + demo.pd + ` | tee report.json`)
	sh.equals(`jq -r '.passed, (.findings[] | select(.verdict == "ok" and .check != "changes").check)' report.json | xargs`,
		"true TLS PD versions safepoint nodes pings rounds tables snapshots rows hold")
	if strings.Contains(report, "k00") || strings.Contains(report, "orders") {
		t.Errorf("the report names what was followed:\n%s", report)
	}
}

func TestCheckLeavesNothingBehindEvenWhenInterrupted(t *testing.T) {
	t.Parallel()
	store, sh := storetest.Start(t), (&lab{bin: demo.bin}).shell(t)
	etcd, err := clientv3.New(clientv3.Config{Endpoints: []string{store.Placement.Address}, Logger: zap.NewNop()})
	check(t, err)
	defer etcd.Close()
	revision := func() int64 {
		response, err := etcd.Get(t.Context(), "any")
		check(t, err)
		return response.Header.Revision
	}
	held := func() bool {
		record, err := store.Control.Record(t.Context())
		check(t, err)
		return record.Load[len(record.Load)-1].OldestHold != 0
	}
	before := revision()
	running := sh.start(`HOME=$PWD TMPDIR=$PWD exec fairfeed check --prefix k --for 1h --pd ` + store.Placement.Address)
	running.await("following 8 shards")
	running.until("held history", held)
	check(t, running.cmd.Process.Signal(syscall.SIGINT))
	running.fails("interrupted")
	running.await("ok    hold       removed")
	// The hold would last a minute, and this job ends sooner.
	sh.start("sleep 30").until("saw the hold go", func() bool { return !held() })
	if files, _ := os.ReadDir(sh.dir); len(files) > 0 || revision() != before {
		t.Errorf("it left %v, and wrote %d times to etcd", files, revision()-before)
	}
}

func TestCheckNamesWhatKeepsItFromTheStore(t *testing.T) {
	t.Parallel()
	testtool.Find(t, "openssl")
	sh := (&lab{bin: demo.bin}).shell(t)
	sh.ok(firstBlock(t, "docs/security.md"))
	plain, secure := startStoreBehindTLS(t, sh.dir)
	closed := testtool.Listen(t)
	check(t, closed.Close())
	const files = " --store-ca ca.pem --store-cert feed1.pem --store-key feed1.key"
	sh.prints("fairfeed check --pd "+secure+files, "ok    TLS        the certificate is accepted", "ok    rounds", "No check has failed")
	for flags, want := range map[string]string{
		secure:                 "give --store-ca, --store-cert and --store-key",
		plain + files:          "If the store has no TLS, leave out",
		closed.Addr().String(): "FAIL  PD         no connection can be made",
		secure + strings.Replace(files, "feed1.key", "absent.key", 1): "FAIL  TLS",
		plain + " --table shop.absent":                                "FAIL  tables     --table picks no table",
	} {
		sh.prints("fairfeed check --pd "+flags+" || echo exit $?", want, "exit 1")
	}
	for flags, cause := range map[string]string{
		"": "missing --pd", "--pd pd1": "HOST:PORT", "--for 0": "--for must", "--compare 5": "give a unit", "--range b..a": "range", "--table shop": "--table",
	} {
		sh.fails("fairfeed check "+flags, cause)
	}
}

// downgraded makes what passes through it claim an older release.
type downgraded struct {
	io.Writer
	on *atomic.Bool
}

func (d downgraded) Write(p []byte) (int, error) {
	if d.on.Load() {
		p = bytes.ReplaceAll(p, []byte("8.5.8"), []byte("8.5.3"))
	}
	return d.Writer.Write(p)
}

func TestAPullerFollowsNoTiKVThatCouldCrash(t *testing.T) {
	t.Parallel()
	var old atomic.Bool
	plain, fronted := startStoreBehind(t, 0, func(front net.Listener, address string) {
		go func() {
			for client, err := front.Accept(); err == nil; client, err = front.Accept() {
				if back, err := net.Dial("tcp", address); err != nil {
					_ = client.Close()
				} else {
					go func() { _, _ = io.Copy(back, client); _ = back.Close() }()
					go func() { _, _ = io.Copy(downgraded{client, &old}, back); _ = client.Close() }()
				}
			}
		}()
	})
	sh := (&lab{bin: demo.bin, pd: plain}).shell(t)
	serve := "exec fairfeed serve --listen 127.0.0.1:0 --pd " + fronted
	puller := sh.start(serve + " --data-dir first")
	puller.await("msg=serving")
	sh.env = append(sh.env, "FAIRFEED_SERVER="+servingLine.FindStringSubmatch(puller.stderr.String())[1])
	sh.ok("fairfeed subscription create all --prefix a --start now")
	consumer := sh.start("exec fairfeed consume all --ack")
	sh.ok("put a-before value")
	consumer.await("a-before")

	old.Store(true)
	puller.await("not following a storage node")
	puller.until("named the remedy", func() bool { return strings.Contains(sh.ok("fairfeed subscription shards all"), "Install TiKV 8.5.8") })
	sh.fails(serve+" --data-dir second", "Install TiKV 8.5.8")
	sh.ok("put a-meanwhile value")
	old.Store(false)
	consumer.await("a-meanwhile")

	puller.killGroup()
	old.Store(true)
	allowed := sh.start(serve + " --data-dir third --allow-tikv-release 8.5.3")
	allowed.await("msg=serving")
	sh.prints("fairfeed consume all --until now --server "+servingLine.FindStringSubmatch(allowed.stderr.String())[1]+"; echo done", "done")
}
