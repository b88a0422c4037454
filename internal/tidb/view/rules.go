// Package view narrows tables to some of their columns and rows.
//
// What a table is narrowed to follows from the rules, its definition, and the other names that it and its columns have had by then.
// Those are its lineage, which is stored beside the rules, so every stream that reaches a timestamp agrees on it. See journal/lineage.md.
// No error of this package has a value from a row.
package view

import (
	"cmp"
	"errors"
	"fmt"
	"hash/fnv"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
	"unicode/utf8"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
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

// Rules is a subscription's. It is safe for concurrent use.
type Rules struct {
	all []*rule
	// plain has those that name one table, by its lower-case names, and patterns the others.
	plain    map[[2]string][]*rule
	patterns []*rule
	keysOnly bool
	// tables is the rules for tables. watched is filter.Watched of them, or nil if they withhold none.
	tables, watched func() *filter.Filter
	lineage         *lineage
	// ts is that of the definitions which it is given.
	ts uint64
	// suits says why a view's conditions cannot be tested.
	suits func(view) error
	// doubts is what Accept leaves for CheckCopies.
	doubts []doubt
}

// rule has either columns or a condition.
type rule struct {
	text, body      string
	hash            uint64
	database, table filter.Pattern
	kept, leftOut   names
	where           *condition.Condition
	names           []name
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

// Parse reads rules such as "shop.orders: id, total" and "!password", and conditions such as "shop.orders: total > 100".
// With keysOnly, each table keeps just the columns of its primary key.
func Parse(tables, columns, where []string, keysOnly bool, encodedLineage []byte) (*Rules, error) {
	if keysOnly && len(columns) > 0 {
		return nil, errors.New("keys_only gives just the primary key; for other columns, drop it and list the key's among them")
	}
	texts := slices.Concat(columns, where)
	if size := len(strings.Join(texts, " ")); size > MaxBytes {
		return nil, fmt.Errorf("%d bytes of rules for columns and rows are over the limit of %d", size, MaxBytes)
	}
	lineage, err := decodeLineage(encodedLineage)
	if err != nil {
		return nil, err
	}
	rules, patterns := &Rules{plain: make(map[[2]string][]*rule), keysOnly: keysOnly, lineage: lineage, ts: math.MaxUint64, suits: newTrial()}, 0
	if rules.tables = lazyFilter(tables); filter.Withholds(tables) {
		rules.watched = lazyFilter(filter.Watched(tables))
	}
	for i, text := range texts {
		hash := fnv.New64a()
		hash.Write([]byte(text))
		r, what := &rule{text: text, hash: hash.Sum64()}, "condition"
		if i < len(columns) {
			what = "columns"
		}
		if err := r.parse(i < len(columns)); err != nil {
			return nil, fmt.Errorf("the %s %.100q: %w", what, text, err)
		}
		r.names = r.listNames()
		if rules.all = append(rules.all, r); r.namesOneTable() {
			table := [2]string{r.database.Plain, r.table.Plain}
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
		parsed, _ := filter.Parse(rules) // The catalog refuses those that are wrong.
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

// Traced reports whether DDLs bear on what they withhold.
func (r *Rules) Traced() bool { return len(r.all) > 0 || r.watched != nil }

// At returns the rules as they hold for the definitions at ts. Those from Parse hold for the latest.
func (r *Rules) At(ts uint64) *Rules {
	at := *r
	at.ts = ts
	return &at
}

// Beside returns former rules with the lineage of the present ones, which has all that theirs had.
func (r *Rules) Beside(present *Rules) *Rules {
	beside := *r
	beside.lineage = present.lineage
	return &beside
}

func namesOf(table *fairfeedv1.Table) [2]string {
	return [2]string{filter.Fold(table.Database), filter.Fold(table.Name)}
}

// named returns the rules that concern a table of these lower-case names.
func (r *Rules) named(names [2]string) []*rule {
	rules := slices.Clone(r.plain[names])
	for _, rule := range r.patterns {
		if rule.database.Matches(names[0]) && rule.table.Matches(names[1]) {
			rules = append(rules, rule)
		}
	}
	return rules
}

func within(some, all []*rule) bool {
	return !slices.ContainsFunc(some, func(r *rule) bool { return !slices.Contains(all, r) })
}

// of returns table with the rules that concern it. Whoever set them meant the tables as they were then, whatever their earlier names.
func (r *Rules) of(table *fairfeedv1.Table) view { return r.asOf(table, max(r.ts, r.lineage.RulesTs)) }

func (r *Rules) asOf(table *fairfeedv1.Table, ts uint64) view {
	r.lineage.mu.RLock()
	defer r.lineage.mu.RUnlock()
	return r.ofLocked(table, ts)
}

// ofLocked takes the aliases that table has had by ts.
func (r *Rules) ofLocked(table *fairfeedv1.Table, ts uint64) view {
	own := r.named(namesOf(table))
	v := view{table: table, rules: slices.Clone(own), groups: [][]*rule{own}, keysOnly: r.keysOnly}
	reused := r.lineage.reusedIDs(table, min(ts, r.ts))
	for _, alias := range r.lineage.Tables[table.Id].GetAliases() {
		switch {
		case !hasBy(alias, ts), alias.Reused, alias.SinceTs < reused[alias.ColumnId]:
		case alias.ColumnId != 0:
			if v.columnAliases == nil {
				v.columnAliases = make(map[int64][]string)
			}
			v.columnAliases[alias.ColumnId] = append(v.columnAliases[alias.ColumnId], alias.Name)
		default:
			replacedBy := r.lineage.replacers(table, alias)
			group := slices.DeleteFunc(r.named(namesIn(alias)), func(inherited *rule) bool {
				return len(replacedBy) > 0 && slices.ContainsFunc(r.all, func(other *rule) bool {
					return (other.where == nil) == (inherited.where == nil) && slices.Contains(replacedBy, other.hash)
				})
			})
			if isHold(alias) {
				at := min(ts, r.ts) // Its rows come at the DDL that ends it, whenever the rules were set.
				if !r.hasEnded(table, alias, at) && (r.excludes(namesIn(alias)) || !within(group, own)) {
					v.holds = append(v.holds, alias)
				}
				if !r.hasSucceeded(table, alias, at) {
					continue
				}
			}
			if within(group, own) {
				continue
			}
			v.groups, v.aliases = append(v.groups, group), append(v.aliases, alias)
			for _, inherited := range group {
				if !slices.Contains(v.rules, inherited) {
					v.rules = append(v.rules, inherited)
				}
			}
		}
	}
	return v
}

// reusedIDs returns, for the columns that have the id of an undone one by ts, when they were added.
func (l *lineage) reusedIDs(table *fairfeedv1.Table, ts uint64) (since map[int64]uint64) {
	for _, alias := range l.Tables[table.Id].GetAliases() {
		isIt := func(c *fairfeedv1.Column) bool {
			return c.Id == alias.ColumnId && strings.EqualFold(c.Name, alias.Name)
		}
		if alias.Reused && alias.SinceTs <= ts && slices.ContainsFunc(table.Columns, isIt) {
			if since == nil {
				since = make(map[int64]uint64)
			}
			since[alias.ColumnId] = alias.SinceTs
		}
	}
	return since
}

// unknowing returns a table as former rules had it, if they knew neither its later names nor what a change has since learned of its past.
func (r *Rules) unknowing(table *fairfeedv1.Table) view {
	l, then := r.lineage, *r
	l.mu.RLock()
	defer l.mu.RUnlock()
	known := &catalogv1.TableLineage{Renames: l.Tables[table.Id].GetRenames()}
	for _, alias := range l.Tables[table.Id].GetAliases() {
		if alias.ChangeTs == 0 || alias.ChangeTs < min(r.ts, l.RulesTs) {
			known.Aliases = append(known.Aliases, alias)
		}
	}
	then.lineage = &lineage{Lineage: &catalogv1.Lineage{RulesTs: l.RulesTs, Twins: l.Twins, TwinsSince: l.TwinsSince, Tables: map[int64]*catalogv1.TableLineage{table.Id: known}}}
	return then.ofLocked(table, r.ts)
}

// Agree reports whether former rules gave table the same columns and rows. They may or may not have known of its later names.
func (r *Rules) Agree(former *Rules, table *fairfeedv1.Table) bool {
	ours := r.of(table)
	return !slices.ContainsFunc([]view{former.of(table), former.At(r.ts).unknowing(table)}, func(theirs view) bool {
		return !maps.EqualFunc(ours.leftOut(), theirs.leftOut(), func(_, _ string) bool { return true }) || !slices.Equal(ours.conditions(), theirs.conditions())
	})
}
