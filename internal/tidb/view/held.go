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

// hasBy reports whether an alias counts at ts.
func hasBy(alias *catalogv1.Alias, ts uint64) bool { return max(alias.SinceTs, alias.CarriedTs) <= ts }

func namesIn(alias *catalogv1.Alias) [2]string { return [2]string{alias.Database, alias.Name} }

// excludes reports whether a rule for tables leaves out the one of these very names.
func (r *Rules) excludes(names [2]string) bool {
	return r.watched != nil && !r.tables().Matches(names[0], names[1]) && r.watched().Matches(names[0], names[1])
}

// speaksFor reports whether a rule says that the table of these names is wanted, whatever it looks like.
func (r *Rules) speaksFor(names [2]string) bool {
	return r.tables().Spells(names[0], names[1]) || slices.ContainsFunc(r.named(names), func(r *rule) bool { return r.namesOneTable() || r.takesAllRows() })
}

// hasEnded reports whether a hold no longer counts at ts.
func (r *Rules) hasEnded(table *fairfeedv1.Table, hold *catalogv1.Alias, ts uint64) bool {
	l, present := r.lineage, namesOf(table)
	if r.excludes(present) {
		return false
	}
	if until := l.staysHeldUntil(table, ts); until != 0 { // Later rules and twins mean another table of that name.
		return l.RulesTs < until && r.speaksFor(present)
	}
	// A name that has become free says nothing of an excluded table: its last leftover may have had it.
	excludedTS := r.excludedSince(table, hold, ts)
	return slices.ContainsFunc(append(l.sentNames(table, hold, ts), present), func(names [2]string) bool {
		if r.excludes(names) {
			return false
		}
		isOfName := func(alias *catalogv1.Alias) bool {
			return alias.SinceTs > excludedTS && hasBy(alias, ts) && slices.Equal(alias.CopyOf, names[:])
		}
		isTwins := excludedTS == 0 && hold.SinceTs < l.twinUntil(names, ts)
		return r.speaksFor(names) || !hold.Exchanged && (isTwins || slices.ContainsFunc(l.Tables[table.Id].Aliases, isOfName))
	})
}

// excludedSince returns when a table first had the excluded name for which it is held back, or 0 if it has only looked like that one by ts.
func (r *Rules) excludedSince(table *fairfeedv1.Table, hold *catalogv1.Alias, ts uint64) uint64 {
	for _, alias := range r.lineage.Tables[table.Id].Aliases {
		if alias.ColumnId == 0 && !isHold(alias) && hasBy(alias, ts) && namesIn(alias) == namesIn(hold) && r.excludes(namesIn(hold)) {
			return alias.SinceTs
		}
	}
	return 0
}

// hasSucceeded reports whether a table has taken the place of a hold's original by ts.
func (r *Rules) hasSucceeded(table *fairfeedv1.Table, hold *catalogv1.Alias, ts uint64) bool {
	isOriginals := func(names [2]string) bool { return slices.Equal(hold.CopyOf, names[:]) && !r.excludes(names) }
	return hasBy(hold, ts) && (isOriginals(namesOf(table)) || slices.ContainsFunc(r.lineage.Tables[table.Id].Aliases, func(alias *catalogv1.Alias) bool {
		return alias.ColumnId == 0 && !isHold(alias) && hasBy(alias, ts) && isOriginals(namesIn(alias))
	}))
}

// Sends reports whether streams show a table that the rules for tables accept.
func (r *Rules) Sends(table *fairfeedv1.Table) bool { return !r.of(table).isHeld() }

// WithholdsRows reports whether streams may leave out some rows of a table, or all.
func (r *Rules) WithholdsRows(table *fairfeedv1.Table) bool {
	v := r.of(table)
	return v.isHeld() || slices.ContainsFunc(v.rules, (*rule).picksRows)
}

// Sent is Sends for former rules, which may or may not have known of the table's later names.
func (r *Rules) Sent(table *fairfeedv1.Table) (surely, possibly bool) {
	knowing, unknowing := r.Sends(table), !r.unknowing(table).isHeld()
	return knowing && unknowing, knowing || unknowing
}

// holdAsItself lets a table be sent under its present name unless that is excluded, and if so holds it under every other.
func (t *Tracer) holdAsItself(table *fairfeedv1.Table) { t.holdAs(table, table) }

