// Package compression registers the gRPC compressors with which a consumer may ask for its stream.
package compression

import (
	"io"
	"sync"

	"compress/gzip"
	kgzip "github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
	"google.golang.org/grpc/encoding"
	_ "google.golang.org/grpc/encoding/gzip"
)

type writer interface {
	io.WriteCloser
	Reset(io.Writer)
}

type compressor struct {
	name    string
	writers sync.Pool
	read    func(io.Reader) (io.Reader, error)
}

func register(name string, write func() writer, read func(io.Reader) (io.Reader, error)) {
	encoding.RegisterCompressor(&compressor{name: name, writers: sync.Pool{New: func() any { return write() }}, read: read})
}

func init() {
	gunzip := func(r io.Reader) (io.Reader, error) { return kgzip.NewReader(r) }
	register("gzip-1", func() writer { w, _ := gzip.NewWriterLevel(nil, 1); return w }, gunzip)
	register("gzip-klauspost", func() writer { w, _ := kgzip.NewWriterLevel(nil, 1); return w }, gunzip)
	var unzstd, uns2 sync.Pool
	register("zstd", func() writer {
		w, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(256<<10), zstd.WithEncoderCRC(false))
		return w
	}, func(r io.Reader) (io.Reader, error) {
		d, _ := unzstd.Get().(*zstd.Decoder)
		if d == nil {
			d, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
		}
		return pooledReader{d, &unzstd}, d.Reset(r)
	})
	register("s2", func() writer { return s2.NewWriter(nil, s2.WriterConcurrency(1), s2.WriterBlockSize(256<<10)) }, func(r io.Reader) (io.Reader, error) {
		d, _ := uns2.Get().(*s2.Reader)
		if d == nil {
			d = s2.NewReader(nil)
		}
		d.Reset(r)
		return pooledReader{d, &uns2}, nil
	})
}

func (c *compressor) Name() string { return c.name }

func (c *compressor) Compress(to io.Writer) (io.WriteCloser, error) {
	w := c.writers.Get().(writer)
	w.Reset(to)
	return pooledWriter{w, &c.writers}, nil
}

func (c *compressor) Decompress(from io.Reader) (io.Reader, error) { return c.read(from) }

type pooledWriter struct {
	writer
	pool *sync.Pool
}

func (w pooledWriter) Close() error {
	defer w.pool.Put(w.writer)
	return w.writer.Close()
}

type pooledReader struct {
	io.Reader
	pool *sync.Pool
}

func (r pooledReader) Read(p []byte) (int, error) {
	n, err := r.Reader.Read(p)
	if err == io.EOF {
		r.pool.Put(r.Reader)
	}
	return n, err
}
