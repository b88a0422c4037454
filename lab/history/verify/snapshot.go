package verify

import (
	"math/big"

	"github.com/fairfeed/fairfeed/lab/history/record"
)

// scan is the snapshot rows that a consumer has, by the numbers of their keys.
type scan struct {
	// settled holds those that a checkpoint may cover now, and certain leaves out any that rest on an acknowledgement in doubt.
	settled, certain big.Int
	// ahead holds the timestamps of the rolling rows that no checkpoint has reached yet.
	ahead map[int]uint64
}

func (c *scan) settle(ts uint64) {
	for number, rowTS := range c.ahead {
		if rowTS <= ts {
			c.settled.SetBit(&c.settled, number, 1)
			delete(c.ahead, number)
		}
	}
}

// mayScanAt reports whether a snapshot row can have a timestamp.
func (s *stream) mayScanAt(ts uint64) bool {
	return ts == s.g.StartTS || s.edition.rolling && ts > s.g.StartTS
}

func (s *stream) lacksSnapshotRow(key string) bool {
	number := s.g.truth.numbers[key]
	return s.part.snapshot.Bit(number) > s.scanned.settled.Bit(number)
}

// replaced reports whether a change of the key is settled, which in a rolling snapshot stands for its row.
func (s *stream) replaced(key string) bool { return s.g.truth.at(key, s.settled).ts > s.g.StartTS }

// isRescannedByLaterTry reports whether a rescan of the key took effect again, after the copy was whole, because its first try got no answer.
func (s *stream) isRescannedByLaterTry(key string) bool {
	return s.whole.edit.Retried && s.whole.edit.Rescan.Contain(key) && s.wholeIn < min(s.whole.ts, s.openedIn)
}

func (s *stream) snapshotRow(row record.Row) {
	s.g.result.Counts.SnapshotRows++
	if s.edition.rolling {
		s.g.result.Counts.RollingRows++
	}
	if !s.scanning || !s.edition.snapshot {
		s.fail(Snapshot, "a snapshot row of %q came outside a snapshot", row.Key)
	}
	if s.whole != nil && s.edition.keys[row.Key].scanned <= s.whole.ts && !s.isRescannedByLaterTry(row.Key) {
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
	number := s.g.truth.numbers[row.Key]
	if !s.edition.rolling && s.scanned.certain.Bit(number) == 1 {
		s.fail(Replay, "the row of %q came again, although it had come before", row.Key)
	}
	s.scanned.certain.SetBit(&s.scanned.certain, number, 1)
	if row.TS > s.settled {
		s.scanned.ahead[number] = row.TS
	} else {
		s.scanned.settled.SetBit(&s.scanned.settled, number, 1)
	}
	s.book(row.Key, row.Value)
}

// endSnapshot takes no more rows. A rolling snapshot may still owe the changes that replaced some.
func (s *stream) endSnapshot(by string) {
	s.scanning = false
	if s.edition.rolling {
		return
	}
	if missing := new(big.Int).AndNot(&s.part.snapshot, &s.scanned.settled); missing.Sign() != 0 {
		s.fail(Snapshot, "the row of %q at %d did not come before %s", s.g.truth.keys[missing.TrailingZeroBits()], s.g.StartTS, by)
	}
}

// checkWhole checks that what has come at or below a watermark is the whole copy.
func (s *stream) checkWhole() {
	if s.scanning && s.Via != record.Batched { // batches have no such event
		s.fail(Snapshot, "watermark %d came before the snapshot was said to be finished", s.settled)
	}
	s.endSnapshot("a watermark")
	if s.compared || !s.edition.rolling {
		return
	}
	for _, key := range s.g.truth.keys {
		if s.lacksSnapshotRow(key) && !s.replaced(key) {
			s.fail(Snapshot, "neither a row nor a change of %q up to watermark %d came before it", key, s.settled)
		}
	}
}
