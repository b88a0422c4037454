package client

import (
	"context"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
)

// layoutInterval is shorter than it takes to add a puller and stop another.
const layoutInterval = 2 * time.Second

// FindPullers asks any puller where the others are, as a stream does by itself.
func (c *Client) FindPullers(ctx context.Context) error {
	layout, err := c.puller.GetLayout(ctx, new(pullerv1.GetLayoutRequest))
	if err == nil && (layout.Version == 0 || layout.Version > c.conn.latestLayout().Version) {
		c.conn.learn(layout)
	}
	return err
}

func (c *Client) tryToFindPullers(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, c.opening.Limit())
	defer cancel()
	_ = c.FindPullers(ctx) // The stream's heartbeats say if no puller answers.
}

// needPullers has the client keep up with the cluster's members until done is called.
func (c *Client) needPullers() (done func()) {
	c.roaming.Add(1)
	return func() { c.roaming.Add(-1) }
}

// keepFindingPullers asks whenever no legs are bringing the layout's news, as when a stream is paused, spare or narrowed.
func (c *Client) keepFindingPullers(ctx context.Context) {
	for wait.Sleep(ctx, layoutInterval) {
		if !c.legsAreRead.Swap(false) && c.roaming.Load() > 0 {
			c.tryToFindPullers(ctx)
		}
	}
}
