package view

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// A stop is a question. A command that passes one must answer it if a copy would lose something, and the answer counts from the stop.

// stop is what a copy's table would lose by the DDLs that no stream has passed, unless a command answers for it.
type stop struct {
	// waits says that it has rows which were not sent, or a name that is not allowed, or with retests that a condition has come to test another column.
	waits, retests bool
	// lenders has the tables whose rules have come to it with a partition.
	lenders []tableName
	// lent has the physical ids with rows that an exchange has brought from where they were withheld. No answer counts for those.
	lent []int64
	// columns has those that a rename has left out, each with its name in the copy.
	columns map[string]string
}

// noteStop sets v.stop. holder had v's name until then, or is nil.
func (s *resolver) noteStop(v *version, m move, holder *version) {
	from, how := v.previous, asAltered
	if holder != nil && holder.carrier() == v {
		from, how = holder, asCopied
	} else if dropped := s.dropped[v.table.Id]; dropped != nil && dropped.next == v {
		from = dropped
	}
	if from != nil {
		v.stop = from.stop
	}
	if from == holder && !m.before.sent && !standsFor(m.before.name, m.byName.name, shadow) { // It has other rows than those behind the stop.
		v.stop.waits = false
	}
	v.stop.columns, v.stop.lent = make(map[string]string), s.lentTo(m, from)
	if from != nil && len(from.stop.columns) > 0 {
		if v.isRestored {
			maps.Copy(v.stop.columns, from.stop.columns)
		}
		for origin, column := range origins(from.table, v.table, how) {
			if name := from.stop.columns[strings.ToLower(origin.Name)]; name != "" {
				v.stop.columns[strings.ToLower(column.Name)] = name
			}
		}
	}
	for origin, column := range m.hidden() {
		v.stop.columns[strings.ToLower(column.Name)] = origin.Name
	}
	if m.before.sent && len(m.lenders) > 0 && m.checkReveals() != nil {
		had := slices.Concat(m.before.entry.ColumnsOf, m.before.entry.WhereOf, []tableName{m.before.name})
		v.stop.lenders = union(v.stop.lenders, filter.Without(union(v.entry.ColumnsOf, v.entry.WhereOf), had))
	}
	if v.stop.waits && m.before.shadowOf != "" && m.before.shadowOf != m.byName.name { // It was only renamed to a shadow table's name.
		v.stop.lenders = union(v.stop.lenders, []tableName{m.before.shadowOf})
	}
	// A table that is known to have been withheld counts from the command, wherever it has come.
	original := s.named[m.byName.name]
	standsIn := m.before.shadowOf == m.byName.name && (original == nil || original.entry.GetWaits() == "")
	replaces := (m.holder.sent && !s.Former.excludes(m.before.name) || standsIn) && m.before.entry.GetWaits() == ""
	replaces = replaces && (m.before.verdict().table == tableAllowed || !s.withholdsAnew(v.previous, m.byName.name))
	isRecovered := m.before.table == nil && m.byName.sent && s.Former.list.byName[m.byName.name].GetId() == v.table.Id
	isRenamedOut := m.before.sent && v.lost != "" && s.Former.under(v.table, v.entry).verdict().table != tableAllowed
	isCopied := m.before.sent || m.before.allowed && v.previous != nil && v.previous.lost != ""
	if isRenamedOut || v.entry.Waits != "" && (isCopied || replaces || isRecovered) {
		v.stop.waits, v.stop.retests = true, v.stop.retests || v.entry.Waits == conditionMoved
	}
	// Behind a stop, no stream can say that a rename leaves out a column too.
	if from != nil && from == v.previous {
		m.byName = s.Former.under(v.table, v.entry)
		m.before.sent, m.byName.sent = m.before.sent || from.stop.waits, m.byName.sent || v.stop.waits
		for origin, column := range m.hidden() {
			if !m.byName.keeps(column.Name) {
				v.stop.columns[strings.ToLower(column.Name)] = origin.Name
			}
		}
	}
}

// withholdsAnew reports whether the command withholds, by a name that v has had, what it does not by another name.
func (s *resolver) withholdsAnew(v *version, other tableName) bool {
	for narrows := s.narrows(); narrows && v != nil; v = v.previous {
		name := nameOf(v.table)
		isNew := func(r *rule) bool {
			return r.narrows() && !slices.ContainsFunc(s.Former.named(name), func(old *rule) bool { return old.text == r.text })
		}
		if s.rules.excludes(name) && !s.Former.bars(name) || !within(only(s.rules.named(name), isNew), s.rules.named(other)) {
			return true
		}
	}
	return false
}

