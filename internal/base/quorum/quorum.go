// Package quorum gives a client of etcd that follows its members as they are replaced, and uses only those which can answer for the majority.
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
	"sync"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"google.golang.org/grpc"

	"github.com/fairfeed/fairfeed/internal/base/vet"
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

// Dialer connects to a member, or fails if the server at that address is none.
type Dialer func(ctx context.Context, address string) (net.Conn, error)

// NewClient is clientv3.New. The members are checked once before it returns, and then until the client is closed.
//
// It uses config.Endpoints for good, since they may be a proxy's, and beside them the members that etcd lists. listed is those that are known so far.
func NewClient(config clientv3.Config, listed []string, dial Dialer) (*clientv3.Client, error) {
	m := &members{config: config, connect: dial, probes: map[string]*clientv3.Client{}, conns: map[*conn]struct{}{}}
	config.Endpoints = vet.Union(config.Endpoints, listed)
	config.DialOptions = append(slices.Clone(config.DialOptions), grpc.WithContextDialer(m.dial))
	client, err := clientv3.New(config)
	if err != nil {
		return nil, err
	}
	m.use(client, listed)
	var latest atomic.Pointer[[]string]
	latest.Store(&listed)
	go follow(client, config.Endpoints, &latest) // apart, so that a member which hangs does not delay its own check
	go func() {
		for wait.Sleep(client.Ctx(), checkInterval) {
			m.use(client, *latest.Load())
		}
		m.keepProbes(nil)
	}()
	return client, nil
}

// follow keeps latest at the members that the client may use. If none was among the first
// endpoints, those lead to a proxy, and the members that stood behind it then are still reached through it.
func follow(client *clientv3.Client, first []string, latest *atomic.Pointer[[]string]) {
	var proxied []string
	for listedBefore := false; wait.Sleep(client.Ctx(), checkInterval); {
		urls := list(client)
		if len(urls) == 0 {
			continue
		}
		if !listedBefore && len(vet.Union(first, urls)) == len(first)+len(vet.Union(urls)) {
			proxied = slices.Clone(urls)
		}
		listedBefore = true
		latest.Store(new(slices.DeleteFunc(urls, func(url string) bool { return slices.Contains(proxied, url) })))
	}
}

// list returns the URLs of the members that serve clients, or none if it gets no answer.
func list(client *clientv3.Client) (urls []string) {
	ctx, cancel := context.WithTimeout(client.Ctx(), checkTimeout)
	defer cancel()
	response, err := client.MemberList(ctx)
	if err != nil {
		return nil
	}
	for _, member := range response.Members {
		if !member.IsLearner {
			urls = append(urls, member.ClientURLs...)
		}
	}
	return urls
}

// use checks the endpoints and gives them to the client, with those that answer first.
func (m *members) use(client *clientv3.Client, listed []string) {
	all := vet.Union(m.config.Endpoints, listed)
	failed := m.check(client.Ctx(), all)
	m.leaveOut(failed)
	sound := slices.DeleteFunc(slices.Clone(all), func(endpoint string) bool { return slices.Contains(failed, vet.AddressOf(endpoint)) })
	if all = vet.Union(sound, all); !slices.Equal(all, client.Endpoints()) {
		client.SetEndpoints(all...)
	}
}

type members struct {
	config  clientv3.Config
	connect Dialer
	// probes has a client of each endpoint alone. It belongs to check.
	probes map[string]*clientv3.Client

	mu sync.Mutex
	// leftOut is the addresses that the shared client may not use, and conns its connections.
	leftOut []string
	conns   map[*conn]struct{}
}

// check returns the addresses of the members that fail a linearizable read which another answers.
func (m *members) check(ctx context.Context, endpoints []string) (failed []string) {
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
	answered := false
	for range m.probes {
		if endpoint := <-failures; endpoint != "" {
			failed = append(failed, vet.AddressOf(endpoint))
		} else if !answered {
			answered = true
			deadline.Reset(lateAfter)
		}
	}
	if !answered {
		return nil
	}
	return failed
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
			config.Endpoints, config.Logger = []string{endpoint}, zap.NewNop()
			config.DialOptions = append(slices.Clone(config.DialOptions), grpc.WithContextDialer(m.connect))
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
	plain, err := m.connect(ctx, address)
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
