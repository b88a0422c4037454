package catalog

import (
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// A process that is cut off stops serving by the time that has elapsed, and PD's clock can step ahead of that.
// So its listing has a lease too, which etcd counts in elapsed time. The lease alone would not do, since a restore can lose it.

func (l *ledger) isOld(listing record) bool { return tso.Sub(l.now, listing.Stamp) >= listedFor }

// hasLapsed reports whether a listed process has surely stopped serving.
func (l *ledger) hasLapsed(listing record) bool {
	return l.isOld(listing) && (listing.Lease == 0 || l.expired[listing.Lease])
}

func (l *ledger) hasExpired(ctx context.Context, id clientv3.LeaseID) (bool, error) {
	return call(ctx, ledgerName, func(ctx context.Context) (bool, error) {
		lease, err := l.etcd.Client.TimeToLive(ctx, id)
		return err == nil && lease.TTL < 0, err
	})
}

func (l *ledger) renewLease(ctx context.Context) error {
	renewed, err := call(ctx, ledgerName, func(ctx context.Context) (bool, error) {
		if _, err := l.etcd.Client.KeepAliveOnce(ctx, l.lease); !errors.Is(err, rpctypes.ErrLeaseNotFound) {
			return true, err
		}
		return false, nil
	})
	if !renewed {
		l.lease, err = l.etcd.Grant(ctx, listedFor)
	}
	return err
}

// findExpired asks etcd about the leases of the old listings.
func (l *ledger) findExpired(ctx context.Context) error {
	expired := map[int64]bool{}
	for _, listing := range l.dirs[pullersDir] {
		if !listing.isLive() || !l.isOld(listing) {
			continue
		}
		if expired[listing.Lease] = l.hasLapsed(listing); expired[listing.Lease] {
			continue
		}
		isOver, err := l.hasExpired(ctx, clientv3.LeaseID(listing.Lease))
		if err != nil {
			return err
		}
		expired[listing.Lease] = isOver
	}
	l.expired = expired
	return nil
}
