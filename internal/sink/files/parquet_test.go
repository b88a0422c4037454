package files

import (
	"bytes"
	"encoding/binary"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/parquet-go/parquet-go"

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

func TestARowGroupFitsBesideAPartsOtherBuffers(t *testing.T) {
	for _, valueBytes := range []int{1000, 8000, 40_000, 120_000, 1 << 20} {
		groups := writeParquet(t, 20<<20/valueBytes, valueBytes)
		for _, group := range groups {
			if held := int(group.NumRows()) * valueBytes; held > 5<<20 {
				t.Errorf("a row group holds %d bytes in values of %d", held, valueBytes)
			}
		}
	}
}

// largestFooter returns the most that any file of equal rows has kept until its end.
func (f fixture) largestFooter(rows, valueBytes int) (footerBytes uint32) {
	w := f.open(1)
	must(f, w.Write(sinktest.Changes(slices.Repeat([]string{"k=" + strings.Repeat("x", valueBytes)}, rows)...)), w.Flush(whole))
	for _, file := range w.last.Files {
		data, err := os.ReadFile(f.path(file.Path))
		must(f, err)
		footerBytes = max(footerBytes, binary.LittleEndian.Uint32(data[len(data)-8:]))
	}
	return footerBytes
}

func TestLargeRowsGetFewRowGroups(t *testing.T) {
	for _, group := range writeParquet(t, 32, 1<<20) {
		if group.NumRows() < 4 {
			t.Errorf("a row group ends after %d rows of 1 MiB", group.NumRows())
		}
	}
}

func TestAFileOfLargeRowsKeepsFewGroupsBounds(t *testing.T) {
	if kept := parquetFixture(t, "").largestFooter(32, 1<<20); kept > 4<<20 {
		t.Errorf("%d MiB were kept until the file's end", kept>>20)
	}
}

func TestAParquetFileOfLargeRowsFitsInAPartsMemory(t *testing.T) {
	if kept := parquetFixture(t, "").largestFooter(20, 5<<20); kept > 32<<20 {
		t.Errorf("%d MiB were kept until the file's end", kept>>20)
	}
}

func TestALargeValueIsNotCopiedIntoBounds(t *testing.T) {
	if kept := parquetFixture(t, "").largestFooter(1, 1<<20); kept > 1<<20 {
		t.Errorf("the bounds of one row take %d MiB", kept>>20)
	}
}
