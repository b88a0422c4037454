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
	"strings"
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
	// Read fails with fs.ErrNotExist if there is no such file.
	Read(ctx context.Context, name string) ([]byte, error)
	// Open is Read for a file of any size.
	Open(ctx context.Context, name string) (openFile, error)
	// List returns the sorted names of the files and folders just inside folder that begin with prefix. It need not exist.
	List(ctx context.Context, folder, prefix string) ([]string, error)
	// Remove succeeds if there is no such file.
	Remove(ctx context.Context, name string) error
	Close()
}

// upload ends with Abandon, or with a Finish that does not fail with errUnavailable.
type upload interface {
	io.Writer
	// Finish returns once the file is durable under its name.
	Finish(ctx context.Context) error
	Abandon()
	// Full says that the file should end here, whatever its size.
	Full() bool
}

type connector func(destination.Environment) (place, error)

type files struct {
	connect                     connector
	format, compression         string
	encoding                    encoding.Options
	fileBytes                   int
	flushInterval, idleInterval time.Duration
	// markers outlives the writers, and sizes their markers.
	markers destination.Pace
}

// Parse reads a file or s3 URI.
func Parse(uri *url.URL, params *destination.Params) (_ destination.Destination, err error) {
	f := &files{
		format:        params.Choice("format", ndjsonFormat, ndjsonFormat, parquetFormat),
		compression:   params.Choice("compression", "", "snappy", "zstd"),
		encoding:      encoding.Parse(params),
		fileBytes:     params.Size("file-size", 64<<20, 1<<30),
		flushInterval: params.Duration("flush-interval", 5*time.Second, time.Hour),
		idleInterval:  params.Duration("idle-interval", time.Minute, time.Hour),
	}
	if f.format == parquetFormat && f.encoding.Debezium {
		params.Failf("Parquet has columns in place of an envelope, so protocol=debezium needs format=ndjson")
	}
	if f.format != parquetFormat && f.compression != "" {
		params.Failf("compression needs format=parquet")
	}
	f.markers.Start(unlimitedMarker, unlimitedMarker)
	f.connect, err = parsePlace(uri, params)
	return f, err
}

func parsePlace(uri *url.URL, params *destination.Params) (connector, error) {
	if uri.Scheme == "s3" {
		return parseBucket(uri, params)
	}
	return parseDirectory(uri)
}

func (f *files) Traits() destination.Traits {
	return destination.Traits{
		FlushInterval: f.flushInterval, Keys: true, Tables: f.encoding == encoding.Options{}, PreviousValues: true, Archives: true,
	}
}

// Check tries each thing that a writer does. It leaves only the files that a new place gets with its name.
func (f *files) Check(ctx context.Context, env destination.Environment, source destination.Source) (found destination.Finding, _ error) {
	place, err := f.connect(env)
	if err != nil {
		return found, err
	}
	defer place.Close()
	if env.Dry {
		found.Identity, err = f.identify(ctx, place, false)
	}
	if err == nil && !env.Passive {
		var last marker
		err = together(func() error {
			_, err := checkOwner(ctx, place, source, f.heirsFile(env, source))
			return err
		}, func() (err error) {
			last, _, err = chain{place: place}.last(ctx, source)
			return err
		})
		if last.SubscriptionID == source.ID {
			found.Delivered, found.Epoch = last.Sequence > 0, last.Epoch
		}
	}
	if err != nil || strings.HasSuffix(found.Place, " "+noName) { // A probe would create the folder.
		return found, err
	}
	if err = probe(ctx, place); err == nil && !env.Dry {
		found.Identity, err = f.identify(ctx, place, true)
	}
	return found, err
}

// probe creates, reads and removes a file.
func probe(ctx context.Context, place place) error {
	name := ".fairfeed-check-" + rand.Text()
	if err := place.Create(ctx, name, []byte("first")); err != nil && !errors.Is(err, fs.ErrExist) { // It exists if a reply was lost.
		return err
	}
	second := place.Create(ctx, name, []byte("second"))
	_, err := place.Read(ctx, name)
	if err := errors.Join(err, place.Remove(ctx, name)); err != nil {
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
