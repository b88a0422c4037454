package verify

import (
	"maps"
	"math/big"

	"github.com/fairfeed/fairfeed/lab/history/record"
)

// coverage is the snapshot rows that a consumer has, by the numbers of their keys.
type coverage struct {
	rows big.Int
	// ahead holds the timestamps of the rolling rows that no checkpoint has reached yet.
	ahead map[int]uint64
}

func (c *coverage) has(number int) bool { return c.rows.Bit(number) == 1 }

func (c *coverage) note(number int, ts uint64) {
	if c.ahead == nil {
		c.ahead = map[int]uint64{}
	}
	if old, isAhead := c.ahead[number]; !c.has(number) || isAhead && ts < old {
		c.ahead[number] = ts
	}
	c.rows.SetBit(&c.rows, number, 1)
}

// add takes in other's rows. Of two rows of a key, the older counts.
func (c *coverage) add(other *coverage) {
	for number, ts := range other.ahead {
		c.note(number, ts)
	}
	maps.DeleteFunc(c.ahead, func(number int, _ uint64) bool { return other.has(number) && other.ahead[number] == 0 })
	c.rows.Or(&c.rows, &other.rows)
}

func (c *coverage) settle(ts uint64) {
	maps.DeleteFunc(c.ahead, func(_ int, rowTS uint64) bool { return rowTS <= ts })
}

// mayScanAt reports whether a snapshot row can have a timestamp.
func (s *stream) mayScanAt(ts uint64) bool {
	return ts == s.g.StartTS || s.edition.rolling && ts > s.g.StartTS
}

func (s *stream) lacksSnapshotRow(key string) bool {
	number := s.g.truth.numbers[key]
	return s.part.snapshot.Bit(number) == 1 && !s.scanned.has(number)
}

// replaced reports whether a change of the key is settled, which in a rolling snapshot stands for its row.
func (s *stream) replaced(key string) bool { return s.g.truth.at(key, s.settled).ts > s.g.StartTS }

func (s *stream) snapshotRow(row record.Row) {
	s.g.result.Counts.SnapshotRows++
	if s.edition.rolling {
		s.g.result.Counts.RollingRows++
	}
	if !s.scanning || !s.edition.snapshot {
		s.fail(Snapshot, "a snapshot row of %q came outside a snapshot", row.Key)
	}
	if s.whole != nil && s.edition.keys[row.Key].scanned <= s.whole.ts {
		s.fail(Snapshot, "%q was scanned again, although the consumer's copy of it was whole", row.Key)
	}
	want := record.Row{Key: row.Key, TS: s.g.StartTS, Op: record.Snapshot}
	if s.mayScanAt(row.TS) {
		want.TS = row.TS
	}
	want.Value = s.g.truth.at(row.Key, want.TS).value
	if row != want || want.Value == "" {
		s.fail(Genuine, "got %v, want %v", row, want)
	}
	if newer := s.g.truth.at(row.Key, s.settled).ts; newer > row.TS {
		s.fail(Ordered, "the row of %q at %d came when the consumer had its change at %d", row.Key, row.TS, newer)
	}
	s.scanned.note(s.g.truth.numbers[row.Key], row.TS)
	s.book(row.Key, row.Value)
}

// endSnapshot takes no more rows. A rolling snapshot may still owe the changes that replaced some.
func (s *stream) endSnapshot(by string) {
	s.scanning = false
	if s.edition.rolling {
		return
	}
	if missing := new(big.Int).AndNot(&s.part.snapshot, &s.scanned.rows); missing.Sign() != 0 {
		s.fail(Snapshot, "the row of %q at %d did not come before %s", s.g.truth.keys[missing.TrailingZeroBits()], s.g.StartTS, by)
	}
}

// checkWhole checks that what has come at or below a watermark is the whole copy.
func (s *stream) checkWhole() {
	s.endSnapshot("a watermark")
	if s.compared || !s.edition.rolling {
		return
	}
	for number, key := range s.g.truth.keys {
		if s.part.snapshot.Bit(number) == 0 || s.replaced(key) {
			continue
		}
		if !s.scanned.has(number) {
			s.fail(Snapshot, "neither the row of %q nor a change up to watermark %d came before it", key, s.settled)
		} else if ts := s.scanned.ahead[number]; ts != 0 {
			s.fail(Snapshot, "at watermark %d the only row of %q is as of %d, which is later", s.settled, key, ts)
		}
	}
}
