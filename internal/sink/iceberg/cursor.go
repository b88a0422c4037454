package iceberg

import (
	"bytes"
	"cmp"
	"container/heap"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"

	"github.com/fairfeed/fairfeed/internal/sink/files"
)

// cursor reads some columns of a file, row by row. It fetches what it needs of each row group in one request.
type cursor struct {
	*file
	ctx   context.Context
	place files.Place
	name  string

	opened *parquet.File
	// readers is by the columns that were asked for. groups counts the row groups begun, and left is what remains of the last.
	readers []columnReader
	groups  int
	left    int64
	// fetched has the file's bytes from fetchedAt.
	fetched   []byte
	fetchedAt int64

	// row lasts until the next. Its key is its last value, and position is its number in the file.
	row      []parquet.Value
	key      []byte
	position int64
	// rowSequence is the file's, unless it has a sequenceColumn.
	rowSequence int64
}

type columnReader struct {
	// index is -1 if the file lacks the column, which is then NULL.
	index  int
	isLong bool
	values parquet.ColumnChunkValueReader
	buffer []parquet.Value
	unread []parquet.Value
}

func (l *lake) openCursor(ctx context.Context, f *file, columns ...files.Column) (c *cursor, err error) {
	c = &cursor{file: f, ctx: ctx, place: l.place, position: -1, rowSequence: f.sequence, row: make([]parquet.Value, len(columns))}
	if c.name, err = l.nameIn(f.Path); err != nil {
		return nil, err
	}
	c.opened, err = parquet.OpenFile(c, f.Bytes, parquet.SkipPageIndex(true), parquet.SkipBloomFilters(true), parquet.SkipMagicBytes(true))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", f.Path, err)
	}
	for _, wanted := range columns {
		index := slices.IndexFunc(c.opened.Root().Columns(), func(stored *parquet.Column) bool { return stored.ID() == wanted.ID })
		if index < 0 && wanted.ID == keyColumn.ID {
			return nil, fmt.Errorf("%s has no column %s", f.Path, wanted.Name)
		}
		c.readers = append(c.readers, columnReader{index: index, isLong: wanted.Node.Type().Kind() == parquet.Int64})
	}
	return c, nil
}

func (c *cursor) ReadAt(into []byte, offset int64) (int, error) {
	if within := offset - c.fetchedAt; within >= 0 && within+int64(len(into)) <= int64(len(c.fetched)) {
		return copy(into, c.fetched[within:]), nil
	}
	data, err := c.place.ReadRange(c.ctx, c.name, offset, int64(len(into)))
	if err != nil {
		return 0, err
	}
	return copy(into, data), nil
}

func (c *cursor) beginGroup() (err error) {
	group, from, to := c.opened.RowGroups()[c.groups], int64(math.MaxInt64), int64(0)
	for i := range c.readers {
		if r := &c.readers[i]; r.index >= 0 {
			chunk := &c.opened.Metadata().RowGroups[c.groups].Columns[r.index].MetaData
			start := cmp.Or(chunk.DictionaryPageOffset, chunk.DataPageOffset)
			from, to = min(from, start), max(to, start+chunk.TotalCompressedSize)
			r.values = parquet.NewColumnChunkValueReader(group.ColumnChunks()[r.index])
		}
	}
	c.groups, c.left, c.fetchedAt = c.groups+1, group.NumRows(), from
	c.fetched, err = c.place.ReadRange(c.ctx, c.name, from, to-from)
	return cmp.Or(err, c.ctx.Err())
}

// errEnd is not io.EOF, which a broken connection gives too.
var errEnd = errors.New("the file has no more rows")

func (c *cursor) next() error {
	for c.left == 0 {
		if c.groups == len(c.opened.RowGroups()) {
			return errEnd
		}
		if err := c.beginGroup(); err != nil {
			return err
		}
	}
	for i := range c.readers {
		r := &c.readers[i]
		if r.index < 0 {
			continue
		}
		if len(r.unread) == 0 {
			if err := r.fill(); err != nil {
				return fmt.Errorf("%s: %w", c.Path, err)
			}
		}
		if c.row[i], r.unread = r.unread[0], r.unread[1:]; r.isLong && c.row[i].Kind() == parquet.Int32 {
			c.row[i] = parquet.Int64Value(integer(c.row[i]))
		}
	}
	c.left, c.position, c.key = c.left-1, c.position+1, c.row[len(c.row)-1].ByteArray()
	if c.Content == contentKeys && !c.row[0].IsNull() {
		c.rowSequence = c.row[0].Int64()
	}
	return nil
}

func (r *columnReader) fill() error {
	if r.buffer == nil {
		r.buffer = make([]parquet.Value, 128)
	}
	count, err := r.values.ReadValues(r.buffer)
	if r.unread = r.buffer[:count]; count > 0 {
		return nil
	}
	if err == nil || errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

var errHasExact = errors.New("the file has an exact value of that column")

// findExact returns errHasExact if any row of a data file has a value in exactColumn under one of some names.
// Of a file that has no exact values it reads only the footer.
func (l *lake) findExact(ctx context.Context, f *file, names []string) error {
	c, err := l.openCursor(ctx, f, exactColumn)
	if err != nil || !slices.ContainsFunc(c.opened.Metadata().RowGroups, func(group format.RowGroup) bool {
		return group.Columns[c.readers[0].index].MetaData.Statistics.NullCount < group.NumRows
	}) {
		return err
	}
	for err = c.next(); err == nil; err = c.next() {
		values := exactValues(c.row[0])
		if slices.ContainsFunc(names, func(name string) bool { return values[name] != nil }) {
			return errHasExact
		}
	}
	if errors.Is(err, errEnd) {
		return nil
	}
	return err
}

// exactValues reads a value of exactColumn.
func exactValues(v parquet.Value) (byName map[string]json.RawMessage) {
	if !v.IsNull() {
		_ = json.Unmarshal(v.ByteArray(), &byName) // The sink has written it.
	}
	return byName
}

// cursors is a heap. Of one key the newest comes first, and a row before the delete that was written with it.
type cursors []*cursor

func (h cursors) Len() int      { return len(h) }
func (h cursors) Swap(i, j int) { h[i], h[j] = h[j], h[i] }
func (h *cursors) Push(c any)   { *h = append(*h, c.(*cursor)) }

func (h *cursors) Pop() any {
	*h = (*h)[:len(*h)-1]
	return nil
}

func (h cursors) Less(i, j int) bool {
	if order := bytes.Compare(h[i].key, h[j].key); order != 0 {
		return order < 0
	}
	return cmp.Or(cmp.Compare(h[j].rowSequence, h[i].rowSequence), cmp.Compare(h[i].Content, h[j].Content)) < 0
}

// merge visits the rows of some files, in the order of cursors. Of data files it reads columns, whose last must be the key.
func (l *lake) merge(ctx context.Context, all []*file, columns []files.Column, visit func(*cursor) error) error {
	var h cursors
	for _, f := range all {
		wanted := columns
		if f.Content == contentKeys {
			wanted = mergedKeyColumns
		}
		c, err := l.openCursor(ctx, f, wanted...)
		if err == nil {
			err = c.next()
		}
		if err != nil {
			return err
		}
		heap.Push(&h, c)
	}
	for len(h) > 0 {
		if err := visit(h[0]); err != nil {
			return err
		}
		switch err := h[0].next(); {
		case err == nil:
			heap.Fix(&h, 0)
		case errors.Is(err, errEnd):
			heap.Pop(&h)
		default:
			return err
		}
	}
	return nil
}
