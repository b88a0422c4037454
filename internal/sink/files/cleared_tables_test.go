package files

import (
	"os"
	"testing"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

func TestOnlyAClearedTablesFolderMayBeMissing(t *testing.T) {
	for _, acked := range []uint64{5, 9} {
		f := parquetFixture(t, "")
		w := f.openTables(tablesPart(t, 1, 1<<30), sinktest.Table(1, "kept"), sinktest.Table(2, "removed"), sinktest.Table(3, "late"))
		var paths []string
		for _, id := range []int64{1, 2, 2, 3} {
			must(t, w.writeRows(sinktest.Row(id, 1, "v", 2)), w.Flush(whole))
			paths = append(paths, f.path(w.last.Files[0].Path))
		}
		must(t, w.ClearTables(keys.Share{Ranges: keys.Set{row.Range(2)}}, nil, 3), w.Flush(whole))
		w.Close()
		part := tablesPart(t, 2, 1<<30)
		part.AckedSequence = acked

		must(t, os.Remove(paths[2]))
		_, err := f.sink.Open(t.Context(), f.env, part)
		sinktest.Fails(t, err, w.chain.name(3)+" lacks its files")

		must(t, os.RemoveAll(f.path("tables/shop/removed")))
		f.openTables(part).Close()

		must(t, os.RemoveAll(f.path("tables/shop/late")))
		_, err = f.sink.Open(t.Context(), f.env, part)
		sinktest.Fails(t, err, w.chain.name(4)+" lacks its files")
	}
}
