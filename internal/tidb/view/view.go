package view

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// view is one version of a table, whole, with what the rules and the list say of it.
type view struct {
	table *fairfeedv1.Table
	name  tableName
	entry *catalogv1.ListedTable
	// past, if set, holds in the place of the rules.
	past *verdict
	// allowed says that its values may be sent, and sent that they are: the rules for tables match it too.
	allowed, sent bool
	// shadowOf is set if it is allowed only as the shadow table of that one, whose rules it has, and leftoverOf if as its leftover.
	shadowOf, leftoverOf tableName
	rules                []*rule
	keysOnly             bool
	// groups has its own rules, and then those for columns of each of entry.ColumnsOf. A column must pass every group.
	groups [][]*rule
}

// of returns a table as the list has it.
func (r *Rules) of(table *fairfeedv1.Table) view {
	for _, p := range r.list.verdicts[table.Id] {
		if p.since <= r.ts && r.ts < p.until {
			return r.held(table, p)
		}
	}
	return r.under(table, r.entryOf(table))
}

// held returns a table under a verdict.
func (r *Rules) held(table *fairfeedv1.Table, p *verdict) view {
	v := view{table: table, name: nameOf(table), entry: noEntry, past: p, keysOnly: r.spec.KeysOnly, allowed: p.table == tableAllowed, rules: p.tests}
	v.sent = v.allowed && r.tables().Matches(splitName(v.name))
	return v
}

// under returns a table with the rules that its name and an entry give it.
func (r *Rules) under(table *fairfeedv1.Table, entry *catalogv1.ListedTable) view {
	v := view{table: table, name: nameOf(table), entry: entry, keysOnly: r.spec.KeysOnly}
	if v.allowed = r.allows(v.name, entry); v.allowed {
		v.sent = r.tables().Matches(splitName(v.name))
		return r.narrow(v, r.named(v.name))
	}
	switch original := r.originalOf(v.name); {
	case original == "" || entry.Waits != "":
	case shadow.MatchString(v.name):
		v.allowed, v.shadowOf = true, original
	case entry.IsLeftover && r.withholds && !r.excludes(v.name) && (len(r.spec.NewTables) > 0 || r.admits(original)):
		v.allowed, v.leftoverOf = true, original
	}
	return r.narrow(v, r.named(v.ruledAs()))
}

// ruledAs returns the name whose rules v has as its own.
func (v view) ruledAs() tableName { return cmp.Or(v.shadowOf, v.leftoverOf, v.name) }

// narrow gives v some rules, and those that its entry has inherited.
func (r *Rules) narrow(v view, own []*rule) view {
	v.rules, v.groups = slices.Clone(own), [][]*rule{own}
	for _, other := range v.entry.ColumnsOf {
		group := only(r.named(other), (*rule).picksColumns)
		v.rules, v.groups = append(v.rules, group...), append(v.groups, group)
	}
	for _, other := range v.entry.WhereOf {
		v.rules = append(v.rules, only(r.named(other), (*rule).picksRows)...)
	}
	return v
}

func (r *Rules) allows(name tableName, entry *catalogv1.ListedTable) bool {
	return entry.GetWaits() == "" && !r.excludes(name) && (entry.GetListed() || r.permits(name))
}

// bars reports whether a "!" rule leaves out a table of that name.
func (r *Rules) bars(name tableName) bool {
	return r.barred().Matches(splitName(name)) && !r.tables().Matches(splitName(name))
}

// excludes reports whether such a rule withholds it.
func (r *Rules) excludes(name tableName) bool {
	return r.withholds && r.bars(name) && (!r.isLenient || r.excludesByName(name))
}

func (r *Rules) excludesByName(name tableName) bool {
	return r.barredByName().Matches(splitName(name)) && !r.tables().Matches(splitName(name))
}

// permits reports whether the rules allow any table of that name, with no word from the list.
func (r *Rules) permits(name tableName) bool {
	isNamed := !r.withholds || r.tables().Spells(splitName(name)) || len(r.plain[name]) > 0
	return isNamed && r.tables().Matches(splitName(name)) || !isToolsTable(name) && r.admits(name)
}

// admits reports whether a rule for new tables has that name.
func (r *Rules) admits(name tableName) bool {
	isFollowed := r.tables().Matches(splitName(name))
	// A permission for "*.*" means the followed tables. Streams must check the DDLs of every allowed table, and may stop at them.
	return r.newTables().Matches(splitName(name)) && (isFollowed || r.newOutsiders().Matches(splitName(name))) ||
		slices.ContainsFunc(r.named(name), func(rule *rule) bool { return rule.takesAllRows() && (isFollowed || !rule.coversAll()) })
}

func (v view) errorf(format string, args ...any) error {
	return fmt.Errorf("table %q.%q: %w", v.table.Database, v.table.Name, fmt.Errorf(format, args...))
}

