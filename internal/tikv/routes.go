package tikv

import (
	"bytes"
	"context"
	"fmt"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/metapb"
	"github.com/tikv/client-go/v2/util/codec"
	"github.com/tikv/pd/client/clients/router"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// MaxLookup is the most routes that one look-up returns.
const MaxLookup = 2048

// requestSource labels our reads in the store's metrics, in the form ORIGIN_TYPE that it expects.
const requestSource = "external_fairfeed"

// pageSource ends in a type of task, to which TiKV applies an operator's limit for background work.
const pageSource = requestSource + "_background"

// Route says where a shard was last known to be led. It may be stale.
type Route struct {
	Range keys.Range
	Shard uint64
	// Version rises with each split and merge: of two routes that overlap, the lower is stale.
	Version     uint64
	ConfVersion uint64
	// Node is 0 while the shard has no leader.
	Node uint64
	Peer uint64
	// RoundedEnd says that the shard's own end is no encoded key, and lies just before that of Range.
	RoundedEnd bool
	// Follower says that Node does not lead the shard. It serves only pages, and only as of its safe timestamp or before.
	Follower bool
}

// Lookup returns, in key order, the routes of the first limit shards that
// overlap set, and the keys that it did not get to. There may be holes.
func (s *Store) Lookup(ctx context.Context, set keys.Set, limit int) (routes []Route, rest keys.Set, err error) {
	return s.lookup(ctx, set, limit, func(region *router.Region) *metapb.Peer { return region.Leader })
}

func (s *Store) lookup(
	ctx context.Context, set keys.Set, limit int, choose func(*router.Region) *metapb.Peer,
) (routes []Route, rest keys.Set, err error) {
	limit = min(limit, MaxLookup)
	asked := set[:min(len(set), MaxLookup)]
	if len(asked) == 0 {
		return nil, nil, nil
	}
	ranges := make([]router.KeyRange, len(asked))
	for i, r := range asked {
		ranges[i].StartKey, ranges[i].EndKey = encodeRange(r)
	}
	regions, err := s.pd.BatchScanRegions(ctx, ranges, limit)
	if err != nil {
		return nil, set, fmt.Errorf("looking up shards at the placement server: %w", err)
	}
	s.sleepers.note(regions)
	routes = make([]Route, 0, len(regions))
	var previous Route
	for _, region := range regions {
		route := newRoute(region.Meta, choose(region))
		route.Follower = route.Node != region.Leader.GetStoreId()
		switch {
		case len(routes) > 0 && route.Range.Start < previous.Range.End:
			continue // listed again for another range
		case route.Range.Start == previous.Range.End:
			route.Range.Start = previous.Range.End // share the bytes
		}
		previous = route
		if !route.Range.Empty() {
			routes = append(routes, route)
		}
	}
	reached := max(previous.Range.End, asked.Span().End)
	if len(regions) >= limit {
		reached = previous.Range.End
	}
	return routes, set.After(reached), nil
}

// newRoute gives an empty range to a shard that can hold no transactional key.
func newRoute(region *metapb.Region, leader *metapb.Peer) Route {
	span := keys.Range{Start: firstKeyFrom(region.GetStartKey()), End: keys.Infinity}
	end := region.GetEndKey()
	if len(end) > 0 {
		span.End = firstKeyFrom(end)
	}
	return Route{
		RoundedEnd:  len(end) > 0 && !bytes.Equal(end, encodeKey(span.End)),
		Range:       span,
		Shard:       region.GetId(),
		Version:     region.GetRegionEpoch().GetVersion(),
		ConfVersion: region.GetRegionEpoch().GetConfVer(),
		Node:        leader.GetStoreId(),
		Peer:        leader.GetId(),
	}
}

func (r Route) epoch() *metapb.RegionEpoch {
	return &metapb.RegionEpoch{Version: r.Version, ConfVer: r.ConfVersion}
}

// header begins every request about r's shard.
func (s *Store) header(r Route) *kvrpcpb.Context {
	return &kvrpcpb.Context{
		ClusterId: s.clusterID, RegionId: r.Shard, RegionEpoch: r.epoch(), Peer: &metapb.Peer{Id: r.Peer, StoreId: r.Node}, RequestSource: requestSource,
	}
}

// encodeRange writes r as shard boundaries are written.
func encodeRange(r keys.Range) (start, end []byte) {
	if r.End != keys.Infinity {
		end = encodeKey(r.End)
	}
	return encodeKey(r.Start), end
}

func encodeKey(key string) []byte { return codec.EncodeBytes(nil, []byte(key)) }

// firstKeyFrom returns the first key whose encoding is at or after boundary. That decodes
// an encoded one, and rounds any other, such as RawKV or a manual split leaves.
func firstKeyFrom(boundary []byte) string {
	// An encoding is groups of eight bytes, padded with zeros, each followed by 0xff less its padding.
	const groupBytes, emptyGroup = 8, 0xff - 8
	key := make([]byte, 0, len(boundary))
	for len(boundary) > groupBytes && boundary[groupBytes] == 0xff {
		key, boundary = append(key, boundary[:groupBytes]...), boundary[groupBytes+1:]
	}
	group := boundary[:min(len(boundary), groupBytes)]
	length := len(bytes.TrimRight(group, "\x00"))
	if rest := boundary[len(group):]; len(rest) > 0 {
		marked := int(rest[0]) - emptyGroup
		if len(rest) > 1 {
			marked++ // The key with this very marker sorts before the boundary.
		}
		length = max(length, marked)
	}
	return string(append(key, group[:length]...))
}
