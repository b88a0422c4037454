package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
)

const replacesHelp = "; replaces the rules for the same tables, and '' removes all"

// given returns nil if the flag was not given.
func given(values []string) *fairfeedv1.Rules {
	if len(values) == 0 {
		return nil
	}
	return &fairfeedv1.Rules{Rules: values}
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
			request.AddTables, removes = append(request.AddTables, filter.Subtraction(rule)), true
		}
	})
	tableFlag(flags, "rescan-table", "scan again", &request.RescanTables)
	columns, where := flags.StringArray("columns", nil, columnsHelp+replacesHelp), flags.StringArray("where", nil, whereHelp+replacesHelp)
	var newTables []string
	permissionFlags(flags, &newTables, &request.Swaps, &request.Renames)
	flags.Uint32Var(&request.Parts, "parts", 0, "divide the keys anew among `N` consumers")
	flags.BoolVar(&request.ChangesOnly, "changes-only", false, "scan neither the keys that are added nor those that change parts")
	flags.BoolVar(&request.Snapshot, "snapshot", false, "scan the keys that are added or change parts, although the subscription began with no snapshot")
	flags.BoolVar(&request.SqlKeysOnly, "sql-keys-only", false, sqlKeysHelp)
	addForceFlag(cmd)
	return remote(cmd, func(in *invocation, args []string) error {
		request.Name, request.Columns, request.Where, request.NewTables = args[0], given(*columns), given(*where), given(newTables)
		ofRules := len(request.AddTables) > 0 || request.Columns != nil || request.Where != nil ||
			request.NewTables != nil || request.Swaps != 0 || request.Renames != 0
		clears := request.Columns != nil || request.Where != nil ||
			removes || hasKeys(request.GetRemove()) || hasKeys(request.GetRescan()) || len(request.GetRescanTables()) > 0 || request.GetParts() > 0 && !request.GetChangesOnly()
		switch {
		case flags.Changed("parts") && request.GetParts() == 0:
			return usagef("--parts must be at least 1")
		case !clears && !hasKeys(request.GetAdd()) && !ofRules && request.GetParts() == 0:
			return usagef("nothing to change: give keys to add, remove or rescan, or --parts, --columns or --where")
		}
		if !forced(cmd) {
			if err := in.confirmChange(request, ofRules, clears); err != nil {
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
			p.listChange(sub.GetListChange())
			p.row("Parts:", len(sub.GetParts()))
			if hasKeys(request.GetAdd()) && sub.GetScan() == nil && !request.GetSnapshot() && snapshotPromises[sub.GetSpec().GetStart()] == noSnapshotComes {
				p.row("Snapshot:", "none, so the added keys' existing rows do not come; a rescan asks for them")
			}
			p.forecast(sub)
		})
	})
}

// confirmChange shows what a change would newly send, and asks if that may surprise or if the change clears keys.
func (in *invocation) confirmChange(request *fairfeedv1.ChangeSubscriptionRequest, ofRules, clears bool) error {
	question := fmt.Sprintf("Have the consumers of subscription %s clear some of their keys?", request.Name)
	isPattern := func(names [2]filter.Pattern) bool { return names[0].Plain == "" || names[1].Plain == "" }
	if ofRules && (clears || request.NewTables != nil || slices.ContainsFunc(filter.Accepted(request.AddTables), isPattern)) {
		preview := proto.CloneOf(request)
		preview.Preview = true
		sub, err := call(in, in.api.ChangeSubscription, preview)
		if err != nil {
			return err
		}
		spec, listed := sub.GetSpec(), sub.GetListChange()
		withholds := len(spec.GetColumns())+len(spec.GetWhere())+len(filter.Withheld(spec.GetTables())) > 0
		if withholds {
			request.Confirmed = listed.GetDigest()
		}
		if listed.GetNewlySentCount() > 0 && (withholds || clears) {
			in.printListChange(listed)
			question, clears = fmt.Sprintf("Change subscription %s, and send these?", request.Name), true
		}
	}
	if !clears {
		return nil
	}
	return confirm(in.cmd, question)
}
