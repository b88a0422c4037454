package view

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// Step is what one commit does to the tables of filter.Watched. The first step of a trail creates those that it begins with.
// A table that comes later has Snapshot set unless it is new.
type Step struct {
	TS      uint64
	Changes []*fairfeedv1.TableChange
	// Renumbered has the other tables that get a new id, or another partition. Any of them may have been withheld, and may come back.
	Renumbered []*fairfeedv1.TableChange
}

// Tracer adds what it learns from a trail to the lineage of its rules.
type Tracer struct {
	rules     *Rules
	originals originals
	// departed has, of each family, the last original that went. It may be copied where it is not followed, or may have been already.
	departed originals
	tables   map[int64]*fairfeedv1.Table
	// vacated has the names that a table has given up while it withheld something. Their later holders are recorded too.
	vacated map[[2]string]bool
	// ts is that of the last step, and learned says that the lineage has gained by it.
	start, ts      uint64
	begun, learned bool
	// carriedTS is ts, or 0 where nothing says when a table got its id.
	carriedTS uint64
	// Of the tables from before settledTS, only the transient are taken for copies.
	settledTS uint64
	transient map[int64]bool
	// lasting has the names that tables have at settledTS.
	lasting map[[2]string]bool
	// changeTS is set while new rules go over what the former ones have followed.
	changeTS uint64
}

// NewTracer returns one that awaits a trail that begins at start.
func NewTracer(rules *Rules, start uint64) *Tracer {
	return &Tracer{rules: rules, start: start, settledTS: rules.lineage.settledTS(), originals: newOriginals(), departed: newOriginals(), tables: make(map[int64]*fairfeedv1.Table)}
}

