package cli

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/pflag"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/cli/notation"
)

// permissionFlags adds those that say what a stream may do with no further command.
func permissionFlags(flags *pflag.FlagSet, newTables *[]string, swaps *fairfeedv1.SubscriptionSpec_Swaps, renames *fairfeedv1.SubscriptionSpec_Renames) {
	tableFlag(flags, "new-tables", "where the rules withhold something, admit as they are created", newTables)
	choiceFlag(flags, "swaps", "allow or stop", "at a table that is swapped in for one that is sent", swaps, fairfeedv1.SubscriptionSpec_Swaps_value)
	choiceFlag(flags, "renames", "stop or drop", "at a table that is renamed out of the rules", renames, fairfeedv1.SubscriptionSpec_Renames_value)
}

// choiceFlag sets an enum whose values begin with the flag's name. The first of choices is its default.
func choiceFlag[Enum ~int32](flags *pflag.FlagSet, name, choices, when string, choice *Enum, values map[string]int32) {
	first, _, _ := strings.Cut(choices, " ")
	flags.Func(name, fmt.Sprintf("`WHAT` to do %s: %s (at first %s)", when, choices, first), func(text string) error {
		if *choice = Enum(values[strings.ToUpper(name+"_"+text)]); *choice == 0 {
			return errors.New("choose " + choices)
		}
		return nil
	})
}

// listLines returns the labels and texts that show a change of a subscription's list.
func listLines(listed *fairfeedv1.ListChange) (lines [][2]string) {
	add := func(label string, texts []string) {
		for _, text := range texts {
			lines, label = append(lines, [2]string{label, text}), ""
		}
	}
	addSome := func(label string, texts []string, count uint64) {
		if more := count - uint64(len(texts)); more > 0 {
			texts = append(slices.Clip(texts), fmt.Sprintf("and %d more", more))
		}
		add(label, texts)
	}
	addSome("Newly sent:", listed.GetNewlySent(), listed.GetNewlySentCount())
	add("Will wait:", listed.GetNewlyWaiting())
	addSome("Left out:", listed.GetLeftOut(), listed.GetLeftOutCount())
	if listed.GetKept() != "" {
		add("Kept:", []string{listed.Kept})
	}
	if listed.GetNewTablesWait() {
		add("Note:", []string{"the rules withhold data, so each new table waits until `change --add-table` names it; --new-tables PATTERN admits some beforehand"})
	}
	return lines
}

func (p page) listChange(listed *fairfeedv1.ListChange) {
	for _, line := range listLines(listed) {
		p.row(line[0], line[1])
	}
}

// printListChange comes before a question.
func (in *invocation) printListChange(listed *fairfeedv1.ListChange) {
	for _, line := range listLines(listed) {
		in.cmd.PrintErrf("%-12s%s\n", line[0], notation.Message(line[1]))
	}
}

// seek confirms the list of tables too, if the history that would vouch for it is gone.
func (in *invocation) seek(request *fairfeedv1.SeekSubscriptionRequest) (*fairfeedv1.Subscription, error) {
	sub, refusal := call(in, in.api.SeekSubscription, request)
	if status.Code(refusal) != codes.FailedPrecondition {
		return sub, refusal
	}
	preview := proto.CloneOf(request)
	preview.Preview = true
	sub, err := call(in, in.api.SeekSubscription, preview)
	if err != nil || !sub.GetListChange().GetHistoryLost() {
		return nil, refusal
	}
	in.cmd.PrintErrln("The history since the position is lost, so nothing shows that these tables have no withheld rows.\n" +
		"The copy drops any other, even one that was only renamed. To keep that one: pause, seek, `change --add-table`, and resume.")
	if in.printListChange(sub.ListChange); !forced(in.cmd) {
		if err := confirm(in.cmd, "Send them?"); err != nil {
			return nil, err
		}
	}
	request.Confirmed = sub.ListChange.Digest
	return call(in, in.api.SeekSubscription, request)
}
