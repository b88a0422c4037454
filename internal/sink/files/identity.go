package files

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
)

// nameFile holds a place's random name, which tells it from an empty folder at the same
// path, as where a mount is missing. Spark and Hive ignore files that begin with "_".
const nameFile, noName = "_fairfeed-place", "missing"

// identify returns the identity of a place. It names one that has no name only if mayName is set.
func (f *files) identify(ctx context.Context, p place, mayName bool) (destination.Identity, error) {
	name, err := p.Read(ctx, nameFile)
	if errors.Is(err, fs.ErrNotExist) && mayName {
		if err := createEmpty(ctx, p, firstIntent); err != nil {
			return destination.Identity{}, err
		}
		// Of several processes that try at once, one wins.
		if err = p.Create(ctx, nameFile, []byte(rand.Text()+"\n")); err == nil || errors.Is(err, fs.ErrExist) {
			name, err = p.Read(ctx, nameFile)
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		name, err = []byte(noName), nil
	}
	text := strings.ToValidUTF8(strings.TrimSpace(string(name)), "?")
	return destination.Identity{Place: fmt.Sprintf("a folder whose %s is %.40s", nameFile, text), Shape: f.shape()}, err
}

func (f *files) shape() string {
	if f.format == ndjsonFormat {
		return "format=ndjson&" + f.encoding.JSONShape()
	}
	name := func(format encoding.Format) encoding.Format {
		if format == encoding.Bytes {
			return "bytes"
		}
		return format
	}
	return fmt.Sprintf("format=parquet, with keys as %s and values as %s", name(f.encoding.Keys), name(f.encoding.Values))
}
