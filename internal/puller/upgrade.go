package puller

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/fairfeed/fairfeed/internal/base/version"
	"github.com/fairfeed/fairfeed/internal/control/cluster"
	"github.com/fairfeed/fairfeed/internal/sink/roster"
)

// olderProcesses returns the addresses of the running processes of an earlier release, which a later catalog would end.
func (p *Puller) olderProcesses(ctx context.Context) ([]string, error) {
	return p.processesBefore(ctx, version.Protocol)
}

// processesBefore also asks the roster, since a process that runs only sinks is no member of the cluster.
func (p *Puller) processesBefore(ctx context.Context, protocol int) ([]string, error) {
	older, membersErr := cluster.MembersBefore(ctx, p.etcd, protocol)
	runners, rosterErr := roster.Read(ctx, p.etcd)
	for _, runner := range runners {
		if runner.Speaks() < protocol && !slices.Contains(older, runner.Address) {
			older = append(older, runner.Address)
		}
	}
	return older, errors.Join(membersErr, rosterErr)
}

// checkNoneIsTooOld precedes the first write to the catalog, which would end such processes for good.
// Its error is retried, since one that has died stays listed for some seconds.
func (p *Puller) checkNoneIsTooOld(ctx context.Context) error {
	older, err := p.processesBefore(ctx, version.LastProtocol)
	if older = slices.DeleteFunc(older, func(address string) bool { return address == p.config.Advertise }); err != nil || len(older) == 0 {
		return err
	}
	return fmt.Errorf("this release cannot run beside one before %s, as at %s: stop all such processes first, or upgrade them to %[1]s",
		version.LastRelease, strings.Join(older, ", "))
}
