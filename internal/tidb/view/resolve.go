package view

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"strings"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// Command is a create, a change or a seek.
type Command struct {
	// Former is the rules that it replaces, which for a seek are the same. It is nil for a create.
	Former *Rules
	// Given is the rules that the command itself has.
	Given Spec
	// CheckedTS is how far the DDLs are known to have passed the former rules' Check.
	// PositionTS is where the slowest stream is. It is the later of the two if a command has put the stream there.
	CheckedTS, PositionTS uint64
	// HasFailed says that no change can come before this seek, and HasStopped that a stream has stopped at a DDL.
	HasFailed, HasStopped bool
	// HasSink says that fairfeed itself keeps the copy.
	HasSink bool
}

// Resolution is the list that a command makes.
type Resolution struct {
	List []byte
	// NewlySent and NewlyWaiting name tables, in order.
	NewlySent, NewlyWaiting []string
	// Differs says that streams would not do the same under the former list.
	Differs bool
	// AddsTables says that some of NewlySent were not sent at all.
	AddsTables bool
	// HistoryLost says that the whole list must be confirmed: the trail begins after the position, or comes too late for a change.
	HistoryLost bool
}

// version is a table between two DDLs, with what holds for it.
type version struct {
	table        *fairfeedv1.Table
	entry        *catalogv1.ListedTable
	since, until uint64
	// next is what it became. replacement took its name, and was not sent until then.
	next, replacement *version
	// lost is the name under which a copy has it, or the table that it has replaced, if it is no longer sent.
	lost tableName
	// isKnown says that the former list answers for it. isTracked is true of all that follow one that was sent or excluded.
	isKnown, isTracked bool
	// isRestored says that a flashback has put it in place.
	isRestored bool
	// endsExcluded says that a later version is excluded, and hasLent that another table has got some of its rows.
	endsExcluded, hasLent bool
	// testsOthers says that the conditions name other columns in it than in a later version.
	testsOthers bool
}

// resolver makes the list of rules. Until admit, each entry says what the former rules would do if they followed the DDLs.
type resolver struct {
	Command
	Resolution
	rules, given *Rules
	// ended is in order of time, and last has those at the end of the trail. present and dropped are by id.
	ended, last      []*version
	present, dropped map[int64]*version
	// named has the last version that had each name.
	named      map[tableName]*version
	start, end uint64
	// earlier has the rules that answered before the trail, or before the former list.
	earlier earlier
}

// Resolve makes the list for a command that sets r, or refuses that. The trail must begin where the first of its
// streams may, and by CheckedTS unless that history is gone. It must end at the present.
func (r *Rules) Resolve(trail Trail, command Command) (Resolution, error) {
	given, err := Parse(command.Given)
	if err != nil {
		return Resolution{}, err
	}
	s := &resolver{Command: command, rules: r, given: given}
	if s.Former == nil {
		return s.create(trail)
	}
	s.follow(trail)
	s.HistoryLost = s.HistoryLost && (r.Narrows() || s.mayHaveLostTable()) || s.HasFailed && len(s.lostBesides(nil)) > 0
	awaited, err := s.checkNames()
	if err == nil {
		err = s.admit()
	}
	if err != nil {
		return Resolution{}, err
	}
	for _, v := range slices.Backward(s.ended) {
		s.settle(v)
	}
	s.sortLists()
	s.List, err = s.encode(awaited)
	return s.Resolution, err
}

// mayHaveLostTable is for rules that keep no list, after lost history. Nothing shows which tables a wildcard had matched.
// A sink would drop one that has left. Any other consumer gets the list of tables, and decides for itself.
func (s *resolver) mayHaveLostTable() bool {
	rules := s.rules.spec.Tables
	return s.HasStopped || slices.ContainsFunc(filter.Accepted(rules), func(names [2]filter.Pattern) bool {
		database, table := names[0].Plain, names[1].Plain
		if database == "" || table == "" {
			return s.HasSink && !filter.IsEveryTable(rules[len(rules)-1])
		}
		return s.named[joinName(database, table)] == nil && s.rules.tables().Matches(database, table)
	})
}

