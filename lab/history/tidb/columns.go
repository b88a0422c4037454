package tidb

import (
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"github.com/fairfeed/fairfeed/lab/history/chance"
	"github.com/fairfeed/fairfeed/lab/history/record"
	"github.com/fairfeed/fairfeed/lab/tidbenc"
)

// cell is a value as a consumer must get it, and as the store has it. Binary strings are spelled in hexadecimal.
type cell struct {
	text   string
	stored tidbenc.Value
}

var null = cell{string(record.Null), tidbenc.Null()}

func integer(n int64) cell { return cell{fmt.Sprint(n), tidbenc.Int(n)} }
func text(s string) cell   { return cell{s, tidbenc.String(s)} }

func decimal(s string) cell { return cell{s, tidbenc.Decimal(s, 14, 2)} }

// converted is what MODIFY COLUMN makes of an INT.
func converted(c cell) cell {
	if c == null {
		return c
	}
	return decimal(c.text + ".00")
}

// kind is a type of column.
type kind struct {
	// name is the API's.
	name  string
	field tidbenc.FieldType
	// hasDefaults says that a cell's text can stand as a default in a definition.
	hasDefaults bool
	draw        func(*rand.Rand) cell
}

func field(tp tidbenc.Type, length, scale, flags int) tidbenc.FieldType {
	return tidbenc.FieldType{Tp: tp, Flen: length, Decimal: scale, Flag: flags, Charset: "binary", Collate: "binary"}
}

func textField(tp tidbenc.Type, length int, members ...string) tidbenc.FieldType {
	return tidbenc.FieldType{Tp: tp, Flen: length, Charset: "utf8mb4", Collate: "utf8mb4_bin", Elems: members}
}

var (
	sizes = []string{"small", "medium", "large"}

	intKind     = &kind{"INT", field(tidbenc.TypeInt, 11, 0, 0), true, func(r *rand.Rand) cell { return integer(int64(int32(r.Uint32()) >> r.IntN(32))) }}
	bigintKind  = &kind{"BIGINT", field(tidbenc.TypeBigInt, 20, 0, 0), true, func(r *rand.Rand) cell { return integer(int64(r.Uint64()) >> r.IntN(64)) }}
	decimalKind = &kind{"DECIMAL", field(tidbenc.TypeDecimal, 14, 2, 0), true, func(r *rand.Rand) cell {
		return decimal(fmt.Sprintf("%d.%02d", r.Int64N(2e11)-1e11, r.IntN(100)))
	}}
	// Some rows pass 255 bytes, above which the store keeps a value apart from its lock.
	varcharKind = &kind{"VARCHAR", textField(tidbenc.TypeVarchar, 400), true, func(r *rand.Rand) cell {
		return text(strings.Repeat("é", chance.Pick(r, 0, 0, 1, 5, 130)) + fmt.Sprint(r.IntN(1e6)))
	}}
	kinds = []*kind{
		intKind, bigintKind, decimalKind, varcharKind,
		{"BIGINT", field(tidbenc.TypeBigInt, 20, 0, tidbenc.FlagUnsigned), true, func(r *rand.Rand) cell {
			n := r.Uint64() >> chance.Pick(r, 0, 20, 60)
			return cell{fmt.Sprint(n), tidbenc.Uint(n)}
		}},
		{"DOUBLE", field(tidbenc.TypeDouble, 22, -1, 0), true, func(r *rand.Rand) cell {
			f := float64(r.IntN(2e6)-1e6) / 64
			return cell{fmt.Sprint(f), tidbenc.Float(f)}
		}},
		{"DATETIME", field(tidbenc.TypeDatetime, 23, 3, 0), true, func(r *rand.Rand) cell {
			t := time.UnixMilli(r.Int64N(4e12)).UTC()
			return cell{t.Format(time.DateTime + ".000"), tidbenc.At(t).Value()}
		}},
		{"ENUM", textField(tidbenc.TypeEnum, 6, sizes...), true, func(r *rand.Rand) cell {
			i := r.IntN(len(sizes))
			return cell{sizes[i], tidbenc.Uint(uint64(i + 1))}
		}},
		{"VARBINARY", field(tidbenc.TypeVarchar, 16, 0, tidbenc.FlagBinary), false, func(r *rand.Rand) cell {
			b := []byte{0xff, 0, byte(r.Uint32()), byte(r.Uint32())}
			return cell{hex.EncodeToString(b), tidbenc.String(string(b))}
		}},
		{"JSON", field(tidbenc.TypeJSON, -1, 0, tidbenc.FlagBinary), false, func(r *rand.Rand) cell {
			n := r.Int64N(1e6)
			return cell{fmt.Sprintf(`{"n": [%d, true]}`, n), tidbenc.JSON(map[string]any{"n": []any{n, true}})}
		}},
	}
)

// column is one of a table's, in any state.
type column struct {
	id    int64
	name  string
	kind  *kind
	state tidbenc.State
	isKey bool
	// added is its value in rows that are older than it.
	added cell
	// source, unless 0, is the column from which a DDL is converting it.
	source int64
}
