package verify_test

import (
	"slices"
	"testing"

	"google.golang.org/grpc/codes"

	"github.com/fairfeed/fairfeed/lab/history/record"
	"github.com/fairfeed/fairfeed/lab/history/verify"
)

// variation changes a correct play. It breaks a promise, or none if that is empty.
type variation struct {
	name   string
	breaks verify.Promise
	vary   func(*play)
}

func checkVariations(t *testing.T, correct func() *play, variations []variation) {
	t.Helper()
	for _, v := range append(variations, variation{"as it is", "", func(*play) {}}) {
		p := correct()
		v.vary(p)
		violations := p.check()
		if v.breaks == "" && len(violations) > 0 {
			t.Errorf("%s is allowed, but the verdict is %v", v.name, violations)
		}
		if v.breaks != "" && !slices.ContainsFunc(violations, func(got verify.Violation) bool { return got.Promise == v.breaks }) {
			t.Errorf("%s must break %q, but the verdict is %v", v.name, v.breaks, violations)
		}
	}
}

func snapshotRow(key string, ts uint64, value record.Value) record.Row {
	return record.Row{Key: key, TS: ts, Op: record.Snapshot, Value: value}
}

func position(ts uint64) record.Event { return record.Event{Kind: record.Checkpoint, TS: ts} }

// handLate gives the first consumer one more row, which it asks for and gets at those times.
func (p *play) handLate(asked, at record.Time) {
	late := rows(put("row", 30, "new", "old"))
	late.Asked, late.At = asked, at
	p.first.Events, p.first.Ended = append(p.first.Events, late), at+1
}

func TestTakeovers(t *testing.T) {
	// The successor's first row comes at 202, its delete again at 302, and its last watermark at 303 or later.
	overwrite := func(p *play, asked record.Time) {
		p.handLate(asked, 310)
		p.third.Events[2].At = 320
	}
	checkVariations(t, newPlay, []variation{
		{"a row before the successor's first", "", func(p *play) { p.handLate(200, 201) }},
		{"a freeze with a row in hand", "", func(p *play) { overwrite(p, 201) }},
		{"a row that plain gRPC had buffered", "", func(p *play) { p.first.Via = record.GRPC; p.handLate(210, 211) }},
		{"a row after the successor was only told its part's keys", "", func(p *play) {
			p.second.Events[0].Keys, p.second.Events[1].At, p.second.Events[2].At = &p.g.Parts[0], 220, 221
			p.handLate(210, 211)
		}},
		{"a row after the successor was told to clear", verify.Takeover, func(p *play) {
			p.second.Events[1] = record.Event{Kind: record.Clear, Keys: &p.g.Parts[0]}
			p.handLate(210, 211)
		}},
		{"a row after the successor's first", verify.Takeover, func(p *play) { p.handLate(210, 211) }},
		{"an old row over a newer one", verify.Replica, func(p *play) { overwrite(p, 309) }},
		{"a row after the consumer of a new subscription of that name has one", verify.Takeover, func(p *play) {
			p.restore()
			next := p.Generations[1]
			next.Restores, next.Snapshot, next.EarliestTS, next.LatestTS, next.StartTS = nil, false, 25, 25, 25
			p.third.Via, p.third.Ended, p.third.Events[1].Asked, p.third.Events[1].At, p.third.Events[2].At = record.Direct, 600, 510, 511, 512
		}},
		{"a row after an import's consumer has one", verify.Takeover, func(p *play) {
			p.restore()
			p.third.Via, p.third.Ended, p.third.Events[1].Asked, p.third.Events[1].At, p.third.Events[2].At = record.Direct, 600, 510, 511, 512
		}},
	})
}

// restore deletes the subscription at 400, imports what was exported at 170, and reads that to the end.
func (p *play) restore() {
	p.g.Deleted, p.g.Superseded, p.g.Replaced = true, 400, 410
	p.Generations = append(p.Generations, &record.Generation{
		Subscription: "s", Keys: p.g.Keys, Snapshot: true, PreviousValues: true, EarliestTS: 10, LatestTS: 10, Number: 1, StartTS: 10, Parts: p.g.Parts,
		Restores: &record.Export{Period: record.Period{Began: 170, Ended: 180}},
		Streams: []*record.Stream{{Consumer: 2, Via: record.Direct, Began: 500, Ended: 590, Events: []record.Event{
			{Kind: record.Opened, TS: 25}, rows(slices.Clone(p.second.Events[1].Rows)...), watermark(50),
		}}},
	})
}

