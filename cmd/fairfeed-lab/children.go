package main

import (
	"context"
	"encoding/json"
	"os"

	"github.com/spf13/cobra"

	"github.com/fairfeed/fairfeed/lab/bare"
	"github.com/fairfeed/fairfeed/lab/consumer"
	"github.com/fairfeed/fairfeed/lab/proc"
	"github.com/fairfeed/fairfeed/lab/run"
	"github.com/fairfeed/fairfeed/lab/store"
	"github.com/fairfeed/fairfeed/lab/store/node"
	"github.com/fairfeed/fairfeed/lab/store/placement"
)

// childCommands are the processes that a run starts.
func childCommands() []*cobra.Command {
	return []*cobra.Command{
		childCommand(run.PlacementCommand, thrifty(placement.Run)),
		childCommand(run.NodeCommand, thrifty(node.Run)),
		childCommand(run.BareReaderCommand, bare.Run),
		childCommand(run.RivalCommand, run.Rival),
		{Use: run.RelayCommand, Hidden: true, RunE: func(cmd *cobra.Command, _ []string) error {
			return consumer.ServeRelay(cmd.Context(), os.Stdin, os.Stdout)
		}},
	}
}

// thrifty makes a process of the store trade memory for CPU.
func thrifty(serve func(context.Context, store.Config) error) func(context.Context, store.Config) error {
	return func(ctx context.Context, config store.Config) error {
		proc.MoveToHugePages()
		proc.AdviseHugeHeap(256 << 20)
		return serve(ctx, config)
	}
}

func childCommand[Config any](name string, serve func(context.Context, Config) error) *cobra.Command {
	return &cobra.Command{Use: name + " CONFIG", Hidden: true, Args: cobra.ExactArgs(1), RunE: func(cmd *cobra.Command, args []string) error {
		text, err := os.ReadFile(args[0])
		if err != nil {
			return err
		}
		var config Config
		if err := json.Unmarshal(text, &config); err != nil {
			return err
		}
		return serve(cmd.Context(), config)
	}}
}
