package encoding

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"math"
	"math/big"
	"math/bits"
	"strconv"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

type avroType struct {
	Type        string            `json:"type"`
	Parameters  map[string]string `json:"connect.parameters"`
	LogicalType string            `json:"logicalType,omitempty"`
	Precision   uint32            `json:"precision,omitempty"`
	Scale       *uint32           `json:"scale,omitempty"`
}

const firstBranch, secondBranch = "\x00", "\x02"

// field gives a column its default, without which a registry would not let it be added. That has the type of a union's first branch.
func (a avro) field(c *fairfeedv1.Column) avroField {
	kind, write := a.typeOf(c)
	f := avroField{Name: avroName(c.Name), Type: kind, write: write}
	if v, ok := row.Default(c); ok && !v.IsNull() && kind.LogicalType == "" {
		f.Default = new(avroDefault(kind.Type, write(nil, v)))
	} else if strings.HasPrefix(c.DefaultExpression, "CURRENT_TIMESTAMP") && kind.Type == "string" {
		f.Default = new(any("CURRENT_TIMESTAMP"))
	}
	switch {
	case c.Nullable && f.Default == nil:
		f.Default, f.Type, f.null, f.branch = new(any), []any{"null", kind}, firstBranch, secondBranch
	case c.Nullable:
		f.Type, f.null, f.branch = []any{kind, "null"}, secondBranch, firstBranch
	}
	return f
}

// avroDefault returns a value that has been written, as a schema spells it.
func avroDefault(kind string, written []byte) any {
	number, size := binary.Varint(written)
	switch kind {
	case "float":
		return math.Float32frombits(binary.LittleEndian.Uint32(written))
	case "double":
		return math.Float64frombits(binary.LittleEndian.Uint64(written))
	case "string":
		return string(written[size:])
	case "bytes":
		return string(fromLatin1(written[size:]))
	}
	return json.Number(strconv.FormatInt(number, 10))
}

func (a avro) typeOf(c *fairfeedv1.Column) (avroType, valueWriter) {
	named := func(kind, tidbType string) avroType {
		return avroType{Type: kind, Parameters: map[string]string{"tidb_type": tidbType}}
	}
	text, sign := named("string", c.Type.String()), ""
	if c.Unsigned {
		sign = " UNSIGNED"
	}
	switch kind, _ := row.Describe(c); {
	case c.Type == fairfeedv1.Column_YEAR:
		return named("int", "YEAR"), avroLong
	case c.Type == fairfeedv1.Column_BIGINT && c.Unsigned && a.unsigned == "string":
		return named("string", "BIGINT"+sign), avroSQL
	case c.Type == fairfeedv1.Column_BIGINT:
		return named("long", "BIGINT"+sign), avroLong
	case c.Type == fairfeedv1.Column_INT && c.Unsigned:
		return named("long", "INT"+sign), avroLong
	case kind == row.Int || kind == row.Uint:
		return named("int", "INT"+sign), avroLong
	case kind == row.Float:
		return named("float", "FLOAT"), avroFloat
	case kind == row.Double:
		return named("double", "DOUBLE"), avroDouble
	case kind == row.Bit:
		text.Type, text.Parameters["length"] = "bytes", strconv.Itoa(int(max(c.GetLength(), 1)))
		return text, avroBits
	case kind == row.Decimal && a.decimals == "precise":
		text.Type, text.LogicalType, text.Precision, text.Scale = "bytes", "decimal", cmp.Or(c.GetLength(), 10), new(c.GetScale())
		return text, avroDecimal(int(c.GetScale()))
	case kind == row.Binary:
		return named("bytes", "BLOB"), func(dst []byte, v row.Value) []byte { return avroBytes(dst, v.Bytes()) }
	case kind == row.Text:
		return named("string", "TEXT"), avroText
	case kind == row.Vector:
		return named("string", "TiDBVECTORFloat32"), avroText
	case kind == row.Enum || kind == row.Set:
		var members []string
		for _, member := range c.Members {
			members = append(members, strings.ReplaceAll(member, ",", `\,`))
		}
		text.Parameters["allowed"] = strings.Join(members, ",")
	case a.shifts(c):
		return text, func(dst []byte, v row.Value) []byte { return avroSQL(dst, v.In(a.location)) }
	case kind == row.Date || kind == row.DateTime || kind == row.Time:
		return text, avroSQL
	}
	return text, avroText
}

func avroLong(dst []byte, v row.Value) []byte { return binary.AppendVarint(dst, v.Int64()) }

func avroFloat(dst []byte, v row.Value) []byte {
	return binary.LittleEndian.AppendUint32(dst, math.Float32bits(float32(v.Float64())))
}

func avroDouble(dst []byte, v row.Value) []byte {
	return binary.LittleEndian.AppendUint64(dst, math.Float64bits(v.Float64()))
}

func avroBytes(dst, data []byte) []byte {
	return append(binary.AppendVarint(dst, int64(len(data))), data...)
}

func avroText(dst []byte, v row.Value) []byte {
	if utf8.Valid(v.Bytes()) {
		return avroBytes(dst, v.Bytes())
	}
	return avroBytes(dst, fromLatin1(v.Bytes()))
}

func fromLatin1(data []byte) []byte {
	text, _ := charmap.ISO8859_1.NewDecoder().Bytes(data) // Every byte is a character.
	return text
}

// avroSQL is for integers and times, which are short.
func avroSQL(dst []byte, v row.Value) []byte {
	var space [32]byte
	return avroBytes(dst, v.AppendSQL(space[:0]))
}

func avroBits(dst []byte, v row.Value) []byte {
	return avroBigEndian(dst, v.Uint64(), max(bits.Len64(v.Uint64())+7, 8)/8)
}

func avroBigEndian(dst []byte, n uint64, size int) []byte {
	var space [8]byte
	return avroBytes(dst, binary.BigEndian.AppendUint64(space[:0], n)[8-size:])
}

// avroDecimal writes the unscaled number in the fewest bytes of two's complement.
func avroDecimal(scale int) valueWriter {
	const digitsInWord = 18
	return func(dst []byte, v row.Value) []byte {
		var space [96]byte
		magnitude, negative := bytes.CutPrefix(v.Bytes(), []byte("-"))
		whole, fraction, _ := bytes.Cut(magnitude, []byte("."))
		digits := append(append(space[:0], whole...), fraction[:min(len(fraction), scale)]...)
		for range scale - len(fraction) {
			digits = append(digits, '0')
		}
		if len(digits) > digitsInWord {
			return avroBytes(dst, twosComplement(string(digits), negative))
		}
		n, _ := strconv.ParseInt(string(digits), 10, 64) // A decimal has only digits.
		if negative {
			n = -n
		}
		return avroBigEndian(dst, uint64(n), bits.Len64(uint64(n^n>>63))/8+1)
	}
}

func twosComplement(digits string, negative bool) []byte {
	n, _ := new(big.Int).SetString(digits, 10)
	if negative = negative && n.Sign() > 0; negative {
		n.Sub(n, big.NewInt(1))
	}
	data := n.FillBytes(make([]byte, n.BitLen()/8+1))
	for i := 0; negative && i < len(data); i++ {
		data[i] = ^data[i]
	}
	return data
}
