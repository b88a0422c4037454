// Package view decides which tables a subscription sends, and narrows them to some of their columns and rows.
//
// What is sent of a table follows from its name and definition, the rules, and an allow-list that only commands write.
// So every stream that reaches a timestamp agrees on it. Four rules keep that safe:
//
//  1. If the rules withhold anything, only the tables that are listed or permitted are sent.
//  2. What is withheld stays so through DDLs. Where a table's name alone would say otherwise, streams stop (Check).
//  3. A command takes the list past such DDLs. It sends more, or takes from a copy, only what it names (Resolve).
//  4. A narrowing counts from the position, and a widening from the command (past.go).
//
// No error of this package has a value from a row.
package view

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/condition"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
)

// The limits of one subscription's rules for columns and rows together.
const (
	MaxBytes = 128 << 10
	// MaxPatterns bounds the rules that do not name one table, and the columns that are not plain names.
	MaxPatterns = 1000
)

// Spec is a subscription's rules, as they are stored.
type Spec struct {
	// Columns has rules such as "shop.orders: id, total" and "!password", and Where such as "shop.orders: total > 100".
	Tables, Columns, Where, NewTables []string
	// KeysOnly keeps just the columns of each primary key.
	KeysOnly, StopsAtSwaps, DropsRenamed bool
	// List is what Resolve has returned. Lineage is what catalog format 3 had in its place.
	List, Lineage []byte
}

// Rules is a parsed Spec. It never changes, and is safe for concurrent use.
type Rules struct {
	spec Spec
	all  []*rule
	// plain has those that name one table, and patterns the others.
	plain    map[tableName][]*rule
	patterns []*rule
	// barred accepts the tables of "!" rules, and barredByName those that they name in full. newOutsiders is newTables without "*.*".
	tables, barred, barredByName, newTables, newOutsiders func() *filter.Filter
	// withholds says that only listed and permitted tables are sent.
	withholds bool
	// isLenient says that catalog format 4 has set the rules. Only those withheld then that name a table in full, or miss some table.
	isLenient bool
	list      *list
	// rewoundTS is what RewoundFrom was given.
	rewoundTS uint64
	// ts is that of the definitions which it is given.
	ts uint64
	// suits says why a view's conditions cannot be tested.
	suits func(view) error
}

// rule has either columns or a condition.
type rule struct {
	text, body      string
	database, table filter.Pattern
	kept, leftOut   names
	where           *condition.Condition
	names           []name
	// columns is PastCondition.columns.
	columns map[string]*fairfeedv1.Column
}

// names is some columns. plain is in lower case.
type names struct {
	all      []filter.Pattern
	plain    map[string]bool
	patterns []filter.Pattern
}

func (n *names) add(pattern filter.Pattern) {
	if n.all = append(n.all, pattern); pattern.Plain == "" {
		n.patterns = append(n.patterns, pattern)
	} else {
		n.plain[pattern.Plain] = true
	}
}

func (n *names) empty() bool { return len(n.all) == 0 }

func (n *names) has(name string) bool {
	return n.plain[strings.ToLower(name)] || slices.ContainsFunc(n.patterns, func(p filter.Pattern) bool { return p.Matches(name) })
}

// covers reports whether n has all that other has, or with onlyPatterns all of its patterns.
func (n *names) covers(other names, onlyPatterns bool) bool {
	return !slices.ContainsFunc(other.all, func(p filter.Pattern) bool {
		return (p.Plain == "" || !onlyPatterns) && !slices.ContainsFunc(n.all, func(own filter.Pattern) bool { return own.Covers(p) })
	})
}

// Parse returns stored rules. It takes those for tables to be valid.
func Parse(spec Spec) (*Rules, error) {
	rules, err := parse(spec, len(spec.List) == 0 || spec.List[0] != strictMark)
	if err == nil {
		rules.list, err = rules.decodeList()
	}
	return rules, err
}

// Propose returns the rules that a create or a change sets. They have no list until Resolve has made one.
func Propose(spec Spec) (*Rules, error) {
	spec.List, spec.Lineage = nil, nil
	return parse(spec, false)
}

