// Package history checks fairfeed against its documented promises, as a user
// could: it records what writers and consumers send and get back while
// processes fail, and judges that record. It shares nothing with the lab's own
// checker, and learns the truth through the store's official client. See docs/internals/history-check.md.
package history

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tikv/client-go/v2/oracle"

	"github.com/fairfeed/fairfeed/lab/history/chance"
	"github.com/fairfeed/fairfeed/lab/history/consumers"
	"github.com/fairfeed/fairfeed/lab/history/extras"
	"github.com/fairfeed/fairfeed/lab/history/record"
	"github.com/fairfeed/fairfeed/lab/history/rig"
	"github.com/fairfeed/fairfeed/lab/history/tidb"
	"github.com/fairfeed/fairfeed/lab/history/verify"
	"github.com/fairfeed/fairfeed/lab/history/writers"
)

const (
	// patience ends a wait that would otherwise never end. It is far beyond any promised time.
	patience = 2 * time.Minute
	freshLag = 5 * time.Second
	// flapRowsPerWriter is about 12 s of one writer's changes. The store's own writes count as another's.
	flapRowsPerWriter = 650
)

// Options describes a run.
type Options struct {
	Seed uint64
	// Duration is how long faults keep starting, about one in each FaultGap.
	Duration, FaultGap time.Duration
	LongestFault       time.Duration
	PullerBin          string
	// UpgradeFrom, if set, is the last release's program. The run then begins with it, and is upgraded under load before the faults.
	UpgradeFrom string
	// Dir is an empty directory for the disks and the logs.
	Dir                            string
	Shards, Writers, Subscriptions int
	// HeavyBytes, unless 0, is the longest value of a hot key whose values are all long.
	HeavyBytes int
	// ChangeRates has operators impose and lift scan rates, which no consumer may notice.
	ChangeRates bool
	// HotStandby has each puller follow the slices that it is heir to.
	HotStandby bool
	// Zones spreads the nodes, pullers and consumers over three.
	Zones  bool
	Extras extras.Set
}

// Report is the outcome of a run.
type Report struct {
	verify.Result
	History *record.History
	// Setting describes what the seed chose for the whole run.
	Setting string
	Faults  map[string]int
	// Played counts the rarer cases that came about, and lists those of the extras that did not with 0.
	Played map[string]int
	// Gaps counts, by reason, the times that a puller left a shard's changes in the store. It misses a killed puller's last second.
	Gaps map[string]int
	// SharedPages counts, likewise, those that a snapshot took from another's read.
	SharedPages int
	// BorrowedBytes counts, likewise, the changes that one puller read from another's log.
	BorrowedBytes int
	// Fresh says whether every consumer's lag fell under 5 s after the last fault, and FreshAfter how soon.
	Fresh      bool
	FreshAfter time.Duration
}

func (o Options) hasSmallPullers() bool { return o.Seed%2 == 0 }

// losesEtcd spares an upgrade, whose `fairfeed consume` has no operator.
func (o Options) losesEtcd() bool { return o.Extras.Has(extras.Etcd) && o.UpgradeFrom == "" }

// setting derives what stays fixed during a run. Thirty seeds in a row cover every combination.
func (o Options) setting() rig.Config {
	config := rig.Config{Seed: o.Seed, Dir: o.Dir, PullerBin: o.PullerBin, UpgradeFrom: o.UpgradeFrom, Shards: o.Shards, Hold: 24 * time.Hour, LongestFault: o.LongestFault}
	config.RKeys, config.Slow, config.Zones = o.Extras.Has(extras.RKeys), o.Extras.Has(extras.Slow), o.Zones
	config.Database = o.Extras.Has(extras.Postgres)
	if o.Extras.Has(extras.Sinks) || config.Database {
		config.SinkDir = filepath.Join(o.Dir, "sinks")
	}
	config.ClockOffset = []time.Duration{0, 7 * time.Minute, -7 * time.Minute}[o.Seed%3]
	if o.Seed%5 == 4 && o.UpgradeFrom == "" { // lost history calls for a seek, which `fairfeed consume` does not survive
		config.Hold = 4 * time.Second
	}
	if o.losesEtcd() {
		config.OwnEtcd, config.KeepsHistory = o.Seed/2%2 == 1, !config.HoldsLapse()
	}
	config.PullerFlags = []string{"--scan-cap=4"}
	if o.hasSmallPullers() {
		config.PullerFlags = []string{"--scan-cap=2", "--memory-limit=128MiB", "--disk-limit=16MiB"}
	} else if o.Extras.Has(extras.Logs) {
		config.PullerFlags = append(config.PullerFlags, "--memory-limit=128MiB", "--disk-limit=256MiB")
	}
	if o.HotStandby {
		config.PullerFlags = append(config.PullerFlags, "--hot-standby")
	}
	return config
}

