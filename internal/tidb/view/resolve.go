package view

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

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
	// IsExact says that a stream has yet to finish an exact snapshot, whose rows are from before the command.
	IsExact bool
	// IsUpgraded says that the rules have "*.*" for new tables only from the upgrade.
	IsUpgraded bool
	// HorizonTS is the earliest time for which the store has its history.
	HorizonTS uint64
}

// Resolution is the list that a command makes.
type Resolution struct {
	List []byte
	// NewlySent and NewlyWaiting name tables, in order. LeftOut has what a copy loses or will lack, but for tables that are merely removed.
	NewlySent, NewlyWaiting, LeftOut []string
	// Differs says that streams would not do the same under the former list.
	Differs bool
	// AddsTables says that some of NewlySent were not sent at all, and Admits that the former rules had matched some of those.
	AddsTables, Admits bool
	// Turns says that streams send more from the command on than before it.
	Turns bool
	// Withholds says that it leaves out something that was sent, and MayWithhold that the former rules may come to send more.
	Withholds, MayWithhold bool
	// HistoryLost says that the whole list must be confirmed: the trail begins after the position, or comes too late for a change.
	HistoryLost bool
}

// version is a table between two DDLs, with what holds for it.
type version struct {
	table        *fairfeedv1.Table
	since, until uint64
	// It came from previous, and became next. replacement took its name, or namesake did after it was dropped.
	// revived has got its id back by a flashback, after it had taken another.
	previous, next, replacement, namesake, revived *version
	// replaced had its name.
	replaced *version
	// isRestored says that a flashback has put it in place.
	isRestored bool
	// taken has the physical ids with rows that an exchange has brought from a table of which the command withholds more.
	taken []int64

	// followed is what the former rules would do if they followed the DDLs. It is nil if the version ended within the former list.
	// entry is the same, until the command decides on a present table.
	followed, entry *catalogv1.ListedTable
	// guessed stands for followed before a list whose former ones are unrecorded.
	guessed *catalogv1.ListedTable
	// lost is the name under which a copy has it, or the table that it has replaced, if it is no longer sent.
	lost tableName
	// isTracked is true of all that follow one that was sent or excluded.
	isTracked bool
	// isAnswered says that the command names it, and so answers its stop.
	stop       stop
	isAnswered bool
	// isWidened says that a change sends some of it that was withheld.
	isWidened bool
	// These keep what fateOf and barredColumns have found.
	fate   *fate
	barred map[string]bool
}

// resolver makes the list of rules.
type resolver struct {
	Command
	Resolution
	// given is nil unless there is a command.
	rules, given *Rules
	// ended is in order of time, and last has those at the end of the trail. present, dropped and renumbered are by id.
	ended, last                  []*version
	present, dropped, renumbered map[int64]*version
	// named has the last version that had each name.
	named map[tableName]*version
	// swapped has the names under which streams would stop at a swap.
	swapped []tableName
	// strayed has the physical ids that have left the rules for tables. A stream forgets there that a change owes their rows.
	strayed    map[int64]bool
	start, end uint64
	copies     copyFinder
	// isBlind says that no list vouches for the trail. From trustedTS on, the names of tables do.
	isBlind   bool
	trustedTS uint64
	// isSeek says that the rules stay.
	isSeek bool
}

