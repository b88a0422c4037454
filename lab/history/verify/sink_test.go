package verify_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/fairfeed/fairfeed/lab/history/record"
	"github.com/fairfeed/fairfeed/lab/history/verify"
)

// The epochs of sinkPlay.
const created, sought, changed = 10, 42, 60

func epoch(cause record.Cause, number, generation, startTS uint64, keys record.Ranges, parts ...record.Share) record.Epoch {
	edit := record.Edit{Period: record.Period{Began: record.Time(number)}, Keys: keys, Edition: number, Parts: parts}
	return record.Epoch{Cause: cause, Earliest: number - 1, Latest: number + 1, Edit: edit, Generation: generation, StartTS: startTS}
}

func cleared(keys record.Ranges, beforeTS uint64) []record.Cleared {
	return []record.Cleared{{Keys: record.Share{Whole: keys}, BeforeTS: beforeTS}}
}

// tombstones returns the deletes that stand for a clear in Kafka, and nothing for another destination.
func (p *play) tombstones(ts uint64, keys ...string) (deletes []record.Row) {
	for _, key := range keys {
		if p.Sinks[0].Destination == record.Kafka {
			deletes = append(deletes, record.Row{Key: key, TS: ts, Op: record.Delete})
		}
	}
	return deletes
}

// sinkPlay adds a sink that delivers the snapshot, the transfer and the put, and after a seek at 42 the rows that are left.
func sinkPlay(destination record.Destination) func() *play {
	return func() *play {
		p := newPlay()
		all := p.g.Parts[0]
		p.Sinks = []*record.Sink{{Destination: destination, PreviousValues: true, Partitions: 1, Epochs: []record.Epoch{
			epoch(record.Created, created, 1, 10, all.Whole, all), epoch(record.Sought, sought, 2, 42, all.Whole, all),
		}}}
		p.append(record.Delivery{Epoch: created, Generation: 1, Session: 1, ResumeTS: 10, Rows: []record.Row{snapshotRow("row", 10, "old")}})
		p.append(record.Delivery{Epoch: created, Generation: 1, Session: 1, Rows: []record.Row{put("alice", 20, "-5", ""), put("bob", 20, "5", "")}, Watermark: 25})
		p.append(record.Delivery{Epoch: created, Generation: 1, Session: 2, Rows: []record.Row{put("row", 30, "new", "old")}, Watermark: 35})
		p.append(record.Delivery{Epoch: sought, Generation: 2, Session: 3, ResumeTS: 42, Clears: cleared(all.Whole, 0), Rows: p.tombstones(0, "alice", "bob", "row")})
		p.append(record.Delivery{Epoch: sought, Generation: 2, Session: 3, Rows: []record.Row{snapshotRow("alice", 42, "-5"), snapshotRow("bob", 42, "5")}, Watermark: 50})
		return p
	}
}

// append fills in what a delivery's destination and the last epoch imply.
func (p *play) append(d record.Delivery) {
	s := p.Sinks[0]
	d.Parts, d.RequestID, d.ResumeTS = len(s.Epochs[len(s.Epochs)-1].Parts), fmt.Sprint(len(s.Deliveries)), max(d.ResumeTS, d.Watermark)
	if s.Destination != record.Files {
		d.ResumeTS = 0
	}
	s.Deliveries = append(s.Deliveries, d)
}

func (p *play) delivery(i int) *record.Delivery { return &p.Sinks[0].Deliveries[i] }

// deliver inserts some rows before the delivery at an index, in a request or marker of their own.
func (p *play) deliver(at int, session uint64, list ...record.Row) {
	before := p.delivery(at - 1)
	d := record.Delivery{Epoch: before.Epoch, Parts: before.Parts, Generation: before.Generation, ResumeTS: before.ResumeTS, Session: session, Rows: list}
	d.RequestID = fmt.Sprint("added ", len(p.Sinks[0].Deliveries))
	p.Sinks[0].Deliveries = slices.Insert(p.Sinks[0].Deliveries, at, d)
}

// repeatAtEnd has a delivery land once more, after all others.
func (p *play) repeatAtEnd(i int) {
	p.Sinks[0].Deliveries = append(p.Sinks[0].Deliveries, *p.delivery(i))
}

