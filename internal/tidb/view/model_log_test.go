package view

import (
	"cmp"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// testdata/histories.txt has histories that failed under earlier generators or that random ones seldom reach, a step to a line. A time counts the log's commits.
//
//	KIND BEFORE > AFTER; ...                A DDL. A table is NAME#ID/PARTITION/... COLUMN=ID ...
//	write NAME PARTITION [from NAME]        SQL writes rows. With copy for write, a tool does.
//	delete NAME, flashback TIME, collect
//	command POSITION TIME RULES             A create, a change, or with no rules a seek.
//	read POSITION TIME
//	passes                                  The online schema change since the last read must stop no stream.

func TestLoggedHistoriesLeakNothingAndMissNoTable(t *testing.T) {
	t.Parallel()
	for history := range strings.SplitSeq(strings.TrimSpace(string(must(os.ReadFile("testdata/histories.txt")))), "\n\n") {
		lines := strings.Split(history, "\n")
		seed, name, _ := strings.Cut(strings.TrimPrefix(lines[0], "history "), ": ")
		t.Run(name, func(t *testing.T) {
			counts := make(map[string]int)
			if failed := playScript(uint64(number(seed)), nil, counts, func(m *model) { m.playLog(lines[1:]) }); failed.kind != "" {
				t.Error(failed.text)
			}
		})
	}
}

func number(text string) int64 { return int64(must(strconv.Atoi(text))) }

// playLog answers the stops and the refusals that the log has not met, and ends with a replay of all the history that is left.
func (m *model) playLog(lines []string) {
	times, isLive := []uint64{0}, false
	for i, line := range lines {
		kind, rest, _ := strings.Cut(line, " ")
		words, before := strings.Fields(rest), m.now()
		time := func(word int) uint64 { return max(times[number(words[word])], m.horizon) }
		switch kind {
		case "stops-at-swaps":
			m.spec.StopsAtSwaps = true
		case "drops-renamed":
			m.spec.DropsRenamed = true
		case "collect":
			m.horizon = m.now()
		case "command":
			m.position = min(m.position, time(0))
			m.playCommand(strings.SplitN(rest, " ", 3)[2], time(1))
			continue
		case "read":
			m.position = min(m.position, time(0))
			to := max(time(1), m.position)
			if isLive = m.readTo(to) == nil; !isLive && (i+1 == len(lines) || !strings.HasPrefix(lines[i+1], "command")) {
				m.readAndMend(to)
			}
			continue
		case "passes":
			if isLive && m.readTo(m.now()) != nil {
				m.failf("an online schema change stops the stream: %v", m.readTo(m.now()))
			}
		case "write", "copy":
			t, source := m.find(words[0]), m.find(strings.TrimPrefix(strings.Join(words[2:], " "), "from "))
			for j := 0; kind == "copy" && j < len(t.Columns); j++ {
				t.Columns[j].Comment = source.Columns[j].Comment
			}
			m.fillPartition(t, number(words[1]), source, kind == "copy" && !m.names(words[0]))
		case "delete":
			m.clean(m.find(words[0]))
		case "flashback":
			m.flashback(times[number(words[0])])
			m.markFlashback()
		default:
			m.playDDL(kind, rest)
		}
		if m.now() > before {
			times = append(times, m.now())
			if m.mark(); len(m.specs) > 0 {
				m.observe()
			}
		}
	}
	m.readAndMend(m.now())
	m.position = m.horizon
	m.readAndMend(m.now())
}

func (m *model) readAndMend(to uint64) {
	if m.position < m.horizon {
		m.playCommand("|||", m.horizon)
	}
	for err := m.readTo(max(to, m.position)); err != nil; err = m.readTo(max(to, m.position)) {
		m.mend(Spec{}, err)
	}
}

func (m *model) playCommand(rules string, from uint64) {
	var lists [4][]string
	for i, list := range strings.Split(rules, "|") {
		if list != "" {
			lists[i] = strings.Split(strings.TrimSuffix(list, ";"), ";")
		}
	}
	given := Spec{Columns: lists[0], Where: lists[1], Tables: lists[2], NewTables: lists[3]}
	switch {
	case len(m.specs) == 0:
		m.subscribe(given, from)
	case rules == "|||":
		if err := m.command(given, from); err != nil {
			m.mend(given, err)
			m.playCommand(rules, from)
		}
	default:
		if err := m.command(given, m.position); err != nil && hasAdvice(err) {
			m.mend(given, err)
		}
	}
}

func (m *model) playDDL(kind, changes string) {
	if kind == "add" {
		kind, changes = "add partition", strings.TrimPrefix(changes, "partition ")
	}
	rows, changed := make(map[int64][]modelRow), []*modelTable(nil)
	for _, t := range m.tables() {
		maps.Copy(rows, t.rows)
	}
	for change := range strings.SplitSeq(changes, "; ") {
		before, after, _ := strings.Cut(change, ">")
		name, _, _ := strings.Cut(before, "#")
		was := m.find(name)
		if change == "" { // It has changed nothing.
			break
		} else if after == "" {
			m.dropped = append(m.dropped, was)
			m.commit(kind, was)
			return
		}
		t := m.sketched(was, after)
		for _, id := range schema.PhysicalIDs(t.Table) {
			switch kind {
			case "exchange":
				t.rows[id] = rows[id]
			case "repartition":
				for _, former := range schema.PhysicalIDs(was.Table) {
					t.rows[id] = slices.Concat(t.rows[id], rows[former])
				}
			}
		}
		if kind == "swap" && modelShadowName.ReplaceAllString(name, ".$1") == t.fullName() && m.find(t.fullName()) != nil {
			m.heirs[m.find(t.fullName()).life] = t.life
		}
		changed = append(changed, t)
	}
	m.commit(kind, nil, changed...)
}

// sketched returns the table that a log's text makes of another. If that is nil, the table is new or recovered.
func (m *model) sketched(was *modelTable, text string) *modelTable {
	words := strings.Fields(text)
	name, id, _ := strings.Cut(words[0], "#")
	ids := strings.Split(id, "/")
	for _, dropped := range slices.Backward(m.dropped) {
		if was == nil && dropped.Id == number(ids[0]) {
			was = dropped
		}
	}
	t := cmp.Or(was, m.newTable(nil, false)).clone()
	t.Database, t.Name, _ = strings.Cut(name, ".")
	t.Id, t.Partitioning = number(ids[0]), nil
	for _, id := range ids[1:] {
		t.Partitioning = cmp.Or(t.Partitioning, new(fairfeedv1.Partitioning))
		t.Partitioning.Partitions = append(t.Partitioning.Partitions, &fairfeedv1.Partitioning_Partition{Id: number(id)})
	}
	if t.Columns[0].Name, t.Columns[1].Name = "id", "tenant"; words[1] == "tenant=1" {
		t.Columns[0].Name, t.Columns[1].Name, words = "tenant", "id", words[1:]
	}
	had, moved := slices.Clone(t.ownColumns()), make(map[int64]int64)
	t.Columns = t.Columns[:firstColumnID-1]
	for i, word := range words[1:] {
		name, id, _ := strings.Cut(word, "=")
		column := t.addColumn(name, m.now())
		column.Id = number(id)
		if len(had) != len(words[1:]) { // Otherwise a new id is a conversion.
			i = slices.IndexFunc(had, func(c *fairfeedv1.Column) bool { return c.Id == column.Id })
		}
		if i >= 0 {
			column.Comment, moved[had[i].Id] = had[i].Comment, column.Id
		}
	}
	t.rewrite(moved)
	return t
}
