package verify

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/fairfeed/fairfeed/lab/history/record"
)

// typedCopies is a part's two copies of TiDB's tables. As with keys, one keeps all that it was given, and one returns to each position that it resumes from.
type typedCopies struct {
	eager, forgetful *typedCopy
	// covered leads back through all that made the forgetful copy.
	covered *applied
	// They must have the rows that changed or arrived above since.
	since uint64
	// settled is the timestamp of their last position, from which a seek skips.
	settled uint64
	skips   []skip
}

type applied struct {
	before  *applied
	event   *record.Event
	keyless bool
}

// typedCopy applies a stream as docs/consuming.md#the-stream says, and knows nothing else.
type typedCopy struct {
	tables definitions
	// rows is by key. A deleted row stays, with no cells.
	rows map[string]typedRow
	// reached is the latest timestamp whose tables it has had. A replay does not bring back what a DDL took, until it passes that.
	reached uint64
	// epoch is that of its last stream.
	epoch uint64
}

type typedRow struct {
	id    int64
	ts    uint64
	cells map[int64]record.Value
	// scannedIn is the last epoch in which a snapshot brought it.
	scannedIn uint64
}

func newTypedCopy() *typedCopy { return &typedCopy{rows: map[string]typedRow{}} }

// unbounded is the since of copies from which an unknown stretch of changes may be missing.
const unbounded = math.MaxUint64

// makeTypedCopies goes on with those in kept, and works out which rows they must have.
func (g *generation) makeTypedCopies(kept copies) {
	c, ofAnyPart := &g.copies, uint64(0)
	for _, part := range kept.typed {
		ofAnyPart = max(ofAnyPart, part.since)
	}
	for c.typed = slices.Clone(kept.typed[:min(len(kept.typed), len(g.Parts))]); len(c.typed) < len(g.Parts); {
		c.typed = append(c.typed, &typedCopies{eager: newTypedCopy(), forgetful: newTypedCopy()})
	}
	begins := g.Restores == nil && g.Divides == nil
	for i, part := range c.typed {
		if !begins && g.KeepsCopies && (g.Divides != nil || g.isOutdated()) { // Its keys may have been another part's.
			part.since = ofAnyPart
		}
		switch {
		case begins && g.Snapshot:
			part.since, part.eager.reached, part.forgetful.reached, part.skips = 0, 0, 0, nil
		case begins && g.repeated:
			part.since = unbounded
		case begins && g.KeepsCopies:
			part.skips = append(part.skips, skip{after: part.settled, upTo: g.StartTS, calledTS: g.CalledTS, rules: g.Tables})
		case g.Restores != nil && len(g.editions[0].edit.Rescan) > 0 && g.hadSnapshot():
			part.since = 0
		case !g.KeepsCopies:
			_, part.since = g.acknowledged(i, record.Period{}, func(*checkpoint) {})
			for _, s := range g.Streams {
				if s.Inherited && s.Part == i { // Its position is that of a copy which was not kept.
					part.since = max(part.since, g.exported().event(*s.From).TS)
				}
			}
		}
	}
}

// apply has the forgetful copy of a single part clear by ids alone, as one would that does not keep the keys.
func (c *typedCopies) apply(e *record.Event, parts int) {
	c.covered = &applied{c.covered, e, parts == 1}
	c.eager.apply(e, false)
	c.forgetful.apply(e, c.covered.keyless)
}

// forgetTables returns the forgetful copy to the position that a stream has opened at, if the consumer named one.
func (t *typedStream) forgetTables(opened *record.Event) {
	if !t.holdsCopies(opened) {
		return
	}
	c := t.g.copies.typed[t.Part]
	if t.place != nil && !t.Inherited && c.covered != t.place.typed {
		var steps []*applied
		for a := t.place.typed; a != nil; a = a.before {
			steps = append(steps, a)
		}
		c.forgetful, c.covered = newTypedCopy(), t.place.typed
		for _, a := range slices.Backward(steps) {
			c.forgetful.apply(a.event, a.keyless)
		}
	}
	c.settled = opened.TS
	c.apply(opened, len(t.g.Parts))
}

func (c *typedCopy) apply(e *record.Event, keyless bool) {
	switch e.Kind {
	case record.Opened:
		c.reached, c.epoch = max(c.reached, e.TS), e.Epoch
	case record.Tables:
		c.tables = listed(e.Tables)
		c.drop(func(_ string, id int64) bool { return c.tables.owner(id) == nil })
		c.reshape(record.Null)
	case record.SchemaChange:
		for _, change := range e.TableChanges {
			c.drop(func(_ string, id int64) bool {
				return slices.Contains(change.EmptiedPartitions, id) || (change.Emptied || change.After == nil) && slices.Contains(change.Before.IDs(), id)
			})
		}
		c.tables, c.reached = c.tables.after(e.TableChanges), max(c.reached, e.TS)
		c.reshape("")
	case record.Clear:
		c.drop(func(key string, id int64) bool {
			return keyless && slices.Contains(e.IDs, id) || !keyless && e.Keys.Contains(key)
		})
	case record.Reassigned:
		c.drop(func(key string, _ int64) bool { return !keyless && !e.Keys.Contains(key) })
	case record.Rows:
		for _, row := range e.TypedRows {
			c.put(row)
		}
	}
}

