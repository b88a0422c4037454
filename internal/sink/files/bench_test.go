package files

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

const sysbenchRows = 1_000_000

type sysbenchRow struct {
	ID  int32  `parquet:"id"`
	K   int32  `parquet:"k"`
	C   string `parquet:"c,plain"`
	Pad string `parquet:"pad,plain"`
}

func sysbench() (rows []sysbenchRow, stored []change.Change) {
	random := rand.New(rand.NewPCG(1, 1))
	digits := func(groups int) (text string) {
		for range groups {
			text += fmt.Sprintf("-%011d", random.Int64N(1e11))
		}
		return text[1:]
	}
	for id := range int32(sysbenchRows) {
		r, c := sysbenchRow{id, random.Int32(), digits(10), digits(5)}, sinktest.Row(1, int64(id), "", 2)
		// In TiDB's second format: three columns, their ids, and where each ends.
		value := binary.LittleEndian.AppendUint32([]byte{128, 0, 3, 0, 0, 0, 2, 3, 4, 4, 0, 123, 0, 182, 0}, uint32(r.K))
		c.Op, c.StartTS, c.Value = fairfeedv1.Change_SNAPSHOT, 0, append(value, r.C+r.Pad...)
		rows, stored = append(rows, r), append(stored, c)
	}
	return rows, stored
}

func timeRows(b *testing.B, write func()) {
	cpu := func() time.Duration {
		var usage syscall.Rusage
		must(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	before := cpu()
	for b.Loop() {
		write()
	}
	b.ReportMetric(float64(b.N*sysbenchRows)/(cpu()-before).Seconds(), "rows/cpu-s")
	b.ReportMetric(float64(b.N*sysbenchRows)/b.Elapsed().Seconds(), "rows/s")
}

// BenchmarkTableSnapshot compares one part's writer with the library's own, which is given structs and the same codec.
func BenchmarkTableSnapshot(b *testing.B) {
	rows, stored := sysbench()
	table := sinktest.Table(1, "sbtest1")
	table.Columns = []*fairfeedv1.Column{
		{Id: 1, Name: "id", Type: fairfeedv1.Column_INT}, {Id: 2, Name: "k", Type: fairfeedv1.Column_INT},
		{Id: 3, Name: "c", Type: fairfeedv1.Column_CHAR}, {Id: 4, Name: "pad", Type: fairfeedv1.Column_CHAR},
	}
	b.Run("bare", func(b *testing.B) {
		timeRows(b, func() {
			file, err := os.Create(filepath.Join(b.TempDir(), "bare"))
			must(b, err)
			must(b, parquet.Write(file, rows, parquet.Compression(codecs[""]), parquet.MaxRowsPerRowGroup(20_000)), file.Sync(), file.Close())
		})
	})
	for _, format := range []string{parquetFormat, "parquet&compression=zstd", ndjsonFormat} {
		b.Run(format, func(b *testing.B) {
			w := sinktest.Open(b, sinktest.Parse(b, Parse, "file:bench?format="+format), sinktest.Environment(b, nil), tablesPart(b, 1, 10<<30)).(*tableWriter)
			must(b, w.Define(sinktest.Listing(table)))
			timeRows(b, func() { must(b, w.writeRows(stored...), w.Flush(whole)) })
		})
	}
}

func BenchmarkAFlushOfAThousandTables(b *testing.B) {
	var tables []*fairfeedv1.Table
	var rows []change.Change
	for id := range int64(1000) {
		tables, rows = append(tables, sinktest.Table(id+1, fmt.Sprint("t", id))), append(rows, sinktest.Row(id+1, 1, "note", 2))
	}
	w := sinktest.Open(b, sinktest.Parse(b, Parse, "file:bench?format=parquet"), sinktest.Environment(b, nil), tablesPart(b, 1, 10<<30)).(*tableWriter)
	must(b, w.Define(sinktest.Listing(tables...)))
	for b.Loop() {
		must(b, w.writeRows(rows...), w.Flush(whole))
	}
}
