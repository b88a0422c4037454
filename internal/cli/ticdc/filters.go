package ticdc

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/fairfeed/fairfeed/internal/tidb/filter"
	"github.com/fairfeed/fairfeed/internal/tidb/view"
)

type eventFilter struct {
	Matcher   []string
	Events    []string `toml:"ignore-event"`
	SQL       []string `toml:"ignore-sql"`
	Insert    string   `toml:"ignore-insert-value-expr"`
	UpdateOld string   `toml:"ignore-update-old-value-expr"`
	UpdateNew string   `toml:"ignore-update-new-value-expr"`
	Delete    string   `toml:"ignore-delete-value-expr"`
}

type columnSelector struct{ Matcher, Columns []string }

type dispatcher struct {
	Matcher, Columns []string
	// Dispatcher is the former name of Partition.
	Topic, Partition, Dispatcher, Index string
	TargetSchema                        string `toml:"target-schema"`
	TargetTable                         string `toml:"target-table"`
}

// skips has the word of --skip for each event, and alongWith the further events that the word covers here.
var (
	skips     = map[string]string{"delete": "delete", "truncate table": "truncate", "drop table": "drop"}
	alongWith = map[string][]string{"truncate table": {"truncate table partition"}, "drop table": {"drop table partition", "drop schema"}}
)

// dateConstant finds a string that SQL may read as a time in the session's zone.
var dateConstant = regexp.MustCompile(`['"]\s*\d{4}-\d`)

// checkRules reports whether fairfeed reads them as TiCDC does.
func (t *translation) checkRules(where string, rules []string) bool {
	before := len(t.problems)
	for _, rule := range rules {
		if _, err := filter.ParseSome([]string{rule}); err != nil {
			t.refuse("%s: %v", where, err)
		} else if strings.HasPrefix(strings.TrimSpace(rule), "-") {
			t.refuse("%s: the rule %q begins with -", where, rule)
		}
	}
	if len(t.problems) == before && filter.Accepted(rules) == nil {
		t.refuse("%s: no rule accepts a table", where)
	}
	return len(t.problems) == before
}

// patternsOf is for the flags that take one pattern at a time.
func (t *translation) patternsOf(where string, matcher []string) (patterns []string) {
	if where += "'s matcher"; !t.checkRules(where, matcher) {
		return nil
	}
	for _, rule := range matcher {
		if filter.Excludes(rule) {
			t.refuse("%s: list its tables with no ! rule", where)
		} else if filter.Accepted([]string{rule}) != nil {
			patterns = append(patterns, strings.TrimSpace(rule))
		}
	}
	return patterns
}

func (t *translation) translateTables() {
	if len(t.Filter.Rules) == 0 {
		t.Filter.Rules = filter.EveryTable
		t.note("The changefeed has no rules, and so follows every table.")
	}
	t.checkRules("filter.rules", t.Filter.Rules)
	for _, rule := range t.Filter.Rules {
		t.spec.Tables = append(t.spec.Tables, strings.TrimSpace(rule))
	}
	if t.settings["force-replicate"] != "true" {
		t.note("TiCDC leaves out tables that have no primary or NOT NULL unique key, and fairfeed sends them. Exclude any that it should not.")
	}
}

// noteWaiting leaves a choice to the operator, since only they know whether the rules guard secrets.
func (t *translation) noteWaiting() {
	spec := view.Spec{Tables: t.spec.Tables, Columns: t.spec.Columns, Where: t.spec.Where}
	if rules, err := view.Propose(spec); err == nil && rules.NewTablesWait() {
		t.note("Choose: these rules withhold data, so each new table, which may be a copy, waits until a command names it. " +
			"To have new tables come as in TiCDC, add new_tables: ['*.*']. Write - for the ! of a rule that guards no secret.")
	}
}

func (t *translation) translateEventFilters() {
	for i, f := range t.Filter.EventFilters {
		where := fmt.Sprint("event filter ", i+1)
		patterns := t.patternsOf(where, f.Matcher)
		if len(f.SQL) > 0 {
			t.refuse("%s: ignore-sql: fairfeed sees definitions, and no statements", where)
		}
		if len(f.Events) > 0 && patterns != nil && !covers(patterns, t.Filter.Rules) {
			t.refuse("%s: ignore-event: a sink skips events of all its tables or of none, so give these tables a changefeed of their own", where)
		}
		t.translateEvents(where, f.Events)
		switch expressions := slices.Compact([]string{f.Insert, f.UpdateOld, f.UpdateNew, f.Delete}); {
		case len(expressions) > 1:
			t.refuse("%s: fairfeed leaves out rows and not events, so all four of ignore-…-value-expr must be the same", where)
		case dateConstant.MatchString(f.Insert) && !t.isInUTC():
			t.refuse("%s: TiCDC compares a TIMESTAMP in its own zone, and fairfeed in UTC; leave the filter out, and write it under where: in the result", where)
		case f.Insert != "":
			t.spec.Where = append(t.spec.Where, t.narrow(where, patterns, "("+f.Insert+") IS NOT TRUE", false)...)
			t.note("In %s, an update that takes a row into or out of the condition becomes a delete or an insert. "+
				"A replica loses the ignored rows that it already has when their table is next loaded, and a TIMESTAMP is compared in UTC.", where)
		}
	}
}

