package tables

import (
	"context"
	"maps"
	"slices"
	"strings"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// These are the histories that random operations seldom meet. Each begins with a whole copy of two parts, and a new table.
func TestACopyIsRightAfterOneOperationBehindADDL(t *testing.T) {
	t.Parallel()
	lab := startLab(t)
	source, number := newSource(t, lab.store, *seed), 0
	play := func(name string, history func(*testing.T, *operator, *table)) {
		t.Run(name, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			defer cancel()
			number++
			o := newOperator(ctx, lab, source, number, 2, true)
			fresh := source.createFilled()
			check(t, o.catchUp())
			history(t, o, fresh)
			check(t, o.catchUp())
		})
	}
	play("a truncated table is scanned again", func(t *testing.T, o *operator, fresh *table) {
		fresh.id = source.newID()
		for i := range fresh.partitions {
			fresh.partitions[i] = source.newID()
		}
		source.commit()
		source.fill(fresh)
		check(t, o.rescanTable(fresh))
	})
	play("a table is added after the copy has dropped it", func(t *testing.T, o *operator, fresh *table) {
		o.stored, fresh.database = nil, attic
		source.commit()
		check(t, o.read(0, source.now(), false, false))
		check(t, o.toggle(attic))
	})
	play("a seek skips an added column and a rename into the rules", func(t *testing.T, o *operator, fresh *table) {
		fresh.columns = append(fresh.columns, source.newID())
		for _, other := range source.tables {
			other.database = shop
		}
		source.commit()
		check(t, o.seek(source.now()))
	})
	play("a seek back is taken back", func(t *testing.T, o *operator, fresh *table) {
		before := source.now()
		fresh.columns = append(fresh.columns, source.newID())
		source.createFilled()
		source.fill(fresh)
		check(t, o.catchUp())
		check(t, o.seek(before))
		check(t, o.read(0, before, false, false))
		check(t, o.seek(source.now()))
	})
	for name, changesOnly := range map[string]bool{"parts change": false, "parts change with no scan": true} {
		play(name, func(t *testing.T, o *operator, fresh *table) {
			fresh.columns = append(fresh.columns, source.newID())
			source.create()
			source.commit()
			altered := source.now()
			source.create() // A checkpoint precedes this DDL, and so lies between the first and its rows.
			source.commit()
			source.fill(fresh)
			source.fill(source.tables[len(source.tables)-2])
			check(t, o.read(0, source.now(), true, true))
			check(t, o.divide(1, changesOnly))
			check(t, o.read(0, altered, false, true))
			if changesOnly {
				check(t, o.divide(2, true))
			}
		})
	}
	play("other tables are added after a change of parts", func(t *testing.T, o *operator, fresh *table) {
		source.fill(fresh)
		o.changes = 0
		check(t, o.read(0, source.now(), true, false))
		check(t, o.read(1, source.now(), true, false))
		check(t, o.divide(1, true))
		check(t, o.toggle(attic))
		if check(t, o.catchUp()); o.changes != len(fresh.rows) {
			t.Errorf("it has applied %d changes of %d", o.changes, len(fresh.rows))
		}
	})
	restart := func(t *testing.T, o *operator, fresh *table) {
		fresh.columns = append(fresh.columns, source.newID())
		source.commit()
		altered := source.now()
		source.createFilled()
		source.fill(fresh)
		check(t, o.read(0, source.now(), true, true))
		check(t, o.divide(1, true))
		check(t, o.read(0, altered, false, true))
	}
	play("a consumer restarts between a repeated DDL and its rows", restart)
	play("it does so from its acknowledgement", func(t *testing.T, o *operator, fresh *table) {
		restart(t, o, fresh)
		clear(o.stored)
	})
	for name, part := range map[string]uint32{"a part that stays": 0, "a part that ends": 1} {
		play("a backup is behind "+name, func(t *testing.T, o *operator, fresh *table) {
			stored, byEpoch, rows := maps.Clone(o.stored), maps.Clone(o.byEpoch), maps.Clone(o.copy)
			source.fill(fresh)
			check(t, o.read(part, source.now(), true, true))
			check(t, o.divide(1, true))
			o.stored, o.byEpoch, o.copy = stored, byEpoch, rows
			if err := o.read(0, source.now(), true, true); err == nil || !strings.Contains(err.Error(), "seek with a snapshot") {
				t.Fatalf("the restored copy gets %v", err)
			}
			must(o.api.SeekSubscription(o.ctx, &fairfeedv1.SeekSubscriptionRequest{Name: o.name, Rolling: true}))
		})
	}
}

func (s *source) createFilled() *table {
	s.create()
	s.commit()
	s.fill(s.tables[len(s.tables)-1])
	return s.tables[len(s.tables)-1]
}

// fill gives each of a table's rows new values.
func (s *source) fill(t *table) {
	for key := range int64(6) {
		values := make(map[int64]int64)
		for _, id := range t.columns {
			values[id] = s.random.Int64N(1000)
		}
		s.put(t, [2]int64{slices.Max(t.physical()), key}, values)
	}
	s.commit()
}
