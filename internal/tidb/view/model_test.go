package view

import (
	"cmp"
	"encoding/binary"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"regexp"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

var (
	histories = flag.Int("histories", 1000, "how many random histories the model plays")
	firstSeed = flag.Uint64("first-history", firstCloseSeed, "the seed of the first")
)

// A seed always plays the same history, so each further kind of step has seeds of its own.
const (
	// From firstMovingSeed on, the name that conditions test may go to another column.
	firstMovingSeed = 100_000_000
	// From firstRichSeed on, there are generated columns, a second condition and ALTERs of several columns.
	// Each history leaves out about half of the kinds of step, so that the others meet more often.
	firstRichSeed = 200_000_000
	// From firstToolsSeed on, tools use all their names for a leftover, gh-ost keeps columns' ids, and an answer may withhold a table too.
	firstToolsSeed = 300_000_000
	// From firstCloseSeed on, most DDLs and rules concern a table that the last few DDLs have, more tables
	// are admitted and more leftovers kept, and a change that is refused follows its remedy.
	firstCloseSeed = 400_000_000
)

const stepsPerHistory, modelTimestamp = 40, "_20270110200000"

// script has the generator's state at each step of a history, so that some can be left out and the others stay as they were.
type script struct {
	draws   []rand.PCG
	skipped map[int]bool
}

type model struct {
	modelStore
	steps  int
	seed   uint64
	source *rand.PCG
	*script
	values []*modelValue
	// granted has the names that have been printed, or that a printed table has had since.
	granted      map[string]bool
	grantedLives map[int64]bool

	// These are by time and value. read has what streams have done since the last command, and answered the tables behind a stop.
	owed, read map[[2]uint64]bool
	answered   map[[2]uint64]string
	// sentLives has the tables that a stream got at observedTS, and hasWaited the names that may wait for an earlier table's sake.
	sentLives map[int64]bool
	hasWaited map[string]bool
	// narrowedTS has by life when a command last printed that it sends less of a table.
	narrowedTS map[int64]uint64
	// heirs has by life the table that a tool has put in one's place.
	heirs map[int64]int64
	// swappedInTS has by life when a table last replaced its original, as a shadow table.
	swappedInTS map[int64]uint64
	// listedTS has by id when a command last sent a table without a column.
	listedTS map[columnKey]uint64
	// strayedTS has by physical id the last command whose debt the stream has forgotten.
	strayedTS map[int64]uint64
	// isLeftover has the lives that a tool's swap has put aside.
	isLeftover map[int64]bool

	spec  modelRules
	specs []modelRules
	rules *Rules
	// The stream is at position, and one that keeps up at observedTS. The store has its history from horizon on.
	position, observedTS, horizon uint64
	// seekTS is the time of the last seek, and lostTS of the last command after lost history.
	seekTS, lostTS, markedTS uint64
	counts                   map[string]int
	// lag is how many of ten reads do not happen.
	lag            int
	listsGenerated bool
}

func (m *model) failf(format string, args ...any) {
	if m.rules != nil && m.rules.list != nil {
		stored := m.rules.list.proto()
		m.log = append(m.log, fmt.Sprint("   verdicts: ", stored.Verdicts))
		for _, entry := range stored.Tables {
			if narrowsMore(entry) {
				m.log = append(m.log, fmt.Sprint("   entry: ", entry))
			}
		}
	}
	panic(failure{format, fmt.Sprintf("with -first-history %d -histories 1: %s\n%s", m.seed, fmt.Sprintf(format, args...), strings.Join(m.log, "\n"))})
}

type failure struct{ kind, text string }

// skips begins a step, and reports whether it is left out.
func (m *model) skips() bool {
	if m.steps++; m.steps > len(m.draws) {
		m.draws = append(m.draws, *m.source)
	}
	*m.source = m.draws[m.steps-1]
	return m.skipped[m.steps-1]
}

// fill writes rows, with new values or else with copies of another table's.
func (m *model) fill(t, source *modelTable, isTools bool) {
	m.fillPartition(t, pick(&m.modelStore, schema.PhysicalIDs(t.Table)), source, isTools)
}

func (m *model) fillPartition(t *modelTable, id int64, source *modelTable, isTools bool) {
	t, what := t.clone(), "write "+t.fullName()
	rows, columns := []modelRow{{tenant: 1}, {tenant: 2}}, t.ownColumns()
	if source != nil {
		rows, what = source.rows[schema.PhysicalIDs(source.Table)[0]], what+" from "+source.fullName()
	}
	isPublic := !isTools && m.mayTake(t)
	for _, from := range rows[:min(len(rows), 4)] {
		r := modelRow{from.tenant, make(map[int64]int64)}
		if source != nil {
			r.tenant = source.tenantOf(from)
		}
		for i, column := range columns {
			value := &modelValue{movedTS: m.now()}
			if source != nil {
				value.original = m.values[from.values[source.ownColumns()[i%len(source.ownColumns())].Id]]
			}
			if source != nil && !isPublic {
				value.places = slices.DeleteFunc(slices.Clone(value.original.places), func(at place) bool { return at.until != 0 })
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
		columns = columnNames(&fairfeedv1.Table{Columns: like.ownColumns()})
	} else if m.IntN(2) == 0 {
		columns = slices.Clone(modelColumns)
		m.Shuffle(len(columns), func(i, j int) { columns[i], columns[j] = columns[j], columns[i] })
		columns = columns[:1+m.IntN(3)]
	}
	t := m.newTable(columns, m.IntN(3) == 0)
	if m.isRich && like != nil && like.column(generatedName) != nil {
		t.addColumn(generatedName, m.now()).GeneratedExpression = like.column(generatedName).GeneratedExpression
	} else if m.isRich && like == nil && m.IntN(5) == 0 {
		source := pick(&m.modelStore, t.ownColumns()).Name
		t.addColumn(generatedName, m.now()).GeneratedExpression = source
	}
	for i := 0; like != nil && i < len(like.ownColumns()); i++ {
		t.ownColumns()[i].Comment = like.ownColumns()[i].Comment
	}
	if m.seed >= firstToolsSeed && like != nil && strings.HasSuffix(name, "_gho") {
		t.Columns, t.lastColumn = like.clone().Columns, like.lastColumn
	}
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
	t, suffixes := m.pickTable(), pick(&m.modelStore, [][2]string{{"_new", "_old"}, {"_gho", "_del"}})
	shadowName, oldName := t.Database+"._"+t.Name+suffixes[0], "_"+t.Name+suffixes[1]
	if m.seed >= firstToolsSeed && m.IntN(2) == 0 {
		oldName = map[string]string{"_old": "_" + oldName, "_del": "_" + t.Name + modelTimestamp + "_del"}[suffixes[1]]
	}
	if t.Name[0] == '_' || m.find(shadowName) != nil || m.find(t.Database+"."+oldName) != nil {
		return
	}
	onlyAdds := m.IntN(2) == 0
	mustPass := onlyAdds && !m.spec.StopsAtSwaps && m.position >= m.horizon && m.readTo(m.now()) == nil &&
		(m.spec.follows(t.fullName()) || !narrowsMore(m.rules.entryOf(t.Table))) &&
		!m.names(shadowName) && !m.names(t.Database+"."+oldName)
	m.fill(m.create(t, shadowName), t, !m.names(shadowName))
	if shadow := m.find(shadowName).clone(); onlyAdds {
		shadow.addColumn(fmt.Sprint("n", m.now()), m.now())
		m.commit("alter", nil, shadow)
	} else {
		m.alter(shadow)
	}
	old, shadow := m.find(t.fullName()).clone(), m.find(shadowName).clone()
	old.Name, shadow.Name = oldName, t.Name
	m.commit("swap", nil, old, shadow)
	m.heirs[old.life] = shadow.life
	if m.mark(); (m.IntN(3) > 0) != m.staysClose {
		m.commit("drop", m.find(old.fullName()))
	}
	if mustPass {
		if m.counts["online schema changes that had to pass"]++; m.readTo(m.now()) != nil {
			m.failf("an online schema change stops the stream: %v", m.readTo(m.now()))
		}
	}
}

// play lets the store take a step.
func (m *model) play() {
	switch before := m.now(); m.drawKind(ofStep, 13) {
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
	case 4:
		m.clean(pick(&m.modelStore, m.tables()))
	default:
		if m.ddl(); m.flashbackTS > before {
			m.markFlashback()
		}
		m.mark()
	}
}

// markFlashback undoes the later moves. It writes rows again as SQL would, unless it undoes a DDL of their table.
func (m *model) markFlashback() {
	wasThere := make(map[int64]bool)
	for _, t := range m.states[m.now()-1].tables {
		t.cells(func(_ string, _, value int64) { wasThere[value] = true })
	}
	for _, v := range m.values {
		v.movedTS = m.now()
		v.release(m.now(), func(at place) bool { return at.since > m.restoredTS })
	}
	for _, t := range m.tables() {
		isNoticed := m.spec.needsList() && slices.ContainsFunc(m.states[m.now()].step.Changes, func(c *fairfeedv1.TableChange) bool { return c.After == t.Table })
		t.cells(func(_ string, _, value int64) {
			v := m.values[value]
			v.release(m.now(), func(at place) bool {
				return !wasThere[value] && !isNoticed || at.copiedTo == t.fullName() && m.mayTake(t)
			})
			for i := 0; v.isDeleted && i < len(v.places); i++ { // It needs an answer, as a copy does.
				v.places[i].copiedTo = cmp.Or(v.places[i].copiedTo, "a flashback")
			}
		})
	}
}

// clean deletes a table's rows.
func (m *model) clean(t *modelTable) {
	t.cells(func(_ string, _, value int64) { m.values[value].isDeleted = true })
	t = t.clone()
	clear(t.rows)
	m.commit("delete from "+t.fullName(), nil, t)
}

// streamAt returns one that begins at ts, or nil if it stops there.
func (m *model) streamAt(ts uint64) *Stream {
	stream := NewStream(m.rules, false)
	if _, err := stream.Alter(ts, m.effects(m.trail(ts, ts)[0](), nil)); err != nil {
		return nil // readTo meets the error again.
	}
	return stream
}

func (m *model) shownNow() map[int64]bool {
	stream := m.streamAt(m.now())
	if stream == nil {
		return nil
	}
	shown := make(map[int64]bool)
	for _, t := range m.tables() {
		for _, value := range m.shown(stream, t, schema.PhysicalIDs(t.Table)) {
			shown[value] = true
		}
	}
	return shown
}

func (m *model) statusAt(ts uint64) Status {
	var matched []*fairfeedv1.Table
	for _, t := range m.states[ts].tables {
		if m.spec.follows(t.fullName()) {
			matched = append(matched, t.Table)
		}
	}
	notable := slices.DeleteFunc(slices.Clone(matched), func(t *fairfeedv1.Table) bool { return !m.rules.IsNotable(t) })
	return m.rules.Status(notable, among(matched))
}

// shown returns the values of a table that a stream lets through.
func (m *model) shown(stream *Stream, t *modelTable, ids []int64) (values []int64) {
	var encoded []byte
	for _, id := range ids {
		var values [][]byte
		for _, r := range t.rows[id] {
			value := binary.AppendVarint(append(binary.AppendVarint([]byte{8, 2, 8, 2, 8}, tenantID), 8), r.tenant)
			for _, column := range t.Columns[firstColumnID-1:] {
				source := cmp.Or(t.column(column.GeneratedExpression), column)
				if m.listsGenerated { // A stored column that is asked for by name is sent, whatever it is made from.
					source = column
				}
				value = binary.AppendVarint(append(binary.AppendVarint(append(value, 8), column.Id), 8), r.values[source.Id])
			}
			values = append(values, value)
		}
		key := []byte(row.Range(id).Start + "\x80\x00\x00\x00\x00\x00\x00\x01")
		for i, value := range values { // Each row is also what an update replaces.
			encoded = change.Append(encoded, &change.Change{Key: key, Value: value, PreviousValue: values[(i+1)%len(values)], Op: fairfeedv1.Change_PUT})
		}
	}
	narrowed, err := stream.Narrow(encoded)
	if err != nil {
		m.failf("%v", err)
	}
	var previous []int64
	for c := range change.All(narrowed) {
		values, previous = appendValues(values, c.Value), appendValues(previous, c.PreviousValue)
	}
	if !within(previous, values) || !within(values, previous) {
		m.failf("%s sends the values %d, and as previous ones %d", t.fullName(), values, previous)
	}
	return values
}

func appendValues(values []int64, row []byte) []int64 {
	for len(row) > 1 {
		column, n := binary.Varint(row[1:])
		value, size := binary.Varint(row[n+2:])
		if row = row[n+2+size:]; column >= firstColumnID && value != 0 {
			values = append(values, value)
		}
	}
	return values
}

// effects returns what a leg makes of a step, as far as rows go.
func (m *model) effects(step Step, turned []int64) (effects []*fairfeedv1.TableChange) {
	changes := slices.Clone(step.Changes)
	for _, t := range m.states[step.TS].tables {
		if slices.Contains(turned, t.Id) && !slices.ContainsFunc(changes, func(c *fairfeedv1.TableChange) bool { return c.After.GetId() == t.Id }) {
			changes = append(changes, &fairfeedv1.TableChange{Before: t.Table, After: t.Table})
		}
	}
	for _, c := range changes {
		effect := new(fairfeedv1.TableChange)
		if c.Before != nil && m.spec.follows(c.Before.Database+"."+c.Before.Name) {
			effect.Before = c.Before
		}
		if c.After != nil && m.spec.follows(c.After.Database+"."+c.After.Name) {
			effect.After = c.After
		}
		sameID := func(a, b *fairfeedv1.Column) bool { return a.Id == b.Id }
		effect.Snapshot = effect.After != nil && (effect.Before == nil || c.Replaced ||
			!slices.Equal(schema.PhysicalIDs(c.Before), schema.PhysicalIDs(c.After)) ||
			len(c.Before.Columns) == len(c.After.Columns) && !slices.EqualFunc(c.Before.Columns, c.After.Columns, sameID))
		mayScan := effect.Snapshot || effect.Before == nil || slices.Contains(turned, effect.After.GetId()) || !m.isOrdinary(step.TS)
		if m.rules.RewoundFrom(m.seekTS).At(step.TS).Amend(effect); effect.Snapshot && !mayScan {
			m.failf("at %d, it scans %s for no reason", step.TS, c.After.Name)
		}
		if effect.Before != nil || effect.After != nil {
			effects = append(effects, effect)
		}
	}
	return effects
}

// reach has the list answer from ts on.
func (m *model) reach(ts uint64) {
	if m.rules.Answers(ts) {
		return
	}
	trail := m.trail(ts, m.rules.SettledTS())
	list := must(must(m.rules.Extend(trail)).Encode())
	if m.triesReach() && !slices.Equal(must(must(m.rules.Extend(near(trail, m.rules))).Encode()), list) {
		m.failf("it extends the list differently with only the tables in reach")
	}
	m.store(m.spec.Spec, list)
}

// readTo takes a new stream from the position to a time, or to where it stops. At each timestamp, it
// looks at all that a snapshot would send. The copy must have that.
func (m *model) readTo(to uint64) error {
	m.reach(m.position)
	stream, skipped, copied := NewStream(m.rules, false), m.rules.Status(nil, nil).Skipped, make(map[int64]bool)
	turns := m.rules.Turns(m.position, to)
	for step := range m.trail(m.position, to)[:to-m.position+1].Steps() {
		if step.TS > m.position {
			if err := m.rules.Check(step); err != nil {
				return err
			}
		}
		visible, err := stream.Alter(step.TS, m.effects(step, turns[step.TS]))
		if err != nil && strings.Contains(err.Error(), noColumns) && m.movesTenant { // Only there can a flashback rename them all.
			return err
		} else if err != nil {
			m.failf("at %d: %v", step.TS, err)
		}
		scanned := make(map[int64]bool)
		for _, c := range visible {
			if m.spec.StopsAtSwaps && c.Before == nil && step.TS > max(m.position, m.rules.SettledTS()) &&
				slices.ContainsFunc(visible, func(other *fairfeedv1.TableChange) bool {
					return other.Before != nil && nameOf(other.Before) == nameOf(c.After)
				}) {
				m.failf("at %d, it passes a swap of %s", step.TS, c.After.Name)
			}
			if scanned[c.After.GetId()] = c.Snapshot; c.After == nil && step.TS > m.rules.SettledTS() {
				m.checkDrop(step, c.Before)
			}
		}
		if step.TS > m.position && step.TS <= m.spec.ts && len(step.Changes) > 0 {
			for _, id := range without(m.followedIDs(step.TS-1), m.followedIDs(step.TS)) {
				m.strayedTS[id] = m.spec.ts
			}
		}
		stored := make(map[int64]bool)
		for _, t := range m.states[step.TS-1].tables {
			t.cells(func(_ string, _, value int64) { stored[value] = true })
		}
		for _, t := range m.states[step.TS].tables {
			shown := m.shown(stream, t, schema.PhysicalIDs(t.Table))
			m.checkRead(step.TS, t, shown, skipped)
			// The catalog has a command's own generation scan what that newly sends, but for keys that leave the rules first.
			hasStrayed := slices.ContainsFunc(schema.PhysicalIDs(t.Table), func(id int64) bool { return m.strayedTS[id] == step.TS })
			isScanned := scanned[t.Id] || step.TS > m.seekTS && slices.Contains(turns[step.TS], t.Id) && !hasStrayed
			for _, value := range shown {
				if copied[value] = copied[value] || !stored[value] || isScanned || m.flashbacks[step.TS]; !copied[value] {
					m.failf("at %d, the copy lacks a value of %s", step.TS, t.fullName())
				}
			}
		}
		m.position = step.TS
	}
	return nil
}

func (m *model) followedIDs(ts uint64) (ids []int64) {
	for _, t := range m.states[ts].tables {
		if m.spec.follows(t.fullName()) {
			ids = append(ids, schema.PhysicalIDs(t.Table)...)
		}
	}
	return ids
}

// checkDrop fails if a stream has dropped a table for being renamed, unless another has taken its name.
func (m *model) checkDrop(step Step, dropped *fairfeedv1.Table) {
	stays := func(c *fairfeedv1.TableChange) bool { return c.Before.GetId() == dropped.Id && c.After != nil }
	replaces := func(c *fairfeedv1.TableChange) bool {
		return c.After != nil && c.Before.GetId() != dropped.Id && nameOf(c.After) == nameOf(dropped)
	}
	original := strings.TrimSuffix(strings.TrimLeft(dropped.Name[:max(len(dropped.Name)-4, 0)], "_"), modelTimestamp)
	isToolsSwap := slices.ContainsFunc(step.Changes, func(c *fairfeedv1.TableChange) bool {
		return stays(c) && c.After.Database == dropped.Database && isModelTools("."+dropped.Name) && slices.Contains([]string{original, "_" + original}, c.After.Name)
	})
	if !m.spec.DropsRenamed && !isToolsSwap && slices.ContainsFunc(step.Changes, stays) && !slices.ContainsFunc(step.Changes, replaces) {
		m.failf("at %d, the copy loses %s", step.TS, dropped.Name)
	}
}

func (m *model) store(spec Spec, list []byte) {
	spec.List = list
	m.spec.Spec, m.rules = spec, must(Parse(spec))
	clear(m.rules.list.awaited) // The model misspells nothing.
}

// command is a create if there are no rules yet, and a seek to from if it gives none.
func (m *model) command(given Spec, from uint64) error {
	if m.IntN(8) > 0 || m.spec.ts == m.now() { // A commit seldom has a command's very timestamp.
		m.commitAll("tick", m.tables())
	}
	start, command := from, Command{Given: given, HorizonTS: m.horizon}
	if m.rules != nil {
		m.observe()
		command.CheckedTS = max(m.rules.SettledTS(), m.position)
	}
	for _, ts := range []uint64{m.position, command.CheckedTS} {
		if ts >= m.horizon {
			start = min(start, ts)
		}
	}
	if m.rules != nil {
		m.reach(start)
	}
	spec, rules := m.spec.Spec, m.rules
	isSeek := len(given.Tables)+len(given.Columns)+len(given.Where)+len(given.NewTables) == 0
	if command.Former = m.rules; !isSeek {
		spec.Tables, spec.NewTables = filter.Append(spec.Tables, given.Tables), filter.Append(spec.NewTables, given.NewTables)
		if len(given.Columns) > 0 {
			spec.Columns = Merge(spec.Columns, given.Columns)
		}
		if len(given.Where) > 0 {
			spec.Where = Merge(spec.Where, given.Where)
		}
		command.Given.Columns, command.Given.Where = Merge(nil, given.Columns), Merge(nil, given.Where)
		if err := filter.CheckOrder(spec.Tables, m.spec.Tables); err != nil {
			return err
		}
		rules = must(Propose(spec))
	}
	resolved, err := rules.Resolve(m.trail(start, m.now()), command)
	if m.triesReach() {
		fromLess, other := rules.Resolve(near(m.trail(start, m.now()), rules, cmp.Or(m.rules, rules)), command)
		if !reflect.DeepEqual(fromLess, resolved) || fmt.Sprint(other) != fmt.Sprint(err) {
			m.failf("with only the tables in reach, %q gives %v (%v), and not %v (%v)", given.Tables, fromLess, other, resolved, err)
		}
	}
	m.log = append(m.log, fmt.Sprintf("   from %d to %d, command %q %q %q %q: %q %q %q %v",
		m.position, from, given.Tables, given.Columns, given.Where, given.NewTables, resolved.NewlySent, resolved.NewlyWaiting, resolved.LeftOut, err))
	isCalm := m.rules != nil && m.observedTS == m.now() && start <= command.CheckedTS
	if err != nil && isCalm && (isSeek || strings.Contains(err.Error(), "dropped from")) {
		m.failf("it is refused, although no stream has stopped: %v", err)
	} else if err != nil {
		return err
	}
	var sent map[string]string
	var inherited []string
	if isCalm {
		sent = m.sending()
	} else if m.rules != nil {
		inherited = slices.Concat(m.statusAt(m.observedTS).Inherited, m.statusAt(m.now()).Inherited)
	}
	if isSeek && !resolved.HistoryLost && len(resolved.NewlySent) > 0 {
		m.failf("a seek sends more")
	}
	former := m.spec
	m.listsGenerated = m.listsGenerated || strings.Contains(fmt.Sprint(spec.Columns), ", "+generatedName)
	m.store(spec, resolved.List)
	for _, line := range resolved.NewlySent { // It owes those rows anew.
		if t := m.find(printedName(line)); t != nil {
			maps.DeleteFunc(m.strayedTS, func(id int64, _ uint64) bool { return slices.Contains(schema.PhysicalIDs(t.Table), id) })
		}
	}
	m.spec.ts, m.read = m.now(), make(map[[2]uint64]bool)
	if m.specs = append(m.specs, m.spec); isCalm {
		m.checkPrinted(sent, resolved, isSeek)
	}
	for _, line := range resolved.LeftOut {
		if t := m.find(printedName(line)); t != nil && (strings.Contains(line, ": the ") || command.Former == nil && strings.HasSuffix(line, "a tool's name")) {
			m.narrowedTS[t.life] = m.now()
		}
	}
	if isSeek {
		m.seekTS = m.now()
	}
	m.publish(given, former, resolved, max(m.position, command.CheckedTS), from)
	m.markAfter(former)
	m.markPast(former)
	if command.Former != nil && start <= command.CheckedTS {
		m.checkOnlyNamedAreSent(given, resolved)
		m.checkCommand(given, former, inherited)
	} else if command.Former != nil {
		m.lostTS, m.horizon = m.now(), start // No list answers for an earlier time.
		clear(m.sentLives)
		clear(m.owed)
	}
	m.position, m.observedTS, m.counts["commands"] = from, m.now(), m.counts["commands"]+1
	m.checkPresent(m.now())
	for _, t := range m.tables() {
		for _, column := range t.ownColumns() {
			if m.sentLives[t.life] && slices.Contains(m.spec.withholds(place{table: t.fullName(), column: column.Name}), "column") {
				m.listedTS[columnKey{t.Id, column.Comment}] = m.now()
			}
		}
	}
	if err := m.rules.CheckRecord(m.trail(m.now(), m.now())); err != nil {
		m.failf("the tables differ from the command's own record of them")
	}
	return nil
}

// triesReach is true of every history of a short run. A long one gains more from further histories.
func (m *model) triesReach() bool { return *histories <= 1000 || m.seed/64%8 == 0 }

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

func (m *model) drawRules() (given Spec) {
	s := &m.modelStore
	table := m.pickTable()
	if m.isRich && m.IntN(4) == 0 { // It may name what has since been renamed or dropped.
		table = pick(s, m.states[m.now()-m.Uint64N(min(m.now(), 6))].tables)
	}
	name, column := table.fullName(), pick(s, table.ownColumns()).Name
	switch m.drawKind(ofRule, 14) {
	case 12:
		given.Tables = []string{pick(s, []string{"!shop.c*", "!shop._*", "-shop.c*"})}
	case 13:
		given.Where = []string{""}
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
		if m.isRich && m.IntN(3) == 0 {
			given.Where[0] = strings.Replace(given.Where[0], "= 1", "= 2", 1)
		}
	case 10:
		given.Columns, given.Where = []string{name + ": *"}, []string{name + ":"}
	default:
		given.Columns = []string{""}
	}
	return given
}

var (
	advisedTable  = regexp.MustCompile(`--(add|remove)-table '([^']+)'`)
	advisedColumn = regexp.MustCompile(`(?m)^table "(\w+)"."(\w+)": (?:its column "(\w+)"|it has every column|it has the name)`)
)

const noColumns = "--columns leaves it none"

// mend does as an error says, and as those of the commands do, until one succeeds. It gives up if that contradicts the given rules.
func (m *model) mend(given Spec, problem error) {
	mayContradict := len(given.Tables)+len(given.Columns)+len(given.Where)+len(given.NewTables) > 0
	var answers []string // Each such error must name all the tables that have left.
	if m.seed >= firstToolsSeed && len(given.Tables) == 0 && m.IntN(2) == 0 {
		given.Tables = []string{"!" + pick(&m.modelStore, m.tables()).fullName()}
	}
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
			for _, advice := range advisedColumn.FindAllStringSubmatch(problem.Error(), -1) {
				name, answer := advice[1]+"."+advice[2], "!"+advice[3]+"*"
				if m.spec.follows(name) && !isModelTools(name) && m.IntN(2) == 0 {
					answer = name + ": id, tenant, " + advice[3]
				}
				if len(given.Columns) == 0 {
					given.Columns = m.spec.Columns
				}
				given.Columns = append(slices.Clip(given.Columns), answer)
			}
		} else if mayContradict {
			return
		} else {
			m.failf("it names no remedy: %v", problem)
		}
		whole := given
		whole.Tables = filter.Append(given.Tables, answers)
		whole.Columns = slices.DeleteFunc(slices.Clone(given.Columns), func(rule string) bool {
			name, _, _ := strings.Cut(rule, ":")
			return (slices.Contains(whole.Tables, "-"+name) || slices.Contains(whole.Tables, "!"+name)) && !slices.Contains(m.spec.Columns, rule)
		})
		if problem = m.command(whole, m.position); problem == nil {
			return
		}
	}
	m.failf("no remedy works")
}

// change may be refused.
func (m *model) change() {
	given := m.drawRules()
	if err := m.command(given, m.position); err != nil && m.staysClose && hasAdvice(err) {
		m.mend(given, err)
	}
}

func hasAdvice(err error) bool {
	return advisedTable.MatchString(err.Error()) || advisedColumn.MatchString(err.Error())
}

// subscribe is a create that does as its refusals say.
func (m *model) subscribe(given Spec, from uint64) {
	m.rules, m.position = nil, m.now()
	for err := m.command(given, from); err != nil; err = m.command(given, m.now()) {
		advice := advisedColumn.FindStringSubmatch(err.Error())
		if advice == nil {
			given.Columns, given.Where = nil, nil
			given.Tables = filter.Append(given.Tables, slices.DeleteFunc(slices.Clone(given.Tables), func(rule string) bool { return rule[0] != '!' }))
			continue
		}
		given.Tables = append(given.Tables, advice[1]+"."+advice[2])
	}
}

func (m *model) run() {
	for _, name := range []string{"shop.cards", "shop.users", "shop.a"} {
		m.fill(m.create(nil, name), nil, false)
	}
	for range m.IntN(5) {
		if !m.skips() {
			m.play()
		}
	}
	m.skips()
	given := Spec{Tables: pick(&m.modelStore, [][]string{{"shop.*"}, {"shop.*"}, {"*.*"}, {"shop.a", "shop.users"}})}
	for range 1 + m.IntN(3) {
		more := m.drawRules()
		given.Tables, given.NewTables = filter.Append(given.Tables, more.Tables), append(given.NewTables, more.NewTables...)
		if len(more.Columns) > 0 {
			given.Columns = Merge(given.Columns, more.Columns)
		}
		given.Where = Merge(nil, append(given.Where, more.Where...))
	}
	if m.staysClose && m.IntN(2) == 0 {
		given.NewTables = append(given.NewTables, "*.*")
	}
	m.spec.Spec = Spec{StopsAtSwaps: m.IntN(4) == 0, DropsRenamed: m.IntN(6) == 0}
	m.subscribe(given, m.now()-m.Uint64N(3))
	for range stepsPerHistory {
		if m.skips() {
			continue
		}
		isLost := m.position < m.horizon
		switch kind := m.IntN(40); {
		case kind >= 30 && kind < 30+m.lag && !isLost:
			if kind%2 == 0 {
				m.change()
			}
		case kind < 22:
			m.play()
			m.observe()
		case kind == 22 && m.IntN(2) == 0:
			m.horizon, m.log = m.now(), append(m.log, "   collect")
		case kind < 26 || isLost:
			if m.command(Spec{}, m.horizon+m.Uint64N(m.now()-m.horizon+1)) == nil && isLost {
				m.counts["seeks after lost history"]++
			}
		case kind < 29:
			m.change()
		case kind == 29: // The consumer is restored from a backup.
			m.position = m.horizon + m.Uint64N(m.position-m.horizon+1)
			m.log = append(m.log, fmt.Sprint("   back to ", m.position))
		default:
			if err := m.readTo(m.now() - m.Uint64N(min(m.now()-m.position+1, 2))); err != nil {
				m.log, m.counts["stops"] = append(m.log, fmt.Sprint("   stop at ", m.position, ": ", err)), m.counts["stops"]+1
				m.mend(Spec{}, err)
			}
		}
	}
	m.counts["commits"] += len(m.states)
}

// playScript returns how a history fails, if it does.
func playScript(seed uint64, script *script, counts map[string]int, run func(*model)) (failed failure) {
	m := &model{seed: seed, script: script, counts: counts, granted: make(map[string]bool), grantedLives: make(map[int64]bool)}
	m.owed, m.answered, m.heirs = make(map[[2]uint64]bool), make(map[[2]uint64]string), make(map[int64]int64)
	m.sentLives, m.hasWaited, m.narrowedTS = make(map[int64]bool), make(map[string]bool), make(map[int64]uint64)
	m.states, m.values, m.rules, m.horizon = make([]modelState, 1), []*modelValue{{}}, new(Rules), 1
	m.swappedInTS, m.undone, m.staysClose = make(map[int64]uint64), make(map[int64][][2]uint64), seed >= firstCloseSeed
	m.isLeftover, m.listedTS, m.strayedTS = make(map[int64]bool), make(map[columnKey]uint64), make(map[int64]uint64)
	m.oddTS, m.droppedColumnTS, m.flashbacks = make(map[int64]uint64), make(map[int64]uint64), make(map[uint64]bool)
	m.source, m.movesTenant, m.isRich = rand.NewPCG(seed, 59), seed >= firstMovingSeed && seed < firstRichSeed, seed >= firstRichSeed
	if m.Rand = rand.New(m.source); m.isRich {
		m.leftOut, m.lag = [3]uint64{m.Uint64(), m.Uint64(), m.Uint64()}, m.IntN(10)
	}
	defer func() {
		switch problem := recover().(type) {
		case nil:
		case failure:
			failed = problem
		default:
			failed = failure{"panic", fmt.Sprintf("with -first-history %d -histories 1: %v\n%s\n%s", seed, problem, strings.Join(m.log, "\n"), debug.Stack())}
		}
	}()
	run(m)
	return failure{}
}

// playHistory reports a failure with as few of its steps as will show it.
func playHistory(t *testing.T, seed uint64, counts map[string]int) {
	script := &script{skipped: make(map[int]bool)}
	failed := playScript(seed, script, counts, (*model).run)
	for shrinks := failed.kind != ""; shrinks; {
		shrinks = false
		for step := range slices.Backward(script.draws) {
			if script.skipped[step] {
				continue
			}
			script.skipped[step] = true
			shorter := playScript(seed, script, make(map[string]int), (*model).run)
			if script.skipped[step] = shorter.kind == failed.kind; script.skipped[step] {
				failed, shrinks = shorter, true
			}
		}
	}
	if failed.kind != "" {
		t.Error(failed.text)
	}
}

func TestHistoriesThatOnceLeaked(t *testing.T) {
	t.Parallel()
	for name, seed := range map[string]uint64{
		"a new rule hides what an inherited one did":              541,
		"a leftover table has a rule of its own":                  1208,
		"a tool's name has waited for an earlier table":           3409,
		"an exclusion that was a pattern becomes a name":          5141,
		"a leftover table lives on under another name":            20525,
		"a table comes to look like a listed one":                 26585,
		"a partition goes out and back behind a stop":             33506,
		"a former list has a tool's name with no terms":           1023091,
		"a tool uses a listed name again":                         1030196,
		"a flashback keeps a column's question open":              1051145,
		"an answer also widens a lender's rule":                   2043964,
		"a table with a tool's name takes another's":              2007189,
		"a column is renamed behind a stop":                       2053677,
		"a table is recovered behind a stop":                      2054543,
		"a column has an excluded name behind a stop":             2066314,
		"a tool renames a column back behind a stop":              2068429,
		"a table is altered under a shadow table's name":          2071545,
		"a column stays out for a name that it has had":           3011085,
		"a table gets the name of another's leftover":             3029393,
		"a sent table is renamed to a shadow table's name":        525,
		"a listed table has a shadow table's name":                firstMovingSeed + 124,
		"a flashback brings back a column, which is renamed":      firstRichSeed + 2564,
		"an admitted table comes under a name that is not":        firstRichSeed + 1338,
		"a tool has exchanged two names before the position":      firstRichSeed + 102929,
		"a column is left out under two names":                    firstRichSeed + 104032,
		"later names leave a version no column":                   firstMovingSeed + 5006807,
		"a table gets a partition outside the rules":              5002363,
		"a new table has a leftover's name":                       firstRichSeed + 33064,
		"a table gets a shadow's terms behind a stop":             firstRichSeed + 21595,
		"a user's swap leaves a leftover's name":                  firstToolsSeed + 39790,
		"an answer excludes another table's shadow":               firstToolsSeed + 17423,
		"a swap takes a listed tool's name":                       firstToolsSeed + 12805,
		"a sent shadow table replaces one that waits":             firstToolsSeed + 56391,
		"a tool's name loses its rule":                            firstToolsSeed + 50424,
		"a flashback gives an id back under another name":         firstToolsSeed + 42916,
		"a listed id comes back in another table's place":         firstToolsSeed + 439030,
		"a partition comes back just after the position":          firstToolsSeed + 201891,
		"a dropped copy's last changes are named":                 firstToolsSeed + 37220,
		"a leftover that is allowed is named":                     firstToolsSeed + 930658,
		"a table has outgrown an excluded one's shape":            firstToolsSeed + 934180,
		"a table is recovered just after the position":            firstToolsSeed + 948185,
		"a leftover is renamed outside the rules":                 firstToolsSeed + 3329,
		"an answer frees a column that is made from a secret":     firstToolsSeed + 613588,
		"a tool alters an excluded table behind a stop":           firstToolsSeed + 721363,
		"an excluded table is swapped in behind a stop":           firstToolsSeed + 767582,
		"a table is swapped out and back behind a stop":           firstToolsSeed + 579649,
		"a listed shadow table's name is used again":              firstToolsSeed + 601179,
		"a flashback renames a table whose last rule has gone":    firstToolsSeed + 603417,
		"a subtracted table's leftover has a listed name":         firstToolsSeed + 527372,
		"a column that a flashback drops has had a withheld name": firstToolsSeed + 377871,
		"a dropped table has had a withheld name":                 firstToolsSeed + 399557,
		"a leftover's columns exchange their names":               firstToolsSeed + 436991,
		"an excluded shadow table is altered in lost history":     firstToolsSeed + 453367,
		"one of two hidden partitions is freed":                   firstToolsSeed + 169509,
		"a tool copies an excluded table behind a stop":           firstToolsSeed + 220465,
		"a listed tool's name gets another id":                    firstToolsSeed + 248239,
		"a gone table is recovered out of reach":                  firstToolsSeed + 160045,
		"a converted secret's name is taken in lost history":      firstToolsSeed + 118385,
		"a column that has gone behind a stop is left out":        firstCloseSeed + 2192,
	} {
		t.Run(name, func(t *testing.T) { playHistory(t, seed, make(map[string]int)) })
	}
}

func TestRichHistoriesLeakNothingAndMissNoTable(t *testing.T) {
	t.Parallel()
	for seed := range uint64(1000) {
		playHistory(t, firstRichSeed+seed, make(map[string]int))
		playHistory(t, firstToolsSeed+seed, make(map[string]int))
		playHistory(t, 1+seed, make(map[string]int))
	}
}

func TestAConditionThatMovesLeaksNothing(t *testing.T) {
	t.Parallel()
	seeds := []uint64{1904, 3917} // These have failed.
	for seed := range uint64(200) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		playHistory(t, firstMovingSeed+seed, make(map[string]int))
	}
}

// A million take about ten minutes on 32 cores: go test ./internal/tidb/view -run RandomHistories -timeout 0 -histories 1000000 -first-history N.
func TestRandomHistoriesLeakNothingAndMissNoTable(t *testing.T) {
	lanes := uint64(runtime.GOMAXPROCS(0))
	for lane := range lanes {
		t.Run(fmt.Sprint(lane), func(t *testing.T) {
			t.Parallel()
			counts := make(map[string]int)
			for seed := *firstSeed + lane; seed < *firstSeed+uint64(*histories); seed += lanes {
				playHistory(t, seed, counts)
			}
			t.Log(counts)
		})
	}
}
