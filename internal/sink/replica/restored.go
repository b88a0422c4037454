package replica

import (
	"fmt"
	"slices"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// Progress that is behind the catalog has been restored. The tables need not have been: they may be another replica's than
// the backup was meant for, or younger than it. Rows can be written again in either case, but names can no longer be trusted.
// So the catalog hears of each DDL before and after it runs, whereas rows can wait for their acknowledgement.

// unacknowledgedTime allows for commits that were made before the restore, and never acknowledged.
const unacknowledgedTime = time.Minute

// noteRestore takes where the stream begins.
func (w *writer) noteRestore(ts uint64) {
	p, reached := &w.progress, uint64(0)
	if max(ts, p.ResumeTS) < w.turn.AckedTS {
		reached = w.turn.AckedTS
	}
	if p.Step < w.turn.Ceiling {
		reached = max(reached, w.turn.Ceiling)
	}
	if p.Step = max(p.Step, w.turn.Ceiling); p.Position != nil && reached != 0 {
		p.RestoredTS, p.AheadTS = max(p.RestoredTS, reached), max(p.AheadTS, reached, min(tso.Add(reached, unacknowledgedTime), tso.FromTime(time.Now())))
	}
	if p.RestoredTS == 0 { // Somebody has kept such a table, and given it its name back.
		clear(w.leftovers)
	}
}

func (w *writer) countStep() { w.progress.Step = max(w.progress.Step+1, w.schemaTS) }

// commitStep tells the catalog only what the server has, so that no crash of the sink passes for a restore.
func (w *writer) commitStep() error {
	err := w.lead.commit(w.progress, 0)
	if err != nil || w.progress.Position == nil || w.progress.Step <= w.turn.Ceiling {
		return err
	}
	if _, err = w.turn.Reserve(w.ctx, w.progress.Step); err == nil {
		w.turn.Ceiling = w.progress.Step
	}
	return err
}

// doubtNames comes before a table or its columns are renamed after a restore. If that repeats a swap, only new rows will mend it.
func (w *writer) doubtNames(t, next *Table, source *fairfeedv1.Table) error {
	renamed := func(c Column) bool { return next.has(c.ID) && next.Column(c.ID).Name != c.Name }
	if w.progress.RestoredTS == 0 || t.Name == next.Name && !slices.ContainsFunc(t.Columns, renamed) {
		return nil
	}
	found, err := w.describe(t.Name)
	if err != nil {
		return err
	}
	needed, err := w.describeAsCreated(*t)
	if err != nil {
		return err
	}
	for _, need := range needed.columns {
		if has := found.column(need.name); has.sqlType != need.sqlType || has.expression != need.expression {
			return w.notRestored(t.Name, fmt.Errorf("it lacks the column %s of the type %s", need.name, need.sqlType))
		}
	}
	w.doubt(source)
	return nil
}

func (w *writer) notRestored(name Name, why error) error {
	return destination.Permanentf("the sink's progress was restored, and %s may not have been: %w; restore that too and `resume`, or rename it at the replica and %s", name, why, w.reloadRemedy())
}

// rekey gives tables the primary keys that a restore could not, since younger tables had kept their names.
func (w *writer) rekey(due []int64) error {
	for _, id := range due {
		if t := w.owned[id]; t != nil && w.wanted[id] != nil && !w.missing[t.Serial] {
			if err := w.lead.exec(w.conn.Rekey(t, "_fairfeed_"+newSerial())...); err != nil {
				return w.explainDDL(t.Name, err)
			}
		}
	}
	return w.lead.commit(w.progress, 0)
}

// vacate is occupantOf for a name that a DDL gives a table. The sink has had that name before if a restore has it repeat this
// step. A table that nobody owns is then left over from that time, unless the step would take it: it may be the one that the user
// had prepared. So is one that has the sink's mark, though a seek has gone past its creation.
func (w *writer) vacate(name Name, takesEmpty bool) (occupant, error) {
	o, err := w.occupantOf(name)
	if err != nil || !o.exists || o.table != nil || w.schemaTS > w.progress.RestoredTS && !w.leftovers[name] {
		return o, err
	}
	if takesEmpty {
		if filled, err := hasRows(w.conn, name); err != nil || !filled {
			return o, err
		}
	}
	return occupant{}, w.moveAside(name)
}

// moveAside does not drop a leftover, whose rows may be the only copy.
func (w *writer) moveAside(name Name) error {
	serial := newSerial()
	aside, kept := Name{name.Database, "_fairfeed_" + serial}, Name{ownDatabase, w.conn.Fit(fmt.Sprintf("leftover_%.30s_%s", name.Table, serial))}
	return w.step(intent{misleads: true}, append(w.conn.Retire(name, aside.Table+"_"), w.conn.Rename([]Move{{name, aside}, {aside, kept}})...)...)
}
