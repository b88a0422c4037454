package files

import (
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

func TestReadersFailWhileAnImportWithholdsTheWatermark(t *testing.T) {
	t.Parallel()
	f := parquetFixture(t, "")
	w := f.openTables(tablesPart(t, 1, 1<<30), sinktest.Table(1, "t"), sinktest.Table(2, "other"))
	must(t, w.Flush(destination.Checkpoint{ResumeTS: 1, Watermark: 1}))
	must(t, w.writeRows(sinktest.Row(2, 1, "later", 2)), w.Flush(destination.Checkpoint{ResumeTS: 2}))
	if got, err := f.duckDB("FROM table_rows('shop', 't')"); err == nil || !strings.Contains(got, "part 0 has no watermark") {
		t.Errorf("DuckDB gives %q and %v", got, err)
	}
	f.expectErrorFromSpark("part 0 has no watermark")
	f.expectFromDuckDB("FROM partial_table_rows('shop', 'other')", "1|later")

	must(t, w.Flush(destination.Checkpoint{ResumeTS: 3, Watermark: 3}), w.Flush(destination.Checkpoint{ResumeTS: 3}))
	f.expectFromDuckDB("FROM table_rows('shop', 'other')", "1|later")
}
