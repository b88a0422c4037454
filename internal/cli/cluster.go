package cli

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/cli/notation"
	"github.com/fairfeed/fairfeed/internal/front/monitor"
	"github.com/fairfeed/fairfeed/internal/model/capacity"
)

func newClusterCommand() *cobra.Command {
	return newGroup("cluster", "Inspect and tune the pullers", newClusterStatusCommand(), newClusterWaitCommand(), newClusterSetCommand(), newClusterClaimCommand())
}

func newClusterStatusCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "status",
		Aliases: []string{"info"},
		Short:   "Show the pullers, the task queues and the TiKV nodes",
		Args:    takes(0),
	}
	allNodes := cmd.Flags().Bool("nodes", false, "list every TiKV node, not only those out of reach")
	resources := cmd.Flags().Bool("resources", false, "list each puller's links, CPU and memory, with their limits")
	return remote(cmd, func(in *invocation, _ []string) error {
		cluster, err := call(in, in.api.GetClusterStatus, &fairfeedv1.GetClusterStatusRequest{})
		if err != nil {
			return err
		}
		return in.show(cluster, func(p page) {
			p.summary(cluster)
			p.pullers(cluster)
			if *resources {
				p.resources(cluster.GetPullers())
			}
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
	scanCap := cmd.Flags().Uint32("scan-cap", 0, "allow `N` scans at once on each TiKV node; 0 returns to the pullers' own --scan-cap")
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

func newClusterClaimCommand() *cobra.Command {
	return remote(&cobra.Command{
		Use:   "claim",
		Short: "Let every held subscription go on in this cluster",
		Long: `Let every held subscription go on in this cluster, with the keys that it has here. That holds it in any other cluster.
Each sends its rows again, unless nothing has changed its copy.`,
		Args: takes(0),
	}, func(in *invocation, _ []string) error {
		list, err := call(in, in.api.ClaimSubscriptions, &fairfeedv1.ClaimSubscriptionsRequest{})
		if err != nil {
			return err
		}
		return in.show(list, func(p page) {
			if p.linef("Subscriptions claimed: %d.", len(list.GetSubscriptions())); len(list.GetSubscriptions()) > 0 {
				p.subscriptions(list.GetSubscriptions())
			}
		})
	})
}

func (p page) summary(cluster *fairfeedv1.ClusterStatus) {
	p.row("Cluster id:", cluster.GetClusterId())
	p.row("Store time:", notation.Timestamp(cluster.GetNowTs()))
	p.row("GC safepoint:", notation.Timestamp(cluster.GetGcSafepoint()))
	if holder := cluster.GetGcHolder(); holder != "" {
		p.row("GC held by:", holder+", "+notation.Lag(cluster.GetNowTs(), cluster.GetGcHoldTs())+" back")
	}
	for _, holder := range cluster.GetOtherGcHolders() {
		p.row("GC may be held by:", notation.Message(holder))
	}
	p.row("Storage nodes:", len(cluster.GetNodes()))
	p.row("Scan cap:", fmt.Sprint(cluster.GetScanCap(), " per storage node"))
	p.row("Pullers:", tally(cluster.GetPullers(), monitor.PullerState))
	p.row("Versions:", tally(cluster.GetPullers(), func(puller *fairfeedv1.PullerStatus) string {
		return "on " + cmp.Or(puller.GetVersion(), "an unknown one")
	}))
	if slices.ContainsFunc(cluster.GetPullers(), func(puller *fairfeedv1.PullerStatus) bool { return puller.GetZone() != "" }) {
		p.row("Zones:", tally(cluster.GetPullers(), func(puller *fairfeedv1.PullerStatus) string { return fmt.Sprintf("in %q", puller.GetZone()) }))
		p.row("Between zones:", zoneTraffic(cluster.GetPullers()))
	}
	forecast := cluster.GetLossForecast()
	p.row("Sizing:", monitor.Sizing(forecast)+" "+forecast.GetReason())
	if advice := forecast.GetAdvice(); advice != "" {
		p.row("", advice)
	}
	p.row("Second copy:", monitor.Protection(monitor.ClusterProtection(cluster.GetPullers())))
	for _, shortage := range monitor.StandbyShortages(cluster.GetPullers()) {
		p.row("", shortage)
	}
	if reason := cluster.GetUnsettledReason(); reason != "" {
		p.row("Waiting for:", reason)
	}
	for _, trouble := range monitor.PullerTroubles(cluster.GetPullers()) {
		p.row("Trouble:", trouble)
	}
}

func zoneTraffic(pullers []*fairfeedv1.PullerStatus) string {
	var store, peers, consumers, snapshots, changes float64
	for _, puller := range pullers {
		t := puller.GetZoneTraffic()
		store, peers, consumers = store+t.GetStore(), peers+t.GetPullers(), consumers+t.GetConsumers()
		snapshots, changes = snapshots+t.GetSnapshots(), changes+t.GetChanges()
	}
	rate := func(bytes float64) string { return humanize.Bytes(uint64(bytes)) + "/s" }
	text := fmt.Sprintf("%s with the store, %s among pullers, %s with consumers. Snapshots are %s", rate(store), rate(peers), rate(consumers), rate(snapshots))
	if changes > 0 {
		text += fmt.Sprintf(", and the rest is %.1f times the changes", max(store+peers+consumers-snapshots, 0)/changes)
	}
	return text
}

// tally counts the pullers of each kind, as in "47 serving, 1 unreachable".
func tally(pullers []*fairfeedv1.PullerStatus, kindOf func(*fairfeedv1.PullerStatus) string) string {
	counts := map[string]int{}
	for _, puller := range pullers {
		counts[kindOf(puller)]++
	}
	var clauses []string
	for _, kind := range slices.Sorted(maps.Keys(counts)) {
		clauses = append(clauses, fmt.Sprint(counts[kind], " ", kind))
	}
	return strings.Join(clauses, ", ")
}

// pullers gives each one line. Its links and CPU show what live changes take.
func (p page) pullers(cluster *fairfeedv1.ClusterStatus) {
	owned := map[string]int{}
	for _, slice := range cluster.GetSlices() {
		if pullers := slice.GetPullers(); len(pullers) > 0 {
			owned[pullers[0]]++
		}
	}
	p.row()
	p.row("PULLER", "STATE", "RANGES", "LAG", "LIVE SHARDS", "CHANGES/S", "LIVE IN", "LIVE OUT", "LIVE CPU", "LOG")
	for _, puller := range cluster.GetPullers() {
		address, state := puller.GetAddress(), monitor.PullerState(puller)
		if puller.GetError() != "" {
			p.row(address, state, owned[address], "-", "-", "-", "-", "-", "-", "-")
			continue
		}
		use := func(kind capacity.Kind) string { return monitor.ResourceOf(puller.GetHeadroom(), kind).LiveUseText() }
		p.row(address, state, owned[address], notation.Lag(cluster.GetNowTs(), puller.GetResolvedTs()),
			count(puller.GetShards().GetLive())+"/"+count(puller.GetShards().GetTotal()), count(uint64(puller.GetChangesPerSecond())),
			use(capacity.InboundLink), use(capacity.OutboundLink), use(capacity.CPU), humanize.IBytes(puller.GetLogMemoryBytes()+puller.GetLogDiskBytes()))
	}
}

func (p page) resources(pullers []*fairfeedv1.PullerStatus) {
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
			count(node.GetTasksQueued()), monitor.Some(node.GetUnreachableFrom()))
	}
}