// create lists the present tables, and then goes back from that list.
func (s *resolver) create(trail Trail) (_ Resolution, err error) {
	s.Former, _ = Parse(Spec{}) // It sends nothing.
	s.CheckedTS = trail[len(trail)-1]().TS
	s.follow(trail)
	awaited, err := s.checkNames()
	if err == nil {
		err = s.admit()
	}
	if s.sortLists(); err != nil || !s.rules.Narrows() {
		return s.Resolution, err
	}
	spec, hasPast := s.rules.spec, s.start < s.end
	s.ended, s.start, s.earlier = nil, s.end, s.rules.beforeCreate()
	if s.List, err = s.encode(awaited); err != nil || !hasPast {
		return s.Resolution, err
	}
	spec.List = s.List
	listed, err := Parse(spec)
	if err == nil {
		s.List, err = listed.Extend(trail)
	}
	return s.Resolution, err
}

// Extend returns a list that answers from the start of a trail, which must reach SettledTS. It admits no table.
func (r *Rules) Extend(trail Trail) ([]byte, error) {
	end := trail[len(trail)-1]().TS
	if r.list.lineage != nil {
		r = r.migrating(end)
	}
	s := &resolver{Command: Command{Former: r, CheckedTS: end}, rules: r}
	s.follow(trail)
	for _, v := range s.present {
		v.entry = s.keepSent(r.under(v.table, v.entry))
	}
	fixed := make(map[*version]*catalogv1.ListedTable) // Streams may be passing those.
	for _, v := range slices.Backward(s.ended) {
		if v.isKnown {
			fixed[v] = v.entry
		}
		s.settle(v)
	}
	for v, entry := range fixed {
		v.entry = entry
	}
	return s.encode(slices.Sorted(maps.Keys(r.list.awaited)))
}

// follow takes the former rules along a trail. Where their list does not answer, each table inherits from its past.
func (s *resolver) follow(trail Trail) {
	first, former := trail[0](), s.Former
	s.start, s.end, s.present, s.dropped = first.TS, first.TS, make(map[int64]*version), make(map[int64]*version)
	s.HistoryLost, s.named = s.start > max(s.CheckedTS, s.PositionTS), make(map[tableName]*version)
	s.earlier = s.keptRules()
	for _, c := range first.Changes {
		v := &version{table: c.After, since: s.start, isKnown: s.start >= former.list.since}
		v.entry, s.present[c.After.Id], s.named[nameOf(c.After)] = former.At(s.start).entryOf(c.After), v, v
		if s.start > former.list.ts {
			s.recall(v)
		}
	}
	was := func(table *fairfeedv1.Table) view {
		if v := s.present[table.Id]; v != nil {
			return former.under(table, v.entry)
		}
		return former.of(table) // The trail leaves out tables that are not followed.
	}
	reach := func() {
		for _, v := range s.present {
			v.entry, v.isKnown = former.At(former.list.since).entryOf(v.table), true
		}
	}
	for step := range trail[1:].Steps() {
		if s.end < former.list.since && former.list.since < step.TS {
			reach()
		}
		if s.take(step, slices.Collect(former.At(step.TS).moves(step, was))); step.TS == former.list.since {
			reach()
		}
		s.end = step.TS
	}
	for _, id := range slices.Sorted(maps.Keys(s.present)) {
		s.last = append(s.last, s.present[id])
	}
}

