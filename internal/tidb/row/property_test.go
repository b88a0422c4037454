package row

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/tikv/client-go/v2/util/codec"
	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

var le = binary.LittleEndian

// cell is a column with a value: as SQL prints it, in format 2, and as a datum.
type cell struct {
	column, text  string
	stored, datum []byte
}

func signedCell(column, text string, n int64) cell {
	size := 1
	for size < 8 && n != n<<(64-8*size)>>(64-8*size) {
		size *= 2
	}
	return cell{column, text, le.AppendUint64(nil, uint64(n))[:size], binary.AppendVarint([]byte{8}, n)}
}

func unsignedCell(column, text string, n uint64) cell {
	size := 1
	for size < 8 && n>>(8*size) != 0 {
		size *= 2
	}
	return cell{column, text, le.AppendUint64(nil, n)[:size], binary.AppendUvarint([]byte{9}, n)}
}

func flaggedCell(column, text string, flag byte, stored []byte) cell {
	return cell{column, text, stored, append([]byte{flag}, stored...)}
}

func textCell(text string) cell {
	return cell{"type: TEXT", text, []byte(text), append(binary.AppendVarint([]byte{2}, int64(len(text))), text...)}
}

func randomDecimal(r *rand.Rand) cell {
	whole, scale := r.IntN(36), 1+r.IntN(30)
	if whole > 0 && r.IntN(4) == 0 {
		scale = 0
	}
	counts := slices.Concat([]int{whole % 9}, slices.Repeat([]int{9}, whole/9+scale/9), []int{scale % 9})
	var stored []byte
	digits := ""
	for _, count := range slices.DeleteFunc(counts, func(n int) bool { return n == 0 }) {
		n := r.Uint32N(uint32(math.Pow10(count))) >> r.IntN(2*count)
		digits += fmt.Sprintf("%0*d", count, n)
		stored = append(stored, binary.BigEndian.AppendUint32(nil, n)[4-min((count+1)/2, 4):]...)
	}
	text := strings.TrimLeft(digits[:whole], "0") + "." + digits[whole:]
	if text[0] == '.' {
		text = "0" + text
	}
	if strings.Trim(digits, "0") != "" && r.IntN(2) == 0 {
		text = "-" + text
		for i := range stored {
			stored[i] = ^stored[i]
		}
	}
	stored[0] ^= 0x80
	return flaggedCell("type: DECIMAL", strings.TrimSuffix(text, "."), 6, append([]byte{byte(whole + scale), byte(scale)}, stored...))
}

func randomJSON(r *rand.Rand, depth int) (kind byte, body []byte, text string) {
	switch n := r.Int64() - 1<<62; r.IntN(4 + 2*min(depth, 2)) {
	case 0:
		return 4, []byte{byte(n & 1)}, []string{"null", "true"}[n&1]
	case 1:
		return 9, le.AppendUint64(nil, uint64(n)), fmt.Sprint(n)
	case 2:
		return 11, le.AppendUint64(nil, math.Float64bits(float64(n%99)/2)), fmt.Sprintf("%.1f", float64(n%99)/2)
	case 3:
		s := strings.Repeat("é\"\n", r.IntN(50))
		return 12, append(binary.AppendUvarint(nil, uint64(len(s))), s...), strconv.Quote(s)
	}
	count, kind, format := r.IntN(4), byte(3), "[%s]"
	var keyEntries, valueEntries, data []byte
	texts := make([]string, count)
	if r.IntN(2) == 0 {
		kind, format = 1, "{%s}"
		for i := range count {
			keyEntries = le.AppendUint16(le.AppendUint32(keyEntries, uint32(8+11*count+i)), 1)
			data, texts[i] = append(data, 'a'+byte(i)), fmt.Sprintf(`"%c": `, 'a'+i)
		}
	}
	start := 8 + len(keyEntries) + 5*count
	for i := range count {
		kind, body, text := randomJSON(r, depth-1)
		if texts[i] += text; kind == 4 {
			valueEntries = append(valueEntries, kind, body[0], 0, 0, 0)
		} else {
			valueEntries, data = le.AppendUint32(append(valueEntries, kind), uint32(start+len(data))), append(data, body...)
		}
	}
	header := le.AppendUint32(le.AppendUint32(nil, uint32(count)), uint32(start+len(data)))
	return kind, slices.Concat(header, keyEntries, valueEntries, data), fmt.Sprintf(format, strings.Join(texts, ", "))
}

