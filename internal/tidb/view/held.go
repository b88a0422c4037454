package view

import (
	"slices"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// A table that may have what another withholds is held back: streams show neither it nor its rows. That lasts until it has
// a name for which it is known what holds. See journal/held-tables.md.

// isHold reports whether a table has the alias for being, or looking like, one that withholds something.
func isHold(alias *catalogv1.Alias) bool { return len(alias.CopyOf) > 0 }

func namesIn(alias *catalogv1.Alias) [2]string { return [2]string{alias.Database, alias.Name} }

// excludes reports whether a rule for tables leaves out the one of these very names.
func (r *Rules) excludes(names [2]string) bool {
	return r.watched != nil && !r.tables().Matches(names[0], names[1]) && r.watched().Matches(names[0], names[1])
}

// speaksFor reports whether a rule says that the table of these names is wanted, whatever it looks like.
func (r *Rules) speaksFor(names [2]string) bool {
	return r.tables().Spells(names[0], names[1]) || slices.ContainsFunc(r.named(names), func(r *rule) bool { return r.namesOneTable() || r.takesAllRows() })
}

// namesSince returns those that a table has had from its hold until ts.
func (l *lineage) namesSince(table *fairfeedv1.Table, hold *catalogv1.Alias, ts uint64) [][2]string {
	all := [][2]string{namesOf(table)}
	for _, alias := range l.Tables[table.Id].GetAliases() {
		if alias.ColumnId == 0 && !isHold(alias) && hold.SinceTs <= alias.SinceTs && alias.SinceTs <= ts {
			all = append(all, namesIn(alias))
		}
	}
	return all
}

// judge reports whether a hold has ended by ts, and whether that is because the table has taken its original's place.
func (r *Rules) judge(table *fairfeedv1.Table, hold *catalogv1.Alias, ts uint64) (ended, succeeded bool) {
	for _, names := range r.lineage.namesSince(table, hold, ts) {
		isOfName := func(alias *catalogv1.Alias) bool { return alias.SinceTs <= ts && slices.Equal(alias.CopyOf, names[:]) }
		switch {
		case r.excludes(names):
		case isOfName(hold):
			return true, true
		case r.speaksFor(names), hold.SinceTs < r.lineage.Twins[twinKey(names)], slices.ContainsFunc(r.lineage.Tables[table.Id].Aliases, isOfName):
			ended = true
		}
	}
	return ended, false
}

// Sends reports whether streams show a table that the rules for tables accept.
func (r *Rules) Sends(table *fairfeedv1.Table) bool { return !r.of(table).isHeld() }

// Sent is Sends for former rules, which may or may not have known of the table's later names.
func (r *Rules) Sent(table *fairfeedv1.Table) (surely, possibly bool) {
	knowing, unknowing := r.Sends(table), !r.asOf(table, r.ts).isHeld()
	return knowing && unknowing, knowing || unknowing
}

// holdAsItself lets a table be sent under its present name unless that is excluded, and if so holds it under every other.
func (t *Tracer) holdAsItself(table *fairfeedv1.Table) {
	alias := t.aliasOf(table)
	alias.CopyOf = []string{alias.Database, alias.Name}
	t.add(table, alias)
}

// holdExcluded takes the tables that there are as the rules are set, at ts. One that had an excluded name only earlier was not meant.
func (r *Rules) holdExcluded(tables []*fairfeedv1.Table, ts uint64) {
	t := &Tracer{rules: r, ts: ts}
	for _, table := range tables {
		if r.excludes(namesOf(table)) {
			t.holdAsItself(table)
		}
	}
}

// suspect holds back a new table that may be a copy.
func (t *Tracer) suspect(table *fairfeedv1.Table) {
	if t.ts <= t.settledTS && !t.transient[table.Id] { // Whoever set the rules could see it.
		return
	}
	v := t.rules.ofLocked(table, 0)
	for _, original := range t.originals.of(v) {
		if !within(v.rules, original.rules) { // A rule was written for it, and not for that one.
			continue
		}
		for _, hold := range original.holds {
			t.add(table, &catalogv1.Alias{Database: hold.Database, Name: hold.Name, SinceTs: t.ts, CopyOf: hold.CopyOf, ReplacedBy: hold.ReplacedBy})
		}
		if names := namesOf(original.table); original.isHeld() {
			t.carryColumns(original.table, table, 0)
		} else {
			t.borrow(original.table, table, names[:])
		}
	}
}

// succeed gives a table the rules of the one whose place it takes. holder, unless nil, had its name until this step.
func (t *Tracer) succeed(c *fairfeedv1.TableChange, holder *fairfeedv1.Table) {
	if holder == nil || holder == c.Before {
		return
	}
	names, wasOutside := namesOf(c.After), c.Before == nil || t.rules.excludes(namesOf(c.Before))
	if wasOutside { // A column may have been renamed while it was not followed.
		t.carryColumns(holder, c.After, 0)
	}
	if t.rules.lineage.hasHolds(c.After) && !t.rules.ofLocked(holder, t.ts).isHeld() && (wasOutside || shapeOf(holder).resembles(c.After)) {
		t.borrow(holder, c.After, names[:])
		t.holdAsItself(c.After)
	}
}

func (l *lineage) hasHolds(table *fairfeedv1.Table) bool {
	return slices.ContainsFunc(l.Tables[table.Id].GetAliases(), isHold)
}

// transientBy returns the ids of a trail's tables that had come and gone by ts, and left no successor.
func transientBy(trail []Step, ts uint64) map[int64]bool {
	transient := make(map[int64]bool)
	for _, step := range slices.Backward(trail) {
		for _, c := range step.Changes {
			if step.TS <= ts && c.Before != nil {
				transient[c.Before.Id] = c.After == nil || transient[c.After.Id]
			}
		}
	}
	return transient
}
