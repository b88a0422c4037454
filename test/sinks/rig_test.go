package sinks

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/lab/proc"
	"github.com/fairfeed/fairfeed/lab/proxy"
	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/store/control"
	"github.com/fairfeed/fairfeed/lab/workload"
	"github.com/fairfeed/fairfeed/lab/writer"
)

// patience only ends a hang.
const patience = 2 * time.Minute

var (
	bin       string
	readyLine = regexp.MustCompile(`ready: pd (\S+), pullers (\S+)\n`)
)

func TestMain(m *testing.M) {
	if brokers := os.Getenv(brokersVariable); brokers != "" {
		serveKafka(strings.Fields(brokers))
	}
	writer.Quiet()
	bin = must(os.MkdirTemp("", "fairfeed-sinks-"))
	defer os.RemoveAll(bin)
	if out, err := exec.Command("go", "build", "-ldflags=-s", "-o", bin, "../../cmd/...").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("go build: %v\n%s", err, out))
	}
	m.Run()
}

// rig is a running lab, with the directories and the network of the processes that a test adds to it.
type rig struct {
	testing.TB
	dir, labDir, fileDir, secretDir string

	lab        *child
	pd, server string
	api        *client.Client
	store      *control.Client
	truth      *workload.Workload

	network *proxy.Network
	mu      *sync.Mutex
	hosts   []*child
}

// startRig runs `fairfeed-lab up` on a scenario, with some of its fields set.
func startRig(t testing.TB, file string, sets []string, labFlags ...string) *rig {
	r := newRig(t)
	r.startLab(slices.Concat([]string{"up", "--free-ports", "--keep", r.labDir, file}, setFlags(sets), labFlags)...)
	r.learnTruth(file, append(sets, "duration_s=86400"))
	return r
}

func newRig(t testing.TB) *rig {
	r := &rig{TB: t, dir: t.TempDir(), fileDir: t.TempDir(), secretDir: t.TempDir(), labDir: t.TempDir(), network: proxy.NewNetwork(), mu: new(sync.Mutex)}
	t.Cleanup(r.network.Close)
	return r
}

func setFlags(sets []string) (flags []string) {
	for _, set := range sets {
		flags = append(flags, "--set", set)
	}
	return flags
}

func (r *rig) startLab(args ...string) {
	lab := r.spawn("lab", r.sinkEnvironment(), filepath.Join(bin, "fairfeed-lab"), args...)
	r.Cleanup(func() {
		lab.process().Terminate()
		<-lab.process().Done()
	})
	r.await("the lab", func() bool {
		if !lab.process().Running() {
			r.Fatal(lab.log())
		}
		return readyLine.MatchString(lab.log())
	})
	addresses := readyLine.FindStringSubmatch(lab.log())
	pullers := strings.Split(addresses[2], ",")
	r.pd, r.server = addresses[1], pullers[0]
	r.api, r.store = must(client.New(client.Config{Addrs: pullers})), must(control.Dial(r.pd))
	r.Cleanup(func() { _, _ = r.api.Close(), r.store.Close() })
	r.lab = lab
}

// learnTruth waits for the scenario's time 0.
func (r *rig) learnTruth(file string, sets []string) {
	played := must(scenario.Load(file, sets...))
	r.await("time 0", func() bool {
		r.truth = must(r.store.Workload(r.Context(), played))
		return r.truth.Zero() != 0
	})
}

func (r *rig) sinkEnvironment() []string {
	return []string{"FAIRFEED_SINK_DIR=" + r.fileDir, "FAIRFEED_SINK_SECRETS=" + r.secretDir}
}

// secret stores one, and returns the reference to it.
func (r *rig) secret(name, value string) string {
	// A sink may be reading it, so it is replaced whole.
	staged := filepath.Join(r.dir, name)
	check(os.WriteFile(staged, []byte(value+"\n"), 0o600))
	check(os.Rename(staged, filepath.Join(r.secretDir, name)))
	return "secret:" + name
}

// child is a process across its restarts.
type child struct {
	address, logPath string
	command          func() *exec.Cmd
	pid              int

	// mu is held across a start, so that the first connection of a process is known for its own.
	mu      sync.Mutex
	current *proc.Process
}

func (r *rig) spawn(name string, env []string, program string, args ...string) *child {
	c := &child{logPath: filepath.Join(r.dir, name+".log"), command: func() *exec.Cmd {
		cmd := exec.Command(program, args...)
		cmd.Env = append(cleanEnvironment(), env...)
		return cmd
	}}
	c.start()
	r.Cleanup(func() {
		c.process().Kill()
		text := c.log()
		if at := strings.Index(text, "panic"); at >= 0 {
			r.Errorf("%s: %.3000s", name, text[at:])
		}
		if r.Failed() {
			r.Logf("%s printed:\n%s", name, text[max(0, len(text)-4000):])
		}
	})
	return c
}

func (c *child) start() {
	c.mu.Lock()
	defer c.mu.Unlock()
	cmd := c.command()
	c.current = must(proc.StartLogged(cmd, c.logPath))
	c.pid = cmd.Process.Pid
}

func (c *child) process() *proc.Process {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.current
}

func (c *child) log() string { return string(must(os.ReadFile(c.logPath))) }

// cleanEnvironment leaves out the developer's own settings, which may name a real cluster.
func cleanEnvironment() []string {
	return slices.DeleteFunc(os.Environ(), func(setting string) bool { return strings.HasPrefix(setting, "FAIRFEED_") })
}