func randomCell(r *rand.Rand, choice int) cell {
	n := r.Uint64() >> r.IntN(64)
	switch choice {
	case 0:
		signed := int64(r.Uint64()) >> r.IntN(64)
		return signedCell("type: BIGINT", fmt.Sprint(signed), signed)
	case 1:
		return textCell(strings.Repeat("é", int(n%100)))
	case 2:
		y, mo, d, h, mi, s, ms := n%10000, r.Uint64N(13), r.Uint64N(32), r.Uint64N(24), r.Uint64N(60), r.Uint64N(60), r.Uint64N(1000)
		packed := (((((y*13+mo)*32+d)*32+h)*64+mi)*64+s)<<24 + ms*1000
		return unsignedCell("type: DATETIME scale: 3", fmt.Sprintf("%04d-%02d-%02d %02d:%02d:%02d.%03d", y, mo, d, h, mi, s, ms), packed)
	case 3:
		return randomDecimal(r)
	case 4:
		return unsignedCell(`type: ENUM members: ["a", "b"]`, []string{"", "a", "b"}[n%3], n%3)
	case 5:
		return unsignedCell(`type: SET members: ["a", "b"]`, []string{"", "a", "b", "a,b"}[n%4], n%4)
	case 6:
		return unsignedCell("type: BIGINT unsigned: true", fmt.Sprint(n), n)
	case 7:
		f := float64(float32(r.NormFloat64()))
		return flaggedCell("type: FLOAT", strconv.FormatFloat(f, 'f', -1, 32), 5, codec.EncodeUint(nil, math.Float64bits(f)^(uint64(int64(math.Float64bits(f))>>63)|1<<63)))
	case 8:
		s := 1 + r.Int64N(839*3600-1)
		return signedCell("type: TIME", fmt.Sprintf("-%02d:%02d:%02d", s/3600, s/60%60, s%60), -s*1e9)
	case 9:
		kind, body, text := randomJSON(r, 3)
		return flaggedCell("type: JSON", text, 10, append([]byte{kind}, body...))
	case 10:
		return flaggedCell("type: VECTOR", "[0.1,-2]", 20, le.AppendUint32(le.AppendUint32([]byte{2, 0, 0, 0}, math.Float32bits(0.1)), math.Float32bits(-2)))
	default:
		return cell{column: `type: INT nullable: true original_default: "1"`, text: "NULL", datum: []byte{0}}
	}
}

const cellChoices = 12

// encode gives cell i the id (i+1)*stride.
func encode(cells []cell, stride, checksums int) (format1, format2 []byte) {
	var ids, nullIDs, ends, data []byte
	flags, idBytes, endBytes := byte(0), 1, 2
	if len(cells)*stride > 255 {
		flags, idBytes, endBytes = 1, 4, 4
	}
	for i, c := range cells {
		id := (i + 1) * stride
		format1 = slices.Concat(binary.AppendVarint([]byte{8}, int64(id)), c.datum, format1)
		if c.datum[0] == 0 {
			nullIDs = append(nullIDs, le.AppendUint32(nil, uint32(id))[:idBytes]...)
			continue
		}
		ids, data = append(ids, le.AppendUint32(nil, uint32(id))[:idBytes]...), append(data, c.stored...)
		ends = append(ends, le.AppendUint32(nil, uint32(len(data)))[:endBytes]...)
	}
	if checksums > 0 {
		flags, data = flags|2, append(append(data, byte(8*(checksums-1))), make([]byte, 4*checksums)...)
	}
	header := le.AppendUint16(le.AppendUint16([]byte{0x80, flags}, uint16(len(ids)/idBytes)), uint16(len(nullIDs)/idBytes))
	return format1, slices.Concat(header, ids, nullIDs, ends, data)
}

