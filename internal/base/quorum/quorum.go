// Package quorum gives a client of etcd that uses only the members which can answer for the majority.
//
// The plain client sends calls to the members in turn, and leaves one out only if its connection fails. A member
// that is cut off from its peers, or whose disk hangs, keeps its connections. Every few calls then time out.
package quorum

import (
	"context"
	"fmt"
	"maps"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/fairfeed/fairfeed/internal/base/wait"
)

const (
	checkInterval = time.Second
	// A member is left out if it has not answered so long after another did. Judging by the others spares an etcd that is slow as a whole.
	lateAfter = 1500 * time.Millisecond
	// checkTimeout ends a check that no member answers.
	checkTimeout = 3 * time.Second
	checkedKey   = "/fairfeed/health"
)

// NewClient is clientv3.New. The members are checked once before it returns, and then until the client is closed.
func NewClient(config clientv3.Config) (*clientv3.Client, error) {
	m := &members{config: config, probes: map[string]*clientv3.Client{}, conns: map[*conn]struct{}{}}
	config.DialOptions = append(slices.Clone(config.DialOptions), grpc.WithContextDialer(m.dial))
	client, err := clientv3.New(config)
	if err != nil {
		return nil, err
	}
	m.check(client.Ctx(), client.Endpoints())
	go func() {
		for wait.Sleep(client.Ctx(), checkInterval) {
			m.check(client.Ctx(), client.Endpoints())
		}
		m.keepProbes(nil)
	}()
	return client, nil
}

type members struct {
	config clientv3.Config
	// probes has a client of each endpoint alone. It belongs to check.
	probes map[string]*clientv3.Client

	mu sync.Mutex
	// leftOut is the addresses that the shared client may not use, and conns its connections.
	leftOut []string
	conns   map[*conn]struct{}
}

// check leaves out the members that fail a linearizable read which another answers.
func (m *members) check(ctx context.Context, endpoints []string) {
	if len(endpoints) < 2 {
		endpoints = nil
	}
	m.keepProbes(endpoints)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	deadline := time.AfterFunc(checkTimeout, cancel)
	defer deadline.Stop()
	failures := make(chan string)
	for endpoint, probe := range m.probes {
		go func() {
			if _, err := probe.Get(ctx, checkedKey); err == nil {
				endpoint = ""
			}
			failures <- endpoint
		}()
	}
	var failed []string
	answered := false
	for range m.probes {
		if endpoint := <-failures; endpoint != "" {
			failed = append(failed, addressOf(endpoint))
		} else if !answered {
			answered = true
			deadline.Reset(lateAfter)
		}
	}
	if !answered {
		failed = nil
	}
	m.leaveOut(failed)
}

func (m *members) keepProbes(endpoints []string) {
	for endpoint, probe := range m.probes {
		if !slices.Contains(endpoints, endpoint) {
			_ = probe.Close()
			delete(m.probes, endpoint)
		}
	}
	for _, endpoint := range endpoints {
		if m.probes[endpoint] == nil {
			config := m.config
			config.Endpoints, config.AutoSyncInterval, config.Logger = []string{endpoint}, 0, zap.NewNop()
			if probe, err := clientv3.New(config); err == nil { // The shared client has accepted the same settings.
				m.probes[endpoint] = probe
			}
		}
	}
}

// leaveOut closes connections, where dropping an endpoint would let the watches and leases on them wait on.
func (m *members) leaveOut(addresses []string) {
	m.mu.Lock()
	m.leftOut = addresses
	conns := slices.Collect(maps.Keys(m.conns))
	m.mu.Unlock()
	for _, c := range conns {
		if slices.Contains(addresses, c.address) {
			_ = c.Close()
		}
	}
}

func (m *members) dial(ctx context.Context, address string) (net.Conn, error) {
	plain, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if slices.Contains(m.leftOut, address) {
		_ = plain.Close()
		return nil, fmt.Errorf("etcd's member at %s does not answer for the majority", address)
	}
	c := &conn{Conn: plain, members: m, address: address}
	m.conns[c] = struct{}{}
	return c, nil
}

type conn struct {
	net.Conn
	members *members
	address string
}

func (c *conn) Close() error {
	c.members.mu.Lock()
	delete(c.members.conns, c)
	c.members.mu.Unlock()
	return c.Conn.Close()
}

// addressOf returns the HOST:PORT of an endpoint, which may be a URL.
func addressOf(endpoint string) string {
	if _, rest, isURL := strings.Cut(endpoint, "://"); isURL {
		endpoint, _, _ = strings.Cut(rest, "/")
	}
	return endpoint
}