// Run plays one seed. An error means that there is no verdict. The program must call rig.ServeIfChild first.
func Run(ctx context.Context, o Options) (*Report, error) {
	log, err := os.Create(filepath.Join(o.Dir, "faults.log"))
	if err != nil {
		return nil, err
	}
	defer log.Close()
	setting := o.setting()
	r := &run{Options: o, setting: setting, log: slog.New(slog.NewTextHandler(log, nil))}
	r.report = Report{History: &r.history, Faults: map[string]int{}, Setting: fmt.Sprintf("store clock %+.0f s, holds up to %s, pullers %s, extras %s", setting.ClockOffset.Seconds(), setting.Hold, setting.PullerFlags, o.Extras)}
	r.history.HoldsLapse = setting.HoldsLapse()
	if err := r.play(ctx); err != nil {
		return nil, err
	}
	r.report.Result = verify.Check(&r.history)
	return &r.report, nil
}

type run struct {
	Options
	setting      rig.Config
	log          *slog.Logger
	rig          *rig.Rig
	store        *writers.Store
	history      record.History
	hasDatabases atomic.Bool
	ddls         atomic.Int64

	mu     sync.Mutex // guards report.Faults
	report Report
}

func (r *run) play(ctx context.Context) (err error) {
	starting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if r.rig, err = rig.Start(starting, r.setting); err != nil {
		return err
	}
	defer func() { r.history.Mishaps = append(r.history.Mishaps, r.rig.Close()...) }()
	if r.store, err = writers.Open(starting, r.rig.Placement, r.Extras); err != nil {
		return err
	}
	defer r.store.Close()
	stopWitness := background(ctx, func(ctx context.Context) { r.store.Witness(ctx, r.setting.BusyRows()) })
	err = r.load(ctx)
	stopWitness()
	if err != nil {
		return err
	}
	settling, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	return r.store.Settle(settling, &r.history)
}

func (r *run) fleetConfig() consumers.Config {
	config := consumers.Config{
		Seed: r.Seed, Subscriptions: r.Subscriptions, Extras: r.Extras, Spread: r.Duration * 3 / 4, FlapRows: flapRowsPerWriter * (r.Writers + 1),
		Zone: r.setting.Zone(0), Pullers: r.rig.Pullers, AdminPullers: r.rig.Uncut, UpgradeFrom: r.UpgradeFrom, Program: r.PullerBin,
		SinkDir: r.setting.SinkDir, Database: r.rig.Database, DatabaseFailedSince: r.rig.DatabaseFailedSince,
		Keys: r.store.Keys, FirstTS: r.store.FirstTS, Retention: rig.Retention, HoldsLapse: r.history.HoldsLapse, ChangeRates: r.ChangeRates,
		Now: r.store.Now, SafePoint: r.rig.SafePoint, Note: r.note, AwaitThaw: r.rig.AwaitThaw, LedgerKept: r.rig.LedgerKept, StampsKept: r.rig.StampsKept,
		DDLs: r.ddls.Load, HasDatabases: r.hasDatabases.Load,
	}
	if r.Extras.Has(extras.Gateway) {
		config.Gateway = r.rig.Gateway
	}
	return config
}

