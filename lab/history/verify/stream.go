package verify

import (
	"fmt"
	"maps"
	"slices"

	"github.com/fairfeed/fairfeed/lab/history/record"
)

// stream plays a consumer that keeps nothing across an Opened event but what its position covers.
type stream struct {
	*record.Stream
	g     *generation
	index int
	// takeover is the stream that began this one's session; often itself.
	takeover *stream
	// stale says that its session had certainly been taken over when it reconnected.
	stale bool
	// succeeded is when a later consumer of its part was first given a row or told to clear.
	succeeded record.Time
	failed    map[Promise]bool
	// current is the index of the event being checked.
	current int

	// place is the position that a reconnection must resume from, if any.
	place     *checkpoint
	watermark uint64

	// The rest starts afresh at each Opened.
	edition  *edition
	epoch    uint64
	part     *part
	scanning bool
	scanned  scan
	// settled is the timestamp at or below which nothing more may come, and owed the changes above it.
	settled uint64
	owed    []change
	// buffered holds the changes above settled that have arrived.
	buffered map[change]record.Value
	last     map[string]lastRow
	balances map[string]int
	// whole is the edition of the last watermark, which showed its snapshot to be complete.
	whole *edition
	// openedIn is the edition that the stream named, and wholeIn that for whole. Each try of a repeated change may make one.
	openedIn, wholeIn uint64
	// compared says that there has been a watermark since Opened.
	compared bool
	// typed is set if it follows TiDB's tables.
	typed *typedStream
}

// lastRow is what a key's next row is ordered against.
type lastRow struct {
	ts uint64
	// changeTS is that of its last change, and snapshot says that its snapshot row has come.
	changeTS uint64
	snapshot bool
}

func (s *stream) fail(p Promise, format string, args ...any) {
	if !s.failed[p] {
		s.failed[p] = true
		where := fmt.Sprintf("%s, stream %d (%s, part %d), event %d", s.g.name, s.index, s.Via, s.Part, s.current)
		s.g.result.add(p, where, format, args...)
	}
}

func (s *stream) receive(index int) {
	s.current = index
	e := &s.Events[index]
	if s.Events[0].Kind != record.Opened {
		s.fail(Resume, "the stream began with %s", s.Events[0].Kind)
		return
	}
	// While etcd is away it may get as far as its Opened event.
	if s.stale && (e.Kind == record.Rows || e.Kind == record.Checkpoint) {
		s.fail(Fenced, "a session that reconnected after another had taken over was served")
	}
	if s.typed != nil && e.Kind != record.Opened {
		s.typed.receive(e)
		return
	}
	switch e.Kind {
	case record.Opened:
		s.open(e)
	case record.Rows:
		for _, row := range e.Rows {
			s.row(row)
		}
		s.handOut(e)
	case record.Clear, record.Reassigned:
		beginsSnapshot := s.edition.snapshot && s.settled == s.g.StartTS && len(s.last) == 0 &&
			(e.Kind == record.Reassigned || s.g.OwnsCopy || !slices.ContainsFunc(slices.Concat(e.Keys.Whole, e.Keys.Hashed), s.reachesUnfollowed))
		if !s.edition.edited && len(s.g.earlier) == 0 && !beginsSnapshot && !s.clearsOnlyStrays(e) {
			s.fail(Edits, "%s came with no change or seek", e.Kind)
		}
		s.handOut(e)
	case record.Checkpoint:
		s.checkpoint(e)
	case record.SnapshotFinished:
		if !s.edition.snapshot || !s.mayScanAt(e.TS) {
			s.fail(Snapshot, "a snapshot at %d finished, which nobody asked for", e.TS)
		}
		s.endSnapshot("the snapshot's end")
	case record.Rewind:
		s.rewind(e)
	}
}