func TestImports(t *testing.T) {
	restored := func() *play {
		p := newPlay()
		p.restore()
		return p
	}
	reader := func(p *play) *record.Stream { return p.Generations[1].Streams[0] }
	// peekOn adds a peek that is still open when the run ends. It reconnects after the import, unless events are taken away.
	peekOn := func(p *play) *record.Stream {
		peek := &record.Stream{Consumer: 9, Via: record.Direct, Peek: true, Lingered: true, Began: 300, Ended: 900, Events: []record.Event{
			{Kind: record.Opened, TS: 25}, p.second.Events[1], watermark(50), {Kind: record.Opened, TS: 50, At: 600},
		}}
		p.g.Streams = append(p.g.Streams, peek)
		return peek
	}
	checkVariations(t, restored, []variation{
		{"a peek reconnects after the import", "", func(p *play) { peekOn(p) }},
		{"a peek is not cut off by the delete", verify.Fenced, func(p *play) { s := peekOn(p); s.Events = s.Events[:3] }},
		{"a peek goes on to a new subscription of that name", verify.Fenced, func(p *play) { peekOn(p); p.Generations[1].Restores = nil }},
		{"a consumer reconnects after the import", verify.Fenced, func(p *play) { peekOn(p).Peek = false }},
		{"a peek reconnects, and then stalls", verify.Delivered, func(p *play) { s := peekOn(p); s.Events[2], s.Events[3].TS = watermark(41), 41 }},
		{"a stream ends with the delete", "", func(p *play) { p.third.Code, p.third.Ended = codes.NotFound, 405 }},
		{"a stored position of the exported generation", "", func(p *play) {
			reader(p).From, reader(p).Inherited, reader(p).Events[0].TS = &record.Place{Event: 5}, true, 28
		}},
		{"an ignored stored position", verify.Resume, func(p *play) { reader(p).From, reader(p).Inherited = &record.Place{Event: 5}, true }},
		{"a stream is not found before the delete", verify.Errors, func(p *play) { p.third.Code = codes.NotFound }},
		{"an import loses the position", verify.Resume, func(p *play) { reader(p).Events[0].TS = 10 }},
		{"an import skips a snapshot", verify.Snapshot, func(p *play) { p.Generations[1].Restores.Period = record.Period{}; reader(p).Events[0].TS = 10 }},
		{"an import starts elsewhere", verify.Start, func(p *play) { p.Generations[1].StartTS = 11 }},
		{"an old session acknowledges", verify.Fenced, func(p *play) {
			p.g.Acks = append(p.g.Acks, record.Ack{Place: record.Place{Stream: 2, Event: 2}, Began: 520, Ended: 530, Confirmed: true})
		}},
		{"an old session reconnects", verify.Fenced, func(p *play) { p.third.Began, p.third.Ended = 420, 430 }},
	})
}

func TestFlapping(t *testing.T) {
	// flap has the last consumer crash after its rows, three times over.
	flap := func(p *play) {
		for i := range record.Time(3) {
			life := *p.third
			life.Began, life.Ended, life.Events = 400+10*i, 405+10*i, slices.Clone(p.third.Events)
			p.g.Streams = append(p.g.Streams, &life)
		}
	}
	checkVariations(t, newPlay, []variation{
		{"a watermark in each life", "", flap},
		{"the same rows in each life, and no watermark", verify.Delivered, func(p *play) { p.third.Events = p.third.Events[:2]; flap(p) }},
		{"a watermark for rows that only an earlier life had", verify.Complete, func(p *play) { flap(p); p.g.Streams[5].Events[1].Rows = nil }},
	})
}

