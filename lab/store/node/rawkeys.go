package node

import (
	"slices"

	"github.com/fairfeed/fairfeed/lab/scenario"
	"github.com/fairfeed/fairfeed/lab/store/internal/link"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// looksRaw reports whether TiKV's feed takes a live write to key for one of RawKV's.
func looksRaw(key []byte) bool { return len(key) > 0 && key[0] == workload.RawLetter }

// rawWriteLocked is a live step on a key that looks raw. TiKV parses its record
// as a raw value. If that works the row goes to nobody, and if not the shard
// fails for everybody. The record's last byte decides there, and a hash here,
// so that both outcomes are common.
func (n *node) rawWriteLocked(s *shard, kind workload.StepKind, startTS uint64) {
	mode := n.config.RKeyWrites
	parses := mode == scenario.Missed || mode == scenario.Mixed && workload.Hash(startTS, uint64(kind))%2 == 0
	if parses || !s.observed() {
		return
	}
	n.recorder.RawFailures++
	n.noteLocked(link.Failed, s, 0)
	n.failAllLocked(s, feedError(regionNotFound(s.ID)))
}

// observed reports whether live rows flow to any registration.
func (s *shard) observed() bool {
	return slices.ContainsFunc(s.registrations, func(r *registration) bool { return r.phase != waiting })
}

// pinLocked fills the shard's lock table, which TiKV does for the first registration and with every key.
func (n *node) pinLocked(s *shard, snap *snapshot, keys keyRange) {
	raw := keys.intersect(keyRange{[]byte{workload.RawLetter}, []byte{workload.RawLetter + 1}})
	if s.observed() || !raw.contains(raw.start) {
		return
	}
	for h := range snap.histories(raw) {
		if lock, _, _ := h.state(); lock.Writes() {
			n.pinned[s] = append(n.pinned[s], storedLock{slices.Clone(h.key()), lock.StartTS})
		}
	}
}
