package webhook

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

func TestTheDeleteOfARowThatIsTooLargeComesWithItsKey(t *testing.T) {
	w, taken := openTables(t, "")
	c := sinktest.Row(1, 7, strings.Repeat("x", 9<<10), 2)
	c.Op, c.Value, c.PreviousValue = fairfeedv1.Change_DELETE, nil, c.Value
	must(t, w.Define(sinktest.Listing(sinktest.Table(1, "t"))), w.Write(slices.Values([]change.Change{c})), w.Flush(destination.Checkpoint{}))
	if rows := (*taken)[len(*taken)-1].Payload; len(rows) != 1 || rows[0].Row.ID != 7 {
		t.Errorf("the last request has %v", rows)
	}
}

func TestRowsThatMayHaveBeenTakenGetNoOtherNumberInTheirSession(t *testing.T) {
	numbers := map[int]int{}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request typedRequest
		_ = json.NewDecoder(r.Body).Decode(&request)
		for _, row := range request.Payload {
			if earlier, taken := numbers[row.Row.ID]; taken && earlier != request.Sequence {
				t.Errorf("row %d comes in requests %d and %d", row.Row.ID, earlier, request.Sequence)
			}
			numbers[row.Row.ID] = request.Sequence
		}
		if len(request.Payload) > 1 { // A proxy gives up on a receiver that goes on.
			w.WriteHeader(http.StatusGatewayTimeout)
		}
	}))
	defer server.Close()
	part := sinktest.Part(1)
	part.Tables = true
	w := sinktest.Open(t, sinktest.Parse(t, Parse, server.URL+"?transactions=true"), destination.Environment{}, part).(destination.TableWriter)
	must(t, w.Define(sinktest.Listing(sinktest.Table(1, "t"))))
	sinktest.Fails(t, w.Write(slices.Values([]change.Change{sinktest.Row(1, 1, "a", 2), sinktest.Row(1, 2, "b", 2)})), "new session")
}
