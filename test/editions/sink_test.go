package editions

import (
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
)

const sinkURI = "file:orders"

// place is all that one destination holds.
type place struct {
	shared      rows
	destination destination
	saved       [maxParts]savepoint
}

// startSink takes a part over as a sink does. Nobody would mend its destination, so it must never have cause to stop.
func (w *world) startSink(c *consumer) {
	sub := must(w.catalog.TakeOverSink(w.ctx, name, c.part, func(*catalog.Subscription) error { return nil }))
	request := &fairfeedv1.SubscribeRequest{Session: sub.Parts[c.part].Session}
	switch {
	case c.resumesItself && sub.Resumes(c.saved.position):
		request.Position, request.LastWatermark = c.saved.position, c.saved.watermark
	case sub.ImportUndid(c.saved.position):
		w.fail("part %d stops, as if its destination lacked rows", c.part)
	}
	c.strays = w.catalog.SinkState.Strays(sub, int(c.part))
	w.begin(c, must(w.open(c, request)), 0)
}

// swapPlaces makes the other destination the present one.
func (w *world) swapPlaces() {
	here := place{shared: w.shared, destination: w.destination}
	for i, c := range w.consumers {
		w.crash(c)
		here.saved[i], c.saved = c.saved, w.elsewhere.saved[i]
	}
	w.shared, w.destination, w.elsewhere = w.elsewhere.shared, w.elsewhere.destination, here
	w.movedSinceExport = !w.movedSinceExport
}

// moveSink goes to the other destination, which may have had rows before. The catalog says whether that gets a snapshot.
func (w *world) moveSink() {
	w.logf("move the sink")
	sub, ts := w.subscription(), w.slowestAcknowledged()
	must(w.catalog.MoveSink(w.ctx, sub, catalog.Move{URI: sinkURI}, sub.WantsRows(), sub.WantsRows() && w.oneIn(2), must(w.census(w.ctx, w.followed))))
	w.swapPlaces()
	w.promise(everything, absent)
	w.promiseSnapshot(ts)
}

// changeAddress is a move with no snapshot, to a destination that has the same copy.
func (w *world) changeAddress() {
	w.logf("change the sink's address")
	ts := w.slowestAcknowledged()
	must(w.catalog.MoveSink(w.ctx, w.subscription(), catalog.Move{URI: sinkURI}, false, false, admission.Census{}))
	w.promiseReplay(ts, ts)
}

// importSink needs nothing else of the operator.
func (w *world) importSink() {
	sub := w.returnToExport()
	if w.movedSinceExport {
		w.swapPlaces()
	}
	if w.exportIsStale {
		w.promise(everything, absent)
		w.promiseRefill()
	}
	// A refill is a change that the export does not know of.
	w.exportIsStale = w.exportIsStale || w.wasRefilled(sub)
	if w.oneIn(4) {
		w.export()
	}
}