// addHost starts a process that runs sinks, and reaches etcd through the rig's network.
func (r *rig) addHost(flags ...string) *child {
	name, address := fmt.Sprint("host-", len(r.hosts)), proc.NewAddress()
	args := []string{"serve", "--pd", r.pd, "--etcd", r.expose(r.pd), "--listen", address, "--data-dir", filepath.Join(r.dir, name)}
	// A connection that came before the host was listed would be nobody's, and escape every cut.
	r.mu.Lock()
	host := r.spawn(name, append(r.sinkEnvironment(), "GOMAXPROCS=2"), filepath.Join(bin, "fairfeed"), append(args, flags...)...)
	host.address = address
	r.hosts = append(r.hosts, host)
	r.mu.Unlock()
	r.await(name, func() bool { return get("http://"+address+"/readyz") == "ok\n" })
	return host
}

// expose returns an address that leads to target, except for a host that is cut off.
func (r *rig) expose(target string) string {
	listener := must(net.Listen("tcp", proc.NewAddress()))
	r.network.Forward(listener, target, proxy.Endpoint{Kind: proxy.Placement}, func(conn net.Conn) proxy.Endpoint {
		r.mu.Lock()
		defer r.mu.Unlock()
		var processes []*proc.Process
		for _, host := range r.hosts {
			processes = append(processes, host.process())
		}
		return proxy.Endpoint{Kind: proxy.Puller, Index: proc.Caller(conn, processes)}
	})
	return listener.Addr().String()
}

// cutOff holds all that a host sends to etcd and to the destinations. It arrives, late, when the cut heals.
func (r *rig) cutOff(host *child) (heal func()) {
	endpoint := proxy.Endpoint{Kind: proxy.Puller, Index: slices.Index(r.hosts, host)}
	return r.network.Stall(func(from, to proxy.Endpoint) bool { return from == endpoint || to == endpoint })
}

// try runs the command line against the lab's puller, and returns all that it printed.
func (r *rig) try(args ...string) (string, error) {
	cmd := exec.CommandContext(r.Context(), filepath.Join(bin, "fairfeed"), args...)
	cmd.Env = append(cleanEnvironment(), "FAIRFEED_SERVER="+r.server)
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func (r *rig) run(args ...string) string {
	r.Helper()
	out, err := r.try(args...)
	if err != nil {
		r.Fatalf("fairfeed %s: %v\n%s", strings.Join(args, " "), err, out)
	}
	return out
}

func (r *rig) describe(name string) *fairfeedv1.Subscription {
	r.Helper()
	sub, err := r.tryDescribe(name)
	if err != nil {
		r.Fatalf("describing %s: %v", name, err) // A panic would lose the logs that say why.
	}
	return sub
}

func (r *rig) tryDescribe(name string) (*fairfeedv1.Subscription, error) {
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	return r.api.DescribeSubscription(ctx, &fairfeedv1.DescribeSubscriptionRequest{Name: name})
}

func (r *rig) now() uint64 { return must(r.store.Status(r.Context())).Now }

func (r *rig) await(what string, done func() bool) {
	r.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.Fatalf("gave up waiting for %s", what)
		}
	}
}

// awaitStatus waits until each of the subscriptions passes a test.
func (r *rig) awaitStatus(what string, passes func(*fairfeedv1.Subscription) bool, names ...string) {
	r.Helper()
	for _, name := range names {
		deadline := time.Now().Add(patience)
		for sub := r.describe(name); !passes(sub); sub = r.describe(name) {
			if time.Now().After(deadline) {
				r.Fatalf("gave up waiting for %s to %s:\n%s\n%s", name, what, r.run("subscription", "describe", name), r.sinkStacks())
			}
			time.Sleep(100 * time.Millisecond)
		}
	}
}

// sinkStacks tells a sink that hangs from one that waits for a slow disk.
func (r *rig) sinkStacks() string {
	reply, err := http.Get("http://" + r.server + "/debug/pprof/goroutine?debug=1")
	if err != nil {
		return err.Error()
	}
	defer reply.Body.Close()
	stacks := strings.SplitAfter(string(must(io.ReadAll(reply.Body))), "\n\n")
	return strings.Join(slices.DeleteFunc(stacks, func(stack string) bool { return !strings.Contains(stack, "internal/sink") }), "")
}

// awaitDelivery waits until the subscriptions have acknowledged their snapshots and all that is committed by now.
func (r *rig) awaitDelivery(names ...string) {
	r.Helper()
	now := r.now()
	r.awaitStatus("deliver", func(sub *fairfeedv1.Subscription) bool { return sub.Scan == nil && sub.CheckpointTs >= now }, names...)
}

// awaitStopped waits until no process runs a paused subscription's sink.
func (r *rig) awaitStopped(name string) {
	r.Helper()
	running := anyPart(func(s *fairfeedv1.SinkStatus) bool { return s.Runner != "" })
	r.awaitStatus("stop", func(sub *fairfeedv1.Subscription) bool { return !running(sub) }, name)
}

func anyPart(test func(*fairfeedv1.SinkStatus) bool) func(*fairfeedv1.Subscription) bool {
	return func(sub *fairfeedv1.Subscription) bool {
		return slices.ContainsFunc(sub.Parts, func(part *fairfeedv1.Part) bool { return test(part.Sink) })
	}
}

// get returns a page's text, or else why there is none.
func get(url string) string {
	response, err := http.Get(url)
	if err != nil {
		return err.Error()
	}
	defer response.Body.Close()
	return string(must(io.ReadAll(response.Body)))
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](value T, err error) T {
	check(err)
	return value
}
