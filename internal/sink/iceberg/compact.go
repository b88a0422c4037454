package iceberg

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"math"
	"math/bits"
	"slices"

	"github.com/parquet-go/parquet-go"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/files"
)

const (
	// fanIn is how many files of each content are read side by side.
	fanIn = 16
	// A file under tinyBytes is merged with any other, however much smaller.
	tinyBytes = 1 << 20
	// A reader or a writer holds a row group of up to groupBytes, and about columnBytes for each column, however few its rows.
	groupBytes, columnBytes = 4 << 20, 16 << 10
)

var (
	// The specification reserves these ids.
	pathColumn     = files.Column{ID: 2147483546, Name: "file_path", Node: parquet.Encoded(parquet.String(), &parquet.RLEDictionary)}
	positionColumn = files.Column{ID: 2147483545, Name: "pos", Node: parquet.Int(64)}
	// Only files that mergeDeletes writes have the first of mergedKeyColumns. No manifest lists those.
	mergedKeyColumns = []files.Column{{ID: math.MaxInt32, Name: "sequence", Node: parquet.Int(64)}, keyColumn}
)

// contents is a table's files, by what they hold.
type contents struct {
	data, deletes []*file
	// positions has at most one file for each data file, by that one's path.
	positions map[string]*file
}

func contentsOf(all []*file) contents {
	c := contents{data: withContent(all, contentData), deletes: withContent(all, contentKeys), positions: map[string]*file{}}
	for _, f := range withContent(all, contentPositions) {
		c.positions[f.keys().Start] = f
	}
	slices.SortFunc(c.data, func(a, b *file) int { return cmp.Compare(a.keys().Start, b.keys().Start) })
	return c
}

func (c contents) files() []*file {
	all := slices.Concat(c.data, c.deletes)
	for _, f := range c.data {
		if positions := c.positions[f.Path]; positions != nil {
			all = append(all, positions)
		}
	}
	return all
}

func (c contents) deadRows(f *file) int64 {
	if positions := c.positions[f.Path]; positions != nil {
		return positions.Rows
	}
	return 0
}

// mayDelete reports whether a file of equality deletes may take rows of a data file.
func mayDelete(deletes, data *file) bool {
	return deletes.sequence > data.sequence && keys.Set{deletes.keys()}.Overlaps(data.keys())
}

// bitmap has a bit for each of a file's rows.
type bitmap []uint64

func (b bitmap) set(position int64)      { b[position/64] |= 1 << (position % 64) }
func (b bitmap) has(position int64) bool { return b[position/64]&(1<<(position%64)) != 0 }

func (b bitmap) count() (ones int64) {
	for _, word := range b {
		ones += int64(bits.OnesCount64(word))
	}
	return ones
}

// findDead returns the rows of up to fanIn data files that are deleted, by position or by key, or that lie in void.
func (l *lake) findDead(ctx context.Context, c contents, group []*file, void keys.Set) (map[*file]bitmap, error) {
	dead := map[*file]bitmap{}
	for _, f := range group {
		if dead[f] = make(bitmap, f.Rows/64+1); c.positions[f.Path] == nil {
			continue
		}
		if err := l.merge(ctx, []*file{c.positions[f.Path]}, []files.Column{positionColumn, pathColumn}, func(r *cursor) error {
			if position := r.row[0].Int64(); position < 0 || position >= f.Rows {
				return fmt.Errorf("%s deletes a row that its data file has not", r.Path)
			}
			dead[f].set(r.row[0].Int64())
			return nil
		}); err != nil {
			return nil, err
		}
	}
	deletes := slices.DeleteFunc(slices.Clone(c.deletes), func(d *file) bool {
		return !slices.ContainsFunc(group, func(f *file) bool { return mayDelete(d, f) })
	})
	passes := slices.Collect(slices.Chunk(deletes, fanIn))
	if len(passes) == 0 && len(void) > 0 {
		passes = append(passes, nil)
	}
	for _, some := range passes {
		var deleted []byte
		if err := l.merge(ctx, slices.Concat(group, some), []files.Column{keyColumn}, func(r *cursor) error {
			if r.Content == contentKeys {
				deleted = append(deleted[:0], r.key...)
			} else if bytes.Equal(r.key, deleted) || len(void) > 0 && void.Contains(string(r.key)) {
				dead[r.file].set(r.position)
			}
			return nil
		}); err != nil {
			return nil, err
		}
	}
	return dead, nil
}

// mergeDeletes leaves at most fanIn files but for full ones, so that each data file's keys are read once however far behind compaction is.
func (f folder) mergeDeletes(ctx context.Context, deletes []*file) (full []*file, _ error) {
	for len(deletes) > fanIn {
		newest := slices.MaxFunc(deletes[:fanIn], func(a, b *file) int { return cmp.Compare(a.sequence, b.sequence) })
		out := f.newCutter(ctx, mergedKeyColumns, contentKeys, newest.sequence)
		out.sortKey = 1
		if err := out.end(f.merge(ctx, deletes[:fanIn], nil, func(r *cursor) error {
			if bytes.Equal(r.key, out.lastKey) {
				return nil
			}
			return out.write(parquet.Int64Value(r.rowSequence), r.row[1])
		})); err != nil {
			return nil, err
		}
		last := len(out.written) - 1
		full, deletes = append(full, out.written[:last]...), slices.Concat(deletes[fanIn:], out.written[last:])
	}
	return append(full, deletes...), nil
}

