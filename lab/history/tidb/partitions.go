package tidb

import (
	"fmt"
	"maps"
	"slices"

	"github.com/fairfeed/fairfeed/lab/history/chance"
	"github.com/fairfeed/fairfeed/lab/tidbenc"
)

func (s *session) newPartition(bound int64) partition {
	id := s.newID()
	return partition{id, bound, fmt.Sprint("p", id)}
}

// anyPartitioned returns a table with at least two partitions, which it creates if need be.
func (s *session) anyPartitioned() *table {
	choices := slices.DeleteFunc(slices.Clone(s.tables), func(t *table) bool { return len(t.partitions) < 2 })
	if len(choices) == 0 {
		return s.create(true)
	}
	return chance.Pick(s.random, choices...)
}

// takeRows removes those of a partition, and returns them.
func (t *table) takeRows(id int64) map[int64]row {
	taken := maps.Clone(t.rows)
	maps.DeleteFunc(taken, func(number int64, _ row) bool { return t.home(t.partitions, number) != id })
	maps.DeleteFunc(t.rows, func(number int64, _ row) bool { return taken[number] != nil })
	return taken
}

// settle takes the last step of a DDL on partitions.
func (s *session) settle(t *table) {
	t.adding, t.dropping, t.mirrors, t.partitionState = nil, nil, nil, tidbenc.StateNone
	s.define(nil, nil, t)
	s.perhapsSplit(t)
}

func (s *session) addPartition() {
	t := s.anyPartitioned()
	low := t.bound()
	t.adding = []partition{s.newPartition(low + rowsPerPartition)}
	s.reserveIDs()
	s.step(t)
	t.partitions = slices.Concat(t.partitions, t.adding)
	s.settle(t)
	s.write(s.fill(t, low, t.bound()), 0)
}

// emptyPartition drops one, or gives it another id.
func (s *session) emptyPartition(keep bool) {
	t := s.anyPartitioned()
	i := s.random.IntN(len(t.partitions))
	t.takeRows(t.partitions[i].id)
	if t.dropping = []partition{t.partitions[i]}; keep {
		t.partitions[i].id = s.newID()
	} else {
		t.partitions = slices.Delete(t.partitions, i, i+1)
	}
	s.reserveIDs()
	for _, t.partitionState = range []tidbenc.State{tidbenc.StateDeleteOnly, tidbenc.StateDeleteReorganization} {
		s.step(t)
	}
	s.settle(t)
}

// exchangePartition creates a table like a partition, fills it, and swaps their ids.
func (s *session) exchangePartition() {
	t := s.anyPartitioned()
	i := s.random.IntN(len(t.partitions))
	p := &t.partitions[i]
	other := &table{handle: t.handle, lastColumnID: t.lastColumnID, low: t.lowerBound(i), high: p.bound}
	for _, c := range t.columns {
		other.columns = append(other.columns, new(*c))
	}
	s.refill(s.createEmpty(other))
	s.step(t, other)
	outside := t.takeRows(p.id)
	maps.Copy(t.rows, other.rows)
	other.rows, other.id, p.id = outside, p.id, other.id
	s.step(t, other)
}

// reorganize copies two neighbouring partitions' rows into one, or into two with another bound between them.
func (s *session) reorganize() {
	t := s.anyPartitioned()
	i := s.random.IntN(len(t.partitions) - 1)
	low, high := t.lowerBound(i), t.partitions[i+1].bound
	if s.random.IntN(3) > 0 {
		t.adding = []partition{s.newPartition(low + 1 + s.random.Int64N(high-low-1))}
	}
	t.adding, t.dropping = append(t.adding, s.newPartition(high)), t.partitions[i:i+2]
	next := slices.Concat(t.partitions[:i], t.adding, t.partitions[i+2:])
	s.reserveIDs()
	for _, t.partitionState = range arriving {
		if t.partitionState.Writable() {
			t.mirrors = next
		}
		s.step(t)
	}
	s.backfill(t, 0, func(b *batch, number int64, r row) {
		if low <= number && number < high {
			b.add(t, t.home(next, number), number, r, s.drawFormat())
		}
	})
	t.partitions, t.mirrors, t.partitionState = next, t.partitions, tidbenc.StateDeleteReorganization
	s.step(t)
	s.settle(t)
}
