package client

import (
	"context"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/merge"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// gatewaySilence is several missed heartbeats.
const gatewaySilence = 4 * time.Second

// readGateway reads through one puller at a time, and resumes from the last checkpoint at the next.
func (c *Client) readGateway(ctx context.Context, plan *pullerv1.Plan, request *fairfeedv1.SubscribeRequest, s *Stream) error {
	// A position names its generation, so the stream cannot carry on across a seek.
	unscanned := keys.SetFromProto(plan.Ranges).Outline(keys.SetFromProto(plan.Unscanned))
	start, err := position.Encode(plan.Reader, position.Position{TS: plan.ResumeTs, Unscanned: unscanned, Rows: plan.SnapshotRows, Bytes: plan.SnapshotBytes})
	if err != nil {
		return err
	}
	request.Session, request.Position = plan.Reader.Session, start
	for {
		address, _ := c.conn.pick()
		err := c.readThrough(ctx, address, request, s)
		if merge.Final(err) || !wait.Sleep(ctx, retryDelay) {
			return err
		}
		c.conn.failed(address)
	}
}

func (c *Client) readThrough(ctx context.Context, address string, request *fairfeedv1.SubscribeRequest, s *Stream) error {
	streamCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(gatewaySilence, cancel)
	defer silence.Stop()
	stream, err := fairfeedv1.NewFairfeedClient(c.conn.pool.Conn(address)).Subscribe(streamCtx, request)
	if err != nil {
		return err
	}
	for {
		response, err := stream.Recv()
		if err != nil {
			return err
		}
		silence.Stop()
		if err := s.push(ctx, newEvent(response)); err != nil {
			return err
		}
		silence.Reset(gatewaySilence)
		if checkpoint := response.GetCheckpoint(); checkpoint != nil {
			request.Position, request.LastWatermark = checkpoint.Position, max(request.LastWatermark, checkpoint.Watermark)
		}
	}
}
