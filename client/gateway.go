package client

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/peers"
	"github.com/fairfeed/fairfeed/internal/base/protocol"
	"github.com/fairfeed/fairfeed/internal/merge"
	"github.com/fairfeed/fairfeed/internal/pipeline"
)

// gatewaySilence is several missed heartbeats.
const gatewaySilence = 4 * time.Second

// readGateway reads through one puller at a time, and resumes from the last checkpoint at the next.
func (c *Client) readGateway(ctx context.Context, s *Stream) error {
	patience := gatewaySilence
	for failures := 1; ; failures++ {
		address, _ := c.conn.pick()
		from := s.request.Position
		err := c.readThrough(ctx, address, s, patience)
		if !bytes.Equal(from, s.request.Position) {
			failures, patience = 1, gatewaySilence
		} else if errors.Is(err, peers.ErrSilent) {
			patience = min(2*patience, maxPatience)
		}
		if merge.Final(err) || !retries.Sleep(ctx, failures) {
			return err
		}
		c.conn.failed(address)
		if protocol.IsStranger(err) {
			asking, cancel := context.WithTimeout(ctx, callTimeout)
			_ = c.FindPullers(asking) // This goes on to the cluster's successor, if it has one.
			cancel()
		}
	}
}

func (c *Client) readThrough(ctx context.Context, address string, s *Stream, patience time.Duration) (err error) {
	call, watchdog, cancel := peers.NewWatchdog(ctx, patience)
	defer cancel()
	var stream fairfeedv1.Fairfeed_SubscribeClient
	watchdog.Await(func() {
		stream, err = fairfeedv1.NewFairfeedClient(c.conn.pool.Conn(address)).Subscribe(call, s.request)
	})
	for err == nil {
		var response *fairfeedv1.SubscribeResponse
		if watchdog.Await(func() { response, err = stream.Recv() }); err == nil {
			pipeline.ResumeAfter(s.request, response)
			if event, whole := s.tables.join(response); whole {
				err = s.push(ctx, event)
			}
		}
	}
	return cmp.Or(context.Cause(call), err)
}
