package view

import (
	"errors"
	"maps"
	"math"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
)

// A command looks only as far back as the position. So that a replay can go further, a list keeps the ones that it has replaced,
// and Extend plays their commands again over the earlier DDLs.

const maxFormerLists = 256

// ErrForgotten says that no list answers for some time any more.
var ErrForgotten = errors.New("it no longer has the list of what it sent then, after lost history or very many changes; seek to a later time, with a snapshot if the copy needs one")

// open returns the rules from before any that withhold. They follow no table, and have settled every DDL.
func (r *Rules) open() *Rules {
	open, _ := Propose(Spec{KeysOnly: r.spec.KeysOnly}) // It has no rule that could be wrong.
	open.list.ts = math.MaxUint64
	return open
}

func (r *Rules) sameRules(other *Rules) bool {
	a, b := r.spec, other.spec
	return slices.Equal(a.Tables, b.Tables) && slices.Equal(a.Columns, b.Columns) && slices.Equal(a.Where, b.Where) &&
		slices.Equal(a.NewTables, b.NewTables) && r.isLenient == other.isLenient
}

// gist returns as much of an entry, which may be nil, as decides what is sent.
func gist(name tableName, entry *catalogv1.ListedTable) *catalogv1.ListedTable {
	kept := new(catalogv1.ListedTable)
	if entry != nil {
		kept = terms(entry)
	}
	if kept.Name = name; entry != nil && isToolsTable(name) {
		kept.Id = entry.Id
	}
	return kept
}

// differences returns the entries that make a later list's into l's.
func (l *list) differences(later *list) (entries []*catalogv1.ListedTable) {
	add := func(name tableName) {
		if entry := gist(name, l.byName[name]); !proto.Equal(entry, gist(name, later.byName[name])) {
			entries = append(entries, entry)
		}
	}
	for name := range l.byName {
		add(name)
	}
	for name := range later.byName {
		if l.byName[name] == nil {
			add(name)
		}
	}
	slices.SortFunc(entries, func(a, b *catalogv1.ListedTable) int { return strings.Compare(a.Name, b.Name) })
	return entries
}

// succeed has r's new list keep what a former one says of the times from horizon on.
func (r *Rules) succeed(former *Rules, horizon uint64) {
	l, old := r.list, former.list
	if !former.Narrows() {
		l.origin = catalogv1.AllowList_ORIGIN_OPEN
		return
	}
	if l.since <= horizon {
		return
	}
	if differences := old.differences(l); len(differences) == 0 && r.sameRules(former) {
		l.copyPast(old, horizon, l.since)
		if l.since = max(old.since, horizon); l.since == horizon {
			return
		}
		l.commandTS, l.trustedTS, l.origin, l.former = old.commandTS, old.trustedTS, old.origin, old.former
	} else {
		kept := newList()
		kept.since, kept.commandTS, kept.trustedTS, kept.openTS, kept.origin = old.since, old.commandTS, old.trustedTS, old.openTS, old.origin
		kept.copyPast(old, horizon, max(l.since, old.since+1)) // A migrated list has its tables as of its first moment.
		latest := &catalogv1.FormerList{IsLenient: former.isLenient, List: kept.proto()}
		if latest.List.Tables = differences; !r.sameRules(former) {
			latest.Tables, latest.Columns, latest.Where, latest.NewTables = former.spec.Tables, former.spec.Columns, former.spec.Where, former.spec.NewTables
		}
		if kept.since < horizon {
			latest.List.SinceTs = horizon
		}
		l.former = append([]*catalogv1.FormerList{latest}, old.former...)
	}
	if i := slices.IndexFunc(l.former, func(f *catalogv1.FormerList) bool { return f.List.GetSinceTs() <= horizon }); i >= 0 {
		l.former = l.former[:i+1]
	}
	l.former = l.former[:min(len(l.former), maxFormerLists)]
}

