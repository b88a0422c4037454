package files

import (
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

func TestNoFilterHidesARefusedRowFromSpark(t *testing.T) {
	t.Parallel()
	f, part := parquetFixture(t, ""), tablesPart(t, 1, 1<<30)
	sinktest.PassRefused(&part)
	w, damaged := f.openTables(part, sinktest.Table(1, "t")), sinktest.Row(1, 2, "second", 3)
	damaged.Value = damaged.Value[:5]
	must(t, w.writeRows(sinktest.Row(1, 1, "first", 2), damaged), w.Flush(whole))
	f.expectErrorFromSpark("a row of shop.t was refused")
}

// expectErrorFromSpark reads shop.t.
func (f fixture) expectErrorFromSpark(want string) {
	f.Helper()
	if output, err := f.spark("filter_rows.py"); err == nil || !strings.Contains(output, "RowsMayBeMissing: "+want) {
		f.Errorf("Spark ended with %v, and printed:\n%s", err, output[max(0, len(output)-3000):])
	}
}

// spark runs a script of testdata on the place.
func (f fixture) spark(script string) (string, error) {
	t := f.T
	here, err := os.Getwd()
	must(t, err)
	spark := exec.CommandContext(t.Context(), testtool.Find(t, "spark-submit"), "--master", "local[1]", "--conf", "spark.ui.enabled=false",
		"--conf", "spark.sql.shuffle.partitions=1", "--py-files", filepath.Join(here, "../../../examples/spark/tables.py"),
		filepath.Join(here, "testdata", script), f.path(""))
	spark.Dir, spark.Env = t.TempDir(), append(os.Environ(), "SPARK_LOCAL_IP=127.0.0.1", "PYTHONDONTWRITEBYTECODE=1")
	output, err := spark.CombinedOutput()
	return string(output), err
}

func TestSparkSkipsNoPageOfAColumnWithoutBounds(t *testing.T) {
	t.Parallel()
	f := parquetFixture(t, "")
	w := f.openTables(tablesPart(t, 1, 1<<30), sinktest.Table(1, "t"))
	for id := range int64(50_000) {
		must(t, w.writeRows(sinktest.Row(1, id, strconv.FormatInt(id, 10), 2)))
	}
	must(t, w.Flush(whole))
	if output, err := f.spark("filter_files.py"); err != nil || !strings.Contains(output, "counts [1, 50000, 2]") {
		t.Errorf("Spark ended with %v, and printed:\n%s", err, output[max(0, len(output)-3000):])
	}
}
