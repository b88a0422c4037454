package control

import (
	"context"
	"time"

	"google.golang.org/grpc"

	"github.com/fairfeed/fairfeed/lab/clock"
	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/store/internal/rpc"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// The methods that placement serves.
const (
	StatusMethod           rpc.Method[rpc.None, Status]                = "Status"
	StartMethod            rpc.Method[rpc.None, uint64]                = "Start"
	ChangeMethod           rpc.Method[Change, int]                     = "Change"
	SplitTablesMethod      rpc.Method[[]int64, rpc.None]               = "SplitTables"
	HandoverMethod         rpc.Method[Handover, rpc.None]              = "Handover"
	IsolateMethod          rpc.Method[Isolation, rpc.None]             = "Isolate"
	AddMemberMethod        rpc.Method[rpc.None, []string]              = "AddMember"
	RemoveOldMembersMethod rpc.Method[rpc.None, rpc.None]              = "RemoveOldMembers"
	RecordMethod           rpc.Method[rpc.None, Record]                = "Record"
	OfferedMethod          rpc.Method[OfferedQuery, []uint64]          = "Offered"
	FirstPagesMethod       rpc.Method[uint64, []Page]                  = "FirstPages"
	PagesSinceMethod       rpc.Method[uint64, map[uint64][]Page]       = "PagesSince"
	ScanFloorMethod        rpc.Method[[]scenario.Range, time.Duration] = "ScanFloor"
	BurdensMethod          rpc.Method[[]workload.Span, map[int]Burden] = "Burdens"
	CommitsMethod          rpc.Method[int, []Commit]                   = "Commits"
)

// Handover is one of the Steps that remain in moving a node's leaders away, or back.
type Handover struct {
	Node, Steps int
	Back        bool
}

// Isolation is the request of Client.IsolateNode.
type Isolation struct {
	Node int
	For  time.Duration
}

// OfferedQuery is the request of Client.Offered.
type OfferedQuery struct {
	Ranges []scenario.Range
	At     []uint64
}

// Client talks to the first endpoint of placement.
// Calls wait while it is down or paused, until their context ends.
type Client struct{ conn *grpc.ClientConn }

// Dial returns a client without waiting for a connection.
func Dial(address string) (*Client, error) {
	conn, err := rpc.Dial(address)
	if err != nil {
		return nil, err
	}
	return &Client{conn}, nil
}

// Close ends the connection.
func (c *Client) Close() error { return c.conn.Close() }

// Status is cheap enough to poll.
func (c *Client) Status(ctx context.Context) (Status, error) {
	return StatusMethod.Call(ctx, c.conn, false)
}

// WaitReady returns once every node is up.
func (c *Client) WaitReady(ctx context.Context) (Status, error) {
	for {
		status, err := c.Status(ctx)
		if err != nil || status.Ready {
			return status, err
		}
		if !clock.Sleep(ctx, 20*time.Millisecond) {
			return status, ctx.Err()
		}
	}
}

// Start fixes time 0 a little over half a second ahead, and returns it. Later
// calls return the same. From then on the store itself plays the timeline's
// transaction events and the set_write_rate events of background streams, and
// stops those streams at duration_s.
func (c *Client) Start(ctx context.Context) (uint64, error) {
	return StartMethod.Call(ctx, c.conn, false)
}

// Change spreads a change evenly over a time, and returns when it is done with
// the number of shards that it could be applied to.
func (c *Client) Change(ctx context.Context, change Change, over time.Duration) (changed int, err error) {
	unit := 1
	if change.Do == scenario.Merge {
		unit = max(change.Parts, 1)
	}
	units := change.Shards / unit
	steps := max(min(int(over/stepGap), units), 1)
	err = spread(ctx, over, steps, func(i int) error {
		change.Shards = (units*(i+1)/steps - units*i/steps) * unit
		n, err := ChangeMethod.Call(ctx, c.conn, change)
		changed += n
		return err
	})
	return changed, err
}

// SplitTables begins a shard, with another leader, at each of TiDB's tables or partitions. The definitions get one too.
func (c *Client) SplitTables(ctx context.Context, ids ...int64) error {
	_, err := SplitTablesMethod.Call(ctx, c.conn, ids)
	return err
}

// HandOff gracefully moves all of a node's leaders away over a time. It gets no others until TakeBack.
func (c *Client) HandOff(ctx context.Context, node int, over time.Duration) error {
	return c.handover(ctx, Handover{Node: node}, over)
}

// TakeBack waits for the node to be up, and undoes HandOff over a time.
func (c *Client) TakeBack(ctx context.Context, node int, over time.Duration) error {
	for {
		status, err := c.Status(ctx)
		if err != nil {
			return err
		}
		if node < 0 || node >= len(status.Nodes) || status.Nodes[node] != "" {
			return c.handover(ctx, Handover{Node: node, Back: true}, over)
		}
		if !clock.Sleep(ctx, stepGap) {
			return ctx.Err()
		}
	}
}

func (c *Client) handover(ctx context.Context, h Handover, over time.Duration) error {
	steps := max(int(over/stepGap), 1)
	return spread(ctx, over, steps, func(i int) error {
		h.Steps = steps - i
		_, err := HandoverMethod.Call(ctx, c.conn, h)
		return err
	})
}

// IsolateNode cuts a node off from placement for a time, and returns at once.
func (c *Client) IsolateNode(ctx context.Context, node int, d time.Duration) error {
	_, err := IsolateMethod.Call(ctx, c.conn, Isolation{node, d})
	return err
}

// AddMember has a new member of PD and etcd join and take the lead, and returns
// its address for each endpoint. The first endpoint never moves. A restart of placement undoes it.
func (c *Client) AddMember(ctx context.Context) ([]string, error) {
	return AddMemberMethod.Call(ctx, c.conn, false)
}

// RemoveOldMembers ends every member but the newest, with its connections.
func (c *Client) RemoveOldMembers(ctx context.Context) error {
	_, err := RemoveOldMembersMethod.Call(ctx, c.conn, false)
	return err
}

// Record returns the store's record, which trails by up to 200 ms.
func (c *Client) Record(ctx context.Context) (Record, error) {
	return RecordMethod.Call(ctx, c.conn, false)
}

// Offered returns, for each of the ascending past times, the lowest resolved
// timestamp that the store offered over every shard in the sorted ranges.
func (c *Client) Offered(ctx context.Context, ranges []scenario.Range, at []uint64) ([]uint64, error) {
	return OfferedMethod.Call(ctx, c.conn, OfferedQuery{ranges, at})
}

// FirstPages returns, in key order, when each shard first began a page of the
// snapshot at ts. Spans are disjoint: shards that were split or merged meanwhile come in pieces.
func (c *Client) FirstPages(ctx context.Context, ts uint64) ([]Page, error) {
	return FirstPagesMethod.Call(ctx, c.conn, ts)
}

// PagesSince returns the first pages at every read timestamp from ts on, by that
// timestamp. They are in no order and may overlap, which Earliest cures.
func (c *Client) PagesSince(ctx context.Context, ts uint64) (map[uint64][]Page, error) {
	return PagesSinceMethod.Call(ctx, c.conn, ts)
}

// ScanFloor returns the busiest node's slot time for a snapshot of the sorted
// ranges as shards lie now, at one page a shard, divided by its slots.
func (c *Client) ScanFloor(ctx context.Context, ranges []scenario.Range) (time.Duration, error) {
	return ScanFloorMethod.Call(ctx, c.conn, ranges)
}

// Burden is one node's part of a snapshot.
type Burden struct {
	// Owed is the node's part of ScanFloor.
	Owed time.Duration
	// Share is how much of the whole store the node leads, by slot time.
	Share float64
}

// Burdens returns the burden of each node that leads some of the sorted spans.
func (c *Client) Burdens(ctx context.Context, spans []workload.Span) (map[int]Burden, error) {
	return BurdensMethod.Call(ctx, c.conn, spans)
}

// Commits returns the changes that store clients committed, after the first
// skip of them, in the order they were applied. It holds every change that any
// node has sent. Ask again with a larger skip to follow it.
func (c *Client) Commits(ctx context.Context, skip int) (all []Commit, err error) {
	for {
		more, err := CommitsMethod.Call(ctx, c.conn, skip+len(all))
		if err != nil || len(more) == 0 {
			return all, err
		}
		all = append(all, more...)
	}
}

// Workload returns the store's truth, with time 0 if that has been chosen.
func (c *Client) Workload(ctx context.Context, s *scenario.Scenario) (*workload.Workload, error) {
	status, err := c.Status(ctx)
	if err != nil {
		return nil, err
	}
	w := workload.New(s, status.Origin)
	w.SetZero(status.Zero)
	return w, nil
}

const stepGap = 20 * time.Millisecond

func spread(ctx context.Context, over time.Duration, steps int, step func(i int) error) error {
	start := time.Now()
	for i := range steps {
		if !clock.Sleep(ctx, time.Until(start.Add(over/time.Duration(steps)*time.Duration(i)))) {
			return ctx.Err()
		}
		if err := step(i); err != nil {
			return err
		}
	}
	return nil
}
