package client

import (
	"bytes"
	"context"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/merge"
)

// gatewaySilence is several missed heartbeats.
const gatewaySilence = 4 * time.Second

// readGateway reads through one puller at a time, and resumes from the last checkpoint at the next.
func (c *Client) readGateway(ctx context.Context, s *Stream) error {
	for failures := 1; ; failures++ {
		address, _ := c.conn.pick()
		from := s.request.Position
		err := c.readThrough(ctx, address, s)
		if !bytes.Equal(from, s.request.Position) {
			failures = 1
		}
		if merge.Final(err) || !retries.Sleep(ctx, failures) {
			return err
		}
		c.conn.failed(address)
	}
}

func (c *Client) readThrough(ctx context.Context, address string, s *Stream) error {
	streamCtx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(gatewaySilence, cancel)
	defer silence.Stop()
	stream, err := fairfeedv1.NewFairfeedClient(c.conn.pool.Conn(address)).Subscribe(streamCtx, s.request)
	if err != nil {
		return err
	}
	for {
		response, err := stream.Recv()
		if err != nil {
			return err
		}
		silence.Stop()
		merge.ResumeAfter(s.request, response)
		if err := s.push(ctx, newEvent(response)); err != nil {
			return err
		}
		silence.Reset(gatewaySilence)
	}
}
