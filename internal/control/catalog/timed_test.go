package catalog

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/ownership"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

var bubbleSeeds = flag.Int("seeds", 3, "how many histories of faults to play on running catalogs")

func (p *process) serves(name string) bool {
	sub := p.Cached(name)
	return sub != nil && p.Owner.CheckListed() == nil && p.Owner.VerdictOf(sub) == ownership.Served
}

func TestAPullerThatIsCutOffStopsBeforeAnotherClusterServesItsName(t *testing.T) {
	inBubble(t, func(b *bubble) {
		old, successor := b.start(b.pd, Config{Self: "old"}, true), b.start(b.newEtcd(), Config{Self: "new"}, true)
		old.consume("orders")
		export := must(old.Export(old.ctx))
		export.Claim = true
		time.Sleep(13 * time.Second)
		old.isCutOff.Store(true)
		cutOff := time.Now()
		must(successor.Import(successor.ctx, export, noCensus))
		var oldServed time.Duration
		for ; !successor.serves("orders"); time.Sleep(storeTick) {
			if old.serves("orders") {
				oldServed = time.Since(cutOff)
			}
			if time.Since(cutOff) > ownership.ListedFor+5*time.Second {
				b.t.Fatal("the new cluster still waits")
			}
		}
		if old.serves("orders") || oldServed < time.Minute {
			b.t.Errorf("the old cluster served for %s, and the new one after %s", oldServed, time.Since(cutOff))
		}
		old.isCutOff.Store(false)
		for range 200 {
			if time.Sleep(storeTick); old.serves("orders") {
				b.t.Fatal("the old cluster serves again")
			}
		}
		old.wantWithheld("orders", "another cluster")
	})
}

// Every part's consumer starts at once, and all write one head.
func TestTheSlowerEtcdIsTheLessACrowdAsksOfIt(t *testing.T) {
	lastRate := 1e9
	for _, delay := range []time.Duration{20 * time.Millisecond, 200 * time.Millisecond, time.Second} {
		inBubble(t, func(b *bubble) {
			p := b.start(b.pd, Config{Self: "puller"}, true)
			p.create("orders", subscription.MaxParts, span("a", "z"))
			p.delay.Store(int64(delay))
			began, calls := time.Now(), p.calls.Load()
			var crowd sync.WaitGroup
			for part := range uint32(subscription.MaxParts) {
				crowd.Go(func() {
					if _, err := p.TakeOver(p.ctx, "orders", part, nil); err != nil {
						b.t.Error(err)
					}
				})
			}
			crowd.Wait()
			rate, tries := float64(p.calls.Load()-calls)/time.Since(began).Seconds(), p.writes.Load()/subscription.MaxParts
			b.t.Logf("at %s a call, it took %s, %d tries for each takeover, and %.0f calls a second", delay, time.Since(began), tries, rate)
			if rate > lastRate || tries > 15 {
				b.t.Error("that is too many")
			}
			lastRate = rate
		})
	}
}

// record is what the clients of one subscription have been told.
type record struct {
	sync.Mutex
	// acked has the highest position that was confirmed in each generation.
	acked    map[uint64]uint64
	epoch    uint64
	sessions map[uint64]bool
}

// A seed fixes the faults, and not the schedule.
func TestRunningCatalogsKeepTheirPromisesThroughFaults(t *testing.T) {
	for seed := range uint64(*bubbleSeeds) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) { inBubble(t, func(b *bubble) { playFaults(b, seed) }) })
	}
}

