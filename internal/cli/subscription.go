package cli

import (
	"cmp"

	"github.com/spf13/cobra"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/cli/notation"
	"github.com/fairfeed/fairfeed/internal/model/sinkkind"
)

const scanRateHelp = "most `ROWS` a second in the initial scan; 0 means no limit"

func newSubscriptionCommand() *cobra.Command {
	cmd := newGroup("subscription", "Create, inspect and change subscriptions",
		newCreateCommand(), newListCommand(), newDescribeCommand(), newShardsCommand(),
		newPauseCommand(), newResumeCommand(),
		newUpdateCommand(), newPassCommand(), newChangeCommand(), newSeekCommand(), newVerifyCommand(), newDeleteCommand(), newExportCommand(), newImportCommand())
	cmd.Aliases = []string{"sub", "subscriptions", "changefeed"}
	return cmd
}

func newPauseCommand() *cobra.Command {
	return remote(&cobra.Command{Use: "pause NAME", Short: "Stop delivering, and keep the position"}, func(in *invocation, args []string) error {
		return in.update(&fairfeedv1.UpdateSubscriptionRequest{Name: args[0], Paused: new(true)})
	})
}

func newResumeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "resume NAME", Short: "Deliver again after a pause"}
	claim := cmd.Flags().Bool("claim", false, "if it is held, let it go on in this cluster, which holds it in any other")
	return remote(cmd, func(in *invocation, args []string) error {
		if *claim {
			if _, err := call(in, in.api.ClaimSubscriptions, &fairfeedv1.ClaimSubscriptionsRequest{Names: args[:1]}); err != nil {
				return err
			}
		}
		return in.update(&fairfeedv1.UpdateSubscriptionRequest{Name: args[0], Paused: new(false)})
	})
}

func newUpdateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "update NAME",
		Short:   "Change the sink, its routes, the priority or the rate of scans",
		Example: "  fairfeed subscription update orders --scan-rate 50000\n  fairfeed subscription update orders --sink kafka://kafka2:9092/orders",
	}
	rate := cmd.Flags().Uint64("scan-rate", 0, scanRateHelp)
	var priority *fairfeedv1.SubscriptionSpec_Priority
	cmd.Flags().Func("priority", priorityHelp, func(text string) error {
		level, err := parsePriority(text)
		priority = &level
		return err
	})
	var copyKind fairfeedv1.SubscriptionSpec_Copy
	copyFlag(cmd.Flags(), &copyKind)
	sink := cmd.Flags().String("sink", "", sinkHelp+"; '' removes the sink. Another destination than before gets the existing rows too")
	var rules sinkkind.Rules
	sinkRuleFlags(cmd.Flags(), &rules, "; they replace the present ones, and '' leaves none")
	changesOnly := cmd.Flags().Bool("changes-only", false, "with --sink, send another destination only the changes from the position on")
	snapshot := cmd.Flags().Bool("snapshot", false, "with --sink, send another destination every row as of the position, even if the subscription has had no snapshot")
	return remote(cmd, func(in *invocation, args []string) error {
		request := &fairfeedv1.UpdateSubscriptionRequest{Name: args[0], ChangesOnly: *changesOnly, Snapshot: *snapshot, Priority: priority, Copy: copyKind}
		if cmd.Flags().Changed("scan-rate") {
			request.ScanRowsPerSecond = rate
		}
		if cmd.Flags().Changed("sink") {
			request.Sink = sink
		}
		if request.GetSink() != "" || len(rules.Routes)+len(rules.Skip) > 0 {
			if err := in.setSinkRules(request, rules); err != nil {
				return err
			}
		}
		if request.ScanRowsPerSecond == nil && request.Sink == nil && priority == nil && !cmd.Flags().Changed("copy") {
			return usagef("nothing to change: give --copy, --priority, --scan-rate, --sink, --route or --skip")
		}
		return in.update(request)
	})
}

func (in *invocation) update(request *fairfeedv1.UpdateSubscriptionRequest) error {
	sub, err := call(in, in.api.UpdateSubscription, request)
	if err != nil {
		return err
	}
	return in.show(sub, func(p page) {
		p.linef("Subscription %s is %s.", request.GetName(), state(sub))
		if request.ScanRowsPerSecond != nil {
			p.row("Scan rate:", scanRate(sub.GetSpec()))
			if sub.Scan != nil {
				p.row("Reason:", notation.Message(sub.StateReason))
			}
		}
		if request.Priority != nil {
			p.priority(sub.GetSpec())
		}
		if request.Sink != nil {
			p.sinkURI(cmp.Or(request.GetSink(), "none"))
		}
	})
}

func newSeekCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "seek NAME",
		Short: "Replay from, or skip to, another time",
		Long:  "Replay from, or skip to, another time.\n\nThis discards the acknowledged position and ends the consumers' streams.",
		Example: `  fairfeed subscription seek orders --to 10m
  fairfeed subscription seek orders --to now --snapshot`,
	}
	var to moment
	cmd.Flags().Func("to", "`TIME` above which changes are delivered: "+timeHelp, to.parse)
	var snapshot snapshotKind
	cmd.Flags().BoolFunc("snapshot", "deliver the existing rows: "+snapshotHelp+" (default no)", snapshot.parse)
	addForceFlag(cmd)
	return remote(cmd, func(in *invocation, args []string) error {
		if !to.set {
			return usagef("missing --to TIME")
		}
		if err := in.confirmFor(args[0], "Discard the position of"); err != nil {
			return err
		}
		sub, err := in.seek(&fairfeedv1.SeekSubscriptionRequest{
			Name: args[0], Ts: to.ts, Snapshot: snapshot == exactSnapshot, Rolling: snapshot == rollingSnapshot,
		})
		if err != nil {
			return err
		}
		return in.show(sub, func(p page) {
			p.linef("Subscription %s starts again at %s.", args[0], notation.Timestamp(sub.GetStartTs()))
			p.forecast(sub)
		})
	})
}

func newDeleteCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "delete NAME", Aliases: []string{"rm", "remove"}, Short: "Delete a subscription and its position"}
	addForceFlag(cmd)
	return remote(cmd, func(in *invocation, args []string) error {
		if err := in.confirmFor(args[0], "Delete"); err != nil {
			return err
		}
		reply, err := call(in, in.api.DeleteSubscription, &fairfeedv1.DeleteSubscriptionRequest{Name: args[0]})
		if err != nil {
			return err
		}
		return in.show(reply, func(p page) { p.linef("Deleted subscription %s.", args[0]) })
	})
}
