// Package tikv is the only package that speaks the store's protocol, which
// is TiKV's: routes, timestamps and GC holds from the placement server, and
// change feeds, snapshot pages and lock resolution on the storage nodes.
package tikv

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tikv/client-go/v2/config"
	"github.com/tikv/client-go/v2/oracle"
	"github.com/tikv/client-go/v2/tikv"
	pd "github.com/tikv/pd/client"
	pdhttp "github.com/tikv/pd/client/http"
	"github.com/tikv/pd/client/opt"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/fairfeed/fairfeed/internal/base/vet"
	"github.com/fairfeed/fairfeed/internal/tikv/duplex"
)

const (
	placementTimeout = 2 * time.Second
	connectTimeout   = 2 * time.Second
	connectAttempts  = 2
	// statisticsConnections bounds what a burst of creates asks of the placement server at once.
	statisticsConnections = 16
)

// Reconnect replaces gRPC's default, which backs off for up to two minutes.
var Reconnect = grpc.WithConnectParams(grpc.ConnectParams{
	Backoff:           backoff.Config{BaseDelay: 50 * time.Millisecond, Multiplier: 1.6, Jitter: 0.2, MaxDelay: 500 * time.Millisecond},
	MinConnectTimeout: connectTimeout,
})

// TLSFiles names the PEM files for reaching the store and etcd. Without CA, connections are plain text.
type TLSFiles struct{ CA, Cert, Key string }

func (f TLSFiles) security() config.Security {
	return config.Security{ClusterSSLCA: f.CA, ClusterSSLCert: f.Cert, ClusterSSLKey: f.Key}
}

// Load returns nil for plain text. The certificate is read again for each connection.
func (f TLSFiles) Load() (*tls.Config, error) {
	security := f.security()
	return security.ToTLSConfig()
}

// Config says where the store is.
type Config struct {
	PD []string
	// Last, if it has members, is the store that PD led to before. It is looked for first.
	Last vet.Known[uint64]
	TLS  TLSFiles
	// ResourceGroup, if set, is the store's resource group whose priority snapshot pages get. Its quota is
	// enforced by the official client, which pages do not go through.
	ResourceGroup string
	// AllowedReleases are releases of TiKV that are followed although CheckReleases would refuse them.
	AllowedReleases []string
	// Zone, if set, is the caller's.
	Zone string
	// Dial, if set, makes the connections to storage nodes, and DialFar those to the ones outside Zone.
	Dial, DialFar func(ctx context.Context, address string) (net.Conn, error)
	// Room, if set, bounds the large messages that all feeds hold at once.
	Room *duplex.Room
}

// Store is a client of one store. It is safe for concurrent use.
type Store struct {
	config      Config
	pd          pd.Client
	statistics  pdhttp.Client
	clusterID   uint64
	credentials credentials.TransportCredentials
	safepoints  safepointReader
	sleepers    sleepers
	pacer       duplex.Pacer
	ticker      duplex.Ticker
	stop        context.CancelFunc
	// lackedGCState is when the placement server last did not know GetGCState, or nil.
	lackedGCState atomic.Pointer[time.Time]
	// hasKeyspaces is nil until a node has said whether it runs API v2.
	hasKeyspaces atomic.Pointer[bool]
	// zones has the nodes that have one, as of the last call of Nodes.
	zones        atomic.Pointer[map[uint64]Node]
	farPageBytes atomic.Int64

	mu struct {
		sync.Mutex
		nodes map[uint64]*nodeClient
	}
	locks struct {
		sync.Mutex
		client *tikv.KVStore
	}
}

