package run

import (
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
	for _, p := range m.workload.Physicals {
		first := p.Table.Schemas[0].Physicals[0]
		if !member.Picks(first.Range[0]) {
			continue
		}
		if p == first {
			s.tables = append(s.tables, p.Table)
		}
		s.keys = append(s.keys, &fairfeedv1.KeyRange{Start: tidbenc.AppendRecordPrefix(nil, p.ID), End: append(tidbenc.AppendTablePrefix(nil, p.ID), "_s"...)})
	}
	return s
}

// scannedRanges returns those of a subscription's snapshot.
func (m *machine) scannedRanges(s *subscription) (ranges []scenario.Range) {
	if !s.ByName {
		return s.Ranges
	}
	current := map[*workload.Physical]bool{}
	for _, t := range s.checking.Tables {
		for _, p := range m.workload.SchemaAt(t, s.checking.StartTS).Physicals {
			current[p] = true
		}
	}
	for _, p := range m.workload.Physicals {
		if current[p] {
			ranges = append(ranges, p.Range)
		}
	}
	return ranges
}
