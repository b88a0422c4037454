package encoding

import (
	"encoding/base64"
	"encoding/json"
	"strconv"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/jsontext"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// JSONEncoder is an Encoder or a RowEncoder.
type JSONEncoder interface {
	AppendJSON(dst []byte, c *change.Change) ([]byte, error)
	SetTime(time.Time)
}

// RowOps names the operations on a table's rows.
var RowOps = [...]string{
	fairfeedv1.Row_INSERT: "insert", fairfeedv1.Row_UPDATE: "update", fairfeedv1.Row_DELETE: "delete", fairfeedv1.Row_SNAPSHOT: "snapshot",
}

// RowEncoder writes the changes of tables with their columns by name. It belongs to one goroutine.
type RowEncoder struct {
	Tables *row.Tables

	row    row.Row
	buffer row.Buffer
}

// SetTime does nothing, since no field says when a row was written.
func (*RowEncoder) SetTime(time.Time) {}

// AppendJSON appends c as one JSON object, with no line break.
func (e *RowEncoder) AppendJSON(dst []byte, c *change.Change) ([]byte, error) {
	e.buffer.Reset()
	r := &e.row
	if err := e.Tables.Decode(r, &e.buffer, c); err != nil {
		return dst, err
	}
	dst = append(append(dst, `{"op":"`...), RowOps[r.Op]...)
	dst = strconv.AppendUint(append(dst, `","commit_ts":"`...), r.CommitTS, 10)
	dst = strconv.AppendUint(append(dst, `","start_ts":"`...), r.StartTS, 10)
	dst = jsontext.AppendString(append(dst, `","database":`...), []byte(r.Table.Database))
	dst = jsontext.AppendString(append(dst, `,"table":`...), []byte(r.Table.Name))
	dst = strconv.AppendInt(append(dst, `,"table_id":"`...), r.Table.Id, 10)
	if r.PartitionID != 0 {
		dst = strconv.AppendInt(append(dst, `","partition_id":"`...), r.PartitionID, 10)
	}
	dst = base64.StdEncoding.AppendEncode(append(dst, `","key":"`...), r.Key)
	dst = row.AppendObject(append(dst, `","row":`...), r.Table, r.Values)
	switch {
	case c.OmitPrevious && (r.PreviousValues != nil || r.Op == fairfeedv1.Row_DELETE):
		dst = append(dst, `,"previous_row_omitted":true`...)
	case r.PreviousValues != nil:
		dst = row.AppendObject(append(dst, `,"previous_row":`...), r.Table, r.PreviousValues)
	}
	return append(dst, '}'), nil
}

// APIJSON returns a message of the API, such as a table's definition, with all its fields.
func APIJSON(m proto.Message) json.RawMessage {
	text, _ := protojson.MarshalOptions{UseProtoNames: true, EmitDefaultValues: true}.Marshal(m) // It has been received, so its text is valid.
	return text
}
