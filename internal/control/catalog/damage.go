package catalog

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
)

func damaged(key string) error {
	var remedy string
	if name, _ := splitKey(key); name != "" {
		remedy = fmt.Sprintf("; delete subscription %q, and then import or create it again", name)
	} else if key == settingsKey {
		remedy = "; set the scan cap again"
	}
	return status.Errorf(codes.DataLoss, "the catalog's record %q in etcd is damaged%s", key, remedy)
}

// deleteDamaged removes the records of a subscription that cannot be read. It reports false if they have changed meanwhile.
func (c *Catalog) deleteDamaged(ctx context.Context, name string) (bool, error) {
	found, err := c.getCurrent(ctx, subscriptionPrefix(name), clientv3.WithPrefix())
	if err != nil {
		return false, err
	}
	if err := c.applyRead(ctx, name, found); status.Code(err) != codes.DataLoss && !errors.Is(err, errShapeGone) {
		return false, err
	}
	tombstone, err := c.tombstoneOp(ctx, name, new(catalogv1.Tombstone))
	if err != nil {
		return false, err
	}
	ops := []clientv3.Op{clientv3.OpDelete(subscriptionPrefix(name), clientv3.WithPrefix()), tombstone}
	first, head := found.Kvs[0], &catalogv1.Head{}
	if string(first.Key) == headKey(name) && proto.Unmarshal(bytes.TrimPrefix(first.Value, []byte(format2Mark)), head) == nil {
		ops = append(ops, clientv3.OpDelete(chunksPrefix(head.AcceptTs), clientv3.WithPrefix()), retireHoldOp(head.AcceptTs, head.AcceptTs))
	}
	resp, err := c.commit(ctx, conditions(revisionIs(string(first.Key), first.ModRevision)), ops...)
	if err != nil || !resp.Succeeded {
		return false, err
	}
	c.apply(update{revision: resp.Header.Revision, name: name, absent: true})
	return true, nil
}
