package webhook

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

func TestADeleteGoesWithoutAPreviousValueThatTheReceiverRefuses(t *testing.T) {
	accepted := make(chan string, 10)
	d := serve(t, "", func(w http.ResponseWriter, r *http.Request) {
		switch body, _ := io.ReadAll(r.Body); {
		case strings.Contains(string(body), "poison"):
			w.WriteHeader(http.StatusUnprocessableEntity)
		case strings.Contains(string(body), `"op"`):
			accepted <- string(body)
		}
	})
	part := sinktest.Part(1)
	part.PreviousValues = true
	w := sinktest.Open(t, d, destination.Environment{}, part)
	deleted := change.Change{Key: []byte("k"), PreviousValue: []byte("poison"), Op: fairfeedv1.Change_DELETE}
	must(t, w.Write(slices.Values([]change.Change{deleted})), w.Flush(destination.Checkpoint{}))
	if body := <-accepted; !strings.Contains(body, `"previous_value":null,"previous_value_omitted":true`) {
		t.Errorf("the receiver got %s", body)
	}
}