func TestBatches(t *testing.T) {
	checkVariations(t, newPlay, []variation{
		{"changes up to the batch's timestamp", "", func(p *play) { p.first.Via = record.Batched }},
		{"a later change", verify.Batches, func(p *play) { p.second.Via = record.Batched }},
	})
}

func TestInvalidCalls(t *testing.T) {
	tried := func() *play {
		p := newPlay()
		p.Trials = []record.Trial{{Period: record.Period{Began: 50, Ended: 60}, Code: codes.InvalidArgument}}
		return p
	}
	outage := []record.Period{{Ended: 55}}
	checkVariations(t, tried, []variation{
		{"it opens while etcd is away", "", func(p *play) { p.Trials[0].Opened, p.Outages = true, outage }},
		{"it opens", verify.Positions, func(p *play) { p.Trials[0].Opened = true }},
		{"it is served while etcd is away", verify.Positions, func(p *play) { p.Trials[0].Served, p.Outages = true, outage }},
		{"it fails obscurely", verify.Errors, func(p *play) { p.Trials[0].Code = codes.Internal }},
	})
}

// newRollingPlay has a consumer crash in mid-snapshot, with a row that is ahead of its position and is later deleted.
// Of the other rows, one is read late and one is replaced by a change.
func newRollingPlay() *play {
	p := newPlay()
	p.Initial["still"], p.Final["still"], p.Initial["alice"] = "same", "same", "0"
	p.first.Code, p.first.Ended, p.first.Events = codes.OK, 190, []record.Event{
		{Kind: record.Opened, TS: 10, Snapshot: true},
		rows(put("alice", 20, "-5", "0"), put("bob", 20, "5", "")),
		rows(snapshotRow("bob", 20, "5"), snapshotRow("row", 27, "old")),
		position(22),
		position(25),
	}
	p.second.Events = []record.Event{
		{Kind: record.Opened, TS: 25, Snapshot: true},
		rows(snapshotRow("still", 33, "same")),
		{Kind: record.SnapshotFinished, TS: 10},
		p.second.Events[1],
		watermark(35),
	}
	p.g.Rolling, p.third.From.Event = true, 4
	return p
}

func TestRollingSnapshots(t *testing.T) {
	checkVariations(t, newRollingPlay, []variation{
		{"a change in place of a row", "", func(p *play) { p.first.Events[2].Rows = nil }},
		{"a row read again after a crash", "", func(p *play) { insert(p.second, 1, rows(snapshotRow("row", 28, "old"))); p.third.From.Event++ }},
		{"rolling rows that nobody asked for", verify.Genuine, func(p *play) { p.g.Rolling = false }},
		{"a lost row", verify.Snapshot, func(p *play) { p.second.Events[1].Rows = nil }},
		{"a row later than the first watermark", verify.Snapshot, func(p *play) { p.second.Events[1].Rows[0].TS = 36 }},
		{"a position that counts a row above it", verify.Snapshot, func(p *play) {
			p.first.Events[2].Rows[0], p.second.Events[1].Rows = snapshotRow("still", 26, "same"), nil
		}},
		{"a row replaced by a change above the first watermark", verify.Snapshot, func(p *play) {
			p.first.Events[2].Rows, p.second.Events[1].Rows[0].TS, p.second.Events[4], p.third.From = nil, 28, watermark(29), nil
		}},
		{"a row with another time's value", verify.Genuine, func(p *play) { p.first.Events[2].Rows[1].TS = 31 }},
		{"a row from before the start", verify.Genuine, func(p *play) { p.second.Events[1].Rows[0].TS = 9 }},
		{"an old row after a change", verify.Ordered, func(p *play) { p.first.Events[2].Rows[0] = snapshotRow("alice", 15, "0") }},
		{"an old row after a change from before the crash", verify.Ordered, func(p *play) { insert(p.second, 1, rows(snapshotRow("alice", 15, "0"))) }},
		{"a row twice", verify.Replay, func(p *play) { insert(p.second, 2, rows(snapshotRow("still", 34, "same"))) }},
		{"no delete of a row that came before a crash", verify.Complete, func(p *play) { p.third.Events[1].Rows = nil }},
	})
}
