package verify_test

import (
	"cmp"
	"slices"
	"testing"

	"google.golang.org/grpc/codes"

	"github.com/fairfeed/fairfeed/lab/history/record"
	"github.com/fairfeed/fairfeed/lab/history/verify"
)

type values = map[string]record.Value

// play is a small correct run with its pieces named, for tests to spoil.
type play struct {
	*record.History
	g *record.Generation
	// first reads the snapshot and a transfer. second takes over from the
	// acknowledged position, and third is its reconnection.
	first, second, third *record.Stream
}

func rows(list ...record.Row) record.Event { return record.Event{Kind: record.Rows, Rows: list} }

func watermark(ts uint64) record.Event {
	return record.Event{Kind: record.Checkpoint, TS: ts, Watermark: ts}
}

func put(key string, ts uint64, value, previous record.Value) record.Row {
	return record.Row{Key: key, TS: ts, Op: record.Put, Value: value, Previous: previous}
}

func newPlay() *play {
	everything := record.Ranges{{}}
	p := &play{}
	p.first = &record.Stream{Via: record.Direct, Began: 100, Ended: 250, Code: codes.Aborted, Events: []record.Event{
		{Kind: record.Opened, TS: 10, Snapshot: true},
		rows(record.Row{Key: "row", TS: 10, Op: record.Snapshot, Value: "old"}),
		{Kind: record.SnapshotFinished, TS: 10},
		rows(put("alice", 20, "-5", ""), put("bob", 20, "5", "")),
		watermark(25),
		watermark(28),
	}}
	p.second = &record.Stream{Consumer: 1, Via: record.GRPC, Began: 200, Ended: 290, Code: codes.Unavailable, Events: []record.Event{
		{Kind: record.Opened, TS: 25, Generation: 1},
		rows(put("row", 30, "new", "old"), record.Row{Key: "row", TS: 40, Op: record.Delete, Previous: "new"}),
		watermark(35),
	}}
	p.third = &record.Stream{
		Consumer: 1, Via: record.GRPC, Reconnect: true, From: &record.Place{Stream: 1, Event: 2}, LastWatermark: 35, Began: 300, Ended: 390,
		Events: []record.Event{{Kind: record.Opened, TS: 35}, rows(p.second.Events[1].Rows[1]), watermark(50)},
	}
	p.g = &record.Generation{
		Subscription: "s", Keys: everything, Snapshot: true, PreviousValues: true, EarliestTS: 9, LatestTS: 11,
		Number: 1, StartTS: 10, Parts: []record.Share{{Whole: everything}}, Streams: []*record.Stream{p.first, p.second, p.third},
		Acks: []record.Ack{{Place: record.Place{Stream: 0, Event: 4}, Began: 150, Ended: 160, Confirmed: true}},
	}
	p.History = &record.History{
		Initial: values{"row": "old"}, Final: values{"alice": "-5", "bob": "5"}, Accounts: []string{"alice", "bob"},
		Generations: []*record.Generation{p.g}, EndTS: 45,
		Transactions: []record.Transaction{
			{StartTS: 15, CommitTS: 20, Writes: values{"alice": "-5", "bob": "5"}},
			{StartTS: 21, Writes: values{"row": "rolled back"}},
			{StartTS: 26, CommitTS: 30, Writes: values{"row": "new"}},
			{StartTS: 31, CommitTS: 40, Writes: values{"row": ""}},
		},
	}
	return p
}

// check gives each event that has no time one soon after its stream's start, and each Opened that has no epoch a right one.
func (p *play) check() []verify.Violation {
	for number, g := range p.Generations {
		for _, s := range g.Streams {
			for i := range s.Events {
				e := &s.Events[i]
				e.At = cmp.Or(e.At, s.Began+record.Time(1+i))
				if e.Kind == record.Opened {
					e.Epoch = cmp.Or(e.Epoch, uint64(100*(number+1))+e.Edition)
				}
			}
		}
	}
	return verify.Check(p.History).Violations
}

// reopenFirst has the replaced consumer reconnect, and be cut off after its Opened event.
func (p *play) reopenFirst() {
	p.g.Streams = append(p.g.Streams, &record.Stream{
		Via: record.GRPC, Reconnect: true, From: &record.Place{Event: 5}, Began: 260, Ended: 270, Code: codes.Aborted,
		Events: []record.Event{{Kind: record.Opened, TS: 28}},
	})
}

// acknowledgeOlder has the first consumer acknowledge 28, and then one of the first two streams 25, where a new consumer opens.
func (p *play) acknowledgeOlder(stream int) {
	p.second.From = &record.Place{Event: 4}
	p.second.Events[2] = position(25)
	p.g.Acks = []record.Ack{
		{Place: record.Place{Event: 5}, Began: 150, Ended: 160, Confirmed: true},
		{Place: []record.Place{{Event: 4}, {Stream: 1, Event: 2}}[stream], Began: 210},
	}
	p.second.Code = codes.OK
	*p.third = record.Stream{Consumer: 2, Via: record.GRPC, Began: 300, Ended: 390, Events: []record.Event{p.second.Events[0], p.second.Events[1], watermark(50)}}
}

