package files

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/tally"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

const tallyBytes = 8 << 20

// frozen is a destination.Copy: the chains up to some markers, read by the readers' rule.
type frozen struct {
	*files
	ctx    context.Context
	place  place
	source destination.Source
	disk   *scratch.Disk
	ends   map[int]marker
	// contents is nil until the first Scan.
	contents *contents
	expected recordFormat
}

func (f *files) Freeze(ctx context.Context, env destination.Environment, source destination.Source, disk *scratch.Disk) (destination.Copy, error) {
	place, err := f.connect(env)
	if err != nil {
		return nil, err
	}
	ends, err := lastMarkers(ctx, place, source, 0)
	if err != nil {
		place.Close()
		return nil, err
	}
	return &frozen{files: f, ctx: ctx, place: place, source: source, disk: disk, ends: ends, expected: f.newRecordFormat(source)}, nil
}

func (f *frozen) Checkpoints() (all []destination.Checkpoint) {
	for part := range f.ends[0].Parts {
		last := f.ends[part]
		all = append(all, destination.Checkpoint{Position: last.Position, ResumeTS: last.ResumeTS, Watermark: last.Watermark})
	}
	return all
}

func (f *frozen) Expect(c *change.Change, table *fairfeedv1.Table, values []row.Value) destination.Entry {
	return destination.Entry{Table: table, Key: c.Key, Digest: f.expected.digest(c, table, values)}
}

// Scan reads the files more than once only if their keys outgrow the disk.
func (f *frozen) Scan(tableOf func([]byte) *fairfeedv1.Table, visit func(*destination.Entry)) (err error) {
	if f.contents == nil {
		if f.contents, err = readContents(f.ctx, f.place, f.ends); err != nil {
			return err
		}
	}
	for wanted, more := tally.All, true; more && err == nil; {
		newest := tally.New[record](f.ctx, wanted, tallyBytes, f.disk)
		err = f.scanSome(newest, tableOf, visit)
		newest.Close()
		wanted, more = newest.Rest()
	}
	return err
}

func (f *frozen) scanSome(newest *tally.Tally[record], tableOf func([]byte) *fairfeedv1.Table, visit func(*destination.Entry)) error {
	format := f.newRecordFormat(f.source)
	for _, file := range f.contents.files {
		opened, err := f.place.Open(f.ctx, file.Path)
		if err == nil {
			err = format.read(opened, file.columnIDs, tableOf, func(key []byte, r record) {
				r.version.epoch = file.epoch
				newest.Add(string(key), r)
			})
			opened.close()
		}
		if errors.Is(err, fs.ErrNotExist) {
			return errMissing(file.Path)
		}
		if err = cmp.Or(context.Cause(f.ctx), err); err != nil {
			return fmt.Errorf("%s: %w", file.Path, err)
		}
	}
	for key, left := range f.contents.leftOut {
		newest.Add(key, record{version: left, deleted: true})
	}
	var entry destination.Entry
	return newest.Each(func(records map[string]record) error {
		for key, r := range records {
			if entry.Key = append(entry.Key[:0], key...); !r.deleted && !f.contents.voids(entry.Key, r.version) {
				entry.Table, entry.Digest = tableOf(entry.Key), r.digest
				if entry.Table != nil || !f.source.Tables { // No reader looks at an id that no table has.
					visit(&entry)
				}
			}
		}
		return context.Cause(f.ctx)
	})
}

func errMissing(path string) error {
	return fmt.Errorf("%s is missing; bring it back, or seek the subscription with a snapshot", path)
}

func (*frozen) Doubted() keys.Set { return nil }

func (*frozen) NeedsReload(*fairfeedv1.Table, fairfeedv1.Difference_Kind) (bool, error) {
	return false, nil
}

func (f *frozen) Close() { f.place.Close() }

type rowVersion struct{ epoch, commitTS uint64 }

func (v rowVersion) compare(other rowVersion) int {
	return cmp.Or(cmp.Compare(v.epoch, other.epoch), cmp.Compare(v.commitTS, other.commitTS))
}

// record is one version of a key.
type record struct {
	version rowVersion
	digest  uint64
	deleted bool
}

// Then lets a row outweigh the note that an earlier try had left it out.
func (r record) Then(later record) record {
	if order := r.version.compare(later.version); order > 0 || order == 0 && later.deleted {
		return r
	}
	return later
}

func (record) Size() int { return 0 }

func (r record) Append(data []byte) []byte {
	var deleted uint64
	if r.deleted {
		deleted = 1
	}
	for _, number := range [...]uint64{r.version.epoch, r.version.commitTS, r.digest, deleted} {
		data = binary.AppendUvarint(data, number)
	}
	return data
}

func (record) Read(r *tally.Reader) record {
	return record{rowVersion{r.Number(), r.Number()}, r.Number(), r.Number() == 1}
}
