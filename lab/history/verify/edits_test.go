package verify_test

import (
	"slices"
	"testing"

	"google.golang.org/grpc/codes"

	"github.com/fairfeed/fairfeed/lab/history/record"
	"github.com/fairfeed/fairfeed/lab/history/verify"
)

func between(start, end string) record.Ranges {
	return record.Ranges{{Start: []byte(start), End: []byte(end)}}
}

func clearing(keys record.Ranges) record.Event {
	return record.Event{Kind: record.Clear, Keys: &record.Share{Whole: keys}}
}

func finished(ts uint64) record.Event { return record.Event{Kind: record.SnapshotFinished, TS: ts} }

// drop turns an event into one that says nothing.
func drop(s *record.Stream, event int) { s.Events[event] = record.Event{Kind: record.Heartbeat} }

// newEditedPlay removes alice, rescans bob and adds zed, between the second stream and the third.
func newEditedPlay() *play {
	p := newPlay()
	p.Initial["zed"], p.Final["zed"], p.Initial["still"], p.Final["still"] = "z", "z", "same", "same"
	p.first.Events[1].Rows = append(p.first.Events[1].Rows, snapshotRow("still", 10, "same"))
	p.g.Keys = between("", "y")
	p.g.Edits = []record.Edit{{Period: record.Period{Began: 280, Ended: 290}, Keys: between("b", ""), Rescan: between("b", "c"), Edition: 37, Parts: p.g.Parts}}
	p.third.Events = []record.Event{
		{Kind: record.Opened, TS: 35, Edition: 37, Snapshot: true},
		clearing(between("", "c")),
		rows(snapshotRow("bob", 38, "5")),
		rows(snapshotRow("zed", 39, "z")),
		p.third.Events[1],
		finished(10),
		watermark(50),
	}
	return p
}

