// Package catalog keeps what cannot be recomputed: subscriptions and their acknowledged positions. They live in etcd,
// every puller caches them, and one puller keeps the GC hold for them all.
//
// Every write is conditional on the revisions that it was computed from, so a stale cache costs a retry and never a
// wrong answer. Errors carry gRPC codes. This package reads, caches and commits. Its folders decide:
//
//	subscription    the state, and what follows from it for a stream
//	command         create, change and seek, as functions from one state to the next
//	exports         the format of exports, and import as such a function
//	ownership       which of a store's catalogs may serve each subscription
//	sinkstate       what sinks keep beside their positions
package catalog

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog/command"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/fail"
	"github.com/fairfeed/fairfeed/internal/control/catalog/ownership"
	"github.com/fairfeed/fairfeed/internal/control/catalog/sinkstate"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
)

// The types in which callers deal with a catalog.
//
//nolint:revive // Each is documented where it is declared.
type (
	Subscription   = subscription.Subscription
	Standing       = subscription.Standing
	Part           = subscription.Part
	Progress       = subscription.Progress
	PartProgress   = subscription.PartProgress
	Spec           = subscription.Spec
	Rules          = subscription.Rules
	Priority       = subscription.Priority
	Resumption     = subscription.Resumption
	Definitions    = subscription.Definitions
	Difference     = subscription.Difference
	Change         = command.Change
	CountShards    = command.CountShards
	UnclearedError = ownership.UnclearedError
	Store          = backend.Store
)

// Placement names the placement server in errors.
const Placement = backend.Placement

// Unreachable is the gRPC error for a call to server that failed with err.
func Unreachable(ctx context.Context, server string, err error) error {
	return backend.Unreachable(ctx, server, err)
}

// Stepped is for a model, whose histories must repeat. Under the result a catalog does one thing at a time, and waits for no
// clock. Run then only stores acknowledgements, and leaves Sync, and the Owner's Heartbeat and Err, to its caller.
func Stepped(ctx context.Context) context.Context { return backend.Stepped(ctx) }

// DefaultHoldTTL is how long history is held for a position that does not advance.
const DefaultHoldTTL = 24 * time.Hour

// Config configures a Catalog.
type Config struct {
	Etcd *clientv3.Client
	// EtcdTLS is Etcd's own, or nil for plain text.
	EtcdTLS *tls.Config
	// Stranger, if set, returns an address of Etcd at which another cluster's etcd answers, or "".
	Stranger func() string
	// CompactEtcd is set for an etcd other than PD's, which nobody else may be compacting.
	CompactEtcd bool
	Store       Store
	// Ledger is PD's etcd, or nil if Etcd is.
	Ledger *clientv3.Client
	// Witness, if set, lets a restore of PD's etcd be noticed afterwards.
	Witness ownership.Notebook
	// Self is the address under which this process is listed as running, or "" if it serves nothing.
	Self string
	// LeaseTerm is how long a consumer may go on after it was fenced.
	LeaseTerm time.Duration
	// LedgerGrace, if set, shortens the time for which the process serves without the ledger.
	LedgerGrace time.Duration
	// HoldTTL is DefaultHoldTTL if 0.
	HoldTTL time.Duration
	// Smallest, if set, returns the puller with the least memory for subscriptions, and how much that is.
	Smallest func() (puller string, room int64)
	// OlderPullers, if set, returns the addresses of the running pullers of an earlier release.
	OlderPullers func(context.Context) ([]string, error)
	// Definitions need the catalog, and so come later. A process that neither seeks subscriptions nor opens streams has none.
	Definitions func() Definitions
	// Shards, if set, lets an unsafe recovery be noticed afterwards.
	Shards Shards
	Logger *slog.Logger
}

// Catalog is safe for concurrent use. Its cached reads (All, Cached, Progress,
// ScanCap and a Get that hits) work while etcd is unreachable.
type Catalog struct {
	*cache
	config Config
	// Owner says which subscriptions this process may serve.
	Owner *ownership.Owner
	// SinkState is what sinks keep beside their positions.
	SinkState *sinkstate.State

	line                  snapshotLine
	etcd, ledger          *backend.Etcd
	pd                    *backend.PD
	logger                *slog.Logger
	writes, awaitedWrites *writeQueue
	returns               returns
	health                etcdHealth
	// compactor is nil unless Config.CompactEtcd is set.
	compactor *compactor
}

