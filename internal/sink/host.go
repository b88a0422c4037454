package sink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/timestamppb"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/base/throughput"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/roster"
	"github.com/fairfeed/fairfeed/internal/sink/verify"
)

const (
	// partBytes is the memory set aside for one part. An idle one takes far less.
	partBytes = 32 << 20
	// pooledBytes of those go to one pool for rows that wait, so that a busy part has what idle ones leave.
	pooledBytes = partBytes / 2
	// A runner's record, with an error for each part, must fit in one write to etcd.
	maxCapacity = 1000
	// reviewInterval is how soon a change to a sink is noticed.
	reviewInterval = 500 * time.Millisecond
)

// Catalog is what a Host needs of the catalog. Its errors are gRPC statuses.
type Catalog interface {
	// Sinks lists, from a cache, those that should be running.
	Sinks() []Sink
	// Place returns, from a cache, where the sink has been writing, or "".
	Place(Sink) string
	// Subject asks etcd what a copy is to be compared with.
	Subject(ctx context.Context, name string) (Sink, verify.Subject, error)
	// TakeOver fences a part's owner, and begins another's turn. It fails with ABORTED if sink is out of date.
	TakeOver(ctx context.Context, sink Sink, part int) (Turn, error)
	// Confirm asks etcd, and fails with ABORTED unless session owns the part.
	Confirm(ctx context.Context, sink Sink, part int, session uint64) error
	// Reserve is a destination.Part's.
	Reserve(ctx context.Context, sink Sink, part int, session, through uint64) (release func(ctx context.Context, used uint64), _ error)
	// Bind stores the identity of the sink's destination, unless one is stored already. It returns the stored one.
	Bind(ctx context.Context, sink Sink, found destination.Identity) (destination.Identity, error)
	// Strays returns the keys that the part's owner must first delete, since only an earlier state of the subscription can have left them.
	Strays(sink Sink, part int, session uint64) (client.Keys, error)
	// Scope returns, from a cache, what the part stands for.
	Scope(sink Sink, part int, session uint64) (destination.Scope, error)
	// Rescan is a destination.Part's.
	Rescan(ctx context.Context, sink Sink, part int, session uint64, set keys.Set) error
	// NoteAllSeen is a destination.Part's.
	NoteAllSeen(ctx context.Context, sink Sink, part int, session uint64) error
	// Knows is a destination.Part's.
	Knows(ctx context.Context, name string, id uint64) (bool, error)
	// Delivers is a destination.Part's.
	Delivers(ctx context.Context, name string, id uint64) (bool, error)
	// FindClaim is a destination.Part's.
	FindClaim(ctx context.Context, name string, id uint64) (known, elsewhere bool, _ error)
	// Standing returns, from a cache, how far every part has come. It fails with ABORTED unless session owns the part.
	Standing(sink Sink, part int, session uint64) (Standing, error)
	// Followed asks etcd for the sink's keys, and returns with them those that other sinks deliver to its destination.
	Followed(ctx context.Context, sink Sink) (own, others keys.Set, err error)
	// HasNoEmptyValues asks etcd whether the sink has been given every row, and found none with a value of no bytes. NoteEmptyValue says that it has.
	HasNoEmptyValues(ctx context.Context, sink Sink) (bool, error)
	NoteEmptyValue(ctx context.Context, sink Sink) error
	// NoteLacks stores what a destination.Proving lacks, for statuses while no process runs it. It asks etcd only if that is news.
	NoteLacks(ctx context.Context, sink Sink, part int, session uint64, lacks string) error
	// NoteLeftOut edits the keys of the refused rows that the copy lacks, and returns a set that covers them.
	NoteLeftOut(ctx context.Context, sink Sink, part int, session uint64, add, remove keys.Set) (keys.Set, error)
	// EditArchiveNotes asks etcd, and returns the notes as they are stored afterwards. edit may be called several times.
	EditArchiveNotes(ctx context.Context, sink Sink, part int, session uint64, edit func(*fairfeedv1.ArchiveNotes)) (*fairfeedv1.ArchiveNotes, error)
	// TakenUnscanned asks etcd for the keys that the part may be taking up with no scan.
	TakenUnscanned(ctx context.Context, sink Sink, part int) (keys.Set, error)
}

