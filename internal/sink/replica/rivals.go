package replica

import (
	"fmt"
	"slices"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// evict deletes those rivals of puts that are proven to be out of date. A stale row is. After changes were skipped, so is
// one that has the very same bytes in one of the source's unique indexes. In neither case is there a watermark.
// In an archive a rival is a row that the source has deleted, and whose key it has used again.
func (p *part) evict(w *work, puts []put) (evicted bool, err error) {
	if len(p.evictions(w, puts[:1])) == 0 {
		return false, nil
	}
	send := func(some []put) error {
		for _, statement := range p.evictions(w, some) {
			deleted, err := p.conn.Exec(statement)
			if err != nil {
				return err
			}
			evicted = evicted || deleted > 0
		}
		return nil
	}
	if err = p.release(w.Table); err == nil {
		err = inPackets(puts, send)
	}
	return evicted, err
}

func (p *part) evictions(w *work, puts []put) (statements []string) {
	for _, index := range w.plainUniques() {
		if p.progress.Stale[w.Serial] {
			statements = append(statements, p.deleteStale(w.Table, w.matching(index, puts, Equal)))
		}
		if p.turn.Skips.Any() && !index.isOwn() {
			statements = append(statements, "DELETE FROM "+w.SQL(p.conn)+" WHERE "+w.matching(index, puts, Equal))
		} else if p.skipped && !w.replays {
			statements = append(statements, "DELETE FROM "+w.SQL(p.conn)+" WHERE "+w.matching(index, puts, Identical))
		}
	}
	for _, index := range w.Indexes {
		if p.turn.Skips.Any() && index.Primary && !w.isPlain(index) && !slices.Contains(w.places(w.columnsOf(index)), -1) {
			statements = append(statements, "DELETE FROM "+w.SQL(p.conn)+" WHERE "+w.matchingPrefixes(index, puts))
		}
	}
	return statements
}

// matchingPrefixes is matching for an index over the beginnings of stored columns. The server may read the whole table for it.
func (e *encoder) matchingPrefixes(index Index, puts []put) string {
	var rows []string
	for _, tuple := range e.tuples(index, puts) {
		terms := make([]string, len(tuple))
		for i, part := range index.Parts {
			if c := e.Column(part.Column); part.Prefix == 0 {
				terms[i] = e.dialect.In([]Column{c}, [][]string{tuple[i : i+1]}, Equal)
			} else {
				terms[i] = fmt.Sprintf("left(%s, %d) = left(%s, %[2]d)", e.dialect.Quote(c.Name), part.Prefix, tuple[i])
			}
		}
		rows = append(rows, "("+strings.Join(terms, " AND ")+")")
	}
	return strings.Join(rows, " OR ")
}

func (e *encoder) plainUniques() (indexes []Index) {
	for _, index := range e.Indexes {
		if index.Unique && e.isPlain(index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// askedAtOnce bounds the subqueries that a server must plan together.
const askedAtOnce = 100

// splitByRivals sees only those in the source's plain indexes.
func (p *part) splitByRivals(w *work, puts []put) (rivalled, free []put, _ error) {
	if err := p.exec("SAVEPOINT rivals"); err != nil {
		return nil, nil, err
	}
	indexes := w.plainUniques()
	rows, err := Query(p.conn, "SELECT "+Join(puts, func(next put) string {
		cases, own := "CASE", w.matching(w.KeyIndex(), []put{next}, Identical)
		for _, index := range indexes {
			cases += fmt.Sprintf(" WHEN EXISTS (SELECT 1 FROM %s WHERE %s AND NOT (%s)) THEN 1", w.SQL(p.conn), w.matching(index, []put{next}, Equal), own)
		}
		return cases + " END"
	}))
	if faultOf(err) != Passing { // A server will not even compare some texts that it cannot hold.
		return nil, puts, p.exec("ROLLBACK TO SAVEPOINT rivals", "RELEASE SAVEPOINT rivals")
	}
	if err == nil {
		err = p.exec("RELEASE SAVEPOINT rivals")
	}
	if err != nil {
		return nil, nil, err
	}
	for i, found := range rows[0] {
		if found != "" {
			rivalled = append(rivalled, puts[i])
		} else {
			free = append(free, puts[i])
		}
	}
	return rivalled, free, nil
}

// nameRival adds to a refusal which row is in the way. It gives only what that row's key in the store holds, as errors show no values.
func (p *part) nameRival(w *work, refused put, reason error) error {
	if p.skipped {
		reason = fmt.Errorf("%w; if a change that was skipped has left the other row behind, %s", reason, p.reloadRemedy())
	}
	source := p.wanted[w.ID]
	if source.Handle == fairfeedv1.Table_ROW_ID && !w.byRowID {
		return reason
	}
	d := newDigester(p.conn, source, w.Table)
	for _, index := range w.plainUniques() {
		var rival string
		err := p.conn.Scan(d.query()+" WHERE "+w.matching(index, []put{refused}, Equal), func(cells [][]byte) { rival = string(d.ofCells(cells).Row) })
		if err == nil && rival != "" {
			return fmt.Errorf("the server cannot tell it from the row %.200s in %s: %w", rival, Names(p.conn, w.columnsOf(index)), reason)
		}
	}
	return reason
}
