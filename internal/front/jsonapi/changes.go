package jsonapi

import (
	"encoding/base64"
	"strconv"

	"github.com/grpc-ecosystem/grpc-gateway/v2/runtime"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// changeOverheadBytes is a little more than a change's names, timestamp and padding take.
const changeOverheadBytes = 112

// changesMarshaler writes a stream's changes itself, since reflection is most of
// what they would cost. The JSON is the same, and the rest is left to the library.
type changesMarshaler struct{ *runtime.JSONPb }

func (m changesMarshaler) Marshal(v any) ([]byte, error) {
	line, _ := v.(map[string]any)
	event, _ := line["result"].(*fairfeedv1.SubscribeResponse)
	changes := event.GetChanges().GetChanges()
	if len(changes) == 0 {
		return m.JSONPb.Marshal(v)
	}
	size := changeOverheadBytes
	for _, c := range changes {
		size += base64.StdEncoding.EncodedLen(len(c.Key)+len(c.Value)+len(c.PreviousValue)) + changeOverheadBytes
	}
	out := append(make([]byte, 0, size), `{"result":{"changes":{"changes":[`...)
	for _, c := range changes {
		out = base64.StdEncoding.AppendEncode(append(out, `{"key":"`...), c.Key)
		out = strconv.AppendUint(append(out, `","commit_ts":"`...), c.CommitTs, 10)
		out = append(append(out, `","op":"`...), fairfeedv1.Change_Op_name[int32(c.Op)]...)
		out = base64.StdEncoding.AppendEncode(append(out, `","value":"`...), c.Value)
		out = base64.StdEncoding.AppendEncode(append(out, `","previous_value":"`...), c.PreviousValue)
		out = append(out, `"},`...)
	}
	return append(out[:len(out)-1], `]}}}`...), nil
}
