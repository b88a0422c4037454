// Package catalog keeps what cannot be recomputed: subscriptions and their
// acknowledged positions. They live in etcd, every puller caches them, and one
// puller keeps the GC hold for them all. A ledger in PD's etcd says which of a store's catalogs owns each (claim.go).
//
// Every write is conditional on the revisions that it was computed from, so a
// stale cache costs a retry and never a wrong answer. Errors carry gRPC codes.
package catalog

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/control/gchold"
)

// DefaultHoldTTL is how long history is held for a position that does not advance.
const DefaultHoldTTL = 24 * time.Hour

// callTimeout bounds one call to etcd or the placement server, whose clients
// would otherwise wait for a connection for ever.
const callTimeout = 5 * time.Second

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

// Config configures a Catalog.
type Config struct {
	Etcd *clientv3.Client
	// EtcdTLS is Etcd's own, or nil for plain text.
	EtcdTLS *tls.Config
	// CompactEtcd is set for an etcd other than PD's, which nobody else may be compacting.
	CompactEtcd bool
	Store       Store
	// Ledger is PD's etcd, or nil if Etcd is.
	Ledger *clientv3.Client
	// Witness, if set, lets a restore of PD's etcd be noticed afterwards.
	Witness Witness
	// Self is the address under which this process is listed as running, or "" if it serves nothing.
	Self string
	// LeaseTerm is how long a consumer may go on after it was fenced.
	LeaseTerm time.Duration
	// LedgerGrace, if set, shortens the time for which CheckLedger passes without the ledger.
	LedgerGrace time.Duration
	// HoldTTL is DefaultHoldTTL if 0.
	HoldTTL time.Duration
	// Smallest, if set, returns the puller with the least memory for subscriptions, and how much that is.
	Smallest func() (puller string, room int64)
	// OlderPullers, if set, returns the addresses of the running pullers of an earlier release.
	OlderPullers func(context.Context) ([]string, error)
	// Definitions need the catalog, and so come later. A process that neither seeks subscriptions nor opens streams has none.
	Definitions func() Definitions
	// Splits is like Definitions.
	Splits func() Splits
	Logger *slog.Logger
}

// Catalog is safe for concurrent use. Its cached reads (All, Cached, Progress,
// ScanCap and a Get that hits) work while etcd is unreachable.
type Catalog struct {
	*cache
	config  Config
	line    snapshotLine
	etcd    *boundedEtcd
	pd      *PD
	logger  *slog.Logger
	writes  *writeQueue
	returns returns
	health  etcdHealth
	// meta is as it was when the catalog was opened.
	meta        *catalogv1.Meta
	ledger      *ledger
	judged      judgements
	ledgerGrace time.Duration
	servesUntil atomic.Pointer[time.Time]
	roll        atomic.Pointer[rollCall]
	lookedAt    atomic.Int64
	// raised says that etcd is known to have formatVersion.
	raised atomic.Bool
	// servedElsewhere is set only while a catalog of an earlier release is first opened.
	servedElsewhere map[uint64]uint64
	// compactor is nil unless Config.CompactEtcd is set.
	compactor *compactor

	// readable ends, with the reason, once a later release has moved the catalog to a format that this one cannot read, or etcd was restored.
	readable   context.Context
	unreadable context.CancelCauseFunc
}

// Open loads the catalog, creating it if need be. It refuses one that has a
// newer format or belongs to another store.
func Open(ctx context.Context, cfg Config) (*Catalog, error) {
	if cfg.HoldTTL < 0 {
		return nil, fmt.Errorf("the GC hold's lifetime is %s and must be positive", cfg.HoldTTL)
	}
	c := &Catalog{
		config:      cfg,
		cache:       newCache(),
		etcd:        &boundedEtcd{Client: cfg.Etcd, Name: "etcd"},
		pd:          NewPD(cfg.Store, cmp.Or(cfg.HoldTTL, DefaultHoldTTL), cmp.Or(cfg.Logger, slog.Default())),
		logger:      cmp.Or(cfg.Logger, slog.Default()),
		writes:      newWriteQueue(),
		returns:     returns{at: map[returnedPart]uint64{}},
		ledger:      &ledger{etcd: &boundedEtcd{Client: cmp.Or(cfg.Ledger, cfg.Etcd), Name: ledgerName}, turn: make(chan struct{}, 1), raiseSafepoint: cfg.Store.RaiseSafepoint},
		judged:      judgements{byName: map[string]judgement{}, wanted: map[string]bool{}},
		ledgerGrace: min(cmp.Or(cfg.LedgerGrace, defaultLedgerGrace), defaultLedgerGrace),
	}
	c.readable, c.unreadable = context.WithCancelCause(context.Background())
	if cfg.CompactEtcd {
		c.compactor = &compactor{etcd: cfg.Etcd, logger: c.logger, keep: keptHistory}
	}
	c.roll.Store(new(rollCall))
	notes := c.readWitness(ctx)
	err := c.withLedger(ctx, func(*ledger) error { return c.bind(ctx, notes) })
	if err == nil {
		err = c.Sync(ctx)
	}
	if err == nil {
		err = c.Heartbeat(ctx)
	}
	if err != nil {
		c.ledger.dropWatch()
		return nil, err
	}
	c.servedElsewhere = nil
	return c, nil
}

// Run keeps the cache fresh and commits acknowledgements. It outlasts every
// outage, and returns nil when ctx ends. It fails if the catalog moves to a later format, or etcd is restored.
func (c *Catalog) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var group sync.WaitGroup
	if !isStepped(ctx) {
		defer context.AfterFunc(c.readable, cancel)()
		for _, task := range []func(context.Context){c.follow, c.probeEtcd, c.keepBeating, c.storeReturns} {
			group.Go(func() { task(ctx) })
		}
	}
	c.commitWrites(ctx)
	group.Wait()
	c.unlist(ctx)
	return c.Err()
}

// Err says why this process can no longer use the catalog, or returns nil.
func (c *Catalog) Err() error { return context.Cause(c.readable) }

// SetScanCap stores the cluster's scan cap, if the conditions hold; 0 unsets it.
func (c *Catalog) SetScanCap(ctx context.Context, scanCap uint32, when ...clientv3.Cmp) error {
	if scanCap > MaxScanCap {
		return invalid("a scan cap of %d is over the limit of %d", scanCap, MaxScanCap)
	}
	settings := &catalogv1.Settings{ScanCap: scanCap}
	return unlessConflict(c.commitAndApply(ctx, update{settings: settings}, when, putOp(settingsKey, settings)))
}

// Now returns a fresh timestamp from the placement server.
func (c *Catalog) Now(ctx context.Context) (uint64, error) { return c.pd.Now(ctx) }

// ID tells this catalog from every other of its store.
func (c *Catalog) ID() uint64 { return c.meta.CatalogId }
