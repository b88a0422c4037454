package tikv

import (
	"context"
	"fmt"
	"slices"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// Getter reads a few keys again and again, and asks the placement server only when their routes change.
// It belongs to one goroutine.
type Getter struct {
	store  *Store
	routes []Route
}

// NewGetter returns one that knows no route yet.
func (s *Store) NewGetter() *Getter { return &Getter{store: s} }

// Get returns the values of those keys that have any at ts, which the placement server must have issued. No write of
// theirs can then commit at or below ts. If it meets a lock it returns only when that began, and leaves the lock alone.
//
// A scan for locks would do as much for a range, but TiKV checks its timestamp with the placement server, and logs it.
func (g *Getter) Get(ctx context.Context, wanted []string, ts uint64) (values map[string][]byte, lockTS uint64, _ error) {
	byRoute := make(map[Route][][]byte)
	for _, key := range wanted {
		route, err := g.route(ctx, key)
		if err != nil {
			return nil, 0, err
		}
		byRoute[route] = append(byRoute[route], []byte(key))
	}
	g.routes, values = nil, make(map[string][]byte)
	var used []Route
	for route, some := range byRoute {
		pairs, err := g.store.batchGet(ctx, route, &kvrpcpb.BatchGetRequest{Context: g.store.header(route), Keys: some, Version: ts})
		if err != nil {
			return nil, 0, err
		}
		for _, pair := range pairs {
			if lock := pair.Error.GetLocked(); lock == nil {
				values[string(pair.Key)] = pair.Value
			} else if lockTS == 0 || lock.LockVersion < lockTS {
				lockTS = lock.LockVersion
			}
		}
		used = append(used, route)
	}
	if g.routes = used; lockTS != 0 {
		return nil, lockTS, nil
	}
	return values, 0, nil
}

func (g *Getter) route(ctx context.Context, key string) (Route, error) {
	if i := slices.IndexFunc(g.routes, func(r Route) bool { return r.Range.Contains(key) }); i >= 0 {
		return g.routes[i], nil
	}
	routes, _, err := g.store.Lookup(ctx, keys.Set{{Start: key, End: keys.Next(key)}}, 1)
	if err != nil {
		return Route{}, err
	}
	if len(routes) == 0 || routes[0].Node == 0 || !routes[0].Range.Contains(key) {
		return Route{}, &ShardError{Reason: ShardNotFound}
	}
	g.routes = append(g.routes, routes[0])
	return routes[0], nil
}

// batchGet returns a pair for each value, and for each lock in the way.
func (s *Store) batchGet(ctx context.Context, route Route, request *kvrpcpb.BatchGetRequest) ([]*kvrpcpb.KvPair, error) {
	conn, err := s.readConn(ctx, route.Node)
	if err != nil {
		return nil, err
	}
	response, err := tikvpb.NewTikvClient(conn).KvBatchGet(ctx, request)
	if err != nil {
		return nil, err
	}
	if response.RegionError != nil {
		return nil, regionError(response.RegionError)
	}
	if response.Error != nil { // A lock that is still in the node's memory voids the whole reply.
		response.Pairs = []*kvrpcpb.KvPair{{Error: response.Error}}
	}
	for _, pair := range response.Pairs {
		if pair.Error != nil && pair.Error.Locked == nil {
			return nil, fmt.Errorf("the store refused a read: %w", keyError(pair.Error))
		}
	}
	return response.Pairs, nil
}
