package store_test

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/pingcap/kvproto/pkg/cdcpb"

	"github.com/fairfeed/fairfeed/lab/judge"
	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/store/control"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// blockedCluster has a transaction open on shard 20, and a partition on its timeline that excuses what a fault can.
func blockedCluster(t *testing.T) *cluster {
	c := newCluster(t, append(quietNode, "pass=[{check: retry_rate, per_shard_per_s: 1, basis: derived}]", `timeline=[
		{at_s: 0, do: transaction, range: [20, 21], rows: 3, open_s: 300},
		{at_s: 0, do: partition, pullers: [0], nodes: [0, 1], for_s: 300}]`)...)
	c.start()
	c.until("the lock is old enough to block", func() bool { return c.now() > c.truth.Zero()+2*workload.Second })
	return c
}

// visit opens a stream, registers some shards from a checkpoint, and hangs up.
func (c *cluster) visit(checkpoint uint64, shards ...float64) {
	ctx, hangUp := context.WithCancel(c.ctx)
	defer hangUp()
	stream := must(c.openFeed(ctx, c.regionAt(0)))
	for _, shard := range shards {
		must(0, stream.Send(c.registration(c.regionAt(shard), checkpoint)))
	}
	readTo(stream, c.truth.Zero())
}

func (c *cluster) retryFailures() string {
	evidence := judge.Evidence{Store: &judge.Store{Record: c.record(), Zero: c.truth.Zero()}}
	return strings.Join(judge.Run(c.scenario, evidence, judge.Selection{Bases: []string{scenario.Derived}}).Checks[0].Failures, "\n")
}

func TestPlantedReconnectingLoopsAreCaughtEvenDuringAFault(t *testing.T) {
	for want, shards := range map[string][]float64{"feeds from node 0": {19, 20}, "reads of shard": {20}} {
		t.Run(want, func(t *testing.T) {
			c := blockedCluster(t)
			c.until("the loop fails retry_rate", func() bool {
				c.visit(c.now(), shards...)
				return strings.Contains(c.retryFailures(), want)
			})
		})
	}
}

func TestAPlantedLoopOfReadsIsCaughtOnOneStream(t *testing.T) {
	c := blockedCluster(t)
	stream, request := must(c.openFeed(c.ctx, c.regionAt(0))), c.registration(c.regionAt(20), c.now())
	c.until("the loop fails retry_rate", func() bool {
		request.RequestId++
		must(0, stream.Send(request))
		must(0, stream.Send(&cdcpb.ChangeDataRequest{RegionId: request.RegionId, RequestId: request.RequestId, Request: &cdcpb.ChangeDataRequest_Deregister_{Deregister: new(cdcpb.ChangeDataRequest_Deregister)}}))
		failures := c.retryFailures()
		return strings.Contains(failures, "reads of shard") && slices.ContainsFunc(c.record().Repeats, func(r control.Repeat) bool { return r.Kind == control.OnNewRead })
	})
}

func TestRecordTellsTheKindsOfRepeatApart(t *testing.T) {
	c := blockedCluster(t)
	var kinds []control.RepeatKind
	c.until("a feed and a read have been repeated", func() bool {
		from := c.now()
		c.visit(from, 19, 20)
		c.visit(from, 20)
		c.visit(from, 20)
		kinds = kinds[:0]
		for _, repeat := range c.record().Repeats {
			kinds = append(kinds, repeat.Kind)
		}
		return slices.Contains(kinds, control.OnNewFeed) && slices.Contains(kinds, control.OnNewRead)
	})
	if slices.Contains(kinds, control.OnSameStream) {
		t.Errorf("the repeats were %v", kinds)
	}
}

func TestANodeThatTakesOverShardsTakesTheirBurden(t *testing.T) {
	c := newCluster(t, "store.nodes=2", "store.initial_setup_ms=1000")
	half := []workload.Span{c.truth.Span(scenario.Range{0, 12})}
	if burdens := must(c.control.Burdens(c.ctx, half)); len(burdens) != 2 || burdens[0].Share > 0.51 || int(burdens[0].Owed.Seconds()) != 3 {
		t.Errorf("with the shards where they began, the burdens are %v", burdens)
	}
	must(0, c.control.HandOff(c.ctx, 1, 0))
	if burdens := must(c.control.Burdens(c.ctx, half)); len(burdens) != 1 || burdens[0].Share != 1 || int(burdens[0].Owed.Seconds()) != 6 {
		t.Errorf("with twelve pages of a second on one node of two slots, the burdens are %v", burdens)
	}
}
