package replica

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// A slice keeps its snapshot while the store is read, but no lock: each statement reads a bounded number of rows, and a
// rollback to a savepoint then frees its table. The server itself ends a statement or a session that overstays.
// So no DDL waits for long, and one may pass through a slice. That can make equal rows differ, and never the reverse.

const (
	// AuditStatementLimit is how long a server lets a statement of the audit run.
	AuditStatementLimit = 2 * time.Second
	// AuditLeaseTerm is its LeaseTerm. The two add up to the longest that it can hold a lock.
	AuditLeaseTerm = 3 * time.Second

	maxSliceTables = 200
	// tableRows is what a table costs by itself, in rows.
	tableRows = 50
)

// slice is a destination.Slice: the tables from a cursor on, up to about so many rows.
type slice struct {
	*frozen
	rows    int
	pieces  []piece
	leftOut LeftOut
	// lastID is that of the last table in the pass. endsPass says that nothing follows the slice.
	lastID   int64
	endsPass bool
}

// piece is a table's rows between two cuts. Only a slice's first piece can be less than all.
type piece struct {
	*Table
	order    order
	from, to cut
}

func (p piece) keys() keys.Set { return p.order.keysBetween(p.Table, p.from, p.to) }

// unreadable is an error that may lie in one table.
type unreadable struct {
	table *Table
	error
}

func (e unreadable) Error() string {
	return fmt.Sprintf("%s cannot be read: %v", e.table.Name, e.error)
}

// freezeSlice goes on from where an audit is. sourceOf may return nil.
func freezeSlice(ctx context.Context, conn Conn, subscriptionID uint64, at audit, rows int, sourceOf func(int64) *fairfeedv1.Table) (*slice, error) {
	s := &slice{frozen: newFrozen(conn), rows: rows}
	var definitions [][]string
	err := execAll(conn, append(conn.FreezeBriefly(), "SAVEPOINT unlocked")...)
	if err == nil {
		definitions, err = s.readState(subscriptionID)
	}
	s.session = Renew(ctx, unlocking{conn})
	if err == nil {
		err = s.choose(definitions, at, sourceOf)
	}
	if err != nil {
		s.Close()
		return nil, err
	}
	for _, key := range s.progress.LeftOut {
		s.leftOut.Add(key)
	}
	return s, nil
}

// unlocking frees the locks of each query.
type unlocking struct{ Scanner }

func (u unlocking) Scan(query string, visit func([][]byte)) error {
	if err := u.Scanner.Scan(query, visit); err != nil {
		return err
	}
	return u.Scanner.Scan("ROLLBACK TO SAVEPOINT unlocked", func([][]byte) {})
}

// choose takes the tables in the order of their ids. Those that are younger than the pass are left to the next, or it might never end.
func (s *slice) choose(definitions [][]string, at audit, sourceOf func(int64) *fairfeedv1.Table) error {
	var due []*Table
	for _, r := range definitions {
		t, err := parseTable(r[0])
		if err != nil {
			return err
		}
		if !t.abandoned() && t.ID >= at.Next.Table && (at.LastID == 0 || t.ID <= at.LastID) {
			due, s.lastID = append(due, t), max(s.lastID, t.ID)
		}
	}
	slices.SortFunc(due, func(a, b *Table) int { return cmp.Compare(a.ID, b.ID) })
	room := s.rows
	for _, t := range due {
		p := piece{Table: t}
		if t.ID != at.Next.Table || !at.Next.Uncut {
			p.order = sharedOrder(t, sourceOf(t.ID))
		}
		if t.ID == at.Next.Table && at.Next.Order == p.order.String() {
			p.from = at.Next.From
		}
		rows, err := s.count(p, room+1)
		if err == nil && rows > room && len(s.pieces) == 0 {
			p.to, err = s.nextCut(p)
		}
		if err != nil || rows > room && len(s.pieces) > 0 {
			return err
		}
		s.pieces, s.owned[t.ID], room = append(s.pieces, p), t, room-rows-tableRows
		if !p.to.isEnd() || room <= 0 || len(s.pieces) == maxSliceTables {
			break
		}
	}
	s.endsPass = len(s.pieces) == len(due) && (len(due) == 0 || s.pieces[len(due)-1].to.isEnd())
	return nil
}

// where returns the clause for the rows from one cut, or from after it, to before another. Each is in the table's first sorted columns.
func (s *slice) where(t *Table, operator string, from, to []string) string {
	terms := []string{"TRUE"}
	if from != nil {
		terms = append(terms, s.conn.Ordered(t.sortedColumns()[:len(from)], operator, from))
	}
	if to != nil {
		terms = append(terms, s.conn.Ordered(t.sortedColumns()[:len(to)], "<", to))
	}
	return " WHERE " + strings.Join(terms, " AND ")
}

