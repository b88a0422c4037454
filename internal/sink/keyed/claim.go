package keyed

import (
	"encoding/json"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// claim fences the former owner, and finds out what it has left. A successor keeps the entries of a deleted subscription.
func (w *Writer) claim(storeID uint64) (err error) {
	if w.state, err = load(w.ctx, w.store, storeID); err != nil {
		return err
	}
	if w.state.claim != nil && w.owner.SubscriptionID != w.part.ID {
		if err := w.part.CheckPlaceIsFree(w.ctx, destination.Source{Name: w.owner.Subscription, ID: w.owner.SubscriptionID}); err != nil {
			return err
		}
	}
	if err := w.part.CheckSkips(w.owner.Skips); err != nil {
		return err
	}
	// A former owner that wakes up has either loaded its successor's claim, and fails here, or an older one, and fails next.
	if err := w.part.Confirm(w.ctx); err != nil {
		return err
	}
	next, _ := json.Marshal(owner{format, storeID, w.part.Name, w.part.ID, w.part.Session, w.part.Skips.Words()}) // It has only text and numbers.
	if err := w.store.Claim(w.ctx, w.state.claim, next); err != nil {
		return err
	}
	if w.state, err = load(w.ctx, w.store, storeID); !w.progress.HasHoldings {
		for place := range w.holdings {
			w.setHolding(place, nil)
		}
	}
	if w.progress.SubscriptionID != w.part.ID {
		w.progress = progress{SubscriptionID: w.part.ID}
	}
	w.progress.HasHoldings = w.part.Skips.Any()
	for id, entry := range w.entries {
		if entry.SubscriptionID == w.part.ID {
			w.noteLeftOut(id, entry)
		}
	}
	w.progress.Epoch = max(w.progress.Epoch, w.progress.holdings().Epoch())
	return err
}