// Connect fails if the placement server does not answer within a few seconds,
// and with FAILED_PRECONDITION if it is too old.
func Connect(ctx context.Context, cfg Config) (*Store, error) {
	if cfg.Dial == nil {
		cfg.Dial = dialTCP
	}
	s := &Store{config: cfg, credentials: insecure.NewCredentials()}
	tlsConfig, err := cfg.TLS.Load()
	if err != nil {
		return nil, fmt.Errorf("loading the store's TLS files: %w", err)
	}
	if tlsConfig != nil {
		s.credentials = credentials.NewTLS(tlsConfig)
	}

	unreachable := func(err error) error {
		return fmt.Errorf("cannot reach the store's placement server at %s: %w", strings.Join(cfg.PD, ","), err)
	}
	found, err := s.placementServers().Find(ctx, cfg.PD, cfg.Last)
	if err != nil {
		return nil, unreachable(err)
	}
	// The placement client lives as long as its context, which must outlast ctx.
	life, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, stop)()
	redial := &redialer{dial: dialTCP}
	s.pd, err = pd.NewClientWithContext(life, found.Members,
		pd.SecurityOption{CAPath: cfg.TLS.CA, CertPath: cfg.TLS.Cert, KeyPath: cfg.TLS.Key},
		opt.WithEnableRouterClient(false), opt.WithMaxErrorRetry(connectAttempts), opt.WithCustomTimeoutOption(placementTimeout),
		opt.WithGRPCDialOptions(placementOptions...),
		opt.WithGRPCDialOptions(redial.option(), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxMessageBytes))))
	if err != nil {
		stop()
		return nil, unreachable(err)
	}
	s.pd, s.stop = placementClient{s.pd}, stop
	redial.conns.Store(s.pd.GetServiceDiscovery().GetClientConns())
	s.statistics = pdhttp.NewClientWithServiceDiscovery("fairfeed", s.pd.GetServiceDiscovery(), pdhttp.WithHTTPClient(&http.Client{
		Transport: &http.Transport{
			DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
				ctx, cancel := context.WithTimeout(ctx, connectTimeout+placementTimeout) // It outlives the request that began it.
				defer cancel()
				return s.DialPlacement(ctx, address)
			},
			TLSClientConfig: tlsConfig, MaxConnsPerHost: statisticsConnections, MaxIdleConnsPerHost: statisticsConnections,
		},
	}))
	s.clusterID = s.pd.GetClusterID(ctx)
	s.mu.nodes = make(map[uint64]*nodeClient)
	s.noteZones(nil)
	s.safepoints.read = func() (uint64, error) { return s.readSafepoint(life) }
	if err := s.checkVersion(ctx); err != nil {
		s.Close()
		return nil, err
	}
	go s.keepWaking(life)
	go s.followMoves(life)
	return s, nil
}

// Close ends every connection.
func (s *Store) Close() {
	s.stop()
	defer s.pd.Close()
	s.statistics.Close()
	s.locks.Lock()
	if s.locks.client != nil {
		_ = s.locks.client.Close()
	}
	s.locks.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, n := range s.mu.nodes {
		n.disconnect()
	}
}

// ClusterID identifies the store.
func (s *Store) ClusterID() uint64 { return s.clusterID }

// PlacementMembers returns the URLs of the placement servers.
func (s *Store) PlacementMembers() []string { return s.pd.GetServiceDiscovery().GetServiceURLs() }

// PlacementReleases returns the release of each placement server that has said, such as v8.5.8.
func (s *Store) PlacementReleases(ctx context.Context) (releases []string, _ error) {
	members, err := s.pd.GetAllMembers(ctx)
	if err != nil {
		return nil, fmt.Errorf("listing the placement servers: %w", err)
	}
	for _, member := range members {
		if release := member.GetBinaryVersion(); release != "" {
			releases = append(releases, bare(release))
		}
	}
	return releases, nil
}

// Credentials returns what secures connections to the store.
func (s *Store) Credentials() credentials.TransportCredentials { return s.credentials }

// Now returns a timestamp above every one issued before the call.
func (s *Store) Now(ctx context.Context) (uint64, error) {
	ctx, cancel := context.WithTimeout(ctx, placementTimeout)
	defer cancel()
	physical, logical, err := s.pd.GetTS(ctx)
	if err == nil && physical == 0 {
		err = errors.New("the request was dropped")
	}
	if err != nil {
		return 0, fmt.Errorf("asking the placement server for a timestamp: %w", err)
	}
	return oracle.ComposeTS(physical, logical), nil
}