// holdAs lets a table be sent under the present name of another.
func (t *Tracer) holdAs(table, other *fairfeedv1.Table) {
	alias := t.aliasOf(other)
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
	// It may be back, with its own rules and holds. Or this step has been traced before, and its first record stands.
	isEarlier := func(alias *catalogv1.Alias) bool {
		return alias.ColumnId == 0 && alias.CarriedTs <= t.ts && (alias.SinceTs < t.ts || alias.SinceTs == t.ts && t.settledTS < t.ts && t.ts <= t.rules.lineage.TracedTs)
	}
	if slices.ContainsFunc(t.rules.lineage.Tables[table.Id].GetAliases(), isEarlier) {
		return
	}
	v := t.rules.ofLocked(table, 0)
	livesOn := func(gone view) bool { return t.originals.families[t.departed.keys[gone.table.Id]] != nil }
	for _, original := range append(t.originals.of(v), slices.DeleteFunc(t.departed.of(v), livesOn)...) {
		if t.originals.setsApart(v, original) {
			continue
		}
		t.shareHolds(original.holds, table)
		if names := namesOf(original.table); original.isHeld() {
			t.carryColumns(original.table, table, noneConverted)
		} else {
			t.borrow(t.rules.ofLocked(original.table, t.ts), table, names[:])
		}
	}
	if t.rules.ofLocked(table, t.ts).isHeld() {
		t.noteSentOriginals(table)
	}
}

// noteSentOriginals lets a new table that is held back replace any that it looks like, in however many statements.
func (t *Tracer) noteSentOriginals(table *fairfeedv1.Table) {
	for _, other := range t.tables {
		if other.Database != table.Database || !shapeOf(other).resembles(table) {
			continue
		}
		if names := namesOf(other); t.rules.lineage.twinUntil(names, t.ts) == 0 && !t.rules.speaksFor(names) && !t.rules.ofLocked(other, t.ts).isHeld() {
			t.holdAs(table, other)
		}
	}
}

func (t *Tracer) shareHolds(holds []*catalogv1.Alias, to *fairfeedv1.Table) {
	for _, hold := range holds {
		t.add(to, &catalogv1.Alias{Database: hold.Database, Name: hold.Name, SinceTs: t.ts, CopyOf: hold.CopyOf, ReplacedBy: hold.ReplacedBy})
	}
}

// succeed gives a table the rules of the one whose place it takes. holder, unless nil, had its name until this step.
func (t *Tracer) succeed(c *fairfeedv1.TableChange, holder *fairfeedv1.Table) {
	names, wasOutside := namesOf(c.After), c.Before == nil || t.rules.excludes(namesOf(c.Before))
	if holder == nil && wasOutside && (c.Before != nil || c.Snapshot) { // A swap may take two statements.
		if last := t.rules.lineage.predecessor(c.After, t.ts); last != nil && last.Outline.Id != c.After.Id {
			from, highest := lastSeen(last, c.After)
			t.carryColumns(from, c.After, highest)
		}
	}
	if holder == nil || holder == c.Before {
		return
	}
	if wasOutside { // A column may have been renamed while it was not followed.
		t.carryColumns(holder, c.After, 0)
	}
	wasSent := !t.rules.lineage.wasHeldUntil(holder, t.ts) && !t.before(holder).isHeld()
	if wasSent && wasOutside {
		t.doubtSuccessor(c.After, t.before(holder))
	}
	hadHolds := c.Before != nil && t.rules.lineage.hasHolds(c.Before, t.ts-1) || c.Before == nil && t.rules.lineage.hasHolds(c.After, t.ts)
	if hadHolds && wasSent && (wasOutside || shapeOf(holder).resembles(c.After)) {
		t.borrow(t.before(holder), c.After, names[:])
		t.holdAsItself(c.After)
	}
}

// hasHolds reports whether a table has had any by ts, ended or not.
func (l *lineage) hasHolds(table *fairfeedv1.Table, ts uint64) bool {
	return slices.ContainsFunc(l.Tables[table.Id].GetAliases(), func(alias *catalogv1.Alias) bool { return isHold(alias) && hasBy(alias, ts) })
}

// transientBy returns the ids of a trail's tables that had come and gone by ts, and left no successor. It also returns the names in use at ts.
func transientBy(trail Trail, ts uint64) (transient map[int64]bool, lasting map[[2]string]bool) {
	transient, lasting = make(map[int64]bool), make(map[[2]string]bool)
	for step := range trail.backward() {
		if step.TS > ts {
			continue
		}
		for _, c := range step.Changes {
			if _, changesLater := transient[c.After.GetId()]; c.After != nil && !changesLater {
				lasting[namesOf(c.After)] = true
			}
		}
		for _, c := range step.Changes {
			if c.Before != nil {
				transient[c.Before.Id] = c.After == nil || transient[c.After.Id]
			}
		}
	}
	return transient, lasting
}
