package catalog

import (
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/convert"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// packAs9638e84 repeats the newer fields behind created_digest.
func packAs9638e84(export *fairfeedv1.Export) {
	for _, sub := range export.Subscriptions {
		newer := new(fairfeedv1.ExportedSubscription)
		packFieldsAfter(newer, sub, 16)
		for i, edit := range sub.Edits {
			newer.Edits = append(newer.Edits, new(fairfeedv1.Edit))
			packFieldsAfter(newer.Edits[i], edit, 6)
		}
		padded := make([]byte, subscription.DigestBytes)
		copy(padded, sub.CreatedDigest)
		sub.CreatedDigest = append(padded, convert.Bytes(newer)...)
	}
}

func packFieldsAfter(to, from proto.Message, last int) {
	for field, value := range from.ProtoReflect().Range {
		if int(field.Number()) > last {
			to.ProtoReflect().Set(field, value)
		}
	}
}

// saveAsC298870 keeps only the fields that the `fairfeed` of that release knew.
func saveAsC298870(export *fairfeedv1.Export) {
	for i, s := range export.Subscriptions {
		for j, e := range s.Edits {
			s.Edits[j] = &fairfeedv1.Edit{Edition: e.Edition, Scan: e.Scan, Clear: e.Clear, Divided: e.Divided, Rescan: e.Rescan, UnscannedAdds: e.UnscannedAdds}
		}
		export.Subscriptions[i] = &fairfeedv1.ExportedSubscription{
			Spec: s.Spec, Id: s.Id, CreateTime: s.CreateTime, StartTs: s.StartTs, Generation: s.Generation, Paused: s.Paused, Parts: s.Parts, Snapshot: s.Snapshot,
			Rolling: s.Rolling, Loss: s.Loss, Hashed: s.Hashed, BaseEdition: s.BaseEdition, Edits: s.Edits, CreatedDigest: s.CreatedDigest,
		}
	}
}

func TestAnExportThatAnEarlierProgramSavesImportsWhole(t *testing.T) {
	for _, dropsFields := range []bool{true, false} {
		w := newWorld(t)
		w.create("plain", 1, span("a", "z"))
		w.createSink("sink", fairfeedv1.SubscriptionSpec_NOW, span("a", "m"))
		w.change(Change{Name: "sink", Add: keys.Set{span("x", "z")}, Remove: keys.Set{span("a", "c")}})
		sub := must(w.SinkState.BindSink(w.ctx, "sink", &fairfeedv1.SinkIdentity{Place: "first", Partitions: 5}, func(*Subscription) error { return nil }))
		must(w.MoveSink(w.ctx, sub, Move{URI: topicURI + "2"}, true, true, admission.Census{}))
		must(w.SinkState.BindSink(w.ctx, "sink", &fairfeedv1.SinkIdentity{Place: "second", Partitions: 3}, func(*Subscription) error { return nil }))
		whole := must(w.Export(w.ctx))
		saved := proto.CloneOf(whole)
		if packAs9638e84(saved); dropsFields {
			saveAsC298870(saved)
		}
		check(t, w.Delete(w.ctx, "plain"))
		check(t, w.Delete(w.ctx, "sink"))

		damaged := proto.CloneOf(saved)
		damaged.Subscriptions[1].CreatedDigest = append(damaged.Subscriptions[1].CreatedDigest, 0xff)
		_, err := w.Import(w.ctx, damaged, noCensus)
		wantError(t, err, codes.InvalidArgument, "damaged")

		if restored := must(w.Import(w.ctx, saved, noCensus))[1]; restored.LeftTopic("first", "").GetPartitions() != 5 {
			t.Error("it has forgotten the topic that it left")
		}
		wantSameButForSessions(t, must(w.Export(w.ctx)), whole)
	}
}
