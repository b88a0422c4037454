// Package storetest runs a whole stand-in store inside a test's process, which can stop and start each of its parts.
package storetest

import (
	"context"
	"sync"
	"testing"

	"github.com/fairfeed/fairfeed/lab/proc"
	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/store"
	"github.com/fairfeed/fairfeed/lab/store/control"
	"github.com/fairfeed/fairfeed/lab/store/node"
	"github.com/fairfeed/fairfeed/lab/store/placement"
)

const small = `{name: small, duration_s: 600, pullers: {count: 1}, ` +
	`store: {nodes: 2, shards: 8, resolved_interval_ms: 100, failover_s: 600, data: [{range: [0, 8], rows_per_shard: 10, value_bytes: [[10, 1]]}]}}`

// Store runs until its test ends.
type Store struct {
	Placement *Part
	Nodes     []*Part
	Control   *control.Client
}

// Part is placement or a node.
type Part struct {
	Address string
	// Stop may be called more than once.
	Stop func()

	t      *testing.T
	run    func(context.Context, store.Config) error
	config store.Config
}

// Start returns a small store that is ready. Each setting is as for `fairfeed-lab --set`.
func Start(t *testing.T, settings ...string) *Store {
	t.Helper()
	described, err := scenario.Parse([]byte(small), settings...)
	if err != nil {
		t.Fatal(err)
	}
	s := &Store{Placement: &Part{t: t, run: placement.Run, config: store.Config{Scenario: described, Dir: t.TempDir()}}}
	s.Placement.StartAt(proc.NewAddress())
	for i := range described.Store.Nodes {
		config := store.Config{Scenario: described, Dir: t.TempDir(), Node: i, Placement: s.Placement.Address}
		s.Nodes = append(s.Nodes, &Part{t: t, run: node.Run, config: config})
		s.Nodes[i].StartAt(proc.NewAddress())
	}
	if s.Control, err = control.Dial(s.Placement.Address); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.Control.Close() })
	if _, err := s.Control.WaitReady(t.Context()); err != nil {
		t.Fatal(err)
	}
	return s
}

// StartAt runs a part that is stopped, and returns once it serves.
func (p *Part) StartAt(address string) {
	p.t.Helper()
	ctx, cancel := context.WithCancel(context.Background())
	config, ready, done := p.config, make(chan struct{}), make(chan error, 1)
	config.Endpoints, config.Ready = []store.Endpoint{{Listen: address}}, func([]string) { close(ready) }
	go func() { done <- p.run(ctx, config) }()
	select {
	case <-ready:
	case err := <-done:
		p.t.Fatal(err)
	}
	p.Address, p.Stop = address, sync.OnceFunc(func() {
		cancel()
		if err := <-done; err != nil {
			p.t.Error(err)
		}
	})
	p.t.Cleanup(p.Stop)
}

// Displace stops both parts, and runs p at the other's address.
func (p *Part) Displace(other *Part) {
	p.t.Helper()
	p.Stop()
	other.Stop()
	p.StartAt(other.Address)
}
