package encoding

import (
	"bytes"
	"cmp"
	"fmt"
	"regexp"
	"strconv"
	"unicode/utf8"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/jsontext"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// Protocol is one of TiCDC's encodings of tables' rows. Every nowMillis is when the record is made.
type Protocol interface {
	// Shape is the same for protocols that write the same keys and payloads. Topics store it.
	Shape() string
	Table(*fairfeedv1.Table) Table
	// WithPlainKeys returns one whose keys' schemas say double or int64 in place of Decimal, for topics that have such keys.
	WithPlainKeys() Protocol
	// Unwrapped returns one that wraps no BIGINT UNSIGNED, whatever its values' schemas say, for topics that have such rows.
	Unwrapped() Protocol
	// AppendDeleteOf appends the delete of the row that an insert or an update has left. It reports false if Table wrote no such value.
	AppendDeleteOf(dst, value []byte, commitTS uint64, nowMillis int64) (_ []byte, ok bool)
	// Move returns the insert, into a table of another name, of the row that a record has left. It reports false if Table wrote no such record.
	// Avro's names are in a registry, so its records stay as they are.
	Move(key, value []byte, from, to *fairfeedv1.Table, commitTS uint64, nowMillis int64) (movedKey, movedValue []byte, ok bool)
	// OnlyKey returns a row's value with null for each column that its key lacks, for AppendDeleteOf. It returns nil if Table wrote no such record.
	OnlyKey(key, value []byte) []byte
	// Watermark returns the key and the value of TiCDC's message for one.
	Watermark(ts uint64, nowMillis int64) (key, value []byte)
	// DDL returns TiCDC's message for one, and whether that goes to every partition or to the first. Avro has none.
	DDL(_ DDL, nowMillis int64) (key, value []byte, everywhere bool)
	Hasher(*fairfeedv1.Table) *Hasher
	// Resembles reports whether a reader of this protocol could take a value that another program has written.
	Resembles(value []byte) bool
}

// Table writes the rows of one version of a table, and allocates nothing. Any goroutine may use it.
type Table interface {
	// AppendKey appends what tells the row with a key in the store, and these values, from all others of any table.
	AppendKey(dst, storeKey []byte, values []row.Value) []byte
	// CheckKey fails if other values could be written as the same key. It takes nil for no row.
	CheckKey(values []row.Value) error
	// Check is CheckKey for a row that is written. Unless the URI has substitute=true, it fails for any value that would become another.
	Check(values []row.Value) error
	// AppendValue needs an update's previous values. It appends nothing if the row's record is a tombstone.
	AppendValue(dst []byte, r *row.Row, nowMillis int64) []byte
}

var clusterID = regexp.MustCompile(`^[A-Za-z0-9_-]{1,128}$`)

// ParseBoth is Parse for a destination that also takes tables in a Protocol. That is nil if the parameters do not suit tables.
// With extension, the rows of canal-json and Avro have TiDB's own fields.
func ParseBoth(params *destination.Params, extension bool) (_ Options, suitsKeys bool, _ Protocol) {
	name := params.Choice("protocol", "", "raw", "debezium", "canal-json", "avro")
	options, schemas := parseFormats(params, name == "debezium")
	plain := debezium{cluster: "default", wrapped: schemas != "false", schemas: schemas != "false", decimals: "exact", unsigned: "exact"}
	d := debezium{
		cluster: cmp.Or(params.Text("cluster-id"), plain.cluster),
		wrapped: plain.wrapped, schemas: !params.Bool("debezium-disable-schema", false) && plain.schemas,
		decimals: params.Choice("debezium-decimal-handling-mode", plain.decimals, "exact", "double", "string"),
		unsigned: params.Choice("debezium-bigint-unsigned-handling-mode", plain.unsigned, "exact", "long", "string"),
	}
	z := parseZone(params)
	z.substitutes = params.Bool("substitute", false)
	a := avro{
		zone: z, extension: extension, decimals: params.Choice("avro-decimal-handling-mode", "precise", "precise", "string"),
		// TiCDC's default is long, which wraps values from 2^63 on.
		unsigned: params.Choice("avro-bigint-unsigned-handling-mode", "string", "string", "long"),
	}
	hasFormats := options.Keys != Bytes || options.Values != Bytes
	suitsKeys = name != "canal-json" && name != "avro" && d == plain && z.location == nil
	switch {
	case !clusterID.MatchString(d.cluster):
		params.Failf("cluster-id must be up to 128 letters, digits, '_' and '-'")
	case d != plain && name != "debezium":
		params.Failf("cluster-id and the parameters that begin with debezium- need protocol=debezium")
	case name != "avro" && (a.decimals != "precise" || a.unsigned != "string"):
		params.Failf("the parameters that begin with avro- need protocol=avro")
	case z.location != nil && (name == "debezium" || name == "raw"):
		params.Failf("time-zone is for canal-json and Avro, whose times have no mark")
	case schemas == "true" && !d.schemas:
		params.Failf("schemas=true cannot go with debezium-disable-schema=true")
	case hasFormats && !suitsKeys:
		params.Failf("key-format and value-format are for keys, and its protocol or other parameters are for tables")
	}
	d.lenient = z.substitutes
	switch {
	case hasFormats || name == "raw":
		return options, suitsKeys, nil
	case name == "debezium":
		return options, suitsKeys, d
	case name == "avro":
		return options, suitsKeys, a
	}
	return options, suitsKeys, canal{z, extension}
}

// members returns the text before each column's value in an object.
func members(columns []*fairfeedv1.Column) []string {
	names := make([]string, len(columns))
	for i, c := range columns {
		names[i] = "," + quoted(c.Name) + ":"
	}
	return names
}

func primaryKey(table *fairfeedv1.Table) (names []string) {
	if len(table.Indexes) > 0 && table.Indexes[0].Primary {
		for _, part := range table.Indexes[0].Parts {
			names = append(names, part.Column)
		}
	}
	return names
}

// endObject closes an object whose members, each after a comma, have been appended from an offset on.
func endObject(dst []byte, from int) []byte {
	if len(dst) == from {
		return append(dst, "{}"...)
	}
	dst[from] = '{'
	return append(dst, '}')
}

// appendRowID appends the members that stand in for a key's columns. EXCHANGE PARTITION can leave one row id in two partitions.
func appendRowID(dst, storeKey []byte) []byte {
	id, handle, _ := row.SplitKey(storeKey)
	dst = strconv.AppendInt(append(dst, `,"_tidb_rowid":`...), row.IntHandle(handle), 10)
	return strconv.AppendInt(append(dst, `,"_tidb_tid":`...), id, 10)
}

// rowKey is the columns of a table's key.
type rowKey struct {
	zone
	columns []*fairfeedv1.Column
	// keyColumns has places among those. It is nil if the row id stands in.
	keyColumns []int
	// replacesDates says that a date which no calendar has is written as another.
	replacesDates bool
}

func (k *rowKey) CheckKey(values []row.Value) error {
	if values == nil {
		return nil
	}
	for _, i := range k.keyColumns {
		switch c, v := k.columns[i], &values[i]; c.Type {
		case fairfeedv1.Column_DATE, fairfeedv1.Column_DATETIME, fairfeedv1.Column_TIMESTAMP:
			if _, valid := v.Time(); !valid && k.replacesDates {
				return fmt.Errorf("its key's column %q has a date that no calendar has, which Debezium cannot tell from others, as protocol=canal-json can", c.Name)
			}
			if err := k.checkUnique(c, v); err != nil {
				return err
			}
		default:
			if v.Kind() == row.Text && !utf8.Valid(v.Bytes()) {
				return fmt.Errorf("its key's column %q has text that is not UTF-8, which its record cannot tell from other text unless the column is VARBINARY", c.Name)
			}
		}
	}
	return nil
}

func (k *rowKey) Check(values []row.Value) error {
	if err := k.CheckKey(values); err != nil || k.substitutes {
		return err
	}
	for i := range values {
		switch v := &values[i]; v.Kind() {
		case row.Date, row.DateTime:
			if _, valid := v.Time(); !valid && k.replacesDates {
				return fmt.Errorf("its column %q has a date that no calendar has, which Debezium cannot write; "+
					"add substitute=true to the URI to write null or 1970-01-01", k.columns[i].Name)
			}
		case row.Text:
			if !utf8.Valid(v.Bytes()) {
				return fmt.Errorf("its column %q has text that is not UTF-8; add substitute=true to the URI to read that as Latin-1", k.columns[i].Name)
			}
		}
	}
	return nil
}

func quoted(text string) string { return string(appendText(nil, []byte(text))) }

// appendText takes text that is not UTF-8 to be Latin-1, since TiDB lets a latin1 column hold any bytes.
func appendText(dst, text []byte) []byte {
	switch {
	case jsontext.IsPlain(text):
		return append(append(append(dst, '"'), text...), '"')
	case utf8.Valid(text):
		return jsontext.AppendString(dst, text)
	}
	return jsontext.AppendLatin1(dst, text)
}

func appendMillis(dst []byte, ts uint64) []byte {
	return strconv.AppendInt(dst, tso.Time(ts).UnixMilli(), 10)
}

// cutAt divides text at the first of each mark in turn, and leaves the marks out. It is safe for marks that have a quote and a
// colon, and could be no column's name and value: within a string every quote is escaped.
func cutAt(pieces [][]byte, text []byte, marks ...string) (rest []byte, ok bool) {
	for i, mark := range marks {
		if pieces[i], text, ok = bytes.Cut(text, []byte(mark)); !ok {
			return nil, false
		}
	}
	return text, true
}