// back returns the rules and the list from some commands earlier.
func (r *Rules) back(commands int) (*Rules, error) {
	if commands == 0 {
		return r, nil
	}
	spec, byName := r.spec, maps.Clone(r.list.byName)
	for _, f := range r.list.former[:commands] {
		if len(f.Tables) > 0 {
			spec.Tables, spec.Columns, spec.Where, spec.NewTables = f.Tables, f.Columns, f.Where, f.NewTables
		}
		for _, entry := range f.List.GetTables() {
			if byName[entry.Name] = entry; proto.Equal(entry, gist(entry.Name, nil)) {
				delete(byName, entry.Name)
			}
		}
	}
	f := r.list.former[commands-1]
	earlier, err := parse(spec, f.IsLenient)
	if err != nil || f.List == nil {
		return nil, errors.Join(errors.New("its list of tables is damaged"), err)
	}
	if earlier.list, err = listOf(f.List); err != nil {
		return nil, err
	}
	earlier.list.byName = byName
	return earlier, nil
}

// Extend returns rules that answer from the start of a trail, which must reach SettledTS. They say the same as r wherever that answers.
func (r *Rules) Extend(trail Trail) (*Rules, error) {
	if r.list.lineage != nil {
		return r.migrate(trail), nil
	}
	start := trail[0]().TS
	commands := slices.IndexFunc(r.list.former, func(f *catalogv1.FormerList) bool { return f.List.GetSinceTs() <= start }) + 1
	if commands == 0 {
		commands = len(r.list.former)
	}
	earlier, err := r.back(commands)
	switch {
	case err != nil:
		return nil, err
	case earlier.Answers(start):
	case earlier.list.origin == catalogv1.AllowList_ORIGIN_UNSPECIFIED:
		return nil, ErrForgotten
	default:
		earlier = earlier.replay(r.open(), trail, earlier.list.origin == catalogv1.AllowList_ORIGIN_UNRECORDED)
	}
	for commands--; commands >= 0; commands-- {
		later, err := r.back(commands)
		if err != nil {
			return nil, err
		}
		earlier = later.replay(earlier, trail, false)
	}
	return earlier, nil
}

// replay returns r with the verdicts that its command would have given from the start of a trail, for which former answers.
func (r *Rules) replay(former *Rules, trail Trail, isBlind bool) *Rules {
	s := &resolver{Command: Command{Former: former.settledUpTo(math.MaxUint64), CheckedTS: math.MaxUint64}, rules: r, isBlind: isBlind}
	if s.trustedTS = r.list.trustedTS; !r.withholds {
		s.trustedTS = 0
	}
	if s.follow(trail.until(r.list.commandTS)); isBlind {
		// What the rules would have withheld on the way stays so, as in that release.
		forwards := &resolver{Command: Command{Former: r.settledUpTo(s.start), CheckedTS: math.MaxUint64}, rules: r}
		forwards.follow(trail.until(r.list.commandTS))
		versions := slices.Concat(s.ended, s.last)
		for i, v := range slices.Concat(forwards.ended, forwards.last) {
			versions[i].guessed = v.followed
		}
	}
	for _, v := range s.last {
		is := r.At(s.end).of(v.table)
		s.copies.add(r, former.under(v.table, is.entry), is, former.bars(is.name), false)
	}
	l := *r.list
	l.since, l.verdicts = s.start, maps.Clone(l.verdicts)
	if l.scansUntilTS = max(l.scansUntilTS, former.list.scansUntilTS); slices.ContainsFunc(slices.Concat(s.ended, s.last), (*version).hasTaken) {
		l.scansUntilTS = max(l.scansUntilTS, r.list.since) // The command may not have seen that exchange, and then owes no rows for it.
	}
	if s.settle(&l, r.list.since); s.turnsAtStray(r.with(&l)) {
		l.scansUntilTS = max(l.scansUntilTS, s.end)
	}
	return r.with(&l)
}

// OwnList returns the list without its former ones, which only commands and Extend need.
func (r *Rules) OwnList() []byte {
	if len(r.list.former) == 0 {
		return r.spec.List
	}
	list, _ := rewrite(r.spec.List, func(stored *catalogv1.AllowList) { stored.Former = nil }) // It has been decoded, and only shrinks.
	return list
}

// OpenTS returns since when rules that withhold nothing have been in place of some that did, or else 0.
func (r *Rules) OpenTS() uint64 {
	if r.hasRules() {
		return 0
	}
	return r.list.openTS
}

// Forget returns their list for when no stream can begin before OpenTS.
func (r *Rules) Forget() ([]byte, error) { return compress(nil, &catalogv1.AllowList{Ts: r.list.ts}) }
