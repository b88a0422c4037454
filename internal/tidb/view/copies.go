package view

import (
	"fmt"
	"slices"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
)

// copyFinder keeps a wildcard from listing a table that has every column of another, or a tool's name for it, and would send
// what that one withholds. It decides nothing: the command must name such a table.
type copyFinder struct {
	// unnamed has one of each kind. originals has them by the name of their last column, and narrowed by their own if they are new.
	unnamed   []suspect
	originals map[string][]suspect
	narrowed  map[tableName]view
	kinds     map[string]bool
	// admitted is the patterns of the rules for new tables.
	admitted [][2]filter.Pattern
}

type suspect struct {
	view
	// isNew says that the command begins to send the table, or to withhold some of it.
	isNew bool
	// was is the table under the former rules.
	was view
}

// isRevealedBy reports whether another table would send what s withholds, or if that table is not new, what s newly withholds.
func (s suspect) isRevealedBy(v view, isNew bool) bool {
	columns, conditions := v.revealedColumns(s.view), filter.Without(s.conditions(), v.conditions())
	if !isNew && s.was.sent {
		known := s.was.leftOut()
		columns = slices.DeleteFunc(columns, func(name string) bool { return known[strings.ToLower(name)] != "" })
		conditions = filter.Without(conditions, s.was.conditions())
	}
	return !s.sent || len(columns)+len(conditions) > 0
}

// add takes a present table. If it has ended, it counts only as an original, and only if a rule for it is new.
func (f *copyFinder) add(r *Rules, was, is view, wasExcluded, hasEnded bool) {
	isExcluded := r.excludes(is.name) && (!isToolsTable(is.name) || r.excludesByName(is.name))
	if !r.withholds || !is.sent && !isExcluded || len(is.table.Columns) == 0 {
		return
	}
	if f.kinds == nil {
		f.kinds, f.originals, f.narrowed = make(map[string]bool), make(map[string][]suspect), make(map[tableName]view)
		f.admitted = filter.Accepted(r.spec.NewTables)
	}
	columns := columnNames(is.table)
	isFirst := func(role string, isNew bool) bool {
		kind := fmt.Sprintf("%s %t %t %q %q %q %v %v %v", role, isNew, isExcluded, columns,
			is.leftOut(), was.leftOut(), only(is.rules, (*rule).picksRows), only(was.rules, (*rule).picksRows), f.admissions(is))
		defer func() { f.kinds[kind] = true }()
		return !f.kinds[kind]
	}
	if is.sent && !hasEnded && !r.singlesOut(is.name) && (isToolsTable(is.name) || isFirst("copy", !was.sent)) {
		f.unnamed = append(f.unnamed, suspect{is, !was.sent, was})
	}
	if !isExcluded && len(is.rules) == 0 {
		return
	}
	isNew := isExcluded && !wasExcluded || is.sent && (!was.sent || was.reveals(is) != "")
	if hasEnded && !isNew {
		return
	}
	if isNew {
		f.narrowed[is.name] = is
	}
	if last := columns[len(columns)-1]; isFirst("original", isNew) {
		f.originals[last] = append(f.originals[last], suspect{is, isNew, was})
	}
}

// singlesOut reports whether some rule is about that table, as one for many is not.
func (r *Rules) singlesOut(name tableName) bool {
	return r.tables().Spells(splitName(name)) || len(r.plain[name]) > 0 ||
		slices.ContainsFunc(r.named(name), func(rule *rule) bool { return rule.takesAllRows() && !rule.coversAll() })
}

// admissions returns the places of the rules for new tables that match one.
func (f *copyFinder) admissions(v view) (places []int) {
	database, table := splitName(v.name)
	for i, names := range f.admitted {
		if names[0].Matches(database) && names[1].Matches(table) {
			places = append(places, i)
		}
	}
	return places
}

func columnNames(table *fairfeedv1.Table) (names []string) {
	for _, column := range table.Columns {
		names = append(names, strings.ToLower(column.Name))
	}
	return names
}

func hasShapeOf(table, original *fairfeedv1.Table) bool {
	columns, theirs := columnNames(table), columnNames(original)
	// Nearly every table has all of one that is just an id.
	isWider := len(columns) > 2*len(theirs) || len(theirs) == 1 && len(columns) > 1
	return !isWider && within(theirs, columns)
}

// originalOf returns a table whose shape v has and heir lacks, and of which v may send what is withheld. heir may be nil.
// A rule for new tables that tells the two apart names v.
func (f *copyFinder) originalOf(v view, isNew bool, heir *fairfeedv1.Table) *suspect {
	for _, column := range columnNames(v.table) {
		for _, original := range f.originals[column] {
			if (isNew || original.isNew) && hasShapeOf(v.table, original.table) && (heir == nil || !within(columnNames(original.table), columnNames(heir))) &&
				within(f.admissions(v), f.admissions(original.view)) && original.isRevealedBy(v, isNew) {
				return &original
			}
		}
	}
	return nil
}

// hasGone reports whether a version that has ended may be a copy, although its heir, which may be nil, shows that no longer.
func (f *copyFinder) hasGone(r *Rules, v view, heir *fairfeedv1.Table) bool {
	return !r.singlesOut(v.name) && f.originalOf(v, false, heir) != nil
}

func (f *copyFinder) check(r, former *Rules, isUpgrade bool) error {
	const remedy = "name it in a rule of its own: with --table or --add-table to send it, or after ! to leave it out"
	for _, v := range f.unnamed {
		if original := f.originalOf(v.view, v.isNew, nil); original != nil {
			return v.errorf("it has every column of %s, and may be a copy of what is withheld there; %s. --where 'PATTERN: TRUE' names many", spell(original.name), remedy)
		}
		if !isToolsTable(v.name) {
			continue
		}
		// Once it had another id, no stream could tell it from such a copy.
		if name := findOriginal(v.name, func(name tableName) bool {
			original, isNarrowed := f.narrowed[name]
			return isNarrowed && (!original.sent || !within(original.rules, v.rules)) ||
				r.withholdsMoreOf(name, v.name) && (former.singlesOut(v.name) || !isUpgrade && !former.withholdsMoreOf(name, v.name))
		}); name != "" {
			return v.errorf("it has the name of a tool's copy of %s, and may have what is withheld there; %s", spell(name), remedy)
		}
	}
	return nil
}
