package test

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/lab/proc"
	"github.com/fairfeed/fairfeed/lab/writer"
)

// backgroundKeys are rows that the demo keeps changing, at both ends of the key space.
const backgroundKeys = "--range k0000..k0060 --range k7940..k8000"

// focusedWrites replace the demo's, which take a whole core. The background keys change more often under these.
const focusedWrites = `--set=writes=[
	{id: shop, range: [0, 8000], changes_per_s: 100, zipf_s: 0.9, delete_share: 0.03, txn_rows: 4, txn_ms: 20, rollback_share: 0.01},
	{id: sales, range: [8001, 8031], changes_per_s: 10, delete_share: 0.1, txn_ms: 20},
	{id: low, range: [0, 60], changes_per_s: 40, zipf_s: 0.9, delete_share: 0.03, txn_rows: 4, txn_ms: 20, rollback_share: 0.01},
	{id: high, range: [7940, 8000], changes_per_s: 40, zipf_s: 0.9, delete_share: 0.03, txn_rows: 4, txn_ms: 20, rollback_share: 0.01}]`

var (
	// demo is shared, so each test keeps to names and keys of its own.
	demo      *lab
	readyLine = regexp.MustCompile(`ready: pd (\S+), pullers ([^,\s]+)\S*\n`)
)

func TestMain(m *testing.M) {
	if err := runWithDemo(m); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func runWithDemo(m *testing.M) error {
	writer.Quiet()
	bin, err := os.MkdirTemp("", "fairfeed-test-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(bin)
	if out, err := exec.Command("go", "build", "-ldflags=-s", "-o", bin, module+"cmd/...", module+"examples/...").CombinedOutput(); err != nil {
		return fmt.Errorf("go build: %w\n%s", err, out)
	}
	if demo, err = startLab(bin, focusedWrites); err != nil {
		return err
	}
	defer demo.stop()
	if m.Run() != 0 {
		fmt.Fprintln(os.Stderr, "The demo printed:\n"+demo.printed.tail())
	}
	return nil
}

// lab is a running `fairfeed-lab up`.
type lab struct {
	bin, pd, server string
	// files is where file sinks write, as bin/files is under `make demo`.
	files   string
	process *proc.Process
	printed output
}

// startLab runs the programs in bin, from outside the repository.
func startLab(bin string, args ...string) (_ *lab, err error) {
	l := &lab{bin: bin, files: filepath.Join(bin, "files")}
	if err := os.MkdirAll(l.files, 0o700); err != nil {
		return nil, err
	}
	cmd := exec.Command(filepath.Join(bin, "fairfeed-lab"), append([]string{"up", "--free-ports"}, args...)...)
	cmd.Dir, cmd.Env, cmd.Stdout, cmd.Stderr = bin, append(cleanEnvironment(), "FAIRFEED_SINK_DIR="+l.files), &l.printed, &l.printed
	if l.process, err = proc.Start(cmd); err != nil {
		return nil, err
	}
	for deadline := time.Now().Add(patience); l.process.Running() && time.Now().Before(deadline); time.Sleep(pollInterval) {
		if addresses := readyLine.FindStringSubmatch(l.printed.String()); addresses != nil {
			l.pd, l.server = addresses[1], addresses[2]
			return l, nil
		}
	}
	l.stop()
	return nil, fmt.Errorf("the lab did not start:\n%s", l.printed.tail())
}

// newLab starts a small store and one puller for a test of its own, which runs in parallel with others.
func newLab(t *testing.T, settings ...string) *lab {
	t.Parallel()
	args := []string{writeSmallStore(t)}
	for _, setting := range settings {
		args = append(args, "--set", setting)
	}
	l, err := startLab(demo.bin, args...)
	check(t, err)
	t.Cleanup(l.stop)
	return l
}

// writeSmallStore returns the path of a scenario with one puller.
func writeSmallStore(t *testing.T) string {
	const small = `{name: small, duration_s: 600, pullers: {count: 1}, ` +
		`store: {nodes: 2, shards: 20, data: [{range: [0, 20], rows_per_shard: 1500, value_bytes: [[10, 1]]}]}}`
	path := filepath.Join(t.TempDir(), "small.yaml")
	check(t, os.WriteFile(path, []byte(small), 0o600))
	return path
}

func (l *lab) stop() {
	l.process.Terminate()
	<-l.process.Done()
}

// shell returns one whose programs talk to l, with put and delete for short.
func (l *lab) shell(t *testing.T) shell {
	root, err := filepath.Abs(repository)
	if err != nil {
		t.Fatal(err)
	}
	return shell{t: t, dir: t.TempDir(), env: []string{
		"PATH=" + l.bin + ":" + os.Getenv("PATH"), "REPOSITORY=" + root, "FAIRFEED_SERVER=" + l.server,
	}, prelude: strings.ReplaceAll(`
		fairfeed-lab() { command fairfeed-lab "$@" --pd PD; }
		put() { fairfeed-lab put "$@" > /dev/null; }
		delete() { fairfeed-lab delete "$@" > /dev/null; }
	`, "PD", l.pd)}
}

// newShell joins the demo, in parallel with other tests.
func newShell(t *testing.T) shell {
	t.Parallel()
	return demo.shell(t)
}

// putLarge writes a value that is too long for a command line.
func putLarge(t *testing.T, key string, value []byte) {
	if _, err := writer.Put(t.Context(), demo.pd, []byte(key), value); err != nil {
		t.Fatal(err)
	}
}

// unansweredAddress returns a port of the test's own that hangs up on every caller.
func unansweredAddress(t *testing.T) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			_ = conn.Close()
		}
	}()
	return listener.Addr().String()
}
