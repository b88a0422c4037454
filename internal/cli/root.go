// Package cli is the fairfeed command line.
package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/fairfeed/fairfeed/internal/base/version"
)

// flagsTemplate lists a command's own flags before those that every client command has.
const flagsTemplate = `{{.LocalNonPersistentFlags.FlagUsages | trimTrailingWhitespaces}}{{if .HasPersistentFlags}}

Common Flags:
{{.PersistentFlags.FlagUsages | trimTrailingWhitespaces}}{{end}}`

// Run executes one command line and returns its exit status.
func Run(ctx context.Context, args []string, stdin io.Reader, stdout, stderr io.Writer) int {
	root := newRootCommand()
	root.SetIn(stdin)
	root.SetOut(stdout)
	root.SetErr(stderr)
	cmd, _, _ := root.Find(args) // Execution reports an unknown command.
	args, err := pairWords(cmd, args)
	if err == nil {
		root.SetArgs(args)
		cmd, err = root.ExecuteContextC(ctx)
	}
	if err != nil {
		return report(cmd, err)
	}
	return 0
}

func newRootCommand() *cobra.Command {
	root := newGroup("fairfeed", "Shared, fair change feeds for TiDB and TiKV",
		newCheckCommand(), newServeCommand(), newGatewayCommand(),
		newSubscriptionCommand(), newApplyCommand(), newFromTiCDCCommand(), newConsumeCommand(), newClusterCommand(), newVersionCommand())
	root.Long = root.Short + ".\n\nEvery flag can also be set in the environment: FAIRFEED_SERVER for --server."
	root.Example = `  fairfeed check --pd 127.0.0.1:2379
  fairfeed serve --pd 127.0.0.1:2379
  fairfeed subscription create orders --table shop.orders
  fairfeed consume orders`
	root.Version = version.String()
	root.SilenceErrors, root.SilenceUsage = true, true
	root.SetUsageTemplate(strings.Replace(root.UsageTemplate(), "{{.LocalFlags.FlagUsages | trimTrailingWhitespaces}}", flagsTemplate, 1))
	root.SetFlagErrorFunc(flagError)
	readNumbersAsDecimal(root)
	refuseRepeats(root)
	root.PersistentPreRunE = func(cmd *cobra.Command, _ []string) error { return applyEnvironment(cmd.Flags()) }
	return root
}

// flagError blames an unknown command, if there is one, for the flags that follow it.
func flagError(cmd *cobra.Command, err error) error {
	if invalid, ok := errors.AsType[*pflag.InvalidValueError](err); ok && errors.Is(err, errRepeated) {
		return usagef("--%s: %w", invalid.GetFlag().Name, errRepeated) // The parser's own text quotes the value, which may be a token.
	}
	if cmd.HasSubCommands() {
		return cmp.Or(checkCommand(cmd, cmd.Flags().Args()), error(usageError{err}))
	}
	return usageError{err}
}

// checkCommand fails on a word that is none of a group's commands, and looks for it in the groups below.
func checkCommand(group *cobra.Command, args []string) error {
	if len(args) == 0 {
		return nil
	}
	for _, inner := range group.Commands() {
		if found, _, _ := inner.Find(args[:1]); found != inner {
			return usagef("unknown command %q; did you mean %s %s?", args[0], inner.Name(), found.Name())
		}
	}
	if similar := group.SuggestionsFor(args[0]); len(similar) > 0 {
		return usagef("unknown command %q; did you mean %s?", args[0], similar[0])
	}
	return usagef("unknown command %q", args[0])
}

// newGroup returns a command that only holds others.
func newGroup(name, summary string, commands ...*cobra.Command) *cobra.Command {
	group := &cobra.Command{
		Use:                        name,
		Short:                      summary,
		SuggestionsMinimumDistance: 2,
		Args:                       checkCommand,
		RunE:                       func(cmd *cobra.Command, _ []string) error { return cmd.Help() },
	}
	group.AddCommand(commands...)
	return group
}

// takes checks for the required arguments, and at most optional more.
func takes(optional int, required ...string) cobra.PositionalArgs {
	return func(_ *cobra.Command, args []string) error {
		if len(args) < len(required) {
			return usagef("missing %s", required[len(args)])
		}
		if most := len(required) + optional; len(args) > most {
			return usagef("unexpected argument %q", args[most])
		}
		return nil
	}
}

func newVersionCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "version",
		Short: "Print the version",
		Args:  takes(0),
		Run: func(cmd *cobra.Command, _ []string) {
			fmt.Fprintf(cmd.OutOrStdout(), "fairfeed %s %s %s/%s\n", version.String(), runtime.Version(), runtime.GOOS, runtime.GOARCH)
		},
	}
}
