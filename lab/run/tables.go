package run

import (
	"cmp"
	"iter"
	"slices"
	"sort"
	"strconv"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/tidbenc"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// selection is what a subscription follows.
type selection struct {
	// tables is nil for a subscription to keys.
	tables []*workload.Table
	// keys has all that it follows at any time.
	keys []*fairfeedv1.KeyRange
}

func (m *machine) selectionOf(member scenario.Member) (s selection) {
	if !member.ByName {
		return selection{keys: m.keyRanges(member.Ranges)}
	}
	tables := m.workload.Tables()
	firstFrom := func(position float64) int {
		return sort.Search(len(tables), func(i int) bool { return scenario.BeginsFrom(tables[i].Schemas[0].Physicals[0].Range, position) })
	}
	for _, r := range member.Ranges {
		s.tables = append(s.tables, tables[firstFrom(r[0]):firstFrom(r[1])]...)
	}
	var physicals []*workload.Physical
	for _, t := range s.tables {
		for _, schema := range t.Schemas {
			physicals = append(physicals, schema.Physicals...)
		}
	}
	slices.SortFunc(physicals, func(a, b *workload.Physical) int { return cmp.Compare(a.Lo, b.Lo) })
	var last *workload.Physical
	for _, p := range slices.Compact(physicals) {
		// Neighbours share a range, so that no work for a row or a stream grows with the number of tables.
		// The keys between them are no rows, and the checker refuses those wherever they lie.
		if last == nil || last.Hi != p.Lo {
			s.keys = append(s.keys, &fairfeedv1.KeyRange{Start: tidbenc.AppendRecordPrefix(nil, p.ID)})
		}
		joined := s.keys[len(s.keys)-1]
		joined.End, last = append(tidbenc.AppendTablePrefix(joined.End[:0], p.ID), "_s"...), p
	}
	return s
}

// rules names the selection's tables. Many thousands are named by patterns, as a user would name them.
func (s selection) rules() (rules []string) {
	const mostNames = 10_000
	for rest := s.tables; len(rest) > 0; {
		name := rest[0].String()
		stem := strings.TrimRight(name, "0123456789")
		number, _ := strconv.Atoi(name[len(stem):])
		// The members of a group follow each other, so a block is whole if its last is in place.
		block, digits := 1, 0
		for next := 10; len(s.tables) > mostNames && number >= next && number%next == 0 && next <= len(rest) &&
			rest[next-1].String() == stem+strconv.Itoa(number+next-1); next *= 10 {
			block, digits = next, digits+1
		}
		rules, rest = append(rules, name[:len(name)-digits]+strings.Repeat("[0-9]", digits)), rest[block:]
	}
	return rules
}

// scannedRanges returns those of a subscription's snapshot.
func (m *machine) scannedRanges(s *subscription) (ranges []scenario.Range) {
	if !s.ByName {
		return s.Ranges
	}
	for _, t := range s.checking.Tables {
		for _, p := range m.workload.SchemaAt(t, s.checking.StartTS).Physicals {
			ranges = append(ranges, p.Range)
		}
	}
	slices.SortFunc(ranges, func(a, b scenario.Range) int { return cmp.Compare(a[0], b[0]) })
	joined := ranges[:1]
	for _, r := range ranges[1:] {
		if last := &joined[len(joined)-1]; last[1] == r[0] {
			last[1] = r[1]
		} else {
			joined = append(joined, r)
		}
	}
	return joined
}

// switchedIn yields the tables and partitions that have rows in a span, and that a DDL brings or takes.
func (m *machine) switchedIn(span workload.Span) iter.Seq[*workload.Physical] {
	return func(yield func(*workload.Physical) bool) {
		all := m.workload.Physicals()
		for _, p := range all[sort.Search(len(all), func(i int) bool { return all[i].Hi > span.Lo }):] {
			if p.Lo >= span.Hi || !p.Lasts() && !yield(p) {
				return
			}
		}
	}
}
