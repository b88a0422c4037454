package replica

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/sinkkind"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// proof names one table for each kind of lack.
func (w *writer) proof() destination.Proof {
	a := &w.progress.Audit
	var lacks []string
	add := func(count int, text string) {
		if count > 1 {
			text += fmt.Sprintf(" (it is the first of %d such tables)", count)
		}
		lacks = append(lacks, text)
	}
	if lack := sinkkind.DescribeLeftOut(w.turn.Name, KeysLeftOut(w.progress.LeftOut)); lack != "" {
		add(1, lack)
	}
	if t, d := firstOwned(w, a.Unequal); t != nil {
		add(len(a.Unequal), fmt.Sprintf("%s differs from the store by %s; `fairfeed subscription verify %s` lists the rows, and with --repair deletes the extra ones",
			t.Name, describeDifferences(d), w.turn.Name))
	}
	if t, d := firstOwned(w, a.Mending); t != nil {
		add(len(a.Mending), fmt.Sprintf("%s differs from the store by %s, and the audit is sending the store's again", t.Name, describeDifferences(d)))
	}
	if lack := w.lack(); lack != nil {
		add(1, lack.Error())
	}
	if t, column := firstOwned(w, w.uncomputed); t != nil {
		add(len(w.uncomputed), fmt.Sprintf("%s lacks the virtual column %s, which the server would compute in another way; "+
			"make it STORED at the source, or leave it out with `fairfeed subscription change %s --columns`", t.Name, column, w.turn.Name))
	}
	return destination.Proof{Lacks: strings.Join(lacks, "; "), ProvedTS: a.ProvedTS, MendedRows: a.MendedRows, Activity: w.auditActivity()}
}

func firstOwned[T any](w *writer, byID map[int64]T) (_ *Table, none T) {
	if len(byID) == 0 {
		return nil, none
	}
	id := slices.Min(slices.Collect(maps.Keys(byID)))
	return w.owned[id], byID[id]
}

func describeDifferences(d destination.Differences) string {
	var counts []string
	for i, count := range []int{d.Missing, d.Changed, d.Extra} {
		if count > 0 {
			counts = append(counts, humanize.Comma(int64(count))+" "+[]string{"missing", "changed", "extra"}[i])
		}
	}
	text := cmp.Or(strings.Join(counts, " and "), "some")
	switch {
	case d.More && len(counts) > 0:
		return "at least " + text + " rows"
	case d.Missing+d.Changed+d.Extra == 1:
		return text + " row"
	}
	return text + " rows"
}

func (w *writer) auditActivity() string {
	w.desk.mu.Lock()
	defer w.desk.mu.Unlock()
	a, pace := w.progress.Audit, humanize.IBytes(uint64(w.pace.bytesPerSecond))
	switch why := w.whyUnaudited(); {
	case why != "":
		return why
	case w.desk.trouble != nil:
		return "it will try again: " + w.desk.trouble.Error()
	case a.Unread != "":
		return "it has passed over a table: " + a.Unread
	case a.LastID == 0:
		return fmt.Sprintf("it reads up to %s a second, and begins a pass at most every %s", pace, w.pace.interval)
	}
	return fmt.Sprintf("it has compared %s rows in this pass, at up to %s a second", humanize.Comma(int64(a.Rows)), pace)
}

// noteUncomputed is for a table that has just been settled. A server that computes no virtual column promises none.
func (w *writer) noteUncomputed(id int64) {
	delete(w.uncomputed, id)
	if t := w.owned[id]; t != nil && w.conn.HasVirtualColumns() {
		if c := first(w.wanted[id].GetVirtualColumns(), func(c *fairfeedv1.Column) bool { return !t.has(c.Id) }); c != nil {
			w.uncomputed[id] = c.Name
		}
	}
}
