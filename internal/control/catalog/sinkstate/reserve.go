package sinkstate

import (
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/fail"
	"github.com/fairfeed/fairfeed/internal/control/catalog/ownership"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// Readers see a marker before it is acknowledged, so a file sink reserves each number before it uses it. Readers outlast
// seeks, deletes and imports, and so does the record. Its writes are few and small, and wait for no budget.
// They outlast the catalog too, so the ledger has the highest. After an import or a restore, all up to that count as used.

// chainOf stands for a part's chain of markers, in whichever catalog, or for the steps of a replica's DDLs.
// A replica has no place, and nor has a file sink that has just taken over from one.
func chainOf(sub *subscription.Subscription, part int) string {
	if sub.SinkKind().Mirrors {
		return "steps"
	}
	return fmt.Sprintf("%d %s", part, sub.SinkIdentity().GetPlace())
}

func reservationsPrefix(sub *subscription.Subscription) string {
	return fmt.Sprintf("%s%d-%016x/", backend.MarkersPrefix, sub.ID, ownership.HashOf(chainOf(sub, 0)))
}

// ReserveMarkers records that a part may use the numbers up to through.
// release gives back those above used, unless there has been another reservation.
func (s *State) ReserveMarkers(ctx context.Context, name string, part int, through uint64, check Guard) (release func(ctx context.Context, used uint64), _ error) {
	if err := s.catalog.CheckQuota(); err != nil {
		return nil, err
	}
	return backend.Retry(ctx, func() (func(context.Context, uint64), error) {
		e, err := s.catalog.ReadIf(ctx, name, check)
		if err != nil {
			return nil, err
		}
		key := reservationsPrefix(e.Subscription) + strconv.Itoa(part)
		reserved, err := s.etcd.Commit(ctx, backend.Conditions(backend.RevisionIs(backend.HeadKey(name), e.Revision())), clientv3.OpPut(key, backend.Sortable(through)))
		if err != nil {
			return nil, err
		}
		release := func(ctx context.Context, used uint64) { // If this fails, the next owner only fills those numbers.
			_, _ = s.etcd.Commit(ctx, backend.Conditions(backend.RevisionIs(key, reserved)), clientv3.OpPut(key, backend.Sortable(used)))
		}
		return release, s.owner.RaiseCeiling(ctx, chainOf(e.Subscription, part), through)
	})
}

// addReservations sets aside the numbers that the parts' former owners may have used.
func (s *State) addReservations(ctx context.Context, sub *subscription.Subscription, dues []position.Due) error {
	if !sub.SinkKind().KeepsPositions {
		return nil
	}
	prefix := reservationsPrefix(sub)
	resp, err := s.etcd.Get(ctx, prefix, clientv3.WithPrefix())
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
func (s *State) addCeilings(ctx context.Context, e subscription.Standing, dues []position.Due) error {
	isUnsure := func(acked subscription.PartProgress) bool { return acked.Receipt.Sequence == 0 }
	if e.ImportTS() == 0 || !e.SinkKind().KeepsPositions || e.SinkIdentity().GetPlace() == "" || !slices.ContainsFunc(e.Progress, isUnsure) {
		return nil
	}
	chains := make([]string, len(e.Progress))
	for part := range chains {
		chains[part] = chainOf(e.Subscription, part)
	}
	ceilings, err := s.owner.Ceilings(ctx, chains)
	for part, ceiling := range ceilings {
		if ceiling != 0 && isUnsure(e.Progress[part]) {
			dues[part].Ceiling, dues[part].Forgotten = max(dues[part].Ceiling, ceiling), !e.Head.KnowsLastAck
		}
	}
	return err
}

// Dues returns what the destination of sub's sink must hold, by part number. It may list parts that a change has ended.
// It asks etcd, since a former owner may have acknowledged just before the caller took over.
func (s *State) Dues(ctx context.Context, sub *subscription.Subscription) ([]position.Due, error) {
	e, err := s.catalog.ReadIf(ctx, sub.Name, func(current *subscription.Subscription) error {
		if !current.SameAcceptance(sub) {
			return fail.Aborted("subscription %q has just changed", sub.Name)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	dues := e.Dues()
	if err := s.addReservations(ctx, e.Subscription, dues); err != nil {
		return nil, err
	}
	return dues, s.addCeilings(ctx, e, dues)
}
