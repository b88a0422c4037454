package catalog

import (
	"context"
	"fmt"
	"strconv"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/fairfeed/fairfeed/internal/model/position"
)

// Readers see a marker before it is acknowledged, so a file sink reserves each number before it uses it. Readers outlast
// seeks, deletes and imports, and so does the record. Its writes are few and small, and wait for no budget.

func (s *Subscription) reservationsPrefix() string {
	return fmt.Sprintf("%s%d-%016x/", markersPrefix, s.ID, s.chainOf(0))
}

// ReserveMarkers records that a part may use the numbers up to through, unless check, which sees the current subscription, fails.
// release gives back those above used, unless there has been another reservation.
func (c *Catalog) ReserveMarkers(ctx context.Context, name string, part int, through uint64, check func(*Subscription) error) (release func(ctx context.Context, used uint64), _ error) {
	for {
		sub, err := c.Refresh(ctx, name)
		if err == nil {
			err = check(sub)
		}
		if err != nil {
			return nil, err
		}
		key := sub.reservationsPrefix() + strconv.Itoa(part)
		resp, err := c.commit(ctx, conditions(revisionIs(headKey(name), sub.revision)), clientv3.OpPut(key, sortable(through)))
		if err != nil {
			return nil, err
		}
		if resp.Succeeded {
			return func(ctx context.Context, used uint64) {
				// If this fails, the next owner only fills those numbers.
				_, _ = c.commit(ctx, conditions(revisionIs(key, resp.Header.Revision)), clientv3.OpPut(key, sortable(used)))
			}, nil
		}
	}
}

// addReservations sets aside the numbers that the parts' former owners may have used.
func (c *Catalog) addReservations(ctx context.Context, sub *Subscription, dues []position.Due) error {
	if !KeepsPositions(sub.head.Spec.Sink) {
		return nil
	}
	prefix := sub.reservationsPrefix()
	resp, err := c.get(ctx, prefix, clientv3.WithPrefix())
	if err != nil {
		return err
	}
	for _, kv := range resp.Kvs {
		part, badKey := strconv.ParseUint(strings.TrimPrefix(string(kv.Key), prefix), 10, 32)
		through, badValue := strconv.ParseUint(string(kv.Value), 10, 64)
		if badKey == nil && badValue == nil && int(part) < len(dues) {
			dues[part].Ceiling = max(dues[part].Ceiling, through)
		}
	}
	return nil
}
