package catalog

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// Readers see a marker before it is acknowledged, so a file sink reserves each number before it uses it. Readers outlast
// seeks, deletes and imports, and so does the record. Its writes are few and small, and wait for no budget.
// They outlast the catalog too, so the ledger has the highest. After an import or a restore, all up to that count as used.

// chainOf stands for a part's chain of markers, in whichever catalog, or for the steps of a replica's DDLs.
// A replica has no place, and nor has a file sink that has just taken over from one.
func (s *Subscription) chainOf(part int) uint64 {
	if s.SinkKind().Mirrors {
		return hashOf("steps")
	}
	return hashOf(fmt.Sprintf("%d %s", part, s.SinkIdentity().GetPlace()))
}

func markersKey(chain uint64) string { return fmt.Sprintf("%s%016x", markersDir, chain) }

func (s *Subscription) reservationsPrefix() string {
	return fmt.Sprintf("%s%d-%016x/", markersPrefix, s.ID, s.chainOf(0))
}

// ReserveMarkers records that a part may use the numbers up to through, unless check, which sees the current subscription, fails.
// release gives back those above used, unless there has been another reservation.
func (c *Catalog) ReserveMarkers(ctx context.Context, name string, part int, through uint64, check func(*Subscription) error) (release func(ctx context.Context, used uint64), _ error) {
	if err := c.budget.checkRoom(0); err != nil {
		return nil, err
	}
	for {
		e, err := c.readIf(ctx, name, check)
		if err != nil {
			return nil, err
		}
		key := e.reservationsPrefix() + strconv.Itoa(part)
		resp, err := c.etcd.Txn(ctx, conditions(revisionIs(headKey(name), e.revision)), clientv3.OpPut(key, sortable(through)))
		if err != nil {
			return nil, err
		}
		if resp.Succeeded {
			return func(ctx context.Context, used uint64) {
					// If this fails, the next owner only fills those numbers.
					_, _ = c.etcd.Txn(ctx, conditions(revisionIs(key, resp.Header.Revision)), clientv3.OpPut(key, sortable(used)))
				}, c.withLedger(ctx, func(l *ledger) error {
					return cmp.Or(l.merge(ctx, map[string]*catalogv1.Claim{markersKey(e.chainOf(part)): {Stamp: max(through, 1)}}), c.tellWitness(ctx))
				})
		}
	}
}

// addReservations sets aside the numbers that the parts' former owners may have used.
func (c *Catalog) addReservations(ctx context.Context, sub *Subscription, dues []position.Due) error {
	if !sub.SinkKind().KeepsPositions {
		return nil
	}
	prefix := sub.reservationsPrefix()
	resp, err := c.etcd.Get(ctx, prefix, clientv3.WithPrefix())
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

// addCeilings sets aside the numbers that the parts may have used before e was imported or restored.
// A part that has acknowledged a marker since is past them.
func (c *Catalog) addCeilings(ctx context.Context, e Standing, dues []position.Due) error {
	isUnsure := func(acked PartProgress) bool { return acked.receipt.Sequence == 0 }
	if e.ImportTS() == 0 || !e.SinkKind().KeepsPositions || e.SinkIdentity().GetPlace() == "" || !slices.ContainsFunc(e.Progress, isUnsure) {
		return nil
	}
	return c.withLedger(ctx, func(l *ledger) error {
		for part, acked := range e.Progress {
			if ceiling := l.get(markersKey(e.chainOf(part))).GetStamp(); ceiling != 0 && isUnsure(acked) {
				dues[part].Ceiling, dues[part].Forgotten = max(dues[part].Ceiling, ceiling), !e.head.KnowsLastAck
			}
		}
		return nil
	})
}