func insert(s *record.Stream, at int, events ...record.Event) {
	s.Events = slices.Insert(s.Events, at, events...)
}

func rewind(ts uint64) record.Event {
	return record.Event{Kind: record.Rewind, TS: ts, Ranges: record.Ranges{{Start: []byte("r")}}}
}

func TestAllowedBehaviourPasses(t *testing.T) {
	for name, vary := range map[string]func(*play){
		"as it is":                                       func(*play) {},
		"a replay after a rewind":                        func(p *play) { insert(p.third, 2, rewind(35), p.third.Events[1]) },
		"a replay after a reconnection":                  func(p *play) { insert(p.third, 2, p.third.Events[:2]...) },
		"an ack in doubt took effect":                    func(p *play) { p.g.Acks[0].Confirmed = false },
		"an ack in doubt took no effect":                 func(p *play) { p.g.Acks = append(p.g.Acks, record.Ack{Place: record.Place{Event: 5}, Began: 170}) },
		"a later session acknowledges an older position": func(p *play) { p.acknowledgeOlder(1) },
		"a row comes that an ack in doubt had covered": func(p *play) {
			insert(p.first, 2, record.Event{Kind: record.Checkpoint, TS: 10})
			p.g.Acks[0] = record.Ack{Place: record.Place{Event: 2}, Began: 150}
			opened, rest := p.first.Events[0], p.first.Events[3:5]
			p.second.Events = slices.Concat([]record.Event{opened, p.first.Events[2], opened, p.first.Events[1]}, rest, p.second.Events[1:])
			p.third.From.Event = len(p.second.Events) - 1
		},
		"history is gone":          func(p *play) { p.HoldsLapse, p.second.Code, p.second.SafePoint = true, codes.OutOfRange, 36 },
		"a seek took effect twice": func(p *play) { p.g.Retried, p.g.LastNumber, p.third.Code = true, 2, codes.Aborted },
		"a replaced consumer opens while etcd is away": func(p *play) {
			p.reopenFirst()
			p.Outages = []record.Period{{Began: 255, Ended: 280}}
		},
	} {
		p := newPlay()
		vary(p)
		if violations := p.check(); len(violations) > 0 {
			t.Errorf("%s: %v", name, violations)
		}
	}
}

