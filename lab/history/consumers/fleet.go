// Package consumers uses fairfeed as its documents describe, badly behaved
// consumers and meddling operators included, and records all that it is told.
package consumers

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials/insecure"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/lab/history/chance"
	"github.com/fairfeed/fairfeed/lab/history/extras"
	"github.com/fairfeed/fairfeed/lab/history/record"
	"github.com/fairfeed/fairfeed/lab/pgserver"
)

// lastLook bounds the calls made after the streams have ended.
const lastLook = 10 * time.Second

// Config describes a fleet and the system that it reads.
type Config struct {
	Seed          uint64
	Subscriptions int
	// Most Extras add a subscription of their own for every six of those.
	Extras extras.Set
	// Spread is the time over which the later half of the subscriptions are created, and for which flapping consumers stay away.
	Spread time.Duration
	// FlapRows is how many rows a flapping consumer reads before each crash.
	FlapRows int
	// Pullers are the consumers' addresses, and AdminPullers the operators'.
	Pullers, AdminPullers []string
	// Zone is the Go client's, or empty.
	Zone string
	// Gateway, if set, is a standalone one. Plain gRPC consumers then choose it as often as they choose a puller.
	Gateway string
	// UpgradeFrom, if set, is the program of the last release, which the pullers run until FinishUpgrade. Program is this release's.
	UpgradeFrom, Program string
	// SinkDir is where file sinks write.
	SinkDir string
	// Database is where PostgreSQL sinks write, and DatabaseFailedSince says whether it has been down since a time.
	Database            *pgserver.Server
	DatabaseFailedSince func(record.Time) bool
	// Keys are the store's, in order.
	Keys []string
	// FirstTS is where the record begins, and so the earliest start that can be checked.
	FirstTS    uint64
	Retention  time.Duration
	HoldsLapse bool
	// ChangeRates has the subscriptions without a scan rate get one now and then.
	ChangeRates bool
	// Now and SafePoint ask the store.
	Now, SafePoint func(context.Context) (uint64, error)
	// Note logs a fault.
	Note func(kind string, args ...any)
	// AwaitThaw returns once each process that can run sinks has been seen not to be frozen.
	AwaitThaw func()
	// LedgerKept says whether the loss of etcd left PD's alone, and StampsKept whether that or every puller's disk.
	LedgerKept, StampsKept func() bool
	// DDLs counts those that have begun.
	DDLs func() int64
	// HasDatabases says whether TiDB's are known to exist.
	HasDatabases func() bool
}

// Fleet is some subscriptions and their consumers. It must be stopped.
type Fleet struct {
	Config
	// upgraded is closed by FinishUpgrade.
	upgraded      chan struct{}
	began         record.Time
	client        atomic.Pointer[client.Client]
	plain         []consumerAPI
	admin         []fairfeedv1.FairfeedClient
	conns         []io.Closer
	subscriptions []*subscription
	sinks         []*sink
	open          context.Context
	cancel        context.CancelFunc
	running       sync.WaitGroup
	// Each operator read-locks operators while it acts, so that a backup of etcd holds a state that the record knows.
	operators sync.RWMutex
	// backupEnded is set from a backup of etcd until its loss.
	backupEnded record.Time

	mu       sync.Mutex
	refusals []record.Refusal
	trials   []record.Trial
	mishaps  []string
	played   map[string]int
}

// Start creates and reads the subscriptions that the last release can serve too, and interferes with them until faults ends.
func Start(ctx, faults context.Context, config Config) (_ *Fleet, err error) {
	f := &Fleet{Config: config, upgraded: make(chan struct{}), played: map[string]int{}}
	plain := config.Pullers
	if config.Gateway != "" {
		plain = slices.Concat(plain, slices.Repeat([]string{config.Gateway}, len(plain)))
	}
	apis, err := f.dial(plain)
	if err != nil {
		return nil, err
	}
	for i, api := range apis {
		f.plain = append(f.plain, api)
		if config.Extras.Has(extras.HTTP) {
			f.plain = append(f.plain, api, jsonAPI(plain[i]))
		}
	}
	if f.admin, err = f.dial(config.AdminPullers); err != nil {
		return nil, err
	}
	if err = f.startClient(); err != nil {
		return nil, err
	}
	f.open, f.cancel = context.WithCancel(ctx)
	if config.UpgradeFrom == "" {
		close(f.upgraded)
	} else {
		f.addSink(f.open, faults, string(record.Consume), record.Consume, "")
	}
	if config.Extras.Has(extras.Sinks) {
		for _, kind := range []record.Destination{record.Webhook, record.Kafka, record.Files} {
			f.addSink(f.open, faults, string(kind), kind, "")
		}
	}
	for i := range config.Subscriptions {
		f.add(f.open, faults, &subscription{index: i, name: fmt.Sprint("s", i)}, i >= config.Subscriptions/2)
	}
	return f, nil
}

// FinishUpgrade tells the fleet that every process runs this release.
func (f *Fleet) FinishUpgrade() { close(f.upgraded) }

// isUpgraded reports whether every process runs this release. Until then the Go client cannot be used.
func (f *Fleet) isUpgraded() bool {
	select {
	case <-f.upgraded:
		return true
	default:
		return false
	}
}

