package tikv

import (
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

// notesPrefix is apart from the catalog's keys, which may be in the same etcd and be deleted together.
const notesPrefix = "/seen-by-fairfeed/"

// Notes returns what PutNote has left with the placement server.
func (s *Store) Notes(ctx context.Context) (notes [][]byte, _ error) {
	etcd, err := s.placementEtcd()
	if err != nil {
		return nil, err
	}
	response, err := etcd.Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(notesPrefix), RangeEnd: []byte(clientv3.GetPrefixRangeEnd(notesPrefix))})
	for _, kv := range response.GetKvs() {
		notes = append(notes, kv.Value)
	}
	return notes, err
}

// PutNote adds or replaces a small note in the placement server's etcd.
func (s *Store) PutNote(ctx context.Context, name string, note []byte) error {
	etcd, err := s.placementEtcd()
	if err == nil {
		_, err = etcd.Put(ctx, &etcdserverpb.PutRequest{Key: []byte(notesPrefix + name), Value: note})
	}
	return err
}

func (s *Store) placementEtcd() (etcdserverpb.KVClient, error) {
	conn := s.pd.GetServiceDiscovery().GetServingEndpointClientConn()
	if conn == nil {
		return nil, errors.New("the placement server has no leader")
	}
	return etcdserverpb.NewKVClient(conn), nil
}
