package view

import (
	"cmp"
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// The oracle follows values, and not tables. It reads the rules by names alone, and never the list.
//
// Nothing withheld is sent. A value is secret from when it stands where the rules withhold it by name, and so are its copies.
// A new rule that finds it there makes it secret for all its time in that table. It stays secret for those times, whatever comes later.
// For later times, only these make it public:
//
//   - SQL copies it into a table whose name was listed or is permitted, or into the shadow table of such a table.
//     The copy that an online schema change makes of its own table does not count.
//   - A command prints the table that has it, and then sends it. If the command answers a stop, and says so, that counts from the stop,
//     but not for a value that has come from a withheld table. Naming a table alone frees no column of an id that was listed.
//     After lost history, printing excuses only what SQL has copied,
//     and a table or column that has had a withheld name only in between.
//   - The rule goes.
//
// Nothing permitted is missing. A value is owed at a time if a stream that kept up got it then, or if that was before the create,
// or if it was sent both before a stop and after the answer. Any stream must send it, unless a later command withheld it by
// its names of that time, or the status says so. The status excuses no table that has had only ordinary DDLs.
// No such DDL stops a stream or has it scan, and a command prints just the tables of which it sends something else.

// place is where a value has stood.
type place struct {
	table, column string
	tenant        int64
	// rule is the kind that withheld it there. copiedTo is set if SQL has since copied it, to a table of that name.
	rule, copiedTo string
	// It makes the value secret from since, and until a time unless that is 0.
	since, until uint64
}

// columnKey is a table's life or id, and a column's comment.
type columnKey struct {
	table   int64
	comment string
}

// unseen stands for a rule in a copy that has gone before any command could list it.
const unseen = "unseen"

func (p place) isWithin(other place) bool {
	isLater := p.since >= other.since
	p.since = other.since
	return isLater && p == other
}

type modelValue struct {
	places []place
	// life is that of its table. movedTS is when it came there.
	life    int64
	movedTS uint64
	// tenant is its row's. Another column of that name moves it as another table would.
	tenant int64
	// isDeleted says that SQL has deleted its row, so that only a flashback brings it back.
	isDeleted bool
	// lentTS is when an exchange or a swap last took it from a table that withheld it. No answer to that stop counts for it.
	lentTS uint64
	// lender is where it stood until an exchange or a swap last moved it, at leftTS.
	lender place
	leftTS uint64
	// original is the value of which SQL has made it a copy, if any.
	original *modelValue
}

// release ends some of its places.
func (v *modelValue) release(ts uint64, picks func(place) bool) {
	for i, at := range v.places {
		if at.until == 0 && picks(at) {
			v.places[i].until = ts
		}
	}
}

// modelRules is a spec in the model's few forms, and when a command set it.
type modelRules struct {
	Spec
	ts uint64
}

func matches(pattern, name string) bool { return must(path.Match(pattern, name)) }

func (r modelRules) follows(name string) (follows bool) {
	for _, rule := range r.Tables {
		if names := strings.TrimLeft(rule, "!-"); matches(names, name) {
			follows = names == rule
		}
	}
	return follows
}

// withholds returns the kinds of rules that do so.
func (r modelRules) withholds(at place) (kinds []string) {
	excludes := func(rule string) bool { return rule[0] == '!' && matches(rule[1:], at.table) }
	if slices.ContainsFunc(r.Tables, excludes) && !r.follows(at.table) {
		kinds = append(kinds, "table")
	}
	var lists [][]string
	for _, rule := range slices.Concat(r.Columns, r.Where) {
		table, body, isNamed := strings.Cut(rule, ": ")
		if !isNamed {
			table, body = at.table, rule
		}
		switch items := strings.Split(body, ", "); {
		case table != at.table:
		case body == "tenant = 1" && at.tenant != 1, body == "tenant = 2" && at.tenant != 2:
			kinds = append(kinds, "where")
		case slices.Contains(items, "!"+at.column) || slices.Contains(items, "!"+at.column+"*"):
			kinds = append(kinds, "column")
		case items[0] == "id" || body == "*":
			lists = append(lists, items)
		}
	}
	if listed := slices.Concat(lists...); len(listed) > 0 && !slices.Contains(listed, at.column) && !slices.Contains(listed, "*") {
		kinds = append(kinds, "list")
	}
	return kinds
}

// needsList reports whether any rule withholds.
func (r modelRules) needsList() bool {
	return slices.ContainsFunc(r.Tables, func(rule string) bool { return rule[0] == '!' }) ||
		slices.ContainsFunc(slices.Concat(r.Columns, r.Where), func(rule string) bool { return !strings.HasSuffix(rule, ": *") })
}

var modelToolsName, modelShadowName = regexp.MustCompile(`\._\w+_(new|old|gho|del)$`), regexp.MustCompile(`\._(\w+)_(?:new|gho)$`)

func isModelTools(name string) bool {
	return strings.Contains(name, "._") && modelToolsName.MatchString(name)
}

func (r modelRules) admits(name string) bool {
	return slices.ContainsFunc(r.NewTables, func(rule string) bool { return matches(rule, name) && (rule != "*.*" || r.follows(name)) })
}

// permits reports whether the rules themselves allow a table of that name.
func (r modelRules) permits(name string) bool {
	return r.follows(name) && !r.needsList() || slices.Contains(r.Tables, name) || !isModelTools(name) && r.admits(name) ||
		slices.ContainsFunc(slices.Concat(r.Columns, r.Where), func(rule string) bool { return strings.HasPrefix(rule, name+":") })
}

func (m *model) isSecret(value int64, ts uint64) bool {
	table := m.answered[[2]uint64{ts, uint64(value)}]
	return slices.ContainsFunc(m.values[value].places, func(at place) bool {
		// An answer is about what the DDL has brought, or put under another rule.
		isAnswered := table != "" && (at.table != table || at.copiedTo != "" || at.rule == "list" || at.rule == "table" || at.rule == "where" && m.movesTenant)
		return at.since <= ts && (at.until == 0 || ts < at.until) && !isAnswered
	})
}

// mark notes where the values stand now.
func (m *model) mark() {
	if m.states[m.now()].what == "swap" && m.markedTS < m.now() {
		m.markSwap()
	}
	m.markedTS = m.now()
	m.markAfter(m.spec)
}

// markAfter is mark for rules that have just replaced former ones.
func (m *model) markAfter(former modelRules) {
	for _, t := range m.tables() {
		t.cells(func(column string, tenant, value int64) {
			v := m.values[value]
			if v.life != 0 && (v.life != t.life || v.tenant != tenant) {
				v.movedTS = m.now()
			}
			if what := m.states[m.now()].what; (what == "exchange" || what == "swap") && m.findLife(m.now()-1, v.life) != nil {
				lender := m.findLife(m.now()-1, v.life)
				at := place{table: lender.fullName(), column: column, tenant: tenant}
				stoodIn := m.swappedInTS[t.life] == m.now() && !slices.Contains(m.spec.Tables, "!"+at.table)
				if at.table != t.fullName() && !m.grantedLives[lender.life] && !stoodIn && (what == "exchange" || m.spec.needsList()) {
					v.lender, v.leftTS = at, m.now()
				}
				kinds := m.spec.withholds(at)
				if v.life != t.life && len(kinds) > 0 || lender.fullName() != t.fullName() && slices.Contains(kinds, "table") && !m.grantedLives[t.life] && !stoodIn {
					v.lentTS = m.now()
				}
			}
			v.life, v.tenant = t.life, tenant
			at := place{table: t.fullName(), column: column, tenant: tenant}
			for _, at.rule = range m.spec.withholds(at) {
				isAlike := func(kind string) bool {
					return kind == at.rule || kind+at.rule == "listcolumn" || at.rule+kind == "listcolumn"
				}
				if at.since = m.now(); !slices.ContainsFunc(former.withholds(at), isAlike) {
					at.since = v.movedTS
				}
				if !slices.ContainsFunc(v.places, at.isWithin) {
					v.places = append(v.places, at)
				}
			}
		})
		m.grantedLives[t.life] = m.mayTake(t)
	}
}

// markSwap looks for a shadow table that replaces its original. A pattern for tools' tables says nothing of its rows then.
// If the original gets a leftover's name, that is a tool's swap, and what SQL has copied into the shadow table counts as copied there.
func (m *model) markSwap() {
	for _, shadow := range m.states[m.now()-1].tables {
		name := modelShadowName.ReplaceAllString(shadow.fullName(), ".$1")
		i := slices.IndexFunc(m.states[m.now()-1].tables, func(t *modelTable) bool { return t.fullName() == name })
		if name == shadow.fullName() || i < 0 || m.find(name) == nil || m.find(name).life != shadow.life {
			continue
		}
		original, isPublic := m.states[m.now()-1].tables[i], false
		m.swappedInTS[shadow.life] = m.now()
		if aside := m.findLife(m.now(), original.life).fullName(); isModelTools(aside) && !modelShadowName.MatchString(aside) {
			isPublic = m.mayTake(original) && !m.spec.StopsAtSwaps
			m.grantedLives[shadow.life] = m.grantedLives[shadow.life] || m.mayTake(original)
			m.isLeftover[original.life] = true
			original.cells(func(_ string, _, value int64) { m.values[value].movedTS = m.now() })
		}
		shadow.cells(func(_ string, _, value int64) {
			m.values[value].release(m.now(), func(at place) bool {
				isByPattern := at.table == shadow.fullName() && at.rule == "table" && at.copiedTo == "" && !slices.Contains(m.spec.Tables, "!"+at.table)
				return isByPattern || isPublic && at.copiedTo == shadow.fullName()
			})
		})
	}
}

// markPast makes secret the values that stood, at any time, under a name that a command's new rules withhold,
// or in a table and a column that have such names now. A column that has gone keeps its last name.
func (m *model) markPast(former modelRules) {
	if slices.Equal(former.Tables, m.spec.Tables) && slices.Equal(former.Columns, m.spec.Columns) && slices.Equal(former.Where, m.spec.Where) {
		return
	}
	known := make(map[place][]string)
	newly := func(at place) []string {
		kinds, isKnown := known[at]
		if !isKnown && len(former.withholds(at)) == 0 {
			kinds = m.spec.withholds(at)
		}
		known[at] = kinds
		return kinds
	}
	for ts := max(m.position, m.horizon) + 1; ts < m.now(); ts++ { // An exchange that the consumer has yet to pass frees no value.
		for i := 0; m.states[ts].what == "exchange" && i < len(m.states[ts-1].tables); i++ {
			lender := m.states[ts-1].tables[i]
			stays := make(map[int64]bool)
			m.findLife(ts, lender.life).cells(func(_ string, _, value int64) { stays[value] = true })
			lender.cells(func(column string, tenant, value int64) {
				if at := (place{table: lender.fullName(), column: column, tenant: tenant}); !stays[value] && slices.Contains(newly(at), "table") {
					at.since, at.until = ts, m.now()
					m.values[value].places = append(m.values[value].places, at)
				}
			})
		}
	}
	lastNames, isFirst := make(map[columnKey]string), !slices.ContainsFunc(m.specs[:len(m.specs)-1], modelRules.needsList)
	for ts := m.now(); ts >= m.horizon; ts-- {
		for _, t := range m.states[ts].tables {
			for _, column := range t.ownColumns() {
				if m.isLeftover[t.life] && isModelTools(t.fullName()) {
					break
				}
				lastNames[columnKey{t.life, column.Comment}] = cmp.Or(lastNames[columnKey{t.life, column.Comment}], column.Name)
			}
			if ts == m.now() {
				continue
			}
			now := m.findLife(m.now(), t.life)
			if slices.ContainsFunc(m.undone[t.life], func(times [2]uint64) bool { return times[0] < ts && ts < times[1] }) {
				now = nil
			}
			for life := t.life; (now == nil || isModelTools(now.fullName())) && m.swappedInTS[m.heirs[life]] > ts && m.flashbackTS <= ts && !isModelTools(t.fullName()); life = m.heirs[life] {
				now = m.findLife(m.now(), m.heirs[life])
			}
			t.cells(func(column string, tenant, value int64) {
				at := place{table: t.fullName(), column: column, tenant: tenant}
				// A list or a condition means the columns that have those names now.
				isSecret := slices.ContainsFunc(newly(at), func(kind string) bool { return kind == "table" || kind == "column" || m.oddTS[t.life] <= ts })
				if !isSecret && now != nil && !m.movesTenant && (!m.isLeftover[now.life] || !isModelTools(now.fullName())) {
					same := t.column(column).Comment
					last := cmp.Or(lastNames[columnKey{now.life, same}], lastNames[columnKey{t.life, same}], column)
					later := place{table: now.fullName(), column: last, tenant: tenant}
					isSecret = len(newly(later)) > 0
					if own := m.findLife(m.now(), t.life); isSecret && own != nil && own != now && own.has(value) && !m.rules.Sends(own.Table) { // It is a leftover.
						later.rule, later.since, later.copiedTo = newly(later)[0], m.now(), own.fullName()
						m.values[value].places = append(m.values[value].places, later)
					}
				}
				// The first rule that withholds also does so for a copy that has gone before any command could list it.
				if original := m.values[value].original; !isSecret && isFirst && original != nil {
					isSecret = slices.ContainsFunc(original.places, func(at place) bool { return at.until == 0 && at.rule == "table" }) && m.isUnseen(t, ts)
					at.rule = unseen
				}
				if at.since, at.until = ts, ts+1; isSecret {
					m.values[value].places = append(m.values[value].places, at)
				}
			})
		}
	}
}

// isUnseen reports whether a table has been dropped since ts, with no other DDL of note, and no rule or present table has its name.
func (m *model) isUnseen(t *modelTable, ts uint64) bool {
	for _, state := range m.states[ts+1:] {
		for _, c := range state.step.Changes {
			if c.After != nil && nameOf(c.After) == nameOf(t.Table) || c.Before.GetId() == t.Id && c.After != nil || c.After.GetId() == t.Id {
				return false
			}
		}
	}
	return m.find(t.fullName()) == nil && !m.spec.permits(t.fullName())
}

// mayTake reports whether SQL makes a value public by copying it to a table.
func (m *model) mayTake(t *modelTable) bool {
	return m.grantedLives[t.life] || m.granted[t.fullName()] || m.spec.permits(t.fullName())
}

func printedName(line string) string {
	return strings.FieldsFunc(line, func(r rune) bool { return strings.ContainsRune(":, ", r) })[0]
}

// publish makes public what a command has printed. The stream had got as far as from, and goes on at to.
func (m *model) publish(given Spec, former modelRules, resolved Resolution, from, to uint64) {
	shown, since := m.shownNow(), m.now()
	if len(given.Columns) > 0 {
		clear(m.listedTS)
	}
	if resolved.HistoryLost { // An administrator confirms the tables for the whole replay.
		since = to
	}
	for _, line := range resolved.NewlySent {
		name := printedName(line)
		switch t := m.find(name); {
		case strings.HasSuffix(line, lastChanges): // The table was owed then, so nothing else of it is secret.
			for _, v := range m.values {
				v.places = slices.DeleteFunc(v.places, func(at place) bool { return at.rule == unseen && at.table == name })
			}
		case strings.HasSuffix(line, "that is sent"): // Just the values in the printed columns may enter such a table.
			printed := strings.Split(line[strings.Index(line, "(")+1:strings.Index(line, ")")], ", ")
			t.cells(func(column string, _, value int64) {
				m.values[value].release(m.now(), func(at place) bool {
					return slices.Contains(printed, column) && (at.rule != "where" || at.table != name)
				})
			})
		case strings.HasSuffix(line, sinceTheStop):
			m.publishSinceStop(t, from)
			fallthrough
		default:
			m.grantedLives[t.life] = true
			t.cells(func(column string, _, value int64) {
				if shown[value] { // A seek names nothing. After lost history it must know all that ids can show.
					m.values[value].release(since, func(at place) bool {
						isKept := at.rule == "column" && m.listedTS[columnKey{t.Id, t.column(column).Comment}] > m.horizon
						return !resolved.HistoryLost && !isKept || at.copiedTo != ""
					})
				}
			})
		}
	}
	if resolved.HistoryLost {
		m.publishUnknowable(former, to)
	}
	for _, v := range m.values { // A later rule of that kind is another.
		v.release(m.now(), func(at place) bool { return !slices.Contains(m.spec.withholds(at), at.rule) })
	}
}

// publishUnknowable takes a seek over lost history. No id shows where a value has been in between, or that a flashback has brought it back.
func (m *model) publishUnknowable(former modelRules, to uint64) {
	for _, state := range m.states[to:] {
		for _, t := range state.tables {
			t.cells(func(column string, tenant, value int64) {
				if len(m.values[value].places) > 0 && m.wasOpen(former, to, t, column, tenant) {
					isBack := m.flashbackTS > former.ts && !slices.ContainsFunc(m.states[former.ts].tables, func(t *modelTable) bool { return t.has(value) })
					m.values[value].release(to, func(at place) bool { return (at.since > former.ts || isBack) && at.since <= to })
				}
			})
		}
	}
}

// wasOpen reports whether a table had, where its history begins, just its ids of a former command, and nothing withheld one of its cells then.
func (m *model) wasOpen(former modelRules, begin uint64, t *modelTable, column string, tenant int64) bool {
	for _, first := range m.states[begin].tables {
		life := first.life
		for life != t.life && m.swappedInTS[m.heirs[life]] > begin {
			life = m.heirs[life]
		}
		if i := slices.IndexFunc(first.Columns, func(c *fairfeedv1.Column) bool { return c.Comment == t.column(column).Comment }); life == t.life && i >= 0 {
			t, column = first, first.Columns[i].Name
			break
		}
	}
	var then *modelTable
	for _, other := range m.states[former.ts].tables {
		if other.Id == t.Id {
			then = other
		}
	}
	if then == nil || !within(schema.PhysicalIDs(t.Table), schema.PhysicalIDs(then.Table)) {
		return false
	}
	if i := slices.IndexFunc(then.Columns, func(c *fairfeedv1.Column) bool { return sameID(c, t.column(column)) }); i >= 0 {
		column = then.Columns[i].Name
	}
	return len(former.withholds(place{table: then.fullName(), column: column, tenant: tenant})) == 0
}

// publishSinceStop takes the values that have come to a table, or to its name, behind a stop.
func (m *model) publishSinceStop(now *modelTable, from uint64) {
	lives, names := map[int64]bool{now.life: true}, make(map[string]bool)
	for ts := m.now(); ts > from; ts-- {
		for _, t := range m.states[ts].tables {
			if lives[t.life] || names[t.fullName()] {
				lives[t.life], names[t.fullName()] = true, !isModelTools(t.fullName()) || t.fullName() == now.fullName()
				t.cells(func(_ string, _, value int64) {
					v := m.values[value]
					if v.leftTS > from && v.leftTS <= ts && ts < m.now() && slices.Contains(m.spec.withholds(v.lender), "table") { // This very command may say so.
						v.places = append(v.places, place{table: v.lender.table, since: ts, until: ts + 1})
					} else if v.lentTS <= from || v.lentTS > ts {
						m.answered[[2]uint64{ts, uint64(value)}] = t.fullName()
					}
				})
			}
		}
	}
}

// observe notes what a stream that keeps up gets, until it stops. That must have every table which it had, or which the rules permit.
func (m *model) observe() {
	for m.observedTS < m.now() {
		if stop := m.rules.Check(m.states[m.observedTS+1].step); stop != nil {
			m.checkStop(m.observedTS+1, stop)
			return
		}
		m.observedTS++
		m.checkPresent(m.observedTS)
		m.checkRenamedColumns(m.observedTS)
	}
}

// checkRenamedColumns fails if a stream passes a commit by which a copy loses a column, just because no list has its new name.
func (m *model) checkRenamedColumns(ts uint64) {
	for _, t := range m.states[ts].tables {
		if len(m.states[ts].step.Changes) == 0 || !m.sentLives[t.life] {
			continue
		}
		had := make(map[*modelValue]string)
		for _, was := range m.states[ts-1].tables {
			if was.life == t.life || m.heirs[was.life] == t.life && was.fullName() == t.fullName() {
				was.cells(func(column string, _, value int64) {
					if m.owed[[2]uint64{ts - 1, uint64(value)}] {
						had[m.values[value]] = column
					}
				})
			}
		}
		t.cells(func(column string, tenant, value int64) {
			former := had[m.values[value]]
			if m.states[ts].what == "swap" {
				former = cmp.Or(former, had[m.values[value].original])
			}
			if former != "" && t.column(former) == nil && slices.Equal(m.spec.withholds(place{table: t.fullName(), column: column, tenant: tenant}), []string{"list"}) {
				m.failf("at %d, the copy loses %s.%s with no stop", ts, t.fullName(), column)
			}
		})
	}
}

// isOrdinary reports whether a commit leaves each value under its table's and its column's name, or else only drops it.
func (m *model) isOrdinary(ts uint64) bool {
	state := m.states[ts]
	switch state.what {
	case "alter":
		before, after := columnNames(state.step.Changes[0].Before), columnNames(state.step.Changes[0].After)
		return slices.Equal(before, after) || len(before) != len(after)
	case "rename", "swap", "exchange", "recover", "flashback":
		return len(state.step.Changes) == 0
	}
	return true
}

// checkStop fails if a stream stops for no reason.
func (m *model) checkStop(ts uint64, stop error) {
	changes, isPlain := m.states[ts].step.Changes, len(m.statusAt(ts-1).Inherited)+len(m.statusAt(ts).Inherited) == 0
	leaves, hasRules := false, strings.Contains(fmt.Sprint(m.spec.Columns), "!t*") // That leaves out tenant too.
	for _, c := range changes {
		for _, table := range []*fairfeedv1.Table{c.Before, c.After} {
			name := table.GetDatabase() + "." + table.GetName()
			hasRules = hasRules || !m.sentLives[m.lifeOf(table, ts)] || slices.ContainsFunc(table.GetColumns(), func(column *fairfeedv1.Column) bool {
				return len(m.spec.withholds(place{table: name, column: column.Name})) > 0
			})
		}
		leaves = leaves || c.Before != nil && c.After != nil && nameOf(c.Before) != nameOf(c.After)
	}
	switch what := m.states[ts].what; {
	case m.isOrdinary(ts) && !m.passesForAToolsCopy(ts),
		what == "alter" && isPlain && !hasRules,
		!m.spec.needsList() && !leaves && !m.rules.Narrows() && !m.spec.StopsAtSwaps:
		m.failf("at %d, it stops for no reason: %v", ts, stop)
	}
}

// passesForAToolsCopy reports whether a table gets a new id, and is then just what a tool would have created, to a stream that opens later.
// That matters if it is not sent, and has a shadow table's name. Or if it is sent, and a DDL has narrowed the table that a tool would mean.
func (m *model) passesForAToolsCopy(ts uint64) bool {
	switch c := m.states[ts].step.Changes[0]; {
	case c.Before == nil || c.After == nil || c.Before.Id == c.After.Id || !isModelTools("."+c.After.Name):
		return false
	case m.sentLives[m.lifeOf(c.Before, ts)]:
		return findOriginal(nameOf(c.After), func(name tableName) bool { return narrowsMore(cmp.Or(m.rules.list.byName[name], noEntry)) }) != ""
	default:
		return modelShadowName.MatchString("." + c.After.Name)
	}
}

// lifeOf returns that of a table just before or at ts.
func (m *model) lifeOf(table *fairfeedv1.Table, ts uint64) int64 {
	for _, t := range slices.Concat(m.states[ts-1].tables, m.states[ts].tables) {
		if t.Id == table.GetId() {
			return t.life
		}
	}
	return 0
}

// sending describes what a stream that opens now gets of each table.
func (m *model) sending() map[string]string {
	sent := make(map[string]string)
	for _, t := range m.tables() {
		if v := m.rules.At(m.now()).of(t.Table); v.sent {
			sent[t.fullName()] = v.describe()
		}
	}
	return sent
}

// checkPrinted takes a command that has passed no stop. It must print just the tables of which it sends something else, and a seek none.
func (m *model) checkPrinted(before map[string]string, resolved Resolution, isSeek bool) {
	after, printed := m.sending(), make(map[string]bool)
	for _, line := range slices.Concat(resolved.NewlySent, resolved.LeftOut) {
		isAboutOthers := slices.ContainsFunc([]string{"before this command", "a tool's name", "that is sent", lastChanges}, func(end string) bool {
			return strings.HasSuffix(line, end)
		})
		if name := printedName(line); !isAboutOthers && before[name] == after[name] {
			m.failf("it prints %q, and sends the same", line)
		} else if !isAboutOthers {
			printed[name] = true
		}
	}
	for _, t := range m.tables() {
		name := t.fullName()
		if before[name] != after[name] && (isSeek || !printed[name] && (after[name] != "" || m.spec.follows(name))) {
			m.failf("it sends %q, and not %q, in silence", after[name], before[name])
		}
	}
}

func (m *model) checkPresent(ts uint64) {
	stream, status := m.streamAt(ts), m.statusAt(ts)
	if stream == nil {
		return
	}
	for _, t := range m.states[ts].tables {
		name, ids := t.fullName(), schema.PhysicalIDs(t.Table)
		isNew := m.findLife(ts-1, t.life) == nil
		isDue := m.spec.follows(name) && m.oddTS[t.life] == 0 && (m.sentLives[t.life] || isNew && m.spec.permits(name) && !m.hasWaited[name])
		waits := slices.ContainsFunc(status.Waiting, func(w Waiting) bool { return w.Database+"."+w.Name == name })
		switch m.sentLives[t.life] = stream.Shows(ids[0]); {
		case m.sentLives[t.life]:
			m.granted[name] = m.granted[name] || m.grantedLives[t.life]
		case !m.spec.follows(name):
		case isDue:
			m.failf("at %d, it does not send %s", ts, name)
		case !waits && (!isModelTools(name) || !slices.Contains(status.Shadows, name)):
			m.failf("at %d, %s is neither sent nor in the status", ts, name)
		default:
			m.counts["tables that waited"]++
			m.hasWaited[name] = m.hasWaited[name] || m.oddTS[t.life] != 0 || m.spec.permits(name)
		}
		shown := m.shown(stream, t, ids)
		inherits := slices.ContainsFunc(status.Inherited, func(line string) bool { return strings.HasPrefix(line, name) })
		t.cells(func(column string, tenant, value int64) {
			at := [2]uint64{ts, uint64(value)}
			if m.owed[at] = slices.Contains(shown, value); !m.owed[at] && m.sentLives[t.life] && !inherits && len(m.spec.withholds(place{table: name, column: column, tenant: tenant})) == 0 {
				m.failf("at %d, %s.%s is left out in silence", ts, name, column)
			}
		})
	}
}

// checkCommand fails if a command that passes a stop takes a column from the copy without naming any.
// What is sent both before the stop and after the command is owed in between, unless it has a name that is withheld there.
func (m *model) checkCommand(given Spec, former modelRules, inherited []string) {
	shown, status := m.shownNow(), m.statusAt(m.now())
	m.checkSwapIsAnswered(given)
	for _, was := range m.states[m.observedTS].tables {
		t := m.findLife(m.now(), was.life)
		if t == nil || !m.spec.follows(t.fullName()) || shown == nil {
			continue
		}
		isSent := m.rules.Sends(t.Table)
		inherits := slices.ContainsFunc(status.Inherited, func(line string) bool { return strings.HasPrefix(line, t.fullName()) })
		had := make(map[int64]bool)
		was.cells(func(_ string, _, value int64) { had[value] = m.owed[[2]uint64{m.observedTS, uint64(value)}] })
		t.cells(func(column string, tenant, value int64) {
			kinds := m.spec.withholds(place{table: t.fullName(), column: column, tenant: tenant})
			if had[value] && isSent && !inherits && t.fullName() == was.fullName() && len(given.Columns) == 0 && slices.Equal(kinds, []string{"list"}) {
				m.failf("the copy loses %s.%s", t.fullName(), column)
			}
		})
		for ts := m.observedTS + 1; ts < m.now(); ts++ {
			then := m.findLife(ts, t.life)
			isReplaced := slices.ContainsFunc(m.states[ts].tables, func(other *modelTable) bool { return other != then && other.fullName() == was.fullName() })
			isReplaced = isReplaced || slices.ContainsFunc(m.states[m.observedTS].tables, func(other *modelTable) bool { return other != was && other.fullName() == t.fullName() })
			if then == nil || isReplaced || then.fullName() != t.fullName() && then.fullName() != was.fullName() {
				break
			}
			then.cells(func(column string, tenant, value int64) {
				isInherited := slices.ContainsFunc(inherited, func(line string) bool {
					name, other, _ := strings.Cut(line, " as ")
					return (name == was.fullName() || name == then.fullName()) && len(former.withholds(place{table: other, column: column, tenant: tenant})) > 0
				})
				isInherited = isInherited || len(former.withholds(place{table: was.fullName(), column: column, tenant: tenant})) > 0
				if had[value] && shown[value] && !m.isSecret(value, ts) && !isInherited && m.flashbackTS <= m.observedTS && !m.spec.DropsRenamed {
					m.owed[[2]uint64{ts, uint64(value)}] = true
				}
			})
		}
	}
}

// checkSwapIsAnswered fails if a command sends a table that has been swapped in at a stop, and does not name it.
func (m *model) checkSwapIsAnswered(given Spec) {
	if !m.spec.StopsAtSwaps || m.observedTS == m.now() || m.states[m.observedTS+1].what != "swap" {
		return
	}
	for _, was := range m.states[m.observedTS].tables {
		t := m.find(was.fullName())
		if t == nil || !m.sentLives[was.life] || m.sentLives[t.life] || m.findLife(m.observedTS+1, t.life) != t || m.findLife(m.observedTS, t.life) == t {
			continue
		}
		if m.rules.Sends(t.Table) && m.spec.follows(t.fullName()) && !strings.Contains(fmt.Sprint(given), t.fullName()) && len(given.Columns)+len(given.Where) == 0 {
			m.failf("it passes the swap of %s", t.fullName())
		}
	}
}

// checkRead takes what a stream sends of a table at ts.
func (m *model) checkRead(ts uint64, t *modelTable, shown []int64, skipped map[string]uint64) {
	name := t.fullName()
	t.cells(func(column string, tenant, value int64) {
		at, isShown := [2]uint64{ts, uint64(value)}, slices.Contains(shown, value)
		if was, isRead := m.read[at]; isRead && was != isShown {
			m.failf("at %d, two streams differ on %s.%s", ts, name, column)
		}
		m.read[at] = isShown
		switch isOwed := m.owed[at] || ts < m.specs[0].ts; {
		case isShown && m.isSecret(value, ts):
			m.failf("at %d, %s.%s sends a secret of %v", ts, name, column, m.values[value].places)
		case isShown:
			m.counts["values read"]++
		case isOwed && !m.isWithheldSince(ts, place{table: name, column: column, tenant: tenant}):
			m.counts["values left out with a status"]++
			if max(skipped[name], skipped[name+"."+column], skipped[someRows+name], m.narrowedTS[t.life]) <= ts {
				m.failf("at %d, %s.%s is left out in silence", ts, name, column)
			}
			// A table that has lost a column may have been a copy.
			if m.oddTS[t.life] == 0 && max(m.lostTS, m.narrowedTS[t.life]) <= ts && (skipped[name] <= ts || m.droppedColumnTS[t.life] <= ts) {
				m.failf("at %d, %s.%s is left out for no reason", ts, name, column)
			}
		}
	})
}

func (m *model) isWithheldSince(ts uint64, at place) bool {
	if m.movesTenant { // A condition holds for the column that has that name at the command.
		at.tenant = 2
	}
	return slices.ContainsFunc(m.specs, func(r modelRules) bool {
		isLater := r.ts > ts || r.ts == m.spec.ts
		return isLater && (!r.follows(at.table) || len(r.withholds(at)) > 0)
	})
}

// checkOnlyNamedAreSent fails if a change of tables alone prints one that it does not match, since printing excuses its values.
func (m *model) checkOnlyNamedAreSent(given Spec, resolved Resolution) {
	if len(given.Columns)+len(given.Where) > 0 || !m.spec.needsList() {
		return
	}
	for _, line := range resolved.NewlySent {
		name := printedName(line)
		if !slices.ContainsFunc(slices.Concat(given.Tables, given.NewTables), func(rule string) bool { return matches(rule, name) }) {
			m.failf("it does not name %s", line)
		}
	}
}

// names reports whether any rule has a table's full name.
func (m *model) names(table string) bool {
	return strings.Contains(fmt.Sprint(m.spec.Tables, m.spec.Columns, m.spec.Where), table)
}
