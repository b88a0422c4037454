package files

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

func limitedBucket(t *testing.T, status int) fixture {
	return bucketFixture(t, "&file-size=1KiB", func(_ string, size int) (int, bool) {
		if size > 4<<10 {
			return status, false
		}
		return 0, false
	})
}

func TestMarkersFitALimitHoweverTheBucketShowsIt(t *testing.T) {
	const rangeCount, checkpoints = 300, 120
	var ranges []keys.Range
	for i := range rangeCount {
		ranges = append(ranges, keys.Prefix(fmt.Appendf(nil, "%06d/", i)))
	}
	// This is a stream that begins with a clear, and then has a file for each checkpoint.
	attempt := func(w *writer) (err error) {
		done, _ := strconv.Atoi(string(w.Last().Position))
		if done == 0 {
			err = w.Clear(keys.Share{Ranges: keys.NewSet(ranges...)}, 0)
		}
		for done++; done <= checkpoints && err == nil; done++ {
			if err = w.Write(sinktest.Changes(fillsAFile)); err == nil && (w.Full() || done == checkpoints) {
				err = w.Flush(at(strconv.Itoa(done)))
			}
		}
		return err
	}
	for _, status := range []int{http.StatusRequestEntityTooLarge, http.StatusForbidden} {
		t.Run(strconv.Itoa(status), func(t *testing.T) {
			f := limitedBucket(t, status)
			w := f.open(1)
			for err := attempt(w); err != nil; err = attempt(w) {
				if destination.IsPermanent(err) || w.part.Session > 30 {
					t.Fatal("the markers never fit: ", err)
				}
				w = f.open(w.part.Session + 1)
			}
			files, cleared := 0, map[string]bool{}
			for sequence := range w.last.Sequence {
				m, err := w.chain.read(t.Context(), w.chain.name(sequence+1))
				must(t, err)
				for _, r := range m.Clear {
					cleared[string(r.Start)] = true
				}
				files += len(m.Files)
			}
			if files != checkpoints || len(cleared) != rangeCount {
				t.Errorf("the markers list %d files and clear %d ranges", files, len(cleared))
			}
		})
	}
}

func TestAMarkerThatCannotBeDividedStopsTheSink(t *testing.T) {
	w := limitedBucket(t, http.StatusRequestEntityTooLarge).open(1)
	must(t, w.Write(sinktest.Changes(slices.Repeat([]string{fillsAFile}, 100)...)))
	w.Full()
	sinktest.Stops(t, w.Flush(at("1")), "raise that limit")
}

func TestReadersKnowADDLsClearsThoughTheyGoAhead(t *testing.T) {
	f, tables := parquetFixture(t, ""), []*fairfeedv1.Table{sinktest.Table(1, "a"), sinktest.Table(3, "b"), sinktest.Table(5, "c")}
	w := f.openTables(tablesPart(t, 1, 1<<30), tables...)
	ddl := destination.Schema{TS: 3}
	for _, table := range tables {
		must(t, w.writeRows(sinktest.Row(table.Id, 1, "text", 2)))
		ddl.Changes = append(ddl.Changes, &fairfeedv1.TableChange{Before: table, After: table, Emptied: true})
	}
	must(t, w.Flush(whole))
	w.markers.TooLarge(200)
	if must(t, w.Define(ddl), w.Flush(whole)); w.last.Sequence < 3 {
		t.Fatal("no clear went ahead")
	}
	f.expectFromDuckDB("SELECT count(*) FROM table_files; SELECT count(*) FROM table_rows('shop', 'a')", "0 0")
}
