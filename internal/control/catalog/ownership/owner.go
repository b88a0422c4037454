// Package ownership decides which of a store's catalogs may serve each subscription, and notices restores.
//
// A catalog can give a copy a new epoch or a clear, and then be lost, restored or left for another. So each such step
// is first recorded in a registry in PD's etcd, which the manual calls the ledger. The rules are:
//
//  1. Each name, and each key at a topic or a receiver, has one owning catalog, and the name has a stamp (verdict.go).
//  2. A head is served only once the registry has its stamp, and so has the process's local copy (local_copy.go).
//  3. An export or a backup with the registry's stamp is current. Any other must make good what it has missed.
//  4. A catalog that is behind its own heartbeat was restored, and becomes another (meta.go).
//  5. A catalog that does not own a subscription suspends it. The new owner waits until that is done (heartbeat.go).
//  6. After an election in etcd, a process lets its peers compare the registry with their copies (peer_wait.go).
package ownership

import (
	"cmp"
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
)

// Catalog is what an Owner needs of its catalog. The reads that take no context come from a cache.
type Catalog interface {
	All() []*subscription.Subscription
	Cached(name string) *subscription.Subscription
	Lookup(name string) subscription.Standing
	Progress(sub *subscription.Subscription) subscription.Progress
	LatestHead() int64
	// These bring the cache up to date: for one name, for every head, and by a whole read.
	Refresh(ctx context.Context, name string) (*subscription.Subscription, error)
	Confirm(ctx context.Context) error
	Sync(ctx context.Context) error
	// CheckQuota fails if etcd is too full for a write.
	CheckQuota() error
	// Suspend stops serving sub until somebody acts. Mend gives subscriptions from before a restore their new epochs.
	Suspend(ctx context.Context, sub *subscription.Subscription, reason string) error
	Mend(ctx context.Context, subs []*subscription.Subscription) error
	// HandToKeeper has GC holds released once the cluster's own covers every subscription.
	HandToKeeper(ctx context.Context, holds []uint64, ops ...clientv3.Op) error
}

// Config configures an Owner.
type Config struct {
	// Registry is PD's etcd.
	Registry *clientv3.Client
	// Notebook, if set, lets a restore of that be noticed afterwards.
	Notebook Notebook
	// Self is the address under which this process is listed as running, or "" if it serves nothing.
	Self string
	// LeaseTerm is how long a consumer may go on after it was fenced.
	LeaseTerm time.Duration
	// Grace, if set, shortens the time for which the process serves without the registry.
	Grace time.Duration
	// OlderPullers, if set, returns the addresses of the running pullers of an earlier release.
	OlderPullers func(context.Context) ([]string, error)
	Logger       *slog.Logger
}

// Owner speaks for one process of a catalog. It is safe for concurrent use.
type Owner struct {
	config  Config
	catalog Catalog
	// etcd is the catalog's own.
	etcd *backend.Etcd
	pd   *backend.PD

	// These are fixed by Open. formerCatalog, unless 0, was then listed as running at this address.
	meta          *catalogv1.Meta
	formerCatalog uint64

	// These belong to whoever has the registry's turn.
	registry *registry
	// servedElsewhere is set only while a catalog of an earlier release is first opened.
	servedElsewhere map[uint64]uint64

	judged      judgements
	servesUntil atomic.Pointer[time.Time]
	wait        atomic.Pointer[peerWait]
	lookedAt    atomic.Int64
	// forgotAt is when no released record was left to forget.
	forgotAt atomic.Uint64
	// isSilent says that the last look at the registry failed, and raised that etcd is known to have FormatVersion.
	isSilent, raised atomic.Bool

	usable context.Context
	giveUp context.CancelCauseFunc
}

// New makes no call. Open must follow.
func New(catalog Catalog, etcd *backend.Etcd, pd *backend.PD, config Config) *Owner {
	config.Grace = min(cmp.Or(config.Grace, defaultGrace), defaultGrace)
	o := &Owner{
		config: config, catalog: catalog, etcd: etcd, pd: pd,
		registry: &registry{etcd: &backend.Etcd{Client: config.Registry, Name: RegistryName}, turn: make(chan struct{}, 1), raiseSafepoint: pd.Store.RaiseSafepoint},
		judged:   judgements{byName: map[string]judgement{}, wanted: map[string]bool{}},
	}
	o.usable, o.giveUp = context.WithCancelCause(context.Background())
	o.wait.Store(new(peerWait))
	return o
}

// Open creates the catalog or checks it, loads it, and writes a first heartbeat.
func (o *Owner) Open(ctx context.Context) error {
	notes := o.readLocalCopy(ctx)
	err := o.withRegistry(ctx, func(*registry) error { return o.bind(ctx, notes) })
	if err == nil {
		err = o.catalog.Sync(ctx)
	}
	if err == nil {
		err = o.Heartbeat(ctx)
	}
	if o.servedElsewhere = nil; err != nil {
		o.registry.dropWatch()
	}
	return err
}

// Meta returns the catalog's record as it was at Open. The caller must not modify it.
func (o *Owner) Meta() *catalogv1.Meta { return o.meta }

// ID tells this catalog from every other of its store.
func (o *Owner) ID() uint64 { return o.meta.CatalogId }

// Usable ends, with the reason, once etcd was restored, or has a format that this release cannot read.
func (o *Owner) Usable() context.Context { return o.usable }

// Err says why this process can no longer use the catalog, or returns nil.
func (o *Owner) Err() error { return context.Cause(o.usable) }

// FollowsAnother reports whether this process took the place of one that ran with another catalog.
func (o *Owner) FollowsAnother() bool { return o.formerCatalog != 0 && o.formerCatalog != o.ID() }

// IsCutOff reports whether the process has stopped serving because the registry does not answer.
func (o *Owner) IsCutOff() bool { return o.isSilent.Load() && o.CheckListed() != nil }

func (o *Owner) withProgress(sub *subscription.Subscription) subscription.Standing {
	return subscription.Standing{Subscription: sub, Progress: o.catalog.Progress(sub)}
}
