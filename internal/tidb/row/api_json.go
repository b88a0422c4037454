package row

import (
	"encoding/base64"
	"math"
	"strconv"
	"unicode/utf8"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/jsontext"
)

// AppendAPIJSON appends r as the API has it in JSON, with every field.
func AppendAPIJSON(dst []byte, r *Row) []byte {
	dst = strconv.AppendInt(append(dst, `{"table_id":"`...), r.Table.Id, 10)
	dst = strconv.AppendInt(append(dst, `","partition_id":"`...), r.PartitionID, 10)
	dst = base64.StdEncoding.AppendEncode(append(dst, `","key":"`...), r.Key)
	dst = append(append(dst, `","op":"`...), apiOps[r.Op]...)
	dst = strconv.AppendUint(append(dst, `","start_ts":"`...), r.StartTS, 10)
	dst = strconv.AppendUint(append(dst, `","commit_ts":"`...), r.CommitTS, 10)
	dst = appendAPIValues(append(dst, `","values":[`...), r.Values)
	return append(appendAPIValues(append(dst, `],"previous_values":[`...), r.PreviousValues), "]}"...)
}

var apiOps = [...]string{
	fairfeedv1.Row_INSERT: "INSERT", fairfeedv1.Row_UPDATE: "UPDATE", fairfeedv1.Row_DELETE: "DELETE", fairfeedv1.Row_SNAPSHOT: "SNAPSHOT",
}

func appendAPIValues(dst []byte, values []Value) []byte {
	for i := range values {
		if i > 0 {
			dst = append(dst, ',')
		}
		dst = values[i].appendAPIJSON(dst)
	}
	return dst
}

func (v *Value) appendAPIJSON(dst []byte) []byte {
	switch v.kind {
	case Null:
		return append(dst, "{}"...)
	case Int:
		return append(strconv.AppendInt(append(dst, `{"int":"`...), v.Int64(), 10), `"}`...)
	case Uint, Bit:
		return append(strconv.AppendUint(append(dst, `{"uint":"`...), v.number, 10), `"}`...)
	case Float:
		return append(appendFinite(append(dst, `{"float":`...), v.Float64(), 32), '}')
	case Double:
		return append(appendFinite(append(dst, `{"double":`...), v.Float64(), 64), '}')
	case Date, DateTime, Time:
		return append(v.AppendSQL(append(dst, `{"text":"`...)), `"}`...)
	}
	if v.kind == Binary || !utf8.Valid(v.text) {
		return append(base64.StdEncoding.AppendEncode(append(dst, `{"binary":"`...), v.text), `"}`...)
	}
	return append(jsontext.AppendString(append(dst, `{"text":`...), v.text), '}')
}

// appendFinite uses an exponent where JavaScript does.
func appendFinite(dst []byte, f float64, bits int) []byte {
	if size := math.Abs(f); size != 0 && (size < 1e-6 || size >= 1e21) {
		return strconv.AppendFloat(dst, f, 'e', -1, bits)
	}
	return strconv.AppendFloat(dst, f, 'f', -1, bits)
}