// AddExtras adds the other subscriptions. It must come after an upgrade and before the faults of processes.
func (f *Fleet) AddExtras(faults context.Context) {
	f.began = record.Now()
	if f.Extras.Has(extras.Postgres) {
		f.addSink(f.open, faults, bankTable, record.Postgres, "")
		f.addSink(f.open, faults, "table", record.Postgres, "")
	}
	f.addSkippers(faults)
	f.addRestorers(faults)
	f.addSharers(faults)
	if f.Extras.Has(extras.Tables) {
		f.addTables(faults)
	}
	f.addLaggards(faults)
	for offset, extra := range extras.All() {
		if !f.Extras.Has(extra) || specialties[extra] == nil {
			continue
		}
		for i := range max(f.Subscriptions/6, 1) {
			f.add(f.open, faults, &subscription{index: int(f.Seed%45) + offset + 2*i, name: fmt.Sprint(extra, "-", i), extra: extra}, false)
		}
	}
}

func (f *Fleet) add(ctx, faults context.Context, s *subscription, late bool) {
	s.fleet, s.random, s.positions = f, chance.New(f.Seed, s.name), map[partInEpoch][]byte{}
	f.subscriptions = append(f.subscriptions, s)
	var delay time.Duration
	if late {
		delay = chance.Between(s.random, 0, f.Spread)
	}
	f.running.Go(func() {
		// Stop may cut short a seek after lost history, which leaves the old generation the last.
		if err := s.operate(ctx, faults, delay); err != nil && (ctx.Err() == nil || !s.calm.Load()) {
			f.mishap(s.name, err)
			s.gaveUp.Store(true)
		}
	})
}

// act lets an operator act, once etcd is neither being backed up nor recovered.
func (f *Fleet) act(do func() error) error {
	f.operators.RLock()
	defer f.operators.RUnlock()
	return do()
}

func (f *Fleet) mishap(name string, err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.mishaps = append(f.mishaps, fmt.Sprintf("%s: %v", name, err))
}

// count lists a case in the run's summary, and adds to it if it came about.
func (f *Fleet) count(play string, cameAbout bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.played[play] += 0; cameAbout {
		f.played[play]++
	}
}

func (f *Fleet) startClient() error {
	next, err := client.New(client.Config{Addrs: f.Pullers, Zone: f.Zone})
	if err == nil {
		f.conns = append(f.conns, next)
		f.client.Store(next)
	}
	return err
}

func (f *Fleet) dial(addresses []string) (apis []fairfeedv1.FairfeedClient, _ error) {
	eager := backoff.DefaultConfig
	eager.BaseDelay, eager.MaxDelay = 100*time.Millisecond, 500*time.Millisecond
	for _, address := range addresses {
		conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(),
			grpc.WithConnectParams(grpc.ConnectParams{Backoff: eager, MinConnectTimeout: 20 * time.Second}))
		if err != nil {
			return nil, err
		}
		f.conns, apis = append(f.conns, conn), append(apis, fairfeedv1.NewFairfeedClient(conn))
	}
	return apis, nil
}

func (f *Fleet) refused(ctx context.Context, name string, ts uint64) error {
	safePoint, err := f.awaitSafePoint(ctx)
	if err != nil {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.refusals = append(f.refusals, record.Refusal{Subscription: name, TS: ts, SafePoint: safePoint})
	return nil
}

func (f *Fleet) awaitSafePoint(ctx context.Context) (uint64, error) {
	for {
		safePoint, err := f.SafePoint(ctx)
		if err == nil || !chance.Sleep(ctx, 100*time.Millisecond) {
			return safePoint, err
		}
	}
}

// SliceStarts returns the first key of each slice, by any puller's account.
func (f *Fleet) SliceStarts(ctx context.Context) (starts []string) {
	cluster, _ := f.client.Load().GetClusterStatus(ctx, &fairfeedv1.GetClusterStatusRequest{})
	for _, slice := range cluster.GetSlices() {
		starts = append(starts, string(slice.GetRange().GetStart()))
	}
	return starts
}

// Progress is the state of the whole fleet.
type Progress struct {
	// Calm says that the last interference is over.
	Calm bool
	// Watermark is the lowest of any consumer.
	Watermark uint64
	// Lingering says that a replaced consumer has not yet been cut off.
	Lingering bool
}

// Progress is cheap enough to poll.
func (f *Fleet) Progress() Progress {
	p := Progress{Calm: true, Watermark: math.MaxUint64}
	for _, s := range f.subscriptions {
		if s.gaveUp.Load() {
			continue
		}
		watermark, lingering := s.progress()
		p.Calm, p.Watermark, p.Lingering = p.Calm && s.calm.Load(), min(p.Watermark, watermark), p.Lingering || lingering
	}
	for _, s := range f.sinks {
		p.Calm, p.Watermark = p.Calm && s.calm.Load(), min(p.Watermark, s.watermark())
	}
	return p
}

// Overdue fails the run, and lets it go on.
func (f *Fleet) Overdue() {
	f.mishap("the loss of etcd", errors.New("the subscriptions were not recovered in time, while faults went on"))
}

// Abort fails the run, and ends every stream and call, so that nobody waits for one that has hung.
func (f *Fleet) Abort() {
	f.mishap("the loss of etcd", errors.New("an operator was still waiting, long after the last fault"))
	f.cancel()
}

// Stop ends every stream, and fills in the consumers' half of h. It returns how often each of the rarer cases came about.
func (f *Fleet) Stop(h *record.History) (played map[string]int) {
	f.cancel()
	f.running.Wait()
	ctx, cancel := context.WithTimeout(context.Background(), lastLook)
	defer cancel()
	for _, s := range f.subscriptions {
		s.noteLastNumber(ctx)
	}
	for _, conn := range f.conns {
		_ = conn.Close()
	}
	for _, s := range f.subscriptions {
		h.Generations = append(h.Generations, s.generations...)
	}
	for _, s := range f.sinks {
		h.Sinks = append(h.Sinks, s.close()...)
	}
	h.Refusals, h.Trials, h.Mishaps = f.refusals, f.trials, append(h.Mishaps, f.mishaps...)
	return f.played
}
