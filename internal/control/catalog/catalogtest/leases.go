package catalogtest

import (
	"context"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
)

// TimeLeases has the time that Advance lets pass count for the leases of etcd too. It must come before that client's first use of one.
func (s *Store) TimeLeases(etcd *clientv3.Client) {
	if _, timed := etcd.Lease.(timedLeases); !timed {
		etcd.Lease = timedLeases{etcd.Lease, s}
	}
}

type timedLeases struct {
	clientv3.Lease
	clock *Store
}

func (l timedLeases) renew(id clientv3.LeaseID, seconds int64) {
	l.clock.mu.Lock()
	defer l.clock.mu.Unlock()
	l.clock.leases[id] = l.clock.elapsed + time.Duration(seconds)*time.Second
}

func (l timedLeases) Grant(ctx context.Context, seconds int64) (*clientv3.LeaseGrantResponse, error) {
	resp, err := l.Lease.Grant(ctx, seconds)
	if err == nil {
		l.renew(resp.ID, resp.TTL)
	}
	return resp, err
}

func (l timedLeases) KeepAliveOnce(ctx context.Context, id clientv3.LeaseID) (*clientv3.LeaseKeepAliveResponse, error) {
	resp, err := l.Lease.KeepAliveOnce(ctx, id)
	if err == nil {
		l.renew(id, resp.TTL)
	}
	return resp, err
}

func (l timedLeases) TimeToLive(ctx context.Context, id clientv3.LeaseID, options ...clientv3.LeaseOption) (*clientv3.LeaseTimeToLiveResponse, error) {
	resp, err := l.Lease.TimeToLive(ctx, id, options...)
	l.clock.mu.Lock()
	defer l.clock.mu.Unlock()
	if end, known := l.clock.leases[id]; err == nil && known && end <= l.clock.elapsed {
		resp.TTL = -1
	}
	return resp, err
}
