package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/cli/notation"
	"github.com/fairfeed/fairfeed/internal/front/monitor"
)

func newClusterCommand() *cobra.Command {
	return newGroup("cluster", "Inspect and tune the pullers", newClusterStatusCommand(), newClusterSetCommand())
}

func newClusterStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "status",
		Aliases: []string{"info"},
		Short:   "Show the pullers, the task queues and the storage nodes",
		Args:    takes(0),
	}
	allNodes := cmd.Flags().Bool("nodes", false, "list every storage node, not only those out of reach")
	return remote(cmd, func(in *invocation, _ []string) error {
		cluster, err := call(in, in.api.GetClusterStatus, &fairfeedv1.GetClusterStatusRequest{})
		if err != nil {
			return err
		}
		return in.show(cluster, func(p page) {
			p.row("Cluster id:", cluster.GetClusterId())
			p.row("Store time:", notation.Timestamp(cluster.GetNowTs()))
			p.row("GC safepoint:", notation.Timestamp(cluster.GetGcSafepoint()))
			p.row("Storage nodes:", len(cluster.GetNodes()))
			p.row("Scan cap:", fmt.Sprint(cluster.GetScanCap(), " per storage node"))
			p.row("Losing a puller:", cluster.GetLossForecast().GetReason())
			p.pullers(cluster)
			p.headroom(cluster.GetPullers())
			p.queues(cluster.GetQueues())
			p.nodes(slices.DeleteFunc(cluster.GetNodes(), func(node *fairfeedv1.NodeStatus) bool {
				return !*allNodes && len(node.GetUnreachableFrom()) == 0
			}))
		})
	})
}

func newClusterSetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "set",
		Short:   "Change a setting of the running cluster",
		Example: "  fairfeed cluster set --scan-cap 4",
		Args:    takes(0),
	}
	scanCap := cmd.Flags().Uint32("scan-cap", 0, "allow `N` scans at once on each storage node; 0 returns to the pullers' own --scan-cap")
	return remote(cmd, func(in *invocation, _ []string) error {
		if !cmd.Flags().Changed("scan-cap") {
			return usagef("nothing to change: give --scan-cap")
		}
		cluster, err := call(in, in.api.UpdateCluster, &fairfeedv1.UpdateClusterRequest{ScanCap: scanCap})
		if err != nil {
			return err
		}
		return in.show(cluster, func(p page) { p.linef("The scan cap is %d per storage node.", cluster.GetScanCap()) })
	})
}

func (p page) pullers(cluster *fairfeedv1.ClusterStatus) {
	owned, standby := map[string]int{}, map[string]int{}
	for _, slice := range cluster.GetSlices() {
		for rank, address := range slice.GetPullers() {
			if rank == 0 {
				owned[address]++
			} else {
				standby[address]++
			}
		}
	}
	p.row()
	p.row("PULLER", "VERSION", "SLICES", "STANDBY", "LIVE SHARDS", "LAG", "CHANGES/S", "LOG MEMORY", "LOG DISK", "STATE")
	for _, puller := range cluster.GetPullers() {
		address, state := puller.GetAddress(), monitor.PullerState(puller)
		if trouble := monitor.PullerTrouble(puller); trouble != "" {
			state += ": " + trouble
		}
		p.row(address, puller.GetVersion(), owned[address], standby[address],
			count(puller.GetShards().GetLive())+"/"+count(puller.GetShards().GetTotal()),
			notation.Lag(cluster.GetNowTs(), puller.GetResolvedTs()), count(uint64(puller.GetChangesPerSecond())),
			humanize.IBytes(puller.GetLogMemoryBytes()), humanize.IBytes(puller.GetLogDiskBytes()), state)
	}
}

func (p page) headroom(pullers []*fairfeedv1.PullerStatus) {
	p.row()
	p.row("PULLER", "RESOURCE", "LIVE USE", "ALL USE", "LIMIT", "HEADROOM", "STATE")
	for _, puller := range pullers {
		for _, resource := range puller.GetHeadroom().GetResources() {
			r := monitor.Resource{Headroom_Resource: resource}
			p.row(puller.GetAddress(), r.GetName(), r.Format(r.GetLiveUse()), r.Format(r.GetUse()), r.LimitText(), r.HeadroomText(), r.State())
		}
	}
}

func (p page) queues(queues []*fairfeedv1.QueueStatus) {
	p.row()
	p.row("TASKS", "RUNNING", "QUEUED", "OLDEST WAIT")
	for _, queue := range queues {
		p.row(queue.GetClass(), queue.GetRunning(), count(queue.GetQueued()), notation.Seconds(queue.GetOldestWaitSeconds()))
	}
}

func (p page) nodes(nodes []*fairfeedv1.NodeStatus) {
	if len(nodes) == 0 {
		return
	}
	p.row()
	p.row("NODE", "ADDRESS", "REGISTRATIONS", "SCANS", "QUEUED", "UNREACHABLE FROM")
	for _, node := range nodes {
		p.row(node.GetId(), node.GetAddress(), count(node.GetRegistrations()), node.GetScansRunning(),
			count(node.GetTasksQueued()), strings.Join(node.GetUnreachableFrom(), ", "))
	}
}
