package kafka

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

func TestATablesTopicSaysWhatItsWatermarkLeavesOut(t *testing.T) {
	for _, protocol := range []string{"canal-json", "debezium"} {
		t.Run(protocol, func(t *testing.T) {
			f, table, watermark := newFixture(t), newDefinition(5, "t"), uint64(100)
			must(t, f.createTopic("orders", 2, nil))
			var w *tableWriter
			restart := func() {
				w = f.openTables("orders?max-message-bytes=20000&watermarks=true&protocol="+protocol, func(part *destination.Part) { sinktest.PassRefused(part) })
				must(t, w.list(table))
			}
			put := func(handle, size int, ts uint64) change.Change {
				c := edit(5, handle, "", fmt.Sprint(handle, "=", strings.Repeat("h", size)))
				c.CommitTS = ts
				return c
			}
			expect := func(after, want string) {
				t.Helper()
				watermark++
				must(t, w.Flush(destination.Checkpoint{Watermark: watermark}))
				if got := f.leftOutAt(watermark); len(got) != 2 || got[0] != want || got[1] != want {
					t.Errorf("after %s the partitions' watermarks leave out %q, want %q", after, got, want)
				}
			}
			restart()
			expect("nothing", "")
			must(t, w.deliver(put(1, 30_000, 5), put(2, 30_000, 6), put(3, 1, 6)))
			restart()
			expect("a restart", "1@5 2@6")
			must(t, w.deliver(put(1, 1, 4), put(2, 1, 7)))
			expect("a replay of one row, and a later change of the other", "1@5")
			var all []string
			for handle := range 40 {
				must(t, w.deliver(put(handle+1, 30_000, 8)))
				all = append(all, fmt.Sprint(handle+1, "@8"))
			}
			expect("too many", strings.Join(all[:w.mostLeftOut()], " ")+" others")
			must(t, w.ClearTables(allKeys, nil, 0), w.deliver(put(9, 30_000, 9)))
			expect("a snapshot", "9@9")
			must(t, w.replace(table, newDefinition(6, "t")))
			expect("a truncation", "")
		})
	}
}

// leftOutAt returns what each record of a watermark lists, as "HANDLE@TS".
func (f fixture) leftOutAt(watermark uint64) (lists []string) {
	for _, record := range f.records() {
		headers := map[string]string{}
		for _, h := range record.Headers {
			headers[h.Key] = string(h.Value)
		}
		if headers[opHeader] != watermarkOp || headers[commitTSHeader] != fmt.Sprint(watermark) {
			continue
		}
		var listed []*encoding.LeftOut
		var names []string
		if text := headers["left_out"]; text != "" {
			must(f, json.Unmarshal([]byte(text), &listed))
		}
		for _, l := range listed {
			if l == nil {
				names = append(names, "others")
			} else {
				names = append(names, fmt.Sprint(row.ID(l.Key), "@", l.CommitTS))
			}
		}
		lists = append(lists, strings.Join(names, " "))
	}
	return lists
}
