package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/health"
	"github.com/fairfeed/fairfeed/internal/base/peers"
	"github.com/fairfeed/fairfeed/internal/base/protocol"
	"github.com/fairfeed/fairfeed/internal/merge"
	"github.com/fairfeed/fairfeed/internal/pipeline"
)

// gatewaySilence is several missed heartbeats.
const gatewaySilence = 4 * time.Second

// readGateway reads through one puller at a time, and resumes from the last checkpoint at the next.
func (c *Client) readGateway(ctx context.Context, request *fairfeedv1.SubscribeRequest, out pipeline.Output) error {
	c.conn.turnToOwnZone(ctx)
	patience, explained := c.gatewaySilence, time.Time{}
	for failures := 1; ; failures++ {
		address, _ := c.conn.pick()
		from := request.Position
		err := c.readThrough(ctx, address, request, out, patience)
		if !bytes.Equal(from, request.Position) {
			failures, patience = 1, c.gatewaySilence
		} else if errors.Is(err, peers.ErrSilent) {
			patience = min(2*patience, maxPatience)
		}
		if errors.Is(err, peers.ErrSilent) {
			c.left.Leave(address, health.Margin)
		}
		if merge.Final(err) || !retries.Sleep(ctx, failures) {
			return err
		}
		c.conn.failed(address)
		if protocol.IsStranger(err) {
			c.tryToFindPullers(ctx) // This goes on to the cluster's successor, if it has one.
		}
		if failures > 1 && time.Since(explained) >= merge.HeartbeatAfter {
			if err := out.Event(pipeline.Heartbeat(merge.FailingPuller(address, err))); err != nil {
				return err
			}
			explained = time.Now()
		}
	}
}

// canLeave reports whether a stream should leave a puller that has not answered a ping, since the next one does.
// ctx must not be the watched call's, or the watch would follow this ping.
func (c *Client) canLeave(ctx context.Context, address string) bool {
	next := c.conn.after(address)
	return next != address && c.left.Handicap(next) == 0 && c.conn.pool.Ping(ctx, next, pingLimit)
}

func (c *Client) readThrough(ctx context.Context, address string, request *fairfeedv1.SubscribeRequest, out pipeline.Output, patience time.Duration) (err error) {
	call, watchdog, cancel := peers.NewWatchdog(ctx, patience)
	defer cancel()
	watchdog.Suspect(call, merge.PingRests*time.Duration(c.probeRestMS.Load())*time.Millisecond, func() bool { return c.canLeave(ctx, address) })
	var stream fairfeedv1.Fairfeed_SubscribeClient
	watchdog.Await(func() {
		stream, err = fairfeedv1.NewFairfeedClient(c.conn.pool.Conn(address)).Subscribe(call, request)
	})
	for err == nil {
		unparsed := new(emptypb.Empty)
		if watchdog.Await(func() { err = stream.RecvMsg(unparsed) }); err == nil {
			err = pass(unparsed.ProtoReflect().GetUnknown(), request, out)
		}
	}
	return cmp.Or(context.Cause(call), err)
}

// pass takes an encoded SubscribeResponse. Changes go on as they are: parsing costs, and would take an empty previous value for none.
func pass(encoded []byte, request *fairfeedv1.SubscribeRequest, out pipeline.Output) error {
	const changesField = 2
	if field, _, tagBytes := protowire.ConsumeTag(encoded); field == changesField {
		changes, _ := protowire.ConsumeBytes(encoded[tagBytes:])
		return out.Changes(changes)
	}
	response := new(fairfeedv1.SubscribeResponse)
	if err := proto.Unmarshal(encoded, response); err != nil {
		return err
	}
	pipeline.ResumeAfter(request, response)
	return out.Event(response)
}
