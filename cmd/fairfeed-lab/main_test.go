package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/lab/proc"
	"github.com/fairfeed/fairfeed/lab/report"
)

// bin holds both programs, built once for all the tests.
var bin string

func TestMain(m *testing.M) {
	bin = must(os.MkdirTemp("", "fairfeed-lab-test-"))
	defer func() { _ = os.RemoveAll(bin) }()
	if out, err := exec.Command("go", "build", "-ldflags=-s", "-o", bin, "../...").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("building: %v\n%s", err, out))
	}
	m.Run()
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// labCommand gives the lab a temporary directory of its own, which it must leave empty.
func labCommand(t *testing.T, args ...string) *exec.Cmd {
	temp := t.TempDir()
	t.Cleanup(func() {
		if left := must(os.ReadDir(temp)); len(left) > 0 {
			t.Errorf("%v left %s behind", args, left[0].Name())
		}
	})
	cmd := exec.Command(filepath.Join(bin, "fairfeed-lab"), args...)
	cmd.Env = append(os.Environ(), "TMPDIR="+temp)
	return cmd
}

// lab runs a command to its end, demands an exit status, and returns the output.
func lab(t *testing.T, status int, args ...string) string {
	cmd := labCommand(t, args...)
	out, err := cmd.CombinedOutput()
	if cmd.ProcessState.ExitCode() != status {
		t.Errorf("%v: %v, want status %d\n%s", args, err, status, out)
	}
	return string(out)
}

// up starts a store and pullers until the test ends, and returns their addresses.
func up(t *testing.T, args ...string) (process *proc.Process, pd, puller string) {
	cmd := labCommand(t, append([]string{"up", "--free-ports"}, args...)...)
	out, in, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	cmd.Stdout, cmd.Stderr = in, os.Stderr
	process = must(proc.Start(cmd))
	t.Cleanup(func() {
		process.Terminate()
		<-process.Done()
	})
	if err := in.Close(); err != nil {
		t.Fatal(err)
	}
	defer func() { _ = out.Close() }()
	for lines := bufio.NewScanner(out); lines.Scan(); {
		if _, err := fmt.Sscanf(lines.Text(), "ready: pd %s pullers %s", &pd, &puller); err == nil {
			return process, strings.TrimSuffix(pd, ","), puller
		}
	}
	t.Fatal("up ended before it was ready")
	return nil, "", ""
}

const untimed = "safety,drained,scan_cap"

func TestSmallScenario(t *testing.T) {
	path := filepath.Join(t.TempDir(), "small.json")
	// A slow machine gets more time, and nothing else.
	lab(t, 0, "run", "../../scenarios/small.yaml", "--only", untimed, "--set", "drain_s=120", "--set", "wall_limit_s=240", "--report", path)
	var r report.Report
	if err := json.Unmarshal(must(os.ReadFile(path)), &r); err != nil || !r.Passed || r.Figures["rows_delivered"] < 300_000 {
		t.Errorf("%v: %s", err, r.Summary())
	}
	if !slices.ContainsFunc(r.Charts, func(c report.Chart) bool {
		return strings.HasPrefix(c.Title, "Live heap") && len(c.Series[0].Points) > 0
	}) {
		t.Error("the puller's live heap was not sampled")
	}
	if page := must(os.ReadFile(strings.TrimSuffix(path, "json") + "html")); !strings.Contains(string(page), "analyst") {
		t.Error("the page does not plot the new subscription")
	}
}

func TestEveryEventIsPlayed(t *testing.T) {
	lab(t, 0, "run", "testdata/every-event.yaml", "--only", untimed)
}

// The pause leaves a call of the handover unanswered when placement is killed.
func TestAGracefulRestartOutlivesPlacement(t *testing.T) {
	lab(t, 0, "run", "testdata/tiny.yaml", "--only", "safety,drained", "--set", `timeline=[
		{at_s: 0.5, do: rolling_restart, nodes: [0, 1], step_s: 2, down_s: 0.3},
		{at_s: 0.7, do: pause_placement, for_s: 1},
		{at_s: 1.2, do: kill_placement, for_s: 0.6}]`)
}

