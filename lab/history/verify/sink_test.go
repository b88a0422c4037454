package verify_test

import (
	"slices"
	"testing"

	"github.com/fairfeed/fairfeed/lab/history/record"
	"github.com/fairfeed/fairfeed/lab/history/verify"
)

// sinkPlay adds a sink that delivers the snapshot, the transfer and the put, and after a seek at 42 the rows that are left.
func sinkPlay(destination record.Destination) func() *play {
	return func() *play {
		p := newPlay()
		first, sought := *p.g, *p.g
		first.Streams, sought.Streams, sought.Number, sought.StartTS = nil, nil, 2, 42
		p.Sinks = []*record.Sink{{Destination: destination, Generations: []*record.Generation{&first, &sought}, Deliveries: []record.Delivery{
			{Generation: 1, Session: 1, RequestID: "a", Rows: []record.Row{snapshotRow("row", 10, "old")}},
			{Generation: 1, Session: 1, RequestID: "b", Rows: []record.Row{put("alice", 20, "-5", ""), put("bob", 20, "5", "")}, Watermark: 25},
			{Generation: 1, Session: 2, RequestID: "c", Rows: []record.Row{put("row", 30, "new", "old")}, Watermark: 35},
			{Generation: 2, Session: 3, RequestID: "d", Clear: &p.g.Parts[0]},
			{Generation: 2, Session: 3, RequestID: "e", Rows: []record.Row{snapshotRow("alice", 42, "-5"), snapshotRow("bob", 42, "5")}, Watermark: 50},
		}}}
		for i, resumeTS := range []uint64{10, 25, 35, 42, 50} {
			if destination == record.Files {
				p.delivery(i).ResumeTS = resumeTS
			}
		}
		return p
	}
}

func (p *play) delivery(i int) *record.Delivery { return &p.Sinks[0].Deliveries[i] }

// deliver inserts some rows before the delivery at an index, in a request or marker of their own.
func (p *play) deliver(at int, session uint64, id string, list ...record.Row) {
	before := p.delivery(at - 1)
	d := record.Delivery{Generation: before.Generation, ResumeTS: before.ResumeTS, Session: session, RequestID: id, Rows: list}
	p.Sinks[0].Deliveries = slices.Insert(p.Sinks[0].Deliveries, at, d)
}

// repeatOldRow gives the snapshot's row again after its key's put, and then a watermark.
func (p *play) repeatOldRow(session uint64, id string) {
	p.deliver(3, session, id, snapshotRow("row", 10, "old"))
	p.deliver(4, 2, "later")
	p.delivery(4).Watermark = 36
}

func TestEverySink(t *testing.T) {
	for _, destination := range []record.Destination{record.Webhook, record.Kafka, record.Files} {
		t.Run(string(destination), func(t *testing.T) {
			checkVariations(t, sinkPlay(destination), []variation{
				{"a rolling row from after the start", "", func(p *play) { p.Sinks[0].Generations[1].Rolling, p.delivery(4).Rows[0].TS = true, 44 }},
				{"a seek that took effect twice", "", func(p *play) { p.delivery(3).Generation, p.delivery(4).Generation = 3, 3 }},

				{"a lost change", verify.Complete, func(p *play) { p.delivery(1).Rows = p.delivery(1).Rows[1:] }},
				{"a lost snapshot row", verify.Replica, func(p *play) { p.delivery(0).Rows = nil }},
				{"a seek that clears nothing", verify.Replica, func(p *play) { p.delivery(3).Clear = nil }},
				{"a key that ends on its older value", verify.Replica, func(p *play) { p.repeatOldRow(2, "new") }},
				{"a wrong value", verify.Genuine, func(p *play) { p.delivery(2).Rows[0].Value = "wen" }},
				{"a leaked rollback", verify.Genuine, func(p *play) { p.deliver(2, 1, "new", put("row", 22, "rolled back", "old")) }},
				{"a wrong snapshot row", verify.Genuine, func(p *play) { p.delivery(0).Rows[0].Value = "new" }},
				{"an exact row from after the start", verify.Genuine, func(p *play) { p.delivery(4).Rows[0].TS = 44 }},
				{"a key out of range", verify.Genuine, func(p *play) { p.Sinks[0].Generations[0].Keys = record.Ranges{{End: []byte("r")}} }},
				{"a wrong previous value", verify.Previous, func(p *play) { p.delivery(2).Rows[0].Previous = "" }},
				{"a watermark back after a move", verify.Monotonic, func(p *play) { p.delivery(2).Watermark = 24 }},
				{"a part that nobody made", verify.Parts, func(p *play) { p.delivery(3).Part = 1 }},
				{"a stall", verify.Delivered, func(p *play) { p.delivery(4).Watermark = 44 }},
			})
		})
	}
}

func TestWebhooks(t *testing.T) {
	checkVariations(t, sinkPlay(record.Webhook), []variation{
		{"a former owner's late request", "", func(p *play) { p.repeatOldRow(1, "new") }},
		{"a request that comes twice", "", func(p *play) { p.repeatOldRow(2, "c") }},
		{"a request's id is used for another", verify.Complete, func(p *play) { p.repeatOldRow(1, "late"); p.delivery(2).RequestID = "a" }},
	})
}

func TestKafka(t *testing.T) {
	checkVariations(t, sinkPlay(record.Kafka), []variation{
		{"changes come again after a move", "", func(p *play) { p.deliver(2, 0, "", p.delivery(1).Rows...) }},
		{"a former owner commits", verify.Fenced, func(p *play) { p.deliver(3, 1, "") }},
	})
}

func TestFiles(t *testing.T) {
	checkVariations(t, sinkPlay(record.Files), []variation{
		{"a rolling row is read again", "", func(p *play) { p.Sinks[0].Generations[0].Rolling = true; p.deliver(1, 1, "", p.delivery(0).Rows...) }},
		{"an exact row is listed twice", verify.Replay, func(p *play) { p.deliver(1, 1, "", p.delivery(0).Rows...) }},
		{"a change is listed twice", verify.Replay, func(p *play) { p.deliver(2, 2, "", p.delivery(1).Rows...) }},
		{"a change above the marker", verify.Batches, func(p *play) { p.delivery(1).ResumeTS = 19 }},
		{"a marker resumes past a change that it lacks", verify.Complete, func(p *play) { p.delivery(0).ResumeTS = 20 }},
		{"a former owner adds a marker", verify.Fenced, func(p *play) { p.deliver(3, 1, "") }},
	})
}
