package replica

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// A slice's missing and changed rows are sent again, and the slice is then compared once more. Readers get no watermark
// meanwhile. If the slice still differs, as it does with extra rows, the table lacks rows like one that was emptied.
// That ends with a reload, or once the audit has found the whole table equal.

// maxAuditLag keeps the audit from competing with a sink that is catching up.
const maxAuditLag = time.Minute

// audit is the part of the progress that says how far the audit has come. Only the writer touches its maps.
type audit struct {
	// Began is when the last pass did, or else when the audit was first due.
	Began time.Time `json:",omitzero"`
	// The pace has yet to allow for RestBytes, counting from RestFrom.
	RestFrom  time.Time `json:",omitzero"`
	RestBytes uint64    `json:",omitempty"`
	// Again says that the last slice is to be compared once more, which the pace allows for only afterwards.
	// It then has no more than its SliceRows, or a difference beyond its end would pass for one that was not mended.
	Again                bool   `json:",omitempty"`
	SliceRows            int    `json:",omitempty"`
	ProvedTS, MendedRows uint64 `json:",omitempty"`

	// LastID is that of the pass's last table. It is 0 between passes, like the four fields that follow it.
	LastID int64  `json:",omitempty"`
	PassTS uint64 `json:",omitempty"`
	Rows   uint64 `json:",omitempty"`
	// Flawed says that the pass can prove nothing.
	Flawed bool   `json:",omitempty"`
	Next   cursor `json:",omitzero"`

	// Mending has the tables of the next slice whose rows were asked for, and Unequal those that still differed. Both are by id.
	Mending, Unequal map[int64]destination.Differences `json:",omitempty"`
	// MendingEpoch is the one in which they were asked for.
	MendingEpoch uint64 `json:",omitempty"`
	// Unread says why a table was passed over, until the next proof.
	Unread string `json:",omitempty"`
}

// cursor is the start of a slice. Its other fields apply only if there is still a table with that id.
type cursor struct {
	Table int64
	// From applies only while the table has this Order.
	From  cut    `json:",omitzero"`
	Order string `json:",omitempty"`
	// Uncut has the table compared in one slice, since its cuts cannot be trusted.
	Uncut bool `json:",omitempty"`
	// Doubts is the progress's as of the table's first slice. Unequal says that one of its slices still differs.
	Doubts  uint64 `json:",omitempty"`
	Unequal bool   `json:",omitempty"`
}

// noteAltered makes void any difference that a slice which is under way may find in a table.
func (w *writer) noteAltered(id int64) {
	w.desk.mu.Lock()
	defer w.desk.mu.Unlock()
	if w.desk.sources[id], w.alteredAt[id] = w.wanted[id], w.desk.flushes; w.wanted[id] == nil {
		delete(w.desk.sources, id)
		delete(w.alteredAt, id)
	}
}

// forgetFindings is for the tables that have gone, or whose rows all come again.
func (w *writer) forgetFindings() {
	a := &w.progress.Audit
	maps.DeleteFunc(a.Mending, func(id int64, _ destination.Differences) bool { return w.wanted[id] == nil || w.reloads(w.wanted[id]) })
	maps.DeleteFunc(a.Unequal, func(id int64, _ destination.Differences) bool {
		return w.owned[id] == nil || !w.progress.lacks(w.owned[id])
	})
}

// whyUnaudited returns "" if a slice may begin.
func (w *writer) whyUnaudited() string {
	switch p := &w.progress; {
	case !w.pace.on:
		return "it is off, by audit=false in the URI"
	case w.turn.Skips.Any():
		return "it is off, since an archive has rows that the store has not"
	case w.skipped:
		return "it waits for a seek with a snapshot, since rows were skipped on purpose"
	case w.mu.leftOut.Unlisted:
		return "it waits for a seek with a snapshot, since more rows were left out than can be listed"
	case p.Watermark == 0 || p.Watermark < p.AheadTS || len(w.loading) > 0 || time.Since(tso.Time(p.Watermark)) > maxAuditLag:
		return "it waits for the replica to catch up"
	}
	return ""
}

// serveAudit ends a flush. It takes the outcome of a slice, if there is one, and commits again.
func (w *writer) serveAudit(checkpoint destination.Checkpoint) error {
	a := &w.progress.Audit
	if a.Began.IsZero() && checkpoint.Watermark != 0 {
		a.Began = time.Now()
	}
	var r report
	var mend keys.Set
	select {
	case r = <-w.desk.reports:
		verifying, err := Query(w.conn, w.conn.Shared(comparisonLock(w.turn.ID)))
		if err == nil {
			mend = w.takeReport(r, len(verifying) > 0)
			err = w.commit(checkpoint)
		}
		if err != nil {
			return err
		}
	default:
	}
	w.desk.mu.Lock()
	defer w.desk.mu.Unlock()
	w.desk.stored, w.desk.ready = *a, w.whyUnaudited() == ""
	if w.desk.flushes++; r.answer != nil {
		r.answer <- mend
	}
	return nil
}