var bugs = []variation{
	{"a lost delete", verify.Complete, func(p *play) { p.third.Events[1].Rows = nil }},
	{"coalesced changes", verify.Complete, func(p *play) { p.second.Events[1].Rows = p.second.Events[1].Rows[1:] }},
	{"a watermark ahead of its rows", verify.Complete, func(p *play) { slices.Reverse(p.third.Events[1:]) }},
	{"a rewind with no replay", verify.Complete, func(p *play) { insert(p.third, 2, rewind(35)) }},
	{"half a transfer", verify.Bank, func(p *play) { p.first.Events[3].Rows = p.first.Events[3].Rows[:1] }},
	{"a wrong balance", verify.Bank, func(p *play) { p.first.Events[3].Rows[0].Value = "-6" }},
	{"a lost snapshot row", verify.Snapshot, func(p *play) { p.first.Events[1].Rows = nil }},
	{"a skipped snapshot", verify.Snapshot, func(p *play) { p.g.Acks, p.second.Events[0].TS = nil, 10 }},
	{"a snapshot that is never said to be finished", verify.Snapshot, func(p *play) { p.first.Events[2].Kind = record.Heartbeat }},
	{"a snapshot row after the end", verify.Snapshot, func(p *play) { insert(p.third, 1, p.first.Events[1]) }},
	{"a snapshot row that a position covers", verify.Replay, func(p *play) {
		insert(p.first, 2, record.Event{Kind: record.Checkpoint, TS: 10}, p.first.Events[0], p.first.Events[1])
		p.g.Acks[0].Event += 3
	}},
	{"a snapshot row that does not come again after a reconnection", verify.Snapshot, func(p *play) {
		insert(p.first, 2, p.first.Events[0])
		p.g.Acks[0].Event++
	}},
	{"a snapshot row at another time", verify.Genuine, func(p *play) { p.first.Events[1].Rows[0].TS = 9 }},
	{"a leaked rollback", verify.Genuine, func(p *play) { insert(p.first, 5, rows(put("row", 27, "rolled back", "old"))) }},
	{"a wrong value", verify.Genuine, func(p *play) { p.second.Events[1].Rows[0].Value = "wen" }},
	{"a delete as a put", verify.Genuine, func(p *play) { p.third.Events[1].Rows[0].Op = record.Put }},
	{"a key out of range", verify.Genuine, func(p *play) { p.g.Keys = record.Ranges{{End: []byte("r")}} }},
	{"a wrong previous value", verify.Previous, func(p *play) { p.third.Events[1].Rows[0].Previous = "old" }},
	{"unasked previous values", verify.Previous, func(p *play) { p.g.PreviousValues = false }},
	{"swapped changes", verify.Ordered, func(p *play) { slices.Reverse(p.second.Events[1].Rows) }},
	{"a change before its snapshot row", verify.Ordered, func(p *play) { p.first.Events[1] = p.second.Events[1] }},
	{"a repeat with no rewind", verify.Replay, func(p *play) { insert(p.third, 2, p.third.Events[1]) }},
	{"a replay below the position", verify.Replay, func(p *play) { p.third.Events[1] = p.second.Events[1] }},
	{"a rewind below the watermark", verify.Replay, func(p *play) { insert(p.third, 3, rewind(45)) }},
	{"a watermark back on one stream", verify.Monotonic, func(p *play) { insert(p.third, 3, watermark(49)) }},
	{"a watermark back after a takeover", verify.Monotonic, func(p *play) { p.second.Events[2] = watermark(26) }},
	{"an ignored last watermark", verify.Monotonic, func(p *play) { p.third.LastWatermark = 60 }},
	{"an ack that nobody sent", verify.Resume, func(p *play) { p.second.Events[0].TS = 28 }},
	{"a forgotten ack", verify.Resume, func(p *play) { p.second.Events[0].TS = 10 }},
	{"a later session's older ack is ignored", verify.Resume, func(p *play) {
		p.acknowledgeOlder(1)
		p.g.Acks[1].Ended, p.g.Acks[1].Confirmed, p.second.Reconnect = 220, true, false
		p.third.Events[0].TS = 28
	}},
	{"an older ack of the same session counts", verify.Resume, func(p *play) { p.acknowledgeOlder(0) }},
	{"an ignored position", verify.Resume, func(p *play) { p.third.Events[0].TS = 40 }},
	{"a start by the puller's clock", verify.Start, func(p *play) { p.g.EarliestTS = 11 }},
	{"overlapping parts", verify.Parts, func(p *play) { p.g.Parts = append(p.g.Parts, p.g.Parts[0]) }},
	{"a key of another hash", verify.Genuine, func(p *play) {
		p.g.Parts = []record.Share{{Hashed: p.g.Keys, Parts: 2}, {Hashed: p.g.Keys, Part: 1, Parts: 2}}
	}},
	{"a hash that no part has", verify.Parts, func(p *play) { p.g.Parts = []record.Share{{Hashed: p.g.Keys, Parts: 2}} }},
	{"a key in no part", verify.Parts, func(p *play) { p.g.Parts[0].Whole = record.Ranges{{Start: []byte("b")}} }},
	{"a replaced consumer reads on", verify.Fenced, func(p *play) { p.first.Lingered = true }},
	{"a consumer reads on after a seek", verify.Fenced, func(p *play) { p.third.Lingered, p.g.Superseded, p.g.Replaced = true, 9000, 9001 }},
	{"a consumer reads on after a seek that got no answer", verify.Delivered, func(p *play) { p.third.Lingered, p.g.Superseded = true, 9000 }},
	{"a replaced consumer reconnects", verify.Fenced, func(p *play) { p.third.Consumer = 0 }},
	{"a replaced consumer opens", verify.Fenced, (*play).reopenFirst},
	{"a replaced consumer is served while etcd is away", verify.Fenced, func(p *play) { p.third.Consumer, p.Outages = 0, []record.Period{{Ended: 400}} }},
	{"a replaced consumer acknowledges", verify.Fenced, func(p *play) {
		p.g.Acks = append(p.g.Acks, record.Ack{Place: record.Place{Event: 5}, Began: 260, Ended: 270, Confirmed: true})
	}},
	{"an abort with no takeover", verify.Errors, func(p *play) { p.third.Code = codes.Aborted }},
	{"an abort after a seek that took effect once", verify.Errors, func(p *play) { p.g.Retried, p.g.LastNumber, p.third.Code = true, 1, codes.Aborted }},
	{"history that the store has is gone", verify.Errors, func(p *play) { p.HoldsLapse, p.second.Code, p.second.SafePoint = true, codes.OutOfRange, 35 }},
	{"held history is gone", verify.Errors, func(p *play) { p.third.Code = codes.OutOfRange }},
	{"the Go client gives up", verify.Errors, func(p *play) { p.first.Code = codes.Unavailable }},
	{"a usable start is refused", verify.Errors, func(p *play) { p.Refusals = []record.Refusal{{TS: 10, SafePoint: 5}} }},
	{"a puller crashes", verify.Errors, func(p *play) { p.Mishaps = []string{"puller-0 exited"} }},
	{"a stall", verify.Delivered, func(p *play) { p.third.Events = p.third.Events[:2] }},
	{"the store loses a write", verify.Store, func(p *play) { p.Final["row"] = "new" }},
	{"the store mints money", verify.Store, func(p *play) { p.Transactions[0].Writes["bob"], p.Final["bob"] = "6", "6" }},
}

func TestEachBugIsCaught(t *testing.T) { checkVariations(t, newPlay, bugs) }
