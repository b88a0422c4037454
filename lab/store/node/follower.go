package node

import (
	"context"

	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/fairfeed/fairfeed/lab/store/internal/link"
	"github.com/fairfeed/fairfeed/lab/store/internal/mvcc"
)

// openAsFollower is open for a stale read of a shard that the node does not lead. For any other read it returns
// neither a reader nor an error. A follower that cannot reach placement has resolved nothing.
func (n *node) openAsFollower(ctx context.Context, c *kvrpcpb.Context, ts uint64, keys ...[]byte) (*reader, *errorpb.Error) {
	if n.config.Zones == 0 || !c.GetStaleRead() || c.GetPeer().GetStoreId() != n.number.StoreID() {
		return nil, nil
	}
	n.mu.Lock()
	leads := n.byID[c.RegionId] != nil
	var answered <-chan *link.Command
	if !leads && n.commands != nil {
		answered = n.askLocked(&link.Command{Shard: c.RegionId, StaleTS: max(ts, 1)})
	}
	n.unlock()
	if leads {
		return nil, nil
	}
	var answer *link.Command
	if answered != nil {
		ctx, cancel := context.WithTimeout(ctx, readPatience)
		defer cancel()
		select {
		case <-ctx.Done():
		case answer = <-answered:
		}
	}
	switch {
	case answer == nil:
		return nil, dataIsNotReady(c, 0)
	case answer.Replica == nil:
		return nil, regionNotFound(c.RegionId)
	}
	return n.openReplica(answer.Replica, c, ts, keys)
}

func (n *node) openReplica(replica *link.Replica, c *kvrpcpb.Context, ts uint64, keys [][]byte) (*reader, *errorpb.Error) {
	s := &shard{Shard: replica.Shard}
	if uint64(s.Version) != c.GetRegionEpoch().GetVersion() {
		return nil, n.epochNotMatch(s.Shard)
	}
	if err := n.checkRequest(s, c, keys); err != nil {
		return nil, err
	}
	if max(ts, 1) > replica.SafeTS {
		return nil, dataIsNotReady(c, replica.SafeTS)
	}
	data := &mvcc.Store{}
	for _, e := range replica.Entries {
		data.Put(e)
	}
	for _, stretch := range replica.Cleared {
		data.Cleared = data.Cleared.With(stretch)
	}
	n.mu.Lock()
	defer n.unlock()
	snap := snapshot{n.workload, data, max(n.frontier, replica.SafeTS), n.tick.SafePoint, s.LostAt}
	return &reader{snapshot: snap, shard: s, ts: ts, request: c}, nil
}

func dataIsNotReady(c *kvrpcpb.Context, safeTS uint64) *errorpb.Error {
	notReady := &errorpb.DataIsNotReady{RegionId: c.RegionId, PeerId: c.Peer.Id, SafeTs: safeTS}
	return &errorpb.Error{Message: "data is not ready", DataIsNotReady: notReady}
}