func (s *resolver) take(step Step, moves []move) {
	former, next := s.Former, make([]*version, len(moves))
	for i, m := range moves {
		v := &version{table: m.byName.table, entry: m.byName.entry, since: step.TS, isKnown: step.TS >= former.list.since, isRestored: m.isRestored}
		reveals := m.checkReveals() != nil
		isSettled := v.isKnown && step.TS <= former.list.ts
		if !isSettled && (reveals || !m.byName.allowed || m.byName.shadowOf != "") {
			v.entry = m.heir.entry
		} else if !isSettled && len(m.heir.entry.Aliases) > len(v.entry.Aliases) { // The rule that hides such a column too may go.
			v.entry = terms(v.entry)
			v.entry.Aliases = m.heir.entry.Aliases
		}
		if original := s.named[former.originalOf(m.byName.name)]; original != nil && m.before.table == nil && !isSettled {
			v.entry = terms(v.entry) // The list may not have that table's terms under its name.
			if former.pass(former.under(original.table, original.entry), v.table, v.entry, asCopied); !former.withholds && original.until == 0 {
				v.entry.Waits = cmp.Or(v.entry.Waits, original.entry.Waits)
			}
		}
		isSent := former.under(v.table, v.entry).sent
		if before := s.present[m.before.table.GetId()]; before != nil {
			before.next, v.lost, v.isTracked = v, before.lost, before.isTracked || m.before.sent || former.excludes(m.before.name)
		} else if dropped := s.dropped[v.table.Id]; dropped != nil && dropped.next == nil {
			dropped.next = v
		}
		for _, lender := range m.lenders {
			if lent := s.present[lender.table.Id]; lent != nil {
				lent.hasLent = true
			}
		}
		if holder := s.present[m.holder.table.GetId()]; holder != nil && !m.before.sent {
			holder.replacement, v.lost = v, cmp.Or(holder.lost, v.lost)
		}
		switch {
		case isSent || step.TS <= max(s.CheckedTS, former.list.ts):
			v.lost = ""
		case m.holder.sent:
			v.lost = m.holder.name
		case m.isReplaced && v.lost == m.before.name: // That is now for the other table to answer.
			v.lost = ""
		case former.isMissed(m) && (!former.spec.DropsRenamed || m.byName.sent):
			v.lost = m.before.name
		}
		stops := reveals || former.checkLoses(m) != nil || m.checkHides() != nil
		next[i], s.Differs = v, s.Differs || stops && step.TS > max(s.CheckedTS, former.list.ts)
	}
	for _, c := range step.Changes {
		if before := s.present[c.Before.GetId()]; before != nil {
			before.until, s.ended = step.TS, append(s.ended, before)
			if delete(s.present, c.Before.Id); c.After == nil {
				s.dropped[c.Before.Id] = before
			}
		}
	}
	for _, v := range next {
		s.present[v.table.Id], s.named[nameOf(v.table)] = v, v
	}
}

// recall compares a table with what the former list has recorded, since the trail lacks the DDLs in between.
// Streams have checked those up to CheckedTS, but only as far as they concern the tables that are allowed.
func (s *resolver) recall(v *version) {
	former, isUnchecked := s.Former, s.start > s.CheckedTS
	now, self := former.under(v.table, v.entry), former.list.formerSelf(v.table)
	if now.allowed && !isUnchecked || !former.Narrows() {
		return
	}
	v.entry = terms(v.entry)
	isSame := self.GetId() == v.table.Id && within(schema.PhysicalIDs(v.table), schema.PhysicalIDs(recorded(self)))
	var then view
	if self != nil {
		then = former.under(recorded(self), self)
		former.pass(then, v.table, v.entry, pairingOf(self.Id == v.table.Id))
		v.isTracked = len(self.Columns) > 0 || narrowsMore(self) || former.excludes(then.name)
	}
	switch {
	case !former.withholds || former.excludes(now.name):
	case self == nil && !s.HistoryLost && former.permits(now.name): // It is new, or the list had no room for it.
	case isSame && then.sent && isUnchecked:
		v.entry.Listed = v.entry.Listed || !isToolsTable(now.name)
	case isSame && then.name != now.name && !then.allowed:
		v.entry.Waits = "it was " + spell(then.name) + ", which is not sent"
	case now.allowed:
		v.entry.Waits = "the store no longer has the DDLs that show where its rows are from"
		if now.sent {
			s.NewlyWaiting = append(s.NewlyWaiting, spell(now.name))
		}
	}
	s.Differs = s.Differs || former.under(v.table, v.entry).sent != now.sent || now.sent && now.reveals(former.under(v.table, v.entry)) != ""
}

