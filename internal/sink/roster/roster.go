// Package roster lists, in etcd, the processes that run sinks and how their parts fare.
// It decides only who does the work: sessions in the catalog are what fence a former owner.
package roster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/fairfeed/fairfeed/internal/base/wait"
)

const (
	prefix = "/fairfeed/sinks/runners/"
	// lease is how long a dead process's parts wait for another.
	lease = 5 * time.Second
	// pace spaces a process's writes, and its tries to join.
	pace = 250 * time.Millisecond
)

// Runner is one process's record. Fields may only be added, so that different releases see each other.
type Runner struct {
	Address string `json:"-"`
	// Capacity is how many parts it may run.
	Capacity int    `json:"capacity"`
	Parts    []Part `json:"parts,omitempty"`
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
}

// View is the roster at one moment. It is empty while etcd is out of reach, and must not be changed.
type View struct {
	// Runners is sorted by address.
	Runners []Runner
	Parts   map[PartID]Part
	// Replaced is closed when there is a newer view.
	Replaced chan struct{}
}

// Roster is safe for concurrent use.
type Roster struct {
	etcd   *clientv3.Client
	logger *slog.Logger
	dirty  wait.Signal

	mu   sync.Mutex
	self Runner
	view *View
}

// New returns a roster that lists this process at address, unless its capacity is 0.
func New(etcd *clientv3.Client, address string, capacity int, logger *slog.Logger) *Roster {
	return &Roster{
		etcd: etcd, logger: logger, dirty: wait.NewSignal(),
		self: Runner{Address: address, Capacity: capacity}, view: &View{Replaced: make(chan struct{})},
	}
}

// View returns the latest.
func (r *Roster) View() *View {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.view
}

// Report replaces what this process says of its parts.
func (r *Roster) Report(parts []Part) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !slices.Equal(parts, r.self.Parts) {
		r.self.Parts = parts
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
func (r *Roster) Read(ctx context.Context) ([]Runner, error) {
	stored, _, err := r.load(ctx)
	return stored.view().Runners, err
}

// Run keeps the view fresh and this process listed, until ctx ends.
func (r *Roster) Run(ctx context.Context) {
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
	ctx, cancel := context.WithCancelCause(clientv3.WithRequireLeader(ctx))
	var listing sync.WaitGroup
	defer listing.Wait()
	defer cancel(nil)
	listing.Go(func() {
		if err := r.stayListed(ctx); err != nil {
			cancel(err)
		}
	})
	stored, revision, err := r.load(ctx)
	if err != nil {
		return err
	}
	r.publish(stored)
	for response := range r.etcd.Watch(ctx, prefix, clientv3.WithPrefix(), clientv3.WithRev(revision+1)) {
		if err := response.Err(); err != nil {
			return err
		}
		for _, event := range response.Events {
			stored.apply(event.Kv)
		}
		r.publish(stored)
	}
	return cmp.Or(context.Cause(ctx), errors.New("etcd closed the watch"))
}

// stayListed returns nil once this process has left.
func (r *Roster) stayListed(ctx context.Context) error {
	if r.record().Capacity == 0 {
		return nil
	}
	granting, cancel := context.WithTimeout(ctx, lease)
	defer cancel()
	granted, err := r.etcd.Grant(granting, int64(lease.Seconds()))
	if err != nil {
		return err
	}
	defer r.revoke(ctx, granted.ID)
	renewals, err := r.etcd.KeepAlive(ctx, granted.ID)
	r.dirty.Raise()
	for err == nil {
		select {
		case _, alive := <-renewals:
			if !alive {
				return errors.New("this process's lease lapsed")
			}
		case <-r.dirty:
			self := r.record()
			if self.Capacity == 0 {
				return nil
			}
			err = r.put(ctx, self, granted.ID)
			wait.Sleep(ctx, pace)
		}
	}
	return err
}

func (r *Roster) record() Runner {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.self
}

func (r *Roster) put(ctx context.Context, self Runner, id clientv3.LeaseID) error {
	value, err := json.Marshal(self)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, lease)
	defer cancel()
	_, err = r.etcd.Put(ctx, prefix+self.Address, string(value), clientv3.WithLease(id))
	return err
}

// revoke only spares the others a wait, so it gives up soon.
func (r *Roster) revoke(ctx context.Context, id clientv3.LeaseID) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), pace)
	defer cancel()
	_, _ = r.etcd.Revoke(ctx, id)
}

func (r *Roster) load(ctx context.Context) (mirror, int64, error) {
	ctx, cancel := context.WithTimeout(ctx, lease)
	defer cancel()
	response, err := r.etcd.Get(ctx, prefix, clientv3.WithPrefix())
	if err != nil {
		return nil, 0, err
	}
	stored := mirror{}
	for _, kv := range response.Kvs {
		stored.apply(kv)
	}
	return stored, response.Header.Revision, nil
}

func (r *Roster) publish(stored mirror) {
	view := stored.view()
	r.mu.Lock()
	defer r.mu.Unlock()
	close(r.view.Replaced)
	r.view = view
}

// mirror holds the stored runners by address.
type mirror map[string]Runner

// apply takes a deletion, which has no value, like any record that cannot be read.
func (m mirror) apply(kv *mvccpb.KeyValue) {
	runner := Runner{Address: strings.TrimPrefix(string(kv.Key), prefix)}
	if json.Unmarshal(kv.Value, &runner) == nil {
		m[runner.Address] = runner
	} else {
		delete(m, runner.Address)
	}
}

func (m mirror) view() *View {
	view := &View{Parts: map[PartID]Part{}, Replaced: make(chan struct{})}
	for _, address := range slices.Sorted(maps.Keys(m)) {
		view.Runners = append(view.Runners, m[address])
		for _, part := range m[address].Parts {
			part.Runner = address
			view.Parts[part.PartID] = part
		}
	}
	return view
}
