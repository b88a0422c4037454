package sinks

import (
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"
)

// BenchmarkTableSnapshot times the whole of a snapshot into Parquet, and then counts its rows with DuckDB.
func BenchmarkTableSnapshot(b *testing.B) {
	const tables, rows = 8, 10_000_000
	for _, compression := range []string{"snappy", "zstd"} {
		b.Run(compression, func(b *testing.B) {
			needPrograms(b, "duckdb", "taskset")
			r := startRig(b, "testdata/table-snapshot.yaml", nil, "--puller-bin", pinnedPuller(b))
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
			r.run("subscription", "create", "lake", "--table", "shop.*", "--parts", strconv.Itoa(*parts), "--wait",
				"--sink", "file:lake?format=parquet&flush-interval=2s&compression="+compression)
			b.ReportMetric(rows/time.Since(began).Seconds(), "rows/s")
			b.ReportMetric(rows/(metric("process_cpu_seconds_total")-cpuBefore), "rows/cpu-s")
			b.ReportMetric(metric("process_resident_memory_bytes")/(1<<20), "MiB-resident")

			query := "SELECT sum(size) FROM read_blob(getvariable('paths')); SELECT 0"
			for table := range tables {
				query += fmt.Sprintf(" + (SELECT count(DISTINCT id) FROM table_rows('shop', 'items_%d'))", table)
			}
			var bytes, counted float64
			must(fmt.Sscan(string(must(exec.Command("duckdb", "-list", "-noheader", "-c", "SET VARIABLE place = '"+r.fileDir+"/lake'",
				"-c", ".read ../../examples/duckdb/rows.sql", "-c", query).Output())), &bytes, &counted))
			if b.ReportMetric(bytes/rows, "bytes/row"); counted != rows {
				b.Errorf("DuckDB finds %.0f rows", counted)
			}
		})
	}
}
