package files

import (
	"context"
	"encoding/json"
	"errors"
	"io/fs"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// ownerFile names the one subscription that may write to a place. Markers could not settle that, since each part has its own chain.
const ownerFile = "_fairfeed-owner"

type owner struct {
	Subscription   string `json:"subscription"`
	SubscriptionID uint64 `json:"subscription_id,string"`
}

func anothersPlace(name string) error {
	return destination.Permanentf("it holds the files of another subscription, which is or was named %.128q; choose an empty place, or empty this one, with its %s", name, ownerFile)
}

// checkOwner fails if a place is another subscription's. It reports whether the place says that it is source's.
func checkOwner(ctx context.Context, p place, source destination.Source) (claimed bool, _ error) {
	data, err := p.Read(ctx, ownerFile)
	if errors.Is(err, fs.ErrNotExist) {
		_, err = holdings(ctx, p, source) // Earlier releases wrote only markers.
		return false, err
	}
	var found owner
	switch {
	case err != nil:
		return false, err
	case json.Unmarshal(data, &found) != nil:
		return false, destination.Permanentf("its %s is damaged; delete that file", ownerFile)
	case found.SubscriptionID != source.ID:
		return false, anothersPlace(found.Subscription)
	}
	return true, nil
}

// claim makes a place source's, unless it is another's. Of several that try at once, one wins.
func claim(ctx context.Context, p place, source destination.Source) error {
	if claimed, err := checkOwner(ctx, p, source); claimed || err != nil {
		return err
	}
	data, err := json.Marshal(owner{Subscription: source.Name, SubscriptionID: source.ID})
	if err != nil {
		return err
	}
	if err = p.Create(ctx, ownerFile, append(data, '\n')); errors.Is(err, fs.ErrExist) {
		_, err = checkOwner(ctx, p, source)
	}
	return err
}
