// Package roster lists, in etcd, the processes that run sinks and how their parts fare.
// It decides only who does the work: sessions in the catalog are what fence a former owner.
package roster

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/fairfeed/fairfeed/internal/base/membership"
	"github.com/fairfeed/fairfeed/internal/base/version"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

const (
	prefix = "/fairfeed/sinks/runners/"
	// lifetime is how long a dead process's parts wait for another.
	lifetime = 5 * time.Second
	// pace spaces a process's writes, and its tries to join.
	pace = 250 * time.Millisecond
)

var errLeft = errors.New("this process has left the roster")

// Runner is one process's record. Fields may only be added, so that different releases see each other.
type Runner struct {
	Address string `json:"-"`
	// Capacity is how many parts it may run.
	Capacity int    `json:"capacity"`
	Parts    []Part `json:"parts,omitempty"`
	// Process tells apart the processes that advertise one address.
	Process string `json:"process,omitempty"`
	// Protocol is its version.Protocol. Release 5f0f7990 sets only Judges, and goes by Fitness only if every runner has that.
	Protocol int  `json:"protocol,omitempty"`
	Judges   bool `json:"judges,omitempty"`
	// Fitness is sorted by subscription, and leaves out the sinks of which there is nothing to say.
	Fitness []Fitness `json:"fitness,omitempty"`
}

// Speaks returns the runner's protocol, or 0 for a release before 5f0f7990.
func (r Runner) Speaks() int {
	if r.Protocol == 0 && r.Judges {
		return 8
	}
	return r.Protocol
}

// SinkID names one setting of a sink.
type SinkID struct {
	Subscription uint64 `json:"subscription"`
	Version      uint64 `json:"version"`
}

// Fitness is how well a runner can run a sink.
type Fitness struct {
	Sink SinkID `json:"sink"`
	// Unfit says that it has failed a check, and Ready that it has passed one and waits for a part.
	Unfit bool `json:"unfit,omitempty"`
	Ready bool `json:"ready,omitempty"`
	// Rank is highest for the runner that was last starved while it ran the sink. StarvedCores is the CPU that it got.
	Rank         int     `json:"rank,omitempty"`
	StarvedCores float64 `json:"starved_cores,omitempty"`
}

// FitnessFor returns the zero value for a sink of which the runner says nothing.
func (r Runner) FitnessFor(sink SinkID) Fitness {
	i, found := slices.BinarySearchFunc(r.Fitness, sink.Subscription, func(f Fitness, id uint64) int { return cmp.Compare(f.Sink.Subscription, id) })
	if !found || r.Fitness[i].Sink != sink {
		return Fitness{}
	}
	return r.Fitness[i]
}

// PartID names a part under one setting of its sink.
type PartID struct {
	Subscription uint64 `json:"subscription"`
	Generation   uint64 `json:"generation"`
	Version      uint64 `json:"version"`
	Number       int    `json:"number"`
}

// Part is how a part fares.
type Part struct {
	PartID
	// Runner is set in a View.
	Runner string `json:"-"`
	// State is a fairfeed.v1.SinkStatus.State.
	State     int32     `json:"state"`
	Error     string    `json:"error,omitempty"`
	ErrorTime time.Time `json:"error_time,omitzero"`
	// Epoch is the earliest whose rows it may still write, or 0 if no other part need wait for that.
	Epoch uint64            `json:"epoch,omitempty"`
	Proof destination.Proof `json:"proof,omitzero"`
}

// View is the roster at one moment. It must not be changed.
type View struct {
	// Known is false while etcd is out of reach. The view is then empty, whatever runs elsewhere.
	Known bool
	// Superseded says that a later process is listed at this one's address. This one then runs and writes nothing, until that is gone.
	Superseded bool
	// Runners is sorted by address.
	Runners []Runner
	Parts   map[PartID]Part
	// Replaced is closed when there is a newer view.
	Replaced chan struct{}
}

// Roster is safe for concurrent use.
type Roster struct {
	list   membership.List
	logger *slog.Logger
	dirty  wait.Signal
	// lease belongs to Run.
	lease clientv3.LeaseID

	mu   sync.Mutex
	self Runner
	view *View
	// listed says that some view has had this process.
	listed bool
	// hasHeld says that some view has had its own record, so that another's is no longer a dead predecessor's.
	hasHeld bool
}

// New returns a roster that lists this process at address, unless its capacity is 0.
func New(etcd *clientv3.Client, address string, capacity int, logger *slog.Logger) *Roster {
	return &Roster{
		list:   membership.List{Etcd: etcd, Prefix: prefix, Key: prefix + address, Lifetime: lifetime, Timeout: lifetime},
		logger: logger, dirty: wait.NewSignal(),
		self: Runner{Address: address, Capacity: capacity, Process: rand.Text(), Protocol: version.Protocol, Judges: true},
		view: &View{Replaced: make(chan struct{})},
	}
}

