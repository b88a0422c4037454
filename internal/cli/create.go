package cli

import (
	"slices"
	"strings"

	"github.com/spf13/cobra"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/cli/notation"
)

func newCreateCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "create [NAME]",
		Aliases: []string{"add"},
		Short:   "Create a subscription",
		Long: `Create a subscription to TiDB's tables, or to raw keys.

By default it delivers the present rows, then every later change. Repeating an
identical create succeeds. A raw key is text, in which \xNN is any byte, or hex:DIGITS.`,
		Example: `  fairfeed subscription create billing --table 'shop.order*' --table '-shop.orders_tmp*'
  fairfeed subscription create reports --table 'shop.*' --sink 'postgres://feed@db1/reports?password=secret:db' --wait
  fairfeed subscription create fraud --table shop.orders --where 'total > 1000' --start 10m
  fairfeed subscription create carts --prefix cart/
  fairfeed subscription create --file orders.yaml`,
		Args:              takes(1),
		ValidArgsFunction: cobra.NoFileCompletions,
	}
	draft := newDraft(cmd.Flags())
	files := cmd.Flags().StringArray("file", nil, "YAML `FILE` of settings, or - for standard input; NAME and flags override it")
	claim := cmd.Flags().Bool("claim", false, "take the name, and the keys at the sink's destination, from another cluster of this store")
	wait := cmd.Flags().Bool("wait", false, "show progress until the sink or a consumer has taken the snapshot")
	return remote(cmd, func(in *invocation, args []string) error {
		if len(*files) > 1 || len(*files) == 1 && slices.ContainsFunc(args, namesYAML) {
			return usagef("a create takes one file, for one subscription; run it once for each")
		}
		for _, file := range *files {
			if err := draft.load(cmd, file); err != nil {
				return err
			}
		}
		spec, err := draft.finish(args)
		if err != nil {
			return err
		}
		return in.create(&fairfeedv1.CreateSubscriptionRequest{Spec: spec, Claim: *claim, SqlKeysOnly: draft.sqlKeysOnly}, *wait)
	})
}

// namesYAML tells the second file of "--file *.yaml" from a NAME.
func namesYAML(word string) bool {
	return strings.HasSuffix(word, ".yaml") || strings.HasSuffix(word, ".yml")
}

func (in *invocation) create(request *fairfeedv1.CreateSubscriptionRequest, wait bool) error {
	spec := request.Spec
	sub, err := call(in, in.api.CreateSubscription, request)
	if err != nil {
		return err
	}
	listed := sub.GetListChange()
	if wait {
		if sub, err = in.waitUntilRunning(spec.GetName()); err != nil {
			return err
		}
	}
	return in.show(sub, func(p page) {
		p.linef("Subscription %s is %s, from %s.", spec.GetName(), state(sub), notation.Timestamp(sub.GetStartTs()))
		p.followed(sub)
		p.listChange(listed)
		p.row("Snapshot:", snapshotPromises[spec.GetStart()])
		p.forecast(sub)
		if spec.GetSink() != "" {
			p.sinkURI(spec.GetSink())
		} else if !wait {
			p.linef("Read it with: fairfeed consume %s", spec.GetName())
		}
		p.lacks(sub.GetLacks(), sub.GetLackCount())
	})
}

const noSnapshotComes = "none, so existing rows do not come; --snapshot asks for them"

var snapshotPromises = map[fairfeedv1.SubscriptionSpec_Start]string{
	fairfeedv1.SubscriptionSpec_SNAPSHOT:  "exact: the rows as of the start, then every later change",
	fairfeedv1.SubscriptionSpec_ROLLING:   "rolling: every later change, and the existing rows beside them",
	fairfeedv1.SubscriptionSpec_NOW:       noSnapshotComes,
	fairfeedv1.SubscriptionSpec_TIMESTAMP: noSnapshotComes,
}

// forecast says what is known of a generation that has just been accepted.
func (p page) forecast(sub *fairfeedv1.Subscription) {
	scan := sub.GetScan()
	if scan.GetRowsEstimate() > 0 {
		p.row("Size:", "about "+amount(scan.GetRowsEstimate(), scan.GetBytesEstimate())+" in the shards that hold these keys")
	}
	if pacing := scan.GetPacing(); pacing != nil {
		p.row("Scan:", pacing.GetReason())
	}
	if advice := scan.GetAdvice(); advice != "" {
		p.row("Advice:", advice+". Ask for it with --snapshot=rolling")
	}
	if shortage := sub.GetOverCapacity(); shortage != "" {
		p.row("Warning:", shortage)
	}
}
