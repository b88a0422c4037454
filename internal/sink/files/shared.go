package files

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"net/url"
	"path"
	"path/filepath"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/parquet-go/parquet-go"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// This file has what package iceberg shares with the file sink: its places, and its way to write Parquet.

// Place is a directory or a bucket's prefix.
type Place interface {
	place
	// URI is where readers find it. Names follow it after a slash, with no escapes.
	URI() string
	// Replace is Create for a file that may exist.
	Replace(ctx context.Context, name string, data []byte) error
	// ReadRange fails unless the file has all of those bytes.
	ReadRange(ctx context.Context, name string, offset, size int64) ([]byte, error)
}

// Upload is a file that is being written.
type Upload = upload

// ParsePlace reads a file or s3 URI.
func ParsePlace(uri *url.URL, params *destination.Params) (func(destination.Environment) (Place, error), error) {
	connect, err := parsePlace(uri, params)
	return func(env destination.Environment) (Place, error) {
		p, err := connect(env)
		if err != nil {
			return nil, err
		}
		return p.(Place), nil
	}, err
}

// Patient returns a place that repeats each call which the bucket may take later, and reports the failures.
func Patient(p Place, report func(error)) Place { return patient{p, report} }

type patient struct {
	Place
	report func(error)
}

func (p patient) repeat(ctx context.Context, call func() error) error {
	return destination.Repeat(ctx, p.report, func(err error) bool { return errors.Is(err, errUnavailable) }, call)
}

func (p patient) Create(ctx context.Context, name string, data []byte) error {
	return p.repeat(ctx, func() error { return p.Place.Create(ctx, name, data) })
}

func (p patient) Replace(ctx context.Context, name string, data []byte) error {
	return p.repeat(ctx, func() error { return p.Place.Replace(ctx, name, data) })
}

func (p patient) Remove(ctx context.Context, name string) error {
	return p.repeat(ctx, func() error { return p.Place.Remove(ctx, name) })
}

func (p patient) List(ctx context.Context, folder, prefix string) (names []string, err error) {
	err = p.repeat(ctx, func() error {
		names, err = p.Place.List(ctx, folder, prefix)
		return err
	})
	return names, err
}

func (p patient) Read(ctx context.Context, name string) (data []byte, err error) {
	err = p.repeat(ctx, func() error {
		data, err = p.Place.Read(ctx, name)
		return err
	})
	return data, err
}

func (p patient) ReadRange(ctx context.Context, name string, offset, size int64) (data []byte, err error) {
	err = p.repeat(ctx, func() error {
		data, err = p.Place.ReadRange(ctx, name, offset, size)
		return err
	})
	return data, err
}

// Probe tries each thing that a writer does.
func Probe(ctx context.Context, p Place) error { return probe(ctx, p) }

// Identify returns what tells a place from others, and whether it has a name. It gives it one only if mayName is set.
func Identify(ctx context.Context, p Place, mayName bool) (_ string, isNamed bool, _ error) {
	found, err := new(files).identify(ctx, p, mayName)
	return found.Place, !strings.HasSuffix(found.Place, " "+noName), err
}

func (d *directory) URI() string { return "file:" + filepath.Join(d.root.Name(), d.base) }

func (d *directory) Replace(ctx context.Context, name string, data []byte) error {
	temporary := name + "." + rand.Text() + ".tmp"
	if err := d.Create(ctx, temporary, data); err != nil {
		return err
	}
	return d.root.Rename(path.Join(d.base, temporary), path.Join(d.base, name))
}

func (d *directory) ReadRange(_ context.Context, name string, offset, size int64) ([]byte, error) {
	file, err := d.root.Open(path.Join(d.base, name))
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, size)
	_, err = io.ReadFull(io.NewSectionReader(file, offset, size), data)
	return data, err
}

func (b *bucket) URI() string { return "s3://" + path.Join(b.name, b.prefix) }

func (b *bucket) Replace(ctx context.Context, name string, data []byte) error {
	return b.call(ctx, "write", b.key(name), 0, func(ctx context.Context, _ progress) error {
		return b.put(ctx, name, strings.NewReader(string(data)), int64(len(data)), minio.PutObjectOptions{})
	})
}

func (b *bucket) ReadRange(ctx context.Context, name string, offset, size int64) ([]byte, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+size-1); err != nil {
		return nil, err
	}
	data, err := b.get(ctx, name, options)
	if err == nil && int64(len(data)) != size {
		err = io.ErrUnexpectedEOF
	}
	return data, err
}

// TypeOf says how a column is stored in Parquet, under DuckDB's name for the type.
func TypeOf(c *fairfeedv1.Column) (name string, _ parquet.Node, _ Converter) {
	kind, _ := row.Describe(c)
	t := typeOf(c, kind)
	return t.name, t.node, t.convert
}

// Column is one of a Parquet file's.
type Column struct {
	ID   int
	Name string
	Node parquet.Node
	// Long is as IsLong.
	Long bool
}

// RowWriter writes rows that are Parquet's values already. It belongs to one goroutine.
type RowWriter struct {
	writer *parquetWriter
	group  orderedGroup
	fields []Column
	// levels has each column's level of definition for a value.
	levels []int
	row    []parquet.Value
	space  []byte
}

// NewRowWriter begins a file, with pages of about pageBytes.
func NewRowWriter(out io.Writer, columns []Column, compression string, pageBytes int) *RowWriter {
	w := &RowWriter{group: orderedGroup{parquet.Group{}, map[string]int{}}, fields: columns, levels: make([]int, len(columns))}
	for i, c := range columns {
		if w.group.add(c.Name, c.ID, c.Node); c.Node.Optional() {
			w.levels[i] = 1
		}
	}
	w.writer = newLayoutWriter(w, codecs[compression], pageBytes*len(columns))
	w.writer.begin(out)
	return w
}

// Write keeps none of the values' bytes.
func (w *RowWriter) Write(values []parquet.Value) error {
	w.row = values
	return w.writer.write(nil)
}

// Size is the file's, or before End an estimate.
func (w *RowWriter) Size() int64 { return w.writer.size() }

// End writes the footer.
func (w *RowWriter) End() error { return w.writer.end() }

func (w *RowWriter) columns() parquet.Node  { return w.group }
func (w *RowWriter) isLong(column int) bool { return w.fields[column].Long }
func (w *RowWriter) release()               { w.space = w.space[:0] }

func (w *RowWriter) add(run [][]parquet.Value, _ *change.Change) (rowBytes int, _ error) {
	before := len(w.space)
	for i, value := range w.row {
		level := w.levels[i]
		switch value.Kind() {
		case parquet.ByteArray:
			value = parquet.ByteArrayValue(keep(&w.space, append(w.space, value.ByteArray()...)))
		case parquet.FixedLenByteArray:
			value = parquet.FixedLenByteArrayValue(keep(&w.space, append(w.space, value.ByteArray()...)))
		default:
			if value.IsNull() {
				level = 0
			}
		}
		run[i] = append(run[i], value.Level(0, level, i))
	}
	return len(w.space) - before + 8*len(run), nil
}
