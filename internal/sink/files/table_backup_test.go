package files

import (
	"os"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

// writeMarkers adds some with a file each, and one with none. It returns the files' paths.
func (f fixture) writeMarkers(count int64) (_ chain, paths []string) {
	w := f.openTables(tablesPart(f, 1, 1<<30), sinktest.Table(1, "t"))
	defer w.Close()
	for id := range count {
		must(f, w.writeRows(sinktest.Row(1, id, "v", 2)), w.Flush(whole))
		paths = append(paths, f.path(w.last.Files[0].Path))
	}
	must(f, w.Define(sinktest.Listing(sinktest.Table(1, "t"))), w.Flush(whole))
	return w.chain, paths
}

func TestATablesFileThatARestoreHasBroughtAheadOfItsMarkerStays(t *testing.T) {
	f := parquetFixture(t, "")
	c, paths := f.writeMarkers(2)
	must(t, os.Remove(f.path(c.name(3))), os.Remove(f.path(c.name(2))))
	part := tablesPart(t, 2, 1<<30)
	part.AckedSequence = 3
	must(t, f.openTables(part, sinktest.Table(1, "t")).Flush(whole))
	_, err := os.Stat(paths[1])
	must(t, err)
}

func TestABackupThatCopiedTablesBeforeTheirMarkersIsNotTrusted(t *testing.T) {
	for _, acked := range []uint64{5, 9} {
		f := parquetFixture(t, "")
		c, paths := f.writeMarkers(4)
		part := tablesPart(t, 2, 1<<30)
		part.AckedSequence = acked
		must(t, os.Remove(paths[0])) // A reader has loaded that one.
		f.openTables(part).Close()

		must(t, os.Remove(paths[2]), os.Remove(paths[3]))
		_, err := f.sink.Open(t.Context(), f.env, part)
		sinktest.Fails(t, err, c.name(3)+" lacks its files")
		must(t, os.Remove(f.path(c.name(3))), os.Remove(f.path(c.name(4))), os.Remove(f.path(c.name(5))))
		if got := f.openTables(part).found.Sequence; got != 2 {
			t.Errorf("it goes on from marker %d", got)
		}
	}
}

func TestAnExchangedPartitionIsNotReadWithItsFormerTablesFiles(t *testing.T) {
	staging, table := sinktest.Table(1, "staging"), sinktest.Table(2, "t")
	table.Partitioning = &fairfeedv1.Partitioning{Partitions: []*fairfeedv1.Partitioning_Partition{{Id: 1}}}
	table.Columns[1].Type, table.Columns[1].Nullable = fairfeedv1.Column_INT, true
	f, scanned := parquetFixture(t, ""), sinktest.Row(1, 7, "", 4)
	scanned.Value = []byte{128, 0, 0, 0, 0, 0}
	w := f.openTables(tablesPart(t, 1, 1<<30), staging)
	must(t, w.writeRows(sinktest.Row(1, 9, "no number", 2)), w.Flush(whole))
	exchange := destination.Schema{TS: 3, Decoder: sinktest.Listing(table).Decoder, Changes: []*fairfeedv1.TableChange{{Before: staging, Emptied: true}, {After: table, Snapshot: true}}}
	must(t, w.Define(exchange), w.writeRows(scanned), w.Flush(whole))
	f.expectFromDuckDB("SELECT id, note IS NULL FROM table_rows('shop', 't')", "7|true")
}

// To the sink it looks like a place whose reader has loaded every file.
func TestABackupWithNoneOfATablesFilesGivesNoRows(t *testing.T) {
	f := parquetFixture(t, "")
	_, paths := f.writeMarkers(2)
	f.expectFromDuckDB("SELECT count(*) FROM table_rows('shop', 't')", "2")
	must(t, os.Remove(paths[0]), os.Remove(paths[1]))
	w := f.openTables(tablesPart(t, 2, 1<<30), sinktest.Table(1, "t"))
	must(t, w.writeRows(sinktest.Row(1, 9, "v", 3)), w.Flush(whole))
	if got, err := f.duckDB("SELECT count(*) FROM table_rows('shop', 't')"); err == nil {
		t.Errorf("DuckDB counts %s rows of 3", got)
	}
}