// change adds an epoch, whose deliveries follow.
func (p *play) change(e record.Epoch, deliveries ...record.Delivery) {
	p.Sinks[0].Epochs = append(p.Sinks[0].Epochs, e)
	for _, d := range deliveries {
		d.Epoch, d.Generation, d.Session = e.Edition, 2, 4
		p.append(d)
	}
}

// rescanBob and the next two each make deliveries 5 and 6.
func (p *play) rescanBob() {
	e := epoch(record.Changed, changed, 2, 42, p.g.Keys, p.g.Parts...)
	e.Rescan = between("b", "c")
	p.change(e,
		record.Delivery{ResumeTS: 60, Clears: cleared(e.Rescan, 61), Rows: p.tombstones(60, "bob")},
		record.Delivery{Rows: []record.Row{snapshotRow("bob", 62, "5")}, Watermark: 65})
}

func (p *play) removeBob() {
	p.change(epoch(record.Changed, changed, 2, 42, between("", "b"), p.g.Parts...),
		record.Delivery{ResumeTS: 50, Clears: cleared(between("b", ""), 0), Rows: p.tombstones(0, "bob")},
		record.Delivery{Watermark: 65})
}

// addBobAgain undoes a removal at 70, and has bob change at 73.
func (p *play) addBobAgain(changesOnly bool, list ...record.Row) {
	p.removeBob()
	p.Accounts, p.Final["bob"] = nil, "6"
	p.Transactions = append(p.Transactions, record.Transaction{StartTS: 72, CommitTS: 73, Writes: values{"bob": "6"}})
	e := epoch(record.Changed, 70, 2, 42, p.g.Keys, p.g.Parts...)
	e.ChangesOnly, e.ReturnedTS = changesOnly, 71
	p.change(e, record.Delivery{Rows: list, Watermark: 75})
}

// importBob undoes a removal at 70, by importing an export from before it.
func (p *play) importBob(list ...record.Row) {
	p.removeBob()
	e := epoch(record.Imported, 70, 2, 42, p.g.Keys, p.g.Parts...)
	e.Restores = 1
	p.change(e, record.Delivery{Rows: list, Watermark: 75})
}

func (p *play) moveBob() {
	p.change(epoch(record.Changed, changed, 2, 42, p.g.Keys, record.Share{Whole: between("", "b")}, record.Share{Whole: between("b", "")}),
		record.Delivery{Part: 1, ResumeTS: 50, Clears: cleared(between("b", ""), 0), Rows: p.tombstones(0, "bob")},
		record.Delivery{Part: 1, Rows: []record.Row{snapshotRow("bob", 62, "5")}, Watermark: 65},
		record.Delivery{Watermark: 65})
}

