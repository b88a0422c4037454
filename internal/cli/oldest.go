package cli

import (
	"bytes"
	"cmp"
	"iter"
	"math"
	"slices"
	"sort"

	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// oldestRows picks the rows for `consume --ack --num N`. Rows come in no order across
// keys, so no position covers just the first N to arrive. It holds rows until a
// checkpoint, releases the oldest, and narrows that checkpoint to leave out the rest.
type oldestRows struct {
	held []client.Change
	// whole says that no commit may be printed in part.
	whole bool
	// dropped is the rows that were too far back in the queue to be worth holding.
	dropped unprinted
	// released is whether any row has been.
	released bool
	// finished is the end of the snapshot, until the snapshot's rows are released.
	finished client.Event
	// floor is the timestamp of the last position. An acknowledgement below it would be ignored.
	floor uint64
}

// unprinted summarizes rows that were received but not printed.
type unprinted struct {
	// from, unless 0, is the lowest timestamp that a position must not reach.
	from      uint64
	unscanned keys.Set
	// pages has the snapshot's rows by their timestamps, from which on positions count them.
	pages []pageSize
}

type pageSize struct{ ts, rows, bytes uint64 }

// plus returns u with rows, which are sorted, added.
func (u unprinted) plus(rows []client.Change) unprinted {
	var spans []keys.Range
	var spanTS uint64
	u.pages = slices.Clip(u.pages)
	for _, row := range rows {
		from := row.CommitTS
		if row.Op == client.Snapshot {
			from++ // A position at a snapshot's timestamp can still owe its rows.
			if row.CommitTS != spanTS {
				spans, spanTS = append(spans, keys.Range{Start: string(row.Key)}), row.CommitTS
				u.pages = append(u.pages, pageSize{ts: spanTS})
			}
			spans[len(spans)-1].End = keys.Next(string(row.Key))
			page := &u.pages[len(u.pages)-1]
			page.rows, page.bytes = page.rows+1, page.bytes+uint64(change.Size(&row))
		}
		u.from = min(cmp.Or(u.from, math.MaxUint64), from)
	}
	u.unscanned = u.unscanned.Union(keys.NewSet(spans...))
	return u
}

// hold takes rows, of which at most wanted more will be printed.
func (o *oldestRows) hold(rows iter.Seq[client.Change], wanted uint64) {
	for row := range rows {
		// A row's own bytes would keep its whole message alive.
		row.Key, row.Value, row.PreviousValue = bytes.Clone(row.Key), bytes.Clone(row.Value), bytes.Clone(row.PreviousValue)
		o.held = append(o.held, row)
	}
	if uint64(len(o.held))/2 > wanted {
		o.sort()
		keep := o.cut(len(o.held), wanted)
		o.dropped = o.dropped.plus(o.held[keep:])
		o.held = slices.Delete(o.held, keep, len(o.held))
	}
}

// release returns the oldest rows at or below ts.
func (o *oldestRows) release(ts, wanted uint64) []client.Change {
	o.sort()
	count := o.cut(sort.Search(len(o.held), func(i int) bool { return o.held[i].CommitTS > ts }), wanted)
	rows := o.held[:count]
	o.held, o.released = o.held[count:], o.released || count > 0
	return rows
}

// sort puts the rows oldest first, which keeps each key's order, and drops repeats. A snapshot row's start of 0 counts as the last.
func (o *oldestRows) sort() {
	order := func(x, y client.Change) int {
		return cmp.Or(cmp.Compare(x.CommitTS, y.CommitTS), cmp.Compare(x.StartTS-1, y.StartTS-1), cmp.Compare(x.Op, y.Op), bytes.Compare(x.Key, y.Key))
	}
	slices.SortFunc(o.held, order)
	o.held = slices.CompactFunc(o.held, func(x, y client.Change) bool { return order(x, y) == 0 })
}

// cut returns how many of the first ready rows to print. No position splits a
// commit, so a first one of over wanted rows goes whole, or would come again for ever.
func (o *oldestRows) cut(ready int, wanted uint64) int {
	count := int(min(uint64(ready), wanted))
	kept := 0
	if o.whole {
		kept = max(count-1, 0)
	}
	for (o.whole || !o.released) && count < ready && o.held[count].Op != client.Snapshot && o.held[count].CommitTS == o.held[kept].CommitTS {
		count++
	}
	return count
}

// takeFinished returns the end of the snapshot once, when no row of it is left. Otherwise the event is empty.
func (o *oldestRows) takeFinished() (finished client.Event) {
	if len(o.dropped.plus(o.held).unscanned) == 0 {
		finished, o.finished = o.finished, finished
	}
	return finished
}

// narrow returns checkpoint less whatever has not been released.
func (o *oldestRows) narrow(checkpoint client.Event) (client.Event, error) {
	owed := o.dropped.plus(o.held)
	reader, at, err := position.Decode(checkpoint.Position)
	if err != nil || owed.from == 0 {
		o.floor = checkpoint.TS
		return checkpoint, err
	}
	for _, page := range owed.pages {
		if page.ts <= at.TS {
			at.Rows, at.Bytes = at.Rows-min(page.rows, at.Rows), at.Bytes-min(page.bytes, at.Bytes)
		}
	}
	// Only a rolling snapshot's row can be from below the floor, and it is enough that its key is unscanned again.
	at = at.AlsoUnscanned(owed.unscanned)
	at.TS = max(min(at.TS, owed.from-1), o.floor)
	o.floor = at.TS
	if at.TS < checkpoint.TS || len(at.Unscanned) > 0 {
		checkpoint.TS, checkpoint.Watermark = at.TS, 0
	}
	checkpoint.Position, err = position.Encode(reader, at)
	return checkpoint, err
}