func TestChangesOfKeys(t *testing.T) {
	// addedAt dates the change before the position at 35, and has the stream open at 33.
	addedAt := func(p *play, edition uint64, changesOnly bool) {
		p.g.Edits[0].Edition, p.g.Edits[0].ChangesOnly = edition, changesOnly
		p.third.Events[0].Edition, p.third.Events[0].TS = edition, 33
		drop(p.third, 3)
	}
	// scansAgain has a first try make edition 36, and the third stream open once more and bring a row.
	scansAgain := func(p *play, edition uint64, row record.Row) {
		p.g.Edits[0].Retried, p.third.Events[0].Edition = true, 36
		p.third.Events = append(p.third.Events, record.Event{Kind: record.Opened, TS: 50, Edition: edition, Snapshot: true}, rows(row), finished(10), watermark(51))
	}
	checkVariations(t, newEditedPlay, []variation{
		{"both tries of a call rescan", "", func(p *play) { scansAgain(p, 37, snapshotRow("bob", 51, p.Final["bob"])) }},
		{"one try rescans twice", verify.Snapshot, func(p *play) { scansAgain(p, 36, snapshotRow("bob", 51, p.Final["bob"])) }},
		{"the second try scans what the first has added", verify.Snapshot, func(p *play) { scansAgain(p, 37, snapshotRow("zed", 51, "z")) }},
		{"changes only", "", func(p *play) { p.g.Edits[0].ChangesOnly = true; drop(p.third, 3) }},
		{"a stream goes back for the changes of added keys", verify.Resume, func(p *play) { addedAt(p, 33, true) }},
		{"a stream goes back, though added keys are scanned", verify.Resume, func(p *play) { addedAt(p, 33, false) }},
		{"an edition of a call that got no answer", "", func(p *play) { p.g.Edits[0].Retried, p.third.Events[0].Edition = true, 36 }},
		{"a change after keys were added with no scan is lost", verify.Replica, func(p *play) {
			addedAt(p, 31, true)
			p.g.Edits[0].ReturnedTS, p.third.Events[0].TS, p.Final["zed"] = 32, 35, "y"
			p.Transactions = append(p.Transactions, record.Transaction{StartTS: 32, CommitTS: 34, Writes: values{"zed": "y"}})
		}},
		{"a change that keeps the epoch", verify.Versions, func(p *play) { p.third.Events[0].Epoch = 100 }},
		{"two epochs in one edition", verify.Versions, func(p *play) { p.second.Events[0].Epoch = 101 }},
		{"a clear that voids the rows after it", verify.Versions, func(p *play) { p.third.Events[1].TS = 39 }},
		{"a clear below the rows of a removed key", verify.Versions, func(p *play) {
			p.third.Events[1].Keys = &record.Share{Whole: between("", "b")}
			p.third.Events[1].Epoch = 100
		}},
		{"a removed key is not cleared", verify.Replica, func(p *play) { p.third.Events[1] = clearing(between("b", "c")) }},
		{"a kept key is cleared", verify.Replica, func(p *play) { p.third.Events[1] = clearing(between("", "t")) }},
		{"a rescanned key does not come", verify.Replica, func(p *play) { drop(p.third, 2) }},
		{"a row comes before its clear", verify.Replica, func(p *play) { slices.Reverse(p.third.Events[1:3]) }},
		{"an added key does not come", verify.Replica, func(p *play) { drop(p.third, 3) }},
		{"an added key is later than the watermark", verify.Replica, func(p *play) { p.third.Events[3].Rows[0].TS = 51 }},
		{"a row comes only above the position that a crash returns to", verify.Replica, func(p *play) {
			again := *p.third
			again.Began, again.Ended, again.Events = 400, 490, slices.Clone(p.third.Events)
			p.third.Events, p.g.Streams = p.third.Events[:4], append(p.g.Streams, &again)
			drop(&again, 1)
			drop(&again, 3)
		}},
		{"a kept key is scanned too", verify.Snapshot, func(p *play) { insert(p.third, 2, rows(snapshotRow("still", 38, "same"))) }},
		{"a removed key still comes", verify.Genuine, func(p *play) { insert(p.third, 2, rows(snapshotRow("alice", 38, "-5"))) }},
		{"a kept key's change is lost", verify.Complete, func(p *play) { drop(p.third, 4) }},
		{"the position is lost", verify.Resume, func(p *play) { p.third.Events[0].TS = 37 }},
		{"a new stream has the old keys", verify.Edits, func(p *play) { p.third.Events[0].Edition = 0 }},
		{"an old stream keeps the old keys", verify.Delivered, func(p *play) { p.third.Events, p.g.Edits[0].Ended = newPlay().third.Events, 350 }},
		{"an edition that nobody made", verify.Edits, func(p *play) { p.third.Events[0].Edition = 36 }},
		{"a clear with no change", verify.Edits, func(p *play) { insert(p.first, 1, clearing(between("y", ""))) }},
		{"a clear before the first snapshot", "", func(p *play) { insert(p.first, 1, clearing(between("", "y"))); p.g.Acks[0].Event++ }},
		{"it reaches keys that are not followed", verify.Edits, func(p *play) { insert(p.first, 1, clearing(between("z", ""))); p.g.Acks[0].Event++ }},
		{"it does so in a copy of its own", "", func(p *play) {
			insert(p.first, 1, clearing(between("z", "")))
			p.g.Acks[0].Event++
			p.g.OwnsCopy = true
		}},
		{"such a copy has followed keys cleared later", verify.Edits, func(p *play) { insert(p.first, 2, clearing(between("", ""))); p.g.OwnsCopy = true }},
		{"or any keys", verify.Edits, func(p *play) { insert(p.first, 2, clearing(between("z", ""))); p.g.OwnsCopy = true }},
		{"a clear after its first rows", verify.Edits, func(p *play) { insert(p.first, 2, clearing(between("x", "y"))) }},
		{"a key changes parts", verify.Parts, func(p *play) { p.g.Edits[0].Parts = []record.Share{{}, p.g.Parts[0]}; p.g.Streams = p.g.Streams[:2] }},
	})
}