// noteTaken sets version.taken for those that a step makes.
func (s *resolver) noteTaken(step Step, made map[int64]*version) {
	owners := make(map[int64]*version)
	for _, c := range step.Changes {
		for _, id := range schema.PhysicalIDs(c.Before) {
			owners[id] = s.present[c.Before.Id]
		}
	}
	for _, v := range made {
		var taken []int64
		for _, id := range schema.PhysicalIDs(v.table) {
			owner := owners[id]
			if owner != nil && owner != v.previous && (slices.Contains(owner.taken, id) || s.withholdsAnew(owner, nameOf(v.table))) {
				taken = append(taken, id)
			}
		}
		if from := cmp.Or(v.previous, s.dropped[v.table.Id]); from != nil {
			taken = append(taken, followIDs(from.taken, from.table, v.table)...)
		}
		v.taken = slices.Compact(slices.Sorted(slices.Values(taken)))
	}
}

func (v *version) hasTaken() bool { return len(v.taken) > 0 }

// followIDs returns the physical ids of a table that may have the rows of some ids of its earlier form.
func followIDs(some []int64, earlier, table *fairfeedv1.Table) []int64 {
	ids := schema.PhysicalIDs(table)
	if !within(some, ids) { // Those rows may be under any new id.
		some = slices.Concat(some, without(ids, schema.PhysicalIDs(earlier)))
	}
	return without(ids, without(ids, some))
}

// lentTo returns stop.lent for the table that a move makes. That goes on with the rows of from, which may be nil.
func (s *resolver) lentTo(m move, from *version) (lent []int64) {
	ids := schema.PhysicalIDs(m.byName.table)
	for _, lender := range m.lenders {
		mayBeMeant := lender.verdict().table != tableAllowed && s.narrows() // A new rule may have any name of the lender's, earlier or later.
		if mayBeMeant || s.Former.excludes(lender.name) || lender.entry.Waits != "" || !within(lender.rules, m.byName.rules) {
			lent = append(lent, schema.PhysicalIDs(lender.table)...)
		}
	}
	if from != nil {
		lent = append(lent, followIDs(from.stop.lent, from.table, m.byName.table)...)
	}
	return without(ids, without(ids, lent))
}

func (v *version) needsAnswer() bool {
	return v.lost != "" || len(v.stop.lenders)+len(v.stop.columns) > 0
}

// unanswered returns the stops that the command would pass, although the copy would lose by that what the command does not name.
func (s *resolver) unanswered(v *version, is view) (stops []error) {
	if !is.sent || s.HistoryLost {
		return nil
	}
	for _, lender := range v.stop.lenders {
		if !v.isAnswered && slices.Contains(union(is.entry.ColumnsOf, is.entry.WhereOf), lender) && s.rules.narrowsName(lender) {
			stops = append(stops, is.errorf("it has got rows of %s, whose rules would narrow its copy; %s", spell(lender), is.bothOrWhole()))
		}
	}
	for _, name := range slices.Sorted(maps.Keys(v.stop.columns)) {
		given := view{rules: s.given.named(is.name)}
		switch {
		case is.leftOut()[name] == "":
		case !is.namesLeftOut(name) && !given.excludes(name) && !slices.ContainsFunc(given.rules, (*rule).hasList):
			stops = append(stops, is.errHides(name, v.stop.columns[name]))
		default:
			s.LeftOut = append(s.LeftOut, spell(is.name)+": the columns "+name)
		}
	}
	return stops
}

// checkSwaps refuses to pass a stop at a swap, unless the command has that name, no longer follows it, or allows swaps.
func (s *resolver) checkSwaps() error {
	open := slices.DeleteFunc(s.swapped, func(name tableName) bool { return s.givesByName(name) || !s.rules.tables().Matches(splitName(name)) })
	if len(open) == 0 || s.HistoryLost || !s.rules.spec.StopsAtSwaps {
		return nil
	}
	return errSwapped(open...)
}

// checkRenamed refuses a new rule that withholds a table or a column by a name that it had on the trail, if its present name would send it.
func (s *resolver) checkRenamed() error {
	if s.isSeek || !s.narrows() {
		return nil
	}
	for _, v := range s.ended {
		name, f := nameOf(v.table), s.fateOf(v)
		if !f.heir.sent || isToolsTable(name) || f.heir.name != name && s.givesByName(f.heir.name) {
			continue
		}
		own := &fate{hidden: make(map[string]bool), names: f.names}
		own.addNew(s.Former.byName(v.table), s.rules.byName(v.table))
		isMoved := s.rules.excludes(name) && !s.Former.bars(name) || !within(view{rules: own.tests}.conditions(), f.heir.conditions())
		for _, column := range slices.Sorted(maps.Keys(own.hidden)) {
			for _, last := range f.mayBe[column] {
				if !own.hidden[column] || f.heir.leftOut()[last] != "" || f.heir.lists(last) {
					continue
				}
				if isMoved = true; f.heir.name == name {
					return f.heir.errorf("its column %q, which was %q, would not be left out; %s", last, column, columnRemedy)
				}
			}
		}
		if isMoved && f.heir.name != name {
			return f.heir.errorf("it was %s, and the rules for that name would not hold for it; give it such rules too, or %s%s to send it as it is, or %s",
				spell(name), remedy, tableFlag("--add-table", f.heir.name), tableFlag("--remove-table", f.heir.name))
		}
	}
	return nil
}

