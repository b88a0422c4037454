package files

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

// writeParquet returns the row groups of a file of equal rows.
func writeParquet(t *testing.T, rows, valueBytes int) []parquet.RowGroup {
	t.Helper()
	var out bytes.Buffer
	w := newParquetWriter(encoding.New(encoding.Options{}, sinktest.Source), codecs[""])
	w.begin(&out)
	for c := range sinktest.Changes("k=" + strings.Repeat("x", valueBytes)) {
		for range rows {
			must(t, w.write(&c))
		}
	}
	must(t, w.end())
	file, err := parquet.OpenFile(bytes.NewReader(out.Bytes()), int64(out.Len()))
	must(t, err)
	if file.NumRows() != int64(rows) {
		t.Fatalf("the file has %d rows of %d", file.NumRows(), rows)
	}
	return file.RowGroups()
}

func TestARowGroupOfOrdinaryRowsFitsBesideAPartsOtherBuffers(t *testing.T) {
	for _, valueBytes := range []int{1000, 8000, 40_000, 120_000} {
		groups := writeParquet(t, 20<<20/valueBytes, valueBytes)
		for _, group := range groups {
			if held := int(group.NumRows()) * valueBytes; held > 5<<20 {
				t.Errorf("a row group holds %d bytes in values of %d", held, valueBytes)
			}
		}
	}
}

func TestLargeRowsGetFewRowGroups(t *testing.T) {
	if groups := writeParquet(t, 32, 1<<20); len(groups) != 2 {
		t.Errorf("32 rows of 1 MiB are in %d row groups, whose bounds are kept until the file ends", len(groups))
	}
}

func TestAParquetFileOfLargeRowsFitsInAPartsMemory(t *testing.T) {
	f := parquetFixture(t, "")
	w := f.open(1)
	must(t, w.Write(sinktest.Changes(slices.Repeat([]string{"k=" + strings.Repeat("x", 5<<20)}, 20)...)), w.Flush(whole))
	for _, file := range w.last.Files {
		data, err := os.ReadFile(f.path(file.Path))
		must(t, err)
		if footerBytes := binary.LittleEndian.Uint32(data[len(data)-8:]); footerBytes > 32<<20 {
			t.Errorf("%d MiB were kept until the file's end", footerBytes>>20)
		}
	}
}

func TestARowGroupOfLargeRowsFitsBesideAPartsOtherBuffers(t *testing.T) {
	var wrong error
	if groups := writeParquet(t, 20, 1<<20); groups[0].NumRows() > 5 {
		wrong = fmt.Errorf("a row group holds %d MiB", groups[0].NumRows())
	}
	testtool.KnownIssue(t, "sink-parts-pass-their-memory", wrong)
}
