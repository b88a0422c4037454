package puller

import (
	"context"
	"errors"
	"slices"

	"github.com/fairfeed/fairfeed/internal/base/version"
	"github.com/fairfeed/fairfeed/internal/control/cluster"
	"github.com/fairfeed/fairfeed/internal/sink/roster"
)

// olderProcesses returns the addresses of the running processes of an earlier release, which a later catalog would end.
// One that runs only sinks is no member of the cluster.
func (p *Puller) olderProcesses(ctx context.Context) ([]string, error) {
	older, membersErr := cluster.OlderMembers(ctx, p.etcd)
	runners, rosterErr := roster.Read(ctx, p.etcd)
	for _, runner := range runners {
		if runner.Protocol < version.Protocol && !slices.Contains(older, runner.Address) {
			older = append(older, runner.Address)
		}
	}
	return older, errors.Join(membersErr, rosterErr)
}
