package tikv

import (
	"context"
	"regexp"
	"sync"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

var (
	// tidbKeys are those that belong to no keyspace under API v2: TiDB's metadata and tables.
	tidbKeys = keys.NewSet(keys.Prefix([]byte("m")), keys.Prefix([]byte("t")))
	// wrongKeyMode is how a node under API v2 refuses a read of any other key.
	wrongKeyMode = regexp.MustCompile(`InvalidKey(Range)?Mode`)
)

// TiDBKeys returns the keys that can be followed under either API version.
func TiDBKeys() keys.Set { return tidbKeys }

// checkVersion refuses a placement server that lacks the look-up which every route comes from.
func (s *Store) checkVersion(ctx context.Context) error {
	_, _, err := s.Lookup(ctx, keys.Set{keys.Everything}, 1)
	if status.Code(err) == codes.Unimplemented {
		return status.Error(codes.FailedPrecondition, "the placement server is too old: it lacks BatchScanRegions, which came with PD 8.2")
	}
	return nil // Every later look-up retries other failures for itself.
}

// CheckKeys refuses keys of an API v2 keyspace, with INVALID_ARGUMENT. Their rows cannot be
// read, and their history is collected by a safepoint that our holds and checks do not see.
func (s *Store) CheckKeys(ctx context.Context, set keys.Set) error {
	others := set.Subtract(tidbKeys)
	if len(others) == 0 {
		return nil
	}
	if s.hasKeyspaces.Load() == nil {
		s.learnAPIVersion(ctx)
	}
	switch hasKeyspaces := s.hasKeyspaces.Load(); {
	case hasKeyspaces == nil:
		return status.Error(codes.Unavailable, "no storage node answers, so it is unknown whether the store can serve these keys")
	case *hasKeyspaces:
		return status.Errorf(codes.InvalidArgument, "the store runs API v2, and fairfeed cannot serve its keyspaces: "+
			"only TiDB's keys, which begin with m or t, can be followed there, and %.200s is outside them", others[0])
	}
	return nil
}

// PageSpan returns as much of wanted's span as one page can cover. Under API v2 none can reach from TiDB's metadata to its tables.
func PageSpan(wanted keys.Set) keys.Range {
	span := wanted.Span()
	if metadata := tidbKeys[0]; metadata.Contains(span.Start) && len(wanted.Subtract(tidbKeys)) == 0 {
		return wanted.SpanIn(metadata)
	}
	return span
}

func (s *Store) knownToHaveKeyspaces() bool {
	known := s.hasKeyspaces.Load()
	return known != nil && *known
}

// learnAPIVersion reads one key outside TiDB's from each of several nodes. The
// first answer decides, since all nodes of a store run one version.
func (s *Store) learnAPIVersion(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 2*placementTimeout)
	defer cancel()
	others := keys.Set{{Start: keys.Next(""), End: keys.Infinity}}.Subtract(tidbKeys)
	routes, _, _ := s.Lookup(ctx, others, MaxLookup) // With no route there is no answer, which the caller reports.
	var asking sync.WaitGroup
	asked := map[uint64]bool{0: true} // Node 0 leads the shards that have no leader.
	for _, route := range routes {
		if asked[route.Node] || !others.Overlaps(route.Range) {
			continue
		}
		asked[route.Node] = true
		asking.Go(func() {
			// A node checks the key's mode before the route, but only once its read pool has taken the request.
			if response, err := s.get(ctx, route, others.SpanIn(route.Range).Start); err == nil && response.RegionError.GetServerIsBusy() == nil {
				refused := wrongKeyMode.MatchString(response.GetError().GetAbort())
				s.hasKeyspaces.CompareAndSwap(nil, &refused)
				cancel()
			}
		})
	}
	asking.Wait()
}

// get reads key as of the first timestamp, before any row, so it costs the node nothing.
func (s *Store) get(ctx context.Context, route Route, key string) (*kvrpcpb.GetResponse, error) {
	conn, err := s.readConn(ctx, route.Node)
	if err != nil {
		return nil, err
	}
	return tikvpb.NewTikvClient(conn).KvGet(ctx, &kvrpcpb.GetRequest{Context: s.header(route), Key: []byte(key), Version: 1})
}