func (s *stream) open(e *record.Event) {
	s.enterEdition(e)
	s.checkEpoch(e.Epoch)
	s.scanned = scan{ahead: map[int]uint64{}}
	s.checkResume(e)
	if s.forget(e); s.g.Tables != nil {
		s.openTyped(e)
	}
	s.scanning, s.compared, s.settled = true, false, e.TS
	s.owed = changesAbove(s.part.changes, e.TS)
	s.buffered, s.last, s.balances = map[change]record.Value{}, map[string]lastRow{}, map[string]int{}
	for _, key := range s.part.accounts {
		if !s.lacksSnapshotRow(key) || s.edition.rolling && s.replaced(key) {
			s.balances[key] = balance(s.g.truth.at(key, e.TS).value)
		}
	}
	// Batches hide this event, so their consumer makes it up from what was asked for, which leaves out what a seek carries over.
	if carried := s.edition.snapshot && !s.g.Snapshot; !e.Snapshot && (s.Via != record.Batched || !carried) {
		s.endSnapshot("a stream without snapshot rows")
	}
}

func (s *stream) row(row record.Row) {
	s.g.result.Counts.Rows++
	if !s.part.keys[row.Key] {
		s.fail(Genuine, "%q at %d was never written, or is not one of this part's keys", row.Key, row.TS)
		return
	}
	last, isSnapshot := s.last[row.Key], row.Op == record.Snapshot
	// Batches hide a reconnection, after which a rolling page that its position did not yet count is read again.
	mayRepeat := s.Via == record.Batched && s.edition.rolling
	switch {
	case row.TS < last.ts:
		s.fail(Ordered, "%s of %q at %d came after %d", row.Op, row.Key, row.TS, last.ts)
	case isSnapshot && last.snapshot && !mayRepeat, !isSnapshot && row.TS == last.changeTS:
		s.fail(Replay, "%s of %q at %d came again with no rewind", row.Op, row.Key, row.TS)
	}
	if isSnapshot {
		s.last[row.Key] = lastRow{row.TS, last.changeTS, true}
		s.snapshotRow(row)
	} else {
		s.last[row.Key] = lastRow{row.TS, row.TS, last.snapshot}
		s.change(row)
	}
}

func (s *stream) change(row record.Row) {
	written := s.g.truth.at(row.Key, row.TS)
	if written.ts != row.TS || written.value != row.Value || written.op() != row.Op {
		s.fail(Genuine, "got %v, but the last commit by then was %s %q at %d", row, written.op(), written.value, written.ts)
	}
	if previous := s.g.truth.previous(s.g.PreviousValues, row); row.Previous != previous {
		s.fail(Previous, "got %v, want the previous value %q", row, previous)
	}
	if !s.edition.rolling && s.lacksSnapshotRow(row.Key) {
		s.fail(Ordered, "%q changed at %d before its snapshot row came", row.Key, row.TS)
	}
	if row.TS <= s.settled {
		s.fail(Replay, "%q at %d came after the stream had passed %d", row.Key, row.TS, s.settled)
	}
	c := change{row.Key, row.TS}
	if s.buffered[c] = row.Value; s.Via == record.Batched && !s.Peek {
		if s.g.batched[c] = true; s.g.formerPartStored(c, false) && s.g.copies.shared.rows[c.key].last >= c.ts {
			s.fail(Batches, "%v came again, although a former part had stored it", row)
		}
	}
}

func (s *stream) rewind(e *record.Event) {
	s.g.result.Counts.Rewinds++
	if e.TS < s.settled {
		s.fail(Replay, "a rewind to %d came after the stream had passed %d", e.TS, s.settled)
	}
	maps.DeleteFunc(s.buffered, func(c change, _ record.Value) bool { return c.ts > e.TS && e.Ranges.Contain(c.key) })
	for key, last := range s.last {
		if last.ts > e.TS && e.Ranges.Contain(key) {
			s.last[key] = lastRow{e.TS, min(last.changeTS, e.TS), last.snapshot}
		}
	}
}

