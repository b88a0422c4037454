package encoding

import (
	"encoding/json"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
)

type writtenRow struct {
	Key      json.RawMessage `json:"key"`
	Value    json.RawMessage `json:"value"`
	KeyBytes []byte          `json:"key_bytes"`
}

type writtenTime struct {
	CommitTS uint64 `json:"commit_ts,string"`
}

// writtenChange has the members of both encodings.
type writtenChange struct {
	Op string `json:"op"`
	writtenRow
	writtenTime
	Before  writtenRow     `json:"before"`
	After   writtenRow     `json:"after"`
	Source  writtenTime    `json:"source"`
	Payload *writtenChange `json:"payload"`
}

// ReadJSON undoes an Encoder's AppendJSON, as far as a copy needs: the result is a put or a delete, and a value in JSON has lost its spaces.
func (o Options) ReadJSON(text []byte) (c change.Change, ok bool) {
	var w writtenChange
	if json.Unmarshal(text, &w) != nil {
		return c, false
	}
	if w.Payload != nil {
		w = *w.Payload
	}
	deleted := w.Op == "delete" || w.Op == "d"
	switch {
	case o.Debezium && deleted:
		w.writtenRow, w.writtenTime = w.Before, w.Source
	case o.Debezium:
		w.writtenRow, w.writtenTime = w.After, w.Source
	}
	if c.Key, ok = o.Keys.readJSON(w.Key); w.KeyBytes != nil {
		c.Key = w.KeyBytes
	}
	if c.Op, c.CommitTS = fairfeedv1.Change_DELETE, w.CommitTS; ok && !deleted {
		c.Op = fairfeedv1.Change_PUT
		c.Value, ok = o.Values.readJSON(w.Value)
	}
	return c, ok
}
