// Package filter picks tables by name, in the syntax that TiCDC and TiDB's other tools share.
package filter

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"
)

// The limits of one filter.
const (
	MaxBytes = 256 << 10
	// MaxPatterns bounds the rules that are more than two plain names, since each is tried on every table.
	MaxPatterns  = 1000
	MaxRuleBytes = 4096
)

// systemDatabases are TiDB's own and its tools'. Among their tables are its accounts and their passwords' hashes, and
// the rows of any table that an import has rejected.
var systemDatabases = []string{
	"information_schema", "inspection_schema", "metrics_schema", "mysql", "performance_schema", "sys", "workload_schema",
	"lightning_metadata", "lightning_task_info", "tidb_lightning_checkpoint", "tidb_binlog", "tidb_cdc",
}

// restoresPrefix begins the databases in which BR keeps its checkpoints, and its copies of those above while it restores them.
const restoresPrefix = "__tidb_br_temporary_"

func isSystem(database string) bool {
	return slices.Contains(systemDatabases, database) || strings.HasPrefix(database, restoresPrefix)
}

// Filter is a list of rules, of which the last to match a table decides. Case is ignored.
type Filter struct {
	// plain has the last rule for each pair of lower-case names.
	plain    map[[2]string]verdict
	patterns []rule
}

type verdict struct {
	// number counts rules from 1.
	number  int
	accepts bool
}

type rule struct {
	verdict
	database, table *regexp.Regexp
	// beginnings spare most tables those two.
	beginnings [2]string
}

// Parse reads rules such as "shop.order*", "!shop.cards" and "-shop.orders_2020". It skips blank ones and comments.
func Parse(rules []string) (*Filter, error) {
	f, err := ParseSome(rules)
	isAccepting := func(text string) bool {
		names, excludes := cutSign(text)
		return !excludes && names != "" && names[0] != '#'
	}
	if err == nil && !slices.ContainsFunc(rules, isAccepting) {
		return nil, errors.New("no rule accepts a table: to take all but some, begin with *.*")
	}
	return f, err
}

// ParseSome is Parse for rules that need not accept anything.
func ParseSome(rules []string) (*Filter, error) {
	size := len(rules)
	for _, text := range rules {
		size += len(text)
	}
	if size > MaxBytes {
		return nil, fmt.Errorf("%d bytes of rules for tables are over the limit of %d", size, MaxBytes)
	}
	f := &Filter{plain: make(map[[2]string]verdict)}
	for i, text := range rules {
		if text = strings.TrimSpace(text); text == "" || text[0] == '#' {
			continue
		}
		names, excludes := cutSign(text)
		if err := f.add(names, verdict{i + 1, !excludes}); err != nil {
			return nil, fmt.Errorf("the rule %.100q: %w", text, err)
		}
	}
	return f, nil
}

func (f *Filter) add(text string, v verdict) error {
	switch {
	case len(text) > MaxRuleBytes:
		return fmt.Errorf("it is over the limit of %d bytes", MaxRuleBytes)
	case !utf8.ValidString(text):
		return errors.New("it is not UTF-8")
	}
	database, rest, err := cutName(text)
	if err != nil {
		return err
	}
	rest, dotted := strings.CutPrefix(rest, ".")
	if !dotted {
		return errors.New("it must be DATABASE.TABLE, as in shop.orders or shop.*")
	}
	table, rest, err := cutName(rest)
	switch {
	case err != nil:
		return err
	case rest != "":
		return fmt.Errorf("%q follows the table's name", rest)
	case database.plain != "" && table.plain != "":
		f.plain[[2]string{Fold(database.plain), Fold(table.plain)}] = v
		return nil
	case len(f.patterns) == MaxPatterns:
		return fmt.Errorf("at most %d rules may have wildcards or regular expressions", MaxPatterns)
	}
	r := rule{verdict: v}
	if r.database, err = regexp.Compile("(?is)" + database.expression); err == nil {
		r.table, err = regexp.Compile("(?is)" + table.expression)
	}
	if err == nil {
		r.beginnings = [2]string{beginning(database.plain, r.database), beginning(table.plain, r.table)}
	}
	f.patterns = append(f.patterns, r)
	return err
}

// Without returns the rules that others lack.
func Without(rules, others []string) []string {
	sorted := slices.Sorted(slices.Values(others))
	return slices.DeleteFunc(slices.Clone(rules), func(text string) bool {
		_, found := slices.BinarySearch(sorted, text)
		return found
	})
}

// Edit returns the rules by which a command would undo those of former that present lacks, and add the new ones.
func Edit(former, present []string) (edit []string) {
	for _, text := range Without(former, present) {
		if names, excludes := cutSign(strings.TrimSpace(text)); excludes {
			edit = append(edit, names)
		} else if names != "" && names[0] != '#' {
			edit = append(edit, Subtraction(names))
		}
	}
	return append(edit, Without(present, former)...)
}

// Append returns rules followed by more, less those that more repeats or reverses.
// Subtracting a table that is withheld leaves it so.
func Append(rules, more []string) []string {
	rules, more = slices.Clone(rules), slices.Clone(more)
	replaced, had := make(map[string]bool), make(map[string]bool)
	for _, text := range rules {
		had[text] = true
	}
	for i, text := range more {
		names, _ := cutSign(text)
		if replaced[names] = true; strings.HasPrefix(text, "-") && had["!"+names] {
			more[i] = "!" + names
		}
		had["!"+names] = bars(more[i])
	}
	return append(slices.DeleteFunc(rules, func(text string) bool {
		names, _ := cutSign(text)
		return replaced[names]
	}), more...)
}

// Matches reports whether the filter accepts a table. It accepts none of TiDB's own.
func (f *Filter) Matches(database, table string) bool { return f.verdict(database, table).accepts }

// verdict returns that of the last rule to match.
func (f *Filter) verdict(database, table string) verdict {
	names := [2]string{Fold(database), Fold(table)}
	if isSystem(names[0]) {
		return verdict{}
	}
	plain := f.plain[names]
	if len(f.patterns) == 0 {
		return plain
	}
	names = [2]string{sortable(database), sortable(table)}
	for i := len(f.patterns) - 1; i >= 0 && f.patterns[i].number > plain.number; i-- {
		r := &f.patterns[i]
		if begins(names[0], r.beginnings[0]) && begins(names[1], r.beginnings[1]) && matches(r.database, database) && matches(r.table, table) {
			return r.verdict
		}
	}
	return plain
}

func begins(name, beginning string) bool {
	return strings.HasPrefix(name, strings.TrimSuffix(beginning, nameEnd))
}

// matches spares the commonest pattern, *, the regular expression.
func matches(pattern *regexp.Regexp, name string) bool {
	return pattern.String() == "(?is)^.*$" || pattern.MatchString(name)
}

// Fold gives the form by which TiDB tells names apart.
func Fold(name string) string { return strings.ToLower(name) }
