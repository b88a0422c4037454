package catalog

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// sinkWorld has the subscription "orders", whose two parts go to a folder.
type sinkWorld struct{ *world }

func newSinkWorld(t *testing.T) sinkWorld {
	w, request := newWorld(t), spec("orders", 2, span("a", "z"))
	request.Options.Sink = "file:orders"
	must(w.Create(w.ctx, request, admission.Census{}))
	return sinkWorld{w}
}

func (w sinkWorld) sub() *Subscription { return must(w.Refresh(w.ctx, "orders")) }

// deliver has a new owner of a part acknowledge the present.
func (w sinkWorld) deliver(part uint32, stamped bool) position.Due {
	sub := must(w.takeOver(w.ctx, "orders", part, func(*Subscription) error { return nil }))
	receipt := position.Receipt{Base: position.Base{Epoch: sub.Epoch, Session: sub.Parts[part].Session, Serial: 1}, TS: w.fake.Advance(time.Second)}
	acked := token(sub, part, receipt.TS)
	if stamped {
		acked = must(position.Stamp(acked, receipt))
	}
	check(w.t, w.Ack(w.ctx, "orders", acked))
	return position.Due{Receipt: receipt}
}

func (w sinkWorld) reimport(current bool) {
	export := must(w.Export(w.ctx))
	check(w.t, w.Delete(w.ctx, "orders"))
	must(w.etcd.Delete(w.ctx, tombstoneKey("orders")))
	export.Current = current
	must(w.Import(w.ctx, export, noCensus))
}

func (w sinkWorld) wantDues(want ...position.Due) {
	w.t.Helper()
	if got := must(w.deaf().Dues(w.ctx, w.sub())); !slices.Equal(got, want) {
		w.t.Errorf("the dues are %+v, want %+v", got, want)
	}
}

func TestReceiptsOutlastAllButARefill(t *testing.T) {
	for name, refill := range map[string]func(sinkWorld){
		"a snapshot": func(w sinkWorld) { must(w.SeekRolling(w.ctx, w.sub(), 0, admission.Census{})) },
		"a move":     func(w sinkWorld) { must(w.MoveSink(w.ctx, w.sub(), "file:other", false, false, admission.Census{})) },
		"an import": func(w sinkWorld) {
			w.change(Change{Name: "orders", Rescan: keys.Set{span("a", "b")}})
			w.reimport(false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newSinkWorld(t)
			first, second := w.deliver(0, true), w.deliver(1, true)
			w.change(Change{Name: "orders", Remove: keys.Set{span("x", "z")}})
			w.change(Change{Name: "orders", Parts: 1, ChangesOnly: true})
			must(w.Seek(w.ctx, w.sub(), 0, false, admission.Census{}))
			w.reimport(true)
			w.wantDues(first, second)

			// A replay makes up for the changes that it covers.
			must(w.Seek(w.ctx, w.sub(), first.TS, false, admission.Census{}))
			second.TS = first.TS
			w.wantDues(first, second)

			w.wantDues(w.deliver(0, true))
			refill(w)
			w.wantDues(position.Due{})
		})
	}
}

func TestAnAcknowledgementWithNoReceiptIsDueAsItsPosition(t *testing.T) {
	w := newSinkWorld(t)
	released := position.Due{Receipt: position.Receipt{TS: w.deliver(0, false).TS}, Generation: 1}
	w.wantDues(released, position.Due{})
	w.reimport(true)
	w.wantDues(released, position.Due{})
	w.change(Change{Name: "orders", Parts: 1, ChangesOnly: true})
	w.wantDues(released, position.Due{})
}

func TestAPartThatComesBackKnowsTheMarkersNumbersThatItHasUsed(t *testing.T) {
	w := newSinkWorld(t)
	sub := must(w.takeOver(w.ctx, "orders", 1, func(*Subscription) error { return nil }))
	receipt := position.Receipt{Base: position.Base{Epoch: sub.Epoch, Session: sub.Parts[1].Session, Serial: 1}, TS: w.fake.Advance(time.Second), Sequence: 15}
	check(t, w.Ack(w.ctx, "orders", must(position.Stamp(token(sub, 1, receipt.TS), receipt))))
	if used := must(w.Dues(w.ctx, w.sub()))[1].Sequence; used != receipt.Sequence {
		t.Fatalf("it has used %d", used)
	}
	w.change(Change{Name: "orders", Parts: 1})
	w.deliver(0, true)
	w.change(Change{Name: "orders", Parts: 2})
	var wrong error
	if dues := must(w.Dues(w.ctx, w.sub())); len(dues) < 2 || dues[1].Sequence < receipt.Sequence {
		wrong = errors.New("after a restore it would use them again")
	}
	testtool.KnownIssue(t, "marker-numbers-still-reused", wrong)
}