func (v view) allColumns() []*fairfeedv1.Column {
	return slices.Concat(v.table.Columns, v.table.VirtualColumns)
}

// keeps lets no rule bring back what another leaves out.
func (v view) keeps(name string) bool {
	if v.keysOnly {
		indexes := v.table.Indexes
		return len(indexes) > 0 && indexes[0].Primary && slices.ContainsFunc(indexes[0].Parts, func(part *fairfeedv1.Index_Part) bool { return strings.EqualFold(part.Column, name) })
	}
	return !v.excludes(name) && !slices.ContainsFunc(v.groups, func(group []*rule) bool {
		return slices.ContainsFunc(group, (*rule).hasList) && !slices.ContainsFunc(group, func(r *rule) bool { return r.kept.has(name) })
	})
}

func (r *rule) hasList() bool { return !r.kept.empty() }

func (v view) excludes(name string) bool {
	return slices.ContainsFunc(v.rules, func(r *rule) bool { return r.leftOut.has(name) })
}

// lists reports whether a rule asks for that very name.
func (v view) lists(name string) bool {
	name = strings.ToLower(name)
	return slices.ContainsFunc(v.rules, func(r *rule) bool { return r.kept.plain[name] })
}

// leftOutAs returns the name under which the rules leave out a column, or "".
func (v view) leftOutAs(column *fairfeedv1.Column) string {
	name := strings.ToLower(column.Name)
	if !v.keeps(name) {
		return name
	}
	for _, alias := range v.entry.Aliases {
		if alias.Column == name && !v.keeps(alias.As) {
			return alias.As
		}
	}
	return ""
}

func (v view) isWhole() bool {
	return len(v.rules) == 0 && !v.keysOnly && (v.past == nil || len(v.past.hides) == 0)
}

// leftOut maps those columns' lower-case names to the names for which they are left out.
func (v view) leftOut() map[string]string {
	if v.isWhole() {
		return nil
	}
	names := make(map[string]string)
	if v.past != nil {
		for _, name := range v.past.hides {
			names[name] = name
		}
		return names
	}
	for _, column := range v.allColumns() {
		if as := v.leftOutAs(column); as != "" {
			names[strings.ToLower(column.Name)] = as
		}
	}
	return v.withGenerated(names)
}

// withGenerated adds to some columns the generated ones that use them, but for one that is stored and asked for by name.
func (v view) withGenerated(names map[string]string) map[string]string {
	// One generated column may use another that precedes it.
	columns := v.allColumns()
	slices.SortFunc(columns, byPosition)
	for _, column := range columns {
		name, as := strings.ToLower(column.Name), mentioned(column.GeneratedExpression, names)
		if as != "" && (slices.Contains(v.table.VirtualColumns, column) || !v.keysOnly && !v.lists(name)) {
			names[name] = cmp.Or(names[name], as)
		}
	}
	return names
}

func byPosition(a, b *fairfeedv1.Column) int { return cmp.Compare(a.Position, b.Position) }

const identifier = "`(?:``|[^`])+`|[\\pL\\pM\\pN_$]+"

// readings find an expression's names without knowing strings, and then past strings with and without backslash escapes.
var readings = []*regexp.Regexp{
	regexp.MustCompile(identifier),
	regexp.MustCompile(`(?s)'(?:\\.|[^'\\])*'|"(?:\\.|[^"\\])*"|` + identifier),
	regexp.MustCompile(`'[^']*'|"[^"]*"|` + identifier),
}

// mentioned returns the value of the first of names that an expression has by any reading, and so errs on the side of leaving out.
func mentioned(expression string, names map[string]string) string {
	for _, reading := range readings {
		for _, word := range reading.FindAllString(strings.ToLower(expression), -1) {
			if word[0] == '`' {
				word = strings.ReplaceAll(word[1:len(word)-1], "``", "`")
			}
			if names[word] != "" {
				return names[word]
			}
		}
	}
	return ""
}

func mentions(expression string, names map[string]string) bool {
	return mentioned(expression, names) != ""
}

// checkKey fails if the key of each row has one of some columns.
func (v view) checkKey(leftOut map[string]string) error {
	if v.table.Handle == fairfeedv1.Table_ROW_ID || len(v.table.Indexes) == 0 {
		return nil
	}
	for _, part := range v.table.Indexes[0].Parts {
		if leftOut[strings.ToLower(part.Column)] != "" || mentions(part.Expression, leftOut) {
			return v.errorf("--columns cannot leave out %q, which is in its clustered primary key and so in every row's key; list it by name", part.Column)
		}
	}
	return nil
}

