package kafka

import (
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

func TestARowThatIsLeftOutIsAnnouncedBeforeTheWatermark(t *testing.T) {
	for _, params := range []string{"protocol=raw", "protocol=debezium&schemas=true"} {
		t.Run(params, func(t *testing.T) {
			f, key := newFixture(t), strings.Repeat("k", 20_000)
			must(t, f.createTopic("orders", 1, nil))
			w := f.begin(params+"&watermarks=true&max-message-bytes=8192", 8, func(part *destination.Part) { sinktest.PassRefused(part) })
			must(t, w.Write(sinktest.Changes(key+"=1")), w.Flush(destination.Checkpoint{Watermark: 9}))
			records := f.records()
			notice, _ := w.records.encoder.ReadMessage(records[0].Value)
			if len(records) != 2 || len(notice.LeftOut) != 1 || !strings.HasPrefix(key, string(notice.LeftOut[0].Key[:64])) {
				t.Errorf("the topic holds %q, and begins with %s", f.ops(), records[0].Value)
			}
		})
	}
}
