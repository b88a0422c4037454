package binlog

import (
	"math"
	"strings"
	"time"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/simplifiedchinese"

	"github.com/fairfeed/fairfeed/lab/tidbenc"
)

// The log has its own numbers for the types that can hold fractions of a second.
const loggedTimestamp, loggedDatetime, loggedTime tidbenc.Type = 17, 18, 19

// loggedArray is the hidden column of an index over a JSON array.
const loggedArray tidbenc.Type = 20

// cellFormat is how the log writes a column.
type cellFormat struct {
	logged tidbenc.Type
	// size is the bytes of a number, of a string's length, or of a fraction of a second.
	size             int
	precision, scale int
}

var integerBytes = map[tidbenc.Type]int{tidbenc.TypeTinyInt: 1, tidbenc.TypeSmallInt: 2, tidbenc.TypeMediumInt: 3, tidbenc.TypeInt: 4, tidbenc.TypeBigInt: 8}

func parseCellFormat(logged tidbenc.Type, details *cursor) cellFormat {
	f := cellFormat{logged: logged, size: integerBytes[logged]}
	switch logged {
	case tidbenc.TypeFloat, tidbenc.TypeDouble, tidbenc.TypeText, tidbenc.TypeJSON:
		f.size = int(details.little(1))
	case loggedTimestamp, loggedDatetime, loggedTime:
		f.size = int(details.little(1)+1) / 2
	case tidbenc.TypeDecimal:
		f.precision, f.scale = int(details.little(1)), int(details.little(1))
	case tidbenc.TypeBit:
		f.size = int(min(details.little(1), 1) + details.little(1))
	case tidbenc.TypeVarchar:
		f.size = 1 + int(min(details.little(2)>>8, 1))
	case loggedArray:
		f.logged, f.size = tidbenc.TypeJSON, 4
		details.take(map[tidbenc.Type]int{tidbenc.TypeVarchar: 3, tidbenc.TypeDecimal: 2, loggedDatetime: 1, loggedTime: 1}[tidbenc.Type(details.little(1))])
	case tidbenc.TypeChar:
		// The first byte is the true type, altered if a CHAR can exceed 255 bytes.
		switch actual, size := tidbenc.Type(details.little(1)), int(details.little(1)); actual {
		case tidbenc.TypeEnum, tidbenc.TypeSet:
			f.logged, f.size = actual, size
		case tidbenc.TypeChar:
			f.size = 1
		default:
			f.size = 2
		}
	}
	return f
}

func (c *cursor) cell(f cellFormat, t *tidbenc.FieldType) tidbenc.Value {
	switch f.logged {
	case tidbenc.TypeFloat:
		return tidbenc.Float(float64(math.Float32frombits(uint32(c.little(4)))))
	case tidbenc.TypeDouble:
		return tidbenc.Float(math.Float64frombits(c.little(8)))
	case tidbenc.TypeDecimal:
		return tidbenc.PackedDecimal(c.take(tidbenc.DecimalBytes(f.precision, f.scale)), f.precision, f.scale)
	case tidbenc.TypeBit:
		return tidbenc.Uint(c.big(f.size))
	case tidbenc.TypeEnum, tidbenc.TypeSet:
		return tidbenc.Uint(c.little(f.size))
	case tidbenc.TypeYear:
		year := int64(c.little(1))
		return tidbenc.Int(year + 1900*min(year, 1))
	case tidbenc.TypeDate:
		n := int(c.little(3))
		return tidbenc.DateTime{Year: n >> 9, Month: n >> 5 & 15, Day: n & 31}.Value()
	case loggedTimestamp:
		at := time.Unix(int64(c.big(4)), 1000*microseconds(int64(c.big(f.size)), f.size))
		if at.UnixNano() == 0 {
			return tidbenc.DateTime{}.Value()
		}
		return tidbenc.At(at.UTC()).Value()
	case loggedDatetime:
		return unpackDateTime(c.packedTime(5, f.size)).Value()
	case loggedTime:
		return tidbenc.Duration(unpackDuration(c.packedTime(3, f.size)))
	case tidbenc.TypeJSON:
		return tidbenc.JSON(parseJSON(c.counted(f.size)))
	case tidbenc.TypeChar, tidbenc.TypeVarchar, tidbenc.TypeText:
		s := Charsets[t.Charset](c.counted(f.size))
		if f.logged == tidbenc.TypeChar && t.Charset == "binary" {
			s += strings.Repeat("\x00", t.Flen-len(s))
		}
		return tidbenc.String(s)
	}
	if t.Flag&tidbenc.FlagUnsigned != 0 {
		return tidbenc.Uint(c.little(f.size))
	}
	return tidbenc.Int(c.signed(f.size))
}

// microseconds scales a fraction of a second, which has two digits to each byte.
func microseconds(fraction int64, size int) int64 {
	return fraction * [...]int64{0, 10000, 100, 1}[size]
}

// packedTime returns a time as MySQL holds it in memory and in JSON: signed, with 24 bits of microseconds.
func (c *cursor) packedTime(wholeSize, fractionSize int) int64 {
	size, sign := wholeSize+fractionSize, int64(1)
	n := int64(c.big(size) - 1<<(8*size-1))
	if n < 0 {
		n, sign = -n, -1
	}
	return sign * (n>>(8*fractionSize)<<24 | microseconds(n&(1<<(8*fractionSize)-1), fractionSize))
}

func unpackDateTime(packed int64) tidbenc.DateTime {
	bits := func(from, width int) int { return int(packed >> from & (1<<width - 1)) }
	return tidbenc.DateTime{
		Year: bits(46, 17) / 13, Month: bits(46, 17) % 13, Day: bits(41, 5),
		Hour: bits(36, 5), Minute: bits(30, 6), Second: bits(24, 6), Microsecond: bits(0, 24),
	}
}

func unpackDuration(packed int64) time.Duration {
	if packed < 0 {
		return -unpackDuration(-packed)
	}
	seconds := packed>>36*3600 + packed>>30&63*60 + packed>>24&63
	return time.Duration(seconds*1e6+packed&0xffffff) * time.Microsecond
}

// Charsets converts each of TiDB's character sets to what it stores, which is UTF-8.
var Charsets = map[string]func([]byte) string{
	"binary": asIs, "ascii": asIs, "utf8": asIs, "utf8mb4": asIs, "latin1": fromLatin1, "gbk": fromChinese, "gb18030": fromChinese,
}

func asIs(b []byte) string { return string(b) }

// MySQL's latin1 is Windows-1252, with its five gaps filled by control characters.
func fromLatin1(b []byte) string {
	characters := make([]rune, len(b))
	for i := range b {
		if characters[i] = charmap.Windows1252.DecodeByte(b[i]); characters[i] == utf8.RuneError {
			characters[i] = rune(b[i])
		}
	}
	return string(characters)
}

func fromChinese(b []byte) string {
	b, _ = simplifiedchinese.GB18030.NewDecoder().Bytes(b) // it replaces what it cannot convert
	return string(b)
}
