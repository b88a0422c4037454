package verify_test

import (
	"slices"
	"testing"

	"github.com/fairfeed/fairfeed/lab/history/record"
	"github.com/fairfeed/fairfeed/lab/history/verify"
)

func TestASeekExcusesACopyOfTablesOnlyFromTheChangesThatItSkips(t *testing.T) {
	// It goes from 29 to 45: past an insert and a delete, and past the rename that brings a table.
	sought := func() *play {
		p := newTypedPlay()
		events := slices.Concat([]record.Event{
			{Kind: record.Opened, TS: 45, Snapshot: true},
			{Kind: record.Tables, Tables: []*record.Definition{p.change(addColumn).After, p.change(renameIn).After}},
		}, p.first.Events[renamedRows:])
		p.first.Events, p.g.Streams = p.first.Events[:addColumn], p.g.Streams[:1]
		g := p.follow(45, events...)
		g.Tables, g.KeepsCopies, g.CalledTS = p.g.Tables, true, 46
		p.RowWrites[3].CommitTS = 33 // The renamed table's row is written in that stretch too.
		return p.play
	}
	checkVariations(t, sought, []variation{
		{"the renamed table's rows come", "", func(*play) {}},
		{"they do not", verify.Replica, func(p *play) { p.Generations[1].Streams[0].Events[2].TypedRows = nil }},
		{"an older row goes", verify.Replica, func(p *play) {
			s := p.Generations[1].Streams[0]
			s.Events = slices.Insert(s.Events, 2, record.Event{Kind: record.Clear, Keys: new(record.Share), IDs: []int64{7}})
		}},
	})
}

func TestARescanMustBringRowsThatTheCopyHasAlready(t *testing.T) {
	rescanned := func() *play {
		p := newTypedPlay()
		p.g.Edits = []record.Edit{{
			Period: record.Period{Began: 300, Ended: 310}, Tables: p.g.Tables, RescanTables: []string{"shop.items"}, CalledTS: 104, Edition: 105, Parts: p.g.Parts,
		}}
		row := *p.row(renamedRows)
		row.TS = 106
		p.g.Streams = append(p.g.Streams, &record.Stream{
			Via: record.Direct, Began: 400, Ended: 450, From: &record.Place{Stream: 1, Event: len(p.second.Events) - 1},
			Events: []record.Event{
				{Kind: record.Opened, TS: 80, Edition: 105, Epoch: 105, Snapshot: true},
				{Kind: record.Tables, Tables: []*record.Definition{p.change(renameIn).After, p.change(importEnds).After}},
				{Kind: record.Rows, TypedRows: []record.TypedRow{row}}, {Kind: record.SnapshotFinished}, watermark(110),
			},
		})
		return p.play
	}
	checkVariations(t, rescanned, []variation{
		{"they come", "", func(*play) {}},
		{"they do not", verify.Replica, func(p *play) { p.g.Streams[2].Events[2].TypedRows = nil }},
	})
}
