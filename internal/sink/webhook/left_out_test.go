package webhook

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

func TestARowThatIsLeftOutIsAnnouncedBeforeTheWatermark(t *testing.T) {
	accepted := make(chan string, 10)
	d := serve(t, "watermarks=true", func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		accepted <- string(body)
	})
	part := sinktest.Part(1)
	sinktest.PassRefused(&part)
	w := sinktest.Open(t, d, destination.Environment{}, part)
	must(t, w.Write(sinktest.Changes("k=\xff")), w.Flush(destination.Checkpoint{Watermark: 9}))
	for _, want := range []string{`"left_out":[{"key":"aw==","commit_ts":"1"}]`, `"watermark":"9"`} {
		if body := <-accepted; !strings.Contains(body, want) {
			t.Fatalf("the receiver got %s, want %s", body, want)
		}
	}
}