// randomRow's table has the row's columns in another order, and has dropped some.
func randomRow(t testing.TB, seed uint64) (table *fairfeedv1.Table, formats [2][]byte, want string) {
	r := rand.New(rand.NewPCG(seed, 0))
	cells, stride := make([]cell, 1+r.IntN(12)), 1+r.IntN(40)
	for i := range cells {
		cells[i] = randomCell(r, r.IntN(cellChoices))
	}
	formats[0], formats[1] = encode(cells, stride, r.IntN(3))
	var columns, texts []string
	for _, i := range r.Perm(len(cells))[r.IntN(len(cells))/3:] {
		columns, texts = append(columns, fmt.Sprint(cells[i].column, " id: ", (i+1)*stride)), append(texts, cells[i].text)
	}
	return define(t, "", columns...), formats, strings.Join(texts, "|")
}

func TestRandomRowsComeBackFromBothFormats(t *testing.T) {
	key := unhex(t, firstRow)
	for seed := range uint64(3000) {
		table, formats, want := randomRow(t, seed)
		for i, value := range formats {
			if got, err := decode(table, key, value); err != nil || got != want {
				t.Fatalf("seed %d, format %d: got %q (error: %v), want %q", seed, i+1, got, err, want)
			}
		}
		if got, err := decode(table, key, formats[1][:int(seed)%len(formats[1])]); err == nil {
			t.Fatalf("seed %d: a part of the row decodes as %q", seed, got)
		}
	}
}

func FuzzDecode(f *testing.F) {
	for seed := range uint64(40) {
		table, formats, _ := randomRow(f, seed)
		key := unhex(f, firstRow)
		if seed%4 == 0 {
			table.Handle, table.Indexes = fairfeedv1.Table_COMMON, []*fairfeedv1.Index{{Primary: true, Parts: []*fairfeedv1.Index_Part{{Column: "c1"}}}}
			key = append(key[:prefixBytes], formats[0][2:]...)
		}
		definition, _ := proto.Marshal(table)
		f.Add(definition, key, formats[seed%2])
	}
	f.Fuzz(func(t *testing.T, definition, key, value []byte) {
		table := new(fairfeedv1.Table)
		if proto.Unmarshal(definition, table) != nil {
			return
		}
		d, err := NewDecoder(table)
		if err != nil {
			return
		}
		var b Buffer
		values, _ := d.Decode(&b, key, value)
		if input := len(definition) + len(table.Columns)*len(key) + len(value); len(b.text) > 16*input {
			t.Fatalf("%d bytes printed as %d", input, len(b.text))
		}
		for _, v := range values {
			if _, err := proto.Marshal(v.Proto()); err != nil || v.Kind() == JSON && !json.Valid(v.text) {
				t.Fatalf("%q cannot be sent: %v", v, err)
			}
		}
	})
}

func BenchmarkDecode(b *testing.B) {
	r := rand.New(rand.NewPCG(1, 0))
	shapes := map[string][]cell{"sysbench": {randomCell(r, 0), textCell(strings.Repeat("c", 119)), textCell(strings.Repeat("p", 59))}}
	for i := range 60 {
		shapes["wide"] = append(shapes["wide"], randomCell(r, i%cellChoices))
	}
	for _, choice := range []int{0, 0, 0, 1, 1, 2, 2, 3, 4, 6} {
		shapes["order"] = append(shapes["order"], randomCell(r, choice))
	}
	for name, cells := range shapes {
		var columns []string
		for _, c := range cells {
			columns = append(columns, c.column)
		}
		d, _ := NewDecoder(define(b, keyed("INTEGER", fmt.Sprintf(`"c%d"`, len(cells)+1)), append(columns, "type: INT")...))
		key, buffer := unhex(b, firstRow), new(Buffer)
		format1, format2 := encode(cells, 1, 0)
		for i, value := range [][]byte{format1, format2} {
			b.Run(fmt.Sprintf("%s/format%d", name, i+1), func(b *testing.B) {
				b.ReportAllocs()
				b.SetBytes(int64(len(value)))
				for b.Loop() {
					buffer.Reset()
					if _, err := d.Decode(buffer, key, value); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}