// Turn is what a part's new owner starts with.
type Turn struct {
	Part                       int
	Session, Generation, Epoch uint64
	// AckedTS is how far the part has come.
	AckedTS uint64
	// Unswept has the owed keys that the last owner may have been about to clear. Their rows come as of UnsweptTS or later.
	Unswept   keys.Share
	UnsweptTS uint64
	// Dues says what the destination must hold of each part number. It may be longer than there now are parts.
	Dues []position.Due
	// Edition is the last change in place. Division names how the keys are now divided among the parts.
	Edition, Division uint64
	// Resumes reports whether a stream can begin at a stored position.
	Resumes func(position []byte) bool
	// ImportUndid reports whether the subscription was imported from an export that is older than a change which that position knows of.
	ImportUndid func(position []byte) bool
	// ImportedAfter reports whether the subscription was imported after an epoch began.
	ImportedAfter func(epoch uint64) bool
	// Identity is that of the destination, or zero if no writer has opened it.
	Identity destination.Identity
	Passed   []*fairfeedv1.PassedKey
	LeftOut  keys.Set
}

// Config describes a process's Host.
type Config struct {
	Self    string
	Catalog Catalog
	Etcd    *clientv3.Client
	// Pullers returns the addresses of those that are running, which take DialOptions. Peer returns a connection to another process.
	Pullers     func(context.Context) ([]string, error)
	DialOptions []grpc.DialOption
	Peer        func(address string) grpc.ClientConnInterface
	// Zone is the process's, or empty.
	Zone string
	// ReadPrevious gives changes their previous values, from the store.
	ReadPrevious func(context.Context, []*client.Change) error
	destination.Environment
	// MemoryBytes decides how many parts this process may run. With 0 it runs none.
	MemoryBytes int64
	// Disk takes what the parts of file sinks hold back for their watermarks.
	Disk    *client.Disk
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Host runs this process's share of the sinks' parts, and knows how all of them fare.
type Host struct {
	Config
	roster  *roster.Roster
	written *throughput.Counter
	refused prometheus.Counter
	// changed is raised when a part has something new to report.
	changed wait.Signal
	// capacity is how many parts it may run.
	capacity    int
	pool        *budget.Bytes
	comparisons comparisons
}

// New returns a Host. It starts no goroutine.
func New(config Config) *Host {
	capacity := int(min((config.MemoryBytes+partBytes-1)/partBytes, maxCapacity))
	return &Host{
		Config: config, roster: roster.New(config.Etcd, config.Self, capacity, config.Logger), changed: wait.NewSignal(),
		capacity: capacity, pool: budget.New(config.MemoryBytes - int64(capacity)*(partBytes-pooledBytes)),
		comparisons: comparisons{room: capacity},
		written:     throughput.NewCounter(config.Metrics, "sink_changes_total", "Changes and snapshot rows that this process's sinks have made durable."),
		refused: promauto.With(config.Metrics).NewCounter(prometheus.CounterOpts{
			Name: "fairfeed_sink_refused_rows_total", Help: "Refused rows that this process's sinks have left out, as dead letters or on request.",
		}),
	}
}

// setAside takes memory from the pool for something that cannot go to the disk.
func (h *Host) setAside(bytes int64) (giveBack func()) {
	h.pool.Add(bytes)
	return func() { h.pool.Add(-bytes) }
}

// Leave hands this process's parts to the others.
func (h *Host) Leave() { h.roster.Leave() }

// Ready fails until a new sink could be given to this process. It does not fail again while etcd is away.
func (h *Host) Ready() error {
	if !h.roster.Joined() {
		return errors.New("the process is not yet listed among those that run sinks")
	}
	return nil
}

// Run works until ctx ends. A process that loses etcd sees an empty roster, and so stops its parts.
func (h *Host) Run(ctx context.Context) {
	var listing, workers sync.WaitGroup
	defer listing.Wait()
	defer workers.Wait()
	listing.Go(func() { h.roster.Run(ctx) })
	ticker := time.NewTicker(reviewInterval)
	defer ticker.Stop()
	var cpu atomic.Pointer[cpuUse]
	cpu.Store(new(cpuUse))
	listing.Go(func() {
		for ctx.Err() == nil {
			cpu.Store(new(measureCPU(ctx)))
		}
	})
	fit := fitness{self: h.Self, logger: h.Logger, check: func(sink Sink) <-chan error {
		outcome := make(chan error, 1)
		workers.Go(func() {
			outcome <- h.checkHere(ctx, sink)
			h.changed.Raise()
		})
		return outcome
	}}
	running := map[task]*delivery{}
	// A part stays listed until its last write has ended, so that an operator knows when a pause has taken hold.
	leaving := map[task]*delivery{}
	for ctx.Err() == nil {
		view, sinks := h.roster.View(), h.Catalog.Sinks()
		owners := assign(sinks, view.Runners)
		if view.Superseded {
			clear(owners)
		}
		for t, d := range running {
			if owners[t] != h.Self {
				d.stop()
				delete(running, t)
				leaving[t] = d
			}
		}
		maps.DeleteFunc(leaving, func(_ task, d *delivery) bool { return d.ended.Load() })
		for t, owner := range owners {
			if owner == h.Self && running[t] == nil {
				d := newDelivery(ctx, h, t)
				running[t] = d
				workers.Go(func() {
					if !finishes(d.ctx, exitPatience, d.run) {
						d.logger.Warn("leaving behind a sink that hangs at its destination")
					}
					d.ended.Store(true)
					h.changed.Raise()
				})
			}
		}
		h.comparisons.setRoom(h.capacity - len(running))
		states := map[task]fairfeedv1.SinkStatus_State{}
		for t, d := range running {
			states[t] = fairfeedv1.SinkStatus_State(d.status().State)
		}
		listed := maps.Clone(leaving)
		maps.Copy(listed, running)
		h.roster.Report(statuses(listed), fit.review(sinks, view.Runners, states, *cpu.Load()))
		select {
		case <-ctx.Done():
		case <-ticker.C:
		case <-h.changed:
		case <-view.Replaced:
		}
	}
}

// AwaitRestart returns once no process runs a part under an earlier setting of sink. If ctx ends first, the error names one that may.
func (h *Host) AwaitRestart(ctx context.Context, sink Sink) error {
	isEarlier := func(part roster.Part) bool { return part.Subscription == sink.ID && part.Version < sink.Version }
	for {
		runners, err := h.roster.Read(ctx)
		i := slices.IndexFunc(runners, func(r roster.Runner) bool { return slices.ContainsFunc(r.Parts, isEarlier) })
		if err != nil || i < 0 {
			return err
		}
		if !wait.Sleep(ctx, reviewInterval/5) {
			return fmt.Errorf("%s has yet to drop the rows that its sink holds", runners[i].Address)
		}
	}
}

// statuses are sorted, so that equal ones need no write.
func statuses(running map[task]*delivery) (parts []roster.Part) {
	byID := func(a, b task) int { return cmp.Or(cmp.Compare(a.ID, b.ID), cmp.Compare(a.part, b.part)) }
	for _, t := range slices.SortedFunc(maps.Keys(running), byID) {
		parts = append(parts, running[t].status())
	}
	return parts
}

// Status says how each of a sink's parts fares, wherever it runs.
func (h *Host) Status(sink Sink) []*fairfeedv1.SinkStatus {
	view := h.roster.View()
	all := make([]*fairfeedv1.SinkStatus, sink.Parts)
	for number := range all {
		part := view.Parts[task{sink, number}.id()]
		state := cmp.Or(fairfeedv1.SinkStatus_State(part.State), fairfeedv1.SinkStatus_WAITING)
		all[number] = &fairfeedv1.SinkStatus{
			State: state, Runner: part.Runner, LastError: part.Error,
			Lacks: part.Proof.Lacks, ProvedTs: part.Proof.ProvedTS, Audit: part.Proof.Activity, MendedRows: part.Proof.MendedRows,
		}
		if part.Error != "" {
			all[number].LastErrorTime = timestamppb.New(part.ErrorTime)
		}
	}
	return all
}