func TestEverySink(t *testing.T) {
	for _, destination := range []record.Destination{record.Webhook, record.Kafka, record.Files} {
		t.Run(string(destination), func(t *testing.T) {
			checkVariations(t, sinkPlay(destination), []variation{
				{"a rolling row from after the start", "", func(p *play) { p.Sinks[0].Epochs[1].Rolling, p.delivery(4).Rows[0].TS = true, 44 }},
				{"a seek that took effect twice", "", func(p *play) {
					p.Sinks[0].Epochs[1].Retried, p.delivery(3).Generation, p.delivery(4).Generation = true, 3, 3
				}},
				{"a rescan", "", (*play).rescanBob},
				{"a removal", "", (*play).removeBob},
				{"a row stands for an added key's change", "", func(p *play) { p.addBobAgain(false, snapshotRow("bob", 74, "6")) }},
				{"a key that is added for its changes only", "", func(p *play) { p.addBobAgain(true, put("bob", 73, "6", "5")) }},
				{"an import of an export from before a removal", "", func(p *play) { p.importBob(snapshotRow("bob", 72, "5")) }},
				{"a change of parts", "", (*play).moveBob},
				{"a change of parts that took effect twice", "", func(p *play) {
					p.moveBob()
					p.Sinks[0].Epochs[2].Retried = true
					p.deliver(5, 3, snapshotRow("bob", 59, "5"))
					p.delivery(5).Epoch, p.delivery(5).Parts = changed-1, 2
				}},

				{"overlapping parts", verify.Parts, func(p *play) { p.moveBob(); p.Sinks[0].Epochs[2].Parts[0].Whole = p.g.Keys }},
				{"a lost change", verify.Complete, func(p *play) { p.delivery(1).Rows = p.delivery(1).Rows[1:] }},
				{"a lost snapshot row", verify.Replica, func(p *play) { p.delivery(0).Rows = nil }},
				{"a seek that clears nothing", verify.Replica, func(p *play) { p.delivery(3).Clears, p.delivery(3).Rows = nil, nil }},
				{"a clear that voids the rows after it", verify.Replica, func(p *play) { p.delivery(3).Clears[0].BeforeTS = 43 }},
				{"a rescanned row below its clear", verify.Replica, func(p *play) { p.rescanBob(); p.delivery(6).Rows[0].TS = 59 }},
				{"a rescanned row does not come", verify.Replica, func(p *play) { p.rescanBob(); p.delivery(6).Rows = nil }},
				{"a removed key is not cleared", verify.Replica, func(p *play) { p.removeBob(); p.delivery(5).Clears, p.delivery(5).Rows = nil, nil }},
				{"a part clears another's keys", verify.Replica, func(p *play) { p.moveBob(); p.delivery(5).Clears = cleared(p.g.Keys, 0) }},
				{"an added key does not come", verify.Replica, func(p *play) { p.addBobAgain(false) }},
				{"an added key's change is lost", verify.Complete, func(p *play) { p.addBobAgain(true) }},
				{"an import does not bring a removed key back", verify.Replica, func(p *play) { p.importBob() }},
				{"a moved key does not come", verify.Replica, func(p *play) { p.moveBob(); p.delivery(6).Rows = nil }},
				{"a removed key still comes", verify.Genuine, func(p *play) { p.removeBob(); p.deliver(6, 4, snapshotRow("bob", 62, "5")) }},
				{"a wrong value", verify.Genuine, func(p *play) { p.delivery(2).Rows[0].Value = "wen" }},
				{"a leaked rollback", verify.Genuine, func(p *play) { p.deliver(2, 1, put("row", 22, "rolled back", "old")) }},
				{"a wrong snapshot row", verify.Genuine, func(p *play) { p.delivery(0).Rows[0].Value = "new" }},
				{"an exact row from after the start", verify.Genuine, func(p *play) { p.delivery(4).Rows[0].TS = 44 }},
				{"a delete that no clear calls for", verify.Genuine, func(p *play) {
					p.removeBob()
					p.deliver(6, 4, record.Row{Key: "alice", Op: record.Delete})
				}},
				{"a wrong previous value", verify.Previous, func(p *play) { p.delivery(2).Rows[0].Previous = "" }},
				{"one version with two values", verify.Versions, func(p *play) { p.deliver(1, 1, snapshotRow("row", 10, "other")) }},
				{"an epoch that no call made", verify.Versions, func(p *play) { p.delivery(2).Epoch = 30 }},
				{"no epoch", verify.Versions, func(p *play) { p.delivery(0).Epoch = 0 }},
				{"a seek that keeps the epoch", verify.Versions, func(p *play) { p.delivery(3).Epoch, p.delivery(4).Epoch = created, created }},
				{"a watermark back after a move", verify.Monotonic, func(p *play) { p.delivery(2).Watermark = 24 }},
				{"a part that nobody made", verify.Parts, func(p *play) { p.delivery(3).Part = 1 }},
				{"a notice with the old number of parts", verify.Parts, func(p *play) { p.moveBob(); p.delivery(7).Parts = 1 }},
				{"a stall", verify.Delivered, func(p *play) { p.delivery(4).Watermark = 44 }},
				{"a new part that never starts", verify.Delivered, func(p *play) { p.moveBob(); p.delivery(7).Watermark = 0 }},
				{"a change that never takes effect", verify.Delivered, func(p *play) { p.change(epoch(record.Changed, changed, 2, 42, p.g.Keys, p.g.Parts...)) }},
			})
		})
	}
}