func (c *typedCopy) drop(matches func(key string, id int64) bool) {
	maps.DeleteFunc(c.rows, func(key string, row typedRow) bool { return matches(key, row.id) })
}

func (c *typedCopy) put(row record.TypedRow) {
	held := typedRow{id: row.ID(), ts: row.TS, scannedIn: c.rows[string(row.Key)].scannedIn}
	if row.Op == record.Snapshot {
		held.scannedIn = c.epoch
	}
	if d := c.tables[row.TableID]; row.Op != record.Delete && d != nil && len(d.Columns) == len(row.Values) {
		held.cells = map[int64]record.Value{}
		for i, column := range d.Columns {
			held.cells[column.ID] = row.Values[i]
		}
	}
	c.rows[string(row.Key)] = held
}

// reshape gives each row just its table's columns. untold is for a new one that has no added value.
func (c *typedCopy) reshape(untold record.Value) {
	for _, row := range c.rows {
		d := c.tables.owner(row.id)
		if d == nil || row.cells == nil {
			continue
		}
		maps.DeleteFunc(row.cells, func(id int64, _ record.Value) bool {
			return !slices.ContainsFunc(d.Columns, func(column record.Column) bool { return column.ID == id })
		})
		for _, column := range d.Columns {
			if _, has := row.cells[column.ID]; !has {
				row.cells[column.ID] = cmp.Or(column.Added, untold)
			}
		}
	}
}

// checkTypedCopies compares both copies with SQL at a watermark.
func (t *typedStream) checkTypedCopies(watermark uint64) {
	c := t.g.copies.typed[t.Part]
	if c.since == unbounded {
		return
	}
	t.proven = c.eager.reached <= watermark && !slices.ContainsFunc(t.rescans(), func(e record.Edit) bool { return e.Edition > watermark })
	for i, name := range []string{"its copy", "a copy that keeps only what its position covers"} {
		if replica := []*typedCopy{c.eager, c.forgetful}[i]; replica.reached <= watermark {
			t.g.result.Counts.TypedCopies++
			if flaws := t.flaws(replica, watermark); len(flaws) > 0 {
				t.fail(Replica, "at watermark %d, %d rows are wrong in %s: %s", watermark, len(flaws), name, slices.Min(flaws))
			}
		}
	}
}

// flaws lists what is wrong with a copy at a watermark. A row may be ahead of that.
func (t *typedStream) flaws(c *typedCopy, watermark uint64) (flaws []string) {
	for key, row := range c.rows {
		if row.cells != nil && (t.tables.owner(row.id) == nil || !t.share.Contains(key)) {
			flaws = append(flaws, fmt.Sprintf("%x of id %d is not the part's, and was not removed", key, row.id))
		}
	}
	part, rescans := t.g.copies.typed[t.Part], t.rescans()
	for _, d := range pick(t.sql.schema(watermark), t.rules) {
		for _, id := range d.IDs() {
			since, rescanned := part.since, t.sql.rescanned(id, rescans, watermark)
			// After a change of rules, it may have come under an earlier name that was followed too.
			if since > 0 && !t.edition.edited && t.sql.arrival(id, t.rules, watermark) > since {
				since = 0
			}
			for _, key := range t.sql.keys[id] {
				have, held := c.rows[key]
				want := t.sql.at(key, max(have.ts, watermark))
				mayLack := since > 0 && (want.CommitTS <= since || want.Unfed) || want.Unfed && t.isLabelled(id) && watermark < t.g.history.EndTS
				if !t.share.Contains(key) || !held && mayLack || part.skipped(t.sql, key, max(have.ts, watermark), rescanned) {
					continue
				}
				if got, want := have.values(d), selectRow(d, want); !slices.Equal(got, want) {
					flaws = append(flaws, fmt.Sprintf("%x is %q as of %d, and not %q, in %v", key, got, have.ts, want, d))
				} else if got != nil && max(have.ts, have.scannedIn) < rescanned {
					flaws = append(flaws, fmt.Sprintf("%x has not come since the rescan at %d, in %v", key, rescanned, d))
				}
			}
		}
	}
	return flaws
}

func (r typedRow) values(d *record.Definition) (values []record.Value) {
	if r.cells == nil {
		return nil
	}
	for _, c := range d.Columns {
		values = append(values, r.cells[c.ID])
	}
	return values
}