// narrowed returns the definition without the columns that are left out, and without all that refers to them.
func (v view) narrowed() (*fairfeedv1.Table, error) {
	leftOut := v.leftOut()
	if len(leftOut) == 0 {
		return v.table, nil
	}
	gone := func(name string) bool { return leftOut[strings.ToLower(name)] != "" }
	partGone := func(part *fairfeedv1.Index_Part) bool { return gone(part.Column) || mentions(part.Expression, leftOut) }
	columnGone := func(column *fairfeedv1.Column) bool { return gone(column.Name) }

	if err := v.checkKey(leftOut); err != nil {
		return nil, err
	}
	table := proto.CloneOf(v.table)
	table.Columns, table.VirtualColumns = slices.DeleteFunc(table.Columns, columnGone), slices.DeleteFunc(table.VirtualColumns, columnGone)
	if len(table.Columns) == 0 && !v.keysOnly { // With no primary key, a row still has its key in the store.
		return nil, v.errorf("--columns leaves it none, since each column is left out or may have the values of one that is; "+
			"list those to send by name in --columns, or drop the table with %s", tableFlag("--remove-table", v.name))
	}
	table.Indexes = slices.DeleteFunc(table.Indexes, func(index *fairfeedv1.Index) bool { return slices.ContainsFunc(index.Parts, partGone) })
	columns := view{table: table}.allColumns()
	slices.SortFunc(columns, byPosition)
	for i, column := range columns {
		if column.Position = uint32(i); mentions(column.GeneratedExpression, leftOut) {
			column.GeneratedExpression = ""
		}
	}
	if p := table.Partitioning; mentions(p.GetExpression(), leftOut) || slices.ContainsFunc(p.GetColumns(), gone) {
		table.Partitioning = &fairfeedv1.Partitioning{Partitions: p.Partitions}
		for _, partition := range p.Partitions {
			partition.Name, partition.Values = "", ""
		}
	}
	return table, nil
}

// conditions returns their texts, without the tables that they name.
func (v view) conditions() (texts []string) {
	for _, r := range v.rules {
		if r.picksRows() {
			texts = append(texts, r.body)
		}
	}
	slices.Sort(texts)
	return slices.Compact(texts)
}

// reveals says in words what v lets out of its table and another view of that does not, or returns "".
func (v view) reveals(other view) string {
	if v.allowed && !other.allowed {
		return "its rows"
	}
	var what []string
	if columns := v.revealedColumns(other); len(columns) > 0 {
		what = append(what, "the columns "+strings.Join(columns, ", "))
	}
	for _, condition := range other.conditions() {
		if !slices.Contains(v.conditions(), condition) {
			what = append(what, fmt.Sprintf("the rows that do not meet %.100q", condition))
		}
	}
	if !within(other.hiddenIDs(), v.hiddenIDs()) {
		what = append(what, "the rows that an exchange has brought")
	}
	return strings.Join(what, " and ")
}

// hiddenIDs returns the physical ids of which it has no rows.
func (v view) hiddenIDs() []int64 {
	if v.past == nil {
		return nil
	}
	return v.past.hiddenIDs
}

func (v view) revealedColumns(other view) (names []string) {
	ours, theirs := v.leftOut(), other.leftOut()
	for _, column := range v.table.Columns {
		if name := strings.ToLower(column.Name); ours[name] == "" && theirs[name] != "" {
			names = append(names, column.Name)
		}
	}
	return names
}

// tested returns the columns that its conditions name. One that the table lacks has no id.
func (v view) tested() []*fairfeedv1.Column { return v.testedIn(v.table) }

func (v view) testedIn(table *fairfeedv1.Table) (columns []*fairfeedv1.Column) {
	for _, r := range only(v.rules, (*rule).picksRows) {
		for _, name := range r.where.Columns() {
			if column := r.column(name, table); column != nil && !slices.Contains(columns, column) {
				columns = append(columns, column)
			}
		}
	}
	return columns
}

// column returns the one that r's condition means by a name, or nil.
func (r *rule) column(name string, table *fairfeedv1.Table) *fairfeedv1.Column {
	other := r.columns[strings.ToLower(name)]
	if other == nil {
		return columnNamed(name, table)
	}
	if i := slices.IndexFunc(table.Columns, func(column *fairfeedv1.Column) bool { return sameID(column, other) }); i >= 0 {
		return table.Columns[i]
	}
	return other
}

func columnNamed(name string, table *fairfeedv1.Table) *fairfeedv1.Column {
	if i := slices.IndexFunc(table.Columns, func(column *fairfeedv1.Column) bool { return strings.EqualFold(name, column.Name) }); i >= 0 {
		return table.Columns[i]
	}
	return nil
}

// testsOthersIn reports whether its conditions would test some other column in another version of its table. A converted one is the same.
func (v view) testsOthersIn(other *fairfeedv1.Table) bool {
	return slices.ContainsFunc(v.testedIn(other), func(column *fairfeedv1.Column) bool {
		for origin, became := range origins(v.table, other, asAltered) {
			if became == column && sameName(origin, column) {
				return false
			}
		}
		return true
	})
}