// admit applies the command to the present tables.
func (s *resolver) admit() error {
	var copies copyFinder
	for _, v := range s.last {
		was := s.Former.under(v.table, v.entry)
		v.entry = s.release(was)
		is := s.rules.under(v.table, v.entry)
		what := is.reveals(was)
		v.isTracked = v.isTracked || was.sent
		switch {
		case !is.sent && v.lost != "" && !s.settles(v.lost, is.name) && !s.HistoryLost:
			return errLeaves(v.lost, is.name, v.entry.Waits, s.lostBesides(v)...)
		case !is.sent && is.allowed && !was.allowed && s.rules.withholds && is.shadowOf == "":
			s.NewlySent = append(s.NewlySent, spell(is.name)+" "+is.sentColumns()+": its rows, should they enter a table that is sent")
		case !is.sent:
		case !was.sent || s.HistoryLost:
			s.NewlySent, s.AddsTables = append(s.NewlySent, is.describe()), true
		case what != "":
			s.NewlySent = append(s.NewlySent, spell(is.name)+": "+what)
		}
		if s.rules.Narrows() && is.sent {
			if _, err := is.narrowed(); cmp.Or(err, s.rules.suits(is)) != nil && s.givesRules() {
				return cmp.Or(err, s.rules.suits(is))
			}
		}
		copies.add(s.rules, was, is, s.Former.excludes(is.name))
	}
	return copies.check()
}

func (s *resolver) lostBesides(one *version) (names []tableName) {
	for _, v := range s.last {
		if v != one && v.lost != "" {
			names = append(names, nameOf(v.table))
		}
	}
	return names
}

func (s *resolver) sortLists() {
	slices.Sort(s.NewlySent)
	slices.Sort(s.NewlyWaiting)
	s.NewlySent, s.Differs = slices.Compact(s.NewlySent), s.Differs || len(s.NewlySent) > 0
}

func (s *resolver) givesRules() bool { return s.Former != s.rules }

// settles reports whether the command lets a copy lose the table that had one name, and has another now.
func (s *resolver) settles(lost, name tableName) bool {
	given := s.given.tables()
	return given.Mentions(splitName(name)) && !given.Matches(splitName(name)) || lost != name && given.Mentions(splitName(lost))
}

// keepSent returns a table's entry, listed if it is sent. A tool's next table of that name may be a copy of other values.
func (s *resolver) keepSent(was view) *catalogv1.ListedTable {
	entry := terms(was.entry)
	entry.Listed = (entry.Listed || was.sent) && s.rules.withholds && !isToolsTable(was.name) && s.rules.tables().Matches(splitName(was.name))
	return entry
}

// release returns a table's entry, less what the command lets go of by name.
func (s *resolver) release(was view) *catalogv1.ListedTable {
	name, given := was.name, s.given
	if given == nil {
		return s.keepSent(was)
	}
	was.sent = was.sent || was.table != nil && given.tables().Matches(splitName(name)) && was.entry.GetWaits() == ""
	entry, own := s.keepSent(was), given.plain[name]
	admitsAll := !s.rules.withholds && s.givesRules() && (s.Former.withholds || !slices.Equal(s.Former.spec.Where, s.rules.spec.Where))
	if len(own) > 0 || given.tables().Spells(splitName(name)) || given.newTables().Spells(splitName(name)) || admitsAll {
		entry.Waits = ""
	}
	if slices.ContainsFunc(own, (*rule).hasList) {
		entry.ColumnsOf = nil
	}
	if !within(own, only(own, (*rule).picksColumns)) {
		entry.WhereOf = nil
	}
	entry.Aliases = slices.DeleteFunc(entry.Aliases, func(alias *catalogv1.ColumnAlias) bool {
		if was.table == nil || !(view{rules: given.named(name)}).lists(alias.Column) {
			return false
		}
		is := s.rules.under(was.table, entry) // Unless the column comes now, nobody is told that it will.
		return is.sent && is.keeps(alias.Column)
	})
	return entry
}