// takeReport moves the cursor on, unless the slice must be compared again. It returns the keys that must first be sent again.
// It takes no difference while `verify` runs, since a rescan would end that.
func (w *writer) takeReport(r report, verifying bool) keys.Set {
	a := &w.progress.Audit
	if !a.Again {
		a.RestBytes = 0
	}
	a.RestFrom, a.RestBytes, a.Again = time.Now(), a.RestBytes+max(r.BytesRead, r.RowsRead*leastRowBytes), false
	if r.passed != nil {
		a.Flawed, a.Next, a.Unread = true, cursor{Table: r.passed.table.ID + 1}, fmt.Sprintf("%.200s", r.passed.Error())
		w.giveUpMending(r.passed.table.ID)
		return nil
	}
	a.SliceRows = r.rows
	if a.RestBytes += uint64(len(r.pieces)) * tableRows * leastRowBytes; a.LastID == 0 {
		a.Began, a.LastID, a.PassTS = time.Now(), r.lastID, r.progress.Watermark
	}
	for id := range r.Tables {
		if w.owned[id] == nil || w.alteredAt[id] >= r.flushes || w.skipped || verifying {
			return nil
		}
	}
	if r.inconclusive {
		a.Next = cursor{Table: r.pieces[0].ID, Uncut: true}
	}
	if a.Again = r.inconclusive || r.unconfirmed; a.Again {
		return nil
	}
	if mend := w.beginMending(r); len(mend) > 0 {
		a.Again = true
		return mend
	}
	for _, p := range r.pieces {
		w.passPiece(r, p)
	}
	if a.Rows += r.Rows; r.endsPass {
		if !a.Flawed {
			a.ProvedTS, a.Unread = a.PassTS, ""
		}
		a.LastID, a.PassTS, a.Rows, a.Flawed, a.Next = 0, 0, 0, false, cursor{}
	}
	return nil
}

// beginMending returns the keys to send again. It does not ask twice in a pass, unless no rescan has begun an epoch since.
// Nor does it ask in each pass while extra rows may be in the way, since that would end the `verify --repair` that they need.
func (w *writer) beginMending(r report) (mend keys.Set) {
	a, epoch := &w.progress.Audit, r.progress.holdings().Epoch()
	for _, p := range r.pieces {
		d, differs := r.Tables[p.ID]
		_, asked := a.Mending[p.ID]
		before := a.Unequal[p.ID]
		blocked := d.Extra > 0 && (d.Missing+d.Changed == 0 || before.Missing == d.Missing && before.Changed == d.Changed && before.Extra == d.Extra)
		if !differs || blocked || asked && epoch != a.MendingEpoch {
			continue
		}
		if mend = mend.Union(r.keysToMend(p, d, maxMendedKeys-len(mend))); !asked {
			a.MendedRows += uint64(d.Missing + d.Changed)
		}
		d.Keys = nil
		a.Mending[p.ID] = d
	}
	if len(mend) > 0 {
		a.MendingEpoch = epoch
	}
	return mend
}

// giveUpMending is for the tables up to an id, which the pass leaves without seeing that they were mended.
func (w *writer) giveUpMending(lastID int64) {
	a := &w.progress.Audit
	for id, d := range a.Mending {
		if id <= lastID {
			delete(a.Mending, id)
			w.noteUnequal(id, d)
		}
	}
}

// doubtFindings is for a replica that has become an archive. No comparison will end its differences, so a rescan must.
func (w *writer) doubtFindings() {
	w.giveUpMending(math.MaxInt64)
	for id := range w.progress.Audit.Unequal {
		if t := w.owned[id]; t != nil {
			w.progress.doubt(t.PhysicalIDs)
		}
	}
	clear(w.progress.Audit.Unequal)
}

// noteUnequal counts no doubt, which would keep the audit from clearing other tables.
func (w *writer) noteUnequal(id int64, d destination.Differences) {
	if t := w.owned[id]; t != nil {
		d.Keys = nil
		w.progress.Audit.Unequal[id] = d
		for _, physicalID := range t.PhysicalIDs {
			w.progress.Lacking[physicalID] = true
		}
	}
}

// passPiece moves the cursor past a piece.
func (w *writer) passPiece(r report, p piece) {
	a := &w.progress.Audit
	if p.from.isEnd() {
		a.Next = cursor{Table: p.ID, Doubts: r.progress.Doubts}
	}
	delete(a.Mending, p.ID)
	if d, differs := r.Tables[p.ID]; differs {
		if before := a.Unequal[p.ID]; a.Next.Unequal {
			d = destination.Differences{Missing: d.Missing + before.Missing, Changed: d.Changed + before.Changed, Extra: d.Extra + before.Extra, More: d.More || before.More}
		}
		a.Flawed, a.Next.Unequal = true, true
		w.noteUnequal(p.ID, d)
	}
	if a.Next.From, a.Next.Order = p.to, p.order.String(); !p.to.isEnd() {
		return
	}
	_, wasUnequal := a.Unequal[p.ID]
	// A comparison does not read the spellings, so it cannot end a doubt about those.
	provable := wasUnequal || !slices.ContainsFunc(p.Columns, Column.isSpelling)
	if !a.Next.Unequal && a.Next.Doubts == w.progress.Doubts && provable {
		delete(a.Unequal, p.ID)
		for _, id := range p.PhysicalIDs {
			if !w.progress.Doubted[id] {
				delete(w.progress.Lacking, id)
			}
		}
	}
	a.Next = cursor{Table: p.ID + 1}
}

// isMending reports whether a table's scanned rows are the audit's. One that the server refuses then stays a
// difference, and stops no sink: an extra row may be in its way.
func (p progress) isMending(t *Table) bool {
	_, mending := p.Audit.Mending[t.ID]
	return mending && !p.Stale[t.Serial]
}
