package run

import (
	"context"
	"fmt"
	"path/filepath"
	"runtime"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/lab/judge"
	"github.com/fairfeed/fairfeed/lab/proxy"
	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/store"
)

// The hidden commands of fairfeed-lab that a run starts. All but RelayCommand take the path of a JSON file.
const (
	PlacementCommand  = "serve-placement"
	NodeCommand       = "serve-node"
	BareReaderCommand = "read-bare"
	RivalCommand      = "keep-busy"
	RelayCommand      = "relay-consumer"
)

// storeRole runs a contiguous share of the storage nodes.
type storeRole struct {
	*machine
	nodes      map[int]*service
	enclosures enclosures
}

func (r *storeRole) start(ctx context.Context) (err error) {
	r.nodes = map[int]*service{}
	total := r.scenario.Store.Nodes
	cores := r.labCores(max(1, runtime.GOMAXPROCS(0)*r.Of/total/2))
	first, end := total*r.Index/r.Of, total*(r.Index+1)/r.Of
	r.enclosures, err = r.enclose(ctx, func(m scenario.Machine) bool { return m.Nodes[0] < end && first < m.Nodes[1] })
	if err != nil {
		return err
	}
	for n := first; n < end; n++ {
		home := r.enclosures.find(func(m scenario.Machine) bool { return m.Nodes.Contains(n) })
		endpoints, err := r.storeEndpoints(proxy.Endpoint{Kind: proxy.Node, Index: n}, home.link, func(endpoint int) (string, error) { return r.ports.node(n, endpoint) })
		if err != nil {
			return err
		}
		config := store.Config{Scenario: r.scenario, Endpoints: endpoints, Node: n, Placement: r.PD, Dir: filepath.Join(r.dataDir, fmt.Sprint("node-", n))}
		if r.nodes[n], err = r.newLabService(fmt.Sprint("node-", n), NodeCommand, config, cores); err != nil {
			return err
		}
		r.nodes[n].confinements = home.confinements
		if err := r.nodes[n].start(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (r *storeRole) plan(e scenario.Event) {
	for n := e.Nodes[0]; n < e.Nodes[1]; n++ {
		node, i, count := r.nodes[n], n-e.Nodes[0], e.Nodes[1]-e.Nodes[0]
		if node == nil {
			continue
		}
		node.planSignals(&r.schedule, e, i, count, scenario.KillNode, scenario.PauseNode)
		switch e.Do {
		case scenario.RestartNode:
			r.schedule.addFault(e, i, count, node.name, node.start, nil)
		case scenario.RollingRestart:
			r.planGracefulRestart(e, n, e.At+e.Step*scenario.Seconds(i))
		}
	}
}

func (r *storeRole) planGracefulRestart(e scenario.Event, n int, at scenario.Seconds) {
	const handover = time.Second
	node, back := r.nodes[n], at+scenario.Seconds(handover.Seconds())+e.Down
	// A handover that the loss of placement cuts short goes on with the leaders that are left.
	handOver := func(ctx context.Context, move func(context.Context, int, time.Duration) error) error {
		for {
			err := move(ctx, n, handover)
			if status.Code(err) != codes.Unavailable {
				return err
			}
		}
	}
	r.schedule.add(e, at, node.name, func(ctx context.Context) error {
		defer node.kill()
		return handOver(ctx, r.store.HandOff)
	})
	r.schedule.add(e, back, node.name, node.start)
	r.schedule.add(e, back, node.name, func(ctx context.Context) error { return handOver(ctx, r.store.TakeBack) })
}

func (r *storeRole) observe(ctx context.Context) { r.sampleLinks(ctx, r.enclosures) }

// finish keeps the nodes up until the consumers have read the store's record.
func (r *storeRole) finish(ctx context.Context, evidence *judge.Evidence) error {
	for _, node := range r.nodes {
		evidence.StoreCPUS += node.usage().CPU.Seconds()
		evidence.StorePeakRSSBytes += node.usage().PeakRSSBytes
	}
	r.enclosures.addTo(evidence)
	if r.Role == "" {
		return nil
	}
	_, err := gather[bool](ctx, r.machine, topicChecked, Consumer)
	return err
}