func (r *run) upgrade(ctx context.Context, fleet *consumers.Fleet) (err error) {
	ctx, cancel := context.WithTimeout(ctx, 2*patience)
	defer cancel()
	if err := r.rig.Upgrade(ctx, r.note); err != nil {
		return fmt.Errorf("upgrade: %w", err)
	}
	r.log.Info("the upgrade is over", "at", record.Now())
	fleet.FinishUpgrade()
	r.history.UpgradedTS, err = r.store.Now(ctx)
	return err
}

// disturb makes processes, links and shards fail until faults ends, and returns when all are back.
func (r *run) disturb(ctx, faults context.Context, fleet *consumers.Fleet) {
	var disturbing sync.WaitGroup
	if r.Extras.Has(extras.Merges) {
		disturbing.Go(func() { r.rig.MergeAcrossSlices(faults, r.store.Rows, fleet.SliceStarts, r.note) })
	}
	if r.Extras.Has(extras.Gateway) {
		disturbing.Go(func() { r.rig.RunGateway(ctx, faults, r.note) })
	}
	if r.Extras.Has(extras.Tables) {
		disturbing.Go(func() { r.rig.DisturbTables(faults, r.note) })
	}
	if r.hasSmallPullers() {
		disturbing.Go(func() { r.store.Overfill(faults, r.Seed, r.note) })
	}
	if r.setting.Database {
		disturbing.Go(func() { r.rig.DisturbDatabase(ctx, faults, r.note) })
	}
	if r.setting.SinkDir != "" {
		disturbing.Go(func() { r.rig.DisturbSinks(ctx, faults, r.note) })
	}
	if r.setting.Slow {
		disturbing.Go(func() { r.rig.DisturbSlowly(ctx, faults, r.note) })
	}
	if r.Extras.Has(extras.Overload) {
		disturbing.Go(func() { r.rig.Overload(ctx, faults, r.note) })
	}
	if r.Extras.Has(extras.Logs) {
		disturbing.Go(func() { r.rig.DisturbLogs(ctx, faults, r.note) })
	}
	r.rig.Disturb(ctx, faults, r.FaultGap, r.note)
	disturbing.Wait()
}

// letFaultsLast returns when faults are to end. The time that a loss of etcd takes does not count.
func (r *run) letFaultsLast(ctx, faults context.Context, endFaults func(), fleet *consumers.Fleet) error {
	if !r.losesEtcd() {
		chance.Sleep(ctx, r.Duration)
		return nil
	}
	// A run that misses the first deadline has failed. Its faults end, since they may starve what an operator waits for, and its record is still judged.
	defer time.AfterFunc(r.Duration+2*patience, func() {
		fleet.Overdue()
		endFaults()
	}).Stop()
	defer time.AfterFunc(r.Duration+3*patience+r.LongestFault, fleet.Abort).Stop()
	ctx, cancel := context.WithTimeout(ctx, r.Duration+3*patience+r.LongestFault)
	defer cancel()
	chance.Sleep(ctx, r.Duration/3)
	fleet.BackUp(ctx, r.rig.BackUpEtcd)
	r.log.Info("etcd is backed up", "at", record.Now())
	chance.Sleep(ctx, r.Duration/3)
	err := fleet.Survive(ctx, faults, func() (rig.Loss, error) { return r.rig.LoseEtcd(ctx, r.note) })
	r.log.Info("the subscriptions are recovered", "at", record.Now())
	chance.Sleep(ctx, r.Duration/3)
	return err
}