func TestPullersBehindLimitedLinks(t *testing.T) {
	path := filepath.Join(t.TempDir(), "links.json")
	out, err := labCommand(t, "run", "testdata/tiny.yaml", "--report", path, "--set", "pullers={count: 2, link_mbit_s: [50, 20], pinned_cores: 1}",
		"--set", "timeline=[{at_s: 0.5, do: limit_link, pullers: [0], mbit_s: 1, for_s: 1}, {at_s: 1, do: isolate_puller, pullers: [1], from: [pullers], for_s: 0.5}]",
	).CombinedOutput()
	if strings.Contains(string(out), "they need root or user namespaces") {
		t.Skipf("%s", out)
	}
	var r report.Report
	if err := errors.Join(err, json.Unmarshal(must(os.ReadFile(path)), &r)); err != nil || r.Figures["link_in_bytes"] < r.Figures["store_feed_bytes"]/2 || r.Figures["link_out_bytes"] == 0 {
		t.Errorf("%v\n%s", err, out)
	}
}

func TestSlowMachines(t *testing.T) {
	path := filepath.Join(t.TempDir(), "slow.json")
	out, err := labCommand(t, "run", "testdata/tiny.yaml", "--report", path, "--only", "safety,drained",
		"--set", "pullers={count: 2, pinned_cores: [1, 0]}", "--set", `timeline=[
		{at_s: 0.5, do: add_rivals, pullers: [0], share: 0.25, for_s: 1},
		{at_s: 0.5, do: lose_packets, pullers: [0, 1], share: 0.2, for_s: 3},
		{at_s: 1, do: limit_flows, pullers: [0], mbit_s: 0.1, for_s: 1},
		{at_s: 1, do: limit_cpu, pullers: [1], share: 0.4, for_s: 2},
		{at_s: 1, do: slow_placement, fsync_ms: 300, for_s: 2}]`,
	).CombinedOutput()
	if strings.Contains(string(out), "they need root or user namespaces") || strings.Contains(string(out), "needs /dev/net/tun") {
		t.Skipf("%s", out)
	}
	var r report.Report
	if err := errors.Join(err, json.Unmarshal(must(os.ReadFile(path)), &r)); err != nil || r.Figures["link_lost_packets"] == 0 {
		t.Errorf("%v\n%s", err, out)
	}
}

func TestBytesThatCrossZonesAreCounted(t *testing.T) {
	path := filepath.Join(t.TempDir(), "zones.json")
	lab(t, 0, "run", "testdata/tiny.yaml", "--report", path, "--only", "safety,drained", "--set", "store.zones=3", "--set", "store.nodes=3",
		"--set", "pullers={count: 3, zones: 3}", "--set", "writes.0.changes_per_s=2000")
	var r report.Report
	if err := json.Unmarshal(must(os.ReadFile(path)), &r); err != nil {
		t.Fatal(err)
	}
	f := r.Figures
	if mean := f["change_bytes"] / f["changes_committed"]; mean < 48 || mean > 58 {
		t.Errorf("a change has %.1f bytes, with keys of 5 and values of 50", mean)
	}
	for _, name := range []string{"zone_crossings_store", "zone_crossings_peers", "zone_crossings_consumers", "zone_snapshot_bytes"} {
		if f[name] <= 0 {
			t.Errorf("%s is %g", name, f[name])
		}
	}
}

func TestNodesAndConsumersOnLimitedMachines(t *testing.T) {
	path := filepath.Join(t.TempDir(), "machines.json")
	out, err := labCommand(t, "run", "testdata/tiny.yaml", "--report", path,
		"--set", "machines=[{nodes: [0, 1], link_mbit_s: 50, pinned_cores: 1}, {subs: all, link_mbit_s: 50}]",
		"--set", "timeline=[{at_s: 1, do: partition, pullers: [0], nodes: [0, 1], for_s: 0.5}]",
	).CombinedOutput()
	if strings.Contains(string(out), "they need root or user namespaces") {
		t.Skipf("%s", out)
	}
	var r report.Report
	if err := errors.Join(err, json.Unmarshal(must(os.ReadFile(path)), &r)); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	traffic := r.Charts[slices.IndexFunc(r.Charts, func(c report.Chart) bool { return strings.HasPrefix(c.Title, "Link traffic") })]
	for _, name := range []string{"machine of nodes [0,1) out", "machine of all in"} {
		if !slices.ContainsFunc(traffic.Series, func(s report.Series) bool {
			return s.Name == name && slices.ContainsFunc(s.Points, func(p [2]float64) bool { return p[1] > 0.05 })
		}) {
			t.Errorf("no changes crossed the link %q", name)
		}
	}
}

