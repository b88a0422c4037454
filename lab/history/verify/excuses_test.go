package verify_test

import (
	"slices"
	"testing"

	"google.golang.org/grpc/codes"

	"github.com/fairfeed/fairfeed/lab/history/record"
	"github.com/fairfeed/fairfeed/lab/history/verify"
)

func TestOnlyTheLastReleasesStalePreviousValuesAreExcused(t *testing.T) {
	stale := func() *play {
		p := newPlay()
		p.Transactions[3].StartTS, p.Transactions[3].Unlocked, p.UpgradedTS = 29, []string{"row"}, 33
		p.second.Events[1].Rows[1].Previous = "old"
		return p
	}
	checkVariations(t, stale, []variation{
		{"it began after the upgrade", verify.Previous, func(p *play) { p.UpgradedTS = 28 }},
		{"its key was locked", verify.Previous, func(p *play) { p.Transactions[3].Unlocked = nil }},
		{"the value was gone by its start", verify.Previous, func(p *play) { p.Transactions[3].StartTS = 31 }},
	})
}

func TestAnImportMustReplayWhatWasReplayedSinceItsExport(t *testing.T) {
	from := func(p *play, ts uint64) []record.Event {
		return []record.Event{{Kind: record.Opened, TS: ts}, p.second.Events[1], watermark(50)}
	}
	imported := func() *play {
		p := newPlay()
		first := p.first.Events
		p.g.Snapshot, first[0].Snapshot, first[1], first[2] = false, false, position(10), position(10)
		p.follow(22, from(p, 22)...).Deleted = true
		g := p.follow(10, from(p, 22)...)
		g.Number, g.Restores = 1, &record.Export{Period: record.Period{Began: 170, Ended: 180}}
		return p
	}
	checkVariations(t, imported, []variation{
		{"it goes on from the export", verify.Resume, func(p *play) { p.Generations[2].Streams[0].Events = from(p, 25) }},
	})
}

func TestBatchesLeaveOutJustWhatFormerPartsStored(t *testing.T) {
	transfer, later := newPlay().first.Events[3], newPlay().second.Events[1]
	divided := func() *play {
		p := newPlay()
		p.first.Via, p.first.Code, p.first.Events = record.Batched, codes.OK, []record.Event{{Kind: record.Opened, TS: 10}, transfer, watermark(25)}
		p.g.Snapshot, p.g.Streams, p.g.Acks = false, p.g.Streams[:1], nil
		g := p.follow(10, record.Event{Kind: record.Opened, TS: 10, Edition: 26}, rows(), later, watermark(50))
		g.Number, g.Edition, g.KeepsCopies, g.Streams[0].Via = 1, 26, true, record.Batched
		g.Divides = &record.Edit{Keys: g.Keys, ChangesOnly: true, Edition: 26, Parts: g.Parts}
		return p
	}
	// imported puts an import, whose consumer reads nothing, before the change of parts.
	imported := func(p *play) {
		between := *p.g
		between.Streams, between.KeepsCopies, between.Restores = nil, true, &record.Export{Period: record.Period{Began: 1, Ended: 2}}
		p.g.Deleted, p.Generations = true, slices.Insert(p.Generations, 1, &between)
	}
	checkVariations(t, divided, []variation{
		{"it was stored before an import", "", imported},
		{"another is left out after an import", verify.Complete, func(p *play) { p.Generations[1].Streams[0].Events[2] = rows(); imported(p) }},
		{"a stored change comes again", verify.Batches, func(p *play) { p.Generations[1].Streams[0].Events[1] = transfer }},
		{"another is left out", verify.Complete, func(p *play) { p.Generations[1].Streams[0].Events[2] = rows() }},
	})
}

func TestARestoredEtcdMayTakeALateAcknowledgementOfASessionInItsBackup(t *testing.T) {
	recovered := func() *play {
		p := newPlay()
		p.g.Deleted, p.g.LostEtcd = true, true
		p.g.Acks = append(p.g.Acks, record.Ack{Place: record.Place{Stream: 1, Event: 2}, Began: 280, Ended: 285})
		g := p.follow(10, p.third.Events[0], p.third.Events[1], watermark(50))
		g.Number, g.Snapshot, g.LostTS, g.Restores = 1, true, 45, &record.Export{Period: record.Period{Began: 210, Ended: 220}}
		g.Backup = new(g.Restores.Period)
		return p
	}
	checkVariations(t, recovered, []variation{
		{"its session is younger than the backup", verify.Resume, func(p *play) { p.Generations[1].Backup = &record.Period{Began: 170, Ended: 180} }},
		{"etcd came back empty", verify.Resume, func(p *play) { p.Generations[1].Backup = nil }},
		{"it was refused", verify.Resume, func(p *play) { p.g.Acks[1].Refused = true }},
		{"its session had been replaced", verify.Resume, func(p *play) { p.third.Consumer, p.third.Reconnect = 7, false }},
		{"it was answered before the loss", verify.Resume, func(p *play) { p.g.Acks[1].Confirmed = true }},
		{"etcd was not lost", verify.Resume, func(p *play) { p.g.LostEtcd = false }},
	})
}
