package check

import (
	"cmp"
	"slices"
	"sort"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// backgroundRows is the keySet of the computed rows in a consumer's ranges.
type backgroundRows struct {
	workload *workload.Workload
	keys     Keys
	spans    []workload.Span
	// hashed holds the slots of which the consumer has only some. The others never have a value or a change.
	hashed slotSet
	// firstSlots has one entry for each span, and then the total.
	firstSlots []uint32
	// wholeTS is when a snapshot had to be whole. It owes no rows of a table that was truncated by then.
	wholeTS uint64
}

func newBackgroundRows(w *workload.Workload, keys Keys) *backgroundRows {
	r := &backgroundRows{workload: w, keys: keys, spans: Spans(w.Layout, keys.Cover()), firstSlots: []uint32{0}}
	for _, span := range r.spans {
		r.firstSlots = append(r.firstSlots, r.len()+uint32(span.Hi-span.Lo))
	}
	r.hashed = slotsIn(r, keys.Hashed)
	return r
}

// Spans returns the background rows of key ranges, leaving out ranges that have none.
func Spans(layout *workload.Layout, ranges []*fairfeedv1.KeyRange) (spans []workload.Span) {
	for _, r := range ranges {
		if span := layout.RowsIn(r.Start, r.End); !span.Empty() {
			spans = append(spans, span)
		}
	}
	return spans
}

func (r *backgroundRows) len() uint32 { return r.firstSlots[len(r.firstSlots)-1] }

// slot returns a row's slot and true or, if it is out of range, the next slot and false.
func (r *backgroundRows) slot(row workload.Row) (uint32, bool) {
	i := sort.Search(len(r.spans), func(i int) bool { return r.spans[i].Hi > row })
	if i == len(r.spans) || row < r.spans[i].Lo {
		return r.firstSlots[i], false
	}
	return r.firstSlots[i] + uint32(row-r.spans[i].Lo), true
}

func (r *backgroundRows) row(slot uint32) workload.Row {
	i := sort.Search(len(r.spans)-1, func(i int) bool { return r.firstSlots[i+1] > slot })
	return r.spans[i].Lo + workload.Row(slot-r.firstSlots[i])
}

func (r *backgroundRows) key(slot uint32) []byte { return r.workload.Key(r.row(slot)) }

func (r *backgroundRows) ceil(key []byte) uint32 {
	slot, _ := r.slot(r.workload.Ceil(key))
	return slot
}

func (r *backgroundRows) between(slot uint32, from, to uint64) (bool, uint32) {
	if r.hashed.contains(slot) && !r.keys.Contains(r.key(slot)) {
		return false, 0
	}
	history := r.workload.History(r.row(slot))
	base := history.At(from)
	if dropped := droppedTS(r.workload, history.Physical()); dropped != workload.Never {
		return !history.Deleted(base) && dropped > max(from, r.wholeTS), uint32(max(history.At(min(to, dropped-1))-base, 0))
	}
	return !history.Deleted(base), uint32(history.At(to) - base)
}

// droppedTS returns when a table is truncated, or Never. What is written from then on is no change of the table.
func droppedTS(w *workload.Workload, p *workload.Physical) uint64 {
	if p == nil {
		return workload.Never
	}
	return w.SchemaTS(p.DroppedBy)
}

func (r *backgroundRows) commitTS(slot uint32, from uint64, number uint32) uint64 {
	history := r.workload.History(r.row(slot))
	return history.CommitTS(history.At(from) + int64(number))
}

// slotSet holds half-open ranges of slots, sorted by their start, with ends that never fall.
type slotSet [][2]uint32

func slotsIn(keys keySet, ranges []*fairfeedv1.KeyRange) (set slotSet) {
	for _, r := range ranges {
		end := keys.len()
		if len(r.End) > 0 {
			end = keys.ceil(r.End)
		}
		set = append(set, [2]uint32{keys.ceil(r.Start), end})
	}
	slices.SortFunc(set, func(a, b [2]uint32) int { return cmp.Compare(a[0], b[0]) })
	for i := 1; i < len(set); i++ {
		set[i][1] = max(set[i][1], set[i-1][1])
	}
	return set
}

func (s slotSet) contains(slot uint32) bool {
	i := sort.Search(len(s), func(i int) bool { return s[i][1] > slot })
	return i < len(s) && s[i][0] <= slot
}
