package run

import (
	"errors"
	"fmt"
	"net"
	"slices"

	"github.com/fairfeed/fairfeed/lab/proxy"
	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/store"
)

// cutOf returns the traffic that an event stalls, or nil.
func cutOf(e scenario.Event) proxy.Cut {
	aimedAt := func(end proxy.Endpoint) bool {
		return end.Kind == proxy.Puller && slices.Contains(e.Pullers, end.Index)
	}
	switch e.Do {
	case scenario.Partition:
		isNode := func(end proxy.Endpoint) bool { return end.Kind == proxy.Node && e.Nodes.Contains(end.Index) }
		return func(from, to proxy.Endpoint) bool {
			return aimedAt(from) && isNode(to) && e.Direction != "node_to_puller" ||
				isNode(from) && aimedAt(to) && e.Direction != "puller_to_node"
		}
	case scenario.IsolatePuller:
		return func(from, to proxy.Endpoint) bool {
			return from != to && (aimedAt(from) && slices.Contains(e.From, string(to.Kind)) || aimedAt(to) && slices.Contains(e.From, string(from.Kind)))
		}
	}
	return nil
}

// refuseUnsupported stops a run that could not be played as written.
func (m *machine) refuseUnsupported() error {
	if m.HubErr != nil {
		return fmt.Errorf("limited links were not run: %w", m.HubErr)
	}
	if m.scenario.HasLinks() && m.Hub == nil {
		return errors.New("limited links were not run: only run and campaign make them, and only on one machine")
	}
	shakesStore := []string{
		scenario.ChangeLeaders, scenario.Move, scenario.Split, scenario.Merge, scenario.SilenceShards,
		scenario.RollingRestart, scenario.KillNode, scenario.PauseNode, scenario.IsolateNode,
	}
	// A proxy tells a puller's callers apart by their processes, or else by their hosts.
	callersUnclear := m.Role == Puller && m.Of > 1 && (m.Of < m.scenario.MaxPullers() || isLoopback(m.Host))
	if callersUnclear && m.scenario.MeasuresZones() {
		return errors.New("counting bytes by zone needs all pullers on one machine, or each on its own")
	}
	for _, e := range m.events {
		if m.BareReader && slices.Contains(shakesStore, e.Do) {
			return fmt.Errorf("the bare reader measures a steady store, but the timeline has %s", e.Do)
		}
		if callersUnclear && (slices.Contains(e.From, string(proxy.Puller)) || slices.Contains(e.From, string(proxy.Consumer))) {
			return errors.New("isolate_puller from pullers or consumers, which random_faults also draws, needs all pullers on one machine or each on its own")
		}
	}
	return nil
}

// planCut applies to whichever proxies this machine has.
func (m *machine) planCut(e scenario.Event) {
	cut := cutOf(e)
	if cut == nil {
		return
	}
	var heal func()
	m.schedule.addFault(e, 0, 1, "network", always(func() { heal = m.network.Stall(cut) }), always(func() { heal() }))
}

// everCut reports whether the timeline stalls any traffic between a server and some clients.
func (m *machine) everCut(server proxy.Endpoint, clients ...proxy.Endpoint) bool {
	return slices.ContainsFunc(m.events, func(e scenario.Event) bool {
		cut := cutOf(e)
		return cut != nil && slices.ContainsFunc(clients, func(client proxy.Endpoint) bool { return cut(client, server) || cut(server, client) })
	})
}

// expose returns where a server that is reached at address should listen. If it needs a proxy, that takes the address.
func (m *machine) expose(address string, server proxy.Endpoint, caller func(net.Conn) proxy.Endpoint, clients ...proxy.Endpoint) (string, error) {
	if !m.proxied(server, clients...) {
		return listenAddress(address), vacant(address)
	}
	behind, err := m.ports.free(loopback)
	if err != nil {
		return "", err
	}
	return behind, m.forward(address, behind, server, caller)
}

// exposeBehind is expose for a server behind a link. It also returns the address at which that is now reached.
func (m *machine) exposeBehind(l *link, address string, server proxy.Endpoint, caller func(net.Conn) proxy.Endpoint, clients ...proxy.Endpoint) (store.Endpoint, error) {
	_, port, _ := net.SplitHostPort(address)
	direct := net.JoinHostPort(l.Host, port)
	if !m.proxied(server, clients...) {
		return store.Endpoint{Listen: listenAddress(direct), Advertise: direct}, nil
	}
	return store.Endpoint{Listen: listenAddress(direct), Advertise: address}, m.forward(address, direct, server, caller)
}

// forward puts a proxy at address, in front of a server.
func (m *machine) forward(address, behind string, server proxy.Endpoint, caller func(net.Conn) proxy.Endpoint) error {
	listener, err := net.Listen("tcp", listenAddress(address))
	if err == nil {
		m.network.Forward(listener, behind, server, caller)
	}
	return err
}

// storeEndpoints gives a process of the store one endpoint for the lab, and then one for each puller.
// Behind is nil unless the process is behind a link.
func (m *machine) storeEndpoints(server proxy.Endpoint, behind *link, addressOf func(endpoint int) (string, error)) ([]store.Endpoint, error) {
	endpoints := make([]store.Endpoint, m.ports.endpoints)
	for i := range endpoints {
		address, err := addressOf(i)
		if err != nil {
			return nil, err
		}
		puller := proxy.Endpoint{Kind: proxy.Puller, Index: i - 1}
		caller := func(net.Conn) proxy.Endpoint { return puller }
		if behind != nil {
			endpoints[i], err = m.exposeBehind(behind, address, server, caller, puller)
		} else {
			endpoints[i].Advertise = address
			endpoints[i].Listen, err = m.expose(address, server, caller, puller)
		}
		if err != nil {
			return nil, err
		}
	}
	return endpoints, nil
}
