// Package store holds what the stand-in store's processes and their users
// share. The store speaks TiKV's and PD's protocols:
//
//   - placement is PD, etcd, and the disk that outlives the nodes;
//   - node is a storage node;
//   - control is the lab's own API, for events and for the store's record;
//   - internal/link is what a node and placement say to each other.
package store

import (
	"time"

	"github.com/fairfeed/fairfeed/lab/scenario"
)

// Endpoint is one address of a process.
type Endpoint struct {
	// Listen is a HOST:PORT. Port 0 picks a free one, which will not do for a
	// placement process that is to be restarted.
	Listen string
	// Advertise is the HOST:PORT handed to clients, such as a proxy's; by default, the one listened on.
	Advertise string
}

// Config starts a placement process or a node. It can be sent as JSON.
type Config struct {
	Scenario *scenario.Scenario
	// Endpoints[0] is for writers, nodes and the lab, and Endpoints[1+i] for
	// puller i alone. A client of placement's n-th endpoint is sent to each
	// node's n-th, which is how the store tells pullers apart.
	Endpoints []Endpoint

	// Dir holds placement's state, or the part of a node's record that is yet to be reported.
	Dir string
	// ClockOffset sets placement's clock, and so the whole store's, ahead of the
	// machine's, or behind it. It must not fall between restarts.
	ClockOffset time.Duration

	// Node is the node's number, and Placement the address of placement's Endpoints[0].
	Node      int
	Placement string

	// Ready, if set, is called with the advertised addresses once the process serves.
	Ready func(addresses []string) `json:"-"`
}
