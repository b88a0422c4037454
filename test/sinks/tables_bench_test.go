package sinks

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"
)

const snapshotTables, snapshotRows = 8, 10_000_000

// BenchmarkTableSnapshot times the whole of a snapshot, and then counts its distinct rows with DuckDB or kcat.
func BenchmarkTableSnapshot(b *testing.B) {
	for _, compression := range []string{"snappy", "zstd"} {
		b.Run(compression, func(b *testing.B) {
			r := timeTableSnapshot(b, func(*rig) string { return "file:lake?format=parquet&flush-interval=2s&compression=" + compression })
			query := "SELECT sum(size) FROM read_blob(getvariable('paths')); SELECT 0"
			for table := range snapshotTables {
				query += fmt.Sprintf(" + (SELECT count(DISTINCT id) FROM table_rows('shop', 'items_%d'))", table)
			}
			var bytes, counted float64
			must(fmt.Sscan(string(must(exec.Command("duckdb", "-list", "-noheader", "-c", "SET VARIABLE place = '"+r.fileDir+"/lake'",
				"-c", ".read ../../examples/duckdb/rows.sql", "-c", query).Output())), &bytes, &counted))
			if b.ReportMetric(bytes/snapshotRows, "bytes/row"); counted != snapshotRows {
				b.Errorf("DuckDB finds %.0f rows", counted)
			}
		})
	}
	b.Run("canal-json", func(b *testing.B) {
		var to *brokers
		timeTableSnapshot(b, func(r *rig) string {
			to = startKafka(r, direct)
			return to.uri("lake", "protocol=canal-json")
		})
		count := exec.Command("bash", "-c", `kcat -Ceq -b "$0" -t lake -X queued.min.messages=5000000 -X queued.max.messages.kbytes=2000000 -f '%k\n' | LC_ALL=C sort -u -S 2G | wc -l`, to.address)
		if counted := strings.TrimSpace(string(must(count.Output()))); counted != strconv.Itoa(snapshotRows) {
			b.Errorf("kcat finds %s rows", counted)
		}
	})
}

func timeTableSnapshot(b *testing.B, start func(*rig) (uri string)) *rig {
	needPrograms(b, "duckdb", "kcat", "taskset")
	r := startRig(b, "testdata/table-snapshot.yaml", nil, "--puller-bin", pinnedPuller(b))
	uri := start(r)
	metric := func(name string) float64 {
		return must(strconv.ParseFloat(regexp.MustCompile(`(?m)^` + name + ` (\S+)$`).FindStringSubmatch(get("http://" + r.server + "/metrics"))[1], 64))
	}
	var profiling sync.WaitGroup
	defer profiling.Wait()
	if *profile != "" {
		profiling.Go(func() {
			check(os.WriteFile(*profile, []byte(get("http://"+r.server+"/debug/pprof/profile?seconds=8")), 0o600))
		})
	}
	began, cpuBefore := time.Now(), metric("process_cpu_seconds_total")
	r.run("subscription", "create", "lake", "--table", "shop.*", "--parts", strconv.Itoa(*parts), "--wait", "--sink", uri)
	b.ReportMetric(snapshotRows/time.Since(began).Seconds(), "rows/s")
	b.ReportMetric(snapshotRows/(metric("process_cpu_seconds_total")-cpuBefore), "rows/cpu-s")
	b.ReportMetric(metric("process_resident_memory_bytes")/(1<<20), "MiB-resident")
	return r
}
