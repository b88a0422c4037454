package view

import (
	"slices"
	"strings"
	"sync"

	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// A command sees the tables as they are now, so its names say nothing of a table or a column that has since gone.
// A replay may send such values only if the rules of their own time did. Where those are forgotten, it leaves them out.

// The bounds of the former rules that one list keeps.
const (
	maxFormerRules = 32
	maxFormerBytes = 256 << 10
)

// skipped is why a past version waits, if statuses must name it.
const skipped = "a replay cannot vouch for its rows"

// earlier has former rules, latest first.
type earlier []formerRules

type formerRules struct {
	stored *catalogv1.FormerRules
	parse  func() (*Rules, error)
}

func earlierOf(all ...*catalogv1.FormerRules) (e earlier) {
	for _, f := range all {
		spec := Spec{Tables: f.Tables, Columns: f.Columns, Where: f.Where, NewTables: f.NewTables, List: f.List, Lineage: f.Lineage}
		e = append(e, formerRules{f, sync.OnceValues(func() (*Rules, error) { return Parse(spec) })})
	}
	return e
}

// at returns the rules that answered for ts, or nil.
func (e earlier) at(ts uint64) *Rules {
	for _, f := range e {
		if f.stored.SinceTs > ts {
			continue
		}
		if rules, err := f.parse(); err == nil {
			return rules.migrating(ts).At(ts)
		}
		break
	}
	return nil
}

// before returns the latest of those that answer for some time before ts, as far as they fit.
func (e earlier) before(ts uint64, bytes int) (kept []*catalogv1.FormerRules) {
	for _, f := range e {
		if f.stored.SinceTs >= ts {
			continue
		}
		if bytes -= proto.Size(f.stored); bytes < 0 || len(kept) == maxFormerRules {
			break
		}
		kept = append(kept, f.stored)
	}
	return kept
}

// OwnList returns the list without its former rules, which only commands and Extend need.
func (r *Rules) OwnList() []byte {
	if len(r.list.former) == 0 {
		return r.spec.List
	}
	list, _ := rewrite(r.spec.List, func(stored *catalogv1.AllowList) { stored.Former = nil }) // It has been decoded, and only shrinks.
	return list
}

// beforeCreate lets rules that admit every new table admit every old one too.
func (r *Rules) beforeCreate() earlier {
	if r.withholds {
		return nil
	}
	return earlierOf(&catalogv1.FormerRules{Tables: filter.EveryTable})
}

// keptRules returns the former rules and theirs, unless what those sent may be unsafe now.
func (s *resolver) keptRules() earlier {
	r, former := s.rules.spec, s.Former.spec
	withholdsMore := !s.Former.withholds || !within(filter.Withheld(r.Tables), filter.Withheld(former.Tables)) ||
		!within(r.Columns, former.Columns) || !within(r.Where, former.Where)
	// A lineage has not kept which of its dropped tables it held back.
	if s.start > s.CheckedTS || s.rules.withholds && (withholdsMore || s.Former.list.lineage != nil) {
		return nil
	}
	latest := &catalogv1.FormerRules{
		SinceTs: s.Former.list.since, Tables: former.Tables, Columns: former.Columns, Where: former.Where, NewTables: former.NewTables,
		List: s.Former.OwnList(), Lineage: former.Lineage,
	}
	return append(earlierOf(latest), earlierOf(s.Former.list.former...)...)
}

// then returns the rules that answered for a version in its own time, or nil, and what they said of it.
func (s *resolver) then(v *version) (*Rules, view) {
	switch rules := s.earlier.at(v.until - 1); {
	case s.HistoryLost:
	case v.isKnown:
		return s.Former, s.Former.under(v.table, v.entry)
	case rules != nil:
		return rules, rules.of(v.table)
	}
	return nil, view{}
}

// settle decides what a replay sends of a version that has ended. The later versions must have been settled.
func (s *resolver) settle(v *version) {
	r, name := s.rules, nameOf(v.table)
	if !r.Narrows() {
		return
	}
	then, was := s.then(v)
	v.entry = terms(v.entry)
	v.entry.Listed, v.entry.Waits, v.entry.Hides = !isToolsTable(name), "", nil
	if was.sent {
		r.pass(r.under(v.table, was.entry), v.table, v.entry, asAltered)
	}
	// hidden has the columns whose values may since have come to one that is withheld.
	hidden := make(map[string]bool)
	passBack := func(successor *version, how pairing) {
		later := r.under(successor.table, successor.entry)
		r.pass(later, v.table, v.entry, how)
		leftOut := later.leftOut()
		for origin, column := range origins(v.table, later.table, how) {
			hidden[origin.Name] = hidden[origin.Name] || leftOut[strings.ToLower(column.Name)] != ""
		}
		// SQL may have copied a column to one that was withheld only later, and then dropped the first.
		if was.sent && len(then.under(later.table, was.entry).revealedColumns(later)) > 0 {
			for _, column := range v.table.Columns {
				hidden[column.Name] = hidden[column.Name] || !hasColumn(later.table, column, how)
			}
		}
	}
	if v.replacement != nil {
		passBack(v.replacement, asCopied)
	}
	how := asAltered
	if v.next != nil {
		if passBack(v.next, how); v.next.isRestored {
			how = asRestored
			passBack(v.next, how)
		}
		v.endsExcluded = v.next.endsExcluded || r.excludes(nameOf(v.next.table))
		v.testsOthers = v.next.testsOthers || r.under(v.next.table, v.next.entry).testsOthersIn(v.table)
	}

	is, remains := r.under(v.table, v.entry), s.remains(v, was.sent)
	leftOut, leftOutThen := is.leftOut(), was.leftOut()
	for _, column := range v.table.Columns {
		lower := strings.ToLower(column.Name)
		isVouched := was.sent && leftOutThen[lower] == "" || remains && hasColumn(v.next.table, column, how)
		if !is.keysOnly && leftOut[lower] == "" && (!isVouched || hidden[column.Name]) {
			v.entry.Hides = append(v.entry.Hides, lower)
		}
	}
	_, err := is.narrowed()
	hasMoreRows := was.sent && !remains && !within(was.conditions(), is.conditions())
	mayPickOthers := v.testsOthers && (!was.sent || !slices.Equal(was.conditions(), is.conditions())) || hasMoreRows && !v.isKnown && r.withholds
	switch {
	case !is.sent, !was.sent && !remains, v.endsExcluded, mayPickOthers, err != nil && len(v.entry.Hides)+len(v.entry.Aliases) > 0:
		v.entry.Waits, v.entry.Hides = "it was not sent at the time", nil
		if r.tables().Matches(splitName(name)) && (was.sent || was.entry.GetWaits() == skipped || !v.isKnown && !isToolsTable(name)) {
			v.entry.Waits = skipped
		}
	case hasMoreRows && v.isKnown: // The former condition may not suit the table, so the new one must hold here too.
		s.NewlySent = append(s.NewlySent, spell(name)+": "+is.reveals(was)+", in its last changes")
	}
}

// remains reports whether a version's next one is sent, and so vouches for its rows and for the columns that both have.
func (s *resolver) remains(v *version, wasSent bool) bool {
	if v.next == nil || !s.rules.under(v.next.table, v.next.entry).sent {
		return false
	}
	// A truncation keeps the columns, but shows nothing of where the rows were from.
	keepsColumns := !v.hasLent && !v.next.isRestored
	keepsRows := within(schema.PhysicalIDs(v.table), schema.PhysicalIDs(v.next.table))
	name := nameOf(v.table)
	if wasSent {
		return keepsRows || keepsColumns
	}
	return (keepsRows || keepsColumns && !s.rules.withholds) && !isToolsTable(name) && (name == nameOf(v.next.table) || !v.isKnown)
}
