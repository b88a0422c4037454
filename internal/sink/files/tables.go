package files

import (
	"cmp"
	"context"
	"crypto/sha256"
	"fmt"
	"iter"
	"maps"
	"path"
	"slices"
	"sync/atomic"
	"unicode"

	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/contain"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/pipeline/sorter"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

const (
	tablesFolder = "tables"
	// longestFolder leaves room below the 255 bytes that file systems allow.
	longestFolder = 200
	// At either of these on disk, the tables are written however few rows they have.
	mostSpillBytes, mostExtents = 512 << 20, 100_000
)

// tableWriter is a writer for a subscription to tables. Its parts need no barrier: each
// stores the definitions in its own chain, and a schema change clears rows only by their version.
type tableWriter struct {
	*writer
	decoder *row.Tables
	// defined has the next marker's definitions, in order. changed has the physical ids of
	// its files, and narrowed the ids of the tables that have lost a column.
	defined           []destination.Schema
	changed, narrowed map[int64]bool
	// reloaded has the physical ids whose rows an archive keeps, though the next marker begins to bring them again.
	reloaded map[int64]bool

	// voidedTS is that of the DDL whose clears the next marker has, or 0.
	voidedTS uint64

	piles *sorter.Piles
	// open has the encoders that take more rows.
	open     map[int64]*encoder
	slots    encoderSlots
	encoders contain.Group
	// written has the files of each encoder, in order. They belong to its goroutine until that ends.
	written   []*marker
	fileCount atomic.Int64
}

func newTableWriter(w *writer) *tableWriter {
	return &tableWriter{
		writer: w, changed: map[int64]bool{}, narrowed: map[int64]bool{}, reloaded: map[int64]bool{},
		piles: sorter.NewPiles(w.part.Memory, w.part.Disk), open: map[int64]*encoder{}, slots: newEncoderSlots(),
	}
}

// Passes lets a marker have rows from before its schema, which readers apply first. So that must not take those rows away.
// Readers know a DDL's clears by the timestamp of a schema that is not whole, so a marker has room for those of one.
// They read an archive's kept files by the definitions before a removal, a rename or a reload, so a marker must not sum those up.
func (t *tableWriter) Passes(changes []*fairfeedv1.TableChange) bool {
	mayClear := t.voidedTS == 0 && (t.defined == nil || t.defined[0].Listed == nil && !t.part.Skips.Any())
	return !t.markersAreLimited() && len(t.reloaded) == 0 && !slices.ContainsFunc(changes, func(c *fairfeedv1.TableChange) bool {
		emptied := schema.Emptied(c)
		renamesKept := t.part.Skips.Any() && c.Before != nil && (c.Before.Database != c.After.GetDatabase() || c.Before.Name != c.After.GetName())
		return c.Snapshot || renamesKept && t.defined != nil || len(emptied) > 0 && (!mayClear || t.hasRows(emptied)) ||
			t.hasRows(schema.PhysicalIDs(c.Before)) && !t.suitsEarlierRows(c)
	})
}

func (t *tableWriter) hasRows(ids []int64) bool {
	return slices.ContainsFunc(ids, func(id int64) bool { return t.changed[id] || t.piles.Has(id) })
}

// suitsEarlierRows reports whether a table's rows so far can be read by its next definition. A Parquet file keeps the
// former one, and needs only that no name gets another meaning. A line must have the very columns of its marker.
func (t *tableWriter) suitsEarlierRows(c *fairfeedv1.TableChange) bool {
	before, after := c.Before, c.After
	if t.format == parquetFormat {
		return !lacksColumns(before, after) || !lacksColumns(after, before) && !t.narrowed[before.Id]
	}
	isWritten := slices.ContainsFunc(schema.PhysicalIDs(before), func(id int64) bool { return t.changed[id] })
	isSame := func(a, b *fairfeedv1.Column) bool { return proto.Equal(a, b) }
	return !isWritten && before.Database == after.Database && before.Name == after.Name &&
		slices.EqualFunc(before.Columns, after.Columns[:min(len(before.Columns), len(after.Columns))], isSame)
}

// lacksColumns reports whether other has a column that table lacks, or has under another name.
func lacksColumns(table, other *fairfeedv1.Table) bool {
	return slices.ContainsFunc(other.GetColumns(), func(a *fairfeedv1.Column) bool {
		return !slices.ContainsFunc(table.GetColumns(), func(b *fairfeedv1.Column) bool { return a.Id == b.Id && a.Name == b.Name })
	})
}

// Define ends the Parquet files of the changed tables, and no others.
func (t *tableWriter) Define(s destination.Schema) error {
	for _, c := range s.Changes {
		if t.format == parquetFormat {
			t.endFiles(schema.PhysicalIDs(c.Before)...)
		}
		if lacksColumns(c.After, c.Before) {
			t.narrowed[c.Before.Id] = true
		}
		if t.part.Keeps(c) && c.Snapshot && len(schema.Removed(c)) == 0 {
			t.noteReloaded(schema.Emptied(c))
		}
	}
	t.decoder, t.defined = s.Decoder, append(t.defined, destination.Schema{TS: s.TS, Listed: s.Listed, Changes: s.Changes, Departed: s.Departed, Unseen: s.Unseen})
	all, voided := t.part.Voided(s)
	if len(all) > 0 { // Readers look for that timestamp in every part.
		t.voidedTS = s.TS
	}
	if len(voided.Bounds()) == 0 {
		return nil
	}
	if err := t.fillLostNumbers(); err != nil {
		return err
	}
	t.next.Schema = &markerSchema{TS: s.TS, Files: []listed{}} // Clears that go ahead must show that they are a DDL's.
	return t.Clear(voided, s.TS)
}

func (t *tableWriter) ClearTables(cleared keys.Share, ids []int64, beforeTS uint64) error {
	if err := t.collect(); err != nil {
		return err
	}
	if t.part.Skips.Any() {
		t.noteReloaded(ids)
		return nil
	}
	return t.Clear(cleared, beforeTS)
}

func (t *tableWriter) noteReloaded(ids []int64) {
	for _, id := range ids {
		t.reloaded[id] = true
	}
}

func (t *tableWriter) Write(changes iter.Seq[change.Change]) error {
	if err := t.fillLostNumbers(); err != nil {
		return err
	}
	for c := range changes {
		id, _, _ := row.SplitKey(c.Key)
		pileBytes, err := t.piles.Add(id, &c)
		// A disk that is full or failing costs only smaller files.
		if onDisk, extents := t.piles.OnDisk(); err != nil || extents >= mostExtents || extents > 0 && onDisk >= min(mostSpillBytes, t.part.Disk.Limit()/8) {
			t.endAllFiles()
		} else if pileBytes >= min(busyBytes, t.fileBytes) {
			t.offer(id, pileBytes)
		}
	}
	return context.Cause(t.ctx)
}

func (t *tableWriter) endAllFiles() {
	t.endFiles(slices.Collect(maps.Keys(t.open))...)
	t.endFiles(t.piles.IDs()...)
}

// collect puts all that has been written in the next marker.
func (t *tableWriter) collect() error {
	t.endAllFiles()
	err := t.encoders.Wait()
	for _, m := range t.written {
		t.next.Files, t.next.LeftOut = append(t.next.Files, m.Files...), append(t.next.LeftOut, m.LeftOut...)
	}
	t.written = nil
	return err
}

func (t *tableWriter) Full() bool {
	// Without a limit the piles are left to grow. Flush reports any error.
	return t.markersAreLimited() && t.collect() != nil || t.writer.Full()
}

func (t *tableWriter) Flush(checkpoint destination.Checkpoint) error {
	if err := t.fillLostNumbers(); err != nil {
		return err
	}
	if err := t.collect(); err != nil {
		return err
	}
	clear(t.changed)
	clear(t.narrowed)
	defer clear(t.reloaded)
	if t.fileCount.Store(0); t.defined != nil {
		if err := t.storeDefinitions(t.defined, t.reloaded, cmp.Or(t.voidedTS, t.defined[len(t.defined)-1].TS)); err != nil {
			return err
		}
		t.defined, t.voidedTS = nil, 0
	}
	return t.writer.Flush(checkpoint)
}

func (t *tableWriter) Close() {
	t.fail(nil)
	_ = t.collect()
	t.writer.Close()
}

func folderOf(table *fairfeedv1.Table) string {
	return path.Join(tablesFolder, safeName(table.Database), safeName(table.Name))
}

// safeName writes all but letters, digits, '_' and '-' as '~' and a number, so that no reader takes a name for a pattern,
// a URL's escape or a way out. Spark passes over what begins with '_'. Two names may share a folder, since readers go by ids.
func safeName(name string) string {
	var text []byte
	for i, r := range name {
		switch {
		case len(text) > longestFolder:
			return fmt.Sprintf("%s~%.4x", text, sha256.Sum256([]byte(name)))
		case unicode.IsLetter(r) || unicode.IsDigit(r) || r == '-' || r == '_' && i > 0:
			text = append(text, string(r)...)
		default:
			text = fmt.Appendf(text, "~%02x", r)
		}
	}
	return string(text)
}

// tableFolders lists the folder of every table that a place has had.
func tableFolders(ctx context.Context, p place) (folders []string, _ error) {
	databases, err := p.List(ctx, tablesFolder, "")
	// A name with a dot is some other program's file.
	isFile := func(name string) bool { return path.Ext(name) != "" }
	for _, database := range slices.DeleteFunc(databases, isFile) {
		tables, err := p.List(ctx, path.Join(tablesFolder, database), "")
		if err != nil {
			return nil, err
		}
		for _, table := range slices.DeleteFunc(tables, isFile) {
			folders = append(folders, path.Join(tablesFolder, database, table))
		}
	}
	return folders, err
}
