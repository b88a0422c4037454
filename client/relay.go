package client

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/base/peers"
	"github.com/fairfeed/fairfeed/internal/base/protocol"
	"github.com/fairfeed/fairfeed/internal/base/version"
	"github.com/fairfeed/fairfeed/internal/pipeline"
)

const (
	// relayPatience is how long a relayed stream goes on asking pullers to admit it. It then ends, and its consumer reconnects.
	relayPatience = 10 * time.Second
	// bufferedRowsTime is how long a consumer whose stream has ended is given for the rows in its buffers, since it will not say when it is done.
	bufferedRowsTime = 5 * time.Second
)

// Conn returns a connection whose calls go to any puller that answers.
func (c *Client) Conn() grpc.ClientConnInterface { return c.conn }

// With returns another client, whose connections have one more option. The two share what they learn of the pullers.
func (c *Client) With(option grpc.DialOption) *Client {
	return newClient(c.conn.roster, append(slices.Clip(c.options), option))
}

// Relay answers another program's Subscribe call as a puller would, and is what `fairfeed gateway` runs.
// It merges the legs, and holds that program's lease. Nothing is buffered, so a slow send slows the legs.
// Relay returns when ctx ends or the stream does. The lease may outlast it by a few seconds.
func (c *Client) Relay(
	ctx context.Context, request *fairfeedv1.SubscribeRequest, memory *budget.Bytes, sorting pipeline.Sorting, send func(*fairfeedv1.SubscribeResponse) error,
) error {
	request.Protocol = version.Protocol
	defer c.needPullers()()
	plan, err := pipeline.AwaitPlan(ctx, request, c.openRelayed, send)
	if err != nil {
		return err
	}
	request.ReplacesSession = nil // A new plan, after a change in place, is for the same session.
	c.leases.relays.Store(true)
	s := c.newStream(ctx, request, plan)
	s.relayed = true
	defer context.AfterFunc(ctx, func() { s.cancel(status.FromContextError(ctx.Err()).Err()) })()

	source := c.source(request.Name, memory)
	source.Open, source.Sorting, source.Merge.Plain = c.openRelayed, sorting, true
	source.RowsAsJSON = protocol.WantsJSON(ctx)
	plan.Layout = c.conn.learn(plan.Layout)
	err = source.Run(s.life, request, plan, pipeline.ToMessages(func(event *fairfeedv1.SubscribeResponse) error { return s.relay(event, send) }))
	if s.life.Err() != nil {
		err = context.Cause(s.life)
	}
	if !peers.HungUp(ctx) {
		s.cancel(err)
		time.AfterFunc(bufferedRowsTime, s.Close)
	} else {
		s.Close()
	}
	return err
}

// openRelayed is open for a consumer that retries by itself, and that may have named the session to replace.
func (c *Client) openRelayed(ctx context.Context, request *fairfeedv1.SubscribeRequest) (plan *pullerv1.Plan, err error) {
	limited, cancel := context.WithTimeout(ctx, relayPatience)
	defer cancel()
	if request.ReplacesSession == nil {
		plan, err = c.takeOver(ctx, limited, request)
		request.ReplacesSession = nil
	} else {
		plan, err = c.askForPlan(ctx, limited, request)
	}
	switch {
	case status.Code(err) == codes.DeadlineExceeded:
		return nil, status.Error(codes.Unavailable, "no puller answered in time")
	case err == nil && plan.CurrentSession != nil:
		return nil, pipeline.WrongSession(request, plan)
	}
	return plan, err
}

// relay sends event once the stream has its lease, and heartbeats until then. Opened needs no lease.
func (s *Stream) relay(event *fairfeedv1.SubscribeResponse, send func(*fairfeedv1.SubscribeResponse) error) error {
	for s.lease != nil && event.GetOpened() == nil {
		waitingFor, err := s.awaitLease(s.life)
		if err != nil {
			return err
		}
		if waitingFor == "" {
			break
		}
		if err := send(pipeline.Heartbeat(waitingFor)); err != nil {
			return err
		}
	}
	return send(event)
}