func playFaults(b *bubble, seed uint64) {
	var pullers [3]atomic.Pointer[process]
	start := func(i int) { pullers[i].Store(b.start(b.pd, Config{Self: fmt.Sprint("puller ", i)}, i == 0)) }
	for i := range pullers {
		start(i)
	}
	ctx, stop := context.WithCancel(b.t.Context())
	var clients sync.WaitGroup
	var confirmed atomic.Int64
	// keepCalling gives each call five seconds at some puller. It may fail only in the ways that a client is told to expect.
	keepCalling := func(stream uint64, pause time.Duration, call func(context.Context, *process, *rand.Rand) error) {
		clients.Go(func() {
			for random := rand.New(rand.NewPCG(seed, stream)); wait.Sleep(ctx, time.Duration(random.Int64N(int64(pause)))); {
				p := pullers[random.IntN(len(pullers))].Load()
				patience, cancel := context.WithTimeout(p.ctx, 5*time.Second)
				err := call(patience, p, random)
				if cancel(); err == nil {
					confirmed.Add(1)
				} else if !slices.Contains([]codes.Code{codes.Unavailable, codes.DeadlineExceeded, codes.Canceled, codes.Aborted}, status.Code(err)) {
					b.t.Error(err)
				}
			}
		})
	}
	records := map[string]*record{"orders": {}, "refunds": {}}
	for i, name := range []string{"orders", "refunds"} {
		r := records[name]
		r.acked, r.sessions = map[uint64]uint64{}, map[uint64]bool{}
		must(pullers[0].Load().Create(ctx, startingNow(name), admission.Census{}))
		var consumer *Subscription
		keepCalling(uint64(10+i), 2*time.Second, func(ctx context.Context, p *process, random *rand.Rand) (err error) {
			if consumer == nil || random.IntN(20) == 0 {
				if consumer, err = p.TakeOver(ctx, name, 0, nil); err != nil {
					return err
				}
				return r.noteSession(consumer.Parts[0].Session)
			}
			now := b.store.Advance(0)
			if err = p.Ack(ctx, name, token(consumer, 0, now)); err == nil {
				r.note(consumer, now)
			} else if status.Code(err) == codes.Aborted {
				consumer = nil
			}
			return err
		})
		for operator := range 2 {
			keepCalling(uint64(20+2*i+operator), 20*time.Second, func(ctx context.Context, p *process, random *rand.Rand) error {
				return r.operate(ctx, p, name, random)
			})
		}
	}
	clients.Go(func() { // The collector goes as far as the holds let it, and keeps a minute.
		for wait.Sleep(ctx, time.Second) {
			b.store.Collect(slices.Min(append(b.store.Held(), tso.Add(b.store.Advance(0), -time.Minute))))
		}
	})
	random := rand.New(rand.NewPCG(seed, 0))
	for began := time.Now(); time.Since(began) < 10*time.Minute; time.Sleep(time.Duration(random.IntN(30)) * time.Second) {
		switch i := random.IntN(len(pullers)); random.IntN(5) {
		case 0:
			pullers[i].Load().isCutOff.Store(true)
		case 1:
			pullers[i].Load().delay.Store(int64(time.Duration(random.IntN(3000)) * time.Millisecond))
		case 2:
			b.store.SetDown(true)
			time.Sleep(time.Duration(random.IntN(20)) * time.Second)
			b.store.SetDown(false)
		default:
			pullers[i].Load().crash()
			start(i)
		}
	}
	for i := range pullers {
		pullers[i].Load().isCutOff.Store(false)
		pullers[i].Load().delay.Store(0)
	}
	time.Sleep(30 * time.Second)
	stop()
	clients.Wait()
	time.Sleep(10 * time.Second)
	for i := range pullers {
		p := pullers[i].Load()
		for name, r := range records {
			e := p.Lookup(name)
			isHeld := slices.ContainsFunc(b.store.Held(), func(ts uint64) bool { return ts <= e.Progress[0].TS })
			if err := r.promises()(e); err != nil || !isHeld || !p.serves(name) {
				b.t.Errorf("puller %d serves %s: %t; its history is held: %t; %v", i, name, p.serves(name), isHeld, err)
			}
		}
	}
	if confirmed.Load() < 300 {
		b.t.Errorf("only %d calls have succeeded", confirmed.Load())
	}
}

func startingNow(name string) Spec {
	request := spec(name, 1, span("a", "z"))
	request.Options.Start = fairfeedv1.SubscriptionSpec_NOW
	return request
}

// promises returns a check that a later state has all that has been confirmed so far.
func (r *record) promises() func(Standing) error {
	r.Lock()
	defer r.Unlock()
	acked, epoch := maps.Clone(r.acked), r.epoch
	return func(e Standing) error {
		if at := e.Progress[0].TS; e.Epoch < epoch || at < acked[e.Generation] || e.Failure != "" {
			return fmt.Errorf("%s is at %d in epoch %d with failure %q, after %d in epoch %d", e.Name, at, e.Epoch, e.Failure, acked[e.Generation], epoch)
		}
		return nil
	}
}

func (r *record) operate(ctx context.Context, p *process, name string, random *rand.Rand) error {
	check := r.promises()
	e, err := p.read(ctx, name)
	if err == nil {
		err = check(e)
	}
	if err != nil {
		return err
	}
	sub := e.Subscription
	if random.IntN(4) == 0 {
		sub, err = p.Seek(ctx, sub, 0, false, admission.Census{})
	} else {
		added := keys.Set{keys.Prefix(fmt.Append(nil, random.Uint64()))}
		sub, err = p.Change(ctx, Change{Name: name, Add: added, ChangesOnly: true}, noCensus)
	}
	if err != nil {
		return err
	}
	r.note(sub, 0)
	return check(p.Standing(sub))
}

func (r *record) note(sub *Subscription, acked uint64) {
	r.Lock()
	defer r.Unlock()
	r.acked[sub.Generation], r.epoch = max(r.acked[sub.Generation], acked), max(r.epoch, sub.Epoch)
}

func (r *record) noteSession(session uint64) error {
	r.Lock()
	defer r.Unlock()
	if r.sessions[session] {
		return fmt.Errorf("session %d was given out twice", session)
	}
	r.sessions[session] = true
	return nil
}
