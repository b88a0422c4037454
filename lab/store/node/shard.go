package node

import (
	"iter"
	"slices"

	"github.com/pingcap/kvproto/pkg/cdcpb"
	"github.com/pingcap/kvproto/pkg/errorpb"
	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/store/internal/link"
	"github.com/fairfeed/fairfeed/lab/store/internal/mvcc"
	"github.com/fairfeed/fairfeed/lab/store/internal/topology"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// shard is one term of leadership. Any change to the topology makes a new one.
type shard struct {
	// The fields are in the order of use, since on a cold shard cache misses are most of a row's cost.
	// firstDue is one more than the place of its first step among those being played, or 0.
	firstDue int32
	// number is its place in node.written, or 0.
	number uint32
	// activeAt is the time of its last write or wake.
	activeAt uint64

	// The first few registrations and locks are kept inline.
	fewLocks         [1]rowLock
	locks            []rowLock
	registrations    []*registration
	fewRegistrations [2]*registration
	// inversion is a commit that is being kept back, or nil.
	inversion *inversion

	topology.Shard
	// readyBy is ReadyAt by the node's own clock, since an election does not wait for placement's.
	readyBy uint64
	// horizon is the time up to which its steps are on the tape.
	horizon uint64
	// share is its part of the changes of the streams that write it.
	share float64
	// nextRound is the round that will list it, if listing is late.
	nextRound uint64
	// paged lists the latest snapshots that have had a page here.
	paged []uint64
	// Until flashbackUntil it refuses writes, and reads but for those of before flashbackTS.
	flashbackTS, flashbackUntil uint64
	// blocked lists the recent registrations made while a transaction blocked the shard.
	blocked []attempt
}

type rowLock struct {
	row     workload.Row
	startTS uint64
}

func (n *node) shardsOver(span workload.Span) iter.Seq[*shard] {
	return topology.Overlapping(&n.shards, span, func(s *shard) workload.Span { return s.Span })
}

// shardAtLocked returns the shard that holds row, or nil if this node does not lead it.
func (n *node) shardAtLocked(row workload.Row) *shard {
	for s := range n.shardsOver(workload.Span{Lo: row, Hi: row + 1}) {
		return s
	}
	return nil
}

// leadLocked returns the shard that a request names, or why it cannot be served here.
func (n *node) leadLocked(id uint64, version uint64) (*shard, *errorpb.Error) {
	s := n.byID[id]
	if s == nil && n.config.Hibernation > 0 {
		n.askedFor = append(n.askedFor, id)
	}
	switch next, wasLeader := n.successors[id]; {
	case s == nil && wasLeader:
		return nil, notLeader(id, next)
	case s == nil:
		return nil, regionNotFound(id)
	case n.clock.now() < s.ReadyAt && n.clock.local() < s.readyBy:
		return nil, notLeader(id, topology.NoNode)
	case uint64(s.Version) != version:
		return nil, n.epochNotMatch(s.Shard)
	}
	return s, nil
}

func (n *node) leadForLocked(c *kvrpcpb.Context, keys ...[]byte) (*shard, *errorpb.Error) {
	if c.GetPeer().GetStoreId() != n.number.StoreID() {
		mismatch := &errorpb.StoreNotMatch{RequestStoreId: c.GetPeer().GetStoreId(), ActualStoreId: n.number.StoreID()}
		return nil, &errorpb.Error{Message: "store not match", StoreNotMatch: mismatch}
	}
	s, err := n.leadLocked(c.GetRegionId(), c.GetRegionEpoch().GetVersion())
	if err == nil {
		err = n.checkRequest(s, c, keys)
	}
	if err != nil {
		return nil, err
	}
	return s, nil
}

// checkRequest refuses one that names another peer of the shard, or a key outside it.
func (n *node) checkRequest(s *shard, c *kvrpcpb.Context, keys [][]byte) *errorpb.Error {
	if own := topology.Peer(s.ID, n.number).Id; c.Peer.Id != own {
		return &errorpb.Error{Message: "mismatch peer id", MismatchPeerId: &errorpb.MismatchPeerId{RequestPeerId: c.Peer.Id, StorePeerId: own}}
	}
	for _, key := range keys {
		if !s.Span.Contains(n.layout.Home(key)) {
			region, _ := s.Describe(n.layout)
			outside := &errorpb.KeyNotInRegion{Key: key, RegionId: s.ID, StartKey: region.StartKey, EndKey: region.EndKey}
			return &errorpb.Error{Message: "key not in region", KeyNotInRegion: outside}
		}
	}
	return nil
}

// checkFlashbackLocked takes the timestamp of a read, or 0 for a write.
func (n *node) checkFlashbackLocked(s *shard, ts uint64) *errorpb.Error {
	if s.flashbackUntil == 0 || n.clock.now() >= s.flashbackUntil || ts != 0 && ts < s.flashbackTS {
		return nil
	}
	return &errorpb.Error{Message: "flashback in progress", FlashbackInProgress: &errorpb.FlashbackInProgress{RegionId: s.ID, FlashbackStartTs: s.flashbackTS}}
}

func notLeader(id uint64, hint topology.Node) *errorpb.Error {
	err := &errorpb.Error{Message: "not leader", NotLeader: &errorpb.NotLeader{RegionId: id}}
	if hint != topology.NoNode {
		err.NotLeader.Leader = new(topology.Peer(id, hint))
	}
	return err
}

func regionNotFound(id uint64) *errorpb.Error {
	return &errorpb.Error{Message: "region not found", RegionNotFound: &errorpb.RegionNotFound{RegionId: id}}
}

func serverIsBusy() *errorpb.Error {
	return &errorpb.Error{Message: "server is busy", ServerIsBusy: &errorpb.ServerIsBusy{Reason: "too many pending requests"}}
}

func (n *node) epochNotMatch(current ...topology.Shard) *errorpb.Error {
	err := &errorpb.Error{Message: "epoch not match", EpochNotMatch: &errorpb.EpochNotMatch{}}
	for _, s := range current {
		region, _ := s.Describe(n.layout)
		err.EpochNotMatch.CurrentRegions = append(err.EpochNotMatch.CurrentRegions, region)
	}
	return err
}

func feedError(err *errorpb.Error) *cdcpb.Error {
	return &cdcpb.Error{NotLeader: err.NotLeader, RegionNotFound: err.RegionNotFound, EpochNotMatch: err.EpochNotMatch, ServerIsBusy: err.ServerIsBusy}
}

// dropLocked ends a shard's registrations with one of the errors that TiKV gives for the cause.
func (n *node) dropLocked(drop link.Drop) {
	s := n.byID[drop.ID]
	if s == nil {
		return
	}
	const usualIn = 8 // all but one in so many get the usual error
	usual := workload.Hash(s.ID, s.Term)%usualIn != 0
	err := regionNotFound(s.ID)
	switch {
	case drop.Cause == scenario.ChangeLeaders && usual:
		err = notLeader(s.ID, drop.Successors[0].Leader)
	case drop.Cause == scenario.ChangeLeaders, drop.Cause == scenario.Move && usual:
		err = notLeader(s.ID, topology.NoNode)
	case drop.Cause == scenario.Split && usual:
		err = n.epochNotMatch(drop.Successors...)
	case drop.Cause == scenario.Merge && usual:
		err = n.epochNotMatch()
	}
	if drop.Cause == scenario.ChangeLeaders {
		n.successors[s.ID] = drop.Successors[0].Leader
	}
	if drop.Cause != scenario.Split && len(s.registrations) > 0 {
		n.rounds.departed = n.tick.TS
	}
	n.removeLocked(s, err)
}

func (n *node) removeLocked(s *shard, err *errorpb.Error) {
	n.failAllLocked(s, feedError(err))
	n.written[s.number] = nil
	n.shards.Delete(s.Span.Lo)
	delete(n.byID, s.ID)
	n.data.Forget(n.layout.Bounds(s.Span))
}

func (n *node) grantLocked(grants []topology.Shard, entries []mvcc.Entry) {
	for _, grant := range grants {
		if n.byID[grant.ID] != nil {
			continue
		}
		s := &shard{Shard: grant, readyBy: n.clock.local() + grant.ReadyAt - min(n.clock.now(), grant.ReadyAt)}
		s.registrations, s.locks = s.fewRegistrations[:0], s.fewLocks[:0]
		n.shards.Set(s.Span.Lo, s)
		n.byID[s.ID] = s
		delete(n.successors, s.ID)
		n.scheduleLocked(s)
	}
	for _, e := range entries {
		n.data.Put(e)
	}
}

// reconcileLocked begins a link. It removes the shards that were lost, or that
// missed a write, while there was none; the update then grants the latter afresh.
func (n *node) reconcileLocked(update *link.Update) {
	terms := make(map[uint64]uint64, len(update.Grants))
	for _, grant := range update.Grants {
		terms[grant.ID] = grant.Term
	}
	for _, s := range n.shards.Values() {
		if term, ok := terms[s.ID]; !ok || term != s.Term {
			n.removeLocked(s, notLeader(s.ID, topology.NoNode))
		}
	}
	for _, e := range update.Entries {
		mine := n.data.Get([]byte(e.Key))
		sameLock := !e.Lock.Writes() && !mine.Lock.Writes() ||
			e.Lock.Writes() && mine.Lock.Writes() && mine.LockedBy(e.Lock.StartTS) && mine.Lock.Generation == e.Lock.Generation
		if s := n.shardAtLocked(n.layout.Home([]byte(e.Key))); s != nil && (!sameLock || len(mine.Versions) != len(e.Versions)) {
			n.removeLocked(s, regionNotFound(s.ID))
		}
	}
}

// firstPage reports whether this is the shard's first page of a snapshot.
func (s *shard) firstPage(ts uint64) bool {
	const remembered = 4 // placement removes any repeats
	if slices.Contains(s.paged, ts) {
		return false
	}
	s.paged = append(s.paged[max(len(s.paged)+1-remembered, 0):], ts)
	return true
}
