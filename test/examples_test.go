package test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/bbolt"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/lab/proxy"
)

func TestReplicaIsExactAfterEveryKill(t *testing.T) {
	sh := newShell(t)
	sh.ok(`fairfeed subscription create replica ` + backgroundKeys)
	for round := range 3 {
		replica := sh.start(`exec replica -server "$FAIRFEED_SERVER" -subscription replica -file replica.db`)
		replica.until("began", func() bool { return sh.describe("replica").Generation == 2 })
		sh.awaitAcknowledgement("replica", replica)
		replica.Kill()

		rows, watermark := readReplica(t, filepath.Join(sh.dir, "replica.db"))
		sh.equals(storeRows(fmt.Sprint("truth-", round), watermark, backgroundKeys), rows...)
	}
}

func TestReplicaIsExactAfterAnySeek(t *testing.T) {
	sh := newShell(t)
	const replica = `replica -subscription moved-on -file replica.db -print`
	sh.ok(`put moved-on/ann 70; put moved-on/bob 30; fairfeed subscription create moved-on --prefix moved-on/`)
	sh.equals(replica, `"moved-on/ann" "70"`, `"moved-on/bob" "30"`)
	sh.ok(`delete moved-on/bob; fairfeed subscription seek moved-on --to now --snapshot --force`)
	sh.equals(replica, `"moved-on/ann" "70"`)
	sh.ok(`put moved-on/ann 100; fairfeed subscription seek moved-on --to now --force`)
	sh.equals(replica, `"moved-on/ann" "100"`)
}

func TestReplicaFollowsASubscriptionThatIsCreatedAgain(t *testing.T) {
	sh := newShell(t)
	const create, replica = `fairfeed subscription create reborn --prefix reborn/`, `replica -subscription reborn -file replica.db -print`
	sh.ok(`put reborn/ann 70; put reborn/bob 30; ` + create)
	sh.equals(replica, `"reborn/ann" "70"`, `"reborn/bob" "30"`)
	sh.ok(`fairfeed subscription delete reborn --force; delete reborn/bob`)
	sh.fails(replica, `no subscription is named "reborn"`)
	if rows, _ := readReplica(t, filepath.Join(sh.dir, "replica.db")); len(rows) != 2 {
		t.Errorf("with no subscription to load from, the file is left with %q", rows)
	}
	sh.ok(create)
	sh.equals(replica, `"reborn/ann" "70"`)
}

// A puller that cannot reach the store knows the time only by its own clock, which is behind.
func TestReplicaPrintsNothingOlderThanItsStart(t *testing.T) {
	t.Parallel()
	network := proxy.NewNetwork()
	t.Cleanup(network.Close)
	pd, frontedPD := startStoreBehind(t, time.Minute, func(front net.Listener, back string) {
		network.Forward(front, back, proxy.Endpoint{}, func(net.Conn) proxy.Endpoint { return proxy.Endpoint{} })
	})
	sh := (&lab{bin: demo.bin, pd: pd}).shell(t)
	_, server := startServer(sh, `fairfeed serve --listen 127.0.0.1:0 --data-dir data --pd `+frontedPD+` --etcd `+catalogtest.Etcd(t).Endpoints()[0])
	replica := `replica -server ` + server + ` -subscription late -file replica.db -print`
	sh.ok(`put late/ann 70; fairfeed subscription create late --prefix late/ --server ` + server)
	sh.equals(replica, `"late/ann" "70"`)
	sh.ok(`fairfeed consume late --until now --server ` + server) // The puller now has a later watermark than the file.

	heal := network.Stall(func(_, _ proxy.Endpoint) bool { return true })
	sh.ok(`put late/ann 100`)
	time.AfterFunc(4*time.Second, heal)
	sh.equals(replica, `"late/ann" "100"`)
}

