package tables

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/tikv/client-go/v2/txnkv"

	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/lab/proc"
	"github.com/fairfeed/fairfeed/lab/writer"
)

// patience only ends a hang.
const patience = 5 * time.Minute

const smallStore = `
name: tables
seed: 1
duration_s: 60
store: {nodes: 3, shards: 24, data: [{range: [0, 24], rows_per_shard: 1, value_bytes: [[10, 1]]}], history_retention_s: 600, initial_setup_ms: 5}
pullers: {count: 2}
`

var (
	bin       string
	readyLine = regexp.MustCompile(`ready: pd (\S+), pullers (\S+)\n`)
)

func TestMain(m *testing.M) {
	bin = must(os.MkdirTemp("", "fairfeed-tables-"))
	defer os.RemoveAll(bin)
	if output, err := exec.Command("go", "build", "-o", bin, "../../cmd/...").CombinedOutput(); err != nil {
		panic(string(output))
	}
	writer.Quiet()
	m.Run()
}

// lab is a running `fairfeed-lab up`.
type lab struct {
	pd      string
	pullers []string
	api     *client.Client
	store   *txnkv.Client
}

func startLab(t testing.TB, options ...string) *lab {
	dir := t.TempDir()
	file, log := filepath.Join(dir, "scenario.yaml"), filepath.Join(dir, "lab.log")
	check(t, os.WriteFile(file, []byte(smallStore), 0o600))
	process := must(proc.StartLogged(exec.Command(filepath.Join(bin, "fairfeed-lab"), append([]string{"up", "--free-ports", file}, options...)...), log))
	t.Cleanup(func() {
		process.Terminate()
		if <-process.Done(); t.Failed() {
			t.Log(proc.LogTail(log))
		}
	})
	var addresses []string
	for ; addresses == nil; addresses = readyLine.FindStringSubmatch(string(must(os.ReadFile(log)))) {
		if time.Sleep(50 * time.Millisecond); !process.Running() {
			t.FailNow()
		}
	}
	l := &lab{pd: addresses[1], pullers: strings.Split(addresses[2], ",")}
	l.api, l.store = must(client.New(client.Config{Addrs: l.pullers})), must(txnkv.NewClient([]string{l.pd}))
	t.Cleanup(func() {
		_ = l.api.Close()
		_ = l.store.Close()
	})
	return l
}

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
