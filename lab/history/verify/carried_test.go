package verify_test

import (
	"slices"
	"testing"

	"google.golang.org/grpc/codes"

	"github.com/fairfeed/fairfeed/lab/history/record"
	"github.com/fairfeed/fairfeed/lab/history/verify"
)

// follow adds a generation of one stream that begins at ts, after a seek with no snapshot at 400.
func (p *play) follow(ts uint64, events ...record.Event) *record.Generation {
	last := p.Generations[len(p.Generations)-1]
	began := record.Time(400 * len(p.Generations))
	last.Superseded, last.Replaced = began, began+10
	g := &record.Generation{
		Subscription: "s", Keys: p.g.Keys, PreviousValues: true, EarliestTS: ts, LatestTS: ts, Number: last.Number + 1, StartTS: ts, Parts: p.g.Parts,
		Streams: []*record.Stream{{Consumer: 1 + len(p.Generations), Via: record.Direct, Began: began + 100, Ended: began + 190, Events: events}},
	}
	p.Generations = append(p.Generations, g)
	return g
}

func rollingRows(from, ts uint64, list ...record.Row) []record.Event {
	return []record.Event{{Kind: record.Opened, TS: from, Snapshot: true}, rows(list...), {Kind: record.SnapshotFinished, TS: ts}, watermark(50)}
}

func TestASeekCarriesAnUnfinishedSnapshotOn(t *testing.T) {
	row := record.Row{Key: "idle", TS: 46, Op: record.Snapshot, Value: "row"}
	sought := func() *play {
		p := newPlay()
		p.Initial, p.Final, p.Accounts, p.Transactions = values{"idle": "row"}, values{"idle": "row"}, nil, nil
		p.first.Events, p.first.Code = p.first.Events[:1], codes.OK
		p.g.Streams, p.g.Acks = p.g.Streams[:1], nil
		p.follow(45, rollingRows(45, 45, row)...)
		return p
	}
	checkVariations(t, sought, []variation{
		{"the row comes", "", func(*play) {}},
		{"it comes in a batch", "", func(p *play) {
			s := p.Generations[1].Streams[0]
			s.Via, s.Events = record.Batched, []record.Event{{Kind: record.Opened, TS: 45}, rows(row), watermark(50)}
		}},
		{"it is dropped", verify.Snapshot, func(p *play) {
			p.Generations[1].Streams[0].Events = []record.Event{{Kind: record.Opened, TS: 45}, watermark(50)}
		}},
		{"it comes though the snapshot was acknowledged", verify.Snapshot, func(p *play) {
			p.first.Events = rollingRows(10, 10, record.Row{Key: "idle", TS: 10, Op: record.Snapshot, Value: "row"})
			p.g.Acks = []record.Ack{{Place: record.Place{Event: 3}, Began: 150, Ended: 160, Confirmed: true}}
		}},
	})
}

func TestAnOutdatedImportBringsEveryRow(t *testing.T) {
	changes := func(p *play) []record.Row { return p.second.Events[1].Rows }
	imported := func() *play {
		p := newPlay()
		p.follow(45, record.Event{Kind: record.Opened, TS: 45}, watermark(50)).Deleted = true
		accounts := []record.Row{{Key: "alice", TS: 46, Op: record.Snapshot, Value: "-5"}, {Key: "bob", TS: 46, Op: record.Snapshot, Value: "5"}}
		g := p.follow(10, rollingRows(25, 10, append(accounts, changes(p)...)...)...)
		g.Number, g.Snapshot, g.Restores = 1, true, &record.Export{Period: record.Period{Began: 170, Ended: 180}}
		return p
	}
	checkVariations(t, imported, []variation{
		{"they come", "", func(*play) {}},
		{"it only goes on", verify.Replica, func(p *play) {
			p.Generations[2].Streams[0].Events = []record.Event{{Kind: record.Opened, TS: 25}, rows(changes(p)...), watermark(50)}
		}},
	})
}

