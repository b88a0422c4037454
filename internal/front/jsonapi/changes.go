package jsonapi

import (
	"encoding/base64"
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
	changes := event.GetChanges().GetChanges()
	if len(changes) == 0 {
		return c.JSONPb.Marshal(v)
	}
	size := changeOverheadBytes
	for _, change := range changes {
		size += base64.StdEncoding.EncodedLen(len(change.Key)+len(change.Value)+len(change.PreviousValue)) + changeOverheadBytes
	}
	out := append(make([]byte, 0, size), `{"result":{"changes":{"changes":[`...)
	for _, change := range changes {
		out = base64.StdEncoding.AppendEncode(append(out, `{"key":"`...), change.Key)
		out = strconv.AppendUint(append(out, `","commit_ts":"`...), change.CommitTs, 10)
		out = append(append(out, `","op":"`...), fairfeedv1.Change_Op_name[int32(change.Op)]...)
		out = base64.StdEncoding.AppendEncode(append(out, `","value":"`...), change.Value)
		out = base64.StdEncoding.AppendEncode(append(out, `","previous_value":"`...), change.PreviousValue)
		out = strconv.AppendUint(append(out, `","start_ts":"`...), change.StartTs, 10)
		out = append(out, `"},`...)
	}
	return append(out[:len(out)-1], `]}}}`...), nil
}