func parse(spec Spec, isLenient bool) (*Rules, error) {
	if spec.KeysOnly && len(spec.Columns) > 0 {
		return nil, errors.New("keys_only gives just the primary key; for other columns, drop it and list the key's among them")
	}
	texts := slices.Concat(spec.Columns, spec.Where)
	if size := len(strings.Join(texts, " ")); size > MaxBytes {
		return nil, fmt.Errorf("%d bytes of rules for columns and rows are over the limit of %d", size, MaxBytes)
	}
	barred, byName, patterns := filter.Barred(spec.Tables), filter.BarredByName(spec.Tables), 0
	rules := &Rules{
		spec: spec, plain: make(map[tableName][]*rule), list: newList(), ts: math.MaxUint64, suits: newTrial(),
		withholds: len(byName) > 0 || len(barred) > 0 && !isLenient, isLenient: isLenient,
		tables: lazyFilter(spec.Tables), barred: lazyFilter(barred), barredByName: lazyFilter(byName), newTables: lazyFilter(spec.NewTables),
		newOutsiders: lazyFilter(slices.DeleteFunc(slices.Clone(spec.NewTables), filter.IsEveryTable)),
	}
	followed := sync.OnceValue(func() [][2]filter.Pattern { return filter.Accepted(spec.Tables) })
	for i, text := range texts {
		r, what := &rule{text: text}, "condition"
		if i < len(spec.Columns) {
			what = "columns"
		}
		if err := r.parse(i < len(spec.Columns)); err != nil {
			return nil, fmt.Errorf("the %s %.100q: %w", what, text, err)
		}
		r.names = r.listNames()
		rules.withholds = rules.withholds || r.narrows() && (!isLenient || r.picksTables() && slices.ContainsFunc(followed(), r.misses))
		if rules.all = append(rules.all, r); r.namesOneTable() {
			table := joinName(r.database.Plain, r.table.Plain)
			rules.plain[table] = append(rules.plain[table], r)
		} else {
			rules.patterns = append(rules.patterns, r)
		}
		if patterns += len(r.kept.patterns) + len(r.leftOut.patterns); patterns+len(rules.patterns) > MaxPatterns {
			return nil, fmt.Errorf("the rules for columns and rows may have at most %d patterns, counting one for each rule that names no table", MaxPatterns)
		}
	}
	return rules, nil
}

func lazyFilter(rules []string) func() *filter.Filter {
	return sync.OnceValue(func() *filter.Filter {
		parsed, _ := filter.ParseSome(rules) // The catalog refuses those that are wrong.
		return cmp.Or(parsed, new(filter.Filter))
	})
}

// newTrial returns a function that binds a view's conditions only to see whether that works.
func newTrial() func(view) error {
	var mu sync.Mutex
	var binder condition.Binder
	return func(v view) error {
		mu.Lock()
		defer mu.Unlock()
		_, err := v.bind(&binder)
		return err
	}
}

// picksTables reports whether a rename could take a table out of r's reach.
func (r *rule) picksTables() bool { return r.database != filter.Pattern{} }

// misses reports whether r may not concern some of the tables that a rule for tables accepts.
func (r *rule) misses(tables [2]filter.Pattern) bool {
	return !r.database.Covers(tables[0]) || !r.table.Covers(tables[1])
}

func (r *rule) narrows() bool {
	return r.picksRows() || !r.leftOut.empty() || r.hasList() && !slices.ContainsFunc(r.kept.patterns, filter.Pattern.IsAny)
}

func (r *rule) coversAll() bool { return r.database.IsAny() && r.table.IsAny() }

func (r *rule) picksColumns() bool { return r.where == nil }

func (r *rule) takesAllRows() bool { return r.where != nil && r.where.IsTrue() }

func (r *rule) picksRows() bool { return r.where != nil && !r.where.IsTrue() }

func (r *rule) namesOneTable() bool { return r.database.Plain != "" && r.table.Plain != "" }

func (r *rule) parse(ofColumns bool) (err error) {
	var rest string
	switch r.database, r.table, rest, err = filter.CutTable(r.text); {
	case !utf8.ValidString(r.text):
		return errors.New("it is not UTF-8")
	case err != nil:
	case ofColumns:
		err = r.parseColumns(rest)
	default:
		r.where, err = condition.Parse(rest)
	}
	if r.body = strings.TrimSpace(rest); err != nil && rest == r.text && strings.ContainsAny(rest, ".:") {
		return fmt.Errorf("%w; to name a table, begin with DATABASE.TABLE and a colon", err)
	}
	return err
}

func (r *rule) parseColumns(list string) error {
	r.kept.plain, r.leftOut.plain = make(map[string]bool), make(map[string]bool)
	for more := true; more; {
		item, excludes := strings.CutPrefix(strings.TrimSpace(list), "!")
		pattern, rest, err := filter.CutPattern(item)
		if err != nil {
			return err
		}
		if list, more = strings.CutPrefix(rest, ","); !more && rest != "" {
			return fmt.Errorf("expected a comma at %.30q", rest)
		}
		if excludes {
			r.leftOut.add(pattern)
		} else {
			r.kept.add(pattern)
		}
	}
	return nil
}

// Narrows reports whether the rules may withhold anything, or former ones may have, so that they need a list of tables.
func (r *Rules) Narrows() bool { return r.hasRules() || r.list.openTS != 0 }

