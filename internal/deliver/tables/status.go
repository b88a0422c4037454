package tables

import (
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
	"github.com/fairfeed/fairfeed/internal/tidb/view"
)

// loadPatience is how long statuses wait for the first definitions.
const loadPatience = 3 * time.Second

// keptStatus is that of one epoch and list of a subscription. It follows the DDLs of that subscription's tables.
type keptStatus struct {
	epoch     uint64
	listBytes int
	rules     func() (*view.Rules, error)
	// used is under Service.mu.
	used time.Time

	mu sync.Mutex
	ts uint64
	// notable has by id the tables of which status says something.
	notable map[int64]*fairfeedv1.Table
	status  view.Status
}

// Status says which of sub's tables wait, as far as the puller has read the definitions.
func (s *Service) Status(sub *catalog.Subscription) view.Status {
	stored := sub.Rules()
	if !stored.Narrow() || stored.KeysOnly && len(stored.Where) == 0 && len(filter.BarredByName(stored.Tables)) == 0 && !view.IsMarked(stored.List) {
		return view.Status{}
	}
	k := s.awaitLoad()
	if k == nil {
		return view.Status{Unknown: "this puller has yet to read TiDB's definitions"}
	}
	s.mu.Lock()
	kept := s.statuses[sub.ID]
	if kept == nil || kept.epoch != sub.Epoch || kept.listBytes != len(stored.List) {
		kept = &keptStatus{epoch: sub.Epoch, listBytes: len(stored.List), rules: sync.OnceValues(stored.View)}
	}
	s.statuses[sub.ID], kept.used = kept, time.Now()
	s.mu.Unlock()
	switch rules, err := kept.rules(); {
	case err != nil: // Its streams say why.
		return view.Status{}
	case !rules.Answers(math.MaxUint64):
		return view.Status{Unknown: "its rules are an earlier release's, and have yet to be migrated"}
	default:
		return kept.follow(rules, k.selection(sub.Tables))
	}
}

func (k *keptStatus) follow(rules *view.Rules, s *selection) view.Status {
	k.mu.Lock()
	defer k.mu.Unlock()
	h := &s.history
	commits, isOutdated := h.After(k.ts), k.ts < h.From
	if k.ts = max(k.ts, h.To); isOutdated {
		k.notable, commits = make(map[int64]*fairfeedv1.Table), []schema.Commit{h.List(h.To, s.scope)}
	}
	for _, commit := range commits {
		// Whether a tool's table is missed depends on the names of the others.
		isOutdated = isOutdated || len(k.notable) > 0 && movesKeys(commit)
		for _, change := range commit.Changes {
			if change.Before != nil && k.notable[change.Before.Id] != nil {
				delete(k.notable, change.Before.Id)
				isOutdated = true
			}
		}
		for _, change := range commit.Changes {
			if table := change.After; s.scope.Wanted.Has(table) && rules.IsNotable(table.Table) {
				k.notable[table.Id], isOutdated = table.Table, true
			}
		}
	}
	if isOutdated {
		var tables []*fairfeedv1.Table
		for _, id := range slices.Sorted(maps.Keys(k.notable)) {
			tables = append(tables, k.notable[id])
		}
		k.status = rules.Status(tables, func(database, table string) bool {
			return s.scope.Wanted(database, table) && len(h.At(h.To, schema.Named(database, table))) > 0
		})
	}
	return k.status
}

// awaitLoad is furthest. It waits for a follower that is just starting, but all callers together wait only once.
func (s *Service) awaitLoad() *known {
	if k := s.furthest(); k != nil {
		s.loadDeadline.Store(nil)
		return k
	}
	s.loadDeadline.CompareAndSwap(nil, new(time.Now().Add(loadPatience)))
	if deadline := s.loadDeadline.Load(); deadline != nil && time.Now().Before(*deadline) {
		ctx, cancel := context.WithDeadline(s.life, *deadline)
		defer cancel()
		_, _ = s.step(ctx, s.config.Now(), 1) // furthest shows how it went.
	}
	return s.furthest()
}
