package verify

import (
	"slices"

	"github.com/fairfeed/fairfeed/lab/history/record"
)

// skip is the stretch of changes that a seek with no snapshot took from a copy of tables.
type skip struct {
	after, upTo, calledTS uint64
	rules                 []string
}

// skipped reports whether a seek excuses a key of a copy at ts: it skipped the key's last change, and nothing has called for the row since.
func (c *typedCopies) skipped(q *sql, key string, ts, rescanned uint64) bool {
	last := q.at(key, ts)
	for last.Unfed {
		last = q.at(key, last.CommitTS-1)
	}
	return slices.ContainsFunc(c.skips, func(s skip) bool {
		return s.after < last.CommitTS && last.CommitTS <= s.upTo && rescanned < s.calledTS && q.arrival(last.ID, s.rules, s.upTo) < last.CommitTS
	})
}

// rescans returns those of tables that the stream's copies have been through.
func (t *typedStream) rescans() (edits []record.Edit) {
	for g := t.g; ; g = g.previous() {
		for _, edit := range g.Edits {
			if len(edit.RescanTables) > 0 && (g != t.g || edit.Edition <= t.edition.ts) {
				edits = append(edits, edit)
			}
		}
		if !g.KeepsCopies || g.Restores != nil {
			return edits
		}
	}
}

// rescanned returns when the last rescan up to ts was asked for that named an id throughout its call, or 0.
func (q *sql) rescanned(id int64, rescans []record.Edit, ts uint64) (calledTS uint64) {
	for _, edit := range rescans {
		misses := func(schema record.Schema) bool {
			return pick(schema, edit.Tables).owner(id) == nil || pick(schema, edit.RescanTables).owner(id) == nil
		}
		during := q.schemasTo(max(edit.CalledTS, edit.Edition))[len(q.schemasTo(edit.CalledTS))-1:]
		if edit.Edition <= ts && !slices.ContainsFunc(during, misses) {
			calledTS = max(calledTS, edit.CalledTS)
		}
	}
	return calledTS
}
