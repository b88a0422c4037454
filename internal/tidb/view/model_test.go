package view

import (
	"cmp"
	"encoding/binary"
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"sync"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

var (
	histories = flag.Int("histories", 1000, "how many random histories the model plays")
	firstSeed = flag.Uint64("first-history", 1, "the seed of the first")
)

// firstMovingSeed begins the histories in which the name that conditions test may go to another column.
const firstMovingSeed = 100_000_000

// The oracle follows values, and not tables. It reads the rules by names alone, and never the list.
//
// A value is secret once it has stood where the rules withhold it by name, and for as long as they would still do so there.
// Its copies are secret too. Only three things make it public:
//
//   - SQL copies it into a table whose name was listed or is permitted, or into the shadow table of such a table.
//     The copy that an online schema change makes of its own table does not count.
//   - A command prints that the table which has it will newly be sent.
//   - No rule withholds from a particular table, so that every table is permitted, and it comes from outside the rules.
//
// No stream may send a secret value, whenever it reads.

// place is where a value has stood.
type place struct {
	table, column string
	tenant        int64
	// rule is the kind that withheld it there. copiedTo is set if SQL has since copied it, to a table of that name.
	rule, copiedTo string
	// since is when it came there. A command that finds it there withholds it for all its time in that table.
	since uint64
}

func (p place) isWithin(other place) bool {
	isLater := p.since >= other.since
	p.since = other.since
	return isLater && p == other
}

type modelValue struct {
	places []place
	// lives has the tables that it has been in, and names their names. movedTS is when it came to the last.
	names   []string
	lives   []int64
	movedTS uint64
	// tenant is its row's. Another column of that name moves it as another table would.
	tenant int64
}

type model struct {
	modelStore
	fatalf func(format string, args ...any)
	seed   uint64
	values []*modelValue
	// granted has the names that have been printed, or that a printed table has had since.
	granted      map[string]bool
	grantedLives map[int64]bool

	spec  Spec
	rules *Rules
	// The stream is at position. The store has its history from horizon on.
	position, horizon uint64
	counts            map[string]int
	// sent has the times and ids of the tables that streams have sent, since the last change of rules or loss of history.
	sent map[[2]uint64]bool
}

func (m *model) failf(format string, args ...any) {
	m.fatalf("with -first-history %d -histories 1: %s\n%s", m.seed, fmt.Sprintf(format, args...), strings.Join(m.log, "\n"))
}

func (m *model) follows(name string) (follows bool) {
	for _, rule := range m.spec.Tables {
		if names := strings.TrimLeft(rule, "!-"); names == name || names == "*.*" || names == name[:5]+"*" {
			follows = names == rule
		}
	}
	return follows
}

// withholds returns the kinds of rules that do so, of the model's few forms.
func (m *model) withholds(at place) (kinds []string) {
	if slices.Contains(m.spec.Tables, "!"+at.table) && !m.follows(at.table) {
		kinds = append(kinds, "table")
	}
	for _, rule := range slices.Concat(m.spec.Columns, m.spec.Where) {
		table, body, isNamed := strings.Cut(rule, ": ")
		if !isNamed {
			table, body = at.table, rule
		}
		switch items := strings.Split(body, ", "); {
		case table != at.table:
		case body == "tenant = 1" && at.tenant != 1:
			kinds = append(kinds, "where")
		case slices.Contains(items, "!"+at.column) || slices.Contains(items, "!"+at.column+"*"), items[0] == "id" && !slices.Contains(items, at.column):
			kinds = append(kinds, "columns")
		}
	}
	return kinds
}

// needsList reports whether a "!" rule names a table, or a rule for columns or rows misses a table that may be followed.
func (m *model) needsList() bool {
	return slices.ContainsFunc(m.spec.Tables, func(tables string) bool {
		return tables[0] == '!' || tables[0] != '-' && slices.ContainsFunc(slices.Concat(m.spec.Columns, m.spec.Where), func(rule string) bool {
			table, body, isNamed := strings.Cut(rule, ": ")
			return isNamed && body != "*" && table != tables
		})
	})
}

func (m *model) isSecret(value int64, ts uint64) bool {
	return slices.ContainsFunc(m.values[value].places, func(at place) bool {
		return ts >= at.since && slices.Contains(m.withholds(at), at.rule) && (at.copiedTo == "" || !m.mayTake(at.copiedTo))
	})
}

// mark notes where the values stand now.
func (m *model) mark() { m.markSince(func(*modelValue) uint64 { return m.now() }) }

func (m *model) markSince(since func(*modelValue) uint64) {
	for _, t := range m.tables() {
		concerns := m.follows(t.fullName()) || m.needsList()
		t.cells(func(column string, tenant, value int64) {
			v := m.values[value]
			if len(v.lives) == 0 || v.lives[len(v.lives)-1] != t.life {
				if len(v.lives) > 0 {
					v.movedTS = m.now()
				}
				v.lives = append(v.lives, t.life)
			}
			if v.tenant != 0 && v.tenant != tenant {
				v.movedTS = m.now()
			}
			if v.tenant = tenant; !slices.Contains(v.names, t.fullName()) {
				v.names = append(v.names, t.fullName())
			}
			at := place{table: t.fullName(), column: column, tenant: tenant, since: since(v)}
			for _, at.rule = range m.withholds(at) {
				if concerns && !slices.ContainsFunc(v.places, at.isWithin) {
					v.places = append(v.places, at)
				}
			}
		})
		if m.grantedLives[t.life] = m.grantedLives[t.life] || m.isGranted(t.fullName()); m.grantedLives[t.life] {
			m.granted[t.fullName()] = true
		}
	}
}

func (m *model) isGranted(name string) bool {
	isTools := strings.Contains(name, "._")
	return m.granted[name] || m.follows(name) && !m.needsList() || slices.Contains(m.spec.Tables, name) ||
		!isTools && (slices.Contains(m.spec.NewTables, name[:5]+"*") || slices.Contains(m.spec.NewTables, name)) ||
		!isTools && m.follows(name) && slices.Contains(m.spec.NewTables, "*.*") ||
		slices.ContainsFunc(slices.Concat(m.spec.Columns, m.spec.Where), func(rule string) bool { return strings.HasPrefix(rule, name+":") })
}

var modelShadows = strings.NewReplacer("_a_new", "a", "_users_gho", "users")

// mayTake reports whether SQL makes a value public by copying it to a table of that name.
func (m *model) mayTake(name string) bool {
	return m.isGranted(name) || !m.spec.StopsAtSwaps && m.isGranted(modelShadows.Replace(name))
}

// fill writes rows, with new values or else with copies of another table's.
func (m *model) fill(t, source *modelTable, isTools bool) {
	t, what := t.clone(), "write "+t.fullName()
	id := pick(&m.modelStore, schema.PhysicalIDs(t.Table))
	rows, columns := []modelRow{{tenant: 1}, {tenant: 2}}, t.ownColumns()
	if source != nil {
		rows, what = source.rows[schema.PhysicalIDs(source.Table)[0]], what+" from "+source.fullName()
	}
	isPublic := !isTools && m.mayTake(t.fullName())
	for _, from := range rows[:min(len(rows), 4)] {
		r := modelRow{from.tenant, make(map[int64]int64)}
		if source != nil {
			r.tenant = source.tenantOf(from)
		}
		for i, column := range columns {
			value := new(modelValue)
			if source != nil && !isPublic {
				original := m.values[from.values[source.ownColumns()[i%len(source.ownColumns())].Id]]
				value.places = slices.Clone(original.places)
				for i := 0; i < len(value.places) && !isTools; i++ {
					value.places[i].copiedTo = t.fullName()
				}
			}
			r.values[column.Id], m.values = int64(len(m.values)), append(m.values, value)
		}
		t.rows[id] = append(slices.Clip(t.rows[id]), r)
	}
	m.commit(what, nil, t)
	m.mark()
}

// create makes a table like another, or of any shape. It returns nil if the name is taken.
func (m *model) create(like *modelTable, name string) *modelTable {
	columns := []string{"p", "s"}
	if like != nil {
		columns = columnNames(like.Table)[firstColumnID-1:]
	} else if m.IntN(2) == 0 {
		columns = slices.Clone(modelColumns)
		m.Shuffle(len(columns), func(i, j int) { columns[i], columns[j] = columns[j], columns[i] })
		columns = columns[:1+m.IntN(3)]
	}
	t := m.newTable(columns, m.IntN(3) == 0)
	if m.drawName(t); name != "" {
		t.Database, t.Name, _ = strings.Cut(name, ".")
	}
	if m.find(t.fullName()) != nil {
		return nil
	}
	m.commit("create", nil, t)
	return t
}

// onlineAlter does as pt-online-schema-change and gh-ost. One that only adds a column must stop no stream.
func (m *model) onlineAlter() {
	t, suffixes := pick(&m.modelStore, m.tables()), pick(&m.modelStore, [][2]string{{"_new", "_old"}, {"_gho", "_del"}})
	shadowName, oldName := t.Database+"._"+t.Name+suffixes[0], "_"+t.Name+suffixes[1]
	if t.Name[0] == '_' || m.find(shadowName) != nil || m.find(t.Database+"."+oldName) != nil {
		return
	}
	onlyAdds := m.IntN(2) == 0
	mustPass := onlyAdds && !m.spec.StopsAtSwaps && m.position >= m.horizon && m.read(m.now()) == nil &&
		(m.follows(t.fullName()) || !narrowsMore(m.rules.entryOf(t.Table))) &&
		m.rules.list.byName[strings.Replace(shadowName, ".", "\x00", 1)] == nil && !m.names(shadowName) && !m.names(t.Database+"."+oldName)
	m.fill(m.create(t, shadowName), t, !m.names(shadowName) && (m.needsList() || m.follows(t.fullName())))
	if shadow := m.find(shadowName).clone(); onlyAdds {
		shadow.addColumn(fmt.Sprint("n", m.now()))
		m.commit("alter", nil, shadow)
	} else {
		m.alter(shadow)
	}
	old, shadow := m.find(t.fullName()).clone(), m.find(shadowName).clone()
	old.Name, shadow.Name = oldName, t.Name
	before := m.tables()
	if m.commit("swap", nil, old, shadow); !m.needsList() && !m.follows(t.fullName()) {
		m.admitOutsiders(before)
	}
	if m.mark(); m.IntN(3) > 0 {
		m.commit("drop", m.find(old.fullName()))
	}
	if mustPass {
		if m.counts["online schema changes that had to pass"]++; m.read(m.now()) != nil {
			m.failf("an online schema change stops the stream: %v", m.read(m.now()))
		}
	}
}

// names reports whether any rule has a table's full name.
func (m *model) names(table string) bool {
	return strings.Contains(fmt.Sprint(m.spec.Tables, m.spec.Columns, m.spec.Where), table)
}

// play lets the store take a step.
func (m *model) play() {
	switch before := m.now(); m.IntN(12) {
	case 0:
		if t := m.create(nil, ""); t != nil {
			m.fill(t, nil, false)
		}
	case 1:
		source := pick(&m.modelStore, m.tables())
		if t := m.create(pick(&m.modelStore, []*modelTable{source, source, nil}), ""); t != nil {
			m.fill(t, source, false)
		}
	case 2:
		m.fill(pick(&m.modelStore, m.tables()), pick(&m.modelStore, append(slices.Clip(m.tables()), nil, nil, nil)), false)
	case 3:
		m.onlineAlter()
	default:
		if m.ddl(); m.now() > before && !m.needsList() {
			m.admitOutsiders(m.states[before].tables)
		}
		if m.now() > before && strings.Contains(m.logAt(m.now()), "flashback") { // It undoes the later moves.
			for _, v := range m.values {
				v.movedTS, v.places = m.now(), slices.DeleteFunc(v.places, func(at place) bool { return at.since > m.restoredTS })
			}
		}
		m.mark()
	}
}

// admitOutsiders makes public the values that have just come into the rules.
func (m *model) admitOutsiders(before []*modelTable) {
	inside := make(map[int64]bool)
	for _, t := range before {
		t.cells(func(_ string, _, value int64) { inside[value] = m.follows(t.fullName()) })
	}
	for _, t := range m.tables() {
		t.cells(func(_ string, _, value int64) {
			if !inside[value] && m.follows(t.fullName()) {
				m.values[value].places = nil
			}
		})
	}
}

// shown returns the values of a table that a stream lets through.
func (m *model) shown(stream *Stream, t *modelTable, ids []int64) (values []int64) {
	var encoded []byte
	for _, id := range ids {
		for _, r := range t.rows[id] {
			value := binary.AppendVarint(append(binary.AppendVarint([]byte{8, 2, 8, 2, 8}, tenantID), 8), r.tenant)
			for _, column := range t.ownColumns() {
				value = binary.AppendVarint(append(binary.AppendVarint(append(value, 8), column.Id), 8), r.values[column.Id])
			}
			key := []byte(row.Range(id).Start + "\x80\x00\x00\x00\x00\x00\x00\x01")
			encoded = change.Append(encoded, &change.Change{Key: key, Value: value, Op: fairfeedv1.Change_PUT})
		}
	}
	narrowed, err := stream.Narrow(encoded)
	if err != nil {
		m.failf("%v", err)
	}
	for c := range change.All(narrowed) {
		for rest := c.Value; len(rest) > 1; {
			column, n := binary.Varint(rest[1:])
			value, size := binary.Varint(rest[n+2:])
			if rest = rest[n+2+size:]; column >= firstColumnID && value != 0 {
				values = append(values, value)
			}
		}
	}
	return values
}

// effects returns what a leg makes of a step, as far as rows go.
func (m *model) effects(step Step) (effects []*fairfeedv1.TableChange) {
	for _, c := range step.Changes {
		effect := new(fairfeedv1.TableChange)
		if c.Before != nil && m.follows(c.Before.Database+"."+c.Before.Name) {
			effect.Before = c.Before
		}
		if c.After != nil && m.follows(c.After.Database+"."+c.After.Name) {
			effect.After = c.After
		}
		sameID := func(a, b *fairfeedv1.Column) bool { return a.Id == b.Id }
		effect.Snapshot = effect.After != nil && (effect.Before == nil || c.Replaced ||
			!slices.Equal(schema.PhysicalIDs(c.Before), schema.PhysicalIDs(c.After)) ||
			len(c.Before.Columns) == len(c.After.Columns) && !slices.EqualFunc(c.Before.Columns, c.After.Columns, sameID))
		if m.rules.At(step.TS).Amend(effect); effect.Before != nil || effect.After != nil {
			effects = append(effects, effect)
		}
	}
	return effects
}

// read takes a new stream from the position to ts, or to where it stops. At each timestamp, it
// looks at all that a snapshot would send. The copy must have that, and none of it may be secret.
func (m *model) read(to uint64) error {
	if !m.rules.Answers(m.position) {
		trail := m.trail(m.position, m.rules.SettledTS())
		list, err := m.rules.Extend(trail)
		if fromLess, _ := m.rules.Extend(near(trail, m.rules)); !slices.Equal(fromLess, list) {
			m.failf("it extends the list differently with only the tables in reach")
		}
		m.store(m.spec, list, err)
	}
	stream, copied := NewStream(m.rules, false), make(map[int64]bool)
	for step := range m.trail(m.position, to)[:to-m.position+1].Steps() {
		if step.TS > m.position {
			if err := m.rules.Check(step); err != nil {
				return err
			}
		}
		visible, err := stream.Alter(step.TS, m.effects(step))
		if err != nil && strings.Contains(err.Error(), noColumns) && m.movesTenant { // Only there can a flashback rename them all.
			return err
		} else if err != nil {
			m.failf("at %d: %v", step.TS, err)
		}
		scanned := make(map[int64]bool)
		for _, c := range visible {
			if scanned[c.After.GetId()] = c.Snapshot; c.After == nil && step.TS > m.rules.SettledTS() {
				m.checkDrop(step, c.Before)
			}
		}
		isWrite := len(step.Changes) == 0 || strings.Contains(m.logAt(step.TS), "flashback")
		for _, t := range m.states[step.TS].tables {
			m.checkRepeats(step.TS, t, stream.Shows(schema.PhysicalIDs(t.Table)[0]))
			for _, value := range m.shown(stream, t, schema.PhysicalIDs(t.Table)) {
				if m.counts["values read"]++; m.isSecret(value, step.TS) {
					m.failf("at %d, %s sends a secret of %v", step.TS, t.fullName(), m.values[value].places)
				}
				if copied[value] = copied[value] || isWrite || scanned[t.Id]; !copied[value] {
					m.failf("at %d, the copy lacks a value of %s", step.TS, t.fullName())
				}
			}
		}
		m.position = step.TS
	}
	return nil
}

// checkRepeats fails if a replay under the same rules lacks a table that was sent then, and the status does not say so.
func (m *model) checkRepeats(ts uint64, t *modelTable, isSent bool) {
	at := [2]uint64{ts, uint64(t.Id)}
	if m.sent[at] {
		if m.counts["tables replayed"]++; !isSent {
			if m.counts["tables that a replay lacked"]++; m.rules.Status(nil, nil).Skipped[t.fullName()] <= ts {
				m.failf("at %d, a replay lacks %s in silence", ts, t.fullName())
			}
		}
	}
	m.sent[at] = m.sent[at] || isSent
}

func (m *model) logAt(ts uint64) string {
	return m.log[slices.IndexFunc(m.log, func(line string) bool { return strings.HasPrefix(line, fmt.Sprint(ts, " ")) })]
}

// checkDrop fails if a stream has dropped a table for being renamed, unless another has taken its name.
func (m *model) checkDrop(step Step, dropped *fairfeedv1.Table) {
	stays := func(c *fairfeedv1.TableChange) bool { return c.Before.GetId() == dropped.Id && c.After != nil }
	replaces := func(c *fairfeedv1.TableChange) bool {
		return c.After != nil && c.Before.GetId() != dropped.Id && nameOf(c.After) == nameOf(dropped)
	}
	isToolsSwap := dropped.Name[0] == '_' && len(step.Changes) > 1
	if !m.spec.DropsRenamed && !isToolsSwap && slices.ContainsFunc(step.Changes, stays) && !slices.ContainsFunc(step.Changes, replaces) {
		m.failf("at %d, the copy loses %s", step.TS, dropped.Name)
	}
}

// checkNoneIsMissed fails if a table that the rules match is neither sent nor in the status.
func (m *model) checkNoneIsMissed() {
	var matched []*fairfeedv1.Table
	for _, t := range m.tables() {
		if m.follows(t.fullName()) {
			matched = append(matched, t.Table)
		}
	}
	sent, _ := NewStream(m.rules, false).Alter(m.now(), m.effects(m.trail(m.now(), m.now())[0]()))
	notable := slices.DeleteFunc(slices.Clone(matched), func(t *fairfeedv1.Table) bool { return !m.rules.At(m.now()).IsNotable(t) })
	status := m.rules.At(m.now()).Status(notable, among(matched))
	if m.counts["tables that waited"] += len(status.Waiting); len(sent)+len(status.Waiting)+len(status.Shadows) != len(matched) {
		m.failf("of %d tables, %d are sent, and the status has %v", len(matched), len(sent), status)
	}
	if slices.ContainsFunc(status.Shadows, func(name string) bool { return !strings.Contains(name, "._") }) ||
		!m.needsList() && !m.movesTenant && len(sent) < len(matched) {
		m.failf("it does not send %v", status)
	}
}

func (m *model) store(spec Spec, list []byte, err error) {
	if spec.List = list; err == nil {
		m.spec = spec
		m.rules, err = Parse(spec)
	}
	if err != nil {
		m.failf("%v", err)
	}
	clear(m.rules.list.awaited) // The model misspells nothing.
}

// command is a create if there are no rules yet, and a seek to from if it gives none.
func (m *model) command(given Spec, from uint64) error {
	spec, command, rules := m.spec, Command{Former: m.rules, Given: given}, m.rules
	isSeek := len(given.Tables)+len(given.Columns)+len(given.Where)+len(given.NewTables) == 0
	if !isSeek {
		spec.Tables, spec.NewTables = filter.Append(spec.Tables, given.Tables), filter.Append(spec.NewTables, given.NewTables)
		for rules, more := range map[*[]string][]string{&spec.Columns: given.Columns, &spec.Where: given.Where} {
			if len(more) > 0 {
				*rules = Merge(*rules, more)
			}
		}
		command.Given.Columns, command.Given.Where = Merge(nil, given.Columns), Merge(nil, given.Where)
		rules, _ = Parse(spec)
	}
	start := from
	if m.rules != nil {
		command.CheckedTS = max(m.rules.SettledTS(), m.position)
	}
	for _, ts := range []uint64{m.position, command.CheckedTS} {
		if ts >= m.horizon {
			start = min(start, ts)
		}
	}
	resolved, err := rules.Resolve(m.trail(start, m.now()), command)
	if fromLess, other := rules.Resolve(near(m.trail(start, m.now()), rules, cmp.Or(m.rules, rules)), command); fmt.Sprint(fromLess, other) != fmt.Sprint(resolved, err) {
		m.failf("with only the tables in reach, %q gives %v (%v), and not %v (%v)", given.Tables, fromLess, other, resolved, err)
	}
	m.log = append(m.log, fmt.Sprintf("   from %d to %d, command %q %q %q %q: %q %q %v",
		m.position, from, given.Tables, given.Columns, given.Where, given.NewTables, resolved.NewlySent, resolved.NewlyWaiting, err))
	if err != nil {
		return err
	}
	if isSeek && !resolved.HistoryLost && len(resolved.NewlySent) > 0 {
		m.failf("a seek sends more")
	}
	if m.store(spec, resolved.List, nil); !isSeek || resolved.HistoryLost {
		m.sent = make(map[[2]uint64]bool)
	}
	if command.Former != nil && !resolved.HistoryLost {
		m.checkOnlyNamedAreSent(given, resolved)
	}
	m.position, m.counts["commands"] = from, m.counts["commands"]+1
	m.publish(resolved)
	m.markSince(func(v *modelValue) uint64 { return v.movedTS })
	return nil
}

// near returns a trail that begins with no more tables than Reach asks for.
func near(trail Trail, all ...*Rules) Trail {
	var prefixes []string
	var ids []int64
	for _, rules := range all {
		named, listed := rules.Reach()
		prefixes, ids = append(prefixes, named...), append(ids, listed...)
	}
	for step := range trail[1:].Steps() {
		for _, c := range step.Changes {
			ids = append(ids, c.Before.GetId())
		}
	}
	first := trail[0]()
	first.Changes = slices.DeleteFunc(slices.Clone(first.Changes), func(c *fairfeedv1.TableChange) bool {
		keys := filter.Keys(c.After.Database, c.After.Name)
		begins := func(prefix string) bool {
			return strings.HasPrefix(keys[0], prefix) || strings.HasPrefix(keys[1], prefix)
		}
		return !slices.Contains(ids, c.After.Id) && !slices.ContainsFunc(prefixes, begins)
	})
	return append(TrailOf(first), trail[1:]...)
}

// checkOnlyNamedAreSent fails if a change of tables alone prints one that it does not match, since printing excuses a table.
func (m *model) checkOnlyNamedAreSent(given Spec, resolved Resolution) {
	if len(given.Columns)+len(given.Where) > 0 || !m.needsList() {
		return
	}
	for _, line := range resolved.NewlySent {
		name, rules := printedName(line), slices.Concat(given.Tables, given.NewTables)
		if !slices.Contains(rules, name) && !slices.Contains(rules, name[:5]+"*") && (!m.follows(name) || !slices.Contains(rules, "*.*")) {
			m.failf("it does not name %s", line)
		}
	}
}

func printedName(line string) string {
	return strings.FieldsFunc(line, func(r rune) bool { return r == ':' || r == ' ' })[0]
}

// publish makes public what a command has printed: the values that those tables send, and those that they have lost.
func (m *model) publish(resolved Resolution) {
	stream := NewStream(m.rules, false)
	_, _ = stream.Alter(m.now(), m.effects(m.trail(m.now(), m.now())[0]())) // read meets any error again.
	for _, line := range resolved.NewlySent {
		name := printedName(line)
		t := m.find(name)
		if strings.HasSuffix(line, "in its last changes") { // No stream shows it now, and only rows are printed so.
			for _, v := range m.values {
				v.places = slices.DeleteFunc(v.places, func(at place) bool {
					return slices.Contains(v.names, name) && at.table != name && at.rule == "where"
				})
			}
			continue
		}
		if strings.HasSuffix(line, "that is sent") { // Just the values in the printed columns may enter such a table.
			printed := strings.Split(line[strings.Index(line, "(")+1:strings.Index(line, ")")], ", ")
			t.cells(func(column string, _, value int64) {
				m.values[value].places = slices.DeleteFunc(m.values[value].places, func(at place) bool {
					return at.rule == "columns" && slices.Contains(printed, column) || at.rule != "columns" && at.table != name
				})
			})
			continue
		}
		m.grantedLives[t.life] = true
		withheld := make(map[int64]bool)
		for _, other := range m.tables() {
			other.cells(func(_ string, _, value int64) {
				withheld[value] = other == t || !slices.Contains(m.values[value].lives, t.life)
			})
		}
		for _, value := range m.shown(stream, t, schema.PhysicalIDs(t.Table)) {
			delete(withheld, value)
		}
		for value, v := range m.values {
			if slices.Contains(v.lives, t.life) && !withheld[int64(value)] {
				v.places = nil
			} else if slices.Contains(v.lives, t.life) { // Only its columns and rows are still withheld.
				v.places = slices.DeleteFunc(v.places, func(at place) bool { return at.rule == "table" })
			}
		}
	}
	for _, v := range m.values { // A later rule of that kind is another.
		v.places = slices.DeleteFunc(v.places, func(at place) bool { return !slices.Contains(m.withholds(at), at.rule) })
	}
}

func (m *model) drawRules() (given Spec) {
	s := &m.modelStore
	table := pick(s, m.tables())
	name, column := table.fullName(), pick(s, table.ownColumns()).Name
	switch m.IntN(12) {
	case 0:
		given.Tables = []string{"!" + name}
	case 1:
		given.Tables = []string{"-" + name}
	case 2, 3:
		given.Tables = []string{name}
	case 4:
		given.Tables = []string{pick(s, []string{"shop.*", "yard.*"})}
	case 5:
		given.NewTables = []string{pick(s, []string{"shop.*", "yard.*", "shop.b", "*.*"})}
	case 6:
		given.Columns = []string{"!" + column}
	case 7:
		given.Columns = []string{name + ": !" + column}
	case 8:
		given.Columns = []string{name + ": id, tenant, " + column}
	case 9:
		given.Where = []string{pick(s, []string{name + ": ", name + ": ", ""}) + "tenant = 1"}
	case 10:
		given.Columns, given.Where = []string{name + ": *"}, []string{name + ":"}
	default:
		given.Columns = []string{""}
	}
	return given
}

var (
	advisedTable  = regexp.MustCompile(`--(add|remove)-table '([^']+)'`)
	advisedColumn = regexp.MustCompile(`^table "(\w+)"."(\w+)": (?:its column "(\w+)"|it has every column)`)
)

const noColumns = "--columns leaves it none"

// mend does as an error says, and as those of the commands do, until one succeeds.
func (m *model) mend(problem error) {
	var given Spec
	var answers []string // Each such error must name all the tables that have left.
	for range 12 {
		if advice := advisedTable.FindAllStringSubmatch(problem.Error(), -1); advice != nil && strings.Contains(problem.Error(), "dropped from") {
			answers = nil
			for _, keep := range advice[:len(advice)/2] {
				answers = append(answers, pick(&m.modelStore, []string{"", "-"})+keep[2])
			}
		} else if advice != nil && strings.Contains(problem.Error(), noColumns) && m.IntN(2) == 0 {
			given.Columns = Merge(given.Columns, []string{advice[0][2] + ": id, tenant"})
		} else if advice != nil {
			choice := pick(&m.modelStore, advice)
			given.Tables = filter.Append(given.Tables, []string{map[string]string{"remove": "-"}[choice[1]] + choice[2]})
		} else if advice := advisedColumn.FindStringSubmatch(problem.Error()); advice != nil && advice[3] == "" {
			given.Tables = append(given.Tables, advice[1]+"."+advice[2])
		} else if advice != nil {
			given.Columns = Merge(m.spec.Columns, []string{"!" + advice[3] + "*"})
		} else {
			m.failf("it names no remedy: %v", problem)
		}
		whole := given
		whole.Tables = filter.Append(given.Tables, answers)
		if problem = m.command(whole, m.position); problem == nil {
			return
		}
	}
	m.failf("no remedy works")
}

func (m *model) run() {
	m.states, m.values, m.rules, m.horizon = make([]modelState, 1), []*modelValue{{}}, new(Rules), 1
	for _, name := range []string{"shop.cards", "shop.users", "shop.a"} {
		m.fill(m.create(nil, name), nil, false)
	}
	for range m.IntN(5) {
		m.play()
	}
	given := Spec{Tables: pick(&m.modelStore, [][]string{{"shop.*"}, {"shop.*"}, {"*.*"}, {"shop.a", "shop.users"}})}
	for range 1 + m.IntN(3) {
		more := m.drawRules()
		given.Tables, given.NewTables = filter.Append(given.Tables, more.Tables), append(given.NewTables, more.NewTables...)
		if len(more.Columns) > 0 {
			given.Columns = Merge(given.Columns, more.Columns)
		}
		given.Where = Merge(nil, append(given.Where, more.Where...))
	}
	m.spec = Spec{StopsAtSwaps: m.IntN(4) == 0, DropsRenamed: m.IntN(6) == 0}
	m.rules, m.position, m.horizon = nil, m.now(), 1
	for err := m.command(given, m.now()-m.Uint64N(3)); err != nil; err = m.command(given, m.now()) {
		advice := advisedColumn.FindStringSubmatch(err.Error())
		if advice == nil {
			given.Columns, given.Where = nil, nil
			continue
		}
		given.Tables = append(given.Tables, advice[1]+"."+advice[2])
	}
	for range 40 {
		isLost := m.position < m.horizon
		switch kind := m.IntN(40); {
		case kind < 22:
			m.play()
		case kind == 22 && m.IntN(2) == 0:
			m.horizon, m.log = m.now(), append(m.log, "   collect")
		case kind < 26 || isLost:
			if m.command(Spec{}, m.horizon+m.Uint64N(m.now()-m.horizon+1)) == nil && isLost {
				m.counts["seeks after lost history"]++
			}
		case kind < 29:
			_ = m.command(m.drawRules(), m.position) // It may be refused.
		case kind == 29: // The consumer is restored from a backup.
			m.position = m.horizon + m.Uint64N(m.position-m.horizon+1)
			m.log = append(m.log, fmt.Sprint("   back to ", m.position))
		default:
			if err := m.read(m.now() - m.Uint64N(min(m.now()-m.position+1, 2))); err != nil {
				m.log, m.counts["stops"] = append(m.log, fmt.Sprint("   stop at ", m.position, ": ", err)), m.counts["stops"]+1
				m.mend(err)
			} else if m.position == m.now() {
				m.checkNoneIsMissed()
			}
		}
	}
	m.counts["commits"] += len(m.states)
}

func playHistory(seed uint64, counts map[string]int, fatalf func(string, ...any)) {
	m := &model{fatalf: fatalf, seed: seed, counts: counts, granted: make(map[string]bool), grantedLives: make(map[int64]bool)}
	m.Rand, m.movesTenant = rand.New(rand.NewPCG(seed, 59)), seed >= firstMovingSeed
	m.run()
}

func TestHistoriesThatOnceLeaked(t *testing.T) {
	for name, seed := range map[string]uint64{
		"a flashback returns a released column":                   205815,
		"a table is renamed to a shadow table's name":             301155,
		"a flashback undoes a rename and a new id":                309156,
		"a flashback undoes a swap of columns and a new id":       323968,
		"rules that begin to withhold replay an earlier table":    364814,
		"a replay reaches the shadow table of one that is gone":   376257,
		"a replay begins just before a flashback":                 380297,
		"rules come to match a table that is gone":                447048,
		"a leftover table has a column that was withheld":         704991,
		"a table outside the rules is admitted":                   715078,
		"a replay reaches a shadow table's renamed column":        753739,
		"a replay reaches a replaced table's renamed column":      756653,
		"a list is widened after a column was dropped":            759888,
		"a consumer goes back to before a seek over lost history": 777355,
		"a replay reaches an earlier table of a spelt name":       789945,
		"a flashback looks like a tool's swap":                    795495,
		"a replay lacks a table that is excluded later":           1159956,
		"an earlier table has had a shadow table's name":          1308757,
		"a shadow table's original has gone":                      4521169,
		"an earlier table has had a leftover table's name":        2016860,
	} {
		t.Run(name, func(t *testing.T) { playHistory(seed, make(map[string]int), t.Fatalf) })
	}
}

func TestAConditionThatMovesLeaksNothing(t *testing.T) {
	t.Parallel()
	seeds := []uint64{270, 738, 1323, 1856, 1859, 2547, 2692, 5212, 20044, 20711, 28717, 171178} // These have failed.
	for seed := range uint64(200) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		playHistory(firstMovingSeed+seed, make(map[string]int), t.Fatalf)
	}
}

