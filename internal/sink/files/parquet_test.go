package files

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

// writeParquet returns the row groups of a file of equal rows, and the size of what was kept for its end.
func writeParquet(t *testing.T, rows, valueBytes int) (groups []parquet.RowGroup, keptBytes int) {
	t.Helper()
	var out bytes.Buffer
	w := newParquetWriter(encoding.New(encoding.Options{}, sinktest.Source), codecs[""])
	w.begin(&out)
	for c := range sinktest.Changes("k=" + strings.Repeat("x", valueBytes)) {
		for range rows {
			must(t, w.write(&c))
		}
	}
	written := out.Len()
	must(t, w.end())
	file, err := parquet.OpenFile(bytes.NewReader(out.Bytes()), int64(out.Len()))
	must(t, err)
	if file.NumRows() != int64(rows) {
		t.Fatalf("the file has %d rows of %d", file.NumRows(), rows)
	}
	return file.RowGroups(), out.Len() - written
}

func TestARowGroupOfOrdinaryRowsFitsBesideAPartsOtherBuffers(t *testing.T) {
	for _, valueBytes := range []int{1000, 8000} {
		groups, _ := writeParquet(t, 20<<20/valueBytes, valueBytes)
		for _, group := range groups {
			if held := int(group.NumRows()) * valueBytes; held > 5<<20 {
				t.Errorf("a row group holds %d bytes in values of %d", held, valueBytes)
			}
		}
	}
}

func TestLargeRowsGetFewRowGroups(t *testing.T) {
	if groups, _ := writeParquet(t, 32, 1<<20); len(groups) != 2 {
		t.Errorf("32 rows of 1 MiB are in %d row groups, whose bounds are kept until the file ends", len(groups))
	}
}

func TestAParquetFileOfLargeRowsFitsInAPartsMemory(t *testing.T) {
	var wrong error
	if _, kept := writeParquet(t, 20, 5<<20); kept > 32<<20 {
		wrong = fmt.Errorf("%d MiB were kept until the file's end", kept>>20)
	}
	testtool.KnownIssue(t, "sink-parts-pass-their-memory", wrong)
}
