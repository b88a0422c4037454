package sinks

import (
	"bufio"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/model/position"
	sinkdestination "github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/files"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

// releasedFiles returns a copy of what the file sinks "ndjson" and "parquet" of a release wrote. Each had five keys, and then
// the removal of one, the delete of another, past which c298870 was sought, and a change to two parts, with some writes in between.
func releasedFiles(t *testing.T, release string) directory {
	dir := t.TempDir()
	check(os.CopyFS(dir, os.DirFS(filepath.Join("testdata", release))))
	return directory{dir}
}

func (d directory) open(t *testing.T, name, params string, part sinkdestination.Part) sinkdestination.Committer {
	sink := sinktest.Parse(t, files.Parse, d.uri(name, params))
	return sinktest.Open(t, sink, sinkdestination.Environment{FileDir: d.path}, part).(sinkdestination.Committer)
}

func TestASinkGoesOnWithAReleasedChain(t *testing.T) {
	t.Parallel()
	testtool.Find(t, "duckdb")
	for _, release := range []string{"c298870", "9638e84"} {
		t.Run(release, func(t *testing.T) { goOnWithChain(t, releasedFiles(t, release)) })
	}
}

func goOnWithChain(t *testing.T, d directory) {
	want := table{"shop/a2": "shipped", "shop/a3": "lost"}
	if got := d.query("parquet"); !maps.Equal(got, want) {
		t.Errorf("the released files give %v, want %v", got, want)
	}
	for _, format := range []string{"ndjson", "parquet"} {
		folder := filepath.Join(d.path, "files", format, "part-0")
		before := readMarkers(folder)
		last, part := before[len(before)-1], sinktest.Part(before[len(before)-1].Session+1)
		part.ID, part.Count = last.SubscriptionID, last.Parts
		w := d.open(t, format, "key-format=text&value-format=text&format="+format, part)
		if reader, at, err := position.Decode(w.Last().Position); err != nil || reader.SubscriptionId != part.ID || at.TS != last.ResumeTS {
			t.Errorf("%s resumes at %v, %v: %v", format, reader, at, err)
		}
		w.Begin(last.ResumeTS)
		sinktest.Must(t, w.Write(sinktest.Changes("shop/a3=found")), w.Flush(w.Last()))
		part.Number = 1
		other := d.open(t, format, "key-format=text&value-format=text&format="+format, part)
		other.Begin(last.ResumeTS)
		sinktest.Must(t, other.Flush(other.Last()))
		if after := readMarkers(folder); len(after) != len(before)+1 {
			t.Errorf("%s had %d markers, and has %d", format, len(before), len(after))
		}
		for _, m := range before {
			for _, file := range m.Files {
				must(os.Stat(filepath.Join(d.path, "files", format, file.Path)))
			}
		}
	}
	want["shop/a3"] = "found"
	if got := d.query("parquet"); !maps.Equal(got, want) {
		t.Errorf("the continued chain gives %v, want %v", got, want)
	}
}

// Spark trusts a Parquet file's page index, which DuckDB never reads.
func TestSparkFindsEveryRow(t *testing.T) {
	t.Parallel()
	testtool.Find(t, "duckdb")
	spark := testtool.Find(t, "spark-submit")
	d, folders := releasedFiles(t, "c298870"), []string{"text", "bytes", "parquet", "mended"}
	var rows []string
	for i := range 9000 {
		rows = append(rows, fmt.Sprintf("order/%d=%s", i, []string{"new", "paid", "shipped"}[i%3]))
	}
	for name, params := range map[string]string{"text": "format=parquet&value-format=text", "bytes": "format=parquet"} {
		w := d.open(t, name, params, sinktest.Part(1))
		sinktest.Must(t, w.Write(sinktest.Changes(rows...)), w.Flush(sinkdestination.Checkpoint{}))
	}

	mend := exec.Command("bash", "-ec", regexp.MustCompile(`(?s)for file in part-.*?done`).FindString(string(must(os.ReadFile("../../CHANGELOG.md")))))
	mend.Dir = filepath.Join(d.path, "files", "mended")
	check(os.CopyFS(mend.Dir, os.DirFS("testdata/c298870/files/parquet")))
	readOutput(mend, func(*bufio.Reader) {})

	count := exec.Command(spark, append([]string{"--master", "local[1]", "--conf", "spark.ui.enabled=false", must(filepath.Abs("testdata/count_paid.py"))}, folders...)...)
	count.Dir, count.Env = filepath.Join(d.path, "files"), append(os.Environ(), "SPARK_LOCAL_IP=127.0.0.1")
	readOutput(count, func(out *bufio.Reader) {
		// That it finds none in the released files shows that the test can see the fault.
		if text := string(must(io.ReadAll(out))); !strings.Contains(text, "counts: 3000 3000 0 5\n") {
			t.Errorf("for %v, Spark printed:\n%s", folders, text[max(0, strings.Index(text, "counts:")):])
		}
	})
}
