package jsonapi

import (
	"encoding/base64"
	"math"
	"strconv"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/jsontext"
)

func appendRow(out []byte, row *fairfeedv1.Row) []byte {
	out = strconv.AppendInt(append(out, `{"table_id":"`...), row.TableId, 10)
	out = strconv.AppendInt(append(out, `","partition_id":"`...), row.PartitionId, 10)
	out = base64.StdEncoding.AppendEncode(append(out, `","key":"`...), row.Key)
	out = append(append(out, `","op":"`...), fairfeedv1.Row_Op_name[int32(row.Op)]...)
	out = strconv.AppendUint(append(out, `","start_ts":"`...), row.StartTs, 10)
	out = strconv.AppendUint(append(out, `","commit_ts":"`...), row.CommitTs, 10)
	out = appendList(append(out, `","values":`...), row.Values, appendValue)
	return append(appendList(append(out, `,"previous_values":`...), row.PreviousValues, appendValue), '}')
}

func appendValue(out []byte, value *fairfeedv1.Value) []byte {
	switch v := value.Value.(type) {
	case *fairfeedv1.Value_Int:
		return append(strconv.AppendInt(append(out, `{"int":"`...), v.Int, 10), `"}`...)
	case *fairfeedv1.Value_Uint:
		return append(strconv.AppendUint(append(out, `{"uint":"`...), v.Uint, 10), `"}`...)
	case *fairfeedv1.Value_Float:
		return append(appendFinite(append(out, `{"float":`...), float64(v.Float), 32), '}')
	case *fairfeedv1.Value_Double:
		return append(appendFinite(append(out, `{"double":`...), v.Double, 64), '}')
	case *fairfeedv1.Value_Text:
		return append(jsontext.AppendString(append(out, `{"text":`...), []byte(v.Text)), '}')
	case *fairfeedv1.Value_Binary:
		return append(base64.StdEncoding.AppendEncode(append(out, `{"binary":"`...), v.Binary), `"}`...)
	}
	return append(out, "{}"...)
}

// appendFinite uses an exponent where JavaScript does.
func appendFinite(out []byte, f float64, bits int) []byte {
	if size := math.Abs(f); size != 0 && (size < 1e-6 || size >= 1e21) {
		return strconv.AppendFloat(out, f, 'e', -1, bits)
	}
	return strconv.AppendFloat(out, f, 'f', -1, bits)
}