// encode stores an entry for each table that the rules alone do not decide, and for each that it must tell from others.
func (s *resolver) encode(awaited []string) ([]byte, error) {
	r := s.rules.At(s.end)
	stored := &catalogv1.AllowList{Ts: s.end, Awaited: awaited}
	if !r.Narrows() {
		return compress(stored)
	}
	stored.SinceTs, r.list = s.start, newList()
	for name, entry := range s.Former.list.byName { // A name outlasts its table, which may be made anew.
		if kept := s.release(view{name: name, entry: entry}); narrowsMore(kept) || kept.Listed && !r.permits(name) || len(entry.Columns) > 0 {
			kept.Name, kept.Columns, r.list.byName[name] = name, entry.Columns, kept
		}
	}
	for _, version := range s.last {
		v := r.under(version.table, version.entry)
		entry, concerns := v.record(), version.isTracked || r.tables().Matches(splitName(v.name))
		switch delete(r.list.byName, v.name); {
		case v.sent && r.withholds, r.excludes(v.name), concerns && len(entry.Columns) > 0 && !isToolsTable(v.name),
			narrowsMore(entry) && (concerns || r.allows(v.name, nil) || r.originalOf(v.name) != ""):
			r.list.byName[v.name] = entry
		}
	}
	for _, version := range s.ended {
		v, byName := r.under(version.table, version.entry), r.of(version.table)
		entry := terms(version.entry)
		if entry.Waits != skipped && v.sent == byName.sent && (!v.sent || v.reveals(byName)+byName.reveals(v) == "") {
			continue
		}
		entry.Name, entry.Id, entry.SinceTs, entry.UntilTs = v.name, v.table.Id, version.since, version.until
		stored.Past = append(stored.Past, entry)
	}
	encode := func() ([]byte, error) {
		stored.Tables = slices.SortedFunc(maps.Values(r.list.byName), func(a, b *catalogv1.ListedTable) int { return strings.Compare(a.Name, b.Name) })
		return compress(stored)
	}
	if encoded, err := encode(); err == nil {
		if stored.Former = s.earlier.before(s.start, min(maxFormerBytes, (maxListBytes-len(encoded))/2)); len(stored.Former) == 0 {
			return encoded, nil
		}
		return compress(stored)
	}
	// These entries serve only after lost history.
	maps.DeleteFunc(r.list.byName, func(name tableName, entry *catalogv1.ListedTable) bool { return r.permits(name) && !narrowsMore(entry) })
	return encode()
}

// narrowsMore reports whether an entry withholds anything that the rules of its name do not.
func narrowsMore(entry *catalogv1.ListedTable) bool {
	return entry.Waits != "" || len(entry.ColumnsOf)+len(entry.WhereOf)+len(entry.Aliases) > 0
}

// CheckTrail is Check for the DDLs since ts. If the trail begins later, it compares the tables with the list's record.
func (r *Rules) CheckTrail(trail Trail, ts uint64) error {
	if first := trail[0](); first.TS > ts {
		s := &resolver{Command: Command{Former: r, CheckedTS: ts}, rules: r}
		if s.follow(trail[:1]); s.Differs {
			return errors.New("its tables have changed since they were listed, and the store no longer has those DDLs; " +
				"seek it with a snapshot, which lists them again")
		}
	}
	for step := range trail[1:].Steps() {
		if err := r.Check(step); err != nil {
			return err
		}
	}
	return nil
}
