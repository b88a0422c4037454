package consumers

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/lab/history/chance"
	"github.com/fairfeed/fairfeed/lab/history/extras"
	"github.com/fairfeed/fairfeed/lab/history/record"
	"github.com/fairfeed/fairfeed/lab/history/tidb"
)

// addTables adds the subscriptions by name. Each is treated as those of one of the other extras are.
func (f *Fleet) addTables(faults context.Context) {
	for i, extra := range []extras.Name{"", extras.Edits, extras.Edits, extras.Imports, extras.Rolling, extras.Batches, extras.Backups} {
		f.add(f.open, faults, &subscription{index: i, name: fmt.Sprint("tables-", extra, i), extra: extra, byName: true}, extra == "")
	}
}

// drawRule only subtracts, since a rule that withholds would keep the new tables waiting.
func (s *subscription) drawRule() string {
	return chance.Pick(s.random, "", "", "-") + chance.Pick(s.random, tidb.Patterns...)
}

// drawRules begins with one that no later rule repeats, since a change that leaves only exclusions is refused.
func (s *subscription) drawRules() []string {
	rules := []string{chance.Pick(s.random, "*.*", "sh?p.*", "sh?p.*")}
	for range s.random.IntN(3) {
		rules = append(rules, s.drawRule())
	}
	return rules
}

// drawChangeOfTables adds a rule, or rescans some tables.
func (s *subscription) drawChangeOfTables() *fairfeedv1.ChangeSubscriptionRequest {
	if s.random.IntN(4) > 0 {
		return s.drawChangeOfRules()
	}
	return s.drawRescanOfTables()
}

func (s *subscription) drawChangeOfRules() *fairfeedv1.ChangeSubscriptionRequest {
	added := []string{s.drawRule()}
	s.rules = slices.Concat(s.rules, added)
	return &fairfeedv1.ChangeSubscriptionRequest{Name: s.name, AddTables: added}
}

func (s *subscription) drawRescanOfTables() *fairfeedv1.ChangeSubscriptionRequest {
	return &fairfeedv1.ChangeSubscriptionRequest{Name: s.name, RescanTables: []string{chance.Pick(s.random, tidb.Patterns...)}}
}

// sendCreate repeats one that leaves tables out, if it was refused before their databases can have existed.
func (f *Fleet) sendCreate(ctx context.Context, api fairfeedv1.FairfeedClient, spec *fairfeedv1.SubscriptionSpec) (*fairfeedv1.Subscription, error) {
	leavesOut := slices.ContainsFunc(spec.Tables, func(rule string) bool { return strings.HasPrefix(rule, "-") })
	for {
		isEarly := !f.HasDatabases()
		created, err := api.CreateSubscription(ctx, &fairfeedv1.CreateSubscriptionRequest{Spec: spec})
		if !leavesOut || !isEarly || status.Code(err) != codes.InvalidArgument || !chance.Sleep(ctx, 20*time.Millisecond) {
			return created, err
		}
	}
}

// findsNoTables reports whether a rescan was refused since its rule picks none that are followed.
func findsNoTables(err error) bool {
	return status.Code(err) == codes.InvalidArgument && strings.Contains(err.Error(), "follows none of the tables")
}

// besideTiDB takes TiDB's keys out of ranges. The record has them only as tables.
func (f *Fleet) besideTiDB(ranges ...*fairfeedv1.KeyRange) []*fairfeedv1.KeyRange {
	if !f.Extras.Has(extras.Tables) {
		return ranges
	}
	for _, hole := range record.TiDBKeys {
		var rest []*fairfeedv1.KeyRange
		for _, r := range ranges {
			endsAbove := func(key []byte) bool { return len(r.End) == 0 || string(r.End) > string(key) }
			if !endsAbove(hole.Start) || string(r.Start) >= string(hole.End) {
				rest = append(rest, r)
				continue
			}
			// No range begins or ends in a hole, since no other key lies there.
			rest = append(rest, &fairfeedv1.KeyRange{Start: r.Start, End: hole.Start}, &fairfeedv1.KeyRange{Start: hole.End, End: r.End})
		}
		ranges = rest
	}
	return ranges
}
