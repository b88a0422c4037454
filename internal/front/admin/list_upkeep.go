package admin

import (
	"context"
	"math"
	"slices"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
	"github.com/fairfeed/fairfeed/internal/tidb/view"
)

const listUpkeepInterval = 5 * time.Second

// KeepLists brings up to date, until ctx ends, the lists that earlier releases have stored, and drops those that have outlived their use.
// It does not wait for a reader, since the history that it needs is held only for so long.
func (s *Service) KeepLists(ctx context.Context) {
	// upToDate is by epoch.
	for upToDate := make(map[uint64]bool); wait.Sleep(ctx, listUpkeepInterval); {
		next := make(map[uint64]bool)
		for _, sub := range s.cfg.Catalog.All() {
			if rules := sub.Rules(); sub.Failure != "" || !rules.Narrow() && len(filter.Barred(rules.Tables)) == 0 {
				continue
			}
			if next[sub.Epoch] = upToDate[sub.Epoch]; next[sub.Epoch] {
				continue
			}
			var err error
			if next[sub.Epoch], err = s.keepList(ctx, sub); err != nil {
				s.cfg.Logger.Debug("cannot bring a list of tables up to date yet", "subscription", sub.Name, "error", err)
			}
		}
		upToDate = next
	}
}

// keepList reports whether sub's list needs nothing more until sub is changed.
func (s *Service) keepList(ctx context.Context, sub *catalog.Subscription) (bool, error) {
	rules, err := s.cfg.Tables.Rules(ctx, sub, math.MaxUint64)
	switch {
	case err != nil:
		return false, err
	case rules.AdmitsByOldRule():
		return false, s.upgradeRules(ctx, sub)
	case rules.OpenTS() == 0:
		return true, nil
	}
	if safepoint, err := s.cfg.Store.Safepoint(ctx); err != nil || safepoint < rules.OpenTS() {
		return false, err
	}
	list, err := rules.Forget()
	if err == nil {
		_, err = s.cfg.Catalog.KeepList(ctx, sub, list)
	}
	return false, err
}

// upgradeRules gives a list to rules that have come to withhold, by a change that names nothing.
func (s *Service) upgradeRules(ctx context.Context, sub *catalog.Subscription) error {
	if err := s.cfg.Catalog.RequireFormat(ctx); err != nil {
		return err
	}
	change := catalog.Change{Name: sub.Name, IsUpgrade: true}
	if _, err := s.listForChange(ctx, &change, ""); err != nil || change.NewTables == nil { // Another puller was first.
		return err
	}
	_, err := s.cfg.Catalog.Change(ctx, change, s.takeCensus)
	if err == nil {
		s.cfg.Logger.Info("listed a subscription's tables, and set its new_tables to *.*", "subscription", sub.Name)
	}
	return err
}

// admitAsBefore has new tables come under rules of the last release for as long as they would have there, unless a change says otherwise.
// It reports whether the changed rules have "*.*" only for that.
func admitAsBefore(change *catalog.Change, sub *catalog.Subscription, former *view.Rules) bool {
	given, had := change.NewTables.GetRules(), sub.Rules().NewTables
	isSaid := change.NewTables != nil && (len(given) == 0 || slices.Contains(given, "") || slices.ContainsFunc(given, filter.IsEveryTable))
	switch isOperators := slices.ContainsFunc(had, filter.IsEveryTable) && !former.IsUpgraded(); {
	case isSaid || !former.AdmitsByOldRule() && !former.IsUpgraded():
		return false
	case !isOperators && view.WithheldByOldRule(view.Spec(change.RulesFor(sub))):
		change.NewTables = &fairfeedv1.Rules{Rules: slices.Concat([]string{""}, filter.Without(had, filter.EveryTable), given)}
		return false
	case former.AdmitsByOldRule():
		change.NewTables = &fairfeedv1.Rules{Rules: slices.Concat(filter.EveryTable, given)}
		return !isOperators
	}
	return true
}
