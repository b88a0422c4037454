package catalog

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// etcd allows 128 operations, a nested transaction's included, and 1.5 MiB.
const (
	batchWrites = 120
	batchBytes  = 512 << 10
)

// write is a conditional put that may share an etcd transaction with others.
type write struct {
	when       []clientv3.Cmp
	key, value string

	done chan struct{}
	// revision is 0 if the conditions failed.
	revision int64
	err      error
}

// groupCommit returns the revision at which w was written, or 0 if its conditions failed.
func (c *Catalog) groupCommit(ctx context.Context, w *write) (int64, error) {
	w.done = make(chan struct{})
	_, err := call(ctx, "etcd", func(ctx context.Context) (struct{}, error) {
		select {
		case c.writes <- w:
		case <-ctx.Done():
			return struct{}{}, ctx.Err()
		}
		select {
		case <-w.done:
			return struct{}{}, nil
		case <-ctx.Done():
			return struct{}{}, ctx.Err()
		}
	})
	if err != nil {
		return 0, err
	}
	return w.revision, w.err
}

// commitWrites puts whatever queued up during one transaction into the next,
// so a lone write waits for nothing and a crowd shares one fsync.
func (c *Catalog) commitWrites(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case first := <-c.writes:
			c.commitBatch(ctx, c.gather(first))
		}
	}
}

func (c *Catalog) gather(first *write) []*write {
	batch, size := []*write{first}, len(first.value)
	taken := map[string]bool{first.key: true}
	for len(batch) < batchWrites && size < batchBytes {
		select {
		case w := <-c.writes:
			if taken[w.key] {
				close(w.done) // It would lose to the earlier write anyway.
				continue
			}
			taken[w.key] = true
			batch, size = append(batch, w), size+len(w.value)
		default:
			return batch
		}
	}
	return batch
}

func (c *Catalog) commitBatch(ctx context.Context, batch []*write) {
	ops := make([]clientv3.Op, len(batch))
	for i, w := range batch {
		ops[i] = clientv3.OpTxn(w.when, []clientv3.Op{clientv3.OpPut(w.key, w.value)}, nil)
	}
	resp, err := c.commit(ctx, nil, ops...)
	if err != nil && ctx.Err() != nil {
		err = status.Error(codes.Unavailable, "this puller is stopping")
	}
	for i, w := range batch {
		if w.err = err; err == nil && resp.Responses[i].GetResponseTxn().Succeeded {
			w.revision = resp.Header.Revision
		}
		close(w.done)
	}
}