// Open loads the catalog, creating it if need be. It refuses one that has a
// newer format or belongs to another store.
func Open(ctx context.Context, cfg Config) (*Catalog, error) {
	if cfg.HoldTTL < 0 {
		return nil, fmt.Errorf("the GC hold's lifetime is %s and must be positive", cfg.HoldTTL)
	}
	logger := cmp.Or(cfg.Logger, slog.Default())
	c := &Catalog{
		config:        cfg,
		cache:         newCache(),
		etcd:          &backend.Etcd{Client: cfg.Etcd, Name: "etcd"},
		ledger:        &backend.Etcd{Client: cmp.Or(cfg.Ledger, cfg.Etcd), Name: ownership.RegistryName},
		pd:            backend.NewPD(cfg.Store, cmp.Or(cfg.HoldTTL, DefaultHoldTTL), logger),
		logger:        logger,
		writes:        newWriteQueue(),
		awaitedWrites: newWriteQueue(),
		returns:       returns{at: map[returnedPart]uint64{}},
	}
	if cfg.CompactEtcd {
		c.compactor = &compactor{etcd: cfg.Etcd, logger: logger, keep: keptHistory}
	}
	c.Owner = ownership.New(c, c.etcd, c.pd, ownership.Config{
		Registry: cmp.Or(cfg.Ledger, cfg.Etcd), Notebook: cfg.Witness, Self: cfg.Self, LeaseTerm: cfg.LeaseTerm,
		Grace: cfg.LedgerGrace, OlderPullers: cfg.OlderPullers, Logger: logger,
	})
	c.SinkState = sinkstate.New(c, c.etcd, c.Owner)
	if err := c.Owner.Open(ctx); err != nil {
		return nil, err
	}
	return c, nil
}

// Run keeps the cache fresh and commits acknowledgements. It outlasts every
// outage, and returns nil when ctx ends. It fails if the catalog moves to a later format, or etcd is restored.
func (c *Catalog) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var group sync.WaitGroup
	if !backend.IsStepped(ctx) {
		defer context.AfterFunc(c.Owner.Usable(), cancel)()
		for _, task := range []func(context.Context){c.follow, c.probeEtcd, c.Owner.Run, c.storeReturns} {
			group.Go(func() { task(ctx) })
		}
	}
	c.commitWrites(ctx)
	group.Wait()
	c.Owner.Unlist(ctx)
	return c.Owner.Err()
}

// SetScanCap stores the cluster's scan cap, if the conditions hold; 0 unsets it.
func (c *Catalog) SetScanCap(ctx context.Context, scanCap uint32, when ...clientv3.Cmp) error {
	if scanCap > subscription.MaxScanCap {
		return fail.Invalid("a scan cap of %d is over the limit of %d", scanCap, subscription.MaxScanCap)
	}
	settings := &catalogv1.Settings{ScanCap: scanCap}
	return fail.UnlessConflict(c.commitAndApply(ctx, update{settings: settings}, when, backend.PutOp(backend.SettingsKey, settings)))
}

// Now returns a fresh timestamp from the placement server.
func (c *Catalog) Now(ctx context.Context) (uint64, error) { return c.pd.Now(ctx) }

// RequireFormat must precede a write that the last release would misread.
func (c *Catalog) RequireFormat(ctx context.Context) error { return c.Owner.RequireFormat(ctx) }

// definitions returns nil in a process that reads none.
func (c *Catalog) definitions() Definitions {
	if c.config.Definitions == nil {
		return nil
	}
	return c.config.Definitions()
}

// commitAndApply commits the write that u describes.
func (c *Catalog) commitAndApply(ctx context.Context, u update, when []clientv3.Cmp, ops ...clientv3.Op) (err error) {
	if u.revision, err = c.etcd.Commit(ctx, when, ops...); err == nil {
		c.apply(u)
	}
	return err
}
