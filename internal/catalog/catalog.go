// Package catalog keeps subscriptions and their acknowledged positions in etcd.
package catalog

import (
	"context"
	"errors"
	"log/slog"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/fairfeed/fairfeed/internal/keys"
	"github.com/fairfeed/fairfeed/internal/position"
)

// Store is what the catalog needs of the placement server.
type Store interface {
	ClusterID() uint64
	Now(ctx context.Context) (uint64, error)
	Safepoint(ctx context.Context) (uint64, error)
	Hold(ctx context.Context, id string, ts uint64, ttl time.Duration) (uint64, error)
}

// Config configures a Catalog.
type Config struct {
	Etcd    *clientv3.Client
	Store   Store
	HoldTTL time.Duration
	Logger  *slog.Logger
}

// Part is one consumer's share.
type Part struct {
	Ranges  keys.Set
	Session uint64
}

// Subscription is immutable.
type Subscription struct {
	ID, Generation                   uint64
	Name                             string
	Ranges                           keys.Set
	Parts                            []Part
	StartTS                          uint64
	Snapshot, PreviousValues, Paused bool
	ScanRowsPerSecond                uint64
	Failure                          string
	StartTime                        time.Time
}

// Outdated is closed when s is replaced or deleted.
func (s *Subscription) Outdated() <-chan struct{} { return nil }

// Catalog is the cached catalog.
type Catalog struct{}

var errUnbuilt = errors.ErrUnsupported

func Open(context.Context, Config) (*Catalog, error)                    { return nil, errUnbuilt }
func (*Catalog) Run(context.Context) error                              { return errUnbuilt }
func (*Catalog) RunHolds(context.Context, func() bool) error            { return errUnbuilt }
func (*Catalog) Get(context.Context, string) (*Subscription, error)     { return nil, errUnbuilt }
func (*Catalog) Refresh(context.Context, string) (*Subscription, error) { return nil, errUnbuilt }
func (*Catalog) TakeOver(context.Context, string, uint32) (*Subscription, error) {
	return nil, errUnbuilt
}
func (*Catalog) All() []*Subscription                          { return nil }
func (*Catalog) ScanCap() int                                  { return 0 }
func (*Catalog) Changed() <-chan struct{}                      { return nil }
func (*Catalog) Acked(*Subscription, uint32) position.Position { return position.Position{} }
func (*Catalog) ReadAcked(context.Context, *Subscription, uint32) (position.Position, error) {
	return position.Position{}, errUnbuilt
}
func (*Catalog) Fail(context.Context, *Subscription, string) error { return errUnbuilt }
