package placement

import (
	"cmp"
	"fmt"
	"slices"

	"google.golang.org/grpc"

	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/store/control"
	"github.com/fairfeed/fairfeed/lab/store/internal/link"
	"github.com/fairfeed/fairfeed/lab/store/internal/rpc"
	"github.com/fairfeed/fairfeed/lab/workload"
)

func (s *server) controlService() *grpc.ServiceDesc {
	stream := link.Stream
	stream.Handler = s.serveLink
	return &grpc.ServiceDesc{
		ServiceName: rpc.Service,
		Streams:     []grpc.StreamDesc{stream},
		Methods: []grpc.MethodDesc{
			control.StatusMethod.Serve(s.status),
			control.StartMethod.Serve(s.start),
			control.ChangeMethod.Serve(s.change),
			control.SplitTablesMethod.Serve(s.splitTables),
			control.IngestMethod.Serve(s.ingest),
			control.HandoverMethod.Serve(s.handover),
			control.IsolateMethod.Serve(s.isolate),
			control.AddMemberMethod.Serve(func(rpc.None) ([]string, error) { return s.endpoints.Succeed() }),
			control.RemoveOldMembersMethod.Serve(func(rpc.None) (rpc.None, error) { s.endpoints.Retire(); return false, nil }),
			control.RecordMethod.Serve(s.summary),
			control.OfferedMethod.Serve(s.offered),
			control.FirstPagesMethod.Serve(s.firstPages),
			control.PagesSinceMethod.Serve(s.pagesSince),
			control.ScanFloorMethod.Serve(s.scanFloor),
			control.BurdensMethod.Serve(s.burdens),
			control.CommitsMethod.Serve(s.commitsAfter),
		},
	}
}

func (s *server) status(rpc.None) (control.Status, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	status := control.Status{
		ClusterID: s.clusterID(), FreeID: s.workload.FreeID(), Databases: s.workload.Databases, HasDDL: len(s.workload.DDL) > 0,
		Origin: s.workload.Origin(), Zero: s.workload.Zero(), Now: s.oracle.now(),
		SafePoint: s.gc.safePoint.Load(), Shards: s.shards.Len(), Nodes: make([]string, len(s.members)), Ready: true,
	}
	for i, m := range s.members {
		if m.session != nil && m.session.synced {
			status.Nodes[i] = m.Addresses[0]
			status.Registrations += m.registrations
		} else {
			status.Ready = false
		}
	}
	return status, nil
}

func (s *server) start(rpc.None) (uint64, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.workload.Zero() == 0 {
		s.commitLocked(&entry{Zero: s.oracle.next(1) + s.workload.Lead()})
	}
	return s.workload.Zero(), nil
}

