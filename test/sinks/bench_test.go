package sinks

import (
	"cmp"
	"encoding/json"
	"flag"
	"fmt"
	"hash/maphash"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/lab/workload"
)

var (
	sinkCPUs = flag.String("cpus", "0-7", "the cores, as taskset lists them, of the one process that both pulls and delivers")
	load     = flag.Float64("load", 1, "a multiple of the rates to offer")
	parts    = flag.Int("parts", 4, "the subscription's parts")
	window   = flag.Duration("window", 15*time.Second, "how long to measure")
	profile  = flag.String("sink-profile", "", "a file for that process's CPU profile")

	larkspur = flag.String("scenario", "../../scenarios/larkspur.yaml", "what to play beside a sink")

	cpuLine = regexp.MustCompile(`(?m)^process_cpu_seconds_total (\S+)$`)
)

// warmUp ends a few seconds after the scenario's rate has risen.
const warmUp = 8 * time.Second

// BenchmarkThroughput offers a steady rate, measures what is acknowledged, and then checks every row that was.
func BenchmarkThroughput(b *testing.B) {
	kafka := func(r *rig) destination { return startKafka(r, direct) }
	webhook := func(r *rig) destination {
		rc := startReceiver(r, direct)
		rc.unordered = true
		return rc
	}
	files := func(r *rig) destination { return directory{r.fileDir} }
	for _, c := range []struct {
		name, params     string
		start            func(*rig) destination
		rate, valueBytes int
		// readers are the programs that read the rows back.
		readers []string
	}{
		{"kafka-debezium", "protocol=debezium", kafka, 1_200_000, 100, []string{"kcat"}},
		{"webhook", "", webhook, 900_000, 100, nil},
		{"parquet", "format=parquet", files, 1_200_000, 100, []string{"duckdb"}},
		{"wide-raw", "", kafka, 450_000, 1024, []string{"kcat"}},
		{"wide-debezium", "protocol=debezium", kafka, 450_000, 1024, []string{"kcat"}},
	} {
		b.Run(c.name, func(b *testing.B) {
			needPrograms(b, append(c.readers, "taskset")...)
			r := startRig(b, "testdata/throughput.yaml", []string{
				fmt.Sprintf("timeline.0.changes_per_s=%.0f", *load*float64(c.rate)), fmt.Sprintf("store.data.0.value_bytes=[[%d, 1]]", c.valueBytes),
			}, "--puller-bin", pinnedPuller(b))
			to := c.start(r)
			r.run("subscription", "create", c.name, "--range", "k..l", "--start", "now", "--parts", strconv.Itoa(*parts), "--sink", to.uri(c.name, "key-format=text&"+c.params))
			time.Sleep(time.Until(workload.Time(r.truth.Zero()).Add(warmUp)))
			measure(b, r, c.name, c.valueBytes)

			r.run("subscription", "pause", c.name)
			sub := r.describe(c.name)
			r.lab.process().Terminate()
			b.ReportMetric(float64(checkEveryRow(b, r.truth, to, c.name, sub.StartTs, sub.CheckpointTs)), "rows-checked")
		})
	}
}

// needPrograms fails a benchmark before it has spent minutes. A skipped one would print nothing.
func needPrograms(b *testing.B, programs ...string) {
	for _, program := range programs {
		if _, err := exec.LookPath(program); err != nil {
			b.Fatalf("this benchmark needs %s: %v", program, err)
		}
	}
}

// pinnedPuller returns a program that runs fairfeed on the chosen cores.
func pinnedPuller(b *testing.B) string {
	pinned := filepath.Join(b.TempDir(), "fairfeed")
	check(os.WriteFile(pinned, fmt.Appendf(nil, "#!/bin/sh\nexec taskset -c %s %s/fairfeed \"$@\"\n", *sinkCPUs, bin), 0o700))
	return pinned
}

// acknowledgement is a subscription's position, and when it was first seen.
type acknowledgement struct {
	ts   uint64
	seen time.Time
}

func measure(b *testing.B, r *rig, name string, valueBytes int) {
	cpu := func() float64 {
		return must(strconv.ParseFloat(cpuLine.FindStringSubmatch(get("http://" + r.server + "/metrics"))[1], 64))
	}
	var profiling sync.WaitGroup
	defer profiling.Wait()
	if *profile != "" {
		url := fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%.0f", r.server, window.Seconds())
		profiling.Go(func() { check(os.WriteFile(*profile, []byte(get(url)), 0o600)) })
	}
	var acks []acknowledgement
	var worstLag time.Duration
	began, cpuBefore := time.Now(), cpu()
	for last := r.describe(name).CheckpointTs; len(acks) < 2 || time.Since(acks[0].seen) < *window; time.Sleep(50 * time.Millisecond) {
		sub := r.describe(name)
		worstLag = max(worstLag, workload.Duration(sub.NowTs-sub.CheckpointTs))
		if sub.CheckpointTs > last {
			last, acks = sub.CheckpointTs, append(acks, acknowledgement{sub.CheckpointTs, time.Now()})
		}
		if time.Since(began) > patience {
			b.Fatal(r.run("subscription", "describe", name))
		}
	}
	b.ReportMetric((cpu()-cpuBefore)/time.Since(began).Seconds(), "cores")
	// Parts acknowledge out of step, which adds up to a flush interval of noise. The promptest at either end have the least.
	third := (len(acks) + 2) / 3
	byLag := func(a, b acknowledgement) int {
		return cmp.Compare(a.seen.Sub(workload.Time(a.ts)), b.seen.Sub(workload.Time(b.ts)))
	}
	first, last := slices.MinFunc(acks[:third], byLag), slices.MinFunc(acks[len(acks)-third:], byLag)
	rate := float64(r.truth.Count(nil, nil, first.ts, last.ts)) / last.seen.Sub(first.seen).Seconds()
	b.ReportMetric(rate, "rows/s")
	b.ReportMetric(rate*float64(valueBytes)/(1<<20), "MiB/s")
	b.ReportMetric(worstLag.Seconds(), "worst-acked-lag-s")
	b.ReportMetric(0, "ns/op")
}

