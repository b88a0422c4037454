package jsonapi

import (
	"bytes"
	"encoding/base64"
	"slices"
	"strconv"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// changeOverheadBytes is a little more than a change's names, timestamps and padding take.
const changeOverheadBytes = 144

// Marshal writes a stream's changes itself, since reflection is most of
// what they would cost. The JSON is the same, and the rest is left to the library.
func (c codec) Marshal(v any) ([]byte, error) {
	line, _ := v.(map[string]any)
	event, _ := line["result"].(*fairfeedv1.SubscribeResponse)
	if changes := event.GetChanges(); changes != nil {
		return append(appendChanges([]byte(`{"result":{"changes":`), changes.Changes), `}}}`...), nil
	}
	transactions := event.GetTransactions().GetTransactions()
	if len(transactions) == 0 || len(transactions[0].Rows) > 0 {
		return c.JSONPb.Marshal(v)
	}
	out := []byte(`{"result":{"transactions":{"transactions":[`)
	for _, t := range transactions {
		out = strconv.AppendUint(append(appendChanges(out, t.Changes), `,"rows":[],"start_ts":"`...), t.StartTs, 10)
		out = strconv.AppendUint(append(out, `","commit_ts":"`...), t.CommitTs, 10)
		out = append(strconv.AppendBool(append(out, `","more":`...), t.More), `},`...)
	}
	return append(out[:len(out)-1], `]}}}`...), nil
}

// appendChanges opens an object, and gives it its first field.
func appendChanges(out []byte, changes []*fairfeedv1.Change) []byte {
	size := changeOverheadBytes
	for _, change := range changes {
		size += base64.StdEncoding.EncodedLen(len(change.Key)+len(change.Value)+len(change.PreviousValue)) + changeOverheadBytes
	}
	out = append(slices.Grow(out, size), `{"changes":[`...)
	for _, change := range changes {
		out = base64.StdEncoding.AppendEncode(append(out, `{"key":"`...), change.Key)
		out = strconv.AppendUint(append(out, `","commit_ts":"`...), change.CommitTs, 10)
		out = append(append(out, `","op":"`...), fairfeedv1.Change_Op_name[int32(change.Op)]...)
		out = base64.StdEncoding.AppendEncode(append(out, `","value":"`...), change.Value)
		out = base64.StdEncoding.AppendEncode(append(out, `","previous_value":"`...), change.PreviousValue)
		out = strconv.AppendUint(append(out, `","start_ts":"`...), change.StartTs, 10)
		out = append(out, `"},`...)
	}
	return append(bytes.TrimSuffix(out, []byte(",")), ']')
}
