package jsonapi

import (
	"bytes"
	"encoding/json"
	"math"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// The library writes every field, so this also fails if Change gains one.
func TestChangesAreWrittenAsTheLibraryWould(t *testing.T) {
	changes := []*fairfeedv1.Change{
		{Key: []byte("\xff\xfe\x00\"<"), CommitTs: math.MaxUint64, Op: fairfeedv1.Change_PUT, Value: []byte("new"), PreviousValue: []byte("\xfb\xff")},
		{Key: []byte("k"), StartTs: 1, CommitTs: 2, Op: fairfeedv1.Change_DELETE},
		{Op: fairfeedv1.Change_SNAPSHOT},
	}
	for n := range len(changes) + 1 {
		transactions := &fairfeedv1.Transactions{Transactions: []*fairfeedv1.Transaction{{Changes: changes[:n], StartTs: 1, CommitTs: 2}, {More: true}}}
		for _, event := range []*fairfeedv1.SubscribeResponse{
			{Event: &fairfeedv1.SubscribeResponse_Changes{Changes: &fairfeedv1.Changes{Changes: changes[:n]}}},
			{Event: &fairfeedv1.SubscribeResponse_Rows{Rows: new(fairfeedv1.Rows)}},
			{Event: &fairfeedv1.SubscribeResponse_Transactions{Transactions: transactions}},
		} {
			line := map[string]any{"result": event}
			if got, want := compact(t, codec{marshaler}.Marshal, line), compact(t, marshaler.Marshal, line); got != want {
				t.Errorf("got  %s\nwant %s", got, want)
			}
		}
	}
}

func compact(t *testing.T, marshal func(any) ([]byte, error), v any) string {
	var out, escaped bytes.Buffer
	text, err := marshal(v)
	if err != nil || json.Compact(&out, text) != nil {
		t.Fatalf("%q: %v", text, err)
	}
	json.HTMLEscape(&escaped, out.Bytes()) // The library spells < as \u003c.
	return escaped.String()
}
