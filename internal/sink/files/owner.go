package files

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
)

// ownerFile names the one subscription that may write to a place, with its heirs. Markers could not settle that, since each part has its own chain.
const ownerFile = "_fairfeed-owner"

type owner struct {
	Subscription   string `json:"subscription"`
	SubscriptionID uint64 `json:"subscription_id,string"`
}

func anothersPlace(name string) error {
	return destination.Permanentf("it holds the files of another subscription, which is or was named %.128q; choose an empty place, or empty this one, with its %s", name, ownerFile)
}

// heirsFile lets a later subscription of the same name go on in a place, if it has the same store and writes the same kind of files.
// The store's ledger gives a name to one subscription at a time, so the owner is then gone or held. Each writer leaves that empty file.
func (f *files) heirsFile(env destination.Environment, source destination.Source) string {
	return fmt.Sprintf("_fairfeed-heirs-%.12x", sha256.Sum256(fmt.Appendf(nil, "%d %q %t %s", env.StoreID, source.Name, source.Tables, f.shape())))
}

// precedes reports whether o is an earlier subscription of source's name.
func (o owner) precedes(source destination.Source) bool {
	return o.Subscription == source.Name && (source.ID == 0 || o.SubscriptionID < source.ID)
}

// checkOwner fails if a place is another subscription's, unless source inherits it. It returns the first owner, or a zero one.
func checkOwner(ctx context.Context, p place, source destination.Source, heirsFile string) (found owner, _ error) {
	data, err := p.Read(ctx, ownerFile)
	switch {
	case errors.Is(err, fs.ErrNotExist): // Earlier releases wrote only markers.
		ends, err := lastMarkers(ctx, p, source, 0)
		for _, last := range ends {
			if last.SubscriptionID != source.ID {
				return found, anothersPlace(last.Subscription)
			}
		}
		return found, err
	case err != nil:
		return found, err
	case json.Unmarshal(data, &found) != nil:
		return found, destination.Permanentf("its %s is damaged; delete that file", ownerFile)
	case found.SubscriptionID == source.ID:
		return found, nil
	}
	if inherits, err := exists(ctx, p, heirsFile); err != nil || inherits && found.precedes(source) {
		return found, err
	}
	return found, anothersPlace(found.Subscription)
}

// claim makes a place the writer's subscription's, unless it is another's. Of several that try at once, one wins.
func (w *writer) claim(env destination.Environment) error {
	p, source, heirsFile := w.chain.place, w.part.Source, w.heirsFile(env, w.part.Source)
	found, err := checkOwner(w.ctx, p, source, heirsFile)
	if err == nil && found == (owner{}) {
		data, _ := json.Marshal(owner{Subscription: source.Name, SubscriptionID: source.ID}) // It has only text and a number.
		if err = p.Create(w.ctx, ownerFile, append(data, '\n')); errors.Is(err, fs.ErrExist) {
			found, err = checkOwner(w.ctx, p, source, heirsFile)
		}
	}
	if w.inherits = found != (owner{}) && found.SubscriptionID != source.ID; err != nil || env.StoreID == 0 {
		return err
	}
	return createEmpty(w.ctx, p, heirsFile)
}

// voidPredecessors gives part 0 a marker that clears all that earlier subscriptions have written, in an epoch just before this one's first.
// An archive keeps their rows, and so does a subscription with no snapshot, whose markers say that rows may be missing.
func (w *writer) voidPredecessors() error {
	if !w.inherits || w.part.Number > 0 || w.last.SubscriptionID == w.part.ID || w.part.Skips.Any() || w.part.Scope().Skipped {
		return nil
	}
	w.next.Epoch, w.next.Parts, w.next.ClearsAll = w.part.ID-1, 1, true
	w.next.Clear = encoding.Ranges(keys.Share{Ranges: keys.Set{keys.Everything}}, 0)
	return w.addNext(destination.Checkpoint{})
}