func (r *Rules) hasRules() bool { return len(r.all) > 0 || r.withholds }

// AdmitsByOldRule reports whether the rules let every new table in only because catalog format 4 has set them.
func (r *Rules) AdmitsByOldRule() bool {
	return r.isLenient && !r.withholds && (len(filter.Barred(r.spec.Tables)) > 0 || slices.ContainsFunc(r.all, (*rule).narrows))
}

// IsUpgraded reports whether the rules let every new table in only because the upgrade has given them "*.*".
func (r *Rules) IsUpgraded() bool { return r.list.isUpgraded }

// WithheldByOldRule reports whether valid rules would have kept new tables waiting in catalog format 4 too.
func WithheldByOldRule(spec Spec) bool {
	rules, err := parse(spec, true)
	return err == nil && rules.withholds
}

func (r *Rules) with(l *list) *Rules {
	rules := *r
	rules.list = l
	return &rules
}

// settledUpTo returns rules whose list or lineage answers up to ts, with no check of the DDLs.
func (r *Rules) settledUpTo(ts uint64) *Rules {
	l := *r.list
	l.ts = ts
	return r.with(&l)
}

// At returns the rules as they hold for the definitions at ts. Those from Parse hold for the latest.
func (r *Rules) At(ts uint64) *Rules {
	at := *r
	at.ts = ts
	return &at
}

// named returns the rules that concern a table of that name.
func (r *Rules) named(name tableName) []*rule {
	rules := slices.Clone(r.plain[name])
	for _, rule := range r.patterns {
		if database, table := splitName(name); rule.database.Matches(database) && rule.table.Matches(table) {
			rules = append(rules, rule)
		}
	}
	return rules
}

func (r *Rules) narrowsName(name tableName) bool {
	return slices.ContainsFunc(r.named(name), (*rule).narrows)
}

func only(rules []*rule, picks func(*rule) bool) []*rule {
	return slices.DeleteFunc(slices.Clone(rules), func(r *rule) bool { return !picks(r) })
}

func within[T comparable](some, all []T) bool {
	return !slices.ContainsFunc(some, func(one T) bool { return !slices.Contains(all, one) })
}

func without(all, some []int64) []int64 {
	return slices.DeleteFunc(slices.Clone(all), func(id int64) bool { return slices.Contains(some, id) })
}

// Sends reports whether streams show a table that the rules for tables accept.
func (r *Rules) Sends(table *fairfeedv1.Table) bool { return !r.Narrows() || r.of(table).sent }

// WithholdsRows reports whether streams may leave out some rows of a table, or all.
func (r *Rules) WithholdsRows(table *fairfeedv1.Table) bool {
	v := r.of(table)
	return !v.sent || len(v.conditions()) > 0
}

// Narrowed returns a table as a copy sees it. One that does not suit the rules stays whole, since no stream passes it on.
func (r *Rules) Narrowed(table *fairfeedv1.Table) *fairfeedv1.Table {
	narrowed, _ := r.of(table).narrowed()
	return cmp.Or(narrowed, table)
}

// Agree reports whether former rules gave table the same columns and rows.
func (r *Rules) Agree(former *Rules, table *fairfeedv1.Table) bool {
	ours, theirs := r.of(table), former.of(table)
	return ours.reveals(theirs) == "" && theirs.reveals(ours) == ""
}

// Hides reports whether former rules gave table a column or a row that r does not.
func (r *Rules) Hides(former *Rules, table *fairfeedv1.Table) bool {
	return former.of(table).reveals(r.of(table)) != ""
}

// Merge returns rules for columns or rows, with those of given in the place of the ones that have the same tables.
// One with nothing after its colon only removes those. An empty one removes all, and so does an empty list.
func Merge(rules, given []string) (merged []string) {
	tablesOf := func(text string) (tables, rest string) {
		database, table, rest, _ := filter.CutTable(text) // Parse meets any error again.
		return joinName(database.String(), table.String()), strings.TrimSpace(rest)
	}
	replaced := make(map[string]bool)
	for _, text := range given {
		tables, rest := tablesOf(text)
		if replaced[tables] = true; rest != "" {
			merged = append(merged, text)
		}
	}
	if len(given) == 0 || slices.Contains(given, "") {
		return merged
	}
	kept := slices.DeleteFunc(slices.Clone(rules), func(text string) bool {
		tables, _ := tablesOf(text)
		return replaced[tables]
	})
	// A repeat must leave the rules as they are.
	if merged = append(kept, merged...); slices.Equal(slices.Sorted(slices.Values(merged)), slices.Sorted(slices.Values(rules))) {
		return rules
	}
	return merged
}