func TestAPeekThatOutlivesAnOutdatedImportIsJudgedByItsRefill(t *testing.T) {
	const refill = 46
	outlived := func() *play {
		p := newPlay()
		p.follow(45, record.Event{Kind: record.Opened, TS: 45}, watermark(50)).Deleted = true
		accounts := []record.Row{{Key: "alice", TS: 46, Op: record.Snapshot, Value: "-5"}, {Key: "bob", TS: 46, Op: record.Snapshot, Value: "5"}}
		events := rollingRows(25, 10, append(accounts, p.second.Events[1].Rows...)...)
		events[0].Edition, events[0].Epoch = refill, 300+refill
		g := p.follow(10, events...)
		g.Number, g.Edition, g.Snapshot, g.Restores = 1, refill, true, &record.Export{Period: record.Period{Began: 170, Ended: 180}}
		peek := *g.Streams[0]
		peek.Consumer, peek.Peek, peek.Began, peek.Events = 9, true, 300, slices.Clone(events)
		p.g.Streams = append(p.g.Streams, &peek)
		return p
	}
	peek := func(p *play) *record.Stream { return p.g.Streams[len(p.g.Streams)-1] }
	checkVariations(t, outlived, []variation{
		{"its rows come", "", func(*play) {}},
		{"one is wrong", verify.Genuine, func(p *play) {
			peek(p).Events[1].Rows = slices.Clone(peek(p).Events[1].Rows)
			peek(p).Events[1].Rows[0].Value = "wrong"
		}},
		{"no import made its edition", verify.Edits, func(p *play) { peek(p).Events[0].Edition-- }},
		{"it is no peek", verify.Edits, func(p *play) { peek(p).Peek = false }},
	})
}

func TestAStoredPositionMustGoBackBehindAReplay(t *testing.T) {
	reader := func(p *play) *record.Stream { return p.Generations[2].Streams[0] }
	imported := func() *play {
		p := newPlay()
		p.Initial, p.Final, p.Accounts, p.Transactions = nil, nil, nil, nil
		p.first.Events, p.first.Code = []record.Event{{Kind: record.Opened, TS: 10}, watermark(28)}, codes.OK
		p.g.Snapshot, p.g.Streams, p.g.Acks = false, p.g.Streams[:1], nil
		p.follow(20, record.Event{Kind: record.Opened, TS: 20}).Deleted = true
		g := p.follow(10, record.Event{Kind: record.Opened, TS: 20}, watermark(50))
		g.Number, g.Restores = 1, &record.Export{Period: record.Period{Began: 170, Ended: 180}}
		reader(p).From, reader(p).Inherited = &record.Place{Event: 1}, true
		return p
	}
	// loses has a second stream from the stored position end for lost history, after that many events.
	loses := func(events int, safePoint uint64) func(*play) {
		return func(p *play) {
			s := *reader(p)
			s.Peek, s.Consumer, s.Events, s.Code, s.SafePoint = true, 9, s.Events[:events], codes.OutOfRange, safePoint
			p.Generations[2].Streams = append(p.Generations[2].Streams, &s)
		}
	}
	checkVariations(t, imported, []variation{
		{"it does", "", func(*play) {}},
		{"the replay's history is gone", "", loses(1, 21)},
		{"it is gone before the stream opens", "", loses(0, 21)},
		{"the store has the replay's history", verify.Errors, loses(1, 20)},
		{"it has that before the stream opens", verify.Errors, loses(0, 20)},
		{"it has the history above a later checkpoint", verify.Errors, loses(2, 50)},
		{"it stays", verify.Resume, func(p *play) { reader(p).Events[0].TS = 28 }},
		{"it goes further back than the replay", verify.Resume, func(p *play) { reader(p).Events[0].TS = 15 }},
		{"it goes behind the start", verify.Resume, func(p *play) { reader(p).Events[0].TS = 9 }},
	})
}
