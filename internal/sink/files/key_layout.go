package files

import (
	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/compress"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
)

// The columns, in the order of their names, which is how parquet.Group stores them.
const (
	commitTimeColumn = iota
	commitTSColumn
	keyColumn
	opColumn
	previousColumn
	valueColumn
)

// rowOverheadBytes stands for the columns of fixed size.
const rowOverheadBytes = 16

// keyLayout is that of a subscription to keys.
type keyLayout struct {
	encoder *encoding.Encoder
	ops     map[fairfeedv1.Change_Op]parquet.Value
}

func newParquetWriter(encoder *encoding.Encoder, codec compress.Codec) *parquetWriter {
	l := &keyLayout{encoder: encoder.WithWholeCharacters(), ops: map[fairfeedv1.Change_Op]parquet.Value{}}
	for op := range fairfeedv1.Change_Op_name {
		l.ops[fairfeedv1.Change_Op(op)] = parquet.ValueOf(encoding.OpName(fairfeedv1.Change_Op(op)))
	}
	return newLayoutWriter(l, codec, allPagesBytes)
}

func (l *keyLayout) columns() parquet.Node {
	return parquet.Group{
		"commit_time":    parquet.Timestamp(parquet.Millisecond),
		"commit_ts":      parquet.Int(64),
		"key":            leaf(l.encoder.Keys),
		"op":             parquet.Encoded(parquet.String(), &parquet.RLEDictionary),
		"previous_value": parquet.Optional(leaf(l.encoder.Values)),
		"value":          parquet.Optional(leaf(l.encoder.Values)),
	}
}

func (*keyLayout) isLong(column int) bool { return column == previousColumn || column == valueColumn }

func leaf(format encoding.Format) parquet.Node {
	switch format {
	case encoding.Bytes:
		return parquet.Leaf(parquet.ByteArrayType)
	case encoding.JSON:
		return parquet.JSON()
	default:
		return parquet.String()
	}
}

func (l *keyLayout) add(run [][]parquet.Value, c *change.Change) (rowBytes int, _ error) {
	fields, err := l.encoder.Fields(c)
	if err != nil {
		return 0, err
	}
	*next(&run[commitTimeColumn]) = parquet.Int64Value(tso.Time(c.CommitTS).UnixMilli())
	*next(&run[commitTSColumn]) = parquet.Int64Value(int64(c.CommitTS))
	*next(&run[keyColumn]) = parquet.ByteArrayValue(fields.Key)
	*next(&run[opColumn]) = l.ops[c.Op]
	setOptional(next(&run[previousColumn]), fields.Previous)
	setOptional(next(&run[valueColumn]), fields.Value)
	return len(fields.Key) + len(fields.Value) + len(fields.Previous) + rowOverheadBytes, nil
}

func (*keyLayout) release() {}