// Resolve makes the list for a command that sets r, or refuses that. The trail must begin where the first of its
// streams may, and by CheckedTS unless that history is gone. The former rules must answer from there. It must end at the present.
func (r *Rules) Resolve(trail Trail, command Command) (Resolution, error) {
	given, err := Propose(command.Given)
	if err != nil {
		return Resolution{}, err
	}
	s := &resolver{Command: command, rules: r, given: given, isSeek: command.Former == r, trustedTS: math.MaxUint64}
	if s.Former == nil {
		s.Former, s.CheckedTS = r.open(), math.MaxUint64
	}
	s.follow(trail)
	if s.start > s.CheckedTS {
		s.HorizonTS = s.start
	}
	s.isBlind = s.HistoryLost && r.Narrows()
	s.HistoryLost = s.HistoryLost && (r.Narrows() || s.mayHaveLostTable()) || s.HasFailed && (len(s.swapped) > 0 || slices.ContainsFunc(s.last, (*version).needsAnswer))
	awaited, err := s.checkNames()
	if err == nil {
		err = s.admit()
	}
	if err != nil {
		return Resolution{}, err
	}
	l := s.makeList(awaited)
	if err := cmp.Or(s.checkRenamed(), s.checkPast()); err != nil {
		return Resolution{}, err
	}
	s.MayWithhold = s.Withholds || r.withholds && s.hasStricterRule()
	l.isUpgraded = s.IsUpgraded || s.isSeek && s.Former.list.isUpgraded
	known := s.Former.list.lacks()
	for what, until := range l.lacks() {
		if until > known[what] {
			s.LeftOut = append(s.LeftOut, what+", before this command")
		}
	}
	if s.Turns = len(s.rules.Turns(s.end-1, s.end)) > 0; s.Turns && s.IsExact || s.turnsAtStray(s.rules) {
		l.scansUntilTS = s.end
	}
	s.rules.succeed(s.Former, s.HorizonTS)
	s.NewlySent, s.NewlyWaiting, s.LeftOut = union(s.NewlySent, nil), union(s.NewlyWaiting, nil), union(s.LeftOut, nil)
	s.Differs = s.Differs || len(s.NewlySent) > 0
	s.List, err = s.rules.Encode()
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

// follow links the versions on a trail, and takes the former rules along it. Beyond their list, each table inherits from its past.
func (s *resolver) follow(trail Trail) {
	first, former := trail[0](), s.Former
	s.start, s.end, s.present, s.dropped = first.TS, first.TS, make(map[int64]*version), make(map[int64]*version)
	s.HistoryLost, s.named, s.renumbered = s.start > max(s.CheckedTS, s.PositionTS), make(map[tableName]*version), make(map[int64]*version)
	s.strayed = make(map[int64]bool)
	for _, c := range first.Changes {
		v := &version{table: c.After, since: s.start}
		s.present[c.After.Id], s.named[nameOf(c.After)] = v, v
	}
	leaveList := sync.OnceFunc(func() {
		for _, v := range s.present {
			if v.entry = former.At(max(s.start, former.list.ts)).entryOf(v.table); s.start > former.list.ts {
				s.recall(v)
			} else {
				v.isTracked = former.list.byName[nameOf(v.table)].GetId() == v.table.Id
			}
			v.followed = v.entry
		}
	})
	for step := range trail[1:].Steps() {
		if step.TS > former.list.ts {
			leaveList()
		}
		s.take(step)
		s.end = step.TS
	}
	leaveList()
	for _, id := range slices.Sorted(maps.Keys(s.present)) {
		s.last = append(s.last, s.present[id])
	}
}

func (s *resolver) take(step Step) {
	holders, next := make(map[tableName]*version), make(map[int64]*version)
	for _, c := range step.Changes {
		if before := s.present[c.Before.GetId()]; before != nil {
			holders[nameOf(c.Before)] = before
		}
	}
	for _, c := range step.Changes {
		if c.After == nil {
			continue
		}
		v := &version{table: c.After, since: step.TS, isRestored: c.Replaced, previous: s.present[c.Before.GetId()]}
		if next[c.After.Id] = v; v.previous != nil {
			v.previous.next = v
		} else if dropped := s.dropped[c.After.Id]; dropped != nil && dropped.next == nil {
			dropped.next = v
		}
		if former := s.renumbered[c.After.Id]; former != nil && former.revived == nil && (c.Before == nil || c.Replaced) {
			former.revived = v
		}
		if holder := holders[nameOf(c.After)]; holder != nil && holder != v.previous {
			holder.replacement, v.replaced = v, holder
		} else if last := s.named[nameOf(c.After)]; last != nil && s.dropped[last.table.Id] == last && last.next == nil {
			last.namesake = v
		}
	}
	s.noteTaken(step, next)
	s.noteStrayed(step)
	if step.TS > s.Former.list.ts {
		for m := range s.Former.At(step.TS).moves(step, s.was) {
			s.inherit(next[m.byName.table.Id], m)
		}
	}
	for _, c := range step.Changes {
		if before := s.present[c.Before.GetId()]; before != nil {
			before.until, s.ended = step.TS, append(s.ended, before)
			if delete(s.present, c.Before.Id); c.After == nil {
				s.dropped[c.Before.Id] = before
			} else if c.After.Id != c.Before.Id {
				s.renumbered[c.Before.Id] = before
			}
		}
	}
	for id, v := range next {
		s.present[id], s.named[nameOf(v.table)] = v, v
	}
}

// noteStrayed also takes an id that enters the rules for one that has left them before the trail.
func (s *resolver) noteStrayed(step Step) {
	wasIn, wasFollowed, isIn := make(map[int64]bool), make(map[int64]bool), make(map[int64]bool)
	for _, c := range step.Changes {
		for _, id := range schema.PhysicalIDs(c.Before) {
			wasIn[id] = s.rules.tables().Matches(c.Before.Database, c.Before.Name)
			wasFollowed[id] = s.Former.tables().Matches(c.Before.Database, c.Before.Name)
		}
		for _, id := range schema.PhysicalIDs(c.After) {
			if isIn[id] = s.rules.tables().Matches(c.After.Database, c.After.Name); c.Before == nil && c.Snapshot {
				s.strayed[id] = true
			}
		}
	}
	for id, was := range wasIn {
		s.strayed[id] = s.strayed[id] || was && !isIn[id] || !was && !wasFollowed[id] && isIn[id]
	}
}

// turnsAtStray reports whether r sends something else from the end of the trail on, of a table that has strayed.
func (s *resolver) turnsAtStray(r *Rules) bool {
	return slices.ContainsFunc(r.Turns(s.end-1, s.end)[s.end], func(id int64) bool {
		return s.present[id] != nil && slices.ContainsFunc(schema.PhysicalIDs(s.present[id].table), func(id int64) bool { return s.strayed[id] })
	})
}

// was returns a table as the former rules have it at this point of the trail.
func (s *resolver) was(table *fairfeedv1.Table) view {
	if v := s.present[table.Id]; v != nil {
		return s.Former.under(table, v.entry)
	}
	return s.Former.of(table) // The trail leaves out tables that are not followed.
}

// inherit sets what the former rules would do with the version that a move makes.
func (s *resolver) inherit(v *version, m move) {
	former, reveals := s.Former, m.checkReveals()
	if v.entry = m.byName.entry; reveals != nil || !m.byName.allowed || m.byName.ruledAs() != m.byName.name {
		v.entry = m.heir.entry
	} else if len(m.heir.entry.Aliases) > len(v.entry.Aliases) { // The rule that hides such a column too may go.
		v.entry = terms(v.entry)
		v.entry.Aliases = m.heir.entry.Aliases
	}
	mayBeShadow := m.before.table == nil && m.byName.leftoverOf == "" && !m.byName.entry.Listed && !former.singlesOut(m.byName.name)
	original := s.named[former.originalOf(m.byName.name)]
	if original == nil && isToolsTable(m.byName.name) { // An answer may yet allow it.
		original = s.named[findOriginal(m.byName.name, func(name tableName) bool { return s.named[name] != nil && s.named[name].stop.waits })]
	}
	if original != nil && original.entry != nil && mayBeShadow {
		v.entry = terms(v.entry) // The list may not have that table's terms under its name.
		if former.pass(former.under(original.table, original.entry), v.table, v.entry, asCopied); !former.withholds && original.until == 0 {
			v.entry.Waits = cmp.Or(v.entry.Waits, original.entry.Waits)
		}
	}
	v.followed = v.entry
	is, holder := former.under(v.table, v.entry), s.present[m.holder.table.GetId()]
	if before := v.previous; before != nil {
		v.lost, v.isTracked = before.lost, before.isTracked || m.before.sent || former.excludes(m.before.name)
	}
	if holder != nil && !m.before.sent {
		v.lost = cmp.Or(holder.lost, v.lost)
	}
	switch {
	case is.sent || v.since <= s.CheckedTS:
		v.lost = ""
	case m.holder.sent:
		v.lost = m.holder.name
	case m.isReplaced && v.lost == m.before.name: // That is now for the other table to answer.
		v.lost = ""
	case former.isMissed(m) && (!former.spec.DropsRenamed || m.byName.sent || m.before.name == is.name):
		v.lost = m.before.name
	}
	if v.since > s.CheckedTS {
		if s.noteStop(v, m, holder); former.stopsAtSwap(m) {
			s.swapped = union(s.swapped, []tableName{is.name})
		}
		s.Differs = s.Differs || cmp.Or(reveals, former.checkLoses(m), m.checkHides()) != nil
	}
}

// recall compares a table with what the former list has recorded, since the trail lacks the DDLs in between.
// Streams have checked those up to CheckedTS, but only as far as they concern the tables that are allowed.
func (s *resolver) recall(v *version) {
	former, isUnchecked := s.Former, s.start > s.CheckedTS
	if isUnchecked && v.entry.IsLeftover {
		v.entry = terms(v.entry)
		v.entry.IsLeftover = false
	}
	now, self := former.under(v.table, v.entry), former.list.formerSelf(v.table)
	if now.allowed && !isUnchecked || !former.Narrows() {
		if now.ruledAs() != now.name { // It keeps those rules if the command names it.
			v.entry = terms(v.entry)
			former.pass(now, v.table, v.entry, asAltered)
		}
		return
	}
	v.entry = terms(v.entry)
	isSame := self.GetId() == v.table.Id && within(schema.PhysicalIDs(v.table), schema.PhysicalIDs(recorded(self)))
	former.passGone(v.table, v.entry)
	var then view
	if self != nil {
		then = former.under(recorded(self), self)
		if former.pass(then, v.table, v.entry, pairingOf(self.Id == v.table.Id)); self.Id == v.table.Id {
			// A column with a new name may be a converted one, although another has got that one's name.
			isOld := func(column *fairfeedv1.Column) bool {
				return hasColumn(then.table, column, asCopied) && !hasColumn(then.table, column, pairing{sameID})
			}
			renamed := &fairfeedv1.Table{Database: v.table.Database, Name: v.table.Name, Columns: slices.DeleteFunc(slices.Clone(v.table.Columns), isOld)}
			former.pass(then, renamed, v.entry, pairing{sameID})
		}
		v.isTracked = len(self.Columns) > 0 || narrowsMore(self) || former.excludes(then.name)
	}
	switch {
	case !former.withholds || former.excludes(now.name) && !now.allowed:
	case self == nil && !s.HistoryLost && former.permits(now.name): // It is new, or the list had no room for it.
	case isSame && now.allowed && (former.list.recordedTS != 0 || s.HistoryLost && s.given != nil) && !then.testsAsRecorded(v.table):
		if v.entry.Waits = conditionMoved; now.sent {
			s.NewlyWaiting = append(s.NewlyWaiting, spell(now.name))
		}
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
	var questions []error
	narrows := !s.isSeek && s.narrows()
	for _, v := range s.last {
		was := s.Former.under(v.table, v.entry)
		v.entry = s.release(was)
		is := s.rules.under(v.table, v.entry)
		// A new rule may mean a leftover's rows by names that only its successor has.
		if v.entry.IsLeftover && (narrows || is.leftoverOf == "" || is.leftoverOf != was.leftoverOf || is.reveals(was) != "") {
			v.entry.IsLeftover = false
			is = s.rules.under(v.table, v.entry)
		}
		v.isTracked, v.isWidened = v.isTracked || was.sent, s.Former.withholds && is.allowed && is.reveals(was) != ""
		v.isAnswered = is.sent && (v.stop.waits || len(v.stop.lenders) > 0) && s.names(was)
		if !is.sent && v.lost != "" && !s.settles(v.lost, is.name) && !s.HistoryLost {
			return s.withOthers(errLeaves(v.lost, is.name, v.entry.Waits), v)
		}
		if v.entry.Waits != "" && !s.rules.hasRules() && s.rules.tables().Matches(splitName(is.name)) { // It could not go on waiting.
			return &question{problem: is.errorf("%s", v.entry.Waits).Error(), tables: []tableName{is.name}}
		}
		questions = append(questions, s.unanswered(v, is)...)
		if s.print(v, was, is); s.rules.Narrows() && is.sent && !s.isSeek {
			if _, err := is.narrowed(); cmp.Or(err, s.rules.suits(is)) != nil {
				return cmp.Or(err, s.rules.suits(is))
			}
		}
		s.copies.add(s.rules, was, is, s.Former.bars(is.name), false)
	}
	for i := 0; narrows && i < len(s.ended); i++ { // A copy may have an earlier shape of its original.
		was, is := s.Former.byName(s.ended[i].table), s.rules.byName(s.ended[i].table)
		was.sent, is.sent = true, s.rules.tables().Matches(splitName(is.name)) && !isToolsTable(is.name)
		s.copies.add(s.rules, was, is, s.Former.bars(is.name), true)
	}
	const mostAsked = 10 // One command must answer them all.
	return cmp.Or(s.checkSwaps(), errors.Join(questions[:min(len(questions), mostAsked)]...), s.copies.check(s.rules, s.Former, s.Former.AdmitsByOldRule() && !narrows))
}

// print notes what the command does to a present table.
func (s *resolver) print(v *version, was, is view) {
	name, since := spell(is.name), ""
	if v.isAnswered {
		since = sinceTheStop
	}
	switch what := is.reveals(was); {
	case !is.sent && is.allowed && !was.allowed && s.rules.withholds && is.shadowOf == "":
		s.NewlySent = append(s.NewlySent, name+" "+is.sentColumns()+": its rows, should they enter a table that is sent")
	case !is.sent:
	case !was.sent || s.HistoryLost:
		s.NewlySent, s.AddsTables = append(s.NewlySent, is.describe()+since), true
		s.Admits = s.Admits || !v.isAnswered && !was.sent && s.Former.tables().Matches(splitName(is.name))
	case what != "":
		s.NewlySent = append(s.NewlySent, name+": "+what+since)
	case v.isAnswered && v.stop.waits:
		s.NewlySent = append(s.NewlySent, is.describe()+since)
	}
	switch what := was.reveals(is); {
	case !is.sent && v.lost != "":
		s.LeftOut = append(s.LeftOut, spell(v.lost))
	case was.sent && is.sent && what != "":
		s.LeftOut, s.Withholds = append(s.LeftOut, name+": "+what), true
	case was.sent && s.rules.excludes(is.name):
		s.LeftOut, s.Withholds = append(s.LeftOut, name), true
	case !is.sent && !s.isSeek && isToolsTable(is.name) && s.given.tables().Matches(splitName(is.name)) && s.rules.tables().Matches(splitName(is.name)):
		s.LeftOut = append(s.LeftOut, name+", which has a tool's name")
	}
}

// withOthers adds to the question about one table the others that a copy would lose. Those that the command names come last.
func (s *resolver) withOthers(q *question, one *version) error {
	for _, isNamed := range []bool{false, true} {
		for _, v := range s.last {
			if name := nameOf(v.table); v != one && v.lost != "" && s.givesByName(name) == isNamed {
				q.add(name, v.followed.GetWaits())
			}
		}
	}
	return q
}

// givesByName reports whether the command has a rule for that very table.
func (s *resolver) givesByName(name tableName) bool {
	given := s.given
	return given != nil && (len(given.plain[name]) > 0 || given.tables().Spells(splitName(name)) || given.newTables().Spells(splitName(name)))
}

// names reports whether the command answers for a table: it has its name, replaces the condition that has moved, or ends all withholding.
func (s *resolver) names(was view) bool {
	if s.isSeek { // With no rule left, the list is soon forgotten. So no table can go on waiting.
		return s.HistoryLost && !s.rules.hasRules()
	}
	isRetested := was.table != nil && was.entry.Waits == conditionMoved && !within(was.conditions(), s.rules.under(was.table, was.entry).conditions())
	return s.givesByName(was.name) || isRetested || !s.rules.withholds
}

// settles reports whether the command lets a copy lose the table that had one name, and has another now.
func (s *resolver) settles(lost, name tableName) bool {
	removes := func(name tableName) bool {
		return s.given.tables().Mentions(splitName(name)) && !s.given.tables().Matches(splitName(name))
	}
	return removes(name) || removes(lost)
}

// keepSent returns a table's entry, listed if it is sent. A tool's name is not listed for longer than its table is.
func (s *resolver) keepSent(was view) *catalogv1.ListedTable {
	entry := terms(was.entry)
	entry.Listed = (was.sent || entry.Listed && !isToolsTable(was.name)) && s.rules.withholds && s.rules.tables().Matches(splitName(was.name))
	return entry
}

// release returns a table's entry, less what the command lets go of by name.
func (s *resolver) release(was view) *catalogv1.ListedTable {
	name, given := was.name, s.given
	if given == nil {
		return s.keepSent(was)
	}
	was.sent = was.sent || was.table != nil && given.tables().Matches(splitName(name)) && was.entry.GetWaits() == "" && !isToolsTable(name)
	entry, own := s.keepSent(was), given.plain[name]
	if s.names(was) {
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

// makeList gives s.rules their list. It has an entry for each table that the rules alone do not decide, and for each that it must tell from others.
func (s *resolver) makeList(awaited []string) *list {
	l, former := newList(), s.Former
	r := s.rules.with(l)
	if l.ts, l.openTS = s.end, former.list.openTS; (former.withholds || slices.ContainsFunc(former.all, (*rule).narrows)) && !r.sameRules(former) {
		l.openTS = s.end
	}
	if l.openTS <= s.HorizonTS {
		l.openTS = 0
	}
	if s.rules = r; !r.Narrows() {
		return l
	}
	l.since, l.commandTS, l.recordedTS, l.scansUntilTS = s.start, s.end, s.end, former.list.scansUntilTS
	for _, key := range awaited {
		l.awaited[key] = true
	}
	for name, entry := range s.Former.list.byName { // A name outlasts its table, which may be made anew.
		kept := s.release(view{name: name, entry: entry})
		if kept.IsLeftover = false; r.withholds { // Streams stop if its table comes back.
			kept.Waits = ""
		}
		if narrowsMore(kept) || kept.Listed && !r.permits(name) || len(entry.Columns) > 0 {
			kept.Name, kept.Columns, l.byName[name] = name, entry.Columns, kept
		}
	}
	for _, version := range s.last {
		v := r.under(version.table, version.entry)
		entry, concerns := v.record(), version.isTracked || r.tables().Matches(splitName(v.name))
		if ts := former.list.formerSelf(v.table).GetWidenedTs(); version.isWidened {
			entry.WidenedTs = s.end
		} else if ts > s.HorizonTS {
			entry.WidenedTs = ts
		}
		switch delete(l.byName, v.name); {
		case v.sent && r.withholds, r.excludes(v.name), v.leftoverOf != "", entry.WidenedTs != 0, concerns && len(entry.Columns) > 0,
			narrowsMore(entry) && (concerns || r.allows(v.name, nil) || r.originalOf(v.name) != ""):
			l.byName[v.name] = entry
		}
	}
	for _, entry := range l.byName {
		l.add(entry)
	}
	for _, all := range []map[int64]*catalogv1.ListedTable{former.list.byID, former.list.gone} {
		for id, entry := range all {
			if until := cmp.Or(entry.UntilTs, s.end); s.present[id] == nil && (len(entry.Columns)+len(entry.Tested) > 0 || entry.WidenedTs != 0) && until > s.HorizonTS {
				l.gone[id] = proto.CloneOf(entry)
				l.gone[id].UntilTs = until
			}
		}
	}
	s.settle(l, s.end)
	return l
}

// narrowsMore reports whether an entry withholds anything that the rules of its name do not.
func narrowsMore(entry *catalogv1.ListedTable) bool {
	return entry.Waits != "" || len(entry.ColumnsOf)+len(entry.WhereOf)+len(entry.Aliases) > 0
}

// CheckRecord fails if a trail that begins at RecordedTS does so with other tables than the command saw. A restore can backdate DDLs.
func (r *Rules) CheckRecord(trail Trail) error {
	before, first, shedSum := r.list.recordedTS-1, trail[0](), uint64(0)
	first.Changes = slices.DeleteFunc(slices.Clone(first.Changes), func(c *fairfeedv1.TableChange) bool {
		isShed := r.list.shedSum != 0 && r.list.byName[nameOf(c.After)] == nil && r.needsNoEntry(nameOf(c.After))
		if isShed {
			shedSum += hashOf(r.byName(c.After).record())
		}
		return isShed
	})
	if shedSum != r.list.shedSum || r.settledUpTo(before).CheckTrail(TrailOf(first), before) != nil {
		return errors.New("a restore has changed its tables as of before they were listed; seek it to now with a snapshot, which lists them again")
	}
	return nil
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