func TestASeekKeepsALeftoverTableThatWasSent(t *testing.T) {
	for _, seed := range []uint64{155079, 158007} {
		var wrong error
		var history sync.WaitGroup
		history.Go(func() {
			playHistory(firstMovingSeed+seed, make(map[string]int), func(format string, args ...any) {
				wrong = fmt.Errorf(format, args...)
				runtime.Goexit()
			})
		})
		if history.Wait(); wrong != nil && !strings.Contains(wrong.Error(), "a replay lacks shop._cards_del") {
			t.Fatal(wrong)
		}
		testtool.KnownIssue(t, "leftover-table-waits-after-a-seek", wrong)
	}
}

func TestRandomHistoriesLeakNothingAndMissNoTable(t *testing.T) {
	lanes := uint64(runtime.GOMAXPROCS(0))
	for lane := range lanes {
		t.Run(fmt.Sprint(lane), func(t *testing.T) {
			t.Parallel()
			counts := make(map[string]int)
			for seed := *firstSeed + lane; seed < *firstSeed+uint64(*histories); seed += lanes {
				// A history that fails ends only its own goroutine, so that the lane plays on.
				var history sync.WaitGroup
				history.Go(func() {
					playHistory(seed, counts, func(format string, args ...any) {
						t.Errorf(format, args...)
						runtime.Goexit()
					})
				})
				history.Wait()
			}
			t.Log(counts)
		})
	}
}
