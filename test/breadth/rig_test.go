package breadth

import (
	"errors"
	"flag"
	"fmt"
	"hash/maphash"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime/pprof"
	"strconv"
	"strings"
	"testing"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/lab/proc"
	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/store/control"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// patience only ends a hang.
const patience = 5 * time.Minute

var (
	bin       = flag.String("bin", "../../bin", "the directory that holds fairfeed and fairfeed-lab")
	readyLine = regexp.MustCompile(`ready: pd (\S+), pullers (\S+)\n`)
	profiles  = flag.String("profiles", "", "a directory for CPU profiles of the small subscriptions' puller and consumers")
)

// rig is a running `fairfeed-lab up`.
type rig struct {
	// server is the first of servers.
	server  string
	servers []string
	api     *client.Client
	truth   *workload.Workload
}

func start(b *testing.B, scenarioText string) *rig {
	dir := b.TempDir()
	file, log := filepath.Join(dir, "scenario.yaml"), filepath.Join(dir, "lab.log")
	if err := os.WriteFile(file, []byte(scenarioText), 0o600); err != nil {
		b.Fatal(err)
	}
	lab := must(proc.StartLogged(exec.Command(filepath.Join(*bin, "fairfeed-lab"), "up", "--free-ports", file), log))
	b.Cleanup(func() {
		lab.Terminate()
		<-lab.Done()
	})
	var addresses []string
	await(b, "the lab", func() bool {
		if !lab.Running() {
			b.Fatal(proc.LogTail(log))
		}
		addresses = readyLine.FindStringSubmatch(string(must(os.ReadFile(log))))
		return addresses != nil
	})

	servers := strings.Split(addresses[2], ",")
	r := &rig{server: servers[0], servers: servers, api: must(client.New(client.Config{Addrs: servers}))}
	b.Cleanup(func() { _ = r.api.Close() })
	store := must(control.Dial(addresses[1]))
	defer store.Close()
	// As under `up`, writes do not stop by themselves.
	endless := must(scenario.Load(file, "duration_s=86400"))
	await(b, "time 0", func() bool {
		r.truth = must(store.Workload(b.Context(), endless))
		return r.truth.Zero() != 0
	})
	return r
}

func (r *rig) create(b *testing.B, spec *fairfeedv1.SubscriptionSpec) *fairfeedv1.Subscription {
	return must(r.api.CreateSubscription(b.Context(), &fairfeedv1.CreateSubscriptionRequest{Spec: spec}))
}

func (r *rig) describe(b *testing.B, name string) *fairfeedv1.Subscription {
	return must(r.api.DescribeSubscription(b.Context(), &fairfeedv1.DescribeSubscriptionRequest{Name: name}))
}

func (r *rig) puller(b *testing.B) *fairfeedv1.PullerStatus {
	return must(r.api.GetClusterStatus(b.Context(), new(fairfeedv1.GetClusterStatusRequest))).Pullers[0]
}

func get(server, path string) []byte {
	response, err := http.Get("http://" + server + path)
	if err != nil {
		panic(err)
	}
	defer response.Body.Close()
	return must(io.ReadAll(response.Body))
}

// sum adds up a metric over the pullers.
func (r *rig) sum(metric string) (sum float64) {
	line := regexp.MustCompile(`(?m)^` + metric + ` (\S+)$`)
	for _, server := range r.servers {
		sum += must(strconv.ParseFloat(string(line.FindSubmatch(get(server, "/metrics"))[1]), 64))
	}
	return sum
}

func (r *rig) pullerCPU() time.Duration {
	return time.Duration(r.sum("process_cpu_seconds_total") * float64(time.Second))
}

// profile records the puller and this process for a while, if -profiles is set.
func (r *rig) profile(length time.Duration) {
	if *profiles == "" {
		return
	}
	own := must(os.Create(filepath.Join(*profiles, "consumers.pprof")))
	err := pprof.StartCPUProfile(own)
	puller := get(r.server, fmt.Sprintf("/debug/pprof/profile?seconds=%.0f", length.Seconds()))
	pprof.StopCPUProfile()
	must(0, errors.Join(err, own.Close(), os.WriteFile(filepath.Join(*profiles, "puller.pprof"), puller, 0o600)))
}

// keys returns the range between two positions, which are measured in shards.
func (r *rig) keys(from, to float64) *fairfeedv1.KeyRange {
	return &fairfeedv1.KeyRange{Start: r.truth.KeyAt(from), End: r.truth.KeyAt(to)}
}

// digest stands for some changes, in any order.
type digest struct {
	rows int
	sum  uint64
}

var seed = maphash.MakeSeed()

func (d *digest) add(key []byte, commitTS uint64, value []byte) {
	d.rows++
	d.sum += workload.Hash(workload.Hash(maphash.Bytes(seed, key), commitTS), maphash.Bytes(seed, value))
}

// written returns the changes that the store commits in keys above from, up to to.
func (r *rig) written(keys *fairfeedv1.KeyRange, from, to uint64) (all digest) {
	for history := range r.truth.Histories(keys.Start, keys.End) {
		for n, last := history.At(from)+1, history.At(to); n <= last; n++ {
			version := history.Version(n)
			all.add(history.AppendKey(nil), version.CommitTS, version.AppendValue(nil))
		}
	}
	return all
}

func await(b *testing.B, what string, done func() bool) {
	for deadline := time.Now().Add(patience); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			b.Fatalf("gave up waiting for %s", what)
		}
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
