package verify_test

import (
	"testing"

	"github.com/fairfeed/fairfeed/lab/history/record"
	"github.com/fairfeed/fairfeed/lab/history/verify"
)

// midScanPlay has a sink whose snapshot at 10 has brought one of two idle rows, when a call with no snapshot starts it again at 35.
// That skips the transfer and the put, unless it is a move.
func midScanPlay(destination record.Destination, cause record.Cause) *play {
	p := newPlay()
	p.Generations, p.Accounts = nil, nil
	p.Initial, p.Final = values{"idle": "a", "still": "b"}, values{"idle": "a", "still": "b", "alice": "-5", "bob": "5"}
	p.Transactions = p.Transactions[:1]
	all := p.g.Parts[0]
	first := &record.Sink{Destination: destination, Partitions: 1, Epochs: []record.Epoch{epoch(record.Created, created, 1, 10, all.Whole, all)}}
	p.Sinks = []*record.Sink{first}
	p.append(record.Delivery{Epoch: created, Generation: 1, Session: 1, ResumeTS: 10, Rows: []record.Row{snapshotRow("idle", 10, "a")}})
	p.addRead(11, 1, []uint64{0}, put("idle", 10, "a", ""))

	next, rest := epoch(cause, sought, 2, 35, all.Whole, all), []record.Row{snapshotRow("still", 43, "b")}
	next.NoSnapshot, next.AckedTS = true, 10
	if cause == record.Moved {
		next.StartTS, first.Left, rest = 10, true, append(rest, put("alice", 20, "-5", ""), put("bob", 20, "5", ""))
		p.Sinks = []*record.Sink{{Destination: destination, Partitions: 1}}
	}
	p.Sinks[0].Epochs = append(p.Sinks[0].Epochs, next)
	p.append(record.Delivery{Epoch: sought, Generation: 2, Session: 2, Rows: rest, Watermark: 50})
	p.addRead(44, 2, []uint64{50}, rest...)
	p.withhold(len(p.Sinks[0].Reads) - 1)
	if cause == record.Moved {
		p.Sinks = []*record.Sink{first, p.Sinks[0]}
	}
	return p
}

func TestACallWithNoSnapshotDropsNoScan(t *testing.T) {
	for _, destination := range []record.Destination{record.Webhook, record.Kafka, record.Files, record.Postgres} {
		for _, cause := range []record.Cause{record.Sought, record.Moved} {
			t.Run(string(destination)+" "+string(cause), func(t *testing.T) {
				broken := verify.Replica
				if destination == record.Postgres {
					broken = verify.Table
				}
				checkVariations(t, func() *play { return midScanPlay(destination, cause) }, []variation{
					{"the rest of the scan is dropped", broken, func(p *play) {
						s := p.Sinks[len(p.Sinks)-1]
						d, read := &s.Deliveries[len(s.Deliveries)-1], &s.Reads[len(s.Reads)-1]
						d.Rows, read.Rows = d.Rows[1:], read.Rows[1:]
					}},
					{"a row that was not delivered counts as delivered", broken, func(p *play) { p.delivery(0).Rows, p.read(0).Rows = nil, nil }},
				})
			})
		}
	}
}

func TestASeekSkipsOnlyWhatWasNotAcknowledged(t *testing.T) {
	checkVariations(t, func() *play { return midScanPlay(record.Files, record.Sought) }, []variation{
		{"a folder that lacks acknowledged changes goes on", verify.Replica, func(p *play) { p.Sinks[0].Epochs[1].AckedTS = 25 }},
	})
	checkVariations(t, func() *play { return midScanPlay(record.Postgres, record.Sought) }, []variation{
		{"a table that skipped changes is said to be whole", verify.Table, func(p *play) { p.read(1).Progress[0] = record.Progress{Watermark: 50, Generation: 2} }},
	})
}

func TestARestoredFolderNeedNotListWhatARefillReplaces(t *testing.T) {
	// Bob changes at 66, and the marker that listed that is lost.
	refilled := func() *play {
		p := sinkPlay(record.Files)()
		p.Accounts, p.Final["bob"] = nil, "6"
		p.Transactions = append(p.Transactions, record.Transaction{StartTS: 65, CommitTS: 66, Writes: values{"bob": "6"}})
		p.importBob(snapshotRow("bob", 72, "6"))
		p.Sinks[0].Epochs[3].ExportedTS, p.Sinks[0].Reread = []uint64{67}, true
		return p
	}
	checkVariations(t, refilled, []variation{
		{"nothing was restored", verify.Complete, func(p *play) { p.Sinks[0].Reread = false }},
		{"the change is above the exported position", verify.Complete, func(p *play) { p.Sinks[0].Epochs[3].ExportedTS[0] = 65 }},
		{"the change is below only another part's position", verify.Complete, func(p *play) {
			e := &p.Sinks[0].Epochs[3]
			e.Parts, e.ExportedTS = []record.Share{{Whole: between("", "c")}, {Whole: between("c", "")}}, []uint64{65, 67}
			p.delivery(7).Parts = 2
		}},
	})
}

func TestOnlyARescanMakesAnExactSnapshotRoll(t *testing.T) {
	// seekBack returns to 42 with an exact snapshot, one row of which is as of 81.
	seekBack := func(p *play) {
		p.Sinks[0].Epochs = append(p.Sinks[0].Epochs, epoch(record.Sought, 80, 3, 42, p.g.Keys, p.g.Parts...))
		p.append(record.Delivery{Epoch: 80, Generation: 3, Session: 5, Clears: cleared(p.g.Keys, 0), Watermark: 85,
			Rows: []record.Row{snapshotRow("alice", 42, "-5"), snapshotRow("bob", 81, "5")}})
	}
	moveAndSeekBack := func(p *play) {
		old := p.Sinks[0]
		p.Sinks[0] = &record.Sink{Destination: old.Destination, Partitions: 1, Epochs: []record.Epoch{epoch(record.Moved, 75, 3, 65, p.g.Keys, p.g.Parts...)}}
		seekBack(p)
		old.Left, p.Sinks = true, []*record.Sink{old, p.Sinks[0]}
	}
	checkVariations(t, sinkPlay(record.Webhook), []variation{
		{"behind a rescan", "", func(p *play) { p.rescanBob(); seekBack(p) }},
		{"behind a rescan at an earlier destination", "", func(p *play) { p.rescanBob(); moveAndSeekBack(p) }},
		{"behind an outdated import", "", func(p *play) { p.importBob(snapshotRow("bob", 72, "5")); seekBack(p) }},
		{"behind a move", verify.Genuine, moveAndSeekBack},
		{"behind the import of a current export", verify.Genuine, func(p *play) {
			e := epoch(record.Imported, 70, 2, 42, p.g.Keys, p.g.Parts...)
			e.Restores = 1
			p.change(e)
			seekBack(p)
		}},
	})
}

func TestEditionsOfARepeatedSeek(t *testing.T) {
	opens := func(generation, edition uint64) func(*play) {
		return func(p *play) {
			g := p.follow(45, record.Event{Kind: record.Opened, TS: 45, Generation: generation, Edition: edition, Epoch: 300}, watermark(50))
			g.CalledTS, g.Retried, g.LastNumber = 46, true, 3
		}
	}
	checkVariations(t, newPlay, []variation{
		{"the other try made an edition", "", opens(3, 47)},
		{"the answered try has another edition", verify.Edits, opens(2, 47)},
		{"an edition from before the seek, which nobody made", verify.Edits, opens(3, 44)},
		{"an edition from after its epoch", verify.Edits, opens(3, 301)},
	})
}
