package verify

import (
	"fmt"
	"maps"
	"slices"

	"github.com/fairfeed/fairfeed/lab/history/record"
)

// table checks the reads of a PostgreSQL sink against docs/raw-keys.md.
type table struct {
	*sink
	// rows are those of the read that is being checked.
	rows map[string]record.Row
	// watermarks holds the highest of each part. Its keys have no watermarks.
	watermarks map[record.Progress]uint64
}

func (s *sink) checkReads() {
	t := &table{sink: s, rows: map[string]record.Row{}, watermarks: map[record.Progress]uint64{}}
	var last record.Read
	for i, read := range s.Reads {
		s.where, last = fmt.Sprint("read ", i), read
		if read.Restored {
			clear(t.watermarks)
		}
		for _, row := range read.Rows {
			t.apply(row)
		}
		t.check(read, s.epochs)
	}
	s.lastRows = t.rows
	if s.Left {
		return
	}
	if len(last.Progress) != len(s.lastEpoch().Parts) || slices.ContainsFunc(last.Progress, func(p record.Progress) bool { return p.Reached() < s.history.EndTS }) {
		s.fail(Delivered, "its progress stopped at %+v, short of %d", last.Progress, s.history.EndTS)
		return
	}
	if !s.lastEpoch().mayLack && slices.ContainsFunc(last.Progress, func(p record.Progress) bool { return p.Watermark == 0 }) {
		s.fail(Table, "it ends with a watermark withheld, in %+v, although nothing was skipped", last.Progress)
	}
	t.check(last, []*epoch{s.lastEpoch()})
}

// apply also checks a row that came while the table was not whole, since nothing uncommitted may show even then.
func (t *table) apply(row record.Row) {
	if row.Op == record.Delete {
		delete(t.rows, row.Key)
		return
	}
	t.result.Counts.SinkRows++
	t.rows[row.Key] = row
	if want := t.truth.at(row.Key, row.TS).value; row.Value != want || want == "" {
		t.fail(Genuine, "the table has %v, but the row was then %q", row, want)
	}
}

// check asks that each whole part be exactly the store's rows, and that one with a partial watermark lack only what was skipped.
// The progress table does not say which keys a part has, so they may be those of any of these epochs that it can be of.
func (t *table) check(read record.Read, epochs []*epoch) {
	unexplained, whole := maps.Clone(t.rows), len(read.Progress) > 0
	for _, p := range read.Progress {
		if p.Reached() == 0 {
			whole = false
			continue
		}
		t.checkMonotonic(p)
		// A part may withhold its watermark as soon as it is asked to skip something, while its keys are still those from before.
		if p.Watermark == 0 && !slices.ContainsFunc(epochs, func(e *epoch) bool { return e.mayShow(read, p) && (e.mayLack || e.mayBeAhead) }) {
			t.fail(Table, "part %d has only the partial watermark %d, although nothing was skipped", p.Part, p.Partial)
		}
		flaw, fits := fmt.Sprintf("no epoch has generation %d and %d parts", p.Generation, len(read.Progress)), false
		for _, e := range epochs {
			if !e.mayShow(read, p) {
				continue
			}
			if flaw = t.flaw(e, p); flaw == "" {
				fits = true
				maps.DeleteFunc(unexplained, func(key string, _ record.Row) bool { return e.mayHave(p.Part, key) })
			}
		}
		if !fits {
			t.fail(Table, "part %d has the watermark %d and the partial one %d, but %s", p.Part, p.Watermark, p.Partial, flaw)
		}
	}
	if !whole {
		return
	}
	t.result.Counts.TableReads++
	if len(unexplained) > 0 {
		t.fail(Table, "every part is said to be whole, but %d rows are of no part, such as %v", len(unexplained), unexplained[slices.Min(slices.Collect(maps.Keys(unexplained)))])
	}
	if len(read.Progress) == 1 && read.Progress[0].Watermark != 0 && t.hasWholeBank() {
		t.checkBank(read.Progress[0].Watermark)
	}
}

// mayShow reports whether a row of the progress table can be of this epoch.
func (e *epoch) mayShow(read record.Read, p record.Progress) bool {
	if e.unanswered && (p.Division < e.Earliest || p.Division >= e.Edition) {
		return false
	}
	mayBeginAnother := e.Retried && e.Cause != record.Changed
	return e.Began <= read.Ended && len(e.Parts) == len(read.Progress) && (e.Generation == p.Generation || mayBeginAnother)
}

// flaw says how a part's rows differ from the store's at its watermark, if they do.
func (t *table) flaw(e *epoch, p record.Progress) string {
	for _, key := range t.truth.keys {
		owed, followed := e.keys[key]
		if !followed || owed.part != p.Part {
			continue
		}
		have, want := t.rows[key], t.truth.at(key, p.Reached())
		isExact := !isBehind(have, want, owedKey{whole: true}) && have.TS <= p.Reached()
		if !isExact && (p.Watermark != 0 || !t.mayDiffer(e, key, p.Partial)) {
			return fmt.Sprintf("after the %s that began epoch %d the store has %q = %q from %d, and the table has %v", e.Cause, e.index, key, want.value, want.ts, have)
		}
	}
	return ""
}

// mayDiffer reports whether a key need not be the store's in a part that is not whole.
func (t *table) mayDiffer(e *epoch, key string, reached uint64) bool {
	have, want, owed := t.rows[key], t.truth.at(key, reached), e.keys[key]
	if have.TS > reached {
		return e.mayBeAhead
	}
	wentElsewhere := have.Value == "" && want.ts <= owed.elsewhere && slices.ContainsFunc(t.inherited(), func(earlier *sink) bool {
		row, had := earlier.lastRows[key]
		return had && row.TS >= want.ts
	})
	return !isBehind(have, want, owed) || wentElsewhere || t.excuses(e, key, have, reached)
}

func (t *table) checkMonotonic(p record.Progress) {
	of := record.Progress{Part: p.Part, Generation: p.Generation, Division: p.Division}
	if p.Reached() < t.watermarks[of] {
		t.fail(Monotonic, "watermark %d came after %d", p.Reached(), t.watermarks[of])
	}
	t.watermarks[of] = max(t.watermarks[of], p.Reached())
}

// hasWholeBank reports whether the sink followed every account in every epoch.
func (t *table) hasWholeBank() bool {
	return !slices.ContainsFunc(t.epochs, func(e *epoch) bool {
		return slices.ContainsFunc(t.history.Accounts, func(key string) bool { return !e.keys[key].whole })
	})
}

// checkBank needs nothing but the table, so it would hold even if the writers' record were wrong.
func (t *table) checkBank(watermark uint64) {
	t.result.Counts.TableTotals++
	total := 0
	for _, key := range t.history.Accounts {
		total += balance(t.rows[key].Value)
	}
	if total != 0 {
		t.fail(Bank, "at watermark %d the accounts hold %d, not 0", watermark, total)
	}
}
