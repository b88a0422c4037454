package merge

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
)

// queuedCluster never has a scan slot free, and the puller that a piece reads from always seems the more crowded.
type queuedCluster struct {
	*fakeCluster
	current atomic.Value
	legs    atomic.Int64
}

func (c *queuedCluster) Probe(_ context.Context, puller string, _ *pullerv1.Leg) (*pullerv1.ProbeResponse, error) {
	if c.current.Load() == puller {
		return &pullerv1.ProbeResponse{DelayMs: 3000}, nil
	}
	return &pullerv1.ProbeResponse{DelayMs: 300}, nil
}

func (c *queuedCluster) Read(ctx context.Context, puller string, _ *pullerv1.ReadRequest, deliver func(*pullerv1.ReadResponse) error) (err error) {
	c.current.Store(puller)
	c.legs.Add(1)
	for err == nil && wait.Sleep(ctx, 500*time.Millisecond) {
		err = deliver(&pullerv1.ReadResponse{WaitingFor: "scan slots"})
	}
	return errUnavailable
}

func TestASnapshotInLineForSlotsMovesLessAndLess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &queuedCluster{fakeCluster: newFakeCluster(1)}
		c.runAMinute(t, func(_ context.Context, config *Config) { config.Cluster = c })
		if legs := c.legs.Load(); legs < 3 || legs > 10 {
			t.Errorf("it opened %d legs in a minute", legs)
		}
	})
}
