package main

import (
	_ "embed"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"github.com/fairfeed/fairfeed/lab/run"
	"github.com/fairfeed/fairfeed/lab/scenario"
)

// demoPD is where up serves placement, and where put and delete look for it.
const demoPD = "127.0.0.1:2379"

//go:embed demo.yaml
var demo []byte

func newUpCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "up [SCENARIO]",
		Short: "Start a store and pullers to try things on, until Ctrl-C",
		Long: `Start a store and pullers, print their addresses and what to try, and play the
scenario's timeline. Writes go on until Ctrl-C. With no scenario it is the demo:
three standing subscriptions stay fresh while a large new one scans.`,
		Args: cobra.MaximumNArgs(1),
	}
	var sets []string
	options := newOptions(cmd, &sets)
	freePorts := cmd.Flags().Bool("free-ports", false, "pick free ports, instead of "+demoPD+" for PD and 7480 up for pullers")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		const year = 365 * 24 * 3600
		sets = append(sets, fmt.Sprint("duration_s=", year), fmt.Sprint("wall_limit_s=", year), "pass=[]")
		s, err := loadOr(demo, args, sets)
		if err != nil {
			return err
		}
		if !*freePorts {
			options.PD = demoPD
		}
		fmt.Printf("Starting %d simulated TiKV nodes with %d Regions, and %d pullers...\n", s.Store.Nodes, s.Store.Shards, s.Pullers.Count)
		options.Progress, options.ProgressEvery = os.Stdout, 2*time.Second
		options.Ready = func(pd string, pullers []string) { suggest(s, options, pd, pullers) }
		_, err = run.Run(cmd.Context(), s, *options)
		if errors.Is(err, syscall.EADDRINUSE) {
			return fmt.Errorf("%w; stop what is using it, or add --free-ports", err)
		} else if cmd.Context().Err() == nil {
			return err
		}
		fmt.Println("Stopped.")
		return nil
	}
	return cmd
}

// loadOr reads the scenario that args names, or else the built-in one.
func loadOr(builtIn []byte, args, sets []string) (*scenario.Scenario, error) {
	if len(args) == 0 {
		return scenario.Parse(builtIn, sets...)
	}
	return scenario.Load(args[0], sets...)
}

func suggest(s *scenario.Scenario, options *run.Options, pd string, pullers []string) {
	var server, store, tables string
	if pd != demoPD {
		server, store = " --server "+pullers[0], " --pd "+pd
	}
	if len(s.Tables) > 0 {
		tables = fmt.Sprintf(`Watch a table's rows change, in another terminal:

  %[1]s subscription create sales --table %[2]s --start now%[3]s
  %[1]s consume sales%[3]s

`, shellWord(options.PullerBin), s.Tables[0].Member(0).Name, server)
	}
	fmt.Printf(`%[1]s

%[7]sWrite a raw key and watch it arrive, in another terminal:

  %[2]s subscription create notes --prefix note/%[4]s
  %[3]s put note/1 hello%[5]s
  %[2]s consume notes%[4]s

The status page is at http://%[6]s/. Ctrl-C stops everything.

`, addressLine(pd, pullers), shellWord(options.PullerBin), shellWord(options.LabBin), server, store, pullers[0], tables)
}

// shellWord returns a program's path as one would type it here.
func shellWord(path string) string {
	if here, err := os.Getwd(); err == nil {
		if relative, err := filepath.Rel(here, path); err == nil && filepath.IsLocal(relative) {
			path = "./" + relative
		}
	}
	if strings.ContainsAny(path, " \t\n'\"\\$&;|<>()*?`") {
		return "'" + strings.ReplaceAll(path, "'", `'\''`) + "'"
	}
	return path
}
