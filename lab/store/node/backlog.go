package node

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"sync"

	"google.golang.org/grpc/mem"

	"github.com/fairfeed/fairfeed/lab/workload"
)

// backlog is a stream's queue of live messages. Only the node's quota bounds it, and the quotas of 200 nodes come to
// 100 GiB. So once the reader is behind, messages are kept as outlines, and their rows computed again as they are sent.
// The quota counts each message at its full size either way.
type backlog struct {
	mu    sync.Mutex
	queue []queued
}

// behindAfter is the age of its oldest message from which a reader is behind.
const behindAfter = 100 * workload.Millisecond

// queued is a message, the outline of one, or a barrier that is closed when all before it has been sent.
type queued struct {
	message mem.Buffer
	outline *outline
	barrier chan struct{}
	// at is the node's frontier when it was queued.
	at uint64
}

// add reports whether the reader is behind.
func (b *backlog) add(q queued) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.queue = append(b.queue, q)
	return b.queue[0].at+behindAfter < q.at
}

func (b *backlog) empty() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return len(b.queue) == 0
}

// take passes the barriers at the head of the queue, and returns the oldest message and its size, or a size of 0.
func (b *backlog) take() (q queued, size int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for len(b.queue) > 0 {
		q, b.queue[0] = b.queue[0], queued{}
		if len(b.queue) == 1 {
			b.queue = b.queue[:0] // which keeps its space
		} else {
			b.queue = b.queue[1:]
		}
		switch {
		case q.barrier != nil:
			close(q.barrier)
		case q.outline != nil:
			return q, q.outline.size
		default:
			return q, q.message.Len()
		}
	}
	return queued{}, 0
}

// outline is a message without the events that hold only steps of the tape. Those take about 12 bytes a step.
type outline struct {
	// rest has the other events.
	rest []byte
	// events has, as varints, each one's place in rest, its identity and its number of steps, and then their origins.
	events []byte
	// size is that of the whole message.
	size int
	// Times are counted from base.
	base uint64
}

func (o *outline) add(place int, id identity, marks []mark, size int) {
	if len(o.events) == 0 {
		o.base = marks[0].at
	}
	for _, v := range [...]uint64{uint64(place), id.request, id.region, uint64(len(marks))} {
		o.events = binary.AppendUvarint(o.events, v)
	}
	for _, m := range marks {
		o.events = binary.AppendVarint(binary.AppendUvarint(o.events, uint64(m.row)), int64(m.at-o.base))
	}
	o.size += size
}

// finish returns a copy that wastes no space, and empties o.
func (o *outline) finish(rest []byte) *outline {
	whole := &outline{rest: bytes.Clone(rest), events: bytes.Clone(o.events), size: o.size + len(rest), base: o.base}
	*o = outline{events: o.events[:0]}
	return whole
}

// filler makes messages of outlines.
type filler struct {
	stepEncoder
	rows  []byte
	steps []workload.PackedStep
}

func (f *filler) fill(w *workload.Workload, o *outline) mem.Buffer {
	message, events, copied := reserve(nil, o.size+eventRoom), o.events, uint64(0)
	next := func() uint64 {
		v, size := binary.Uvarint(events)
		events = events[size:]
		return v
	}
	for len(events) > 0 {
		place, id := next(), identity{request: next(), region: next()}
		f.rows = f.rows[:0]
		for range next() {
			h := w.History(workload.Row(next()))
			offset, size := binary.Varint(events)
			at := o.base + uint64(offset)
			events, f.steps = events[size:], h.AppendSteps(f.steps[:0], at-1, at)
			f.rows, _ = appendRow(f.rows, f.rowOf(w, &f.steps[0]))
		}
		message, copied = appendEvent(append(message, o.rest[copied:place]...), id, tagEntries, f.rows), place
	}
	if message = append(message, o.rest[copied:]...); len(message) != o.size {
		panic(fmt.Sprintf("a message of %d bytes has %d when it is computed again", o.size, len(message)))
	}
	return handOver(message)
}