func (s *slice) query(t *Table, query string) ([][]string, error) {
	rows, err := Query(s.session, query)
	if err != nil {
		return nil, unreadable{t, err}
	}
	return rows, nil
}

// count returns how many rows follow a piece's start, up to a limit.
func (s *slice) count(p piece, limit int) (int, error) {
	rows, err := s.query(p.Table, fmt.Sprintf("SELECT count(*) FROM (SELECT 1 FROM %s%s LIMIT %d) AS some_rows",
		p.SQL(s.conn), s.where(p.Table, ">=", p.from.Literals, nil), limit))
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(rows[0][0])
}

// rowAfter returns the literals of some columns, and then more expressions, of the row that lies a slice's length after
// from. It returns nil if none lies there before to.
func (s *slice) rowAfter(t *Table, columns []Column, from, to []string, more ...string) ([]string, error) {
	if len(columns) == 0 {
		return nil, nil
	}
	rows, err := s.query(t, rowAt(s.conn, t, columns, s.where(t, ">", from, to), s.rows, more...))
	return slices.Concat(rows...), err
}

// rowAt returns a query for the literals of some columns, and then more expressions, of the row at an offset in their order.
func rowAt(d Dialect, t *Table, columns []Column, where string, offset int, more ...string) string {
	return fmt.Sprintf("SELECT %s FROM %s AS t%s ORDER BY %s LIMIT 1 OFFSET %d", strings.Join(append([]string{Join(columns, d.Literal)}, more...), ", "),
		t.SQL(d), where, Join(columns, func(c Column) string { return "t." + d.Quote(c.Name) }), offset)
}

func (s *slice) nextCut(p piece) (cut, error) {
	var selected []string
	for i, c := range p.order.columns {
		selected = append(selected, s.conn.Select(p.order.sources[i], s.conn.Quote(c.Name)))
	}
	cells, err := s.rowAfter(p.Table, p.order.columns, p.from.Literals, nil, selected...)
	if len(cells) == 0 {
		return cut{}, err
	}
	literals, values := cells[:len(selected)], cells[len(selected):]
	for i, c := range p.order.columns {
		if c.Type == "bytea" {
			plain, _ := hex.DecodeString(strings.TrimPrefix(values[i], `\x`))
			values[i] = string(plain)
		}
	}
	return cut{literals, p.order.handle(values)}, nil
}

func (s *slice) Keys() keys.Set {
	var ranges []keys.Range
	for _, p := range s.pieces {
		ranges = append(ranges, p.keys()...)
	}
	return keys.NewSet(ranges...)
}

func (s *slice) IsSkipped(key []byte) bool { return s.leftOut.Has(key) }

func (s *slice) Scan(tableOf func([]byte) *fairfeedv1.Table, visit func(*destination.Entry)) error {
	for _, p := range s.pieces {
		d, err := s.digesterOf(p.Table, tableOf)
		if err == nil {
			err = s.scanPiece(p, d, visit)
		}
		if err != nil {
			return unreadable{p.Table, err}
		}
	}
	return nil
}

// scanPiece takes several statements for a piece that could not be cut short enough.
func (s *slice) scanPiece(p piece, d *digester, visit func(*destination.Entry)) error {
	for from := p.from.Literals; ; {
		next, err := s.rowAfter(p.Table, p.sortedColumns(), from, p.to.Literals)
		to := next
		if len(next) == 0 {
			to = p.to.Literals
		}
		if err == nil {
			err = d.scan(s.session, s.where(p.Table, ">=", from, to), visit)
		}
		if err != nil || len(next) == 0 {
			return err
		}
		from = next
	}
}

// maxMendedKeys bounds what a rescan adds to the subscription's record.
const maxMendedKeys = 1000

// keysToMend never has all of a partition's keys, since a rescan of those would also delete its extra rows.
func (s *slice) keysToMend(p piece, d destination.Differences, room int) keys.Set {
	var ranges []keys.Range
	if !d.More && len(d.Keys) <= room {
		for _, key := range d.Keys {
			ranges = append(ranges, keys.Range{Start: key, End: keys.Next(key)})
		}
		return keys.NewSet(ranges...)
	}
	for _, id := range p.PhysicalIDs {
		prefix := row.Range(id).Start // No row has that key.
		ranges = append(ranges, keys.Range{Start: prefix, End: keys.Next(prefix)})
	}
	return p.keys().Subtract(keys.NewSet(ranges...)).Subtract(KeysLeftOut(s.progress.LeftOut))
}
