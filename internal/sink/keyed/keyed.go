package keyed

import (
	"context"
	"time"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

const maxLanes = 16

// keyed is a destination.Destination.
type keyed struct {
	Server
	lanes                  int
	timeout, flushInterval time.Duration
}

// New reads the parameters that all keyed destinations have. flushInterval is the default.
func New(server Server, params *destination.Params, flushInterval time.Duration) destination.Destination {
	return &keyed{
		Server:        server,
		lanes:         params.Int("parts", 1, maxLanes),
		timeout:       params.Duration("timeout", 10*time.Second, 5*time.Minute),
		flushInterval: params.Duration("flush-interval", flushInterval, time.Minute),
	}
}

func (k *keyed) Traits() destination.Traits {
	return destination.Traits{
		FlushInterval: k.flushInterval, Tables: true, OwnParts: k.lanes, Versions: true, PreviousRows: true, PrimaryKeysOnly: k.IsCache(),
		Archives: !k.IsCache(),
	}
}

// Check only reads, since a write would fence whoever is delivering there.
func (k *keyed) Check(ctx context.Context, env destination.Environment, source destination.Source) (destination.Finding, error) {
	store, err := k.Connect(ctx, env, source, 1, k.timeout)
	if err != nil {
		return destination.Finding{}, err
	}
	defer store.Close()
	s, err := load(ctx, store, env.StoreID)
	if err != nil || s.progress.SubscriptionID != source.ID {
		return destination.Finding{}, err
	}
	return destination.Finding{Delivered: s.progress.Position != nil, Epoch: s.progress.holdings().Epoch(), ResumeTS: s.progress.ResumeTS}, nil
}
