// Package files writes changes as NDJSON or Parquet, in a directory or on S3.
//
// Each part keeps a numbered chain of markers. A marker lists new files and the position that
// they reach, and is created only if its number is free. So one writer wins each link of the
// chain, the next resumes exactly where the chain ends, and a file that no marker lists is nothing.
package files

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"time"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
)

// place is a directory or a bucket's prefix. Names are relative to it, with slashes. It is safe for concurrent use.
type place interface {
	// Begin starts a file that nobody sees until it is finished.
	Begin(name string) (upload, error)
	// Create makes a small file durable, whole or not at all. It fails with fs.ErrExist if the name is taken.
	Create(ctx context.Context, name string, data []byte) error
	Read(ctx context.Context, name string) ([]byte, error)
	// List returns the sorted names of the files and folders just inside folder, which need not exist.
	List(ctx context.Context, folder string) ([]string, error)
	// Remove succeeds if there is no such file.
	Remove(ctx context.Context, name string) error
	Close()
}

// upload ends with one call of Finish or of Abandon.
type upload interface {
	io.Writer
	// Finish returns once the file is durable under its name.
	Finish(ctx context.Context) error
	Abandon()
}

type files struct {
	connect       func(destination.Environment) (place, error)
	format        string
	encoding      encoding.Options
	fileBytes     int
	flushInterval time.Duration
}

// Parse reads a file or s3 URI.
func Parse(uri *url.URL, params *destination.Params) (_ destination.Destination, err error) {
	f := &files{
		format:        params.Choice("format", ndjsonFormat, ndjsonFormat, parquetFormat),
		encoding:      encoding.Parse(params),
		fileBytes:     params.Size("file-size", 64<<20, 1<<30),
		flushInterval: params.Duration("flush-interval", 5*time.Second, time.Hour),
	}
	if f.format == parquetFormat && f.encoding.Debezium {
		params.Failf("Parquet has columns in place of an envelope, so protocol=debezium needs format=ndjson")
	}
	if uri.Scheme == "s3" {
		f.connect, err = parseBucket(uri, params)
	} else {
		f.connect, err = parseDirectory(uri)
	}
	return f, err
}

func (f *files) FlushInterval() time.Duration { return f.flushInterval }

// Check tries each thing that a writer does, and leaves no file behind.
func (f *files) Check(ctx context.Context, env destination.Environment, source destination.Source) error {
	place, err := f.connect(env)
	if err != nil {
		return err
	}
	defer place.Close()
	if _, err := (chain{place: place}).last(ctx, source); err != nil {
		return err
	}
	probe := ".fairfeed-check-" + rand.Text()
	if err := place.Create(ctx, probe, []byte("first")); err != nil {
		return err
	}
	second := place.Create(ctx, probe, []byte("second"))
	_, err = place.Read(ctx, probe)
	if err := errors.Join(err, place.Remove(ctx, probe)); err != nil {
		return err
	}
	switch {
	case second == nil:
		return errors.New("the bucket ignores If-None-Match, without which two writers could both add a marker")
	case !errors.Is(second, fs.ErrExist):
		return fmt.Errorf("a conditional write: %w", second)
	}
	return nil
}
