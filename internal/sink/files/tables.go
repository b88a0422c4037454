package files

import (
	"context"
	"crypto/sha256"
	"fmt"
	"iter"
	"path"
	"slices"
	"sync/atomic"
	"unicode"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/contain"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

const (
	tablesFolder = "tables"
	// concurrentPiles is how many files a part encodes at once.
	concurrentPiles = 3
	// longestFolder leaves room below the 255 bytes that file systems allow.
	longestFolder = 200
)

// tableWriter is a writer for a subscription to tables. Its parts need no barrier: each
// stores the definitions in its own chain, and a schema change clears rows only by their version.
type tableWriter struct {
	*writer
	decoder *row.Tables
	// defined is the next marker's schema, if it has one.
	defined *destination.Schema

	gatherer gatherer
	encoders contain.Group
	// written has the files of each pile, in order. They belong to its goroutine until that ends.
	written   []*marker
	fileCount atomic.Int64
}

func newTableWriter(w *writer) *tableWriter {
	t := &tableWriter{writer: w}
	t.gatherer = gatherer{disk: w.part.Disk, emit: t.writePile, piles: make(map[int64]*pile)}
	t.encoders.SetLimit(concurrentPiles)
	return t
}

func (t *tableWriter) Define(schema destination.Schema) error {
	t.decoder, t.defined = schema.Decoder, &schema
	voided, err := t.part.Voided(schema)
	if err != nil || len(voided.Bounds()) == 0 {
		return err
	}
	if err := t.fillLostNumbers(); err != nil {
		return err
	}
	t.next.Schema = &markerSchema{TS: schema.TS, Files: []listed{}} // Clears that go ahead must show that they are a DDL's.
	return t.Clear(voided, schema.TS)
}

func (t *tableWriter) ClearTables(cleared keys.Share, _ []int64, beforeTS uint64) error {
	if err := t.collect(); err != nil {
		return err
	}
	return t.Clear(cleared, beforeTS)
}

func (t *tableWriter) Write(changes iter.Seq[change.Change]) error {
	if err := t.fillLostNumbers(); err != nil {
		return err
	}
	for c := range changes {
		id, _, _ := row.SplitKey(c.Key)
		t.gatherer.add(id, &c, t.fileBytes)
	}
	return context.Cause(t.ctx)
}

// writePile makes files of a pile, in the background.
func (t *tableWriter) writePile(p *pile) {
	table, decoder := t.decoder.Table(p.id), t.decoder
	stem := path.Join(folderOf(table), t.chain.stem(t.next.Sequence))
	files := cutter{to: t.writer, into: new(marker), name: func() listed {
		return listed{Path: fmt.Sprintf("%s-%d-%05d.%s", stem, t.part.Session, t.fileCount.Add(1)-1, t.format), PhysicalID: p.id}
	}}
	t.written = append(t.written, files.into)
	t.encoders.Go(func() error {
		defer p.spill.release()
		if t.ctx.Err() != nil {
			return context.Cause(t.ctx)
		}
		if t.format == parquetFormat {
			files.rows = newLayoutWriter(newTableLayout(table, decoder), codecs[t.compression], p.bytes)
		} else {
			files.rows = &lineWriter{encoder: &encoding.RowEncoder{Tables: decoder}}
		}
		err := files.end(p.read(files.writeAll))
		for i := range files.into.LeftOut {
			files.into.LeftOut[i].PhysicalID = p.id
		}
		if err != nil {
			t.fail(err)
		}
		return err
	})
}

// collect puts all that has been written in the next marker.
func (t *tableWriter) collect() error {
	t.gatherer.finish()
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
	if t.fileCount.Store(0); t.defined != nil {
		if err := t.storeDefinitions(*t.defined); err != nil {
			return err
		}
		t.defined = nil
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
