package admin

import (
	"context"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/control/cluster"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// inspectPerSubscription is added to an Inspect's timeout for each name in it.
const inspectPerSubscription = 100 * time.Microsecond

// inspection is what the cluster said at one moment.
type inspection struct {
	view    *cluster.View
	members []member
	now     uint64
	// placementErr is set if now comes from this machine's clock instead.
	placementErr error
}

// member is one puller's answer.
type member struct {
	cluster.Info
	owned keys.Set
	// report is nil if err is set.
	report        *peerv1.InspectResponse
	err           error
	subscriptions map[string]*peerv1.SubscriptionReport
}

// inspect asks every puller at once, and notes what admission needs in passing.
func (s *Service) inspect(ctx context.Context, req *peerv1.InspectRequest) *inspection {
	in := &inspection{view: s.cfg.Member.View()}
	in.members = listMembers(in.view)
	asking, cancel := context.WithTimeout(ctx, statusTimeout+time.Duration(len(req.Subscriptions))*inspectPerSubscription)
	defer cancel()
	var group sync.WaitGroup
	for i := range in.members {
		m := &in.members[i]
		group.Go(func() { m.ask(asking, peerv1.NewPeerClient(s.cfg.Peers.Conn(m.Address)), req) })
	}
	// Taken beside the reports, so that waiting for a frozen puller does not show as lag.
	in.now, in.placementErr = s.cfg.Store.Now(asking)
	if in.placementErr != nil {
		in.now = tso.FromTime(time.Now())
	}
	group.Wait()
	if req.ScanCosts {
		s.reports.learn(in.members)
	}
	return in
}

// inspectSubscriptions asks about subs, and returns them as they stand once the answers are in. It asks for the costs of scans only if one has a snapshot to forecast.
func (s *Service) inspectSubscriptions(ctx context.Context, subs []*catalog.Subscription, slowest uint32) ([]catalog.Standing, *inspection) {
	req, standings := &peerv1.InspectRequest{Slowest: slowest}, make([]catalog.Standing, len(subs))
	for i, sub := range subs {
		standings[i] = s.cfg.Catalog.Standing(sub)
		req.Subscriptions = append(req.Subscriptions, sub.Name)
		req.ScanCosts = req.ScanCosts || len(standings[i].Progress.Snapshot().Unscanned) > 0
	}
	in := s.inspect(ctx, req)
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	for i, sub := range subs {
		if latest, exists := s.cfg.Catalog.Latest(sub); exists {
			standings[i] = latest
		}
		standings[i].Progress = s.cfg.Catalog.Foresee(ctx, standings[i])
	}
	return standings, in
}

// listMembers lists the members, and any puller that is no longer one but still owns a slice, by address.
func listMembers(view *cluster.View) []member {
	var members []member
	listed := map[string]bool{}
	for _, info := range view.Members {
		listed[info.Address] = true
		members = append(members, member{Info: info, owned: view.Owned(info.Address)})
	}
	for _, slice := range view.Layout.GetSlices() {
		if len(slice.Pullers) > 0 && !listed[slice.Pullers[0]] {
			owner := slice.Pullers[0]
			listed[owner] = true
			members = append(members, member{Info: cluster.Info{Address: owner}, owned: view.Owned(owner)})
		}
	}
	slices.SortFunc(members, func(a, b member) int { return compareAddresses(a.Address, b.Address) })
	return members
}

var number = regexp.MustCompile(`\d+`)

// compareAddresses puts feed2 before feed10.
func compareAddresses(a, b string) int {
	pad := func(digits string) string { return fmt.Sprintf("%020s", digits) }
	return strings.Compare(number.ReplaceAllStringFunc(a, pad), number.ReplaceAllStringFunc(b, pad))
}

func (m *member) ask(ctx context.Context, peer peerv1.PeerClient, req *peerv1.InspectRequest) {
	m.report, m.err = peer.Inspect(ctx, req)
	m.subscriptions = make(map[string]*peerv1.SubscriptionReport, len(m.report.GetSubscriptions()))
	for _, report := range m.report.GetSubscriptions() {
		m.subscriptions[report.Name] = report
	}
}

// overlap reports whether two sets share a key. It is quickest if few is the shorter.
func overlap(few, many keys.Set) bool { return slices.ContainsFunc(few, many.Overlaps) }