// storeRows returns a script that prints the store's rows as of ts, as readReplica does.
func storeRows(name string, ts uint64, keys string) string {
	return fmt.Sprintf(`fairfeed subscription create %s --snapshot --start %d %s > /dev/null
		fairfeed consume %[1]s --until now --encoding hex | grep $'\tsnapshot\t' | cut -f4- | LC_ALL=C sort`, name, ts, keys)
}

func readReplica(t *testing.T, path string) (rows []string, watermark uint64) {
	db, err := bbolt.Open(path, 0o600, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer db.Close()
	if err := db.View(func(tx *bbolt.Tx) error {
		watermark, _ = binary.Uvarint(tx.Bucket([]byte("progress")).Get([]byte("watermark")))
		return tx.Bucket([]byte("rows")).ForEach(func(key, value []byte) error {
			rows = append(rows, fmt.Sprintf("%x\t%x", key, value))
			return nil
		})
	}); err != nil {
		t.Fatal(err)
	}
	return rows, watermark
}

// newPythonShell returns the command line that runs the Python example, less its arguments.
func newPythonShell(t *testing.T) (sh shell, tail string) {
	return withPython(newShell(t))
}

func withPython(sh shell) (_ shell, tail string) {
	t := sh.t
	sh.env = append(slices.Clone(sh.env), "PYTHONPATH="+sh.dir)
	// Debian's modules belong to its own interpreter, which may not be the first on PATH.
	const findPython = `for python in $(type -ap python3); do $python -c 'import grpc, google.protobuf' && echo $python && exit; done; echo python3-with-grpcio`
	testtool.Find(t, "protoc")
	sh.ok(`protoc -I "$REPOSITORY/api/fairfeed/v1" --python_out=. fairfeed.proto`)
	return sh, "exec " + testtool.Find(t, strings.TrimSpace(sh.ok(findPython))) + ` "$REPOSITORY/examples/python/tail.py" `
}

// The first puller in its list falls silent, as a frozen one does: once while the
// program reads from it, and once with the request of a program that is just starting.
func TestPythonConsumerLeavesASilentPuller(t *testing.T) {
	sh, tail := newPythonShell(t)
	network := proxy.NewNetwork()
	defer network.Close()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	network.Forward(listener, demo.server, proxy.Endpoint{}, func(net.Conn) proxy.Endpoint { return proxy.Endpoint{} })
	tail += "silent " + listener.Addr().String() + `,"$FAIRFEED_SERVER"`
	sh.ok(`put silent/1 a; fairfeed subscription create silent --prefix silent/`)

	first := sh.start(tail)
	first.await("b'silent/1'")
	heal := network.Stall(func(_, _ proxy.Endpoint) bool { return true })
	sh.ok(`put silent/2 b`)
	first.await("b'silent/2'")
	first.Kill()

	second := sh.start(tail)
	sh.ok(`put silent/3 c`)
	second.await("b'silent/3'")
	heal()
	sh.ok(`put silent/4 d`)
	second.await("b'silent/4'")
}

func TestPythonConsumerResumesFromItsAcknowledgement(t *testing.T) {
	sh, tail := newPythonShell(t)
	tail += `python "$FAIRFEED_SERVER"`
	sh.ok(`put python/1 old; fairfeed subscription create python --prefix python/`)
	putLarge(t, "python/large", bytes.Repeat([]byte("x"), 5<<20))

	first := sh.start(tail)
	first.await("SNAPSHOT b'python/1' b'old'")
	first.await("PUT b'python/large' b'xxx")
	sh.awaitAcknowledgement("python", first)
	first.Kill()

	sh.ok(`delete python/1`)
	second := sh.start(tail)
	second.await("DELETE b'python/1'")
	if lines := strings.Count(second.stdout.String(), "\n"); lines != 1 {
		t.Errorf("acknowledged rows came again: %s", second)
	}
	sh.ok(`fairfeed subscription delete python --force`)
	second.fails("NOT_FOUND")
}

func TestReplicaLoadsEveryRowAgainOnceItsHistoryIsGone(t *testing.T) {
	l := newLab(t, "store.history_retention_s=1")
	sh := l.shell(t)
	// A cluster of its own, whose log is empty when it starts again.
	etcd := catalogtest.Etcd(t).Endpoints()[0]
	serve := func() (*job, string) {
		return startServer(sh, `fairfeed serve --listen 127.0.0.1:0 --pd `+l.pd+` --etcd `+etcd+` --hold-ttl 5s --data-dir data`)
	}
	puller, server := serve()
	replica := func() string { return `replica -server ` + server + ` -subscription gone -file replica.db -print` }
	sh.ok(`put gone/ann 70; fairfeed subscription create gone --prefix gone/ --server ` + server)
	sh.equals(replica(), `"gone/ann" "70"`)
	sh.ok(`put gone/ann 100; until fairfeed subscription describe gone --json --server ` + server + ` | grep -q FAILED; do sleep 0.5; done`)
	puller.Terminate()
	puller.wait()
	_, server = serve()
	sh.equals(replica(), `"gone/ann" "100"`)
}

// strugglingPuller is slower to begin a stream than a consumer first allows, and has no room for acknowledgements.
type strugglingPuller struct {
	fairfeedv1.UnimplementedFairfeedServer
}

func (strugglingPuller) Subscribe(_ *fairfeedv1.SubscribeRequest, stream fairfeedv1.Fairfeed_SubscribeServer) error {
	wait.Sleep(stream.Context(), 5*time.Second)
	checkpoint := &fairfeedv1.SubscribeResponse{Event: &fairfeedv1.SubscribeResponse_Checkpoint{Checkpoint: &fairfeedv1.Checkpoint{Position: []byte("p")}}}
	row := &fairfeedv1.SubscribeResponse{Event: &fairfeedv1.SubscribeResponse_Changes{Changes: &fairfeedv1.Changes{Changes: []*fairfeedv1.Change{{Key: []byte("at last")}}}}}
	return errors.Join(stream.Send(checkpoint), stream.Send(row), stream.Send(checkpoint))
}

func (strugglingPuller) Ack(context.Context, *fairfeedv1.AckRequest) (*fairfeedv1.AckResponse, error) {
	return nil, status.Error(codes.ResourceExhausted, "etcd is nearly full")
}

func TestPythonConsumerOutlastsASlowLinkAndAFullEtcd(t *testing.T) {
	sh, tail := newPythonShell(t)
	listener, server := testtool.Listen(t), grpc.NewServer()
	fairfeedv1.RegisterFairfeedServer(server, strugglingPuller{})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	sh.start(tail + "slow " + listener.Addr().String()).await("at last")
}

func TestTheGoExamplesRefuseWhatTheyCannotCopy(t *testing.T) {
	sh := newShell(t)
	for name, flags := range map[string]string{"typed": "--table larkspur.orders", "bare": "--prefix bare/ --keys-only", "halved": "--prefix halved/ --parts 2"} {
		sh.ok(`fairfeed subscription create uncopied-` + name + ` ` + flags)
		sh.fails(`timeout 60 replica -file replica.db -subscription uncopied-`+name, "needs one part of raw keys")
		sh.fails(`timeout 60 cache -listen 127.0.0.1:0 -subscription uncopied-`+name, "needs one part of raw keys")
		if sub := sh.describe("uncopied-" + name); sub.Generation != 1 || sub.CheckpointTS > sub.StartTS {
			t.Errorf("%s was sought or acknowledged: %v", name, sub)
		}
	}
}

func TestPythonConsumerPrintsTheRowsOfTables(t *testing.T) {
	sh, tail := newPythonShell(t)
	sh.ok(`fairfeed subscription create python-tables --table larkspur.orders --start now`)
	consumer := sh.start(tail + `python-tables "$FAIRFEED_SERVER"`)
	consumer.await(`"name": "orders"`)
	consumer.await(`ROWS {`)
}
