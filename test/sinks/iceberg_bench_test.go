package sinks

import (
	"encoding/json"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/fairfeed/fairfeed/lab/workload"
)

// BenchmarkIcebergSnapshot also times a bare writer: the Parquet library, on one core, with the rows of one file ready in memory.
func BenchmarkIcebergSnapshot(b *testing.B) {
	r := timeTableSnapshot(b, func(*rig) string { return "file:lake?format=iceberg&flush-interval=2s" })
	b.Log(r.run("subscription", "verify", "lake", patiently))
	largest := slices.MaxFunc(must(filepath.Glob(r.fileDir+"/lake/shop/*/data/*.parquet")), func(a, b string) int {
		return int(must(os.Stat(a)).Size() - must(os.Stat(b)).Size())
	})
	reader := parquet.NewReader(must(os.Open(largest)))
	var rows []parquet.Row
	for one := make([]parquet.Row, 1); int64(len(rows)) < reader.NumRows(); rows = append(rows, one[0].Clone()) {
		_, _ = reader.ReadRows(one) // The last comes with io.EOF.
	}
	began, written := time.Now(), 0
	for written < snapshotRows/4 {
		writer := parquet.NewGenericWriter[any](io.Discard, reader.Schema(), parquet.Compression(&parquet.Snappy))
		written += must(writer.WriteRows(rows))
		check(writer.Close())
	}
	b.ReportMetric(float64(written)/time.Since(began).Seconds(), "bare-rows/cpu-s")
}

// BenchmarkIcebergLag updates ten million rows at random, 100,000 a second, with the default parameters. It samples what readers are shown.
func BenchmarkIcebergLag(b *testing.B) {
	r := startRig(b, "testdata/table-snapshot.yaml", []string{
		"tables.0.count=1", fmt.Sprintf("writes=[{id: load, range: [1, 201], changes_per_s: %.0f, zipf_s: 0, delete_share: 0.03, txn_rows: 4, txn_ms: 20}]", *load*100_000),
	}, "--puller-bin", pinnedPuller(b))
	r.run("subscription", "create", "lake", "--table", "shop.*", "--wait", "--sink", "file:lake?format=iceberg")
	cpu := func() float64 {
		return must(strconv.ParseFloat(cpuLine.FindStringSubmatch(get("http://" + r.server + "/metrics"))[1], 64))
	}
	r.await("a watermark", func() bool { return lakeWatermark(r) != 0 })
	var lags []time.Duration
	began, cpuBefore := time.Now(), cpu()
	for ; time.Since(began) < *window; time.Sleep(200 * time.Millisecond) {
		lags = append(lags, workload.Duration(r.now()-lakeWatermark(r)))
	}
	slices.Sort(lags)
	b.ReportMetric((cpu()-cpuBefore)/time.Since(began).Seconds(), "cores")
	b.ReportMetric(lags[len(lags)/2].Seconds(), "median-lag-s")
	b.ReportMetric(lags[len(lags)-1].Seconds(), "worst-lag-s")
	b.Log(r.run("subscription", "verify", "lake", patiently))
}

func lakeWatermark(r *rig) (watermark uint64) {
	folder := r.fileDir + "/lake/fairfeed/lake/metadata/"
	hint, _ := os.ReadFile(folder + "version-hint.text") // There may be none yet.
	data, _ := os.ReadFile(folder + "v" + strings.TrimSpace(string(hint)) + ".metadata.json")
	var table struct {
		Snapshots []struct{ Summary map[string]string }
	}
	if json.Unmarshal(data, &table) != nil {
		return 0
	}
	return must(strconv.ParseUint(table.Snapshots[len(table.Snapshots)-1].Summary["fairfeed.watermark"], 10, 64))
}
