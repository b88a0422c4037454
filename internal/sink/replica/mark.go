package replica

import (
	"fmt"
	"hash/crc32"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// A restore can take a table out of fairfeed.owned_tables and leave it at the server. So the sink also marks each of its
// tables in the table's own comment. The mark has a digest of the name, so a user's copy or renamed table is not the sink's.
// Where the server has triggers for statements, marking also installs one that notes what others delete.

const (
	// markingTime bounds what comments add to a flush.
	markingTime = 500 * time.Millisecond
	// A table that is locked is tried again after one of these. The shorter is for one that lacks its trigger.
	commentPause, triggerPause = time.Minute, 2 * time.Second
)

// unmarked is what an owned table may lack.
type unmarked struct {
	// after is the time of the next try.
	after time.Time
	// unwatched says that it may lack its trigger, so that others' deletes would go unnoticed. Readers get no watermark meanwhile.
	unwatched bool
}

var anyMark = regexp.MustCompile(`\s*\[kept by fairfeed \d+ [0-9a-f]{8}\]`)

func (w *writer) markOf(name Name) string {
	return fmt.Sprintf("[kept by fairfeed %d %08x]", w.turn.ID, crc32.ChecksumIEEE([]byte(name.Database+"\x00"+name.Table)))
}

// withMark spares a new table a second DDL, where its comment is among its options.
func (w *writer) withMark(t Table, source *fairfeedv1.Table) *Table {
	const maxCommentBytes = 2048
	if marked := proto.CloneOf(source); len(source.Comment)+len(w.markOf(t.Name)) < maxCommentBytes {
		marked.Comment = w.marked(source.Comment, t.Name)
		t.Options = w.conn.Options(w.conn.Widen(marked, t.Widened))
	}
	return &t
}

func (w *writer) marked(comment string, name Name) string {
	return strings.TrimSpace(anyMark.ReplaceAllString(comment, "") + " " + w.markOf(name))
}

// loadMarks follows loadTables.
func (w *writer) loadMarks() error {
	rows, err := Query(w.conn, w.conn.Comments(fmt.Sprintf("table_comment LIKE '%%[kept by fairfeed %d %%'", w.turn.ID)))
	for _, t := range w.owned {
		w.noteUnmarked(t.Name)
	}
	for _, r := range rows {
		name := Name{r[0], r[1]}
		switch _, owned := w.unmarked[name]; {
		case !strings.Contains(r[2], w.markOf(name)):
		case !owned:
			w.leftovers[name] = true
		case r[3] == "1":
			delete(w.unmarked, name)
		}
	}
	return err
}

func (w *writer) noteUnmarked(name Name) {
	w.unmarked[name] = unmarked{unwatched: w.conn.TakeDeletes(w.turn.ID) != ""}
}

// unwatched returns a table that lacks its trigger, if any does.
func (w *writer) unwatched() (_ Name, found bool) {
	for name, m := range w.unmarked {
		if m.unwatched {
			return name, true
		}
	}
	return Name{}, false
}

// watchTables comes before a window's rows, so that a table has its trigger before it has those.
func (w *writer) watchTables() error {
	for _, m := range w.unmarked {
		if m.unwatched && time.Now().After(m.after) {
			if err := w.lead.commit(w.progress, 0); err != nil {
				return err
			}
			return w.markTables(0)
		}
	}
	return nil
}

// markTables spends so long on the tables that lack only a comment. Nothing may be uncommitted.
// The sink goes on without a mark that it may not set, as on an adopted table that is not its user's.
func (w *writer) markTables(forComments time.Duration) error {
	began := time.Now()
	for name, m := range w.unmarked {
		if began.Before(m.after) || !m.unwatched && time.Since(began) >= forComments {
			continue
		}
		rows, err := Query(w.conn, w.conn.Comments(name.Condition(w.conn)))
		var locked bool
		if len(rows) > 0 && (!strings.Contains(rows[0][2], w.markOf(name)) || rows[0][3] != "1") {
			locked, err = w.conn.Mark(name, w.marked(rows[0][2], name))
		}
		switch {
		case err != nil:
			return err
		case !locked:
			delete(w.unmarked, name)
		case rows[0][3] == "1":
			w.unmarked[name] = unmarked{after: time.Now().Add(commentPause)}
		default:
			w.unmarked[name] = unmarked{after: time.Now().Add(triggerPause), unwatched: true}
		}
	}
	return nil
}

// removeLeftovers is for when the stream has repeated all that it will. Nothing may be uncommitted.
func (w *writer) removeLeftovers() error {
	for _, name := range slices.SortedFunc(maps.Keys(w.leftovers), func(a, b Name) int { return strings.Compare(a.String(), b.String()) }) {
		o, err := w.occupantOf(name)
		if err == nil && o.exists && o.table == nil {
			err = w.moveAside(name)
		}
		if err != nil {
			return w.explainDDL(name, err)
		}
	}
	clear(w.leftovers)
	return nil
}

// noteDeletes takes the rows that a trigger has added to fairfeed.parts, each of which keeps the watermark away until then.
func (w *writer) noteDeletes() error {
	query := w.conn.TakeDeletes(w.turn.ID)
	if query == "" {
		return nil
	}
	if err := w.lead.begin(); err != nil {
		return err
	}
	rows, err := Query(w.conn, query)
	for _, r := range rows {
		noted := progress{Lacking: idSet{}}
		if err := noted.merge(r[0]); err != nil {
			return err
		}
		for _, t := range w.owned {
			if noted.lacks(t) {
				w.noteEmptied(t)
			}
		}
	}
	return err
}
