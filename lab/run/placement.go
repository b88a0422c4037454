package run

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/lab/bare"
	"github.com/fairfeed/fairfeed/lab/clock"
	"github.com/fairfeed/fairfeed/lab/judge"
	"github.com/fairfeed/fairfeed/lab/proc"
	"github.com/fairfeed/fairfeed/lab/proxy"
	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/store"
	"github.com/fairfeed/fairfeed/lab/store/control"
	"github.com/fairfeed/fairfeed/lab/workload"
	"github.com/fairfeed/fairfeed/lab/writer"
)

// placementRole runs the placement process and all else of which a run has
// just one: the changes to shards, the store's clients and the bare reader.
type placementRole struct {
	*machine
	placement  *service
	bareReader *service
	writers    map[string]*writer.Stream
	watch      clusterWatch
	disk       proc.Disk
}

func (r *placementRole) start(ctx context.Context) error {
	endpoints, err := r.storeEndpoints(proxy.Endpoint{Kind: proxy.Placement}, nil, r.ports.placement)
	if err != nil {
		return err
	}
	config := store.Config{Scenario: r.scenario, Endpoints: endpoints, Dir: filepath.Join(r.dataDir, "placement")}
	if err := os.RemoveAll(config.Dir); err != nil { // left by a run that was killed
		return err
	}
	if r.placement, err = r.newLabService("placement", PlacementCommand, config, r.labCores(2+r.scenario.Store.Nodes/10)); err != nil {
		return err
	}
	if slices.ContainsFunc(r.events, func(e scenario.Event) bool { return e.Do == scenario.SlowPlacement }) {
		r.placement.confinements = []proc.Confinement{r.disk.Attach}
	}
	if err := r.placement.start(ctx); err != nil {
		return err
	}
	if err := r.connect(ctx); err != nil {
		return err
	}
	r.writers = map[string]*writer.Stream{}
	for _, w := range r.scenario.Writes {
		if w.Clients > 0 {
			if r.writers[w.ID], err = writer.Connect(ctx, r.PD, w, r.workload.Layout, r.scenario.Seed); err != nil {
				return err
			}
			r.onClose(r.writers[w.ID].Close)
		}
	}
	if r.BareReader {
		return r.startBareReader(ctx)
	}
	return nil
}

// startBareReader waits until it has every shard, so that it takes no slot from a puller.
func (r *placementRole) startBareReader(ctx context.Context) (err error) {
	config := bare.Config{PD: r.PD, ReadyFile: filepath.Join(r.dataDir, "bare-reader.ready")}
	if r.bareReader, err = r.newLabService("bare-reader", BareReaderCommand, config, r.scenario.Pullers.Cores); err != nil {
		return err
	}
	if err := r.bareReader.start(ctx); err != nil {
		return err
	}
	return clock.Until(ctx, func() bool { return os.Remove(config.ReadyFile) == nil })
}

func (r *placementRole) plan(e scenario.Event) {
	r.placement.planSignals(&r.schedule, e, 0, 1, scenario.KillPlacement, scenario.PausePlacement)
	switch e.Do {
	case scenario.ChangeLeaders, scenario.Move, scenario.Split, scenario.Merge, scenario.SilenceShards, scenario.RepeatCommit, scenario.InvertCommits,
		scenario.Ingest, scenario.DeleteRange, scenario.LoseShards, scenario.Flashback:
		r.schedule.add(e, e.At, "", func(ctx context.Context) error {
			_, err := r.store.Change(ctx, control.Change{Do: e.Do, Range: e.Range, Shards: e.Shards, Parts: e.Parts, Rows: e.Rows, For: e.For.Duration()}, e.Over.Duration())
			return r.unlessCutShort(e, err)
		})
	case scenario.ReplacePlacement:
		r.schedule.addFault(e, 0, 1, "members", func(ctx context.Context) error {
			_, err := r.store.AddMember(ctx)
			return err
		}, r.store.RemoveOldMembers)
	case scenario.SlowPlacement:
		do, undo := swapping(e.Fsync.Duration(), r.disk.SetDelay)
		r.schedule.addFault(e, 0, 1, "placement's disk", do, undo)
	case scenario.IsolateNode:
		for n := e.Nodes[0]; n < e.Nodes[1]; n++ {
			r.schedule.addFault(e, n-e.Nodes[0], e.Nodes[1]-e.Nodes[0], "", func(ctx context.Context) error {
				return r.unlessCutShort(e, r.store.IsolateNode(ctx, n, cmp.Or(e.For, r.scenario.WallLimit).Duration()))
			}, nil)
		}
	case scenario.SetWriteRate:
		if stream := r.writers[e.Stream]; stream != nil {
			var before float64
			r.schedule.addFault(e, 0, 1, "writers", always(func() { before = stream.SetRate(e.ChangesPerS) }), always(func() { stream.SetRate(before) }))
		}
	}
}

