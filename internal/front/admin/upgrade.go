package admin

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
)

// format3Protocol is that of the first release which reads the catalog's format 3.
const format3Protocol = 6

// checkUpgraded refuses a subscription that needs a format at which a running puller would exit, and never start again.
func (s *Service) checkUpgraded(spec *fairfeedv1.SubscriptionSpec) error {
	for _, member := range s.cfg.Member.View().Members {
		if member.Protocol < format3Protocol && spec != nil && catalog.MisleadsEarlierReleases(spec) {
			return status.Errorf(codes.FailedPrecondition,
				"subscription %q has tables or keys_only, which would stop puller %s of an earlier release; upgrade every puller first", spec.Name, member.Address)
		}
	}
	return nil
}