func TestRolesOnSeparateMachines(t *testing.T) {
	// Another loopback address stands in for other machines, and keeps the fixed ports to this test.
	host := fmt.Sprintf("127.77.%d.%d", os.Getpid()/250%250, 1+os.Getpid()%250)
	outputs := make(chan string)
	machines := []string{"placement 0 1", "store 0 2", "store 1 2", "puller 0 2", "puller 1 2", "consumer 0 2", "consumer 1 2"}
	for _, machine := range machines {
		role := strings.Fields(machine)
		go func() {
			outputs <- lab(t, 0, "run", "testdata/tiny.yaml", "--set", "pullers.count=2",
				"--set", "timeline.3={at_s: 1, do: create_subscription, id: mirror, range: [0, 9], start: rolling, parts: 2}",
				"--set", "timeline.4={at_s: 2, do: change_subscription, subs: [mirror], add: [[20, 30]], parts: 3}",
				"--role", role[0], "--index", role[1], "--of", role[2], "--pd", host+":12379", "--host", host)
		}()
	}
	var all string
	for range machines {
		all += <-outputs
	}
	if strings.Count(all, "passed all 3 judged checks") != 1 {
		t.Fatal(all)
	}
	var fromStore, toConsumers float64
	_, summary, _ := strings.Cut(all, ", amplification ")
	if _, err := fmt.Sscanf(summary, "%f from the store and %f to consumers", &fromStore, &toConsumers); err != nil || min(fromStore, toConsumers) < 0.9 {
		t.Errorf("some machine's bytes are missing from the amplification: %v\n%s", err, all)
	}
}

func TestNoProcessOutlivesAnInterruptedLab(t *testing.T) {
	process, pd, puller := up(t, "testdata/tiny.yaml")
	if out := lab(t, 0, "put", "--pd", pd, "order/1", "paid") + lab(t, 0, "delete", "--pd", pd, "order/1"); strings.Count(out, "committed at") != 2 {
		t.Error(out)
	}
	if out := lab(t, 2, "run", "testdata/tiny.yaml", "--role", "placement", "--pd", pd); !strings.Contains(out, "address already in use") {
		t.Errorf("a second lab on the same port said %q", out)
	}
	process.Terminate()
	<-process.Done()
	for _, address := range []string{pd, puller} {
		if conn, err := net.Dial("tcp", address); err == nil {
			_ = conn.Close()
			t.Errorf("%s still answers", address)
		}
	}
}

func TestBadInputNamesItsCause(t *testing.T) {
	for args, want := range map[string]string{
		"run missing.yaml":                                    "missing.yaml",
		"run testdata/tiny.yaml --set store.node=2":           `unknown field "node"`,
		"run testdata/tiny.yaml --basis goals":                `--basis "goals"`,
		"run testdata/tiny.yaml --report missing/r.json":      "cannot write missing/r.json",
		"run testdata/tiny.yaml --puller-bin missing":         "give --puller-bin",
		"run testdata/tiny.yaml --role chef --pd 127.0.0.1:1": `--role "chef"`,
		"run testdata/tiny.yaml --bare-reader":                "measures a steady store",
		"run testdata/tiny.yaml --set pullers.flags=[--no]":   "unknown flag: --no",
		"campaign --seeds 9-1":                                "rising",
	} {
		if out := lab(t, 2, strings.Fields(args)...); !strings.Contains(out, want) {
			t.Errorf("%s said %q, want %q", args, out, want)
		}
	}
}