// unlessCutShort lets an event end early when placement is killed under it, as a real rebalance would.
func (r *placementRole) unlessCutShort(e scenario.Event, err error) error {
	if status.Code(err) != codes.Unavailable {
		return err
	}
	r.printf("%6.1fs  %s was cut short by the loss of placement", r.now(), e)
	return nil
}

func (r *placementRole) observe(ctx context.Context) {
	var observing sync.WaitGroup
	defer observing.Wait()
	observing.Go(func() { r.watch.run(ctx, r) })
	writing, stop := context.WithDeadline(ctx, r.clock.Time(r.timestamp(r.scenario.Duration)))
	defer stop()
	for _, stream := range r.writers {
		observing.Go(func() { stream.Run(writing) })
	}
	// The evidence travels through placement, so it comes back even if the timeline left it down.
	r.sleepUntil(ctx, r.scenario.Duration+r.scenario.Drain)
	if err := r.placement.revive(ctx); err != nil {
		r.abort(err)
	}
}

func (r *placementRole) finish(ctx context.Context, evidence *judge.Evidence) error {
	r.disk.SetDelay(0)
	if err := r.placement.revive(ctx); err != nil {
		return err
	}
	var told writer.Told
	for _, stream := range r.writers {
		told.Committed, told.Failed = append(told.Committed, stream.Told().Committed...), append(told.Failed, stream.Told().Failed...)
	}
	if err := post(ctx, r.machine, topicTold, Placement, told); err != nil {
		return err
	}
	account := &judge.Store{Zero: r.workload.Zero(), End: r.now(), LastCommit: r.since(r.lastCommit()), Outages: r.watch.outages, BareReader: r.watch.bareReaderCPU}
	evidence.Store, evidence.Queues = account, r.watch.queues
	evidence.StoreCPUS += r.placement.usage().CPU.Seconds()
	evidence.StorePeakRSSBytes += r.placement.usage().PeakRSSBytes
	if err := persist(ctx, func(ctx context.Context) (ok bool) {
		record, err := r.store.Record(ctx)
		account.Record = record
		return err == nil
	}); err != nil {
		return fmt.Errorf("reading the store's record: %w", err)
	}
	from, to := account.Zero, r.timestamp(r.scenario.Duration)
	changes, bytes := countBackground(r.workload, from, to, r.scenario.MeasuresZones())
	account.Planned, account.Computed, account.ChangeBytes = r.workload.Planned(from, to), float64(changes), bytes
	for _, run := range r.workload.Runs() {
		if run.Commits() {
			account.TransactionRows += run.Keys
			for i := int64(0); i < run.Keys && r.scenario.MeasuresZones(); i++ {
				history := run.History(i)
				account.ChangeBytes += int64(len(history.AppendKey(nil)) + history.Value(run.Writes()).Size)
			}
		}
	}
	return nil
}

// countBackground counts the background changes in (from, to], on every core. Their keys and values take longer to add up.
func countBackground(w *workload.Workload, from, to uint64, withBytes bool) (changes, bytes int64) {
	var counting sync.WaitGroup
	shares := workload.Row(runtime.GOMAXPROCS(0))
	for share := range shares {
		counting.Go(func() {
			var n, size int64
			var key []byte
			for row := w.Rows() * share / shares; row < w.Rows()*(share+1)/shares; row++ {
				history := w.History(row)
				first, last := history.At(from), history.At(to)
				if n += last - first; !withBytes || last == first {
					continue
				}
				for key = history.AppendKey(key[:0]); last > first; last-- {
					size += int64(len(key) + history.Value(last).Size)
				}
			}
			atomic.AddInt64(&changes, n)
			atomic.AddInt64(&bytes, size)
		})
	}
	counting.Wait()
	return changes, bytes
}
