package pipeline

import (
	"context"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/fairfeed/fairfeed/internal/base/budget"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

const (
	// A backlog may have minBacklogBytes however short memory is, since each time that it fills costs some new legs.
	minBacklogBytes, maxBacklogBytes = 256 << 10, 32 << 20
	// stepBytes is what a schema change takes for each table or prefix, apart from definitions.
	stepBytes = 300
)

// backlog counts the schema changes that have been read and not passed on. Its reader adds them, and its sequencer removes them.
type backlog struct {
	memory  *budget.Bytes
	bytes   atomic.Int64
	emptied wait.Signal
}

func (b *backlog) add(c *schemaChange) {
	for _, table := range c.tables {
		c.bytes += stepBytes + schema.Weigh(table.After, table.Before)
	}
	for _, step := range c.raw {
		c.bytes += stepBytes + int64(proto.Size(step))
	}
	b.memory.Add(c.bytes)
	b.bytes.Add(c.bytes)
}

func (b *backlog) remove(c *schemaChange) {
	if b.memory.Add(-c.bytes); b.bytes.Add(-c.bytes) == 0 {
		b.emptied.Raise()
	}
}

func (b *backlog) release() { b.memory.Add(-b.bytes.Swap(0)) }

// full leaves others as much memory as it takes.
func (b *backlog) full() bool {
	return b.bytes.Load() > max(min(b.memory.Free(), maxBacklogBytes), minBacklogBytes)
}

func (b *backlog) awaitEmpty(ctx context.Context) error {
	for b.bytes.Load() > 0 {
		select {
		case <-b.emptied:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
