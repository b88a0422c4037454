// Command fairfeed-lab runs fairfeed against a stand-in store and checks every row.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/spf13/cobra"
	"google.golang.org/grpc/experimental"
	"google.golang.org/grpc/mem"

	"github.com/fairfeed/fairfeed/lab/run"
	"github.com/fairfeed/fairfeed/lab/writer"
)

// exitStatus ends the program with a status whose reason has been printed.
type exitStatus int

func (s exitStatus) Error() string { return fmt.Sprint("exit status ", int(s)) }

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	// The first signal asks for a clean end; a second one kills.
	context.AfterFunc(ctx, stop)
	// A closed pipe must not cut the clean-up short.
	signal.Ignore(syscall.SIGPIPE)
	writer.Quiet()
	// gRPC's own pool would zero a whole MiB for each message over 32 KiB.
	experimental.SetDefaultBufferPool(mem.NewTieredBufferPool(256, 4<<10, 16<<10, 32<<10, 64<<10, 128<<10, 256<<10, 512<<10, 1<<20, 2<<20))

	root := &cobra.Command{
		Use:           "fairfeed-lab",
		Short:         "Run fairfeed against a stand-in store, and check every row",
		SilenceUsage:  true,
		SilenceErrors: true,
	}
	root.AddCommand(newRunCommand(), newUpCommand(), newCampaignCommand(), newPutCommand(), newDeleteCommand(), newSQLCommand())
	root.AddCommand(childCommands()...)
	refuseRepeats(root)
	status := exitStatus(0)
	if err := root.ExecuteContext(ctx); err != nil && !errors.As(err, &status) {
		fmt.Fprintln(os.Stderr, "fairfeed-lab:", err)
		status = 2
	}
	os.Exit(int(status))
}

// newOptions returns those of a run on this machine alone, with the flags that every kind of run takes.
func newOptions(cmd *cobra.Command, sets *[]string) *run.Options {
	options := &run.Options{Of: 1, Host: "127.0.0.1", Progress: os.Stderr}
	flags := cmd.Flags()
	flags.StringArrayVar(sets, "set", nil, "override a `FIELD=VALUE` of the scenario, as in store.nodes=300 or timeline.0.at_s=5")
	flags.StringVar(&options.PullerBin, "puller-bin", "", "`PATH` of fairfeed (default: beside this program)")
	flags.StringVar(&options.Keep, "keep", "", "keep the processes' logs in `DIR`")
	cmd.PreRunE = func(*cobra.Command, []string) (err error) {
		if options.LabBin, err = os.Executable(); err != nil {
			return err
		}
		if options.PullerBin == "" {
			options.PullerBin = filepath.Join(filepath.Dir(options.LabBin), "fairfeed")
		}
		if options.PullerBin, err = filepath.Abs(options.PullerBin); err != nil {
			return err
		}
		if _, err := exec.LookPath(options.PullerBin); err != nil {
			return fmt.Errorf("%w; build both programs with make build, or give --puller-bin", err)
		}
		return nil
	}
	return options
}