func (s *stream) checkpoint(e *record.Event) {
	for s.settled = max(s.settled, e.TS, e.Watermark); len(s.owed) > 0 && s.owed[0].ts <= s.settled; s.owed = s.owed[1:] {
		c := s.owed[0]
		if value, arrived := s.buffered[c]; arrived {
			s.book(c.key, value)
			delete(s.buffered, c)
		} else if s.Via != record.Batched || !s.g.formerPartStored(c, true) {
			s.fail(Complete, "%q at %d did not come before the checkpoint at %d", c.key, c.ts, s.settled)
		}
	}
	s.scanned.settle(s.settled)
	if s.Via == record.Batched && (len(s.buffered) > 0 || e.Watermark != 0 && len(s.scanned.ahead) > 0) {
		s.fail(Batches, "the batches up to %d held %d changes and %d snapshot rows from later", s.settled, len(s.buffered), len(s.scanned.ahead))
	}
	if e.Watermark != 0 {
		s.g.result.Counts.Watermarks++
		s.checkWhole()
		s.checkCopies(e)
		s.checkWatermark(e)
		s.checkBank(e.Watermark)
		s.whole, s.wholeIn, s.compared = s.edition, s.openedIn, true
	}
	s.place = s.g.checkpoint(record.Place{Stream: s.index, Event: s.current})
	s.place.covered.Set(&s.scanned.settled)
	s.place.certain.Set(&s.scanned.certain)
	s.place.wholeIn = s.wholeIn
	s.place.edition, s.place.whole, s.place.applied = s.edition, s.whole, len(s.g.copies.forgetful[s.Part].undo)
}

func (s *stream) book(key string, value record.Value) {
	if s.g.truth.accounts[key] {
		s.balances[key] = balance(value)
	}
}

// checkBank adds up the consumer's own copy. The whole bank always holds 0; a part of it holds what the writers say.
func (s *stream) checkBank(watermark uint64) {
	if s.edition.edited {
		return // checkCopies compares every key instead
	}
	got, want, whole := 0, 0, len(s.part.accounts) == len(s.g.truth.accounts)
	for _, key := range s.part.accounts {
		got += s.balances[key]
		if !whole {
			want += balance(s.g.truth.at(key, watermark).value)
		}
	}
	if whole {
		s.g.result.Counts.BankTotals++
	}
	if got != want {
		s.fail(Bank, "at watermark %d its %d accounts hold %d, not %d", watermark, len(s.part.accounts), got, want)
	}
}

func (s *stream) checkWatermark(e *record.Event) {
	floor, highest := max(s.watermark, s.LastWatermark), uint64(0)
	if s.g.Divides != nil {
		floor = max(floor, s.g.Divides.Edition)
	}
	// A stream that says nothing of the past must pass whatever anyone had received.
	for _, r := range s.g.watermarks[s.Part] {
		highest = r.watermark
		if s.LastWatermark == 0 && r.at < s.Began {
			floor = max(floor, r.watermark)
		}
	}
	if e.Watermark < floor {
		s.fail(Monotonic, "watermark %d came after %d", e.Watermark, floor)
	}
	if e.Watermark != e.TS {
		s.fail(Resume, "watermark %d came with a position at %d", e.Watermark, e.TS)
	}
	if e.Watermark > highest {
		s.g.watermarks[s.Part] = append(s.g.watermarks[s.Part], receipt{e.At, e.Watermark})
	}
	s.watermark = max(s.watermark, e.Watermark)
}

// clearsOnlyStrays reports whether e is the clear of unfollowed keys that a copy of its own gets as a stream opens. Batches hide that moment.
func (s *stream) clearsOnlyStrays(e *record.Event) bool {
	isFollowed := func(key string) bool { return e.Keys.Contains(key) && s.g.Keys.Contain(key) }
	opens := len(s.last) == 0 || s.Via == record.Batched
	return e.Kind == record.Clear && opens && s.g.OwnsCopy && s.g.Snapshot && !slices.ContainsFunc(s.g.truth.keys, isFollowed)
}

// reachesUnfollowed reports whether r has a key of the store's, or begins at one, that the generation does not follow.
func (s *stream) reachesUnfollowed(r record.Range) bool {
	for key := range s.g.truth.numbers {
		if (record.Ranges{r}).Contain(key) && !s.g.Keys.Contain(key) {
			return true
		}
	}
	return !s.g.Keys.Contain(string(r.Start))
}
