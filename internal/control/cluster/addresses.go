package cluster

import (
	"context"
	"errors"
	"fmt"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// Addresses reads the members' addresses, for a process that is not one of them.
func Addresses(ctx context.Context, etcd *clientv3.Client) ([]string, error) {
	response, err := etcd.Get(ctx, memberPrefix, clientv3.WithPrefix(), clientv3.WithKeysOnly())
	if err != nil {
		return nil, fmt.Errorf("read %s from etcd: %w", memberPrefix, err)
	}
	var addresses []string
	for _, kv := range response.Kvs {
		addresses = append(addresses, string(kv.Key[len(memberPrefix):]))
	}
	if len(addresses) == 0 {
		return nil, errors.New("no puller is running")
	}
	return addresses, nil
}
