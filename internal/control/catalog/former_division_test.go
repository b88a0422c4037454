package catalog

import (
	"testing"

	"google.golang.org/grpc/codes"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

func TestAPositionThatAChangeOfPartsHasLeftBehindIsRefused(t *testing.T) {
	w := newWorld(t)
	w.create("orders", 2, span("a", "z"))
	backup := w.Acked(w.settle("orders"), 1)
	divided := w.settle("orders")
	last := w.Acked(divided, 1)
	resume := func(part uint32, at position.Position) error {
		_, err := w.OutlastsDivision(w.Cached("orders"), reader(divided, part), at)
		return err
	}
	w.change(Change{Name: "orders", Parts: 3, ChangesOnly: true})
	check(t, resume(1, last))
	wantError(t, resume(1, backup), codes.FailedPrecondition, "seek with a snapshot")

	w.settle("orders")
	wantError(t, resume(1, last), codes.FailedPrecondition, "seek with a snapshot")

	w.change(Change{Name: "orders", Parts: 1, ChangesOnly: true})
	w.settle("orders")
	w.change(Change{Name: "orders", Parts: 2, ChangesOnly: true})
	check(t, resume(1, last)) // It has been away, so no position of its own says anything.
	wantError(t, resume(0, last), codes.FailedPrecondition, "seek with a snapshot")
}

func TestAPositionOfADivisionThatAnImportHasUndoneIsNoBackup(t *testing.T) {
	w := newWorld(t)
	w.consume("orders")
	w.settle("orders")
	export := must(w.Export(w.ctx))
	w.change(Change{Name: "orders", Parts: 3, ChangesOnly: true})
	undone := w.settle("orders")
	at := w.Acked(undone, 0)
	check(t, w.Delete(w.ctx, "orders"))
	must(w.Import(w.ctx, export, noCensus))
	if must(w.OutlastsDivision(w.change(Change{Name: "orders", Parts: 2, ChangesOnly: true}), reader(undone, 0), at)) {
		t.Error("the part resumes from it")
	}
}

func TestAPositionThatHasBegunAnotherScanIsNoBackup(t *testing.T) {
	w := newWorld(t)
	first, ts := w.consume("orders"), must(w.Now(w.ctx))
	check(t, w.Ack(w.ctx, "orders", must(position.Encode(reader(first, 0), position.Position{TS: ts, Rows: 9}))))
	second := w.change(Change{Name: "orders", Remove: keys.Set{span("x", "z")}})
	divided := w.change(Change{Name: "orders", Parts: 2, ChangesOnly: true})
	must(w.OutlastsDivision(divided, reader(second, 0), position.Position{TS: ts}))
	_, err := w.OutlastsDivision(divided, reader(first, 0), position.Position{TS: ts, Rows: 8})
	wantError(t, err, codes.FailedPrecondition, "seek with a snapshot")
}
