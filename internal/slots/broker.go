// Package slots hands out the storage nodes' scan slots, cluster-wide.
package slots

import (
	"context"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sched"
)

// Config describes a Broker.
type Config struct {
	// Self is this puller's address, as it appears among the members.
	Self string
	// Cap is the number of slots per storage node, for the whole cluster.
	Cap int
	// Dial returns a connection to another puller. It must not block.
	Dial    func(addr string) grpc.ClientConnInterface
	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Task is work that needs a slot on one storage node.
type Task struct {
	Node  uint64
	Class sched.Class
	// Owner is the subscription, for taking turns.
	Owner uint64
	// Since is when the wait began, and Due when the task becomes urgent.
	Since, Due time.Time
	// Start is called once the task has a slot, from the broker's goroutine
	// with no lock held. It must not block for long and may race with Release.
	Start func(*Ticket)
}

// Ticket is a submitted task.
type Ticket struct{ task Task }

// Release cancels a waiting task or frees a started one's slot. It is idempotent.
func (t *Ticket) Release() {}

// Broker schedules this puller's tasks, and those of the nodes homed here.
type Broker struct{ cfg Config }

// New returns a broker that grants nothing before Run and SetMembers.
func New(cfg Config) *Broker { return &Broker{cfg: cfg} }

// Run starts tasks until ctx ends.
func (b *Broker) Run(ctx context.Context) error { <-ctx.Done(); return nil }

// Register serves slots to the other pullers.
func (b *Broker) Register(grpc.ServiceRegistrar) {}

// SetCap changes the number of slots per node.
func (b *Broker) SetCap(n int) { b.cfg.Cap = n }

// Cap returns the number of slots per node.
func (b *Broker) Cap() int { return b.cfg.Cap }

// SetMembers names every live puller, draining ones included.
func (b *Broker) SetMembers(addrs []string) {}

// Stats reports the queues. The reports of all pullers add up.
func (b *Broker) Stats() ([]*fairfeedv1.QueueStatus, []*fairfeedv1.NodeStatus) { return nil, nil }

// Submit queues a task. It never blocks and never calls Start itself.
func (b *Broker) Submit(task Task) *Ticket { return &Ticket{task: task} }
