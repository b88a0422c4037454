package catalog

import (
	"slices"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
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
	sub := must(w.TakeOverSink(w.ctx, "orders", part, func(*Subscription) error { return nil }))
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
	must(w.etcd.Delete(w.ctx, backend.TombstoneKey("orders")))
	if !current {
		export.Subscriptions[0].Stamp = 0
	}
	must(w.Import(w.ctx, export, noCensus))
}

func (w sinkWorld) wantDues(want ...position.Due) {
	w.t.Helper()
	if got := must(w.deaf().SinkState.Dues(w.ctx, w.sub())); !slices.Equal(got, want) {
		w.t.Errorf("the dues are %+v, want %+v", got, want)
	}
}

func TestReceiptsOutlastAllButARefill(t *testing.T) {
	for name, refill := range map[string]func(sinkWorld){
		"a snapshot": func(w sinkWorld) { must(w.SeekRolling(w.ctx, w.sub(), 0, admission.Census{})) },
		"a move": func(w sinkWorld) {
			must(w.MoveSink(w.ctx, w.sub(), Move{URI: "file:other"}, false, false, admission.Census{}))
		},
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

// useNumbers has a new owner of a part acknowledge a marker.
func (w sinkWorld) useNumbers(part uint32, upTo uint64) {
	sub := must(w.TakeOverSink(w.ctx, "orders", part, func(*Subscription) error { return nil }))
	receipt := position.Receipt{Base: position.Base{Epoch: sub.Epoch, Session: sub.Parts[part].Session, Serial: 1}, TS: w.fake.Advance(time.Second), Sequence: upTo}
	check(w.t, w.Ack(w.ctx, "orders", must(position.Stamp(token(sub, part, receipt.TS), receipt))))
}

func (w sinkWorld) usedNumbers() (used []uint64) {
	for _, due := range must(w.SinkState.Dues(w.ctx, w.sub())) {
		used = append(used, due.Sequence)
	}
	return used
}

func TestOnlyAMoveForgetsTheMarkersNumbers(t *testing.T) {
	importing := func(w sinkWorld, export *fairfeedv1.Export) {
		check(w.t, w.Delete(w.ctx, "orders"))
		must(w.Import(w.ctx, export, noCensus))
	}
	for name, step := range map[string]func(sinkWorld, *fairfeedv1.Export){
		"a part comes back": func(w sinkWorld, _ *fairfeedv1.Export) {
			w.change(Change{Name: "orders", Parts: 1})
			w.deliver(0, true)
			must(w.SeekRolling(w.ctx, w.sub(), 0, admission.Census{}))
			w.deliver(0, true)
			w.change(Change{Name: "orders", Parts: 2})
		},
		"a consumer acknowledges": func(w sinkWorld, _ *fairfeedv1.Export) {
			must(w.SinkState.SetSink(w.ctx, w.sub(), ""))
			w.deliver(1, false)
		},
		"an import": importing,
		"an import that refills": func(w sinkWorld, export *fairfeedv1.Export) {
			w.change(Change{Name: "orders", Parts: 1})
			importing(w, export)
		},
		"an import with no receipts": func(w sinkWorld, export *fairfeedv1.Export) {
			export.Subscriptions[0].SinkReceipts = nil
			importing(w, export)
			if due := must(w.SinkState.Dues(w.ctx, w.sub()))[1]; due.TS != export.Subscriptions[0].Parts[1].CheckpointTs {
				w.t.Errorf("its position is no longer due: %+v", due)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newSinkWorld(t)
			w.useNumbers(1, 7)
			export := must(w.Export(w.ctx))
			w.useNumbers(0, 12)
			w.useNumbers(1, 15)
			if step(w, export); !slices.Equal(w.usedNumbers(), []uint64{12, 15}) {
				t.Errorf("the parts are said to have used %d", w.usedNumbers())
			}
			if must(w.MoveSink(w.ctx, w.sub(), Move{URI: "file:other"}, false, false, admission.Census{})); slices.Max(w.usedNumbers()) != 0 {
				t.Errorf("at a new place they are said to have used %d", w.usedNumbers())
			}
		})
	}
}

func TestTheLedgerKnowsTheMarkersNumbersThatEtcdHasLost(t *testing.T) {
	const undelete = "an import with a tombstone"
	for name, recoverFrom := range map[string]func(sinkWorld, *fairfeedv1.Export, *clientv3.Client) *Catalog{
		"an import into a new etcd": func(w sinkWorld, export *fairfeedv1.Export, _ *clientv3.Client) *Catalog {
			successor := w.withNewEtcd()
			must(successor.Import(w.ctx, export, noCensus))
			return successor.Catalog
		},
		"a restore of etcd": func(w sinkWorld, _ *fairfeedv1.Export, backup *clientv3.Client) *Catalog {
			restored := w.start(backup, Config{})
			restored.claim("orders")
			return restored.Catalog
		},
		undelete: func(w sinkWorld, export *fairfeedv1.Export, _ *clientv3.Client) *Catalog {
			check(w.t, w.Delete(w.ctx, "orders"))
			must(w.Import(w.ctx, export, noCensus))
			return w.Catalog
		},
		"an import with no tombstone": func(w sinkWorld, export *fairfeedv1.Export, _ *clientv3.Client) *Catalog {
			check(w.t, w.Delete(w.ctx, "orders"))
			must(w.etcd.Delete(w.ctx, backend.TombstoneKey("orders")))
			must(w.Import(w.ctx, export, noCensus))
			return w.Catalog
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newSinkWorld(t)
			must(w.SinkState.BindSink(w.ctx, "orders", &fairfeedv1.SinkIdentity{Place: "a folder"}, func(*Subscription) error { return nil }))
			w.useNumbers(1, 7)
			export, backup := must(w.Export(w.ctx)), w.backUpEtcd()
			w.useNumbers(1, 500)
			w.reserve(510)(w.ctx, 0)
			if must(w.SeekRolling(w.ctx, w.sub(), 0, admission.Census{})); w.usedNumbers()[1] != 500 {
				t.Errorf("with nothing lost, the parts are said to have used %d", w.usedNumbers())
			}
			if dues := must(w.SinkState.Dues(w.ctx, w.sub())); dues[1].Ceiling != 0 {
				t.Errorf("with nothing lost, the dues are %+v", dues)
			}
			c := recoverFrom(w, export, backup)
			dues, acked := must(c.SinkState.Dues(w.ctx, c.Cached("orders"))), uint64(7)
			if name == undelete {
				acked = 500
			}
			if dues[1].Forgotten != (acked == 7) || dues[0].Sequence+dues[0].Ceiling != 0 || dues[1].Sequence != acked || dues[1].Ceiling != 510 {
				t.Errorf("the dues are %+v", dues)
			}
		})
	}
}
