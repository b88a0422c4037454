package catalog

import (
	"context"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// A sink that leaves a place looks for heirs and then writes. One that joins it looks for leavers and then writes.
// If both looked before either wrote, neither would find the other. So the one that writes second must look again.

const (
	joining = "joining"
	leaving = "leaving"
)

var errCrossed = status.Error(codes.Unavailable, "another sink has joined or left the same destination meanwhile; try again")

// crossing makes a write depend on a look at a place. Its zero value asks for nothing.
type crossing struct {
	// own is rewritten by every write in the same direction, and opposite by those in the other.
	own, opposite string
	revision      int64
}

// beginCrossing must come before the look.
func (c *Catalog) beginCrossing(ctx context.Context, place, own, opposite string) (crossing, error) {
	x := crossing{own: leftKey(own, place), opposite: leftKey(opposite, place)}
	resp, err := c.get(ctx, x.opposite)
	if err == nil && len(resp.Kvs) > 0 {
		x.revision = resp.Kvs[0].ModRevision
	}
	return x, err
}

// commitCrossing is commit, but fails with errCrossed, having written nothing, if the look is out of date.
func (c *Catalog) commitCrossing(ctx context.Context, x crossing, when []clientv3.Cmp, ops ...clientv3.Op) (*clientv3.TxnResponse, error) {
	if x.own == "" {
		return c.commit(ctx, when, ops...)
	}
	resp, err := c.commit(ctx, append(when, revisionIs(x.opposite, x.revision)), append(ops, clientv3.OpPut(x.own, ""))...)
	if err != nil || resp.Succeeded {
		return resp, err
	}
	opposite, err := c.get(ctx, x.opposite)
	if err == nil && len(opposite.Kvs) > 0 && opposite.Kvs[0].ModRevision != x.revision {
		err = errCrossed
	}
	return resp, err
}
