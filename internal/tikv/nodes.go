package tikv

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/tikv/pd/client/opt"
	"google.golang.org/grpc"
	"google.golang.org/grpc/keepalive"

	"github.com/fairfeed/fairfeed/internal/base/rawconn"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/tikv/unary"
)

const (
	// maxMessageBytes fits the store's largest batch of rows with their old values.
	maxMessageBytes = 256 << 20
	// windowBytes bounds what one stream buffers unread.
	windowBytes = 1 << 20
	// readsInFlightBytes bounds what one connection has on the wire. Its replies would otherwise fill the network's queues.
	readsInFlightBytes = 1 << 20
	// readGrace allows for a feed that is silent only because its packets were lost.
	// Reads that the node is still serving would give up their slots too early.
	readGrace = time.Second
	// silenceTimeout is how long a connection for reads waits for a ping or a packet to be acknowledged.
	silenceTimeout = 5 * time.Second
	// addressInterval is the time between looks at where the nodes are.
	addressInterval = 3 * time.Second
)

// Node is a storage node.
type Node struct {
	ID      uint64
	Address string
	// Release is TiKV's, such as 8.5.8.
	Release string
	// Zone is from its labels, and may be empty.
	Zone string
}

// Nodes lists the storage nodes.
func (s *Store) Nodes(ctx context.Context) ([]Node, error) {
	stores, err := s.pd.GetAllStores(ctx, opt.WithExcludeTombstone())
	if err != nil {
		return nil, fmt.Errorf("listing storage nodes: %w", err)
	}
	var nodes []Node
	for _, store := range stores {
		if !slices.ContainsFunc(store.GetLabels(), marksTiFlash) {
			nodes = append(nodes, Node{ID: store.GetId(), Address: store.GetAddress(), Release: store.GetVersion(), Zone: zoneOf(store)})
		}
	}
	s.noteZones(nodes)
	return nodes, nil
}

// marksTiFlash recognizes a column store, which leads no shard and serves no feed.
func marksTiFlash(label *metapb.StoreLabel) bool {
	return label.GetKey() == "engine" && strings.HasPrefix(label.GetValue(), "tiflash")
}

// nodeClient is guarded by Store.mu.
type nodeClient struct {
	address string
	release releaseVerdict
	// pages carries those of snapshots, histories the catch-ups of old changes, and reads all other reads.
	// The live feed has a connection of its own, so that it never queues behind them.
	pages     *unary.Conn
	histories *historyStreams
	reads     *grpc.ClientConn
	// maxTS is the highest timestamp of which raiseMaxTS has told the node.
	maxTS uint64
}

func (n *nodeClient) disconnect() {
	if n.pages != nil {
		n.pages.Close()
	}
	if n.reads != nil {
		_ = n.reads.Close()
	}
	if n.histories != nil {
		n.histories.end(errDisconnected)
	}
	n.pages, n.histories, n.reads = nil, nil, nil
}

// updateLocked takes the placement server's latest word on a node.
func (s *Store) updateLocked(n *nodeClient, node Node) {
	if n.address != node.Address {
		n.disconnect()
		n.address = node.Address
	}
	n.release.Store(new(s.CheckReleases(node)))
}

// Address returns the node's last known address, or "".
func (s *Store) Address(node uint64) string {
	s.mu.Lock()
	defer s.mu.Unlock()
	if n := s.mu.nodes[node]; n != nil {
		return n.address
	}
	return ""
}

// Disconnect fails the reads in flight on a node that has stopped answering, unless they end within readGrace.
func (s *Store) Disconnect(node uint64) {
	s.sleepers.doubt(node, true)
	s.mu.Lock()
	defer s.mu.Unlock()
	if n := s.mu.nodes[node]; n != nil {
		time.AfterFunc(readGrace, (&nodeClient{pages: n.pages, histories: n.histories, reads: n.reads}).disconnect)
		n.pages, n.histories, n.reads = nil, nil, nil
	}
}

// locate asks for the node's address and release, since both change. While the placement
// server is away the last known one serves.
func (s *Store) locate(ctx context.Context, node uint64) (string, error) {
	store, err := s.pd.GetStore(ctx, node)
	s.mu.Lock()
	defer s.mu.Unlock()
	n := s.mu.nodes[node]
	switch {
	case err != nil && n != nil:
		return n.address, nil
	case err != nil:
		return "", fmt.Errorf("looking up storage node %d: %w", node, err)
	case store == nil:
		return "", fmt.Errorf("storage node %d has been removed", node)
	case n == nil:
		n = new(nodeClient)
		s.mu.nodes[node] = n
	}
	s.updateLocked(n, Node{ID: node, Address: store.GetAddress(), Release: store.GetVersion()})
	return n.address, nil
}

// followMoves keeps addresses and releases up to date, until ctx ends. A puller may read from a node on which it opens no feed.
func (s *Store) followMoves(ctx context.Context) {
	for wait.Sleep(ctx, addressInterval) {
		nodes, _ := s.Nodes(ctx) // While the placement server is away, the last known ones serve.
		s.mu.Lock()
		for _, node := range nodes {
			if n := s.mu.nodes[node.ID]; n != nil {
				s.updateLocked(n, node)
			}
		}
		s.mu.Unlock()
	}
}

// meet makes sure that the node is in s.mu.nodes.
func (s *Store) meet(ctx context.Context, node uint64) (err error) {
	if s.Address(node) == "" {
		_, err = s.locate(ctx, node)
	}
	return err
}

func (s *Store) pageConn(ctx context.Context, node uint64) (*unary.Conn, error) {
	if err := s.meet(ctx, node); err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	n := s.mu.nodes[node]
	if address := n.address; n.pages == nil || n.pages.Spent() {
		dial := func(ctx context.Context) (net.Conn, error) { return s.dialReads(ctx, address) }
		n.pages = unary.Open(unary.Server{Authority: address, Secure: s.config.TLS.CA != "", Dial: dial, ConnectTimeout: connectTimeout})
	}
	return n.pages, nil
}

func (s *Store) dialReads(ctx context.Context, address string) (net.Conn, error) {
	conn, err := s.dialNode(ctx, address)
	if err == nil {
		limitRetransmission(conn)
		if tcp, ok := conn.(*net.TCPConn); ok {
			// The kernel would otherwise go on sending requests that were given up, long after their slots had gone to others.
			_ = tcp.SetLinger(0)
		}
		conn, _, err = s.credentials.ClientHandshake(ctx, address, rawconn.Wrap(conn))
	}
	return conn, err
}

func (s *Store) readConn(ctx context.Context, node uint64) (*grpc.ClientConn, error) {
	if err := s.meet(ctx, node); err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	n := s.mu.nodes[node]
	var err error
	if n.reads == nil {
		n.reads, err = s.dial(n.address)
	}
	return n.reads, err
}

func (s *Store) dial(address string) (*grpc.ClientConn, error) {
	return grpc.NewClient("passthrough:///"+address,
		Reconnect, grpc.WithContextDialer(s.dialNode),
		grpc.WithTransportCredentials(s.credentials),
		grpc.WithKeepaliveParams(keepalive.ClientParameters{Time: 10 * time.Second, Timeout: silenceTimeout}),
		grpc.WithStaticStreamWindowSize(windowBytes), grpc.WithStaticConnWindowSize(readsInFlightBytes),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxMessageBytes)),
	)
}
