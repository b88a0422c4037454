package cli

import (
	"bytes"
	"cmp"
	"iter"
	"math"
	"slices"
	"sort"

	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// batch picks the rows for `consume --ack --num N`. Rows come in no order across
// keys, so no position covers just the first N to arrive. A batch holds rows until a
// checkpoint, releases the oldest, and narrows that checkpoint to leave out the rest.
type batch struct {
	held []client.Change
	// dropped is the rows that were too far back in the queue to be worth holding.
	dropped debt
	// released is whether any row has been.
	released bool
	// finished is the end of the snapshot, until the snapshot's rows are released.
	finished client.Event
}

// debt summarizes rows that were received but not printed.
type debt struct {
	// from, unless 0, is the lowest timestamp that a position must not reach.
	from      uint64
	unscanned keys.Set
}

// plus returns d with rows, which are in batch order, added.
func (d debt) plus(rows []client.Change) debt {
	var spans []keys.Range
	var spanTS uint64
	for _, row := range rows {
		from := row.CommitTS
		if row.Op == client.Snapshot {
			from++ // A position at a snapshot's timestamp can still owe its rows.
			if row.CommitTS != spanTS {
				spans, spanTS = append(spans, keys.Range{Start: string(row.Key)}), row.CommitTS
			}
			spans[len(spans)-1].End = keys.Next(string(row.Key))
		}
		d.from = min(cmp.Or(d.from, math.MaxUint64), from)
	}
	d.unscanned = d.unscanned.Union(keys.NewSet(spans...))
	return d
}

// hold takes rows, of which at most wanted more will be printed.
func (b *batch) hold(rows iter.Seq[client.Change], wanted uint64) {
	for row := range rows {
		// A row's own bytes would keep its whole message alive.
		row.Key, row.Value, row.PreviousValue = bytes.Clone(row.Key), bytes.Clone(row.Value), bytes.Clone(row.PreviousValue)
		b.held = append(b.held, row)
	}
	if uint64(len(b.held))/2 > wanted {
		b.sort()
		keep := b.cut(len(b.held), wanted)
		b.dropped = b.dropped.plus(b.held[keep:])
		b.held = slices.Delete(b.held, keep, len(b.held))
	}
}

// release returns the oldest rows at or below ts.
func (b *batch) release(ts, wanted uint64) []client.Change {
	b.sort()
	count := b.cut(sort.Search(len(b.held), func(i int) bool { return b.held[i].CommitTS > ts }), wanted)
	rows := b.held[:count]
	b.held, b.released = b.held[count:], b.released || count > 0
	return rows
}

// sort puts the rows in batch order, which keeps each key's, and drops repeats.
func (b *batch) sort() {
	order := func(x, y client.Change) int {
		return cmp.Or(cmp.Compare(x.CommitTS, y.CommitTS), cmp.Compare(x.Op, y.Op), bytes.Compare(x.Key, y.Key))
	}
	slices.SortFunc(b.held, order)
	b.held = slices.CompactFunc(b.held, func(x, y client.Change) bool { return order(x, y) == 0 })
}

// cut returns how many of the first ready rows to print. No position splits a
// commit, so a first one of over wanted rows goes whole, or would come again for ever.
func (b *batch) cut(ready int, wanted uint64) int {
	count := int(min(uint64(ready), wanted))
	for !b.released && count < ready && b.held[count].Op != client.Snapshot && b.held[count].CommitTS == b.held[0].CommitTS {
		count++
	}
	return count
}

// takeFinished returns the end of the snapshot once, when no row of it is left. Otherwise the event is empty.
func (b *batch) takeFinished() (finished client.Event) {
	if len(b.dropped.plus(b.held).unscanned) == 0 {
		finished, b.finished = b.finished, finished
	}
	return finished
}

// narrow returns checkpoint less whatever has not been released.
func (b *batch) narrow(checkpoint client.Event) (client.Event, error) {
	owed := b.dropped.plus(b.held)
	reader, at, err := position.Decode(checkpoint.Position)
	if err != nil || owed.from == 0 {
		return checkpoint, err
	}
	at.TS, at.Unscanned = min(at.TS, owed.from-1), at.Unscanned.Union(owed.unscanned)
	if at.TS < checkpoint.TS || len(at.Unscanned) > 0 {
		checkpoint.TS, checkpoint.Watermark = at.TS, 0
	}
	checkpoint.Position, err = position.Encode(reader, at)
	return checkpoint, err
}
