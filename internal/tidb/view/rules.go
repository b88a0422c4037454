// Package view narrows tables to some of their columns and rows.
//
// What a table is narrowed to follows from the rules and its definition alone, so every stream that reaches a timestamp agrees on it.
// No error of this package has a value from a row.
package view

import (
	"errors"
	"fmt"
	"slices"
	"strings"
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

// Rules is a subscription's. It never changes.
type Rules struct {
	all []*rule
	// plain has those that name one table, by its lower-case names, and patterns the others.
	plain    map[[2]string][]*rule
	patterns []*rule
	keysOnly bool
}

// rule has either columns or a condition.
type rule struct {
	text            string
	database, table filter.Pattern
	kept, leftOut   names
	where           *condition.Condition
}

// names is some columns. plain is in lower case.
type names struct {
	plain    map[string]bool
	patterns []filter.Pattern
}

func (n *names) add(pattern filter.Pattern) {
	if pattern.Plain == "" {
		n.patterns = append(n.patterns, pattern)
	} else {
		n.plain[pattern.Plain] = true
	}
}

func (n *names) has(name string) bool {
	return n.plain[strings.ToLower(name)] || slices.ContainsFunc(n.patterns, func(p filter.Pattern) bool { return p.Matches(name) })
}

// Parse reads rules such as "shop.orders: id, total" and "!password", and conditions such as "shop.orders: total > 100".
// With keysOnly, each table keeps just the columns of its primary key.
func Parse(columns, where []string, keysOnly bool) (*Rules, error) {
	if keysOnly && len(columns) > 0 {
		return nil, errors.New("keys_only gives just the primary key; for other columns, drop it and list the key's among them")
	}
	texts := slices.Concat(columns, where)
	if size := len(strings.Join(texts, " ")); size > MaxBytes {
		return nil, fmt.Errorf("%d bytes of rules for columns and rows are over the limit of %d", size, MaxBytes)
	}
	rules, patterns := &Rules{plain: make(map[[2]string][]*rule), keysOnly: keysOnly}, 0
	for i, text := range texts {
		r, what := &rule{text: text}, "condition"
		if i < len(columns) {
			what = "columns"
		}
		if err := r.parse(i < len(columns)); err != nil {
			return nil, fmt.Errorf("the %s %.100q: %w", what, text, err)
		}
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
	if err != nil && rest == r.text && strings.ContainsAny(rest, ".:") {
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

// of returns table with the rules that concern it.
func (r *Rules) of(table *fairfeedv1.Table) view {
	v := view{table, slices.Clip(r.plain[[2]string{strings.ToLower(table.Database), strings.ToLower(table.Name)}]), r.keysOnly}
	for _, rule := range r.patterns {
		if rule.database.Matches(table.Database) && rule.table.Matches(table.Name) {
			v.rules = append(v.rules, rule)
		}
	}
	return v
}

// Agree reports whether other gives table the same columns and rows.
func (r *Rules) Agree(other *Rules, table *fairfeedv1.Table) bool {
	ours, theirs := r.of(table), other.of(table)
	return slices.Equal(ours.leftOut(), theirs.leftOut()) && slices.Equal(ours.conditions(), theirs.conditions())
}
