package view

import (
	"cmp"
	"iter"
	"maps"
	"math"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// Rules apply forwards. What is sent of a table at some time is what the list of that time allowed, less what later commands
// have newly withheld of that table, under whichever name it had until then. So a narrowing counts from the position, and
// a widening from the command. No list answers for the time behind a stop, so there the answer counts from the stop.

// The ends of some lines of a Resolution, and the beginning of some of a Status.
const (
	lastChanges  = ": its last changes"
	sinceTheStop = ", and its changes since the stop"
	someRows     = "some rows of "
)

// fate is what a command does to a version, through all that has become of it.
type fate struct {
	// The command newly excludes it, leaves out the columns in hidden, and sets the conditions in tests.
	isExcluded bool
	hidden     map[string]bool
	tests      []*rule
	// heir, unless it has no table, is the one that has its rows or its place, and is allowed. names has its columns' names there.
	// keepsRows says that no DDL has taken any of its rows on the way, or taken it out of the rules.
	heir      view
	names     map[string]string
	keepsRows bool
	// mayBe has the columns of heir that may have each one's values, and tables the names that it has on the way there.
	mayBe  map[string][]string
	tables []tableName
}

// byName returns a table under just the rules of its name.
func (r *Rules) byName(table *fairfeedv1.Table) view { return r.asNamed(table, nameOf(table)) }

func (r *Rules) asNamed(table *fairfeedv1.Table, name tableName) view {
	return r.narrow(view{table: table, name: name, entry: noEntry, keysOnly: r.spec.KeysOnly}, r.named(name))
}

// narrows reports whether the command has any rule that may withhold what the former ones did not.
func (s *resolver) narrows() bool {
	a, b := s.rules.spec, s.Former.spec
	// Rules that only come after the former ones take nothing from those.
	added := a.Tables
	if len(a.Tables) >= len(b.Tables) && slices.Equal(a.Tables[:len(b.Tables)], b.Tables) {
		added = a.Tables[len(b.Tables):]
	}
	return len(filter.Barred(added)) > 0 || !slices.Equal(a.Columns, b.Columns) || !within(a.Where, b.Where)
}

// hasStricterRule reports whether the command has a rule that no former one implies, or admits fewer new tables.
// An answer's plain names of columns do not count, since the former rules would stop there again.
func (s *resolver) hasStricterRule() bool {
	isImplied := func(r *rule) bool {
		return !r.narrows() || slices.ContainsFunc(s.Former.all, func(old *rule) bool {
			if old.database.String() != r.database.String() || old.table.String() != r.table.String() || r.picksRows() {
				return old.text == r.text
			}
			return old.leftOut.covers(r.leftOut, s.Differs) && (!r.hasList() || old.hasList() && r.kept.covers(old.kept, false))
		})
	}
	return len(filter.Barred(s.Given.Tables)) > 0 || !within(s.Former.spec.NewTables, s.rules.spec.NewTables) || len(only(s.rules.all, isImplied)) < len(s.rules.all)
}

// carrier returns the version that goes on with v's rows, or nil.
func (v *version) carrier() *version {
	if v.replacement != nil && (v.next == nil || standsFor(nameOf(v.next.table), nameOf(v.table), leftover)) {
		return v.replacement
	}
	return v.next
}

// shadowBefore returns the first version of the shadow table that has replaced v, or nil. That had v's names for v's columns.
func (v *version) shadowBefore() *version {
	if v.replacement == nil || v.replacement.previous == nil || isToolsTable(nameOf(v.table)) {
		return nil
	}
	first := v.replacement.previous
	if !isToolsTable(nameOf(first.table)) {
		return nil
	}
	for first.previous != nil && nameOf(first.previous.table) == nameOf(first.table) {
		first = first.previous
	}
	return first
}

func (s *resolver) fateOf(v *version) *fate {
	if v.fate != nil {
		return v.fate
	}
	f, is := &fate{hidden: make(map[string]bool), names: make(map[string]string), mayBe: make(map[string][]string)}, s.rules.byName(v.table)
	if v.until == 0 {
		if is = s.rules.At(s.end).of(v.table); is.verdict().table == tableAllowed {
			f.heir, f.keepsRows = is, true
		}
		for _, name := range columnNames(v.table) {
			f.names[name], f.mayBe[name] = name, []string{name}
		}
	} else {
		v.fate = f
		s.inheritFate(v, f)
	}
	f.isExcluded = f.isExcluded || s.rules.excludes(is.name) && !s.Former.bars(is.name) || s.rules.excludesByName(is.name) && !s.Former.excludesByName(is.name)
	if f.addNew(s.Former.byName(v.table), s.rules.byName(v.table)); narrowsMore(is.entry) || is.ruledAs() != is.name {
		f.addNew(s.Former.under(v.table, is.entry), is)
	}
	for _, name := range f.tables { // A column that has gone is judged by the table's later names too.
		later := &fate{hidden: make(map[string]bool)}
		later.addNew(s.Former.asNamed(v.table, name), s.rules.asNamed(v.table, name))
		for column, isHidden := range later.hidden {
			f.hidden[column] = f.hidden[column] || isHidden && f.names[column] == ""
		}
	}
	return f
}

// addNew adds what one view of a table withholds, and an earlier one did not.
func (f *fate) addNew(was, is view) {
	before := was.leftOut()
	for name := range is.leftOut() {
		// A list of columns has the names that they have now.
		last := f.names[name]
		isListed := last != "" && last != name && is.keeps(last) && !is.excludes(name)
		f.hidden[name] = f.hidden[name] || before[name] == "" && !isListed || is.excludes(name) && !was.excludes(name)
	}
	for _, test := range only(is.rules, (*rule).picksRows) {
		if !slices.Contains(was.conditions(), test.body) && !slices.Contains(view{rules: f.tests}.conditions(), test.body) {
			f.tests = append(f.tests, test)
		}
	}
}

// inheritFate gives f what the command does to the versions that have v's values, or its place.
func (s *resolver) inheritFate(v *version, f *fate) {
	hide := func(later *version, how pairing) {
		for origin, column := range origins(v.table, later.table, how) {
			if s.fateOf(later).hidden[strings.ToLower(column.Name)] {
				f.hidden[strings.ToLower(origin.Name)] = true
			}
		}
	}
	narrow := func(later *version, how pairing) {
		hide(later, how)
		for _, test := range s.fateOf(later).tests {
			if test = test.before(later.table, v.table, how); !hasTests(f.tests, []*rule{test}) {
				f.tests = append(f.tests, test)
			}
		}
	}
	follow := func(later *version, how pairing) {
		theirs := s.fateOf(later)
		narrow(later, how)
		f.tables = union(append(f.tables, nameOf(later.table)), theirs.tables)
		if f.heir.table != nil || theirs.heir.table == nil {
			return
		}
		name := nameOf(later.table)
		staysSent := later.until == 0 || s.rules.tables().Matches(splitName(name)) && !isToolsTable(name)
		f.heir, f.keepsRows = theirs.heir, theirs.keepsRows && staysSent && within(schema.PhysicalIDs(v.table), schema.PhysicalIDs(later.table))
		for origin, column := range origins(v.table, later.table, how) {
			name, next := strings.ToLower(origin.Name), strings.ToLower(column.Name)
			if f.mayBe[name] = union(f.mayBe[name], theirs.mayBe[next]); sameName(origin, column) || later == v.next && sameID(origin, column) {
				f.names[name] = theirs.names[next]
			}
		}
	}
	if next := v.next; next != nil && !s.leavesMereLeftover(v) {
		f.isExcluded = s.fateOf(next).isExcluded
		if follow(next, asAltered); next.isRestored {
			hide(next, asRestored)
		}
		for later := next.next; later != nil; later = later.next { // A flashback may bring back what next has lost.
			for i := 0; later.isRestored && i < len(v.table.Columns); i++ {
				name := strings.ToLower(v.table.Columns[i].Name)
				f.hidden[name] = f.hidden[name] || hasColumn(later.table, v.table.Columns[i], asRestored) && s.fateOf(later).hidden[name]
			}
		}
	} else if next != nil {
		narrow(next, asAltered)
	} else if v.namesake != nil { // Statuses name what a replay lacks, and so cannot tell the two apart.
		theirs, columns, own := s.fateOf(v.namesake), columnNames(v.table), s.rules.byName(v.table)
		f.isExcluded = theirs.isExcluded
		for _, name := range columns {
			f.hidden[name] = theirs.hidden[name] && (!own.lists(name) || own.checkKey(map[string]string{name: name}) == nil)
		}
		for _, test := range theirs.tests {
			if tested := (view{table: v.namesake.table, rules: []*rule{test}}).tested(); within(columnNames(&fairfeedv1.Table{Columns: tested}), columns) {
				f.tests = append(f.tests, test.before(v.namesake.table, v.table, asCopied))
			}
		}
	}
	if v.revived != nil {
		f.isExcluded = f.isExcluded || s.fateOf(v.revived).isExcluded
		narrow(v.revived, asAltered)
	}
	if v.replacement != nil {
		f.isExcluded = f.isExcluded || s.fateOf(v.replacement).isExcluded
		hide(v.replacement, asCopied)
		first := v.shadowBefore()
		if follow(cmp.Or(first, v.replacement), asCopied); first != nil && first.since == s.start {
			for origin, column := range renamedByTool(v.table, first.table) {
				name := strings.ToLower(origin.Name)
				f.hidden[name] = f.hidden[name] || s.fateOf(first).hidden[strings.ToLower(column.Name)]
			}
		}
	}
}

// renamedByTool yields the columns of an original, each with one of its shadow table that it may have become before the trail.
// gh-ost keeps the ids of the original's columns, and pt-online-schema-change numbers them anew.
func renamedByTool(original, copied *fairfeedv1.Table) iter.Seq2[*fairfeedv1.Column, *fairfeedv1.Column] {
	had := view{table: original}.allColumns()
	// A table that has kept the ids has none that the original has given up.
	mayKeepIDs := !slices.ContainsFunc(copied.Columns, func(column *fairfeedv1.Column) bool {
		return !slices.ContainsFunc(had, func(c *fairfeedv1.Column) bool { return c.Id == column.Id }) &&
			slices.ContainsFunc(had, func(c *fairfeedv1.Column) bool { return c.Id > column.Id })
	})
	mayRenumber := !mayKeepIDs || !strings.HasSuffix(nameOf(copied), "_gho")
	return func(yield func(origin, column *fairfeedv1.Column) bool) {
		for _, column := range copied.Columns {
			sources := slices.DeleteFunc(slices.Clone(original.Columns), func(origin *fairfeedv1.Column) bool {
				return (!mayKeepIDs || origin.Id != column.Id) && (!mayRenumber || int64(origin.Position)+1 != column.Id)
			})
			if hasColumn(&fairfeedv1.Table{Columns: sources}, column, asCopied) {
				continue
			}
			for _, origin := range sources {
				if !yield(origin, column) {
					return
				}
			}
		}
	}
}

// leavesMereLeftover reports whether a tool replaces v, which from then on only ever has a leftover's name. A pattern that excludes that says nothing of v.
func (s *resolver) leavesMereLeftover(v *version) bool {
	if first := v.shadowBefore(); v.next == v.carrier() || first == nil || !standsFor(nameOf(first.table), nameOf(v.table), shadow) {
		return false
	}
	for v = v.next; v != nil; v = v.next {
		if name := nameOf(v.table); !leftover.MatchString(name) || s.rules.excludesByName(name) || s.rules.singlesOut(name) {
			return false
		}
	}
	return true
}

// before returns a condition on a later table as it holds for an earlier one. A row has the default of a column that is added later.
func (r *rule) before(later, earlier *fairfeedv1.Table, how pairing) *rule {
	test := &rule{text: r.text, body: r.body, where: r.where, columns: make(map[string]*fairfeedv1.Column)}
	for _, name := range r.where.Columns() {
		column, own := r.column(name, later), columnNamed(name, earlier)
		var sources []*fairfeedv1.Column
		isAnothers := own == nil
		for origin, became := range origins(earlier, later, how) {
			if isAnothers = isAnothers || origin == own; became == column {
				sources = append(sources, origin)
			}
		}
		switch {
		case len(sources) == 1 && sources[0] != own:
			test.columns[strings.ToLower(name)] = &fairfeedv1.Column{Id: sources[0].Id}
		case len(sources) == 0 && column != nil && isAnothers:
			column = proto.CloneOf(column)
			column.Id, column.Name, test.columns[strings.ToLower(name)] = 0, name, column
		}
	}
	return test
}

// settle gives l the verdicts on the trail before until, where they are not what s.rules say by name.
func (s *resolver) settle(l *list, until uint64) {
	byName, narrows := s.rules.At(math.MaxUint64), s.narrows()
	for _, v := range slices.Concat(s.ended, s.last) {
		named := byName.of(v.table)
		usual, isFollowed := named.verdict(), s.rules.tables().Matches(splitName(named.name))
		if !isFollowed && usual.table != tableAllowed {
			continue
		}
		times := s.cut(v.table.Id, v.since, min(cmp.Or(v.until, s.end), until))
		for i := 1; i < len(times); i++ {
			p, isAnswered := s.ownVerdict(v, times[i-1])
			if p.since = times[i-1]; p.table != tableWithheld && (narrows || s.isBlind || isAnswered || v.until == 0) {
				p = s.narrow(v, p, named, narrows, s.isBlind || isAnswered)
			}
			if !isFollowed {
				p.lacks = nil
			}
			if p.since, p.until = times[i-1], times[i]; !p.sameAs(&usual) {
				l.addVerdict(v.table.Id, p)
			}
		}
	}
}

// cut returns since, until and the times between at which the former list may say something else of a table.
func (s *resolver) cut(id int64, since, until uint64) []uint64 {
	times := append(s.Former.list.bounds(id), since, until, s.Former.list.openTS, s.trustedTS)
	slices.Sort(times)
	return slices.DeleteFunc(slices.Compact(times), func(ts uint64) bool { return ts < since || ts > until })
}

// ownVerdict returns what the former list allowed of a version at ts, or else what the command answers to the stop before it.
func (s *resolver) ownVerdict(v *version, ts uint64) (p verdict, isAnswered bool) {
	former := s.Former
	was := former.At(ts).of(v.table)
	if v.followed != nil && ts >= former.list.ts {
		was = former.under(v.table, v.followed)
	}
	showsLent := false
	if heir := s.answerTo(v); heir.table != nil {
		answered := s.answered(v, heir)
		was, isAnswered, showsLent = answered, true, len(v.stop.lent) > 0 && answered.reveals(was) != ""
	}
	if !was.allowed && was.past == nil && was.entry.Waits == "" && !former.withholds && ts >= former.list.openTS {
		was.allowed = true // It was only not followed.
	}
	isUnanswered := v.stop.waits && !isAnswered && was.verdict().table != tableAllowed && s.fateOf(v).heir.sent
	if p = was.verdict(); isUnanswered {
		p.lacks = union(p.lacks, []string{spell(was.name)})
	} else if p.table == tableUnseen && s.givesByName(was.name) && s.named[was.name].until != 0 {
		p.table, p.lacks = tableAllowed, filter.Without(p.lacks, []string{spell(was.name)})
		s.NewlySent = append(s.NewlySent, spell(was.name)+lastChanges)
	}
	if isAnswered && isToolsTable(was.name) && narrowsMore(was.entry) { // It has the terms of the table that a tool would mean.
		p.lacks = union(p.lacks, []string{spell(was.name)})
	}
	if showsLent {
		p.hiddenIDs, p.lacks = v.stop.lent, union(p.lacks, []string{someRows + spell(was.name)})
	}
	if p.table == tableAllowed && s.given != nil {
		p = s.mend(v, p, isAnswered && v.stop.retests)
	}
	return p, isAnswered
}

// narrow takes from a verdict what the command withholds. If it is blind, nothing shows whether what has gone since was allowed.
func (s *resolver) narrow(v *version, p verdict, named view, narrows, isBlind bool) verdict {
	if v.until == 0 && !narrows && !s.isBlind && len(v.stop.lenders) == 0 {
		if named = s.rules.At(s.end).of(v.table); named.verdict().table != tableAllowed {
			return verdict{table: tableWithheld, lacks: []string{spell(named.name)}}
		}
		return p
	}
	f, own, isTools := s.fateOf(v), s.rules.byName(v.table), isToolsTable(named.name)
	lack := func(what string) { p.lacks = union(p.lacks, []string{what}) }
	if f.isExcluded || v.until == 0 && f.heir.table == nil {
		return verdict{table: tableWithheld, lacks: []string{spell(named.name)}}
	}
	if v.until == 0 { // Statuses show what a present table inherits.
		own = named
	}
	hidden, usual, tests := make(map[string]string), own.leftOut(), f.tests
	var guessed map[string]string
	if v.guessed != nil {
		then := s.rules.under(v.table, v.guessed)
		guessed, tests = then.leftOut(), slices.Concat(tests, only(then.rules, (*rule).picksRows))
	}
	for _, column := range own.allColumns() {
		name := strings.ToLower(column.Name)
		isGone := isBlind && f.heir.table != nil && (v.guessed == nil || len(f.heir.leftOut()) > 0) && f.names[name] == "" && slices.Contains(v.table.Columns, column)
		isGone = isGone || narrows && v.until != 0 && len(f.mayBe[name]) == 0 && s.barredColumns(v)[name] && !own.lists(name)
		if (f.hidden[name] || isGone || guessed[name] != "") && !slices.Contains(p.hides, name) {
			hidden[name] = name
		}
	}
	for name := range own.withGenerated(hidden) {
		if p.hides = union(p.hides, []string{name}); usual[name] == "" {
			lack(spell(named.name) + "." + filter.Quote(name))
		}
	}
	for _, test := range tests {
		if hasTests(p.tests, []*rule{test}) {
			continue
		}
		if p.tests = append(slices.Clip(p.tests), test); !slices.Contains(own.conditions(), test.body) {
			lack(someRows + spell(named.name))
		}
	}
	if added := without(v.taken, p.hiddenIDs); len(added) > 0 {
		p.hiddenIDs = slices.Concat(p.hiddenIDs, added)
		lack(someRows + spell(named.name))
	}
	isVouched := f.heir.table != nil && (!isTools || f.heir.name == named.name) && (!s.isBlind || f.keepsRows) ||
		named.verdict().table == tableAllowed && (f.heir.table != nil || !s.withholdsAnew(v.previous, named.name)) && (!s.isBlind || p.since >= s.trustedTS && v.guessed.GetWaits() == "")
	if v.until != 0 && (narrows || s.isBlind) && (!isVouched || s.copies.hasGone(s.rules, s.rules.held(v.table, &p), f.heir.table)) {
		p.table = tableUnseen
		lack(spell(named.name))
	}
	return p
}

// barredColumns returns those of v that the command newly excludes, by a name that they have or have had on the trail.
func (s *resolver) barredColumns(v *version) map[string]bool {
	if v.barred != nil {
		return v.barred
	}
	v.barred = make(map[string]bool)
	was, is := s.Former.byName(v.table), s.rules.byName(v.table)
	for _, name := range columnNames(v.table) {
		if is.excludes(name) && !was.excludes(name) {
			v.barred[name] = true
		}
	}
	for _, earlier := range []*version{v.previous, v.replaced} {
		if earlier == nil || len(s.barredColumns(earlier)) == 0 {
			continue
		}
		for origin, column := range origins(earlier.table, v.table, pairingOf(earlier == v.previous)) {
			if earlier.barred[strings.ToLower(origin.Name)] {
				v.barred[strings.ToLower(column.Name)] = true
			}
		}
	}
	return v.barred
}

// lacks returns what verdicts leave out that no rule names, each with the time until which they do.
func (l *list) lacks() map[string]uint64 {
	lacks := make(map[string]uint64)
	for all := range maps.Values(l.verdicts) {
		for _, p := range all {
			for _, what := range p.lacks {
				lacks[what] = max(lacks[what], p.until)
			}
		}
	}
	return lacks
}
