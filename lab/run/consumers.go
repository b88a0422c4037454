package run

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/lab/check"
	"github.com/fairfeed/fairfeed/lab/clock"
	"github.com/fairfeed/fairfeed/lab/judge"
	"github.com/fairfeed/fairfeed/lab/proc"
	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/writer"
)

// callsAtOnce bounds the requests that the lab makes in bulk.
const callsAtOnce = 16

// consumerRole runs every Of-th consumer, and creates and deletes their subscriptions.
type consumerRole struct {
	*machine
	// lifetime is the consumers' own context, as they outlive the step that starts them.
	lifetime   context.Context
	addresses  []string
	api        *client.Client
	enclosures enclosures

	// subscriptions is in order of creation. It is complete once the timeline is planned.
	subscriptions []*subscription
	dealt         int
	cpu           time.Duration
	peakRSSBytes  int64
	// coldStart is how long the standing subscriptions took to be created and go live.
	coldStart time.Duration

	mu struct {
		sync.Mutex
		// reading holds the consumers whose subscription exists. The lock also guards their traces.
		reading []*reader
	}
}

func (r *consumerRole) start(ctx context.Context) (err error) {
	if err := r.connect(ctx); err != nil {
		return err
	}
	if r.addresses, err = r.pullerAddresses(ctx); err != nil {
		return err
	}
	if r.api, err = client.New(client.Config{Addrs: r.addresses}); err != nil {
		return err
	}
	if r.enclosures, err = r.enclose(ctx, func(m scenario.Machine) bool { return len(m.Subs) > 0 }); err != nil {
		return err
	}
	r.lifetime = ctx
	r.onClose(func() {
		r.stopReading()
		_ = r.api.Close()
	})
	r.workload.Tables() // The lab builds them at their first use, which must not count in the cold start.
	began := time.Now()
	creating, ctx := errgroup.WithContext(ctx)
	creating.SetLimit(callsAtOnce)
	for _, group := range r.scenario.Subscriptions {
		for _, member := range group.Members() {
			s := r.deal(member, nil)
			creating.Go(func() error { return r.create(ctx, s) })
		}
	}
	if err := creating.Wait(); err != nil {
		return err
	}
	if err := r.awaitLive(r.lifetime); err != nil {
		return err
	}
	r.coldStart = time.Since(began)
	return post(r.lifetime, r.machine, topicLive, Consumer, true)
}

func (r *consumerRole) readers() []*reader {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.mu.reading)
}

func (r *consumerRole) awaitLive(ctx context.Context) (err error) {
	lastWord := time.Now()
	_ = clock.Until(ctx, func() bool {
		readers, now := r.readers(), r.clock.Now()
		for _, c := range readers {
			if c.firstLiveTS == 0 && c.sample(now).Live() {
				c.firstLiveTS = now
			}
		}
		i := slices.IndexFunc(readers, func(c *reader) bool { return !c.sample(now).Live() })
		err = nil
		if i < 0 {
			return true
		}
		progress := readers[i].consumer.Progress()
		err = fmt.Errorf("%s is %.0f s behind", readers[i].trace.Name(), readers[i].sample(now).Lag)
		if progress.Err != nil {
			err = fmt.Errorf("%s: %w", readers[i].trace.Name(), progress.Err)
		} else if time.Since(lastWord) > 5*time.Second {
			lastWord = time.Now()
			r.printf("setting up: %v", err)
		}
		return progress.Err != nil
	})
	return err
}

func (r *consumerRole) plan(e scenario.Event) {
	if e.Do == scenario.CreateSubscription {
		members := e.Members()
		for i, member := range members {
			s := r.deal(member, &e)
			r.schedule.addFault(e, i, len(members), s.lane(),
				func(ctx context.Context) error { return r.create(ctx, s) },
				func(ctx context.Context) error { return r.delete(ctx, s) })
		}
		return
	}
	if len(e.Subs) == 0 {
		return
	}
	selected := slices.DeleteFunc(slices.Clone(r.subscriptions), func(s *subscription) bool {
		return s.planDeleted || !e.Subs.Matches(s.Member, s.creation == nil)
	})
	for i, s := range selected {
		if e.Do == scenario.DeleteSubscription {
			s.planDeleted = true
			r.schedule.addFault(e, i, len(selected), s.lane(), func(ctx context.Context) error { return r.delete(ctx, s) }, nil)
			continue
		}
		if e.Do == scenario.ChangeSubscription {
			r.schedule.addFault(e, i, len(selected), s.lane(), r.planChange(e, s), nil)
			continue
		}
		if e.Do == scenario.SetPriority {
			r.schedule.addFault(e, i, len(selected), s.lane(), func(ctx context.Context) error { return r.setPriority(ctx, s, e.Priority) }, nil)
			continue
		}
		for _, c := range s.planReaders {
			do, undo := r.consumerFault(e, c)
			r.schedule.addFault(e, i, len(selected), s.lane(), c.ifReading(do), c.ifReading(undo))
		}
	}
}

func (r *consumerRole) consumerFault(e scenario.Event, c *reader) (do, undo func()) {
	start := func() { c.down = false; c.consumer.Start(r.lifetime) }
	kill := func() { c.down = true; c.consumer.Kill() }
	switch e.Do {
	case scenario.KillConsumer:
		return kill, start
	case scenario.PauseConsumer:
		return func() { c.consumer.Pause() }, func() { c.consumer.Resume() }
	case scenario.SetConsumerRate:
		var before float64
		return func() { before = c.consumer.SetRate(e.MaxRowsPerS) }, func() { c.consumer.SetRate(before) }
	}
	return start, nil
}

