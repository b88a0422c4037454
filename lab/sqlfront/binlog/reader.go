// Package binlog reads the files of MySQL 8.4's binary log as they grow, and gives their rows as TiDB's values.
// The log must have no checksums.
package binlog

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// Position is a place between two transactions.
type Position struct {
	File   string
	Offset int64
}

// Transaction is a statement such as DDL, or changes to rows. Only CREATE TABLE ... SELECT has both.
type Transaction struct {
	Session   uint64
	Statement *Statement
	Rows      []Rows
	End       Position
}

// Statement is SQL as its client sent it, comments included.
type Statement struct {
	Text, Database     string
	NoBackslashEscapes bool
	// Collation is MySQL's id for that of Text.
	Collation int
}

// Reader follows a log from one file to the next.
type Reader struct {
	dir    string
	file   *os.File
	buffer *bufio.Reader
	at     Position
}

const magicBytes, headerBytes = 4, 19

// Open begins at the start of a file.
func Open(dir, file string) (*Reader, error) {
	r := &Reader{dir: dir, buffer: bufio.NewReaderSize(nil, 1<<20)}
	return r, r.turnTo(file)
}

func (r *Reader) turnTo(name string) (err error) {
	r.Close()
	if r.file, err = os.Open(filepath.Join(r.dir, name)); err == nil {
		r.buffer.Reset(r.file)
		r.at = Position{name, magicBytes}
		_, err = r.file.Seek(magicBytes, io.SeekStart)
	}
	return err
}

// Close releases the file.
func (r *Reader) Close() { _ = r.file.Close() }

// Idle reports whether all that has been written has been read.
func (r *Reader) Idle() bool {
	_, err := r.buffer.Peek(1)
	return err != nil
}

// The kinds of event.
const (
	queryEvent       = 2
	stopEvent        = 3
	rotateEvent      = 4
	formatEvent      = 15
	commitEvent      = 16
	tableMapEvent    = 19
	rowsQueryEvent   = 29
	insertEvent      = 30
	updateEvent      = 31
	deleteEvent      = 32
	noGTIDEvent      = 34
	earlierGTIDEvent = 35
)

// Next waits for a whole transaction.
func (r *Reader) Next(ctx context.Context) (*Transaction, error) {
	txn, tables, begun := &Transaction{}, map[uint64]*tableMap{}, false
	for whole := false; !whole; {
		kind, body, err := r.event(ctx)
		if err != nil {
			return nil, err
		}
		switch kind {
		case queryEvent:
			var s *Statement
			switch txn.Session, s = parseQuery(body); {
			case s.Text == "BEGIN":
				begun = true
			case s.Text == "COMMIT":
				whole = true
			case strings.HasPrefix(s.Text, "SAVEPOINT "):
			case strings.HasPrefix(s.Text, "XA "), begun && !strings.HasPrefix(s.Text, "CREATE TABLE "):
				return nil, fmt.Errorf("cannot carry %.200q: a transaction must be logged as rows, and must not be XA", s.Text)
			default:
				txn.Statement, whole = s, !begun
			}
		case tableMapEvent:
			id := body.little(6)
			tables[id] = parseTableMap(body)
		case insertEvent, updateEvent, deleteEvent:
			table := tables[body.little(6)]
			txn.Rows = append(txn.Rows, Rows{table.database, table.name, kind, table, body})
		case commitEvent:
			whole = true
		case rotateEvent:
			if err := until(ctx, os.ErrNotExist, func() error { return r.turnTo(string(body[8:])) }); err != nil {
				return nil, err
			}
		case stopEvent, formatEvent, rowsQueryEvent, noGTIDEvent, earlierGTIDEvent:
		default:
			return nil, fmt.Errorf("the binary log has an event of kind %d; leave the binlog_ settings as they were", kind)
		}
	}
	txn.End = r.at
	return txn, nil
}

func (r *Reader) event(ctx context.Context) (kind byte, body cursor, err error) {
	header, err := r.read(ctx, headerBytes)
	if err != nil {
		return 0, nil, err
	}
	body, err = r.read(ctx, int(le.Uint32(header[9:]))-headerBytes)
	return header[4], body, err
}

func (r *Reader) read(ctx context.Context, size int) ([]byte, error) {
	b, got := make([]byte, size), 0
	r.at.Offset += int64(size)
	return b, until(ctx, io.EOF, func() error {
		n, err := io.ReadFull(r.buffer, b[got:])
		if got += n; errors.Is(err, io.ErrUnexpectedEOF) {
			return io.EOF
		}
		return err
	})
}

// until repeats try for as long as it fails with notYet.
func until(ctx context.Context, notYet error, try func() error) error {
	for ctx.Err() == nil {
		if err := try(); !errors.Is(err, notYet) {
			return err
		}
		time.Sleep(2 * time.Millisecond)
	}
	return context.Cause(ctx)
}

func parseQuery(c cursor) (session uint64, _ *Statement) {
	const (
		flags, sqlMode, autoIncrement, charsets, catalog = 0, 1, 3, 4, 6
		noBackslashEscapes                               = 1 << 20
	)
	session = c.little(4)
	c.take(4)
	nameBytes := int(c.little(1))
	c.take(2)
	settings := cursor(c.counted(2))
	s := &Statement{Database: string(c[:nameBytes]), Text: string(c[nameBytes+1:])}
	for len(settings) > 0 {
		switch settings.little(1) {
		case flags, autoIncrement:
			settings.take(4)
		case sqlMode:
			s.NoBackslashEscapes = settings.little(8)&noBackslashEscapes != 0
		case catalog:
			settings.counted(1)
		case charsets:
			s.Collation, settings = int(settings.little(2)), nil
		default: // the others come later
			settings = nil
		}
	}
	return session, s
}
