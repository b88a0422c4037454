package verify_test

import (
	"testing"

	"github.com/fairfeed/fairfeed/lab/history/record"
	"github.com/fairfeed/fairfeed/lab/history/verify"
)

func gone(key string) record.Row { return record.Row{Key: key, Op: record.Delete} }

func (p *play) read(i int) *record.Read { return &p.Sinks[0].Reads[i] }

// addRead adds a read that finds some rows changed, and a watermark for each part.
func (p *play) addRead(at record.Time, generation uint64, watermarks []uint64, changed ...record.Row) {
	read := record.Read{Period: record.Period{Began: at, Ended: at}, Rows: changed}
	for part, watermark := range watermarks {
		read.Progress = append(read.Progress, record.Progress{Part: part, Watermark: watermark, Generation: generation})
	}
	p.Sinks[0].Reads = append(p.Sinks[0].Reads, read)
}

// tablePlay reads a table after the snapshot, the transfer and the put, and then in the midst of a seek's snapshot and after it.
func tablePlay() *play {
	p := sinkPlay(record.Postgres)()
	p.Sinks[0].Deliveries = nil
	p.addRead(11, 1, []uint64{15}, put("row", 10, "old", ""))
	p.addRead(12, 1, []uint64{25}, put("alice", 20, "-5", ""), put("bob", 20, "5", ""))
	p.addRead(13, 1, []uint64{35}, put("row", 30, "new", ""))
	p.addRead(43, 2, []uint64{0}, gone("row"), gone("bob"), put("alice", 42, "-5", ""))
	p.addRead(44, 2, []uint64{50}, put("bob", 42, "5", ""))
	return p
}

// withhold turns the watermarks of a read into partial ones.
func (p *play) withhold(i int) {
	for part, progress := range p.read(i).Progress {
		p.read(i).Progress[part].Watermark, p.read(i).Progress[part].Partial = 0, progress.Watermark
	}
}

// addBobForChanges removes bob and adds him again with no scan, in read 6. He does not change afterwards.
func (p *play) addBobForChanges() {
	p.removeBob()
	p.addRead(62, 2, []uint64{63}, gone("bob"))
	e := epoch(record.Changed, 70, 2, 42, p.g.Keys, p.g.Parts...)
	e.ChangesOnly, e.ReturnedTS = true, 71
	p.change(e)
	p.addRead(72, 2, []uint64{75})
}

func TestTables(t *testing.T) {
	checkVariations(t, tablePlay, []variation{
		{"a removal that takes a while", "", func(p *play) {
			p.removeBob()
			p.addRead(61, 2, []uint64{62})
			p.addRead(62, 2, []uint64{63}, gone("bob"))
		}},
		{"parts at different watermarks", "", func(p *play) { p.moveBob(); p.addRead(61, 2, []uint64{62, 70}) }},
		{"a key that was added with no scan is lacking", "", func(p *play) { p.addBobForChanges(); p.withhold(6) }},
		{"a watermark is withheld before the keys change", "", func(p *play) {
			e := epoch(record.Changed, changed, 2, 42, between("", "b"), p.g.Parts...)
			e.ChangesOnly = true
			p.change(e)
			p.addRead(61, 2, []uint64{55})
			p.addRead(62, 2, []uint64{63}, gone("bob"))
			p.withhold(5)
			p.withhold(6)
		}},
		{"a restore takes commits back", "", func(p *play) {
			p.addRead(45, 2, []uint64{49})
			p.addRead(46, 2, []uint64{55})
			p.read(5).Restored = true
		}},

		{"a table that lacks an added key is said to be whole", verify.Table, (*play).addBobForChanges},
		{"a watermark is withheld for ever", verify.Table, func(p *play) { p.withhold(4) }},
		{"a watermark is withheld for a while, for no reason", verify.Table, func(p *play) { p.withhold(1) }},
		{"a watermark is withheld for a repeated change that a snapshot has made good", verify.Table, func(p *play) {
			p.addBobForChanges()
			p.withhold(6)
			p.Sinks[0].Epochs[3].Retried = true
			p.change(epoch(record.Sought, 80, 3, 80, p.g.Keys, p.g.Parts...))
			p.addRead(82, 3, []uint64{85}, put("alice", 80, "-5", ""), put("bob", 80, "5", ""))
			p.addRead(83, 3, []uint64{86})
			p.withhold(7)
		}},
		{"a restored table goes on with a hole", verify.Table, func(p *play) {
			p.addRead(45, 1, []uint64{15}, put("row", 10, "old", ""), gone("alice"), gone("bob"))
			p.addRead(46, 2, []uint64{55})
			p.read(5).Restored = true
		}},
		{"half a transfer", verify.Bank, func(p *play) { p.read(1).Rows = p.read(1).Rows[:1] }},
		{"a watermark while a snapshot loads", verify.Bank, func(p *play) { p.read(3).Progress[0].Watermark = 42 }},
		{"a lost change", verify.Table, func(p *play) { p.read(2).Rows = nil }},
		{"a row ahead of the watermark", verify.Table, func(p *play) { p.read(2).Progress[0].Watermark = 29 }},
		{"a delete ahead of the watermark", verify.Table, func(p *play) { p.read(2).Rows[0] = gone("row") }},
		{"a seek that clears nothing", verify.Table, func(p *play) { p.read(3).Rows = p.read(3).Rows[1:] }},
		{"a removed key stays", verify.Table, func(p *play) { p.removeBob(); p.addRead(61, 2, []uint64{62}) }},
		{"a key goes before its removal was asked for", verify.Table, func(p *play) { p.removeBob(); p.addRead(50, 2, []uint64{55}, gone("bob")) }},
		{"a new part has no progress row", verify.Delivered, func(p *play) { p.moveBob(); p.addRead(61, 2, []uint64{62}) }},
		{"a leaked rollback while it is not whole", verify.Genuine, func(p *play) { p.read(3).Rows[2].Value = "rolled back" }},
		{"a crash takes a commit back", verify.Monotonic, func(p *play) { p.addRead(45, 2, []uint64{49}) }},
		{"a stall", verify.Delivered, func(p *play) { p.read(4).Progress[0].Watermark = 44 }},
	})
}