// Take reports whether the lineage has gained by a step. It must then be stored before any position passes that.
func (t *Tracer) Take(step Step) (learned bool) {
	l := t.rules.lineage
	if !t.rules.Traced() {
		return false
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if t.learned = false; !t.begun && step.TS != t.start { // A stream that begins with no tables has no step for that.
		t.ts = t.start
		t.begin(nil)
	}
	if t.ts, t.begun = step.TS, true; step.TS == t.start {
		t.begin(step.Changes)
	} else {
		t.carriedTS = step.TS
		t.follow(step)
	}
	for _, c := range step.Changes {
		if len(t.originals.families)+len(t.departed.families) > 0 && c.After.GetId() > l.HighestId {
			l.HighestId, t.learned = c.After.Id, true
		}
	}
	l.TracedTs = max(l.TracedTs, step.TS)
	return t.learned
}

// begin makes up for the DDLs that no trail has had, as when their history is gone: it compares the tables with those last seen.
func (t *Tracer) begin(created []*fairfeedv1.TableChange) {
	l := t.rules.lineage
	t.vacated = l.vacated(t.ts)
	byID, unknown := make(map[int64]*fairfeedv1.Table), make(map[[2]string]*fairfeedv1.Table)
	if t.ts > l.TracedTs {
		t.findExchanges(created)
	}
	for _, c := range created {
		if byID[c.After.Id] = c.After; len(l.Tables[c.After.Id].GetAliases()) == 0 && t.ts > l.TracedTs {
			unknown[namesOf(c.After)] = c.After
		}
	}
	for _, id := range slices.Sorted(maps.Keys(l.Tables)) {
		last := l.Tables[id]
		if t.ts <= l.TracedTs || last.Outline == nil || last.Gone && byID[id] == nil {
			continue
		}
		successor := cmp.Or(byID[id], unknown[namesOf(last.Outline)])
		if !last.Gone && (successor == nil || namesOf(successor) != namesOf(last.Outline)) {
			t.noteRename(last.Outline)
		}
		if successor != nil {
			from, highest := lastSeen(last, successor)
			t.carry(from, successor, highest)
			delete(unknown, namesOf(successor))
		}
		if byID[id] == nil {
			t.noteGone(id)
		}
	}
	for _, id := range l.gone() {
		if l.Tables[id].SeenTs <= t.ts {
			t.depart(id)
		}
	}
	var added, byAge []*fairfeedv1.Table
	for _, id := range slices.Sorted(maps.Keys(byID)) {
		switch names := namesOf(byID[id]); {
		case l.HighestId != 0 && id > l.HighestId && unknown[names] != nil && !t.rules.excludes(names):
			added = append(added, byID[id])
		case t.rules.excludes(names) || t.transient[id] && !t.lasting[names] && !t.rules.speaksFor(names):
			byAge = append(byAge, byID[id])
		default:
			t.note(byID[id])
		}
	}
	// Whoever set the rules could not see a table that was gone. It is no copy of an excluded one that is younger.
	for _, table := range byAge {
		if !t.rules.excludes(namesOf(table)) {
			t.suspect(table)
		}
		t.note(table)
	}
	// Originals go first. Their ids do not say which they are, since TRUNCATE gives a new one.
	slices.SortStableFunc(added, func(a, b *fairfeedv1.Table) int {
		return len(t.rules.named(namesOf(b))) - len(t.rules.named(namesOf(a)))
	})
	for _, table := range added {
		t.suspect(table)
		t.note(table)
	}
	if l.RulesTs <= t.ts && t.ts < l.BegunTs && t.rules.watched != nil { // Nothing says which were twins by then.
		t.noteTwins(0)
	}
}

func (t *Tracer) follow(step Step) {
	changes, owners, holders := step.Changes, t.owners(step), formerHolders(step.Changes)
	for _, c := range step.Renumbered {
		t.renumber(c)
	}
	for _, c := range changes {
		if c.Before != nil && (c.After == nil || namesOf(c.After) != namesOf(c.Before)) {
			t.noteRename(c.Before)
		}
	}
	for _, c := range changes {
		switch last := t.rules.lineage.Tables[c.After.GetId()]; {
		case c.After == nil:
			continue
		case c.Before != nil:
			t.carry(c.Before, c.After, 0)
			t.noteReusedIDs(c)
			t.renameReused(c)
			t.retireTwin(c, changes)
		case last.GetGone() && last.SeenTs < t.ts && last.Outline != nil: // It is back, and may have been altered meanwhile.
			t.carry(last.Outline, c.After, last.HighestColumnId)
			fallthrough
		default:
			t.suspect(c.After)
		}
		t.succeed(c, holders[namesOf(c.After)])
		for _, id := range schema.PhysicalIDs(c.After) {
			if owner := owners[id]; owner != nil && owner != c.Before {
				t.exchange(t.before(owner), c.After, c.Before)
			}
		}
	}
	for _, c := range step.Renumbered {
		t.noteOutside(c, owners)
	}
	for _, c := range changes {
		if c.Before != nil && c.Before.Id != c.After.GetId() {
			t.noteGone(c.Before.Id)
		}
	}
	for _, c := range changes {
		if c.After != nil {
			t.note(c.After)
		}
	}
	// An excluded table may be made in order to replace one that is sent.
	if t.ts > t.rules.lineage.RulesTs && slices.ContainsFunc(changes, func(c *fairfeedv1.TableChange) bool { return c.Before == nil && t.rules.excludes(namesOf(c.After)) }) {
		t.noteTwins(t.ts)
	}
}

// noteReusedIDs takes a DDL that only adds columns. A flashback takes a table's last column id back too, so TiDB gives it out again.
func (t *Tracer) noteReusedIDs(c *fairfeedv1.TableChange) {
	if c.Replaced || c.Before.Id != c.After.Id || len(c.After.Columns) <= len(c.Before.Columns) {
		return
	}
	added := slices.DeleteFunc(slices.Clone(c.After.Columns), func(column *fairfeedv1.Column) bool {
		return slices.ContainsFunc(c.Before.Columns, func(old *fairfeedv1.Column) bool { return old.Id == column.Id })
	})
	for _, column := range added {
		isEarlier := func(alias *catalogv1.Alias) bool { return alias.ColumnId == column.Id && alias.SinceTs < t.ts }
		if len(c.Before.Columns)+len(added) == len(c.After.Columns) && slices.ContainsFunc(t.rules.lineage.Tables[c.After.Id].GetAliases(), isEarlier) {
			t.add(c.After, &catalogv1.Alias{ColumnId: column.Id, Name: strings.ToLower(column.Name), SinceTs: t.ts, Reused: true})
		}
	}
}

// renameReused follows such a column to its next name, unless it was withheld under the last.
func (t *Tracer) renameReused(c *fairfeedv1.TableChange) {
	reused := t.rules.lineage.reusedIDs(c.Before, t.ts)
	if c.Replaced || len(reused) == 0 {
		return
	}
	before := t.rules.ofLocked(c.Before, t.ts)
	for origin, column := range origins(c.Before, c.After, noneConverted) {
		if since := reused[origin.Id]; since != 0 && origin.Id == column.Id && before.leftOutAs(origin) == "" {
			t.add(c.After, &catalogv1.Alias{ColumnId: column.Id, Name: strings.ToLower(column.Name), SinceTs: since, Reused: true})
		}
	}
}

// formerHolders returns the tables as they were before changes, by name.
func formerHolders(changes []*fairfeedv1.TableChange) map[[2]string]*fairfeedv1.Table {
	holders := make(map[[2]string]*fairfeedv1.Table)
	for _, c := range changes {
		if c.Before != nil {
			holders[namesOf(c.Before)] = c.Before
		}
	}
	return holders
}

// carry gives a table the aliases of another version of it. See origins for highestColumnID.
func (t *Tracer) carry(from, to *fairfeedv1.Table, highestColumnID int64) {
	t.carryIf(from, to, highestColumnID, func(*catalogv1.Alias) bool { return true })
}

func (t *Tracer) carryIf(from, to *fairfeedv1.Table, highestColumnID int64, stays func(*catalogv1.Alias) bool) {
	l := t.rules.lineage
	fresh := l.Tables[to.Id] == nil
	for _, alias := range t.carried(from, to) {
		switch {
		case alias.ColumnId != 0 || !stays(alias):
		case fresh:
			table := l.table(to.Id)
			table.Aliases, t.learned = append(table.Aliases, alias), true
		default:
			t.add(to, alias)
		}
	}
	for _, rename := range l.Tables[from.Id].GetRenames() {
		if from.Id != to.Id && max(rename.Ts, rename.CarriedTs) <= t.ts {
			rename = proto.CloneOf(rename)
			rename.CarriedTs = t.carriedTS
			t.learned = l.addRename(to.Id, rename) || t.learned
		}
	}
	t.carryColumns(from, to, highestColumnID)
}

// carried returns copies of the aliases that a table has by now, as another is to have them.
func (t *Tracer) carried(from, to *fairfeedv1.Table) (aliases []*catalogv1.Alias) {
	for _, alias := range t.rules.lineage.Tables[from.Id].GetAliases() {
		if hasBy(alias, max(t.ts, t.rules.lineage.RulesTs)) {
			if alias = proto.CloneOf(alias); from.Id != to.Id {
				alias.CarriedTs, alias.ChangeTs = t.carriedTS, max(alias.ChangeTs, t.changeTS)
			}
			aliases = append(aliases, alias)
		}
	}
	return aliases
}

func (t *Tracer) carryColumns(from, to *fairfeedv1.Table, highestColumnID int64) {
	aliases := t.carried(from, to)
	for origin, column := range origins(from, to, highestColumnID) {
		for _, alias := range aliases {
			if alias.ColumnId == origin.Id {
				t.add(to, &catalogv1.Alias{ColumnId: column.Id, Name: alias.Name, SinceTs: alias.SinceTs, CarriedTs: alias.CarriedTs, ChangeTs: alias.ChangeTs, Reused: alias.Reused})
			}
		}
	}
}

// borrow puts a table under the rules of another, from now on. With copyOf, it is held back until it has those names.
func (t *Tracer) borrow(from view, to *fairfeedv1.Table, copyOf []string) {
	own := t.rules.named(namesOf(to))
	for _, alias := range append(from.aliases, t.aliasOf(from.table)) {
		if !within(t.rules.named(namesIn(alias)), own) {
			t.add(to, &catalogv1.Alias{Database: alias.Database, Name: alias.Name, SinceTs: t.ts, CopyOf: copyOf, ReplacedBy: alias.ReplacedBy})
		}
	}
	t.carryColumns(from.table, to, noneConverted)
}

// before returns a table as this step finds it. A step that is traced again must not build on what it taught the first time.
func (t *Tracer) before(table *fairfeedv1.Table) view { return t.rules.ofLocked(table, t.ts-1) }

func (t *Tracer) aliasOf(table *fairfeedv1.Table) *catalogv1.Alias {
	names := namesOf(table)
	return &catalogv1.Alias{Database: names[0], Name: names[1], SinceTs: t.ts}
}

func (t *Tracer) add(table *fairfeedv1.Table, alias *catalogv1.Alias) {
	alias.ChangeTs = max(alias.ChangeTs, t.changeTS)
	t.learned = t.rules.lineage.add(table.Id, alias) || t.learned
}

// note records the names by which a table is narrowed now.
func (t *Tracer) note(table *fairfeedv1.Table) {
	ts := t.ts
	if t.tables[table.Id] = table; t.rules.excludes(namesOf(table)) {
		// A replay may pass the time of the rules with no further DDL of this table, and it must be an original by then.
		if ts = max(ts, t.rules.lineage.RulesTs); ts == t.ts || t.transient[table.Id] {
			t.holdAsItself(table)
		}
	}
	v := t.rules.ofLocked(table, ts)
	t.departed.remove(table.Id)
	if t.originals.put(v); !v.isHeld() {
		t.noteAwaited(v)
	}
	if t.rules.lineage.hasHolds(table, ts) || slices.ContainsFunc(t.rules.named(namesOf(table)), (*rule).picksTables) {
		t.add(table, t.aliasOf(table))
	}
	leftOut, listed := v.leftOut(), v.keepsOnlyListed()
	for _, column := range table.Columns {
		if as := leftOut[strings.ToLower(column.Name)]; as != "" && (!listed || v.excludes(as)) {
			t.add(table, &catalogv1.Alias{ColumnId: column.Id, Name: as, SinceTs: t.ts})
		}
	}
	t.noteOutline(table)
}

// Retrace learns all that a trail says, in both directions, for the streams that will begin anywhere on it.
func (r *Rules) Retrace(trail Trail) { r.retrace(trail, 0) }

func (r *Rules) retrace(trail Trail, changeTS uint64) {
	var transient map[int64]bool
	var lasting map[[2]string]bool
	if l, start := r.lineage, trail[0]().TS; l.RetracedTs == 0 || start < l.RetracedTs { // From a later start they would meet other originals.
		transient, lasting = transientBy(trail, l.settledTS())
		l.RetracedTs = start
	}
	for more := true; more; more = r.carryBack(trail, changeTS) { // Or else the next to trace it would learn more than its streams know.
		t := NewTracer(r, trail[0]().TS)
		t.transient, t.lasting, t.changeTS = transient, lasting, changeTS
		for step := range trail.Steps() {
			t.Take(step)
		}
	}
}

// carryBack gives the earlier versions of tables the aliases that those have as the rules are set.
func (r *Rules) carryBack(trail Trail, changeTS uint64) (learned bool) {
	t := &Tracer{rules: r, ts: r.lineage.RulesTs, carriedTS: r.lineage.RulesTs, changeTS: changeTS}
	r.lineage.mu.Lock()
	defer r.lineage.mu.Unlock()
	// displaced has, by the id of a table, the one whose name it took. An online schema change may have renamed a column on the way.
	displaced := make(map[int64]*fairfeedv1.Table)
	for step := range trail.backward() {
		if step.TS > r.lineage.RulesTs {
			continue
		}
		holders := formerHolders(step.Changes)
		for _, c := range slices.DeleteFunc(slices.Clone(step.Changes), func(c *fairfeedv1.TableChange) bool { return c.After == nil }) {
			if holder := holders[namesOf(c.After)]; holder != nil && holder != c.Before {
				displaced[c.After.Id] = holder
			}
			if holder := displaced[c.After.Id]; holder != nil {
				t.carryColumns(c.After, holder, 0)
			}
			if c.Before != nil {
				t.carry(c.After, c.Before, 0)
			}
		}
	}
	return t.learned
}

// replace takes r to be set in the place of former, at the end of a trail. A new list or condition
// that names one table says what holds for it, so that it no longer inherits one.
func (r *Rules) replace(former *Rules, trail Trail) {
	l, now := r.lineage, present(trail)
	var changeTS uint64
	if former.Traced() && l.settledTS() != 0 { // What holds must not depend on how far its streams have come.
		former.Retrace(trail)
		changeTS = trail[len(trail)-1]().TS
	}
	l.RulesTs, l.RetracedTs, l.HighestId = trail[len(trail)-1]().TS, 0, 0 // The tables that are added now are not new.
	r.holdExcluded(now, l.RulesTs)
	r.retrace(trail, changeTS)
	for _, table := range now {
		r.replaceInherited(former, table, func(*catalogv1.Alias) bool { return true })
	}
	for step := range trail.Steps() { // A stream may have stopped at an earlier version.
		for _, c := range step.Changes {
			if c.After != nil {
				r.replaceInherited(former, c.After, (*catalogv1.Alias).GetUnsure)
			}
		}
	}
}

func (r *Rules) replaceInherited(former *Rules, table *fairfeedv1.Table, picks func(*catalogv1.Alias) bool) {
	names := namesOf(table)
	for _, own := range r.plain[names] {
		if own.where == nil && own.kept.empty() || slices.ContainsFunc(former.plain[names], func(old *rule) bool { return old.text == own.text }) {
			continue
		}
		for _, alias := range r.lineage.Tables[table.Id].GetAliases() {
			if alias.ColumnId == 0 && picks(alias) && names != namesIn(alias) && !slices.Contains(alias.ReplacedBy, own.hash) {
				alias.ReplacedBy = append(alias.ReplacedBy, own.hash)
			}
		}
	}
}

// present returns the tables at the end of a trail, by id.
func present(trail Trail) []*fairfeedv1.Table {
	tables := make(map[int64]*fairfeedv1.Table)
	for step := range trail.Steps() {
		for _, c := range step.Changes {
			delete(tables, c.Before.GetId())
		}
		for _, c := range step.Changes {
			if c.After != nil {
				tables[c.After.Id] = c.After
			}
		}
	}
	return slices.SortedFunc(maps.Values(tables), byID)
}

func byID(a, b *fairfeedv1.Table) int { return cmp.Compare(a.Id, b.Id) }
