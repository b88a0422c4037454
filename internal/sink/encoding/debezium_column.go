package encoding

import (
	"encoding/base64"
	"encoding/binary"
	"strconv"
	"strings"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// valueWriter appends a value that is not NULL.
type valueWriter func(dst []byte, v row.Value) []byte

// logical returns one of Debezium's own types. It may have one parameter, given as its name and its value.
func logical(kind, name string, parameter ...string) connectSchema {
	s := connectSchema{Type: kind, Name: "io.debezium." + name, Version: 1}
	if len(parameter) > 0 {
		s.Parameters = map[string]string{parameter[0]: parameter[1]}
	}
	return s
}

const connectDecimal = "org.apache.kafka.connect.data.Decimal"

// decimal returns Kafka Connect's own type. Its JSON converter takes a number for that, and keeps every digit.
func decimal(scale uint32) connectSchema {
	return connectSchema{Type: "bytes", Name: connectDecimal, Version: 1, Parameters: map[string]string{"scale": strconv.Itoa(int(scale))}}
}

// column gives no schema a default, which Kafka Connect would put in place of each NULL.
func (d debezium) column(c *fairfeedv1.Column) (connectSchema, valueWriter) {
	text := connectSchema{Type: "string"}
	integer := func(signed, unsigned string) (connectSchema, valueWriter) {
		if c.Unsigned {
			return connectSchema{Type: unsigned}, asNumber
		}
		return connectSchema{Type: signed}, asNumber
	}
	switch c.Type {
	case fairfeedv1.Column_TINYINT:
		return integer("int16", "int16")
	case fairfeedv1.Column_SMALLINT:
		return integer("int16", "int32")
	case fairfeedv1.Column_MEDIUMINT:
		return integer("int32", "int32")
	case fairfeedv1.Column_INT:
		return integer("int32", "int64")
	case fairfeedv1.Column_BIGINT:
		switch {
		case c.Unsigned && d.unsigned == "string":
			return text, func(dst []byte, v row.Value) []byte { return append(v.AppendSQL(append(dst, '"')), '"') }
		case d.unsigned == "long" && !d.unwrapped:
			return connectSchema{Type: "int64"}, func(dst []byte, v row.Value) []byte { return strconv.AppendInt(dst, v.Int64(), 10) }
		case c.Unsigned && d.unsigned == "exact":
			return decimal(0), asNumber
		}
		return integer("int64", "int64")
	case fairfeedv1.Column_FLOAT:
		return connectSchema{Type: "float"}, asNumber
	case fairfeedv1.Column_DOUBLE, fairfeedv1.Column_DECIMAL:
		switch {
		case c.Type == fairfeedv1.Column_DOUBLE || d.decimals == "double":
			return connectSchema{Type: "double"}, asNumber
		case d.decimals == "exact":
			return decimal(c.GetScale()), asNumber
		}
	case fairfeedv1.Column_BIT:
		return bitColumn(min(max(c.GetLength(), 1), 64))
	case fairfeedv1.Column_YEAR, fairfeedv1.Column_DATE, fairfeedv1.Column_DATETIME, fairfeedv1.Column_TIMESTAMP, fairfeedv1.Column_TIME:
		return timeColumn(c)
	case fairfeedv1.Column_BINARY, fairfeedv1.Column_VARBINARY,
		fairfeedv1.Column_TINYBLOB, fairfeedv1.Column_BLOB, fairfeedv1.Column_MEDIUMBLOB, fairfeedv1.Column_LONGBLOB:
		return text, func(dst []byte, v row.Value) []byte { return v.AppendJSON(dst) }
	case fairfeedv1.Column_ENUM:
		return logical("string", "data.Enum", "allowed", strings.Join(c.Members, ",")), asText
	case fairfeedv1.Column_SET:
		return logical("string", "data.EnumSet", "allowed", strings.Join(c.Members, ",")), asText
	case fairfeedv1.Column_JSON:
		return logical("string", "data.Json"), asText
	case fairfeedv1.Column_VECTOR:
		text.Name = "io.debezium.data.TiDBVectorFloat32"
	}
	return text, asText
}

func asNumber(dst []byte, v row.Value) []byte { return v.AppendSQL(dst) }
func asText(dst []byte, v row.Value) []byte   { return appendText(dst, v.Bytes()) }

func bitColumn(bits uint32) (connectSchema, valueWriter) {
	if bits == 1 {
		return connectSchema{Type: "boolean"}, func(dst []byte, v row.Value) []byte { return strconv.AppendBool(dst, v.Uint64() != 0) }
	}
	return logical("bytes", "data.Bits", "length", strconv.Itoa(int(bits))), func(dst []byte, v row.Value) []byte {
		var bytes [8]byte
		binary.LittleEndian.PutUint64(bytes[:], v.Uint64())
		return append(base64.StdEncoding.AppendEncode(append(dst, '"'), bytes[:(bits+7)/8]), '"')
	}
}

func timeColumn(c *fairfeedv1.Column) (connectSchema, valueWriter) {
	// A date that no calendar has is null, or the epoch if the column cannot be that.
	noDate := "null"
	switch {
	case c.Nullable:
	case c.Type == fairfeedv1.Column_TIMESTAMP:
		noDate = `"1970-01-01T00:00:00Z"`
	default:
		noDate = "0"
	}
	countOf := func(unit time.Duration) valueWriter {
		return func(dst []byte, v row.Value) []byte {
			if t, ok := v.Time(); ok {
				return strconv.AppendInt(dst, t.UnixMicro()/unit.Microseconds(), 10)
			}
			return append(dst, noDate...)
		}
	}
	switch {
	case c.Type == fairfeedv1.Column_YEAR:
		return logical("int32", "time.Year"), asNumber
	case c.Type == fairfeedv1.Column_TIME:
		return logical("int64", "time.MicroTime"), func(dst []byte, v row.Value) []byte { return strconv.AppendInt(dst, v.Duration().Microseconds(), 10) }
	case c.Type == fairfeedv1.Column_DATE:
		return logical("int32", "time.Date"), countOf(24 * time.Hour)
	case c.Type == fairfeedv1.Column_DATETIME && c.GetScale() <= 3:
		return logical("int64", "time.Timestamp"), countOf(time.Millisecond)
	case c.Type == fairfeedv1.Column_DATETIME:
		return logical("int64", "time.MicroTimestamp"), countOf(time.Microsecond)
	}
	return logical("string", "time.ZonedTimestamp"), func(dst []byte, v row.Value) []byte {
		if _, ok := v.Time(); !ok {
			return append(dst, noDate...)
		}
		space := len(dst) + len(`"`+time.DateOnly)
		dst = v.AppendSQL(append(dst, '"'))
		dst[space] = 'T'
		return append(dst, `Z"`...)
	}
}
