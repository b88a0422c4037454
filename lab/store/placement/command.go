package placement

import (
	"fmt"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"github.com/pingcap/kvproto/pkg/tikvpb"

	"github.com/fairfeed/fairfeed/lab/store/control"
	"github.com/fairfeed/fairfeed/lab/store/internal/link"
	"github.com/fairfeed/fairfeed/lab/store/internal/mvcc"
	"github.com/fairfeed/fairfeed/lab/store/internal/txn"
)

// executeLocked decides a client's request. The leader gets its writes at
// once, in order with its timestamps, and the answer when they are on disk.
func (s *server) executeLocked(m *member, c *link.Command) {
	answer := &link.Update{Answer: &link.Command{ID: c.ID}}
	if c.StaleTS != 0 {
		// The node must know of time 0 before it computes anything later.
		answer.Zero, answer.Answer.Replica = s.workload.Zero(), s.replicaLocked(m, c.Shard, c.StaleTS)
		m.send(answer)
		return
	}
	shard, ok := s.shards.ByID(c.Shard)
	var request tikvpb.BatchCommandsRequest_Request
	if !ok || shard.Term != c.Term || shard.Leader != m.Node || request.Unmarshal(c.Body) != nil {
		m.send(answer)
		return
	}
	decision := txn.Decision{Data: &s.data, Workload: s.workload, Span: shard.Span, Now: s.oracle.next(1)}
	reply := decision.Decide(&request)
	if len(decision.Writes)+len(decision.Cleared) > 0 {
		s.commitLocked(&entry{Writes: decision.Writes, Cleared: decision.Cleared})
		m.send(&link.Update{Writes: decision.Writes, Cleared: decision.Cleared})
	}
	from := m.session
	go func() {
		err := s.journal.sync()
		if err == nil {
			answer.Answer.Body, err = reply.Marshal()
		}
		if err != nil {
			s.fail(fmt.Errorf("acknowledge a write: %w", err))
			return
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		if m.session == from {
			m.send(answer)
		}
	}()
}

func commitOf(w mvcc.Write) control.Commit {
	return control.Commit{Key: w.Key, Value: w.Lock.Value, Delete: w.Lock.Op == kvrpcpb.Op_Del, Unfed: w.Lock.Unfed(), StartTS: w.Lock.StartTS, CommitTS: w.Lock.CommitTS}
}
