package view

import (
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"

	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// conditionMoved is one reason for which a table waits.
const conditionMoved = "another column now has a name that --where tests"

// move is what a commit does to a table that it leaves in the store.
type move struct {
	// before has no table if this one comes. byName is what the list says of it afterwards.
	before, byName view
	// heir is byName, less all that was withheld of the tables whose rows it has now.
	heir view
	// holder had its name until now, if another did. isReplaced says that another now has the name of before.
	holder     view
	isReplaced bool
	// lenders had some of its partitions.
	lenders []view
	// isNew says that the table is created, and isRestored that the commit is a flashback or a restore.
	isNew, isRestored bool
	// source says whose rows it has, if it needs any other rules than those of its name.
	source string
}

// moves yields those of a step. was returns a table as it was before that.
func (r *Rules) moves(step Step, was func(*fairfeedv1.Table) view) iter.Seq[move] {
	holders, owners := make(map[tableName]*fairfeedv1.TableChange), make(map[int64]*fairfeedv1.Table)
	taken, stays := make(map[tableName]bool), make(map[int64]bool)
	for _, c := range step.Changes {
		for _, id := range schema.PhysicalIDs(c.Before) {
			holders[nameOf(c.Before)], owners[id] = c, c.Before
		}
		if c.After != nil {
			taken[nameOf(c.After)], stays[c.After.Id] = true, true
		}
	}
	// A flashback may bring any of these back under an earlier id. One of each kind will do.
	gone := sync.OnceValue(func() (kinds []view) {
		seen := make(map[string]bool)
		for _, c := range step.Changes {
			if c.Before != nil && !stays[c.Before.Id] {
				v := was(c.Before)
				if kind := fmt.Sprint(v.keptColumns(), v.leftOut()); !seen[kind] {
					seen[kind], kinds = true, append(kinds, v)
				}
			}
		}
		return kinds
	})
	return func(yield func(move) bool) {
		for _, c := range step.Changes {
			if c.After == nil {
				continue
			}
			m, holder := move{byName: r.of(c.After), isNew: c.Before == nil && !c.Snapshot, isRestored: c.Replaced}, holders[nameOf(c.After)]
			if c.Before != nil {
				m.before = was(c.Before)
				m.isReplaced = m.before.name != m.byName.name && taken[m.before.name]
			}
			if holder != nil && holder != c {
				m.holder = was(holder.Before)
			}
			for _, id := range schema.PhysicalIDs(c.After) {
				if owner := owners[id]; owner != nil && owner != c.Before {
					m.lenders = append(m.lenders, was(owner))
				}
			}
			isToolsSwap := !r.spec.StopsAtSwaps && !c.Replaced && m.holder.allowed && holder.After != nil && leftover.MatchString(nameOf(holder.After)) &&
				slices.ContainsFunc(c.After.Columns, func(column *fairfeedv1.Column) bool { return hasColumn(holder.Before, column, asCopied) })
			if r.inherit(&m, c, gone, isToolsSwap); !yield(m) {
				return
			}
		}
	}
}

// inherit sets m.heir.
func (r *Rules) inherit(m *move, c *fairfeedv1.TableChange, gone func() []view, isToolsSwap bool) {
	before, entry, unknown := m.before, terms(m.byName.entry), ""
	from := func(source view, how pairing, verb string) {
		if r.pass(source, c.After, entry, how); source.name != m.byName.name {
			m.source = verb + spell(source.name)
		}
	}
	if before.table != nil {
		from(before, asAltered, "it was ")
		for _, alias := range before.entry.Aliases { // A flashback may bring back a column that was dropped.
			if !slices.Contains(columnNames(before.table), alias.Column) || !slices.Contains(columnNames(c.After), alias.Column) {
				addAlias(entry, alias.Column, alias.As)
			}
		}
	}
	if c.Replaced {
		from(before, asRestored, "it was ")
	}
	mayBeUncleaned := (c.Replaced || before.table == nil && c.Snapshot) && (r.withholds || m.byName.sent) &&
		cmp.Or(r.list.gone[c.After.Id], r.list.formerSelf(c.After)).GetWidenedTs() != 0
	switch {
	case before.table == nil && c.Snapshot, c.Replaced && !within(schema.PhysicalIDs(c.After), schema.PhysicalIDs(c.Before)):
		unknown = "a RECOVER, a flashback or a restore has brought it rows"
		for i := 0; !r.withholds && i < len(gone()); i++ { // It cannot wait to be named.
			r.pass(gone()[i], c.After, entry, asAltered)
		}
	case c.Replaced && r.withholds && m.regainsColumn(): // No command has seen it, so none has said that it would be sent.
		unknown = "a flashback has brought back a column that it had lost"
	case mayBeUncleaned:
		unknown = "a flashback may have brought back values from before a change admitted them"
	case before.table == nil:
	case before.name == m.byName.name && m.byName.sent && !before.sent && isToolsTable(before.name):
		unknown = cmp.Or(before.entry.Waits, "it has come to look like an earlier table of its name")
	case before.name == m.byName.name:
		entry.Listed, entry.Waits = entry.Listed || before.entry.Listed, cmp.Or(before.entry.Waits, entry.Waits)
	case r.isShadowOf(before, m.byName.name) && isToolsSwap: // The one exception: nothing shows where its rows are from.
		from(m.holder, asCopied, "")
	case !before.allowed && before.entry.Waits == "" && !r.withholds && m.isReplaced && leftover.MatchString(m.byName.name):
		// The wildcard that matches a tool's leftover table has sent the same values from its shadow table.
	case !before.allowed || before.shadowOf != "":
		unknown = m.source + ", which is not sent"
	case (before.sent || before.entry.Listed) && !m.isReplaced && !r.isShadow(*m) && !r.spec.DropsRenamed && r.withholds && !isToolsTable(m.byName.name):
		entry.Listed = true
	}
	hasWaited := before.entry.GetWaits() != "" // Rows that wait do so in any table that gets them.
	for _, lender := range m.lenders {
		hasWaited = hasWaited || lender.entry.Waits != ""
		if from(lender, asCopied, "it has got rows of "); !lender.allowed || lender.shadowOf != "" {
			unknown = m.source + ", which is not sent"
		}
	}
	if unknown != "" && (r.withholds || hasWaited || mayBeUncleaned) {
		entry.Waits = unknown
	} else if before.allowed && before.testsOthersIn(c.After) {
		entry.Waits = conditionMoved
	}
	// Whether any table may come or a command names this one, it must not bring a withheld column under another name.
	if self := r.list.formerSelf(c.After); unknown != "" && m.holder.table != nil {
		from(m.holder, asCopied, "")
	} else if unknown != "" && self != nil {
		r.pass(r.under(recorded(self), self), c.After, entry, pairingOf(self.Id == c.After.Id))
	}
	if unknown != "" {
		r.passGone(c.After, entry)
	}
	if self := r.list.byID[c.After.Id]; unknown != "" && before.table == nil && self != nil { // Another may have had its name meanwhile.
		r.pass(r.under(recorded(self), self), c.After, entry, asAltered)
	}
	m.heir = r.under(c.After, entry)
}

// passGone gives a table that has been recovered what was withheld of it.
func (r *Rules) passGone(table *fairfeedv1.Table, entry *catalogv1.ListedTable) {
	if self := r.list.gone[table.Id]; self != nil {
		r.pass(r.under(recorded(self), self), table, entry, asAltered)
	}
}

// isShadowOf reports whether v has been held to a table's rules. Where a wildcard admits both, __t_new has those of _t, and may be t's.
func (r *Rules) isShadowOf(v view, name tableName) bool {
	return v.shadowOf == name || v.shadowOf != "" && standsFor(v.name, name, shadow) && slices.Equal(r.named(name), r.named(v.shadowOf)) &&
		!narrowsMore(cmp.Or(r.list.byName[name], noEntry))
}

// regainsColumn reports whether a flashback gives the table a column that its name would let out.
func (m move) regainsColumn() bool {
	leftOut := m.byName.leftOut()
	return slices.ContainsFunc(m.byName.table.Columns, func(column *fairfeedv1.Column) bool {
		return leftOut[strings.ToLower(column.Name)] == "" && !hasColumn(m.before.table, column, asRestored)
	})
}

// formerSelf returns the entry that has recorded a table's id, or else its name, or nil.
func (l *list) formerSelf(table *fairfeedv1.Table) *catalogv1.ListedTable {
	return cmp.Or(l.byID[table.Id], l.byName[nameOf(table)])
}

// pass adds to a table's entry all that is withheld of another version of it, or of a table whose rows it has.
func (r *Rules) pass(from view, to *fairfeedv1.Table, entry *catalogv1.ListedTable, how pairing) {
	if len(from.rules) == 0 {
		return
	}
	own, source := r.named(nameOf(to)), from.ruledAs()
	add := func(names, more []tableName, picks func(*rule) bool) []tableName {
		for _, name := range append(slices.Clip(more), source) {
			if theirs := only(r.named(name), picks); len(theirs) > 0 && !slices.Equal(theirs, only(own, picks)) && !slices.Contains(names, name) {
				names = append(names, name)
			}
		}
		return names
	}
	entry.ColumnsOf = add(entry.ColumnsOf, from.entry.ColumnsOf, (*rule).picksColumns)
	entry.WhereOf = add(entry.WhereOf, from.entry.WhereOf, (*rule).picksRows)
	leftOut := from.leftOut()
	for origin, column := range origins(from.table, to, how) {
		if as := leftOut[strings.ToLower(origin.Name)]; as != "" && !from.keysOnly {
			addAlias(entry, column.Name, as)
		}
		for _, alias := range from.entry.Aliases { // It may be left out under its own name too, and a command may end just that.
			if strings.EqualFold(alias.Column, origin.Name) && from.excludes(alias.As) {
				addAlias(entry, column.Name, alias.As)
			}
		}
	}
}

func addAlias(entry *catalogv1.ListedTable, column, as string) {
	column = strings.ToLower(column)
	if column != as && !slices.ContainsFunc(entry.Aliases, func(a *catalogv1.ColumnAlias) bool { return a.Column == column && a.As == as }) {
		entry.Aliases = append(entry.Aliases, &catalogv1.ColumnAlias{Column: column, As: as})
	}
}

// pairing has the tests, in order, by which a column of one definition is that of another.
type pairing []func(a, b *fairfeedv1.Column) bool

func sameID(a, b *fairfeedv1.Column) bool   { return a.Id == b.Id }
func sameName(a, b *fairfeedv1.Column) bool { return strings.EqualFold(a.Name, b.Name) }

var (
	asAltered, asCopied = pairing{sameID, sameName}, pairing{sameName}
	// A flashback takes a table's last column id back too, so TiDB may have given an id to two columns.
	asRestored = pairing{func(a, b *fairfeedv1.Column) bool { return sameID(a, b) && sameName(a, b) }}
)

func hasColumn(table *fairfeedv1.Table, column *fairfeedv1.Column, how pairing) bool {
	return slices.ContainsFunc(how, func(same func(a, b *fairfeedv1.Column) bool) bool {
		return slices.ContainsFunc(table.GetColumns(), func(c *fairfeedv1.Column) bool { return same(c, column) })
	})
}

func pairingOf(sameTable bool) pairing {
	if sameTable {
		return asAltered
	}
	return asCopied
}

// origins yields each stored column of from with the columns of to that may have its values.
func origins(from, to *fairfeedv1.Table, how pairing) iter.Seq2[*fairfeedv1.Column, *fairfeedv1.Column] {
	return func(yield func(origin, column *fairfeedv1.Column) bool) {
		went, came := slices.Clone(from.Columns), slices.Clone(to.Columns)
		var pairs [][2]*fairfeedv1.Column
		for _, same := range how {
			went = slices.DeleteFunc(went, func(origin *fairfeedv1.Column) bool {
				i := slices.IndexFunc(came, func(column *fairfeedv1.Column) bool { return same(origin, column) })
				if i >= 0 {
					pairs = append(pairs, [2]*fairfeedv1.Column{origin, came[i]})
					came = slices.Delete(came, i, i+1)
				}
				return i >= 0
			})
		}
		// A converted column has a new id. If it has a new name too, it may be any of those that went.
		for _, column := range came {
			for _, origin := range went {
				pairs = append(pairs, [2]*fairfeedv1.Column{origin, column})
			}
		}
		for _, pair := range pairs {
			if !yield(pair[0], pair[1]) {
				return
			}
		}
	}
}

// Check says why a stream must stop before a step, if it must.
func (r *Rules) Check(step Step) error {
	if step.TS <= r.list.ts || !r.Narrows() && !slices.ContainsFunc(step.Changes, renames) {
		return nil
	}
	var first *question
	var stop error
	for m := range r.At(step.TS).moves(step, r.At(step.TS-1).of) {
		err := cmp.Or(m.checkReveals(), r.checkLoses(m), m.checkHides())
		if q, isQuestion := errors.AsType[*question](err); isQuestion && first == nil {
			first, stop = q, err
		} else if isQuestion {
			first.add(q.tables[0], q.why)
		} else {
			stop = cmp.Or(stop, err)
		}
	}
	return stop
}

// question is a stop that asks whether some tables are sent. One command must answer for all of them.
type question struct {
	problem string
	tables  []tableName
	// why is the first one's reason, unless it is merely renamed. others has the reasons that differ from that.
	why    string
	others []string
	// isInCopy says that the first is.
	isInCopy bool
}

// mostNamed bounds a question's tables, since some clients take no status of over 8 KB.
const mostNamed = 40

// add gives the table's reason too, so that no answer is given unawares.
func (q *question) add(name tableName, why string) {
	if why != "" && why != q.why && len(q.tables) < mostNamed {
		q.others = append(q.others, fmt.Sprintf("; as for %s, %s", spell(name), why))
	}
	q.tables = append(q.tables, name)
}

func (q *question) Error() string {
	var keep, drop []string
	for _, name := range q.tables[:min(len(q.tables), mostNamed)] {
		keep, drop = append(keep, tableFlag("--add-table", name)), append(drop, tableFlag("--remove-table", name))
	}
	them, form := "it", "%s; %s%s to send %s, or %s"
	if len(q.tables) > 1 {
		them = fmt.Sprintf("all %d such tables", len(q.tables))
	}
	if len(q.tables) > mostNamed {
		them += " (a refusal names the rest, whose flags must be added to these)"
	}
	if q.isInCopy {
		form = "%s; %s%s to keep %s, or %s to drop %[4]s"
	}
	return fmt.Sprintf(form, q.problem+strings.Join(q.others, ""), remedy, strings.Join(keep, " "), them, strings.Join(drop, " "))
}

func renames(c *fairfeedv1.TableChange) bool {
	return c.Before != nil && c.After != nil && (c.Before.Name != c.After.Name || c.Before.Database != c.After.Database)
}

const remedy = "with `subscription change`, "

// checkReveals fails if the table's name would let out what was withheld.
func (m move) checkReveals() error {
	v := m.byName
	what := v.reveals(m.heir)
	switch {
	case !v.allowed || what == "":
		return nil
	case !m.heir.allowed:
		name := v.name
		if m.heir.entry.Waits == conditionMoved {
			name = v.ruledAs()
		}
		return &question{problem: v.errorf("%s", m.heir.entry.Waits).Error(), tables: []tableName{name}, why: m.heir.entry.Waits}
	case m.source != "" || len(v.revealedColumns(m.heir)) == 0:
		return v.errorf("%s, so %s would no longer be left out; %s", cmp.Or(m.source, "it has another's rules"), what, v.bothOrWhole())
	}
	column := v.revealedColumns(m.heir)[0]
	return v.errorf("its column %q, which was %q, would no longer be left out; %s", column, m.heir.leftOut()[strings.ToLower(column)], columnRemedy)
}

// bothOrWhole is the remedy for a table that has got another's rules.
func (v view) bothOrWhole() string {
	return fmt.Sprintf("%s%s to send it under the rules of both, or --columns '%s: *' --where '%[3]s: TRUE' to send it whole", remedy, tableFlag("--add-table", v.name), spell(v.name))
}

const columnRemedy = "with `subscription change --columns`, put its name beside the old one: " +
	"after ! to leave it out, or to send it in the list of columns, which may be *"

// checkHides fails if a column that was sent gets a name that no rule mentions, and that is not sent.
func (m move) checkHides() error {
	for origin, column := range m.hidden() {
		return m.byName.errHides(column.Name, origin.Name)
	}
	return nil
}

func (v view) errHides(column, former string) error {
	return v.errorf("its column %q, which was %q, would be left out from now on; %s", column, former, columnRemedy)
}

// hidden yields such columns, before and after.
func (m move) hidden() iter.Seq2[*fairfeedv1.Column, *fairfeedv1.Column] {
	return func(yield func(origin, column *fairfeedv1.Column) bool) {
		before, after := m.before, m.byName
		if !before.sent {
			before = m.holder
		}
		if !before.sent || !after.sent || after.keysOnly {
			return
		}
		earlier, later := before.leftOut(), after.leftOut()
		for origin, column := range origins(before.table, after.table, pairingOf(m.before.sent)) {
			former, name := strings.ToLower(origin.Name), strings.ToLower(column.Name)
			if name != former && earlier[former] == "" && later[name] != "" && !after.namesLeftOut(name) && !yield(origin, column) {
				return
			}
		}
	}
}

func (v view) namesLeftOut(column string) bool {
	return slices.ContainsFunc(v.rules, func(r *rule) bool { return r.leftOut.plain[column] })
}

// checkLoses fails if a rename would take a table's rows from the copy.
func (r *Rules) checkLoses(m move) error {
	switch {
	case r.stopsAtSwap(m):
		return errSwapped(m.byName.name)
	case m.holder.sent && !m.byName.sent:
		return errLeaves(m.byName.name, m.byName.name, "")
	case r.isMissed(m) && !m.byName.sent && (!r.spec.DropsRenamed || m.before.name == m.byName.name):
		return errLeaves(m.before.name, m.byName.name, "")
	}
	return nil
}

func (r *Rules) stopsAtSwap(m move) bool {
	return m.holder.sent && !m.before.sent && r.spec.StopsAtSwaps
}

func errSwapped(names ...tableName) error {
	database, table := splitName(names[0])
	const why = "another table has been swapped in under its name"
	return &question{problem: fmt.Sprintf("table %q.%q: %s", database, table, why), tables: names, why: why}
}

// isMissed reports whether a copy would miss the table if that were no longer sent.
func (r *Rules) isMissed(m move) bool { return m.before.sent && !m.isReplaced && !r.isShadow(m) }

// isShadow reports whether a tool's table takes its original's name. A wildcard may send it until then, and not the original.
func (r *Rules) isShadow(m move) bool {
	return m.holder.table != nil && isToolsTable(m.before.name) && !r.tables().Spells(splitName(m.before.name)) &&
		findOriginal(m.before.name, func(name tableName) bool { return name == m.holder.name }) != ""
}

// errLeaves takes a table that was sent under one name, and is not under another. why may be empty.
func errLeaves(from, to tableName, why string) *question {
	if why == "" && from == to {
		why = "it has the name of a tool's copy of a withheld table, and no longer the id with which it was listed"
	}
	problem := fmt.Sprintf("the table %s would be dropped from the copy, since %s", spell(from), cmp.Or(why, "it is renamed to "+spell(to)))
	return &question{problem: problem, tables: []tableName{to}, why: why, isInCopy: true}
}

// Amend has a change of a whole table replace its rows, if the narrowed ones may be others after it. It scans no table that waits.
func (r *Rules) Amend(change *fairfeedv1.TableChange) {
	if !r.Narrows() && !r.spec.KeysOnly || change.After == nil {
		return
	}
	after := r.of(change.After)
	if change.Snapshot = change.Snapshot && after.sent; !after.sent || change.Before == nil {
		return
	}
	before := r.At(r.ts - 1).of(change.Before)
	earlier, later := before.leftOut(), after.leftOut()
	shows := !before.sent || !within(before.hiddenIDs(), after.hiddenIDs())
	for origin, column := range origins(change.Before, change.After, asAltered) {
		shows = shows || earlier[strings.ToLower(origin.Name)] != "" && later[strings.ToLower(column.Name)] == ""
	}
	// A condition that does not suit the table stops the stream at its next row. Until then the copy keeps what it has.
	if !shows && (pickSameRows(before, after) || r.suits(after) != nil) {
		return
	}
	// At a turn, the change of rules itself owes the rows, if it asks for any.
	if change.Snapshot || r.ts <= max(r.list.scansUntilTS, r.rewoundTS) || !proto.Equal(change.Before, change.After) {
		change.Emptied, change.EmptiedPartitions, change.Snapshot, change.Overwritten = true, nil, true, false
	}
}

func pickSameRows(a, b view) bool {
	picks := func(v view) (all []string) {
		for _, r := range only(v.rules, (*rule).picksRows) {
			for _, name := range r.where.Columns() {
				column := r.column(name, v.table)
				all = append(all, fmt.Sprint(name, column.GetId(), column.GetType(), column.GetCollation()))
			}
		}
		return union(all, nil)
	}
	return slices.Equal(a.conditions(), b.conditions()) && slices.Equal(picks(a), picks(b))
}
