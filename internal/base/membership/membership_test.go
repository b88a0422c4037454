package membership

import (
	"context"
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
)

const lifetime = 5 * time.Second

// stallingEtcd has one lease, and answers only at the end of each stall, as etcd does behind a slow fsync.
type stallingEtcd struct {
	clientv3.Lease
	stall time.Duration

	mu     sync.Mutex
	ends   time.Time
	grants clientv3.LeaseID
}

func (e *stallingEtcd) Grant(context.Context, int64) (*clientv3.LeaseGrantResponse, error) {
	e.mu.Lock()
	defer e.mu.Unlock()
	e.grants++
	e.ends = time.Now().Add(lifetime)
	return &clientv3.LeaseGrantResponse{ResponseHeader: &etcdserverpb.ResponseHeader{}, ID: e.grants}, nil
}

func (e *stallingEtcd) KeepAliveOnce(ctx context.Context, _ clientv3.LeaseID) (*clientv3.LeaseKeepAliveResponse, error) {
	select {
	case <-time.After(time.Until(time.Now().Truncate(e.stall).Add(e.stall))):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	e.mu.Lock()
	defer e.mu.Unlock()
	if time.Now().After(e.ends) {
		return nil, rpctypes.ErrLeaseNotFound
	}
	e.ends = time.Now().Add(lifetime)
	return &clientv3.LeaseKeepAliveResponse{ResponseHeader: &etcdserverpb.ResponseHeader{}}, nil
}

func listOn(etcd *stallingEtcd) List {
	return List{Etcd: &clientv3.Client{Lease: etcd}, Lifetime: lifetime, Timeout: time.Second}
}

func TestALeaseOutlastsStallsThatAreShorterThanItsLifetime(t *testing.T) {
	for stall, want := range map[time.Duration]error{4500 * time.Millisecond: context.DeadlineExceeded, time.Hour: ErrLapsed} {
		synctest.Test(t, func(t *testing.T) {
			list, lease := listOn(&stallingEtcd{stall: stall}), clientv3.LeaseID(0)
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			_, _ = list.Renew(ctx, &lease)
			if err := list.Keep(ctx, lease, nil, nil); !errors.Is(err, want) {
				t.Errorf("with stalls of %s, Keep returned %v", stall, err)
			}
		})
	}
}

func TestALeaseIsReplacedOnlyOnceEtcdHasLostIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		etcd := &stallingEtcd{stall: time.Hour}
		list, lease := listOn(etcd), clientv3.LeaseID(0)
		for range 10 {
			_, _ = list.Renew(t.Context(), &lease)
		}
		if lease != 1 {
			t.Fatalf("calls that timed out led to %d leases", lease)
		}
		etcd.stall = time.Millisecond
		if _, err := list.Renew(t.Context(), &lease); err != nil || lease != 2 {
			t.Errorf("after the lapse, the lease is %d: %v", lease, err)
		}
	})
}