// newDividedPlay gives bob and all later keys to a second part.
func newDividedPlay() *play {
	p := newPlay()
	p.g.Superseded, p.g.Replaced = 400, 410
	parts := []record.Share{{Whole: between("", "b")}, {Whole: between("b", "")}}
	p.Generations = append(p.Generations, &record.Generation{
		Subscription: "s", Keys: p.g.Keys, Snapshot: true, PreviousValues: true, EarliestTS: 10, LatestTS: 10, Number: 1, StartTS: 10, Parts: parts,
		Divides: &record.Edit{Period: record.Period{Began: 400, Ended: 410}, Keys: p.g.Keys, Edition: 55, Parts: parts}, KeepsCopies: true,
		Streams: []*record.Stream{
			{Consumer: 2, Via: record.Direct, Began: 500, Ended: 590, Events: []record.Event{
				{Kind: record.Opened, TS: 25, Edition: 55}, {Kind: record.Reassigned, Keys: &parts[0]}, watermark(60),
			}},
			{Consumer: 3, Part: 1, Via: record.Direct, Began: 520, Ended: 590, Events: []record.Event{
				{Kind: record.Opened, TS: 25, Edition: 55, Snapshot: true}, clearing(parts[1].Whole),
				rows(snapshotRow("bob", 56, "5")), rows(slices.Clone(p.second.Events[1].Rows)...), finished(10), watermark(60),
			}},
		},
	})
	return p
}

func TestChangesOfParts(t *testing.T) {
	part := func(p *play, i int) *record.Stream { return p.Generations[1].Streams[i] }
	unscanned := func(p *play) { p.Generations[1].Divides.ChangesOnly = true; drop(part(p, 1), 2) }
	checkVariations(t, newDividedPlay, []variation{
		{"changes only", "", func(p *play) { unscanned(p); drop(part(p, 1), 1) }},
		{"a clear with changes only", verify.Replica, unscanned},
		{"a part is not told what it lost", verify.Replica, func(p *play) { drop(part(p, 0), 1) }},
		{"a part clears what another has gained", verify.Replica, func(p *play) {
			part(p, 0).Events[1] = clearing(between("b", ""))
			part(p, 0).Events[1].At, part(p, 0).Events[2].At, part(p, 1).Events[5].At = 550, 551, 560
		}},
		{"a moved key does not come", verify.Replica, func(p *play) { drop(part(p, 1), 2) }},
		{"a new part skips what was not acknowledged", verify.Resume, func(p *play) { part(p, 1).Events[0].TS = 28 }},
		{"a watermark below the old parts'", verify.Monotonic, func(p *play) { part(p, 0).Events[2] = watermark(49) }},
		{"a part that still exists is refused", verify.Errors, func(p *play) {
			p.third.Events, p.third.Code, p.third.Ended = nil, codes.InvalidArgument, 420
		}},
		{"a new generation", verify.Start, func(p *play) { p.Generations[1].Number = 2 }},
		{"an old part's consumer goes on", verify.Takeover, func(p *play) {
			p.Generations[1].Streams[0].Events[1].At, p.Generations[1].Streams[0].Events[2].At = 580, 581
			p.third.Via, p.third.Ended, p.third.Events[1].Asked, p.third.Events[1].At, p.third.Events[2].At = record.Direct, 600, 540, 541, 542
		}},
	})
}

func TestASeekClearsTheCopy(t *testing.T) {
	// The consumer had the row, and missed its delete.
	sought := func() *play {
		p := newPlay()
		p.g.Streams, p.g.Superseded, p.first.Code = p.g.Streams[:1], 200, 0
		p.Generations = append(p.Generations, &record.Generation{
			Subscription: "s", Keys: p.g.Keys, Snapshot: true, EarliestTS: 42, LatestTS: 42, Number: 2, StartTS: 42, Parts: p.g.Parts, KeepsCopies: true,
			Streams: []*record.Stream{{Consumer: 1, Via: record.Direct, Began: 500, Ended: 590, Events: []record.Event{
				{Kind: record.Opened, TS: 42, Snapshot: true}, clearing(p.g.Keys), rows(snapshotRow("alice", 42, "-5"), snapshotRow("bob", 42, "5")), finished(42), watermark(50),
			}}},
		})
		return p
	}
	checkVariations(t, sought, []variation{{"a deleted key stays", verify.Replica, func(p *play) { drop(p.Generations[1].Streams[0], 1) }}})
}
