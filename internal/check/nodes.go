package check

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

const (
	// An idle stream pings every 300 ms, and is watched for pingSpell. By pingLimit a puller would have ended the node's reads.
	pingSpell, pingLimit, pingPoll = 1500 * time.Millisecond, 1500 * time.Millisecond, 50 * time.Millisecond
	// wantedRounds must come within roundsPatience. Pullers give up a new stream that has none for maxRoundInterval.
	wantedRounds, roundsPatience, maxRoundInterval = 4, 22 * time.Second, 5 * time.Second
	// Each node is tried with up to shardsPerNode shards, from the first ledLookups look-ups.
	shardsPerNode, ledLookups = 3, 16
	// lookupInterval is the pause before a node that has refused all of those is given others.
	lookupInterval = 2 * time.Second
	// quickRounds is the shortest cdc.min-ts-interval that TiKV has shipped with.
	quickRounds = 200 * time.Millisecond
)

// probe is what one node has shown.
type probe struct {
	tikv.Node
	unreachable error
	// mute says that it left a ping unanswered.
	mute bool
	// interval is the usual time between rounds. It is 0 if the node leads no shard, or if noRounds is set.
	interval time.Duration
	noRounds error
}

func (p *probe) String() string { return fmt.Sprintf("node %d at %s", p.ID, p.Address) }

// checkNodes reports whether every node passed.
func (c *checker) checkNodes(nodes []tikv.Node) bool {
	c.Progress(fmt.Sprintf("listening to %s", counted(len(nodes), "storage node")))
	led, err := c.findLedShards(len(nodes))
	if err != nil {
		c.say(Failed, "PD", findLeader, "%v", err)
		return false
	}
	probes := make([]*probe, len(nodes))
	var probing sync.WaitGroup
	for i, node := range nodes {
		probes[i] = &probe{Node: node}
		probing.Go(func() { c.probe(probes[i], led[node.ID], len(nodes)) })
	}
	probing.Wait()

	var unreachable, mute, roundless []string
	var intervals []time.Duration
	for _, p := range probes {
		switch {
		case errors.Is(p.noRounds, errNoPlacement):
			c.say(Failed, "PD", findLeader, "%v", p.noRounds)
			return false
		case p.unreachable != nil:
			unreachable = append(unreachable, fmt.Sprintf("%s: %v", p, p.unreachable))
		case p.noRounds != nil:
			roundless = append(roundless, fmt.Sprintf("%s: %v", p, p.noRounds))
		case p.interval >= maxRoundInterval:
			roundless = append(roundless, fmt.Sprintf("%s: only every %s", p, seconds(p.interval)))
		case p.interval > 0:
			intervals = append(intervals, p.interval)
		}
		if p.mute {
			mute = append(mute, p.String())
		}
	}
	reached := len(nodes) - len(unreachable)
	if len(unreachable) > 0 {
		c.say(Failed, "nodes", "Let this machine reach each TiKV at the address that PD lists, with the same TLS as PD. "+
			"Remove a node that is gone for good, with `pd-ctl store delete`.",
			"%d of %d cannot be reached: %s", len(unreachable), len(nodes), listed(unreachable))
	} else {
		c.pass("nodes", "reached %s", counted(reached, "storage node"))
	}
	if len(mute) > 0 {
		c.say(Failed, "pings", "Let HTTP/2 PING frames pass, through any proxy on the way. A quiet node would otherwise seem lost.",
			"no answer within %s from %s", seconds(pingLimit), listed(mute))
	} else if reached > 0 {
		c.pass("pings", "answered by %s while idle", counted(reached, "node"))
	}
	switch {
	case len(roundless) > 0:
		c.say(Failed, "rounds", "Keep TiKV's cdc.min-ts-interval well under 5 s. If it is, look for `cdc` in that node's log.",
			"resolved timestamps do not come in time from %s", listed(roundless))
	case len(intervals) > 0:
		c.roundInterval = slices.Max(intervals)
		detail := fmt.Sprintf("resolved timestamps come every %s from %s", seconds(c.roundInterval), counted(len(intervals), "node"))
		if untried := reached - len(intervals); untried > 0 {
			detail += fmt.Sprintf("; no shard was found to try on %d more", untried)
		}
		c.pass("rounds", "%s", detail)
	case reached > 0:
		c.say(Skipped, "rounds", "", "no shard was found that could be registered")
	}
	return len(unreachable)+len(mute)+len(roundless) == 0
}