// load writes and reads through the upgrade, the faults and the recovery, and then reads to the end.
func (r *run) load(ctx context.Context) error {
	faults, endFaults := context.WithCancel(ctx)
	defer endFaults()
	fleet, err := consumers.Start(ctx, faults, r.fleetConfig())
	if err != nil {
		return err
	}
	defer func() { r.report.Played = fleet.Stop(&r.history) }()
	stopWriting := background(ctx, func(ctx context.Context) { r.store.Write(ctx, r.Seed, r.Writers, r.HeavyBytes) })
	defer stopWriting()
	defer background(ctx, r.countMetrics)()
	if r.UpgradeFrom != "" {
		if err := r.upgrade(ctx, fleet); err != nil {
			return err
		}
	}
	stopTiDB := r.startTiDB(ctx, faults)
	defer func() { _ = stopTiDB() }()
	fleet.AddExtras(faults)

	recovery, giveUp := context.WithCancel(ctx)
	defer giveUp()
	lossErr := make(chan error, 1)
	stopTiming := background(ctx, func(ctx context.Context) {
		lossErr <- r.letFaultsLast(ctx, faults, endFaults, fleet)
		endFaults()
		chance.Sleep(ctx, max(r.LongestFault-rig.UsualLongestFault, 0)+patience)
		giveUp()
	})
	defer stopTiming()
	r.disturb(recovery, faults, fleet)
	if err := <-lossErr; ctx.Err() == nil && err != nil {
		r.history.Mishaps = append(r.history.Mishaps, fmt.Sprint("the loss of etcd: ", err)) // That fails the run, whose record is still judged.
	}
	r.history.Outages, r.history.LedgerKept = r.rig.Outages(), r.rig.LedgerKept()
	await(recovery, func() bool { return fleet.Progress().Calm })
	r.log.Info("the last fault is over", "at", record.Now())
	calm := time.Now()
	r.report.Fresh = await(recovery, func() bool {
		storeTime := time.Now().Add(r.setting.ClockOffset)
		return storeTime.Sub(oracle.GetTimeFromTS(fleet.Progress().Watermark)) < freshLag
	})
	r.report.FreshAfter = time.Since(calm)
	stopWriting()
	if err := stopTiDB(); err != nil {
		return fmt.Errorf("write TiDB's tables: %w", err)
	}

	draining, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if r.history.EndTS, err = r.store.Now(draining); err != nil {
		return fmt.Errorf("the store did not recover: %w", err)
	}
	await(draining, func() bool {
		p := fleet.Progress()
		return p.Watermark >= r.history.EndTS && !p.Lingering
	})
	return ctx.Err()
}

// startTiDB returns what ends the writes to tables, once the outcome of each is known.
func (r *run) startTiDB(ctx, faults context.Context) (stop func() error) {
	ctx, giveUp := context.WithCancel(ctx)
	var err error
	stopWriting := background(ctx, func(writing context.Context) {
		if r.Extras.Has(extras.Tables) {
			err = tidb.Run(ctx, writing, faults, tidb.Config{
				Seed: r.Seed, Store: r.store, Rig: r.rig, Labels: !r.losesEtcd(), Tangles: r.Extras.Has(extras.Behind), Note: r.noteDDL,
				RenamesStay: r.UpgradeFrom != "",
				Started:     func() { r.hasDatabases.Store(true) },
			}, &r.history)
		}
	})
	return func() error {
		defer giveUp()
		defer time.AfterFunc(patience, giveUp).Stop()
		stopWriting()
		return err
	}
}

func (r *run) countMetrics(ctx context.Context) {
	const gaps, sharedPages, borrowed = "fairfeed_log_gaps_total", "fairfeed_snapshot_shared_pages_total", "fairfeed_log_borrowed_bytes_total"
	r.report.Gaps = map[string]int{}
	for series, count := range r.rig.Count(ctx, gaps, sharedPages, borrowed) {
		switch series.Name {
		case gaps:
			r.report.Gaps[series.Label] = count
		case sharedPages:
			r.report.SharedPages = count
		case borrowed:
			r.report.BorrowedBytes = count
		}
	}
}

// background starts work, and returns what cancels and awaits it.
func background(ctx context.Context, work func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { work(ctx) })
	return func() {
		cancel()
		running.Wait()
	}
}

// await reports whether a condition came to hold.
func await(ctx context.Context, holds func() bool) bool {
	for !holds() {
		if !chance.Sleep(ctx, 50*time.Millisecond) {
			return false
		}
	}
	return true
}

func (r *run) noteDDL(kind string, args ...any) {
	r.ddls.Add(1)
	r.note(kind, args...)
}

func (r *run) note(kind string, args ...any) {
	r.log.Info(kind, append(args, "at", record.Now().Round(time.Millisecond))...)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.report.Faults[kind]++
}
