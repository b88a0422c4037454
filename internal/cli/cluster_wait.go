package cli

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/cli/notation"
)

func newClusterWaitCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "wait",
		Short: "Wait until the next puller may be restarted",
		Long: `Wait until the cluster has settled: every puller reaches the store and etcd, has its
share of the keys, and has registered all the second copies that it has room for.
Some process must also be running each sink that is not paused.`,
		Example: "  systemctl restart fairfeed && fairfeed cluster wait --limit 30m",
		Args:    takes(0),
	}
	limit := cmd.Flags().Duration("limit", 0, "fail if that takes longer than this; 0 means no limit")
	return remote(cmd, func(in *invocation, _ []string) error {
		if *limit < 0 {
			return usagef("--limit must not be negative")
		}
		cluster, err := in.waitUntilSettled(*limit)
		if err != nil {
			return err
		}
		return in.show(cluster, func(p page) { p.linef("The cluster has settled.") })
	})
}

// waitUntilSettled says on standard error what it waits for. It outlasts the restart of the puller that it asks.
func (in *invocation) waitUntilSettled(limit time.Duration) (*fairfeedv1.ClusterStatus, error) {
	line := &statusLine{cmd: in.cmd, redraw: isTerminal(in.cmd.ErrOrStderr())}
	defer line.erase()
	for began := time.Now(); ; {
		cluster, err := call(in, in.api.GetClusterStatus, &fairfeedv1.GetClusterStatusRequest{WithoutNodeLoad: true})
		reason := notation.Message(cluster.GetUnsettledReason())
		switch code := status.Code(err); {
		case code == codes.Unavailable || code == codes.DeadlineExceeded:
			reason = "a puller to answer"
		case err != nil || cluster.GetSettled():
			return cluster, err
		case reason == "":
			return nil, usagef("that puller's release cannot tell; give --server one that has been upgraded")
		}
		line.note("Waiting for " + reason + ".")
		if limit > 0 && time.Since(began) >= limit || !wait.Sleep(in.cmd.Context(), pollInterval) {
			return nil, fmt.Errorf("the cluster has not settled: it waits for %s", reason)
		}
	}
}
