package webhook

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

type typedRow struct {
	Row struct {
		ID   int
		Note string
	}
}

type typedRequest struct {
	encoding.Notice
	Payload  []typedRow
	Sequence int
	More     bool
}

// openTables has a receiver that refuses a request over 8 KiB, or one with the note "bad". It returns those that were taken.
func openTables(t *testing.T, params string) (destination.TableWriter, *[]typedRequest) {
	var taken []typedRequest
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request typedRequest
		switch err := json.NewDecoder(r.Body).Decode(&request); {
		case r.ContentLength > 8<<10:
			w.WriteHeader(http.StatusRequestEntityTooLarge)
		case err != nil || slices.ContainsFunc(request.Payload, func(r typedRow) bool { return r.Row.Note == "bad" }):
			w.WriteHeader(http.StatusBadRequest)
		default:
			taken = append(taken, request)
		}
	}))
	t.Cleanup(server.Close)
	part := sinktest.Part(1)
	part.Tables = true
	sinktest.PassRefused(&part)
	return sinktest.Open(t, sinktest.Parse(t, Parse, server.URL+"?"+params), destination.Environment{}, part).(destination.TableWriter), &taken
}

func TestARequestEndsWithATransactionOrSaysThatMoreFollows(t *testing.T) {
	w, taken := openTables(t, "transactions=true&batch-bytes=16KiB")
	random := rand.New(rand.NewPCG(1, 1))
	var rows []change.Change
	ends := map[int]bool{}
	for ts := range uint64(200) {
		for range []int{1, 2, 3, 5, 400}[random.IntN(5)] {
			note := strings.Repeat("x", random.IntN(200))
			if random.IntN(300) == 0 || ts == 7 {
				note = "bad"
			}
			row := sinktest.Row(1, int64(len(rows)), note, 1000+ts/2) // Two transactions share each timestamp.
			row.StartTS = ts + 1
			rows = append(rows, row)
		}
		ends[len(rows)] = true
	}
	must(t, w.Define(sinktest.Listing(sinktest.Table(1, "t"))), w.Write(slices.Values(rows)))
	seen, sequence := 0, 0
	for _, request := range slices.DeleteFunc(*taken, func(r typedRequest) bool { return len(r.Payload)+len(r.LeftOut) == 0 }) {
		if len(request.Payload) > 0 && request.Payload[0].Row.ID != seen || request.Sequence <= sequence {
			t.Fatalf("request %d follows request %d and %d rows", request.Sequence, sequence, seen)
		}
		first := seen
		seen, sequence = seen+len(request.Payload)+len(request.LeftOut), request.Sequence
		if request.More == ends[seen] || request.More && rows[first].StartTS != rows[seen].StartTS {
			t.Fatalf("the request of rows %d to %d has more=%t", first, seen, request.More)
		}
	}
	if seen != len(rows) {
		t.Errorf("%d of %d rows came", seen, len(rows))
	}
}

func TestAListOfTablesFitsTheReceiversLimit(t *testing.T) {
	w, taken := openTables(t, "")
	var tables []*fairfeedv1.Table
	for id := range int64(100) {
		tables = append(tables, sinktest.Table(id+1, fmt.Sprint("t", id)))
	}
	must(t, w.Define(sinktest.Listing(tables...)))
	seen := 0
	for _, request := range slices.DeleteFunc(*taken, func(r typedRequest) bool { return r.Schema == nil }) {
		if seen += len(request.Schema.Tables); request.Schema.More != (seen < len(tables)) {
			t.Errorf("after %d tables, more is %t", seen, request.Schema.More)
		}
	}
	if seen != len(tables) {
		t.Errorf("%d tables came", seen)
	}
	tables[0].Comment = strings.Repeat("x", 8<<10)
	sinktest.Stops(t, w.Define(sinktest.Listing(tables...)), "the definition of one table")
}

func TestAClearPrecedesTheSchemaThatEmptiesATable(t *testing.T) {
	w, taken := openTables(t, "")
	truncation := sinktest.Listing(sinktest.Table(2, "t"))
	truncation.Listed, truncation.Changes = nil, []*fairfeedv1.TableChange{{Before: sinktest.Table(1, "t"), After: sinktest.Table(2, "t"), Emptied: true}}
	must(t, w.Define(truncation))
	if last := (*taken)[len(*taken)-2:]; last[0].Clear == nil || last[1].Schema == nil {
		t.Errorf("the receiver got %+v", last)
	}
}
