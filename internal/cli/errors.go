package cli

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/cli/notation"
)

const (
	exitFailure = 1
	exitUsage   = 2
)

// usageError is a mistake in the command line itself.
type usageError struct{ error }

func usagef(format string, args ...any) error { return usageError{fmt.Errorf(format, args...)} }

// report prints err and what to try, and returns the exit status.
func report(cmd *cobra.Command, err error) int {
	message, advice, exit := err.Error(), "", exitFailure
	var rpc interface {
		error
		GRPCStatus() *status.Status
	}
	switch {
	case errors.As(err, new(usageError)):
		advice, exit = cmd.CommandPath()+" --help", exitUsage
	case cmd.Flag("server") != nil && errors.As(err, &rpc):
		message = strings.Replace(message, rpc.Error(), rpc.GRPCStatus().Message(), 1)
		advice = adviceFor(cmd, rpc.GRPCStatus().Code())
	}
	for line := range strings.SplitSeq(message, "\n") {
		cmd.PrintErrln("error:", notation.Message(line))
	}
	if advice != "" {
		cmd.PrintErrln("try:  ", notation.Message(advice))
	}
	return exit
}

func adviceFor(cmd *cobra.Command, code codes.Code) string {
	name := "NAME"
	if args := cmd.Flags().Args(); len(args) > 0 && cmd.Name() != "import" {
		name = args[0]
	}
	switch code {
	case codes.Unavailable, codes.DeadlineExceeded:
		servers, _ := cmd.Flags().GetStringSlice("server")
		advice := fmt.Sprintf("check that `fairfeed serve` runs at %s and can reach the store; "+
			"name another puller with --server, and give --ca if it uses TLS", strings.Join(servers, ", "))
		if code == codes.DeadlineExceeded {
			advice += "; if it is only slow, give a longer --timeout"
		}
		return advice
	case codes.Unauthenticated, codes.PermissionDenied:
		return "a token that allows this, with --token-file or FAIRFEED_TOKEN"
	case codes.Unimplemented:
		return "the address of a puller in --server, which is not that of PD or of a process with --sinks=only; or else upgrade the pullers"
	case codes.NotFound:
		return "fairfeed subscription list"
	case codes.AlreadyExists:
		if cmd.Name() == "consume" {
			return "leave out --ack to peek beside it, or add --take-over to displace it"
		}
		return fmt.Sprintf("another name, or `fairfeed subscription describe %s` to compare the settings", name)
	case codes.OutOfRange:
		if cmd.Name() == "consume" {
			return fmt.Sprintf("`fairfeed subscription seek %s --to now --snapshot` to start again from the present rows", name)
		}
		if cmd.Name() == "import" {
			return "a later export, or remove that entry from the file and create the subscription afresh"
		}
		return "a later time, since the store keeps only so much history"
	case codes.Aborted:
		if cmd.Name() == "consume" {
			return "the same command with --take-over, if no other consumer should be reading"
		}
		return "the same command again"
	case codes.ResourceExhausted:
		return "a smaller request, or `fairfeed cluster status` to see the load"
	case codes.InvalidArgument:
		return cmd.CommandPath() + " --help"
	}
	return ""
}
