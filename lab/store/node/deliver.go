package node

import (
	"github.com/pingcap/kvproto/pkg/cdcpb"

	"github.com/fairfeed/fairfeed/lab/store/internal/link"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// batch holds one shard's live rows, encoded once for all its registrations.
type batch struct {
	rows    []byte
	marks   []mark
	commits int64
	part    *batch // scratch
}

// mark locates a row in a batch.
type mark struct {
	keyAt, keyEnd, end int
	commit             bool
	origin
}

// origin is all that it takes to compute a row again. It is zero for a row that is not a step of the tape.
type origin struct {
	row workload.Row
	at  uint64
}

// maxBatchBytes cuts up computed writes. As in TiKV, a client's command is one event, however large its old values.
const maxBatchBytes = 256 << 10

// emitLocked adds a live row. Call deliverLocked before turning to another shard.
func (n *node) emitLocked(r *row, from origin) {
	b := &n.batch
	var keyAt int
	b.rows, keyAt = appendRow(b.rows, r)
	commit := r.kind == cdcpb.Event_COMMIT || r.kind == cdcpb.Event_COMMITTED
	b.marks = append(b.marks, mark{keyAt, keyAt + len(r.key), len(b.rows), commit, from})
	if commit {
		b.commits++
	}
}

// within returns the part of the batch that a registration covers. Of its marks, only the origins count.
func (b *batch) within(keys *keyRange) *batch {
	if keys == nil {
		return b
	}
	if b.part == nil {
		b.part = &batch{}
	}
	part, start := b.part, 0
	part.reset()
	for _, m := range b.marks {
		if keys.contains(b.rows[m.keyAt:m.keyEnd]) {
			part.rows, part.marks = append(part.rows, b.rows[start:m.end]...), append(part.marks, m)
			if m.commit {
				part.commits++
			}
		}
		start = m.end
	}
	return part
}

func (b *batch) reset() { b.rows, b.marks, b.commits = b.rows[:0], b.marks[:0], 0 }

func (n *node) quota() int64 { return int64(n.config.SendQuotaMiB * (1 << 20)) }

// unsentLocked returns the bytes that count against the quota.
func (n *node) unsentLocked() int64 { return n.queuedBytes.Load() + n.unsealedBytes }

// deliverLocked queues the batch. If the quota runs out, the shard fails for everyone.
func (n *node) deliverLocked(s *shard) {
	b := &n.batch
	if len(b.rows) == 0 {
		return
	}
	for _, reg := range s.registrations {
		if reg.phase == waiting || reg.silent.Load() {
			continue
		}
		part := b.within(reg.keys)
		if len(part.rows) == 0 {
			continue
		}
		if reg.stream.closed {
			n.failSendLocked(s)
			break
		}
		if n.unsentLocked()+int64(len(part.rows)) > n.quota() {
			n.recorder.Congested++
			n.noteLocked(link.Failed, s, 0)
			n.failAllLocked(s, &cdcpb.Error{Congested: &cdcpb.Congested{RegionId: s.ID}})
			break
		}
		reg.stream.addRows(reg.identity, part)
		if reg.stream.endpoint > 0 {
			n.recorder.Usage.LiveChanges += part.commits
		}
	}
	b.reset()
}
