package cli

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/cli/notation"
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
		Short: "Change the tables, columns, rows, keys or parts",
		Long: `Change what a subscription follows, or the number of its parts.

It keeps its position. Only what is added or altered is scanned, and what is removed
is cleared from the copy. A change of parts ends the consumers' streams.`,
		Example: `  fairfeed subscription change shop --add-table shop.refunds
  fairfeed subscription change shop --columns 'shop.users: !password'
  fairfeed subscription change shop --rescan-table shop.orders
  fairfeed subscription change shop --parts 8`,
	}
	flags := cmd.Flags()
	request := &fairfeedv1.ChangeSubscriptionRequest{
		Add: keyFlags(flags, "add-", "follow"), Remove: keyFlags(flags, "remove-", "stop following"), Rescan: keyFlags(flags, "rescan-", "scan again"),
	}
	// The last rule to match decides, so additions and removals stay in the order typed.
	var removed []string
	tableFlag(flags, "add-table", "follow", &request.AddTables)
	tableFlagFunc(flags, "remove-table", "stop following", func(rule string) {
		if rule = strings.TrimSpace(rule); rule != "" && rule[0] != '#' {
			request.AddTables, removed = append(request.AddTables, filter.Subtraction(rule)), append(removed, rule)
		}
	})
	tableFlag(flags, "rescan-table", "scan again", &request.RescanTables)
	columns, where := flags.StringArray("columns", nil, columnsHelp+replacesHelp), flags.StringArray("where", nil, whereHelp+replacesHelp)
	var newTables []string
	permissionFlags(flags, &newTables, &request.Swaps, &request.Renames)
	flags.Uint32Var(&request.Parts, "parts", 0, "divide the keys anew among `N` consumers")
	flags.BoolVar(&request.ChangesOnly, "changes-only", false, "send no existing rows for what is added or altered, or changes parts")
	flags.BoolVar(&request.Snapshot, "snapshot", false, "send those rows, although the subscription began with no snapshot")
	flags.BoolVar(&request.SqlKeysOnly, "sql-keys-only", false, sqlKeysHelp)
	addForceFlag(cmd)
	return remote(cmd, func(in *invocation, args []string) error {
		request.Name, request.Columns, request.Where, request.NewTables = args[0], given(*columns), given(*where), given(newTables)
		ofRules := len(request.AddTables) > 0 || request.Columns != nil || request.Where != nil ||
			request.NewTables != nil || request.Swaps != 0 || request.Renames != 0
		losses := lossesOf(request, removed)
		switch {
		case flags.Changed("parts") && request.GetParts() == 0:
			return usagef("--parts must be at least 1")
		case losses == nil && !hasKeys(request.GetAdd()) && !ofRules && request.GetParts() == 0:
			return usagef("nothing to change: give tables or keys to add, remove or rescan, or --parts, --columns or --where")
		}
		if !forced(cmd) {
			if err := in.confirmChange(request, ofRules, losses); err != nil {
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

// lossesOf says what a change takes from the copy, for good or until it has come again.
func lossesOf(request *fairfeedv1.ChangeSubscriptionRequest, removedTables []string) (losses []string) {
	add := func(applies bool, loss string) {
		if applies {
			losses = append(losses, loss)
		}
	}
	add(removedTables != nil, "The copy drops "+strings.Join(removedTables, ", ")+", unless it is an archive.")
	add(hasKeys(request.Remove), "The copy loses the removed keys.")
	add(request.RescanTables != nil, "The copy reloads "+strings.Join(request.RescanTables, ", ")+".")
	add(hasKeys(request.Rescan), "The copy reloads the keys that are scanned again.")
	add(request.Columns != nil || request.Where != nil, "The copy may lose columns or rows, and reload the tables whose rules change.")
	add(request.Parts > 0 && !request.ChangesOnly, "The copy reloads the rows that change parts.")
	return losses
}

// confirmChange shows what a change would newly send, and asks if that may surprise or if the copy has losses.
func (in *invocation) confirmChange(request *fairfeedv1.ChangeSubscriptionRequest, ofRules bool, losses []string) error {
	question, clears := fmt.Sprintf("Change subscription %s?", request.Name), losses != nil
	isPattern := func(names [2]filter.Pattern) bool { return names[0].Plain == "" || names[1].Plain == "" }
	if ofRules && (clears || request.NewTables != nil || slices.ContainsFunc(filter.Accepted(request.AddTables), isPattern)) {
		preview := proto.CloneOf(request)
		preview.Preview = true
		sub, err := call(in, in.api.ChangeSubscription, preview)
		if err != nil {
			return err
		}
		spec, listed := sub.GetSpec(), sub.GetListChange()
		withholds := len(spec.GetColumns())+len(spec.GetWhere())+len(filter.Barred(spec.GetTables())) > 0
		if withholds {
			request.Confirmed = listed.GetDigest()
		}
		if listed.GetNewlySentCount() > 0 && (withholds || clears) {
			in.printListChange(listed)
			question, clears = fmt.Sprintf("Change subscription %s, and send these?", request.Name), true
		} else if clears {
			in.printListChange(listed)
		}
	}
	if !clears {
		return nil
	}
	for _, loss := range losses {
		in.cmd.PrintErrln(notation.Message(loss))
	}
	return confirm(in.cmd, question)
}