// resolve deletes by position the rows in void, and those that c deletes by key. It takes away the files that have no others.
func (f folder) resolve(ctx context.Context, c contents, void keys.Set) (contents, error) {
	next := contents{positions: c.positions}
	var touched []*file
	for _, data := range c.data {
		switch {
		case len(void) > 0 && len(keys.Set{data.keys()}.Subtract(void)) == 0:
		case void.Overlaps(data.keys()) || slices.ContainsFunc(c.deletes, func(d *file) bool { return mayDelete(d, data) }):
			touched = append(touched, data)
		default:
			next.data = append(next.data, data)
		}
	}
	for group := range slices.Chunk(touched, fanIn) {
		dead, err := f.findDead(ctx, c, group, void)
		for i := 0; i < len(group) && err == nil; i++ {
			data, count := group[i], dead[group[i]].count()
			if count == data.Rows {
				continue
			}
			if next.data = append(next.data, data); count > c.deadRows(data) {
				next.positions[data.Path], err = f.writePositions(ctx, data, dead[data])
			}
		}
		if err != nil {
			return next, err
		}
	}
	return next, nil
}

func (f folder) writePositions(ctx context.Context, data *file, dead bitmap) (_ *file, err error) {
	out, path := f.newCutter(ctx, []files.Column{pathColumn, positionColumn}, contentPositions, data.sequence), parquet.ValueOf(data.Path)
	for position := int64(0); position < data.Rows && err == nil; position++ {
		if dead.has(position) {
			err = out.write(path, parquet.Int64Value(position))
		}
	}
	if err = out.end(err); err != nil {
		return nil, err
	}
	return out.written[0], nil
}

// worthRewriting returns the files of which a third is dead, and the small ones that are of like sizes. A file is not rewritten for
// the sake of others under a quarter of its size, so a row is rewritten only a few times on its way to a full file.
func (c contents) worthRewriting(fileBytes int64) (chosen []*file) {
	var small []*file
	var smallBytes int64
	for _, f := range c.data {
		if 3*c.deadRows(f) >= f.Rows {
			chosen = append(chosen, f)
		} else if !f.isFull && f.Bytes < fileBytes/2 {
			small, smallBytes = append(small, f), smallBytes+f.Bytes
		}
	}
	slices.SortFunc(small, func(a, b *file) int { return cmp.Compare(b.Bytes, a.Bytes) })
	for len(small) > 0 && small[0].Bytes > max(tinyBytes, 4*(smallBytes-small[0].Bytes)) {
		smallBytes, small = smallBytes-small[0].Bytes, small[1:]
	}
	if len(chosen) == 0 && len(small) == 1 {
		return nil
	}
	chosen = append(chosen, small...)
	slices.SortFunc(chosen, func(a, b *file) int { return cmp.Compare(a.keys().Start, b.keys().Start) })
	return chosen
}

// compact returns files with the same rows and no equality deletes. Those that it writes get sequence, which no file of all exceeds.
func (f folder) compact(ctx context.Context, all []*file, columns []files.Column, sequence int64) (_ []*file, err error) {
	c := contentsOf(all)
	if c.deletes, err = f.mergeDeletes(ctx, c.deletes); err != nil {
		return nil, err
	}
	if c, err = f.resolve(ctx, c, nil); err != nil {
		return nil, err
	}
	for more := true; more; {
		chosen := c.worthRewriting(int64(f.part.Pace.Size()))
		before, groups := len(c.data), inGroups(chosen, len(columns), f.jobBytes())
		for _, group := range groups {
			written, err := f.rewrite(ctx, c, group, columns, sequence)
			if err != nil {
				return nil, err
			}
			c.data = append(slices.DeleteFunc(c.data, func(data *file) bool { return slices.Contains(group, data) }), written...)
		}
		more = len(groups) > 1 && len(c.data) < before
	}
	return c.files(), nil
}

// readerBytes is about what a cursor holds of a file.
func readerBytes(fileBytes int64, columns int) int {
	return int(min(fileBytes, groupBytes)) + columnBytes*columns
}

// inGroups divides files into those that are read side by side: as many as fit in some bytes, but from two to fanIn.
func inGroups(all []*file, columns, bytes int) (groups [][]*file) {
	for len(all) > 0 {
		count := 0
		for left := bytes; count < min(len(all), fanIn); count++ {
			if left -= readerBytes(all[count].Bytes, columns); left < 0 && count >= 2 {
				break
			}
		}
		groups, all = append(groups, all[:count]), all[count:]
	}
	return groups
}

func (f folder) rewrite(ctx context.Context, c contents, group []*file, columns []files.Column, sequence int64) ([]*file, error) {
	out := f.newCutter(ctx, columns, contentData, sequence)
	err := out.end(f.scan(ctx, c, group, fanIn, columns, func(values []parquet.Value) error { return out.write(values...) }))
	return out.written, err
}

// scan visits the living rows of up to fanIn data files. It merges atOnce of them, in the order of their keys.
func (l *lake) scan(ctx context.Context, c contents, group []*file, atOnce int, columns []files.Column, visit func([]parquet.Value) error) error {
	dead, err := l.findDead(ctx, c, group, nil)
	for ; len(group) > 0 && err == nil; group = group[min(atOnce, len(group)):] {
		err = l.merge(ctx, group[:min(atOnce, len(group))], columns, func(r *cursor) error {
			if dead[r.file].has(r.position) {
				return nil
			}
			return visit(r.row)
		})
	}
	return err
}