// View returns the latest.
func (r *Roster) View() *View {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.view
}

// Joined reports whether this process has been on the roster, or is not meant to be.
func (r *Roster) Joined() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.listed || r.self.Capacity == 0
}

// Report replaces what this process says of its parts and its fitness.
func (r *Roster) Report(parts []Part, fitness []Fitness) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !slices.Equal(parts, r.self.Parts) || !slices.Equal(fitness, r.self.Fitness) {
		r.self.Parts, r.self.Fitness = parts, fitness
		r.dirty.Raise()
	}
}

// Leave takes this process off the roster for good. It goes on following the others.
func (r *Roster) Leave() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.self.Capacity = 0
	r.dirty.Raise()
}

// Read asks etcd for the runners.
func (r *Roster) Read(ctx context.Context) ([]Runner, error) { return Read(ctx, r.list.Etcd) }

// Read is Roster.Read for a process that has none yet.
func Read(ctx context.Context, etcd *clientv3.Client) ([]Runner, error) {
	stored, err := membership.List{Etcd: etcd, Prefix: prefix, Timeout: lifetime}.Read(ctx)
	return viewOf(stored).Runners, err
}

// Run keeps the view fresh and this process listed, until ctx ends.
func (r *Roster) Run(ctx context.Context) {
	defer r.unlist(ctx)
	for {
		err := r.follow(ctx)
		r.publish(nil)
		if !wait.Sleep(ctx, pace) {
			return
		}
		r.logger.Warn("sinks wait for etcd", "error", err)
	}
}

// follow lists this process and watches the others, until the lease or the watch fails.
func (r *Roster) follow(ctx context.Context) error {
	work, ctx := errgroup.WithContext(clientv3.WithRequireLeader(ctx))
	work.Go(func() error {
		if err := r.stayListed(ctx); !errors.Is(err, errLeft) {
			return err
		}
		r.unlist(ctx)
		return nil
	})
	work.Go(func() error {
		return r.list.Watch(ctx, func(stored membership.Stored) error {
			r.publish(stored)
			return nil
		})
	})
	return work.Wait()
}

func (r *Roster) stayListed(ctx context.Context) error {
	if r.record().Capacity == 0 {
		return errLeft
	}
	if _, err := r.list.Renew(ctx, &r.lease); err != nil {
		return err
	}
	r.dirty.Raise()
	return r.list.Keep(ctx, r.lease, r.dirty, func() error {
		self := r.record()
		if self.Capacity == 0 {
			return errLeft
		}
		if r.View().Superseded {
			return nil
		}
		defer wait.Sleep(ctx, pace)
		return r.list.Put(ctx, r.lease, self)
	})
}

func (r *Roster) unlist(ctx context.Context) {
	if r.lease != 0 {
		_ = r.list.Revoke(ctx, r.lease, pace) // Or else the lease lapses.
		r.lease = 0
	}
}

func (r *Roster) record() Runner {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.self
}

// publish takes nil while etcd is out of reach.
func (r *Roster) publish(stored membership.Stored) {
	view := viewOf(stored)
	r.mu.Lock()
	defer r.mu.Unlock()
	defer close(r.view.Replaced)
	wasSuperseded := r.view.Superseded
	r.view, view.Superseded = view, wasSuperseded && !view.Known
	if i := slices.IndexFunc(view.Runners, func(other Runner) bool { return other.Address == r.self.Address }); i >= 0 {
		own := view.Runners[i].Process == r.self.Process
		r.listed, r.hasHeld = true, r.hasHeld || own
		if view.Superseded = r.hasHeld && !own; view.Superseded && !wasSuperseded {
			r.logger.Error("another process advertises this one's address, and runs its sinks; give each an --advertise-addr of its own", "address", r.self.Address)
		} else if !r.hasHeld {
			r.dirty.Raise() // Its first record may have been overwritten before it was seen.
		}
	} else if view.Known {
		r.dirty.Raise() // A process that was started with the same address takes the record with it when it exits.
	}
}

func viewOf(stored membership.Stored) *View {
	view := &View{Known: stored != nil, Parts: map[PartID]Part{}, Replaced: make(chan struct{})}
	for _, entry := range membership.Entries[Runner](stored, prefix) {
		if !entry.Readable {
			continue
		}
		entry.Record.Address = entry.Address
		view.Runners = append(view.Runners, entry.Record)
		for _, part := range entry.Record.Parts {
			part.Runner = entry.Address
			view.Parts[part.PartID] = part
		}
	}
	return view
}
