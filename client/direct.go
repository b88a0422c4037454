package client

import (
	"cmp"
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/merge"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/pipeline"
)

// read merges the pullers' legs itself, unless options or the plan leave that to a puller.
func (c *Client) read(ctx context.Context, plan *pullerv1.Plan, options Options, s *Stream) error {
	c.probeRestMS.Store(plan.ProbeRestMs)
	source := c.source(s.request.Name, budget.New(cmp.Or(options.MemoryBytes, defaultMemoryBytes)))
	source.Sorting.Disk = diskOrDefault(options.Disk)
	source.Open = func(ctx context.Context, request *fairfeedv1.SubscribeRequest) (_ *pullerv1.Plan, err error) {
		plan, err = c.open(ctx, request)
		return plan, err
	}
	out := pipeline.Output{
		Changes: func(encoded []byte) error { return s.push(ctx, Event{Kind: Rows, encoded: encoded}) },
		Event: func(response *fairfeedv1.SubscribeResponse) error {
			event, whole := s.tables.join(response)
			if !whole {
				return nil
			}
			if event.Kind == Opened && event.Edition == plan.Reader.Edition && event.TS < plan.ReplanTs { // A puller that merges takes later plans itself.
				event.replanTS = plan.ReplanTs
			}
			if event.Kind == Checkpoint && !plan.Narrowed && !options.Gateway {
				c.legsAreRead.Store(true)
			}
			return s.push(ctx, event)
		},
	}
	push, hasBegun := out.Event, false
	out.Event = func(response *fairfeedv1.SubscribeResponse) error {
		if !hasBegun && response.GetOpened() == nil { // A heartbeat says why no puller merges. The stream then begins like one that broke at once.
			owed := keys.SetFromProto(plan.Unscanned).Intersect(keys.SetFromProto(plan.Ranges))
			if err := push(merge.Opened(plan, len(owed) > 0)); err != nil {
				return err
			}
		}
		hasBegun = true
		return push(response)
	}
	if options.Gateway {
		return pipeline.Relayed(ctx, s.request, out, c.readGateway)
	}
	defer c.needPullers()()
	for {
		plan.Layout = c.conn.learn(plan.Layout)
		err := source.Run(ctx, s.request, plan, out)
		if status.Code(err) != codes.Unavailable || !retries.Sleep(ctx, 1) {
			return err
		}
		address, _ := c.conn.pick()
		c.conn.failed(address)
		if _, err := source.Open(ctx, s.request); err != nil {
			return err
		}
	}
}

// source lacks only Open.
func (c *Client) source(name string, memory *budget.Bytes) pipeline.Source {
	cluster := directCluster{merge.Remote{Pool: c.conn.pool}, c, name}
	return pipeline.Source{Merge: merge.Config{Cluster: cluster, Zone: c.conn.zone, Memory: memory}, ThroughPuller: c.readGateway}
}

// directCluster reads from each puller itself, and asks any of them for the layout.
type directCluster struct {
	merge.Remote
	client *Client
	name   string
}

// Layout makes one call for all of a client's streams, which learn of a change at the same moment.
func (d directCluster) Layout(ctx context.Context, version uint64) (*pullerv1.Layout, error) {
	conn := d.client.conn
	if known := conn.latestLayout(); known.Version > version {
		return known, nil
	}
	_, err, _ := d.client.layoutCalls.Do("", func() (any, error) {
		address, _ := conn.pick()
		layout, err := d.client.puller.GetLayout(ctx, &pullerv1.GetLayoutRequest{Name: d.name})
		switch {
		case err != nil:
		case layout.Version > version:
			conn.learn(layout)
		default:
			conn.failed(address) // It may be the one that is out of date.
		}
		return nil, err
	})
	return conn.latestLayout(), err
}