// digest stands for some changes, in any order. A lost, repeated or altered one changes it.
type digest struct {
	rows int
	sum  uint64
}

var seed = maphash.MakeSeed()

func (d *digest) add(key []byte, commitTS uint64, value []byte) {
	d.rows++
	d.sum += workload.Hash(workload.Hash(maphash.Bytes(seed, key), commitTS), maphash.Bytes(seed, value))
}

func total(digests []*digest) (all digest) {
	for _, d := range digests {
		all.rows, all.sum = all.rows+d.rows, all.sum+d.sum
	}
	return all
}

func checkEveryRow(b *testing.B, truth *workload.Workload, to destination, name string, start, end uint64) int {
	var got, want []*digest
	var computing sync.WaitGroup
	for share := range runtime.NumCPU() {
		d := new(digest)
		want = append(want, d)
		computing.Go(func() {
			var value []byte
			for row := workload.Row(share); row < truth.Rows(); row += workload.Row(runtime.NumCPU()) {
				history, key := truth.History(row), truth.Key(row)
				for n, last := history.At(start)+1, history.At(end); n <= last; n++ {
					value = history.Value(n).AppendValue(value[:0])
					d.add(key, history.CommitTS(n), value)
				}
			}
		})
	}
	to.read(name, func() func(record) {
		d := new(digest)
		got = append(got, d)
		return func(r record) {
			if r.commitTS <= end {
				d.add(r.key, r.commitTS, r.value)
			}
		}
	})
	computing.Wait()
	if total(got) != total(want) {
		b.Fatalf("the destination holds %+v, and the store committed %+v", total(got), total(want))
	}
	return total(got).rows
}

// BenchmarkBesideLarkspur plays a scenario alone, beside a sink of 60% of its keys, and beside
// one whose destination is down from 10 s to 130 s. The lab judges the scenario each time.
func BenchmarkBesideLarkspur(b *testing.B) {
	for _, name := range []string{"alone", "healthy", "down"} {
		b.Run(name, func(b *testing.B) {
			r := newRig(b)
			reportPath := filepath.Join(r.dir, "report.json")
			r.startLab("run", *larkspur, "--report", reportPath, "--basis", "promise,derived", "--cores", "shared")
			r.learnTruth(*larkspur, nil)
			if name != "alone" {
				runSinkBeside(b, r, name == "down")
			}
			<-r.lab.process().Done()
			var report struct {
				Passed  bool
				Figures map[string]float64
			}
			check(json.Unmarshal(must(os.ReadFile(reportPath)), &report))
			for _, figure := range []string{"lag_p99_s", "lag_max_s", "go_live_s", "puller_cpu_s"} {
				b.ReportMetric(report.Figures[figure], figure)
			}
			b.ReportMetric(0, "ns/op")
			if !report.Passed {
				b.Error("the scenario failed")
			}
		})
	}
}

func runSinkBeside(b *testing.B, r *rig, outage bool) {
	at := workload.Time(r.truth.Zero()).Add
	var refused atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		if now := time.Now(); outage && now.After(at(10*time.Second)) && now.Before(at(130*time.Second)) {
			refused.Add(1)
			w.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	b.Cleanup(server.Close)
	keys := "k.." + string(r.truth.Key(r.truth.Rows()/10*6))
	r.run("subscription", "create", "hook", "--range", keys, "--start", "now", "--parts", "3", "--sink", server.URL)
	var worst, last time.Duration
	for ; r.lab.process().Running(); time.Sleep(time.Second) {
		if sub, err := r.tryDescribe("hook"); err == nil {
			last = workload.Duration(sub.NowTs - sub.CheckpointTs)
			worst = max(worst, last)
		}
	}
	b.Logf("the sink lagged by up to %s, and at the end by %s", worst, last) // A failed run prints no metric.
	b.ReportMetric(worst.Seconds(), "sink_lag_max_s")
	b.ReportMetric(last.Seconds(), "sink_lag_at_end_s")
	b.ReportMetric(float64(refused.Load()), "refusals")
}