// findLedShards returns a few shards for each node, each cut down to one key that can be registered.
func (c *checker) findLedShards(nodes int) (led map[uint64][]tikv.Route, err error) {
	err = c.askPlacement(func(ctx context.Context) (err error) {
		led, err = c.lookUpLedShards(ctx, nodes)
		return err
	})
	return led, err
}

func (c *checker) lookUpLedShards(ctx context.Context, nodes int) (map[uint64][]tikv.Route, error) {
	led, rest := map[uint64][]tikv.Route{}, keys.Set{keys.Everything}
	if c.store.CheckKeys(ctx, rest) != nil {
		rest = tikv.TiDBKeys()
	}
	for lookups := 0; lookups < ledLookups && len(rest) > 0 && len(led) < nodes; lookups++ {
		routes, after, err := c.store.Lookup(ctx, rest, tikv.MaxLookup)
		if err != nil {
			return nil, err
		}
		for _, route := range routes {
			if !route.Fragile() && route.Node != 0 && len(led[route.Node]) < shardsPerNode && rest.Overlaps(route.Range) {
				start := rest.SpanIn(route.Range).Start
				route.Range = keys.Range{Start: start, End: keys.Next(start)}
				led[route.Node] = append(led[route.Node], route)
			}
		}
		rest = after
	}
	return led, nil
}

// news is a round of a registration, or its end.
type news struct {
	group uint64
	err   error
}

// probe leaves a stream idle, to see its pings answered, and then registers one key to hear the node's rounds.
func (c *checker) probe(p *probe, routes []tikv.Route, nodes int) {
	var receiving sync.WaitGroup
	defer receiving.Wait()
	ctx, hangUp := context.WithCancelCause(c.ctx)
	defer hangUp(nil)
	stream, err := c.store.OpenStream(ctx, p.ID)
	if p.unreachable = err; err != nil {
		return
	}
	heard := make(chan news)
	receiving.Go(func() { hangUp(receive(ctx, stream, heard)) })
	for began := time.Now(); !p.mute && (time.Since(began) < pingSpell || stream.Unanswered() > 0); {
		if !wait.Sleep(ctx, pingPoll) {
			p.unreachable = context.Cause(ctx)
			return
		}
		p.mute = stream.Unanswered() >= pingLimit
	}
	var group uint64
	for giveUp := time.Now().Add(min(roundsPatience, c.Patience)); len(routes) > 0; {
		for _, route := range routes {
			group++
			p.interval, p.noRounds = c.timeRounds(ctx, stream, tikv.Request{Group: group, Route: route}, heard)
			if _, refused := errors.AsType[*tikv.ShardError](p.noRounds); !refused {
				return
			}
		}
		// Its leaders may all have moved since the look-up, as before a restart.
		if time.Now().After(giveUp) || !wait.Sleep(ctx, lookupInterval) {
			return
		}
		var led map[uint64][]tikv.Route
		led, p.noRounds = c.findLedShards(nodes)
		routes = led[p.ID]
	}
}

func receive(ctx context.Context, stream tikv.Stream, heard chan<- news) error {
	tell := func(n news) {
		select {
		case heard <- n:
		case <-ctx.Done():
		}
	}
	for {
		batch, err := stream.Recv()
		if err != nil {
			return err
		}
		for _, event := range batch.Events {
			if event.Err != nil {
				tell(news{group: event.Group, err: event.Err})
			}
		}
		if batch.Resolved.TS != 0 {
			tell(news{group: batch.Resolved.Group})
		}
	}
}

// timeRounds returns the median time between a registration's rounds. Whether they advance is up to the
// transactions in its shard, and is left to the check of changes.
func (c *checker) timeRounds(ctx context.Context, stream tikv.Stream, request tikv.Request, heard <-chan news) (_ time.Duration, err error) {
	if request.Checkpoint, err = c.now(); err != nil {
		return 0, err
	}
	if err := stream.Send(request); err != nil {
		return 0, err
	}
	var last time.Time
	var gaps []time.Duration
	for late := time.After(min(roundsPatience, c.Patience)); len(gaps) < wantedRounds-1; {
		select {
		case <-ctx.Done():
			return 0, context.Cause(ctx)
		case <-late:
			if len(gaps) == 0 {
				return 0, fmt.Errorf("fewer than two in %s", min(roundsPatience, c.Patience))
			}
			return slices.Max(gaps), nil
		case n := <-heard:
			if n.group != request.Group {
				continue
			}
			if n.err != nil {
				return 0, fmt.Errorf("it ends the registration: %w", n.err)
			}
			if !last.IsZero() {
				gaps = append(gaps, time.Since(last))
			}
			last = time.Now()
		}
	}
	slices.Sort(gaps)
	return gaps[len(gaps)/2], nil
}
