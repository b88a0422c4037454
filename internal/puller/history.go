package puller

import (
	"context"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// history implements imports.History. The legs are made after the watcher that reads through them.
type history struct{ puller *Puller }

func (h history) Rows(ctx context.Context, set keys.Set, ts uint64, take func([]byte)) error {
	return h.puller.legs.Scan(ctx, fairfeedv1.SubscriptionSpec_HIGH, set, ts, func(encoded []byte) error {
		take(encoded)
		return nil
	})
}

func (h history) Versions(ctx context.Context, set keys.Set, from, to uint64, take func([]byte)) error {
	return h.puller.legs.Versions(ctx, set, from, to, take)
}

func (h history) Hold(ctx context.Context, ts uint64) { h.puller.catalog.HoldHistory(ctx, ts) }
