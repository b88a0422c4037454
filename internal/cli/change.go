package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

const replacesHelp = "in place of the present rules, which '' removes: "

// replacing returns nil if the flag was not given.
func replacing(values []string) *fairfeedv1.Rules {
	if len(values) == 0 {
		return nil
	}
	return &fairfeedv1.Rules{Rules: slices.DeleteFunc(values, func(rule string) bool { return rule == "" })}
}

func newChangeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "change NAME",
		Short: "Add, remove or scan again some keys, or change the number of parts",
		Long: `Add, remove or scan again some keys, or change the number of parts.

The position is kept. Consumers are told to clear the keys that are removed or scanned again.
A change of parts ends their streams.`,
		Example: `  fairfeed subscription change orders --add-prefix refund/
  fairfeed subscription change orders --rescan-range order/2024..order/2025
  fairfeed subscription change orders --parts 8`,
	}
	flags := cmd.Flags()
	request := &fairfeedv1.ChangeSubscriptionRequest{
		Add: keyFlags(flags, "add-", "follow"), Remove: keyFlags(flags, "remove-", "stop following"), Rescan: keyFlags(flags, "rescan-", "scan again"),
	}
	// The last rule to match decides, so additions and removals stay in the order typed.
	removes := false
	tableFlag(flags, "add-table", "follow", &request.AddTables)
	tableFlagFunc(flags, "remove-table", "stop following", func(rule string) {
		if rule = strings.TrimSpace(rule); rule != "" && rule[0] != '#' {
			request.AddTables, removes = append(request.AddTables, "!"+rule), true
		}
	})
	tableFlag(flags, "rescan-table", "scan again", &request.RescanTables)
	columns, where := flags.StringArray("columns", nil, replacesHelp+columnsHelp), flags.StringArray("where", nil, replacesHelp+whereHelp)
	flags.Uint32Var(&request.Parts, "parts", 0, "divide the keys anew among `N` consumers")
	flags.BoolVar(&request.ChangesOnly, "changes-only", false, "scan neither the keys that are added nor those that change parts")
	flags.BoolVar(&request.Snapshot, "snapshot", false, "scan the keys that are added or change parts, although the subscription began with no snapshot")
	addForceFlag(cmd)
	return remote(cmd, func(in *invocation, args []string) error {
		request.Name, request.Columns, request.Where = args[0], replacing(*columns), replacing(*where)
		clears := request.Columns != nil || request.Where != nil ||
			removes || hasKeys(request.GetRemove()) || hasKeys(request.GetRescan()) || len(request.GetRescanTables()) > 0 || request.GetParts() > 0 && !request.GetChangesOnly()
		switch {
		case flags.Changed("parts") && request.GetParts() == 0:
			return usagef("--parts must be at least 1")
		case !clears && !hasKeys(request.GetAdd()) && len(request.GetAddTables()) == 0 && request.GetParts() == 0:
			return usagef("nothing to change: give keys to add, remove or rescan, or --parts, --columns or --where")
		case clears && !forced(cmd):
			if err := confirm(cmd, fmt.Sprintf("Have the consumers of subscription %s clear some of their keys?", args[0])); err != nil {
				return err
			}
		}
		sub, err := call(in, in.api.ChangeSubscription, request)
		if err != nil {
			return err
		}
		return in.show(sub, func(p page) {
			p.linef("Subscription %s is %s, and keeps its position.", args[0], state(sub))
			p.followed(sub)
			p.row("Parts:", len(sub.GetParts()))
			if hasKeys(request.GetAdd()) && sub.GetScan() == nil && !request.GetSnapshot() && snapshotPromises[sub.GetSpec().GetStart()] == noSnapshotComes {
				p.row("Snapshot:", "none, so the added keys' existing rows do not come; a rescan asks for them")
			}
			p.forecast(sub)
		})
	})
}