func TestWebhooks(t *testing.T) {
	checkVariations(t, sinkPlay(record.Webhook), []variation{
		{"a late put of a key that has gone", "", func(p *play) { p.repeatAtEnd(2) }},
		{"a late clear", "", func(p *play) { p.rescanBob(); p.repeatAtEnd(3); p.repeatAtEnd(5) }},
		{"a late row of a removed key", "", func(p *play) { p.removeBob(); p.repeatAtEnd(4) }},
		{"a late row of a part that has lost the key", "", func(p *play) { p.moveBob(); p.repeatAtEnd(4) }},
		{"a watermark before its clear has landed", verify.Replica, func(p *play) { slices.Reverse(p.Sinks[0].Deliveries[3:]) }},
		{"a clear that misses a row which lands after it", verify.Replica, func(p *play) {
			late := *p.delivery(2)
			late.Watermark, p.delivery(3).Clears = 0, cleared(between("", "c"), 0)
			p.Sinks[0].Deliveries = slices.Concat(p.Sinks[0].Deliveries[3:], []record.Delivery{late})
		}},
		{"a request's id is used for another", verify.Replay, func(p *play) { p.delivery(2).RequestID = p.delivery(0).RequestID }},
	})
}

func TestKafka(t *testing.T) {
	checkVariations(t, sinkPlay(record.Kafka), []variation{
		{"changes come again after a move", "", func(p *play) { p.deliver(2, 0, p.delivery(1).Rows...) }},
		{"a seek comes between a clear's deletes and its notice", "", func(p *play) { p.deliver(3, 0, p.tombstones(0, "bob")...) }},
		{"a leftover key is deleted with no notice", "", func(p *play) { p.removeBob(); p.delivery(5).Clears = nil; p.deliver(6, 0, p.tombstones(0, "bob")...) }},
		{"a key that is followed is deleted with no notice", verify.Genuine, func(p *play) { p.removeBob(); p.deliver(6, 0, p.tombstones(0, "alice")...) }},
		{"the sink leaves between a clear's deletes and its notice", "", func(p *play) {
			p.change(epoch(record.Changed, changed, 2, 42, p.g.Keys, p.g.Parts...), record.Delivery{Rows: p.tombstones(0, "bob")})
			p.change(epoch(record.Changed, 70, 2, 42, p.g.Keys, p.g.Parts...))
			p.Sinks[0].Left = true
		}},
		{"it leaves only after a watermark", verify.Genuine, func(p *play) {
			p.change(epoch(record.Changed, changed, 2, 42, p.g.Keys, p.g.Parts...), record.Delivery{Rows: p.tombstones(0, "bob"), Watermark: 65})
			p.Sinks[0].Left = true
		}},
		{"a former owner commits", verify.Fenced, func(p *play) { p.deliver(3, 1) }},
		{"a partition is late", verify.Replica, func(p *play) { p.repeatAtEnd(2) }},
		{"a clear with no deletes", verify.Replica, func(p *play) { p.delivery(3).Rows = nil }},
		{"a clear's delete after the row", verify.Replica, func(p *play) { p.rescanBob(); p.deliver(7, 0, p.tombstones(60, "bob")...) }},
		{"a key in the wrong partition", verify.Parts, func(p *play) { p.Sinks[0].Partitions = 7 }},
		{"a partition with no watermark", verify.Delivered, func(p *play) { p.Sinks[0].Partitions = 2 }},
	})
}

func TestFiles(t *testing.T) {
	checkVariations(t, sinkPlay(record.Files), []variation{
		{"a rolling row is read again", "", func(p *play) { p.Sinks[0].Epochs[0].Rolling = true; p.deliver(1, 1, p.delivery(0).Rows...) }},
		{"an exact row is listed twice", verify.Replay, func(p *play) { p.deliver(1, 1, p.delivery(0).Rows...) }},
		{"a change is listed twice", verify.Replay, func(p *play) { p.deliver(2, 2, p.delivery(1).Rows...) }},
		{"a change above the marker", verify.Batches, func(p *play) { p.delivery(1).ResumeTS = 19 }},
		{"a marker resumes past a change that it lacks", verify.Complete, func(p *play) { p.delivery(0).ResumeTS = 20 }},
		{"a former owner adds a marker", verify.Fenced, func(p *play) { p.deliver(3, 1) }},
	})
}
