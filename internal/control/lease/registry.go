package lease

import (
	"context"
	"encoding/json"
	"errors"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/fairfeed/fairfeed/internal/base/membership"
)

const grantorPrefix = "/fairfeed/leases/grantors/"

var errEntryChanged = errors.New("the puller's entry among the grantors has changed since it was read")

// grantor is what etcd holds of a puller that may have leases outstanding.
type grantor struct {
	// It has no lease, and will grant none, that a takeover at or below the revision Settled displaced.
	Settled int64 `json:"settled"`
	// Without etcd it grants leases only while each of Witnesses answers, or has said that it lost etcd too.
	// They are given as addresses and ids.
	Witnesses map[string]clientv3.LeaseID `json:"witnesses"`
	// Nor does it while more than Spares of them are silent. 0 promises nothing.
	Spares int `json:"spares,omitempty"`
	// Stopped says that it grants no more leases.
	Stopped bool `json:"stopped,omitempty"`
	// Holders is then those that may still be using one.
	Holders holders `json:"holders,omitzero"`
	// SinksNeedEtcd says that it grants a sink no lease after a term without etcd.
	SinksNeedEtcd bool `json:"sinks_need_etcd,omitempty"`

	// id is the etcd lease that the entry is on.
	id clientv3.LeaseID
	// revision is that at which it was stored, or 0.
	revision int64
}

// registry keeps this puller among the grantors, for grace after each renewal.
// Membership would not do: it lapses in seconds, and a puller grants leases through a longer outage.
type registry struct {
	grantors membership.List
	self     string

	// id is that of its own entry, or 0.
	id clientv3.LeaseID
	// former is those that may have leases from an earlier process at its address.
	former holders
}

func newRegistry(etcd *clientv3.Client, self string, grace time.Duration) registry {
	return registry{self: self, former: holders{}, grantors: membership.List{Etcd: etcd, Prefix: grantorPrefix, Key: grantorPrefix + self, Lifetime: grace, Timeout: grace}}
}

// list returns the grantors by address. It alone is safe for concurrent use.
func (r *registry) list(ctx context.Context) (map[string]grantor, error) {
	stored, err := r.grantors.Read(ctx)
	if err != nil {
		return nil, err
	}
	all := map[string]grantor{}
	// An entry that cannot be read counts too, as a grantor that has promised nothing.
	for _, entry := range membership.Entries[grantor](stored, grantorPrefix) {
		g := entry.Record
		g.id, g.revision = entry.Lease, stored[grantorPrefix+entry.Address].ModRevision
		if g.Settled >= g.revision { // It counts in the revisions of another etcd.
			g.Settled = 0
		}
		all[entry.Address] = g
	}
	return all, nil
}

// renew extends the puller's entry, or makes one, and returns the grantors.
func (r *registry) renew(ctx context.Context) (map[string]grantor, error) {
	if r.id != 0 {
		_, err := r.grantors.Etcd.KeepAliveOnce(ctx, r.id)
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
	id, revision, err := r.grantors.Grant(ctx)
	if err != nil {
		return nil, err
	}
	if found {
		r.former = r.former.and(own.Holders)
	} else if r.former.areNone() {
		own.Settled = revision
	}
	if err := r.write(ctx, grantor{Settled: own.Settled, SinksNeedEtcd: true, id: id, revision: own.revision}); err != nil {
		return nil, err
	}
	return r.list(ctx)
}

// stop leaves an entry that says so, for a short lifetime. It spares that of a later process.
func (r *registry) stop(ctx context.Context, lifetime time.Duration, left holders) error {
	all, err := r.list(ctx)
	own, found := all[r.self]
	if err != nil || found && own.id != r.id {
		return err
	}
	brief := newRegistry(r.grantors.Etcd, r.self, lifetime)
	return brief.write(ctx, grantor{Settled: own.Settled, Stopped: true, Holders: left, revision: own.revision})
}

// write replaces the entry that own was made from, and no other: etcd may have been restored or replaced since that was read.
// One whose id is 0 gets a new id.
func (r *registry) write(ctx context.Context, own grantor) (err error) {
	if own.id == 0 {
		if own.id, _, err = r.grantors.Grant(ctx); err != nil {
			return err
		}
	}
	value, err := json.Marshal(own)
	if err != nil {
		return err
	}
	unchanged := clientv3.Compare(clientv3.ModRevision(r.grantors.Key), "=", own.revision)
	written, err := r.grantors.Etcd.Txn(ctx).If(unchanged).Then(clientv3.OpPut(r.grantors.Key, string(value), clientv3.WithLease(own.id))).Commit()
	if err != nil {
		return err
	}
	if !written.Succeeded {
		return errEntryChanged
	}
	r.id = own.id
	return nil
}
