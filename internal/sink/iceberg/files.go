package iceberg

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/deprecated"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/files"
)

const (
	dataFolder, metadataFolder = "data", "metadata"
	// namePattern begins the name of each file that the sink may remove. The number is that of the first state that could list it.
	namePattern = namePrefix + "%d-"
	namePrefix  = "ff-"

	contentData, contentPositions, contentKeys = 0, 1, 2

	// pageBytes is small, since a merge holds a page of each column of each file.
	pageBytes = 32 << 10
	// mostBounds is how many columns have their least and greatest values listed, by which queries skip files.
	mostBounds = 8
)

// file is a manifest's data_file. It never changes once it is written.
type file struct {
	Content     int      `avro:"content"`
	Path        string   `avro:"file_path"`
	Partition   struct{} `avro:"partition"`
	Rows        int64    `avro:"record_count"`
	Bytes       int64    `avro:"file_size_in_bytes"`
	Lower       *[]bound `avro:"lower_bounds"`
	Upper       *[]bound `avro:"upper_bounds"`
	EqualityIDs *[]int   `avro:"equality_ids"`

	// sequence orders the files: an equality delete takes the rows of lower ones.
	sequence int64
	// snapshot and addedAt are the id and the sequence number of the version that first listed it, or 0.
	snapshot, addedAt int64
	// isFull says that it could not have been larger.
	isFull bool
}

type bound struct {
	ID    int    `avro:"key"`
	Value []byte `avro:"value"`
}

// keys covers those of its rows. For position deletes it begins at the path of their data file.
func (f *file) keys() keys.Range {
	return keys.Range{Start: string((*f.Lower)[0].Value), End: keys.Next(string((*f.Upper)[0].Value))}
}

func withContent(all []*file, content int) []*file {
	return slices.DeleteFunc(slices.Clone(all), func(f *file) bool { return f.Content != content })
}

// folder writes a table's files for one state. It is safe for concurrent use.
type folder struct {
	*lake
	table name
	state uint64
}

func (f folder) newName(inside, extension string) string {
	return f.table.path(inside, fmt.Sprintf(namePattern, f.state)+rand.Text()[:12]+extension)
}

// cutter writes rows to files of one content and sequence. The rows ascend in one column, the key or the path.
type cutter struct {
	folder
	ctx      context.Context
	columns  []files.Column
	content  int
	sequence int64
	written  []*file

	// These are of the last of written, until it ends.
	upload   files.Upload
	rows     *files.RowWriter
	maxBytes int64
	sortKey  int
	lastKey  []byte
	extents  []extent
}

// extent has the least and the greatest value of a column of integers, dates or times.
type extent struct {
	column      int
	least, most int64
}

func (f folder) newCutter(ctx context.Context, columns []files.Column, content int, sequence int64) *cutter {
	c := &cutter{folder: f, ctx: ctx, columns: columns, content: content, sequence: sequence}
	if content == contentData {
		c.sortKey = len(columns) - 1
	}
	return c
}

func (c *cutter) begin(firstKey []byte) (err error) {
	name := c.newName(dataFolder, ".parquet")
	if c.upload, err = c.place.Begin(name); err != nil {
		return err
	}
	c.maxBytes = int64(c.part.Pace.Size())
	f := &file{Content: c.content, Path: c.uri(name), sequence: c.sequence, Lower: &[]bound{{c.columns[c.sortKey].ID, slices.Clone(firstKey)}}}
	if c.content == contentKeys {
		f.EqualityIDs = &[]int{keyColumn.ID}
	}
	c.written, c.rows, c.extents = append(c.written, f), files.NewRowWriter(c.upload, c.columns, c.compression, pageBytes), nil
	for i, column := range c.columns {
		stored := column.Node.Type()
		isDecimal := stored.ConvertedType() != nil && *stored.ConvertedType() == deprecated.Decimal // Its bounds would have another form.
		if (stored.Kind() == parquet.Int32 || stored.Kind() == parquet.Int64) && !isDecimal && len(c.extents) < mostBounds {
			c.extents = append(c.extents, extent{i, math.MaxInt64, math.MinInt64})
		}
	}
	return nil
}

func (c *cutter) write(values ...parquet.Value) error {
	if c.lastKey = append(c.lastKey[:0], values[c.sortKey].ByteArray()...); c.upload == nil {
		if err := c.begin(c.lastKey); err != nil {
			return err
		}
	}
	for i := range c.extents {
		if e, v := &c.extents[i], values[c.extents[i].column]; !v.IsNull() {
			e.least, e.most = min(e.least, integer(v)), max(e.most, integer(v))
		}
	}
	f := c.written[len(c.written)-1]
	f.Rows++
	if err := c.rows.Write(values); err != nil || c.content == contentPositions { // A data file has one such file, which is smaller.
		return err
	}
	if f.isFull = c.rows.Size() >= c.maxBytes; f.isFull || c.upload.Full() {
		return c.end(nil)
	}
	return nil
}

// integer widens a value of 32 bits.
func integer(v parquet.Value) int64 {
	if v.Kind() == parquet.Int32 {
		return int64(v.Int32())
	}
	return v.Int64()
}

// end makes the last file durable, or after a failure abandons it.
func (c *cutter) end(err error) error {
	upload := c.upload
	if c.upload = nil; upload == nil {
		return err
	}
	defer upload.Abandon()
	estimate := int(c.rows.Size())
	if err == nil {
		err = c.rows.End()
	}
	if err != nil {
		return err
	}
	f := c.written[len(c.written)-1]
	f.Bytes, f.Upper = c.rows.Size(), &[]bound{{c.columns[c.sortKey].ID, slices.Clone(c.lastKey)}}
	for _, e := range c.extents {
		if column := c.columns[e.column]; e.least <= e.most {
			width := column.Node.Type().Length() / 8
			*f.Lower = append(*f.Lower, bound{column.ID, binary.LittleEndian.AppendUint64(nil, uint64(e.least))[:width]})
			*f.Upper = append(*f.Upper, bound{column.ID, binary.LittleEndian.AppendUint64(nil, uint64(e.most))[:width]})
		}
	}
	return files.Finish(c.ctx, c.direct, c.part, upload, f.Bytes, estimate)
}