// observe samples until every consumer has drained or the time for that is up.
func (r *consumerRole) observe(ctx context.Context) {
	for _, c := range r.readers() {
		if c.trace.Standing {
			c.crossedBefore = c.consumer.CrossedBytes()
		}
	}
	var side sync.WaitGroup
	sideCtx, stop := context.WithCancel(ctx)
	side.Go(func() { clock.Every(sideCtx, time.Second, func() { r.pollStatuses(sideCtx) }) })
	side.Go(func() { r.sampleLinks(sideCtx, r.enclosures) })
	side.Go(func() { clock.Every(sideCtx, r.ProgressEvery, r.showProgress) })
	if slices.ContainsFunc(r.scenario.Pass, func(c scenario.Check) bool { return c.Check == "over_capacity" }) {
		side.Go(func() { clock.Every(sideCtx, time.Second, func() { r.pollLiveStatuses(sideCtx) }) })
	}
	jitter := rand.New(rand.NewPCG(r.scenario.Seed, uint64(r.Index)))
	horizon, deadline, lastCommit := r.horizon(), float64(r.scenario.Duration+r.scenario.Drain), r.lastCommit()
	for clock.Sleep(ctx, time.Duration(50+100*jitter.Float64())*time.Millisecond) {
		if drained := r.sampleAll(lastCommit); r.now() > deadline || drained && r.now() > horizon {
			break
		}
	}
	stop()
	side.Wait()
	r.stopReading()
	usage, err := proc.OwnUsage()
	r.cpu, r.peakRSSBytes = usage.CPU, usage.PeakRSSBytes
	if err == nil {
		err = post(ctx, r.machine, topicDrained, Consumer, true)
	}
	if err != nil {
		r.abort(err)
	}
}

// horizon is the last time at which the scenario does or measures something.
func (r *consumerRole) horizon() float64 {
	last := r.scenario.Duration
	for _, e := range r.events {
		last = max(last, e.At+e.Over+e.For+1)
	}
	for _, c := range r.scenario.Pass {
		last = max(last, c.By, c.Window[1])
		if c.Check == "recovered" {
			last = max(last, c.By+judge.RecoveredFor)
		}
	}
	return float64(last)
}

// sampleAll reports whether every consumer that still can has passed a timestamp.
func (r *consumerRole) sampleAll(lastCommit uint64) (drained bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	drained = true
	for _, c := range r.mu.reading {
		now := r.clock.Now()
		s := c.sample(now)
		s.At = r.since(now)
		c.trace.Samples, c.wentLive = append(c.trace.Samples, s), c.wentLive || s.Live()
		drained = drained && (s.Watermark >= lastCommit && s.Live() || c.consumer.Progress().Err != nil)
	}
	return drained
}

func (r *consumerRole) stopReading() {
	r.mu.Lock()
	stopped := r.mu.reading
	r.mu.reading = nil
	r.mu.Unlock()
	for _, c := range stopped {
		c.endTS = r.clock.Now()
		c.consumer.Kill()
	}
}

func (r *consumerRole) finish(ctx context.Context, evidence *judge.Evidence) error {
	r.stopReading()
	for _, s := range r.subscriptions {
		for _, c := range s.readers {
			if c.consumer != nil {
				c.consumer.Kill() // the timeline's last step may have restarted it
				r.cpu += c.consumer.RelayCPU()
			}
			if c.sidecar != nil {
				r.cpu += c.sidecar.usage().CPU
			}
		}
	}
	record, err := r.readRecord(ctx, evidence)
	if err != nil {
		return err
	}
	checking, checkCtx := errgroup.WithContext(ctx)
	checking.SetLimit(runtime.GOMAXPROCS(0))
	var readers []*reader
	for _, s := range r.subscriptions {
		if s.editions != nil {
			s.editions.Finish(s.checking, record)
		}
		for _, c := range s.readers {
			if s.requestTS != 0 && (c.trace.Part < s.Parts && !s.accepted || c.consumer != nil) {
				readers = append(readers, c)
				checking.Go(func() error { return r.conclude(checkCtx, s, c, record) })
			}
		}
	}
	if err := checking.Wait(); err != nil {
		return err
	}
	for _, c := range readers {
		evidence.Traces = append(evidence.Traces, c.trace)
	}
	r.enclosures.addTo(evidence)
	evidence.CheckerPeakRSSBytes += r.peakRSSBytes
	evidence.ConsumerCPUS, evidence.ColdStartS = r.cpu.Seconds(), r.coldStart.Seconds()
	return post(ctx, r.machine, topicChecked, Consumer, true)
}

// readRecord joins the store's record of client writes to what the clients were
// told. If they disagree, the store is at fault and the run proves nothing.
func (r *consumerRole) readRecord(ctx context.Context, evidence *judge.Evidence) (*check.Record, error) {
	told, err := gather[writer.Told](ctx, r.machine, topicTold, Placement)
	if err != nil {
		return nil, err
	}
	commits, err := r.store.Commits(ctx, 0)
	if err != nil {
		return nil, err
	}
	writes, err := told[0].Reconcile(commits)
	if err != nil {
		evidence.Invalid = append(evidence.Invalid, err.Error())
	}
	return check.NewRecord(r.workload, writes), nil
}
