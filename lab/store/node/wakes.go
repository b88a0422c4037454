package node

import "github.com/fairfeed/fairfeed/lab/workload"

// hibernateAfter is two of TiKV's election timeouts.
const hibernateAfter = 20 * workload.Second

// wakes counts those of one second of the clock.
type wakes struct {
	second uint64
	count  int64
}

// wakeLocked notes a Raft read, which starts the clocks of an idle shard's three peers.
// A registration always is one. A read is one once the leader's lease has run out.
func (n *node) wakeLocked(s *shard, endpoint int) {
	now := n.clock.now()
	if now < max(s.activeAt, s.ReadyAt)+hibernateAfter {
		return
	}
	s.activeAt = now
	if endpoint == 0 {
		return
	}
	if second := now / workload.Second; second != n.wakes.second {
		n.wakes = wakes{second: second}
	}
	n.wakes.count++
	usage := &n.recorder.Usage
	usage.Wakes, usage.PeakWakes = usage.Wakes+1, max(usage.PeakWakes, n.wakes.count)
}
