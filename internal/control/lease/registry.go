package lease

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/fairfeed/fairfeed/internal/base/membership"
)

const grantorPrefix = "/fairfeed/leases/grantors/"

var errEntryChanged = errors.New("the puller's entry among the grantors has changed since it was read")

// grantor is what etcd holds of a puller that may have leases outstanding.
type grantor struct {
	// ID changes with the process, and after that has excused a peer. The first is the id of the entry's lease.
	ID int64 `json:"id,omitempty"`
	// It has no lease, and will grant none, that a takeover at or below the revision Settled displaced.
	Settled int64 `json:"settled"`
	// Without etcd it grants leases only while each of Witnesses answers, or has said that it lost etcd too.
	// They are given as addresses and ids.
	Witnesses map[string]int64 `json:"witnesses"`
	// Nor does it while more than Spares of them are silent. 0 promises nothing.
	Spares int `json:"spares,omitempty"`
	// Stopped says that it grants no more leases.
	Stopped bool `json:"stopped,omitempty"`
	// Holders is then those that may still be using one.
	Holders holders `json:"holders,omitzero"`
	// SinksNeedEtcd says that it grants a sink no lease after a term without etcd.
	SinksNeedEtcd bool `json:"sinks_need_etcd,omitempty"`

	lease clientv3.LeaseID
	// revision is that at which it was stored, or 0.
	revision int64
}

// registry keeps this puller among the grantors, for grace after each renewal.
// Membership would not do: it lapses in seconds, and a puller grants leases through a longer outage.
type registry struct {
	grantors membership.List
	self     string

	// lease and id are those of its own entry, or 0.
	lease clientv3.LeaseID
	id    int64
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
		g.ID, g.lease, g.revision = cmp.Or(g.ID, int64(entry.Lease)), entry.Lease, stored[grantorPrefix+entry.Address].ModRevision
		if g.Settled >= g.revision { // It counts in the revisions of another etcd.
			g.Settled = 0
		}
		all[entry.Address] = g
	}
	return all, nil
}

// renew extends the puller's entry, or makes one, and returns the grantors.
func (r *registry) renew(ctx context.Context) (map[string]grantor, error) {
	before := r.lease
	revision, err := r.grantors.Renew(ctx, &r.lease)
	if err != nil {
		return nil, err
	}
	all, err := r.list(ctx)
	own, found := all[r.self]
	if err != nil || own.lease == r.lease {
		return all, err
	}
	if found {
		r.former = r.former.and(own.Holders)
	} else if r.former.areNone() {
		own.Settled = revision
	}
	fresh := grantor{Settled: own.Settled, SinksNeedEtcd: true, revision: own.revision}
	if r.lease != before {
		fresh.ID = int64(r.lease)
	}
	if err := r.write(ctx, fresh); err != nil {
		return nil, err
	}
	return r.list(ctx)
}

// stop leaves an entry that says so, for a short lifetime. It spares that of a later process.
func (r *registry) stop(ctx context.Context, lifetime time.Duration, left holders) error {
	all, err := r.list(ctx)
	own, found := all[r.self]
	if err != nil || found && own.lease != r.lease {
		return err
	}
	brief := newRegistry(r.grantors.Etcd, r.self, lifetime)
	if _, err := brief.grantors.Renew(ctx, &brief.lease); err != nil {
		return err
	}
	return brief.write(ctx, grantor{Settled: own.Settled, Stopped: true, Holders: left, revision: own.revision})
}

// write replaces the entry that own was made from, and no other: etcd may have been restored or replaced since that was read.
// One whose ID is 0 gets a new ID.
func (r *registry) write(ctx context.Context, own grantor) error {
	own.ID = cmp.Or(own.ID, rand.Int64())
	value, err := json.Marshal(own)
	if err != nil {
		return err
	}
	unchanged := clientv3.Compare(clientv3.ModRevision(r.grantors.Key), "=", own.revision)
	written, err := r.grantors.Etcd.Txn(ctx).If(unchanged).Then(clientv3.OpPut(r.grantors.Key, string(value), clientv3.WithLease(r.lease))).Commit()
	if err != nil {
		return err
	}
	if !written.Succeeded {
		return errEntryChanged
	}
	r.id = own.ID
	return nil
}
