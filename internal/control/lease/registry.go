package lease

import (
	"context"
	"encoding/json"
	"errors"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"
)

const grantorPrefix = "/fairfeed/leases/grantors/"

// grantor is what etcd holds of a puller that may have leases outstanding.
type grantor struct {
	// It has no lease, and will grant none, that a takeover at or below the revision Settled displaced.
	Settled int64 `json:"settled"`
	// Without etcd it grants leases only while each of Witnesses answers, or has said that it lost etcd too.
	// They are given as addresses and ids.
	Witnesses map[string]clientv3.LeaseID `json:"witnesses"`

	// id is the etcd lease that the entry is on.
	id clientv3.LeaseID
}

// registry keeps this puller among the grantors, for grace after each renewal.
// Membership would not do: it lapses in seconds, and a puller grants leases through a longer outage.
type registry struct {
	etcd  *clientv3.Client
	self  string
	grace time.Duration

	// id is that of its own entry, or 0.
	id clientv3.LeaseID
	// replaced says that it has found an entry at its address that was not its own.
	replaced bool
}

// list returns the grantors by address. It alone is safe for concurrent use.
func (r *registry) list(ctx context.Context) (map[string]grantor, error) {
	response, err := r.etcd.Get(ctx, grantorPrefix, clientv3.WithPrefix())
	if err != nil {
		return nil, err
	}
	all := map[string]grantor{}
	for _, kv := range response.Kvs {
		g := grantor{id: clientv3.LeaseID(kv.Lease)}
		_ = json.Unmarshal(kv.Value, &g) // An entry that cannot be read promises nothing.
		all[strings.TrimPrefix(string(kv.Key), grantorPrefix)] = g
	}
	return all, nil
}

// renew extends the puller's entry, or makes one, and returns the grantors.
func (r *registry) renew(ctx context.Context) (map[string]grantor, error) {
	if r.id != 0 {
		_, err := r.etcd.KeepAliveOnce(ctx, r.id)
		if errors.Is(err, rpctypes.ErrLeaseNotFound) {
			r.id = 0
		} else if err != nil {
			return nil, err
		}
	}
	all, err := r.list(ctx)
	own, found := all[r.self]
	if err != nil || found && own.id == r.id {
		return all, err
	}
	granted, err := r.grant(ctx)
	if err != nil {
		return nil, err
	}
	if !found {
		own.Settled = granted.Revision
	}
	r.replaced = r.replaced || found
	if err := r.write(ctx, grantor{Settled: own.Settled, id: granted.ID}); err != nil {
		return nil, err
	}
	return r.list(ctx)
}

func (r *registry) grant(ctx context.Context) (*clientv3.LeaseGrantResponse, error) {
	return r.etcd.Grant(ctx, int64(r.grace/time.Second))
}

// write replaces the puller's entry. One whose id is 0 gets a new id.
func (r *registry) write(ctx context.Context, own grantor) error {
	if own.id == 0 {
		granted, err := r.grant(ctx)
		if err != nil {
			return err
		}
		own.id = granted.ID
	}
	value, err := json.Marshal(own)
	if err == nil {
		_, err = r.etcd.Put(ctx, grantorPrefix+r.self, string(value), clientv3.WithLease(own.id))
	}
	if err == nil {
		r.id = own.id
	}
	return err
}
