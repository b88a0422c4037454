package node

import (
	"slices"
	"time"

	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/store/internal/link"
	"github.com/fairfeed/fairfeed/lab/workload"
)

const inversionDelay = 100 * time.Millisecond

// inversion is a version that is to be sent after its successor. Until then it
// holds the shard's resolved timestamp, as an in-memory lock would.
type inversion struct {
	row     workload.Row
	version workload.Version
}

// upsetLocked makes a shard misbehave. The truth is unchanged.
func (n *node) upsetLocked(upset link.Upset) {
	s := n.shardAtLocked(upset.Row)
	if s == nil {
		return
	}
	h := n.workload.History(upset.Row)
	latest := h.At(n.frontier)
	switch upset.Do {
	case scenario.SilenceShards:
		n.silenceLocked(s, upset.For)
	case scenario.Flashback:
		s.flashbackTS, s.flashbackUntil = n.clock.now(), n.clock.now()+workload.Ticks(upset.For)
	case scenario.RepeatCommit:
		// The latest may have committed without being applied yet.
		n.emitTransactionLocked(s, &h, h.Version(max(latest-2, 1)))
		n.deliverLocked(s)
	case scenario.InvertCommits:
		// The next version may be locked already, but not the one after it.
		if s.inversion == nil && h.CommitTS(latest+3) != workload.Never {
			s.inversion = &inversion{upset.Row, h.Version(latest + 2)}
		}
	}
}

// silenceLocked ends, if it ends at all, in an error: what was missed cannot be sent afterwards.
func (n *node) silenceLocked(s *shard, d time.Duration) {
	silenced := slices.Clone(s.registrations)
	for _, reg := range silenced {
		reg.silent.Store(true)
	}
	if d == 0 {
		return
	}
	time.AfterFunc(d, func() {
		n.mu.Lock()
		defer n.unlock()
		for _, reg := range silenced {
			if !reg.ended.Load() {
				n.deregisterLocked(reg.stream, reg.identity)
			}
		}
	})
}

func (n *node) emitTransactionLocked(s *shard, h *workload.History, v workload.Version) {
	n.emitStepLocked(s, h, workload.Prewrite, v)
	n.emitStepLocked(s, h, workload.Commit, v)
}

// invertLocked reports whether it has dealt with the step.
func (n *node) invertLocked(s *shard, packed *workload.PackedStep) bool {
	if packed.Row != s.inversion.row || packed.CommitTS == workload.Never {
		return false
	}
	h := n.workload.History(packed.Row)
	kept, step := s.inversion.version, h.Next(packed.At-1)
	if step.Version.N == kept.N+1 && step.Kind != workload.Prewrite {
		// In a message of its own, so that a puller has passed the successor on by then.
		time.AfterFunc(inversionDelay, func() {
			n.mu.Lock()
			defer n.unlock()
			h := n.workload.History(s.inversion.row)
			n.emitTransactionLocked(s, &h, kept)
			n.deliverLocked(s)
			s.inversion = nil
		})
	}
	return step.Version.N == kept.N
}