// checkPast refuses new rules that would stop a stream at an earlier form of a table.
func (s *resolver) checkPast() error {
	for i, narrows := 0, !s.isSeek && s.narrows(); narrows && i < len(s.ended); i++ {
		v := s.ended[i]
		if is := s.rules.At(v.until - 1).of(v.table); is.sent {
			if err := s.stopAt(is); err != nil && s.stopAt(s.Former.At(v.until-1).of(v.table)) == nil {
				return fmt.Errorf("as it was at the position or since, %w; or first let its consumers catch up, or seek to now with a snapshot", err)
			}
		}
	}
	return nil
}

// stopAt says why a stream cannot pass an earlier form of a table. If only later names leave that no column, the stop has the remedy.
func (s *resolver) stopAt(v view) error {
	if _, err := v.narrowed(); err != nil {
		_, byName := s.rules.byName(v.table).narrowed()
		return cmp.Or(v.checkKey(v.leftOut()), byName)
	}
	v.rules = only(v.rules, func(r *rule) bool { return len(r.columns) > 0 }) // The others stop a stream only where their own names do.
	return s.rules.suits(v)
}

// answered returns a version behind a stop under its own former terms, and the present rules of the lenders that its heir keeps.
func (s *resolver) answered(v *version, heir view) view {
	own := view{table: v.table, name: nameOf(v.table), entry: terms(v.followed), keysOnly: heir.keysOnly}
	lent := view{table: v.table, entry: terms(heir.entry)}
	isLender := func(name tableName) bool { return slices.Contains(v.stop.lenders, name) }
	isOwn := func(name tableName) bool { return !isLender(name) }
	own.entry.ColumnsOf, own.entry.WhereOf = slices.DeleteFunc(own.entry.ColumnsOf, isLender), slices.DeleteFunc(own.entry.WhereOf, isLender)
	lent.entry.ColumnsOf, lent.entry.WhereOf = slices.DeleteFunc(lent.entry.ColumnsOf, isOwn), slices.DeleteFunc(lent.entry.WhereOf, isOwn)
	own, lent = s.Former.narrow(own, s.Former.named(own.name)), s.rules.narrow(lent, nil)
	own.allowed = v.stop.waits || s.Former.allows(own.name, own.entry)
	own.rules, own.groups = append(own.rules, lent.rules...), append(own.groups, lent.groups...)
	return own
}

// answerTo returns the present table for which a command has answered the stop that v is behind, if it has.
func (s *resolver) answerTo(v *version) view {
	if !v.stop.waits && len(v.stop.lenders) == 0 {
		return view{}
	}
	if last := v.lastCarrier(); last != nil && last.isAnswered {
		return s.fateOf(last).heir
	}
	return view{}
}

// lastCarrier returns the present table that has gone on with v's rows, or nil.
func (v *version) lastCarrier() *version {
	for v != nil && v.until != 0 {
		v = v.carrier()
	}
	return v
}

// mend takes from a verdict what has stopped streams, if the command's rules no longer have that.
func (s *resolver) mend(v *version, p verdict, retests bool) verdict {
	is := s.rules.byName(v.table)
	p.tests = slices.DeleteFunc(slices.Clone(p.tests), func(test *rule) bool {
		isGone := !slices.ContainsFunc(s.rules.all, func(r *rule) bool { return r.picksRows() && r.body == test.body && slices.Contains(is.rules, r) })
		return isGone && !s.isSeek && (retests || s.rules.suits(view{table: v.table, rules: []*rule{test}}) != nil)
	})
	if len(p.hides) == 0 {
		return p
	}
	_, err := s.rules.held(v.table, &p).narrowed()
	was := s.Former.under(v.table, cmp.Or(v.followed, noEntry))
	p.hides = slices.DeleteFunc(slices.Clone(p.hides), func(name string) bool {
		if v.stop.columns[name] == "" || was.excludes(name) || slices.ContainsFunc(was.entry.Aliases, func(a *catalogv1.ColumnAlias) bool { return a.Column == name && was.excludes(a.As) }) {
			if v.stop.columns[name] != "" && !was.excludes(name) && !is.excludes(name) {
				p.lacks = union(p.lacks, []string{spell(is.name) + "." + filter.Quote(name)})
			}
			return err != nil && is.lists(name) && is.keeps(name)
		}
		f, last := s.fateOf(v), v.lastCarrier()
		if last != nil && last.table == f.heir.table && f.names[name] != "" {
			isSent := f.heir.leftOut()[f.names[name]] == ""
			if isSent {
				s.NewlySent = append(s.NewlySent, spell(f.heir.name)+": the column "+f.names[name]+sinceTheStop)
			}
			return isSent
		}
		if !is.excludes(name) {
			p.lacks = union(p.lacks, []string{spell(is.name) + "." + filter.Quote(name)})
		}
		return false
	})
	hidden := s.rules.held(v.table, &p).leftOut() // A column that is let out may be made from one that is not.
	p.hides = slices.Sorted(maps.Keys(is.withGenerated(hidden)))
	return p
}