func (s *server) change(c control.Change) (int, error) {
	span := s.workload.Span(c.Range)
	if c.OfTables {
		span = workload.Span{Lo: s.workload.Rows(), Hi: s.workload.End()}
	} else if c.Range[0] < 0 || c.Range[0] >= c.Range[1] || c.Shards < 0 {
		return 0, fmt.Errorf("%s: no %d shards in range %v", c.Do, c.Shards, c.Range)
	}
	if c.Do == scenario.RepeatCommit || c.Do == scenario.InvertCommits {
		rows := s.busiestRows(span)
		s.mu.Lock()
		defer s.mu.Unlock()
		return s.upsetLocked(c, rows, c.Shards), nil
	}
	if (c.Do == scenario.Split || c.Do == scenario.Merge) && c.Parts < 2 {
		return 0, fmt.Errorf("%s needs at least 2 parts", c.Do)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if c.Do == scenario.Merge {
		return s.mergeLocked(s.pickLocked(span, c.Shards/c.Parts, c.Parts)), nil
	}
	shards := slices.Concat(s.pickLocked(span, c.Shards, 1)...)
	switch c.Do {
	case scenario.ChangeLeaders, scenario.Move:
		return len(s.reassignLocked(c.Do, shards, s.afterHandoff())), nil
	case scenario.Split:
		return s.splitLocked(shards, c.Parts), nil
	case scenario.Ingest:
		for _, shard := range shards {
			s.ingestLocked(shard, max(c.Rows, 1))
		}
		return len(shards), nil
	case scenario.DeleteRange:
		for _, shard := range shards {
			s.dropIngestedLocked(shard)
		}
		return len(shards), nil
	case scenario.LoseShards:
		s.loseLocked(shards)
		return len(shards), nil
	case scenario.SilenceShards, scenario.Flashback:
		rows := make([]workload.Row, len(shards))
		for i, shard := range shards {
			if rows[i] = shard.Span.Lo; c.Do == scenario.Flashback {
				s.flashbacks[shard.ID] = s.oracle.now() + workload.Ticks(c.For)
			}
		}
		return s.upsetLocked(c, rows, len(rows)), nil
	}
	return 0, fmt.Errorf("the store has no event %q", c.Do)
}

func (s *server) splitTables(ids []int64) (rpc.None, error) {
	starts := []workload.Row{s.workload.Rows()}
	for _, id := range ids {
		if id < s.workload.FreeID() || id > workload.MaxTableID {
			return false, fmt.Errorf("no new table can have the id %d", id)
		}
		starts = append(starts, s.workload.TableStart(id))
	}
	slices.Sort(starts)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.reassignLocked(scenario.ChangeLeaders, s.splitAtLocked(slices.Compact(starts)), s.afterHandoff())
	return false, nil
}

// busiestRows returns the rows that have committed three times and soon will three more, soonest first.
func (s *server) busiestRows(span workload.Span) []workload.Row {
	const maxSearched, soon = 1 << 20, 10 * workload.Second
	now, third := s.oracle.now(), map[workload.Row]uint64{}
	var rows []workload.Row
	for row := span.Lo; row < min(span.Hi, span.Lo+maxSearched); row++ {
		h := s.workload.History(row)
		if n := h.At(now); n > 2 && h.CommitTS(n+3) < now+soon {
			rows, third[row] = append(rows, row), h.CommitTS(n+3)
		}
	}
	slices.SortFunc(rows, func(a, b workload.Row) int { return cmp.Compare(third[a], third[b]) })
	return rows
}

// upsetLocked applies an upset to the first of the rows in each of up to limit shards.
func (s *server) upsetLocked(c control.Change, rows []workload.Row, limit int) int {
	upsets, hit := map[*member][]link.Upset{}, map[uint64]bool{}
	for _, row := range rows {
		if len(hit) == limit {
			break
		}
		shard, _ := s.shards.At(row)
		if m := s.members[shard.Leader]; !hit[shard.ID] && m.session != nil {
			upsets[m], hit[shard.ID] = append(upsets[m], link.Upset{Do: c.Do, Row: row, For: c.For}), true
		}
	}
	for m, list := range upsets {
		m.send(&link.Update{Upsets: list})
	}
	return len(hit)
}

// withMember runs do under the lock.
func (s *server) withMember(node int, do func(*member)) (rpc.None, error) {
	if node < 0 || node >= len(s.members) {
		return false, fmt.Errorf("the store has no node %d", node)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	do(s.members[node])
	return false, nil
}

func (s *server) handover(h control.Handover) (rpc.None, error) {
	h.Steps = max(h.Steps, 1)
	return s.withMember(h.Node, func(m *member) {
		if h.Back {
			s.takeBackLocked(m, h)
		} else {
			s.handOffLocked(m, h)
		}
	})
}

func (s *server) isolate(i control.Isolation) (rpc.None, error) {
	return s.withMember(i.Node, func(m *member) {
		m.hangUp()
		s.amendLocked(m, func(m *membership) { m.IsolatedUntil = max(m.IsolatedUntil, s.oracle.now()+workload.Ticks(i.For)) })
	})
}

func (s *server) commitsAfter(skip int) ([]control.Commit, error) {
	const maxReplyBytes = 32 << 20
	s.mu.Lock()
	commits := s.commits[min(max(skip, 0), len(s.commits)):]
	s.mu.Unlock()
	size := 0
	for i, c := range commits {
		size += len(c.Key) + len(c.Value)
		if size > maxReplyBytes {
			return commits[:i+1], nil
		}
	}
	return commits, nil
}
