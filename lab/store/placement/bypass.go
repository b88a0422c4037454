package placement

import (
	"fmt"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"

	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/store/control"
	"github.com/fairfeed/fairfeed/lab/store/internal/link"
	"github.com/fairfeed/fairfeed/lab/store/internal/mvcc"
	"github.com/fairfeed/fairfeed/lab/store/internal/rpc"
	"github.com/fairfeed/fairfeed/lab/store/internal/topology"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// The events here change data without a word on the live feed.

// ingestLocked spreads so many new rows over a shard, all committed now.
func (s *server) ingestLocked(shard topology.Shard, rows int) {
	ts, span := s.oracle.next(1), s.workload.Background(shard.Span)
	writes := make([]mvcc.Write, rows)
	for i := range writes {
		key := s.workload.IngestedKey(span.Lo+(span.Hi-span.Lo)*workload.Row(i)/workload.Row(rows), ts, i)
		value, _ := s.workload.Ingested(key)
		writes[i] = ingested(key, value.AppendValue(nil), ts)
	}
	s.writeLocked(shard, writes)
}

func (s *server) ingest(request control.Ingestion) (rpc.None, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, key := range request.Keys {
		if versions := s.data.Get(key).Versions; len(versions) > 0 && versions[len(versions)-1].CommitTS >= request.CommitTS {
			return false, fmt.Errorf("key %q has a later version than the one to ingest", key)
		}
		shard, _ := s.shards.At(s.workload.Home(key))
		s.writeLocked(shard, []mvcc.Write{ingested(key, request.Values[i], request.CommitTS)})
	}
	return false, nil
}

func ingested(key, value []byte, ts uint64) mvcc.Write {
	version := mvcc.Version{StartTS: ts, CommitTS: ts, Op: kvrpcpb.Op_Put, Value: value}
	return mvcc.Write{Kind: workload.OnePhase, Key: key, Lock: mvcc.Lock{Version: version}, Bypass: mvcc.Ingested}
}

// dropIngestedLocked destroys what ingests put in a shard, as dropping an imported table would.
func (s *server) dropIngestedLocked(shard topology.Shard) {
	var writes []mvcc.Write
	for e := range s.data.Entries(s.workload.Bounds(shard.Span)) {
		if _, ingested := s.workload.Ingested([]byte(e.Key)); ingested {
			writes = append(writes, mvcc.Write{Key: []byte(e.Key), Bypass: mvcc.Destroyed})
		}
	}
	s.writeLocked(shard, writes)
}

func (s *server) writeLocked(shard topology.Shard, writes []mvcc.Write) {
	s.commitLocked(&entry{Writes: writes})
	s.members[shard.Leader].send(&link.Update{Writes: writes})
}

// loseLocked is PD's unsafe recovery of shards that lost every replica: their
// keys get new, empty shards at the first version.
func (s *server) loseLocked(shards []topology.Shard) {
	swaps := make([]swap, len(shards))
	for i, old := range shards {
		s.lastID++
		empty := topology.Shard{ID: s.lastID, Span: old.Span, Version: 1, ConfVer: 1, Leader: old.Leader, Peers: old.Peers, LostAt: s.oracle.next(1)}
		swaps[i] = swap{[]topology.Shard{old}, []topology.Shard{empty}}
	}
	s.reshapeLocked(scenario.LoseShards, swaps, s.afterHandoff())
}