func (t *translation) translateEvents(where string, given []string) {
	var events, covered []string
	for _, event := range given {
		events = append(events, strings.Replace(strings.ToLower(event), "drop database", "drop schema", 1))
	}
	for _, event := range events {
		if covered = append(covered, alongWith[event]...); skips[event] != "" {
			t.rules.Skip = append(t.rules.Skip, skips[event])
		}
	}
	switch lacking := filter.Without(covered, events); {
	case len(lacking) == 0:
	case slices.Contains(events, "delete"): // Such a copy is meant to keep what the source purges.
		t.note("Unlike TiCDC's, this archive also keeps its rows through %q.", lacking)
	default:
		t.refuse("%s: ignore-event: a sink skips the events of a table along with those of its partitions and database; if that will do, add %q", where, lacking)
	}
	for _, event := range filter.Without(events, covered) {
		if skips[event] == "" {
			t.refuse("%s: ignore-event %q: a sink can skip only delete, truncate table and drop table", where, event)
		}
	}
	if t.rules.Skip != nil {
		t.note("With ignore-event the copy is an archive. A replica's unique indexes, but for its key, become ordinary ones.")
	}
}

// narrow returns a rule for each pattern.
func (t *translation) narrow(where string, patterns []string, body string, ofColumns bool) (rules []string) {
	for _, pattern := range patterns {
		rules = append(rules, pattern+": "+body)
	}
	spec := view.Spec{Tables: filter.EveryTable, Where: rules}
	if ofColumns {
		spec.Columns, spec.Where = rules, nil
	}
	if _, err := view.Parse(spec); err != nil {
		t.refuse("%s: %v", where, err)
	}
	return rules
}

// covers reports whether some patterns match every table that rules accept, as far as their spelling shows.
func covers(patterns, rules []string) bool {
	wide := filter.Accepted(patterns)
	return !slices.ContainsFunc(filter.Accepted(rules), func(narrow [2]filter.Pattern) bool {
		return !slices.ContainsFunc(wide, func(p [2]filter.Pattern) bool { return p[0].Covers(narrow[0]) && p[1].Covers(narrow[1]) })
	})
}

// mayOverlap reports whether a table could match one of each list.
func mayOverlap(a, b []string) bool {
	apart := func(p, q filter.Pattern) bool {
		return p.Plain != "" && !q.Matches(p.Plain) || q.Plain != "" && !p.Matches(q.Plain)
	}
	return slices.ContainsFunc(filter.Accepted(a), func(p [2]filter.Pattern) bool {
		return slices.ContainsFunc(filter.Accepted(b), func(q [2]filter.Pattern) bool { return !apart(p[0], q[0]) && !apart(p[1], q[1]) })
	})
}

// translateSelectors takes only those that mean the same here. In TiCDC a table's first selector decides, and in that a column's last rule.
func (t *translation) translateSelectors() {
	var earlier []string
	isExclusion := func(rule string) bool { return strings.HasPrefix(strings.TrimSpace(rule), "!") }
	for i, s := range t.Sink.ColumnSelectors {
		where := fmt.Sprint("column selector ", i+1)
		patterns := t.patternsOf(where, s.Matcher)
		if mayOverlap(earlier, patterns) {
			t.refuse("%s: its matcher may take a table of an earlier one, and fairfeed would apply both; name the tables", where)
		}
		kept := slices.DeleteFunc(slices.Clone(s.Columns), isExclusion)
		if len(kept) == 0 || !slices.Equal(kept, s.Columns[:len(kept)]) {
			t.refuse("%s: list the columns that it keeps, and then those with !", where)
			continue
		}
		earlier = append(earlier, patterns...)
		t.note("A stored generated column goes with any left-out column that it uses. To keep one, as TiCDC does, name it in the result's columns.")
		t.spec.Columns = append(t.spec.Columns, t.narrow(where, patterns, strings.Join(s.Columns, ", "), true)...)
	}
}

func (t *translation) translateRoutes() {
	for i, d := range t.Sink.Dispatchers {
		if d.TargetSchema+d.TargetTable == "" {
			continue
		}
		where := fmt.Sprint("dispatcher ", i+1)
		for _, pattern := range t.patternsOf(where, d.Matcher) {
			route := pattern + "=" + cmp.Or(d.TargetSchema, "{schema}") + "." + cmp.Or(d.TargetTable, "{table}")
			if _, err := filter.ParseRoutes([]string{route}); err != nil {
				t.refuse("%s: %v", where, err)
			}
			t.rules.Routes = append(t.rules.Routes, route)
		}
	}
}
