package backend

import (
	"context"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/control/gchold"
)

// Placement names the placement server in errors.
const Placement = "the store's placement server"

// Store is what the catalog needs of the placement server.
type Store interface {
	ClusterID() uint64
	// Now returns a timestamp that nobody else gets.
	Now(ctx context.Context) (uint64, error)
	// Safepoint returns the timestamp below which history may be gone.
	Safepoint(ctx context.Context) (uint64, error)
	// RaiseSafepoint has this process take ts for the safepoint while the server's is lower.
	RaiseSafepoint(ts uint64)
	gchold.Store
}

// PD is the placement server, with calls that are bounded as those to etcd are.
type PD struct {
	Store  Store
	Holds  *gchold.Holds
	logger *slog.Logger
	// LastSafepoint is from the last call of Safepoint.
	LastSafepoint atomic.Uint64
}

// NewPD keeps the history of a position for holdTTL after it last advanced.
func NewPD(store Store, holdTTL time.Duration, logger *slog.Logger) *PD {
	pd := &PD{Store: store, logger: logger}
	pd.Holds = gchold.New(pd, holdTTL)
	return pd
}

func (p *PD) Now(ctx context.Context) (uint64, error) { return Call(ctx, Placement, p.Store.Now) }

func (p *PD) Safepoint(ctx context.Context) (uint64, error) {
	ts, err := Call(ctx, Placement, p.Store.Safepoint)
	if err == nil {
		p.LastSafepoint.Store(ts)
	}
	return ts, err
}

func (p *PD) Hold(ctx context.Context, id string, ts uint64, ttl time.Duration) (uint64, error) {
	return Call(ctx, Placement, func(ctx context.Context) (uint64, error) { return p.Store.Hold(ctx, id, ts, ttl) })
}

// TryRelease releases a hold that will be swept anyway.
func (p *PD) TryRelease(ctx context.Context, id uint64) {
	if err := p.Holds.Release(ctx, id); err != nil {
		p.logger.Warn("cannot release a GC hold yet", "hold", gchold.Name(id), "error", err)
	}
}

// TermsOf returns the names of the holds that a record stands for.
func TermsOf(record *catalogv1.Hold) []uint64 {
	if record.TermTs == 0 {
		return nil
	}
	return append(slices.Clone(record.EarlierTerms), record.TermTs)
}

// DecodeHold takes a damaged record for an empty one, which the keeper replaces. The hold that it named expires by itself.
func DecodeHold(value []byte) *catalogv1.Hold {
	record := &catalogv1.Hold{}
	if proto.Unmarshal(value, record) != nil {
		return &catalogv1.Hold{}
	}
	return record
}
