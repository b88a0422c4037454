package cli

import (
	"fmt"
	"slices"
	"testing"

	"pgregory.net/rapid"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// Each run resumes from what the last acknowledged, and gets its rows in any order.
func TestRepeatedBatchesGetThroughEveryRow(t *testing.T) {
	const snapshotTS, lastTS = 10, 20
	rapid.Check(t, func(t *rapid.T) {
		var rows []client.Change
		for i := range rapid.IntRange(1, 30).Draw(t, "rows") {
			row := client.Change{Key: fmt.Appendf(nil, "k%02d", i), Op: client.Snapshot, CommitTS: snapshotTS}
			if rapid.Bool().Draw(t, "is a change") {
				row.Op, row.CommitTS = client.Put, rapid.Uint64Range(snapshotTS+1, lastTS).Draw(t, "ts")
			}
			rows = append(rows, row)
		}
		acked, printed := position.Position{TS: snapshotTS, Unscanned: keys.Set{keys.Everything}}, map[string]bool{}
		owed := func(row client.Change) bool {
			return row.CommitTS > acked.TS || row.Op == client.Snapshot && acked.Unscanned.Contains(string(row.Key))
		}
		wanted := rapid.Uint64Range(1, 5).Draw(t, "wanted")
		for runs := 0; slices.ContainsFunc(rows, owed); runs++ {
			if runs == len(rows) {
				t.Fatalf("still at %+v after %d runs", acked, runs)
			}
			var b oldestRows
			for _, row := range rapid.Permutation(rows).Draw(t, "arrival") {
				if owed(row) {
					b.hold(slices.Values([]client.Change{row}), wanted)
				}
			}
			got := b.release(lastTS, wanted)
			if last := got[len(got)-1]; uint64(len(got)) > wanted && (last.Op == client.Snapshot || last.CommitTS != got[0].CommitTS) {
				t.Fatalf("printed %d rows of several commits, want %d", len(got), wanted)
			}
			for _, row := range got {
				printed[string(row.Key)] = true
			}
			next := narrowed(t, &b, lastTS)
			acked.TS, acked.Unscanned = max(acked.TS, next.TS), acked.Unscanned.Intersect(next.Unscanned)
			for _, row := range rows {
				if !owed(row) && !printed[string(row.Key)] {
					t.Fatalf("%+v covers %s, which was not printed", acked, row.Key)
				}
			}
		}
	})
}

func narrowed(t *rapid.T, b *oldestRows, ts uint64) position.Position {
	token, err := position.Encode(&pullerv1.Reader{Name: "s"}, position.Position{TS: ts})
	if err != nil {
		t.Fatal(err)
	}
	checkpoint, err := b.narrow(client.Event{Kind: client.Checkpoint, TS: ts, Watermark: ts, Position: token})
	if err != nil {
		t.Fatal(err)
	}
	_, at, err := position.Decode(checkpoint.Position)
	if err != nil || checkpoint.Watermark > at.TS {
		t.Fatalf("the checkpoint is %+v, with position %+v and error %v", checkpoint, at, err)
	}
	return at
}

// The cluster ignores a position that is older than one of the same session.
func TestALateRowOfARollingSnapshotTakesNoPositionBack(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var b oldestRows
		first := narrowed(t, &b, 20)
		pageTS := rapid.Uint64Range(10, 30).Draw(t, "page")
		b.hold(slices.Values([]client.Change{
			{Key: []byte("a"), Op: client.Snapshot, CommitTS: pageTS}, {Key: []byte("b"), Op: client.Snapshot, CommitTS: pageTS},
		}), 1)
		b.release(30, 1)
		if last := narrowed(t, &b, 30); last.TS < first.TS || last.Unscanned.Contains("a") || !last.Unscanned.Contains("b") {
			t.Fatalf("%+v follows %+v", last, first)
		}
	})
}

func TestAPositionCountsOnlyTheSnapshotRowsThatWerePrinted(t *testing.T) {
	const earlier, printed = 7, 3
	page := func(prefix string, ts uint64) (rows []client.Change) {
		for i := range 10 {
			rows = append(rows, client.Change{Key: fmt.Appendf(nil, "%s%d", prefix, i), Op: client.Snapshot, CommitTS: ts})
		}
		return rows
	}
	rowBytes := uint64(change.Size(&page("a", 10)[0]))
	var b oldestRows
	b.hold(slices.Values(page("a", 10)), printed)
	b.hold(slices.Values(page("b", 30)), printed) // The checkpoint has yet to count these.
	b.hold(slices.Values(page("c", 15)[:2]), printed)
	b.release(20, printed)
	token, _ := position.Encode(&pullerv1.Reader{Name: "s"}, position.Position{TS: 20, Rows: earlier + 12, Bytes: (earlier + 12) * rowBytes})
	checkpoint, _ := b.narrow(client.Event{Kind: client.Checkpoint, TS: 20, Position: token})
	if _, at, err := position.Decode(checkpoint.Position); err != nil || at.Rows != earlier+printed || at.Bytes != at.Rows*rowBytes {
		t.Errorf("the position is %+v, with the error %v", at, err)
	}
}
